"""A graph that comes from a backup survives what an imported one does, and takes no more room."""

import shutil
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import shoal
from backups import back_up, following, restore, wait_for_backup
from cluster import eventually
from restores import restore as restore_from_disks


def restored_cluster(servers: Any, backup: Path) -> Any:
    """Three servers with a graph of strings that has had no write since its restore."""
    old, new = servers(1).up(), servers(3).up()
    graph = shoal.import_graph(old.address, edges={"src": ["alice"], "dst": ["shop"]}, partitions=2)
    graph.write(src=["bob"], dst=["shop"], create_missing=True)
    back_up(old, backup)
    restore(new, backup, "default")
    eventually(new.is_healthy)
    return new


def move(cluster: Any) -> None:
    cluster.stop(*cluster.all)
    for data in map(cluster.data, cluster.all):
        before = data.rename(cluster.folder / "before")
        shutil.copytree(before, data)
        shutil.rmtree(before)
    cluster.up()


@pytest.mark.parametrize("how", [move, restore_from_disks])
def test_it_survives_a_restore_from_disks(servers: Any, tmp_path: Path, how: Any) -> None:
    cluster = restored_cluster(servers, tmp_path)
    how(cluster)
    graph = cluster.connect()
    assert graph.degree(["shop"]).tolist() == [2]
    assert not any("is of a lost history" in cluster.log(it) for it in cluster.all)
    graph.write(src=["carol"], dst=["shop"], create_missing=True)
    assert graph.degree(["shop"]).tolist() == [3]


def test_its_files_come_back_if_an_earlier_release_set_them_aside(
    servers: Any, tmp_path: Path
) -> None:
    cluster = restored_cluster(servers, tmp_path)
    cluster.stop(*cluster.all)
    uploads = list(cluster.folder.glob("data-*/graphs/*/replicas/*/0"))
    assert len(uploads) >= 9
    for upload in uploads:
        upload.rename(upload.with_suffix(".lost-0123456789abcdef"))
    for earlier in cluster.folder.glob("data-*/graphs/*/earlier"):
        shutil.rmtree(earlier)
    assert cluster.up().connect().degree(["shop"]).tolist() == [2]


def test_a_restore_seals_the_history_in_its_log(servers: Any, tmp_path: Path) -> None:
    old, new, count = servers(1).up(), servers(1).up(), 100_000
    graph = shoal.import_graph(
        old.address,
        edges={"src": [0], "dst": [1], "t": [0]},
        time="t",
        partitions=1,
        max_jump=10**9,
    )
    with following(old, tmp_path):
        wait_for_backup(old, 1)
        for step in range(5):
            times = step * count + np.arange(count)
            ack = graph.write(src=times % 2, dst=1 - times % 2, time=times)
        wait_for_backup(old, ack.epoch)
    assert restore(new, tmp_path, "default").degree([0]).item() == 5 * count + 1
    # The server makes these checksums once the upload is whole, and before it seals anything.
    (installed,) = new.data(0).glob("graphs/*/replicas/*/0/pages.rows.1.0")
    sealed = [it.stat().st_mtime_ns for it in installed.parent.glob("segment.*")]
    assert any(it <= installed.stat().st_mtime_ns for it in sealed)


def test_what_waits_for_the_clock_must_fit(servers: Any, tmp_path: Path) -> None:
    old, small, ids = servers(1).up(), servers(1), np.arange(1000)
    edges = {"src": ids, "dst": ids[::-1], "t": 0 * ids}
    shoal.import_graph(old.address, edges=edges, time="t", partitions=4, directed=True)
    graph = old.connect()
    graph.set_feeds(["fast", "slow"], idle_after="1h")
    for day in range(3):
        new = 1000 + 300_000 * day + np.arange(300_000)
        graph.write(
            src=new, dst=new % 1000, time=day + 1, create_missing=True, bookmark=("fast", "", "")
        )
    back_up(old, tmp_path)
    small.wrappers[0] = ["prlimit", f"--rss={280 << 20}"]
    live = shoal.import_graph(small.up().address, edges={"src": [1], "dst": [2]})
    done = small.command("restore", "--from", tmp_path, "--graph", "copy", "--patience", "5s")
    assert "the graph does not fit" in done.stderr, done
    live.write(src=[1], dst=[2])
