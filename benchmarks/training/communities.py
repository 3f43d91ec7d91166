"""What dealing seeds by partition and by community does to a model: python communities.py

It trains the fraud example's model on the example's graph, in five partitions, and prints a line of
JSON for each run. The ranks take turns in one process and add up their gradients, which gives the
same steps as `DistributedDataParallel`.
"""

import itertools
import json
import sys
from pathlib import Path

import numpy as np
import torch
import torch.nn.functional as F
from torch_geometric.nn import GraphSAGE

import shoal
from shoal.torch import NeighborLoader

sys.path.append(str(Path(__file__).parents[2] / "examples/fraud"))
from generate import generate
from train import predict

ACCOUNTS, FANOUTS, SEEDS_PER_STEP, PASSES = 100_000, [15, 10], 2048, 4


def run(graph, fraud, ranks, locality, seed):
    is_test = np.random.default_rng(seed).random(ACCOUNTS) < 0.2
    training, test = np.flatnonzero(~is_test), np.flatnonzero(is_test)
    options = {"batch_size": SEEDS_PER_STEP // ranks, "shuffle": True, "locality": locality}
    options |= {"labels": fraud[training], "seed": seed, "world_size": ranks}
    loaders = [NeighborLoader(graph, FANOUTS, training, rank=r, **options) for r in range(ranks)]
    torch.manual_seed(seed)
    model = GraphSAGE(graph.dim, 64, num_layers=2, out_channels=1)
    optimizer, nodes = torch.optim.Adam(model.parameters(), lr=0.01), []
    for _ in range(PASSES):
        for step in zip(*loaders, strict=True):
            optimizer.zero_grad()
            for data in step:
                nodes.append(data.num_nodes)
                loss = F.binary_cross_entropy_with_logits(predict(model, data), data.y)
                (loss / ranks).backward()
            optimizer.step()
    with torch.no_grad():
        batches = NeighborLoader(graph, FANOUTS, test, batch_size=SEEDS_PER_STEP)
        score = torch.cat([predict(model, data) for data in batches])
    honest = score[fraud[test] == 0].sort().values
    auc = torch.searchsorted(honest, score[fraud[test] == 1]).double().mean().item() / len(honest)
    return {"auc": round(auc, 4), "nodes_per_batch": round(np.mean(nodes))}


for seed in range(3):
    x, payments, fraud = generate(ACCOUNTS, np.random.default_rng(seed))
    with shoal.local(servers=5) as cluster:
        nodes = {"id": np.arange(len(x)), "x": x}
        edges = {"src": payments[:, 0], "dst": payments[:, 1]}
        shoal.import_graph(cluster.address, nodes=nodes, edges=edges)
        graph = shoal.connect(cluster.address, timeout=60)
        for ranks, locality in itertools.product((1, 8), (False, True, "community")):
            result = run(graph, torch.tensor(fraud).float(), ranks, locality, seed)
            print(
                json.dumps({"seed": seed, "ranks": ranks, "locality": locality} | result),
                flush=True,
            )
