"""The speed of feeds decides whether a write is refused. A write had an edge to a node at 10, and its row at 20. It was taken if another feed had created the node, and refused if not.
Cause: The catalog refuses an edge before the first row of a node that the same write creates.
`control` leaves the trigger out."""
from _operators import *
import shoal, warnings
warnings.simplefilter("ignore")
c = Cluster(23619, 1)
g = shoal.import_graph(c.address, dict(id=[1], t=[0], x=[1.0]), dict(src=[1], dst=[1], t=[0]), time="t"); g.set_feeds(["a", "b"], idle_after="1h")
writes = dict(a=dict(src=[1], dst=[7], time=[10], ids=[7], x=[[20.0]], row_time=[20]), b=dict(ids=[7], x=[[5.0]], row_time=[5]))
try: [g.write(**writes[feed], bookmark=(feed, "", ""), create_missing=True) for feed in ("ba" if CONTROL else "ab")]
except shoal.InvalidArgument as e: verdict(True, str(e))
verdict(False, "both writes were taken")
