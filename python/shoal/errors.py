"""What a call can raise. Each kind asks something different of the caller.

Every error can be built from its message alone, and pickled with its details, because that is how
PyTorch and `multiprocessing` carry an error out of a worker process.
"""

import os
import sys
import warnings
from collections.abc import Iterable
from pathlib import Path
from types import FrameType
from typing import Any


class Error(Exception):
    """Any error of Shoal's. The message says what happened and what to do."""


class Unavailable(Error):
    """The cluster could not answer in time. Try again.

    A partition or the catalog had no majority, no epoch was new enough, the servers were
    overloaded, or the deadline passed. The call wrote nothing.
    """

    partitions: list[int]
    """The partitions that could not answer. Empty if the trouble was elsewhere."""

    lack: str | None
    """`"memory"` or `"disk"` if a write found that nearly full, and `"busy"` if too many other
    writes were ahead of it."""

    def __init__(
        self, message: str, partitions: Iterable[int] = (), lack: str | None = None
    ) -> None:
        super().__init__(message)
        self.partitions = list(partitions)
        self.lack = lack


class WriteInDoubt(Error):
    """The write may or may not be committed. Send it again with `key` until it is acknowledged.

    If a later attempt raises `Unavailable`, the first may still have been committed. `pin` and
    `unpin` raise this error too, with the pin's name as `key`: make the same call again.
    """

    key: str
    """The write's key, made up if none was given."""

    def __init__(self, message: str, key: str = "") -> None:
        super().__init__(message)
        self.key = key


class UnknownNode(Error):
    """A seed, a requested node or an edge's endpoint does not exist at this epoch.

    In a read as of a time, a node that was created after that time is unknown too.
    """

    ids: list[Any]
    """The ids that were not found. They are strings if the call was given strings."""

    def __init__(self, message: str, ids: Iterable[int | str] = ()) -> None:
        super().__init__(message)
        self.ids = list(ids)


class EpochExpired(Error):
    """The epoch is past the retention time, and no pin holds it."""


class Erased(Error):
    """A read of an earlier epoch needs a node that has been erased since. See `allow_erased`."""


class ErasedNode(Erased, UnknownNode):
    """That node is one of those that were asked for, and is among `ids`."""


class TimeExpired(Error):
    """The request needs edges or rows that have left the graph's window. See `graph.horizon`."""


class InvalidArgument(Error, ValueError):
    """A wrong shape or type, a repeated id, an unsupported option, or a request over a limit."""


class OtherHistory(InvalidArgument):
    """The client, the snapshot or `history=` is of a graph that was restored, dropped or replaced.

    The same epoch numbers now name other states of the graph, so trying again cannot help. Connect
    again.
    """


class Unauthorized(Error):
    """A missing or wrong token, or one without the right to do this."""


class RetryWarning(UserWarning):
    """A loader with `retry_for=` could not fetch a batch, and is trying again."""


class LagWarning(UserWarning):
    """A result may lack writes that were acknowledged more than five seconds ago."""


class ClampWarning(UserWarning):
    """A loader's `dtype` may have lost features: 8 bits reached ±448, or float16 ±65,504."""


class LateWarning(UserWarning):
    """A write was committed, but some of its times were well before the graph's clock.

    Reads as of a time before the clock do not see them. It is also given for superseded rows.
    """


def warn(warning: Warning) -> None:
    """Warns at the caller's line, however deep in this package the call has gone."""
    package = str(Path(__file__).parent) + os.sep
    frame: FrameType | None = sys._getframe()
    level = 1
    while frame is not None and frame.f_code.co_filename.startswith(package):
        frame, level = frame.f_back, level + 1
    warnings.warn(warning, stacklevel=level)


def warn_of_lag(seconds: float) -> None:
    """The bindings call this after any call whose answer about the live graph was stale."""
    warn(
        LagWarning(
            f"this result may lack writes of the last {seconds:.0f} s: it waited that long in a"
            " loader, or the cluster is behind (see `shoal status`)"
        )
    )
