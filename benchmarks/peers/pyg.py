"""PyG's NeighborLoader on pyg-lib, with the whole graph in local memory: pyg.py FOLDER plain|timed

PyG has no time window and no versions of rows. So a timed seed draws from all edges up to its time,
and gets each node's one row. Like Shoal's, its timed batches have each edge's time and attributes.
"""

import sys

import torch
import torch_geometric
from torch_geometric.data import Data
from torch_geometric.loader import NeighborLoader
from torch_geometric.sampler import NeighborSampler
from trainers import BATCH_SIZE, FANOUTS, TRAINERS, edge_index, load, measure_in_local_memory

DAY = 86_400_000

if __name__ == "__main__":
    if not torch_geometric.typing.WITH_PYG_LIB:
        sys.exit("pyg-lib is missing: install it as its own instructions say")
    is_timed = {"plain": False, "timed": True}[sys.argv[2]]
    data, accounts = Data(x=load("x"), edge_index=edge_index()), load("accounts")
    if is_timed:
        data.time, data.edge_attr = load("time"), load("edge_attr")
    timing = {"time_attr": "time"} if is_timed else {}
    sampler = NeighborSampler(data, FANOUTS, is_sorted=True, **timing)

    def one_pass(rank):
        seeds = accounts[rank::TRAINERS]
        times = torch.randint(15 * DAY, 30 * DAY, seeds.shape) if is_timed else None
        options = {"batch_size": BATCH_SIZE, "shuffle": True, "drop_last": True, **timing}
        loader = NeighborLoader(data, FANOUTS, seeds, times, neighbor_sampler=sampler, **options)
        return (len(batch.x) for batch in loader)

    measure_in_local_memory(f"PyG in local memory, {sys.argv[2]}", one_pass)
