"""A loader whose inputs are pairs of nodes, for `shoal.torch.LinkNeighborLoader`."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from . import _seeds
from ._checks import Ids
from .graph import Graph, Snapshot
from .loader import Loader, LoaderBatch, Request


class Negatives(NamedTuple):
    """How negative examples are drawn."""

    is_binary: bool
    """True draws both ends of a negative pair. False keeps the source, which makes triplets."""
    amount: float
    """Negatives for each positive pair."""
    ids: Ids
    """The nodes to draw from."""
    src_weights: NDArray[np.float64] | None
    """Cumulative weights for `ids`. None draws uniformly."""
    dst_weights: NDArray[np.float64] | None


@dataclass(frozen=True, eq=False, repr=False)
class LinkBatch(LoaderBatch):
    """A batch around `batch_size` pairs and their negatives."""

    ends: Ids
    """Places in `n_id`: all the sources and then all the destinations, the positives first."""


class LinkLoader(Loader):
    """The sources of the pairs stand in for `input_nodes`, so `locality` goes by the source."""

    def __init__(
        self,
        graph: Graph | Snapshot,
        fanouts: Sequence[int],
        src: Ids,
        dst: Ids,
        negatives: Negatives | None,
        **options: Any,
    ) -> None:
        super().__init__(graph, fanouts, src, **options)
        self._dst, self._negatives = dst.copy(), negatives

    def _request(self, positions: Ids, seed: int) -> Request:
        src, dst = [self._seeds[positions]], [self._dst[positions]]
        if how := self._negatives:
            random = np.random.RandomState(divmod(seed, 2**32))
            count = math.ceil(len(positions) * how.amount)
            if how.is_binary:
                src.append(_draw(random, how.ids, how.src_weights, count))
            dst.append(_draw(random, how.ids, how.dst_weights, count))
        return Request(positions, *_seeds.distinct(np.concatenate(src + dst)), seed)

    def _assemble(self, fields: dict[str, Any], request: Request, padding: int) -> LinkBatch:
        return LinkBatch(
            **fields,
            batch_size=len(request.positions),
            input_id=request.positions.copy(),
            y=None,
            padding=padding,
            ends=request.places,
        )


def _draw(
    random: np.random.RandomState, ids: Ids, weights: NDArray[np.float64] | None, count: int
) -> Ids:
    if weights is None:
        places = random.randint(len(ids), size=count, dtype=np.int64)
    else:
        places = np.searchsorted(weights, random.random_sample(count) * weights[-1], side="right")
    return np.take(ids, places)
