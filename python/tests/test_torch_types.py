"""The PyTorch loaders and PyG's remote backend, on graphs with types."""

import sys

import numpy as np
import pytest
import torch
from torch_geometric.data import HeteroData
from torch_geometric.loader import LinkLoader, NodeLoader
from torch_geometric.nn import GraphSAGE, to_hetero

import shoal
import typed_graph
from cluster import Cluster, free_ports, run
from shoal.torch import (
    FeatureStore,
    GraphStore,
    LinkNeighborLoader,
    NeighborLoader,
    NeighborSampler,
    import_data,
)
from typed_graph import LARGE, MERCHANTS, PAID, PAYMENTS, PAYS, USES, edges_of, listed

WRITES, CITES = ("author", "writes", "paper"), ("paper", "cites", "paper")
WRITTEN = ("paper", "rev_writes", "author")


@pytest.fixture(scope="module")
def address(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("types"), 1) as cluster:
        yield cluster.address


@pytest.fixture(scope="module")
def typed(address):
    return typed_graph.load(address)


@pytest.fixture(scope="module")
def papers(address):
    torch.manual_seed(0)
    data = HeteroData(title="papers")
    data["paper"].x, data["paper"].y = torch.rand(40, 4), torch.arange(40)
    data["author"].x = torch.rand(25, 3)
    data[WRITES].edge_index = torch.stack([torch.randint(25, (90,)), torch.randint(40, (90,))])
    data[WRITES].rank = torch.arange(90)
    data[WRITTEN].edge_index = data[WRITES].edge_index.flip(0)
    data[CITES].edge_index = torch.randint(40, (2, 70))
    return data, import_data(address, data, name="papers", partitions=3)


def test_batches_are_hetero_data(typed):
    ids, labels = torch.arange(10, 30), torch.arange(20) * 2
    options = {"labels": labels, "features": ["x", "codes"], "device": "cpu", "shuffle": True}
    for data in NeighborLoader(typed, [-1], ("account", ids), batch_size=8, **options):
        own, seeds = data["account"], data["account"].n_id[: data["account"].batch_size]
        assert (type(data), data.input_type, data.epoch) == (HeteroData, "account", 1)
        assert (data.node_types, data.edge_types) == (typed.node_types, typed.edge_types)
        assert torch.equal(own.y, (seeds - 10) * 2)
        assert torch.equal(seeds, ids[own.input_id])
        assert torch.equal(own.codes[:, 0], own.n_id + LARGE)
        assert set(data.x_dict) == {"account", "merchant"}
        assert edges_of(typed, data.apply(torch.Tensor.numpy), PAID) == listed(
            PAID, set(seeds.tolist())
        )


@pytest.mark.parametrize("subgraph_type", ["directional", "bidirectional", "induced"])
def test_a_model_gives_the_same_as_on_the_whole_graph(papers, subgraph_type):
    data, graph = papers
    model = to_hetero(GraphSAGE(-1, 8, num_layers=2, aggr="max"), data.metadata())
    whole = model(data.x_dict, data.edge_index_dict)["paper"]
    loader = NeighborLoader(
        data, [-1, -1], "paper", graph=graph, batch_size=16, subgraph_type=subgraph_type
    )
    for batch in loader:
        seeds = batch["paper"].y[: batch["paper"].batch_size]
        assert batch.title == "papers"
        if subgraph_type == "bidirectional":
            pairs = [
                set(map(tuple, it.T.tolist()))
                for it in (batch[WRITES].edge_index, batch[WRITTEN].edge_index.flip(0))
            ]
            assert pairs[0] == pairs[1]
            assert "rank" not in batch[WRITES]
            continue
        out = model(batch.x_dict, batch.edge_index_dict)["paper"]
        assert torch.allclose(out[: len(seeds)], whole[seeds], atol=1e-6)
        authors = batch["author"].n_id[batch[WRITES].edge_index[0]]
        assert torch.equal(authors, data[WRITES].edge_index[0, batch[WRITES].rank])


def test_another_hetero_data_is_refused(papers):
    data, graph = papers
    other = data.clone()
    other[CITES].edge_index = other[CITES].edge_index[:, 1:]
    with pytest.raises(shoal.InvalidArgument, match=r"not the same graph.*cites"):
        NeighborLoader(other, [1], "paper", graph=graph)


