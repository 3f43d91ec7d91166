"""Images of disks from before the cluster grew meet the servers that were added since."""

import json
import shutil
import time

import pytest

import shoal
from cluster import eventually
from hazards import Links
from restores import await_stop, keep, restore
from servers import command
from test_content import put_back_image
from test_copied_folders import addresses, connect, is_whole, read, write


def grown_and_put_back(servers, first, total, restarts=0, new=0):
    """The first servers run alone, on images from before the others joined and took a write.

    The cluster has room for `new` more servers, which have never run.
    """
    cluster, old, added = servers(total + new, founders=first), range(first), range(first, total)
    cluster.all = range(total)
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
    cluster.all = range(total + new)
    return cluster, old, added, written


# With restarts, the images reach a later Raft term than the other servers have.
@pytest.mark.parametrize(("first", "total", "restarts"), [(1, 3, 0), (1, 3, 5), (2, 5, 0)])
def test_old_images_of_a_minority_give_way_to_the_majority(servers, first, total, restarts):
    cluster, old, added, written = grown_and_put_back(servers, first, total, restarts)
    cluster.start(*added)
    eventually(lambda: read(cluster, old) == written)
    eventually(lambda: is_whole(cluster))
    assert not any(list(cluster.data(server).glob("lost-*")) for server in added)


def test_an_image_waits_for_the_servers_on_its_list_that_it_does_not_know(servers):
    cluster, old, added, written = grown_and_put_back(servers, 1, 3)
    cluster.kill(*old)
    cluster.start(*old, cluster=cluster.address)
    eventually(lambda: "in case that is an old image" in cluster.log(0) or read(cluster, old))
    early = read(cluster, old)
    cluster.start(*added)
    assert not early
    eventually(lambda: read(cluster, old) == written)


def test_old_images_of_a_majority_stop_for_servers_with_a_later_write(servers):
    cluster, old, added, _ = grown_and_put_back(servers, 3, 5, restarts=5)
    value, history = eventually(lambda: read(cluster, old))
    cluster.start(*added)
    await_stop(cluster, *cluster.all)
    assert not has_set_files_aside(cluster, cluster.all)
    (problem,) = cluster.status()["problems"]
    assert "two histories" in problem
    keep(cluster, 0)
    kept = eventually(lambda: read(cluster, added))
    assert kept[0] == value
    assert kept[1] != history


@pytest.mark.parametrize("total", [5, 6])
def test_one_server_that_has_not_gone_back_keeps_its_write(servers, total):
    """The fifth server has a seat in the catalog, and the sixth has none."""
    cluster, last = servers(total).up().load(100, 300), total - 1
    cluster.kill(*cluster.all)
    for server in range(last):
        shutil.copytree(cluster.data(server), cluster.folder / f"image-{server}")
    write(cluster.up().connect(), 1)
    time.sleep(2)
    cluster.kill(*cluster.all)
    for server in range(last):
        put_back_image(cluster.folder / f"image-{server}", cluster.data(server))
    cluster.start(*range(last))
    eventually(lambda: read(cluster, [0]))
    cluster.start(last)
    await_stop(cluster, *cluster.all)
    assert not has_set_files_aside(cluster, cluster.all)
    restore(cluster)
    eventually(lambda: is_whole(cluster))


@pytest.mark.parametrize("chosen", [0, 1])
def test_two_sides_with_writes_both_stop_until_one_is_chosen(servers, tmp_path, chosen):
    cluster, old, added, written = grown_and_put_back(servers, 1, 3)
    values = [write(connect(cluster, old), 2)[0], written[0]]
    cluster.start(*added)
    await_stop(cluster, *cluster.all)
    export = ["export", "--out", tmp_path / "out", "--patience", "2s"]
    assert "Wrote 100 nodes" in command(*export, "--cluster", cluster.addresses[0]).stdout

    # Neither a restart nor the absence of the other side ends the stop.
    cluster.kill(*cluster.all)
    cluster.start(0)
    await_stop(cluster, 0)
    cluster.start(*added)
    await_stop(cluster, *added)
    assert "--keep ADDRESS" in cluster.command("restore", "--yes").stderr
    assert not has_set_files_aside(cluster, cluster.all)

    keep(cluster, chosen)
    eventually(lambda: is_whole(cluster))
    for server in cluster.all:
        value, history = eventually(lambda server=server: read(cluster, [server]))
        assert value == values[chosen]
        assert history != written[1]


