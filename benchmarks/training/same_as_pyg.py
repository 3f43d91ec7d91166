"""Checks that with fanouts of -1 Shoal gives the nodes, edges and rows that PyG's sampler gives.

Needs pyg-lib or torch-sparse, and a cluster that holds the graph (examples/tolokers).
"""

import argparse

import numpy as np
import torch
from torch_geometric.data import Data
from torch_geometric.loader import NeighborLoader
from torch_geometric.utils import to_undirected

import shoal
import shoal.torch

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("npz")
parser.add_argument("--cluster", required=True)
args = parser.parse_args()

arrays = {name: torch.from_numpy(array) for name, array in np.load(args.npz).items()}
data = Data(x=arrays["node_features"], edge_index=to_undirected(arrays["edges"].T))
graph, everyone = shoal.connect(args.cluster), torch.arange(data.num_nodes)

for hops in (1, 2, 3):
    options = {"num_neighbors": [-1] * hops, "input_nodes": everyone, "batch_size": 64}
    loaders = shoal.torch.NeighborLoader(graph, **options), NeighborLoader(data, **options)
    edges = 0
    for ours, theirs in zip(*loaders, strict=True):
        for field in ("n_id", "edge_index", "x", "input_id"):
            assert torch.equal(ours[field], theirs[field]), f"{field} differs at {hops} hops"
        edges += ours.num_edges
    print(f"{hops} hops: {len(loaders[0])} batches, {edges:,} edges, all equal and in one order")
