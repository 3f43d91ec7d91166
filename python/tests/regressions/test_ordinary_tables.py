"""Tables as pandas, Spark and warehouses make them are stored as given, or refused."""

import collections
import decimal
import itertools
import json

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shoal
from servers import Servers

EDGE = {"src": [1], "dst": [2]}
PAYS, USES = ("account", "pays", "merchant"), ("account", "uses", "device")
NAMES = (f"graph-{number}" for number in itertools.count())


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with Servers(tmp_path_factory.mktemp("server"), 1) as server:
        yield server.up()


@pytest.fixture
def load(server):
    return lambda *tables, **options: shoal.import_graph(
        server.address, *tables, **{"name": next(NAMES), **options}
    )


@pytest.fixture
def file(tmp_path):
    def write(name, content):
        (path := tmp_path / name).parent.mkdir(exist_ok=True, parents=True)
        if isinstance(content, str):
            path.write_bytes(content.encode())
        else:
            pq.write_table(pa.table(content), path)
        return path

    return write


def strings(graph):
    return sorted(graph.names(np.concatenate(list(graph.ids()))))


def test_a_name_in_a_list_is_not_split_at_its_comma(load):
    names = ["age_(0, 30]", "back\\", "both\\,"]
    nodes = {"id": [1, 2], "mcc": [7, 8]} | {it: [at + 1, None] for at, it in enumerate(names)}
    edges = EDGE | {it: [at + 1] for at, it in enumerate(names)}
    for features in (names, {"x": names}):
        graph = load(nodes, edges, features=features, edge_attr=names, fill_nulls=0)
        batch = graph.sample([1], [1])
        assert batch.x[0].tolist() == batch.edge_attr[0].tolist() == [1, 2, 3]
    typed = {"account": nodes}, {PAYS: EDGE}
    graph = load(*typed, features={"account": names}, fill_nulls=0)
    assert graph.features(("account", [1])).x.tolist() == [[1, 2, 3]]
    graph = load(*typed, group="codes=mcc", fill_nulls=0)
    assert graph.features(("account", [1]), features="codes").features["codes"].item() == 7


def test_one_stream_serves_two_relations(load):
    stream = pa.table({"src": [1, 2], "merchant": [3, 4], "device": [5, 5]}).to_reader()
    graph = load(None, {PAYS: stream, USES: stream}, dst={PAYS: "merchant", USES: "device"})
    assert graph.degree(("merchant", [3, 4]), PAYS).tolist() == [1, 1]
    assert graph.degree(("device", [5]), USES).tolist() == [2]


@pytest.mark.parametrize("delimiter", ",;|")
@pytest.mark.parametrize("last", [11, 90])
def test_two_stray_quotes_do_not_swallow_rows(load, file, delimiter, last):
    memos = {10: '"Joe', 50: "rent, May", last: 'pizza 12"'}
    rows = "".join(f"{at},{at + 1},{memos.get(at, 'rent')}\n" for at in range(last + 1))
    with pytest.raises(shoal.InvalidArgument, match=f"lines 12 to {last + 2}"):
        load(None, file("e.csv", f"src,dst,memo\n{rows}".replace(",", delimiter)))
    address = 'src,dst,memo\n1,2,"12 Main St\nSpringfield, IL, USA"\n'
    assert load(None, file("e.csv", address.replace(",", delimiter))).num_edges == 1


@pytest.mark.parametrize("header", ["\ufeffsrc,dst", '\ufeff"src","dst"'])
def test_a_repeated_header_is_no_edge(load, file, header):
    edges = file("e.csv", f"{header}\r\nann,bob\r\n{header}\r\ncy,bob\r\n")
    assert strings(load(None, edges)) == ["ann", "bob", "cy"]
    for other in ("dst,src", "SRC,DST"):
        with pytest.raises(shoal.InvalidArgument, match="line 3 has the header's names"):
            load(None, file("e.csv", f"{header}\nann,bob\n{other}\ncy,bob\n"))


