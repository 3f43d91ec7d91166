"""`shoal restore` stops the old catalog, surveys every server, decides, and destroys nothing."""

import re
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest

import shoal
from cluster import eventually
from hazards import IoErrors, flip_bit
from restores import (
    assert_set_aside,
    await_plan,
    contents,
    holders,
    members,
    restore,
    write_nodes,
    written_nodes,
)

NAMES = ["default", "second"]
FIRST = 5000
NODES = range(FIRST, FIRST + 10)


def grow(cluster, *servers):
    """Starts these servers one by one, so that their ids are their numbers."""
    for server in servers:
        cluster.start(server)
        eventually(lambda n=server + 1: len(cluster.status()["servers"]) == n)
    eventually(cluster.is_healthy)


def back_up(cluster, server):
    cluster.kill(server)
    backup = shutil.copytree(cluster.data(server), cluster.folder / "backup")
    cluster.up(server)
    return backup


def test_the_longest_log_is_found_on_a_server_that_is_on_no_list(servers):
    cluster = servers(5, founders=3).up(0, 1, 2).load()
    backup = back_up(cluster, 0)
    grow(cluster, 3, 4)
    eventually(lambda: len(members(cluster)) == 5)
    write_nodes(cluster.connect(), NODES)
    cluster.kill(*cluster.all)
    cluster.wipe(0, 1, 2)
    shutil.copytree(backup, cluster.data(0))
    cluster.start(*cluster.all)
    await_plan(cluster)
    chosen = cluster.command("restore").stdout.splitlines()[0]
    assert cluster.addresses[3] in chosen or cluster.addresses[4] in chosen


def test_no_write_is_acknowledged_after_the_log_is_chosen(servers):
    """One server is down, so that a new Raft group is needed, and writers go on all the while."""
    cluster = servers(5).up().load()
    cluster.kill(0)
    epochs, done = {}, threading.Event()

    def keep_writing(graph, ids):
        for id in ids:
            with suppress(shoal.Error):
                epochs.update(write_nodes(graph, [id]))
            if done.wait(0.001):
                return

    with ThreadPoolExecutor() as pool:
        for n in range(4):
            pool.submit(keep_writing, cluster.connect(timeout=2), range(FIRST + n, 10**6, 4))
        try:
            eventually(lambda: len(epochs) > 20)
            said = cluster.must("restore", "--yes")
        finally:
            done.set()
    assert max(epochs.values()) <= int(re.search(r"epoch (\d+)", said)[1])
    assert set(epochs) <= written_nodes(cluster, FIRST)


@pytest.mark.parametrize("once", [True, False])
def test_a_restore_that_failed_does_not_happen_later(servers, once):
    cluster = servers(3)
    errors = IoErrors(cluster)
    history = cluster.up().load().connect().history
    cluster.kill(1, 2)
    errors.fail(0, "sync", str(cluster.data(0)), once=once)
    assert cluster.command("restore", "--yes").returncode != 0
    errors.clear()
    cluster.up(1, 2)
    cluster.kill(0)
    write_nodes(cluster.connect(), NODES)
    cluster.up(0)
    assert cluster.connect().history == history
    assert written_nodes(cluster, FIRST) == set(NODES)


def test_a_log_that_cannot_be_read_stops_the_restore(servers):
    cluster = servers(5)
    errors = IoErrors(cluster)
    cluster.up().load(1000, 1000, 4, "--partitions", 1)
    old, whole, _ = holders(cluster)[0]
    lost = set(cluster.all) - {old, whole}
    cluster.kill(old, min(lost - holders(cluster)[0]))
    write_nodes(cluster.connect(), NODES)
    cluster.kill(*cluster.all)
    cluster.wipe(*lost)
    errors.fail(whole, "open", "*/catalog/log")
    cluster.start(*cluster.all)
    eventually(lambda: errors.failed(whole))
    eventually(lambda: cluster.addresses[whole] in cluster.command("restore").stderr)
    refused = cluster.command("restore", "--yes")
    assert refused.returncode != 0
    assert "nothing was changed" in refused.stderr

    errors.clear()
    restore(cluster)
    assert written_nodes(cluster, FIRST) == set(NODES)


def test_a_log_that_is_damaged_is_named(servers):
    cluster = servers(3).up().load()
    cluster.kill(*cluster.all)
    cluster.wipe(2)
    log = cluster.data(1) / "catalog" / "log"
    log.write_bytes(bytes(log.stat().st_size))
    cluster.start(*cluster.all)
    assert f"may have had more: {cluster.addresses[1]}" in await_plan(cluster)


def test_a_log_is_used_although_its_servers_identity_is_damaged(servers):
    cluster = servers(3).up().load()
    cluster.kill(1)
    write_nodes(cluster.connect(), NODES)
    cluster.kill(0, 2)
    cluster.wipe(1, 2)
    flip_bit(cluster.data(0) / "identity")
    cluster.start(*cluster.all)
    restore(cluster)
    assert written_nodes(cluster, FIRST) == set(NODES)


