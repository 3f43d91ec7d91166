"""A cluster is founded once, whatever becomes of its founders' folders."""

import selectors
import shutil
import socket
import time

import numpy as np
import pytest

import shoal
from cluster import eventually
from hazards import IoErrors, flip_bit
from restores import contents, restore
from servers import command

NODE = 5000


def grown(servers, founders, count, *options):
    """A cluster with a graph and one write, most of whose servers joined after the founding."""
    cluster = servers(count, *options, founders=founders)
    cluster.up(*range(founders))
    for server in range(founders, count):
        cluster.start(server)
        eventually(lambda count=server + 1: count_up(cluster) == count)
    eventually(lambda: len(members(cluster)) == min(count, 5))
    cluster.load().connect().write(ids=[NODE], x=np.ones((1, 4), "f4"))
    return cluster


def count_up(cluster):
    return sum(it["state"] == "up" for it in (cluster.status() or {"servers": []})["servers"])


def members(cluster):
    status = cluster.status()
    return status["catalog"]["members"] if status and status["catalog"]["majority"] else []


def has_the_write(address):
    try:
        return shoal.connect(address, timeout=3).features([NODE]).x.all()
    except shoal.Error:
        return False


def assert_whole(cluster, *running):
    """Each of these servers leads a client to the one graph."""
    for server in running or cluster.all:
        eventually(lambda at=cluster.addresses[server]: has_the_write(at))
    assert all(map(cluster.is_running, running or cluster.all))


def replace_the_founder(cluster):
    cluster.kill(0)
    cluster.wipe(0)
    cluster.must("server", "replace", 0)
    eventually(lambda: 0 not in (members(cluster) or [0]))


def test_a_lone_founder_that_was_replaced_returns_to_its_cluster(servers):
    cluster = grown(servers, 1, 6)
    replace_the_founder(cluster)
    cluster.start(0)
    assert_whole(cluster)
    eventually(cluster.is_healthy)


def test_a_lone_founder_with_a_second_address_starts_no_raft_group(servers):
    cluster = grown(servers, 1, 6)
    replace_the_founder(cluster)
    before = len(cluster.log(0))
    cluster.start(0, cluster=",".join(cluster.addresses[:2]))
    assert_whole(cluster)
    # A lone founder founds its group after a second and a half.
    time.sleep(4)
    assert "Leader" not in cluster.log(0)[before:]


def test_a_founder_that_started_alone_gives_up_its_empty_cluster(servers):
    cluster = grown(servers, 1, 4)
    cluster.kill(*cluster.all)
    cluster.wipe(0)
    cluster.up(0)
    cluster.start(1, 2, 3)
    assert_whole(cluster)
    eventually(cluster.is_healthy)


def test_a_second_cluster_that_has_a_graph_keeps_it_and_so_does_the_first(servers):
    cluster = grown(servers, 1, 4)
    cluster.kill(*cluster.all)
    cluster.wipe(0)
    cluster.up(0).load(nodes=10)
    cluster.start(1, 2, 3)
    assert_whole(cluster, 1, 2, 3)
    eventually(lambda: "in use too" in cluster.log(0))
    assert shoal.connect(cluster.addresses[0]).num_nodes == 10


def test_founders_that_all_lost_their_disks_wait_for_a_restore(servers):
    cluster = grown(servers, 3, 5)
    cluster.kill(*cluster.all)
    cluster.wipe(0, 1, 2)
    cluster.up(0, 1, 2)
    cluster.start(3, 4)
    eventually(lambda: all("waits for a leader to seat" in cluster.log(it) for it in (0, 1, 2)))
    assert all(map(cluster.is_running, cluster.all))
    assert not cluster.is_healthy()

    plan = command("restore", "--cluster", cluster.founders)
    assert any(survivor in plan.stdout for survivor in cluster.addresses[3:]), plan


def test_a_founder_that_was_down_follows_the_others_out_of_their_empty_cluster(servers):
    cluster = grown(servers, 3, 5)
    cluster.kill(*cluster.all)
    cluster.wipe(0, 1, 2)
    cluster.up(0, 1, 2)
    cluster.kill(2)
    cluster.start(3, 4)
    eventually(lambda: all("waits for a leader to seat" in cluster.log(it) for it in (0, 1)))
    restore(cluster, 2)
    eventually(lambda: count_up(cluster) == 4)
    cluster.up(2)
    assert any(cluster.data(2).glob("lost-*"))


def test_the_refused_start_of_a_removed_server_changes_nothing(servers):
    cluster = servers(4).up().load()
    cluster.must("server", "remove", 3)
    eventually(lambda: not cluster.is_running(3))
    # A server that has run only briefly may not have made its ballast yet.
    (cluster.data(3) / "ballast").unlink(missing_ok=True)
    before = contents(cluster.data(3)), set(cluster.data(3).rglob("*"))
    cluster.start(3)
    eventually(lambda: not cluster.is_running(3))
    assert "shoal server add" in cluster.log(3)
    assert (contents(cluster.data(3)), set(cluster.data(3).rglob("*"))) == before

    cluster.must("server", "add", cluster.addresses[3])
    cluster.start(3)
    eventually(lambda: count_up(cluster) == 4)


