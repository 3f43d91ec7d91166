"""A copy keeps the row of a node that its original drops and creates again. With a window of 100, node 3 has a row at 0, and a feed that has reached 120 names it at 130. The graph is exported at the clock 80.
Cause: An export does not hold the gaps that end after its clock.
`control` exports at the clock 110, when the node has gone idle."""
from _common import *
from _history import *
c = Cluster(27515, 1)
g = small(c, "a", window=100, drop_idle=True, max_jump=1000); g.write(ids=[3], x=np.float32([[7]]), row_time=0); g.set_feeds(["fast", "slow"], idle_after="1h")
for name, node, t in ("fast", 1, 120), ("fast", 3, 130), ("slow", 1, 110 if CONTROL else 80): feed(g, name)(src=[node], dst=[2], time=t, create_missing=True)
for words in ("export", "--graph", "a", "--out", f"{c.dir}/out"), ("import", "--graph", "b", "--nodes", f"{c.dir}/out/nodes", "--edges", f"{c.dir}/out/edges", "--bookmarks", f"{c.dir}/out/export.json"):
    done = cli(*words, "--cluster", c.address); assert done.returncode == 0, done.stderr
found = []
for graph in g, shoal.connect(c.address, graph="b"): feed(graph, "slow")(src=[1], dst=[2], time=160); found.append(rows(graph, 3, [115, 150]))
verdict(found[0] != found[1], f"as of 115 and 150, node 3 has {found[0]} in the original, and {found[1]} in the copy")
