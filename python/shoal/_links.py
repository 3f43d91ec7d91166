"""The inputs of a loader when they are pairs of nodes, for `shoal.torch.LinkNeighborLoader`."""

import math
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from . import _pairs, _seeds
from ._checks import Ids
from ._inputs import Nodes, Request
from ._listing import NEVER
from ._schema import EdgeType
from ._seeds import Population
from ._times import Times
from .errors import InvalidArgument, UnknownNode
from .graph import Graph, Snapshot

# How often a negative that is known to have gone is drawn again for one request.
REDRAWS = 16
# If a batch fails this often, most negatives have gone idle, and all of them are looked up again.
ATTEMPTS_BEFORE_LOOK_UP = 10


class Negatives(NamedTuple):
    """How negative examples are drawn from the nodes of one type."""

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
    are_all: bool = False
    """Whether `ids` stands for all nodes, so that one which has gone is no mistake."""
    gone: frozenset[int] = frozenset()
    """Those of `ids` that batches have found to have gone idle, or to have been erased."""

    def draw(
        self, random: "np.random.RandomState", seed: int, end: int, count: int, times: Times | None
    ) -> tuple[Ids, frozenset[int]]:
        """Draws the sources (`end` 0) or the destinations (1), and says which gone nodes it met.

        Only the nodes that have gone are drawn again. A whole new draw would meet others.
        """
        weights = (self.src_weights, self.dst_weights)[end]
        drawn = _draw(random, self, weights, count, times)
        if met := self.gone and self.gone.intersection(drawn.tolist()):
            random = np.random.RandomState([*divmod(seed, 2**32), end])
            for _ in range(REDRAWS):
                if not (places := [at for at, it in enumerate(drawn.tolist()) if it in self.gone]):
                    break
                drawn[places] = _draw(random, self, weights, count, times)[places]
        return drawn, met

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


class Links(NamedTuple):
    """What a loader is given in place of `input_nodes`."""

    src: Ids
    dst: Ids
    edge_type: EdgeType
    """Their relation, which need not be one of the graph's."""
    negatives: dict[str, Negatives]
    """For each type that any are drawn from."""
    given: Any
    """Both ends as the user gave them, which may be as strings."""