def test_servers_without_a_write_give_way_to_an_image_that_has_taken_one(servers):
    cluster = servers(3, founders=1)
    cluster.up(0).load(100, 300).kill(0)
    shutil.copytree(cluster.data(0), cluster.folder / "image")
    cluster.up(0).start(1, 2)
    eventually(lambda: is_whole(cluster))
    cluster.kill(*cluster.all)
    put_back_image(cluster.folder / "image", cluster.data(0))
    cluster.start(0)
    written = write(connect(cluster, [0]), 2)
    cluster.start(1, 2)
    eventually(lambda: is_whole(cluster))
    assert eventually(lambda: read(cluster, [1, 2])) == written


def seat_newcomers(cluster, old, newcomers):
    """Servers with empty folders join the images, which give them seats in a later Raft term."""
    cluster.start(*newcomers)
    side = addresses(cluster, [*old, *newcomers])

    def has_seated_them():
        status = status_at(side)
        members = len(old) + len(newcomers)
        return status and status["healthy"] and len(status["catalog"]["members"]) == members

    eventually(has_seated_them)


def status_at(addresses):
    return json.loads(command("status", "--json", "--cluster", addresses).stdout or "null")


def has_set_files_aside(cluster, servers):
    return any(list(cluster.data(server).glob("lost-*")) for server in servers)


@pytest.mark.parametrize(("first", "total", "new"), [(1, 3, 1), (1, 5, 2), (2, 5, 1), (1, 3, 3)])
def test_old_images_that_have_seated_new_servers_give_way_too(servers, first, total, new):
    cluster, old, added, written = grown_and_put_back(servers, first, total, restarts=5, new=new)
    newcomers = range(total, total + new)
    seat_newcomers(cluster, old, newcomers)
    cluster.start(*added)
    for server in cluster.all:
        eventually(lambda server=server: read(cluster, [server]) == written)
    eventually(lambda: is_whole(cluster))
    assert not has_set_files_aside(cluster, added)


def test_a_member_that_both_sides_name_keeps_its_log_if_it_has_not_gone_back(servers):
    cluster = servers(8, founders=3)
    cluster.all = range(5)
    cluster.up(0, 1, 2).load(100, 300).kill(0, 1, 2)
    for server in range(3):
        shutil.copytree(cluster.data(server), cluster.folder / f"image-{server}")
    cluster.up(0, 1, 2).start(3, 4)
    eventually(lambda: is_whole(cluster))
    cluster.connect().snapshot().pin("grown")
    cluster.kill(*cluster.all)
    shutil.copytree(cluster.data(2), cluster.folder / "later")
    for server in range(3):
        put_back_image(cluster.folder / f"image-{server}", cluster.data(server))
    # Server 2 only helps the images to start, and then gets its later disk back.
    cluster.up(0, 1, 2)
    seat_newcomers(cluster, range(3), [5, 6])
    cluster.start(7)
    eventually(lambda: len(status_at(cluster.addresses[0])["servers"]) == 6)
    cluster.kill(2)
    put_back_image(cluster.folder / "later", cluster.data(2))

    cluster.start(2, 3, 4)
    eventually(lambda: (status_at(cluster.addresses[3]) or {}).get("catalog", {}).get("majority"))
    assert "grown" in status_at(cluster.addresses[3])["pins"]
    assert not has_set_files_aside(cluster, [2, 3, 4])


@pytest.mark.parametrize("are_paused", [False, True])
def test_members_keep_their_logs_if_the_image_has_been_seated_anew(servers, are_paused):
    cluster, written = grown_from_one(servers, 3, new=3)
    (cluster.pause if are_paused else cluster.kill)(1, 2)
    cluster.kill(0)
    put_back_image(cluster.folder / "image", cluster.data(0))
    cluster.start(0)
    seat_newcomers(cluster, [0], range(3, 6))
    cluster.kill(0)
    cluster.wipe(0)
    cluster.start(0)
    eventually(lambda: "role=Follower" in cluster.log(0).rpartition("listening")[2])
    eventually(lambda: (status_at(cluster.addresses[3]) or {}).get("healthy"))
    (cluster.resume if are_paused else cluster.start)(1, 2)
    eventually(lambda: read(cluster, [0]) == written)
    assert not has_set_files_aside(cluster, [1, 2])


