"""faults.md: "Data is lost only if several disks are destroyed". Three replicas have saved the same writes in different steps. Once the stored parts are gone, every file of
written rows loses its parity, its table of contents and one key, which says whose row a cell is. That is another key on each server. Every row and every key is still intact on some
server, but no replica can prove what its files held, and the partition stays down. With the argument `control` the tables are spared, and the replicas are salvaged."""
import sys; sys.dont_write_bytecode = True
from _storage import *
import numpy as np, pyarrow as pa, pyarrow.parquet as pq, shoal
from _common import verdict
c = Cluster(22050, 3, "--retention", "1s"); ids = np.arange(1000)
pq.write_table(pa.table({"id": ids, "x": pa.FixedSizeListArray.from_arrays(np.zeros(4000, "f4"), 4)}), f"{c.dir}/n.parquet")
pq.write_table(pa.table({"src": ids, "dst": ids[::-1], "t": ids * 0}), f"{c.dir}/e.parquet")
r = cli("import", "--cluster", c.address, "--nodes", f"{c.dir}/n.parquet", "--edges", f"{c.dir}/e.parquet", "--scratch", c.dir, "--partitions", 1, "--time", "t", "--window", 1000)
assert r.returncode == 0 and c.healthy(), r.stderr
def write(nodes, edges):
    return shoal.connect(c.address, timeout=20).write(ids=nodes, x=np.ones((len(nodes), 4), "f4"), src=np.resize(nodes, edges), dst=np.resize(nodes[::-1], edges), time=100).epoch
epochs = []
for i in range(3):   # A server that was away saves in one step what its peers saved in two.
    c.kill(i)
    for value in (2 * i, 2 * i + 1):   # Each write is much smaller than the last, so that a checkpoint does not absorb an earlier file.
        nodes = 100_000 * (value + 1) + np.arange(16384 >> 2 * value); epochs += [write(nodes, 1), write(nodes[:1], 1)]; time.sleep(4)
    c.start(i); assert c.healthy(); time.sleep(4)
assert until(lambda: not glob.glob(f"{c.dir}/d?/graphs/*/parts/*"), 100); c.kill(0, 1, 2)
def destroy(path, start=0, count=None):
    with open(path, "r+b") as file: file.seek(start); file.write(bytes(count or os.path.getsize(path)))
for i in range(3):
    for path in files(c, i, "versions"):
        if os.path.getsize(path) >= 56 * 8: destroy(path, os.path.getsize(path) - 24 * (i + 2), 24)   # A file ends with keys of 24 bytes.
        for prefix in ["parity.", *["contents."] * ("control" not in sys.argv)]: destroy(f"{os.path.dirname(path)}/{prefix}{os.path.basename(path)}")
c.start(0, 1, 2)
read = lambda: error_of(lambda: shoal.connect(c.address, cache_bytes=0, min_epoch=epochs[-1]).features(nodes, timeout=2))
if until(lambda: not read(), 45): verdict(False, "the replicas were pieced together")
verdict(True, "after 45 s: " + next((line for line in open(f"{c.dir}/log0") if "cannot salvage" in line), advice(c))[-300:].strip())
