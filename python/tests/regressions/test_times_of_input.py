"""No time of an input is left out in silence."""

import json
from datetime import date, datetime, timedelta, timezone

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import shoal
from copies import copy, export, load, newest, refusal
from feeds import PAYS, USES, rows

pytestmark = pytest.mark.filterwarnings("ignore::shoal.LateWarning")

JANUARY, JUNE = datetime(2024, 1, 2), datetime(2024, 6, 1)


@pytest.fixture
def one(servers):
    return servers(1).up()


def as_input(way, folder, table, records):
    """The arguments that give an ingest these records, as lines of JSON or as a file."""
    if way == "lines":
        return [], {"input": "".join(json.dumps(it) + "\n" for it in records)}
    pd.DataFrame(records).to_csv(path := folder / f"{len(list(folder.iterdir()))}.csv", index=False)
    return [f"--{table}", path], {}


def ingest(cluster, way, folder, table, records, *more):
    words, options = as_input(way, folder, table, records)
    cluster.must("ingest", "--name", json.dumps(records)[:200], *words, *more, **options)


@pytest.mark.parametrize("way", ["lines", "files"])
@pytest.mark.parametrize("is_copy", [False, True])
def test_an_ingest_finds_the_imports_column_of_times(one, tmp_path, way, is_copy):
    nodes = {"id": [1, 1, 2], "ts": [10, 90, 10], "balance": [100, 900, 0]}
    edges = {"src": [1], "dst": [2], "ts": [100]}
    shoal.import_graph(one.address, nodes, edges, time="ts", features="balance")
    name = "default"
    for _ in range(2 * is_copy):
        load(one, *export(one, name)[1], graph=(name := f"{name}-copy"))
    for at, column in enumerate(["ts", "time", "row_time"]):
        records = [
            {"id": 1, column: 20, "balance": 200},
            {"id": 2, column: 101 + at, "balance": at + 1},
        ]
        ingest(one, way, tmp_path, "nodes", records, "--graph", name)
    for record in {"ts": 110, "time": 7}, {"time": 120}:
        ingest(one, way, tmp_path, "edges", [{"src": 1, "dst": 2} | record], "--graph", name)
    graph = newest(one, name)
    assert rows(graph, 1, [None]) + rows(graph, 2, [100, 101, 102, 103]) == [900, 0, 1, 2, 3]
    assert graph.sample([1], [-1]).time.tolist() == [100, 110, 120]


@pytest.mark.parametrize("way", ["lines", "files"])
def test_each_table_and_group_keeps_its_own_column_of_times(one, tmp_path, way):
    nodes = {"account": {"id": [1], "opened": [50], "x": [1]}, "shop": {"id": [1], "x": [1]}}
    edges = {PAYS: {"src": [1], "dst": [1], "paid": [60]}}
    shoal.import_graph(one.address, nodes, edges, time={"account": "opened", PAYS: "paid"})
    table = {"id": [1], "scored": [55], "risk": [1]}
    shoal.import_features(one.address, table, name="risk", node_type="account", time="scored")
    copy(one)
    for name in "default", "next":
        for record, more in [
            ({"opened": 40, "x": 2}, ["--node-type", "account"]),
            ({"scored": 52, "risk": 2}, ["--node-type", "account", "--group", "risk"]),
            ({"paid": 70, "x": 2}, ["--node-type", "shop"]),
        ]:
            ingest(one, way, tmp_path, "nodes", [{"id": 1} | record], "--graph", name, *more)
        graph = newest(one, name)
        found = graph.features(("account", [1]), features=["x", "risk"]).features
        assert (found["x"].item(), found["risk"].item()) == (1, 1)
        assert graph.features(("shop", [1, 1]), input_time=[69, 70]).x.tolist() == [[1], [2]]


# The rows of 20 and 25 become known after that of 30, or together with it.
HISTORY = [(0, 0, 1), (30, 50, 2), (20, 60, 3), (25, 50, 4), (70, 65, 5), (72, 80, 6)]


