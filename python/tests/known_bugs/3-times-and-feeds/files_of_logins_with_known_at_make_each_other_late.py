"""An ingest's files of edges without times make each other late. Two files of a relation without times were each in order of `known_at`. The second one's edges got the last time of the first.
Cause: The ingest sorts only relations with times.
`control` leaves the trigger out."""
from _operators import *
import _common, shoal
PAYS, USES, OWNS = ("account", "pays", "shop"), ("account", "uses", "device"), ("account", "owns", "card")
def load(c): return shoal.import_graph(c.address, {"account": dict(id=[1], t=[0], x=[1.0])}, {PAYS: dict(src=[1], dst=[1], t=[0]), USES: dict(src=[1], dst=[1]), OWNS: dict(src=[1], dst=[1])}, time="t")
def logins(g, t): return g.sample(("device", [1]), [-1], input_time=t)[USES].edge_index.shape[1] - 1
c = Cluster(7630, 1); g = load(c); os.mkdir(f"{c.dir}/in")
for name, times in enumerate([[10, 20], [30, 40]] if CONTROL else [[10, 40], [20, 30]]): table(c, f"in/{name}", src=[1, 1], dst=[1, 1], known_at=times)
r = must(c, "ingest", "--name", "f", "--edge-type", ",".join(USES), "--edges", f"{c.dir}/in"); g.bookmark("f")
seen = [logins(g, t) for t in (10, 20, 30, 40)]
verdict(seen != [1, 2, 3, 4], f"as of 10, 20, 30 and 40 there are {seen} logins. The ingest said: {said(r)}")
