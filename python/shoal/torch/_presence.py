"""Lets each rank of `torch.distributed` know what the others are doing, without a collective.

Once a second, a thread writes this rank's status to the process group's key-value store. From these
statuses, a rank that is kept waiting can tell which rank it is waiting for and why, and whether the
wait can end.

The store may outlive the ranks, as when `torchrun` restarts them. So each rank puts its keys under
a random name, its *life*, which its status gives. A status is believed only once it has changed.
"""

import atexit
import json
import os
import pickle
import secrets
import threading
import time
import warnings
import weakref
from contextlib import suppress
from dataclasses import astuple
from typing import Any, NamedTuple

import torch
import torch.distributed as dist

from .._fetching import Fetcher

BEAT_SECONDS = 1.0
WARN_AFTER_SECONDS = 10.0
# If another rank began a collective this long ago, and this rank has yet to join it, the other rank
# is taken to be blocked in it.
STILL_SECONDS = 2.0
# A rank whose status has not changed for this long has ended, or is frozen.
SILENT_SECONDS = 30.0
BLOCKED = "waits in a collective for this rank"
# A rank sets this key when it is kept waiting by ranks that have no status.
WANTED = "shoal/statuses-are-wanted"


def job() -> tuple[int, int]:
    """This process's rank and the number of ranks."""
    if dist.is_available() and dist.is_initialized():
        return dist.get_rank(), dist.get_world_size()
    return 0, 1


class Status(NamedTuple):
    """What one rank last said of itself. Times are in seconds."""

    life: str
    beat: int
    collectives: dict[str, int]
    """How many collectives it has begun in each of its process groups, by their names."""
    unfinished: list[str] | None
    """The groups in which it has a collective that has not finished, if that is known."""
    still_for: float
    """The time since it began its last collective."""
    waiting_for: float
    """How long it has been waiting for a batch, or 0 if it is not."""
    totals: dict[str, list[Any]]
    """Its loaders' `Totals`, by their names."""
    silent_for: float = 0.0
    """For how long the reader has seen this status unchanged."""

    def is_ahead_of(self, other: "Status") -> bool:
        """Whether this rank has begun a collective that the other must join, and has not."""
        counts = self.collectives.items()
        return any(count > other.collectives.get(group, count) for group, count in counts)

    def surely_waits_for(self, other: "Status") -> bool:
        """Like `is_ahead_of`, but not misled by gloo's counts, which include sends and receives."""
        if self.unfinished is None:
            return self.is_ahead_of(other)
        return bool((set(self.unfinished) - set(other.unfinished or [])) & set(other.collectives))


class Presence:
    """This rank's status in one process group, and its view of the others'."""

    _current: "Presence | None" = None
    _making = threading.Lock()

    @classmethod
    def exists(cls) -> bool:
        """Whether this rank gives signs of life in the default process group."""
        return cls._current is not None and cls._current.is_current()

    @classmethod
    def current(cls) -> "Presence":
        """The one for the default process group, which must exist."""
        with cls._making:
            if cls._current is None or not cls._current.is_current():
                cls._current = cls()
            return cls._current

    def __init__(self) -> None:
        self.rank, self.world_size = job()
        self.life = secrets.token_hex(8)
        self.loaders = 0  # How many loaders this rank has offered for comparison.
        self._fetchers = weakref.WeakValueDictionary[str, Fetcher]()
        self._lock = threading.Lock()
        # A strong reference would keep the group's threads and sockets after it is destroyed.
        self._group = weakref.ref(dist.group.WORLD)
        self._beat, self._collectives = 0, (dict[str, int](), time.monotonic())
        self._last_asked: tuple[dict[str, int], list[str] | None] = {}, None
        # For each rank, its latest status, and when that was first seen here.
        self._heard: dict[int, tuple[str, float]] = {}
        # The statuses from before this rank had one. Ranks that have ended may have left them.
        self._inherited = read({rank: _key(rank) for rank in range(self.world_size)})
        self._stop = threading.Event()
        self.publish()
        self._thread = threading.Thread(target=self._run, name="shoal-presence", daemon=True)
        self._thread.start()
        atexit.register(self._end)

    def watch(self, name: str, fetcher: Fetcher | None) -> None:
        """Puts a loader's figures in this rank's status, or with None leaves them out again."""
        with self._lock:
            if fetcher is None:
                self._fetchers.pop(name, None)
            else:
                self._fetchers[name] = fetcher

    def status(self) -> Status:
        """This rank's status now."""
        collectives, now = _count_collectives(), time.monotonic()
        if collectives != self._collectives[0]:
            self._collectives = collectives, now
        with self._lock:
            fetchers = dict(self._fetchers.items())
        since = min((it.waiting_since or now for it in fetchers.values()), default=now)
        totals = {name: list(astuple(it.totals)) for name, it in fetchers.items()}
        still_for = now - self._collectives[1]
        unfinished = self._unfinished(collectives) if still_for >= STILL_SECONDS else None
        waiting_for = now - since
        return Status(
            self.life, self._beat, collectives, unfinished, still_for, waiting_for, totals
        )

    def _unfinished(self, collectives: dict[str, int]) -> list[str] | None:
        """Asking is slow, so once all have finished, this asks again only after a new one."""
        asked_at, unfinished = self._last_asked
        if unfinished or asked_at != collectives:
            unfinished = _unfinished_collectives()
            self._last_asked = collectives, unfinished
        return unfinished

    def others(self) -> dict[int, Status]:
        """The statuses of the other ranks that give signs of life."""
        found = read({rank: _key(rank) for rank in range(self.world_size) if rank != self.rank})
        statuses, now = {}, time.monotonic()
        for rank, text in found.items():
            if text == self._inherited.get(rank):
                continue
            if rank not in self._heard or self._heard[rank][0] != text:
                self._heard[rank] = text, now
            status = Status(*json.loads(text))
            statuses[rank] = status._replace(silent_for=now - self._heard[rank][1])
        return statuses

    def obstacle(self, other: Status | None, must_be_sure: bool = False) -> str | None:
        """Why another rank cannot go on while this one waits for it, if that is known."""
        if other is None:
            return None
        if other.still_for >= STILL_SECONDS:
            own = self.status()
            # A rank without a loader may only be slow to start.
            must_be_sure = must_be_sure or not other.totals
            if other.surely_waits_for(own) if must_be_sure else other.is_ahead_of(own):
                return BLOCKED
        return "has ended or is frozen" if other.silent_for >= SILENT_SECONDS else None

    def publish(self) -> Status:
        """Gives the other ranks a sign of life."""
        self._beat += 1
        status = self.status()
        store().set(_key(self.rank), json.dumps(status))
        return status

    def _run(self) -> None:
        explained = None  # The collective about which a warning has been given.
        while not self._stop.wait(BEAT_SECONDS) and self.is_current():
            try:
                own = self.publish()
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

    def is_current(self) -> bool:
        """Whether its process group is still the default one."""
        return dist.is_initialized() and self._group() is dist.group.WORLD

    def _delays(self, own: Status) -> dict[int, str]:
        """Why other ranks have not joined this rank's collective.

        A rank that is merely busy with the script's own work is left out.
        """
        reasons = {}
        for rank, other in self.others().items():
            if own.is_ahead_of(other) and other.silent_for >= WARN_AFTER_SECONDS:
                reasons[rank] = "has ended or is frozen"
            elif own.is_ahead_of(other) and other.waiting_for >= STILL_SECONDS:
                reasons[rank] = "is waiting for a batch from the cluster"
        return reasons


