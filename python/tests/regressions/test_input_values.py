"""A value is stored as it was given, or the command stops and says where it is."""

import datetime
import decimal
import enum
import itertools
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import torch
from torch_geometric.loader import NodeLoader

import shoal
from cluster import BIN, eventually
from servers import Servers
from shoal.torch import (
    FeatureStore,
    GraphStore,
    LinkNeighborLoader,
    NeighborLoader,
    NeighborSampler,
)

EDGE = {"src": [1], "dst": [2]}
NAMES = (f"graph-{number}" for number in itertools.count())


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with Servers(tmp_path_factory.mktemp("server"), 1) as server:
        yield server.up()


@pytest.fixture
def load(server):
    """Imports tables under a new name."""
    return lambda *tables, **options: shoal.import_graph(
        server.address, *tables, **{"name": next(NAMES), **options}
    )


@pytest.fixture
def file(tmp_path):
    def write(name, text):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_bytes(text.encode())
        return tmp_path / name

    return write


def payments(delimiter, memos):
    rows = [("src", "dst", "memo"), *((n, n + 1, memos.get(n, "rent")) for n in range(100))]
    return "".join(delimiter.join(map(str, row)) + "\n" for row in rows)


def time_of_edge_to(graph, node):
    return graph.sample([node], [-1]).time.view(f"M8[{graph.time_unit}]")[0]


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("open.csv", payments(",", {10: '"Joe'})),
        ("closed-by-chance.csv", payments(",", {10: '"Joe', 90: '12" pizza'})),
        ("closed-by-chance.tsv", payments("\t", {10: '"Joe', 90: '12" pizza'})),
        ("carriage-returns.csv", payments(",", {10: '"Joe', 90: '12" pizza'}).replace("\n", "\r")),
        ("blank-line.tsv", payments("\t", {10: '"Joe', 50: "rent\n", 90: 'pizza 12"'})),
        ("closed-at-the-end.tsv", payments("\t", {10: '"Joe', 90: 'pizza 12"'})),
    ],
    ids=lambda value: value[:22],
)
def test_a_stray_quote_that_would_take_in_rows_is_refused(load, file, name, text):
    with pytest.raises(shoal.InvalidArgument, match=rf"{name}.*lines? 12 "):
        load(None, file(name, text))


def test_text_after_a_closing_quote_is_refused_in_a_column_that_is_read(load, file):
    with pytest.raises(shoal.InvalidArgument, match="line 3 goes on after the quote"):
        load(None, file("ids.csv", 'src,dst\na,b\n"a"b,c\n'))


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("inches.csv", payments(",", {10: '12" pizza', 20: '"Best" diner', 30: '""'})),
        ("lines.csv", payments(",", {10: '"a\n1,2,""b"""', 99: '"c"'}).rstrip()),
        ("windows.csv", "\ufeff" + payments(",", {10: '"a\nb"'}).replace("\n", "\r\n")),
        ("lines.tsv", payments("\t", {10: '"a\nb"', 20: '12" pizza'})),
    ],
    ids=lambda value: value[:10],
)
def test_quotes_that_lose_no_row_are_accepted(load, file, name, text):
    assert load(None, file(name, text)).num_edges == 100


def test_an_ingest_refuses_a_file_that_ends_in_mid_line(server, load, file):
    graph = load({"id": np.arange(20)}, EDGE, name="copying")
    ingest = ["ingest", "--graph", "copying", "--name", "inbox", "--edges"]
    refused = server.command(*ingest, file("inbox/1.csv", "src,dst\n15,16\n17,1").parent)
    assert "1.csv: its last line has no line end" in refused.stderr
    server.must(*ingest, file("inbox/1.csv", "src,dst\n15,16\n17,18\n").parent)
    assert graph.num_edges == 3
    assert graph.sample([17], [-1]).n_id.tolist() == [17, 18]


def test_a_column_of_nothing_but_null_ids_is_refused(server, load, tmp_path):
    pq.write_table(pa.table({"src": ["a"], "dst": ["b"]}), tmp_path / "1.parquet")
    pq.write_table(pa.table({"src": ["a", "b"], "dst": [None, None]}), tmp_path / "2.parquet")
    with pytest.raises(shoal.InvalidArgument, match=r"2\.parquet, row 0: dst is null"):
        load(None, tmp_path)
    load(None, tmp_path / "1.parquet", name="nulls")
    refused = server.command("ingest", "--graph", "nulls", "--name", "all", "--edges", tmp_path)
    assert "2.parquet, row 0: dst is null" in refused.stderr


