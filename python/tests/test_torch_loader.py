"""`shoal.torch.NeighborLoader` in the place of PyG's."""

import gc

import pytest
import torch
from torch.utils.data import DistributedSampler
from torch_geometric.data import Data
from torch_geometric.nn import GraphSAGE

import shoal
from shoal.torch import NeighborLoader


def test_data_has_the_fields_that_pyg_gives(graph, reference):
    ids = torch.from_numpy(reference.ids[::10].copy())
    loader = NeighborLoader(graph, [4, 3], input_nodes=ids, labels=ids % 2, batch_size=64)
    assert len(loader) == 2
    for data in loader:
        assert type(data) is Data
        assert data.validate()
        reference.check(data, ids[data.input_id], [4, 3])
        assert torch.equal(data.y, data.n_id[: data.batch_size] % 2)
        assert (type(data.epoch), type(data.lag)) == (int, float)
        assert data.clone().to("cpu").seed == data.seed


def test_trimming_by_the_counts_changes_no_prediction(graph):
    data = next(iter(NeighborLoader(graph, [4, 3, 2], range(400, 420), batch_size=20)))
    model = GraphSAGE(graph.dim, 8, num_layers=3)
    trimmed = model(
        data.x,
        data.edge_index,
        num_sampled_nodes_per_hop=data.num_sampled_nodes,
        num_sampled_edges_per_hop=data.num_sampled_edges,
    )
    assert len(trimmed) < data.num_nodes
    torch.testing.assert_close(trimmed[:20], model(data.x, data.edge_index)[:20])


def test_a_tensor_keeps_its_memory_from_being_used_again(graph, reference):
    kept = [(data.n_id[1:], data.x[1:]) for data in NeighborLoader(graph, [5, 5], range(100))]
    gc.collect()
    for n_id, x in kept:
        assert x.tolist() == reference.rows(n_id).tolist()


def test_ranks_are_padded_as_distributed_sampler_pads(graph):
    for count, rank in [(10, 0), (10, 2), (10, 3), (1, 3)]:
        (data,) = NeighborLoader(graph, [], range(count), batch_size=9, rank=rank, world_size=4)
        assert data.n_id.tolist() == list(DistributedSampler(range(count), 4, rank, shuffle=False))


def test_state_transform_and_harmless_arguments(graph):
    options = {"transform": lambda data: data.n_id.item(), "num_workers": 0, "replace": False}
    stopped, resumed = (NeighborLoader(graph, [], range(4), **options) for _ in range(2))
    assert next(iter(stopped)) == 0
    resumed.load_state_dict(stopped.state_dict())
    assert list(resumed) == [1, 2, 3]


@pytest.mark.parametrize(
    "option",
    [
        {"replace": True},
        {"disjoint": True},
        {"time_attr": "t"},
        {"input_time": torch.zeros(2)},
        {"weight_attr": "amount"},
        {"subgraph_type": "induced"},
        {"num_workers": 4},
        {"bath_size": 2},
        {"rank": 1},
        {"labels": torch.zeros(3)},
    ],
)
def test_what_is_not_supported_is_refused(graph, option):
    with pytest.raises(shoal.InvalidArgument, match=next(iter(option))):
        NeighborLoader(graph, [2], [1, 2], **option)


def test_bfloat16_is_a_real_type_here(bfloat16_graph):
    (data,) = NeighborLoader(bfloat16_graph, [1], [0])
    assert (data.x.dtype, data.x.tolist()) == (torch.bfloat16, [[1, 2, 3], [4, 5, 6]])
    bfloat16_graph.write(ids=data.n_id, x=-data.x)
    (data,) = NeighborLoader(bfloat16_graph, [], [1])
    assert data.x.tolist() == [[-4, -5, -6]]
