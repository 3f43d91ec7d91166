"""The inputs of a loader when they are pairs of nodes, for `shoal.torch.LinkNeighborLoader`."""

import math
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from . import _seeds
from ._checks import Ids
from ._inputs import Nodes, Request
from ._times import Times
from .errors import InvalidArgument, UnknownNode
from .graph import Graph, Snapshot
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
        """A copy that has only the nodes at these places in `ids`, in this order."""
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


class Links(NamedTuple):
    """What a loader is given in place of `input_nodes`."""

    src: Ids
    dst: Ids
    negatives: Negatives | None
    given: Any
    """Both ends as the user gave them, which may be as strings."""


class Pairs(Nodes):
    """Inputs that are pairs of nodes.

    The base class takes the pairs' sources as its seeds, so `locality` groups pairs by their
    source.
    """

    def __init__(self, graph: Graph | Snapshot, links: Links, **options: Any) -> None:
        src, self._dst, negatives, given = links
        super().__init__(graph, src, is_named=_seeds.are_strings(graph, given[0]), **options)
        self._awaited = _seeds.Awaited(graph, given[0], self.seeds)
        self._awaited_dst = _seeds.Awaited(graph, given[1], self._dst)
        self._negatives = negatives
        self.is_just_before = self.times is not None
        if negatives is not None and (self.times is not None or self.skips_unknown):
            self._negatives = self._look_up(negatives, np.arange(len(negatives.ids)))

    def fingerprints(self) -> Ids:
        return super().fingerprints() * 0x2545F4914F6CDD1D + self._awaited_dst.lasting_ids()

    def _look_up(self, how: Negatives, places: Ids) -> Negatives:
        """Asks the graph about the negatives at these places, and leaves out those that it lacks.

        If the pairs have times, the result is in order of creation, so that the nodes which existed
        at a time come first.
        """
        ids, kept = how.ids[places], np.ones(len(how.ids), np.bool_)
        if self.times is None:
            kept[places] = _seeds.exist(self.graph, ids, None, self._timeout)
            return how.select(np.flatnonzero(kept))
        created = np.empty(len(how.ids), np.int64) if how.created is None else how.created.copy()
        created[places] = _seeds.created(self.graph, ids, self._timeout)
        kept = created != _seeds.NEVER
        if not (kept.all() or self.skips_unknown):
            try:
                self.graph.created(how.ids[~kept][:1], timeout=self._timeout)
            except UnknownNode as error:
                self.explain(error)
                raise
        order = np.argsort(created, kind="stable")
        return how._replace(created=created).select(order[kept[order]])

    def request(self, positions: Ids, seed: int) -> Request:
        src, dst = [self.seeds[positions]], [self._dst[positions]]
        times = None if self.times is None else self.times[positions]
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

    def keep_known(self, request: Request) -> Ids:
        """Keeps the pairs whose ends both exist.

        On the live graph, a negative may have been dropped as idle since it was looked up, and may
        even have been created anew. So the request's negatives are looked up again. A snapshot's
        negatives were all looked up at the start, and never change.
        """
        if (how := self._negatives) and isinstance(self.graph, Graph):
            self._negatives = self._look_up(how, np.flatnonzero(np.isin(how.ids, request.seeds)))
        pairs = request.positions
        self._awaited.look_up(pairs, self._timeout)
        self._awaited_dst.look_up(pairs, self._timeout)
        times = None if self.times is None else np.tile(self.times[pairs], 2)
        ends = np.concatenate([self.seeds[pairs], self._dst[pairs]])
        return pairs[
            _seeds.exist(self.graph, ends, times, self._timeout).reshape(2, -1).all(axis=0)
        ]

    def assemble(self, fields: dict[str, Any], request: Request) -> LinkBatch:
        return LinkBatch(
            **fields,
            batch_size=len(request.positions),
            input_id=request.positions.copy(),
            y=None,
            seed_time=request.times,
            skipped=request.skipped,
            ends=request.places,
        )


def _draw(
    random: "np.random.RandomState", ids: Ids, weights: NDArray[np.float64] | None, among: Ids
) -> Ids:
    """For each number `n` in `among`, draws one node from `ids[:n]`."""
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