@pytest.mark.parametrize("way", ["write", "lines", "files", "import", "import_features", "copy"])
def test_a_row_holds_from_its_known_at_however_it_comes(one, tmp_path, way):
    history = [{"id": 1, "t": t, "known_at": known, "v": v} for t, known, v in HISTORY]
    is_imported, edges = way in ("import", "copy"), {"src": [2], "dst": [2], "t": [0]}
    nodes = pd.DataFrame(
        [{"id": 2, "t": 0, "known_at": 0, "v": 0}, *history[: 6 if is_imported else 1]]
    )
    group, left_out = "x", pytest.warns(UserWarning, match="2 rows of the .* were left out")
    if is_imported:
        with left_out:
            graph = shoal.import_graph(one.address, nodes, edges, time="t", features="v")
    else:
        graph = shoal.import_graph(one.address, nodes, edges, time="t", features="v")
    if way == "import_features":
        with pytest.raises(shoal.InvalidArgument, match="after the graph's clock"):
            shoal.import_features(one.address, pd.DataFrame(history), name="v", time="t")
        one.must("clock", "--move-to", 80)
        with left_out:
            shoal.import_features(one.address, pd.DataFrame(history), name=(group := "v"), time="t")
    elif way == "write":
        for t, known, v in HISTORY[1:]:
            graph.write(ids=[1], x=[[v]], row_time=t, row_known_at=max(t, known), edges_before=[0])
    elif way == "copy":
        copy(one)
    elif not is_imported:
        ingest(one, way, tmp_path, "nodes", history[1:])
    one.must("clock", "--move-to", 90, "--graph", name := "next" if way == "copy" else "default")
    graph = newest(one, name)
    assert rows(graph, 1, [49, 50, 69, 70, 79, 80], group) == [1, 2, 2, 5, 5, 6]
    # A later row is compared with the last one's own time.
    for time, superseded in (71, 1), (73, 0):
        assert graph.write(ids=[1], features={group: [[7]]}, row_time=time).superseded == superseded


@pytest.mark.parametrize("is_copy", [False, True])
@pytest.mark.parametrize("has_feeds", [False, True])
def test_an_imported_row_that_is_known_after_the_clock_gives_way_to_a_newer_one(
    one, has_feeds, is_copy
):
    nodes = {"id": [1, 1, 2, 2, 3, 4], "t": [0, 18] * 2 + [0, 0], "x": [1, 2] * 2 + [5, 6]}
    nodes["known_at"] = [0, 28] * 2 + [9, 28]
    graph = shoal.import_graph(
        one.address, nodes, {"src": [3, 1], "dst": [1, 4], "t": [5, 20]}, time="t"
    )
    graph.set_feeds(["feed"] * has_feeds, "1h")
    graph, feed = copy(one) if is_copy else graph, {"bookmark": ("feed", "", "")}
    assert rows(graph, 1, [27, 28, None]) == [1, 2, 2]
    graph.write(ids=[1], x=[[3]], row_time=25, **feed)
    assert graph.write(ids=[2], x=[[3]], row_time=26, src=[1], dst=[1], time=26, **feed).late == 0
    graph.write(src=[1], dst=[1], time=40, **feed)
    assert rows(graph, 1, [24, 25, 28, None]) == [1, 3, 3, 3]
    # The nodes 3 and 4 have an edge before their first rows are known.
    found = [graph.sample([1], [-1], input_time=it) for it in (5, 20, 28)]
    found = [dict(zip(it.n_id.tolist(), it.x.ravel().tolist(), strict=True)) for it in found]
    assert [(it[3], it.get(4)) for it in found] == [(0, None), (5, 0), (5, 6)]


@pytest.mark.parametrize("is_written", [False, True])
def test_a_copy_that_has_forgotten_the_column_of_times_is_not_swapped_in(one, is_written):
    old = shoal.import_graph(one.address, edges={"src": [1], "dst": [2], "ts": [0]}, time="ts")
    if is_written:
        old.write(src=[1], dst=[2], time=5)
    out, options = export(one)
    about = json.loads((out / "export.json").read_text())
    del about["time_columns"]  # The release of format 14 writes none.
    (out / "export.json").write_text(json.dumps(about))
    load(one, *options)
    assert "columns of times" in refusal(one, "swap", "default", "next")


