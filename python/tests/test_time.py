"""Times and edge data: import, writes, reads about the past, the window, ingest and export."""

import datetime
import json
import shlex
import subprocess

import numpy as np
import pandas as pd
import pytest
from scipy import stats

import shoal
from cluster import BIN, Cluster, eventually, run
from timed_graph import NODES, SPAN, TimedGraph, arrays

DATA = TimedGraph()
ROW = np.zeros((1, 2), np.float32)


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    """No test writes to it."""
    with Cluster(tmp_path_factory.mktemp("timed"), 3) as cluster:
        DATA.load(cluster, partitions=4, row_step=10)
        yield cluster


@pytest.fixture
def load(start_cluster):
    return lambda **options: DATA.load(start_cluster(1), **{"partitions": 3} | options)


def write_edges(graph, src, dst, time, **more):
    count = len(src)
    columns = {"edge_attr": np.zeros((count, 2), np.float32), "e_id": 10_000 + np.arange(count)}
    return graph.write(src=src, dst=dst, time=time, **columns | more)


@pytest.mark.parametrize("same_host", [True, False])
@pytest.mark.parametrize("window", [None, 0, 30])
def test_each_seed_sees_just_the_edges_and_rows_of_its_time(shared, window, same_host):
    graph, seeds, times = shared.connect(same_host=same_host), [5, 5, 9, 70], [40, 79, 100, 1]
    for _ in range(2):  # The second time, the rows come from the cache.
        batch = graph.sample(seeds, [-1, -1], input_time=times, time_window=window)
        assert batch.n_id[:4].tolist() == seeds
        assert (batch.batch[batch.edge_index[0]] == batch.batch[batch.edge_index[1]]).all()
        assert len(set(zip(batch.batch, batch.n_id, strict=True))) == len(batch.n_id)
        for place, (node, seed) in enumerate(zip(batch.n_id, batch.batch, strict=True)):
            assert batch.x[place].tolist() == DATA.row(node, times[seed], step=10)
            if place < sum(batch.num_sampled_nodes[:2]):
                earliest = 0 if window is None else times[seed] - window
                drawn = batch.e_id[batch.edge_index[1] == place]
                assert drawn.tolist() == DATA.entries(node, earliest, times[seed])
        assert (batch.time == DATA.edges["time"][batch.e_id]).all()
        assert (batch.edge_attr == DATA.edges["edge_attr"][batch.e_id]).all()
    assert same_host or batch.stats["rows_from_cache"] > 0


def test_last_takes_the_latest_edges_and_a_plain_batch_has_edge_data_too(shared):
    graph = shared.connect()
    last = graph.sample([5], [3], input_time=80, temporal_strategy="last")
    assert last.e_id.tolist() == DATA.entries(5, 0, 80)[-3:]
    plain = graph.sample([5], [-1])
    assert (plain.e_id.tolist(), plain.batch) == (DATA.entries(5, 0, SPAN), None)
    assert plain.x[0].tolist() == DATA.row(5, SPAN)
    assert graph.features([5, 5], input_time=[19, 60]).x.tolist() == [
        DATA.row(5, time, step=10) for time in (19, 60)
    ]
    assert (graph.clock, graph.horizon, graph.snapshot().clock) == (SPAN, None, SPAN)


def test_each_distinct_row_crosses_the_network_once(start_cluster):
    cluster, dim = start_cluster(1), 4096
    nodes = {"id": [0, 0, 1], "time": [0, 50, 0], "x": np.ones((3, dim), np.float32)}
    shoal.import_graph(cluster.address, nodes, {"src": [0], "dst": [1], "time": [0]}, time="time")
    graph = cluster.connect(same_host=False, cache_bytes=0)
    batch = graph.sample([0] * 100, [1], input_time=np.arange(100))
    assert len(batch.n_id) == 200
    assert batch.stats["bytes_received"] // (4 * dim) == 3


def test_the_draw_is_uniform_in_a_window_that_is_part_imported_and_part_written(load):
    graph = load()
    write_edges(graph, [5] * 12, np.arange(12), SPAN + np.arange(12))
    inside = DATA.entries(5, SPAN + 8 - 60, SPAN) + list(range(10_000, 10_009))
    asked = {"input_time": SPAN + 8, "time_window": 60, "features": False}
    drawn = np.concatenate([graph.sample([5], [3], seed, **asked).e_id for seed in range(1500)])
    ids, counts = np.unique(drawn, return_counts=True)
    assert ids.tolist() == sorted(inside)
    assert stats.chisquare(counts).pvalue > 1e-4


