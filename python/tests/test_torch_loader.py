"""`shoal.torch.NeighborLoader` in the place of PyG's."""

import gc
import inspect

import pytest
import torch
import torch_geometric.loader
from torch.utils.data import DistributedSampler, WeightedRandomSampler
from torch_geometric.data import Data
from torch_geometric.nn import GraphSAGE
from torch_geometric.sampler.base import SubgraphType

import shoal
from shoal.torch import LinkNeighborLoader, NeighborLoader, import_data, in_step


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
        {"time_attr": "t"},
        {"input_time": torch.zeros(2)},
        {"weight_attr": "amount"},
        {"subgraph_type": "indirect"},
        {"batch_sampler": [[0]]},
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


def test_every_default_of_pygs_and_pytorchs_is_accepted(graph):
    for ours, inputs in [(NeighborLoader, [1, 2]), (LinkNeighborLoader, [[1, 2], [3, 4]])]:
        theirs = [getattr(torch_geometric.loader, ours.__name__), torch.utils.data.DataLoader]
        parameters = [p for kind in theirs for p in inspect.signature(kind).parameters.values()]
        options = {p.name: p.default for p in parameters[3:] if p.default is not p.empty}
        options |= {"subgraph_type": SubgraphType.directional, "num_workers": 4}
        loader = ours(graph, [2], inputs, **options)
        assert len(loader) == len(in_step(loader)) == len(loader.dataset) == 2
        assert (loader.sampler, loader.batch_sampler.sampler) == (None, loader)  # For Lightning.
        assert loader([1]).input_id.tolist() == [1]


@pytest.mark.parametrize("fanouts", [[], [3], [4, 3]])
def test_each_copy_of_a_repeated_seed_gets_the_seeds_output(graph, fanouts):
    seeds, model = [7, 3, 7, 9, 3, 7, 0], GraphSAGE(graph.dim, 8, max(len(fanouts), 1))
    (data,) = NeighborLoader(graph, fanouts, seeds, labels=range(7), batch_size=7)
    assert (data.n_id[:7].tolist(), data.y.tolist()) == (seeds, list(range(7)))
    assert sum(data.num_sampled_nodes) == data.num_nodes
    assert sum(data.num_sampled_edges) == data.num_edges
    plain = graph.sample([7, 3, 9, 0], fanouts, data.seed)
    expected = model(torch.from_numpy(plain.x), torch.from_numpy(plain.edge_index))
    torch.testing.assert_close(model(data.x, data.edge_index)[:7], expected[[0, 1, 0, 2, 1, 0, 3]])


def test_a_sampler_oversamples_and_a_pass_of_it_resumes(graph):
    def make():
        sampler = WeightedRandomSampler([99] + [1] * 99, 400)
        return NeighborLoader(graph, [], range(100), sampler=sampler, batch_size=100)

    loader, resumed = make(), make()
    batches = iter(loader)
    first = next(batches)
    resumed.load_state_dict(loader.state_dict())
    assert (len(loader), 30 < (first.n_id == 0).sum() < 70) == (4, True)
    assert [data.n_id.tolist() for data in resumed] == [data.n_id.tolist() for data in batches]
    assert next(iter(loader)).n_id.tolist() != first.n_id.tolist()


def test_a_bidirectional_subgraph_has_each_drawn_edge_once_each_way(graph):
    (one,), (both,) = (
        NeighborLoader(graph, [3, 3], range(9), batch_size=9, subgraph_type=kind)
        for kind in ("directional", "bidirectional")
    )
    drawn = {tuple(edge) for edge in one.edge_index.T.tolist()}
    assert sorted(map(tuple, both.edge_index.T.tolist())) == sorted(
        drawn | {e[::-1] for e in drawn}
    )


@pytest.mark.parametrize("mode", [None, "binary", "triplet"])
def test_a_link_loader_samples_around_pairs_and_their_negatives(graph, reference, mode):
    pairs, labels = torch.arange(40).view(2, 20) % 13, torch.arange(20)
    weights = torch.tensor([1.0, 0.0, 1.0])
    loader = LinkNeighborLoader(
        graph,
        [3, 2],
        pairs,
        None if mode == "triplet" else labels,
        neg_sampling=mode and {"mode": mode, "amount": 2, "dst_weight": weights},
        negatives=[100, 101, 102],
        batch_size=10,
        shuffle=True,
    )
    for data in loader:
        reference.check(data, data.n_id[: data.num_sampled_nodes[0]], [3, 2])
        if mode == "triplet":
            found = data.n_id[torch.stack([data.src_index, data.dst_pos_index])]
            assert data.dst_neg_index.shape == (10, 2)
            false = data.n_id[data.dst_neg_index].flatten()
        else:
            ends = data.n_id[data.edge_label_index]
            found, false = ends[:, :10], ends[1, 10:]
            expected = (data.input_id + 1).tolist() + [0] * 20 if mode else data.input_id.tolist()
            assert data.edge_label.tolist() == expected
        assert torch.equal(found, pairs[:, data.input_id])
        assert set(false.tolist()) == ({100, 102} if mode else set())