@pytest.mark.parametrize("kind", ["U", "O", "T"])
def test_a_numpy_string_keeps_what_follows_a_nul(load, kind):
    src = np.array(["bank\0alice", "bank\0bob"], kind)
    graph = load(None, {"src": src, "dst": np.array(["shop", "shop"], kind)})
    assert sorted(graph.names(np.concatenate(list(graph.ids())))) == [*src, "shop"]


def test_hidden_files_are_ignored_whatever_their_names_hold(load, tmp_path):
    for name in ["day=1", "_day=2/part", ".day=1.Xk29aB", "_day=1.tmp", ".day=3/part"]:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        pq.write_table(pa.table(EDGE), tmp_path / name)
    assert load(None, tmp_path).num_edges == 2


def test_import_graph_takes_the_name_as_graph_too(server):
    shoal.import_graph(server.address, None, EDGE, graph="next")
    assert server.connect(graph="next").num_edges == 1
    with pytest.raises(shoal.InvalidArgument, match="only one"):
        shoal.import_graph(server.address, None, EDGE, graph="one", name="other")


@pytest.mark.parametrize(
    "x",
    [
        pd.Series([1, None], dtype="Int64"),
        pd.array([1, None], dtype="Float32"),
        np.ma.array([1.0, -999.0], mask=[0, 1]),
        np.ma.array([[1.0], [-999.0]], mask=[[0], [1]]),
        list(np.ma.array([[1.0], [-999.0]], "f4", mask=[[0], [1]])),
    ],
    ids=["Int64", "Float32", "mask", "matrix", "rows"],
)
def test_a_null_in_a_dict_of_arrays_is_a_null(load, x):
    assert load({"id": [1, 2], "x": x}, EDGE, fill_nulls=7).features([2]).x.item() == 7
    with pytest.raises(shoal.InvalidArgument, match="row 1: x is null"):
        load({"id": [1, 2], "x": x}, EDGE)


def test_a_write_refuses_masked_values(load):
    graph = load({"id": [1, 2], "x": [1.0, 2.0]}, EDGE)
    with pytest.raises(shoal.InvalidArgument, match="masked"):
        graph.write(ids=[1], x=np.ma.array([[-999]], np.float32, mask=True))


@pytest.mark.parametrize("text", ["9007199254740993.0", "1e-400", "0.50000000000000000001"])
def test_text_with_more_digits_than_are_kept_needs_round(load, file, text):
    nodes = file("nodes.csv", f"id,x\n1,0.5\n2,{text}\n")
    with pytest.raises(shoal.InvalidArgument, match=f"row 1: x is {text}, which"):
        load(nodes, EDGE)
    assert load(nodes, EDGE, round=True).features([2]).x.item() == np.float32(text)


def test_a_decimal_with_more_digits_than_are_kept_needs_round(load):
    with pytest.raises(shoal.InvalidArgument, match="row 1: x is 9007199254740993"):
        load({"id": [1, 2], "x": [decimal.Decimal("0.5"), decimal.Decimal(2**53 + 1)]}, EDGE)


def test_zeros_that_pad_a_number_need_no_round(load, file):
    text = "0.100000001490116120"
    for nodes in [
        file("nodes.csv", f"id,x\n1,0.5\n2,{text}\n"),
        {"id": [1, 2], "x": [decimal.Decimal("0.5"), decimal.Decimal(text)]},
    ]:
        assert load(nodes, EDGE).features([2]).x.item() == np.float32(0.1)


def test_another_programs_export_json_is_ignored(load, file):
    file("export.json", '{"job": "nightly", "version": 1}')
    assert load(None, file("edges/1.csv", "src,dst\n1,2\n").parent).num_edges == 1


def test_an_export_whose_bookmarks_cannot_be_read_is_refused(load, file):
    file("export.json", '{"epoch": 1, "dtype": null, "nodes": 0, "edges": 1, "bookmarks": [1]}')
    with pytest.raises(shoal.InvalidArgument, match="not an export's description"):
        load(None, file("edges/1.csv", "src,dst\n1,2\n").parent)


def test_text_that_would_become_infinite_is_always_refused(load, file):
    with pytest.raises(shoal.InvalidArgument, match="1e400, which is too large"):
        load(file("nodes.csv", "id,x\n1,0.5\n2,1e400\n"), EDGE, round=True)


