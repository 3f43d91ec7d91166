"""A copy must take every later write as its parent does, and supersede the same rows. It is the mirror of journal/bugs/renewed_graph_leaves_out_rows_of_an_added_group.md.
28813b8f has renewed a graph that has an added group, and a node that was imported with a time after the clock. The cluster is upgraded, and the graph is renewed again.
The live graph supersedes a row of that group for an earlier time, its copy stores it, and the swap passes. The copy's answer is arguably the better one.
Cause: `Versions::open_past` takes zeros without a `row_time` at the node's creation for no version. In an earlier release's copy they are one, and the export does not tell the two apart.
`control` lets this build make the first copy. It needs SHOAL_FORMAT_13."""
from _operators import *
import _common, shoal
if not CONTROL: _common.BIN = f"{os.environ['SHOAL_FORMAT_13']}/bin/shoal"
c = Cluster(7280, 1); shoal.import_graph(c.address, dict(id=[1, 2], t=[0, 100], x=[1., 2.]), dict(src=[1], dst=[1], t=[10]), time="t").add_features("risk", 1)
must(c, "import", "--graph", "live", *export(c, "first"))
use(); stop(c, 0); c.start(0); assert c.healthy(); run(c, "upgrade")
must(c, "import", "--graph", "next", *export(c, "second", "--graph", "live")); found = []
for name in "live", "next":
    g = shoal.connect(c.address, graph=name); ack = g.write(ids=[2], features={"risk": [[7.]]}, row_time=50, bookmark=("risk", "", "1"))
    found.append((ack.superseded, g.features([2], features=["risk"]).features["risk"].item()))
verdict(found[0] != found[1], f"(superseded, row) is {found[0]} in the live graph and {found[1]} in its copy; the swap exits {run(c, 'swap', 'live', 'next').returncode}")
