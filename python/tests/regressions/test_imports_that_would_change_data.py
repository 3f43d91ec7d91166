"""An import heeds each option, and refuses input that would silently give another graph."""

import itertools
import os
import shutil
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shoal
from copies import export, load, refusal
from servers import Servers

NAMES = (f"graph-{it}" for it in itertools.count())
PAYS = ("account", "pays", "shop")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Servers]:
    with Servers(tmp_path_factory.mktemp("server"), 1) as server:
        yield server.up()


def csv(folder: Path, table: str, text: str) -> list[Any]:
    (path := folder / f"{table}.csv").write_text(text)
    return [f"--{table}", path]


def refused(cluster: Servers, *options: Any) -> str:
    return refusal(cluster, "import", "--graph", next(NAMES), *options)


@pytest.mark.parametrize("is_typed", [False, True])
def test_a_finer_unit_keeps_an_exports_lengths_of_time(cluster: Servers, is_typed: bool) -> None:
    days = np.array(["2024-01-01", "2024-01-05", "2024-01-09"], "M8[s]")
    edges: Any = {"src": [1, 2, 1], "dst": [3, 3, 3], "ts": days}
    tables = ({}, {PAYS: edges}) if is_typed else (None, edges)
    rules: dict[str, Any] = {"time": "ts", "window": "10d", "row_step": "1h"}
    shoal.import_graph(cluster.address, *tables, **rules, name=(name := next(NAMES)))
    options = [*export(cluster, name)[1], "--time-unit", "ms"]
    graph = load(cluster, *options, graph=next(NAMES))
    window = graph.window[PAYS] if isinstance(graph.window, dict) else graph.window
    assert (graph.num_edges, window, graph.row_step) == (3, 864_000_000, 3_600_000)
    assert "write --window 10d" in refused(cluster, *options, "--window", 864_000)


def test_the_command_line_wins_over_an_exports_tables(cluster: Servers) -> None:
    nodes = {"account": {"id": ["p", "q"], "x": [1.0, 2.0]}}
    edges = {
        "src": ["p", "q"],
        "dst": ["q", "q"],
        "ts": [1, 50],
        "n": [1.0, 1.0],
        "sum": [2.0, 3.0],
    }
    rules: dict[str, Any] = {"time": "ts", "window": 100, "edge_attr": ["n", "sum"], "weight": "n"}
    shoal.import_graph(cluster.address, nodes, {PAYS: edges}, **rules, name=(name := next(NAMES)))
    options = export(cluster, name)[1]
    others = ["--window=500", "--dtype=float16", "--weight=sum", "--name-bytes=256"]
    graph = load(cluster, *options, *others, graph=next(NAMES))
    assert isinstance(graph.window, dict)
    assert (graph.window[PAYS], graph.features(("account", ["p"])).x.dtype) == (500, "float16")
    graph.sample(("shop", ["q"]), [5], weight_attr="sum")
    graph.write(nodes={"account": {"ids": ["z" * 200], "x": [[1.0]]}})
    assert load(cluster, *options, "--directed", graph=next(NAMES)).edge_types == [PAYS]
    assert "--edge-attr cannot choose" in refused(cluster, *options, "--edge-attr", "sum")


@pytest.mark.parametrize("change", ["none", "empty part", "stale part", "missing part"])
def test_a_folder_is_read_exactly_by_its_metadata(
    cluster: Servers, tmp_path: Path, change: str
) -> None:
    part, listed = pa.table({"src": [1, 1], "dst": [2, 3]}), list[pq.FileMetaData]()
    (tmp_path / "day=1").mkdir()
    for name in ("day=1/0.parquet", "day=1/1.parquet"):
        pq.write_table(part, tmp_path / name, metadata_collector=listed)
        listed[-1].set_file_path(name)
    pq.write_metadata(part.schema, tmp_path / "_metadata", metadata_collector=listed)
    if change == "missing part":
        (tmp_path / "day=1/1.parquet").unlink()
    elif change != "none":
        pq.write_table(part[: 2 * (change == "stale part")], tmp_path / "day=1/2.parquet")
    for folder in (tmp_path, tmp_path / "day=1"):
        if change in ("none", "empty part"):
            assert load(cluster, "--edges", folder, graph=next(NAMES)).num_edges == 4
        else:
            assert "listed in _metadata" in refused(cluster, "--edges", folder)