def test_the_printed_epochs_are_those_at_which_the_history_begins(servers):
    """Writers that are connected to no history go on as soon as the cluster is back."""
    cluster = servers(3).up().load().load(100, 100, 4, "--graph", "second")
    cluster.kill(1)
    kept = {name: write_nodes(cluster.connect(graph=name), NODES[:3]) for name in NAMES}
    cluster.kill(0, 2)
    cluster.wipe(1, 2)
    cluster.start(*cluster.all)
    done = threading.Event()

    def keep_writing():
        while not done.wait(0.01):
            with suppress(shoal.Error):
                cluster.connect(timeout=1).write(src=[1], dst=[2])

    with ThreadPoolExecutor() as pool:
        pool.submit(keep_writing)
        try:
            printed = restore(cluster)
        finally:
            done.set()
    assert printed == {name: max(epochs.values()) for name, epochs in kept.items()}


def test_replicas_that_have_moved_since_the_log_ended_are_used(servers):
    cluster = servers(6, founders=3).up(0, 1, 2).load(1000, 5000, 4, "--partitions", 4)
    rows = cluster.connect().features(np.arange(1000)).x.copy()
    backup = back_up(cluster, 0)
    grow(cluster, 3, 4, 5)
    for server in range(3):
        cluster.must("server", "drain", server)
    eventually(lambda: all(held == {3, 4, 5} for held in holders(cluster)))
    cluster.kill(*cluster.all)
    cluster.wipe(0, 1, 2)
    shutil.copytree(backup / "catalog", cluster.data(0) / "catalog")
    shutil.copy(backup / "identity", cluster.data(0))
    for server in 3, 4, 5:
        shutil.rmtree(cluster.data(server) / "catalog")
    cluster.start(*cluster.all)
    restore(cluster)
    assert np.array_equal(cluster.connect(cache_bytes=0).features(np.arange(1000)).x, rows)


def test_a_replica_that_was_away_during_the_restore_is_kept_for_another(servers):
    cluster = servers(4, founders=3).up(0, 1, 2).load(1000, 5000, 4, "--partitions", 1)
    backup = back_up(cluster, 0)
    grow(cluster, 3)
    cluster.must("server", "drain", 0)
    eventually(lambda: holders(cluster) == [{1, 2, 3}])
    cluster.kill(*cluster.all)
    cluster.wipe(0, 1, 2)
    shutil.copytree(backup / "catalog", cluster.data(0) / "catalog")
    shutil.copy(backup / "identity", cluster.data(0))
    cluster.start(0, 1, 2)
    assert "No server that answers has a usable replica" in await_plan(cluster, 3)
    restore(cluster, 3)
    cluster.start(3)
    eventually(lambda: [it["state"] for it in cluster.status()["servers"]] == ["up"] * 4)
    restore(cluster)
    assert len(cluster.connect().features(np.arange(1000)).x) == 1000


def test_a_server_that_has_lost_its_catalog_follows_a_restore_that_it_missed(servers):
    cluster = servers(3).up().load()
    cluster.kill(2)
    shutil.rmtree(cluster.data(2) / "catalog")
    restore(cluster, 2)
    write_nodes(cluster.connect(), NODES)
    assert written_nodes(cluster.up(2), FIRST) == set(NODES)


def test_a_copy_of_the_catalog_is_preferred_to_none(servers):
    cluster = servers(3).up().load()
    cluster.kill(1)
    write_nodes(cluster.connect(), NODES)
    cluster.kill(0, 2)
    backup = shutil.copytree(cluster.data(0), cluster.folder / "backup")
    for server in cluster.all:
        shutil.rmtree(cluster.data(server) / "catalog")
    cluster.start(*cluster.all)
    eventually(lambda: "has a copy of the catalog" in cluster.command("restore").stderr)
    cluster.kill(0)
    cluster.wipe(0)
    shutil.copytree(backup, cluster.data(0))
    cluster.start(0)
    restore(cluster)
    assert written_nodes(cluster, FIRST) == set(NODES)


def test_a_graph_goes_on_from_before_a_write_whose_parts_are_lost(servers):
    cluster = servers(3)
    errors = IoErrors(cluster)
    cluster.up().load().load(100, 100, 4, "--graph", "second")
    graph, second = cluster.connect(), cluster.connect(graph="second")
    cluster.kill(1)
    kept = write_nodes(graph, NODES[:5])
    cluster.up(1)
    (folder,) = {
        path.parent for path in cluster.data(0).glob("graphs/*/parts") if any(path.iterdir())
    }
    errors.fail(0, "write", f"{folder}/parts/*")
    write_nodes(graph, NODES[5:])
    cluster.kill(1)
    later = write_nodes(second, NODES)
    cluster.kill(0, 2)
    cluster.wipe(1, 2)
    errors.clear()
    cluster.start(*cluster.all)
    printed = restore(cluster)
    assert written_nodes(cluster, FIRST) == set(kept)
    assert printed == {"default": max(kept.values()), "second": max(later.values())}
    assert written_nodes(cluster, FIRST, "second") == set(NODES)
    write_nodes(cluster.connect(), NODES[5:])
    assert written_nodes(cluster, FIRST) == set(NODES)


