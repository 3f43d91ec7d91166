"""Connections, loaders and PyG stores go on while another client changes groups and rules."""

import random
import uuid

import numpy as np
import pytest
import torch
from torch_geometric.data import TensorAttr

import shoal
import typed_graph
from shoal.torch import FeatureStore
from typed_graph import PAYS

SEEDS = ("account", np.arange(40))
TYPES = {"account": [1], "merchant": [1], "device": ["phone-1"]}


@pytest.fixture
def connect(cluster):
    """Makes connections to a typed graph that the test has to itself."""
    name = uuid.uuid4().hex
    typed_graph.load(cluster.address, name, window={PAYS: 400})
    return lambda: shoal.connect(cluster.address, 60, graph=name)


def contents(batch):
    nodes = {
        of: (it.n_id.tolist(), {k: v.tolist() for k, v in it.features.items() if v.shape[1]})
        for of, it in batch.nodes.items()
    }
    return nodes, {key: it.edge_index.tolist() for key, it in batch.edges.items()}


def loaded(graph, **options):
    return contents(next(iter(shoal.Loader(graph, [-1], SEEDS, batch_size=40, **options))))


def change_something(graph, rng):
    of, name = rng.choice([("device", "x"), ("merchant", "risk"), ("device", "risk")])
    if rng.random() < 0.2:
        return graph.set_window({PAYS: graph.window[PAYS] + 20})
    if name in graph.feature_names[of]:
        return graph.drop_features(name, node_type=of)
    graph.add_features(name, 1, node_type=of)
    rows = {name: np.float32([[rng.random()]])}
    return graph.write(nodes={of: {"ids": TYPES[of], "features": rows}}).epoch


@pytest.mark.parametrize("seed", range(4))
def test_an_old_connection_and_its_pin_agree_with_a_new_connection(connect, seed):
    changer, rng = connect(), random.Random(seed)
    first = changer.add_features("risk", 1, node_type="account")
    old = connect()
    pin, past = old.snapshot(first).pin("first"), {"input_time": 1299}

    def answers(graph):
        batches = [graph.sample(SEEDS, [-1], 1, features=it) for it in (True, ["risk"])]
        return [*map(contents, batches), loaded(graph), loaded(graph, **past)]

    pinned = answers(pin)
    for _ in range(12):
        change_something(changer, rng)
        new = connect()
        old.bookmark("none"), new.bookmark("none")  # Their reads now see the change.
        assert answers(old) == answers(new) == answers(changer)
        assert answers(pin) == answers(new.snapshot("first")) == pinned


def test_a_running_loader_takes_up_the_x_of_another_type(connect):
    graph = connect()
    batches = iter(shoal.Loader(graph, [-1], SEEDS, batch_size=4))
    assert "x" not in next(batches)["device"].features
    connect().add_features("x", 2, node_type="device")
    graph.bookmark("none")
    assert all(it["device"].x.shape[1] == 2 for it in batches)


def test_a_feature_store_stops_at_a_group_with_other_columns(connect):
    graph = connect()
    store, attr = FeatureStore(connect(), "codes"), TensorAttr("account", "codes", torch.arange(3))
    for columns in (["mcc", "bin"], ["bin", "mcc"]):
        assert store.get_tensor(attr).shape == (3, 2)
        graph.drop_features("codes", node_type="account")
        graph.add_features("codes", None, "int64", columns=columns, node_type="account")
        store.graph.bookmark("none")
    with pytest.raises(shoal.InvalidArgument, match="make a new store"):
        store.get_tensor(attr)


def test_a_feature_store_reads_several_groups_at_one_epoch(connect, monkeypatch):
    graph, plain_read = connect(), shoal.reader.Reader.features
    for name in "ab":
        graph.add_features(name, 1, node_type="account")

    def read_then_write(reader, *args, **options):
        rows = plain_read(reader, *args, **options)
        both = dict.fromkeys("ab", np.float32([[rows.epoch]]))
        graph.write(nodes={"account": {"ids": [0], "features": both}})
        return rows

    monkeypatch.setattr(shoal.reader.Reader, "features", read_then_write)
    attrs = [TensorAttr("account", name, torch.arange(1)) for name in "ab"]
    assert torch.equal(*FeatureStore(graph, ["a", "b"]).multi_get_tensor(attrs))


def test_a_feature_store_refuses_a_group_that_its_own_fields_would_hide(connect):
    graph = connect()
    graph.add_features("lag", 1, node_type="account")
    with pytest.raises(shoal.InvalidArgument, match="has a field lag"):
        FeatureStore(graph, ["x", "lag"])


def test_a_loader_that_has_not_been_used_stops_at_a_group_with_other_columns(connect):
    loader = shoal.Loader(graph := connect(), [1], SEEDS, features="codes")
    graph.drop_features("codes", node_type="account")
    graph.add_features("codes", None, "int64", columns=["bin", "mcc"], node_type="account")
    with pytest.raises(shoal.InvalidArgument, match="make a new loader"):
        next(iter(loader))


def test_a_running_writer_does_not_fill_a_group_with_other_columns(connect):
    writer, changer = connect(), connect()

    def write(rows, key=None):
        return writer.write(nodes={"account": {"ids": [1], "features": {"codes": rows}}}, key=key)

    first = write({"mcc": [1], "bin": [2]}, "first")
    changer.drop_features("codes", node_type="account")
    changer.add_features("codes", None, "int64", columns=["bin", "mcc"], node_type="account")
    for key in (None, None, "second"):
        with pytest.raises(shoal.InvalidArgument, match="dropped and added again"):
            write(np.array([[1, 2]]), key)
    assert write({"mcc": [1], "bin": [2]}, "first").epoch == first.epoch
    write({"mcc": [3], "bin": [4]})
    assert writer.features(("account", [1]), features="codes").features["codes"].tolist() == [
        [4, 3]
    ]
    assert writer.feature_names["account"]["codes"] == ["bin", "mcc"]
    write(np.array([[6, 5]]))
