"""Wrong answer, in plain use. The contract: "Feeds that are each in order, and not idle, give the same graph whichever is faster. That holds for rows and for the creation of nodes". With `--drop-idle` and a window of 100, node 3 has a row
at time 0 and its next edge at 130. If the feeds keep pace, it is dropped at 100, is unknown as of 110, and is created again with zeros. If that edge's feed is a little ahead, the node never goes, and keeps its old row.
Cause: the catalog's arbiter (races.rs, `fate`) and the replicas (`Life::exists_at`) judge idleness by the horizon of the clock at the commit, and not by the time of the record that names the node. An edge ahead of the clock bridges a gap of any length.
Right: both orders give the same answers. `control` puts the edge at 90, within the window."""
from _common import *
from _history import *
c, found, at = Cluster(27515, 1), {}, 90 if CONTROL else 130
records = sorted([(t, name, 1) for t in range(20, 180, 20) for name in "ab"] + [(at, "a", 3)])
for name, lead in ("together", 0), ("ahead", 50):
    g = small(c, name, window=100, drop_idle=True); g.write(ids=[3], x=np.float32([[7]]), row_time=0)
    g.set_feeds(["a", "b"], idle_after="1h"); write = {it: feed(g, it) for it in "ab"}
    for t, own, node in sorted(records, key=lambda it: it[0] - lead * (it[1] == "a")): write[own](src=[node], dst=[2], time=t, create_missing=True)
    found[name] = rows(g, 3, [110, 150])
verdict(found["together"] != found["ahead"], f"node 3 as of 110 and 150, from the same records: {found}")