def test_the_past_replays_without_a_pin_after_a_million_writes_on_other_partitions(load, shared):
    asked = {"seeds": np.arange(NODES), "fanouts": [3, 2], "seed": 7, "input_time": SPAN - 1}
    before, graph = arrays(shared.connect().sample(**asked)), load(partitions=7, row_step=10)
    rng, everyone = np.random.default_rng(1), np.arange(NODES)
    for _ in range(10):  # Half of them are late, and must not be put in the past.
        src, dst, time = *rng.integers(NODES, size=(2, 100_000)), rng.integers(200, size=100_000)
        rows = {"ids": everyone, "x": rng.random((NODES, 2), np.float32), "row_time": time[:NODES]}
        write_edges(graph, src, dst, time, **rows)
    assert arrays(graph.sample(**asked)) == before


def test_what_is_late_keeps_its_time_and_is_listed_where_it_arrived(load):
    graph = load()
    ack = write_edges(graph, [1] * 4, [2] * 4, [SPAN + 5, 7, 3, SPAN + 2], key="late")
    batch = graph.sample([1], [4], input_time=SPAN + 5, temporal_strategy="last")
    assert batch.time.tolist() == [7, 3, SPAN + 2, SPAN + 5]
    assert 10_001 not in graph.sample([1], [-1], input_time=SPAN - 1).e_id
    assert batch.e_id.tolist() == [10_001, 10_002, 10_003, 10_000]
    assert (ack.clock, graph.clock) == (SPAN, SPAN + 5)
    assert write_edges(graph, [1] * 4, [2] * 4, [SPAN + 5, 7, 3, SPAN + 2], key="late") == ack
    with pytest.raises(shoal.InvalidArgument, match="other contents"):
        write_edges(graph, [1] * 4, [2] * 4, [SPAN + 5, 7, 4, SPAN + 2], key="late")


def test_a_row_without_a_time_is_seen_only_after_its_writes_edges(load):
    graph, rows = load(), np.full((2, 2), 9, np.float32)
    write_edges(graph, [500, 500], [1, 1], [110, 120], ids=[500, 1], x=rows)
    assert graph.created([500]).tolist() == [110]
    assert graph.features([1, 1], input_time=[119, 120]).x.tolist() == [DATA.row(1, SPAN), [9, 9]]
    with pytest.raises(shoal.UnknownNode) as caught:
        graph.sample([1, 500], [1], input_time=109)
    assert caught.value.ids == [500]


def test_a_wrong_write_is_refused_whole(load):
    graph = load(max_late=10, max_jump=10)
    good = {"src": [1], "dst": [500], "time": [SPAN], "edge_attr": [[1, 2]], "e_id": [1]}
    good |= {"ids": [500], "x": ROW}
    for change, words in [
        ({"time": None}, "give each edge its time"),
        ({"e_id": None}, "give each edge its e_id"),
        ({"edge_attr": None}, "give each edge its edge_attr"),
        ({"edge_attr": [[1, 2, 3]]}, r"shape \(1, 2\)"),
        ({"time": [1.5]}, "integers"),
        ({"time": [-(2**63)]}, "not a valid time"),
        ({"time": [SPAN - 11]}, "max-late"),
        ({"time": [SPAN + 11]}, "max-jump"),
        ({"row_time": [SPAN + 1]}, "first row"),
    ]:
        with pytest.raises(shoal.InvalidArgument, match=words):
            graph.write(**good | change)
    assert (graph.snapshot().epoch, graph.clock) == (1, SPAN)
    address = graph._settings["addresses"]
    assert "500" in run(BIN / "shoal", "clock", "--cluster", address, "--move-to", 500)
    assert graph.write(**good | {"time": [505]}).clock == 500


def test_a_graph_without_times_says_so(graph):
    assert (graph.clock, graph.horizon) == (None, None)
    for call in [
        lambda: graph.sample([0], [1], input_time=5),
        lambda: graph.features([0], input_time=5),
        lambda: graph.write(src=[0], dst=[1], time=[5]),
    ]:
        with pytest.raises(shoal.InvalidArgument, match="--time"):
            call()
    with pytest.raises(shoal.InvalidArgument, match="input_time"):
        graph.sample([0], [1], time_window=5)
    batch = graph.sample([0, 0], [-1], disjoint=True)
    assert batch.time is None
    assert batch.n_id[batch.batch == 0].tolist() == graph.sample([0], [-1]).n_id.tolist()


def test_a_window_moves_with_the_clock_and_a_pin_holds_it(load):
    graph = load(window=50)
    pinned = graph.snapshot().pin("before")
    write_edges(graph, [1], [2], [SPAN + 20])
    assert (graph.horizon, pinned.horizon) == (70, 50)
    assert graph.sample([5], [-1]).e_id.tolist() == DATA.entries(5, 70, SPAN)
    assert pinned.sample([5], [-1], input_time=80, time_window=30).e_id.tolist() == DATA.entries(
        5, 50, 80
    )
    graph.sample([5], [1], input_time=80, time_window=10)
    with pytest.raises(shoal.TimeExpired):
        graph.sample([5], [1], input_time=80, time_window=11)
    with pytest.raises(shoal.TimeExpired):
        graph.features([5], input_time=69)
    with pytest.raises(shoal.InvalidArgument, match="time_window"):
        graph.sample([5], [1], input_time=80)


