"""What fills a server empties again, without a restart or an operator."""

import itertools
import shutil
import time
from pathlib import Path

import numpy as np
import pytest

import shoal
from cluster import eventually
from hazards import small_disks

MIB = 1 << 20


def held_mib(cluster):
    """The memory that the first server holds, without its program and its files."""
    lines = Path(f"/proc/{cluster.processes[0].pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("RssAnon:")) >> 10


def test_the_memory_of_expired_versions_goes_back_to_the_kernel(servers):
    nodes = 100_000
    cluster = servers(1, "--retention", "8s").up().load(nodes, 1000, 1)
    graph, before = cluster.connect(), held_mib(cluster)
    for _ in range(70):
        graph.write(ids=np.arange(nodes), x=np.zeros((nodes, 1), np.float32))
    eventually(lambda: held_mib(cluster) < before + 150)


@pytest.mark.isolated
def test_a_full_window_follows_the_feed_but_no_wild_time(servers):
    cluster = servers(1, "--retention", "1s")
    small_disks(cluster, 600)
    count, rng = 1_000_000, np.random.default_rng(0)
    src, dst = rng.integers(1000, size=(2, count))
    edges = {"src": src, "dst": dst, "t": np.full(count, 10), "a": np.zeros((count, 8), np.float32)}
    rules = {"time": "t", "edge_attr": "a", "window": 1000, "scratch": cluster.folder}
    shoal.import_graph(cluster.up().address, edges=edges, **rules)
    graph = cluster.connect()

    def outcome(at):
        attr = np.zeros((1, 8), np.float32)
        try:
            graph.write(src=[1], dst=[2], time=[at], edge_attr=attr, timeout=2)
        except (shoal.Unavailable, shoal.WriteInDoubt) as error:
            return str(error)
        return "committed"

    eventually(lambda: outcome(10) == "committed")
    disk = cluster.data(0)
    (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - 50 * MIB))
    eventually(lambda: "nearly full" in outcome(10))
    before = graph.snapshot()
    before.pin("before")

    until = time.monotonic() + 12
    while time.monotonic() < until:
        assert outcome(10**12) != "committed"
    assert graph.clock == 10

    # The clock moves in an epoch of its own, so a pinned epoch keeps its edges.
    feed = itertools.count(1100)
    eventually(lambda: outcome(next(feed)) == "committed" or graph.clock > 10)
    assert 1100 <= graph.clock < next(feed)
    assert before.degree(np.arange(1000)).sum() > count
    graph.unpin("before")
    eventually(lambda: outcome(next(feed)) == "committed")
