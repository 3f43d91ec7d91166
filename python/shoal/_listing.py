"""Lists all nodes of a type in such a way that an erasure moves no other node.

A loader shuffles its seeds, deals them among the ranks and draws its negatives by their positions.
So a node that was erased after a list was made keeps its place in it, and is left out only of the
batches that reach that place. The servers keep what that takes: its integer id, its community and
the time of its creation.
"""

import time
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from . import _native
from ._checks import Ids
from .errors import Erased, Unavailable
from .graph import Graph, Snapshot
from .reader import view

# This is later than any valid time or epoch.
NEVER = 2**63 - 1
# Replicas apply an erasure at different moments, so two answers may disagree for this long.
SETTLING_SECONDS = 10.0
PAUSE_SECONDS = 0.05


class Remains(NamedTuple):
    """What is left of some erased nodes."""

    ids: Ids
    created: Ids
    communities: Ids
    erased: Ids
    """The epoch that erased each."""

    @classmethod
    def of(cls, rows: list[list[int]]) -> "Remains":
        return cls(*np.array(rows, np.int64).reshape(-1, 4).T)

    def fill(self, values: Ids, ids: Ids, column: Ids) -> Ids:
        """A copy of the `values` of `ids`, with one of these columns in place of `NEVER`."""
        values, order = values.copy(), np.lexsort((self.erased, self.ids))
        own = np.flatnonzero((values == NEVER) & np.isin(ids, self.ids))
        # An id that was erased several times counts with its last life.
        values[own] = column[order[np.searchsorted(self.ids[order], ids[own], "right") - 1]]
        return values


class Extent(NamedTuple):
    """What finds the nodes of a list again in a later epoch, unless some have gone idle."""

    counts: list[int]
    """How many of them each partition has."""
    since: int = NEVER - 1
    """The list has the nodes that were erased after this epoch."""


def last_erasure(graph: Graph | Snapshot, timeout: float | None = None) -> int:
    """The last epoch that has erased nodes, as far as a batch must heed it now, or 0."""
    return _native.last_erasure(graph._source, timeout)


def remains(graph: Graph | Snapshot, table: int, *, surely: bool = True) -> Remains:
    """The nodes of a type that a snapshot has lost to erasures, or that the live graph ever has.

    If the servers cannot tell a snapshot's, it raises if it must be known `surely`.
    """
    since = graph.epoch if isinstance(graph, Snapshot) else 0
    rows: list[list[int]] = []
    if last_erasure(graph) > since:
        snapshot = graph if isinstance(graph, Snapshot) else graph.snapshot()
        for partition in range(snapshot.graph.num_partitions):
            own = _native.erased_places(snapshot._source, table, partition, None)
            if own is None and surely and since:
                raise _unknowable()
            rows += (it for it in own or () if it[-1] > since)
    return Remains.of(rows)


class Roll:
    """All places of one type of node at one epoch, in the order in which they were taken."""

    def __init__(self, graph: Graph | Snapshot, table: int) -> None:
        self._snapshot = graph if isinstance(graph, Snapshot) else graph.snapshot()
        self._is_live, self._table = isinstance(graph, Graph), table
        # For each partition, the ids, the places of the erased ones, and the epochs that did that.
        self._parts = [self._read(it) for it in range(self._snapshot.graph.num_partitions)]

    def whole(self, since: int | None = None) -> Extent:
        """The nodes of its epoch, and those that were erased `since` an earlier one."""
        if since is None:
            epoch = self._snapshot.epoch
            since = max(int(it[it <= epoch].max(initial=0)) for _, _, it in self._parts)
        return Extent([len(ids) - int((it <= since).sum()) for ids, _, it in self._parts], since)

    def covering(self, extents: list[Extent]) -> Extent:
        """The shortest list that has the nodes of all these."""
        since, counts = min(it.since for it in extents), []
        for (_, blanks, erased), *own in zip(self._parts, *map(self._kept, extents), strict=False):
            end = max(int(it.max(initial=-1)) + 1 for it in own)
            counts.append(end - int(((blanks < end) & (erased <= since)).sum()))
        return Extent(counts, since)

    def ids(self, extent: Extent) -> Ids:
        """A list's ids, in ascending order, so that the partitioning does not show."""
        parts = zip(self._parts, extent.counts, strict=False)
        ids = np.concatenate(
            [
                np.delete(ids, blanks[it <= extent.since])[:count]
                for (ids, blanks, it), count in parts
            ]
        )
        if extent.since < self.whole().since:
            return np.unique(ids)  # An id may have been erased and created anew.
        ids.sort()
        return ids

    def _kept(self, extent: Extent) -> Iterable[Ids]:
        for (ids, blanks, erased), count in zip(self._parts, extent.counts, strict=False):
            yield np.delete(np.arange(len(ids)), blanks[erased <= extent.since])[:count]

    def _read(self, partition: int) -> tuple[Ids, Ids, Ids]:
        snapshot, pages, count = self._snapshot, [np.empty(0, np.int64)], 0
        while len(
            page := view(snapshot._snapshot.ids(self._table, partition, count, None), np.int64)
        ):
            pages.append(page)
            count += len(page)
        ids = np.concatenate(pages)
        blanks, give_up = np.flatnonzero(ids < 0), time.monotonic() + SETTLING_SECONDS
        while len(blanks):
            rows = _native.erased_places(snapshot._source, self._table, partition, None)
            if rows is None and not self._is_live and last_erasure(snapshot) > snapshot.epoch:
                raise _unknowable()
            if rows is None:
                return np.delete(ids, blanks), blanks[:0], blanks[:0]
            gone = Remains.of(rows)
            # The others were erased after their page had been read.
            is_blank = (gone.erased <= snapshot.epoch) | ~np.isin(gone.ids, ids)
            if is_blank.sum() == len(blanks):
                ids[blanks] = gone.ids[is_blank]
                return ids, blanks, gone.erased[is_blank]
            if time.monotonic() > give_up:
                raise Unavailable("some replicas have not applied an erasure yet: try again")
            time.sleep(PAUSE_SECONDS)
        return ids, blanks, blanks


def _unknowable() -> Erased:
    return Erased(
        "nodes have been erased since this snapshot, and its seeds and negatives keep their places"
        " only once the cluster's upgrade is finished: run `shoal upgrade`, take a newer snapshot,"
        " or pass the nodes that are left, such as its ids()"
    )
