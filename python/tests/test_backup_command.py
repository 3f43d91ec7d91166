"""`shoal backup` and `shoal restore --from`: docs/backups.md. See also `test_backup_stories`."""

import json
import os
import re
import signal
import subprocess
import tarfile
import time
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import shoal
from backups import back_up, following, restore, verify, wait_for_backup
from cluster import BIN, eventually, run
from old_folders.running import serving, unpacked
from old_folders.stories import STORIES, settle
from story import newest, observe
from test_old_stories import check_epochs

FROZEN = Path(__file__).with_name("old_backups")


def failure(command: Any, *words: Any) -> str:
    with pytest.raises(AssertionError) as raised:
        command(*words)
    return str(raised.value)


def small_graph(cluster: Any, **options: Any) -> shoal.Graph:
    nodes = {"id": np.arange(50), "x": np.ones((50, 2), np.float32)}
    return shoal.import_graph(cluster.address, nodes, {"src": [1], "dst": [2]}, **options)


def ingest(cluster: Any, records: int, graph: str = "default") -> None:
    lines = "".join(f'{{"src": 0, "dst": {it}}}\n' for it in range(1, records + 1))
    place = "--cluster", cluster.address, "--graph", graph
    run(BIN / "shoal", "ingest", *place, "--name", "feed", input=lines)


def test_an_ingest_resumes_and_the_new_graph_survives(start_cluster: Any, tmp_path: Path) -> None:
    old, new = start_cluster(1), start_cluster(3)
    small_graph(old)
    ingest(old, 20)
    back_up(old, tmp_path / "one")
    ingest(old, 30)
    # A server that misses the restore copies its replicas from the others.
    new.kill(2)
    assert restore(new, tmp_path / "one", "default").degree([0]).item() == 20
    new.restart_the_dead()
    ingest(new, 40)
    assert newest(new.connect()).sample([0], [-1]).n_id.tolist() == list(range(41))
    assert "another graph" in failure(back_up, new, tmp_path / "one")
    assert "already has a graph" in failure(restore, new, tmp_path / "one", "default")
    eventually(lambda: new.status()["healthy"])

    new.kill(0, 1, 2)
    new.restart_the_dead()
    back_up(new, tmp_path / "two")
    restore(old, tmp_path / "two", "again")
    ingest(old, 45, "again")
    assert newest(old.connect(graph="again")).degree([0]).item() == 45


def test_an_older_pin_is_a_pin_of_the_new_graph(start_cluster: Any, tmp_path: Path) -> None:
    cluster = start_cluster(1, "--retention", "1s")
    graph = small_graph(cluster)
    ingest(cluster, 6)
    pin = newest(graph).pin("good")
    ingest(cluster, 10)
    time.sleep(2)
    back_up(cluster, tmp_path)
    assert "read the pin in the new" in failure(
        restore, cluster, tmp_path, "copy", "--epoch", pin.epoch
    )
    copy = restore(cluster, tmp_path, "copy")
    assert copy.pins == graph.pins == {"good": pin.epoch}
    assert [it.degree([0]).item() for it in (copy.snapshot("good"), copy)] == [6, 10]


def test_what_changes_between_epochs_is_restored(start_cluster: Any, tmp_path: Path) -> None:
    cluster = start_cluster(1)
    graph = shoal.import_graph(cluster.address, edges={"src": [1], "dst": [2], "t": [0]}, time="t")
    with following(cluster, tmp_path):
        wait_for_backup(cluster, 1)
        good = graph.write(src=[1], dst=[2], time=10).epoch
        graph.snapshot(good).pin("good")
        graph.set_feeds(["a", "b"], idle_after="1h")
        last = graph.write(src=[1], dst=[2], time=20, bookmark=("a", "", "1")).epoch
        wait_for_backup(cluster, last)
        pieces = len(list(tmp_path.glob("log/*")))
        graph.unpin("good")
        eventually(lambda: len(list(tmp_path.glob("log/*"))) > pieces)
    before, after = (
        restore(cluster, tmp_path, "a", "--epoch", good),
        restore(cluster, tmp_path, "b"),
    )
    assert (before.pins, after.pins) == ({"good": good}, {})
    for copy, clock in (before, 10), (after, 20):
        copy.write(src=[1], dst=[2], time=30, bookmark=("b", "", "1"))
        assert copy.clock == clock


