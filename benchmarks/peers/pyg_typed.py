"""PyG's NeighborLoader on pyg-lib, with a `HeteroData` in local memory: pyg_typed.py FOLDER

If the arrays have times, the batch is U32's. PyG has no time window, so its seeds have times around
the 15th day. They then draw from 15 days of edges, as Shoal's do. A node has only one version.
"""

import sys
from pathlib import Path

import torch
import torch_geometric
from torch_geometric.data import HeteroData
from torch_geometric.loader import NeighborLoader
from torch_geometric.sampler import NeighborSampler
from trainers import BATCH_SIZE, FANOUTS, TRAINERS, features, load, measure_in_local_memory

DAY = 86_400_000
# A type has this share of the floats.
SHARES = {"account": 1, "merchant": 2, "device": 8}

if __name__ == "__main__":
    if not torch_geometric.typing.WITH_PYG_LIB:
        sys.exit("pyg-lib is missing: install it as its own instructions say")
    data, is_timed = HeteroData(), any(Path(sys.argv[1]).glob("time.*.*.npy"))
    for path in sorted(Path(sys.argv[1]).glob("nodes.*.npy")):
        name = path.stem.split(".")[1]
        data[name].x = features(len(load(path.stem)), (256 if is_timed else 64) // SHARES[name])
    for path in sorted(Path(sys.argv[1]).glob("edges.*.npy")):
        key = path.stem.removeprefix("edges.")
        edges = data[tuple(key.split("."))]
        edges.edge_index = load(path.stem).long()
        if is_timed:
            edges.time, edges.edge_attr = load(f"time.{key}"), load(f"edge_attr.{key}")
    timing = {"time_attr": "time"} if is_timed else {}
    sampler = NeighborSampler(data, FANOUTS, is_sorted=True, **timing)

    def one_pass(rank):
        seeds = "account", torch.arange(rank, data["account"].num_nodes, TRAINERS)
        times = torch.randint(14 * DAY, 16 * DAY, seeds[1].shape) if is_timed else None
        options = {"batch_size": BATCH_SIZE, "shuffle": True, "drop_last": True, **timing}
        loader = NeighborLoader(data, FANOUTS, seeds, times, neighbor_sampler=sampler, **options)
        return (sum(len(nodes.x) for nodes in batch.node_stores) for batch in loader)

    measure_in_local_memory(f"PyG in local memory, {'U32' if is_timed else 'typed'}", one_pass)
