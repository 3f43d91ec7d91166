"""X5: "An export is exactly one epoch". The rule: in the copy "the same nodes go idle on the same day". The documents allow only for "writes from while the export ran".
The export of an old pin gives each node the last activity that it has today, here nine windows after the pin's clock. The restored graph keeps those nodes until then.
Cause: crates/graph/src/view/rows.rs, last_writes, reads the newest life, and the export does not cap it at the latest time of its epoch.
Severity: low (nodes live too long; nothing is lost; 77ff45b1 gets it right). With `control` the pin is exported before the later writes."""
from _operators import *
import shoal, warnings
warnings.simplefilter("ignore")
c = Cluster(23423, 1); old = shoal.import_graph(c.address, {"id": [1, 2, 3], "time": [0] * 3, "x": np.zeros((3, 1), "f4")}, {"src": [3], "dst": [2], "time": [4]}, time="time", window=20, drop_idle=True)
pinned = old.snapshot(); pinned.pin("then")
for t in [] if CONTROL else range(10, 200, 10): old.write(src=[1], dst=[2], time=t)
must(c, "import", "--graph", "next", *export(c, "backup", "--epoch", pinned.epoch)); new = shoal.connect(c.address, graph="next")
for t in range(10, 100, 10): new.write(src=[3], dst=[2], time=t)
try: new.features([1])
except shoal.UnknownNode: verdict(False, "node 1 has gone idle")
verdict(True, "node 1 has had no row or edge in the copy since day 0, and is still there on day 90, with a window of 20")
