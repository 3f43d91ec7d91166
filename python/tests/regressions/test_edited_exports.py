"""An export that was edited on purpose is loaded, and one that is damaged is not."""

import json

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shoal
from copies import export, load, refusal

CODE = 4111111111111111


@pytest.fixture
def exported(servers):
    one, nodes = servers(1).up(), {"id": [1, 2], "x": [CODE, 2]}
    edges = {"src": [1, 1], "dst": [2, 2], "time": [4, 5]}
    graph = shoal.import_graph(one.address, nodes, edges, time="time", dtype="int64", partitions=1)
    for value in (1, 2):
        graph.write(ids=[3], x=[[value]], row_time=5)
    return one, *export(one)


@pytest.mark.parametrize("name", ["part-00000.parquet", "other.parquet"])
def test_a_table_that_another_program_wrote_again_gives_the_same_graph(exported, name):
    one, out, options = exported
    table = pq.read_table(file := out / "nodes/part-00000.parquet")
    file.unlink()
    pq.write_table(table[::-1], file.with_name(name))
    one.must("import", "--graph", "ingested", *options[:4], "--empty")
    one.must("ingest", "--graph", "ingested", "--name", "load", *options[:4])
    for graph in load(one, *options), one.connect(graph="ingested"):
        graph.bookmark("load")
        assert graph.features([1, 3]).x.tolist() == [[CODE], [2]]
    one.must("swap", "default", "next")


def test_a_table_with_other_rows_needs_its_count_corrected_and_gives_no_proof(exported):
    one, out, options = exported
    pq.write_table(pq.read_table(file := out / "edges/part-00000.parquet")[1:], file)
    assert file.name in refusal(one, "import", "--graph", "next", *options)
    about = out / "export.json"
    about.write_text(json.dumps(json.loads(about.read_text()) | {"edges": 1}))
    assert load(one, *options).num_edges == 1
    assert "writes would be lost" in refusal(one, "swap", "default", "next")


def test_damage_does_not_pass_for_an_edit(exported):
    one, out, options = exported
    file = out / "nodes/part-00000.parquet"
    damaged = file.read_bytes().replace(CODE.to_bytes(8, "little"), bytes(8))
    footer = len(damaged) - 8 - int.from_bytes(damaged[-8:-4], "little")
    longer = damaged[:footer] + bytes(9) + damaged[footer:]
    for harmed in damaged.replace(b"parquet-rs", b"parquet-mr"), longer:
        file.write_bytes(harmed)
        assert f"{file.name}: it is damaged" in refusal(one, "import", "--graph", "next", *options)


def test_null_times_survive_pandas(exported):
    one, out, options = exported
    for file in out.glob("*/*.parquet"):
        pd.read_parquet(file).to_parquet(file)
    load(one, *options)
    one.must("swap", "default", "next")


def test_timestamps_in_another_unit_leave_the_window_as_long(servers):
    one, days = servers(1).up(), np.array(["2025-01-01", "2025-01-09"], "M8[ms]")
    edges = {"src": [1, 1], "dst": [2, 2], "time": days}
    shoal.import_graph(one.address, {"id": [1, 2], "x": [3, 4]}, edges, time="time", window="30d")
    out, options = export(one)
    for file in out.glob("*/*.parquet"):
        pq.write_table(pq.read_table(file), file, store_schema=False, flavor="spark")
    assert load(one, *options).num_edges == 2
    one.must("swap", "default", "next")


@pytest.mark.parametrize("is_typed", [False, True])
@pytest.mark.parametrize("writer", ["pyarrow", "pandas", "pyarrow, of an earlier export"])
def test_an_export_without_features_can_be_written_again(servers, is_typed, writer):
    one, edges = servers(1).up(), {"src": [1], "dst": [2]}
    shoal.import_graph(one.address, edges={("a", "pays", "a"): edges} if is_typed else edges)
    out, options = export(one)
    for file in out.glob("nodes/**/*.parquet"):
        table = pq.read_table(file)
        if writer == "pandas":
            table.to_pandas().to_parquet(file)
        elif writer == "pyarrow":
            pq.write_table(table, file)
            assert pq.read_table(file).to_pylist() == table.to_pylist()
        else:
            lists = pa.array([[]] * len(table), pa.list_(pa.float32(), 0))
            pq.write_table(table.drop_columns("x").append_column("x", lists), file)
    assert "differs" not in one.command("import", "--graph", "next", *options).stderr
    assert one.connect(graph="next").num_nodes == one.connect().num_nodes
