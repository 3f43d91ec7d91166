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
import secrets
import sys
import threading
import time
import warnings
import weakref
from contextlib import suppress
from dataclasses import astuple
from typing import Any, NamedTuple

import torch.distributed as dist
from torch.utils.data import get_worker_info

from .._fetching import Fetcher

BEAT_SECONDS = 1.0
WARN_AFTER_SECONDS = 10.0
# A rank whose main thread has been in one call for this long may be waiting for others.
STILL_SECONDS = 2.0
# After this long, a loader raises if it cannot tell whether a rank is going to come.
SILENT_SECONDS = 30.0


def job() -> tuple[int, int]:
    """This process's rank and the number of ranks."""
    if dist.is_available() and dist.is_initialized():
        return dist.get_rank(), dist.get_world_size()
    return 0, 1


class Status(NamedTuple):
    """What one rank last said of itself. Times are in seconds."""

    life: str
    beat: int
    still_for: float
    """How long its main thread has been in its present call."""
    is_in_collective: bool
    """Whether that call is a collective."""
    collectives: dict[str, int]
    """How many collectives it has begun, by the name of their group."""
    awaits: tuple[str, int] | None
    """A counter in `Presence.reached`, and the value that it is waiting for all ranks to reach."""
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
    def exists(cls) -> bool:
        """Whether this rank gives signs of life in the default process group."""
        return cls._current is not None and cls._current.is_current()

    @classmethod
    def current(cls) -> "Presence":
        """The one for the default process group, which must exist."""
        if cls._current is None or not cls.exists():
            cls._current = cls()
        return cls._current

    @classmethod
    def show(cls) -> None:
        """Gives signs of life from now on, if this process is a rank and not a rank's child."""
        if job()[1] > 1 and get_worker_info() is None and dist.group.WORLD not in _parents_groups:
            cls.current()

    def __init__(self) -> None:
        self.rank, self.world_size = job()
        self.life = secrets.token_hex(8)
        self.reached: dict[str, int] = {}  # How far this rank is in what others may wait for.
        self.awaits: tuple[str, int] | None = None
        self._fetchers = weakref.WeakValueDictionary[str, Fetcher]()
        self._lock, self._publishing = threading.Lock(), threading.RLock()
        # A strong reference would keep the group's threads and sockets after it is destroyed.
        self._group = weakref.ref(dist.group.WORLD)
        shared = _group_store()
        self.timeout: float = shared.timeout.total_seconds()
        # A connection of its own, since a thread that waits in the store locks the one it uses.
        self._store = shared.clone() if _is_a_connection(shared) else None
        self._beat = 0
        self._call: tuple[Any, float] = None, 0.0  # The main thread's, and when it was first seen.
        # For each rank, its latest status, and when that was first seen here.
        self._heard: dict[int, tuple[str, float]] = {}
        # The statuses from before this rank had one. Ranks that have ended may have left them.
        self._inherited = read({rank: _key(rank) for rank in range(self.world_size)})
        self._stop = threading.Event()
        self.publish()
        self._thread = threading.Thread(target=self._run, name="shoal-presence", daemon=True)
        self._thread.start()
        atexit.register(self._end)

    def watch(self, name: str, fetcher: Fetcher) -> None:
        """Puts a loader's figures in this rank's status."""
        with self._lock:
            self._fetchers[name] = fetcher

    def status(self) -> Status:
        """This rank's status now."""
        (call, is_collective), now = _main_call(), time.monotonic()
        if call is None or call != self._call[0]:
            self._call = call, now
        with self._lock:
            fetchers = dict(self._fetchers.items())
        since = min((it.waiting_since or now for it in fetchers.values()), default=now)
        totals = {name: list(astuple(it.totals)) for name, it in fetchers.items()}
        activity = now - self._call[1], is_collective, _count_collectives(), self.awaits
        return Status(self.life, self._beat, *activity, now - since, totals)

    def is_awaited_by(self, other: Status) -> bool:
        """Whether a loader of another rank is waiting for this rank."""
        return other.awaits is not None and self.reached.get(other.awaits[0], -1) < other.awaits[1]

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

    def publish(self) -> Status:
        """Gives the other ranks a sign of life."""
        with self._publishing:  # An older status must not replace a newer one.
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
                is_long = own.is_in_collective and own.still_for >= WARN_AFTER_SECONDS
                is_due = is_long and own.beat % 5 == 0 and explained != self._call
                reasons = self._delays() if is_due else {}
            except RuntimeError:  # The group or its store has gone.
                if self.is_current():
                    return
                break
            if reasons:
                explained = self._call
                problem = f"rank {self.rank} has waited {own.still_for:.0f} s in a collective"
                warnings.warn(f"{problem}: {describe(reasons)}", RuntimeWarning, stacklevel=1)
        if self._store is not None:  # Unlike the group's store, this outlasts the group.
            with suppress(RuntimeError):
                self._store.set(_farewell_key(self.life), "")

    def _end(self) -> None:
        """Stops the thread before Python exits.

        PyTorch aborts the process if a thread is still inside a PyTorch call at exit.
        """
        self._stop.set()
        self._thread.join(WARN_AFTER_SECONDS)

    def is_current(self) -> bool:
        """Whether its process group is still the default one."""
        return dist.is_initialized() and self._group() is dist.group.WORLD

    def _delays(self) -> dict[int, str]:
        """Why other ranks have not joined this rank's collective.

        A rank that is merely busy with the script's own work is left out.
        """
        reasons = {}
        for rank, other in self.others().items():
            if other.silent_for >= WARN_AFTER_SECONDS:
                reasons[rank] = "has ended or is frozen"
            elif other.waiting_for >= STILL_SECONDS:
                reasons[rank] = "is waiting for a batch from the cluster"
        return reasons


