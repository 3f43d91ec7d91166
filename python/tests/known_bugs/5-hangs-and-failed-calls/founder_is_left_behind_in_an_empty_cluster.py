"""docs/faults.md: "Start a server again with the command that it always had, whatever became of its folder".
Three founders lose their disks and found an empty cluster while the others are down. One of them is down when the other two give that cluster up.
It should follow them when it returns. It exits instead, and asks for another folder."""
import sys, time
sys.dont_write_bytecode = True
from _common import cli, verdict
from _consensus import Growing, log, ready, until, wipe
c = Growing(6370, 3, 5)
for i in (3, 4): c.start(i); assert until(lambda: ready(c.addrs[i]), 20)
assert c.healthy(); c.generate(1000, 5000, 4); c.kill(*range(5)); wipe(c, 0, 1, 2); c.start(0, 1, 2)
assert until(lambda: all(map(ready, c.addrs[:3])), 30)
c.kill(2); c.start(3, 4); assert until(lambda: all("waits for a leader to seat" in log(c, i, 1000) for i in (0, 1)), 30)
c.start(2); time.sleep(3); assert cli("restore", "--cluster", c.address, "--yes").returncode == 0
until(lambda: ready(c.addrs[2]) or c.p[2].poll() is not None, 30)
verdict(not ready(c.addrs[2]), f"server 2 says {log(c, 2, 1).strip()[-200:]!r}")
