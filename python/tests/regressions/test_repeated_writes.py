"""A key that is sent again needs only the catalog."""

import itertools
from dataclasses import replace

import numpy as np
import pytest

import shoal
from cluster import eventually
from feeds import declare, load


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_a_write_is_acknowledged_again_while_a_partition_is_down(servers):
    cluster, ids = servers(7, "--no-readers").up(), np.arange(20)
    nodes, edges = {"id": ids, "t": 0 * ids + 5, "x": 0.0 * ids}, {"src": [1], "dst": [2], "t": [9]}
    graph = load(cluster, nodes, edges, name="default", partitions=7, partitioner="hash")
    declare(graph)
    eventually(cluster.is_healthy)
    status, attempts = eventually(cluster.status), itertools.count()
    holders = [{it["server"] for it in partition["replicas"]} for partition in status["partitions"]]
    to_all = {"ids": ids, "x": np.ones((len(ids), 1), np.float32), "row_time": 4, "key": "all"}
    before = graph.write(**to_all)
    assert before.superseded == len(ids)
    down = min(holders, key=lambda it: len(it & set(status["catalog"]["members"])))
    cluster.kill(*down)

    def sent_twice():
        """Some of the nodes need the servers that are down."""
        attempt = next(attempts)
        write = {"ids": [attempt % len(ids)], "x": [[7.0]], "row_time": 4, "key": str(attempt)}
        try:
            return [graph.write(**write, timeout=4) for _ in range(2)]
        except (shoal.Unavailable, shoal.WriteInDoubt):
            return None

    first, second = eventually(sent_twice)
    assert (second, second.superseded) == (first, 1)
    assert graph.write(**to_all) == replace(before, superseded=None)
    cluster.up(*down)
    eventually(lambda: graph.write(**to_all) == before)
