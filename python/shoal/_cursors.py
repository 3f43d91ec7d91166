"""Mixes slices of time that lie far apart into every step.

A model that sees the days in order ends up fitted to the last ones. So the seeds, sorted by slice,
are cut into *runs* of equal length, and a *cursor* moves forward through each. With two ranks, four
cursors and sixteen seeds in order of time:

    rank 0 takes  0  8  1  9  2 10  3 11      from the cursors 0 and 2
    rank 1 takes  4 12  5 13  6 14  7 15      from the cursors 1 and 3

A pass is a row of *places*, which go to the ranks in turn, and each place belongs to one cursor.
A rank that keeps to one cursor reads one day at a time, so its cache is as warm as with one cursor.
journal/time-cursors.md has the reasons.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _checks
from ._checks import Ids
from ._dealing import Share
from .errors import InvalidArgument

Cursors = NDArray[np.int16]

# With fewer, the payments example scored worse than with a shuffle. Each costs the servers memory.
SHUFFLED = 4
MOST = 1024


def number(given: Any, has_slices: bool, shuffle: bool) -> int:
    """A loader's `time_cursors`."""
    if given is None:
        return SHUFFLED if has_slices and shuffle else 1
    if not has_slices:
        raise InvalidArgument("time_cursors move through slices of time: also pass time_slice")
    return _checks.integer("time_cursors", given, 1, MOST)


def of_places(count: int, cursors: int, ranks: int) -> Cursors:
    """The cursor of each of `count` places.

    Neighboring ranks, which may share a host and its cache, keep to the same cursor. Only the ranks
    that are left over when each cursor has as many go round the cursors. Every turn of the ranks
    has the same cursors as if all places went round them.
    """
    if cursors == 1:
        return np.zeros(count, np.int16)
    each, left_over = divmod(ranks, cursors)
    period = np.empty((cursors, ranks), np.int16)
    period[:, : ranks - left_over] = np.repeat(np.arange(cursors), each)
    period[:, ranks - left_over :] = np.arange(cursors * left_over).reshape(cursors, -1) % cursors
    places, whole = np.resize(period, count), count - count % ranks
    places[whole:] = np.arange(whole, count) % cursors
    return places


def woven(by_slice: Ids, places: Cursors) -> Ids:
    """Cuts an order into runs, and puts each run in its cursor's places."""
    order = np.empty_like(by_slice)
    order[np.argsort(places, kind="stable")] = by_slice
    return order


def reordered(share: Share, places: Cursors, change: Callable[[Ids], Ids]) -> Share:
    """Applies `change` to each cursor's seeds in a share, which has these of the `places`."""
    positions = share.positions.copy()
    for cursor in np.flatnonzero(np.bincount(places)):
        own = np.flatnonzero(places == cursor)
        positions[own] = change(positions[own])
    return share._replace(positions=positions)
