"""Kills, pauses and wipes servers whose quiet nodes are on disk, while those are read and written.

Every read is then compared with what the acknowledged writes say of its epoch.
Run it with a Python that can import shoal, and with `shoal` on the path.
"""

import argparse
import contextlib
import resource
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import shoal

DAY, WRITERS, READERS, WRITTEN, READ = 86_400_000, 2, 2, 20, 50
SQUEEZE_SECONDS = 6
FAULTS = ["kill", "pause", "wipe", "kill", "wipe", "pause"]
# An epoch, some nodes, and the value that each gets. That is also the id of its new neighbor.
Write = tuple[int, list[int], list[int]]
# An epoch, a node, its value and its neighbors.
Read = tuple[int, int, int, list[int]]


class Cluster:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.addresses = [f"127.0.0.1:{options.port + server}" for server in range(3)]
        self.address = ",".join(self.addresses)
        self.servers = [self.start(server) for server in range(3)]

    def start(self, server: int) -> subprocess.Popen[bytes]:
        data = self.options.folder / str(server)
        words = f"shoal serve --listen={self.addresses[server]} --cluster={self.address}".split()
        with data.with_suffix(".log").open("a") as log:
            return subprocess.Popen([*words, f"--data={data}"], stderr=log)

    def limit(self, server: int, mebibytes: int) -> None:
        resource.prlimit(self.servers[server].pid, resource.RLIMIT_RSS, (mebibytes << 20, -1))

    def wait_until_ready(self) -> None:
        deadline = time.monotonic() + 120
        for address, process in zip(self.addresses, self.servers, strict=True):
            while True:
                assert process.poll() is None, f"{address} has died"
                assert time.monotonic() < deadline, f"{address} is not ready"
                with contextlib.suppress(OSError):
                    urllib.request.urlopen(f"http://{address}/ready", timeout=5).close()
                    break
                time.sleep(0.1)

    def paged_bytes(self, server: int) -> int:
        """The size of a server's files that have never had a name."""
        size = 0
        for path in Path(f"/proc/{self.servers[server].pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                size += 512 * path.stat().st_blocks if "/#" in str(path.readlink()) else 0
        return size

    def squeeze(self, server: int) -> None:
        """Leaves a server no memory for rows, so that its quiet nodes go to the disk."""
        self.limit(server, 32)
        time.sleep(SQUEEZE_SECONDS)
        deadline = time.monotonic() + 60
        while self.paged_bytes(server) < 15 * self.options.nodes:
            assert time.monotonic() < deadline, f"server {server} keeps its nodes"
            time.sleep(0.1)
        self.limit(server, self.options.memory)

    def harm(self, server: int, fault: str) -> None:
        process = self.servers[server]
        process.send_signal(signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        time.sleep(self.options.down)
        if fault == "pause":
            process.send_signal(signal.SIGCONT)
            return
        process.wait()
        if fault == "wipe":
            shutil.rmtree(self.options.folder / str(server))
        self.servers[server] = self.start(server)
        self.limit(server, self.options.memory)
        self.wait_until_ready()
        self.squeeze(server)


def chosen(random: np.random.Generator, nodes: int, count: int) -> list[int]:
    """Half are from a few busy nodes, and half from a hundredth of all that changes each second."""
    region = int(time.monotonic()) * 37 % 100 * (nodes // 100)
    some = random.integers([[0], [region]], [[2000], [region + nodes // 100]], (2, count // 2))
    return np.unique(some).tolist()


def write(cluster: Cluster, number: int, is_over: threading.Event) -> list[Write]:
    graph, random = shoal.connect(cluster.address, 120), np.random.default_rng(number)
    nodes, writes = cluster.options.nodes, list[Write]()
    while not is_over.wait(0.02):
        old = chosen(random, nodes, WRITTEN)
        first = nodes + (WRITERS * len(writes) + number) * WRITTEN
        new = list(range(first, first + len(old)))
        rows = {"ids": old + new, "x": np.array(new + new, np.float32)[:, None], "row_time": DAY}
        writes.append((graph.write(src=old, dst=new, time=DAY, **rows).epoch, old, new))
    return writes


def observe(graph: shoal.Graph, seeds: list[int]) -> list[Read]:
    snapshot = graph.snapshot()
    batch = snapshot.sample(seeds, [-1])
    ids, neighbors = batch.n_id.tolist(), defaultdict[int, list[int]](list)
    for neighbor, seed in batch.edge_index.T.tolist():
        neighbors[seed].append(ids[neighbor])
    return [
        (snapshot.epoch, seed, int(batch.x[at, 0]), sorted(neighbors[at]))
        for at, seed in enumerate(seeds)
    ]


def read(cluster: Cluster, number: int, is_over: threading.Event) -> list[Read]:
    graph, random = shoal.connect(cluster.address, 30), np.random.default_rng(100 + number)
    reads = list[Read]()
    while not is_over.wait(0.02):
        reads += observe(graph, chosen(random, cluster.options.nodes, READ))
    return reads


def count_wrong(writes: list[Write], reads: list[Read]) -> int:
    changes = defaultdict[int, list[tuple[int, int]]](list)
    for epoch, old, new in writes:
        for node, value in zip(old, new, strict=True):
            changes[node].append((epoch, value))

    def is_right(epoch: int, node: int, value: int, neighbors: list[int]) -> bool:
        seen = [it for it in changes[node] if it[0] <= epoch]
        values = [it[1] for it in seen if it[0] == max(seen)[0]] or [node]
        return value in values and neighbors == sorted([node ^ 1, *(it[1] for it in seen)])

    return sum(not is_right(*it) for it in reads)


def run(cluster: Cluster, options: argparse.Namespace) -> int:
    cluster.wait_until_ready()
    ids, is_over = np.arange(options.nodes), threading.Event()
    nodes = {"id": ids, "t": 0 * ids, "x": ids.astype(np.float32)[:, None]}
    edges = {"src": ids[::2], "dst": ids[1::2], "t": 0 * ids[::2]}
    rules = {"time": "t", "window": 10 * DAY, "drop_idle": True}
    graph = shoal.import_graph(cluster.address, nodes, edges, partitions=3, **rules)
    for server in range(3):
        cluster.squeeze(server)
    with ThreadPoolExecutor(WRITERS + READERS) as pool:
        writers = [pool.submit(write, cluster, it, is_over) for it in range(WRITERS)]
        readers = [pool.submit(read, cluster, it, is_over) for it in range(READERS)]
        try:
            for at, fault in enumerate(FAULTS):
                time.sleep(options.down)
                print(fault, "with MB on disk:", [cluster.paged_bytes(it) >> 20 for it in range(3)])
                cluster.harm(at % 3, fault)
        finally:
            is_over.set()
    writes = [it for writer in writers for it in writer.result()]
    reads = [it for reader in readers for it in reader.result()]
    reads += observe(graph, sorted({node for _, old, _ in writes for node in old}))
    wrong = count_wrong(writes, reads)
    print(f"{len(writes)} writes, and {len(reads)} nodes read, of which {wrong} were wrong")
    return wrong


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder for the data")
    parser.add_argument("--nodes", type=int, default=1_000_000, help="an even number")
    parser.add_argument("--memory", type=int, default=400, help="MiB for each server")
    parser.add_argument("--down", type=float, default=5, help="seconds of a fault, and between two")
    parser.add_argument("--port", type=int, default=7400)
    options = parser.parse_args()
    options.folder.mkdir(parents=True)
    cluster = Cluster(options)
    try:
        raise SystemExit(run(cluster, options) > 0)
    finally:
        for process in cluster.servers:
            process.kill()
            process.wait()


if __name__ == "__main__":
    main()
