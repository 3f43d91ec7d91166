"""`graph.write` stores a table's values as given and under their names, or refuses them."""

import copy
import itertools
import pickle

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import shoal
from servers import Servers

NAMES = (f"graph-{number}" for number in itertools.count())
FRAME = pd.DataFrame({"a": [1], "b": [2], "c": [3]}, dtype="float32")


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with Servers(tmp_path_factory.mktemp("server"), 1) as server:
        yield server.up()


@pytest.fixture
def connect(server):
    """Makes connections to a new graph."""
    shoal.import_graph(server.address, edges={"src": [1], "dst": [2]}, name=(name := next(NAMES)))
    return lambda: server.connect(graph=name)


def write(graph, rows, **options):
    return graph.write(ids=[1, 2][: len(rows)], features={"stats": rows}, **options)


def stored(graph):
    return graph.features([1], features="stats").features["stats"][0].tolist()


def replace(graph, columns):
    graph.drop_features("stats")
    graph.add_features("stats", columns=columns)


@pytest.mark.parametrize("nulls", ["mask", "encode"])
def test_a_null_among_categories_is_refused(connect, nulls):
    graph = connect()
    graph.add_features("stats", columns=["a"], dtype="int64")
    encoded = pa.array([2, None]).dictionary_encode(nulls)
    column, lists = pa.chunked_array([encoded]), pa.ListArray.from_arrays([0, 1, 2], encoded)
    for call in (
        lambda: graph.write(src=[1, 1], dst=column),
        lambda: graph.degree(column),
        lambda: write(graph, pa.table({"a": column})),
        lambda: write(graph, pa.table({"a": lists})),
    ):
        with pytest.raises(shoal.InvalidArgument, match="has nulls"):
            call()
    write(graph, pa.table({"a": pa.array([7, 8]).dictionary_encode()}))
    assert stored(graph) == [7]


@pytest.mark.parametrize("columns", [["a", "b", "c"], ["b"]])
def test_a_writer_of_frames_follows_its_group_to_another_width(connect, columns):
    writer = connect()
    writer.add_features("stats", columns=["a", "b"])
    replace(connect(), columns)
    write(writer, FRAME)
    assert stored(writer) == FRAME[columns].iloc[0].tolist()


@pytest.mark.parametrize("connects_again", [True, False])
def test_a_key_does_not_acknowledge_a_column_that_was_never_stored(connect, connects_again):
    writer = connect()
    writer.add_features("stats", columns=["a", "b"])
    first = write(writer, FRAME[["a", "b"]], key="day")
    replace(connect(), ["a", "b", "c"])
    writer = connect() if connects_again else writer
    with pytest.raises(shoal.InvalidArgument, match="other contents"):
        write(writer, FRAME, key="day")
    with pytest.raises(shoal.InvalidArgument, match="the column c"):
        write(writer, FRAME.assign(c="oops"), key="day")
    assert write(writer, FRAME[["a", "b"]], key="day").epoch == first.epoch


def test_labels_that_are_not_strings_are_names_too(connect):
    graph = connect()
    graph.add_features("stats", columns=["1", "2", "3"])
    write(graph, FRAME.set_axis([3, 2, 1], axis=1))
    assert stored(graph) == [3, 2, 1]
    for labels in [0, 1, 2], [7, 8, 9], [(it, "sum") for it in "abc"]:
        with pytest.raises(shoal.InvalidArgument, match="needs one called"):
            write(graph, FRAME.set_axis(labels, axis=1))


@pytest.mark.parametrize("clone", [copy.deepcopy, lambda it: pickle.loads(pickle.dumps(it))])
def test_a_copy_of_a_connection_knows_the_columns_that_its_program_does(connect, clone):
    graph = connect()
    graph.add_features("stats", columns=["a", "b"])
    replace(connect(), ["b", "a"])
    with pytest.raises(shoal.InvalidArgument, match="dropped and added again"):
        write(clone(graph), [[1, 2]])
    assert graph.feature_names["stats"] == ["b", "a"]
    write(clone(graph), [[2, 1]])


@pytest.mark.parametrize("in_lists", [True, False])
@pytest.mark.parametrize(("kind", "other"), [(int, 0.0), (np.uint64, -1)])
def test_a_large_integer_stays_exact_beside_another_type(connect, kind, other, in_lists):
    graph, code = connect(), 6011000990139424123
    graph.add_features("stats", columns=["a"], dtype="int64")
    write(graph, [{"a": [it] if in_lists else it} for it in (kind(code), other)])
    assert stored(graph) == [code]


def test_a_group_without_names_is_the_column_of_its_own_name(connect):
    graph = connect()
    graph.add_features("stats", 2)
    write(graph, pa.table({"id": [1], "stats": [[3, 4]]}))
    with pytest.raises(shoal.InvalidArgument, match="needs one called 'stats'"):
        write(graph, pa.table({"id": [1], "score": [0.5]}))
    assert stored(graph) == [3, 4]
    write(graph, FRAME[["b", "a"]])
    assert stored(graph) == [2, 1]


def test_each_column_of_lists_must_have_its_own_width(server):
    right, wrong = {"a": [[1, 2]], "b": [[3]]}, {"a": [[1]], "b": [[2, 3]]}
    tables = pa.table({"id": [1]} | right), pa.table({"src": [1], "dst": [1]} | right)
    options = {"features": [*right], "edge_attr": [*right], "name": next(NAMES)}
    graph = shoal.import_graph(server.address, *tables, **options)
    graph.write(ids=[1], x=right, src=[1], dst=[1], edge_attr=right)
    for x, edge_attr in (wrong, right), (right, wrong):
        with pytest.raises(shoal.InvalidArgument, match=r"have \[1, 2\] values"):
            graph.write(ids=[1], x=x, src=[1], dst=[1], edge_attr=edge_attr)


def test_two_hints_in_a_tuple_are_not_a_type_and_its_ids(start_cluster):
    pays = ("account", "pays", "merchant")
    graph = shoal.import_graph(start_cluster(1).address, edges={pays: {"src": ["a"], "dst": ["m"]}})
    edges = {"src": ("b", "c"), "dst": ("m", "m"), "src_near": ("a", "a")}
    graph.write(edges={pays: edges}, create_missing=True)
    assert graph.degree(("merchant", ["m"]), pays).tolist() == [3]