def test_a_row_of_totals_is_no_node(load, file):
    edge = {"src": ["ann"], "dst": ["bob"]}
    with pytest.raises(shoal.InvalidArgument, match="line 4 may be the total"):
        load(file("n.csv", "id,x\nann,1\nbob,2\nTotal,3\n"), edge)
    assert load(file("n.csv", "id,x\nann,1\nTotal,3\nbob,2\n"), edge).num_nodes == 3


def test_quotes_may_be_escaped_as_spark_does(load, file):
    spark = 'src,dst,memo\n"a\\"b",c,"TV 55\\""\n"d\\\\",c,"for \\"tea\\", thanks"\n'
    assert strings(load(None, file("spark.csv", spark))) == ['a"b', "c", "d\\"]
    assert strings(load(None, file("standard.csv", 'src,dst\n"a\\","b\\\\"\n'))) == ["a\\", "b\\\\"]


@pytest.mark.parametrize("mark", ["", "NULL", "nan"])
def test_a_placeholder_does_not_become_a_hub(load, mark):
    logins = {"src": range(100), "dst": [f"phone-{it}" if it % 2 else mark for it in range(100)]}
    with pytest.raises(
        shoal.InvalidArgument, match=r"dst is (an empty string|.* many other edges)"
    ):
        load(None, {USES: logins})
    # It is an id if a table lists it.
    graph = load({"device": {"id": sorted(set(logins["dst"]))}}, {USES: logins})
    assert graph.degree(("device", [mark]), USES).tolist() == [50]


def test_a_word_that_is_rare_or_declared_is_an_id(load):
    assert strings(load(None, {"src": ["NULL", "NA"], "dst": ["None", "a"]})) == [
        *["NA", "NULL", "None", "a"]
    ]
    graph = load(None, {"src": ["NA"] * 50, "dst": ["a"] * 50}, string_ids=True)
    with pytest.raises(shoal.InvalidArgument, match="empty string"):
        graph.write(src=["NA"], dst=[""], create_missing=True)
    assert graph.degree(["NA"]).tolist() == [50]


def test_a_frame_in_seconds_does_not_choose_the_unit_of_other_relations(load, file):
    seconds = EDGE | {"ts": np.array([5], "M8[s]")}
    millis = file("logins.parquet", EDGE | {"ts": np.array([5250], "M8[ms]")})
    for other, unit in [(millis, "ms"), (file("untimed.parquet", EDGE), "s")]:
        assert load(None, {PAYS: seconds, USES: other}, time="ts", round=True).time_unit == unit
    with pytest.raises(shoal.InvalidArgument, match="integers"):
        load(None, {PAYS: seconds, USES: EDGE | {"ts": [20231114]}}, time="ts")


@pytest.mark.parametrize("form", [pd.DataFrame, dict, "categories", "file"])
def test_periods_are_not_taken_for_their_ordinals(load, file, form):
    edges = EDGE | {"booked": pd.PeriodIndex(["2024-02"], freq="M")}
    if form == "categories":
        edges = pd.DataFrame(edges).astype({"booked": "category"})
    else:
        edges = file("e.parquet", pd.DataFrame(edges)) if form == "file" else form(edges)
    with pytest.raises(shoal.InvalidArgument, match=r"booked.*period"):
        load(None, edges, time="booked")


def test_whole_floats_keep_their_values_as_integers(load):
    values = [123456792, 2**62]
    graph = load({"id": [1, 2], "x": np.float32(values)}, EDGE, dtype="int64")
    assert graph.features([1, 2]).x.ravel().tolist() == values


def test_counts_in_uint16_are_not_taken_for_bits(load):
    nodes = {"id": [1, 2], "x": np.uint16([[3, 500], [0, 0]])}
    with pytest.raises(shoal.InvalidArgument, match="x holds lists of uint16"):
        load(nodes, EDGE, dtype="float32")
    assert load(nodes, EDGE, dtype="int32").features([1]).x.tolist() == [[3, 500]]


