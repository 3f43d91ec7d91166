"""Makes a PyG `Data` of a batch."""

import copy
import dataclasses
from typing import Any

import numpy as np
import torch
from torch_geometric.data import Data
from torch_geometric.utils import coalesce

from .._seeds import EDGE_FIELDS
from ..errors import InvalidArgument
from ..results import LoaderBatch
from ._tensors import rows_tensor

# The fields of a batch that an attribute of the user's own `Data` takes the place of.
REPLACEABLE = ("n_id", "e_id", "time")
# The fields that PyG's batches lack, so that a script may well use their names for something else.
ADDED = ("epoch", "history", "seed", "lag", "stats", "padding", "loss_scale", "skipped")


def to_data(batch: LoaderBatch, local: Data | None) -> Data:
    """The fields of the batch, with tensors that share its memory.

    As in PyG, the result has the class of the user's own `Data`, and its private attributes.
    """
    data = Data() if local is None else copy.copy(local)
    for name in data.keys():  # noqa: SIM118
        del data[name]
    for field in dataclasses.fields(LoaderBatch):
        value = getattr(batch, field.name)
        as_tensor = rows_tensor if field.name == "x" else torch.from_numpy
        data[field.name] = as_tensor(value) if isinstance(value, np.ndarray) else value
    data["num_nodes"] = len(batch.n_id)
    return data


def make_bidirectional(data: Data) -> None:
    """Adds the reverse of every edge and merges repeated edges, as PyG does."""
    both = torch.cat([data.edge_index, data.edge_index.flip(0)], dim=1)
    origins = torch.arange(data.num_edges, device=both.device).repeat(2)
    data.edge_index, origins = coalesce(both, origins, data.num_nodes, "min", sort_by_row=False)
    for name in EDGE_FIELDS:
        if name in data:
            data[name] = data[name][origins]
    # The edges are no longer in the order of the hops.
    data.num_sampled_nodes = data.num_sampled_edges = None


def check_edge_ids(data: Data, local: Data, is_directed: bool) -> None:
    """Raises if the batch would get attributes of edges from the wrong places in `local`.

    They are found by `e_id`, which must therefore be each edge's position in `local.edge_index`.
    """
    taken = [name for name, _ in local.items() if name not in data or name in REPLACEABLE]
    name = next(filter(local.is_edge_attr, taken), None)
    if name is None or "e_id" not in data:
        return
    if "edge_index" not in local:
        raise InvalidArgument(
            f"data.{name} has an entry for each edge, but without data.edge_index nothing shows"
            f" that they are still in the graph's order: keep edge_index, or delete data.{name}"
        )
    ends = data.n_id[data.edge_index]
    listed = _select(name, local.edge_index, data.e_id, dim=1).cpu()
    agrees = (listed == ends).all(0)
    if not is_directed:
        agrees |= (listed.flip(0) == ends).all(0)
    if not agrees.all():
        at = int(agrees.int().argmin())
        raise InvalidArgument(
            f"data.{name} has an entry for each edge, but the edges are not in the graph's order:"
            f" the edge {int(data.e_id[at])} is {ends[:, at].tolist()} in the graph, and"
            f" {listed[:, at].tolist()} in data. Sort or coalesce data before it is imported, and"
            " give each edge its position as its id"
        )


def add_local_attributes(data: Data, local: Data) -> None:
    """Adds the attributes that the user's own `Data`, `local`, has for the batch.

    The batch's tensors are moved to the devices that `local` uses.

    What the batch has of its own stays, such as the edges, the feature rows and the attributes of
    the edges. Only the fields in `REPLACEABLE` give way, as they do in PyG.
    """
    n_id, e_id = data.n_id, data.e_id if "e_id" in data else None
    for name, value in local.items():
        if name == "num_nodes":
            continue
        if name in ADDED and (local.is_node_attr(name) or local.is_edge_attr(name)):
            raise InvalidArgument(
                f"each batch has a field {name} of its own, which would hide data.{name}: give"
                " that attribute another name"
            )
        if name in data and name not in REPLACEABLE:
            if name in ("x", "edge_index", "edge_attr") and isinstance(value, torch.Tensor):
                data[name] = data[name].to(value.device)
        elif local.is_node_attr(name):
            data[name] = _select(name, value, n_id, local.__cat_dim__(name, value))
        elif not local.is_edge_attr(name):
            if name not in data:
                data[name] = value
        elif e_id is not None:
            data[name] = _select(name, value, e_id, local.__cat_dim__(name, value))
        else:
            raise InvalidArgument(
                f"data.{name} has an entry for each edge, but the graph has no edge ids: import it"
                f" with shoal.torch.import_data, or delete data.{name}"
            )


def _select(name: str, value: Any, index: torch.Tensor, dim: int) -> Any:
    try:
        if isinstance(value, np.ndarray):
            return torch.from_numpy(np.take(value, index.cpu().numpy(), axis=dim))
        if isinstance(value, torch.Tensor):
            return value.index_select(dim, index.to(value.device))
        if isinstance(value, list | tuple):
            return [value[at] for at in index.tolist()]
        return value[index]
    except IndexError:
        raise InvalidArgument(
            f"the batch reaches id {int(index.max())}, which data.{name} has no entry for: read a"
            " snapshot from before it was written, or pass the graph and labels= in place of data"
        ) from None
