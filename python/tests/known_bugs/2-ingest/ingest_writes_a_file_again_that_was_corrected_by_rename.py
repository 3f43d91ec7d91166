"""Doubled data. A regression: 77ff45b1 refuses. X7: a changed input is refused. A finished file is corrected (src and dst were swapped) and renamed into place, as sed -i and rsync do. It is taken for new, and every payment is written again.
Cause: `has_replaced` in ingest/arrange.rs goes by one record's ordered ids and four samples. `control` writes in place. Right: a refusal."""
from _common import *
from _input import *
import numpy as np, shoal
c = Cluster(28845, 1)
graph = shoal.import_graph(c.address, {"id": range(20), "r": [0.] * 20}, {"src": [0], "dst": [1]}, features=["r"], directed=True, scratch=c.dir)
run = "ingest", "--name", "f", "--edges", f"{c.dir}/feed"
path = put(c, "feed/a.csv", "src,dst\n" + "".join(f"{i},2\n" for i in range(3, 12))); must(c, *run)
os.rename(put(c, "feed/a.csv" if CONTROL else "new", "src,dst\n" + "".join(f"2,{i}\n" for i in range(3, 12))), path)
error = refusal(c, *run); graph.bookmark("f"); got = int(graph.degree(range(2, 20)).sum())
verdict(got != 9, f"9 payments are {got} edges; the error: {error}")
