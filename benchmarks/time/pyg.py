"""PyG's temporal sampler on the timed workload, with the whole graph in local memory.

PyG has no time window and no versions of rows. So each seed draws from all edges up to its time,
and gets each node's one row. Like Shoal's, its batches have each edge's time and attributes.
"""

import argparse
import multiprocessing
import time
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import torch
from torch_geometric.data import Data
from torch_geometric.loader import NeighborLoader
from torch_geometric.sampler import NeighborSampler

DAY, FANOUTS, TRAINERS = 86_400_000, [15, 10, 5], 16
WARM_UP_SECONDS, MEASURED_SECONDS = 3, 10


def matrix(column):
    values = column.combine_chunks().flatten().to_numpy()
    return torch.tensor(values).view(len(column), -1)


def prepare(folder):
    """Saves the graph as PyG wants it: each edge in both directions, sorted by target and time."""
    nodes = pq.read_table(folder / "nodes", filters=[("time", "==", 0)]).sort_by("id")
    edges, ids = pq.read_table(folder / "edges"), torch.tensor(nodes["id"].to_numpy())
    ends = [torch.searchsorted(ids, torch.tensor(edges[end].to_numpy())) for end in ("src", "dst")]
    # The files are in order of time already.
    source, target = torch.stack(ends, 1).flatten(), torch.stack(ends[::-1], 1).flatten()
    target, order = target.sort(stable=True)
    data = {"x": matrix(nodes["x"]), "edge_index": torch.stack([source[order], target])}
    data["time"] = torch.tensor(edges["time"].to_numpy())[order // 2]
    data["edge_attr"] = matrix(edges["edge_attr"])[order // 2]
    # The payers are the accounts.
    torch.save((data, ends[0].bincount().nonzero().flatten()), folder / "graph.pt")


def train(rank, data, sampler, accounts, begin, counts):
    torch.manual_seed(rank)
    seeds = accounts[rank::TRAINERS].repeat(20)
    options = {"input_time": torch.randint(15 * DAY, 30 * DAY, seeds.shape), "time_attr": "time"}
    loader = NeighborLoader(
        data, FANOUTS, seeds, neighbor_sampler=sampler, batch_size=1024, shuffle=True, **options
    )
    sizes = []
    for batch in loader:
        if (now := time.monotonic() - begin) > MEASURED_SECONDS:
            return counts.put(sizes)
        sizes += [len(batch.x)] * (now > 0)


def measure(folder):
    torch.set_num_threads(1)
    data, accounts = torch.load(folder / "graph.pt")
    data = Data(**data)
    sampler = NeighborSampler(data, FANOUTS, time_attr="time", is_sorted=True)
    processes = multiprocessing.get_context("fork")
    counts, begin = processes.Queue(), time.monotonic() + WARM_UP_SECONDS
    for rank in range(TRAINERS):
        processes.Process(target=train, args=(rank, data, sampler, accounts, begin, counts)).start()
    sizes = np.concatenate([counts.get(timeout=120) for _ in range(TRAINERS)])
    print(f"PyG: {len(sizes) / MEASURED_SECONDS:.1f} batches/s of {sizes.mean():.0f} nodes")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["prepare", "measure"])
    parser.add_argument("folder", type=Path, help="from `shoal generate --with-times all`")
    args = parser.parse_args()
    (prepare if args.step == "prepare" else measure)(args.folder)
