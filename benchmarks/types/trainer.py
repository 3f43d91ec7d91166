"""One trainer that takes batches from a `NeighborLoader` with its defaults: trainer.py ADDRESS"""

import json
import sys
import time

import shoal
from shoal.torch import NeighborLoader

WARM_UP_SECONDS, MEASURED_SECONDS = 3, 8


def endless(loader):
    while True:
        yield from loader


def take(batches, seconds):
    began, sizes = time.monotonic(), []
    while (spent := time.monotonic() - began) < seconds:
        data = next(batches)
        sizes.append(sum(len(nodes.x) for nodes in data.node_stores))
    rates = {"batches_per_s": round(len(sizes) / spent, 1), "nodes_per_s": sum(sizes) // spent}
    return {"label": f"one trainer, {type(data).__name__}", **rates}


if __name__ == "__main__":
    graph = shoal.connect(sys.argv[1])
    seeds = "account" if graph.node_types else None
    batches = endless(NeighborLoader(graph, [15, 10, 5], seeds, batch_size=1024, shuffle=True))
    take(batches, WARM_UP_SECONDS)
    print(json.dumps(take(batches, MEASURED_SECONDS)))