@pytest.mark.parametrize("form", ["{!r}", "{:.17g}", "{:.18e}", "{:.200f}"])
def test_every_way_to_print_a_float32_in_full_is_exact(load, file, form):
    x = np.random.default_rng(0).standard_normal(200).astype(np.float32)
    x = np.concatenate([x, np.float32(2) ** np.arange(-100, 100, dtype="f4"), [0, np.inf]])
    lines = "".join(f"{node},{form.format(value)}\n" for node, value in enumerate(x.tolist()))
    graph = load(file("nodes.csv", "id,x\n" + lines), EDGE)
    assert graph.features(np.arange(len(x))).x.ravel().tolist() == x.tolist()


def test_files_of_dates_and_of_integers_are_not_mixed(load, file):
    file("edges/1.csv", "src,dst,t\n1,2,2025-03-01\n")
    edges = file("edges/2.csv", "src,dst,t\n1,3,1740873600\n").parent
    with pytest.raises(shoal.InvalidArgument, match=r"1\.csv has timestamps, and .*2\.csv int"):
        load(None, edges, time="t")


def test_a_file_without_rows_has_no_say_in_the_type_of_the_times(load, file):
    file("edges/1.csv", "src,dst,t\n")
    graph = load(None, file("edges/2.csv", "src,dst,t\n1,3,2025-03-02\n").parent, time="t")
    assert time_of_edge_to(graph, 3) == np.datetime64("2025-03-02")


def test_the_finest_file_decides_the_unit_of_the_times(load, tmp_path):
    for node, unit in [(2, "ms"), (3, "ns")]:
        edge = {"src": [1], "dst": [node], "t": np.array([5], f"M8[{unit}]")}
        pq.write_table(pa.table(edge), tmp_path / f"{node}.parquet")
    assert time_of_edge_to(load(None, tmp_path, time="t"), 3) == np.datetime64(5, "ns")


DAY, AFTERNOON = datetime.date(2025, 1, 1), datetime.datetime(2025, 1, 1, 15)


@pytest.mark.parametrize("table", [dict, pd.DataFrame])
@pytest.mark.parametrize(
    ("times", "last"),
    [
        ([DAY, AFTERNOON], "2025-01-01T15"),
        (np.array([DAY, AFTERNOON]), "2025-01-01T15"),
        ([DAY, pd.Timestamp("2025-01-01T15:00:00.000000001")], "2025-01-01T15:00:00.000000001"),
        ([DAY, pd.Timestamp("2025-01-02T00:00+09:00")], "2025-01-01T15"),
    ],
)
def test_a_time_of_day_after_a_date_is_kept(load, table, times, last):
    graph = load(None, table({"src": [1, 1], "dst": [2, 3], "t": times}), time="t")
    assert time_of_edge_to(graph, 3) == np.datetime64(last)


@pytest.mark.parametrize("column", [np.asarray, list])
@pytest.mark.parametrize("unit", ["10s", "D", "M", "5us"])
def test_a_numpy_time_keeps_its_meaning_in_any_unit(load, unit, column):
    times = column(np.array(["2025-01-01"], f"M8[{unit}]"))
    assert time_of_edge_to(load(None, EDGE | {"t": times}, time="t"), 2) == times[0]


def json_lines(records):
    return "".join(json.dumps(record) + "\n" for record in records)


def ingest(server, name, records, *options):
    command = [BIN / "shoal", "ingest", "--cluster", server.address, "--graph", name]
    command += ["--name", "feed", *options]
    return subprocess.run(command, input=json_lines(records), text=True, capture_output=True)


@pytest.mark.parametrize(("dtype", "bits"), [("float16", 11), ("bfloat16", 8)])
def test_rounding_to_16_bits_finds_the_nearest_value(server, load, dtype, bits):
    # Each value is a hair to one side of a tie, by less than float32 can tell.
    ties = np.array([1, 3, -1, -3]) * 2.0**-bits + np.array([1, 1, -1, -1])
    x = np.stack([ties * (1 + 2.0**-40), ties * (1 - 2.0**-40), ties])
    nearest = np.rint(x * 2 ** (bits - 1)) / 2 ** (bits - 1)
    graph = load({"id": [1, 2, 3], "x": x}, EDGE, name=dtype, dtype=dtype, round=True)
    records = [{"id": 4 + at, "x": row} for at, row in enumerate(x.tolist())]
    for count in (2, 3):
        assert ingest(server, dtype, records[:count], "--round").returncode == 0
    graph.bookmark("feed")
    got = graph.features([1, 2, 3, 4, 5, 6]).x
    got = got if dtype == "float16" else (got.astype("u4") << 16).view("f4")
    assert got.tolist() == 2 * nearest.tolist()


