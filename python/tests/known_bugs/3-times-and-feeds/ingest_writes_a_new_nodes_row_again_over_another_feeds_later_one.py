"""CONTRACT.md: "Records give the same graph however they are cut into writes or files". docs/clock.md: a row without a time "that creates its node gets the time of that node's first edge".
Feed a has a day: a new node's row (1.0, no time), its first edge at 12, and a last edge at 43. Feed b gives that node 2.0 at 26.
If a's day is one write, the node ends with 2.0. If it is ingested from files, 1.0 is stored at 12 and again at 43, so it replaces b's row as the current one. Nothing is counted.
Cause: ingest/sorted.rs brings the row along with the node's first edge, and then sends every undated row again after the last edge, even one that has created its node.
`control` sends the day as one write."""
from _operators import *
import shoal
c = Cluster(7640, 1)
g = shoal.import_graph(c.address, dict(id=[1], t=[0], x=[0.0]), dict(src=[1], dst=[1], t=[0]), time="t"); g.set_feeds(["a", "b"], idle_after="1h")
edges = dict(src=[6, 1], dst=[1, 1], time=[12, 43])
if CONTROL: g.write(ids=[6], x=[[1.0]], **edges, bookmark=("a", "", ""))
else: must(c, "ingest", "--name", "a", "--nodes", table(c, "n", id=[6], x=[1.0]), "--edges", table(c, "e", **edges))
g.write(ids=[6], x=[[2.0]], row_time=26, bookmark=("b", "", ""))
rows = g.features([6] * 3, input_time=[12, 26, 43]).x.ravel().tolist() + [g.features([6]).x.item()]
verdict(rows != [1, 2, 2, 2], f"as of 12, 26, 43 and now the row is {rows}")
