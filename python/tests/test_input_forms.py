"""A table as people save it gives the graph of a clean one, or an error that names the cause."""

import gzip
import itertools
import json
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shoal
from cluster import BIN, run

Load = Callable[..., shoal.Graph]
Save = Callable[[str, str | bytes], Path]

NAMES = (f"graph-{number}" for number in itertools.count())
NODES, EDGES = "id,x\n1,10\n2,20\n3,30\n", 'src,memo,dst\n1,"a, b",2\n1,c,3\n'
EDGE = {"src": [1], "dst": [2]}


@pytest.fixture(scope="module")
def address() -> Iterator[str]:
    with shoal.local(1) as cluster:
        yield cluster.address


@pytest.fixture
def load(address: str) -> Load:
    return lambda *tables, **more: shoal.import_graph(
        address, *tables, **{"name": next(NAMES), **more}
    )


@pytest.fixture
def save(tmp_path: Path) -> Save:
    def write(name: str, content: str | bytes) -> Path:
        (tmp_path / name).parent.mkdir(exist_ok=True, parents=True)
        (tmp_path / name).write_bytes(content.encode() if isinstance(content, str) else content)
        return tmp_path / name

    return write


def in_header(change: Callable[[str], str]) -> Callable[[str], str]:
    return lambda text: change(text.split("\n")[0]) + text[text.index("\n") :]


FORMS: dict[str, Callable[[str], str | bytes]] = {
    "semicolons.csv": lambda it: it.replace(",", ";"),
    "tabs.csv": lambda it: it.replace(",", "\t"),
    "bars.CSV": lambda it: it.replace(",", "|"),
    "capitals.csv": in_header(str.upper),
    "spaces.csv": lambda it: it.replace(",", " , "),
    "empty-rows.csv": lambda it: it.replace("\n", "\n  \n,\n\n"),
    "last-comma.csv": lambda it: it.replace("\n", ",\r\n"),
    "title.csv": lambda it: "\ufeffsep=,\nPayments\n\n" + it,
    "joined.csv": lambda it: it + it.split("\n")[0] + "\n",
    "points.csv": lambda it: it.replace("1,", "1.0,"),
    "latin-1-memo.csv": lambda it: it.replace(",c,", ",café,").encode("latin-1"),
    "packed.csv.gz": lambda it: gzip.compress(it[:9].encode()) + gzip.compress(it[9:].encode()),
    "packed.csv.zst": lambda it: pa.compress(it.encode(), "zstd", asbytes=True),
}


@pytest.mark.parametrize("name", FORMS)
def test_each_form_of_csv_gives_the_same_graph(load: Load, save: Save, name: str) -> None:
    nodes, edges = save(f"n/{name}", FORMS[name](NODES)), save(f"e/{name}", FORMS[name](EDGES))
    batch = load(nodes, edges).sample([1], [-1])
    assert (batch.n_id.tolist(), batch.x.tolist()) == ([1, 2, 3], [[10], [20], [30]])
    assert load(None, edges).sample([1], [-1]).n_id.tolist() == [1, 2, 3]


def test_spaces_belong_to_a_string_id_only_within_quotes(load: Load, save: Save) -> None:
    graph = load(None, save("e.csv", 'src,dst\nann, bob\nbob , " ann"\n'))
    assert sorted(graph.names(np.concatenate(list(graph.ids())))) == [" ann", "ann", "bob"]


@pytest.mark.parametrize("odd", ["NULL", "2.5", "1.2E+17", "02", '"1,002"', f"{2**53}.0", 2**63])
def test_one_odd_value_does_not_make_strings_of_ids(load: Load, save: Save, odd: Any) -> None:
    edges = save("e.csv", f"src,dst\r\n1,2\r\n\r\n3,{odd}\r\n")
    with pytest.raises(shoal.InvalidArgument, match=r"e\.csv, line 4, .*dst is .*string_ids=True"):
        load(None, edges)
    assert load(None, edges, string_ids=True).degree([str(odd).strip('"')]).tolist() == [1]


