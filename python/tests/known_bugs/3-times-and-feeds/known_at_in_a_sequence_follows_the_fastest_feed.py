"""In a sequence, an edge's `known_at` can follow the fastest feed. A sequence had a login that was known at 50, and another edge with neither a time nor a `known_at`. The login got another feed's time of 100.
Cause: `Part::edges_follow_latest` is one flag for the whole write.
`control` leaves the trigger out."""
from _operators import *
import _common, shoal
PAYS, USES, OWNS = ("account", "pays", "shop"), ("account", "uses", "device"), ("account", "owns", "card")
def load(c): return shoal.import_graph(c.address, {"account": dict(id=[1], t=[0], x=[1.0])}, {PAYS: dict(src=[1], dst=[1], t=[0]), USES: dict(src=[1], dst=[1]), OWNS: dict(src=[1], dst=[1])}, time="t")
def logins(g, t): return g.sample(("device", [1]), [-1], input_time=t)[USES].edge_index.shape[1] - 1
c = Cluster(7632, 1); g = load(c); g.set_feeds(["a", "b"], idle_after="1h")
writes = dict(a=dict(edges={PAYS: dict(src=[1], dst=[1], time=100)}),
    b=dict(nodes={"account": dict(ids=[1], x=[[2.0]], row_time=40)}, edges_before=[0], edges={USES: dict(src=[1], dst=[1], known_at=[50]), OWNS: dict(src=[1], dst=[1])}))
for feed in "ba" if CONTROL else "ab": g.write(**writes[feed], bookmark=(feed, "", ""))
seen = [logins(g, t) for t in (49, 50, 99, 100)]
verdict(seen != [0, 1, 1, 1], f"a login known at 50 is seen {seen} times as of 49, 50, 99 and 100")
