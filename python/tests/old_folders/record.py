"""Has an earlier release write a cluster's folders, and records what it answered.

Run it as `python record.py FOLDER FIRST_PORT`, with that release's package on `PYTHONPATH` and its
program in `SHOAL_PROGRAM`. The cluster has a graph of each kind. One server is killed early, and
the others straight after the last write, so the three folders all differ and none was shut down.
"""

import hashlib
import json
import os
import subprocess
import sys
import time
import warnings
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import shoal

NODES, EDGES, ROUNDS = 120, 500, 9
# Servers save their replicas about every twelve seconds.
SAVED_AFTER_S = 30


@dataclass(frozen=True)
class Kind:
    """A kind of graph. Its edges' times are `tick` times their numbers, if it has a `tick`."""

    name: str
    options: str = ""
    dim: int = 3
    dtype: str = "float32"
    has_strings: bool = False
    has_values: bool = False
    tick: Any = None

    def ids(self, numbers: Any) -> Any:
        return [f"acct-{it}" for it in numbers] if self.has_strings else numbers * 1_000_003

    def times(self, numbers: Any) -> Any:
        is_stamp = isinstance(self.tick, np.timedelta64)
        return numbers * self.tick + (np.datetime64("2024-01-01", "ms") if is_stamp else 0)

    def rows(self, rng: Any, count: int) -> Any:
        return rng.integers(0, 99, (count, self.dim)).astype(self.dtype)

    def edges(self, rng: Any, nodes: Any, first: int, count: int) -> dict[str, Any]:
        src, dst = rng.choice(nodes, (2, count))
        numbers = np.arange(first, first + count)
        edges = {"src": self.ids(src), "dst": self.ids(np.where(numbers % 5, dst, nodes[-1]))}
        if self.tick is not None:
            late = np.maximum(numbers - EDGES // 2, 0)
            edges["time"] = self.times(np.where(numbers % 7, numbers, late))
        if self.has_values:
            edges |= {"edge_attr": rng.integers(0, 9, (count, 2)).astype("f4"), "e_id": numbers}
        return edges


VALUES = "--edge-attr edge_attr --edge-id e_id"
IDLE = f"--time time --window {3 * EDGES} --drop-idle"
KINDS = [
    Kind("default"),
    Kind("merged", "--directed --repeats merge", dtype="float16"),
    Kind("bare", dim=0),
    Kind("strings", VALUES, has_strings=True, has_values=True),
    Kind(
        "timed",
        f"--time time --row-step 1h {VALUES}",
        has_values=True,
        tick=np.timedelta64(60_000, "ms"),
    ),
    Kind("window", f"--time time --window {3 * EDGES} --directed", tick=1),
    Kind("idle", IDLE, tick=1),
    Kind("idle-strings", IDLE, has_strings=True, tick=1),
]


def write(graph: Any, kind: Kind, number: int) -> Any:
    """Makes one round's write. It creates nodes, rewrites rows, and leaves old nodes idle."""
    rng, nodes = np.random.default_rng(number), np.arange(NODES) + 15 * number
    ids = np.r_[nodes[10:30], nodes[-15:]]
    return graph.write(
        **kind.edges(rng, nodes, number * EDGES, EDGES),
        ids=kind.ids(ids),
        x=kind.rows(rng, len(ids)),
        create_missing=True,
        key=f"round-{number}",
    )


def digest(snapshot: Any, kind: Kind) -> str:
    """A digest of all that an epoch holds, and of batches that are drawn from it."""
    ids = np.sort(np.concatenate(list(snapshot.ids())))
    batches = [snapshot.sample(ids, [-1], seed=1), snapshot.sample(ids[::3], [3, 2], seed=2)]
    if kind.tick is not None:
        tick = int(np.asarray(kind.tick).astype(np.int64))
        born = snapshot.created(ids)
        past = np.maximum(born, snapshot.clock - np.arange(len(ids)) * 3 * tick)
        window = EDGES * kind.tick
        batches.append(snapshot.sample(ids, [3, 2], seed=3, input_time=past, time_window=window))
    found = hashlib.sha256(repr(snapshot.names(ids) if kind.has_strings else None).encode())
    for batch in batches:
        for field in ("n_id", "edge_index", "x", "time", "edge_attr", "e_id"):
            if (array := getattr(batch, field)) is not None:
                found.update(array.tobytes())
    return found.hexdigest()


def feed(lines: int) -> str:
    """The input of an ingest."""
    return "".join(json.dumps({"src": 0, "dst": it * 1_000_003}) + "\n" for it in range(lines))


def addresses(first_port: int) -> list[str]:
    return [f"127.0.0.1:{first_port + server}" for server in range(3)]


def save_tables(kind: Kind, folder: Path) -> list[Any]:
    rng, numbers = np.random.default_rng(0), np.arange(NODES)
    nodes = {"id": kind.ids(numbers)} | ({"x": kind.rows(rng, NODES)} if kind.dim else {})
    for name, table in [("nodes", nodes), ("edges", kind.edges(rng, numbers, 0, EDGES))]:
        columns = {
            title: pa.FixedSizeListArray.from_arrays(it.ravel(), it.shape[1])
            if np.ndim(it) == 2
            else it
            for title, it in table.items()
        }
        pq.write_table(pa.table(columns), folder / f"{name}.parquet")
    return ["--nodes", folder / "nodes.parquet", "--edges", folder / "edges.parquet"]


def record(folder: Path, cluster: str, servers: list[subprocess.Popen[bytes]]) -> dict[str, Any]:
    def command(*argv: Any, check: bool = True, **options: Any) -> Any:
        words = [os.environ["SHOAL_PROGRAM"], *map(str, argv), "--cluster", cluster]
        return subprocess.run(words, check=check, stdout=subprocess.PIPE, text=True, **options)

    while command("status", check=False).returncode:
        time.sleep(0.5)
    answers, graphs = {}, {}
    for kind in KINDS:
        tables = save_tables(kind, folder)
        command("import", "--graph", kind.name, "--partitions", 2, *tables, *kind.options.split())
        graphs[kind] = shoal.connect(cluster, timeout=60, graph=kind.name)
        answers[kind.name] = {"digests": {1: digest(graphs[kind].snapshot(1), kind)}, "keys": {}}
    for number in range(1, ROUNDS + 1):
        command("ingest", "--name", "feed", input=feed(number))
        for kind, graph in graphs.items():
            epoch = answers[kind.name]["keys"][number] = write(graph, kind, number).epoch
            answers[kind.name]["digests"][epoch] = digest(graph.snapshot(epoch), kind)
            if number in (2, 7):
                graph.snapshot(epoch).pin(f"round-{number}")
                answers[kind.name]["pins"] = graph.pins
            if number == 6:
                out = ["--graph", kind.name, "--out", f"exports/{kind.name}"]
                advice = command("export", *out, cwd=folder).stdout
                answers[kind.name]["export"] = {"epoch": epoch, "advice": advice}
        if number in (3, 5, 8):
            time.sleep(SAVED_AFTER_S)
        if number == 6:
            servers[2].kill()
    return answers


def main(folder: Path, first_port: int) -> None:
    warnings.simplefilter("ignore")
    cluster, servers = ",".join(addresses(first_port)), []
    try:
        for server, address in enumerate(addresses(first_port)):
            place = ["--listen", address, "--data", str(folder / f"data-{server}")]
            serve = [os.environ["SHOAL_PROGRAM"], "serve", *place, "--cluster", cluster]
            servers.append(subprocess.Popen([*serve, "--retention", "1h"]))
        answers = {"first_port": first_port, "graphs": record(folder, cluster, servers)}
    finally:
        for process in servers:
            process.kill()
            process.wait()
    (folder / "answers.json").write_text(json.dumps(answers, indent=1))
    for name in ("nodes", "edges"):
        (folder / f"{name}.parquet").unlink()


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), int(sys.argv[2]))