@pytest.mark.parametrize("scale", [0, 2])
def test_whole_decimals_are_integers(load, scale):
    def decimals(*values):
        return pa.array(map(decimal.Decimal, values), pa.decimal128(38, scale))

    edge = {"src": decimals(2**53 + 1), "dst": decimals(2), "t": decimals(7), "e": decimals(-3)}
    batch = load(None, edge, time="t", edge_id="e").sample([2], [1])
    assert (batch.n_id[1], batch.time.item(), batch.e_id.item()) == (2**53 + 1, 7, -3)
    with pytest.raises(shoal.InvalidArgument, match="row 0: dst is"):
        load(None, edge | {"dst": decimals("2.5" if scale else 2**63)})


def test_declared_strings_never_merge(load, file):
    codes, other = {"src": [1, 2, 3], "dst": ["250", "250.0", "250.00"]}, ("drug", "for", "device")
    graph = load(None, {USES: codes, other: file("e.csv", "src,dst\n1,250\n")})
    assert graph.degree(("device", codes["dst"]), USES).tolist() == [1, 1, 1]
    with pytest.raises(shoal.InvalidArgument, match=r'dst is "250\.0"'):
        load(None, {USES: codes, other: {"src": [1], "dst": [250]}})


def test_a_dtype_for_a_name_that_is_a_type_and_a_group_is_refused(load):
    tables = {"account": {"id": [1], "model": [35209901]}}, {USES: EDGE}
    options = {"features": {"account": {"device": ["model"]}}, "round": True}
    with pytest.raises(shoal.InvalidArgument, match="both a type and a group"):
        load(*tables, dtype={"device": "int64"}, **options)
    graph = load(*tables, dtype={"account": {"device": "int64"}}, **options)
    assert graph.features(("account", [1]), features="device").features["device"].item() == 35209901


TABLES = {
    "arrow": pa.table,
    "batch": pa.record_batch,
    "pandas": pd.DataFrame,
    "polars": pl.DataFrame,
    "struct": lambda it: pl.DataFrame(it).to_struct(),
    "dict": dict,
    "records": lambda it: pd.DataFrame(it).to_records(index=False),
    "series": lambda it: [pd.DataFrame(it).iloc[0]],
    "dicts": lambda it: pa.table(it).to_pylist(),
    "tuples": lambda it: [collections.namedtuple("Row", it)(*(own[0] for own in it.values()))],
}


@pytest.mark.parametrize("kind", TABLES)
def test_a_write_matches_any_table_by_name(load, kind):
    names, zeros = ["age", "spend"], {"age": [0], "spend": [0]}
    edge = {"src": [1], "dst": [1], **zeros}
    graph = load({"id": [1], **zeros}, edge, features=names, edge_attr=names)
    table = TABLES[kind]({"SPEND": np.float32([950]), "other": np.float32([1]), "Age": [30]})
    graph.write(ids=[2], x=table, src=[1], dst=[2], edge_attr=table)
    batch = graph.sample([2], [1])
    assert batch.x[0].tolist() == batch.edge_attr[0].tolist() == [30, 950]
    with pytest.raises(shoal.InvalidArgument, match="needs one called 'age'"):
        graph.write(ids=[2], x=TABLES[kind]({"amount": np.float32([1]), "years": np.float32([2])}))


def test_a_star_does_not_stand_for_the_index_of_a_frame(load, tmp_path):
    frame = pd.DataFrame({"id": [1, 2, 3], "a": [4, 5, 6]}, index=[7, 9, 8])
    frame.to_parquet(tmp_path / "n.parquet")
    frame.to_csv(tmp_path / "n.csv")
    for name in ("n.parquet", "n.csv"):
        assert load(tmp_path / name, EDGE, features="*").feature_names == {"x": ["a"]}


@pytest.fixture
def ingest(server):
    """Returns the error of an ingest, which is empty if it succeeds."""

    def run(name, *options, lines=()):
        text = "".join(json.dumps(it) + "\n" for it in lines)
        done = server.command(
            "ingest", "--graph", name, "--name", next(NAMES), *options, input=text
        )
        return done.stderr if done.returncode else ""

    return run