def test_an_idle_node_is_dropped_skipped_and_created_anew(start_cluster):
    cluster = start_cluster(1)
    nodes = {"id": [1, 2, 3, 4], "time": [0] * 4, "x": np.ones((4, 2), np.float32)}
    edges = {"src": [1, 3], "dst": [2, 4], "time": [5, 10]}
    graph = shoal.import_graph(
        cluster.address, nodes, edges, time="time", window=10, drop_idle=True, max_jump=10
    )
    graph.features([1, 2, 3, 4])
    graph.write(src=[3], dst=[3], time=[16])
    with pytest.raises(shoal.UnknownNode):
        graph.features([1])
    loader = shoal.Loader(graph, [1], [1, 3, 2, 4], batch_size=3, skip_unknown=True, locality=True)
    assert sorted(place for batch in loader for place in batch.input_id) == [1, 3]
    assert loader.skipped == 2
    graph.write(ids=[1], x=ROW, row_time=[17])
    assert graph.sample([1], [-1]).x.tolist() == ROW.tolist()
    assert graph.num_nodes == 3  # Node 2 has gone, and node 1 counts once.


def test_edge_attributes_of_another_type_are_refused_like_rows(start_cluster):
    edges = {"src": [1], "dst": [2], "amount": [1.0]}
    graph = shoal.import_graph(start_cluster(1).address, edges=edges, edge_attr="amount")
    for wrong, words in [
        (np.array([0.1]), "holds float64"),
        (np.array([2**24 + 1]), "holds int64"),
        ([1e39], "too large"),
    ]:
        with pytest.raises(shoal.InvalidArgument, match=words):
            graph.write(src=[1], dst=[2], edge_attr=wrong)
    graph.write(src=[1], dst=[2], edge_attr=[0.1])
    graph.write(src=[1], dst=[2], edge_attr=np.float32([0.2]))
    assert sorted(graph.sample([1], [-1]).edge_attr[:, 0]) == list(np.float32([0.1, 0.2, 1.0]))


def test_a_count_that_includes_dropped_nodes_is_not_passed_off_as_exact(start_cluster):
    cluster = start_cluster(5)
    nodes = {"id": [1, 2], "time": [0, 0], "x": np.ones((2, 2), np.float32)}
    edges = {"src": [1], "dst": [2], "time": [5]}
    shoal.import_graph(cluster.address, nodes, edges, time="time", window=10, drop_idle=True)
    eventually(lambda: cluster.status()["healthy"])
    cluster.kill(*(it["server"] for it in cluster.status()["partitions"][0]["replicas"]))
    eventually(lambda: "includes those that have been dropped" in str(cluster.status()["problems"]))


