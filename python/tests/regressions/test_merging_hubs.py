"""Compacting a very long neighbor list loads a second copy of it, which must fit in memory.

The server is given `ulimit -m`, as in `test_budget.py`.
"""

import os
import re
import resource
import shutil
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pytest

import shoal
from cluster import eventually
from hazards import IoErrors, small_disks
from test_budget import MIB, assert_within, fill, is_acknowledged, limited

EDGES, ATTRS = 3_200_000, 16  # The hub's list takes 208 MiB.
NODES, BATCH = 1000, 10_000
# Compaction is due after 2**19 written edges, at the latest.
BATCHES_UNTIL_DUE = 54


def to_hub(count):
    return {"src": np.arange(count) % NODES, "dst": np.zeros(count, np.int64)}


def import_hub(cluster, scratch, nodes=NODES, dim=1, **options):
    attrs = pa.FixedSizeListArray.from_arrays(np.zeros(EDGES * ATTRS, np.float32), ATTRS)
    rows = {"id": np.arange(nodes), "x": np.zeros((nodes, dim), np.float32)}
    edges = pa.table({**to_hub(EDGES), "a": attrs})
    options |= {"edge_attr": "a", "directed": True, "partitions": 1, "scratch": scratch}
    shoal.import_graph(cluster.address, rows, edges, **options)
    eventually(cluster.is_healthy)
    return cluster.connect()


def batch():
    return {**to_hub(BATCH), "edge_attr": np.ones((BATCH, ATTRS), np.float32)}


def write_batches(graph, count):
    for number in range(count):
        eventually(lambda key=f"batch {number}": is_acknowledged(graph, **batch(), key=key))


def is_compacted(cluster):
    """Whether the hub's list has been written again, and loaded."""
    sizes = set()
    # Unlike `rglob`, this passes over the folders that the server deletes meanwhile.
    for folder, _, _ in os.walk(cluster.data(0) / "graphs"):
        manifest = Path(folder, "manifest")
        with suppress(FileNotFoundError):
            names = re.findall(rb"edge-data\.\d+\.\d+", manifest.read_bytes())
            sizes |= {manifest.with_name(name.decode()).stat().st_size for name in names}
    return max(sizes, default=0) > EDGES * ATTRS * 4


def set_limit(cluster, mebibytes, server=0):
    limits = (mebibytes * MIB, resource.RLIM_INFINITY)
    resource.prlimit(cluster.processes[server].pid, resource.RLIMIT_RSS, limits)


def test_writes_are_refused_until_the_second_copy_fits(servers, tmp_path):
    cluster = limited(servers(1), 420)
    graph = import_hub(cluster, tmp_path)
    fill(lambda _: graph.write(**batch()), BATCHES_UNTIL_DUE)
    assert_within(cluster, 420)
    eventually(lambda: "compacting the longest lists" in cluster.command("status").stdout)
    set_limit(cluster, 700)
    write_batches(graph, BATCHES_UNTIL_DUE)
    eventually(lambda: is_compacted(cluster))
    assert_within(cluster, 700)


@pytest.mark.isolated
def test_writes_leave_the_disk_room_for_the_second_copy(servers: Any, tmp_path: Path) -> None:
    cluster = servers(1)
    small_disks(cluster, 600)
    graph = import_hub(cluster.up(), tmp_path, dim=1024)
    write_batches(graph, 1)
    firsts, x = iter(range(NODES, 1 << 30, NODES)), np.ones((NODES, 1024), np.float32)

    def is_refused() -> bool:
        try:
            while True:
                graph.write(ids=next(firsts) + np.arange(NODES), x=x, timeout=5)
        except (shoal.Unavailable, shoal.WriteInDoubt) as error:
            return "disk is nearly full" in str(error)

    eventually(is_refused)
    assert shutil.disk_usage(cluster.data(0)).free > EDGES * (ATTRS + 1) * 4


def test_a_restarted_server_puts_off_a_merge_until_it_fits(servers, tmp_path):
    cluster = servers(1)
    errors = IoErrors(cluster)
    graph = import_hub(cluster.up(), tmp_path)
    errors.fail(0, "write", "*/edge-data.*")
    write_batches(graph, BATCHES_UNTIL_DUE)
    cluster.kill(0)
    errors.clear()
    cluster.wrappers[0] += ["prlimit", f"--rss={430 * MIB}:unlimited"]
    cluster.start(0)
    eventually(lambda: "cannot compact yet" in cluster.log(0) or is_compacted(cluster))
    assert_within(cluster, 430)
    set_limit(cluster, 700)
    eventually(lambda: is_compacted(cluster))
    write_batches(graph, BATCHES_UNTIL_DUE + 1)


def test_rows_give_way_to_the_second_copy(servers, tmp_path):
    cluster = limited(servers(1), 640)
    graph = import_hub(cluster, tmp_path, nodes=60_000, dim=1024)
    write_batches(graph, BATCHES_UNTIL_DUE)
    eventually(lambda: is_compacted(cluster))
    assert_within(cluster, 640)


def test_a_further_graph_is_refused_if_it_could_not_be_compacted(servers, tmp_path):
    cluster = limited(servers(1), 420).load()
    with pytest.raises(shoal.Error, match="memory is nearly full"):
        import_hub(cluster, tmp_path, name="hub")


def test_a_lost_replica_is_rebuilt_on_a_server_that_could_not_compact_it(servers, tmp_path):
    cluster = limited(servers(4, "--replace-after", "3s"), *[420] * 4)
    import_hub(cluster, tmp_path)

    def holders():
        replicas = cluster.status()["partitions"][0]["replicas"]
        return {it["server"] for it in replicas if it["state"] == "serving"}

    lost = min(holders())
    cluster.kill(lost)
    eventually(lambda: len(holders() - {lost}) == 3)
