"""Lost data, in plain use. B11, T9: with `--drop-idle` a node goes only "once its row and all its edges have left the window". The contract: "Every row that is stored or superseded keeps its node from being idle."
A graph for a stream is imported with no edges yet. Its accounts are then written, with no `row_time`, and acknowledged. The first payment comes a moment later, and deletes every account that it does not name, though the window is 30 days.
Their next payments raise `UnknownNode`, or with `create_missing` give them zeros.
Cause: until a time is written the clock is `Time::MIN`. `Part::stamp` (crates/graph/src/part.rs) gives an undated row that time, also as its node's activity, so the first real horizon is beyond it.
The contract's new rule, "the latest time that the graph has been given", has no value here either.
Right: the accounts stay for a window after the first time, or the write is refused with a request for `row_time`. `control` imports one edge, so that the graph has a clock."""
from _common import *
from _history import *
c, now, n = Cluster(27510, 1), np.datetime64(int(time.time()), "s"), int(CONTROL)
edges = {"src": np.ones(n, int), "dst": np.ones(n, int), "t": np.full(n, now - 60)}
g = shoal.import_graph(c.address, {"id": [1], "x": np.float32([[1]])}, edges, time="t", window="30d", drop_idle=True, scratch=c.dir)
ids = np.arange(1, 1001)
try: g.write(ids=ids, x=ids[:, None].astype("f4"))
except shoal.InvalidArgument as error: verdict(False, f"the undated rows were refused: {error}")
g.write(src=[1], dst=[2], time=now); left = g.num_nodes
g.write(src=[7], dst=[2], time=now, create_missing=True); row = g.features([7]).x[0, 0]
verdict((left, row) != (1000, 7), f"{left} of 1000 accounts are left after the first payment, and account 7, written as 7, has {row}")
