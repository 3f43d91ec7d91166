"""Trains GraphSAGE to find fraud rings, on the live graph. Run it under torchrun."""

import argparse
import gc
import sys
from pathlib import Path

import pyarrow.parquet as pq
import torch
import torch.distributed as dist
import torch.nn.functional as F
from torch.nn.parallel import DistributedDataParallel
from torch_geometric.nn import GraphSAGE

import shoal
from shoal.torch import NeighborLoader, in_step


def read_labels(data, test):
    table = pq.read_table(data / "labels.parquet", filters=[("test", "==", test)])
    return torch.tensor(table["id"].to_numpy()), torch.tensor(table["fraud"].to_numpy()).float()


def predict(model, data):
    # With the counts, each layer computes only the nodes that the next one needs.
    out = model(
        data.x.float(),
        data.edge_index,
        num_sampled_nodes_per_hop=data.num_sampled_nodes,
        num_sampled_edges_per_hop=data.num_sampled_edges,
    )
    return out[: data.batch_size, 0]


@torch.no_grad()
def test_auc(model, loader):
    """The chance that a fraudulent account scores above an honest one, over all ranks."""
    mine = []
    for data in in_step(loader):
        scored = torch.stack([predict(model, data), data.y], dim=1)
        mine.append(scored[: data.batch_size - data.padding])
    gathered = [None] * dist.get_world_size()
    dist.all_gather_object(gathered, torch.cat(mine))
    score, y = torch.cat(gathered).T
    honest = score[y == 0].sort().values
    return torch.searchsorted(honest, score[y == 1]).double().mean().item() / len(honest)


def train(args):
    graph = shoal.connect(args.cluster)
    fanouts = [0, 0] if args.no_neighbors else [15, 10]
    options = {"batch_size": args.batch_size, "locality": args.locality, "seed": args.seed}
    options |= {"dtype": args.dtype, "balance": args.balance, "retry_for": args.retry_for}
    ids, labels = read_labels(args.data, test=False)
    loader = NeighborLoader(graph, fanouts, ids, labels=labels, shuffle=True, **options)
    ids, labels = read_labels(args.data, test=True)
    test_loader = NeighborLoader(graph, fanouts, ids, labels=labels, **options)

    torch.manual_seed(args.seed)
    model = DistributedDataParallel(GraphSAGE(graph.dim, 64, num_layers=2, out_channels=1))
    optimizer = torch.optim.Adam(model.parameters(), lr=0.01)
    for number in range(1, args.passes + 1):
        for data in in_step(loader):
            optimizer.zero_grad()
            loss = F.binary_cross_entropy_with_logits(predict(model, data), data.y)
            (loss * data.loss_scale).backward()  # The scale is 1 without --balance.
            optimizer.step()
        auc = test_auc(model.module, test_loader)
        if dist.get_rank() == 0:
            print(f"pass {number}: test AUC {auc:.4f}, graph at epoch {data.epoch}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True)
    parser.add_argument("--data", type=Path, required=True, help="what generate.py wrote")
    parser.add_argument("--passes", type=int, default=8)
    parser.add_argument("--batch-size", type=int, default=256)
    parser.add_argument("--seed", type=int, default=0)
    # This and --dtype pass on the options of `shoal.Loader`, whose comments give their gains. They
    # are off because they change the batches. Turn them on if the network limits training. See
    # journal/communities.md and journal/narrow-rows.md.
    parser.add_argument(
        "--locality",
        nargs="?",
        const=True,
        default=False,
        choices=["community"],
        help="deal seeds out by partition, or by community too",
    )
    # With slow hosts, the benchmark kept 64% and 74% of its free-running rate, and 54% without
    # this. It is off because equal hosts gain nothing. Turn it on if some hosts are slower. See
    # journal/balance.md.
    parser.add_argument("--balance", action="store_true", help="give slow ranks fewer seeds")
    parser.add_argument(
        "--retry-for", type=float, default=60, help="seconds for which to wait out a fault"
    )
    parser.add_argument("--dtype", help="have Shoal round the features, as to bfloat16")
    # This gives a baseline: in benchmarks/training, an AUC of 0.71 to 0.73 against 0.86 to 0.87. It
    # is off because the model then ignores the graph. Turn it on to see what the graph is worth. It
    # has no journal entry.
    parser.add_argument("--no-neighbors", action="store_true", help="the same model, blind")
    args = parser.parse_args()

    dist.init_process_group("gloo")
    failure = None
    try:
        train(args)
    except shoal.Error as error:
        failure = f"rank {dist.get_rank()}: {type(error).__name__}: {error}"
    # The model must go first. It keeps the group's threads alive, and they can abort Python's exit.
    gc.collect()
    dist.destroy_process_group()
    sys.exit(failure)


if __name__ == "__main__":
    main()
