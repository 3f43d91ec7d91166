"""With `--backup-to`, each server carries its share of a backup or a restore: docs/backups.md."""

import os
import re
import signal
import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import shoal
from backups import back_up, following, restore, verify, wait_for_backup, workers_of
from cluster import BIN, Cluster, eventually, run
from s3_server import KEYS, running_s3
from story import newest

NODES = 4000


def load(cluster: Cluster) -> Cluster:
    """Imports a graph of 4 MB."""
    ids = np.arange(NODES)
    nodes = {"id": ids, "x": np.random.default_rng(0).random((NODES, 256), np.float32)}
    shoal.import_graph(cluster.address, nodes, {"src": ids, "dst": ids // 3}, partitions=12)
    return cluster


@pytest.fixture
def shared(start_cluster: Any, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Cluster:
    """Three servers that may use `tmp_path/shared`."""
    (tmp_path / "shared").mkdir()
    monkeypatch.setenv("SHOAL_BACKUP_TO", str(tmp_path / "shared"))
    return load(start_cluster(3))


def write_everywhere(graph: shoal.Graph, seed: int) -> int:
    ids = np.arange(seed % 4, NODES, 4)
    x = np.random.default_rng(seed).random((len(ids), 256), np.float32)
    return graph.write(ids=ids, x=x, src=ids, dst=ids // 2).epoch


def assert_same(copy: shoal.Graph, graph: shoal.Graph) -> None:
    own, other = (newest(it).sample(np.arange(NODES), [-1], seed=1) for it in (copy, graph))
    assert own.epoch == other.epoch
    assert np.array_equal(own.x, other.x)
    assert np.array_equal(own.edge_index, other.edge_index)


def megabytes_on_servers(output: str) -> float:
    """It fails if the command has itself carried as much as a megabyte."""
    return float(re.findall(r" (?:B|KiB) here and ([\d.]+) MiB on the servers", output)[0])


def restore_copy(cluster: Cluster, source: Any) -> list[Any]:
    return [
        BIN / "shoal",
        "restore",
        "--cluster",
        cluster.address,
        "--graph=copy",
        "--from",
        source,
    ]


def test_the_bytes_do_not_pass_through_the_command(shared: Cluster, tmp_path: Path) -> None:
    graph, store = shared.connect(), tmp_path / "shared/one"
    assert megabytes_on_servers(back_up(shared, store)) > 3.9
    with following(shared, store) as process:

        def written() -> int:
            return int(re.findall(r"wchar: (\d+)", Path(f"/proc/{process.pid}/io").read_text())[0])

        def is_left_to_the_servers() -> bool:
            """On a busy machine, the command may stand in for a late worker."""
            before = written()
            wait_for_backup(shared, write_everywhere(graph, before))
            return written() - before < 200_000

        eventually(is_left_to_the_servers)
    assert megabytes_on_servers(run(*restore_copy(shared, store))) > 4.7
    assert_same(shared.connect(graph="copy"), graph)
    eventually(lambda: not workers_of(shared) and not [*shared.folder.glob("*/backup-scratch/*")])
    assert not [*store.glob("probes/*")]


def test_servers_touch_no_other_place(shared: Cluster, tmp_path: Path) -> None:
    words = "backup", "--cluster", shared.address, "--to", tmp_path / "shared/../other"
    done = subprocess.run([BIN / "shoal", *words], capture_output=True, text=True, check=True)
    assert done.stderr.count("within its --backup-to") == 3
    assert "on the servers" not in done.stdout
    assert_same(restore(shared, tmp_path / "other", "copy"), shared.connect())


def test_servers_reach_s3_only_with_their_own_credentials(
    start_cluster: Any, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    run(BIN / "shoal", "keys", "--out", keys := tmp_path / "keys")
    with running_s3(tmp_path / "s3") as s3:
        assert s3
        monkeypatch.setenv("SHOAL_TLS_CA", str(keys / "ca.pem"))
        monkeypatch.setenv("SHOAL_TOKEN", (keys / "admin.token").read_text().strip())
        monkeypatch.setenv("SHOAL_BACKUP_TO", "s3://bucket/backups")
        s3.become_default(monkeypatch)
        cluster = load(start_cluster(3, "--keys", keys / "server"))
        with monkeypatch.context() as without:
            for name in KEYS:
                without.delenv(name)
            keyless = start_cluster(1, "--keys", keys / "server")

        url, graph = "s3://bucket/backups/one graph#1", cluster.connect()
        assert megabytes_on_servers(back_up(cluster, url)) > 3.9
        assert megabytes_on_servers(run(*restore_copy(cluster, url))) > 3.9
        assert_same(cluster.connect(graph="copy"), graph)
        assert "on the servers" not in back_up(cluster, "s3://bucket/backups-not")

        done = subprocess.run(
            restore_copy(keyless, url), capture_output=True, text=True, check=True
        )
        assert "there are no credentials" in done.stderr
        assert "on the servers" not in done.stdout
        assert_same(keyless.connect(graph="copy"), graph)


@pytest.mark.parametrize("harm", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "killed"])
def test_others_do_what_a_worker_does_not(shared: Cluster, tmp_path: Path, harm: int) -> None:
    graph, store = shared.connect(), tmp_path / "shared"
    with following(shared, store):
        wait_for_backup(shared, last := write_everywhere(graph, 1))
        for seed, worker in enumerate(eventually(lambda: workers_of(shared)), 2):
            os.kill(worker, harm)
            wait_for_backup(shared, last := write_everywhere(graph, seed))
    assert verify(store)[-1][1] == last
    eventually(lambda: not workers_of(shared))

    # Whoever opens this pipe waits, so the restore cannot end before its workers are harmed.
    rows = next(store.glob("partitions/0.7/*_rows.*"))
    rows.rename(tmp_path / "aside")
    os.mkfifo(rows)
    with subprocess.Popen(restore_copy(shared, store)) as process:
        eventually(lambda: [*shared.folder.glob("*/backup-scratch/*/*")])
        workers = workers_of(shared)
        for worker in workers:
            os.kill(worker, signal.SIGSTOP)
        (tmp_path / "aside").rename(rows)
        for worker in workers:
            os.kill(worker, harm)
    assert process.returncode == 0
    assert_same(shared.connect(graph="copy"), graph)


def test_damage_that_a_worker_meets_is_named(shared: Cluster, tmp_path: Path) -> None:
    back_up(shared, tmp_path / "shared")
    (rows := next(tmp_path.glob("shared/partitions/0.7/*_rows.*"))).unlink()
    with pytest.raises(AssertionError, match=f"nothing was restored: .*{rows.name} is missing"):
        restore(shared, tmp_path / "shared", "copy")
    assert [it["name"] for it in shared.status()["graphs"] if it["history"]] == ["default"]
