"""Checks that a `Data` and the graph that goes with it are the same graph.

The edges of a batch come from the cluster. So a script that passes a training split as `data`, and
the whole graph as `graph=`, would train on the edges that it had held out.
"""

from collections.abc import Iterator
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from .. import _checks, _seeds
from .._checks import Ids
from .._schema import EdgeType, Relation
from ..errors import InvalidArgument
from ..graph import Graph, Snapshot, live_graph
from . import _entries
from ._stores import (
    Local,
    edge_stores,
    edge_times,
    has_edges,
    node_stores,
    node_times,
    store,
    title,
)

# How many edges with other values are looked into, to tell whether they were moved or changed.
EDGES_TO_TRACE = 32


def check(data: Local, graph: Graph | Snapshot, time_attr: str | None, weight_attr: Any) -> None:
    """Raises unless both have the same nodes and edges, with the times and weights that are named.

    A graph with a window may have fewer nodes and fewer neighbors, since old ones expire.
    """
    snapshot = graph if isinstance(graph, Snapshot) else live_graph(graph).snapshot()
    if problem := _difference(data, snapshot, time_attr, weight_attr):
        raise InvalidArgument(
            f"data and graph= are not the same graph: {problem}. Batches take their edges from"
            " graph=, so import the very Data that you pass, such as the training split. If the"
            " graph has been written to since, pass a snapshot from before, or leave data out"
        )


def _difference(
    data: Local, snapshot: Snapshot, time_attr: str | None, weight_attr: Any
) -> str | None:
    schema, of_nodes, of_edges = snapshot._schema, node_stores(data), edge_stores(data)
    if of_nodes.keys() != schema.node_types.keys():
        ours, theirs = (
            [it for it in names if it] or "none" for names in (of_nodes, schema.node_types)
        )
        return f"the types of node are {ours} in data, and {theirs} in the graph"
    listed = {key for key, own in of_edges.items() if has_edges(own)}
    if schema.is_typed and listed and (odd := listed ^ schema.relations.keys()):
        return f"only one of them has the edge type {min(odd)}"
    may_have_less = any(it.window is not None for it in schema.relations.values())
    ids = {}
    for name, own in of_nodes.items():
        count, pages = own.num_nodes or 0, [np.empty(0, np.int64)]
        for page in snapshot.ids(name):
            if page.max() >= count:
                theirs = f"one with the id {page.max()}"
                return f"{title(name)} has {count} nodes, and the graph has {theirs}"
            pages.append(page)
        ids[name] = np.concatenate(pages)
        if len(ids[name]) < count and not may_have_less:
            return f"{title(name)} has {count} nodes, and the graph has {len(ids[name])}"
    for key, relation in schema.relations.items():
        if key in listed and (
            problem := _of_edges(data, relation, snapshot, ids[key[2]], time_attr, weight_attr)
        ):
            return problem
    return None


def _of_edges(
    data: Local,
    relation: Relation,
    snapshot: Snapshot,
    ids: Ids,
    time_attr: str | None,
    weight_attr: Any,
) -> str | None:
    """Compares the edges of one relation. `ids` are the graph's nodes of its target type."""
    key, where, own = relation.key, title(relation.key), store(data, relation.key)
    degrees = np.concatenate([snapshot.degree((key[2], some), key) for some in _seeds.pages(ids)])
    sizes = (
        f"{where} has {own.num_edges} edges, and the graph's nodes have {degrees.sum()} neighbors"
    )
    if "edge_index" not in own:
        most = own.num_edges * (1 if relation.is_directed else 2)
        return sizes if degrees.sum() > most else None
    agree = np.equal if relation.window is None else np.less_equal
    pairs = _checks.array(f"{where}.edge_index", own.edge_index)
    of_ends = [node_times(it, store(data, it), time_attr) for it in key[::2]]
    times = edge_times(key, own, time_attr, pairs, of_ends)
    count, problem = store(data, key[2]).num_nodes or 0, f"{sizes}, which are not its edges' ends"
    weights = _weights(own, weight_attr) if weight_attr == relation.weight else None
    for entries in _possible_entries(
        _entries.Entries(pairs[0], pairs[1], times, weights), relation
    ):
        if agree(degrees, np.bincount(entries[1], minlength=count)[ids]).all():
            if _entries.are_in(snapshot, relation, ids, degrees, entries):
                return None
            problem = f"{where} has other edges than the graph"
            if times is not None:
                problem += f", or other times: time_attr={time_attr!r} must name the imported ones"
            if weights is not None:
                problem += f", or other weights: {where}.{weight_attr} must have the imported ones"
    return problem


