"""Turns what `shoal generate --with-times all` wrote into arrays: arrays.py FOLDER [owners]

Nodes are numbered in order of id. Each edge is listed at both ends, and each list is in order of
time, in compressed sparse columns. A node has its first row only, since no peer keeps versions.
"""

import sys
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import torch

DISTDGL_HOSTS = 4


def matrix(column):
    return column.combine_chunks().flatten().to_numpy().reshape(len(column), -1)


def owners(nodes, edges):
    """A part for each node from Shoal's partitioner, so that DistDGL cuts as few edges."""
    import shoal

    with shoal.local(servers=1) as cluster:
        tables = nodes.select(["id"]), edges.select(["src", "dst"])
        graph = shoal.import_graph(cluster.address, *tables, partitions=DISTDGL_HOSTS)
        return np.concatenate([graph.owner(ids) for ids in np.array_split(nodes["id"], 100)])


def arrays(folder):
    nodes = pq.read_table(folder / "nodes", filters=[("time", "==", 0)]).sort_by("id")
    edges, ids = pq.read_table(folder / "edges"), torch.tensor(nodes["id"].to_numpy())
    yield "x", matrix(nodes["x"])
    if sys.argv[2:] == ["owners"]:
        yield "owners", owners(nodes, edges)
    ends = [torch.searchsorted(ids, torch.tensor(edges[end].to_numpy())) for end in ("src", "dst")]
    # The payers are the accounts.
    yield "accounts", ends[0].bincount().nonzero().flatten()
    # The files are in order of time already.
    target, order = torch.stack(ends[::-1], 1).flatten().sort(stable=True)
    yield "starts", torch.searchsorted(target, torch.arange(len(ids) + 1))
    yield "neighbors", torch.stack(ends, 1).flatten()[order].int()
    yield "time", edges["time"].to_numpy()[order // 2]
    yield "edge_attr", matrix(edges["edge_attr"])[order // 2]


if __name__ == "__main__":
    for name, array in arrays(Path(sys.argv[1])):
        np.save(Path(sys.argv[1], name), np.asarray(array))
