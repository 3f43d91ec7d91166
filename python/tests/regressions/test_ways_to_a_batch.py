"""Loaders, PyG's loaders, `inference`, scorers and gRPC have one idea of each option."""

import inspect
import sys
import uuid

import grpc
import numpy as np
import pytest
import torch
from torch_geometric.data import Data
from torch_geometric.nn import GraphSAGE

import shoal
import shoal.torch
from cluster import PATIENCE, Cluster
from shoal.torch import LinkNeighborLoader, NeighborLoader

PAYS, PAID = ("account", "pays", "merchant"), ("merchant", "rev_pays", "account")
OPTIONS = [
    {},
    {"weight_attr": "amount"},
    {"disjoint": True},
    {"induced": True},
    {"dtype": "float16"},
    {"allow_erased": True},
    {"time": 150},
    {"time": 150, "time_window": 60},
    {"time": 150, "temporal_strategy": "last"},
    {"time": 150, "weight_attr": "amount"},
]


@pytest.fixture(scope="module")
def address(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), 1) as cluster:
        yield cluster.address


@pytest.fixture(scope="module")
def weighted(address):
    random = np.random.default_rng(0)
    edges = {"src": random.integers(0, 40, 200), "dst": random.integers(0, 40, 200)}
    edges |= {"amount": random.integers(0, 3, 200).astype("f4"), "t": np.arange(200)}
    nodes = {"id": np.arange(40), "x": random.random((40, 4), "f4")}
    return shoal.import_graph(address, nodes, edges, edge_attr="amount", weight="amount", time="t")


def test_the_options_here_are_all_those_of_sampling():
    taken = inspect.signature(shoal.Graph._sampling).parameters.values()
    names = {it.name for it in taken if it.kind is it.KEYWORD_ONLY}
    assert names == {name for it in OPTIONS for name in it} - {"time", "dtype"}


@pytest.mark.parametrize("options", OPTIONS, ids=str)
def test_a_loader_and_both_scorers_give_one_batch(address, weighted, call, options):
    options, seeds = dict(options), [3, 5, 8]
    time = options.pop("time", None)
    [data] = NeighborLoader(weighted, [2, 2], seeds, time, batch_size=3, **options)
    batch = weighted.sample(seeds, [2, 2], data.seed, input_time=time, **options)
    fields = {"seeds": [{"ids": seeds}], "fanouts": [2, 2], "input_time": time and [time]}
    reply = call(address, "Sample", seed=data.seed, **fields, **options)
    [nodes], [edges] = reply.nodes, reply.edges
    assert data.n_id.tolist() == batch.n_id.tolist() == nodes.n_id
    assert data.edge_index.tolist() == batch.edge_index.tolist() == [edges.src, edges.dst]
    assert data.x.numpy().tobytes() == batch.x.tobytes() == nodes.features[0].rows

    options.pop("allow_erased", None)
    pairs = [[3, 5], [8, 3]]
    [data] = LinkNeighborLoader(weighted, [2, 2], pairs, None, time, batch_size=2, **options)
    scored = weighted.sample_pairs(*pairs, [2, 2], data.seed, time=time, **options)
    fields |= {"seeds": [], "pairs": {"src": {"ids": pairs[0]}, "dst": {"ids": pairs[1]}}}
    [edges] = call(address, "Sample", seed=data.seed, **fields, **options).edges
    assert data.edge_index.tolist() == scored.edge_index.tolist() == [edges.src, edges.dst]


@pytest.mark.parametrize("options", [it for it in OPTIONS if "time" not in it], ids=str)
def test_inference_samples_as_its_loader_does(weighted, options):
    model = GraphSAGE(4, 8, num_layers=1).eval()
    widen = (lambda data: data.apply(torch.Tensor.float, "x")) if "dtype" in options else None
    loader = NeighborLoader(weighted, [-1], batch_size=16, transform=widen, **options)
    with torch.no_grad():
        expected = torch.cat([model(it.x, it.edge_index)[: it.batch_size] for it in loader])
    torch.testing.assert_close(model.inference(loader), expected)


@pytest.mark.parametrize("options", [it for it in OPTIONS if it], ids=str)
def test_the_sampler_for_pyg_ignores_no_option(weighted, options):
    with pytest.raises(TypeError):
        shoal.torch.NeighborSampler(weighted, [2], **options)


@pytest.mark.parametrize("has_attributes", [False, True])
def test_a_data_with_other_weights_than_the_graphs_is_refused(address, has_attributes):
    edge_index = torch.stack([torch.arange(1, 11), torch.zeros(10, dtype=torch.long)])
    data = Data(x=torch.ones(11, 2), edge_index=edge_index, edge_weight=torch.arange(10.0))
    data.edge_attr = torch.rand(10, 3) if has_attributes else None
    graph = shoal.torch.import_data(address, data, weight="edge_weight", name=uuid.uuid4().hex)
    [batch] = NeighborLoader(data, [-1], [0], weight_attr="edge_weight", graph=graph)
    assert sorted(batch.edge_weight.tolist()) == list(range(1, 10))
    data.edge_weight[5:] = 0
    with pytest.raises(shoal.InvalidArgument, match="other weights"):
        NeighborLoader(data, [-1], [0], weight_attr="edge_weight", graph=graph)
    assert NeighborLoader(data, [-1], [0], graph=graph)([0]).num_edges == 10


