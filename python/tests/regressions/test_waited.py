"""What has waited for the clock leaves memory, and what still waits leaves room for writes."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from cluster import eventually
from feeds import PAYS, USES, declare, load
from test_reclaiming import MIB
from test_waiting_feeds import refusal

IDS, WIDE = np.arange(1000), np.ones((1000, 1024), np.float32)


@pytest.fixture
def cluster(servers):
    cluster = servers(1)
    cluster.wrappers[0] = ["prlimit", f"--rss={400 * MIB}"]
    return cluster.up()


def wide(cluster):
    nodes = {"id": IDS, "t": 0 * IDS, "x": 0 * WIDE}
    return load(cluster, nodes, {"src": [1], "dst": [2], "t": [0]}, partitions=1)


def taken(write, **fields):
    """The acknowledgement of a write, which may have to wait for a checkpoint."""
    eventually(lambda: not refusal(write, **fields))
    return write(**fields)


def test_feeds_that_take_turns_can_write_more_rows_than_fit_in_memory(cluster):
    graph = wide(cluster)
    feeds = declare(graph)
    acks = {
        time: taken(feeds[time % 2], ids=IDS, x=time * WIDE, row_time=time, key=str(time))
        for time in range(1, 81)
    }
    for time, ack in acks.items():
        snapshot = graph.snapshot(ack.epoch)
        assert snapshot.clock < time
        assert (snapshot.features(IDS[::100]).x == time).all()


def test_an_epoch_keeps_what_waited_in_every_kind_of_table_through_a_restart(cluster):
    first = {"src": [1], "dst": [1]}
    nodes = {"account": {"id": [1], "t": [0], "x": [0.0]}}
    graph = load(cluster, nodes, {PAYS: first | {"t": [0]}, USES: first}, name="default")
    feeds, batches = declare(graph), {}

    def batch(snapshot, time):
        found = snapshot.sample(("shop", [1]), [-1, -1], seed=1, input_time=[time])
        return found["account"].x.ravel().tolist(), found["device"].n_id.tolist()

    for time in range(2, 8):
        ends = {"src": [time], "dst": [time]}
        ack = feeds[time % 2](
            nodes={"account": {"ids": [time], "x": [[float(time)]], "row_time": time}},
            edges={PAYS: ends | {"dst": [1], "time": time}, USES: ends | {"known_at": time}},
            create_missing=True,
        )
        batches[ack.epoch, time] = batch(graph.snapshot(ack.epoch), time)
        assert batches[ack.epoch, time] == ([0, *range(2, time + 1)], list(range(1, time + 1)))
    eventually(lambda: any(cluster.data(0).rglob("waited.*")))
    cluster.stop(0)
    graph = cluster.up().connect()
    assert {it: batch(graph.snapshot(it[0]), it[1]) for it in batches} == batches


def write_until_held_back(write, fields):
    """Writes ever later times, until one must wait for the slow feed."""
    for time in range(1, 100):
        said = eventually(
            lambda time=time: (
                (it := refusal(write, **fields(time), key=str(time), timeout=3)) == ""
                or ('"slow"' in it and it)
            )
        )
        if said is not True:
            return
    pytest.fail("the fast feed was never held back")


def test_a_fast_feeds_edges_leave_memory_for_the_slow_one(cluster):
    fast, slow = declare(wide(cluster))
    edges = {"src": np.tile(IDS, 100), "dst": np.repeat(IDS, 100)}
    write_until_held_back(fast, lambda time: edges | {"time": time})
    taken(slow, **edges, time=1, key="slow")


def test_edges_without_times_count_as_ahead_of_the_clock(cluster):
    edges = {PAYS: {"src": [1], "dst": [1], "t": [0]}, USES: {"src": IDS, "dst": IDS}}
    fast, slow = declare(load(cluster, None, edges, partitions=1))
    payment = {PAYS: {"src": [1], "dst": [1], "time": 5}}
    uses = {USES: {"src": np.tile(IDS, 20), "dst": np.repeat(IDS, 20), "known_at": 5}}
    fast(edges=payment)
    write_until_held_back(fast, lambda _: {"edges": uses})
    taken(slow, edges=payment | uses, key="slow")


def test_the_fast_feeds_of_many_graphs_leave_memory_for_a_slow_one(cluster):
    feeds = [declare(wide(cluster)) for _ in range(5)]
    with ThreadPoolExecutor(len(feeds)) as pool:
        rows = [lambda time: {"ids": IDS, "x": WIDE, "row_time": time}] * len(feeds)
        list(pool.map(write_until_held_back, [fast for fast, _ in feeds], rows))
    taken(feeds[0][1], ids=IDS, x=WIDE, row_time=1, key="slow")


def test_the_longest_list_of_feeds_is_taken(cluster):
    graph, names = wide(cluster), [f"{number:016}" for number in range(4096)]
    graph.set_feeds(names, idle_after="1h")
    graph.write(src=[1], dst=[2], time=5, bookmark=(names[-1], "", ""))
    assert graph.clock == 0
