"""The counts of a graph with a window are those of one epoch, and have the caller's own writes."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

from feeds import load


def test_counts_have_all_of_a_write_or_none(start_cluster):
    ids = np.arange(1000)
    edges = {"src": ids, "dst": (ids + 1) % 1000, "t": 0 * ids}
    graph = load(start_cluster(3), None, edges, window=1000, partitions=6)

    def write(writer):
        for first in range(writer << 32, (writer << 32) + 10_000, 100):
            graph.write(src=first + ids % 100, dst=ids, time=0, create_missing=True)

    with ThreadPoolExecutor(3) as pool:
        writers = [pool.submit(write, writer) for writer in (1, 2, 3)]
        while not all(it.done() for it in writers):
            assert (graph.num_nodes % 100, graph.num_edges % 1000) == (0, 0)
    assert (graph.num_nodes, graph.num_edges) == (31_000, 301_000)


def test_a_count_has_its_own_write_and_no_sealed_edge_that_this_made_expire(start_cluster):
    count, span, writes, rng = 2_000_000, 10**9, 100, np.random.default_rng(0)
    times = np.sort(np.append(rng.integers(span, size=count - 1), span))
    src, dst = rng.integers(60, size=(2, count))
    nodes = {"id": np.arange(20_000), "x": np.zeros((20_000, 1), np.float32)}
    edges = {"src": src, "dst": dst, "t": times}
    graph = load(start_cluster(1), nodes, edges, window=span, partitions=1)
    for number in range(1, writes):
        # The rows vary the time that applying takes.
        horizon, ids = number * span // writes, np.arange(rng.integers(1, 20_000))
        graph.write(src=[1], dst=[2], time=span + horizon, ids=ids, x=nodes["x"][ids])
        assert graph.num_edges == count - np.searchsorted(times, horizon) + number
