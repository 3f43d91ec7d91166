"""Waits for other ranks, and finds out whether they can still come.

A rank cannot come if it has ended, or is itself waiting for this one. Only such a fact lets a
loader go on without it. Time decides when to give up with an error, and never who gets which seeds.
"""

import time
from enum import Enum

from ..errors import InvalidArgument, warn
from . import _presence
from ._presence import Presence, Status

ALONE = "If only some ranks use this loader, pass rank=0, world_size=1"


class Doing(Enum):
    """What another rank is doing."""

    BUSY = "is busy elsewhere"
    UNSEEN = "has made no loader yet"
    AHEAD = "has begun a collective"
    STALLED = "seems to wait for this rank"
    SILENT = "gives no sign of life"
    IN_COLLECTIVE = "waits in a collective"
    IN_LOADER = "waits in another loader"
    ENDED = "has ended"

    @property
    def cannot_come(self) -> bool:
        return self in (Doing.IN_COLLECTIVE, Doing.IN_LOADER, Doing.ENDED)

    @property
    def has_gone_past(self) -> bool:
        """Whether the rank is further on in the script than this one."""
        return self.cannot_come or self is Doing.AHEAD


def describe(doing: dict[int, Doing]) -> str:
    return _presence.describe({rank: it.value for rank, it in doing.items()})


class Wait:
    """One wait for the other ranks. `done` says in words what they have yet to do."""

    def __init__(self, presence: Presence, done: str, patience: float) -> None:
        self._presence, self._done, self._patience = presence, done, patience
        self._began, self._has_warned = time.monotonic(), False
        self._first_beats: dict[int, int] = {}
        self.statuses: dict[int, Status] = {}

    @property
    def is_long(self) -> bool:
        return self._waited >= _presence.STILL_SECONDS

    def observe(self, ranks: list[int]) -> dict[int, Doing]:
        """What these ranks are doing.

        Call it before reading their news. In the other order, a rank could tell its news and enter
        a collective in between, and seem never to come.
        """
        self.statuses = self._presence.others()
        lives = {rank: self.statuses[rank].life for rank in ranks if rank in self.statuses}
        ended = _presence.have_ended(lives) if self.is_long else []
        return {rank: Doing.ENDED if rank in ended else self._doing(rank) for rank in ranks}

    def pause(self, missing: dict[int, Doing]) -> None:
        """Sleeps for a moment, or raises if the wait has been too long."""
        if self._waited > self._patience:
            raise InvalidArgument(self.problem(missing))
        if self._waited > _presence.WARN_AFTER_SECONDS and not self._has_warned:
            warn(RuntimeWarning(f"waiting, since {self.problem(missing)}"))
            self._has_warned = True
        time.sleep(min(0.001 + self._waited / 10, 0.5))

    def problem(self, missing: dict[int, Doing]) -> str:
        return f"some ranks have not {self._done}: {describe(missing)}. {ALONE}"

    @property
    def _waited(self) -> float:
        return time.monotonic() - self._began

    def _doing(self, rank: int) -> Doing:
        status = self.statuses.get(rank)
        if (status.silent_for if status else self._waited) >= _presence.SILENT_SECONDS:
            return Doing.SILENT
        if status is None:
            return Doing.UNSEEN
        if self._presence.is_awaited_by(status):
            return Doing.IN_LOADER
        # An old status may show a collective that this rank has joined since.
        is_fresh = status.beat != self._first_beats.setdefault(rank, status.beat)
        if not (is_fresh and self.is_long and status.still_for >= _presence.STILL_SECONDS):
            return Doing.BUSY
        # Neither sign is enough alone. A collective may be one among other ranks, and gloo's count
        # includes sends and receives, of which the ranks make different numbers.
        is_ahead = _presence.is_ahead(status)
        if is_ahead and status.is_in_collective:
            return Doing.IN_COLLECTIVE
        if (is_ahead or status.is_in_collective) and status.still_for >= _presence.SILENT_SECONDS:
            return Doing.STALLED
        return Doing.AHEAD if is_ahead else Doing.BUSY
