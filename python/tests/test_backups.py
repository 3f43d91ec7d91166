"""`shoal backup` and `shoal restore --from`: docs/backups.md."""

import os
import re
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import shoal
from cluster import BIN, PATIENCE, eventually, run

PAYS, USES = ("account", "pays", "shop"), ("account", "uses", "device")
pytestmark = pytest.mark.filterwarnings("ignore::shoal.LateWarning")


def back_up(cluster: Any, to: Any, *more: Any, **options: Any) -> str:
    return run(BIN / "shoal", "backup", "--cluster", cluster.address, "--to", to, *more, **options)


def restore(cluster: Any, source: Any, name: str, *more: Any, **options: Any) -> Any:
    place = "--cluster", cluster.address, "--graph", name
    output = run(BIN / "shoal", "restore", *place, "--from", source, *more, **options)
    graph = cluster.connect(graph=name)
    assert f"epoch {graph.snapshot().epoch}:" in output
    return graph


def failure(command: Any, *words: Any) -> str:
    with pytest.raises(AssertionError) as raised:
        command(*words)
    return str(raised.value)


@contextmanager
def following(cluster: Any, to: Any, **options: Any) -> Iterator[subprocess.Popen[bytes]]:
    command = [BIN / "shoal", "backup", "--cluster", cluster.address, "--to", to, "--follow"]
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_backup(cluster: Any, epoch: int) -> None:
    eventually(lambda: (cluster.status()["backup"] or {"epoch": 0})["epoch"] >= epoch)


def small_graph(cluster: Any, **options: Any) -> Any:
    nodes = {"id": np.arange(50), "x": np.ones((50, 2), np.float32)}
    return shoal.import_graph(cluster.address, nodes, {"src": [1], "dst": [2]}, **options)


def rich_graph(cluster: Any) -> Any:
    """It has types, string ids, times, windows and idle nodes."""
    accounts = {"id": [f"a{it}" for it in range(9)], "t": [0] * 9, "x": np.ones((9, 2), np.float32)}
    pays = {"src": ["a0", "a1"], "dst": [1, 2], "t": [0, 0], "sum": [1.0, 2.0]}
    return shoal.import_graph(
        cluster.address,
        nodes={"account": accounts},
        edges={PAYS: pays, USES: {"src": ["a0"], "dst": [7], "t": [0]}},
        time="t",
        edge_attr={PAYS: ["sum"]},
        window={PAYS: 40, USES: 20},
        drop_idle=True,
        row_step=3,
        partitions=3,
    )


def write_day(graph: Any, day: int, **more: Any) -> Any:
    random = np.random.default_rng(day)
    payers = ["a0", *(f"a{it}" for it in random.integers(day, day + 6, 7))]
    times = 5 * day - random.integers(0, 8, 8)
    pays = {"src": payers, "dst": random.integers(1, 4, 8), "time": times}
    rows = {"ids": ["a0", f"a{day}"], "x": np.full((2, 2), day, np.float32)}
    return graph.write(
        nodes={"account": rows | {"row_time": 5 * day - int(random.integers(8, 20))}},
        edges={
            PAYS: pays | {"edge_attr": random.random((8, 1), np.float32)},
            USES: {"src": payers[:2], "dst": [7, day], "time": 5 * day},
        },
        remove={PAYS: {"src": payers[2:4], "dst": [1, 2]}},
        create_missing=True,
        **more,
    )


def contents(graph: Any) -> list[Any]:
    seen = [graph.clock]
    for past in ({}, {"input_time": graph.clock - 4, "time_window": 12}):
        batch = graph.sample(("account", ["a0"]), [5, 4, 3], seed=3, **past)
        seen += [batch[it].n_id.tolist() for it in ("account", "shop", "device")]
        seen += [batch["account"].x.tolist(), batch[PAYS].edge_attr.tolist()]
        seen += [(batch[it].edge_index.tolist(), batch[it].time.tolist()) for it in (PAYS, USES)]
    return seen


