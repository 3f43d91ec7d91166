"""The hazards do harm a server. A test whose fault did not land would pass for no reason."""

import shutil

import pytest

import shoal
from cluster import eventually
from hazards import IoErrors, Links, limit_memory, small_disks


def test_a_failed_sync_is_met_and_recorded(servers):
    cluster = servers(3)
    errors = IoErrors(cluster)
    graph = cluster.up().load().connect()
    errors.fail(0, "sync", f"{cluster.data(0)}/*", once=True)
    graph.write(src=[1], dst=[2])
    assert len(eventually(lambda: errors.failed(0))) == 1


@pytest.mark.isolated
def test_no_write_commits_while_all_links_are_cut(servers):
    cluster = servers(3)
    links = Links(cluster)
    small_disks(cluster, 400)
    limit_memory(cluster, 1000)
    cluster.up().load()
    assert shutil.disk_usage(cluster.data(0)).total == 400 << 20

    graph = cluster.connect(timeout=3)
    links.cut(cluster.all, cluster.all)
    with pytest.raises((shoal.Unavailable, shoal.WriteInDoubt)):
        graph.write(src=[1], dst=[2])
    links.heal()
    eventually(cluster.is_healthy)