def test_an_ingest_that_an_earlier_release_began_goes_on(server, load):
    graph = load({"id": [1, 2], "x": np.ones((2, 1))}, EDGE, name="begun", dtype="bfloat16")
    # That release stored 1 for this value, and began its bookmark with a 2.
    assert ingest(server, "begun", [{"id": 1, "x": [1]}]).returncode == 0
    written = graph.bookmark("feed")
    graph.write(bookmark=("feed", written, b"\2" + written[1:]))
    records = [{"id": 1, "x": [1 + 2**-8 + 2**-40]}, {"id": 2, "x": [3]}]
    for _ in range(2):
        assert "2 records" in ingest(server, "begun", records, "--round").stdout


def test_an_ingest_of_lines_reads_the_fields_that_it_is_told_to(server, load):
    nodes = {"id": [1, 2], "x": np.zeros((2, 3), np.float32), "t": [0, 0]}
    edges = EDGE | {"t": [10], "a": np.zeros((1, 2), np.float32), "e": [0]}
    columns = {"time": "t", "edge_attr": "a", "edge_id": "e"}
    graph = load(nodes, edges, name="renamed", directed=True, **columns)
    options = ["--id", "account", "--features", "age,risks", "--time", "ts", "--edge-id", "number"]
    options += ["--src", "dst", "--dst", "src", "--edge-attr", "amount,age"]
    records = [
        {"account": 1, "id": 2, "age": 1, "risks": [2, 3], "x": [9, 9, 9], "ts": 50, "time": 20},
        {"src": 1, "dst": 2, "amount": 4, "age": 5, "number": 6, "e_id": 9, "ts": 60, "time": 99},
    ]
    assert ingest(server, "renamed", records, *options).returncode == 0
    graph.bookmark("feed")
    assert graph.sample([1], [0], input_time=49).x.tolist() == [[0, 0, 0]]
    batch = graph.sample([1], [-1])
    assert batch.x.tolist() == [[1, 2, 3], [0, 0, 0]]
    assert (batch.time.tolist(), batch.e_id.tolist()) == ([60], [6])
    assert batch.edge_attr.tolist() == [[4, 5]]
    more = [*records, {"account": 1, "age": 1, "ts": 70}]
    assert 'line 3: it has no "risks"' in ingest(server, "renamed", more, *options).stderr
    more = [*records, {"account": 1, "age": 1, "risks": [2, 3], "time": 70}]
    assert 'line 3: it has no "ts"' in ingest(server, "renamed", more, *options).stderr


def test_a_time_that_is_finer_than_the_graphs_needs_round(server, load, file, tmp_path):
    edges = file("edges.csv", "src,dst,t\n1,2,2025-03-01T12:00:00.123456789\n")
    with pytest.raises(shoal.InvalidArgument, match=r"finer than the graph's.*round=True"):
        load(None, edges, time="t")
    graph = load(None, edges, time="t", round=True, name="finer")
    assert time_of_edge_to(graph, 1) == np.datetime64("2025-03-01T12:00:00.123457")
    moment = np.array(["2025-03-01T12:00:01.000000001"], "M8[ns]")
    pq.write_table(pa.table(EDGE | {"time": moment}), tmp_path / "more.parquet")
    assert "--round" in ingest(server, "finer", [], "--edges", tmp_path / "more.parquet").stderr


def test_no_date_wraps_around_in_a_list_of_several_units(load):
    moments = [np.datetime64("2025-03-01T12:00:00.123456000"), np.datetime64("2600-01-01")]
    with pytest.raises(shoal.InvalidArgument, match="holds 2600-01-01"):
        load(None, {"src": [1, 1], "dst": [2, 3], "t": moments}, time="t")
    graph = load(None, EDGE | {"t": [np.datetime64("2025-03-01")]}, time="t")
    moments[0] = np.datetime64("2025-03-01T12:00:00.123000000")
    with pytest.raises(shoal.InvalidArgument, match="holds 2600-01-01"):
        graph.write(src=[1, 1], dst=[2, 2], time=moments)
    with pytest.raises(shoal.InvalidArgument, match="holds 2600-01-01"):
        graph.sample([1, 1], [1], input_time=moments)
    graph.write(src=[1, 1], dst=[2, 2], time=[moments[0], np.datetime64("2025-03-02")])


