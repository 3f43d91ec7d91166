"""A loader whose inputs are pairs of nodes, for `shoal.torch.LinkNeighborLoader`."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from . import _seeds
from ._checks import Ids
from ._times import Times
from .errors import InvalidArgument
from .graph import Graph, Snapshot
from .loader import IDS_PER_OWNER_CALL, Loader, Request
from .results import LoaderBatch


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
    created: Times | None = None
    """If the pairs have times, when each of `ids` was created, in ascending order."""

    def select(self, places: Ids) -> "Negatives":
        """The same, with only the nodes at these places, in this order."""
        src, dst = (
            None if sums is None else np.cumsum(np.diff(sums, prepend=0)[places])
            for sums in (self.src_weights, self.dst_weights)
        )
        created = None if self.created is None else self.created[places]
        return self._replace(
            ids=self.ids[places], src_weights=src, dst_weights=dst, created=created
        )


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
        if self._times is not None:
            self._sampling["just_before"] = True
            if negatives is not None:
                self._negatives = self._by_creation(negatives)

    def _by_creation(self, how: Negatives) -> Negatives:
        """Puts the nodes in order of creation, so that those which existed at a time come first."""
        if self._skips_unknown:
            how = how.select(np.flatnonzero(_seeds.exist(self.graph, how.ids, None, self._timeout)))
        pages = np.array_split(how.ids, len(how.ids) // IDS_PER_OWNER_CALL + 1)
        created = np.concatenate([self.graph.created(ids, timeout=self._timeout) for ids in pages])
        return how._replace(created=created).select(np.argsort(created, kind="stable"))

    def _request(self, positions: Ids, seed: int) -> Request:
        src, dst = [self._seeds[positions]], [self._dst[positions]]
        times = None if self._times is None else self._times[positions]
        if how := self._negatives:
            random = np.random.RandomState(divmod(seed, 2**32))
            count = math.ceil(len(positions) * how.amount)
            # As in PyG, negative `i` has the time of pair `i % pairs`.
            among = np.full(count, len(how.ids))
            if times is not None and how.created is not None:
                among = np.searchsorted(how.created, np.resize(times, count), side="right")
            if how.is_binary:
                src.append(_draw(random, how.ids, how.src_weights, among))
            dst.append(_draw(random, how.ids, how.dst_weights, among))
        if times is not None:
            times = np.concatenate([np.resize(times, len(ends)) for ends in src + dst])
        return self._request_seeds(positions, np.concatenate(src + dst), times, seed)

    def _keep_known(self, request: Request) -> Ids:
        """Keeps the pairs whose ends both exist. A negative node that has gone is never drawn
        again.
        """
        if how := self._negatives:
            gone = request.seeds[~_seeds.exist(self.graph, request.seeds, None, self._timeout)]
            self._negatives = how.select(np.flatnonzero(~np.isin(how.ids, gone)))
        pairs = request.positions
        times = None if self._times is None else np.tile(self._times[pairs], 2)
        ends = np.concatenate([self._seeds[pairs], self._dst[pairs]])
        return pairs[
            _seeds.exist(self.graph, ends, times, self._timeout).reshape(2, -1).all(axis=0)
        ]

    def _assemble(self, fields: dict[str, Any], request: Request, padding: int) -> LinkBatch:
        return LinkBatch(
            **fields,
            batch_size=len(request.positions),
            input_id=request.positions.copy(),
            y=None,
            padding=padding,
            seed_time=request.times,
            skipped=request.skipped,
            ends=request.places,
        )


def _draw(
    random: np.random.RandomState, ids: Ids, weights: NDArray[np.float64] | None, among: Ids
) -> Ids:
    """Draws one node for each of `among`, from that many of the first `ids`."""
    if len(among) == 0:
        return np.empty(0, np.int64)
    if among.min() == 0 or (weights is not None and weights[among - 1].min() == 0):
        raise InvalidArgument(
            "none of the negatives existed at the time of a pair: pass older ones"
        )
    if weights is None:
        return np.take(ids, random.randint(among, dtype=np.int64))
    targets = random.random_sample(len(among)) * weights[among - 1]
    return np.take(ids, np.searchsorted(weights, targets, side="right"))