@pytest.mark.parametrize("has_times", [False, True])
def test_each_end_of_a_negative_is_drawn_from_its_own_type(typed, has_times):
    pairs, times = (
        np.stack([PAYMENTS["src"], PAYMENTS["dst"]]),
        PAYMENTS["ts"] if has_times else None,
    )
    options = {"edge_label_index": (PAYS, pairs), "edge_label_time": times, "batch_size": 300}
    (data,) = LinkNeighborLoader(typed, [3], neg_sampling_ratio=1.0, **options)
    src, dst = (
        data[end].n_id[places]
        for end, places in zip(PAYS[::2], data[PAYS].edge_label_index, strict=True)
    )
    assert np.array_equal([src[:300], dst[:300]], pairs)
    assert src[300:].max() > 50
    assert set(dst[300:].tolist()) == set(range(20))
    assert data[PAYS].edge_label.tolist() == [1] * 300 + [0] * 300
    if has_times:
        of_edges = data["account"].batch[data[PAID].edge_index[1]]
        assert (data[PAID].time < data[PAYS].edge_label_time[of_edges]).all()

    triplets = {"neg_sampling": {"mode": "triplet", "amount": 2}, "negatives": ("merchant", [4, 5])}
    (data,) = LinkNeighborLoader(typed, [3], **triplets, **options)
    merchants = data["merchant"]
    assert np.array_equal(data["account"].n_id[data["account"].src_index], pairs[0])
    assert np.array_equal(merchants.n_id[merchants.dst_pos_index], pairs[1])
    assert merchants.n_id[merchants.dst_neg_index].unique().tolist() == [4, 5]


def test_pairs_whose_ends_have_different_kinds_of_id(typed):
    pairs = ([1, 2, 99], ["phone-1", "laptop", "phone-2"])
    (data,) = LinkNeighborLoader(typed, [1], (USES, pairs), batch_size=3, skip_unknown=True)
    assert (data.skipped, data[USES].input_id.tolist()) == (2, [0])
    with pytest.raises(shoal.InvalidArgument, match="backwards"):
        LinkNeighborLoader(typed, [1], (USES[::-1], pairs))


@pytest.mark.parametrize("num_workers", [0, 1])
def test_the_remote_backend(typed, num_workers):
    stores = FeatureStore(typed, features=["x", "codes"]), GraphStore(typed)
    sampler = NeighborSampler(typed, [-1], negatives={"account": [1], "merchant": [2]})
    options = {"batch_size": 3, "num_workers": num_workers}
    (data,) = NodeLoader(stores, sampler, ("account", torch.tensor([3, 8, 3])), **options)
    assert (data["account"].codes[:3, 1].tolist(), data["account"].epoch) == ([-3, -8, -3], 1)
    assert np.array_equal(data["merchant"].x, MERCHANTS["x"][data["merchant"].n_id])
    assert edges_of(typed, data.apply(torch.Tensor.numpy), PAID) == listed(PAID, {3, 8}) + listed(
        PAID, {3}
    )

    pairs = (PAYS, torch.tensor([[7], [9]]))
    (data,) = LinkLoader(stores, sampler, pairs, neg_sampling_ratio=1.0, **options)
    src, dst = data[PAYS].edge_label_index
    assert (data["account"].n_id[src].tolist(), data["merchant"].n_id[dst].tolist()) == (
        [7, 1],
        [9, 2],
    )


RANK = """
import sys, torch, torch.distributed as dist, shoal
from shoal.torch import NeighborLoader, in_step

dist.init_process_group("gloo")
graph = shoal.connect(sys.argv[1], timeout=60)
options = {"batch_size": 4, "shuffle": True, "locality": True, "balance": True}
loader = NeighborLoader(graph, [2], "account", **options)
counts = torch.zeros(60)
for data in in_step(loader):
    counts[data["account"].n_id[: data["account"].batch_size - data.padding]] += data.loss_scale > 0
dist.all_reduce(counts)
assert counts.tolist() == [1] * 60, counts
dist.destroy_process_group()
"""


def test_ranks_share_the_seeds_of_a_type(address, typed, tmp_path):
    (tmp_path / "rank.py").write_text(RANK)
    torchrun = [
        "-m",
        "torch.distributed.run",
        "--nproc-per-node",
        2,
        "--master-port",
        free_ports(1),
    ]
    run(sys.executable, *torchrun, tmp_path / "rank.py", address)


def test_labels_hide_no_group_and_a_window_gives_a_default_time_window(address):
    edges = {PAYS: {"src": [1, 1, 1], "dst": [1, 2, 3], "ts": [10, 60, 100]}}
    graph = shoal.import_graph(address, {}, edges, time="ts", window=100, name="windowed")
    (data,) = LinkNeighborLoader(graph, [-1], (PAYS, [[1], [3]]), edge_label_time=[100])
    assert sorted(data["merchant"].n_id.tolist()) == [2, 3]

    graph.add_features("y", 1, node_type="account")
    with pytest.raises(shoal.InvalidArgument, match="both be the batch's y"):
        NeighborLoader(graph, [1], ("account", [1]), labels=[7], features=["y"])
    (data,) = NeighborLoader(graph, [1], ("merchant", [1]), labels=[7], features=["y"])
    assert (data["merchant"].y.tolist(), data["account"].y.tolist()) == ([7], [[0]])


def test_pairs_may_be_objects_and_features_may_be_feature_names(typed):
    pairs = np.array([[1], ["phone-1"]], object)
    (data,) = LinkNeighborLoader(typed, [1], (USES, pairs), features=typed.feature_names)
    assert data["account"].codes[0].tolist() == [typed_graph.LARGE + 1, -1]