def test_a_feed_of_rows_may_go_on_ignoring_its_row_time(one, tmp_path):
    graph = shoal.import_graph(
        one.address, {"id": [1], "x": [1]}, {"src": [1], "dst": [1], "t": [9]}, time="t"
    )
    ingest(one, "files", tmp_path, "nodes", [{"id": 1, "x": 2, "row_time": 50}], "--time", "time")
    assert rows(newest(one), 1, [8, 9]) == [1, 2]
    assert graph.clock == 9


@pytest.mark.parametrize("way", ["lines", "files"])
def test_known_at_alone_dates_a_row_unless_it_is_a_feature(one, tmp_path, way):
    edges = {"src": [1], "dst": [1], "t": [0]}
    for name, features in ("dated", "v"), ("feature", "known_at"):
        nodes = {"id": [1], features: [0]}
        shoal.import_graph(one.address, nodes, edges, time="t", features=features, name=name)
        ingest(one, way, tmp_path, "nodes", [{"id": 1, "v": 7, "known_at": 50}], "--graph", name)
    assert rows(newest(one, "dated"), 1, [49, 50]) == [0, 7]
    assert rows(newest(one, "feature"), 1, [0]) == [50]


LOGINS = {
    "arrays": lambda: np.array([JANUARY, JUNE], "M8[ms]"),
    "datetimes": lambda: [JANUARY, JUNE],
    "dates": lambda: [JANUARY.date(), JUNE.date()],
    "text": lambda: [None, str(JUNE)],
    "blank text": lambda: ["", str(JUNE)],
    "odd text": lambda: ["never", str(JUNE)],
    "categories": lambda: pd.Series([JANUARY, JUNE], dtype="category"),
}


@pytest.mark.parametrize("kind", [*LOGINS, "csv", "arrow"])
def test_a_relation_with_unused_timestamps_needs_a_choice(one, tmp_path, kind):
    logins = {
        "src": [1, 1],
        "dst": [7, 8],
        "note": ["a", object],
        "login_at": LOGINS.get(kind, LOGINS["arrays"])(),
    }
    if kind == "csv":
        pd.DataFrame(logins).to_csv(logins := tmp_path / "logins.csv", index=False)
    elif kind == "arrow":
        logins = pa.table(logins | {"note": ["a", "b"]})
    elif kind == "categories":
        logins = pd.DataFrame(logins)
    edges = {PAYS: {"src": [1], "dst": [1], "ts": [datetime(2024, 1, 5)]}, USES: logins}

    def devices(name, **options):
        graph = shoal.import_graph(one.address, edges=edges, name=name, **options)
        batch = graph.sample(("account", [1]), [-1], input_time=datetime(2024, 1, 10))
        return sorted(batch["device"].n_id.tolist())

    for time in "ts", {PAYS: "ts"}:
        with pytest.raises(shoal.InvalidArgument, match=r"uses.*login_at.*time=.*timeless="):
            devices("refused", time=time)
    assert devices("default", time="ts", timeless=USES) == [7, 8]
    if kind == "arrays":
        assert devices("timed", time={PAYS: "ts", USES: "login_at"}) == [7]
        assert devices("listed", time="ts", timeless=[USES]) == [7, 8]
        assert copy(one).edge_types == newest(one).edge_types
        with pytest.raises(shoal.InvalidArgument, match="not among the relations"):
            devices("refused", time="ts", timeless="pay")


def test_the_command_takes_timeless_and_known_at_needs_no_choice(one, tmp_path):
    (tmp_path / "pays.csv").write_text(f"src,dst,ts\n1,1,{JANUARY}\n")
    (tmp_path / "uses.csv").write_text(f"src,dst,seen\n1,7,{JUNE}\n")
    tables = [f'[[edges]]\ntype = {list(it)}\npath = "{it[1]}.csv"\n' for it in (PAYS, USES)]
    (tmp_path / "graph.toml").write_text('time = "ts"\n' + "".join(tables))
    schema = ["--schema", tmp_path / "graph.toml"]
    assert "--timeless" in refusal(one, "import", *schema)
    assert "no relation" in refusal(one, "import", *schema, "--timeless", "account,use,device")
    load(one, *schema, "--timeless", ",".join(USES))
    (tmp_path / "uses.csv").write_text(f"src,dst,seen,known_at\n1,7,{JUNE},{JUNE}\n")
    batch = load(one, *schema, graph="known").sample(("account", [1]), [-1], input_time=JANUARY)
    assert len(batch["device"].n_id) == 0


