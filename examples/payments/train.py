"""Trains a fraud model for single payments, with time and without, and puts both in service."""

import argparse
import time
from pathlib import Path

import numpy as np
import torch
import torch.nn.functional as F
from data import CODES, FEATURES, node_rows, read_amlsim, simulate
from torch import nn
from torch_geometric.nn import GINEConv, HeteroConv

import shoal
from shoal.torch import LinkNeighborLoader, NeighborLoader

FANOUTS, WIDTH = [10, 5], 32
GROUPS = ["x", "codes"]
# How many of each day's payments are also scored one at a time, to see how long that takes.
TIMED_EACH_DAY = 30


class Model(nn.Module):
    """Scores a payment from its amount and from the neighborhoods of its two ends."""

    def __init__(self, graph):
        super().__init__()
        self.embed = nn.ModuleDict({it: nn.Linear(len(FEATURES), WIDTH) for it in graph.node_types})
        self.codes = nn.Embedding.from_pretrained(torch.zeros(CODES, WIDTH), freeze=False)
        self.layers = nn.ModuleList(
            HeteroConv(
                {
                    key: GINEConv(nn.Linear(WIDTH, WIDTH), eps=1.0, edge_dim=1, aggr="mean")
                    for key in graph.edge_types
                }
            )
            for _ in FANOUTS
        )
        self.head = nn.Sequential(nn.Linear(2 * WIDTH + 1, WIDTH), nn.ReLU(), nn.Linear(WIDTH, 1))

    def encode(self, data):
        """An embedding for each node of a batch, by type."""
        x = {
            it: own(data[it].x) + self.codes(data[it].codes[:, 0]) for it, own in self.embed.items()
        }
        for layer in self.layers:
            heard = layer(x, data.edge_index_dict, data.edge_attr_dict)
            x = {name: x[name] + heard[name].relu() for name in x}
        return x

    def forward(self, payer, payee, amount):
        return self.head(torch.cat([payer, payee, amount[:, None]], 1))[:, 0]


def batches(model, graph, payments, with_time, batch_size=256, **options):
    """Yields the scores and the labels. The models differ only in `edge_label_time`."""
    column = {name: torch.tensor(payments[name].to_numpy()) for name in payments}
    payer, _, payee = pays = graph.edge_types[0]
    loader = LinkNeighborLoader(
        graph,
        FANOUTS,
        edge_label_index=(pays, torch.stack([column["src"], column["dst"]])),
        edge_label=column["fraud"].float(),
        edge_label_time=column["day"] if with_time else None,
        features=GROUPS,
        disjoint=True,
        batch_size=batch_size,
        retry_for=60,
        **options,
    )
    for data in loader:
        x, (src, dst) = model.encode(data), data[pays].edge_label_index
        amount = column["log_amount"][data[pays].input_id]
        yield model(x[payer][src], x[payee][dst], amount), data[pays].edge_label


def train(graph, payments, with_time, passes, seed, **order):
    torch.manual_seed(seed)
    model = Model(graph)
    optimizer = torch.optim.Adam(model.parameters(), lr=0.005)
    for number in range(passes):
        # Each pass takes all the frauds, and a fifth of the honest payments.
        honest = payments[~payments["fraud"]].sample(frac=0.2, random_state=number)
        some = payments[payments["fraud"] | payments.index.isin(honest.index)]
        options = {"shuffle": True, "seed": number, **order}
        for scores, labels in batches(model, graph, some, with_time, **options):
            optimizer.zero_grad()
            F.binary_cross_entropy_with_logits(scores, labels).backward()
            optimizer.step()
    return model.requires_grad_(False)


def score(model, graph, payments, with_time):
    return torch.cat([scores for scores, _ in batches(model, graph, payments, with_time)]).numpy()


def score_one(model, graph, payment):
    """What a service does as a payment arrives: it reads the graph as of just before it."""

    def embed(node_type, node):
        options = {"input_time": payment.day - 1, "features": GROUPS, "skip_unknown": True}
        data = NeighborLoader(graph, FANOUTS, (node_type, [node]), **options)([0])
        # A node that is new has no past, and so an embedding of zeros.
        return torch.zeros(1, WIDTH) if data.skipped else model.encode(data)[node_type][:1]

    payer, _, payee = graph.edge_types[0]
    ends = embed(payer, payment.src), embed(payee, payment.dst)
    return model(*ends, torch.tensor([payment.log_amount])).item()


