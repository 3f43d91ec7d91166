"""Promise 3 of docs/promises.md says that a client never goes back to an older epoch.

A trainer loops over PyG's NodeLoader with workers, and writes a row through the same `graph` and reads it. The batches that the workers had fetched ahead still have the old row.
"""
import time, warnings
warnings.simplefilter("ignore")
import shoal, torch
from torch_geometric.loader import NodeLoader
from shoal.torch import FeatureStore, GraphStore, NeighborSampler
from _common import Cluster, verdict

c = Cluster(21320, 1); c.generate(100, 300, 2)
g = shoal.connect(c.address, timeout=30)
batches = iter(NodeLoader((FeatureStore(g), GraphStore(g)), NeighborSampler(g, [2]), torch.tensor([7] * 10), num_workers=2))
next(batches); time.sleep(2)
g.write(ids=[7], x=[[5.0, 5.0]]); seen = g.features([7]).epoch
epochs = [int(data.epoch) for data in batches]
verdict(min(epochs) < seen, f"the graph had seen epoch {seen} and its own write, and the loader then gave the epochs {epochs}")
