"""Compares a relation's neighbor lists in the cluster with edges in memory, by their hashes."""

import itertools
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .. import _native, _times
from .._checks import Ids
from .._schema import Relation
from ..graph import Snapshot
from ..reader import view

# About how many nodes and neighbors are read at a time.
PAGE = 1 << 21
# A node with more neighbors than this may not fit in a batch, so its list is read in pages.
MAX_DEGREE = 1 << 23

Hashes = NDArray[np.uint64]

# Scripts make several loaders of one `Data`, and only the first needs to read all edges.
_found_alike: set[tuple[Any, ...]] = set()


class Entries(NamedTuple):
    """Neighbors, each in the list of its `dst`."""

    src: Ids
    dst: Ids
    time: NDArray[Any] | None
    weight: NDArray[np.float32] | None

    def take(self, index: NDArray[Any]) -> "Entries":
        """Those at an index."""
        columns: list[Any] = [None if it is None else it[index] for it in self]
        return Entries(*columns)

    def hashes_like(self, other: "Entries") -> Hashes:
        """Its hashes, without the columns that the other lacks."""
        unused: dict[str, Any] = {name: None for name, it in other._asdict().items() if it is None}
        return self._replace(**unused).hashes()

    def hashes(self) -> Hashes:
        mixed = np.zeros(len(self.src), np.uint64)
        # Adding zero makes -0.0 the same as 0.0.
        bits = None if self.weight is None else (self.weight + np.float32(0)).view(np.uint32)
        for column in (it for it in (*self[:3], bits) if it is not None):
            mixed += column.astype(np.int64, copy=False).view(np.uint64) + np.uint64(1)
            mixed *= np.uint64(0x9E3779B97F4A7C15)
            mixed ^= mixed >> np.uint64(32)
            mixed *= np.uint64(0xD6E8FEB86659FD93)
            mixed ^= mixed >> np.uint64(32)
        return mixed


def are_in(snapshot: Snapshot, relation: Relation, ids: Ids, degrees: Ids, own: Entries) -> bool:
    """Whether the nodes `ids` have these neighbors or, with a window, some of them."""
    if own.time is not None and own.time.dtype.kind == "M":
        times = _times.times(
            "time_attr", own.time, len(own.time), snapshot.time_unit, has_zone=False
        )
        own = own._replace(time=times)
    hashes, is_hub = own.hashes(), degrees > MAX_DEGREE
    total = int(hashes.sum())
    question = str(snapshot.history), snapshot.epoch, relation.key, total
    if question not in _found_alike:
        is_read = (degrees > 0) & ~is_hub
        found = itertools.chain(
            _read(snapshot, relation, ids[is_read], degrees[is_read]),
            *(_read_hub(snapshot, relation, it) for it in ids[is_hub].tolist()),
        )
        pages = (it.hashes_like(own) for it in found)
        if relation.window is None:
            are_alike = sum(int(it.sum()) for it in pages) % 2**64 == total
        else:
            hashes.sort()
            nearest = ((it, hashes.take(hashes.searchsorted(it), mode="clip")) for it in pages)
            are_alike = all(np.array_equal(*it) for it in nearest)
        if are_alike:
            _found_alike.add(question)
    return question in _found_alike


def _read(snapshot: Snapshot, relation: Relation, ids: Ids, degrees: Ids) -> Iterator[Entries]:
    key, page_of = relation.key, np.cumsum(degrees + 1) // PAGE
    for page in np.split(ids, np.flatnonzero(np.diff(page_of)) + 1) if len(ids) else ():
        batch: Any = snapshot.sample(
            (key[2], page), {key: [-1]} if key[1] else [-1], features=False
        )
        nodes, relations = batch._parts()
        edges = relations[key]
        src, dst = (nodes[of].n_id[at] for of, at in zip(key[::2], edges.edge_index, strict=True))
        yield Entries(src, dst, edges.time, _weights(relation, edges.edge_attr))


def _read_hub(snapshot: Snapshot, relation: Relation, hub: int) -> Iterator[Entries]:
    start = 0
    while True:
        ids, times, attributes = _native.neighbors(snapshot._source, relation.table, hub, start)
        if not len(src := view(ids, np.int64)):
            return
        start += len(src)
        weights = _weights(relation, view(attributes, np.float32).reshape(len(src), relation.dim))
        time = view(times, np.int64) if relation.has_time else None
        yield Entries(src, np.full(len(src), hub), time, weights)


def _weights(relation: Relation, attributes: Any) -> Any:
    return None if relation.weighed_by is None else attributes[:, relation.weighed_by[1]]