def write_embeddings(model, graph):
    """Stores each node's embedding as a group of features, for other models to read."""
    for name in graph.node_types:
        graph.add_features("embedding", dim=WIDTH, dtype="float16", node_type=name)
        for data in NeighborLoader(graph, FANOUTS, name, features=GROUPS, batch_size=1024):
            seeds = slice(data[name].batch_size)
            features = {"embedding": model.encode(data)[name][seeds].half()}
            graph.write(nodes={name: {"ids": data[name].n_id[seeds], "features": features}})


def serve(graph, models, payments, rows):
    """Scores each day's payments as they arrive, and then writes them and the rows they changed."""
    scores, seconds = {with_time: [] for with_time in models}, []
    for day in range(payments["day"].min(), payments["day"].max() + 1):
        today = payments[payments["day"] == day]
        for with_time, model in models.items():
            scores[with_time] += [score(model, graph, today, with_time)] if len(today) else []
        for payment in today.head(TIMED_EACH_DAY).itertuples():
            began = time.perf_counter()
            score_one(models[True], graph, payment)
            seconds.append(time.perf_counter() - began)
        edges = {"src": today["src"], "dst": today["dst"], "edge_attr": today["log_amount"]}
        changed = {name: own[own["day"] == day] for name, own in rows.items()}
        nodes = {
            name: {"ids": it["id"], "x": it[FEATURES], "row_time": day}
            for name, it in changed.items()
        }
        graph.write(
            nodes=nodes, edges={graph.edge_types[0]: edges | {"time": day}}, key=f"day:{day}"
        )
    return {with_time: np.concatenate(parts) for with_time, parts in scores.items()}, seconds


def average_precision(scores, payments):
    is_fraud = payments["fraud"].to_numpy()[np.argsort(-scores)]
    return (is_fraud.cumsum() / np.arange(1, len(is_fraud) + 1))[is_fraud].mean()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--amlsim", type=Path, help="a folder with nodes.csv and transactions.csv")
    parser.add_argument("--cards", type=int, default=5000, help="the size of the simulation")
    parser.add_argument("--report-after", type=int, default=14, help="days until a label is known")
    parser.add_argument("--passes", type=int, default=12)
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    torch.set_num_threads(1)

    payments = read_amlsim(args.amlsim) if args.amlsim else simulate(args.seed, args.cards)
    pays = ("account", "pays", "account") if args.amlsim else ("card", "pays", "merchant")
    rows = node_rows(payments, pays, args.report_after)
    today = int(payments["day"].quantile(0.75))
    past, future = payments[payments["day"] <= today], payments[payments["day"] > today]
    labelled = past[past["day"] <= today - args.report_after]
    is_test = labelled["day"] > labelled["day"].quantile(0.75)
    training, testing = labelled[~is_test], labelled[is_test]

    with shoal.local() as cluster:
        graph = shoal.import_graph(
            cluster.address,
            nodes={name: own[own["day"] <= today] for name, own in rows.items()},
            edges={pays: past.drop(columns="fraud")},
            features={"x": FEATURES, "codes": ["code"]},
            dtype={"codes": "int64"},
            time="day",
            edge_attr="log_amount",
        )
        models = {it: train(graph, training, it, args.passes, args.seed) for it in (False, True)}
        tested = {it: score(model, graph, testing, it) for it, model in models.items()}
        served, seconds = serve(graph, models, future, rows)
        write_embeddings(models[True], graph)
        print(f"features: {graph.feature_names}")

    print("average precision  in testing  in service")
    for name, with_time in [("without time", False), ("with time", True)]:
        precision = (
            average_precision(tested[with_time], testing),
            average_precision(served[with_time], future),
        )
        print(f"{name:17}  {precision[0]:10.3f}  {precision[1]:10.3f}")
    print(f"{'guessing':17}  {testing['fraud'].mean():10.3f}  {future['fraud'].mean():10.3f}")
    p50, p99 = 1000 * np.percentile(seconds, [50, 99])
    print(f"one payment takes {p50:.1f} ms to score, and {p99:.1f} ms at p99 (of {len(seconds)})")


if __name__ == "__main__":
    main()
