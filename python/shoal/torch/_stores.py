"""Treats a `Data` as a `HeteroData` with one type of node and one of edge, as the schema does."""

from collections.abc import Iterable
from typing import Any, TypeAlias

import numpy as np
import torch
import torch_geometric.data as pyg
from numpy.typing import NDArray
from torch_geometric.data import Data, HeteroData

from .. import _checks
from .._schema import PLAIN_EDGES, EdgeType
from ..errors import InvalidArgument

Local: TypeAlias = Data | HeteroData


def node_stores(data: Local) -> dict[str, Any]:
    return dict(data.node_items()) if isinstance(data, HeteroData) else {"": data._store}


def edge_stores(data: Local) -> dict[EdgeType, Any]:
    return dict(data.edge_items()) if isinstance(data, HeteroData) else {PLAIN_EDGES: data._store}


def store(data: Local, key: str | EdgeType) -> Any:
    """The attributes of one type of node or edge. A `HeteroData` gets that type if it lacks it."""
    return data[key] if isinstance(data, HeteroData) else data._store


def title(key: str | EdgeType) -> str:
    """What an error calls one of those."""
    return "data" if key in ("", PLAIN_EDGES) else f"data[{key!r}]"


def has_edges(of_edges: Any) -> bool:
    """Whether a type of edge has any edges, and not only pairs to predict."""
    return any(name in of_edges for name in ("edge_index", "adj", "adj_t"))


def gathered(data: Any) -> Any:
    """`data` itself, or what it holds if it is a `FeatureStore` and a `GraphStore`."""
    match data:
        case tuple([pyg.FeatureStore() as features, pyg.GraphStore() as edges]):
            pass
        case _:
            return data
    of_nodes, of_edges = features.get_all_tensor_attrs(), edges.get_all_edge_attrs()
    types = {it.group_name for it in of_nodes} | {it.edge_type for it in of_edges}
    if None in types and len(types) > 1:
        raise InvalidArgument("only some of what the stores hold has a type: give all of it one")
    whole = Data() if None in types else HeteroData()
    for attr in of_nodes:
        value = features.get_tensor(attr.group_name, attr.attr_name, index=None)
        store(whole, attr.group_name)[attr.attr_name] = value
    rows, cols, _ = edges.coo()
    if not isinstance(rows, dict):
        rows, cols = {None: rows}, {None: cols}
    for key, row in rows.items():
        store(whole, key).edge_index = torch.stack([row, cols[key]])
    sizes = {name: own.num_nodes for name, own in node_stores(whole).items() if len(own)}
    for attr in of_edges:
        ends = ("", "") if attr.edge_type is None else attr.edge_type[::2]
        for name, size in zip(ends, attr.size or (), strict=False):
            sizes[name] = max(sizes.get(name) or 0, size)
    for name, size in sizes.items():
        store(whole, name).num_nodes = size
    return whole


def node_times(node_type: str, own: Any, time_attr: str | None) -> NDArray[Any] | None:
    """The times that `time_attr` gives the nodes of one store, if any."""
    if time_attr in own and not own.is_edge_attr(time_attr):
        return _checks.array(f"{title(node_type)}.{time_attr}", own[time_attr])
    return None


def edge_times(
    key: EdgeType,
    own: Any,
    time_attr: str | None,
    ends: Iterable[NDArray[Any]],
    times_of_ends: Iterable[NDArray[Any] | None],
) -> NDArray[Any] | None:
    """The times that `time_attr` gives a store's edges: their own, or those of their newer ends."""
    if time_attr in own and (key[1] or own.is_edge_attr(time_attr)):
        return _checks.array(f"{title(key)}.{time_attr}", own[time_attr])
    times = [it[ids] for ids, it in zip(ends, times_of_ends, strict=True) if it is not None]
    return np.maximum(times[0], times[-1]) if times else None
