"""Times an erasure beside trainers and writers, on the graph M or H."""

import argparse
import json
import multiprocessing
import os
import resource
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.parquet as pq

import shoal

# Each option's default for M and for H.
OPTIONS = {
    "nodes": (5_000_000, 100_000),
    "edges": (100_000_000, 104_400_000),
    "dim": (64, 256),
    "erased": (10_000, 1000),
    "hubs": (1, 0),  # How many of those are the busiest nodes.
    "servers": (8, 3),
    "memory": (0, 750),  # Each server's limit in MiB, if any.
    "trainers": (4, 4),
    "rate": (200_000, 8000),  # The edges that are written each second.
}
WRITERS, WRITE_EVERY = 4, 0.04


def files(folder: Path) -> dict[int, int]:
    """The size of each of the servers' files, by its inode."""
    found = {}
    for path in (Path(inner, it) for inner, _, names in os.walk(folder) for it in names):
        with suppress(FileNotFoundError):
            about = path.stat()
            found[about.st_ino] = about.st_size
    return found


def train(address: str, seeds: Any, past: dict[str, Any], batches: Any) -> None:
    """Counts batches until it is killed. One that fails ends it."""
    graph = shoal.connect(address, 30, same_host=not past)
    loader = shoal.Loader(graph, [15, 10, 5], seeds, batch_size=256, shuffle=True, **past)
    while True:
        for _ in loader:
            with batches.get_lock():
                batches.value += 1


def load(address: str, folder: Path, args: argparse.Namespace) -> tuple[shoal.Graph, Any]:
    """Returns the graph, and its ids in a random order."""
    more = ["--with-times", "history"] if args.size == "H" else []
    size = f"--nodes={args.nodes}", f"--edges={args.edges}", f"--dim={args.dim}"
    command = Path(sys.executable).with_name("shoal"), "generate", "payments", *size, *more
    subprocess.run([*command, "--out", folder], check=True, capture_output=True)
    options: dict[str, Any] = {"time": "time", "edge_attr": "edge_attr"} if more else {}
    graph = shoal.import_graph(address, folder / "nodes", folder / "edges", **options)
    ids = np.unique(pq.read_table(folder / "nodes", columns=["id"])["id"])
    return graph, np.random.default_rng(1).permutation(ids)


def measure(address: str, folder: Path, args: argparse.Namespace) -> None:
    graph, ids = load(address, folder, args)
    degrees = np.concatenate([graph.degree(it, timeout=60) for it in np.array_split(ids, 100)])
    hubs = ids[np.argsort(-degrees)[: args.hubs]]
    erased = np.union1d(ids[: args.erased - args.hubs], hubs)
    print(f"{len(erased)} nodes have {degrees[np.isin(ids, erased)].sum()} entries", flush=True)
    servers = json.loads((folder / "servers/cluster.json").read_text())["servers"]

    def limit(mebibytes: int) -> None:
        for server in servers if mebibytes else []:
            resource.prlimit(server["pid"], resource.RLIMIT_RSS, (mebibytes << 20, -1))

    def peak_mebibytes() -> int:
        """The most that any server has held since the last call."""
        peaks = []
        for process in (Path(f"/proc/{it['pid']}") for it in servers):
            peaks.append(int((process / "status").read_text().split("VmHWM:")[1].split()[0]))
            (process / "clear_refs").write_text("5")
        return max(peaks) >> 10

    def hide() -> None:
        """Raises the servers' limit until they accept the erasure."""
        while True:
            try:
                return phase("hiding", lambda: graph.erase(erased, wait=False))
            except shoal.Unavailable as error:
                if not args.memory or "lacks the memory" not in str(error):
                    raise
                print(f"refused with {args.memory} MiB: {error}", flush=True)
                args.memory += args.memory // 3
                limit(args.memory)
                time.sleep(1)

    limit(args.memory)

    kept, is_over, past = ids[~np.isin(ids, erased)], threading.Event(), {}
    if (clock := graph.clock) is not None:
        day = clock // 180
        past = {"input_time": np.full(len(kept), 100 * day), "time_window": 7 * day}
    spawn = multiprocessing.get_context("spawn")
    batches = spawn.Value("q")
    work = address, kept, past, batches
    trainers = [spawn.Process(target=train, args=work) for _ in range(args.trainers)]
    writes: list[tuple[float, float]] = []

    def write(seed: int) -> None:
        writer, rng = shoal.connect(address), np.random.default_rng(seed)
        count, due = int(args.rate * WRITE_EVERY / WRITERS), time.monotonic()
        data: dict[str, Any] = {"time": clock, "edge_attr": np.ones((count, 2), np.float32)}
        while not is_over.wait(due - time.monotonic()):
            (src, dst), began = rng.choice(kept, (2, count)), time.monotonic()
            writer.write(src=src, dst=dst, **data if past else {}, timeout=60)
            writes.append((began, time.monotonic() - began))
            due = began + WRITE_EVERY

    def phase(name: str, work: Callable[[], object]) -> None:
        peak_mebibytes()
        before, first, began = files(folder / "servers"), batches.value, time.monotonic()
        work()
        seconds, last = time.monotonic() - began, batches.value
        after = files(folder / "servers")
        figures = {
            "s": seconds,
            "batches_per_s": (last - first) / seconds,
            "longest_write_s": max((s for at, s in writes if at + s >= began), default=0),
            "new_files_mb": sum(size for it, size in after.items() if before.get(it) != size) / 1e6,
            "all_files_mb": sum(after.values()) / 1e6,
            "peak_mib": peak_mebibytes(),
            "failed_trainers": sum(not it.is_alive() for it in trainers),
        }
        line = {"phase": name} | {key: round(it, 2) for key, it in figures.items()}
        print(json.dumps(line), flush=True)

    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(write, it) for it in range(WRITERS)]
        try:
            for trainer in trainers:
                trainer.start()
            time.sleep(args.seconds)
            phase("before", lambda: time.sleep(args.seconds))
            hide()
            phase("purging", lambda: graph.erase([]))
            phase("after", lambda: time.sleep(args.seconds))
        finally:
            is_over.set()
            for trainer in trainers:
                trainer.kill()
        for writer in writers:
            writer.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("size", choices=["M", "H"])
    parser.add_argument("--seconds", type=float, default=10, help="of each phase without erasing")
    for name in OPTIONS:
        parser.add_argument(f"--{name}", type=int)
    at = "MH".index(parser.parse_args().size)
    parser.set_defaults(**{name: it[at] for name, it in OPTIONS.items()})
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        shoal.local(args.servers, dir=f"{folder}/servers") as cluster,
    ):
        measure(cluster.address, Path(folder), args)


if __name__ == "__main__":
    main()
