"""X2: a value is stored as given. A graph is imported with `--features 'risk_*'`. A later file has the same columns in another order, and is ingested alone, with the same option.
With `control`, it has the same order."""
import sys
from pathlib import Path
from _common import Cluster, cli, verdict
import shoal
c = Cluster(24650, 1); first, later = Path(c.dir, "first.csv"), Path(c.dir, "later.csv")
first.write_text("id,risk_a,risk_b\n1,10,20\n"); later.write_text("id,risk_a,risk_b\n2,10,20\n" if "control" in sys.argv else "id,risk_b,risk_a\n2,20,10\n")
graph = shoal.import_graph(c.address, first, {"src": [1], "dst": [1]}, features="risk_*")
run = cli("ingest", "--cluster", c.address, "--name", "feed", "--nodes", later, "--features", "risk_*")
if run.returncode: verdict(False, run.stderr.strip())
graph.bookmark("feed"); rows = graph.features([1, 2]).x.tolist()
verdict(rows != [[10, 20], [10, 20]], f"both nodes have risk_a 10 and risk_b 20: {rows}")