def test_servers_that_an_image_has_seated_follow_it_although_they_were_down(servers):
    cluster, old, added, written = grown_and_put_back(servers, 1, 5, new=2)
    seat_newcomers(cluster, old, [5, 6])
    cluster.kill(5, 6)
    cluster.start(*added)
    eventually(lambda: read(cluster, added) == written)
    # The two are a majority of the image's members, and may have acknowledged a write.
    assert not has_set_files_aside(cluster, old)
    cluster.start(5, 6)
    eventually(lambda: all(has_set_files_aside(cluster, [server]) for server in (5, 6)))
    eventually(lambda: is_whole(cluster))
    assert read(cluster, [5, 6]) == written


def test_the_image_of_a_server_that_has_lost_its_seat_gives_way(servers):
    cluster = servers(6, founders=1).up(0).load(100, 300)
    cluster.kill(0)
    shutil.copytree(cluster.data(0), cluster.folder / "image")
    cluster.up(0).start(*range(1, 6))
    eventually(lambda: len(cluster.status()["servers"]) == 6 and cluster.is_healthy())
    cluster.must("server", "drain", 0)
    eventually(lambda: len(set(cluster.status()["catalog"]["members"]) - {0}) == 5)
    cluster.must("server", "add", cluster.addresses[0])
    eventually(cluster.is_healthy)
    written = write(cluster.connect(), 1)
    cluster.kill(*cluster.all)
    put_back_image(cluster.folder / "image", cluster.data(0))
    cluster.start(0)
    assert eventually(lambda: read(cluster, [0])) != written
    cluster.start(*range(1, 6))
    eventually(lambda: read(cluster, [0]) == written)


def test_a_server_that_could_not_join_is_not_taken_for_a_forgotten_one(servers):
    cluster = servers(4, founders=3)
    cluster.all = range(3)
    cluster.up().load(100, 300).kill(1, 2)
    eventually(lambda: not cluster.status()["catalog"]["majority"])
    cluster.start(3)
    time.sleep(3)
    cluster.kill(3)
    cluster.start(1, 2)

    def has_majority():
        status = cluster.status()
        assert not any("old disks" in it for it in status["problems"])
        return status["catalog"]["majority"]

    eventually(has_majority)


def test_servers_without_a_seat_do_not_join_old_images_of_a_minority(servers):
    cluster = servers(7, founders=1).up(0).load(100, 300, 4, "--partitions", 7)
    cluster.kill(0)
    shutil.copytree(cluster.data(0), cluster.folder / "image")
    cluster.up(0).start(*range(1, 5))
    eventually(lambda: len(cluster.status()["catalog"]["members"]) == 5 and cluster.is_healthy())
    cluster.start(5, 6)
    eventually(lambda: is_whole(cluster))
    graph = cluster.connect()
    written = write(graph, 1)
    eventually(lambda: all((cluster.data(server) / "roster").exists() for server in (5, 6)))
    cluster.kill(*cluster.all)
    put_back_image(cluster.folder / "image", cluster.data(0))

    cluster.start(0, 5, 6)
    warning = "runs another history"
    eventually(lambda: all(warning in cluster.log(server) for server in (5, 6)))
    assert len(eventually(lambda: status_at(cluster.addresses[0]))["servers"]) == 1
    cluster.start(*range(1, 5))
    eventually(lambda: is_whole(cluster))
    assert read(cluster, [5, 6]) == written


@pytest.mark.parametrize(("first", "total"), [(1, 2), (2, 4)])
def test_images_of_half_the_members_stop_for_the_others(servers, first, total):
    cluster, old, added = servers(total, founders=first), range(first), range(first, total)
    cluster.up(*old).load(100, 300).kill(*old)
    for server in old:
        shutil.copytree(cluster.data(server), cluster.folder / f"image-{server}")
    cluster.up(*old).start(*added)
    eventually(lambda: is_whole(cluster))
    written = write(cluster.connect(), 1)[0]
    # The pin needs an added server, and the status waits until all of them keep up.
    cluster.connect().snapshot().pin("written")
    eventually(lambda: is_whole(cluster))
    cluster.kill(*cluster.all)
    for server in old:
        put_back_image(cluster.folder / f"image-{server}", cluster.data(server))
    cluster.up(*old).start(*added)
    await_stop(cluster, *cluster.all)
    assert not has_set_files_aside(cluster, cluster.all)

    # Only one side has a write of its own, so there is nothing to choose.
    restore(cluster)
    assert eventually(lambda: read(cluster, cluster.all))[0] == written