def test_features_with_unused_timestamps_need_a_choice_in_a_graph_with_times(one):
    edges, table = {"src": [1], "dst": [1], "ts": [JANUARY]}, {"id": [1], "v": [3], "at": [JUNE]}
    for name, time in ("default", "ts"), ("plain", None):
        shoal.import_graph(one.address, edges=edges, time=time, name=name)
    for features in "v", None:
        with pytest.raises(shoal.InvalidArgument, match=r"column at.*time=.*timeless="):
            shoal.import_features(one.address, table, name="v", features=features)
    shoal.import_features(one.address, table, name="v", features="v", graph="plain")
    for name, timeless in ("a", True), ("b", "b"):
        graph = shoal.import_features(
            one.address, table, name=name, features="v", timeless=timeless
        )
        assert rows(graph, 1, [JANUARY], name) == [3]


@pytest.mark.parametrize("has_zone", [False, True])
@pytest.mark.parametrize("kind", ["datetimes", "frame", "text", "warehouse", "typed"])
def test_a_datetime_needs_a_zone_if_the_graphs_times_had_one(one, kind, has_zone):
    first = JANUARY.replace(tzinfo=timezone(timedelta(hours=9)) if has_zone else None)
    time = {"text": first.isoformat(), "warehouse": "2024/01/01 15:00" + " UTC" * has_zone}.get(
        kind, first
    )
    edges = {"src": [1], "dst": [1], "ts": [time]}
    edges = {"frame": pd.DataFrame(edges), "typed": {PAYS: edges}}.get(kind, edges)
    old = shoal.import_graph(one.address, edges=edges, time="ts")
    later, seeds = datetime(2024, 1, 3), ("account", [1]) if kind == "typed" else [1]
    for name, graph in ("next", copy(one)), ("default", old):

        def write(time, graph=graph):
            edge = {"src": [1], "dst": [1], "time": time}
            graph.write(**({"edges": {PAYS: edge}} if kind == "typed" else edge))

        def read(time, graph=graph):
            graph.snapshot().sample(seeds, [-1], input_time=time)

        def backfill(time, name=name):
            table, of = {"id": [1], "at": [time], "v": [1]}, "account" if kind == "typed" else None
            shoal.import_features(one.address, table, name="v", time="at", graph=name, node_type=of)

        for call in write, read:
            for fine in later.replace(tzinfo=timezone.utc), np.datetime64(later), date(2024, 1, 3):
                call(fine)
        for call, naive in (write, later), (read, pd.Timestamp(later)), (backfill, later):
            if has_zone:
                with pytest.raises(shoal.InvalidArgument, match="no time zone"):
                    call(naive)
            else:
                call(naive)


def test_json_takes_the_integers_that_csv_does(one):
    edges = {"src": [17], "dst": [18], "time": [0], "e_id": [0]}
    shoal.import_graph(one.address, edges=edges, time="time", edge_id="e_id")
    lines = '{"src": "17", "dst": "18", "time": "1", "e_id": "9007199254740993"}\n'
    lines += '{"src": 17.0, "dst": 18.00, "time": 2.0, "e_id": 2.0, "src_near": "18"}\n'
    one.must("ingest", "--name", "feed", input=lines)
    batch = newest(one).sample([17], [-1])
    assert (batch.time.tolist(), batch.e_id.tolist()) == ([0, 1, 2], [0, 9007199254740993, 2])
    for odd in "17.5", '"017"', '"a"', "9007199254740993.0", "true":
        line = f'{{"src": 17, "dst": 18, "time": 3, "e_id": {odd}}}\n'
        assert f"{odd} is not an integer" in refusal(one, "ingest", "--name", "odd", input=line)
