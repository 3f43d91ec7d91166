"""Makes a PyG `Data` or `HeteroData` of a batch."""

import copy
from typing import Any

import numpy as np
import torch
from torch_geometric.data import Data, HeteroData
from torch_geometric.utils import coalesce

from .._scattered import Scattered
from .._schema import PLAIN_EDGES, EdgeType, Schema
from .._seeds import EDGE_FIELDS
from ..errors import InvalidArgument, warn
from ..results import Loaded
from ._stores import Local, edge_stores, node_stores, store, title
from ._tensors import rows_tensor

# The fields of a batch that an attribute of the user's own `Data` takes the place of.
REPLACEABLE = ("n_id", "e_id", "time")
# The fields that PyG's batches lack, so that a script may well use their names for something else.
ADDED = ("epoch", "history", "seed", "lag", "stats", "padding", "loss_scale", "skipped", "erased")
NODE_FIELDS = ("n_id", "batch", "num_sampled_nodes")
# A group of features cannot be handed over under any of these names.
TAKEN = {*ADDED, *NODE_FIELDS, *EDGE_FIELDS, "edge_index", "num_sampled_edges", "num_nodes"}
TAKEN |= {"input_id", "batch_size", "seed_time", "src_index", "dst_pos_index", "dst_neg_index"}
TAKEN |= {"edge_label", "edge_label_index", "edge_label_time"}


def to_data(batch: Loaded, local: Local | None, is_induced: bool) -> Local:
    """The fields of the batch, with tensors that share its memory.

    As in PyG, the result has the class of the user's own `Data`, and its private attributes.
    """
    nodes, edges = batch._parts()
    # A running scorer's model knows nothing of the empty types that have been added since.
    if unasked := vars(batch).get("_unasked"):
        nodes = {name: it for name, it in nodes.items() if name not in unasked}
        edges = {key: it for key, it in edges.items() if key not in unasked}
    data = (Data if "" in nodes else HeteroData)() if local is None else copy.copy(local)
    for own in data.stores:
        for name in list(own.keys()):
            del own[name]
    # The attributes of a `HeteroData` and its types of node share their names.
    for name in ADDED:
        if name not in nodes:
            setattr(data, name, getattr(batch, name))
    for node_type, part in nodes.items():
        own = store(data, node_type)
        put(own, part, NODE_FIELDS)
        for name, rows in part.features.items():
            if name in TAKEN:
                raise InvalidArgument(
                    f"each batch has a field {name}, so no group can be called so"
                )
            own[name] = rows_tensor(rows) if isinstance(rows, np.ndarray) else _stand_in(rows)
        if local is None or not node_type or "num_nodes" in node_stores(local).get(node_type, ()):
            own.num_nodes = len(part.n_id)
    for key, listed in edges.items():
        put(store(data, key), listed, ("edge_index", *EDGE_FIELDS, "num_sampled_edges"))
    if is_induced:
        _forget_hops(data)
    return data


def _stand_in(scattered: Scattered) -> torch.Tensor:
    """Has the shape of a matrix that is assembled when the batch is delivered, and no memory."""
    count = len(scattered.sources if scattered.order is None else scattered.order)
    return torch.empty(count, scattered.rows.shape[1], device="meta")


def put(target: Any, source: Any, names: tuple[str, ...]) -> None:
    """Gives `target` these fields of `source`, with tensors in place of arrays."""
    for name in names:
        value = getattr(source, name)
        target[name] = torch.from_numpy(value) if isinstance(value, np.ndarray) else value


def _forget_hops(data: Local) -> None:
    """For edges that are not in the order of the hops."""
    for own in data.stores:
        own.num_sampled_nodes = own.num_sampled_edges = None


def make_bidirectional(data: Local) -> list[EdgeType]:
    """Adds the reverse of every edge and merges repeated edges, as PyG does.

    With types, an edge's reverse belongs to another relation, whose edges have other attributes.
    So, as in PyG, the edges lose theirs. Returns the relations that have.
    """
    _forget_hops(data)
    if isinstance(data, Data):
        both = torch.cat([data.edge_index, data.edge_index.flip(0)], dim=1)
        origins = torch.arange(data.num_edges, device=both.device).repeat(2)
        data.edge_index, origins = coalesce(both, origins, data.num_nodes, "min", sort_by_row=False)
        for name in EDGE_FIELDS:
            if name in data:
                data[name] = data[name][origins]
        return []
    drawn = {key: own.edge_index for key, own in data.edge_items() if "edge_index" in own}
    reverses = {key: _reverse_of(key, list(drawn)) for key in drawn}
    for key, reverse in reverses.items():
        if reverse is None:
            warn(UserWarning(f"{key} stays as it was drawn, since no one edge type is its reverse"))
            continue
        size = max(len(data[end].n_id) for end in key[::2])
        both = torch.cat([drawn[key], drawn[reverse].flip(0)], dim=1)
        data[key].edge_index = coalesce(both, num_nodes=size, sort_by_row=False)
        for name in EDGE_FIELDS:
            data[key][name] = None
    return [key for key, reverse in reverses.items() if reverse is not None]


