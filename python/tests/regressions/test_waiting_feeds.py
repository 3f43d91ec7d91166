"""Neither a full graph nor an outage moves the clock past a feed that is trying to write."""

import resource
import time
from concurrent.futures import ThreadPoolExecutor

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
