"""docs/faults.md: a file that cannot be read costs only what needs it.
Every listing of a graph's folder `earlier/` fails, and its replicas are sound.
Cause: that folder may hold checkpoints of a lost history, which must go before the graph opens (crates/server/src/replicas/earlier.rs).
`control` lets it be listed. Right: the server starts."""
from _common import *
from _storage import *
rules, pre = io_errors(); c = Cluster(7400, 1, pre=pre); c.generate(100, 300, 1); c.kill(0)
if "control" not in sys.argv: open(f"{rules}/list", "w").write("always */earlier")
c.start(0)
def listings(): return len(open(f"{rules}/failed").readlines()) if os.path.exists(f"{rules}/failed") else 0
assert until(lambda: listings() > 5 or c.healthy(1), 240)
verdict(not c.healthy(3), f"the folder failed {listings()} listings: {advice(c)}")
