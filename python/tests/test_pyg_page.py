"""docs/pyg.md covers all of PyG's arguments, and the differences that it lists are true."""

import inspect
import re

import pytest
import torch
import torch_geometric.loader as pyg
from torch_geometric.data import Data

import shoal
from cluster import PATIENCE, ROOT
from shoal.torch import LinkNeighborLoader, NeighborLoader, import_data

# Nodes 1, 2 and 3 point to node 0.
EDGES = torch.tensor([[1, 2, 3], [0, 0, 0]])
PAIR = torch.tensor([[1], [0]])


@pytest.fixture
def imported(start_cluster):
    """Makes a `Data` with these attributes, and a graph of it with their `time`."""

    def make(**attributes):
        address = start_cluster(1).address
        data = Data(x=torch.zeros(4, 1), edge_index=EDGES, **attributes)
        import_data(address, data, time_attr="time")
        return data, shoal.connect(address, PATIENCE)

    return make


def names_in(section):
    """The names in backticks in one section of the page."""
    text = (ROOT / "docs/pyg.md").read_text().split(f"## {section}\n")[1].split("\n## ")[0]
    return set(re.findall(r"`(\w+)", text))


def test_it_names_every_argument_of_pygs_loaders():
    loaders = pyg.NeighborLoader, pyg.LinkNeighborLoader, pyg.NodeLoader, pyg.LinkLoader
    signatures = map(inspect.signature, (*loaders, torch.utils.data.DataLoader))
    arguments = {name for signature in signatures for name in signature.parameters}
    # The two neighbor loaders set the samplers themselves.
    assert arguments - names_in("Arguments") == {"kwargs", "node_sampler", "link_sampler"}


def test_it_names_every_attribute_of_a_batch(imported):
    data, graph = imported(time=torch.tensor([1, 2, 3]), edge_attr=torch.ones(3, 1))
    loaders = [NeighborLoader(graph, [1], [0], [3], labels=[1])]
    for how in ("binary", "triplet"):
        loaders.append(LinkNeighborLoader(graph, [1], PAIR, None, [3], neg_sampling=how))
    assert {name for (batch,) in loaders for name in batch.keys()} <= names_in("Batches")  # noqa: SIM118

    data.edge_label_index = PAIR
    (triplets,) = LinkNeighborLoader(data, [1], PAIR, graph=graph, neg_sampling="triplet")
    assert "edge_label_index" not in triplets


def test_edge_label_time_reads_just_before_and_input_time_does_not(imported):
    data, graph = imported(time=torch.tensor([1, 2, 3]))
    (nodes,) = NeighborLoader(data, [-1], [0], [2], graph=graph, time_attr="time")
    (pairs,) = LinkNeighborLoader(data, [-1], PAIR, None, [2], graph=graph, time_attr="time")
    assert (nodes.time.tolist(), pairs.time.tolist()) == ([1, 2], [1])
    assert pairs.edge_label_time.tolist() == [2]


def test_node_times(imported):
    data, graph = imported(time=torch.tensor([5, 4, 1, 7]))
    options = {"graph": graph, "time_attr": "time"}
    with pytest.raises(shoal.InvalidArgument, match=r"input_time=data\["):
        NeighborLoader(data, [-1], [0], **options)
    (own_time,) = NeighborLoader(data, [-1], [0], data.time[[0]], **options)
    assert own_time.n_id.tolist() == [0, 1, 2]
    with pytest.raises(shoal.UnknownNode, match="newer than"):
        list(NeighborLoader(data, [-1], [0], [4], **options))

    (last,) = NeighborLoader(data, [1], [0], [5], temporal_strategy="last", **options)
    assert last.n_id.tolist() == [0, 2]  # PyG takes node 1, which is newer.
    (just_created,) = LinkNeighborLoader(data, [-1], PAIR, None, [5], **options)
    assert just_created.num_edges == 0
