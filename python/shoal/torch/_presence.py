"""Lets each rank of `torch.distributed` know what the others are doing, without a collective.

Once a second, a thread writes this rank's status to the process group's key-value store. From these
statuses, a rank that is kept waiting can tell which rank it is waiting for and why, and whether the
wait can end.
"""

import atexit
import json
import threading
import time
import warnings
import weakref
from dataclasses import astuple
from typing import Any, NamedTuple

import torch.distributed as dist

from .._fetching import Fetcher

BEAT_SECONDS = 1.0
WARN_AFTER_SECONDS = 10.0
# If another rank began a collective this long ago, and this rank has yet to join it, the other rank
# is taken to be blocked in it.
STILL_SECONDS = 2.0
# A rank whose status has not changed for this long has ended, or is frozen.
SILENT_SECONDS = 30.0


def job() -> tuple[int, int]:
    """This process's rank and the number of ranks."""
    if dist.is_available() and dist.is_initialized():
        return dist.get_rank(), dist.get_world_size()
    return 0, 1


class Status(NamedTuple):
    """What one rank last said of itself. Times are in seconds."""

    beat: int
    collectives: int
    """How many collectives it has begun in the default group."""
    still_for: float
    """The time since it began the last of them."""
    waiting_for: float
    """How long it has been waiting for a batch, or 0 if it is not."""
    totals: dict[str, list[Any]]
    """Its loaders' `Totals`, by their names."""
    silent_for: float = 0.0
    """For how long the reader has seen this status unchanged."""


class Presence:
    """This rank's status in one process group, and its view of the others'."""

    _current: "Presence | None" = None

    @classmethod
    def current(cls) -> "Presence":
        """The one for the default process group, which must exist."""
        if cls._current is None or cls._current._group() is not dist.group.WORLD:
            cls._current = cls()
        return cls._current

    def __init__(self) -> None:
        self.rank, self.world_size = job()
        self.fetchers = weakref.WeakValueDictionary[str, Fetcher]()
        # A strong reference would keep the group's threads and sockets after it is destroyed.
        self._group = weakref.ref(dist.group.WORLD)
        self._beat, self._collectives = 0, (0, time.monotonic())
        # For each rank, the number of its latest status, and when that was first seen here.
        self._heard: dict[int, tuple[int, float]] = {}
        self._stop = threading.Event()
        self._publish()
        self._thread = threading.Thread(target=self._run, name="shoal-presence", daemon=True)
        self._thread.start()
        atexit.register(self._end)

    def status(self) -> Status:
        """This rank's status now."""
        # The count of collectives comes from a private method of PyTorch's, which some backends
        # lack. With those backends, a rank is never found to be blocked.
        try:
            collectives = self._group()._get_sequence_number_for_group()  # type: ignore[union-attr]
        except (AttributeError, RuntimeError):
            collectives = 0
        now = time.monotonic()
        if collectives != self._collectives[0]:
            self._collectives = collectives, now
        fetchers = self.fetchers.copy()
        since = min((it.waiting_since or now for it in fetchers.values()), default=now)
        totals = {name: list(astuple(it.totals)) for name, it in fetchers.items()}
        return Status(self._beat, collectives, now - self._collectives[1], now - since, totals)

    def others(self) -> dict[int, Status]:
        """The statuses of the other ranks that have made a loader."""
        ranks = [rank for rank in range(self.world_size) if rank != self.rank]
        ranks = [rank for rank in ranks if rank in self._heard or store().check([_key(rank)])]
        found, now = store().multi_get(list(map(_key, ranks))) if ranks else [], time.monotonic()
        statuses = {}
        for rank, text in zip(ranks, found, strict=True):
            status = Status(*json.loads(text))
            if rank not in self._heard or self._heard[rank][0] != status.beat:
                self._heard[rank] = status.beat, now
            statuses[rank] = status._replace(silent_for=now - self._heard[rank][1])
        return statuses

    def obstacle(self, other: Status | None) -> str | None:
        """Why another rank cannot go on while this one waits for it, if that is known."""
        if other is None:
            return None
        if other.collectives > self.status().collectives and other.still_for >= STILL_SECONDS:
            return "waits in a collective for this rank"
        return "has ended or is frozen" if other.silent_for >= SILENT_SECONDS else None

    def _publish(self) -> Status:
        self._beat += 1
        status = self.status()
        store().set(_key(self.rank), json.dumps(status))
        return status

    def _run(self) -> None:
        explained = None  # The collective about which a warning has been given.
        while not self._stop.wait(BEAT_SECONDS) and self._is_current():
            try:
                own = self._publish()
                # Reading every rank's status costs more than publishing one, so it is done only
                # during a long wait, and only every fifth time.
                is_due = own.still_for >= WARN_AFTER_SECONDS and own.beat % 5 == 0
                reasons = self._delays(own) if is_due and explained != own.collectives else {}
            except (RuntimeError, ValueError):  # The group or its store has gone.
                return
            if reasons:
                explained = own.collectives
                problem = f"rank {self.rank} has waited {own.still_for:.0f} s in a collective"
                warnings.warn(f"{problem}: {describe(reasons)}", RuntimeWarning, stacklevel=1)

    def _end(self) -> None:
        """Stops the thread before Python exits.

        PyTorch aborts the process if a thread is still inside a PyTorch call at exit.
        """
        self._stop.set()
        self._thread.join(WARN_AFTER_SECONDS)

    def _is_current(self) -> bool:
        return dist.is_initialized() and self._group() is dist.group.WORLD

    def _delays(self, own: Status) -> dict[int, str]:
        """Why other ranks have not joined this rank's collective.

        A rank that is merely busy with the script's own work is left out.
        """
        reasons = {}
        for rank, other in self.others().items():
            if other.collectives < own.collectives and other.silent_for >= WARN_AFTER_SECONDS:
                reasons[rank] = "has ended or is frozen"
            elif other.collectives < own.collectives and other.waiting_for >= STILL_SECONDS:
                reasons[rank] = "is waiting for a batch from the cluster"
        return reasons


def store() -> Any:
    """The default process group's key-value store."""
    return dist.distributed_c10d._get_default_store()


def describe(reasons: dict[int, str]) -> str:
    """Says in a few words what some ranks are doing."""
    named = [f"rank {rank} {reason}" for rank, reason in sorted(reasons.items())]
    return "; ".join(named[:8]) + (f"; and {len(named) - 8} more" if len(named) > 8 else "")


def _key(rank: int) -> str:
    return f"shoal/status-of-{rank}"
