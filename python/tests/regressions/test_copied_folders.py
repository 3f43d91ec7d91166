"""Servers that go back to copies of their folders meet servers that have not gone back."""

import shutil
import time
from contextlib import suppress

import numpy as np
import pytest

import shoal
from cluster import PATIENCE, eventually
from hazards import small_disks
from restores import await_stop, keep


def write(graph, value):
    graph.write(ids=[7], x=np.full((1, 4), value, np.float32))
    return value, str(graph.history)


def addresses(cluster, servers):
    return ",".join(cluster.addresses[server] for server in servers)


def connect(cluster, servers):
    return shoal.connect(addresses(cluster, servers), timeout=PATIENCE)


def read(cluster, servers):
    """Node 7's value and the history, as these servers give them. It is None while they cannot."""
    with suppress(shoal.Unavailable, shoal.OtherHistory):
        graph = shoal.connect(addresses(cluster, servers), timeout=3, cache_bytes=0)
        return graph.features([7]).x[0, 0], str(graph.history)
    return None


def is_whole(cluster):
    """Whether the cluster is healthy, with all its servers and all the members that it can have."""
    status, count = cluster.status(), len(cluster.all)
    if not (status and status["healthy"]):
        return False
    return (len(status["servers"]), len(status["catalog"]["members"])) == (count, min(count, 5))


def back_up(cluster, servers):
    for server in servers:
        shutil.copytree(cluster.data(server), cluster.folder / f"backup-{server}")


def go_back(cluster, servers):
    cluster.wipe(*servers)
    for server in servers:
        shutil.copytree(cluster.folder / f"backup-{server}", cluster.data(server))
    cluster.start(*servers)


