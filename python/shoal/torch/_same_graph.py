"""Checks that a `Data` and the graph that goes with it are the same graph.

The edges of a batch come from the cluster. So a script that passes a training split as `data`, and
the whole graph as `graph=`, would train on the edges that it had held out.
"""

import numpy as np
from numpy.typing import NDArray
from torch_geometric.data import Data

from .. import _checks, _seeds
from .._checks import Ids
from ..errors import InvalidArgument
from ..graph import Graph, Snapshot, live_graph


def check(data: Data, graph: Graph | Snapshot) -> None:
    """Raises unless both have the same nodes, with the same number of neighbors.

    A graph with a window may have fewer nodes and fewer neighbors, since old ones expire.
    """
    snapshot = graph if isinstance(graph, Snapshot) else live_graph(graph).snapshot()
    if problem := _difference(data, snapshot):
        raise InvalidArgument(
            f"data and graph= are not the same graph: {problem}. Batches take their edges from"
            " graph=, so import the very Data that you pass, such as the training split. If the"
            " graph has been written to since, pass a snapshot from before, or leave data out"
        )


def _difference(data: Data, snapshot: Snapshot) -> str | None:
    count, pages = data.num_nodes or 0, [np.empty(0, np.int64)]
    may_have_less = snapshot.window is not None
    for page in snapshot.ids():
        if page.max() >= count:
            return f"data has {count} nodes, and the graph has one with the id {page.max()}"
        pages.append(page)
    ids = np.concatenate(pages)
    if len(ids) < count and not may_have_less:
        return f"data has {count} nodes, and the graph has {len(ids)}"
    if not data.num_edges and "edge_index" not in data:
        return None

    degrees = np.concatenate([snapshot.degree(some) for some in _seeds.pages(ids)])
    sizes = f"data has {data.num_edges} edges, and the graph's nodes have {degrees.sum()} neighbors"
    if "edge_index" not in data:
        most = data.num_edges * (1 if snapshot.graph.directed else 2)
        return sizes if degrees.sum() > most else None
    agree = np.less_equal if may_have_less else np.equal
    pairs = _checks.array("data.edge_index", data.edge_index)
    if any(agree(degrees, it[ids]).all() for it in _possible_degrees(pairs, count, snapshot.graph)):
        return None
    return f"{sizes}, which are not the ends of those edges"


def _possible_degrees(pairs: Ids, count: int, graph: Graph) -> list[NDArray[np.int64]]:
    """The degrees that these edges give. An undirected edge may be among them once or twice."""
    lists = [pairs]
    if not graph.directed:
        lists.append(np.concatenate([pairs, pairs[::-1, pairs[0] != pairs[1]]], axis=1))
    if graph._merges_repeats:
        lists = [np.unique(entries, axis=1) for entries in lists]
    return [np.bincount(entries[1], minlength=count) for entries in lists]
