"""docs/time.md: on a full server, the clock of a graph with a window follows the refused writes, so that old edges leave and writes resume by themselves.
`shoal ingest` is refused while it records new string ids, before any server has seen its times. After a gap in its feed, the clock stays where it was."""
import json, resource, subprocess, time
from _common import *
import numpy as np, shoal

def follows(port, name):
    c, count, names = Cluster(port, 1), 1_000_000, np.array([name(it) for it in range(1000)])
    src, dst = names[np.random.default_rng(0).integers(1000, size=(2, count))]
    edges = {"src": src, "dst": dst, "t": np.full(count, 10), "a": np.zeros((count, 8), "f4")}
    graph = shoal.import_graph(c.address, edges=edges, time="t", edge_attr="a", window=1000, scratch=c.dir)
    resource.prlimit(c.p[0].pid, resource.RLIMIT_RSS, (140 << 20, 140 << 20))
    assert any(time.sleep(1) or "memory" in cli("status", "--cluster", c.address).stdout.rpartition("\n\n")[2] for _ in range(60)), "memory never filled"
    line = json.dumps({"src": name(5000), "dst": name(1), "time": 1500, "edge_attr": [0] * 8})
    cli("ingest", "--cluster", c.address, "--name", "feed", "--create-missing", "--patience", "25s", input=line + "\n")
    return graph.clock > 10
assert follows(25940, int), "the clock does not follow integer ids either"
is_stuck = not follows(25941, str)
verdict(is_stuck, f"with string ids, the clock {'did not follow' if is_stuck else 'followed'} an ingest that was refused for 25 s")
