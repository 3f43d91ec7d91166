"""A server that returns loads the slices that are being read, and no batch changes meanwhile."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import shoal
from cluster import eventually

NODES, EDGES, DAYS, DAY = 60, 600_000, 100, 1000
LOADED = "loaded the slices that are being read"


def test_a_keeper_rehearses_after_a_restart_and_after_a_wipe(start_cluster, monkeypatch):
    monkeypatch.setenv("SHOAL_MOST_LIST_BYTES", str(3 << 20))
    cluster, random = start_cluster(3), np.random.default_rng(0)
    src, dst = random.integers(NODES, size=(2, EDGES))
    edges = {"src": src, "dst": dst, "t": random.integers(DAYS * DAY, size=EDGES)}
    nodes = {"id": np.arange(NODES), "t": np.zeros(NODES, int), "x": np.eye(NODES, dtype="f4")}
    shoal.import_graph(cluster.address, nodes, edges, time="t", row_step=DAY, partitions=3)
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

    for server, wipes in enumerate([False, True]):
        cluster.kill(server)
        eventually(lambda: not read().stats["disk_reads"])
        if wipes:
            shutil.rmtree(Path(cluster.servers[server]["data"]))
        before = count()
        with ThreadPoolExecutor(1) as pool:
            restart = pool.submit(cluster.restart_the_dead)
            eventually(lambda: read() is not None and restart.done())  # noqa: B023
            restart.result()
        eventually(lambda: read() is not None and count() > before)  # noqa: B023
        eventually(lambda: not read().stats["disk_reads"])

    for batch in batches:
        asked = {**reading, "input_time": times[batch.input_id], "seed": batch.seed}
        again = graph.sample(ids[batch.input_id], [5, 5], **asked)
        assert again.n_id.tolist() == batch.n_id.tolist()
        assert again.time.tolist() == batch.time.tolist()
        assert (batch.x.argmax(axis=1) == batch.n_id).all()
