"""Works out which slices of time a rank is reading and will read next, to tell the servers.

That only decides what they keep in memory. It never changes a batch.
"""

from bisect import bisect_left, bisect_right
from itertools import pairwise

import numpy as np

from ._checks import Ids
from ._cursors import Cursors
from ._times import MAX_INT64

# The start and the end of the times that a cursor is reading, and then of those that come next.
Cursor = tuple[int, int, int, int]

# The next slices are those of this many seconds, and at least one.
SECONDS_AHEAD = 3.0
# Slices that are further apart than this many are announced apart.
GAP = 2


class Outlook:
    """One rank's way through the slices in one pass."""

    def __init__(self, slices: Ids, places: Cursors, length: int, shift: int) -> None:
        """The rank's seeds have these `slices` and cursors, and are read `shift` earlier."""
        self._length, self._shift = length, shift
        # For each cursor, its slices in order, and the place at which each begins.
        self._runs: list[tuple[list[int], list[int]]] = []
        for cursor in np.flatnonzero(np.bincount(places)):
            own = np.flatnonzero(places == cursor)
            reached = np.maximum.accumulate(slices[own])
            firsts = np.flatnonzero(np.append(True, reached[1:] != reached[:-1]))
            self._runs.append((reached[firsts].tolist(), own[firsts].tolist()))

    def at(self, first: int, end: int, ahead: int) -> list[Cursor]:
        """The cursors while the places from `first` to `end` are read, and then `ahead` more."""
        cursors = []
        for slices, starts in self._runs:
            begun = bisect_left(starts, end)
            now = self._times(slices[max(bisect_right(starts, first) - 1, 0) : begun])
            # After its last slice, the next pass begins with its first.
            coming = slices[begun : max(bisect_left(starts, end + ahead), begun + 1)] or slices[:1]
            then = [*now[1:], self._times(coming)[0]]
            cursors += [(*a, *b) for a, b in zip(now, then, strict=False)]
        return cursors

    def _times(self, slices: list[int]) -> list[tuple[int, int]]:
        """The ranges of times of some slices, which are in order."""
        breaks = [at + 1 for at, (a, b) in enumerate(pairwise(slices)) if b - a > GAP]
        groups = [slices[a:b] for a, b in pairwise([0, *breaks, len(slices)]) if a < b]
        return [(self._start(it[0]), self._start(it[-1] + 1)) for it in groups]

    def _start(self, number: int) -> int:
        return max(min(number * self._length - self._shift, MAX_INT64), -MAX_INT64)
