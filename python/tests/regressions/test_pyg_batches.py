"""Batches and `inference` behave as a PyG script expects."""

import uuid

import numpy as np
import pytest
import torch
from torch_geometric.data import Data, HeteroData
from torch_geometric.loader import NodeLoader
from torch_geometric.nn import GraphSAGE
from torch_geometric.sampler import BaseSampler, NegativeSampling

import shoal
from shoal.torch import (
    FeatureStore,
    GraphStore,
    LinkNeighborLoader,
    NeighborLoader,
    NeighborSampler,
    import_data,
)

NODES = torch.arange(12)
RING = torch.stack([NODES, NODES.roll(1)])


@pytest.fixture
def upload(cluster):
    def upload(data, **options):
        import_data(cluster.address, data, name=(name := uuid.uuid4().hex), **options)
        return shoal.connect(cluster.address, 60, graph=name)

    return upload


@pytest.mark.parametrize("transform", [None, lambda it: it], ids=["plain", "transform"])
def test_inference_reads_the_graphs_rows_in_the_loaders_dtype(upload, transform):
    data = Data(x=torch.rand(12, 3).half(), edge_index=RING)
    graph, model = upload(data), GraphSAGE(3, 4, 1).eval()
    options = {"graph": graph, "batch_size": 12, "dtype": "float32", "transform": transform}
    loader = NeighborLoader(data, [-1], **options)
    graph.write(ids=[5], x=np.full((1, 3), 9, np.float16), src=[1], dst=[7], e_id=[12])
    [batch] = loader
    assert torch.allclose(model.inference(loader), model(batch.x, batch.edge_index), atol=1e-5)


def test_a_link_loader_keeps_the_attribute_batch_and_gives_contiguous_negatives(upload):
    data = Data(x=torch.rand(12, 3), edge_index=RING, batch=NODES)
    options = {"batch_size": 4, "neg_sampling": NegativeSampling("triplet", 3)}
    for batch in LinkNeighborLoader(data, [-1], graph=upload(data), **options):
        assert torch.equal(batch.batch, batch.n_id)
        assert len(batch.dst_neg_index.view(-1)) == 12


@pytest.mark.parametrize("name", ["item", "history", "stats", "lag"])
def test_a_typed_batch_has_the_types_and_the_times_of_its_data(upload, name):
    data = HeteroData()
    for of in ("user", name):
        data[of].x, data[of].time = torch.rand(12, 2), NODES
    data[name, "of", "user"].edge_index = RING
    options = {"graph": upload(data, time_attr="time"), "time_attr": "time", "batch_size": 12}
    [batch] = NeighborLoader(data, [-1], "user", NODES, **options)
    assert torch.equal(batch[name].x, data[name].x[batch[name].n_id])
    assert set(batch.time_dict) == {"user", name}


class ThroughItsClass(BaseSampler):
    inner = None

    def sample_from_nodes(self, index):
        return self.inner.sample_from_nodes(index)

    def sample_from_edges(self, *args):
        return self.inner.sample_from_edges(*args)


def test_workers_see_the_trainers_writes_however_the_sampler_is_held(upload, monkeypatch):
    graph = upload(Data(x=torch.zeros(12, 1), edge_index=RING))
    monkeypatch.setattr(ThroughItsClass, "inner", NeighborSampler(graph, [1]))
    stores, seeds = (FeatureStore(graph), GraphStore(graph)), torch.zeros(6, dtype=torch.long)
    workers = {"num_workers": 2, "multiprocessing_context": "fork"}
    for step, batch in enumerate(NodeLoader(stores, ThroughItsClass(), seeds, **workers)):
        assert batch.x[0, 0] == step
        graph.write(ids=[0], x=np.float32([[step + 1]]))

    unchecked = NodeLoader(stores, ThroughItsClass(), seeds)
    with pytest.raises(shoal.InvalidArgument, match="nothing would notice"):
        list(torch.utils.data.DataLoader(range(6), collate_fn=unchecked, **workers))


class MadeForEachBatch(ThroughItsClass):
    def __init__(self, graph):
        self.graph = graph

    @property
    def inner(self):
        return NeighborSampler(self.graph, [1])


def test_workers_see_the_trainers_writes_through_a_sampler_that_they_make(upload):
    graph = upload(Data(x=torch.zeros(12, 1), edge_index=RING))
    stores, seeds = (FeatureStore(graph), GraphStore(graph)), torch.zeros(6, dtype=torch.long)
    workers = {"num_workers": 2, "multiprocessing_context": "fork"}
    for step, batch in enumerate(NodeLoader(stores, MadeForEachBatch(graph), seeds, **workers)):
        assert batch.x[0, 0] == step
        graph.write(ids=[0], x=np.float32([[step + 1]]))


