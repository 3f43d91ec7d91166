"""Promise 9: after a restore, another import or a reused address, histories never mix."""

import pickle
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import numpy as np
import pytest

import shoal
from cluster import BIN, eventually, run
from reference import write_parquet

IDS = np.arange(200)


def rows(value):
    return np.full((len(IDS), 4), value, np.float32)


def loaded(cluster, folder, *options, value=0):
    """Imports a ring of nodes whose features all have one value."""
    return cluster.load(write_parquet(folder, IDS, rows(value), IDS, np.roll(IDS, 1)), *options)


def value_in(reader):
    (value,) = np.unique(reader.features(IDS).x)
    return value


def stop(cluster):
    run(BIN / "shoal", "down", "--dir", cluster.folder)


def put_back(copy, data, as_image):
    """Replaces a data folder. An image keeps the inodes of its folders, so nobody can tell."""
    if as_image:
        for path in data.rglob("*"):
            if path.is_file():
                path.unlink()
        shutil.rmtree(data / "graphs")
    else:
        shutil.rmtree(data)
    # In an image the subfolder `mark-*` fits its inode. The present one does, and a copy would not.
    marks = shutil.ignore_patterns("mark-*") if as_image else None
    shutil.copytree(copy, data, dirs_exist_ok=True, ignore=marks)


def start(server):
    """Starts one server without waiting for it."""
    with Path(server["log"]).open("a") as log:
        server["pid"] = subprocess.Popen(server["command"], stderr=log).pid


def kill(cluster, *servers):
    cluster.kill(*servers)
    for server in servers:
        eventually(lambda server=server: is_free(cluster.servers[server]["address"]))


def is_free(address):
    host, port = address.split(":")
    try:
        socket.create_server((host, int(port))).close()
    except OSError:
        return False
    return True


def test_the_history_is_the_same_everywhere_and_outlasts_a_restart(start_cluster, tmp_path):
    cluster = loaded(start_cluster(3), tmp_path)
    graph = cluster.connect()
    ack, batch = graph.write(ids=IDS, x=rows(1)), graph.sample([0], [2])
    (fetched,) = shoal.Loader(graph, [2], input_nodes=[0])
    assert {it.history for it in [ack, batch, fetched, graph.snapshot()]} == {graph.history}

    cached = cluster.connect(same_host=False)
    eventually(lambda: cached.sample(IDS, [2]).stats["rows_from_cache"])

    stop(cluster)
    cluster.restart_the_dead()
    cached.write(src=[0], dst=[1])
    assert cached.sample(IDS, [2]).stats["rows_from_cache"], "a new leader emptied the cache"
    again = cluster.connect(min_epoch=ack.epoch, history=ack.history)
    assert again.write(ids=IDS, x=rows(2)).history == graph.history
    assert value_in(again.snapshot(ack.epoch, history=ack.history)) == 1
    graph.write(ids=IDS, x=rows(3))
    assert value_in(graph) == 3
    with pytest.raises(shoal.OtherHistory):
        graph.snapshot(ack.epoch, history="0" * 16 + ack.history.mark[16:])
    for no_mark in "yesterday", str(ack.history):
        with pytest.raises(shoal.InvalidArgument, match="not a history's mark"):
            cluster.connect(history=no_mark)
        with pytest.raises(shoal.InvalidArgument, match="not a history's mark"):
            graph.snapshot(ack.epoch, history=no_mark)


def test_a_stamp_gives_its_epoch_again_or_raises(start_cluster, tmp_path):
    cluster = loaded(loaded(start_cluster(1), tmp_path), tmp_path, "--graph", "next")
    graph = cluster.connect()
    ack = graph.write(ids=IDS, x=rows(1))
    results = [ack, graph.features([0]), graph.sample([0], [2]), graph.snapshot()]
    graph.write(ids=IDS, x=rows(2))
    for result in results:
        assert value_in(cluster.connect(min_epoch=result.stamp).snapshot(result.stamp)) == 1

    assert cluster.connect(graph="next").write(ids=IDS, x=rows(3)).epoch == ack.epoch
    run(BIN / "shoal", "swap", "--cluster", cluster.address, "default", "next", "--force")
    with pytest.raises(shoal.OtherHistory):
        cluster.connect().snapshot(ack.stamp)
    with pytest.raises(shoal.OtherHistory):
        cluster.connect(min_epoch=ack.stamp)