def test_a_column_of_text_beside_one_of_integers(load: Load) -> None:
    assert load(None, {"src": [1], "dst": ["2"]}).sample([1], [-1]).n_id.tolist() == [1, 2]
    with pytest.raises(shoal.InvalidArgument, match='row 1: dst is "nan"'):
        load(None, {"src": [1, 2], "dst": ["2", "nan"]})


def test_digits_of_one_width_are_strings(load: Load, save: Save) -> None:
    assert load(None, save("e.csv", "src,dst\n0012,1034\n")).degree(["0012"]).tolist() == [1]


@pytest.mark.parametrize(
    ("text", "time"),
    [
        ("2022-09-01 00:20:00.25 UTC", "2022-09-01T00:20:00.25"),
        ("2022/9/1 0:20", "2022-09-01T00:20"),
        ("2022-09-01 00:20:00.000 -0700", "2022-09-01T07:20"),
        ("2022-09-01 00:20:00+02", "2022-08-31T22:20"),
        ("2022-09-01 00:20:00 +0000 UTC", "2022-09-01T00:20"),
        ("2022-09-01T00:20Z", "2022-09-01T00:20"),
        ("1 Sep 2022 1:20 PM", "2022-09-01T13:20"),
    ],
)
def test_spellings_of_times(load: Load, save: Save, text: str, time: str) -> None:
    graph = load(None, save("e.csv", f"src,dst,t\n1,2,{text}\n"), time="t")
    assert graph.sample([1], [-1]).time.view("M8[us]")[0] == np.datetime64(time)


@pytest.mark.parametrize(
    ("name", "content", "options", "cause"),
    [
        ("e.csv", "src,dst,t\n1,2,01/02/03\n", {"time": "t"}, "line 2.*01/02/03"),
        ("e.csv", "src,dst,t\n1,2,2022-09-01 00:20 CST\n", {"time": "t"}, "line 2.*CST"),
        ("e.csv", "0,1\n1,2\n", {}, "header"),
        ("e.csv", "0,1\n1,2\n", {"src": "0", "dst": "1"}, "header"),
        ("e.csv", "1,2\nsrc,dst\n3,4\n", {}, "header is on line 2"),
        ("e.csv", "src,dst\n1,2\n".encode("utf-16"), {}, "UTF-8"),
        ("e.csv", "src,src,dst\n1,2,3\n", {}, "Rename"),
        ("e.csv", "src,dst\r\n1,2\r\n3\r\n", {}, "line 3 has 1 fields"),
        ("e.csv", "", {}, "empty"),
        ("e.csv.gz", gzip.compress(b"src,dst\n1,2\n", mtime=0)[:-4], {}, "whole"),
        ("e.csv.bz2", "", {}, "compressed"),
        ("day=3/e.csv", "src,dst\n1,2\n", {"time": "day"}, "folder"),
    ],
)
def test_the_error_names_the_cause(
    load: Load, save: Save, name: str, content: str, options: dict[str, str], cause: str
) -> None:
    with pytest.raises(shoal.InvalidArgument, match=f"{name}.*{cause}"):
        load(None, save(name, content), **options)


@pytest.mark.parametrize("given", ["", "table", "table/data", "table/data/day=1"])
@pytest.mark.parametrize(
    ("kind", "log"),
    [
        ("Delta", "data/_delta_log/0.json"),
        ("Hudi", "data/.hoodie/hoodie.properties"),
        ("Iceberg", "metadata/v1.metadata.json"),
    ],
)
def test_a_table_with_a_log_is_refused(
    load: Load, save: Save, tmp_path: Path, given: str, kind: str, log: str
) -> None:
    pq.write_table(pa.table(EDGE), save("table/data/day=1/part.parquet", ""))
    save(f"table/{log}", "{}")
    with pytest.raises(shoal.InvalidArgument, match=kind):
        load(None, tmp_path / given)


