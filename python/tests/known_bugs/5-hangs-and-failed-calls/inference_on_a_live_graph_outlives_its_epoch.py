"""Crash or hang, plain use. docs/pyg.md: `model.inference(loader)` works. On a graph that is being written, it raises EpochExpired if it takes longer than the retention time
(10 minutes; here 2 s), though its loader reads the live graph, and a loop over that loader may take any time.
Cause: `_of_graph` in python/shoal/torch/_inference.py takes a snapshot of its own, and does not pin it.
`control` writes nothing meanwhile. Right: it returns each node's output."""
from _common import *
from _clients import *
import numpy as np, shoal
from shoal.torch import NeighborLoader
from torch_geometric.nn import GraphSAGE
c = Cluster(27346, 1, "--retention", "2s")
writer = shoal.import_graph(c.address, {"id": np.arange(12), "x": np.ones((12, 2), "f4")}, {"src": [0], "dst": [1]}, scratch=c.dir)
def slow(data):
    if not CONTROL: writer.write(src=[0], dst=[1])
    time.sleep(0.4); return data
got = attempt(lambda: GraphSAGE(2, 4, 2).eval().inference(NeighborLoader(shoal.connect(c.address), [-1], transform=slow)).shape)
verdict(isinstance(got, str), f"inference gave {got}")
