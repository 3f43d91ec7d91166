"""Imports a PyG `Data`."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from torch_geometric.data import Data

from .. import _checks
from ..errors import InvalidArgument, warn
from ..graph import Graph
from ..importing import import_graph, log


def import_data(
    addresses: str | Sequence[str], data: Data, *, time_attr: str | None = None, **options: Any
) -> Graph:
    """Imports a `Data` into a cluster, and connects to it.

    A node's id is its position in `data`, and an edge's `e_id` is its position in `edge_index`. The
    edges are taken as given, so the graph is directed. `x` and `edge_attr` are imported if they are
    matrices of floats. float64 becomes float32, with a warning, and needs `round=True` if that
    changes a value. Everything else stays in `data`: to get it in batches, pass both to a loader,
    as in `NeighborLoader(data, [15, 10], graph=graph)`.

    Args:
        addresses: Any of the cluster's servers, as for `shoal.connect`.
        data: A graph with one type of node and one of edge.
        time_attr: The attribute that holds a time for each edge, or for each node. In the second
            case a node exists from its time on, and an edge from when both of its ends do.
        **options: As for `shoal.import_graph`, such as `partitions` or `round`.
    """
    if not isinstance(data, Data):
        raise InvalidArgument(
            f"data must be a Data, not a {type(data).__name__}. Node and edge types are not"
            " supported: make them features, as data.to_homogeneous() does"
        )
    if "edge_index" in data:
        src, dst = _checks.array("data.edge_index", data.edge_index)
    elif data.num_edges:
        raise InvalidArgument("data has its edges in a sparse matrix: give it an edge_index")
    else:
        src = dst = np.empty(0, np.int64)
    nodes: dict[str, Any] = {"id": np.arange(data.num_nodes or 0)}
    edges: dict[str, Any] = {"src": src, "dst": dst, "e_id": np.arange(len(src))}
    for table, name in [(nodes, "x"), (edges, "edge_attr")]:
        if (matrix := _float_matrix(data, name)) is not None:
            table[name] = matrix
    doubles = [name for name in ("x", "edge_attr") if _is_float64((nodes | edges).get(name))]
    if "edge_attr" in edges:
        options["edge_attr"] = "edge_attr"
    if time_attr is not None:
        if time_attr not in data:
            raise InvalidArgument(f"time_attr is {time_attr!r}, but data has no such attribute")
        times = _checks.array(f"data.{time_attr}", data[time_attr])
        if not data.is_edge_attr(time_attr):
            nodes["time"], times = times, np.maximum(times[src], times[dst])
        edges["time"] = times
        options["time"] = "time"

    imported = {"edge_index", "num_nodes", time_attr, *({"x", "edge_attr"} & {*nodes, *edges})}
    if left_out := sorted(set(data.keys()) - imported):
        log.warning("these attributes stay in data, and are not imported: %s", ", ".join(left_out))
    options = {"directed": True, "edge_id": "e_id", **options}
    graph = import_graph(addresses, nodes, edges, **options)
    for name in doubles:
        stored = graph.dtype if name == "x" else "float32"
        warn(UserWarning(f"data.{name} is float64, but is stored and comes back as {stored}"))
    return graph


def _is_float64(matrix: Any) -> bool:
    return matrix is not None and bool(matrix.dtype == np.float64)


def _float_matrix(data: Data, name: str) -> Any:
    """An attribute as an array, if it is a matrix of floats. bfloat16 is given as its bits."""
    value = data[name] if name in data else None  # noqa: SIM401
    if isinstance(value, np.ndarray):
        return value if value.ndim == 2 and value.dtype.kind == "f" and value.shape[1] else None
    is_tensor = isinstance(value, torch.Tensor) and value.is_floating_point()
    if value is None or not is_tensor or value.ndim != 2 or value.shape[1] == 0:
        return None
    value = value.detach().cpu().to_dense()
    if value.dtype == torch.bfloat16:
        return value.view(torch.int16).numpy().view(np.uint16)
    return value.numpy()