def _weights(own: Any, name: str | None) -> NDArray[np.float32] | None:
    """The weights of a store's edges, if it has any, as the graph would keep them."""
    if name is None or name not in own:
        return None
    values = own[name].float() if isinstance(own[name], torch.Tensor) else own[name]
    weights = _checks.array(name, values).astype(np.float32).ravel()
    if len(weights) != own.num_edges:
        raise InvalidArgument(f"weight_attr={name!r} must name one number for each edge of data")
    return weights


def _possible_entries(edges: _entries.Entries, relation: Relation) -> Iterator[_entries.Entries]:
    """The neighbors that these edges give. An undirected edge may be among them once or twice."""
    for is_mirrored in [False] if relation.is_directed else [False, True]:
        own = edges
        if is_mirrored:
            back = edges._replace(src=edges.dst, dst=edges.src).take(edges.src != edges.dst)
            both: Any = zip(edges, back, strict=True)
            columns: list[Any] = [None if it[0] is None else np.concatenate(it) for it in both]
            own = _entries.Entries(*columns)
        if relation.merges_repeats:
            own = own.take(np.unique(np.stack(own[:2]), axis=1, return_index=True)[1])
        yield own


class RepeatedEdges:
    """Notices if edges with the same ends have changed places in a `Data` since its import.

    Their times and `edge_attr`, which the graph has too, tell them apart. Edges that the graph
    cannot tell apart may as well change places.
    """

    def __init__(self, local: Local, graph: Graph | Snapshot, time_attr: str | None) -> None:
        self._local, self._graph = local, graph
        times = [time_attr] if time_attr else ["time", "edge_time"]
        names = [("edge_attr", "edge_attr"), *(("time", it) for it in times)]
        # Each relation, with a field of its batches and the attribute of `local` that equals it.
        self._compared = [
            (key, field, name)
            for key, own in edge_stores(local).items()
            for field, name in names
            if name in own and "edge_index" in own and own.is_edge_attr(name)
            if set(own.edge_attrs()) - {"edge_index", "edge_attr"}
        ]

    def check(self, data: Local) -> None:
        """Raises if a batch would get the attributes of one such edge for another."""
        for key, field, name in list(self._compared):
            ours, theirs = store(data, key), store(self._local, key)
            if field not in ours or "e_id" not in ours:
                continue
            if not isinstance(theirs[name], torch.Tensor | np.ndarray):
                continue
            e_id, stored = ours.e_id.numpy(), ours[field].numpy()
            if not (differing := e_id[_differ(stored, _rows(theirs[name], e_id))]).size:
                continue
            if self._has_moved(key, field, theirs[name], differing[:EDGES_TO_TRACE]):
                raise InvalidArgument(
                    f"the edges of {title(key)} are not in the graph's order: by its {name}, the"
                    f" edge {differing[0]} has changed places with another between the same nodes."
                    " Sort or coalesce data before it is imported"
                )
            self._compared.remove((key, field, name))  # The script has changed its values.

    def _has_moved(self, key: EdgeType, field: str, values: Any, e_id: Ids) -> bool:
        """Whether the edges into the same nodes as these differ only in the order of repeats."""
        dst = np.unique(store(self._local, key).edge_index[1, e_id.tolist()].tolist())
        fanouts = {key: [-1]} if key[1] else [-1]
        edges: Any = self._graph.sample((key[2], dst), fanouts, features=False)._parts()[1][key]
        stored, ends = getattr(edges, field), edges.edge_index.T.tolist()
        if not ends or edges.e_id.max() >= len(values):
            return False
        local = _rows(values, edges.e_id).astype(stored.dtype)
        ours, theirs = (sorted(zip(ends, it.tolist(), strict=True)) for it in (stored, local))
        return ours == theirs


def _rows(values: Any, e_id: Ids) -> NDArray[Any]:
    if isinstance(values, np.ndarray):
        return values.take(e_id, axis=0)
    rows = values.detach().index_select(0, torch.from_numpy(e_id).to(values.device)).to_dense()
    return np.asarray((rows.float() if rows.is_floating_point() else rows).cpu())


def _differ(stored: NDArray[Any], local: NDArray[Any]) -> NDArray[np.bool_]:
    """Which rows differ. None do if the values are of another kind altogether."""
    if stored.shape != local.shape or local.dtype.kind not in "iuf":
        return np.zeros(len(stored), np.bool_)
    unequal = (stored != local.astype(stored.dtype)) & ~np.isnan(stored)
    return np.asarray(unequal.any(axis=tuple(range(1, unequal.ndim))))
