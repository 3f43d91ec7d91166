"""Imports a PyG `Data` or `HeteroData`."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from torch_geometric.data import Data, HeteroData

from .. import _checks
from .._schema import PLAIN_EDGES, EdgeType
from ..errors import InvalidArgument, warn
from ..graph import Graph
from ..importing import import_graph, log
from ._stores import edge_stores, edge_times, gathered, has_edges, node_stores, node_times, title

Table = dict[str, Any]

FLOAT8 = torch.float8_e4m3fn


def import_data(
    addresses: str | Sequence[str], data: Any, *, time_attr: str | None = None, **options: Any
) -> Graph:
    """Imports a `Data` or a `HeteroData` into a cluster, and connects to it.

    A node's id is its position in `data`, and an edge's `e_id` is its position in `edge_index`. The
    edges are taken as given, so the graph is directed, and no relation gets a reverse. `x` and
    `edge_attr` are imported if they are matrices of floats. float64 becomes float32, with a
    warning, and needs `round=True` if that changes a value. Everything else stays in `data`: to get
    it in batches, pass both to a loader, as in `NeighborLoader(data, [15, 10], graph=graph)`.

    Args:
        addresses: Any of the cluster's servers, as for `shoal.connect`.
        data: The graph. It may also be a `FeatureStore` and a `GraphStore` that fit in memory.
        time_attr: The attribute that holds a time for each edge, or for each node. In the second
            case a node exists from its time on, and an edge from when both of its ends do.
        **options: As for `shoal.import_graph`, such as `partitions` or `round`. An attribute that
            `weight` names becomes the last column of the graph's `edge_attr`.
    """
    data = gathered(data)
    if not isinstance(data, Data | HeteroData):
        raise InvalidArgument(f"data must be a Data or a HeteroData, not a {type(data).__name__}")
    of_nodes = node_stores(data)
    of_edges = {key: it for key, it in edge_stores(data).items() if has_edges(it) or not key[1]}
    nodes = {name: _nodes(name, own, time_attr) for name, own in of_nodes.items()}
    edges = {key: _edges(key, own, time_attr, nodes) for key, own in of_edges.items()}
    tables: dict[Any, Table] = {**nodes, **edges}
    for name in ("edge_attr", "time"):
        if any(name in table for table in tables.values()):
            options[name] = name
    if time_attr is not None and "time" not in options:
        raise InvalidArgument(f"time_attr is {time_attr!r}, but data has no such attribute")

    weight = options.get("weight")
    weight = weight if isinstance(weight, str) and weight != "edge_attr" else ""
    if weighted := [key for key, own in of_edges.items() if weight in own]:
        for key in weighted:
            edges[key][weight] = _checks.array(f"{title(key)}.{weight}", of_edges[key][weight])
        options["edge_attr"] = ["edge_attr", weight] if "edge_attr" in options else weight

    columns = {name for table in tables.values() for name in table} & {"x", "edge_attr", weight}
    if left_out := sorted(set(data.keys()) - {"edge_index", "num_nodes", time_attr, *columns}):
        log.warning("these attributes stay in data, and are not imported: %s", ", ".join(left_out))
    if {own["x"].dtype for name, own in of_nodes.items() if "x" in nodes[name]} == {FLOAT8}:
        options = {"dtype": FLOAT8, **options}  # Its table has it as float16.
    for table in tables.values():
        # The import takes uint16 for the bits of bfloat16 only where it stores that type.
        for name in ["edge_attr", "x"] if options.get("dtype") else ["edge_attr"]:
            if name in table and table[name].dtype == np.uint16:
                table[name] = (table[name].astype(np.uint32) << 16).view(np.float32)
    options = {"directed": True, "edge_id": "e_id" if edges else None, **options}
    given = (nodes[""], edges[PLAIN_EDGES]) if isinstance(data, Data) else (nodes, edges)
    graph = import_graph(addresses, *given, **options)
    for key, table in tables.items():
        for name in ("x", "edge_attr"):
            if name in table and table[name].dtype == np.float64:
                stored = (
                    graph._schema.node_types[key].group(name).dtype if name == "x" else "float32"
                )
                problem = f"{title(key)}.{name} is float64"
                warn(UserWarning(f"{problem}, but is stored and comes back as {stored}"))
    return graph


def _nodes(node_type: str, own: Any, time_attr: str | None) -> Table:
    table = {"id": np.arange(own.num_nodes or 0), **_float_matrix(own, "x")}
    times = node_times(node_type, own, time_attr)
    return table if times is None else table | {"time": times}


def _edges(key: EdgeType, own: Any, time_attr: str | None, nodes: dict[str, Table]) -> Table:
    if missing := [end for end in key[::2] if end not in nodes]:
        raise InvalidArgument(f"data has no nodes of the type {missing[0]!r}: set their num_nodes")
    if "edge_index" in own:
        src, dst = _checks.array(f"{title(key)}.edge_index", own.edge_index)
    elif own.num_edges:
        raise InvalidArgument(
            f"{title(key)} has its edges in a sparse matrix: give it an edge_index"
        )
    else:
        src = dst = np.empty(0, np.int64)
    table = {"src": src, "dst": dst, "e_id": np.arange(len(src)), **_float_matrix(own, "edge_attr")}
    times = edge_times(key, own, time_attr, (src, dst), [nodes[it].get("time") for it in key[::2]])
    return table if times is None else table | {"time": times}


def _float_matrix(own: Any, name: str) -> Table:
    """An attribute as a column, if it is a matrix of floats. bfloat16 is given as its bits."""
    value = own.get(name)
    if isinstance(value, np.ndarray):
        return (
            {name: value} if value.ndim == 2 and value.dtype.kind == "f" and value.shape[1] else {}
        )
    is_tensor = isinstance(value, torch.Tensor) and value.is_floating_point()
    if value is None or not is_tensor or value.ndim != 2 or value.shape[1] == 0:
        return {}
    value = value.detach().cpu().to_dense()
    if value.dtype == torch.bfloat16:
        return {name: value.view(torch.int16).numpy().view(np.uint16)}
    return {name: (value.half() if value.dtype == FLOAT8 else value).numpy()}
