"""How long it takes to add types and relations to a generated graph with types: add.py ADDRESS

Meanwhile eight trainers sample and one writer writes, through connections from before. Any of their
calls that fails ends the run.
"""

import itertools
import json
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import shoal

TRAINERS, EDGES_PER_WRITE, PAUSE_SECONDS = 8, 2000, 2
PAYS = ("account", "pays", "merchant")

operator, reader, writer, other = (shoal.connect(sys.argv[1], timeout=30) for _ in range(4))
accounts, merchants = (np.concatenate(list(reader.ids(it))) for it in PAYS[::2])
stop = threading.Event()


def repeat(step: Callable[[np.random.Generator], object], seed: int) -> list[float]:
    """The seconds of each call."""
    random, seconds = np.random.default_rng(seed), []
    while not stop.is_set():
        began = time.monotonic()
        step(random)
        seconds.append(time.monotonic() - began)
    return seconds


def sample(random: np.random.Generator) -> None:
    reader.sample(("account", np.unique(random.choice(accounts, 1024))), [10, 5])


def write(random: np.random.Generator) -> None:
    src, dst = (random.choice(it, EDGES_PER_WRITE) for it in (accounts, merchants))
    writer.write(edges={PAYS: {"src": src, "dst": dst}})


def add(name: str, string_ids: bool) -> dict[str, float]:
    """The milliseconds of both calls, and until another connection has written and read an edge."""
    key, ids, marks = (name, "owns", "account"), ["one" if string_ids else 1], [time.monotonic()]
    operator.add_node_type(name, dim=8, string_ids=string_ids)
    marks.append(time.monotonic())
    operator.add_edge_type(key)
    marks.append(time.monotonic())
    other.write(edges={key: {"src": ids, "dst": accounts[:1]}}, create_missing=True)
    assert len(other.sample(("account", accounts[:1]), {key: [5]})[name].n_id) == 1
    marks.append(time.monotonic())
    spans = (round(1e3 * (end - start)) for start, end in itertools.pairwise(marks))
    return dict(zip(["type_ms", "relation_ms", "first_use_ms"], spans, strict=True))


with ThreadPoolExecutor(TRAINERS + 1) as pool:
    jobs = [
        pool.submit(repeat, step, seed) for seed, step in enumerate([write] + [sample] * TRAINERS)
    ]
    try:
        for number, kind in enumerate(["integers", "first strings", "strings", "integers"]):
            time.sleep(PAUSE_SECONDS)
            print(json.dumps({"label": kind} | add(f"type-{number}", kind != "integers")))
        time.sleep(PAUSE_SECONDS)
    finally:
        stop.set()
    writes, *reads = (it.result() for it in jobs)
for label, seconds in ("writes", writes), ("batches", [*itertools.chain(*reads)]):
    median, slowest = (round(1e3 * it) for it in np.quantile(seconds, [0.5, 1]))
    print(json.dumps({"label": label, "count": len(seconds), "ms": [median, slowest]}))
