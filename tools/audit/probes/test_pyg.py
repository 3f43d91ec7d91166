"""L14: Shoal's loaders beside PyG's own, which need `pyg-lib` or `torch-sparse` to sample."""

from collections import Counter

import pytest
import torch
import torch_geometric.loader as pyg
from torch_geometric.data import Data
from torch_geometric.typing import WITH_PYG_LIB, WITH_TORCH_SPARSE

import shoal.torch

pytestmark = pytest.mark.skipif(not (WITH_PYG_LIB or WITH_TORCH_SPARSE), reason="needs a sampler")


@pytest.fixture
def loaders(servers):
    """Makes PyG's loader and Shoal's of one name, and pairs their batches."""
    torch.manual_seed(4000)
    edges = torch.randint(380, (2, 1200))
    edges = torch.cat([edges, edges[:, :50], torch.arange(20).repeat(2, 1)], 1)
    data = Data(torch.rand(400, 3), edges, torch.rand(1270, 2), y=torch.arange(400) * 2)
    data.update({"mask": torch.rand(400) < 0.3, "weight": torch.rand(1270), "name": "payments"})
    graph = shoal.torch.import_data(servers(3).up().address, data)

    def pairs(name, *arguments, **options):
        theirs = getattr(pyg, name)(data, *arguments, **options)
        ours = getattr(shoal.torch, name)(data, *arguments, graph=graph, **options)
        assert len(theirs) == len(ours) > 0
        return zip(theirs, ours, strict=True)

    return data, pairs


def contents(batch):
    """A batch in the graph's own ids, whatever the order of its nodes and edges."""
    nodes = [batch.n_id, batch.x, batch.y, batch.mask]
    edges = [*batch.n_id[batch.edge_index], batch.e_id, batch.edge_attr, batch.weight]
    tables = [sorted(zip(*(it.tolist() for it in table), strict=True)) for table in (nodes, edges)]
    return tables, batch.name, batch.input_id.tolist()


def assert_same_types(theirs, ours):
    for name, value in theirs:
        if torch.is_tensor(value):
            assert (ours[name].dtype, ours[name].dim()) == (value.dtype, value.dim()), name


@pytest.mark.parametrize("hops", [1, 2, 3])
def test_l14_whole_neighborhoods_of_nodes_are_pygs(loaders, hops):
    data, pairs = loaders
    for seeds in None, data.mask, torch.randperm(400)[:70]:
        for options in {}, {"drop_last": True}, {"sampler": [5, 3, 9, 1, *range(10, 50)]}:
            for theirs, ours in pairs(
                "NeighborLoader", [-1] * hops, seeds, batch_size=32, **options
            ):
                assert contents(theirs) == contents(ours)
                assert_same_types(theirs, ours)
                assert theirs.batch_size == ours.batch_size
                assert torch.equal(theirs.n_id[: ours.batch_size], ours.n_id[: ours.batch_size])


def test_l14_fanouts_and_bidirectional_batches_are_pygs(loaders):
    _, pairs = loaders
    for both in pairs("NeighborLoader", [2], batch_size=32):
        theirs, ours = (Counter(it.edge_index[1].tolist()) for it in both)
        assert theirs == ours
    for both in pairs("NeighborLoader", [-1, -1], batch_size=32, subgraph_type="bidirectional"):
        theirs, ours = (sorted(it.n_id[it.edge_index].T.tolist()) for it in both)
        assert theirs == ours


def test_l14_batches_of_pairs_are_pygs(loaders):
    data, pairs = loaders
    given = {"edge_label_index": torch.randint(400, (2, 90)), "edge_label": torch.arange(90) % 3}
    for options in {}, given:
        for theirs, ours in pairs("LinkNeighborLoader", [-1, -1], batch_size=32, **options):
            assert contents(theirs) == contents(ours)
            assert_same_types(theirs, ours)
            assert torch.equal(*(it.n_id[it.edge_label_index] for it in (theirs, ours)))
    for labels in {}, given:
        for both in pairs("LinkNeighborLoader", [2], batch_size=32, neg_sampling_ratio=2, **labels):
            assert_same_types(*both)
            assert torch.equal(*(it.edge_label for it in both))
            assert torch.equal(*(it.n_id[it.edge_label_index[:, it.edge_label > 0]] for it in both))
    triplets = {"neg_sampling": {"mode": "triplet", "amount": 3}, "batch_size": 32}
    for both in pairs("LinkNeighborLoader", [2], data.edge_index[:, :90], **triplets):
        assert_same_types(*both)
        assert both[0].dst_neg_index.shape == both[1].dst_neg_index.shape
        assert torch.equal(*(it.n_id[it.src_index] for it in both))
        assert torch.equal(*(it.n_id[it.dst_pos_index] for it in both))
