"""A key that is sent again needs no partition that its write did not touch."""

import itertools

import numpy as np
import pytest

import shoal
from cluster import eventually
from feeds import declare, load


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_a_write_is_acknowledged_again_while_another_partition_is_down(servers):
    cluster, ids = servers(7, "--no-readers").up(), np.arange(20)
    nodes, edges = {"id": ids, "t": 0 * ids + 5, "x": 0.0 * ids}, {"src": [1], "dst": [2], "t": [9]}
    graph = load(cluster, nodes, edges, name="default", partitions=7, partitioner="hash")
    declare(graph)
    eventually(cluster.is_healthy)
    status, attempts = eventually(cluster.status), itertools.count()
    holders = [{it["server"] for it in partition["replicas"]} for partition in status["partitions"]]
    cluster.kill(*min(holders, key=lambda it: len(it & set(status["catalog"]["members"]))))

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
