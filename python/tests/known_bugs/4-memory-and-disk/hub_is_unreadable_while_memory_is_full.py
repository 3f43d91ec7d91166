"""docs/memory.md: when memory is full, "reads go on", and the sampled neighbors of one node "may have a quarter of a server's memory", at 40 bytes each.

A server of 400 MiB holds a hub with 2.2 million neighbors, which is within that quarter, and can read them. New nodes are then written until the server refuses
them. The same read should still work, or at least not be called invalid.
"""
from _common import *
import numpy as np, shoal

c = Cluster(7500, 1, pre=lambda i: ["prlimit", f"--rss={400 << 20}"])
rows = lambda first, count: dict(ids=np.arange(first, first + count), x=np.zeros((count, 1), "f4"))
ends = np.arange(2_200_000) % 999 + 1
graph = shoal.import_graph(c.address, {"id": np.arange(1000), "x": np.zeros((1000, 1), "f4")}, {"src": ends * 0, "dst": ends}, partitions=1)
read = lambda: graph.sample([0], [-1], features=False, timeout=30).edge_index.shape[1]
before, nodes = read(), 1000
for count in 50_000, 10_000:
    try:
        while True: graph.write(**rows(nodes, count), timeout=30); nodes += count
    except shoal.Unavailable: pass
try: after = read()
except shoal.Error as error: after = repr(error)
verdict(after != before, f"the hub gave {before} neighbors, and with memory full at {nodes} nodes: {after}")
