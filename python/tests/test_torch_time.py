"""PyG's loaders as of a time."""

import numpy as np
import pytest
import torch
import torch_geometric
from torch_geometric.data import Data

import shoal
from cluster import Cluster
from shoal.torch import LinkNeighborLoader, NeighborLoader, import_data
from timed_graph import NODES, SPAN, TimedGraph

DATA = TimedGraph()
SRC, DST, TIME = (torch.tensor(DATA.edges[name]) for name in ("src", "dst", "time"))
needs_pyg_lib = pytest.mark.skipif(
    not torch_geometric.typing.WITH_PYG_LIB, reason="PyG samples by time only with pyg-lib"
)


@pytest.fixture(scope="module")
def graph(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("timed"), 1) as cluster:
        yield DATA.load(cluster, partitions=3, directed=True)


def local_data():
    edge_attr = torch.tensor(DATA.edges["edge_attr"])
    return Data(edge_index=torch.stack([SRC, DST]), time=TIME, edge_attr=edge_attr, num_nodes=NODES)


def contents(data):
    """A batch's nodes and edges, whatever their order."""
    nodes = torch.stack([data.batch, data.n_id], 1)
    ends = nodes[data.edge_index].transpose(0, 1).flatten(1)
    edges = torch.cat([ends, data.e_id[:, None], data.time[:, None], data.edge_attr], 1)
    return sorted(nodes.tolist()), sorted(edges.tolist()), data.num_sampled_edges


@needs_pyg_lib
@pytest.mark.parametrize("hops", [1, 2, 3])
def test_whole_neighborhoods_are_those_of_pygs_temporal_sampler(graph, hops):
    seeds = torch.arange(2 * NODES) % NODES
    options = {"input_nodes": seeds, "input_time": torch.arange(2 * NODES) % (SPAN + 7)}
    options |= {"batch_size": 32, "time_attr": "time"}
    theirs = torch_geometric.loader.NeighborLoader(local_data(), [-1] * hops, **options)
    for ours, pygs in zip(NeighborLoader(graph, [-1] * hops, **options), theirs, strict=True):
        assert contents(ours) == contents(pygs)
        assert ours.seed_time.tolist() == pygs.seed_time.tolist()


@needs_pyg_lib
def test_pairs_are_those_of_pygs_loader_one_tick_earlier(graph):
    options = {"edge_label_index": torch.stack([SRC, DST]), "batch_size": 64, "time_attr": "time"}
    theirs = torch_geometric.loader.LinkNeighborLoader(
        local_data(), [-1, -1], edge_label_time=TIME - 1, **options
    )
    loader = LinkNeighborLoader(graph, [-1, -1], edge_label_time=TIME, **options)
    for ours, pygs in zip(loader, theirs, strict=True):
        assert contents(ours) == contents(pygs)
        assert ours.edge_label_index.tolist() == pygs.edge_label_index.tolist()


def test_neither_a_labelled_edge_nor_a_row_of_its_time_is_in_its_neighborhood(graph):
    pairs = torch.stack([SRC, DST])
    for data in LinkNeighborLoader(graph, [-1, -1], pairs, edge_label_time=TIME, batch_size=100):
        assert (data.n_id[data.edge_label_index] == pairs[:, data.input_id]).all()
        assert (data.edge_label_time == TIME[data.input_id]).all()
        limit = data.edge_label_time[data.batch]
        assert (data.time < limit[data.edge_index[1]]).all()
        assert (data.time == limit[data.edge_index[1]] - 1).any()
        assert (data.x[:, 1] < limit).all()


@pytest.fixture
def growing(start_cluster):
    """Node `i` is created at time `i`, when it pays node 0, and gets another row just after."""
    ids = np.arange(40)
    nodes = {"id": np.r_[ids, ids], "time": np.r_[ids, ids + 1]}
    nodes["x"] = np.c_[nodes["id"], nodes["time"]].astype(np.float32)
    edges = {"src": ids, "dst": 0 * ids, "time": ids}
    return shoal.import_graph(start_cluster(1).address, nodes, edges, time="time")


@pytest.mark.parametrize("mode", ["binary", "triplet"])
def test_a_new_end_has_its_first_row_and_a_later_node_is_never_a_negative(growing, mode):
    ids = torch.arange(40)
    options = {
        "edge_label_time": ids,
        "neg_sampling": {"mode": mode, "amount": 5},
        "batch_size": 16,
    }
    negatives = set()
    for data in LinkNeighborLoader(growing, [2], torch.stack([ids, 0 * ids]), **options):
        pairs, seeds = len(data.input_id), data.num_sampled_nodes[0]
        assert data.x[:pairs].tolist() == [[node, node] for node in data.input_id]
        assert (data.n_id <= data.input_id[data.batch]).all()
        assert seeds == pairs * (12 if mode == "binary" else 7)
        negatives |= set(data.n_id[seeds - 5 * pairs : seeds].tolist())
    assert len(negatives) > 20


def test_skip_unknown_leaves_out_what_did_not_exist_yet(growing):
    seeds, times = torch.tensor([9, 9, 3, 777]), torch.tensor([8, 9, 5, 5])
    with pytest.raises(shoal.UnknownNode):
        next(iter(NeighborLoader(growing, [1], seeds, times)))
    loader = NeighborLoader(growing, [1], seeds, times, labels=times, skip_unknown=True)
    assert [(data.y.tolist(), data.skipped) for data in loader] == [
        ([], 1),
        ([9], 0),
        ([5], 0),
        ([], 1),
    ]
    pairs = torch.stack([seeds, 0 * seeds])
    links = LinkNeighborLoader(growing, [1], pairs, times, times, batch_size=4, skip_unknown=True)
    (data,) = links
    assert (data.edge_label.tolist(), loader.skipped, links.skipped) == ([9, 5], 2, 2)


@pytest.mark.parametrize(("directed", "name"), [(False, int), (True, int), (False, "n{}".format)])
def test_without_a_table_of_nodes_no_negative_comes_before_its_first_edge(
    start_cluster, directed, name
):
    names, days = [name(node) for node in range(400)], np.arange(200)
    edges = {"src": names[::2], "dst": names[1::2], "day": days}
    graph = shoal.import_graph(start_cluster(1).address, None, edges, time="day", directed=directed)
    assert graph.created(names).tolist() == days.repeat(2).tolist()
    pairs = [[names[20]] * 100, [names[21]] * 100]
    for how in ("binary", "triplet"):
        (data,) = LinkNeighborLoader(graph, [2], pairs, None, 10, neg_sampling=how, batch_size=100)
        assert graph.created(data.n_id).max() == 10


@pytest.mark.parametrize("options", [{}, {"window": 30}])
@pytest.mark.parametrize("times", [40, 41], ids=["of edges", "of nodes"])
def test_time_attr_must_name_the_times_of_the_graph(start_cluster, times, options):
    booked, edge_index = torch.arange(times), torch.tensor([range(1, 41), [0] * 40])
    data = Data(edge_index=edge_index, booked=booked, settled=booked.clone(), num_nodes=41)
    data.settled[35] += 1
    graph = import_data(start_cluster(1).address, data, time_attr="booked", **options)
    NeighborLoader(data, [-1], [0], 39, time_attr="booked", graph=graph)
    with pytest.raises(shoal.InvalidArgument, match="time_attr='settled' must name"):
        NeighborLoader(data, [-1], [0], 39, time_attr="settled", graph=graph)
    data.edge_index[0, 36] = 1
    with pytest.raises(shoal.InvalidArgument, match="other edges than the graph"):
        NeighborLoader(data, [-1], [0], 39, graph=graph)
