"""PyG's NeighborLoader on pyg-lib, with a `HeteroData` in local memory: pyg_typed.py FOLDER"""

import sys
from pathlib import Path

import torch
import torch_geometric
from torch_geometric.data import HeteroData
from torch_geometric.loader import NeighborLoader
from torch_geometric.sampler import NeighborSampler
from trainers import BATCH_SIZE, FANOUTS, TRAINERS, load, measure_in_local_memory

if __name__ == "__main__":
    if not torch_geometric.typing.WITH_PYG_LIB:
        sys.exit("pyg-lib is missing: install it as its own instructions say")
    data = HeteroData()
    for path in sorted(Path(sys.argv[1]).glob("nodes.*.npy")):
        data[path.stem.split(".")[1]].x = load(path.stem)
    for path in sorted(Path(sys.argv[1]).glob("edges.*.npy")):
        data[tuple(path.stem.split(".")[1:])].edge_index = load(path.stem).long()
    sampler = NeighborSampler(data, FANOUTS, is_sorted=True)

    def one_pass(rank):
        seeds = "account", torch.arange(rank, data["account"].num_nodes, TRAINERS)
        options = {"batch_size": BATCH_SIZE, "shuffle": True, "drop_last": True}
        loader = NeighborLoader(data, FANOUTS, seeds, neighbor_sampler=sampler, **options)
        return (sum(len(nodes.x) for nodes in batch.node_stores) for batch in loader)

    measure_in_local_memory("PyG in local memory, typed", one_pass)