@pytest.mark.parametrize(
    "frame",
    [
        pl.DataFrame(EDGE | {"channel": ["card"]}).cast({"channel": pl.Categorical}),
        pl.DataFrame({"src": ["a"], "dst": ["b"]}).cast(pl.Enum(["a", "b"])),
        pd.DataFrame(EDGE | {"band": pd.cut([1], 2), "thing": [object()]}),
        pd.DataFrame({"SRC": pd.Categorical(["a"]), "DST": pd.Categorical(["b"])}),
    ],
)
def test_frames_with_columns_that_parquet_lacks(load: Load, frame: Any) -> None:
    assert load(None, frame).num_edges == 1


def test_errors_are_in_the_terms_of_python(load: Load) -> None:
    with pytest.raises(shoal.InvalidArgument, match="edges has a column dst"):
        load(None, pd.DataFrame({"src": [1, 2], "dst": [2, "a"]}))
    with pytest.raises(shoal.InvalidArgument, match="dtype=") as refusal:
        load(None, EDGE, dtype="float31")
    assert "help" not in str(refusal.value)


def test_payments_in_both_directions_at_different_times_are_not_mirrored(load: Load) -> None:
    ends = {"src": [1, 2], "dst": [2, 1]}
    assert load(None, ends | {"t": [5, 6]}, time="t").num_edges == 2
    assert load(None, ends, repeats="merge").num_edges == 1
    with pytest.raises(shoal.InvalidArgument, match="both directions"):
        load(None, ends | {"t": [5, 5]}, time="t")


@pytest.mark.parametrize("table", [dict, pd.DataFrame, pa.table])
def test_seconds_stay_seconds(address: str, load: Load, tmp_path: Path, table: Any) -> None:
    name = next(NAMES)
    first = load(None, table(EDGE | {"t": np.array([86_400], "M8[s]")}), time="t", name=name)
    run(BIN / "shoal", "export", "--cluster", address, "--graph", name, "--out", tmp_path)
    for graph in (first, load(tmp_path / "nodes", tmp_path / "edges", time="time")):
        assert (graph.time_unit, graph.sample([1], [-1]).time.tolist()) == ("s", [86_400])


def test_no_write_rounds_an_integer_unasked(address: str, load: Load) -> None:
    graph, code = load({"id": [1, 2], "x": [0.0, 0.0]}, EDGE, name="cards"), 46_816_078
    with pytest.raises(shoal.InvalidArgument, match=str(code)):
        graph.write(ids=[1, 2], x=[[0.1], [code]])
    ingest = [BIN / "shoal", "ingest", "--cluster", address, "--graph", "cards", "--name", "feed"]
    for value in (2**53 + 1, 0.1, code):
        line = json.dumps({"id": 1, "x": [value]})
        said = subprocess.run(ingest, input=line, capture_output=True, text=True).stderr
        assert f"line 1: x has {value}, which float32 cannot hold exactly" in said
    done = subprocess.run([*ingest, "--round"], input=line, capture_output=True, text=True)
    assert done.returncode
    assert f"line 1: x has {code}, which float32 cannot hold exactly" in done.stderr
    run(*ingest, "--round", input=json.dumps({"id": 1, "x": [float(code)]}))
    graph.bookmark("feed")
    assert graph.features([1]).x.tolist() == [[46_816_080]]


def test_json_that_prints_float32_values_needs_no_rounding(address: str, load: Load) -> None:
    x = np.random.default_rng(0).normal(size=(2, 2000)).astype(np.float32)
    graph = load({"id": [1, 2], "x": x * 0}, EDGE, name="printed")
    ingest = [BIN / "shoal", "ingest", "--cluster", address, "--graph", "printed", "--name", "feed"]
    run(*ingest, input=json.dumps({"id": 1, "x": x[0].tolist()}))
    graph.bookmark("feed")
    assert np.array_equal(graph.features([1]).x, x[:1])


@pytest.mark.parametrize("command", ["export --cluster 127.0.0.1:1 --out", "up --dir"])
def test_a_url_is_not_a_local_folder(tmp_path: Path, command: str) -> None:
    argv = [BIN / "shoal", *command.split(), "s3://lake/backup"]
    assert "not a URL" in subprocess.run(argv, cwd=tmp_path, capture_output=True, text=True).stderr
    assert not list(tmp_path.iterdir())
