"""docs/restoring.md: no server follows a restore if it has writes that may have been acknowledged after it. Servers that are not members of the catalog know of such a write only from the note `last-write`, which they make a moment later. If they die before that and return before the members, they follow, and a minute later no server has the write's parts in use."""
from _common import *
import glob, signal, numpy as np, shoal
c = Cluster(25960, 7); c.generate(1000, 1000, 4, "--partitions", 42)
def status(): return json.loads(cli("status", "--json", "--cluster", c.address).stdout)
def send(number, *which): [c.p[i].send_signal(number) for i in which]
def write(first): ids = np.arange(first, first + 500); shoal.connect(c.address, timeout=60).write(ids=ids, x=np.ones((500, 4), "f4")); return ids
s = status(); number = {it["id"]: c.addrs.index(it["address"]) for it in s["servers"]}
unseated = set(range(7)) - {number[id] for id in s["catalog"]["members"]}
holders = [{number[it["server"]] for it in p["replicas"]} for p in s["partitions"]]
(chosen,) = next(it for it in holders if unseated < it) - unseated; others = set(range(7)) - {chosen}
write(5000); time.sleep(1); send(signal.SIGSTOP, *others)
assert cli("restore", "--yes", "--cluster", c.addrs[chosen]).returncode == 0
notes = {path: open(path).read() for path in (f"{c.dir}/d{i}/last-write" for i in unseated)}
c.kill(chosen); send(signal.SIGCONT, *others); ids = write(6000); c.kill(*others)
# This leaves the notes as a kill just after the acknowledgement does.
for path, text in notes.items(): open(path, "w").write(text)
c.start(chosen, *unseated); time.sleep(70)
followed = [i for i in unseated if glob.glob(f"{c.dir}/d{i}/lost-*")]
c.start(*others - unseated); is_healthy = c.healthy(20)
try: found = int(shoal.connect(c.address, timeout=10).features(ids).x.all(axis=1).sum())
except shoal.Error as error: found = str(error)[:200]
verdict(found != len(ids), f"servers {followed} followed the restore; healthy: {is_healthy}; of the write's {len(ids)} nodes there are: {found}")