@pytest.mark.parametrize("as_image", [False, True])
def test_nothing_lost_is_served_after_every_folder_is_put_back(start_cluster, tmp_path, as_image):
    cluster = loaded(start_cluster(3), tmp_path)
    stop(cluster)
    backup = shutil.copytree(cluster.folder, tmp_path / "backup")
    cluster.restart_the_dead()
    idle = cluster.connect(same_host=False)
    lost = idle.write(ids=IDS, x=rows(1))
    eventually(lambda: idle.sample(IDS, [2]).stats["rows_from_cache"])
    snapshot = idle.snapshot(lost.epoch)
    pickled = pickle.dumps(snapshot)

    stop(cluster)
    for id in range(3):
        put_back(backup / f"server-{id}", cluster.folder / f"server-{id}", as_image)
    cluster.restart_the_dead()
    new = cluster.connect(same_host=False)
    assert new.write(ids=IDS, x=rows(2)).epoch == lost.epoch
    assert np.all(new.sample(IDS, [2]).x == 2)

    for call in [
        lambda: value_in(idle),
        lambda: value_in(snapshot),
        lambda: idle.write(ids=IDS, x=rows(3)),
        lambda: pickle.loads(pickled),
    ]:
        with pytest.raises(shoal.OtherHistory):
            call()
    if as_image:
        run(BIN / "shoal", "restore", "--cluster", cluster.address, "--yes")
    with pytest.raises(shoal.OtherHistory):
        cluster.connect(min_epoch=lost.epoch, history=lost.history)
    assert value_in(cluster.connect()) == 2


@pytest.mark.parametrize(("lost_elections", "with_an_election"), [(1, False), (4, True)])
def test_a_server_that_was_not_put_back_cannot_undo_the_writes_since(
    start_cluster, tmp_path, lost_elections, with_an_election
):
    """Nobody runs `shoal restore`, and the fifth server returns with the lost history's log."""
    cluster = loaded(start_cluster(5), tmp_path)
    stop(cluster)
    backup = shutil.copytree(cluster.folder, tmp_path / "backup")
    for _ in range(lost_elections):
        cluster.restart_the_dead()
        cluster.connect().write(ids=IDS, x=rows(1))
        eventually(lambda: cluster.status()["healthy"])
        stop(cluster)

    for id in range(4):
        put_back(backup / f"server-{id}", cluster.folder / f"server-{id}", as_image=True)
        start(cluster.servers[id])
    new = cluster.connect()
    acks = {value: new.write(ids=IDS, x=rows(value)) for value in (2, 3)}
    if with_an_election:
        kill(cluster, *range(4))
    for server in cluster.servers[0 if with_an_election else 4 :]:
        start(server)
    # The command fails until one of the servers listens.
    status = [BIN / "shoal", "status", "--cluster", cluster.address, "--json"]
    eventually(lambda: subprocess.run(status, capture_output=True).returncode == 0)
    eventually(lambda: "restore --keep" in " ".join(cluster.status()["problems"]))
    with pytest.raises(shoal.Error):
        new.write(ids=IDS, x=rows(9), timeout=1)
    kept = cluster.servers[0]["address"]
    run(BIN / "shoal", "restore", "--cluster", cluster.address, "--keep", kept, "--yes")
    new = cluster.connect()
    acks[4] = new.write(ids=IDS, x=rows(4))
    eventually(lambda: cluster.status()["healthy"])

    kill(cluster, 0)
    acks[5] = new.write(ids=IDS, x=rows(5))
    for value, ack in acks.items():
        assert value_in(cluster.connect(cache_bytes=0).snapshot(ack.epoch)) == value


@pytest.mark.parametrize("as_image", [False, True])
def test_servers_drop_the_epochs_that_the_catalog_has_lost(start_cluster, tmp_path, as_image):
    """Two members miss a write, and the three that had it lose their disks. One has an old copy."""
    cluster = loaded(start_cluster(7, "--retention", "1s"), tmp_path, "--partitions", 3)
    eventually(lambda: cluster.status()["healthy"])
    old = cluster.connect()
    placed = [{r["server"] for r in p["replicas"]} for p in cluster.status()["partitions"]]
    cluster.signal(signal.SIGSTOP, 0)
    backup = shutil.copytree(cluster.folder, tmp_path / "backup", ignore=not_of_server_0)
    cluster.signal(signal.SIGCONT, 0)
    members = [(a, b) for a in range(1, 5) for b in range(1, a)]
    behind, destroyed = next(
        (pair, {0, 1, 2, 3, 4} - set(pair))
        for pair in members
        if not any(held >= set(pair) or held <= {1, 2, 3, 4} - set(pair) for held in placed)
    )
    kill(cluster, *behind)
    lost = old.write(ids=IDS, x=rows(1))
    outsider = Path(cluster.servers[max(set.union(*placed))]["data"])
    files = set(outsider.glob("graphs/*/replicas/*/*/*"))
    # Wait until a server without a seat has a checkpoint of epochs that will be lost.
    while set(outsider.glob("graphs/*/replicas/*/*/*")) == files:
        old.write(ids=IDS, x=rows(1))

    kill(cluster, *destroyed)
    put_back(backup / "server-0", cluster.folder / "server-0", as_image)
    for id in destroyed - {0}:
        shutil.rmtree(cluster.servers[id]["data"])
    for server in cluster.servers[:5]:
        start(server)
    log = cluster.folder / "server-0.log"
    eventually(lambda: "run `shoal restore" in log.read_text())
    with pytest.raises(shoal.Unavailable):
        old.write(ids=IDS, x=rows(3), timeout=1)
    run(BIN / "shoal", "restore", "--cluster", cluster.address, "--yes")
    eventually(lambda: cluster.status()["healthy"])

    new = cluster.connect()
    assert value_in(new) == 0
    assert new.write(ids=IDS, x=rows(2)).epoch == lost.epoch
    for _ in range(20):
        assert value_in(cluster.connect(min_epoch=lost.epoch, cache_bytes=0)) == 2
    assert new.history != old.history
    with pytest.raises(shoal.OtherHistory):
        value_in(old)


