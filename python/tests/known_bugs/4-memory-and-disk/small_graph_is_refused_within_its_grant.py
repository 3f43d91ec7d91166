"""docs/memory.md promised: "No write is refused for lack of memory while the lists and nodes take less than 16 MiB."

A server with no memory to spare holds a graph of 1,000 nodes, and is sent 250,000 edges, whose entries take 2 MB.
"""
import resource, time
from _common import *
import numpy as np, shoal

c = Cluster(25950, 1); c.generate(1000, 1000, 4)
graph, (src, dst) = shoal.connect(c.address, timeout=60), np.random.default_rng(0).integers(1000, size=(2, 5000))
resource.prlimit(c.p[0].pid, resource.RLIMIT_RSS, (30 << 20, 30 << 20)); time.sleep(2)
for done in range(50):
    try: graph.write(src=src, dst=dst); time.sleep(0.15)
    except shoal.Unavailable as error:
        assert "memory is nearly full" in str(error), error
        verdict(True, f"a graph of 1,000 nodes was refused for lack of memory after {5000 * done} edges")
verdict(False, "no write was refused")