def test_inference_widens_rows_for_a_loader_whose_transform_does(upload):
    graph, model = upload(Data(x=torch.rand(12, 3), edge_index=RING)), GraphSAGE(3, 4, 1).eval()
    options = {"dtype": "bfloat16", "transform": lambda it: it.apply(torch.Tensor.float, "x")}
    [batch] = loader = NeighborLoader(graph, [-1], batch_size=12, **options)
    assert torch.allclose(model.inference(loader), model(batch.x, batch.edge_index), atol=1e-5)


def test_a_loader_keeps_the_groups_that_it_was_given(upload):
    graph, groups = upload(Data(x=torch.rand(12, 3), edge_index=RING)), ["x"]
    graph.add_features("risk", 1)
    loader = NeighborLoader(graph, [1], features=groups)
    groups.append("risk")
    assert "risk" not in next(iter(loader))


@pytest.mark.parametrize("is_typed", [False, True])
@pytest.mark.parametrize("name", ["edge_attr", "time", "edge_time"])
def test_repeated_edges_do_not_get_each_others_attributes(upload, name, is_typed):
    def make(order, values=(1, 2, 4)):
        values = torch.tensor(values)[order]
        own = {name: values if "time" in name else values.float()[:, None]}
        pairs, labels = torch.tensor([[0, 0, 2], [1, 1, 1]]), torch.tensor(order)
        data = Data(x=torch.zeros(4, 1), edge_index=pairs, edge_y=labels, **own)
        return data.to_heterogeneous(node_type_names=["a"]) if is_typed else data

    graph = upload(make([0, 1, 2]), time_attr=name if "time" in name else None)

    def labels_of(data):
        [batch] = NeighborLoader(data, [-1], ("a", [1]) if is_typed else [1], graph=graph)
        return sorted(batch.edge_stores[0].edge_y.tolist())

    for recoded in [(1, 2, 4), (2, 4, 8), (2, 1, -1)]:
        assert labels_of(make([0, 1, 2], recoded)) == [0, 1, 2]
    with pytest.raises(shoal.InvalidArgument, match="changed places"):
        labels_of(make([1, 0, 2]))


def test_a_link_loader_refuses_the_state_of_pairs_with_other_ends(upload):
    graph = upload(Data(x=torch.zeros(12, 1), edge_index=RING))
    state = LinkNeighborLoader(graph, [1], RING).state_dict()
    LinkNeighborLoader(graph, [1], RING).load_state_dict(state)
    with pytest.raises(shoal.InvalidArgument, match="other inputs"):
        LinkNeighborLoader(graph, [1], torch.stack([NODES, NODES.roll(2)])).load_state_dict(state)


@pytest.mark.parametrize("features", [True, False])
def test_inference_repeats_on_a_pin_wherever_its_loader_stands(upload, features):
    data = Data(x=torch.rand(12, 3), edge_index=torch.randint(12, (2, 99)))
    pin, model = upload(data).snapshot(), GraphSAGE(3, 4, 2).eval()
    loaders = [
        NeighborLoader(data, [1], graph=pin, shuffle=it, features=features) for it in (True, False)
    ]
    next(iter(loaders[1]))
    loaders[1].load_state_dict(loaders[1].state_dict())
    assert torch.equal(*map(model.inference, loaders))


def test_a_batch_with_another_group_does_not_get_the_x_of_its_data(upload):
    graph = upload(data := Data(x=torch.rand(12, 3), edge_index=RING))
    graph.add_features("risk", 1)
    batch = NeighborLoader(data, [1], graph=graph, features=["risk"])([0])
    assert "risk" in batch
    assert "x" not in batch


def test_a_workers_sample_whose_epoch_has_expired_is_made_again(upload, monkeypatch):
    graph = upload(Data(x=torch.zeros(12, 1), edge_index=RING))
    stores, options = (
        (FeatureStore(graph), GraphStore(graph)),
        {"num_workers": 1, "filter_per_worker": False},
    )
    batches = iter(NodeLoader(stores, NeighborSampler(graph, [1]), NODES, **options))

    def expire_once(_):
        monkeypatch.undo()
        raise shoal.EpochExpired("it has expired")

    monkeypatch.setattr(graph, "snapshot", expire_once)
    assert len(list(batches)) == len(NODES)