def test_timestamps_keep_their_unit_and_have_limits(start_cluster):
    cluster, day = start_cluster(1), datetime.timedelta(days=1)
    when = pd.to_datetime(["2025-03-01", "2025-03-02", "2025-03-04"], utc=True).as_unit("ms")
    edges = pd.DataFrame({"src": 1, "dst": [2, 3, 4], "at": when, "amount": [1.0, 2.0, 3.0]})
    graph = shoal.import_graph(
        cluster.address, edges=edges, time="at", edge_attr="amount", window=30 * day
    )
    assert (graph.time_unit, graph.window) == ("ms", 30 * 86_400_000)
    monday = datetime.datetime(2025, 3, 3, tzinfo=datetime.timezone.utc)
    batch = graph.sample([1], [-1], input_time=monday, time_window=day)
    assert (batch.n_id.tolist(), batch.edge_attr.tolist()) == ([1, 3], [[2.0]])
    assert batch.time.view("M8[ms]")[0] == np.datetime64("2025-03-02")
    graph.write(src=[1], dst=[2], time=pd.Series(when[-1:] + day), edge_attr=[5.0])
    for wrong in (np.datetime64("2026-01-01"), graph.clock // 1000, np.datetime64("NaT", "s")):
        with pytest.raises(shoal.InvalidArgument):
            graph.write(src=[1], dst=[2], time=[wrong], edge_attr=[5.0])


@pytest.mark.parametrize(
    ("nodes", "edges", "options", "words"),
    [
        ({"time": [0, 6]}, {}, {}, "no row before 6"),
        ({"id": [1, 1], "time": [3, 3]}, {"dst": [1]}, {}, "listed twice"),
        ({}, {"time": pd.array([None], "Int64")}, {}, "null"),
        ({}, {}, {"repeats": "merge"}, "cannot be merged"),
        ({}, {}, {"window": "3d"}, "plain integers"),
        ({}, {}, {"time": None, "window": 3}, "no times"),
    ],
)
def test_an_import_with_wrong_times_is_refused(shared, nodes, edges, options, words):
    nodes = {"id": [1, 2], "x": np.ones((2, 1), np.float32)} | nodes
    edges = pd.DataFrame({"src": [1], "dst": [2], "time": [5]} | edges)
    with pytest.raises(shoal.InvalidArgument, match=words):
        shoal.import_graph(shared.address, nodes, edges, **{"time": "time"} | options)


def test_an_export_keeps_every_answer_about_the_past(shared, start_cluster, tmp_path):
    printed = run(BIN / "shoal", "export", "--cluster", shared.address, "--out", tmp_path)
    copy = start_cluster(1)
    run(BIN / "shoal", *shlex.split(printed.splitlines()[-1].replace("ADDRS", copy.address))[1:])
    asked = {
        "seeds": np.arange(NODES),
        "fanouts": [4, 4],
        "seed": 1,
        "input_time": np.arange(NODES),
    }
    assert arrays(copy.connect().sample(**asked)) == arrays(shared.connect().sample(**asked))


def test_ingest_merges_rows_and_edges_by_time(shared, start_cluster, tmp_path):
    cluster, files = start_cluster(1), []
    empty = TimedGraph()
    empty.nodes = {name: column[:NODES] for name, column in DATA.nodes.items()}
    empty.edges = {name: column[:1] * 0 for name, column in DATA.edges.items()}
    graph = empty.load(cluster, row_step=10, max_jump=5)
    for name, table, first in [("nodes", DATA.nodes, NODES), ("edges", DATA.edges, 0)]:
        frame = pd.DataFrame({key: list(column[first:]) for key, column in table.items()})
        frame.sort_values("time").to_parquet(tmp_path / name)
        files += [f"--{name}", tmp_path / name]
    ingest = [BIN / "shoal", "ingest", "--cluster", cluster.address, "--name"]
    run(*ingest, "history", *files)
    asked = {"seeds": np.arange(1, NODES), "fanouts": [-1], "input_time": 55}
    ours, theirs = (it.sample(**asked) for it in (graph, shared.connect()))
    assert sorted(zip(ours.e_id, ours.time)) == sorted(zip(theirs.e_id, theirs.time))  # noqa: B905
    assert (ours.x[: NODES - 1] == theirs.x[: NODES - 1]).all()

    edge = {"src": 1, "dst": 2, "time": 3, "edge_attr": [1, 2], "e_id": -7}
    done = subprocess.run([*ingest, "feed"], input=json.dumps(edge), capture_output=True, text=True)
    assert "1 records were earlier" in done.stderr
    assert graph.sample([1], [-1]).e_id[-1] == -7


@pytest.fixture
def nanoseconds(start_cluster):
    times = np.array(["2025-01-01", "2025-03-01"], "M8[ns]")
    edges = {"src": [0, 0], "dst": [1, 2], "time": times}
    return shoal.import_graph(start_cluster(1).address, edges=edges, time="time")


def test_a_date_that_the_unit_cannot_hold_is_refused(nanoseconds):
    early, fine = datetime.datetime(1600, 1, 1), pd.Timestamp("2025-02-01 00:00:00.000000001")
    for times in [early] * 2, [fine, early], np.array(["2025", "2700"], "M8[Y]"):
        with pytest.raises(shoal.InvalidArgument, match="cannot hold"):
            nanoseconds.sample([0, 0], [-1], input_time=times)
        with pytest.raises(shoal.InvalidArgument, match="cannot hold"):
            nanoseconds.write(src=[0, 0], dst=[1, 1], time=times)
    with pytest.raises(shoal.InvalidArgument, match="cannot hold"):
        nanoseconds.sample([0], [-1], input_time=fine, time_window=datetime.timedelta(200_000))


def test_a_window_over_timestamps_has_a_unit(nanoseconds):
    def neighbors(window):
        as_of = {"input_time": np.datetime64("2025-03-15"), "time_window": window}
        return nanoseconds.sample([0], [-1], **as_of).n_id[1:].tolist()

    for month in "30d", datetime.timedelta(30), np.timedelta64(30, "D"), pd.Timedelta("30D"):
        assert neighbors(month) == [2]
    assert (neighbors("1year"), neighbors(0)) == ([1, 2], [])
    with pytest.raises(shoal.InvalidArgument, match=r'30 ns.*"30d"'):
        neighbors(30)
    with pytest.raises(shoal.InvalidArgument, match="give it a unit"):
        neighbors(30 * 86_400 * 10**9)
    for wrong in "30", "soon", np.timedelta64("NaT"), np.timedelta64(1, "M"), pd.Timedelta(-1):
        with pytest.raises(shoal.InvalidArgument, match="time_window"):
            neighbors(wrong)
