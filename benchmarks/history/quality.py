"""Trains the payments example with each order of seeds, and prints its average precision.

Every order gets the same first weights and the same payments, through the real loader.
"""

import argparse
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import torch

import shoal

sys.path.insert(0, str(Path(__file__).parents[2] / "examples" / "payments"))
import train as example
from data import FEATURES, node_rows, simulate

ORDERS: dict[str, dict[str, int]] = {
    "shuffled": {},
    "4 cursors": {"time_slice": 1},
    "1 cursor": {"time_slice": 1, "time_cursors": 1},
    "at home": {"time_slice": 1, "locality": True, "world_size": 8},
}
batches_of_a_rank = example.batches


def steps(*arguments: Any, world_size: int = 1, **options: Any) -> Iterator[list[torch.Tensor]]:
    """Joins the batches that some ranks have in each step, which averages their gradients."""
    options |= {"world_size": world_size, "batch_size": 256 // world_size}
    ranks = [batches_of_a_rank(*arguments, rank=rank, **options) for rank in range(world_size)]
    for step in zip(*ranks, strict=True):
        yield [torch.cat(column) for column in zip(*step, strict=True)]


example.batches = steps


def scores(seed: int, orders: list[str]) -> list[float]:
    """The example's own division into days for training and for testing, with its defaults."""
    payments, pays = simulate(seed, 5000), ("card", "pays", "merchant")
    today = int(payments["day"].quantile(0.75))
    past = payments[payments["day"] <= today]
    labelled = past[past["day"] <= today - 14]
    is_test = labelled["day"] > labelled["day"].quantile(0.75)
    rows = {name: it[it["day"] <= today] for name, it in node_rows(payments, pays, 14).items()}
    with shoal.local() as cluster:
        graph = shoal.import_graph(
            cluster.address,
            nodes=rows,
            edges={pays: past.drop(columns="fraud")},
            features={"x": FEATURES, "codes": ["code"]},
            dtype={"codes": "int64"},
            time="day",
            edge_attr="log_amount",
            partitions=8,
        )
        training, testing = labelled[~is_test], labelled[is_test]
        models = (example.train(graph, training, True, 12, seed, **ORDERS[it]) for it in orders)
        scored = (example.score(model, graph, testing, True) for model in models)
        return [example.average_precision(it, testing) for it in scored]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(10))
    parser.add_argument("--orders", nargs="+", choices=ORDERS, default=list(ORDERS))
    options = parser.parse_args()
    torch.set_num_threads(1)
    table = []
    for seed in options.seeds:
        table.append(scores(seed, options.orders))
        print(f"seed {seed}:", *(f"{it:.3f}" for it in table[-1]), flush=True)
    for name, own in zip(options.orders, np.array(table).T, strict=True):
        gains = own - np.array(table)[:, 0]
        error = gains.std() / max(len(gains) - 1, 1) ** 0.5
        print(f"{name}: {own.mean():.3f}, {gains.mean():+.3f} ± {error:.3f} over the first")


if __name__ == "__main__":
    main()
