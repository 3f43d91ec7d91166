"""A copy must take every later write as its parent does. Wrong answer, and a regression of 99ad60d5/9e0a59c1: under 28813b8f both graphs stored the row twice, and so agreed.
Feed b is at 20 when the graph is exported. Then both graphs get the same: feed a ingests a new node's undated row (1.0) with edges at 12 and 43, and b gives that node 2.0 at 26.
The parent ends with 2.0, and the copy with 1.0. The swap passes, so a renewal puts an old row back. The row is not zeros, and the parent has it right.
Cause: sorted.rs takes no creation up to `graph_times.last_time` for the ingest's own. In a copy that is the fastest feed's time at the export, so it covers all that a slower feed has yet to write.
Only times up to the imported clock, or nodes that the import had, need the doubt. `control` has b at 10 at the export."""
from _connectors import *
c = Cluster(26100, 1)
g = shoal.import_graph(c.address, dict(id=[1], t=[0], x=[0.0]), dict(src=[1], dst=[1], t=[0]), time="t"); g.set_feeds(["a", "b"], idle_after="1h")
g.write(src=[1], dst=[1], time=10 if CONTROL else 20, bookmark=("b", "", "1"))
copy, error = restored(c); assert not error, error
files = ["--nodes", put(c, "n.csv", csv("id,x", [(6, 1)])), "--edges", put(c, "e.csv", csv("src,dst,time", [(6, 1, 12), (1, 1, 43)]))]; rows = []
for name, graph in ("default", g), ("copy", copy):
    must(c, "ingest", "--graph", name, "--name", "a", *files)
    graph.write(ids=[6], x=[[2.0]], row_time=26, bookmark=("b", "1", "2")); graph.write(src=[1], dst=[1], time=50, bookmark=("b", "2", "3"))
    rows.append(graph.features([6]).x.item())
verdict(rows[0] != rows[1], f"the node's row is {rows[0]} in the parent and {rows[1]} in the copy, and the swap says: {refusal(c, 'swap', 'default', 'copy') or 'done'}")