def test_a_founder_that_is_claimed_before_the_others_stays_in_its_old_cluster(servers):
    cluster = servers(4, founders=2)
    old, new = cluster.founders, ",".join(cluster.addresses[1:])
    cluster.up(0, 1)
    eventually((cluster.data(0) / "roster").exists)
    cluster.kill(0, 1)
    cluster.wipe(1)
    cluster.start(1, 2, 3, cluster=new)
    eventually(lambda: command("status", "--cluster", new).returncode == 0)
    # Server 0 has only server 1 on its roster, so the other two go on in the new cluster.
    cluster.start(0, cluster=old)
    eventually(lambda: cluster.log(1).count("started server=") == 3)
    # Each cluster's leader claims it once a second.
    time.sleep(3)
    assert cluster.is_running(1)
    assert len(list(cluster.data(1).glob("lost-*"))) == 1


def test_founders_that_lost_only_the_catalog_start_no_raft_group(servers):
    cluster = servers(3).up().load()
    cluster.kill(*cluster.all)
    for server in cluster.all:
        shutil.rmtree(cluster.data(server) / "catalog")
    cluster.start(*cluster.all)
    eventually(lambda: all("waiting: this server lost" in cluster.log(it) for it in cluster.all))
    assert not any((cluster.data(it) / "catalog/log").exists() for it in cluster.all)


def test_a_cluster_outlives_its_founders(servers):
    cluster = grown(servers, 1, 5, "--cluster-name", "production")
    cluster.must("server", "remove", 0)
    eventually(lambda: not cluster.is_running(0) and cluster.is_healthy())
    cluster.kill(4)
    cluster.wipe(4)
    cluster.start(4)
    assert_whole(cluster, 1, 2, 3, 4)

    cluster.wipe(0)
    own_options, cluster.options = cluster.options, ["--cluster-name", "staging"]
    cluster.start(0)
    eventually(lambda: command("status", "--cluster", cluster.founders).returncode == 0)
    cluster.kill(1)
    cluster.options = own_options
    cluster.start(1)
    assert_whole(cluster, 1, 2, 3, 4)


@pytest.mark.parametrize("name", ["roster", "version"])
def test_a_start_waits_for_a_file_that_it_cannot_read(servers, name):
    cluster = servers(1)
    errors = IoErrors(cluster)
    cluster.up()
    eventually((cluster.data(0) / name).exists)
    cluster.kill(0)
    errors.fail(0, "open", f"*/{name}")
    cluster.start(0)
    eventually(lambda: "waiting for the disk" in cluster.log(0))
    errors.clear()
    eventually(cluster.is_healthy)


def test_a_member_with_a_damaged_identity_hears_one_with_a_damaged_log(servers):
    cluster = grown(servers, 3, 3)
    cluster.kill(*cluster.all)
    flip_bit(cluster.data(1) / "identity")
    (cluster.data(2) / "catalog/log").write_bytes(b"ruined")
    cluster.start(*cluster.all)
    assert_whole(cluster)
    eventually(cluster.is_healthy)


def test_another_name_for_a_server_does_not_become_a_second_server(servers):
    cluster = servers(4).up().load()
    alias = f"localhost:{cluster.ports[3]}"
    assert "under another address" in cluster.command("server", "add", alias).stderr

    # While the server is down, nothing shows that the name is an alias.
    cluster.kill(3)
    cluster.must("server", "add", alias)
    cluster.start(3)
    eventually(lambda: count_up(cluster) >= 4)
    # The leader probes every server once a second.
    time.sleep(5)
    status = cluster.status()
    assert 4 not in status["catalog"]["members"]
    assert all(it["server"] != 4 for part in status["partitions"] for it in part["replicas"])


def count_calls(listeners, seconds):
    """Hangs up on every call to these sockets for a while, and counts them."""
    calls, end = 0, time.monotonic() + seconds
    with selectors.DefaultSelector() as selector:
        for listener in listeners:
            selector.register(listener, selectors.EVENT_READ)
        while time.monotonic() < end:
            for key, _ in selector.select(0.1):
                key.fileobj.accept()[0].close()
                calls += 1
    return calls


def test_servers_without_a_majority_do_not_greet_everyone_each_second(servers):
    cluster = servers(5)
    others = [
        cluster.cleanup.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(150)
    ]
    listed = [cluster.address, *(f"127.0.0.1:{it.getsockname()[1]}" for it in others)]
    cluster.start(*cluster.all, cluster=",".join(listed))
    eventually(lambda: count_calls(others, 0.2) and all_have_started(cluster))
    cluster.pause(0, 1, 2)
    # A server notices within three seconds that the majority is gone.
    count_calls(others, 4)
    assert 0 < count_calls(others, 5) < 2 * len(others)


def all_have_started(cluster):
    return all("started server=" in cluster.log(server) for server in cluster.all)
