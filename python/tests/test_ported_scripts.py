"""What a script that was written for PyG's loaders relies on."""

import pytest
import torch
from torch_geometric.data import Data, HeteroData
from torch_geometric.loader import NodeLoader
from torch_geometric.nn import GraphSAGE

import shoal
from shoal.torch import (
    FeatureStore,
    GraphStore,
    LinkNeighborLoader,
    NeighborLoader,
    NeighborSampler,
    import_data,
)

NODES, EDGES = 20, 90
LOADERS = [NeighborLoader, LinkNeighborLoader]


@pytest.fixture(scope="module")
def data():
    random, typed = torch.Generator().manual_seed(0), HeteroData()
    typed["payer"].x, typed["shop"].x = torch.rand(2, NODES // 2, 2, generator=random)
    for relation in [("payer", "pays", "shop"), ("shop", "refunds", "payer")]:
        typed[relation].edge_index = torch.randint(NODES // 2, (2, EDGES // 2), generator=random)
    return typed.to_homogeneous()


@pytest.fixture(scope="module")
def graph(data):
    with shoal.local(1) as cluster:
        import_data(cluster.address, data)
        yield shoal.connect(cluster.address, timeout=60)


@pytest.mark.parametrize("kind", LOADERS)
def test_a_batch_keeps_the_class_and_the_private_attributes_of_data(data, graph, kind):
    class Payments(Data):
        def __init__(self, currency: str, **fields: torch.Tensor) -> None:
            super().__init__(**fields)
            self._currency = currency

    typed = next(iter(kind(data, [-1], batch_size=EDGES, graph=graph))).to_heterogeneous()
    assert typed.metadata() == data.to_heterogeneous().metadata()
    batch = next(iter(kind(own := Payments("EUR", **data.to_dict()), [2], graph=graph)))
    assert (type(batch), batch._currency) == (Payments, "EUR")
    assert sorted(own.keys()) == sorted(data.keys())


@pytest.mark.parametrize("kind", LOADERS)
@pytest.mark.parametrize(("count", "index"), [(NODES, "n_id"), (EDGES, "e_id")])
def test_no_field_of_shoals_hides_an_attribute(data, graph, kind, count, index):
    pygs = {"n_id", "e_id", "input_id", "batch_size", "edge_label_index", "num_nodes"}
    pygs |= {"num_sampled_nodes", "num_sampled_edges", *data.keys()}
    for name in {*next(iter(kind(data, [2], graph=graph))).keys()} - pygs:
        with pytest.raises(shoal.InvalidArgument, match=f"hide data.{name}"):
            next(iter(kind(Data(**data.to_dict(), **{name: torch.rand(count)}), [2], graph=graph)))
    ends = torch.rand(count)
    batch = next(iter(kind(Data(**data.to_dict(), ends=ends), [2], graph=graph)))
    assert torch.equal(batch.ends, ends[batch[index]])


@pytest.mark.parametrize("cache", [False, True])
@pytest.mark.parametrize(
    "options", [{}, {"shuffle": True}, {"drop_last": True}, {"rank": 1, "world_size": 2}]
)
def test_inference_equals_a_forward_pass_over_the_whole_graph(data, graph, options, cache):
    model = GraphSAGE(2, 4, 2).eval()
    out = model.inference(
        NeighborLoader(data, [-1], batch_size=8, graph=graph, **options), cache=cache
    )
    assert torch.allclose(out, model(data.x, data.edge_index), atol=1e-5)


def test_inference_on_a_live_graph_whose_ids_are_no_positions(data, start_cluster):
    ids, (src, dst) = 7 * torch.arange(NODES).numpy() + 5, 7 * data.edge_index.numpy() + 5
    tables = {"id": ids, "x": data.x.numpy()}, {"src": src, "dst": dst}
    graph = shoal.import_graph(start_cluster(1).address, *tables, directed=True)
    model, loader = GraphSAGE(2, 4, 2).eval(), NeighborLoader(graph, [-1], batch_size=8)
    graph.write(ids=[1], x=torch.ones(1, 2), src=[1], dst=[5])
    x = torch.cat([data.x, torch.ones(1, 2)])
    whole = model(x, torch.cat([data.edge_index, torch.tensor([[NODES], [0]])], 1))
    assert torch.allclose(model.inference(loader), whole[:NODES], atol=1e-5)


def test_inference_says_what_its_loader_lacks(data, graph):
    for loader, advice in [
        (NeighborLoader(graph, [-1], [0, 1]), "all nodes"),
        (NeighborLoader(data, [-1], torch.arange(NODES).flip(0), graph=graph), "all nodes"),
        (NeighborLoader(data, [-1, -1], graph=graph), "one fanout"),
    ]:
        with pytest.raises(shoal.InvalidArgument, match=advice):
            GraphSAGE(2, 4, 2).eval().inference(loader)


@pytest.mark.filterwarnings("ignore:.*fork")
@pytest.mark.parametrize("workers", [0, 2])
def test_pygs_node_loader_takes_repeated_seeds(data, graph, workers):
    seeds, model = torch.tensor([3, 12, 3, 3, 7, 12]), GraphSAGE(2, 4, 2)
    stores, sampler = (FeatureStore(graph), GraphStore(graph)), NeighborSampler(graph, [-1, -1])
    (batch,) = NodeLoader(stores, sampler, seeds, batch_size=6, num_workers=workers)
    assert torch.equal(batch.n_id[: batch.batch_size], seeds)
    right = model(data.x, data.edge_index)[seeds]
    assert torch.allclose(model(batch.x, batch.edge_index)[:6], right, atol=1e-5)