class Pairs(Nodes):
    """Inputs that are pairs of nodes.

    The base class takes the pairs' sources as its seeds, so `locality` groups pairs by their
    source.
    """

    def __init__(self, graph: Graph | Snapshot, links: Links, **options: Any) -> None:
        src, self._dst, self._key, self._negatives, given = links
        types = self._key[::2]
        self._dst_nodes = Population(graph, types[1])
        is_named = any(
            _seeds.are_strings(Population(graph, of), ids)
            for of, ids in zip(types, given, strict=True)
        )
        super().__init__(graph, (types[0], src), is_named=is_named, **options)
        self._awaited = _seeds.Awaited(self.nodes, given[0], self.seeds)
        self._awaited_dst = _seeds.Awaited(self._dst_nodes, given[1], self._dst)
        self.is_just_before = self.times is not None
        if self.times is not None or self.skips_unknown:
            self._negatives = {of: self._look_up(of, how) for of, how in self._negatives.items()}

    def fingerprints(self) -> Ids:
        return super().fingerprints() * 0x2545F4914F6CDD1D + self._awaited_dst.lasting_ids()

    def _look_up(self, node_type: str, how: Negatives) -> Negatives:
        """Asks the graph about the negatives, and leaves out those that it lacks.

        Those that have been erased from a snapshot stay, so that the others are drawn as before.

        If the pairs have times, the result is in order of creation, so that the nodes which existed
        at a time come first. Those that are older than every pair keep their order, since a graph
        forgets when the nodes from before its window were created.
        """
        nodes = Population(self.graph, node_type)
        if self.times is None:
            created = np.where(_seeds.exist(nodes, how.ids, None, self._timeout), 0, NEVER)
        else:
            created = _seeds.created(nodes, how.ids, self._timeout)
        if isinstance(self.graph, Snapshot) and (created == NEVER).any():
            erased = nodes.remains()
            created = erased.fill(created, how.ids, erased.created)
        kept = created != NEVER
        if self.times is None:
            return how.select(np.flatnonzero(kept))
        if not (kept.all() or self.skips_unknown or how.are_all):
            try:
                self.graph.created((node_type, how.ids[~kept][:1]), timeout=self._timeout)
            except UnknownNode as error:
                self.explain(error)
                raise
        if len(self.times):
            created = np.maximum(created, self.times.min())
        order = np.argsort(created, kind="stable")
        return how._replace(created=created).select(order[kept[order]])

    def request(self, positions: Ids, seed: int) -> Request:
        src, dst = [self.seeds[positions]], [self._dst[positions]]
        times = None if self.times is None else self.times[positions]
        types = self.nodes.node_type, self._dst_nodes.node_type
        gone: set[tuple[str, int]] = set()
        if how := self._negatives.get(types[1]):
            random = np.random.RandomState(divmod(seed, 2**32))
            count = math.ceil(len(positions) * how.amount)
            for end in (0, 1) if how.is_binary else (1,):
                drawn, met = self._negatives[types[end]].draw(random, seed, end, count, times)
                (src, dst)[end].append(drawn)
                gone.update((types[end], it) for it in met)
        seeds, times = _pairs.ends_by_type(self._key, src, dst, times)
        request = self._request_seeds(positions, seeds, times, seed)
        return replace(request, erased=len(gone)) if isinstance(self.graph, Snapshot) else request

    def to_retry(self, request: Request, attempt: int) -> Ids | None:
        """Also forgets the request's negatives that have gone idle or been erased."""
        is_live = isinstance(self.graph, Graph)
        optional = [
            of
            for of, how in self._negatives.items()
            if self.outlives_erasures and (self.skips_unknown or how.are_all or not is_live)
        ]
        if not (optional or self.skips_unknown):
            return None
        known = self.keep_known(request)
        if len(known) < len(request.positions):
            return known if self.skips_unknown else None
        for of in optional:
            how = self._negatives[of]
            if not is_live:
                # A negative that the snapshot never had is still an error.
                erased = Population(self.graph, of).remains().ids
                how = how._replace(gone=frozenset(erased.tolist()))
            elif attempt % ATTEMPTS_BEFORE_LOOK_UP:
                how = how._replace(gone=how.gone.union(self._unknown(request, of).tolist()))
            else:
                how = self._look_up(of, how._replace(gone=frozenset()))
            self._negatives[of] = how
        return known if is_live or optional else None

    def _unknown(self, request: Request, node_type: str) -> Ids:
        """The request's seeds of one type that do not exist."""
        ids, times = request.seeds[node_type], request.times
        if times is not None:
            first = 0 if node_type == self.nodes.node_type else len(times) - len(ids)
            times = times[first : first + len(ids)]
        return ids[~_seeds.exist(Population(self.graph, node_type), ids, times, self._timeout)]

    def keep_known(self, request: Request) -> Ids:
        """Keeps the pairs whose ends both exist."""
        pairs = request.positions
        self._awaited.look_up(pairs, self._timeout)
        self._awaited_dst.look_up(pairs, self._timeout)
        times = None if self.times is None else self.times[pairs]
        has_src = _seeds.exist(self.nodes, self.seeds[pairs], times, self._timeout)
        return pairs[
            has_src & _seeds.exist(self._dst_nodes, self._dst[pairs], times, self._timeout)
        ]

    def assemble(self, fields: dict[str, Any], request: Request) -> _pairs.Paired:
        fields, input_id = fields | {"skipped": request.skipped}, request.positions.copy()
        return _pairs.assemble(fields, self._key, input_id, request.places, request.times)


def _draw(
    random: "np.random.RandomState",
    how: Negatives,
    weights: NDArray[np.float64] | None,
    count: int,
    times: Times | None,
) -> Ids:
    """Draws `count` nodes. As in PyG, negative `i` has the time of pair `i % pairs`."""
    ids = how.ids
    among: Ids = np.full(count, len(ids))
    if times is not None and how.created is not None:
        among = np.searchsorted(how.created, np.resize(times, count), side="right")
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