@pytest.mark.parametrize("idle_seconds", [0, 65])
def test_replicas_go_back_to_a_log_that_ends_seconds_before_their_checkpoints(
    servers, idle_seconds
):
    cluster = servers(3).up().load(100, 100, 4096, "--partitions", 1)
    graph = cluster.connect()
    cluster.kill(1)
    kept = write_nodes(graph, NODES)
    cluster.up(1)
    cluster.kill(0)
    manifests = [next(cluster.data(it).glob("graphs/*/replicas/*/*/manifest")) for it in (1, 2)]
    imported = manifests[0].read_bytes()
    graph.write(ids=np.arange(1100) + 2 * FIRST, x=np.ones((1100, 4096), "f4"))
    eventually(lambda: all(manifest.read_bytes() != imported for manifest in manifests))
    time.sleep(idle_seconds)
    cluster.kill(1, 2)
    shutil.rmtree(cluster.data(0) / "graphs")
    for server in 1, 2:
        shutil.rmtree(cluster.data(server) / "catalog")
    before = contents(cluster.data(1), "graphs/**/*")
    cluster.start(*cluster.all)
    printed = restore(cluster)
    assert written_nodes(cluster, FIRST) == set(NODES)
    assert printed == {"default": max(kept.values())}
    assert_set_aside(cluster, 1, before)


def test_a_wrong_choice_can_be_made_again(servers):
    """The server with the longest log is away at first, and follows the restore when it returns."""
    cluster = servers(3).up().load()
    cluster.kill(0)
    write_nodes(cluster.connect(), NODES)
    cluster.kill(1, 2)
    cluster.wipe(1)
    cluster.start(0, 1)
    restore(cluster, 2)
    cluster.up(2)
    assert written_nodes(cluster, FIRST) == set()

    cluster.kill(*cluster.all)
    for server in cluster.all:
        wrong = cluster.data(server).rename(cluster.folder / f"wrong-{server}")
        for kept in wrong.glob("lost-*"):
            kept.rename(cluster.data(server))
    cluster.start(*cluster.all)
    restore(cluster)
    assert written_nodes(cluster, FIRST) == set(NODES)


def test_a_server_deletes_only_the_graphs_that_were_dropped(servers):
    cluster = servers(3)
    own = cluster.data(0) / "graphs" / "backup" / "nodes.parquet"
    own.parent.mkdir(parents=True)
    own.write_text("the user's")

    def folders():
        return set(own.parent.parent.iterdir()) - {own.parent}

    cluster.up().load(100, 100, 4, "--graph", "dropped")
    (dropped,) = folders()
    cluster.kill(*cluster.all)
    for server in cluster.all:
        shutil.copytree(cluster.data(server) / "catalog", cluster.folder / f"catalog-{server}")
    cluster.up().load()
    (unknown,) = folders() - {dropped}

    cluster.kill(*cluster.all)
    for server in cluster.all:
        shutil.rmtree(cluster.data(server) / "catalog")
        shutil.copytree(cluster.folder / f"catalog-{server}", cluster.data(server) / "catalog")
    cluster.up()
    cluster.kill(0)
    eventually(lambda: cluster.command("drop", "dropped").returncode == 0)
    cluster.up(0)
    eventually(lambda: not dropped.exists())
    assert own.read_text() == "the user's"
    assert any(unknown.glob("replicas/*/*/manifest"))


# The file operations of a restore, in the order in which a server meets them.
OPERATIONS = [
    ("list", "*/graphs"),
    ("list", "*/parts"),
    ("open", "*/parts/*"),
    ("read", "*/parts/*"),
    ("open", "*/manifest"),
    ("read", "*/lineage"),
    ("open", "*/identity"),
    ("write", "*/next/catalog/*"),
    ("sync", "*/next/catalog"),
    ("rename", "*/identity*"),
    ("stat", "*/roster"),
    ("link", "*"),
    ("sync", "*/lost-*"),
    ("rename", "*/lost-*"),
    ("stat", "*/next/catalog"),
    ("rename", "*/catalog"),
]


@pytest.mark.parametrize("share", range(2))
def test_each_file_operation_of_a_restore_may_fail_on_every_server(servers, share):
    cluster = servers(3)
    errors = IoErrors(cluster)
    cluster.up().load(100, 100, 4, "--partitions", 1)
    written = set()

    def failures():
        return sum(len(errors.failed(server)) for server in cluster.all)

    for id, (call, pattern) in list(enumerate(OPERATIONS, FIRST))[share::2]:
        graph, before = cluster.connect(), failures()
        written |= set(write_nodes(graph, [id]))
        for server in cluster.all:
            errors.fail(server, call, pattern, once=True)
        # The plan that the command makes first may meet the error in place of the restore.
        done = cluster.command("restore", "--yes")
        eventually(cluster.is_healthy)
        errors.clear()
        assert failures() > before, f"no {call} of {pattern} was made"
        assert (cluster.connect().history != graph.history) == (done.returncode == 0), done
        assert written_nodes(cluster, FIRST) == written
