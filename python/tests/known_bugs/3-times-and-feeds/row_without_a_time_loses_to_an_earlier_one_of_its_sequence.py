"""Lost data, narrow; bfed6f78. CONTRACT.md: "Records give the same graph however they are cut into writes", and "On a tie the later write wins".
Node 3 was imported with a row at 50, ahead of the clock, which a feed holds. A sequence gives it the row 1 for the time 50, and then the row 2 without a time. It keeps 1.
Cause: `Versions::follow_imported` looks only at the rows that waited before the epoch. The later row is stored at once, and the earlier one waits and then replaces it. `control` sends two writes."""
import os, sys
import _common
from _common import *
from _history import *
c = Cluster(27515, 1)
g = shoal.import_graph(c.address, {"id": [1, 2, 3], "t": [0, 0, 50], "x": np.zeros((3, 1), "f4")}, {"src": [1], "dst": [2], "t": [0]}, time="t")
g.set_feeds(["a", "b"], idle_after="1h")
lines = ['{"id": 3, "x": [1], "time": 50}\n', '{"id": 3, "x": [2]}\n']
for n in (1, 2) if CONTROL else (2,):
    r = cli("ingest", "--cluster", c.address, "--name", "a", input="".join(lines[:n])); assert r.returncode == 0, r.stderr
feed(g, "b")(src=[1], dst=[2], time=60)
found = rows(g, 3, [50, None])
verdict(found != [2, 2], f"as of 50 and now, node 3 has {found}")