@pytest.mark.parametrize("window", [1600, 400])
def test_pairs_use_the_window_of_the_epoch_that_they_read(start_cluster, call, window):
    address = start_cluster(1).address
    payments = {"src": [1] * 10, "dst": range(10), "t": range(100, 1100, 100)}
    operator = shoal.import_graph(address, edges={PAYS: payments}, time="t", window=1000)
    scorer = shoal.connect(address, PATIENCE)
    pairs = {"src": {"type": "account", "ids": [1]}, "dst": {"type": "merchant", "ids": [0]}}

    def by_python():
        batch = scorer.sample_pairs([1], [0], [-1], time=[1001], edge_type=PAYS)
        return batch.epoch, batch[PAID].time.tolist()

    def by_grpc():
        reply = call(address, "Sample", pairs=pairs, fanouts=[-1], input_time=[1001])
        return reply.epoch, [at for it in reply.edges if it.relation == PAID[1] for at in it.time]

    assert by_python() == by_grpc() == (1, [500, 600, 700, 800, 900, 1000])
    changed = operator.set_window(window, force=True)
    operator.sample(("account", [1]), [1])
    for score in by_python, by_grpc:
        while (scored := score())[0] < changed:
            pass
        assert scored[1] == [it for it in payments["t"] if it >= 1000 - window // 2]


def test_grpc_gives_the_x_of_the_types_that_have_one_in_its_epoch(start_cluster, call):
    address = start_cluster(1).address
    edges = {PAYS: {"src": [1], "dst": [1]}}
    graph = shoal.import_graph(address, {"account": {"id": [1], "x": [1.0]}}, edges)
    graph.snapshot().pin("trained")

    def types_with_x(**at):
        seeds, least = [{"type": "account", "ids": [1]}], 0 if at else graph.snapshot().epoch
        reply = call(address, "Sample", seeds=seeds, fanouts=[1], min_epoch=least, **at)
        return [it.type for it in reply.nodes if it.features]

    group = {"node_type": "merchant", "name": "x"}
    hidden = call(address, "AddFeatures", **group, dim=2, dtype="float32", hidden=True)
    graph._client.advance_to(hidden.epoch)
    assert types_with_x() == types_with_x() == ["account"]
    graph._client.advance_to(call(address, "ShowFeatures", **group, table=hidden.table).epoch)
    assert types_with_x() == ["account", "merchant"]
    assert types_with_x(pin="trained") == ["account"]
    graph.drop_features("x", node_type="merchant")
    assert types_with_x() == ["account"]


def test_grpc_holds_an_unknown_node_to_max_lag(address, weighted, call):
    for max_lag, code in (0, "UNAVAILABLE"), (PATIENCE, "NOT_FOUND"):
        with pytest.raises(grpc.RpcError) as caught:
            call(address, "Features", nodes={"ids": [999]}, max_lag=max_lag)
        assert caught.value.code().name == code


def test_a_data_is_compared_with_a_hub_that_fits_no_batch(address, monkeypatch):
    monkeypatch.setattr("shoal.torch._entries.MAX_DEGREE", 100)
    count = 200_000
    edge_index = torch.stack([torch.arange(count) % 999 + 1, torch.zeros(count, dtype=torch.long)])
    data = Data(None, edge_index, num_nodes=1000, t=torch.arange(count), w=torch.ones(count))
    graph = shoal.torch.import_data(address, data, time_attr="t", weight="w", name=uuid.uuid4().hex)
    options = {"time_attr": "t", "weight_attr": "w", "graph": graph}
    NeighborLoader(data, [2], [0], [count], **options)
    for column in data.edge_index[0], data.t, data.w:
        column[-1] += 1
        with pytest.raises(shoal.InvalidArgument, match="other edges"):
            NeighborLoader(data, [2], [0], [count], **options)
        column[-1] -= 1


def test_grpc_names_unknown_strings_as_they_were_given(start_cluster, call):
    address = start_cluster(1).address
    shoal.import_graph(address, edges={"src": ["ann"], "dst": ["bob"]})
    names = ["ann", "zed", "bob", *(f"{it}".rjust(30, "é") for it in range(300))]
    for method, fields in [
        ("Write", {"key": "k", "src_names": names[:3], "dst_names": ["bob"] * 3}),
        ("Sample", {"seeds": [{"names": names[:3]}], "fanouts": [1]}),
        ("Features", {"nodes": {"names": names}}),
    ]:
        with pytest.raises(grpc.RpcError, match=r'no node \\?"zed') as caught:
            call(address, method, **fields)
        details = dict(caught.value.trailing_metadata())["grpc-status-details-bin"]
        assert sys.modules["graph_pb2"].Failure.FromString(details).names[0] == "zed"


def test_a_grpc_write_says_how_many_removals_it_took(start_cluster, call):
    address = start_cluster(1).address
    shoal.import_graph(address, edges={"src": [1], "dst": [2]})
    assert call(address, "Write", key="a", src=[1], dst=[2]).HasField("removals")
    assert call(address, "Write", key="b", remove=[{"src": [1, 1], "dst": [2, 3]}]).removals == 2
