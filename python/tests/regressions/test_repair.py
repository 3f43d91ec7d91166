"""Repairs come to an end, and `shoal status` says `healthy` only when it is safe to rely on."""

import pickle
import time

import pytest

import shoal
from cluster import PATIENCE, eventually
from hazards import IoErrors, Links

GRAPH = ["--generate", "payments", "--nodes", 1000, "--edges", 5000, "--dim", 4]


@pytest.mark.parametrize("failing", ["*", "graphs/*", "graphs/*/*", "catalog/*"])
def test_a_dead_server_is_replaced_although_a_spare_cannot_write(servers, failing):
    cluster = servers(7, "--replace-after", "3s")
    errors = IoErrors(cluster)
    cluster.up().load(1000, 5000, 4, "--partitions", 14)
    errors.fail(5, "sync", cluster.data(5) / failing)
    cluster.kill(0)

    def is_replaced():
        status = cluster.status()
        members = status["catalog"]["members"]
        return len(members) == 5 and 0 not in members and status["servers"][0]["replicas"] == 0

    eventually(is_replaced)
    eventually(lambda: errors.failed(5))


def test_an_idle_cluster_shows_a_disk_that_fails_only_under_the_graphs(servers):
    cluster = servers(1)
    errors = IoErrors(cluster)
    cluster.up().load()
    errors.fail(0, "sync", cluster.data(0) / "graphs/*")
    eventually(lambda: "cannot write to its disk" in " ".join(cluster.status()["problems"]))
    errors.clear()
    eventually(cluster.is_healthy)


def test_four_servers_survive_the_zone_that_has_two(servers):
    cluster = servers(4)
    for server, wrapper in enumerate(cluster.wrappers):
        wrapper += ["env", f"SHOAL_ZONE=z{server % 3}"]
    cluster.up().load()
    eventually(lambda: not any("zones" in problem for problem in cluster.status()["problems"]))
    cluster.kill(0, 3)
    graph = cluster.connect()
    assert graph.write(src=[1], dst=[2]).epoch == 2


def test_a_server_is_removed_in_the_middle_of_an_import_which_then_ends(servers):
    cluster = servers(5).up()
    options = [*GRAPH, "--partitions", 5, "--scratch", cluster.folder, "--share"]
    cluster.must("import", *options, "1/2")
    cluster.kill(1)
    cluster.must("server", "remove", 1, timeout=60)
    cluster.must("import", *options, "2/2")
    eventually(cluster.is_healthy)
    assert cluster.status()["nodes"] == 1000


def test_a_growing_cluster_is_healthy_only_with_three_replicas(servers):
    cluster = servers(3, founders=1).up(0).load(1000, 5000, 4, "--partitions", 16)
    cluster.start(1, 2)

    def is_healthy_with_three():
        status = cluster.status()
        if not (status["healthy"] and len(status["catalog"]["members"]) == 3):
            return False
        return [len(partition["replicas"]) for partition in status["partitions"]]

    assert eventually(is_healthy_with_three) == [3] * 16


@pytest.mark.isolated
def test_a_server_whose_reads_are_stale_is_not_healthy(servers):
    """Server 6 is cut off from the catalog, but not from server 5, which makes the status."""
    cluster = servers(7)
    links = Links(cluster)
    cluster.up().load()
    links.cut([6], range(5))
    time.sleep(6)
    cluster.address = cluster.addresses[5]

    def status_with_all():
        status = cluster.status()
        is_whole = status["catalog"]["majority"] and status["servers"][6]["state"] == "up"
        return is_whole and status

    status = eventually(status_with_all)
    assert status["servers"][6]["lag"] > 5
    assert not status["healthy"]
    assert any("behind" in problem for problem in status["problems"])
    links.heal()
    eventually(cluster.is_healthy)


def has_grown(cluster):
    """Whether a cluster that began with one server has put its two new ones to use."""
    status = cluster.status()
    counts = [len(status["catalog"]["members"]), len(status["partitions"][0]["replicas"])]
    return status["healthy"] and counts == [3, 3]


@pytest.mark.parametrize("was_idle", [False, True])
def test_a_client_that_only_writes_learns_of_new_servers(servers, was_idle):
    cluster = servers(3, founders=1).up(0).load()
    writer = shoal.connect(cluster.address if was_idle else cluster.addresses[0], timeout=PATIENCE)
    cluster.start(1, 2)

    def write_and_look():
        if not was_idle:
            writer.write(src=[0], dst=[1])
        return has_grown(cluster)

    eventually(write_and_look)
    time.sleep(1)
    eventually(write_and_look)
    cluster.kill(0)
    writer.write(src=[0], dst=[1])


def test_string_ids_and_copies_of_a_client_learn_of_new_servers(servers):
    cluster = servers(3, founders=1).up(0)
    shoal.import_graph(cluster.addresses[0], edges={"src": ["a"], "dst": ["b"]})
    graph = shoal.connect(cluster.addresses[0], timeout=PATIENCE)
    ids = graph.ids_of(["a"])
    cluster.start(1, 2)
    eventually(lambda: has_grown(cluster))
    graph.degree(ids)
    cluster.kill(0)
    assert graph.names(ids) == pickle.loads(pickle.dumps(graph)).names(ids) == ["a"]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_client_that_was_idle_falls_back_on_its_other_addresses(servers, fault):
    cluster = servers(3, founders=1).up(0)
    shoal.import_graph(cluster.addresses[0], edges={"src": ["a"], "dst": ["b"]})
    graphs = [cluster.connect() for _ in range(3)]
    ids = graphs[0].ids_of(["a"])
    cluster.start(1, 2)
    eventually(lambda: has_grown(cluster))
    getattr(cluster, fault)(0)
    assert graphs[0].degree(["a"]) == graphs[1].degree(ids) == 1
    graphs[2].write(src=["a"], dst=["b"])
