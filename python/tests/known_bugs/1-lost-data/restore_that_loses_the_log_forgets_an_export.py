"""docs/renewal.md: a graph from data frames "may be a copy of any export", and "an export from before a restore is taken to lack every write that had no bookmark".

One of three servers is down during an export, and the other two then lose their disks. After `shoal restore`, the graph takes a write, and the export is imported as
data frames. The swap and the drop both succeed, and that write is in no graph. With `control` no disk is lost, and the swap is refused.
"""
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from _common import Cluster, cli, verdict
from _consensus import wipe
from _known import status
import numpy as np, pyarrow.parquet as pq, shoal

def must(*args):
    done = cli(*args, "--cluster", c.address, timeout=120)
    assert done.returncode == 0, done.stderr
    return done.stdout

c = Cluster(24980, 3)
c.generate(100, 500, 4, "--partitions", 1)
down, *lost = [it["server"] for it in status(c)["partitions"][0]["replicas"]]
c.kill(down)
graph = shoal.connect(c.address, timeout=20)
for i in range(20): exported = graph.write(src=[i], dst=[i + 1]).epoch
out = f"{c.dir}/renewal"
must("export", "--out", out)
def copy(): shoal.import_graph(c.address, pq.read_table(f"{out}/nodes"), pq.read_table(f"{out}/edges"), name="next", partitions=1)

c.kill(*lost)
if "control" not in sys.argv: wipe(c, *lost)
c.start(down, *lost); time.sleep(3)
must("restore", "--yes")
assert c.healthy(90), cli("status", "--cluster", c.address).stdout

graph = shoal.connect(c.address, timeout=20)
if "control" not in sys.argv: graph.write(src=list(range(20)), dst=list(range(1, 21)))  # What the restore says to send again.
ack = graph.write(ids=[7777], x=np.ones((1, 4), np.float32))
copy()
swap = cli("swap", "--cluster", c.address, "default", "next")
if swap.returncode != 0: verdict(False, f"the swap was refused: {swap.stderr.strip()[:90]}")
drop = cli("drop", "--cluster", c.address, "next")
try: shoal.connect(c.address).features([7777]); is_lost = False
except shoal.UnknownNode: is_lost = True
verdict(is_lost, f"the export was of epoch {exported} and the write of epoch {ack.epoch}; the swap exited 0 and the drop {drop.returncode}; the write is lost: {is_lost}")
