"""With `--drop-idle` and declared feeds, a node that a write creates with a row without `row_time` stays after its row and all its edges have left the window (docs/time.md: "drop a node once its row and all its edges have left the window").
Its row gets the time of its first edge (docs/clock.md), as `created` and the export confirm. But it counts as active at the time of the write's *last* edge, so `ids()`, `num_nodes` and exports have it for that much longer, and if it returns meanwhile it keeps its old row.
A recorder met it with feeds that catch up after an outage in one large write. One feed is enough, and the same write without `set_feeds` drops the node on time.
Cause: `Part::date` (crates/graph/src/part.rs) does so on purpose, in case a slower feed makes the row an ordinary one, and never takes it back once the clock has passed the creation. No document says so.
How bad: a wrong answer, and a mild one. `control` declares no feed."""
import shoal
from _cluster import *
from _common import verdict
c = Cluster(7400, 1); g = shoal.import_graph(c.address, dict(id=[1, 2], t=[0, 0], x=[0.0, 0.0]), dict(src=[1], dst=[2], t=[0]), time="t", window=100, drop_idle=True)
if not CONTROL: g.set_feeds(["payments"], idle_after="1h")
write = lambda **w: g.write(**w, bookmark=("payments", "", ""))
write(ids=[9], x=[[7.0]], src=[9, 1], dst=[1, 2], time=[10, 50]); assert g.created([9]).tolist() == [10] and g.features([9], input_time=10).x.tolist() == [[7]]
for t in 95, 140: write(src=[1], dst=[2], time=[t])
ids = sorted(i for part in g.ids() for i in part.tolist())
verdict(9 in ids, f"node 9 has its only row and its only edge at time 10. At the horizon {g.horizon} the graph has the nodes {ids}")