class _Listener:
    """Gives signs of life, once they are wanted, for a rank that has made no loader to compare."""

    def __init__(self) -> None:
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._run, name="shoal-listener", daemon=True)
        self._thread.start()
        atexit.register(self._end)

    def _run(self) -> None:
        # PyTorch prints a stack trace for each call to a store that has gone, so one is enough.
        failed = weakref.WeakSet[Any]()
        while not self._stop.wait(BEAT_SECONDS):
            with suppress(KeyError, RuntimeError, TypeError, ValueError):  # The group has gone.
                if job()[1] > 1 and not Presence.exists() and dist.group.WORLD not in failed:
                    try:
                        if store().check([WANTED]):
                            Presence.current()
                    except RuntimeError:
                        failed.add(dist.group.WORLD)

    def _end(self) -> None:
        """See `Presence._end`."""
        self._stop.set()
        self._thread.join(WARN_AFTER_SECONDS)


def _listen() -> None:
    """A rank's forked child stays silent, since the two share one connection to the store."""
    if job()[1] == 1:
        _Listener()


_Listener()
os.register_at_fork(after_in_child=_listen)


def _count_collectives() -> dict[str, int]:
    """See `Status.collectives`.

    The counts come from a private method of PyTorch's, which some backends lack. With those
    backends, a rank is never found to be blocked.
    """
    counts = {}
    for group, name in dist.distributed_c10d._world.pg_names.copy().items():
        with suppress(AttributeError, RuntimeError):
            counts[str(name)] = group._get_sequence_number_for_group()  # type: ignore[attr-defined]
    return counts


def _unfinished_collectives() -> list[str] | None:
    """See `Status.unfinished`. It comes from PyTorch's flight recorder, if all groups use gloo."""
    try:
        if any(dist.get_backend(it) != "gloo" for it in list(dist.distributed_c10d._world.pg_map)):
            return None
        record = pickle.loads(torch._C._distributed_c10d._dump_fr_trace(True, False, True))
        if not record["pg_status"]:  # The recorder is off, or has seen nothing yet.
            return None
        return [it["process_group"][0] for it in record["entries"] if not it["retired"]]
    except (AttributeError, KeyError, RuntimeError, ValueError):
        return None


def store() -> Any:
    """The default process group's key-value store."""
    return dist.distributed_c10d._get_default_store()


def read(keys: dict[int, str]) -> dict[int, str]:
    """For each rank whose key is in the store, its value. Unlike `get`, this never waits."""
    if keys and not store().check(list(keys.values())):
        keys = {rank: key for rank, key in keys.items() if store().check([key])}
    values = store().multi_get(list(keys.values())) if keys else []
    return {rank: value.decode() for rank, value in zip(keys, values, strict=True)}


def describe(reasons: dict[int, str]) -> str:
    """Says in a few words what some ranks are doing."""
    named = [f"rank {rank} {reason}" for rank, reason in sorted(reasons.items())]
    return "; ".join(named[:8]) + (f"; and {len(named) - 8} more" if len(named) > 8 else "")


def _key(rank: int) -> str:
    return f"shoal/status-of-{rank}"