def test_a_group_does_not_read_the_column_of_another(load, file, ingest):
    nodes = {"id": [1, 2], "age": [30, 30], "x": [7, 7], "y": [1, 1]}
    graph = load(nodes, EDGE, features={"x": ["age"], "place": ["x", "y"]}, name="places")
    both = ["--group", "x", "--group", "place"]
    assert not ingest("places", "--nodes", file("1.csv", "id,age,x,y\n1,31,9,3\n"), *both)
    assert not ingest("places", lines=[{"id": 2, "age": 32, "x": 9}])
    assert "no column age" in ingest("places", "--nodes", file("2.csv", "id,x,y\n1,9,3\n"), *both)
    assert 'no "age"' in ingest("places", lines=[{"id": 2, "x": 9}])
    graph.bookmark("catches up")
    assert graph.features([1, 2]).x.tolist() == [[31], [32]]


def test_a_line_may_say_when_its_edge_became_known(load, ingest):
    graph = load(None, EDGE | {"time": [0]}, time="time", name="known")
    assert not ingest("known", lines=[{"SRC": 1, "dst": 2, "Time": 10, "known_at": 50}])
    graph.bookmark("catches up")
    assert graph.sample([1], [-1], input_time=49).time.tolist() == [0]
    assert graph.sample([1], [-1], input_time=50).time.tolist() == [0, 10]


def test_the_rows_of_one_days_folder_are_not_dated_earlier(load, file, ingest):
    edge = EDGE | {"time": [2]}
    load({"id": [1, 2], "x": [0, 0]}, edge, time="time", name="days")
    rows, edges = file("n/time=9/0.csv", "id,x\n1,1\n2,1\n"), file("e.parquet", edge)
    for nodes, more in itertools.product([rows, rows.parent], [[], ["--time", "time"]]):
        assert "its folder" in ingest("days", "--nodes", nodes, "--edges", edges, *more)
        with pytest.raises(shoal.InvalidArgument, match="its folder"):
            load(nodes, edge, time="time")


def test_an_export_in_bfloat16_can_be_ingested_as_float32(server, load, ingest, tmp_path):
    load({"id": [1, 2], "x": [[3], [500]]}, EDGE, dtype="bfloat16", name="narrow")
    server.must("export", "--graph", "narrow", "--out", tmp_path)
    graph = load({"id": [1, 2], "x": [[0], [0]]}, EDGE, name="wide")
    assert not ingest("wide", "--nodes", tmp_path / "nodes")
    graph.bookmark("catches up")
    assert graph.features([1, 2]).x.tolist() == [[3], [500]]


def test_a_write_takes_a_gap_in_a_pandas_frame_for_a_null(load):
    frame = pd.DataFrame({"id": [1, 2]}).merge(pd.DataFrame({"id": [1], "spend": [5.0]}), "left")
    graph = load(frame, EDGE, features=["spend"], fill_nulls=0)
    spend = frame[["spend"]].astype("float32")
    for rows in frame, frame.astype("Float32"), spend.set_axis([0], axis=1), {"spend": frame.spend}:
        with pytest.raises(shoal.InvalidArgument, match="has nulls"):
            graph.write(ids=frame.id, x=rows)
    graph.write(ids=frame.id, x=spend.to_numpy())
    assert np.isnan(graph.features([2]).x).all()


def test_the_rows_of_pyspark_are_matched_by_name(load):
    class Row(tuple):
        """As much of PySpark's class as a write uses."""

        __fields__ = ("spend", "age")

        def asDict(self):
            return dict(zip(self.__fields__, self, strict=True))

    graph = load({"id": [1, 2], "age": [0, 0], "spend": [0, 0]}, EDGE, features=["age", "spend"])
    graph.write(ids=[1], x=[Row([950.0, 30.0])])
    assert graph.features([1]).x.tolist() == [[30, 950]]