def test_any_epoch_goes_on_as_the_original_did(start_cluster: Any, tmp_path: Path) -> None:
    old, new = start_cluster(3), start_cluster(1)
    graph, acks, seen, sizes = rich_graph(old), {}, {}, {}

    def live(days: range) -> None:
        for day in days:
            acks[day], seen[day] = write_day(graph, day, key=f"day {day}"), contents(graph)
            sizes[day] = graph.num_nodes, graph.num_edges

    graph.add_features("more", dim=1, node_type="account")
    live(range(1, 8))
    graph.set_window({USES: 25})
    graph.write(nodes={"account": {"ids": ["a0"], "features": {"more": np.float32([[4]])}}})
    live(range(8, 16))
    graph.snapshot().pin("early")
    live(range(16, 20))
    with following(old, tmp_path):
        wait_for_backup(old, acks[19].epoch)
        live(range(20, 30))
        wait_for_backup(old, acks[29].epoch)
    live(range(30, 34))

    for day in (29, 24, 15):
        copy = restore(new, tmp_path, f"day{day}", *["--epoch", acks[day].epoch] * (day < 29))
        assert contents(copy) == seen[day]
        assert contents(copy.snapshot("early")) == seen[15]
        assert copy.features(("account", ["a0"]), features=["more"]).features["more"].item() == 4
        assert copy.history != graph.history
        for later in range(day, day + 5):
            ack, original = write_day(copy, later, key=f"day {later}"), acks[later]
            assert (ack.epoch, contents(copy)) == (original.epoch, seen[later])
            assert (copy.num_nodes, copy.num_edges) == sizes[later]
    assert "neither covers" in failure(restore, new, tmp_path, "other", "--epoch", acks[9].epoch)
    assert "already has a graph" in failure(restore, new, tmp_path, "day29")


def test_a_consumer_resumes_from_its_bookmark(start_cluster: Any, tmp_path: Path) -> None:
    old, new = start_cluster(1), start_cluster(3)
    small_graph(old)

    def ingest(cluster: Any, records: int) -> None:
        lines = "".join(f'{{"src": 0, "dst": {it}}}\n' for it in range(1, records + 1))
        run(BIN / "shoal", "ingest", "--cluster", cluster.address, "--name", "feed", input=lines)

    ingest(old, 20)
    back_up(old, tmp_path)
    ingest(old, 30)
    copy = restore(new, tmp_path, "default")
    assert copy.degree([0]).item() == 20
    ingest(new, 40)
    assert new.connect().sample([0], [-1]).n_id.tolist() == list(range(41))
    assert new.connect().degree([0]).item() == 40
    assert "another graph" in failure(back_up, new, tmp_path)

    new.kill(0, 1, 2)
    new.restart_the_dead()
    assert new.connect().degree([0]).item() == 40


def test_no_restore_brings_an_erased_node_back(start_cluster: Any, tmp_path: Path) -> None:
    old, new, secret = start_cluster(1), start_cluster(1), np.float32([1234.5, 6789.25])
    nodes = {"id": ["ann", "bob", "cy"], "x": np.float32([secret, [1, 1], [2, 2]])}
    graph = shoal.import_graph(old.address, nodes, {"src": ["ann"], "dst": ["bob"]})
    graph.write(src=["cy"], dst=["bob"])
    graph.snapshot().pin("early")
    graph.write(src=["cy"], dst=["ann"])
    with following(old, tmp_path / "live"):
        wait_for_backup(old, 3)
        graph.erase(["ann"])
        wait_for_backup(old, 4)
    back_up(old, tmp_path / "later")

    for folder, epoch in [("live", 4), ("live", 3), ("live", 2), ("later", 4), ("later", 2)]:
        place = "--cluster", new.address, "--graph", f"{folder}{epoch}"
        run(BIN / "shoal", "restore", *place, "--from", tmp_path / folder, "--epoch", epoch)
        copy = new.connect(graph=place[-1])
        copy.write(src=["bob"], dst=["dee"], create_missing=True)
        assert (len(copy.sample(["bob"], [-1, -1]).n_id), copy.num_nodes) == (3, 3)
        with pytest.raises(shoal.UnknownNode):
            copy.features(["ann"])

    def has_secret(path: Path) -> bool:
        with suppress(OSError):
            return secret.tobytes() in path.read_bytes()
        return False

    def files() -> list[Path]:
        return [Path(at, name) for at, _, names in os.walk(new.folder) for name in names]

    eventually(lambda: not any(map(has_secret, files())))