def test_a_removal_in_the_future_is_refused(cluster: Servers, tmp_path: Path) -> None:
    text = "src,dst,ts,shoal_removed_at\n1,2,2024-01-02,2024-01-05\n1,3,2024-01-10,9999-12-31\n"
    assert "in the future" in refused(cluster, *csv(tmp_path, "edges", text), "--time", "ts")


def test_rounding_leaves_integers_exact(cluster: Servers, tmp_path: Path) -> None:
    options = [*csv(tmp_path, "edges", "src,dst\n1,1\n"), "--features", "balance,card", "--round"]
    nodes = csv(tmp_path, "nodes", "id,balance,card\n1,0.1,411111123\n")
    assert "card is 411111123" in refused(cluster, *options, *nodes)
    nodes = csv(tmp_path, "nodes", "id,balance,card\n1,0.1,411111123.0\n")
    load(cluster, *options, *nodes, graph=(name := next(NAMES)))
    line = '{"id": 1, "balance": 0.1, "card": 411111123}\n'
    said = refusal(cluster, "ingest", "--graph", name, "--name", "a", "--round", input=line)
    assert "card has 411111123" in said


@pytest.mark.parametrize(("rows", "edges"), [(1, 1000), (1000, 1)])
def test_tables_in_different_units_are_refused(
    cluster: Servers, tmp_path: Path, rows: int, edges: int
) -> None:
    day = 1_704_067_200
    options = csv(tmp_path, "nodes", f"id,ts,x\n1,{day * rows},0\n1,{(day + 99) * rows},1\n")
    options += csv(tmp_path, "edges", f"src,dst,ts\n1,1,{(day + 9) * edges}\n")
    assert "time" in (said := refused(cluster, *options, "--time", "ts"))
    assert "different units" in said or rows > edges


def test_a_spreadsheets_serial_dates_are_refused(cluster: Servers, tmp_path: Path) -> None:
    edges = csv(tmp_path, "edges", "src,dst,date,step\n1,2,45352,45352\n1,2,45388,45388\n")
    assert "serial numbers" in refused(cluster, *edges, "--time", "date")
    assert load(cluster, *edges, "--time", "step", graph=next(NAMES)).clock == 45388


def test_nan_is_a_missing_value(cluster: Servers, tmp_path: Path) -> None:
    edges, nodes = csv(tmp_path, "edges", "src,dst\n1,1\n"), csv(tmp_path, "nodes", "id,x\n1,NaN\n")
    assert "x is NaN. Give a value for nulls" in refused(cluster, *edges, *nodes)
    pq.write_table(pa.table({"id": [1], "x": np.float32([np.nan])}), tmp_path / "floats")
    for table, fill in itertools.product([nodes[1], tmp_path / "floats"], ["7", "nan"]):
        graph = load(cluster, *edges, "--nodes", table, "--fill-nulls", fill, graph=next(NAMES))
        np.testing.assert_equal(graph.features([1]).x, [[float(fill)]])


@pytest.mark.isolated
def test_a_worker_refuses_its_damaged_copy_of_an_export(servers: Callable[..., Servers]) -> None:
    cluster = servers(1)
    cluster.options, cluster.wrappers[0] = ("--import-from", cluster.folder), ["unshare", "-m"]
    nodes = {"id": np.arange(3000), "x": np.random.default_rng(0).random((3000, 16), "f4")}
    shoal.import_graph(cluster.up().address, nodes, {"src": [1], "dst": [2]})
    out, options = export(cluster)
    load(cluster, *options, "--workers", "servers", graph="sound")
    shutil.copytree(out, own := cluster.folder / "copy")
    for path in (own / "nodes").iterdir():
        about, data = path.stat(), bytearray(path.read_bytes())
        data[len(data) // 2] ^= 1
        path.write_bytes(data)
        os.utime(path, ns=(about.st_atime_ns, about.st_mtime_ns))
    within = ["nsenter", "-m", "-t", str(cluster.processes[0].pid)]
    subprocess.run([*within, "mount", "--bind", own, out], check=True)
    assert "copy of it is damaged" in refused(cluster, *options, "--workers", "servers")


def test_an_amount_that_happens_to_be_whole_is_rounded(cluster: Servers, tmp_path: Path) -> None:
    options = [
        *csv(tmp_path, "edges", "src,dst\n1,1\n"),
        *csv(tmp_path, "nodes", "id,x\n1,0.1\n2,301\n"),
    ]
    load(cluster, *options, "--dtype", "bfloat16", "--round", graph=(name := next(NAMES)))
    cluster.must("ingest", "--graph", name, "--name", "a", "--round", input='{"id": 1, "x": 301}\n')
