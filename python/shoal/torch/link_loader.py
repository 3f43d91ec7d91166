"""PyG's `LinkNeighborLoader`."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import ArrayLike, NDArray
from torch_geometric.data import Data
from torch_geometric.sampler import NegativeSampling

from .. import _checks, _seeds
from .._checks import Ids
from .._links import LinkBatch, Links, Negatives
from ..errors import InvalidArgument
from ..graph import Graph, Snapshot
from ..loader import Loader
from ..results import LoaderBatch
from . import _arguments
from ._base import BaseLoader
from ._tensors import labels_tensor


class LinkNeighborLoader(BaseLoader):
    """Yields the subgraph around both ends of a batch of pairs, for link prediction.

    As in PyG, each `Data` has `edge_label_index` and `edge_label`. With triplets it has
    `src_index`, `dst_pos_index` and `dst_neg_index` instead. All of these are positions in `n_id`.

    Args:
        data, num_neighbors, graph, subgraph_type, transform, pin_memory, device, balance, **kwargs:
            As for `NeighborLoader`.
        edge_label_index: `[2, pairs]`, the ids at the ends of each pair. With a `Data`, the default
            is its edges.
        edge_label: One label for each pair. With binary negatives, labels that start at 0 are
            raised by one, since 0 then means a negative.
        edge_label_time: A time for each pair. Both ends are then sampled as of just before it, so
            that neither the labelled edge nor the rows that it changed can leak. (PyG's own loader
            includes that time.) A node that did not exist yet is never drawn as a negative.
        neg_sampling: PyG's `NegativeSampling`, or what it accepts. A negative may be a real edge.
        neg_sampling_ratio: Short for that many binary negatives for each pair.
        negatives: The ids that negatives are drawn from. By default, all nodes.
    """

    def __init__(
        self,
        data: Graph | Snapshot | Data,
        num_neighbors: Sequence[int],
        edge_label_index: torch.Tensor | ArrayLike | None = None,
        edge_label: torch.Tensor | ArrayLike | None = None,
        edge_label_time: torch.Tensor | ArrayLike | None = None,
        *,
        graph: Graph | Snapshot | None = None,
        neg_sampling: Any = None,
        neg_sampling_ratio: float | None = None,
        negatives: torch.Tensor | ArrayLike | None = None,
        subgraph_type: Any = "directional",
        transform: Callable[[Data], Any] | None = None,
        # This and `device` each save a blocking copy on the way to a GPU. The gain was not
        # measured, since neither has run on a GPU. They are off because they need one. Turn one on
        # if the GPU waits for its batches. See journal/gpu.md.
        pin_memory: bool = False,
        device: torch.device | str | int | None = None,
        # This keeps slow hosts from holding up the others. The gain was measured only for seeds
        # that are nodes: from 54% of the free-running rate to 64% and 74%. It is off because the
        # loss must then be scaled. Turn it on if some hosts are slower. See journal/balance.md.
        balance: bool = False,
        **kwargs: Any,
    ) -> None:
        super().__init__(data, graph, subgraph_type, transform, pin_memory, device)
        if "labels" in kwargs:
            raise InvalidArgument("this loader has no argument labels: pass edge_label instead")
        if "input_time" in kwargs:
            raise InvalidArgument("this loader has no argument input_time: pass edge_label_time")
        options = self._options(kwargs | {"input_time": edge_label_time}, balance)
        lenient = bool(options.get("skip_unknown"))
        src, self._dst, ends = self._read_pairs(edge_label_index, lenient)
        if neg_sampling_ratio:
            neg_sampling = {"mode": "binary", "amount": neg_sampling_ratio}
        self._negatives = self._read_negatives(neg_sampling, negatives, lenient)
        self._labels = self._read_labels(edge_label)
        links = Links(src, self._dst, self._negatives, ends)
        self._wrap(Loader(self.graph, num_neighbors, links, **options), options)

    def _read_pairs(self, given: Any, lenient: bool) -> tuple[Ids, Ids, Any]:
        """The ids of both ends, and the ends as they were given."""
        _arguments.refuse_types("edge_label_index", given, self.graph)
        if given is None and self._local is not None:
            given = self._local.edge_index
        if given is None:
            raise InvalidArgument("edge_label_index is required: pass the pairs to learn from")
        pairs = _checks.array("edge_label_index", given)
        if pairs.ndim != 2 or len(pairs) != 2:
            raise InvalidArgument(f"edge_label_index must have shape [2, n], not {pairs.shape}")
        ends = given if isinstance(given, list | tuple) else pairs
        src, dst = (_seeds.read_ids(self.graph, "edge_label_index", it, lenient) for it in ends)
        return src, dst, ends

    def _read_negatives(self, neg_sampling: Any, ids: Any, lenient: bool) -> Negatives | None:
        try:
            how = NegativeSampling.cast(neg_sampling)
        except (TypeError, ValueError) as error:
            raise InvalidArgument(f"neg_sampling is not valid: {error}") from None
        if how is None:
            return None
        if ids is not None:
            ids = _seeds.read_ids(self.graph, "negatives", ids, lenient)
        elif self._local is not None:
            ids = np.arange(self._local.num_nodes)
        else:
            ids = _seeds.all_ids(self.graph)
        if len(ids) == 0:
            raise InvalidArgument("negatives is empty: pass the ids to draw negatives from")
        src, dst = (_cumulative(weight, len(ids)) for weight in (how.src_weight, how.dst_weight))
        return Negatives(how.is_binary(), how.amount, ids, src, dst)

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

    def _complete(self, data: Data, batch: LoaderBatch) -> None:
        assert isinstance(batch, LinkBatch)
        ends, pairs = torch.from_numpy(batch.ends), data.pop("batch_size")
        times = data.pop("seed_time", None)
        if "batch" in data and pairs:
            data.batch %= pairs
        if self._negatives and not self._negatives.is_binary:
            data.src_index, data.dst_pos_index, false = ends.tensor_split([pairs, 2 * pairs])
            data.dst_neg_index = false.view(int(self._negatives.amount), pairs).T.squeeze(-1)
            data.seed_time = None if times is None else times[:pairs]
            # Clear any that were copied from the user's `Data`, as `RandomLinkSplit` sets them.
            data.edge_label_index = data.edge_label_time = None
            return
        data.edge_label_index = ends.view(2, len(ends) // 2)
        data.edge_label_time = None if times is None else times[: len(ends) // 2]
        labels = None if self._labels is None else self._labels[data.input_id]
        if self._negatives:
            labels = torch.ones(pairs) if labels is None else labels
            zeros = labels.new_zeros(len(ends) // 2 - pairs, *labels.shape[1:])
            labels = torch.cat([labels, zeros])
        data.edge_label = labels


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