def test_an_old_client_is_refused_though_it_saw_more_elections(start_cluster, tmp_path):
    cluster = loaded(start_cluster(3), tmp_path)
    stop(cluster)
    backup = shutil.copytree(cluster.folder, tmp_path / "backup")
    for _ in range(3):
        cluster.restart_the_dead()
        old = cluster.connect(timeout=10)
        lost = old.write(ids=IDS, x=rows(1))
        pickled = pickle.dumps(old.snapshot(2))
        stop(cluster)
    for id in range(3):
        put_back(backup / f"server-{id}", cluster.folder / f"server-{id}", as_image=True)
    cluster.restart_the_dead()
    new = cluster.connect()
    eventually(lambda: new.write(ids=IDS, x=rows(2)).epoch > lost.epoch)
    with pytest.raises(shoal.OtherHistory):
        old.write(ids=IDS, x=rows(3))
    with pytest.raises((shoal.OtherHistory, shoal.Unavailable)):
        value_in(pickle.loads(pickled))
    assert value_in(cluster.connect()) == 2


def test_a_member_that_missed_the_restore_cannot_undo_it(start_cluster, tmp_path):
    """It returns with the log of the lost history, which ends in a later term of Raft."""
    cluster = loaded(start_cluster(5), tmp_path)
    stop(cluster)
    backup = shutil.copytree(cluster.folder, tmp_path / "backup")
    for _ in range(3):
        cluster.restart_the_dead()
        cluster.connect().write(ids=IDS, x=rows(1))
        eventually(lambda: cluster.status()["healthy"])
        stop(cluster)
    for id in range(4):
        put_back(backup / f"server-{id}", cluster.folder / f"server-{id}", as_image=True)
        start(cluster.servers[id])
    eventually(lambda: value_in(cluster.connect()) == 0)
    run(BIN / "shoal", "restore", "--cluster", cluster.address, "--yes")
    new = cluster.connect()
    new.write(ids=IDS, x=rows(2))

    start(cluster.servers[4])
    eventually(lambda: cluster.status()["healthy"])
    new.write(src=[0], dst=[1])
    assert cluster.connect().history == new.history
    assert value_in(new) == 2


def not_of_server_0(folder, names):
    return [name for name in names if name.startswith("server-") and name != "server-0"]


def test_up_never_joins_a_cluster_whose_server_is_down(start_cluster, tmp_path):
    cluster = loaded(start_cluster(3), tmp_path)
    kill(cluster, 2)
    address, other = cluster.servers[2]["address"], tmp_path / "other"
    try:
        run(BIN / "shoal", "up", "--dir", other, "--servers", 1, "--port", address.split(":")[1])
        with pytest.raises(shoal.Unavailable, match="no graph"):
            shoal.connect(address, timeout=1)
    finally:
        run(BIN / "shoal", "down", "--dir", other)


def test_old_clients_and_snapshots_are_refused_after_another_import(start_cluster, tmp_path):
    cluster = loaded(start_cluster(1), tmp_path)
    old = cluster.connect()
    pickled = pickle.dumps(old.snapshot())
    stop(cluster)
    shutil.rmtree(cluster.servers[0]["data"])
    cluster.restart_the_dead()
    loaded(cluster, tmp_path, value=1)

    with pytest.raises(shoal.Error):
        pickle.loads(pickled)
    for call in [lambda: value_in(old), lambda: old.write(ids=IDS, x=rows(2))]:
        with pytest.raises(shoal.OtherHistory, match="connect again"):
            call()
    assert value_in(cluster.connect()) == 1


@pytest.mark.parametrize("wiped", [0, 1])
def test_one_of_two_servers_can_lose_its_disk(start_cluster, tmp_path, wiped):
    cluster = loaded(start_cluster(2), tmp_path)
    graph = cluster.connect()
    graph.write(ids=IDS, x=rows(1))
    kill(cluster, wiped)
    shutil.rmtree(cluster.servers[wiped]["data"])
    start(cluster.servers[wiped])
    assert value_in(graph) == 1
    graph.write(ids=IDS, x=rows(2))
    run(BIN / "shoal", "export", "--cluster", cluster.address, "--out", tmp_path / "export")


def test_a_client_is_not_led_astray_by_one_reused_address(start_cluster, tmp_path):
    cluster = loaded(start_cluster(3), tmp_path)
    history = cluster.connect().history
    kill(cluster, 2)
    address, other = cluster.servers[2]["address"], tmp_path / "other"
    try:
        run(BIN / "shoal", "up", "--dir", other, "--servers", 1, "--port", address.split(":")[1])
        shoal.import_graph(address, edges={"src": [0], "dst": [1]})
        assert {cluster.connect().history for _ in range(30)} == {history}
        assert value_in(cluster.connect()) == 0
    finally:
        run(BIN / "shoal", "down", "--dir", other)
