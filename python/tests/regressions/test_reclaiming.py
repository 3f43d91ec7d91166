"""What fills a server empties again, without a restart or an operator."""

import itertools
import json
import resource
import shutil
import subprocess
import time
import urllib.request
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shoal
from cluster import BIN, PATIENCE, eventually
from hazards import small_disks

MIB = 1 << 20
# The lists of so many nodes are too short to be sealed, so they stay in memory.
UNSEALED_NODES = 140_000


def held_mib(cluster):
    """The memory that the first server holds, without its program and its files."""
    lines = Path(f"/proc/{cluster.processes[0].pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("RssAnon:")) >> 10


def test_the_memory_of_expired_versions_goes_back_to_the_kernel(servers):
    nodes = 30_000
    cluster = servers(1, "--retention", "8s").up().load(nodes, 1000, 1)
    graph, before = cluster.connect(), held_mib(cluster)
    for _ in range(65):
        graph.write(ids=np.arange(nodes), x=np.zeros((nodes, 1), np.float32))
    # The index has grown by 120 MiB. The rows may keep 45 MiB until they are packed.
    eventually(lambda: held_mib(cluster) < before + 100)


def windowed(cluster, name=np.asarray, nodes=1000, **more):
    """A graph of a million edges at the time 10, with a window of 1000."""
    count, names = 1_000_000, name(np.arange(nodes))
    src, dst = names[np.random.default_rng(0).integers(nodes, size=(2, count))]
    edges = {"src": src, "dst": dst, "t": np.full(count, 10), "a": np.zeros((count, 8), np.float32)}
    rules = {"time": "t", "edge_attr": "a", "window": 1000, "scratch": cluster.folder}
    shoal.import_graph(cluster.up().address, edges=edges, **rules, **more)
    return cluster.connect()


def send(graph, at, ends, timeout):
    """Writes edges at a time, and returns the refusal or "committed"."""
    edges = {"src": ends, "dst": ends, "edge_attr": np.zeros((len(ends), 8), np.float32)}
    try:
        graph.write(**edges, time=at, create_missing=True, timeout=timeout)
    except (shoal.Unavailable, shoal.WriteInDoubt) as error:
        return str(error)
    return "committed"


@pytest.mark.parametrize("write", ["new strings", "too large to read"])
def test_the_clock_follows_writes_whose_times_no_server_has_read(servers, write):
    name = (lambda ids: ids.astype(str)) if write == "new strings" else np.asarray
    cluster = servers(1)
    graph = windowed(cluster, name, UNSEALED_NODES)
    resource.prlimit(cluster.processes[0].pid, resource.RLIMIT_RSS, (140 * MIB, 140 * MIB))
    eventually(lambda: "nearly full" in send(graph, 10, name(np.arange(1)), 10))

    def has_moved(at):
        ends = [f"new-{at}"] if write == "new strings" else np.ones(250_000, np.int64)
        refusal = send(graph, at, ends, 10)
        assert refusal != "committed"
        assert "clock" not in refusal, "the server has read the times"
        return graph.clock > 10

    feed = itertools.count(20)
    eventually(lambda: has_moved(next(feed)))


@pytest.mark.parametrize("form", ["lines", "files"])
def test_the_clock_follows_an_ingest_of_new_strings(servers, form, tmp_path):
    cluster = servers(1)
    graph = windowed(cluster, lambda ids: ids.astype(str), UNSEALED_NODES, max_jump=2000)
    pid = cluster.processes[0].pid
    edges = [("old", 15), ("after-the-gap", 1500), ("later", 1600)]

    def ingest(count):
        command = [BIN / "shoal", "ingest", "--cluster", cluster.address, "--name", "feed"]
        command += ["--create-missing", "--patience", "5m"]
        records = [{"src": name, "dst": "1", "time": at} for name, at in edges[:count]]
        lines = tmp_path / "lines"
        lines.write_text("".join(json.dumps(it | {"edge_attr": [0] * 8}) + "\n" for it in records))
        if form == "files":
            table = pa.Table.from_pylist(records)
            attrs = pa.array([[0] * 8] * count, pa.list_(pa.float32(), 8))
            pq.write_table(table.append_column("edge_attr", attrs), tmp_path / "edges.parquet")
            command += ["--edges", tmp_path / "edges.parquet"]
        with lines.open() as stdin:
            return subprocess.Popen(command, stdin=stdin)

    assert ingest(1).wait(PATIENCE) == 0
    resource.prlimit(pid, resource.RLIMIT_RSS, (140 * MIB, resource.RLIM_INFINITY))
    eventually(lambda: "nearly full" in send(graph, 15, ["0"], 10))
    # The record that is already written does not hold the clock back.
    feed = ingest(3)
    try:
        eventually(lambda: graph.clock > 15)
        resource.prlimit(pid, resource.RLIMIT_RSS, (resource.RLIM_INFINITY,) * 2)
        assert feed.wait(PATIENCE) == 0
    finally:
        feed.kill()
    # The clock went no further than the first unwritten record, so both kept their times.
    eventually(lambda: graph.clock == 1600)
    for name, at in edges[1:]:
        batch = graph.sample([name], [-1], input_time=1600, time_window=1000)
        assert batch.time.tolist() == [at]


@pytest.mark.isolated
def test_a_full_window_follows_the_feed_but_no_wild_time(servers):
    cluster = servers(1, "--retention", "1s")
    small_disks(cluster, 600)
    graph = windowed(cluster)

    def outcome(at):
        return send(graph, at, [1], timeout=2)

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
    assert before.degree(np.arange(1000)).sum() > 1_000_000
    graph.unpin("before")
    eventually(lambda: outcome(next(feed)) == "committed")


def test_the_clock_follows_no_write_that_breaks_max_jump(servers):
    cluster = servers(1)
    graph = windowed(cluster, max_jump=2000)
    resource.prlimit(cluster.processes[0].pid, resource.RLIMIT_RSS, (140 * MIB, 140 * MIB))
    eventually(lambda: "nearly full" in send(graph, 10, [1], 10))

    # With room, this write would be refused for good, and expire nothing.
    until = time.monotonic() + 16
    while time.monotonic() < until:
        assert send(graph, [1500, 3000], [1, 1], 10) != "committed"
    assert graph.clock == 10
    eventually(lambda: send(graph, [1500, 2000], [1, 1], 10) and graph.clock == 1500)


def test_the_status_shows_that_a_large_write_finds_no_memory(servers):
    cluster = servers(1)
    graph = windowed(cluster)
    resource.prlimit(cluster.processes[0].pid, resource.RLIMIT_RSS, (400 * MIB, 400 * MIB))
    eventually(cluster.is_healthy)
    ends = np.ones(400_000, np.int64)
    for _ in range(2):
        eventually(lambda: "nearly full" in send(graph, 10, ends, 10))
        assert "refuses writes (the memory" in " ".join(cluster.status()["problems"])
    eventually(lambda: send(graph, 10, [1], 10) == "committed")


@pytest.mark.isolated
def test_the_status_shows_that_a_large_write_finds_no_disk_and_the_server_stays_ready(servers):
    cluster = servers(1)
    small_disks(cluster, 600)
    graph, disk = cluster.up().load(100, 100, 1024).connect(), cluster.data(0)
    (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - 115 * MIB))
    ids = np.arange(10_000)
    # The server measures its disk twice a second.
    eventually(lambda: cluster.status()["servers"][0]["free_bytes"] < 120 * MIB)
    time.sleep(2)
    with pytest.raises(shoal.Unavailable, match="the disk is nearly full"):
        graph.write(ids=ids, x=np.zeros((len(ids), 1024), np.float32), timeout=10)
    assert "lately refused a write" in " ".join(cluster.status()["problems"])
    with urllib.request.urlopen(f"http://{cluster.address}/ready") as ready:
        assert ready.status == 200
    graph.write(src=[1], dst=[2])