def test_a_follower_whose_folder_is_moved_begins_anew(start_cluster: Any, tmp_path: Path) -> None:
    cluster, folder = start_cluster(1), tmp_path / "backup"
    graph = small_graph(cluster)
    with following(cluster, folder):
        wait_for_backup(cluster, 1)
        folder.rename(tmp_path / "rotated")
        wait_for_backup(cluster, graph.write(src=[0], dst=[7]).epoch)
    assert restore(cluster, folder, "copy").degree([0]).item() == 1


def test_damage_is_named_and_old_backups_expire(start_cluster: Any, tmp_path: Path) -> None:
    cluster = start_cluster(1)
    graph = small_graph(cluster, partitions=2)
    graph.write(src=[1], dst=[6])
    back_up(cluster, tmp_path)
    with following(cluster, tmp_path):
        eventually(lambda: cluster.status()["backup"]["follows"])
        for node in (3, 4, 5):
            wait_for_backup(cluster, graph.write(src=[1], dst=[node]).epoch)
    assert verify(tmp_path) == [(2, 5)]

    kinds = "partitions/*/*_rows.*", "partitions/*/manifest_*", "keys/*", "parts/*", "log/*_3-4"
    rows, *_, piece = paths = [min(tmp_path.glob(it)) for it in kinds]
    for path in paths:
        sound, name = path.read_bytes(), str(path.relative_to(tmp_path))
        missing = "log/*_3-* is missing" if path == piece else f"{name} is missing"
        for harmed in bytes([sound[0] ^ 1]) + sound[1:], b"", None:
            path.unlink() if harmed is None else path.write_bytes(harmed)
            named = missing if harmed is None else f"{name} is damaged"
            assert named in failure(verify, tmp_path)
            assert named in failure(restore, cluster, tmp_path, "copy")
            graphs = {it["name"]: it["history"] for it in cluster.status()["graphs"]}
            assert not graphs.get("copy")
            # Otherwise the next attempt would skip the partitions that have arrived.
            if "copy" in graphs:
                run(BIN / "shoal", "drop", "copy", "--cluster", cluster.address)
        path.write_bytes(sound)
    assert restore(cluster, tmp_path, "copy", "--epoch", 2).num_edges == 2

    written = rows.stat().st_mtime_ns
    (foreign := tmp_path / "log/notes.txt").touch()
    assert re.search(r"Deleted [1-9]", back_up(cluster, tmp_path, "--keep", "0s"))
    assert verify(tmp_path) == [(5, 5)]
    assert [piece.exists(), foreign.exists(), list(tmp_path.glob("parts/*"))] == [False, True, []]
    assert rows.stat().st_mtime_ns == written
    assert restore(cluster, tmp_path, "last").num_edges == 5


@pytest.mark.parametrize("last", [3, 5])
def test_a_restore_that_met_damage_is_resumed(
    start_cluster: Any, tmp_path: Path, last: int
) -> None:
    cluster = start_cluster(1)
    graph = small_graph(cluster, partitions=2)
    with following(cluster, tmp_path):
        wait_for_backup(cluster, 1)
        for node in range(3, 7):
            wait_for_backup(cluster, graph.write(src=[1], dst=[node]).epoch)
    path = max(tmp_path.glob("partitions/*/*_rows.*"))
    sound = path.read_bytes()
    path.write_bytes(b"")
    assert "is damaged" in failure(restore, cluster, tmp_path, "copy", "--jobs", 1)
    path.write_bytes(sound)
    copy = restore(cluster, tmp_path, "copy", "--epoch", last)
    assert sorted(copy.sample([1], [-1]).n_id) == list(range(1, last + 2))


def test_writes_go_on_while_the_store_takes_nothing(start_cluster: Any, tmp_path: Path) -> None:
    """The servers keep the log for longer than the reboot of a follower's machine takes."""
    cluster, store = start_cluster(1), tmp_path / "store"
    graph = small_graph(cluster)
    with (
        (tmp_path / "errors").open("w") as errors,
        following(cluster, store, "--patience", "1s", stderr=errors) as process,
    ):
        wait_for_backup(cluster, 1)
        # With a file in place of this folder, every write to the store fails.
        (store / "unfinished").rename(store / "elsewhere")
        (store / "unfinished").touch()
        graph.write(src=[1], dst=[3])
        eventually(lambda: "cannot write the backup's" in (tmp_path / "errors").read_text())
        process.send_signal(signal.SIGSTOP)
        stopped = cluster.status()["backup"]["age"]
        while cluster.status()["backup"]["age"] < stopped + 63:
            ack = graph.write(src=[1], dst=[3])
            time.sleep(2)
        assert "see the output of" in run(BIN / "shoal", "status", "--cluster", cluster.address)
        (store / "unfinished").unlink()
        process.send_signal(signal.SIGCONT)
        wait_for_backup(cluster, ack.epoch)
    assert verify(store) == [(1, ack.epoch)]
    assert restore(cluster, store, "copy").num_edges == graph.num_edges


