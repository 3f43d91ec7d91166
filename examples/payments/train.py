"""Trains a fraud model for single payments, with time and without, and puts both in service."""

import argparse
import time
from pathlib import Path

import numpy as np
import torch
import torch.nn.functional as F
from data import FEATURES, account_rows, read_amlsim, simulate
from torch import nn
from torch_geometric.nn import GINEConv

import shoal
from shoal.torch import LinkNeighborLoader

FANOUTS, WIDTH = [10, 5], 32
# How many of each day's payments are also scored one at a time, to see how long that takes.
TIMED_EACH_DAY = 30


class Model(nn.Module):
    """Scores a payment from its amount and from the neighborhoods of its two accounts."""

    def __init__(self):
        super().__init__()
        self.embed = nn.Linear(len(FEATURES), WIDTH)
        self.layers = nn.ModuleList(
            GINEConv(nn.Linear(WIDTH, WIDTH), eps=1.0, edge_dim=1, aggr="mean") for _ in FANOUTS
        )
        self.head = nn.Sequential(nn.Linear(2 * WIDTH + 1, WIDTH), nn.ReLU(), nn.Linear(WIDTH, 1))

    def forward(self, x, edge_index, edge_attr, pairs, amount):
        x = self.embed(x)
        for layer in self.layers:
            x = x + layer(x, edge_index, edge_attr).relu()
        return self.head(torch.cat([x[pairs[0]], x[pairs[1]], amount[:, None]], 1))[:, 0]


def batches(graph, payments, with_time, **options):
    """Yields the model's inputs and the labels. The models differ only in `edge_label_time`."""
    column = {name: torch.tensor(payments[name].to_numpy()) for name in payments}
    loader = LinkNeighborLoader(
        graph,
        FANOUTS,
        edge_label_index=torch.stack([column["src"], column["dst"]]),
        edge_label=column["fraud"].float(),
        edge_label_time=column["day"] if with_time else None,
        disjoint=True,
        batch_size=256,
        retry_for=60,
        **options,
    )
    for data in loader:
        amount = column["log_amount"][data.input_id]
        yield (
            (data.x, data.edge_index, data.edge_attr, data.edge_label_index, amount),
            data.edge_label,
        )


def train(graph, payments, with_time, passes, seed):
    torch.manual_seed(seed)
    model = Model()
    optimizer = torch.optim.Adam(model.parameters(), lr=0.005)
    for number in range(passes):
        # Each pass takes all the frauds, and a fifth of the honest payments.
        honest = payments[~payments["fraud"]].sample(frac=0.2, random_state=number)
        some = payments[payments["fraud"] | payments.index.isin(honest.index)]
        for inputs, labels in batches(graph, some, with_time, shuffle=True, seed=number):
            optimizer.zero_grad()
            F.binary_cross_entropy_with_logits(model(*inputs), labels).backward()
            optimizer.step()
    return model.requires_grad_(False)


def score(model, graph, payments, with_time):
    return torch.cat([model(*inputs) for inputs, _ in batches(graph, payments, with_time)]).numpy()


def score_one(model, graph, payment):
    """What a service does as a payment arrives: it reads the graph as of just before it."""
    ends = known = [payment.src, payment.dst]
    while True:
        try:
            batch = graph.sample(known, FANOUTS, input_time=payment.day - 1)
            break
        except shoal.UnknownNode as error:
            known = [account for account in known if account not in error.ids]
    x, edge_index, edge_attr = map(torch.from_numpy, (batch.x, batch.edge_index, batch.edge_attr))
    # An account that is new has no past: no neighbors, and features of zero.
    pair = torch.tensor([[known.index(it) if it in known else len(x)] for it in ends])
    x = F.pad(x, (0, 0, 0, 1))
    return model(x, edge_index, edge_attr, pair, torch.tensor([payment.log_amount])).item()


def serve(graph, models, payments, rows):
    """Scores each day's payments as they arrive, and then writes them and the rows they changed."""
    scores, seconds = {with_time: [] for with_time in models}, []
    for day in range(payments["day"].min(), payments["day"].max() + 1):
        today, changed = payments[payments["day"] == day], rows[rows["day"] == day]
        for with_time, model in models.items():
            scores[with_time] += [score(model, graph, today, with_time)] if len(today) else []
        for payment in today.head(TIMED_EACH_DAY).itertuples():
            began = time.perf_counter()
            score_one(models[True], graph, payment)
            seconds.append(time.perf_counter() - began)
        edges = {"src": today["src"], "dst": today["dst"], "edge_attr": today["log_amount"]}
        nodes = {"ids": changed["id"], "x": changed[FEATURES], "row_time": day}
        graph.write(**edges, time=day, **nodes, key=f"day:{day}")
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
    rows = account_rows(payments, args.report_after)
    today = int(payments["day"].quantile(0.75))
    past, future = payments[payments["day"] <= today], payments[payments["day"] > today]
    labelled = past[past["day"] <= today - args.report_after]
    is_test = labelled["day"] > labelled["day"].quantile(0.75)
    training, testing = labelled[~is_test], labelled[is_test]

    with shoal.local() as cluster:
        graph = shoal.import_graph(
            cluster.address,
            nodes=rows[rows["day"] <= today],
            edges=past.drop(columns="fraud"),
            features=FEATURES,
            time="day",
            edge_attr="log_amount",
        )
        models = {it: train(graph, training, it, args.passes, args.seed) for it in (False, True)}
        tested = {it: score(model, graph, testing, it) for it, model in models.items()}
        served, seconds = serve(graph, models, future, rows)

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
