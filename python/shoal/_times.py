"""Turns the times and edge data that a caller passed into the graph's own units, or refuses them.

`unit` is the NumPy name of what the graph's timestamps count, or None if its times are plain
integers. Integers are always taken to be in the graph's unit.
"""

import datetime
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _checks
from .errors import InvalidArgument

Times = NDArray[np.int64]

MAX_INT64 = 2**63 - 1


def times(name: str, value: Any, count: int, unit: str | None, *, round_up: bool = False) -> Times:
    """`count` times, or one time that holds for all.

    A timestamp finer than the graph's unit is rounded down for a read and up for a write, so that
    rounding never lets a read see the future.
    """
    given = _checks.array(name, value)
    if given.dtype == object and all(isinstance(one, datetime.date) for one in given.flat):
        given = np.array([_naive_utc(one) for one in given.flat], "M8").reshape(given.shape)
    if given.dtype.kind == "M":
        if unit is None:
            raise InvalidArgument(f"{name} holds timestamps, but this graph's times are integers")
        if np.isnat(given).any():
            raise InvalidArgument(f"{name} has a missing time (NaT): fill it in, or leave it out")
        floor = given.astype(f"M8[{unit}]")
        given = floor.astype(np.int64) + (round_up & (floor != given))
    return int64s(name, np.broadcast_to(given, count) if given.ndim == 0 else given, count)


def span(name: str, value: Any, unit: str | None) -> int:
    """A length of time."""
    if isinstance(value, datetime.timedelta | np.timedelta64):
        if unit is None:
            raise InvalidArgument(f"{name} is a timedelta, but this graph's times are integers")
        value = int(np.timedelta64(value).astype(f"m8[{unit}]").astype(np.int64))
    return _checks.integer(name, value, 0, MAX_INT64)


def sampling(
    has_times: bool, window: Any, strategy: Any, disjoint: Any, unit: str | None
) -> dict[str, Any]:
    """The arguments about time that all batches of a call or a loader share."""
    if strategy not in ("uniform", "last"):
        raise InvalidArgument(f"temporal_strategy must be 'uniform' or 'last', not {strategy!r}")
    if not has_times and (window is not None or strategy == "last"):
        raise InvalidArgument(
            "time_window and temporal_strategy count back from each seed's time: also pass"
            " input_time, or edge_label_time for pairs"
        )
    return {
        "disjoint": _checks.flag("disjoint", disjoint) or has_times,
        "time_window": None if window is None else span("time_window", window, unit),
        "last": strategy == "last",
        "just_before": False,
    }


def int64s(name: str, value: Any, count: int) -> Times:
    """Exactly `count` integers, of either sign."""
    given = _checks.array(name, value)
    if given.shape != (count,):
        raise InvalidArgument(f"{name} must have shape ({count},), but has shape {given.shape}")
    if count and (given.dtype.kind not in "iu" or given.max() > MAX_INT64):
        raise InvalidArgument(f"{name} must hold integers that fit int64, but holds {given.dtype}")
    return np.ascontiguousarray(given, np.int64)


def edge_attr(value: Any, count: int, dim: int) -> bytes:
    """The bytes of the attributes of `count` edges, rounded to float32 as an import rounds them."""
    given = _checks.array("edge_attr", value)
    if dim == 0:
        raise InvalidArgument(
            "this graph was imported without edge attributes: leave out edge_attr"
        )
    if given.dtype.kind not in "fiub":
        raise InvalidArgument(f"edge_attr must hold numbers, but holds {given.dtype}")
    if given.shape != (count, dim) and not (given.shape == (count,) and (dim == 1 or count == 0)):
        raise InvalidArgument(
            f"edge_attr must have shape ({count}, {dim}), one row for each edge,"
            f" but has shape {given.shape}"
        )
    return given.astype(np.float32, copy=False).tobytes()


def _naive_utc(moment: datetime.date) -> Any:
    if hasattr(moment, "to_datetime64"):  # pandas has nanoseconds, which `datetime` would lose.
        return moment.to_datetime64()
    if isinstance(moment, datetime.datetime) and moment.tzinfo is not None:
        return moment.astimezone(datetime.timezone.utc).replace(tzinfo=None)
    return moment
