"""PyG's own `NodeLoader` and `LinkLoader`, over Shoal."""

import numpy as np
import pytest
import torch
from torch_geometric.loader import LinkLoader, NodeLoader

import shoal
from shoal.torch import FeatureStore, GraphStore, NeighborSampler

pytestmark = pytest.mark.filterwarnings("ignore:This DataLoader will create")

WORKERS = [
    {},
    {"num_workers": 2, "multiprocessing_context": "fork"},
    {"num_workers": 2, "multiprocessing_context": "fork", "filter_per_worker": False},
]


def stores(graph):
    return FeatureStore(graph), GraphStore(graph)


@pytest.mark.parametrize(
    "workers", [*WORKERS, {"num_workers": 1, "multiprocessing_context": "spawn"}]
)
def test_node_loader(graph, reference, workers):
    ids = torch.from_numpy(reference.ids[::10].copy())
    sampler = NeighborSampler(graph, [4, 3])
    batches = list(NodeLoader(stores(graph), sampler, ids, batch_size=20, shuffle=True, **workers))
    assert len({data.seed for data in batches}) == 5
    for data in batches:
        assert data.batch_size == 20
        reference.check(data, ids[data.input_id], [4, 3])


@pytest.mark.parametrize("workers", WORKERS)
def test_rows_are_of_the_samples_epoch(graph, new_ids, workers):
    ids = new_ids(4)
    graph.write(ids=ids, x=np.zeros((4, 6), np.float32))

    def write_between_the_two_calls(sample):
        graph.write(ids=sample.node, x=torch.ones(1, 6))
        return sample

    loader = NodeLoader(
        stores(graph),
        NeighborSampler(graph, [2]),
        torch.from_numpy(ids),
        transform_sampler_output=write_between_the_two_calls,
        **workers,
    )
    assert [data.x.sum() for data in loader] == [0] * 4
    assert graph.snapshot().features(ids).x.all()


def test_manual_seed_repeats_a_run(graph):
    def run(seed):
        torch.manual_seed(seed)
        loader = NodeLoader(stores(graph), NeighborSampler(graph, [2]), torch.arange(9))
        return [data.n_id.tolist() for data in loader]

    assert run(1) == run(1) != run(2)


def link_loader(graph, reference, **options):
    edges = torch.from_numpy(np.stack([reference.src[:30], reference.dst[:30]]))
    sampler = NeighborSampler(graph, [2, 2], negatives=range(450, 500))
    return edges, LinkLoader(stores(graph), sampler, (None, edges), batch_size=10, **options)


@pytest.mark.parametrize("workers", WORKERS)
def test_link_loader_with_binary_negatives(graph, reference, workers):
    edges, loader = link_loader(graph, reference, neg_sampling_ratio=1.5, **workers)
    for at, data in zip(range(0, 30, 10), loader, strict=True):
        pairs = data.n_id[data.edge_label_index]
        assert torch.equal(pairs[:, :10], edges[:, at : at + 10])
        assert set(pairs[:, 10:].flatten().tolist()) <= set(range(450, 500))
        assert data.edge_label.tolist() == [1] * 10 + [0] * 15
        reference.check(data, pairs.unique(), [2, 2])


def test_link_loader_with_labels_or_triplets(graph, reference):
    edges, loader = link_loader(graph, reference, edge_label=torch.arange(30))
    data = next(iter(loader))
    assert torch.equal(data.n_id[data.edge_label_index], edges[:, :10])
    assert data.edge_label.tolist() == list(range(10))

    edges, loader = link_loader(graph, reference, neg_sampling={"mode": "triplet", "amount": 3})
    data = next(iter(loader))
    assert torch.equal(data.n_id[torch.stack([data.src_index, data.dst_pos_index])], edges[:, :10])
    assert data.dst_neg_index.shape == (10, 3)
    assert set(data.n_id[data.dst_neg_index].flatten().tolist()) <= set(range(450, 500))


def test_the_stores_write(graph, new_ids):
    features, edges = stores(graph)
    ids = torch.from_numpy(new_ids(2))
    features.put_tensor(torch.zeros(2, 6), group_name=None, attr_name="x", index=ids)
    features.update_tensor(torch.ones(2, 6), group_name=None, attr_name="x", index=ids)
    edges.put_edge_index((ids[:1], ids[1:]), edge_type=None, layout="coo")
    assert features.get_tensor(group_name=None, attr_name="x", index=ids).sum() == 12
    assert graph.sample(ids[:1], [-1]).n_id.tolist() == ids.tolist()


def test_an_error_leaves_a_worker_as_its_own_kind(graph, new_ids):
    ids = torch.from_numpy(new_ids(1))
    batches = iter(NodeLoader(stores(graph), NeighborSampler(graph, [1]), ids, **WORKERS[1]))
    with pytest.raises(shoal.UnknownNode):
        next(batches)
    assert list(batches) == []  # This ends the workers; the garbage collector would take 5 s.


def test_what_is_not_supported_is_refused(graph):
    sampler, ids = NeighborSampler(graph, [1]), torch.arange(2)
    with pytest.raises(shoal.InvalidArgument, match="time"):
        list(NodeLoader(stores(graph), sampler, ids, input_time=ids))
    with pytest.raises(shoal.InvalidArgument, match="types"):
        list(NodeLoader(stores(graph), sampler, ("account", ids)))
    with pytest.raises(shoal.InvalidArgument, match="negatives="):
        list(LinkLoader(stores(graph), sampler, (None, ids[:, None]), neg_sampling="binary"))
    with pytest.raises(shoal.InvalidArgument, match="not downloaded"):
        GraphStore(graph).coo()