def _main_call() -> tuple[Any, bool]:
    """What identifies the call that the main thread is in, and whether that is a collective.

    A thread that waits for its GPU, as in `loss.item()`, is not seen to be in a collective.
    """
    thread = threading.main_thread().ident or 0
    if (frame := sys._current_frames().get(thread)) is None:
        return None, False
    module = frame.f_globals.get("__name__", "")
    # A backward pass that waits for the other ranks' gradients uses no time on a CPU.
    if module.startswith("torch.autograd"):
        return time.clock_gettime(time.pthread_getcpuclockid(thread)), True
    return (id(frame), frame.f_lasti), module.startswith(("torch.distributed", "torch.nn.parallel"))


def _count_collectives() -> dict[str, int]:
    """How many collectives this rank has begun in each of its groups. Making a group is one too.

    PyTorch's counts are private, and not every backend has one. Without them no rank is known to be
    ahead, so a loader that would have gone alone raises.
    """
    counts = {"": dist.get_pg_count()}
    with suppress(AttributeError):
        for group, name in list(dist.distributed_c10d._world.pg_names.items()):
            with suppress(RuntimeError):
                counts[name] = group._get_sequence_number_for_group()  # type: ignore[attr-defined]
    return counts


def is_ahead(other: Status) -> bool:
    """Whether another rank has begun a collective that this rank has yet to join."""
    return any(other.collectives.get(name, 0) > own for name, own in _count_collectives().items())


def have_ended(lives: dict[int, str]) -> list[int]:
    """Those of these ranks that have said that they have left the group."""
    return list(read({rank: _farewell_key(life) for rank, life in lives.items()}))


def _farewell_key(life: str) -> str:
    return f"shoal/{life}/ended"


def _note_fork() -> None:
    if dist.is_available() and dist.is_initialized():
        _parents_groups.add(dist.group.WORLD)


_parents_groups = weakref.WeakSet[Any]()
os.register_at_fork(after_in_child=_note_fork)


def _group_store() -> Any:
    if (group := dist.group.WORLD) is None:
        raise RuntimeError("the process group has been destroyed")
    return group.get_group_store()


def _is_a_connection(store: Any) -> bool:
    while isinstance(store, dist.PrefixStore):  # type: ignore[attr-defined]
        store = store.underlying_store
    return isinstance(store, dist.TCPStore)  # type: ignore[attr-defined]


def store() -> Any:
    """The default process group's key-value store."""
    presence = Presence._current
    own = presence._store if presence is not None and presence.is_current() else None
    return _group_store() if own is None else own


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
