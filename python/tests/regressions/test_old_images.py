"""Images of disks from before the cluster grew meet the servers that were added since."""

import shutil

import pytest

from cluster import eventually
from test_content import put_back_image
from test_copied_folders import is_whole, read, write


def grown_and_put_back(servers, first, total, restarts=0):
    """The first servers run alone, on images from before the others joined and took a write."""
    cluster, old, added = servers(total, founders=first), range(first), range(first, total)
    cluster.up(*old).load(100, 300).kill(*old)
    for server in old:
        shutil.copytree(cluster.data(server), cluster.folder / f"image-{server}")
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
    for server in old:
        put_back_image(cluster.folder / f"image-{server}", cluster.data(server))
    for _ in range(restarts):
        cluster.up(*old).kill(*old)
    cluster.start(*old)
    value, history = eventually(lambda: read(cluster, old))
    assert value != written[0]
    assert history == written[1], "the servers noticed, so this was no image"
    return cluster, old, added, written


# With restarts, the images reach a later Raft term than the other servers have.
@pytest.mark.parametrize(("first", "total", "restarts"), [(1, 3, 0), (1, 3, 5), (2, 5, 0)])
def test_old_images_of_a_minority_give_way_to_the_majority(servers, first, total, restarts):
    cluster, old, added, written = grown_and_put_back(servers, first, total, restarts)
    cluster.start(*added)
    eventually(lambda: read(cluster, old) == written)
    eventually(lambda: is_whole(cluster))
    assert not any(list(cluster.data(server).glob("lost-*")) for server in added)


def test_servers_that_were_added_later_follow_old_images_of_a_majority(servers):
    cluster, old, added, _ = grown_and_put_back(servers, 3, 5, restarts=5)
    kept = eventually(lambda: read(cluster, old))
    cluster.start(*added)
    eventually(lambda: read(cluster, added) == kept)
