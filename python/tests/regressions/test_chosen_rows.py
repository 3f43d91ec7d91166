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
    line = json.dumps(record | {"x": [3, 4]}) + "\n"
    server.must("ingest", "--name", "feed", "--features", "x", input=line)
    assert row(server) == [3, 4]
    server.must("ingest", "--name", "unnamed", input=line)
    assert row(server) == [30, 900]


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


@pytest.mark.parametrize(
    "unused",
    [r'"memo": "\ud83d"', r'"\ud83d": 1', '"a": 1e999', '"a": ' + "[" * 200 + "]" * 200],
    ids=["half an emoji", "in a name", "huge", "deep"],
)
def test_nothing_in_an_unused_field_stops_a_feed(server, unused):
    server.must("ingest", "--name", "feed", input=f'{{"id": 1, {unused}, "x": [3, 4]}}\n')
    assert row(server) == [3, 4]


def test_an_edge_brings_only_the_rows_of_its_ends_own_types(servers, tmp_path):
    server, nodes = servers(1).up(), {"account": {"id": [0], "x": [0.0]}, "shop": {"id": [5, 6]}}
    edges = {("account", "pays", "shop"): {"src": [0], "dst": [6], "time": [10]}}
    graph = shoal.import_graph(server.address, nodes, edges, time="time")
    (tmp_path / "n.csv").write_text("id,x\n5,9\n")
    (tmp_path / "e.csv").write_text("src,dst,time\n0,5,20\n5,6,90\n")
    types = "--node-type", "account", "--edge-type", "account,pays,shop"
    files = "--nodes", tmp_path / "n.csv", "--edges", tmp_path / "e.csv"
    server.must("ingest", "--name", "feed", *types, *files)
    graph.bookmark("feed")
    assert graph.features(("account", [5]), input_time=90).x.item() == 9
    with pytest.raises(shoal.UnknownNode):
        graph.features(("account", [5]), input_time=89)


def test_a_file_of_rows_that_grew_and_comes_back_is_not_written_again(server, tmp_path):
    ingest, file = ("ingest", "--name", "feed", "--nodes", tmp_path), tmp_path / "nodes.csv"
    for text in "id,age,spend\n1,1,2\n", "id,age,spend\n1,1,2\n2,5,6\n":
        file.write_text(text)
        server.must(*ingest)
    server.connect().write(ids=[1], x=[[3, 4]])
    file.unlink()
    server.must(*ingest)
    file.write_text(text)
    server.must(*ingest)
    assert row(server) == [3, 4]


@pytest.mark.parametrize("is_deleted", [True, False])
def test_a_longer_file_of_rows_is_new_only_if_its_name_was_free(server, tmp_path, is_deleted):
    ingest, file = ("ingest", "--name", "feed"), tmp_path / "nodes.csv"
    file.write_text(text := "id,age,spend\n1,1,2\n")
    server.must(*ingest, "--nodes", file)
    server.connect().write(ids=[1], x=[[3, 4]])
    if is_deleted:
        file.unlink()
    (edges := tmp_path / "edges.csv").write_text("src,dst\n1,1\n")
    server.must(*ingest, "--edges", edges, *["--nodes", file] * is_deleted)
    file.write_text(text + "2,5,6\n")
    server.must(*ingest, "--nodes", file)
    assert row(server) == ([1, 2] if is_deleted else [3, 4])
