"""A write waits for memory that is about to be free, and never for memory that is not."""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import grpc
import numpy as np
import pytest

import shoal
from cluster import eventually
from hazards import IoErrors
from test_budget import MIB, assert_within, edges, limited
from test_large_writes import begun, loops
from test_merging_hubs import set_limit


def test_import_features_takes_a_past_whose_index_would_not_fit(servers: Any) -> None:
    cluster, nodes, steps = limited(servers(1), 256), 20_000, 150
    first = {"src": [0], "dst": [1], "t": [steps]}
    ids, rows = np.arange(nodes), np.arange(nodes * steps)
    shoal.import_graph(cluster.address, {"id": ids}, first, time="t", scratch=cluster.folder)
    past = {"id": rows % nodes, "t": rows // nodes, "v": rows.astype("f4")}
    shoal.import_features(cluster.address, past, name="v", time="t")
    assert_within(cluster, 256)

    for _ in range(2):
        graph = cluster.connect()
        for times in (ids % steps, ids[::-1] % steps):
            found = graph.features(ids, features=["v"], input_time=times).features["v"]
            assert (found[:, 0] == times * nodes + ids).all()
        cluster.kill(0)
        cluster.up()


def test_a_burst_that_outruns_compaction_is_not_told_that_memory_is_full(servers: Any) -> None:
    """These edges fit once they are merged, which a slow disk delays."""
    cluster = servers(1)
    errors = IoErrors(cluster)
    limited(cluster, 300).load(1000, 1000, 1, "--partitions", 4)
    errors.slow_down(0, "sync", "*/starts.*", milliseconds=1000)
    graph, burst = cluster.connect(), edges(400_000, 1000)
    for _ in range(8):
        graph.write(**burst)
    assert_within(cluster, 300)


@pytest.mark.parametrize("full", [(0,), (1, 2)], ids=["gateway", "replicas"])
def test_a_write_that_cannot_fit_does_not_wait_for_the_turn_of_another(
    servers: Any, full: tuple[int, ...]
) -> None:
    cluster = limited(servers(3), 300, 300, 300).load(1_400_000, 1000, 1, "--partitions", 1)
    roomy = next(it for it in cluster.all if it not in full)
    for server in full:
        set_limit(cluster, 60, server)
    eventually(lambda: cluster.command("status").stdout.count("refuses writes") == len(full))
    options, counts = [("grpc.enable_http_proxy", 0)], [("shoal-counts", "300000,0")]

    def is_refused_in_the_queue() -> bool:
        """The write ahead keeps its turn for as long as it is arriving, and nothing refuses it."""
        with (
            grpc.insecure_channel(cluster.addresses[0], options) as channel,
            ThreadPoolExecutor(1) as pool,
            begun(cluster.addresses[roomy], loops(3_900_000), 30) as finish,
        ):
            pool.submit(finish, bytes_per_s=12 * MIB)
            time.sleep(0.2)
            write = channel.unary_unary("/shoal.v1.Graph/Write")
            error = str(write.future(loops(300_000), timeout=4, metadata=counts).exception())
            # A caller that gives no counts still waits, which shows that the turn was taken.
            later = str(write.future(loops(300_000), timeout=0.6).exception())
            return "MiB are free" in error and "overloaded" in later

    eventually(is_refused_in_the_queue)


def test_large_writes_to_slow_disks_do_not_give_way_to_each_other(servers: Any) -> None:
    cluster = servers(5)
    errors = IoErrors(cluster)
    graph = limited(cluster, *[700] * 5).load(100, 100, 1, "--partitions", 5).connect()
    replicas = cluster.status()["partitions"][graph.owner([0])[0]]["replicas"]
    for replica in replicas[:2]:
        errors.slow_down(replica["server"], "sync", "*/parts/*", milliseconds=1_000_000)
    with grpc.insecure_channel(cluster.addresses[0], [("grpc.enable_http_proxy", 0)]) as channel:
        write, calls = channel.unary_unary("/shoal.v1.Graph/Write"), []
        for key in range(50):
            message = loops(55_000).replace(b"loops", b"%5d" % key)
            calls.append(write.future(message, timeout=12 - key / 5))
            time.sleep(0.2)
        assert not any("they are slow" in str(call.exception()) for call in calls)
    assert errors.failed(replicas[0]["server"])
