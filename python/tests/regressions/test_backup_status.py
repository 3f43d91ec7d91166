"""What the status and `--verify` say of a backup can be restored, whatever happens to it."""

import re
import shutil
import signal
import tarfile
import urllib.request
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import shoal
from backups import back_up, following, restore, verify, wait_for_backup
from cluster import ROOT, eventually
from hazards import small_disks
from servers import command


def served(servers: Any, count: int = 1, **options: Any) -> tuple[Any, shoal.Graph]:
    cluster = servers(count).up()
    edges = options.pop("edges", {"src": [0], "dst": [1]})
    shoal.import_graph(cluster.address, edges=edges, **{"partitions": 1, **options})
    return cluster, cluster.connect()


def pay(graph: shoal.Graph) -> int:
    return graph.write(src=[0], dst=[1]).epoch


def problems(store: Path) -> str:
    done = command("backup", "--to", store, "--verify")
    assert done.returncode != 0, done.stdout
    return done.stderr


def test_a_folder_that_comes_back_is_not_continued_behind_a_gap(
    servers: Any, tmp_path: Path
) -> None:
    (cluster, graph), store = served(servers), tmp_path / "store"
    with following(cluster, store) as process:
        wait_for_backup(cluster, 1)
        store.rename(tmp_path / "unmounted")
        for _ in range(2):
            wait_for_backup(cluster, pay(graph))
        process.send_signal(signal.SIGSTOP)
        store.rename(tmp_path / "mount point")
        (tmp_path / "unmounted").rename(store)
        process.send_signal(signal.SIGCONT)
        wait_for_backup(cluster, last := pay(graph))
    assert restore(cluster, store, "copy").snapshot().epoch == last


@pytest.mark.parametrize("lost", ["partitions/*/*_rows.*", "log/*_1-2", "parts/*"])
def test_a_follower_notices_a_lost_object(servers: Any, tmp_path: Path, lost: str) -> None:
    cluster, graph = served(servers, nodes={"id": [0, 1], "x": np.ones((2, 1), np.float32)})
    with following(cluster, tmp_path):
        wait_for_backup(cluster, 1)
        for _ in range(2):
            wait_for_backup(cluster, pay(graph))
        min(tmp_path.glob(lost)).unlink()
        eventually(lambda: len([*tmp_path.glob("bases/*")]) == 2)
        wait_for_backup(cluster, last := pay(graph))
    assert restore(cluster, tmp_path, "copy").snapshot().epoch == last


def test_the_status_takes_back_a_backup_that_is_gone(servers: Any, tmp_path: Path) -> None:
    (cluster, _), store = served(servers), tmp_path / "store"
    with following(cluster, store) as process:
        wait_for_backup(cluster, 1)
        process.send_signal(signal.SIGSTOP)
        store.rename(tmp_path / "gone")
        # No new base can be stored.
        store.mkdir()
        (store / "partitions").touch()
        process.send_signal(signal.SIGCONT)
        eventually(lambda: "nothing can be restored" in cluster.must("status"))
        (store / "partitions").unlink()
        wait_for_backup(cluster, 1)


def test_each_store_has_its_own_age(servers: Any, tmp_path: Path) -> None:
    (cluster, graph), first, second = served(servers), tmp_path / "first", tmp_path / "second"

    def series() -> dict[str, str]:
        with urllib.request.urlopen(f"http://{cluster.address}/metrics") as page:
            return dict(re.findall(r"^shoal_(backup\S*) (\S+)", page.read().decode(), re.MULTILINE))

    assert series() == {'backups{graph="default"}': "0"}
    with following(cluster, first):
        wait_for_backup(cluster, 1)
    back_up(cluster, first)
    last = pay(graph)
    back_up(cluster, second)
    wait_for_backup(cluster, last)
    shown = [(it["store"], it["epoch"], it["follows"]) for it in cluster.status()["backups"]]
    assert shown == [(str(second), last, False), (str(first), 1, True)]
    assert f'backup_age_seconds{{graph="default",follow="true",store="{first}"}}' in series()


