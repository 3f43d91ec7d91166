"""A graph keeps the names of its columns, and an ingest matches its input to them."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shoal
from cluster import BIN
from servers import Servers

NODES = {"id": [1], "risk_a": [10], "risk_b": [20]}
EDGES = {"src": [1], "dst": [1], "amount": [5], "fee": [6]}
STARS = {"features": "risk_*", "edge_attr": ["amount", "fee"]}


@pytest.fixture(scope="module")
def server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Servers]:
    with Servers(tmp_path_factory.mktemp("server"), 1) as server:
        yield server.up()


@pytest.fixture
def name(tmp_path: Path) -> str:
    return tmp_path.name.replace("_", "-")


def ingest(server: Servers, name: str, *options: object, lines: str = "") -> str:
    """Returns the error, which is empty if the ingest succeeds."""
    command = [BIN / "shoal", "ingest", "--cluster", server.address, "--graph", name]
    command = [str(word) for word in [*command, "--name", "feed", *options]]
    done = subprocess.run(command, input=lines, capture_output=True, text=True)
    return done.stderr if done.returncode else ""


def newest(graph: shoal.Graph) -> shoal.Batch:
    graph.bookmark("feed")  # Later reads are at least as new as this.
    return graph.sample([2], [-1])


@pytest.mark.parametrize(
    "options",
    [[], ["--features", "risk_*"], ["--features", "risk_b,risk_a", "--edge-attr", "fee,amount"]],
)
@pytest.mark.parametrize("header", ["id,risk_b,risk_a", "id, Risk_B,RISK_A"])
def test_files_may_have_any_order(
    server: Servers, name: str, tmp_path: Path, options: list[str], header: str
) -> None:
    graph = shoal.import_graph(server.address, NODES, EDGES, name=name, **STARS)
    (nodes := tmp_path / "nodes.csv").write_text(f"{header}\n2,20,10\n")
    (edges := tmp_path / "edges.csv").write_text("fee,src,dst,amount\n6,1,2,5\n")
    assert not ingest(server, name, "--nodes", nodes, "--edges", edges, *options)
    batch = newest(graph)
    assert (batch.x.tolist(), batch.edge_attr.tolist()) == ([[10, 20]] * 2, [[5, 6]])


@pytest.mark.parametrize("features", ["risk_*", "risk_b,risk_a"])
def test_lines_may_have_any_order(server: Servers, name: str, features: str) -> None:
    graph = shoal.import_graph(server.address, NODES, EDGES, name=name, **STARS)
    shifted = json.dumps({"id": 2, "risk_b": [], "risk_a": [10, 20]})
    assert "2 values" in ingest(server, name, "--features", features, lines=shifted)
    line = json.dumps({"id": 2, "risk_b": 20, "risk_a": 10})
    assert not ingest(server, name, "--features", features, lines=line)
    assert newest(graph).x.tolist() == [[10, 20]]


@pytest.mark.parametrize(
    ("columns", "options", "error"),
    [
        ({"risk_a": [1], "risk_c": [2]}, ["--features", "risk_*"], "has no column risk_c"),
        ({"risk_a": [1], "risk_c": [2]}, [], "no column risk_b"),
        ({"risk_a": [[1, 2]]}, ["--features", "risk_a"], "leaves out the graph's column risk_b"),
        ({"risk_a": [[1, 2]], "risk_b": pa.array([[]], pa.list_(pa.int8()))}, [], "(2 values)"),
    ],
)
def test_other_columns_are_refused(
    server: Servers, name: str, tmp_path: Path, columns: dict, options: list[str], error: str
) -> None:
    graph = shoal.import_graph(server.address, NODES, EDGES, name=name, **STARS)
    pq.write_table(pa.table({"id": [2], **columns}), nodes := tmp_path / "nodes.parquet")
    assert error in ingest(server, name, "--nodes", nodes, *options)
    assert not graph.bookmark("feed")


def test_a_star_is_refused_without_names(server: Servers, name: str, tmp_path: Path) -> None:
    graph = shoal.import_graph(server.address, {"id": [1], "x": np.ones((1, 2))}, EDGES, name=name)
    assert (graph.feature_names, graph.edge_attr_names) == ({"x": ["x"]}, [])
    (nodes := tmp_path / "nodes.csv").write_text("id,risk_b,risk_a\n2,20,10\n")
    assert "matches several" in ingest(server, name, "--nodes", nodes, "--features", "risk_*")
    assert not ingest(server, name, "--nodes", nodes, "--features", "risk_a,risk_b")
    assert newest(graph).x.tolist() == [[10, 20]]


def test_an_export_keeps_the_names(server: Servers, name: str, tmp_path: Path) -> None:
    nodes = {**NODES, "embedding": np.ones((1, 3))}
    options = {**STARS, "features": ["embedding", "risk_*"]}
    shoal.import_graph(server.address, nodes, EDGES, name=name, **options)
    server.must("export", "--graph", name, "--out", tmp_path / "export")
    tables = [tmp_path / "export" / table for table in ("nodes", "edges")]
    copy = shoal.import_graph(server.address, *tables, name=f"{name}-copy", edge_attr="edge_attr")
    assert copy.feature_names == {"x": ["embedding", "risk_a", "risk_b"]}
    assert copy.snapshot().edge_attr_names == ["amount", "fee"]
    assert not ingest(server, f"{name}-copy", "--nodes", tables[0])

    options["features"].reverse()
    shoal.import_graph(server.address, nodes, EDGES, name=f"{name}-other", **options)
    assert "the input has embedding" in ingest(server, f"{name}-other", "--nodes", tables[0])
