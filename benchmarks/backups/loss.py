"""Destroys a cluster under the full write load, and fails if over ten seconds are lost.

Four feeds write, and one lags. Before the end, the uploader, the leader, two workers and the store
are each harmed at a random moment. Throughout, the store's listing says what a restore would lack.
Nothing can reach a store that is down, so the ten seconds then count from when it is back.
"""

import argparse
import hashlib
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.fs
from machines import Servers, eventually, running_s3

import shoal

FEEDS, LAG_STEPS, STEPS_A_SECOND, DIM = 4, 40, 10, 64
URL, PROMISED_SECONDS = "s3://bucket/graph", 10


class Stream:
    """Every write is a function of its feed and its step."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.seed, self.nodes = options.seed, options.nodes
        self.each = options.edges_per_second // FEEDS // STEPS_A_SECOND

    def load(self, servers: Servers, name: str) -> shoal.Graph:
        numbers, ids = np.random.default_rng(self.seed), np.arange(self.nodes)
        nodes = {"id": ids, "t": 0 * ids, "x": numbers.random((self.nodes, DIM), np.float32)}
        edges = {"src": ids, "dst": numbers.permutation(ids), "t": 0 * ids}
        shoal.import_graph(servers.address, nodes, edges, time="t", partitions=16, graph=name)
        graph = shoal.connect(servers.address, 60, graph=name)
        graph.set_feeds([str(it) for it in range(FEEDS)], idle_after="1h")
        return graph

    def ends(self, feed: int, step: int) -> Any:
        """A few nodes are far busier than the rest."""
        even = np.random.default_rng([self.seed, feed, step]).random((2, self.each))
        return (even ** [[1], [2]] * self.nodes).astype(np.int64)

    def write(self, graph: shoal.Graph, feed: int, step: int) -> int:
        (src, dst), now = self.ends(feed, step), step * FEEDS + feed
        ids, gone = np.unique(src[: self.each // 10]), self.ends(feed, step - 1)[:, :2]
        x = np.random.default_rng([feed, step]).random((len(ids), DIM), np.float32)
        return graph.write(
            **{"src": src, "dst": dst, "time": now, "ids": ids, "x": x, "row_time": now},
            remove={"src": gone[0], "dst": gone[1], "known_at": [now] * 2},
            bookmark=(str(feed), str(step - 1 or ""), str(step)),
            key=f"{feed} {step}",
        ).epoch

    def finish(self, graph: shoal.Graph, last: int) -> list[Any]:
        """Resumes each feed at its bookmark, and then says what the graph holds."""

        def consume(feed: int) -> None:
            for step in range(int(graph.bookmark(str(feed)) or 0) + 1, last + 1):
                self.write(graph, feed, step)

        with ThreadPoolExecutor(FEEDS) as pool:
            list(pool.map(consume, range(FEEDS)))
        graph.bookmark("0")
        return [graph.num_edges, self.digest(graph.snapshot())]

    def digest(self, snapshot: shoal.Snapshot) -> str:
        batch = snapshot.sample(np.arange(0, self.nodes, self.nodes // 500), [10, 3], seed=1)
        arrays = batch.n_id, batch.edge_index, batch.x
        return hashlib.sha256(b"".join(it.tobytes() for it in arrays)).hexdigest()


class Life:
    def __init__(self, stream: Stream, servers: Servers, s3: Any) -> None:
        self.stream, self.servers, self.s3 = stream, servers, s3
        self.graph, self.random = stream.load(servers, "default"), random.Random(stream.seed)
        self.acks: list[list[tuple[int, float]]] = [[] for _ in range(FEEDS)]
        self.digests: dict[int, str] = {}
        self.worst: dict[str, float] = {}
        self.phase, self.is_over, self.store_is_up = "calm", False, threading.Event()
        self.stored_epoch, self.store_up_at = 0, 0.0

    def start_uploader(self) -> None:
        argv = self.servers.argv("backup", "--to", URL, "--follow")
        self.uploader = subprocess.Popen(argv, stdout=subprocess.DEVNULL)

    def feed(self, feed: int, began: float) -> None:
        acks, lag = self.acks[feed], LAG_STEPS * (feed == FEEDS - 1)
        graph = shoal.connect(self.servers.address, 5)
        while not self.is_over:
            time.sleep(max(0, began + (len(acks) + lag) / STEPS_A_SECOND - time.monotonic()))
            with suppress(shoal.Unavailable, shoal.WriteInDoubt):
                acks.append((self.stream.write(graph, feed, len(acks) + 1), time.monotonic()))

    def read(self) -> None:
        graph = shoal.connect(self.servers.address, 5)
        while not self.is_over:
            with suppress(shoal.Unavailable):
                snapshot = graph.snapshot()
                self.digests[snapshot.epoch] = self.stream.digest(snapshot)
            time.sleep(1)

    def missing_seconds(self, epoch: int, now: float) -> float:
        lost = (at for acks in self.acks for own, at in acks if own > epoch)
        return now - max(min(lost, default=now), self.store_up_at)

    def watch(self) -> None:
        files = pyarrow.fs.S3FileSystem(
            access_key="tester",
            secret_key="secret",
            region="us-east-1",
            endpoint_override=self.s3.env["AWS_ENDPOINT_URL"],
            request_timeout=1,
            retry_strategy=pyarrow.fs.AwsStandardS3RetryStrategy(1),
        )
        while not self.is_over:
            with suppress(OSError):
                if not self.store_is_up.is_set():
                    with files.open_output_stream("bucket/probe") as probe:
                        probe.write(bytes(1 << 16))
                    self.store_up_at = time.monotonic()
                    self.store_is_up.set()
                log = files.get_file_info(pyarrow.fs.FileSelector("bucket/graph/log"))
                self.stored_epoch = max(int(it.path.split("-")[-1]) for it in log)
            if self.store_is_up.is_set():
                missing = self.missing_seconds(self.stored_epoch, time.monotonic())
                self.worst[self.phase] = round(max(missing, self.worst.get(self.phase, 0)), 1)
            time.sleep(0.1)

    def harm(self, victim: str) -> None:
        status, pause = eventually(self.servers.status), self.random.uniform(0.2, 1.5)
        (address,) = (
            it["address"] for it in status["servers"] if it["id"] == status["catalog"]["leader"]
        )
        at = self.servers.addresses.index(address)
        leader = self.servers.processes[at]
        if victim == "uploader":
            self.uploader.kill()
            self.uploader.wait()
            time.sleep(pause)
            self.start_uploader()
        elif victim == "leader":
            leader.kill()
            leader.wait()
            time.sleep(pause)
            self.servers.processes[at] = self.servers.start(at)
        elif victim == "paused leader":
            leader.send_signal(signal.SIGSTOP)
            time.sleep(12)
            leader.send_signal(signal.SIGCONT)
        elif victim == "workers":
            for server in self.servers.processes[:2]:
                for children in Path(f"/proc/{server.pid}").glob("task/*/children"):
                    for worker in children.read_text().split():
                        os.kill(int(worker), signal.SIGKILL)
        else:
            self.s3.kill()
            self.store_is_up.clear()
            killed = time.monotonic()
            time.sleep(pause)
            self.s3.start()
            self.store_is_up.wait(60)
            print(f"the store was down for {time.monotonic() - killed:.1f} s")
            time.sleep(PROMISED_SECONDS - 4)

    def live(self) -> float:
        """Returns when every process was killed."""
        self.start_uploader()
        eventually(lambda: self.servers.status()["backup"])
        began = time.monotonic()
        with ThreadPoolExecutor(FEEDS + 2) as pool:
            tasks = [pool.submit(self.feed, it, began) for it in range(FEEDS)]
            tasks += [pool.submit(self.watch), pool.submit(self.read)]
            try:
                time.sleep(8)
                victims = ["uploader", "leader", "paused leader", "workers", "store"]
                for victim in self.random.sample(victims, len(victims)):
                    self.phase = victim
                    self.harm(victim)
                    time.sleep(self.random.uniform(5, 8))
                assert self.uploader.poll() is None, "the backup has stopped by itself"
            finally:
                self.is_over, died = True, time.monotonic()
                self.uploader.kill()
                self.servers.kill()
            [it.result() for it in tasks]
        edges = sum(map(len, self.acks)) * self.stream.each
        print(f"{edges / (died - began):.0f} edges/s for {died - began:.0f} s")
        return died


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shoal", help="the `shoal` program")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--nodes", type=int, default=1_000_000)
    parser.add_argument("--edges-per-second", type=int, default=200_000)
    parser.add_argument("--carriers", type=int, help="servers that carry a share [default: all]")
    options = parser.parse_args()
    warnings.simplefilter("ignore")
    stream, shares = Stream(options), {"backup_to": URL, "carriers": options.carriers}
    with tempfile.TemporaryDirectory() as top, running_s3(Path(top, "s3")) as s3:
        os.environ.clear()
        os.environ.update(s3.env)
        with Servers(options.shoal, Path(top, "old"), 5, **shares) as old:
            life = Life(stream, old, s3)
            died = life.live()
        print(f"seed {options.seed}: the most seconds missing: {life.worst}", flush=True)
        with Servers(options.shoal, Path(top, "new"), 3, **shares) as new:
            seconds = new.run("restore", "--from", URL)
            graph = shoal.connect(new.address, 60)
            epoch = graph.snapshot().epoch
            missing = life.missing_seconds(epoch, died)
            print(f"restored in {seconds:.0f} s, without the last {missing:.1f} s", flush=True)
            for feed, acks in enumerate(life.acks):
                kept = sum(own <= epoch for own, _ in acks)
                # The last write may have been committed, and never acknowledged.
                assert 0 <= int(graph.bookmark(str(feed))) - kept <= (kept == len(acks))
            replays = {own: it for own, it in life.digests.items() if own <= epoch}
            assert replays == {it: stream.digest(graph.snapshot(it)) for it in replays}
            last = max(map(len, life.acks)) + STEPS_A_SECOND
            assert stream.finish(graph, last) == stream.finish(stream.load(new, "twin"), last)
            print(f"{len(replays)} replays match, and so does a twin after further writes")
    assert max(missing, *life.worst.values()) <= PROMISED_SECONDS


if __name__ == "__main__":
    main()
