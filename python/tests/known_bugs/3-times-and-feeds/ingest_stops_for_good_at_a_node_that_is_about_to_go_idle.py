"""A failed call that never passes, in plain use with --drop-idle; 28813b8f has it too (argument `old`). CONTRACT.md: "Records give the same graph however they are cut into writes or files".
A day's files have payments, and account rows without times. One account pays just as it is about to go idle. The ingest stops with "a node may go idle part way through this sequence: split it", at every run.
It takes no feeds. With the argument `feeds` the ingest is a feed that is ahead, which widens the case.
Cause: an edge carries its ends' first rows, so that one record is a sequence with two times, which `check_none_goes_idle` refuses and the ingest cannot split.
`control` lets the account go idle first."""
import os, sys
import _common
from _common import *
from _history import *
c = Cluster(27515, 1)
from _operators import pa, table
g = small(c, window=100, drop_idle=True)
if "feeds" in sys.argv: g.set_feeds(["a", "b"], idle_after="1h")
for t in 40, 80: feed(g, "b")(src=[1], dst=[2], time=t)
edges = table(c, "e", src=[1, 3, 1], dst=[2, 2, 2], t=[101 if CONTROL or "feeds" in sys.argv else 100, 101, 110])
nodes = table(c, "n", id=[3], x=pa.array([[8.0]], pa.list_(pa.float32(), 1)))
for _ in range(2): r = cli("ingest", "--cluster", c.address, "--name", "a", "--edges", edges, "--nodes", nodes, "--time", "t")
verdict(r.returncode != 0, "the second run says: " + (r.stdout + r.stderr).strip())
