"""faults.md: "Data is lost only if several disks are destroyed". Three replicas of a graph with `--drop-idle` have given new nodes the slots of dropped ones, and have saved the same writes
in different steps. Once the stored parts are gone, one has its whole log overwritten with zeros, and each of the others a different file of it, with their parity. Every edge is still
intact on some server, but the replicas cannot use each other's lists, and the partition stays down. With the argument `control` the graph keeps its idle nodes, and is salvaged. With `overlap`
it keeps them too, but the two files hold one same epoch, and each has lost a hundred other bytes. The partition then stays down as well, since two copies cannot outvote each other."""
import sys; sys.dont_write_bytecode = True
from _storage import *
import itertools, numpy as np, pyarrow as pa, pyarrow.parquet as pq, shoal
from _common import verdict
overlap = "overlap" in sys.argv; drops = [] if overlap or "control" in sys.argv else ["--drop-idle"]
c = Cluster(22050, 3, "--retention", "1s"); ids = np.arange(1000)
pq.write_table(pa.table({"id": ids, "x": pa.FixedSizeListArray.from_arrays(np.zeros(4000, "f4"), 4)}), f"{c.dir}/n.parquet")
pq.write_table(pa.table({"src": ids, "dst": ids[::-1], "t": ids * 0}), f"{c.dir}/e.parquet")
r = cli("import", "--cluster", c.address, "--nodes", f"{c.dir}/n.parquet", "--edges", f"{c.dir}/e.parquet", "--scratch", c.dir, "--partitions", 1, "--time", "t", "--window", 10, *drops)
assert r.returncode == 0 and c.healthy(), r.stderr
def write(nodes, edges):
    return shoal.connect(c.address, timeout=20).write(ids=nodes, x=np.ones((len(nodes), 4), "f4"), src=np.resize(nodes, edges), dst=np.resize(nodes[::-1], edges), time=100).epoch
for node in (5000, 5001): write(np.array([node]), 1); time.sleep(8)   # The imported nodes leave the window.
epochs = []
for i in range(3):   # A server that was away saves in one step what its peers saved in two.
    c.kill(i)
    for value in (2 * i, 2 * i + 1):   # Each write is much smaller than the last, so that a checkpoint does not absorb an earlier log.
        nodes = 10_000 + 100 * value + np.arange(10); epochs += [write(nodes, 131072 >> 2 * value), write(nodes, 1)]; time.sleep(4)
    c.start(i); assert c.healthy(); time.sleep(4)
assert until(lambda: not glob.glob(f"{c.dir}/d?/graphs/*/parts/*"), 100); c.kill(0, 1, 2)
name, last = os.path.basename, lambda path: int(path.split(".")[-2])
logs = [sorted(files(c, i, "log"), key=last) for i in range(3)]
held = {it: {epoch for epoch in epochs if before < epoch <= last(it)} for own in logs for before, it in zip([0, *map(last, own)], own)}
scarce = [[it for it in own if held[it] and sum(name(it) == name(other) for other in held) == 1] for own in logs]
chosen = next(two for two in itertools.product(*scarce[1:]) if bool(set.intersection(*map(held.get, two))) == overlap)
def destroy(path, offset=0, size=None):
    with open(path, "r+b") as file: file.seek(offset); file.write(bytes(size or os.path.getsize(path)))
for i, path in enumerate([*chosen, *logs[0]]):
    destroy(path, os.path.getsize(path) * (i + 1) // 4, 100) if overlap and i < 2 else destroy(path)
    destroy(f"{os.path.dirname(path)}/parity.{name(path)}")
c.start(0, 1, 2)
read = lambda: error_of(lambda: shoal.connect(c.address, cache_bytes=0, min_epoch=epochs[-1]).features(nodes, timeout=2))
if until(lambda: not read(), 45): verdict(False, "the replicas were pieced together")
verdict(True, "after 45 s: " + next((line for line in open(f"{c.dir}/log0") if "cannot salvage" in line), advice(c))[-300:].strip())
