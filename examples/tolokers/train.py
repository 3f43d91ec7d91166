"""Predicts which crowd workers were banned, with Shoal's loader or with PyG's own.

Only `make_loader` knows which it is.
"""

import argparse
import json
from pathlib import Path

import numpy as np
import torch
import torch.nn.functional as F
import torch_geometric.loader
from torch_geometric.data import Data
from torch_geometric.nn import GraphSAGE
from torch_geometric.utils import to_undirected

import shoal
import shoal.torch

FANOUTS = [15, 10]
# A prediction depends on the draw, so a worker's score is the mean over so many.
TEST_DRAWS = 8


def make_loader(cluster, data, mask, seed, **options):
    if cluster is None:
        return torch_geometric.loader.NeighborLoader(data, FANOUTS, input_nodes=mask, **options)
    options |= {"labels": data.y, "seed": seed, "retry_for": 60}
    return shoal.torch.NeighborLoader(shoal.connect(cluster), FANOUTS, input_nodes=mask, **options)


def read(path):
    arrays = {name: torch.from_numpy(array) for name, array in np.load(path).items()}
    edge_index = to_undirected(arrays["edges"].T)
    data = Data(x=arrays["node_features"], edge_index=edge_index, y=arrays["node_labels"].float())
    return data, arrays["train_masks"], arrays["test_masks"]


def predict(model, batch):
    return model(batch.x.float(), batch.edge_index)[: batch.batch_size, 0]


def train(model, loader, passes):
    optimizer = torch.optim.Adam(model.parameters(), lr=0.01)
    schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, passes)
    for _ in range(passes):
        for batch in loader:
            optimizer.zero_grad()
            y = batch.y[: batch.batch_size]
            F.binary_cross_entropy_with_logits(predict(model, batch), y).backward()
            optimizer.step()
        schedule.step()


@torch.no_grad()
def roc_auc(model, loader, y):
    score = sum(torch.cat([predict(model, batch) for batch in loader]) for _ in range(TEST_DRAWS))
    return (score[y == 1, None] > score[y == 0]).double().mean().item()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("npz", type=Path)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--cluster", help="the address of a cluster that holds the graph")
    # This gives a baseline: in benchmarks/training, a mean score of 0.8004 against Shoal's 0.7993.
    # It is off because it does not use Shoal. Turn it on to compare the two samplers' scores. It
    # has no journal entry.
    source.add_argument("--pyg", action="store_true", help="needs pyg-lib or torch-sparse")
    parser.add_argument("--seeds", type=int, default=1, help="how many runs, each on its own split")
    parser.add_argument("--passes", type=int, default=40)
    parser.add_argument("--dtype", help="have Shoal round the features, as to bfloat16")
    args = parser.parse_args()
    options = {"dtype": args.dtype} if args.dtype else {}

    data, train_masks, test_masks = read(args.npz)
    aucs = []
    for seed in range(args.seeds):
        torch.manual_seed(seed)
        model = GraphSAGE(data.num_features, 64, num_layers=2, out_channels=1)
        known, unknown = train_masks[seed % len(train_masks)], test_masks[seed % len(test_masks)]
        loader = make_loader(
            args.cluster, data, known, seed, batch_size=512, shuffle=True, **options
        )
        train(model, loader, args.passes)
        loader = make_loader(args.cluster, data, unknown, seed, batch_size=1024, **options)
        aucs.append(round(roc_auc(model, loader, data.y[unknown]), 4))
    print(json.dumps({"test_auc": aucs, "mean": round(float(np.mean(aucs)), 4)}))


if __name__ == "__main__":
    main()
