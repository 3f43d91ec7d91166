"""PyG's `LinkNeighborLoader`."""

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
import torch
from numpy.typing import ArrayLike, NDArray
from torch_geometric.data import Data
from torch_geometric.sampler import NegativeSampling

from .. import _checks, _seeds
from .._checks import Ids
from .._links import Links, Negatives
from .._pairs import Paired
from .._schema import PLAIN_EDGES, EdgeType, is_edge_type
from .._seeds import Population
from ..errors import InvalidArgument
from ..graph import Graph, Snapshot
from ..loader import Loader
from ..reader import Fanouts
from ..results import Loaded
from . import _arguments, _batches
from ._base import BaseLoader
from ._gpu import Delivery
from ._stores import Local, edge_stores, node_stores, store
from ._tensors import labels_tensor

LABEL_FIELDS = ("edge_label_index", "edge_label_time")


class LinkNeighborLoader(BaseLoader):
    """Yields the subgraph around both ends of a batch of pairs, for link prediction.

    As in PyG, each `Data` has `edge_label_index` and `edge_label`. With triplets it has
    `src_index`, `dst_pos_index` and `dst_neg_index` instead. All of these are positions in `n_id`.

    Args:
        data, num_neighbors, graph, subgraph_type, transform, pin_memory, device,
        device_cache_bytes, balance, **kwargs:
            As for `NeighborLoader`.
        edge_label_index: `[2, pairs]`, the ids at the ends of each pair. With a `Data`, the default
            is its edges. With types, it is `(edge type, pairs)`.
        edge_label: One label for each pair. With binary negatives, labels that start at 0 are
            raised by one, since 0 then means a negative.
        edge_label_time: A time for each pair. Both ends are then sampled as of just before it, so
            that neither the labelled edge nor the rows that it changed can leak. (PyG's own loader
            includes that time.) A node that did not exist yet is never drawn as a negative.
        neg_sampling: PyG's `NegativeSampling`, or what it accepts. A negative may be a real edge.
        neg_sampling_ratio: Short for that many binary negatives for each pair.
        negatives: The ids that negatives are drawn from. By default, all nodes. With types, each
            end is drawn from its own type, and this is `(type, ids)` or a dict by type.
    """

    def __init__(
        self,
        data: Graph | Snapshot | Local,
        num_neighbors: Fanouts,
        edge_label_index: torch.Tensor | ArrayLike | tuple[Any, ...] | None = None,
        edge_label: torch.Tensor | ArrayLike | None = None,
        edge_label_time: torch.Tensor | ArrayLike | None = None,
        *,
        graph: Graph | Snapshot | None = None,
        neg_sampling: Any = None,
        neg_sampling_ratio: float | None = None,
        negatives: Any = None,
        subgraph_type: Any = "directional",
        transform: Callable[[Data], Any] | None = None,
        # This and `device` each save a blocking copy on the way to a GPU. The gain was not
        # measured, since neither has run on a GPU. They are off because they need one. Turn one on
        # if the GPU waits for its batches. See journal/gpu.md.
        pin_memory: bool = False,
        device: torch.device | str | int | None = None,
        device_cache_bytes: int | None = None,
        # This keeps slow hosts from holding up the others. The gain was measured only for seeds
        # that are nodes: from 54% of the free-running rate to 64% and 74%. It is off because the
        # loss must then be scaled. Turn it on if some hosts are slower. See journal/balance.md.
        balance: bool = False,
        **kwargs: Any,
    ) -> None:
        delivery = Delivery(pin_memory, device, device_cache_bytes)
        super().__init__(data, graph, subgraph_type, transform, delivery)
        if "labels" in kwargs:
            raise InvalidArgument("this loader has no argument labels: pass edge_label instead")
        if "input_time" in kwargs:
            raise InvalidArgument("this loader has no argument input_time: pass edge_label_time")
        options = self._options(
            kwargs | {"input_time": edge_label_time}, balance, "edge_label_time"
        )
        lenient = bool(options.get("skip_unknown"))
        self._key, edge_label_index = self._read_type(edge_label_index)
        src, self._dst, ends = self._read_pairs(edge_label_index, lenient)
        if neg_sampling_ratio:
            neg_sampling = {"mode": "binary", "amount": neg_sampling_ratio}
        by_type = self._read_negatives(neg_sampling, negatives, lenient)
        self._negatives = by_type.get(self._key[2])
        self._labels = self._read_labels(edge_label)
        links = Links(src, self._dst, self._key, by_type, ends)
        fanouts = _arguments.fanouts(num_neighbors, self.graph)
        self._wrap(Loader(self.graph, fanouts, links, **options), options)

    def _read_type(self, given: Any) -> tuple[EdgeType, Any]:
        """The edge type that `edge_label_index` names, and the rest of it."""
        schema = self.graph._schema
        if is_edge_type(given):
            given = (given, None)
        is_pair = isinstance(given, tuple | list) and len(given) == 2 and is_edge_type(given[0])
        # Two string ids look like an edge type too.
        if not is_pair or (not schema.is_typed and self.graph._names.exist):
            if schema.is_typed:
                raise InvalidArgument(
                    "edge_label_index must be (edge type, pairs), since this graph has types"
                )
            return PLAIN_EDGES, given
        if not schema.is_typed or self._local is None:
            return schema.relation(given[0]).key, given[1]
        # As in PyG, the pairs may be of a relation that has no edges.
        key = self._local._to_canonical(*given[0])
        if len(key) != 3:
            key = schema.relation(key).key
        return (schema.node_type(key[0]).name, key[1], schema.node_type(key[2]).name), given[1]

    def _read_pairs(self, given: Any, lenient: bool) -> tuple[Ids, Ids, Any]:
        """The ids of both ends, and the ends as they were given."""
        if given is None and self._local is not None:
            given = edge_stores(self._local).get(self._key, {}).get("edge_index")
        if given is None:
            raise InvalidArgument("edge_label_index is required: pass the pairs to learn from")
        pairs = _checks.array("edge_label_index", given)
        if pairs.ndim != 2 or len(pairs) != 2:
            raise InvalidArgument(f"edge_label_index must have shape [2, n], not {pairs.shape}")
        # A data frame with a column of strings and one of integers gives an array of objects.
        rows = pairs.tolist() if pairs.dtype == object else pairs
        ends = given if isinstance(given, list | tuple) else rows
        src, dst = (
            _seeds.read_ids(Population(self.graph, of), "edge_label_index", ids, lenient)
            for of, ids in zip(self._key[::2], ends, strict=True)
        )
        return src, dst, ends

    def _read_negatives(self, neg_sampling: Any, ids: Any, lenient: bool) -> dict[str, Negatives]:
        try:
            how = NegativeSampling.cast(neg_sampling)
        except (TypeError, ValueError) as error:
            raise InvalidArgument(f"neg_sampling is not valid: {error}") from None
        if how is None:
            return {}
        schema, (src, _, dst) = self.graph._schema, self._key
        if isinstance(ids, Mapping):
            given = {schema.node_type(name).name: own for name, own in ids.items()}
        else:
            given = {} if ids is None else {(of := schema.split("negatives", ids))[0].name: of[1]}
        types = dict.fromkeys([src, dst] if how.is_binary() else [dst])
        if unused := [name for name in given if name not in types]:
            raise InvalidArgument(
                f"negatives names {unused[0]!r}, but are drawn from {list(types)}"
            )
        by_type = {}
        for name in types:
            pool = self._read_pool(Population(self.graph, name), given.get(name), lenient)
            weights = [
                how.src_weight if name == src else None,
                how.dst_weight if name == dst else None,
            ]
            of_src, of_dst = (_cumulative(weight, len(pool)) for weight in weights)
            are_all = given.get(name) is None
            by_type[name] = Negatives(
                how.is_binary(), how.amount, pool, of_src, of_dst, are_all=are_all
            )
        return by_type

    def _read_pool(self, nodes: Population, given: Any, lenient: bool) -> Ids:
        if given is not None:
            ids = _seeds.read_ids(nodes, "negatives", given, lenient)
        elif self._local is not None:
            ids = np.arange(node_stores(self._local)[nodes.node_type].num_nodes)
        else:
            ids = _seeds.all_ids(nodes)
        if len(ids) == 0:
            raise InvalidArgument("negatives is empty: pass the ids to draw negatives from")
        return ids

    def _read_labels(self, given: Any) -> torch.Tensor | None:
        how = self._negatives
        if given is None:
            return None
        labels = labels_tensor("edge_label", given)
        if labels.shape[:1] != self._dst.shape:
            raise InvalidArgument(
                f"edge_label must have one entry for each of the {len(self._dst)} pairs, but has"
                f" shape {tuple(labels.shape)}"
            )
        if how and not how.is_binary:
            raise InvalidArgument("triplets have no labels: leave edge_label out")
        return labels + 1 if how and len(labels) and labels.min() == 0 else labels

    def _mark(self, data: Local, batch: Loaded) -> None:
        assert isinstance(batch, Paired)
        _mark(data, batch)

    def _complete(self, data: Local, batch: Loaded) -> None:
        assert isinstance(batch, Paired)
        ends, pairs = torch.from_numpy(batch.ends), batch.batch_size
        times = None if batch.seed_time is None else torch.from_numpy(batch.seed_time)
        src, own, dst = (store(data, it) for it in (self._key[0], self._key, self._key[2]))
        if self._negatives and not self._negatives.is_binary:
            src.src_index, dst.dst_pos_index, false = ends.tensor_split([pairs, 2 * pairs])
            dst.dst_neg_index = (
                false.view(int(self._negatives.amount), pairs).T.squeeze(-1).contiguous()
            )
            src.seed_time = dst.seed_time = None if times is None else times[:pairs]
            # Clear any that were copied from the user's `Data`, as `RandomLinkSplit` sets them.
            own.edge_label_index = own.edge_label_time = None
            return
        _batches.put(own, batch, LABEL_FIELDS)
        labels = None if self._labels is None else self._labels[own.input_id]
        if self._negatives:
            labels = torch.ones(pairs) if labels is None else labels
            zeros = labels.new_zeros(len(ends) // 2 - pairs, *labels.shape[1:])
            labels = torch.cat([labels, zeros])
        own.edge_label = labels


def to_data(batch: Paired) -> Local:
    """What `graph.sample_pairs` has returned, as the `Data` or `HeteroData` that a model takes.

    It is what `LinkNeighborLoader` yields for those pairs, and shares the batch's memory.
    """
    if not isinstance(batch, Paired):
        raise InvalidArgument(f"expected what sample_pairs returns, not a {type(batch).__name__}")
    is_induced = any(
        it.edge_index.size and not it.num_sampled_edges for it in batch._parts()[1].values()
    )
    data = _batches.to_data(batch, None, is_induced)
    _mark(data, batch)
    _batches.put(store(data, batch.edge_type), batch, LABEL_FIELDS)
    return data


def _mark(data: Local, batch: Paired) -> None:
    _batches.put(store(data, batch.edge_type), batch, ("input_id",))
    if batch.edge_type != PLAIN_EDGES:
        data.input_type = batch.edge_type


def _cumulative(weight: Any, count: int) -> NDArray[np.float64] | None:
    if weight is None:
        return None
    weights = _checks.array("a weight of neg_sampling", weight).astype(np.float64)
    if weights.shape != (count,) or not (weights.min() >= 0 and 0 < weights.sum() < np.inf):
        raise InvalidArgument(
            f"neg_sampling needs a weight of 0 or more for each of the {count} nodes that negatives"
            " are drawn from"
        )
    return np.cumsum(weights)
