"""faults.md: "Data is lost only if several disks are destroyed". Three replicas have saved the same writes in different steps, so their files of written rows
differ. Once the stored parts are gone, each disk has a whole file of rows overwritten with zeros, which is more than its parity can mend. Every row is still intact on some
server, but no server has them all, and the partition stays down. With the argument `control`, only two disks are damaged."""
import sys; sys.dont_write_bytecode = True
from _storage import *
import itertools, numpy as np, shoal
from _common import verdict
c = Cluster(22050, 3, "--retention", "1s"); c.generate(1000, 5000, 4, "--partitions", 1); ids = np.arange(1000)
def write(value): return shoal.connect(c.address, timeout=20).write(ids=ids + 1000 * value, x=np.full((1000, 4), value + 0.1, "f4"))
for i in range(3):   # A server that was away saves in one step what its peers saved in two.
    c.kill(i)
    for value in (2 * i, 2 * i + 1): write(value); ack = write(value); time.sleep(4)   # An epoch is saved soon once a later one has replaced it.
    c.start(i); assert c.healthy(); time.sleep(4)
assert until(lambda: not glob.glob(f"{c.dir}/d?/graphs/*/parts/*"), 100); c.kill(0, 1, 2)
names = [{os.path.basename(it) for it in files(c, i)} for i in range(3)]
held = {it: {value for value in range(6) if np.full(4, value + 0.1, "f4").tobytes() in open(it, "rb").read()} for i in range(3) for it in files(c, i, "versions")}
scarce = [[it for it in files(c, i, "versions") if os.path.getsize(it) > 32 << 10 and sum(os.path.basename(it) in own for own in names) == 1] for i in range(3)]
chosen = next(three for three in itertools.product(*scarce) if len(set().union(*(held[it] for it in held if it not in three))) == 6)
for path in chosen[:2 if "control" in sys.argv else 3]:
    with open(path, "r+b") as file: file.write(bytes(os.path.getsize(path)))
c.start(0, 1, 2)
read = lambda: error_of(lambda: shoal.connect(c.address, cache_bytes=0, min_epoch=ack.epoch).features(ids, timeout=2))
if until(lambda: not read(), 45): verdict(False, "the replicas were pieced together")
verdict(True, f"after 45 s: {advice(c)[:420]}")
