"""Changing the window and the row step of a live graph."""

import datetime
import resource
import subprocess
from pathlib import Path

import numpy as np
import pytest

import shoal
from cluster import BIN, Cluster, eventually, run

TIMES = np.arange(0, 101, 10)
NODES = {"id": [1, *(TIMES + 1000)], "t": [0, *TIMES], "x": np.zeros((12, 1), np.float32)}
EDGES = {"src": np.ones_like(TIMES), "dst": TIMES + 1000, "t": TIMES}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("rules"), 3) as cluster:
        yield cluster


def edge_times(reader, **options) -> list[int]:
    return sorted(reader.sample([1], [-1], **options).time.tolist())


def test_a_window_is_added_and_lengthened_and_earlier_epochs_keep_theirs(cluster) -> None:
    graph = shoal.import_graph(cluster.address, NODES, EDGES, time="t", name="window")
    other, before = cluster.connect(graph="window"), graph.snapshot()
    with pytest.raises(shoal.InvalidArgument, match="force=True"):
        graph.set_window(30)
    epoch = graph.set_window(30, force=True)
    for reader in graph, other.snapshot(epoch):
        assert edge_times(reader) == [70, 80, 90, 100]
        assert (reader.horizon, reader.window) == (70, 30)
        with pytest.raises(shoal.InvalidArgument, match="needs a time_window"):
            edge_times(reader, input_time=[90])
    assert graph.num_edges == 4

    shown = run(BIN / "shoal", "window", "--cluster", cluster.address, "--graph=window", "--set=60")
    assert "window    60" in shown
    assert graph.write(src=[1], dst=[1], time=125).clock == 100
    assert (graph.horizon, graph.window) == (70, 60)
    with pytest.raises(shoal.TimeExpired):
        edge_times(graph, input_time=[100], time_window=31)
    graph.write(src=[1], dst=[1], time=145)
    assert (graph.horizon, edge_times(graph)) == (85, [90, 100, 125, 145])
    assert (before.horizon, before.window) == (None, None)
    assert edge_times(before, input_time=[100]) == TIMES.tolist()


def test_a_shorter_window_drops_idle_nodes_and_a_longer_one_brings_none_back(cluster) -> None:
    options = {"time": "t", "window": 500, "drop_idle": True, "name": "idle"}
    graph = shoal.import_graph(cluster.address, NODES, EDGES, **options)
    graph.set_window(10, force=True)
    graph.set_window(500)
    assert graph.num_nodes == 3
    with pytest.raises(shoal.UnknownNode):
        graph.features([1050])
    graph.write(ids=[1050], x=np.float32([[7]]), row_time=300)
    assert graph.features([1050]).x.tolist() == [[7]]


@pytest.mark.parametrize("same_host", [True, False])
def test_a_new_row_step_changes_no_earlier_time(cluster, same_host, tmp_path) -> None:
    name = f"step-{same_host}".lower()
    graph = shoal.import_graph(cluster.address, NODES, EDGES, time="t", row_step=8, name=name)
    reader = cluster.connect(graph=name, same_host=same_host)
    for time in range(101, 160):
        if step := {102: 3, 116: 50}.get(time):
            graph.set_row_step(step)
        epoch = graph.write(ids=[1], x=np.float32([[time]]), row_time=time).epoch
    starts = np.array([0, 104, 105, 108, 111, 114, 117, 150])
    for times in np.array_split(np.arange(100, 160), 10):
        rows = reader.snapshot(epoch).features(np.ones_like(times), input_time=times).x
        assert rows[:, 0].tolist() == starts[np.searchsorted(starts, times, "right") - 1].tolist()
    assert reader.row_step == 50
    export = ["export", "--cluster", cluster.address, "--graph", name, "--out", tmp_path / "out"]
    printed, copy = run(BIN / "shoal", *export).split("ADDRS")[1].split(), f"{name}-copy"
    run(BIN / "shoal", "import", "--cluster", cluster.address, "--graph", copy, *printed)
    times = np.arange(100, 160)
    rows = cluster.connect(graph=copy).features(np.ones_like(times), input_time=times).x
    assert rows[:, 0].tolist() == starts[np.searchsorted(starts, times, "right") - 1].tolist()


