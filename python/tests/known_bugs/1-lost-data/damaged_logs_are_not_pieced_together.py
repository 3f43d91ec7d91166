"""faults.md: "Data is lost only if several disks are destroyed". Two bits flip in one frame of each stopped member's log of the catalog, each time in another write. Every
entry is still intact on two members, but each sets its whole log aside, and the cluster waits. With the argument `control`, one bit flips in each, which is put right."""
import sys; sys.dont_write_bytecode = True
from _storage import *
from _common import verdict
from _deletes import missing, write_nodes
c = Cluster(22130, 3); c.generate(100, 300, 2); nodes = list(range(1000, 1040)); write_nodes(c, nodes); time.sleep(1); c.kill(0, 1, 2)
for i in range(3):
    path = f"{c.dir}/d{i}/catalog/log"; log = bytearray(open(path, "rb").read()); ends = [0]
    while ends[-1] < len(log): ends.append(ends[-1] + 24 + int.from_bytes(log[ends[-1]:ends[-1] + 8], "little"))
    end = next(it for it in ends if it > len(log) * (0.5, 0.65, 0.8)[i])
    for back in [2] if "control" in sys.argv else [2, 3]: log[end - back] ^= 1
    with open(path, "r+b") as f: f.write(log)
c.start(0, 1, 2)
if until(lambda: missing(c, nodes) == [], 30): verdict(False, "every write is there")
assert all(p.poll() is None and glob.glob(f"{c.dir}/d{i}/catalog/damaged-*") for i, p in c.p.items())
restore = cli("restore", "--yes", "--cluster", c.address, timeout=30); said = " ".join((restore.stdout + restore.stderr).split())
if restore.returncode == 0 and until(lambda: missing(c, nodes) == [], 15): verdict(False, "a restore brought every write back")
verdict(True, f"the graph cannot be read after 30 s, and `shoal restore` does not bring all its writes back: {said[:400]}")
