"""A replica is admitted only if the index of its row versions fits in the server's memory.

Each node here has 9 versions, whose pages have room for 18 records of 24 bytes. So the
manifest, which only gives their total, shows about half of what they need.
"""

import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import shoal
from cluster import eventually
from test_budget import MIB, limited, peak_mib
from test_merging_hubs import set_limit

DAYS = 9


def import_history(cluster, name, nodes):
    rows, folder = np.arange(nodes * DAYS), cluster.folder
    # Versions that the clock has passed would be sealed, and then take almost no memory.
    versions = {"id": rows % nodes, "t": rows, "x": rows.astype(np.float32)}
    pq.write_table(pa.table(versions), folder / "versions.parquet")
    pq.write_table(pa.table({"src": [0], "dst": [1], "t": [1]}), folder / "edge.parquet")
    files = ["--nodes", folder / "versions.parquet", "--edges", folder / "edge.parquet"]
    options = ["--graph", name, "--time", "t", "--partitions", 1, "--scratch", folder]
    return cluster.command("import", *files, *options)


def test_an_import_is_refused_only_if_its_row_versions_do_not_fit(servers):
    cluster = limited(servers(1), 240).load()
    refused = import_history(cluster, "large", 380_000)
    assert refused.returncode != 0
    assert "the graph does not fit" in refused.stderr

    cluster.must("drop", "large")
    accepted = import_history(cluster, "small", 95_000)
    assert accepted.returncode == 0, accepted.stderr
    graph = cluster.connect(graph="small")
    assert graph.features([7]).x[0, 0] == (DAYS - 1) * 95_000 + 7
    assert peak_mib(cluster, 0) <= 240


def test_a_server_does_not_open_a_copy_whose_row_versions_do_not_fit(servers):
    cluster = servers(3).up()
    accepted = import_history(cluster, "default", 380_000)
    assert accepted.returncode == 0, accepted.stderr
    eventually(cluster.is_healthy)
    cluster.kill(2)
    cluster.wipe(2)
    cluster.wrappers[2] = ["prlimit", f"--rss={190 * MIB}:unlimited"]
    cluster.start(2)
    eventually(lambda: "the memory is nearly full" in cluster.log(2))
    assert peak_mib(cluster, 2) <= 150

    cluster.kill(2)
    cluster.wrappers[2] = []
    cluster.up(2)


def test_histories_take_the_same_memory_under_any_limit(servers):
    """With 50 versions of each node the index takes 151 MiB, whatever the limit."""
    cluster, ids, rows = servers(1).up(), np.arange(100_000), np.arange(100_000 * 49)
    versions = {"id": rows % len(ids), "t": rows // len(ids), "x": np.zeros((len(rows), 1), "f4")}
    edges, options = (
        {"src": [0], "dst": [1], "t": [0]},
        {"partitions": 3, "scratch": cluster.folder},
    )
    graph = shoal.import_graph(cluster.address, versions, edges, time="t", **options)
    eventually(cluster.is_healthy)
    manifests = cluster.data(0).glob("graphs/*/replicas/*/*/manifest")
    imported = {path: path.read_bytes() for path in manifests}
    assert len(imported) == 3
    graph.write(ids=ids, x=np.ones((len(ids), 1), "f4"), row_time=49, timeout=60)
    eventually(lambda: all(path.read_bytes() != old for path, old in imported.items()))

    def peak_after_restart(limit_mib):
        cluster.kill(0)
        cluster.wrappers[0] = ["prlimit", f"--rss={limit_mib * MIB}:unlimited"]
        cluster.start(0)
        assert (cluster.connect().features(ids[::1000]).x == 1).all()
        return peak_mib(cluster, 0)

    assert peak_after_restart(280) <= 280
    for limit_mib in (400, 520):
        assert peak_after_restart(limit_mib) <= 280
        cluster.connect().write(src=[0], dst=[1], time=49)


def test_a_restart_of_several_partitions_takes_no_room_from_writes(servers):
    """A restart loads the rows that were evicted, and their checksums take twice what they do."""
    cluster, hot, cold = limited(servers(1, "--retention", "2s"), 6000), 200_000, 12_000_000
    ids = np.r_[np.tile(np.arange(hot), 63), np.tile(hot + np.arange(cold), 2)]
    times = np.r_[np.arange(63).repeat(hot), np.arange(2).repeat(cold)]
    rows = {"id": ids, "t": times, "x": np.zeros((len(ids), 1), "f4")}
    options = {"time": "t", "partitions": 4, "partitioner": "hash", "scratch": cluster.folder}
    graph = shoal.import_graph(cluster.address, rows, {"src": [0], "dst": [1], "t": [0]}, **options)
    del rows, ids, times
    # No write moves the clock, since versions that it has passed would be sealed.
    for some in np.split(np.arange(hot), 4):
        assert not graph.write(ids=some, x=np.ones((len(some), 1), "f4"), timeout=30).superseded

    def restart(limit_mib):
        cluster.kill(0)
        cluster.wrappers[0] = ["prlimit", f"--rss={limit_mib * MIB}:unlimited"]
        cluster.start(0)
        cluster.connect(timeout=120).features(np.arange(100))
        time.sleep(12)

    def takes_writes():
        try:
            return graph.write(src=[0], dst=[1], time=0, timeout=60) is not None
        except shoal.Error as error:
            if "memory" not in str(error):
                raise
            return False

    time.sleep(8)
    restart(6000)
    low, high = peak_mib(cluster, 0) - 300, peak_mib(cluster, 0) + 900
    while high - low > 12:
        middle = (low + high) // 2
        set_limit(cluster, middle)
        time.sleep(3)
        low, high = (low, middle) if takes_writes() else (middle, high)
    for _ in range(4):
        restart(high + 100)
        assert takes_writes()
    assert not any(cluster.data(0).glob("graphs/*/replicas/*/*/sealed.*"))
