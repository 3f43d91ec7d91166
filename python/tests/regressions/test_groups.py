"""Groups of features that are replaced, or are given a past, beside writers, exports and swaps."""

import itertools
import json
import signal
import subprocess
import time
from typing import Any

import numpy as np
import pandas as pd
import pytest

import shoal
from cluster import BIN, PATIENCE, Cluster, eventually, run

NAMES = (f"graph-{number}" for number in itertools.count())


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("groups"), 1) as cluster:
        yield cluster


def load(cluster, **options):
    """The name of a graph whose clock is at 100, and whose node 3 was created at 50."""
    nodes = {"id": [1, 2, 3], "ts": [0, 0, 50], "x": np.float32([[1], [2], [3]])}
    edges, name = {"src": [1, 2], "dst": [2, 3], "ts": [10, 100]}, next(NAMES)
    shoal.import_graph(cluster.address, nodes, edges, time="ts", name=name, **options)
    return name


def command(cluster, name, *arguments):
    return [BIN / "shoal", *arguments, "--cluster", cluster.address, "--graph", name]


def backfill(cluster, name, **table):
    shoal.import_features(cluster.address, table, name="v", time="ts", graph=name)
    return cluster.connect(graph=name)


def copy_of(cluster, name, folder):
    printed, copy = run(*command(cluster, name, "export", "--out", folder)), next(NAMES)
    run(*command(cluster, copy, "import", *printed.split("ADDRS")[1].split()))
    return copy


def read(graph, ids, **options):
    return graph.features(ids, features=["v"], **options).features["v"][:, 0].tolist()


def test_an_overtaken_import_leaves_the_other_group_alone(cluster, tmp_path):
    name, count = load(cluster), 400_000
    graph, table = cluster.connect(graph=name), tmp_path / "table.parquet"
    pd.DataFrame({"id": 1, "ts": range(-count, 0), "v": 1}).to_parquet(table)
    options = ["--name", "v", "--time", "ts", "--table", table]
    with subprocess.Popen(command(cluster, name, "import-features", *options)) as first:
        while graph.snapshot().epoch == 1:
            assert first.poll() is None
        first.send_signal(signal.SIGSTOP)
        try:
            status = subprocess.run(
                command(cluster, name, "status"), capture_output=True, text=True
            )
            assert "the features v are hidden" in status.stdout
            backfill(cluster, name, id=[1], ts=[1], v=[5])
            graph.write(ids=[2], features={"v": [[9.0]]})
        finally:
            first.send_signal(signal.SIGCONT)
    assert first.returncode == 1
    assert read(cluster.connect(graph=name), [1, 2]) == [5, 9]


@pytest.mark.parametrize("group", ["x", "v"])
def test_rows_are_never_taken_for_another_type(cluster, group):
    name = load(cluster, dtype="float16")
    graph, rows = cluster.connect(graph=name), {group: np.float16([[1]])}
    graph.add_features("v", 1, "float16")
    writer = cluster.connect(graph=name)
    graph.drop_features(group)
    graph.add_features(group, 1, "float16")
    ack = writer.write(ids=[1], features=rows, key="before")
    graph.drop_features(group)
    graph.add_features(group, 1, "bfloat16")
    assert writer.write(ids=[1], features=rows, key="before") == ack
    with pytest.raises(shoal.InvalidArgument, match="bfloat16"):
        writer.write(ids=[1], features=rows)
    graph.drop_features(group)
    graph.add_features(group, 1, "float32")
    writer.write(ids=[1], features={group: [[3.0]]})
    assert writer.features([1], features=group).features[group].tolist() == [[3]]


