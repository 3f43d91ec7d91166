"""Connections, loaders and PyG stores go on while another client changes groups and rules."""

import os
import random
import uuid

import numpy as np
import pytest
import torch
from torch_geometric.data import TensorAttr
from torch_geometric.loader import NodeLoader

import shoal
import typed_graph
from cluster import BIN, run
from shoal.torch import FeatureStore, GraphStore, NeighborLoader, NeighborSampler
from typed_graph import PAYS

SEEDS = ("account", np.arange(40))
TYPES = {"account": [1], "merchant": [1], "device": ["phone-1"]}
RANDOM_SEEDS = range(*map(int, os.environ.get("SHOAL_SEEDS", "0..4").split("..")))


@pytest.fixture
def connect(cluster):
    """Makes connections to a typed graph that the test has to itself."""
    name = uuid.uuid4().hex
    typed_graph.load(cluster.address, name, window={PAYS: 400})
    yield lambda: shoal.connect(cluster.address, 60, graph=name)
    run(BIN / "shoal", "drop", "--cluster", cluster.address, name, "--force")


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


@pytest.mark.parametrize("seed", RANDOM_SEEDS)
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


class Veterans:
    """A writer, two loaders and PyG's stores that use the accounts' group `risk`.

    Each has a connection of its own, which hears of changes only as its work goes on.
    """

    def __init__(self, connect, columns):
        self.columns, self.past = columns, {"input_time": 1299, "time_window": 100}
        self.writer, self.graphs = connect(), [connect() for _ in range(3)]
        plain, timed, remote = self.graphs
        options = {"batch_size": 1, "features": ["risk"], "shuffle": True}
        stores = FeatureStore(remote, ["risk"]), GraphStore(remote)
        loaders = [
            NeighborLoader(plain, [3, 3], SEEDS, **options),
            NeighborLoader(timed, [3, 3], SEEDS, **options, **self.past),
            NodeLoader(stores, NeighborSampler(remote, [3, 3]), ("account", torch.arange(40))),
        ]
        self.loops = list(map(iter, loaders))

    def write(self, new, columns, rng):
        """Writes by name or by position. Each value must get into its column, or none at all."""
        values = {name: [rng.randrange(999)] * 40 for name in self.columns}
        new.bookmark("none")  # Else it may not have seen the other connection's last change.
        before = new.snapshot().epoch
        rows = values if rng.random() < 0.5 else np.float32([*values.values()]).T
        try:
            ack = self.writer.write(
                nodes={"account": {"ids": SEEDS[1], "features": {"risk": rows}}}
            )
        except shoal.InvalidArgument:
            assert columns != self.columns
            new.bookmark("none")
            assert new.snapshot().epoch == before
            return
        stored = new.snapshot(ack.epoch).features(SEEDS, features="risk").features["risk"]
        assert stored.T.tolist() == [values[name] for name in columns]

    def read(self, new, columns, rng):
        """Takes a batch of each loop, which must be what a new connection gives at its epoch."""
        for graph, loop, options in zip(self.graphs, self.loops, [{}, self.past, {}], strict=True):
            if is_current := rng.random() < 0.5:
                graph.bookmark("none")
            try:
                data = next(loop)
            except shoal.InvalidArgument:
                # A connection that is behind may still read an epoch with other columns.
                assert columns != self.columns or not is_current
                continue
            own = data["account"]
            epoch, seed = (own.epoch, own.seed) if "epoch" in own else (data.epoch, data.seed)
            at, seeds = new.snapshot(epoch), ("account", own.n_id[:1])
            again = at.sample(seeds, [3, 3], seed, features=["risk"], **options)
            assert at.feature_names["account"]["risk"] == self.columns
            assert own.n_id.tolist() == again["account"].n_id.tolist()
            assert own.risk.tolist() == again["account"].features["risk"].tolist()
            assert data[PAYS].edge_index.tolist() == again[PAYS].edge_index.tolist()


@pytest.mark.parametrize("seed", RANDOM_SEEDS)
def test_writers_loaders_and_stores_are_right_or_raise_through_any_changes(connect, seed):
    changer, rng, columns, veterans = connect(), random.Random(seed), ["a", "b"], []
    changer.add_features("risk", columns=columns, node_type="account")
    for turn in range(12):
        if columns and (not veterans or rng.random() < 0.2):
            veterans.append(Veterans(connect, columns))
        change = rng.choice(["group", "group", "window", "step", "edge"])
        if change == "group":
            if columns:
                changer.drop_features("risk", node_type="account")
            if columns := rng.choice([None, columns, ["a", "b"], ["b", "a"], ["a", "b", "c"]]):
                changer.add_features("risk", columns=columns, node_type="account")
        elif change == "window":
            changer.set_window({PAYS: rng.choice([200, 300, 500])}, force=True)
        elif change == "step":
            changer.set_row_step(rng.choice([1, 5, 20]))
        else:
            edge = {"src": [1], "dst": [1], "edge_attr": [[1.0]], "e_id": [turn]}
            changer.write(edges={PAYS: edge | {"time": 1300 + turn}})
        new = connect()
        for old in veterans:
            old.write(new, columns, rng)
            old.read(new, columns, rng)


@pytest.mark.parametrize("read", [loaded, lambda it: contents(it.sample(SEEDS, [-1], 1))])
def test_a_read_from_before_a_drop_that_its_client_has_heard_of_is_made_again(
    connect, monkeypatch, read
):
    graph, plain = connect(), shoal.reader.Reader._lacks_groups
    with_x = graph.add_features("x", 1, node_type="device")
    graph.drop_features("x", node_type="device")
    # No server can be made to answer from just that epoch, so the first answer is said to be of it.
    epochs = []

    def as_if_behind(reader, groups, features, node_type, epoch):
        if epoch is not None:
            epochs.append(epoch := epoch if epochs else with_x)
        return plain(reader, groups, features, node_type, epoch)

    monkeypatch.setattr(shoal.reader.Reader, "_lacks_groups", as_if_behind)
    read(graph)
    assert epochs[-1] > with_x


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
