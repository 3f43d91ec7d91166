"""The client of `test_rolling_upgrade.py`, of either release: rolling_client.py ADDRS STEP JSON

The step is one of the functions below, and its result is printed as JSON.
"""

import hashlib
import itertools
import json
import os
import subprocess
import sys
import warnings
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from typing import Any

import numpy as np

import shoal
import typed_graph
from old_folders import record
from typed_graph import PAYS, USES

# The graph `sealed` has enough old rows and edges for servers to seal them.
NODES, DIM, DAYS, DAY = 600, 1024, 6, 10
KINDS = {kind.name: kind for kind in record.KINDS if kind.name != "default"}
GRAPHS = [*KINDS, "typed", "sealed"]


def connect(name: str = "default") -> shoal.Graph:
    return shoal.connect(sys.argv[1], timeout=60, graph=name)


def day_of(day: int) -> tuple[Any, Any, dict[str, Any]]:
    """The nodes of `sealed` that change on a day, their rows, and the day's edges."""
    rng, ids = np.random.default_rng(day), np.arange(day % 2, NODES, 2 if day else 1)
    src, dst = (NODES * rng.random((2, 100 * NODES)) ** 2).astype(int)
    edges = {"src": src, "dst": dst, "time": day * DAY + rng.integers(DAY, size=len(src))}
    return ids, rng.random((len(ids), DIM), np.float32), edges


def load(folder: str) -> None:
    shoal._command.program = lambda: os.environ["SHOAL_PROGRAM"]
    for name, kind in KINDS.items():
        tables = record.save_tables(kind, Path(folder))
        words = ["import", "--cluster", sys.argv[1], "--graph", name, "--partitions", "2", *tables]
        words = [os.environ["SHOAL_PROGRAM"], *words, *kind.options.split()]
        subprocess.run(words, check=True, stdout=sys.stderr)
    typed_graph.load(sys.argv[1], "typed", window={PAYS: 1000})
    past = {"id": [1, 2, 1], "ts": [1000, 1100, 1200], "v": [1, 2, 3]}
    shoal.import_features(
        sys.argv[1], past, name="past", time="ts", node_type="account", graph="typed"
    )
    ids, x, edges = zip(*map(day_of, range(DAYS)), strict=True)
    times = np.repeat(DAY * np.arange(DAYS), list(map(len, ids)))
    nodes = {"id": np.concatenate(ids), "x": np.concatenate(x), "time": times}
    joined = {name: np.concatenate([it[name] for it in edges]) for name in edges[0]}
    options: dict[str, Any] = {"row_step": DAY, "window": 8 * DAY, "partitions": 1}
    shoal.import_graph(sys.argv[1], nodes, joined, time="time", name="sealed", **options)


def write(number: int) -> dict[str, int]:
    """Makes a round's writes, or sends them again. Returns the epoch of each graph's."""
    acks = {name: record.write(connect(name), kind, number) for name, kind in KINDS.items()}
    key, day = f"round-{number}", DAYS + number - 1
    ids, x, edges = day_of(day)
    acks["sealed"] = connect("sealed").write(ids=ids, x=x, row_time=day * DAY, **edges, key=key)
    ends: dict[str, Any] = {"src": [100 + number, 1], "dst": [number, 1]}
    acks["typed"] = connect("typed").write(
        nodes={"account": {"ids": [1], "features": {f"group{number}": [[float(number)]]}}},
        edges={
            PAYS: ends | {"time": 1300 + 100 * number, "edge_attr": [1.0, 2.0], "e_id": [1, 2]},
            USES: ends | {"dst": [f"tablet-{number}", "phone-1"]},
        },
        create_missing=True,
        key=key,
    )
    return {name: ack.epoch for name, ack in acks.items()}


def advance(number: int) -> dict[str, int]:
    """Adds a group, drops an earlier one, and makes the round's writes."""
    connect("typed").add_features(f"group{number}", 1, node_type="account")
    if number > 2:
        connect("typed").drop_features(f"group{number - 2}", node_type="account")
    return write(number)


def digest(name: str, snapshot: Any) -> list[str]:
    """A digest of each of a few batches."""
    if name in KINDS:
        return [record.digest(snapshot, KINDS[name])]
    seeds: Any = ("account", np.arange(60)) if name == "typed" else np.arange(60)
    groups = {of: list(own) for of, own in snapshot.feature_names.items()}
    options = {"seed": 1, "features": groups if name == "typed" else True}
    past = {"input_time": snapshot.clock - np.arange(60) // 2, "time_window": 4 * DAY}
    batches = [snapshot.sample(seeds, [3, 2], **options, **it) for it in ({}, past)]
    digests = []
    for batch in batches:
        found = hashlib.sha256()
        for part in [*batch.nodes.values(), *batch.edges.values()] if name == "typed" else [batch]:
            fields = ("n_id", "edge_index", "time", "edge_attr", "e_id")
            arrays = [getattr(part, field, None) for field in fields]
            for array in [*arrays, *getattr(part, "features", {}).values()]:
                found.update(b"" if array is None else array.tobytes())
        digests.append(found.hexdigest())
    return digests


def replay(rounds: list[dict[str, int]]) -> list[dict[str, list[str]]]:
    """A digest of each graph at each round's epoch."""
    graphs = {name: connect(name) for name in GRAPHS}
    return [{name: digest(name, graphs[name].snapshot(at[name])) for name in at} for at in rounds]


def traffic(first_id: int) -> None:
    """Writes edges and reads them back until a call fails. It prints each acknowledged write."""
    graphs = [shoal.connect(sys.argv[1], timeout=60, same_host=it) for it in (False, True)]
    numbers = itertools.count(first_id, 2)

    def work(graph: shoal.Graph) -> None:
        for it in numbers:
            x = np.full((2, graph.dim), it % 1000, np.float32)
            ack = graph.write(ids=[it, it + 1], x=x, src=[it], dst=[it + 1], key=str(it))
            os.write(1, (json.dumps([it, ack.epoch]) + "\n").encode())
            batch = graph.sample([it], [-1])
            assert (batch.n_id.tolist(), batch.x.tolist()) == ([it, it + 1], x.tolist())

    pool = ThreadPoolExecutor()
    print(repr(next(as_completed(pool.submit(work, it) for it in graphs)).exception()), flush=True)
    os._exit(1)


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    print(json.dumps(globals()[sys.argv[2]](json.loads(sys.argv[3]))))
