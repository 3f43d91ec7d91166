"""L2, P8: `lag` is true, and a server with an old disk catches up before it answers. A cluster grows from one server to three. The first comes back on an image from before that, while it is
cut off from the other two, which run all the time. Short jobs that list and reach all three then read. With `control` there is no cut."""
import shutil, subprocess, sys, time
from pathlib import Path
from _common import Cluster, verdict
import shoal

c = Cluster(25770, 1, pre=lambda i: ["setpriv", f"--regid={1000 + bool(i)}", "--clear-groups"])  # The group tells the firewall who sends.
data, image = Path(c.dir, "d0"), Path(c.dir, "image")
c.generate(100, 300, 2); c.kill(0); shutil.copytree(data, image); c.start(0); assert c.healthy()
c.addrs += [f"127.0.0.1:{c.port + i}" for i in (1, 2)]; c.start(1, 2); time.sleep(8); assert c.healthy()
shoal.connect(c.addrs).write(ids=[7], x=[[1.0, 1.0]]); c.kill(0)
# The folders keep their inodes, as in an image.
[path.unlink() for path in data.rglob("*") if path.is_file()]; shutil.rmtree(data / "graphs")
shutil.copytree(image, data, dirs_exist_ok=True, ignore=shutil.ignore_patterns("mark-*"))
rules = f"meta skgid 1001 tcp dport {c.port} drop; meta skgid 1000 tcp dport {c.port + 1}-{c.port + 2} drop"
if "control" not in sys.argv: subprocess.run(["nft", f"table ip cut {{ chain out {{ type filter hook output priority 0; {rules}; }}; }}"], check=True)
time.sleep(3); c.start(0); time.sleep(6); stale = 0
for _ in range(60):
    try: rows = shoal.connect(c.addrs).features([7]); stale += bool(rows.x[0, 0] != 1 and rows.lag < 5)
    except shoal.Error: pass
verdict(stale > 0, f"{stale} of 60 new connections got the image's row, with a false lag")