def _reverse_of(key: EdgeType, keys: list[EdgeType]) -> EdgeType | None:
    src, name, dst = key
    back = [it for it in keys if it[::2] == (dst, src)]
    named = [it for it in back if f"rev_{name}" == it[1] or f"rev_{it[1]}" == name]
    choices = named or ([key] if src == dst else back)
    return choices[0] if len(choices) == 1 else None


def leave_out_weights(data: Local, local: Local, schema: Schema) -> None:
    """Takes the column off `edge_attr` that `import_data` made of another attribute of `local`."""
    for key, theirs in edge_stores(local).items():
        relation = schema.relations.get(key)
        if relation is None or relation.weight in (None, "edge_attr"):
            continue
        if relation.weight in theirs and relation.columns[:-1] in ([], ["edge_attr"]):
            ours = store(data, key)
            if relation.dim > 1:
                ours.edge_attr = ours.edge_attr[:, :-1].contiguous()
            else:
                del ours["edge_attr"]


def check_edge_ids(data: Local, local: Local, is_directed: bool) -> None:
    """Raises if the batch would get attributes of edges from the wrong places in `local`.

    They are found by `e_id`, which must therefore be each edge's position in `local.edge_index`.
    """
    for key, theirs in edge_stores(local).items():
        ours, where = store(data, key), title(key)
        taken = [name for name in theirs.keys() if name not in ours or name in REPLACEABLE]  # noqa: SIM118
        name = next(filter(theirs.is_edge_attr, taken), None)
        if name is None or "e_id" not in ours:
            continue
        if "edge_index" not in theirs:
            raise InvalidArgument(
                f"{where}.{name} has an entry for each edge, but without {where}.edge_index nothing"
                " shows that they are still in the graph's order: keep edge_index, or delete"
                f" {where}.{name}"
            )
        ids = [store(data, end).n_id for end in key[::2]]
        ends = torch.stack([ids[0][ours.edge_index[0]], ids[1][ours.edge_index[1]]])
        listed = _select(f"{where}.{name}", theirs.edge_index, ours.e_id, dim=1).cpu()
        agrees = (listed == ends).all(0)
        if not is_directed and key == PLAIN_EDGES:
            agrees |= (listed.flip(0) == ends).all(0)
        if not agrees.all():
            at = int(agrees.int().argmin())
            raise InvalidArgument(
                f"{where}.{name} has an entry for each edge, but the edges are not in the graph's"
                f" order: the edge {int(ours.e_id[at])} is {ends[:, at].tolist()} in the graph, and"
                f" {listed[:, at].tolist()} in data. Sort or coalesce data before it is imported,"
                " and give each edge its position as its id"
            )


def add_local_attributes(data: Local, local: Local, merged: list[EdgeType]) -> None:
    """Adds the attributes that the user's own `Data`, `local`, has for the batch.

    The batch's tensors are moved to the devices that `local` uses. The edges of the `merged`
    relations get no attributes.

    What the batch has of its own stays, such as the edges, the feature rows and the attributes of
    the edges. Only the fields in `REPLACEABLE` give way, as they do in PyG.
    """
    if isinstance(local, Data):
        return _add(data._store, local._store, local, "data", False)
    if any("time" in it for it in local.node_stores):
        # A script that dates its nodes expects only its own keys in `time_dict`.
        for key, ours in data.edge_items():
            if "time" not in edge_stores(local).get(key, ()):
                del ours["time"]
    for key, theirs in (node_stores(local) | edge_stores(local)).items():
        _add(data[key], theirs, local, title(key), key in merged)
    for name, value in local._global_store.items():
        data._global_store.setdefault(name, value)


def _add(ours: Any, theirs: Any, local: Local, where: str, is_merged: bool) -> None:
    n_id, e_id = ours.get("n_id"), ours.get("e_id")
    for name, value in theirs.items():
        if name == "num_nodes":
            continue
        is_of_nodes, is_of_edges = theirs.is_node_attr(name), theirs.is_edge_attr(name)
        if name in ADDED and isinstance(local, Data) and (is_of_nodes or is_of_edges):
            raise InvalidArgument(
                f"each batch has a field {name} of its own, which would hide data.{name}: give"
                " that attribute another name"
            )
        if name in ours and name not in REPLACEABLE:
            if name in ("x", "edge_index", "edge_attr") and isinstance(value, torch.Tensor):
                ours[name] = ours[name] if ours[name].is_meta else ours[name].to(value.device)
        elif not (is_of_nodes or is_of_edges):
            ours.setdefault(name, value)
        elif (index := n_id if is_of_nodes else e_id) is not None:
            dim = local.__cat_dim__(name, value, theirs)
            ours[name] = _select(f"{where}.{name}", value, index, dim)
        elif "edge_index" not in ours:
            ours[name] = (
                value  # These are pairs to predict, of a type that the graph does not have.
            )
        elif not is_merged:
            raise InvalidArgument(
                f"{where}.{name} has an entry for each edge, but the graph has no edge ids: import"
                f" it with shoal.torch.import_data, or delete {where}.{name}"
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
            f"the batch reaches id {int(index.max())}, which {name} has no entry for: read a"
            " snapshot from before it was written, or pass the graph and labels= in place of data"
        ) from None
