"""Loaders of all nodes, default negatives and `inference` go on while nodes come and go."""

import itertools
import json
import uuid

import numpy as np
import pytest
import torch
from torch_geometric.nn import GraphSAGE
from torch_geometric.utils import to_torch_csr_tensor

import shoal
from cluster import Cluster, eventually
from shoal.torch import LinkNeighborLoader, NeighborLoader

IDS = np.arange(0, 80, 2)


@pytest.fixture(scope="module")
def upload(tmp_path_factory):
    def upload(*tables, **options):
        shoal.import_graph(cluster.address, *tables, name=(name := uuid.uuid4().hex), **options)
        return shoal.connect(cluster.address, 60, graph=name)

    with Cluster(tmp_path_factory.mktemp("cluster"), 1, "--retention", "5s") as cluster:
        yield upload


@pytest.fixture
def fading(upload):
    """A graph of which only the nodes 1 and 2 are left once its clock has reached 110."""
    nodes = {"id": np.arange(400), "x": np.arange(400, dtype="f4"), "t": np.zeros(400, int)}
    edges = {"src": [8, 1], "dst": [9, 2], "t": [0, 90]}
    return upload(nodes, edges, time="t", window=100, drop_idle=True)


def seeds_of(batches, steps=None):
    return [it.n_id[: it.batch_size].tolist() for it in itertools.islice(batches, steps)]


@pytest.mark.parametrize(
    "options", [{}, {"shuffle": True}, {"shuffle": True, "locality": "community"}]
)
@pytest.mark.parametrize("done", [0, 3, 10])
def test_a_loader_of_all_nodes_resumes_after_new_ones(upload, options, done):
    graph = upload({"id": IDS}, {"src": IDS, "dst": np.roll(IDS, 1)}, partitions=3)

    def resume(loader, new_nodes):
        graph.write(src=new_nodes, dst=[it + 1 for it in new_nodes], create_missing=True)
        resumed = shoal.Loader(graph, [], batch_size=4, **options)
        resumed.load_state_dict(json.loads(json.dumps(loader.state_dict())))
        return resumed

    first = shoal.Loader(graph, [], batch_size=4, **options)
    seeds_of(batches := iter(first), done)
    second = resume(first, [1, 31, 41, 51, 61])
    rest = seeds_of(second, 5) if done == 3 else []
    third = resume(second, [3])
    if done:
        rest, old = rest + seeds_of(third), seeds_of(batches)
        assert rest[: len(old)] == old
        added = sorted(seed for step in rest[len(old) :] for seed in step)
        assert added == ([1, 3, 31, 41, 51, 61] if old else [])
    assert sorted(np.concatenate(seeds_of(third))) == sorted([*IDS, 1, 3, 31, 41, 51, 61])
    with pytest.raises(shoal.InvalidArgument, match="other batch_size"):
        shoal.Loader(graph, [], batch_size=5, **options).load_state_dict(first.state_dict())


def test_a_pass_whose_nodes_have_gone_is_not_resumed_over_others(fading):
    seeds_of(loader := shoal.Loader(fading, []), 1)
    fading.write(src=[1], dst=[2], time=110)
    with pytest.raises(shoal.InvalidArgument, match="pass input_nodes or a pin"):
        shoal.Loader(fading, []).load_state_dict(loader.state_dict())


@pytest.mark.parametrize("time", [None, [95]])
def test_default_negatives_that_have_gone_idle_are_drawn_again(fading, time):
    def make(pair, **options):
        options |= {"time_window": 10} if time else {}
        return LinkNeighborLoader(fading, [2], pair, None, time, neg_sampling_ratio=1, **options)

    loaders = [make([[1], [2]]), make([[1], [9]]), make([[1], [2]], negatives=[9])]
    fading.write(src=[1], dst=[2], time=110)
    assert [set(it.n_id.tolist()) for it in loaders[0]] == [{1, 2}]
    for names_an_idle_node in loaders[1:]:
        with pytest.raises(shoal.UnknownNode):
            list(names_an_idle_node)


@pytest.mark.parametrize(("cache", "is_sparse"), [(False, True), (True, False)])
def test_inference_outlives_its_epoch(fading, cache, is_sparse):
    fading.write(src=[301], dst=[391], time=90)
    began, model = fading.snapshot(), GraphSAGE(1, 4, 2).eval()
    x = torch.arange(400.0)[:, None]

    def has_expired():
        fading.write(src=[1], dst=[500], time=110, create_missing=True)
        try:
            began.sample([1], [-1])
        except shoal.EpochExpired:
            return True

    def transform(data):
        eventually(has_expired)
        if is_sparse:
            data.adj_t = to_torch_csr_tensor(data.pop("edge_index").flip(0), size=data.num_nodes)
        return data

    out = model.inference(
        NeighborLoader(fading, [-1], batch_size=4, transform=transform), cache=cache
    )
    # Those of the batches that had been fetched by then may have the edge of the nodes 8 and 9.
    same = torch.isclose(
        out, model(x, torch.tensor([[1, 2, 301, 391], [2, 1, 391, 301]])), atol=1e-3
    ).all(1)
    assert set((~same).nonzero().flatten().tolist()) <= {8, 9}
    with pytest.raises(shoal.EpochExpired):
        model.inference(NeighborLoader(began, [-1], np.arange(400)))
