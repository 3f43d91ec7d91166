"""A backup is copied back over data folders that have not been emptied."""

import numpy as np
import pytest

from cluster import eventually, run


def write(cluster, value):
    return cluster.connect().write(ids=[1], x=np.full((1, 4), value, np.float32))


def back_up(cluster):
    for server in cluster.all:
        run("cp", "-a", cluster.data(server), cluster.folder / f"backup-{server}")


def copy_back(cluster):
    for server in cluster.all:
        run("cp", "-a", f"{cluster.folder}/backup-{server}/.", cluster.data(server))


def test_the_log_of_a_server_that_got_its_seat_after_the_backup_is_not_taken_for_it(servers):
    cluster = servers(6).up().load()
    write(cluster, 1)
    cluster.stop(*cluster.all)
    back_up(cluster)
    # The backups of earlier releases do not say which of them have no log.
    for note in cluster.folder.glob("backup-*/catalog/mark-*/no-log"):
        note.rmdir()
    write(cluster.up(), 2)
    cluster.must("server", "remove", 0)
    cluster.stop(*cluster.all)
    copy_back(cluster)
    cluster.start(*cluster.all)
    eventually(lambda: any("empty each folder" in cluster.log(it) for it in cluster.all))
    assert not cluster.is_healthy()

    cluster.stop(*cluster.all)
    cluster.wipe(*cluster.all)
    copy_back(cluster)
    assert cluster.up().connect().features([1]).x[0, 0] == 1


def test_a_backup_is_restored_although_every_seat_has_changed_hands_since(servers):
    cluster = servers(8).up().load()
    write(cluster, 1)
    members = cluster.status()["catalog"]["members"]
    cluster.stop(*cluster.all)
    back_up(cluster)
    write(cluster.up(), 2)
    for member in members:
        cluster.must("server", "remove", member)
    cluster.stop(*cluster.all)
    copy_back(cluster)
    assert cluster.up().connect().features([1]).x[0, 0] == 1


@pytest.mark.isolated
def test_a_backup_of_a_running_server_is_recognized_on_a_disk_without_times_of_access(servers):
    cluster = servers(1)
    run("mount", "-t", "tmpfs", "-o", "noatime", "none", cluster.folder)
    cluster.cleanup.callback(run, "umount", "--lazy", cluster.folder)
    cluster.up().load().pause(0)
    back_up(cluster)
    cluster.resume(0)
    lost = write(cluster, 1)
    cluster.stop(0)
    run("find", cluster.data(0), "-type", "f", "-delete")
    copy_back(cluster)
    assert write(cluster.up(), 2).history != lost.history
