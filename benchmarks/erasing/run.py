"""Times an erasure that includes the busiest node, beside a trainer and a writer."""

import argparse
import json
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.parquet as pq

import shoal


def files(folder: Path) -> dict[int, int]:
    """The size of each of the servers' files, by its inode."""
    found = {}
    for path in folder.rglob("*"):
        try:
            found[path.stat().st_ino] = path.stat().st_size
        except FileNotFoundError:
            continue
    return found


def measure(address: str, folder: Path, args: argparse.Namespace) -> None:
    more = ["--with-times", "history"] if args.history else []
    size = f"--nodes={args.nodes}", f"--edges={args.edges}"
    command = Path(sys.executable).with_name("shoal"), "generate", "payments", *size, *more
    subprocess.run([*command, "--out", folder], check=True, capture_output=True)
    options: dict[str, Any] = {"time": "time"} if args.history else {}
    graph = shoal.import_graph(address, folder / "nodes", folder / "edges", **options)
    rng, other = np.random.default_rng(1), shoal.connect(address)
    ids = rng.permutation(np.unique(pq.read_table(folder / "nodes", columns=["id"])["id"]))
    degrees = np.concatenate([graph.degree(it) for it in np.array_split(ids, 100)])
    erased = np.union1d(ids[: args.erased - 1], ids[[degrees.argmax()]])
    kept, is_over = ids[~np.isin(ids, erased)], threading.Event()
    batches: list[float] = []
    writes: list[tuple[float, float]] = []

    def train() -> None:
        loader = shoal.Loader(other, [15, 10, 5], kept, batch_size=256, shuffle=True, prefetch=2)
        while not is_over.is_set():
            for _ in loader:
                batches.append(time.monotonic())
                if is_over.is_set():
                    return

    def write() -> None:
        dated: dict[str, Any] = {"time": np.full(200, graph.clock)} if args.history else {}
        while not is_over.wait(0.04):
            src, dst = rng.choice(kept, (2, 200))
            began = time.monotonic()
            other.write(src=src, dst=dst, **dated, timeout=60)
            writes.append((began, time.monotonic() - began))

    def phase(name: str, work: Any) -> None:
        before, began = files(folder / "servers"), time.monotonic()
        work()
        ended, after = time.monotonic(), files(folder / "servers")
        figures = {
            "s": ended - began,
            "batches_per_s": sum(began <= it <= ended for it in batches) / (ended - began),
            "longest_write_s": max((s for at, s in writes if at + s >= began), default=0),
            "new_files_mb": sum(size for it, size in after.items() if before.get(it) != size) / 1e6,
            "all_files_mb": sum(after.values()) / 1e6,
        }
        print(json.dumps({"phase": name} | {k: round(v, 2) for k, v in figures.items()}))

    print(f"{len(erased)} nodes have {degrees[np.isin(ids, erased)].sum()} entries in their lists")
    with ThreadPoolExecutor() as pool:
        running = [pool.submit(it) for it in (train, write)]
        try:
            time.sleep(5)
            phase("before", lambda: time.sleep(10))
            phase("hiding", lambda: graph.erase(erased, wait=False))
            phase("purging", lambda: graph.erase([]))
            phase("after", lambda: time.sleep(10))
        finally:
            is_over.set()
        for it in running:
            it.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"nodes": 5_000_000, "edges": 100_000_000, "erased": 10_000, "servers": 3}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--history", action="store_true", help="180 days of edges and rows")
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        shoal.local(args.servers, dir=f"{folder}/servers") as cluster,
    ):
        measure(cluster.address, Path(folder), args)


if __name__ == "__main__":
    main()