@pytest.mark.parametrize("subgraph_type", ["directional", "bidirectional"])
def test_a_data_is_imported_and_its_other_attributes_follow_the_batch(start_cluster, subgraph_type):
    data = Data(
        x=torch.randn(50, 3).bfloat16(),
        edge_index=torch.randint(50, (2, 300)),
        edge_attr=torch.randn(300, 2),
        edge_weight=torch.randn(300),
        y=torch.arange(50) % 3,
        name="toy",
    )
    graph = import_data(start_cluster(1).address, data, partitions=2)
    plain = graph.sample(range(50), [-1])
    assert sorted(plain.e_id) == list(range(300))
    assert plain.edge_attr.tolist() == data.edge_attr[plain.e_id].tolist()

    loader = NeighborLoader(data, [3, 3], graph=graph, batch_size=10, subgraph_type=subgraph_type)
    assert len(loader) == 5
    for batch in loader:
        ends, listed = batch.n_id[batch.edge_index], data.edge_index[:, batch.e_id]
        if subgraph_type == "bidirectional":
            ends, listed = ends.sort(0).values, listed.sort(0).values
        assert torch.equal(ends, listed)
        assert torch.equal(batch.edge_weight, data.edge_weight[batch.e_id])
        assert torch.equal(batch.x, data.x[batch.n_id])
        assert (batch.y.tolist(), batch.name) == ((batch.n_id % 3).tolist(), "toy")
    with pytest.raises(shoal.InvalidArgument, match="graph="):
        NeighborLoader(data, [3])


@pytest.mark.parametrize("directed", [True, False])
def test_a_data_that_is_not_the_graph_is_refused(start_cluster, directed):
    once = torch.stack([torch.arange(40), (torch.arange(40) + 1) % 50])

    def as_data(edges, nodes=50):
        both = edges if directed else torch.cat([edges, edges.flip(0)], dim=1)
        return Data(edge_index=both, num_nodes=nodes)

    whole = Data(edge_index=once, num_nodes=50)
    graph = import_data(start_cluster(1).address, whole, directed=directed)
    snapshot = graph.snapshot()
    for same in whole, as_data(once), Data(num_nodes=50):
        NeighborLoader(same, [3], graph=graph)
    others = as_data(once[:, :20]), as_data(once + 1), as_data(once, 60), Data(num_nodes=45)
    rewired = once.clone()
    rewired[0, [5, 20]] = once[0, [20, 5]]  # Every node keeps its degree.
    for other in [*others, as_data(rewired)]:
        with pytest.raises(shoal.InvalidArgument, match="not the same graph"):
            LinkNeighborLoader(other, [3], once[:, :5], graph=graph)
    graph.write(src=[0], dst=[7], e_id=[40])
    NeighborLoader(whole, [3], graph=snapshot)
    with pytest.raises(shoal.InvalidArgument, match="not the same graph"):
        NeighborLoader(whole, [3], graph=graph)


@pytest.mark.parametrize("name", ["x", "edge_attr"])
def test_float64_is_rounded_only_if_that_is_allowed(start_cluster, name):
    data = Data(edge_index=torch.tensor([[0, 1], [1, 0]]), num_nodes=2)
    data[name] = torch.tensor([[0.1], [2**24 + 1]], dtype=torch.float64)
    address = start_cluster(1).address
    with pytest.raises(shoal.InvalidArgument, match="round=True"):
        import_data(address, data)
    with pytest.warns(UserWarning, match="comes back as float32"):
        batch = import_data(address, data, round=True).sample([1, 0], [1])
    with pytest.warns(UserWarning, match="comes back as float32"):
        import_data(address, data.clone().update({name: data[name].float().double()}), name="exact")
    assert sorted(getattr(batch, name).tolist()) == data[name].float().tolist()
