"""Wrong answer, plain use. T2 and docs/time.md: with `--row-step 1d` a read gets the features that a node had at midnight, "or its first ones if it was created on Tuesday morning".
N6: `import_features` keeps the rows' true times. Node 3 is created at 55, and its first row of the group "v" has that same time. As of 55 to 59 (the step is 10), a graph that was imported
with the group returns that row, and one that got the same rows from `import_features` returns zeros. So a backfilled feature is zeros on every account's first day, which it is not in service.
Cause (from reading): a backfilled row is never a node's first row (`Write::has_row` in server/src/gateway/request.rs), and a read rounds its time down to the step's start, before the node existed.
`control` has a step of 1. Right: the two graphs agree."""
from _operators import *
import shoal
c = Cluster(7720, 1); rules = dict(time="t", row_step=1 if CONTROL else 10)
nodes, edges = {"id": [1, 3], "t": [0, 55], "x": [1., 2.], "v": [3., 4.]}, {"src": [1], "dst": [3], "t": [100]}
whole = shoal.import_graph(c.address, nodes, edges, name="whole", features={"x": ["x"], "v": ["v"]}, **rules)
shoal.import_graph(c.address, {k: nodes[k] for k in ("id", "t", "x")}, edges, **rules); later = shoal.import_features(c.address, nodes, name="v", features="v", time="t")
want, got = (it.features([3] * 3, features=["v"], input_time=[55, 59, 60]).features["v"].ravel().tolist() for it in (whole, later))
verdict(got != want, f"as of 55, 59 and 60, a node that was created at 55 has {want} after an import, and {got} after import_features")