def test_a_killed_restore_shows_nothing_and_goes_on(start_cluster: Any, tmp_path: Path) -> None:
    cluster = start_cluster(3)
    graph = small_graph(cluster, partitions=24)
    with following(cluster, tmp_path / "store"):
        wait_for_backup(cluster, 1)
        ack = graph.write(src=np.arange(50), dst=np.zeros(50, int), key="once")
        wait_for_backup(cluster, ack.epoch)
    words = "restore", "--cluster", cluster.address, "--from", tmp_path / "store", "--graph", "copy"
    with subprocess.Popen([BIN / "shoal", *words, "--jobs", "1", "--scratch", tmp_path]) as process:
        eventually(lambda: list(cluster.folder.glob("*/graphs/*/replicas/*/upload*")))
        process.kill()
    assert [it["name"] for it in cluster.status()["graphs"] if it["history"]] == ["default"]
    copy = restore(cluster, tmp_path / "store", "copy")
    assert copy.write(src=np.arange(50), dst=np.zeros(50, int), key="once").epoch == ack.epoch
    assert copy.num_edges == 51


def test_a_backup_stops_when_its_graph_is_dropped(start_cluster: Any, tmp_path: Path) -> None:
    cluster = start_cluster(1)
    assert "no graph" in failure(back_up, cluster, tmp_path)
    assert "no finished backup" in failure(restore, cluster, tmp_path, "copy")
    small_graph(cluster)
    with following(cluster, tmp_path, stderr=subprocess.PIPE) as process:
        wait_for_backup(cluster, 1)
        run(BIN / "shoal", "drop", "default", "--cluster", cluster.address, "--force")
        assert b"has been dropped" in process.communicate(timeout=60)[1]
    assert restore(cluster, tmp_path, "default").num_edges == 1


@pytest.mark.parametrize("archive", sorted(FROZEN.glob("*.tar.xz")), ids=lambda it: it.name)
def test_a_backup_of_an_earlier_release(archive: Path, start_cluster: Any, tmp_path: Path) -> None:
    with tarfile.open(archive) as files:
        files.extractall(tmp_path, filter="data")
    cluster, expected = start_cluster(1), json.loads((tmp_path / "expected.json").read_text())
    assert [list(it) for it in verify(tmp_path / "backup")] == expected["epochs"]
    graph = restore(cluster, tmp_path / "backup", "default")
    assert graph.pins == expected["pins"]
    assert {name: graph.bookmark(name).decode() for name in expected["feeds"]} == expected["feeds"]
    for epoch, seen in expected["seen"].items():
        assert observe(graph.snapshot(int(epoch))) == seen, epoch


@pytest.mark.parametrize("version", os.environ.get("SHOAL_BACKUP_FORMATS", "11").split())
def test_files_of_an_earlier_format_are_backed_up(version: str, tmp_path: Path) -> None:
    with (
        unpacked(int(version), tmp_path) as answers,
        serving(tmp_path, answers["first_port"]) as at,
    ):
        words = BIN / "shoal", "backup", "--cluster", at, "--to"
        assert "shoal upgrade" in failure(run, *words, tmp_path / "early")
        run(BIN / "shoal", "upgrade", "--cluster", at)
        for story in STORIES:
            answered, store = answers["graphs"][story.name], tmp_path / f"backup of {story.name}"
            run(*words, store, "--graph", story.name)
            run(BIN / "shoal", "drop", story.name, "--cluster", at, "--force")
            run(BIN / "shoal", "restore", "--cluster", at, "--from", store, "--graph", story.name)
            check_epochs(at, story, answered, answered["digests"])
            assert settle(story, at, BIN / "shoal") == answered["settled"], story.name