def test_one_place_takes_one_history(servers: Any, tmp_path: Path) -> None:
    (cluster, graph), first, second = served(servers), tmp_path / "first", tmp_path / "second"
    other = shoal.import_graph(cluster.address, edges={"src": [0], "dst": [1]}, name="other")
    back_up(cluster, first)
    with following(cluster, second, "--graph", "other"):
        eventually(lambda: [*second.glob("bases/*")])
        pay(other)
        (piece,) = eventually(lambda: [*second.glob("log/*_1-2")])
    # Earlier releases let both graphs write, if they began together.
    (first / "log").mkdir(exist_ok=True)
    shutil.copy(piece, first / "log")
    shutil.copytree(second / "parts", first / "parts")
    assert "pieces of another graph" in problems(first)

    # A backup that has only just begun has stored nothing but its claim.
    for folder in filter(Path.is_dir, second.iterdir()):
        shutil.rmtree(folder)
    pay(graph)
    assert "another graph" in cluster.command("backup", "--to", second).stderr


def test_a_piece_from_during_the_base_is_missed(servers: Any, tmp_path: Path) -> None:
    cluster, graph = served(servers, edges={"src": ["a"], "dst": ["b"]})
    # The base cannot end while this file stands where the strings go.
    (tmp_path / "partitions").mkdir()
    (obstacle := tmp_path / "partitions/1.0").touch()
    with following(cluster, tmp_path):
        eventually(lambda: [*tmp_path.glob("partitions/0.0/manifest_*")])
        for _ in range(3):
            last = graph.write(src=["a"], dst=["b"]).epoch
            eventually(lambda: [*tmp_path.glob(f"log/*_*-{last}_*")])  # noqa: B023
        obstacle.unlink()
        wait_for_backup(cluster, last)
    min(tmp_path.glob("log/*_2-3_*")).unlink()
    assert "log/*_2-* is missing" in problems(tmp_path)
    said = cluster.command("restore", "--from", tmp_path, "--graph", "copy").stderr
    assert "is missing" in said


def test_every_listed_epoch_has_its_strings(servers: Any, tmp_path: Path) -> None:
    cluster, graph = served(servers, edges={"src": ["a", "b"], "dst": ["shop", "shop"]})
    (tmp_path / "partitions").mkdir()
    (obstacle := tmp_path / "partitions/1.0").touch()
    with following(cluster, tmp_path):
        eventually(lambda: [*tmp_path.glob("partitions/0.0/manifest_*")])
        erased = graph.erase(["a"], wait=False).epoch
        eventually(lambda: [*tmp_path.glob("log/*_*_1-2")])
        last = graph.write(src=["c"], dst=["shop"], create_missing=True).epoch
        obstacle.unlink()
        wait_for_backup(cluster, last)
    assert verify(tmp_path) == [(erased, last)]


def test_so_has_that_of_an_earlier_release(servers: Any, tmp_path: Path) -> None:
    """e7b97da6 listed the epochs 1 to 4 of this backup, in which epoch 3 erases the node `a`."""
    with tarfile.open(ROOT / "python/tests/old_backups/erased-during-its-base.tar.gz") as files:
        files.extractall(tmp_path, filter="data")
    cluster, store = servers(1).up(), tmp_path / "backup"
    assert verify(store) == [(3, 4)]
    assert "does not cover" in cluster.command("restore", "--from", store, "--epoch", 2).stderr
    graph = restore(cluster, store, "default")
    assert set(graph.names(graph.sample(["shop"], [-1]).n_id)) == {"shop", "b", "c"}


def test_a_chain_gains_its_table_of_strings(servers: Any, tmp_path: Path) -> None:
    pays = "account", "pays", "account"
    cluster, graph = served(servers, edges={pays: {"src": [0], "dst": [1]}})
    first = graph.write(edges={pays: {"src": [0], "dst": [1]}}).epoch
    with following(cluster, tmp_path):
        wait_for_backup(cluster, first)
        # The name of the second base then sorts before that of the first.
        before = max(graph.write(edges={pays: {"src": [0], "dst": [1]}}).epoch for _ in range(10))
        wait_for_backup(cluster, before)
        graph.add_node_type("device", dim=1, string_ids=True)
        phone = {"ids": ["phone"], "x": np.ones((1, 1), np.float32)}
        wait_for_backup(cluster, last := graph.write(nodes={"device": phone}).epoch)
    assert verify(tmp_path) == [(first, last)]
    assert len([*tmp_path.glob("partitions/0.0/manifest_*")]) == 1
    assert restore(cluster, tmp_path, "new").features(("device", ["phone"])).x.item() == 1
    assert restore(cluster, tmp_path, "old", "--epoch", before).node_types == ["account"]