def test_each_relation_has_its_own_window_and_wrong_ones_are_refused(cluster) -> None:
    pays, knows, owns = (("account", name, "account") for name in ("pays", "knows", "owns"))
    days = np.datetime64("2024-01-01", "s") + np.arange(10) * np.timedelta64(1, "D")
    edges = {"src": [1] * 10, "dst": [2] * 10}
    edges = {pays: edges | {"t": days}, knows: edges | {"t": days}, owns: edges}
    nodes = {"account": {"id": [1, 2], "x": [0.0, 1.0]}}
    graph = shoal.import_graph(cluster.address, nodes, edges, time="t", name="typed")
    for wrong in 5, "0s", "soon", None, {owns: "1d"}, {"likes": "1d"}:
        with pytest.raises(shoal.InvalidArgument):
            graph.set_window(wrong, force=True)
    graph.set_window({pays: datetime.timedelta(days=2)}, force=True)
    assert [graph.degree(("account", [2]), it)[0] for it in (pays, knows, owns)] == [3, 10, 10]
    assert graph.degree(("account", [1]), "rev_pays")[0] == 3
    assert (graph.window[pays], graph.window[knows]) == (2 * 86_400, None)
    graph.set_window("4d", force=True)
    assert [graph.degree(("account", [2]), it)[0] for it in (pays, knows, owns)] == [3, 5, 10]


def test_the_default_step_is_sealed_too(cluster) -> None:
    ids, times = np.arange(3000) ** 2 % 97, np.arange(3000)
    x = np.repeat(times[:, None], 1024, axis=1).astype(np.float32)
    nodes, edges = {"id": ids, "t": times, "x": x}, {"src": [0], "dst": [1], "t": [3000]}
    graph = shoal.import_graph(cluster.address, nodes, edges, time="t", name="spans")
    graph.write(src=[0], dst=[1], time=3001)
    eventually(lambda: any(cluster.folder.rglob("sealed-ends*")))
    assert (graph.features(ids, input_time=times).x == x).all()


def test_sealed_files_are_closed_when_the_limit_on_open_files_falls(tmp_path) -> None:
    days, ids = np.divmod(np.arange(300 * 64), 64)
    x = np.repeat(days[:, None], 4096, axis=1).astype(np.float32)
    nodes, edges = {"id": ids, "t": days, "x": x}, {"src": [0], "dst": [1], "t": [300]}
    with Cluster(tmp_path, 1) as cluster:
        shoal.import_graph(cluster.address, nodes, edges, time="t", partitions=1)
        pid = cluster.servers[0]["pid"]
        eventually(lambda: len(list(Path(f"/proc/{pid}/fd").iterdir())) > 256)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (256, 256))
        rows = cluster.connect().features(ids[::64], input_time=days[::64]).x
        assert rows[:, 0].tolist() == list(range(300))


def test_a_swap_does_not_undo_a_change_in_silence(cluster, tmp_path) -> None:
    graphs = [shoal.import_graph(cluster.address, NODES, EDGES, time="t", name="a")]
    run(BIN / "shoal", "export", "--cluster", cluster.address, "--graph", "a", "--out", tmp_path)
    graphs += [
        shoal.import_graph(cluster.address, tmp_path / "nodes", tmp_path / "edges", name="b")
    ]
    graphs[0].set_row_step(5)
    for graph in graphs:
        graph.write(src=[1], dst=[1000], time=110, bookmark=("feed", "", "1"))
    command = [BIN / "shoal", "swap", "--cluster", cluster.address, "a", "b"]
    refused = subprocess.run(command, capture_output=True, text=True)
    assert '"a" has writes without a bookmark' in refused.stderr


def test_the_rules_of_many_relations_can_be_changed_often_and_exported(tmp_path) -> None:
    now, relations = 10**15, [("a", f"r{it}", "a") for it in range(400)]
    edges = {it: {"src": [1], "dst": [2], "t": [now]} for it in relations}
    windows = {it: now // 10 + at for at, it in enumerate(relations)}
    with Cluster(tmp_path / "cluster", 1) as cluster:
        graph = shoal.import_graph(cluster.address, edges=edges, time="t", window=windows)
        before = graph.snapshot()
        graph.set_window({relations[0]: 1000}, force=True)
        for count in range(260):
            graph.set_row_step(2 + count % 2)
        assert graph.horizon[relations[0]] == now - 1000
        assert before.horizon[relations[0]] == now - now // 10
        run(BIN / "shoal", "export", "--cluster", cluster.address, "--out", tmp_path / "out")
        schema = ["--schema", tmp_path / "out" / "graph.toml"]
        run(BIN / "shoal", "import", "--cluster", cluster.address, "--graph", "copy", *schema)
        assert cluster.connect(graph="copy").horizon == graph.horizon
