"""A client outlives most of the servers that it knows."""

import threading

import numpy as np
import pytest

import shoal
from cluster import PATIENCE, eventually
from test_copied_folders import back_up, go_back, is_whole


def errors_of_each_partition(graph, owners):
    """The kinds of error with which reads of the partitions end."""
    kinds = set()
    for partition in np.unique(owners):
        with pytest.raises(shoal.Error) as error:
            graph.features(np.flatnonzero(owners == partition)[:1])
        kinds.add(error.type)
    return kinds


def grown_and_stopped(servers, first, total, timeout):
    """Stopped servers, with backups of the first from before the others joined, and a client."""
    cluster, old = servers(total, founders=first), range(first)
    cluster.up(*old).load(100, 300, 4, "--partitions", total).kill(*old)
    back_up(cluster, old)
    cluster.up(*old).start(*range(first, total))

    def has_spread():
        holders = [it["replicas"] for it in cluster.status()["partitions"]]
        return any(sum(replica["server"] >= first for replica in it) >= 2 for it in holders)

    eventually(lambda: is_whole(cluster) and has_spread() and is_whole(cluster))
    owners = cluster.connect().owner(np.arange(100))
    graph = cluster.connect(timeout=timeout, cache_bytes=0)
    cluster.kill(*cluster.all)
    return cluster, graph, owners


@pytest.mark.parametrize(("first", "total"), [(1, 3), (3, 6)])
def test_a_client_learns_of_a_backup_that_runs_on_fewer_servers(servers, first, total):
    cluster, graph, owners = grown_and_stopped(servers, first, total, timeout=20)
    go_back(cluster, range(first))
    eventually(lambda: cluster.is_healthy() and cluster.connect().history != graph.history)
    assert errors_of_each_partition(graph, owners) == {shoal.OtherHistory}


def test_a_client_waits_if_another_cluster_has_taken_a_minority_of_the_addresses(servers):
    cluster, graph, owners = grown_and_stopped(servers, 1, 3, timeout=3)
    cluster.wipe(0)
    cluster.up(0).load(100, 300)
    assert errors_of_each_partition(graph, owners) == {shoal.Unavailable}


def test_a_read_waits_for_servers_whose_return_ends_a_restore_of_a_minority(servers):
    cluster, graph, _ = grown_and_stopped(servers, 1, 3, timeout=PATIENCE)
    go_back(cluster, [0])
    eventually(lambda: cluster.is_healthy() and cluster.connect().history != graph.history)
    threading.Timer(4, cluster.start, (1, 2)).start()
    assert len(graph.features(np.arange(100)).x) == 100