def test_an_erased_node_expires_from_a_quiet_graph(servers: Any, tmp_path: Path) -> None:
    x = np.random.default_rng(0).random((2, 8), np.float32)
    cluster, graph = served(servers, nodes={"id": [0, 1], "x": x})

    def is_held() -> bool:
        try:
            return any(x[1].tobytes() in it.read_bytes() for it in tmp_path.glob("part*/*/*"))
        except FileNotFoundError:
            return True

    with following(cluster, tmp_path, "--keep", "12s", "--base-every", "1s"):
        wait_for_backup(cluster, 1)
        assert is_held()
        graph.erase([1])
        eventually(lambda: not is_held())


def test_an_erasure_keeps_the_log_while_a_server_is_down(servers: Any, tmp_path: Path) -> None:
    cluster, graph = served(servers, 3, edges={"src": ["a", "b"], "dst": ["shop", "shop"]})
    with following(cluster, tmp_path):
        wait_for_backup(cluster, 1)
    cluster.kill(2)
    graph.write(src=["c"], dst=["shop"], create_missing=True)
    with pytest.raises(shoal.WriteInDoubt):
        graph.erase(["a"], timeout=15)
    last = graph.write(src=["b"], dst=["shop"]).epoch
    with following(cluster, tmp_path):
        wait_for_backup(cluster, last)
    assert verify(tmp_path) == [(1, last)]


@pytest.mark.isolated
def test_a_follower_on_disks_that_are_fairly_full(servers: Any, tmp_path: Path) -> None:
    cluster = servers(1)
    small_disks(cluster, 256)
    shoal.import_graph(cluster.up().address, edges={"src": [0], "dst": [1]}, partitions=1)
    graph, disk = cluster.connect(), cluster.data(0)

    def leave_free(mebibytes: int) -> None:
        (disk / "other").unlink(missing_ok=True)
        (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - (mebibytes << 20)))

    def write_and_save() -> int:
        saved = {*disk.glob("graphs/*/replicas/*/*/log.*")}
        epoch = pay(graph)
        eventually(lambda: {*disk.glob("graphs/*/replicas/*/*/log.*")} - saved)
        return epoch

    with following(cluster, tmp_path) as process:
        wait_for_backup(cluster, 1)
        # The reserve is 64 MiB. With under twice that, a server soon deletes what it has saved.
        leave_free(115)
        process.send_signal(signal.SIGSTOP)
        last = [write_and_save() for _ in range(3)][-1]
        process.send_signal(signal.SIGCONT)
        wait_for_backup(cluster, last)
        assert verify(tmp_path) == [(1, last)]

        # A disk that is full keeps nothing for a follower that has stopped, which takes a new base.
        process.send_signal(signal.SIGSTOP)
        last = write_and_save()
        leave_free(60)
        eventually(lambda: not any(it.stat().st_size for it in disk.glob("graphs/*/parts/*")))
        leave_free(200)
        process.send_signal(signal.SIGCONT)
        wait_for_backup(cluster, last)
    assert len([*tmp_path.glob("bases/*")]) == 2
    assert restore(cluster, tmp_path, "copy").num_edges == last


def test_an_address_of_another_cluster_is_passed_over(servers: Any, tmp_path: Path) -> None:
    (cluster, graph), (stranger, _) = served(servers, 2), served(servers)
    last, both = pay(graph), f"{stranger.address},{cluster.address}"
    assert command("backup", "--cluster", both, "--to", tmp_path).returncode == 0
    assert command("restore", "--cluster", both, "--from", tmp_path, "--graph=copy").returncode == 0
    assert cluster.connect(graph="copy").num_edges == last


def test_a_finished_backup_holds_up_no_erasure(servers: Any, tmp_path: Path) -> None:
    cluster, graph = served(servers)
    back_up(cluster, tmp_path)
    # The log waits 60 s for a backup that has only fallen silent.
    assert graph.erase([1], timeout=55).found == 1