def grown_from_one(servers, total, new=0):
    """A running cluster with a write, and an image of its first disk from when that was alone."""
    cluster = servers(total + new, founders=1)
    cluster.all = range(total)
    cluster.up(0).load(100, 300).kill(0)
    shutil.copytree(cluster.data(0), cluster.folder / "image")
    cluster.up(0).start(*range(1, total))
    eventually(lambda: is_whole(cluster))
    cluster.all = range(total + new)
    return cluster, write(cluster.connect(), 1)


def test_running_members_keep_their_logs_if_an_image_takes_their_leaders_place(servers):
    cluster, written = grown_from_one(servers, 3)
    cluster.pause(1, 2)
    cluster.kill(0)
    put_back_image(cluster.folder / "image", cluster.data(0))
    cluster.start(0)
    assert eventually(lambda: read(cluster, [0])) != written
    cluster.resume(1, 2)
    eventually(lambda: read(cluster, [0]) == written)
    assert not has_set_files_aside(cluster, [1, 2])


@pytest.mark.parametrize("total", [2, 3])
def test_an_image_of_the_only_member_does_not_lead_beside_running_members(servers, total):
    cluster, written = grown_from_one(servers, total)
    for _ in range(3):
        cluster.kill(0)
        put_back_image(cluster.folder / "image", cluster.data(0))
        cluster.start(0)
        assert eventually(lambda: read(cluster, [0])) == written
        eventually(lambda: is_whole(cluster))
    assert not has_set_files_aside(cluster, cluster.all)


@pytest.mark.parametrize("has_moved", [False, True])
def test_an_only_member_keeps_its_log_for_the_image_of_a_server_that_it_replaced(
    servers, has_moved
):
    cluster = servers(4, founders=1).up(0)
    cluster.kill(0)
    shutil.copytree(cluster.data(0), cluster.folder / "image")
    cluster.up(0).start(1)
    eventually(lambda: len(cluster.status()["servers"]) == 2 and cluster.is_healthy())
    cluster.must("server", "remove", cluster.addresses[0])
    eventually(
        lambda: (status_at(cluster.addresses[1]) or {}).get("catalog", {}).get("members") == [1]
    )
    written = write(cluster.load(100, 300).connect(), 1)
    cluster.kill(0, 1)
    (cluster.data(0) / "graphs").mkdir(exist_ok=True)
    put_back_image(cluster.folder / "image", cluster.data(0))
    cluster.start(0)
    seat_newcomers(cluster, [0], [2, 3])
    if has_moved:
        remove = ["server", "remove", cluster.addresses[0], "--cluster", cluster.addresses[2]]
        assert command(*remove).returncode == 0
    cluster.start(1, cluster=cluster.address)
    assert eventually(lambda: read(cluster, [1])) == written
    time.sleep(12)
    assert read(cluster, [1]) == written
    assert not has_set_files_aside(cluster, [1])


@pytest.mark.isolated
def test_an_image_that_is_cut_off_answers_no_new_client(servers):
    cluster = servers(3, founders=1)
    links = Links(cluster)
    cluster.up(0).load(100, 300).kill(0)
    shutil.copytree(cluster.data(0), cluster.folder / "image")
    cluster.up(0).start(1, 2)
    eventually(lambda: is_whole(cluster))
    written = write(cluster.connect(), 1)
    cluster.kill(0)
    put_back_image(cluster.folder / "image", cluster.data(0))
    links.cut([0], [1, 2])
    cluster.start(0)
    assert eventually(lambda: read(cluster, [0])) != written
    eventually(lambda: status_at(cluster.addresses[1])["catalog"]["majority"])
    for listed in [cluster.address, addresses(cluster, [1, 2])] * 20:
        assert shoal.connect(listed, timeout=20).features([7]).x[0, 0] == written[0]
