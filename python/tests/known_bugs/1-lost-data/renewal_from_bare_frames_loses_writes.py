"""docs/renewal.md: `shoal swap` refuses to lose the writes that a renewed copy lacks. If the copy is imported from data frames without `bookmarks=`, the catalog
can only presume which export it is. A later export, such as a backup, is taken for it. And one write to the copy ends the check."""
from _common import *
import numpy as np, pyarrow.parquet as pq, shoal
def is_lost(port, then):
    c = Cluster(port, 1); old = shoal.import_graph(c.address, {"id": [1, 2], "x": np.float32([1, 2])}, {"src": [1], "dst": [2]})
    def export(name): assert cli("export", "--cluster", c.address, "--out", f"{c.dir}/{name}").returncode == 0
    export("renewal"); old.write(src=[2], dst=[2])
    if then == "a backup": export("backup")
    new = shoal.import_graph(c.address, pq.read_table(f"{c.dir}/renewal/nodes"), pq.read_table(f"{c.dir}/renewal/edges"), name="next")
    if then == "a write to the copy": new.write(ids=[1], x=np.float32([[1]]))
    return cli("swap", "--cluster", c.address, "default", "next").returncode == 0 and shoal.connect(c.address).num_edges < 2
assert not is_lost(25920, "nothing")
lost = [then for port, then in enumerate(["a backup", "a write to the copy"], 25921) if is_lost(port, then)]
verdict(bool(lost), f"the swap exited 0 and lost an acknowledged write after: {lost}")
