"""An ingest or a write stores the rows that it was told to, and no others."""

import json

import numpy as np
import pandas as pd
import pytest

import shoal


@pytest.fixture
def server(servers):
    cluster, nodes = servers(1).up(), {"id": [1], "age": [0.0], "spend": [0.0]}
    shoal.import_graph(cluster.address, nodes, {"src": [1], "dst": [1]}, features=["age", "spend"])
    return cluster


def row(server):
    graph = server.connect()
    graph.bookmark("feed")
    return graph.features([1]).x[0].tolist()


def test_the_column_that_is_named_goes_before_the_graphs_own(server, tmp_path):
    record = {"id": 1, "age": 30.0, "spend": 900.0, "x": [1.0, 2.0]}
    pd.DataFrame([record]).to_parquet(path := tmp_path / "nodes.parquet")
    server.must("ingest", "--name", "file", "--features", "x", "--nodes", path)
    assert row(server) == [1, 2]
    server.must("ingest", "--name", "feed", input=json.dumps(record | {"x": [3, 4]}) + "\n")
    assert row(server) == [3, 4]


def test_a_lines_x_does_not_fill_another_group(server):
    server.connect().add_features("embedding", 2)
    line = json.dumps({"id": 1, "x": [3, 4]}) + "\n"
    refused = server.command("ingest", "--name", "feed", "--group", "embedding", input=line)
    assert 'it has no "embedding"' in refused.stderr


def test_a_file_of_rows_that_comes_back_is_not_written_again(server, tmp_path):
    ingest, file = ("ingest", "--name", "feed", "--nodes", tmp_path), tmp_path / "nodes.csv"
    file.write_text(text := "id,age,spend\n1,1,2\n")
    server.must(*ingest)
    server.connect().write(ids=[1], x=[[3, 4]])
    file.unlink()
    server.must(*ingest)
    file.write_text(text)
    server.must(*ingest)
    assert row(server) == [3, 4]


def test_the_counts_in_a_frame_without_names_are_not_taken_for_bits(server):
    graph = server.connect()
    graph.add_features("flags", 2, "bfloat16")
    with pytest.raises(shoal.InvalidArgument, match="holds uint16"):
        graph.write(ids=[1], features={"flags": pd.DataFrame(np.ones((1, 2), np.uint16))})