def test_a_writer_goes_on_once_the_names_of_its_first_group_are_forgotten(servers: Any) -> None:
    cluster = servers(1, "--retention", "1s").up()
    name, columns = load(cluster), [f"spend_in_category_{it}_last_30_days" for it in range(700)]
    graph = cluster.connect(graph=name)
    graph.add_features("v", columns=columns)
    ingest = command(cluster, name, "ingest", "--name", "feed", "--group", "v")
    line = json.dumps({"id": 1, "time": 100, **dict.fromkeys(columns, 7)}) + "\n"
    with subprocess.Popen(ingest, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as feed:
        print(line, end="", file=feed.stdin, flush=True)
        eventually(lambda: graph.bookmark("feed"))
        for _ in range(4):
            graph.drop_features("v")
            time.sleep(1.5)
            graph.add_features("v", columns=columns)
        said = feed.communicate(line, timeout=PATIENCE)[1]
    assert feed.returncode == 0, said
    assert (cluster.connect(graph=name).features([1], features="v").features["v"] == 7).all()


def test_an_ingest_stops_when_its_group_gets_other_columns(cluster):
    name = load(cluster)
    graph = cluster.connect(graph=name)
    graph.add_features("v", columns=["a", "b"])
    ingest = command(cluster, name, "ingest", "--name", "feed", "--group", "v=a,b")
    line = '{"id": 1, "a": 1, "b": 2, "time": 100}\n'
    with subprocess.Popen(ingest, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as feed:
        print(line, end="", file=feed.stdin, flush=True)
        eventually(lambda: graph.bookmark("feed"))
        graph.drop_features("v")
        graph.add_features("v", columns=["b", "a"])
        assert "added again" in feed.communicate(line, timeout=PATIENCE)[1]
    assert read(cluster.connect(graph=name), [1]) == [0]


def test_a_row_that_an_imported_one_supersedes_is_counted(cluster):
    graph = backfill(cluster, load(cluster), id=[1], ts=[120], v=[2])
    assert graph.write(ids=[1, 2], features={"v": [[7.0], [7.0]]}, row_time=110).superseded == 1
    assert read(graph, [1, 2]) == [2, 7]


@pytest.mark.parametrize("row_step", [1, 20])
def test_rows_that_are_older_than_their_node_survive_an_export(cluster, tmp_path, row_step):
    name = load(cluster, row_step=row_step)
    graph = backfill(cluster, name, id=[3] * 5, ts=[10, 30, 42, 45, 70], v=[1, 2, 3, 4, 5])
    for it in (graph, cluster.connect(graph=copy_of(cluster, name, tmp_path))):
        assert read(it, [3] * 3, input_time=[50, 60, 80]) == [4 if row_step == 1 else 2, 4, 5]
        assert it.created([3]).tolist() == [50]


@pytest.mark.parametrize("change", ["add", "drop"])
def test_a_swap_does_not_undo_a_change_of_groups(cluster, tmp_path, change):
    name = load(cluster)
    graph, early = cluster.connect(graph=name), copy_of(cluster, name, tmp_path / "early")
    graph.add_features("v", 1) if change == "add" else graph.drop_features("x")
    swap = [BIN / "shoal", "swap", "--cluster", cluster.address, name]
    with pytest.raises(AssertionError, match="--force"):
        run(*swap, early)
    run(*swap, copy_of(cluster, name, tmp_path / "late"))


def test_seconds_are_not_taken_for_microseconds(cluster):
    name, time = next(NAMES), np.datetime64("2025-03-01", "us")
    edges = {"src": [1], "dst": [2], "ts": np.array([time])}
    shoal.import_graph(cluster.address, edges=edges, time="ts", name=name)
    with pytest.raises(shoal.InvalidArgument, match="1970"):
        backfill(cluster, name, id=[1], ts=[time.astype(int) // 10**6], v=[2])
    graph = backfill(cluster, name, id=[1, 1], ts=[0, time.astype(int) + 1], v=[1, 2])
    assert read(graph, [1], input_time=time) == [1]


def test_an_ingests_name_does_not_cover_the_same_records_of_another_relation(servers: Any) -> None:
    cluster, edge = servers(1).up(), {"src": [1], "dst": [1]}
    shoal.import_graph(cluster.address, edges={("u", it, "i"): edge for it in ("views", "buys")})

    def ingest(relation: str) -> Any:
        options = ["--name", "feed", "--edge-type", f"u,{relation},i"]
        return cluster.command("ingest", *options, input='{"src": 1, "dst": 1}\n')

    assert ingest("views").returncode == ingest("views").returncode == 0
    assert "differ from those already ingested" in ingest("buys").stderr

    (file := cluster.folder / "edges.csv").write_text("src,dst\n1,1\n")
    from_file = ["ingest", "--name", "files", "--edges", file, "--edge-type"]
    assert cluster.command(*from_file, "u,views,i").returncode == 0
    assert cluster.command(*from_file, "u,buys,i").returncode == 1


def test_imported_features_keep_to_the_limits_on_times(cluster):
    name = load(cluster, max_jump=50)
    with pytest.raises(shoal.InvalidArgument, match=r"max_jump.*shoal clock --move-to"):
        backfill(cluster, name, id=[1, 2], ts=[5, 151], v=[1, 2])
    graph = cluster.connect(graph=name)
    assert list(graph.feature_names) == ["x"]
    graph.write(src=[1], dst=[2], time=110)
    assert read(backfill(cluster, name, id=[1, 2], ts=[5, 151], v=[1, 2]), [1, 2]) == [1, 2]

    now, name = pd.Timestamp.now("UTC"), next(NAMES)
    edges = pd.DataFrame({"src": [1], "dst": [2], "ts": [now]})
    shoal.import_graph(cluster.address, edges=edges, time="ts", name=name)
    table = pd.DataFrame({"id": [1], "ts": [now + pd.Timedelta(hours=1)], "v": [1]})
    with pytest.raises(shoal.InvalidArgument, match="max_future"):
        shoal.import_features(cluster.address, table, name="v", time="ts", graph=name)


@pytest.mark.parametrize("group", ["x", "v"])
def test_a_running_loader_follows_a_group_that_is_added_again(cluster, group):
    name = load(cluster)
    graph = cluster.connect(graph=name)

    def replace(value, dtype="float32"):
        graph.drop_features(group)
        graph.add_features(group, 1, dtype)
        graph.write(ids=[1], features={group: np.array([[value]], dtype)})

    graph.add_features("v", 1)
    reader = cluster.connect(graph=name)
    replace(1)
    loader = shoal.Loader(
        reader, [1], [1] * 8, batch_size=1, prefetch=2, features=group == "x" or group
    )
    loop = iter(loader)
    assert next(loop).features[group][0] == 1
    replace(2)
    rest = [batch.features[group][0, 0] for batch in loop]
    assert rest[2:] == [2] * 5
    replace(3)
    assert loader([0]).features[group][0] == 3
    replace(4, "int32")
    with pytest.raises(shoal.InvalidArgument, match="make a new loader"):
        loader([0])
    graph.drop_features(group)
    with pytest.raises(shoal.InvalidArgument, match="no features named"):
        list(loader)


def test_the_columns_of_a_written_data_frame_are_matched_by_name(cluster):
    columns, names = {"a": [0], "b": [0]}, ["a", "b"]
    tables = {"id": [1], **columns}, {"src": [1], "dst": [1], **columns}
    options = {"features": names, "edge_attr": names, "name": next(NAMES)}
    graph = shoal.import_graph(cluster.address, *tables, **options)
    frame = pd.DataFrame({"b": [2], "a": [1]}, dtype="float32")
    graph.write(ids=[2], x=frame, src=[1], dst=[2], edge_attr=frame)
    batch = graph.sample([2], [1])
    assert batch.x[0].tolist() == batch.edge_attr[0].tolist() == [1, 2]
    with pytest.raises(shoal.InvalidArgument, match="has the columns"):
        graph.write(ids=[2], x=frame.rename(columns={"a": "c"}))


def test_a_key_gets_its_ack_from_a_client_that_knows_of_the_drop(cluster):
    graph, write = cluster.connect(graph=load(cluster)), {"ids": [1], "features": {"v": [[1.0]]}}
    graph.add_features("v", 1)
    ack = graph.write(**write, key="first")
    for change in (lambda: graph.drop_features("v"), lambda: graph.add_features("v", 2, "float16")):
        change()
        assert graph.write(**write, key="first") == ack
        with pytest.raises(shoal.InvalidArgument, match=r"features named .v."):
            graph.write(**write, key="second")
    assert read(graph, [1]) == [0]


@pytest.mark.parametrize(
    ("node", "time", "problem"), [(10_000, 81, "10000"), (5, 10**6, "more than max_jump")]
)
def test_an_import_of_features_whose_last_row_is_refused_keeps_no_node_alive(
    servers, node, time, problem
):
    ids, rules = np.arange(10_000), {"time": "t", "window": 100, "drop_idle": True}
    tables = {"id": ids, "t": 0 * ids}, {"src": [0], "dst": [1], "t": [90]}
    graph = shoal.import_graph(address := servers(1).up().address, *tables, **rules)
    rows = {"id": np.r_[ids, node], "t": np.r_[80 + 0 * ids, time]}
    rows["v"] = np.ones((len(ids) + 1, 128), np.float32)
    with pytest.raises(shoal.InvalidArgument, match=problem):
        shoal.import_features(address, rows, name="velocity", time="t")
    graph.write(src=[0], dst=[1], time=[130])
    assert graph.num_nodes == 2
