"""A server that returns loads the slices that are being read, and no batch changes meanwhile."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import shoal
from cluster import eventually

NODES, EDGES, DAYS, DAY = 60, 2_400_000, 200, 1000
LOADED = "loaded the slices that are being read"


def test_a_keeper_rehearses_after_a_restart_and_after_a_wipe(start_cluster, monkeypatch):
    monkeypatch.setenv("SHOAL_MOST_LIST_BYTES", str(12 << 20))
    cluster, random = start_cluster(3), np.random.default_rng(0)
    src, dst = random.integers(NODES, size=(2, EDGES))
    edges = {"src": src, "dst": dst, "t": random.integers(DAYS * DAY, size=EDGES)}
    nodes = {"id": np.arange(NODES), "t": np.zeros(NODES, int), "x": np.eye(NODES, dtype="f4")}
    shoal.import_graph(cluster.address, nodes, edges, time="t", row_step=DAY, partitions=1)
    graph = cluster.connect()
    ids, times = random.integers(NODES, size=100), 40 * DAY + random.integers(DAY, size=100)
    reading = {"input_time": times, "time_window": 3 * DAY}
    loader = shoal.Loader(graph, [5, 5], ids, time_slice=DAY, batch_size=100, **reading)
    batches = []

    def read():
        batches.extend(loader)
        return batches[-1]

    def count():
        return sum(it.read_text().count(LOADED) for it in cluster.folder.glob("*.log"))

    assert read().stats["disk_reads"]
    # The first replica of the only partition is its keeper.
    status = cluster.status()
    keeper = status["partitions"][0]["replicas"][0]["server"]
    address = next(it["address"] for it in status["servers"] if it["id"] == keeper)
    server = cluster.address.split(",").index(address)

    def rehearses(wipes):
        """If the machine stalls for seconds, the reader may turn to the keeper before that."""
        cluster.kill(server)
        eventually(lambda: not read().stats["disk_reads"])
        if wipes:
            shutil.rmtree(Path(cluster.servers[server]["data"]))
        before = count()
        with ThreadPoolExecutor(1) as pool:
            restart = pool.submit(cluster.restart_the_dead)
            while not restart.done():
                read()
            restart.result()
        until = time.monotonic() + 15
        while count() == before and time.monotonic() < until:
            read()
        return count() > before

    eventually(lambda: rehearses(wipes=False))
    eventually(lambda: rehearses(wipes=True))
    eventually(lambda: not read().stats["disk_reads"])

    for batch in batches[:: len(batches) // 50 + 1]:
        asked = {**reading, "input_time": times[batch.input_id], "seed": batch.seed}
        again = graph.sample(ids[batch.input_id], [5, 5], **asked)
        assert again.n_id.tolist() == batch.n_id.tolist()
        assert again.time.tolist() == batch.time.tolist()
        assert (batch.x.argmax(axis=1) == batch.n_id).all()
