"""docs/renewal.md: a renewal needs only that "every write comes through shoal ingest" and that "each input can be read a second time". X8.
A feed ingests a folder of nodes and one of edges every hour. Two hours pass between the export and the second copy, which then reads both hours in one run:
nodes 2, nodes 3, edges 2, edges 3, where the old graph had nodes 2, edges 2, nodes 3, edges 3. The digests never agree again, so the swap is refused for good, though
the copy has every record. Neither remedy of the message helps. On 77ff45b1 the swap passes once the copy is ahead, and CHANGELOG.md has no step.
Cause: the proof (8bbb4fa1, ingest/passing.rs and catalog/src/bookmarks.rs) is a chain over the records in order, and a folder's order depends on how its files fell into runs.
Severity: medium (the documented renewal needs --force; a regression; nothing is lost). With `control` only one hour passes."""
from _operators import *
import shoal
c = Cluster(23413, 1); shoal.import_graph(c.address, {"id": [1, 2], "f": [0., 0.]}, {"src": [1], "dst": [2]}, features="f")
for it in "ne": os.makedirs(f"{c.dir}/{it}")
def hour(i): open(f"{c.dir}/n/{i}.csv", "w").write(f"id,f\n{i},1\n"); open(f"{c.dir}/e/{i}.csv", "w").write(f"src,dst\n{i},1\n")
def feed(graph): must(c, "ingest", "--name", "feed", "--graph", graph, "--nodes", f"{c.dir}/n", "--edges", f"{c.dir}/e", "--features", "f")
hour(11); feed("default"); must(c, "import", "--graph", "next", *export(c))
for i in [12] if CONTROL else [12, 13]: hour(i); feed("default")
feed("next"); hour(14); feed("next"); swap = run(c, "swap", "default", "next")
if not swap.returncode: verdict(False, said(swap))
feed("next"); feed("default"); again = run(c, "swap", "default", "next")
same = len({tuple(sorted(shoal.connect(c.address, graph=it).sample([1], [-1]).n_id)) for it in ("default", "next")}) == 1
verdict(again.returncode != 0, f"{said(swap)} || after both remedies (same edges: {same}): {said(again)}")
