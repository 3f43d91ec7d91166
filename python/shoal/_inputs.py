"""A loader's inputs: how some of them become a request, and how the answer becomes a batch.

In this module each input is a node. In `_links` each is a pair of nodes.
"""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _checks, _native, _pairs, _seeds
from ._checks import Ids
from ._listing import NEVER, Extent, Roll
from ._times import Times
from .errors import InvalidArgument, UnknownNode
from .graph import Graph, Snapshot
from .results import Loaded, LoaderBatch, TypedLoaderBatch, batch_of

# How many inputs are looked up at a time, in the search for one that exists.
PADDING_SEARCH = 4096


@dataclass(frozen=True)
class Request:
    """What one batch asks of the cluster."""

    positions: Ids
    """The inputs that the batch is about."""
    seeds: dict[str, Ids]
    """The nodes to sample from, by type. Repeats are left out, unless each has its own subgraph."""
    places: Ids
    """For each seed that the inputs called for, its place among the `seeds` of its type."""
    times: Times | None
    """The time of each of `seeds`, one type after another."""
    seed: int
    skipped: int = 0
    erased: int = 0
    """How many of a snapshot's nodes it would have had, if they had not been erased."""


class Nodes:
    """Seed nodes, with their times and labels if they have any."""

    is_just_before = False
    """Whether a seed is read as of just before its time."""

    def __init__(
        self,
        graph: Graph | Snapshot,
        input_nodes: Any,
        *,
        input_time: Any,
        labels: ArrayLike | None,
        disjoint: bool,
        skip_unknown: bool,
        allow_erased: bool,
        timeout: float | None,
        is_named: bool | None = None,
    ) -> None:
        self.graph, self.skips_unknown = graph, skip_unknown
        # Whether a batch goes on without an erased node that the script has not named as a seed.
        self.outlives_erasures = allow_erased or isinstance(graph, Graph)
        self._is_disjoint, self._timeout = disjoint, timeout
        self.nodes, input_nodes = _seeds.read_type(graph, input_nodes)
        self._mask_length: int | None = None
        self.are_all = input_nodes is None  # Whether the script has left the seeds to the loader.
        self.extent = Extent([])  # If so, what finds them again.
        if input_nodes is None:
            self.extent = (roll := self.nodes.roll()).whole()
            self.seeds = roll.ids(self.extent)
        else:
            given = _seeds.read_input_nodes(self.nodes, input_nodes, skip_unknown)
            self.seeds, self._mask_length = given
        self._awaited = _seeds.Awaited(self.nodes, input_nodes, self.seeds)
        if is_named is None:
            is_named = input_nodes is None or _seeds.are_strings(self.nodes, input_nodes)
        self._is_named = is_named
        # Whether the seeds are whichever nodes the live graph had when they were listed.
        self.are_listed = input_nodes is None and isinstance(graph, Graph)
        self.times = None if input_time is None else self._read_times(input_time)
        self._labels = None if labels is None else _checks.array("labels", labels).copy()
        if self._labels is not None:
            self.check_labels(self._labels.shape)
        # Seeds cannot be listed anew if the script has given something for each by its position.
        self.may_list_again = self.are_listed and labels is None and self.has_one_time()
        self.has_peers = False  # Whether other ranks take a step whenever this one does.
        self._stand_in = 0  # Where the last search for padding ended.

    def __len__(self) -> int:
        return len(self.seeds)

    def fingerprints(self) -> Ids:
        """A number for each input's nodes, by which ranks tell whether they have the same ones."""
        if not self.nodes.node_type:
            return self.lasting_seeds()
        return self.lasting_seeds() ^ _native.likely_ids([self.nodes.node_type])[0]

    def dated_fingerprints(self) -> Ids:
        """The same with each input's time, unless all have one, such as the graph's clock."""
        if self.times is None or self.has_one_time():
            return self.fingerprints()
        return self.fingerprints() * 0x369DEA0F31A53F85 + self.times

    def lasting_seeds(self) -> Ids:
        """The seeds, with the ids that unknown strings are going to get."""
        return self.seeds if self.are_listed else self._awaited.lasting_ids()

    def has_one_time(self) -> bool:
        """Whether all inputs have the same time, or none has any."""
        return self.times is None or bool((self.times == self.times[:1]).all())

    def list_again(self, roll: Roll, extent: Extent) -> None:
        """Makes the seeds another list of all nodes. They must have no labels, and one time."""
        self.seeds, self.extent = roll.ids(extent), extent
        self.times = None if self.times is None else np.resize(self.times[:1], len(self.seeds))

    def communities(self, graph: Graph | Snapshot) -> tuple[NDArray[np.uint32], bool]:
        """The community of each seed in `graph`, and whether every rank will find the same.

        An erased seed keeps the one that it had.
        """
        self._awaited.look_up(np.arange(len(self)), self._timeout, surely=True)
        nodes = self.nodes._replace(graph=graph)
        found = _seeds.communities(nodes, self.seeds, self._timeout)
        if not (unknown := found == NEVER).any():
            return found.astype(np.uint32), True
        if isinstance(graph, Snapshot) or self.are_all or self.skips_unknown:
            ids, erased = self.lasting_seeds(), nodes.remains()
            found = erased.fill(found, ids, erased.communities)
            unknown = found == NEVER
        if unknown.any() and not (self.skips_unknown or self.are_all):
            try:
                ids = self.seeds[unknown][: _seeds.IDS_PER_CALL]
                graph.community((nodes.node_type, ids), timeout=self._timeout)
            except UnknownNode as error:
                self.explain(error)
                raise
            return self.communities(graph)
        return np.where(unknown, 0, found).astype(np.uint32), self.are_all and not unknown.any()

    def explain(self, error: UnknownNode) -> None:
        """Makes an error name nodes by their strings, unless the inputs were given as integers."""
        if self._is_named:
            self.graph._names.explain(error, self.graph._names.deadline(self._timeout))

    def expected(self, positions: Ids) -> dict[str, Ids]:
        """Seeds that the requests for these inputs will have."""
        return {self.nodes.node_type: self.seeds[positions]}

    def request(self, positions: Ids, seed: int) -> Request:
        """The request for the inputs at these positions."""
        times = None if self.times is None else self.times[positions]
        return self._request_seeds(
            positions, {self.nodes.node_type: self.seeds[positions]}, times, seed
        )

    def to_retry(self, request: Request, attempt: int) -> Ids | None:
        """The inputs to ask for again after a request has met an unknown node, or None to fail."""
        if self.skips_unknown:
            return self.keep_known(request)
        if not (self.are_all and self.outlives_erasures):
            return None
        # A node that is newer than its seed's time is still an error.
        exists = _seeds.exist(self.nodes, self.seeds[request.positions], None, self._timeout)
        return None if exists.all() else request.positions[exists]

    def padding(self) -> Ids:
        """One input for a step that has lost all of its own, if other ranks take that step too.

        An empty batch would give a loss of NaN, and their gradients would carry that to all.
        """
        count = len(self) if self.has_peers and self.are_all else 0
        for first in range(self._stand_in, self._stand_in + count, PADDING_SEARCH):
            positions = np.arange(first, first + min(count, PADDING_SEARCH)) % count
            if len(known := self.keep_known(self.request(positions, 0))):
                self._stand_in = int(known[0])
                return known[:1]
        return np.empty(0, np.int64)

    def keep_known(self, request: Request) -> Ids:
        """The inputs of a request whose nodes exist."""
        self._awaited.look_up(request.positions, self._timeout)
        request = self.request(request.positions, request.seed)
        seeds = request.seeds[self.nodes.node_type]
        exists = _seeds.exist(self.nodes, seeds, request.times, self._timeout)
        return request.positions[exists[request.places]]

    def assemble(self, fields: dict[str, Any], request: Request) -> Loaded:
        """Builds the batch from the sampled `fields` and the request's inputs."""
        positions = request.positions
        input_id = positions.copy() if self._mask_length is None else self.seeds[positions]
        fields = _seeds.repeat_seeds(fields, self.nodes.node_type, request.places) | {
            "batch_size": len(positions),
            "input_id": input_id,
            "y": None if self._labels is None else self._labels[input_id],
            "seed_time": request.times,
            "skipped": request.skipped,
        }
        batch: Loaded = batch_of(fields, (LoaderBatch, TypedLoaderBatch))
        return batch

    def check_labels(self, shape: Sequence[int]) -> None:
        if self._mask_length is None:
            entries, advice = len(self), "from labels for all nodes, pass labels[input_nodes]"
        else:
            entries, advice = self._mask_length, "with a mask, pass the labels of all nodes"
        if tuple(shape[:1]) != (entries,):
            raise InvalidArgument(
                f"labels must have one entry for each of the {entries} in input_nodes, but has"
                f" shape {tuple(shape)}: {advice}"
            )

    def _request_seeds(
        self, positions: Ids, seeds: dict[str, Ids], times: Times | None, seed: int
    ) -> Request:
        seeds, places = _pairs.without_repeats(seeds, self._is_disjoint)
        return Request(positions, seeds, places, times, seed)

    def _read_times(self, value: Any) -> Times:
        """A time for each seed.

        If the seeds were given as a mask, the caller may give a time for every entry of the mask.
        """
        given = _checks.array("input_time", value)
        if self._mask_length is not None and given.shape == (self._mask_length,):
            given = given[self.seeds]
        return self.graph._as_of("input_time", given, len(self.seeds)).copy()


def digest(array: NDArray[Any]) -> str:
    return hashlib.blake2b(np.ascontiguousarray(array).data, digest_size=8).hexdigest()
