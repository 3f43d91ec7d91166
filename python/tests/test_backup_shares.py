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

NODES = 4000


@pytest.fixture
def shared(start_cluster: Any, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Cluster:
    """Three servers that may use `tmp_path/shared`, with a graph of 4 MB."""
    (tmp_path / "shared").mkdir()
    monkeypatch.setenv("SHOAL_BACKUP_TO", str(tmp_path / "shared"))
    cluster, ids = start_cluster(3), np.arange(NODES)
    nodes = {"id": ids, "x": np.random.default_rng(0).random((NODES, 256), np.float32)}
    shoal.import_graph(cluster.address, nodes, {"src": ids, "dst": ids // 3}, partitions=12)
    return cluster


def write_everywhere(graph: shoal.Graph, seed: int) -> int:
    ids = np.arange(seed % 4, NODES, 4)
    x = np.random.default_rng(seed).random((len(ids), 256), np.float32)
    return graph.write(ids=ids, x=x, src=ids, dst=ids // 2).epoch


def assert_same(copy: shoal.Graph, graph: shoal.Graph) -> None:
    own, other = (it.sample(np.arange(NODES), [-1], seed=1) for it in (copy, graph))
    assert own.epoch == other.epoch
    assert np.array_equal(own.x, other.x)
    assert np.array_equal(own.edge_index, other.edge_index)


def test_the_bytes_do_not_pass_through_the_command(shared: Cluster, tmp_path: Path) -> None:
    graph, store = shared.connect(), tmp_path / "shared/one"
    megabytes = r" KiB here and ([\d.]+) MiB on the servers"
    assert float(re.findall(megabytes, back_up(shared, store))[0]) > 3.9
    with following(shared, store) as process:
        eventually(lambda: shared.status()["backup"]["follows"])
        wait_for_backup(shared, write_everywhere(graph, 1))
        written = re.findall(r"wchar: (\d+)", Path(f"/proc/{process.pid}/io").read_text())
    assert int(written[0]) < sum(it.stat().st_size for it in store.glob("parts/*")) / 4
    place = "--cluster", shared.address, "--graph", "copy"
    output = run(BIN / "shoal", "restore", *place, "--from", store)
    assert float(re.findall(megabytes, output)[0]) > 4.7
    assert_same(shared.connect(graph="copy"), graph)
    eventually(lambda: not workers_of(shared) and not [*shared.folder.glob("*/backup-scratch/*")])
    assert not [*store.glob("probes/*")]


def test_servers_touch_no_other_place(shared: Cluster, tmp_path: Path) -> None:
    words = "backup", "--cluster", shared.address, "--to", tmp_path / "shared/../other"
    done = subprocess.run([BIN / "shoal", *words], capture_output=True, text=True, check=True)
    assert done.stderr.count("within its --backup-to") == 3
    assert "on the servers" not in done.stdout
    assert_same(restore(shared, tmp_path / "other", "copy"), shared.connect())


@pytest.mark.parametrize("harm", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "killed"])
def test_others_do_what_a_worker_does_not(shared: Cluster, tmp_path: Path, harm: int) -> None:
    graph, store = shared.connect(), tmp_path / "shared"
    with following(shared, store):
        wait_for_backup(shared, write_everywhere(graph, 1))
        for seed, worker in enumerate(workers_of(shared), 2):
            os.kill(worker, harm)
            wait_for_backup(shared, last := write_everywhere(graph, seed))
    assert verify(store)[-1][1] == last == 5
    eventually(lambda: not workers_of(shared))

    words = "restore", "--cluster", shared.address, "--from", store, "--graph", "copy"
    with subprocess.Popen([BIN / "shoal", *words]) as process:
        eventually(lambda: [*shared.folder.glob("*/backup-scratch/*/*")])
        os.kill(workers_of(shared)[0], harm)
    assert process.returncode == 0
    assert_same(shared.connect(graph="copy"), graph)


def test_damage_that_a_worker_meets_is_named(shared: Cluster, tmp_path: Path) -> None:
    back_up(shared, tmp_path / "shared")
    (rows := next(tmp_path.glob("shared/partitions/0.7/*_rows.*"))).unlink()
    with pytest.raises(AssertionError, match=f"nothing was restored: .*{rows.name} is missing"):
        restore(shared, tmp_path / "shared", "copy")
    assert [it["name"] for it in shared.status()["graphs"] if it["history"]] == ["default"]
