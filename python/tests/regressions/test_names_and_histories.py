"""No client is given a graph that has lost its name, or an epoch of a history that has ended."""

import os
import pickle
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import shoal
from cluster import PATIENCE, eventually, run
from hazards import Links
from servers import command
from test_content import put_back_image, write
from test_outcomes import cut_off, freeze, leader_and_others


def leave_one_that_missed_an_import(cluster, links, is_swapped):
    """Pauses all servers but that one. Returns them, and a client from before the import."""
    leader, (away, other) = leader_and_others(cluster.up().load(100, 500))
    near = ",".join(cluster.addresses[it] for it in (leader, other))
    old = cluster.connect()
    cut_off(links, cluster, away)
    eventually(lambda: "silent: true" in cluster.log(leader) + cluster.log(other))
    shoal.import_graph(near, edges={"src": [1], "dst": [7]}, name="next")
    if is_swapped:
        assert command("swap", "--cluster", near, "default", "next").returncode == 0
    freeze(cluster, leader, other)
    return (leader, other), old


@pytest.mark.isolated
@pytest.mark.parametrize("is_swapped", [True, False])
def test_a_client_that_only_guessed_its_graph_has_the_name_confirmed(servers, is_swapped):
    cluster = servers(3)
    links = Links(cluster)
    paused, old = leave_one_that_missed_an_import(cluster, links, is_swapped)
    graph = shoal.connect(cluster.address, timeout=PATIENCE)
    with pytest.raises(shoal.Unavailable, match="which graph"):
        graph.write(src=[1], dst=[2], timeout=1)
    cluster.resume(*paused)
    links.heal()
    eventually(cluster.is_healthy)

    calls = [
        lambda: graph.features([7]),
        lambda: graph.sample([7], [2]),
        lambda: graph.snapshot(1),
        lambda: list(shoal.Loader(graph, [2], [7])),
        lambda: graph.num_edges,
        lambda: graph.write(src=[1], dst=[2]),
        lambda: pickle.loads(pickle.dumps(graph)).features([7]),
    ]
    if is_swapped:
        for call in [*calls, lambda: graph.features([5000])]:
            with pytest.raises(shoal.OtherHistory):
                call()
    else:
        for call in calls:
            call()
    assert old.num_edges == (500 if is_swapped else 501)


@pytest.mark.isolated
def test_an_export_takes_no_guess_if_the_catalog_returns_within_its_patience(servers, tmp_path):
    cluster = servers(3)
    links = Links(cluster)
    paused, _ = leave_one_that_missed_an_import(cluster, links, is_swapped=True)
    with ThreadPoolExecutor() as pool:
        exporting = pool.submit(cluster.command, "export", "--out", tmp_path)
        time.sleep(13)  # One call to the catalog is given 10 s.
        cluster.resume(*paused)
        links.heal()
    # An export that was slow to start may have found the new graph, which has one edge.
    done = exporting.result()
    assert "another graph" in done.stderr or " and 1 edges" in done.stdout, done


def test_a_client_that_only_guessed_its_graph_is_told_that_it_was_dropped(servers):
    cluster = servers(3).up().load(100, 500)
    freeze(cluster, 1, 2)
    graph = cluster.connect()
    cluster.resume(1, 2)
    eventually(cluster.is_healthy)
    cluster.must("drop", "default")
    for call in (lambda: graph.features([7]), lambda: graph.write(src=[1], dst=[2])):
        with pytest.raises(shoal.OtherHistory):
            call()


@pytest.mark.parametrize("restarts", [0, 2])
def test_a_client_that_saw_an_epoch_which_images_took_back_is_refused(servers, restarts):
    cluster = servers(3).up().load(100, 300)
    graph = cluster.connect()
    write(graph, 1)
    kept = graph.snapshot()
    cluster.kill(*cluster.all)
    for server in cluster.all:
        shutil.copytree(cluster.data(server), cluster.folder / f"image-{server}")
    for _ in range(restarts + 1):  # The lost history then has more leaders than the new one.
        cluster.up()
        for _ in range(3):
            write(graph, 2)
        kept.features([7])
        cluster.kill(*cluster.all)
    for server in cluster.all:
        put_back_image(cluster.folder / f"image-{server}", cluster.data(server))
    new = cluster.up().connect()
    assert new.history == graph.history, "the servers noticed, so this was no image"

    for writes in (0, 1, 10):  # The new epochs are at first short of the lost ones.
        for _ in range(writes):
            write(new, 3)
        for reader in (kept, graph):
            with pytest.raises(shoal.OtherHistory):
                reader.features([7])


def test_a_backup_of_running_servers_that_is_copied_back_begins_a_new_history(servers, tmp_path):
    os.utime(tmp_path, (0, 0))
    list(tmp_path.iterdir())
    if tmp_path.stat().st_atime == 0:
        pytest.skip("needs a file system that notes when a folder is listed")
    cluster = servers(3).up().load(100, 300)
    backups = [cluster.folder / f"backup-{server}" for server in cluster.all]
    for server, backup in enumerate(backups):
        # A pause keeps files from vanishing while they are copied.
        freeze(cluster, server)
        run("cp", "-aT", cluster.data(server), backup)
        cluster.resume(server)
    lost = write(cluster.connect(), 1)
    # Every server goes on from its backup. Its first write may have begun before the pause.
    for log in [cluster.data(server) / "catalog/log" for server in cluster.all] * 2:
        size = log.stat().st_size
        eventually(lambda log=log, size=size: log.stat().st_size != size)
    cluster.kill(*cluster.all)
    for server, backup in enumerate(backups):
        run("cp", "-aT", backup, cluster.data(server))
    assert write(cluster.up().connect(), 2).history != lost.history
