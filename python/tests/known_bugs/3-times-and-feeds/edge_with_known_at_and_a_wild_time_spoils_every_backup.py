"""Lost data, rare. The contract: "Whatever a cluster has acknowledged can be exported and imported again". On a graph in seconds, a writer gives one edge a sane `known_at`
and a time that is far below zero, such as a marker for "none". It is acknowledged, and no export can be imported from then on.
Cause: with `known_at`, no limit looks at `time`. An export turns seconds into milliseconds, which overflows, and the import refuses that time.
`control` gives a sane time. Right: the write is refused, or its export imports."""
from _connectors import *
from _clients import *
c, now = Cluster(27340, 1), 1735689600
graph = shoal.import_graph(c.address, edges={"src": [1], "dst": [2], "t": np.array([now], "M8[s]")}, time="t", scratch=c.dir)
outcome = attempt(lambda: graph.write(src=[1], dst=[2], time=[now - 5 if CONTROL else 1 - 2**63], known_at=[now]))
copy, error = restored(c)
verdict(copy is None, f"the write gave {outcome}, and the import of the backup {error or 'worked'}")