def test_rows_whose_column_of_times_is_missing_are_refused(server, load, tmp_path):
    rows, edges = pa.table({"id": [1, 2], "time": [5, 6], "x": [1.0, 2.0]}), EDGE | {"time": [9]}
    graph = load(rows, edges, time="time", name="undated")
    pq.write_to_dataset(rows, tmp_path / "by-time", partition_cols=["time"])
    with pytest.raises(shoal.InvalidArgument, match="only in the name of its folder"):
        load(tmp_path / "by-time", edges, time="time")
    assert "its folder" in ingest(server, "undated", [], "--nodes", tmp_path / "by-time").stderr
    undated = ["--nodes", tmp_path / "by-time" / "time=5"]
    assert "no column day" in ingest(server, "undated", [], *undated, "--time", "day").stderr
    assert not graph.bookmark("feed")
    assert ingest(server, "undated", [], *undated).returncode == 0


def test_a_star_stands_for_the_columns_of_every_file(load, file):
    file("nodes/1.csv", "id,risk_a\n1,1\n")
    nodes = file("nodes/2.csv", "id,risk_a,risk_b\n2,1,2\n").parent
    with pytest.raises(shoal.InvalidArgument, match=r"1\.csv.*no column risk_b"):
        load(nodes, EDGE, features="risk_*")


def test_a_write_without_edges_does_not_drop_its_time_in_silence(load):
    graph = load({"id": [1, 2], "t": [0, 0], "x": [0.0, 0.0]}, EDGE | {"t": [10]}, time="t")
    with pytest.raises(shoal.InvalidArgument, match="pass row_time"):
        graph.write(ids=[1], x=[[50.0]], time=50)
    with pytest.warns(UserWarning, match="pass row_time"):
        graph.write(src=[], dst=[], ids=[1], x=[[50.0]], time=50)


def test_a_file_that_is_replaced_during_an_ingest_is_refused(server, load, file):
    graph = load(None, {"src": [1, 5, 1000, 123], "dst": [2, 6, 1234, 678]}, name="replaced")
    file("feed/1.csv", "src,dst\n" + "1,2\n" * 2_000_000)
    second = file("feed/2.csv", "src,dst\n5,6\n1000,1234\n")
    with ThreadPoolExecutor() as pool:
        running = pool.submit(ingest, server, "replaced", [], "--edges", second.parent)
        eventually(lambda: graph.bookmark("feed"))
        file("corrected", "src,dst\n5,678\n1000,1234\n").rename(second)
        done = running.result()
    graph.bookmark("feed")
    # On a busy machine, the ingest may have read the old file before it was replaced.
    assert "2.csv" in done.stderr or graph.degree([6, 1234]).tolist() == [2, 2]
    assert graph.degree([123]).tolist() == [1]


@pytest.mark.parametrize(
    "rows_with",
    [
        lambda value: [np.ma.array(np.float32([np.nan]), mask=[value is None])],
        lambda value: pl.DataFrame({"a": [value]}, {"a": pl.Float32}),
        lambda value: pl.Series([[value]], dtype=pl.Array(pl.Float32, 1)),
        lambda value: pa.table({"a": pa.array([value], pa.float32())}),
        lambda value: pl.DataFrame({"a": [value]}, {"a": pl.Float32}).to_struct(),
        lambda value: [pa.array([value], pa.float32())],
        lambda value: [pl.Series([value], dtype=pl.Float32)],
    ],
)
def test_a_write_turns_no_null_into_nan(load, rows_with):
    graph = load({"id": [1, 2], "x": [0.0, 0.0]}, EDGE)
    with pytest.raises(shoal.InvalidArgument, match=r"has (nulls|masked values)"):
        graph.write(ids=[1], x=rows_with(None))
    graph.write(ids=[1], x=rows_with(np.nan))
    assert np.isnan(graph.features([1]).x).all()


def test_durations_are_refused_and_not_taken_for_their_ticks(load):
    since = pd.to_timedelta([5], unit="s")
    with pytest.raises(shoal.InvalidArgument, match="durations"):
        load(None, pd.DataFrame({"src": [1], "dst": [2], "t": since}), time="t")
    with pytest.raises(shoal.InvalidArgument, match="durations"):
        load(pd.DataFrame({"id": [1], "x": since}), {"src": [1], "dst": [1]})