def grown_and_taken_back(servers, first, total):
    """The first servers run alone, on backups from before the others joined and took a write."""
    cluster, old, added = servers(total, founders=first), range(first), range(first, total)
    cluster.up(*old).load(100, 300).kill(*old)
    back_up(cluster, old)
    cluster.up(*old).start(*added)
    eventually(lambda: is_whole(cluster))
    eventually(lambda: all(len(it["replicas"]) == 3 for it in cluster.status()["partitions"]))
    graph = cluster.connect()
    # With two old servers or fewer, an added one must then store the write.
    cluster.kill(0)
    written, snapshot = write(graph, 1), graph.snapshot()
    # The pin needs all the members that are left, so each of the added ones then has the write.
    cluster.kill(*range(total // 2))
    snapshot.pin("written")
    cluster.kill(*cluster.all)
    go_back(cluster, old)
    assert eventually(lambda: read(cluster, old))[1] != written[1]
    return cluster, old, added, written


@pytest.mark.parametrize(("first", "total"), [(1, 3), (2, 5)])
def test_old_folders_of_a_minority_give_way_to_the_majority(servers, first, total):
    cluster, old, added, written = grown_and_taken_back(servers, first, total)
    cluster.start(*added)
    eventually(lambda: read(cluster, old) == written)
    eventually(lambda: is_whole(cluster))


def test_a_majority_keeps_its_log_though_the_old_folders_have_taken_a_write(servers):
    cluster, old, added, written = grown_and_taken_back(servers, 2, 5)
    write(connect(cluster, old), 2)
    cluster.start(*added)
    await_stop(cluster, *cluster.all)
    keep(cluster, added[0])
    assert eventually(lambda: read(cluster, cluster.all))[0] == written[0]


def test_old_folders_of_a_majority_leave_the_choice_to_a_restore(servers):
    cluster, _, added, _ = grown_and_taken_back(servers, 3, 5)
    cluster.start(*added)
    await_stop(cluster, *cluster.all)
    chosen = [f"log that is left, on {cluster.addresses[server]}." for server in added]
    eventually(lambda: any(map(cluster.command("restore").stdout.count, chosen)))


def test_servers_that_were_added_after_a_backup_join_its_new_history_if_that_is_kept(servers):
    cluster, old, added, _ = grown_and_taken_back(servers, 3, 5)
    since = write(connect(cluster, old), 2)
    cluster.start(*added)
    await_stop(cluster, *cluster.all)
    keep(cluster, 0)
    eventually(lambda: is_whole(cluster))
    assert eventually(lambda: read(cluster, added))[0] == since[0]
    assert all("goes on from another catalog" in cluster.log(server) for server in added)


@pytest.mark.parametrize("is_running", [False, True])
def test_a_server_without_a_seat_is_left_behind_in_a_restored_history(servers, is_running):
    cluster, members = servers(6, founders=5), range(5)
    cluster.up(*members).start(5)
    eventually(lambda: is_whole(cluster))
    cluster.load(100, 300).kill(*members)
    back_up(cluster, members)
    graph = cluster.up(*members).connect()
    lost = [write(graph, 1) for _ in range(5)][-1]
    cluster.must("restore", "--yes")
    eventually(lambda: read(cluster, [5]) not in (None, lost) and is_whole(cluster))

    cluster.kill(*(members if is_running else cluster.all))
    go_back(cluster, members)
    if is_running:
        eventually(lambda: "later writes, than they have" in "".join(map(cluster.log, members)))
    else:
        write(connect(cluster, members), 2)
        cluster.start(5)
        await_stop(cluster, *cluster.all)
    keep(cluster, 0)
    written = write(connect(cluster, members), 3)
    eventually(lambda: read(cluster, [5]) == written)
    eventually(lambda: is_whole(cluster))


def test_a_backup_that_is_tried_on_retired_founders_leaves_the_cluster_alone(servers):
    cluster, old, new = servers(4, founders=1), [0], [1, 2, 3]
    cluster.up(*old).load(100, 300).kill(*old)
    back_up(cluster, old)
    cluster.up(*old).start(*new)
    eventually(lambda: cluster.is_healthy() and len(cluster.status()["servers"]) == 4)
    cluster.must("server", "remove", cluster.addresses[0])
    cluster.processes[0].wait(PATIENCE)
    live = eventually(lambda: read(cluster, new))
    go_back(cluster, old)
    trial = write(connect(cluster, old), 2)

    cluster.kill(*new)
    cluster.start(*new)
    assert eventually(lambda: read(cluster, new)) == live
    time.sleep(5)
    assert (read(cluster, new), read(cluster, old)) == (live, trial)


def move(cluster):
    """Puts a copy in the place of each stopped server's files."""
    back_up(cluster, cluster.all)
    for server in cluster.all:
        for entry in cluster.data(server).iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
        shutil.copytree(
            cluster.folder / f"backup-{server}", cluster.data(server), dirs_exist_ok=True
        )


@pytest.mark.parametrize("behind", range(3))
def test_a_moved_cluster_begins_no_history_while_members_hang(servers, behind):
    cluster = servers(3).up().load(100, 300)
    ahead = [server for server in cluster.all if server != behind]
    cluster.kill(behind)
    write(cluster.connect(), 1)
    cluster.kill(*ahead)
    move(cluster)
    cluster.start(*cluster.all)
    # The members find that all run on copies, and the restore begins a second later.
    time.sleep(0.9)
    cluster.pause(*ahead)
    time.sleep(9)
    cluster.resume(*ahead)
    assert eventually(lambda: read(cluster, cluster.all))[0] == 1
    eventually(lambda: is_whole(cluster))


@pytest.mark.isolated
def test_one_full_disk_does_not_keep_a_moved_cluster_down(servers):
    cluster, full = servers(3), 0
    small_disks(cluster, 200)
    # The restore is written on a server with the longest log, which this one then does not have.
    cluster.up().load(100, 300).kill(full)
    write(cluster.connect(), 1)
    cluster.kill(*cluster.all)
    move(cluster)
    (cluster.data(full) / "ballast").unlink(missing_ok=True)
    filler = cluster.data(full) / "filler"
    filler.write_bytes(bytes(shutil.disk_usage(cluster.data(full)).free))
    cluster.start(*cluster.all)
    assert eventually(lambda: read(cluster, cluster.all))[0] == 1
    write(cluster.connect(), 2)
    filler.unlink()
    eventually(lambda: is_whole(cluster))
