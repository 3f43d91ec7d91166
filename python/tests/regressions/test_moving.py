"""A cluster moves to other disks or other machines, as the documents say."""

import fcntl
import os
import struct

import pytest

from cluster import eventually, run
from restores import write_nodes, written_nodes

# This stops an ext4 file system at once, and all that was not synced is lost.
SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)


@pytest.mark.isolated
@pytest.mark.parametrize("part", [".", "graphs"])
def test_a_power_cut_just_after_a_move_loses_nothing(servers, part):
    cluster = servers(1).up().load(100, 300)
    cluster.kill(0)
    disk, image = cluster.data(0) / part, cluster.folder / "image"
    old = disk.rename(cluster.folder / "old")
    disk.mkdir()
    run("mkfs.ext4", "-q", "-N", 4096, "-J", "size=8", image, "1G")
    run("mount", "-o", "loop", image, disk)
    cluster.cleanup.callback(run, "umount", "--lazy", disk)
    run("cp", "-a", f"{old}/.", disk)
    written = write_nodes(cluster.up().connect(), [5000])

    folder = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(folder, SHUT_DOWN, WITHOUT_FLUSH)
    os.close(folder)
    cluster.kill(0)
    run("umount", disk)
    run("mount", "-o", "loop", image, disk)
    assert written_nodes(cluster.up(), 5000) == set(written)


def test_every_founder_can_be_replaced_with_the_list_unchanged(servers):
    cluster = servers(6, founders=3).up(0, 1, 2).load(100, 300)
    written = write_nodes(cluster.connect(), [5000])
    for old, new in enumerate([3, 4, 5]):
        cluster.kill(old)
        cluster.start(new)
        if new == 5:
            eventually(lambda: f"`shoal server add {cluster.addresses[5]}`" in cluster.log(5))
            cluster.must("server", "add", cluster.addresses[new])
        eventually(lambda new=new: "started server=" in cluster.log(new))
        cluster.must("server", "remove", old)
        eventually(cluster.is_healthy)
    assert written_nodes(cluster, 5000) == set(written)
