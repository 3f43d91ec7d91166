"""Measures one partition with many nodes: its memory, its restart, and how long writes wait.

The graph has three types, three relations with their reverses, times and `--drop-idle`.
The first run imports it, and each later one measures it as the last has left it.
Importing 47 million nodes takes over 22 GB of a real disk in FOLDER.
Run it with a Python that can import shoal.
"""

import argparse
import os
import re
import resource
import shutil
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

import shoal

DAY, FIRST = 86_400_000, 1_700_006_400_000
TYPES = {"account": 0.88, "merchant": 0.02, "device": 0.10}
RELATIONS = {
    ("account", "pays", "merchant"): 0.73,
    ("account", "sends", "account"): 0.18,
    ("account", "uses", "device"): 0.09,
}
FILE_ROWS, WRITE_EDGES, WRITERS = 1 << 22, 2000, 4
# Memory has reached its floor once it has not fallen for this long. A large index is swept slowly.
FLOOR_PATIENCE_S = 20


class Server:
    def __init__(self, options: argparse.Namespace) -> None:
        self.address, self.data = f"127.0.0.1:{options.port}", options.folder / "data"
        self.words = [options.shoal, "serve", f"--listen={self.address}", f"--data={self.data}"]
        self.words += [f"--cluster={self.address}", "--retention=10s"]
        began, self.process = time.monotonic(), subprocess.Popen(self.words, stderr=subprocess.PIPE)
        ThreadPoolExecutor(1).submit(self.process.communicate)
        while True:
            assert self.process.poll() is None, "the server has died"
            try:
                urllib.request.urlopen(f"http://{self.address}/ready", timeout=5).close()
                break
            except OSError:
                time.sleep(0.05)
        self.started_in = time.monotonic() - began

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def count(self, file: str, key: str) -> int:
        text = Path(f"/proc/{self.process.pid}/{file}").read_text()
        return int(re.findall(rf"{key}:\s+(\d+)", text)[0])

    def cpu_seconds(self) -> float:
        words = Path(f"/proc/{self.process.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(words[11]) + int(words[12])) / 100

    def floor(self) -> int:
        """The bytes that stay when the server is told to keep to 128 MiB."""
        resource.prlimit(self.process.pid, resource.RLIMIT_RSS, (128 << 20, -1))
        least, since = 1 << 60, time.monotonic()
        while time.monotonic() < since + FLOOR_PATIENCE_S:
            if (now := self.count("status", "RssAnon") << 10) < least - (1 << 20):
                least, since = now, time.monotonic()
            time.sleep(0.2)
        resource.prlimit(self.process.pid, resource.RLIMIT_RSS, (-1, -1))
        return least

    def report_start(self) -> None:
        seconds = f"{self.started_in:.1f} s and {self.cpu_seconds():.1f} CPU s"
        peak = (self.count("status", "VmHWM") << 10) / 1e9
        log = sum(it.stat().st_size for it in self.files("log.*")) / 1e9
        print(f"ready in {seconds}, with {log:.2f} GB of log; peak {peak:.2f} GB", flush=True)

    def files(self, pattern: str) -> set[Path]:
        return {it for it in self.data.rglob(pattern) if "earlier" not in it.parts}


def ids(numbers: NDArray[np.int64]) -> NDArray[np.int64]:
    return (numbers.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(2)).astype(int)


def edges(
    random: np.random.Generator, relation: tuple[str, str, str], nodes: int, count: int
) -> dict[str, NDArray[np.int64]]:
    """Payers are uneven, and the busiest merchants get most."""
    skews = {"src": (0, 1.5), "dst": (2, 3 if relation[1] == "pays" else 1)}
    return {
        end: ids((int(nodes * TYPES[relation[at]]) * random.random(count) ** skew).astype(int))
        for end, (at, skew) in skews.items()
    }


def load(server: Server, options: argparse.Namespace) -> None:
    source, random = options.folder / "source", np.random.default_rng(1)

    def save(name: str, at: int, times: NDArray[np.int64], **columns: object) -> None:
        (source / name).mkdir(parents=True, exist_ok=True)
        table = pa.table({**columns, "ts": pa.array(FIRST + times, pa.timestamp("ms"))})
        pq.write_table(table, source / name / f"{at}.parquet", use_dictionary=False)

    for name, share in TYPES.items():
        for at in range(0, count := int(options.nodes * share), FILE_ROWS):
            own = np.arange(at, min(count, at + FILE_ROWS))
            rows = pa.FixedSizeListArray.from_arrays(np.ones(4 * len(own), np.float32), 4)
            save(name, at, random.integers(0, DAY, len(own)), id=ids(own), x=rows)
    for relation, share in RELATIONS.items():
        for at in range(0, count := int(options.edges * share), FILE_ROWS):
            ends = edges(random, relation, options.nodes, size := min(FILE_ROWS, count - at))
            save(relation[1], at, random.integers(DAY, 3 * DAY, size), **ends)
    shoal.import_graph(
        server.address,
        {name: str(source / name) for name in TYPES},
        {relation: str(source / relation[1]) for relation in RELATIONS},
        time="ts",
        partitions=1,
        window="180d",
        row_step="1d",
        drop_idle=True,
        scratch=str(source),
        memory="8GiB",
    )
    shutil.rmtree(source)


def read(server: Server, options: argparse.Namespace) -> None:
    graph, random = shoal.connect(server.address, 120), np.random.default_rng(2)

    def batch(seed: int) -> int:
        seeds = ids(random.choice(int(options.nodes * TYPES["account"]), 1024, replace=False))
        drawn = graph.sample(("account", seeds), [15, 10], seed=seed)
        return sum(len(drawn[name].n_id) for name in TYPES)

    for count in 100, 300:
        cpu, nodes = server.cpu_seconds(), sum(map(batch, range(count)))
    print(f"{1e9 * (server.cpu_seconds() - cpu) / nodes:.0f} ns of the server's CPU for each node")


def write(server: Server, options: argparse.Namespace) -> None:
    """Each write has 2,000 edges, 200 rows and ten new nodes."""
    began, first = time.monotonic(), time.time_ns() // 1000
    clock = shoal.connect(server.address, 120).clock

    def writer(number: int) -> list[float]:
        graph, random, waits = shoal.connect(server.address, 120), np.random.default_rng(), []
        for at in range(number, options.rate * options.seconds // WRITE_EDGES, WRITERS):
            time.sleep(max(0, began + at * WRITE_EDGES / options.rate - time.monotonic()))
            now, born = clock + at * 100, ids(first + 10 * at + np.arange(10))
            new = {
                relation: edges(random, relation, options.nodes, int(WRITE_EDGES * share))
                for relation, share in RELATIONS.items()
            }
            payers = next(iter(new.values()))["src"]
            payers[:10] = born
            changed = np.unique(payers[:200])
            rows = {"ids": changed, "x": np.ones((len(changed), 4), np.float32), "row_time": now}
            timed = {it: {**own, "time": np.full(len(own["src"]), now)} for it, own in new.items()}
            sent = time.monotonic()
            graph.write(nodes={"account": rows}, edges=timed)
            waits.append(time.monotonic() - sent)
        return waits

    before = server.files("timeline.*")
    cpu, written = server.cpu_seconds(), server.count("io", "write_bytes")
    with ThreadPoolExecutor(WRITERS) as pool:
        waits = np.concatenate(list(pool.map(writer, range(WRITERS))))
    rate = len(waits) * WRITE_EDGES / (time.monotonic() - began)
    print(
        f"{rate:.0f} edges/s; a write takes {np.percentile(waits, [50, 99, 100]).round(3)} s;",
        f"{server.cpu_seconds() - cpu:.0f} CPU s,",
        f"{(server.count('io', 'write_bytes') - written) / 1e9:.1f} GB written;",
        f"nodes were saved: {server.files('timeline.*') != before}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shoal", help="the `shoal` program")
    parser.add_argument("folder", type=Path, help="for the data")
    parser.add_argument("--nodes", type=int, default=47_000_000)
    parser.add_argument("--edges", type=int, default=40_000_000)
    parser.add_argument("--rate", type=int, default=120_000, help="edges written a second")
    parser.add_argument("--seconds", type=int, default=80, help="of writes")
    parser.add_argument("--port", type=int, default=7400)
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    os.environ["PATH"] += f":{Path(options.shoal).resolve().parent}"
    is_new = not (options.folder / "data").exists()
    server = Server(options)
    try:
        if is_new:
            load(server, options)
        else:
            server.report_start()
            print(f"{server.floor() / 1e9:.2f} GB stay", flush=True)
            # A server that has been short of memory would go on compacting all that it has.
            server.kill()
            server = Server(options)
            server.report_start()
            read(server, options)
            write(server, options)
            server.kill()
            server = Server(options)
            server.report_start()
    finally:
        server.kill()


if __name__ == "__main__":
    main()
