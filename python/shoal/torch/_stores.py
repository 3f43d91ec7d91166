"""Treats a `Data` as a `HeteroData` with one type of node and one of edge, as the schema does."""

from typing import Any, TypeAlias

import torch
import torch_geometric.data as pyg
from torch_geometric.data import Data, HeteroData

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