def test_the_type_of_the_features_is_chosen_by_all_files(load, tmp_path):
    for node, x in enumerate([np.float16([1]), np.float32([40_015])]):
        pq.write_table(pa.table({"id": [node], "x": x}), tmp_path / f"{node}.parquet")
    graph = load(tmp_path, {"src": [0], "dst": [1]}, round=True)
    assert graph.features([0, 1]).x.tolist() == [[1], [40_015]]
    nodes = pa.table({"id": [0], "a": np.float16([1]), "b": pa.nulls(1)})
    graph = load(nodes, {"src": [0], "dst": [0]}, features=["a", "b"], fill_nulls=9999)
    assert graph.features([0]).x.tolist() == [[1, 9999]]


def test_a_new_file_does_not_change_what_a_star_stands_for(server, load, file):
    folder, name = file("nodes/m.csv", "id,risk_a,risk_b\n1,10,20\n").parent, next(NAMES)
    graph = load(folder, {"src": [1], "dst": [1]}, features="risk_*", name=name)
    ingest = ["ingest", "--graph", name, "--name", "feed", "--nodes", folder]
    server.must(*ingest, "--features", "risk_*")
    file("nodes/a.csv", "id,risk_b,risk_a\n")
    server.must(*ingest, "--features", "risk_*")
    file("nodes/b.csv", "id,risk_b,risk_a\n2,20,10\n")
    server.must(*ingest, "--features", "risk_*")
    graph.bookmark("feed")  # Later reads are at least as new as this.
    assert graph.features([1, 2]).x.tolist() == [[10, 20], [10, 20]]


def test_a_loader_finds_a_string_that_was_created_after_it(load):
    graph = load({"id": ["a", "b"], "x": [1.0, 2.0]}, {"src": ["a"], "dst": ["b"]})

    def make():
        pairs = [["a", "c", "a"], ["c", "a", "d"]]
        nodes = shoal.Loader(graph, [1], ["a", "c", "d"], skip_unknown=True, batch_size=3)
        return nodes, LinkNeighborLoader(graph, [1], pairs, skip_unknown=True, batch_size=3)

    early = make()
    states = [loader.state_dict() for loader in early]
    graph.write(ids=["c"], x=[[3.0]])
    for loader, late, state in zip(early, make(), states, strict=True):
        late.load_state_dict(state)
        assert [it.input_id.tolist() for it in (*loader, *late)] == [[0, 1], [0, 1]]


def test_a_loader_awaits_a_member_of_an_enum_by_its_value(load):
    graph = load({"id": ["a", "b"], "x": [1.0, 2.0]}, {"src": ["a"], "dst": ["b"]})
    shops = enum.Enum("Shop", {"OLD": "a", "NEW": "c"}, type=str)
    given = [list(shops), np.array(["a", "c"]), pa.array(["a", "c"])]
    loaders = [shoal.Loader(graph, [1], it, skip_unknown=True, batch_size=2) for it in given]
    graph.write(ids=["c"], x=[[3.0]])
    assert [it.input_id.tolist() for loader in loaders for it in loader] == [[0, 1]] * 3


def test_a_loader_keeps_its_labels_as_it_keeps_its_seeds(load):
    graph, ids, labels = load(None, {"src": [0], "dst": [1]}), np.arange(2), np.arange(2)
    loaders = [
        shoal.Loader(graph, [], ids, labels=labels, batch_size=2),
        NeighborLoader(graph, [1], ids, labels=torch.from_numpy(labels), batch_size=2),
    ]
    ids[:], labels[:] = [1, 0], [1, 0]
    assert [batch.y.tolist() for loader in loaders for batch in loader] == [[0, 1], [0, 1]]


def test_a_feature_store_does_not_read_at_the_epoch_of_another_graph(load):
    rows, edges = (load({"id": [0], "x": [0.0]}, {"src": [0], "dst": [0]}) for _ in range(2))
    rows.write(ids=[0], x=[[7.0]])
    stores, sampler = (FeatureStore(rows), GraphStore(edges)), NeighborSampler(edges, [1])
    with pytest.raises(shoal.InvalidArgument, match="another graph"):
        list(NodeLoader(stores, sampler, torch.tensor([0])))
