"""CHANGELOG.md: "`shoal ingest` reads `known_at` for a relation without times too". A value must be stored as given, or the command must stop.
28813b8f begins a folder of logins, and stops at an unknown node. After `shoal upgrade` this build writes the rest, even files that were not begun, without their `known_at`, so reads of the past see them.
Minor: 28813b8f would have stored the same, but it said that it left the column out, and this build says nothing. After a malformed line in place of the unknown node, the rest does get its `known_at`.
Cause: sorted.rs `sort` gives the records of a group that is not `is_sorted` their `time` as `known_at`, which here is none. Their order must stay, but their `known_at` could. `control` lets this build begin too."""
from _connectors import *
import _common
if not CONTROL: _common.BIN = os.environ["SHOAL_FORMAT_13"] + "/bin/shoal"
c = Cluster(26100, 1); PAYS, USES = ("a", "pays", "a"), ("a", "uses", "a")
shoal.import_graph(c.address, {"a": {"id": list(range(10))}}, {PAYS: {"src": [1], "dst": [1], "time": [5]}, USES: {"src": [1], "dst": [2]}}, time="time", directed=True)
put(c, "in/a.csv", csv("src,dst,known_at", [(1, 9, 10), (77, 9, 20)])); put(c, "in/b.csv", csv("src,dst,known_at", [(2, 9, 70), (3, 9, 80)]))
command = ["ingest", "--name", "logins", "--edge-type", "a,uses,a", "--edges", c.dir + "/in"]; assert "node 77" in refusal(c, *command)
c.p[0].terminate(); c.p[0].wait(); _common.BIN = BIN; c.start(0); c.healthy(); must(c, "upgrade")
r = cli(*command, "--create-missing", "--cluster", c.address); assert r.returncode == 0, r.stderr
g = shoal.connect(c.address); g.bookmark("logins"); seen = sorted(g.sample(("a", [9]), {USES: [-1]}, input_time=15)["a"].n_id.tolist()[1:])
verdict(seen != [1], f"a read as of 15 sees the logins of the accounts {seen}, and the ingest warned: {r.stderr!r}")