def test_damage_is_named_and_old_backups_expire(start_cluster: Any, tmp_path: Path) -> None:
    cluster = start_cluster(1)
    graph = small_graph(cluster, partitions=2)
    back_up(cluster, tmp_path)
    with following(cluster, tmp_path):
        eventually(lambda: cluster.status()["backup"]["follows"])
        for node in (3, 4, 5):
            wait_for_backup(cluster, graph.write(src=[1], dst=[node]).epoch)
    assert "Epochs 1 to 4 can" in back_up(cluster, tmp_path, "--verify")

    (piece,), rows = tmp_path.glob("log/*_2-3"), next(tmp_path.glob("files/*_rows.*"))
    for path, missing in [(rows, rows.name), (piece, "log/*_2-")]:
        sound = path.read_bytes()
        path.write_bytes(bytes([sound[0] ^ 1]) + sound[1:])
        for named in (f"{path.name} is damaged", missing):
            assert named in failure(back_up, cluster, tmp_path, "--verify")
            assert named in failure(restore, cluster, tmp_path, "copy")
            path.unlink(missing_ok=True)
        path.write_bytes(sound)
    assert [it["name"] for it in cluster.status()["graphs"] if it["history"]] == ["default"]
    assert restore(cluster, tmp_path, "copy", "--epoch", 1).num_edges == 1

    written = rows.stat().st_mtime_ns
    assert re.search(r"Deleted [1-9]", back_up(cluster, tmp_path, "--keep", "0s"))
    assert "Epochs 4 to 4 can" in back_up(cluster, tmp_path, "--verify")
    assert not piece.exists()
    assert rows.stat().st_mtime_ns == written
    assert restore(cluster, tmp_path, "last").num_edges == 4


def test_a_backup_that_fell_behind_starts_again(start_cluster: Any, tmp_path: Path) -> None:
    cluster = start_cluster(1)
    graph = small_graph(cluster)
    with following(cluster, tmp_path) as process:
        wait_for_backup(cluster, 1)
        process.send_signal(signal.SIGSTOP)
        while cluster.status()["backup"]["age"] < 70:
            ack = graph.write(src=[1], dst=[3])
            time.sleep(2)
        process.send_signal(signal.SIGCONT)
        wait_for_backup(cluster, ack.epoch)
    assert re.findall(r"Epochs (\d+) to (\d+)", back_up(cluster, tmp_path, "--verify")) == [
        ("1", "1"),
        (str(ack.epoch),) * 2,
    ]
    assert restore(cluster, tmp_path, "copy").num_edges == graph.num_edges


def test_an_object_store_may_be_killed(start_cluster: Any, s3: Any) -> None:
    cluster, url = start_cluster(1), "s3://bucket/backups/one"
    s3.files.create_dir("bucket")
    graph = small_graph(cluster)
    with following(cluster, url, env=s3.env):
        wait_for_backup(cluster, graph.write(src=[1], dst=[3]).epoch)
        s3.kill()
        ack = graph.write(src=[1], dst=[4])
        s3.start()
        s3.wait()
        wait_for_backup(cluster, ack.epoch)
    assert f"to {ack.epoch} can" in back_up(cluster, url, "--verify", env=s3.env)
    assert restore(cluster, url, "copy", env=s3.env).sample([1], [-1]).n_id.tolist() == [1, 2, 3, 4]


def test_a_cluster_that_is_lost_under_load_matches_the_oracle(tmp_path: Path) -> None:
    words = "check --backup --typed --time --seed 1 --servers 3 --only kill --faults 2 --slack 10s"
    run(BIN / "shoal", *words.split(), "--dir", tmp_path, timeout=5 * PATIENCE)
