"""Keeps a batch's `lag` true while Python holds the batch on its way to the trainer.

The Rust client measures the lag, warns of it and applies `max_lag` when it gives a batch to Python.
The batch may then still wait: for a transform, for the other ranks, or in a worker's queue.
"""

import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, NamedTuple

from . import _native
from .errors import Unavailable, warn_of_lag
from .graph import Graph, Snapshot
from .results import Drawn


class Read(NamedTuple):
    """How fresh one answer is. It stays true in any process on this machine."""

    epoch: int
    complete_at: float
    """The epoch has every write that was acknowledged before this time."""
    erased: int = 0
    """For a snapshot's answer, the last erasure that it is known to heed."""

    @classmethod
    def of(cls, epoch: int, lag: float) -> "Read":
        """Describes an answer that has only just been received."""
        return cls(epoch, _now() - lag)

    @property
    def lag(self) -> float:
        """The answer's lag at this moment."""
        return _now() - self.complete_at


def is_over_limit(graph: Graph | Snapshot, read: Read, share: float = 1.0) -> bool:
    """Whether the answer's lag is now over `max_lag`, or over a share of it."""
    most = limit(graph)
    return most is not None and read.lag > share * most


def limit(graph: Graph | Snapshot) -> float | None:
    """The `max_lag` that applies to reads of `graph`."""
    return graph._settings["max_lag"] if isinstance(graph, Graph) else None


def too_late(cause: str) -> Unavailable:
    """The error for a batch that was fetched again, and was too stale that time too."""
    return Unavailable(f"a batch cannot be handed over within max_lag, since {cause}", [])


def warn(graph: Graph | Snapshot, read: Read, reported: float = 0.0) -> None:
    """Gives a `LagWarning` if it is due, unless the lag `reported` earlier has given one."""
    if isinstance(graph, Graph) and read.lag > _native.LAG_WARNING_SECONDS >= reported:
        warn_of_lag(read.lag)


def update(batch: Any, reads: Sequence[Read]) -> None:
    """Brings the `lag` of a batch, or of each in a tuple, up to date. `reads` made the batch."""
    if isinstance(batch, tuple | list):
        for part in batch:
            update(part, reads)
    elif not reads_of(batch) and isinstance(stores := getattr(batch, "node_stores", None), list):
        # With PyG's own loaders, each type of node in a `HeteroData` has the epoch and the lag.
        update(stores, reads)
    elif lags := [read.lag for own in reads_of(batch) for read in reads if read.epoch == own.epoch]:
        # A `Batch` is frozen for its user, who has not had it yet.
        assign: Any = object.__setattr__ if isinstance(batch, Drawn) else setattr
        with suppress(AttributeError):  # A transform may return a frozen type of the user's.
            assign(batch, "lag", max(lags))


def reads_of(batch: Any) -> list[Read]:
    """How fresh a batch of any loader is, if it says so and has only just been received."""
    epoch, lag = getattr(batch, "epoch", None), getattr(batch, "lag", None)
    return [Read.of(epoch, lag)] if isinstance(epoch, int) and isinstance(lag, float) else []


def _now() -> float:
    """Unlike `time.monotonic`, this clock goes on while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)
