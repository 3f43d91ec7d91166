"""Neither a full graph nor an outage moves the clock past a feed that is trying to write."""

import resource
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import shoal
from cluster import eventually
from feeds import PAYS, USES, declare, load, small
from test_reclaiming import MIB, UNSEALED_NODES, windowed


@pytest.fixture
def cluster(servers):
    """One server, whose memory is mostly taken by another graph."""
    cluster = servers(1)
    windowed(cluster, nodes=UNSEALED_NODES)
    return cluster


def fill(cluster):
    """Leaves the server no memory for writes."""
    resource.prlimit(cluster.processes[0].pid, resource.RLIMIT_RSS, (140 * MIB,) * 2)


def refusal(write, **fields):
    try:
        write(**fields)
    except (shoal.Unavailable, shoal.WriteInDoubt) as error:
        return str(error)
    return ""


def test_a_full_graphs_clock_passes_no_waiting_feed(cluster):
    graph = small(cluster, window=1000)
    fast, slow = declare(graph)
    edge = {"src": [1], "dst": [2], "timeout": 2}
    fill(cluster)
    eventually(lambda: "nearly full" in refusal(slow, time=0, **edge))

    eventually(lambda: refusal(fast, time=400, **edge) and "moving the clock" in cluster.log(0))
    eventually(lambda: refusal(slow, time=20, **edge) and graph.clock > 0)
    assert graph.clock == 20


def test_the_clock_follows_refused_writes_if_only_one_relation_has_a_window(cluster):
    first = {"src": [1], "dst": [1], "t": [0]}
    graph = load(cluster, None, {PAYS: first, USES: first}, window={PAYS: 1000})

    def pay(time):
        return refusal(graph.write, edges={PAYS: {"src": [1], "dst": [1], "time": time}}, timeout=2)

    fill(cluster)
    eventually(lambda: "nearly full" in pay(0))
    eventually(lambda: pay(400) and graph.clock == 400)


def test_a_fast_feeds_rows_leave_memory_for_the_slow_one(servers):
    cluster = servers(1)
    cluster.wrappers[0] = ["prlimit", f"--rss={400 * MIB}"]
    graph, ids = small(cluster.up(), partitions=1), np.arange(500)
    graph.add_features("embedding", dim=1024)
    fast, slow = declare(graph)
    rows = {"ids": ids, "features": {"embedding": np.ones((len(ids), 1024), np.float32)}}
    for time_ahead in range(1, 13):
        fast(row_time=time_ahead, **rows)
    eventually(lambda: '"slow"' in refusal(fast, row_time=13, timeout=3, **rows))
    slow(row_time=13, **rows)
    fast(row_time=13, **rows)
    assert graph.clock == 13


def peak_mib(cluster):
    status = Path(f"/proc/{cluster.processes[0].pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) >> 10


def test_the_zeros_of_new_nodes_wait_in_no_memory_and_count_as_ahead(servers):
    cluster = servers(1)
    cluster.wrappers[0] = ["prlimit", f"--rss={2048 * MIB}"]
    nodes = {"id": [1], "t": [0], "a": [1.0], "e": np.ones((1, 1024), np.float32)}
    edge, groups = {"src": [1], "dst": [1], "t": [0]}, {"a": ["a"], "e": ["e"]}
    graph, ids = load(cluster.up(), nodes, edge, features=groups), np.arange(10, 40_010)
    (fast, slow), before = declare(graph), peak_mib(cluster)
    fast(src=ids, dst=ids, time=5, create_missing=True)
    assert not graph.features([10], features=["e"]).features["e"].any()
    assert peak_mib(cluster) < before + 150

    more = {"src": [2], "dst": [1], "time": 6, "create_missing": True}
    eventually(lambda: '"slow"' in refusal(fast, timeout=3, **more))
    slow(src=[1], dst=[1], time=6)
    fast(**more)
    assert not graph.features([2, 10], features=["e"]).features["e"].any()


def test_the_subgraphs_of_a_batch_share_a_hubs_waiting_edges(servers):
    cluster, ids = servers(1).up(), np.arange(50_000)
    edges = {PAYS: {"src": ids, "dst": ids % 100, "t": 0 * ids}, USES: {"src": [1], "dst": [9]}}
    graph = load(cluster, None, edges, partitions=1)
    payment = {"src": [1], "dst": [1], "time": 100}
    logins = {"src": ids, "dst": 0 * ids + 9, "known_at": 100}
    declare(graph)[0](edges={PAYS: payment, USES: logins})

    before = peak_mib(cluster)
    batch = graph.sample(("device", [9] * 1025), [5], input_time=[100] * 1024 + [99])
    assert batch[USES].edge_index.shape[1] == 5 * 1024 + 1
    assert peak_mib(cluster) < before + 200


@pytest.mark.parametrize(("node", "timeout"), [("a", 1), (1, 120)])
def test_a_feed_that_waits_out_an_outage_is_not_idle(servers, node, timeout):
    cluster = servers(5, "--replace-after", "1h", "--no-readers").up()
    edge = {"src": [node], "dst": [node]}
    graph = load(cluster, None, edge | {"t": [0]}, name="default", partitions=1)
    fast, slow = declare(graph)
    slow(time=10, **edge)
    fast(time=900, **edge)
    eventually(cluster.is_healthy)
    status = cluster.status()
    holders = {it["server"] for it in status["partitions"][0]["replicas"]}
    majority = sorted(holders - {status["catalog"]["leader"]})[:2]

    cluster.pause(*majority)
    with ThreadPoolExecutor(1) as pool:
        fields = edge | {"time": 20, "key": "next", "timeout": timeout}
        written = pool.submit(eventually, lambda: not refusal(slow, **fields))
        declare(graph, idle_after="10s")
        time.sleep(12)
        cluster.resume(*majority)
        written.result()
    assert slow(**fields | {"timeout": None}).clock == 10
