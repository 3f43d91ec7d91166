"""Turns the times and edge data that a caller passed into the graph's own units, or refuses them.

`unit` is the NumPy name of what the graph's timestamps count, or None if its times are plain
integers. An integer is always taken to be in the graph's unit. NumPy wraps around silently when it
converts a time to a finer unit, so the conversions here are done on integers, and checked.
"""

import datetime
from fractions import Fraction
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _checks, _native
from .errors import InvalidArgument, warn

Times = NDArray[np.int64]

MAX_INT64 = 2**63 - 1
DATES = datetime.date | np.datetime64
# The length in seconds of each of NumPy's time units, except years and months, which vary.
SECONDS = {"W": Fraction(604_800), "D": Fraction(86_400), "h": Fraction(3600), "m": Fraction(60)}
SECONDS |= {
    name: Fraction(1, 1000**power)
    for power, name in enumerate(["s", "ms", "us", "ns", "ps", "fs", "as"])
}


def times(name: str, value: Any, count: int, unit: str | None, *, round_up: bool = False) -> Times:
    """`count` times, or one time that holds for all.

    A timestamp finer than the graph's unit is rounded down for a read and up for a write, so that
    rounding never lets a read see the future.
    """
    given = _checks.array(name, value)
    if given.dtype == object and all(isinstance(one, DATES) for one in given.flat):
        # Each is converted by itself, because they may have different units.
        counts = [_in_unit(name, np.asarray(_datetime64(it)), unit, round_up) for it in given.flat]
        given = np.array(counts, np.int64).reshape(given.shape)
    elif given.dtype.kind == "M":
        given = _in_unit(name, given, unit, round_up)
    return int64s(name, np.broadcast_to(given, count) if given.ndim == 0 else given, count)


def _in_unit(name: str, given: NDArray[Any], unit: str | None, round_up: bool) -> Times:
    """Timestamps as counts of `unit`."""
    if unit is None:
        raise InvalidArgument(f"{name} holds timestamps, but this graph's times are integers")
    if np.isnat(given).any():
        raise InvalidArgument(f"{name} has a missing time (NaT): fill it in, or leave it out")
    if np.datetime_data(given.dtype)[0] not in SECONDS:  # Years and months differ in length.
        given = given.astype("M8[D]")
    own_unit, multiple = np.datetime_data(given.dtype)
    ratio, counts = SECONDS[own_unit] * multiple / SECONDS[unit], given.astype(np.int64)
    if (too_far := np.abs(counts) > (MAX_INT64 - 1) // ratio.numerator).any():
        years = MAX_INT64 * SECONDS[unit] // (366 * SECONDS["D"])
        raise InvalidArgument(
            f"{name} holds {given[too_far].flat[0]}, which this graph's unit ({unit}) cannot hold:"
            f" give times within {years} years of 1970"
        )
    whole, rest = np.divmod(counts * ratio.numerator, ratio.denominator)
    return np.asarray(whole + (round_up & (rest != 0)), np.int64)


def span(name: str, value: Any, unit: str | None) -> int:
    """A length of time: an integer or, if the graph has timestamps, a timedelta or a text."""
    if not isinstance(value, datetime.timedelta | np.timedelta64 | str):
        count = _checks.integer(name, value, 0, MAX_INT64)
        if unit is not None and count:
            _question_bare_number(name, count, unit)
        return count
    if unit is None:
        raise InvalidArgument(f"{name} is {value!r}, but this graph's times are integers: give one")
    seconds = _seconds(value)
    if seconds is None or seconds < 0:
        raise InvalidArgument(f'{name} must be a length of time such as "30d", not {value!r}')
    if (count := seconds // SECONDS[unit]) > MAX_INT64:
        raise InvalidArgument(f"{name} is {value!r}, which this graph's unit ({unit}) cannot hold")
    return count


def _question_bare_number(name: str, count: int, unit: str) -> None:
    """Warns of, or refuses, a length of time that has no unit in a graph with timestamps.

    Such a number counts the graph's unit, such as milliseconds, but the user probably meant days or
    seconds.
    """
    seconds = count * SECONDS[unit]
    advice = 'give it a unit, as in "30d", or pass a timedelta'
    if seconds < 1:
        raise InvalidArgument(f"{name}={count} would mean {count} {unit} on this graph: {advice}")
    meant = (
        f"{float(seconds / SECONDS['D']):g} days" if seconds >= 3600 else f"{float(seconds):g} s"
    )
    warn(UserWarning(f"{name}={count} counts {unit} on this graph, which makes {meant}: {advice}"))


def _seconds(length: Any) -> Fraction | None:
    """The length of a timedelta or of a text such as `30d`, if it has a fixed one."""
    if isinstance(length, str):
        nanoseconds = _native.nanoseconds(length)
        return None if nanoseconds is None else nanoseconds * SECONDS["ns"]
    if hasattr(length, "to_timedelta64"):  # pandas has nanoseconds, which `timedelta` would lose.
        length = length.to_timedelta64()
    if isinstance(length, datetime.timedelta):
        return length // datetime.timedelta(microseconds=1) * SECONDS["us"]
    unit, multiple = np.datetime_data(length.dtype)
    if np.isnat(length) or unit not in SECONDS:
        return None
    return int(length.astype(np.int64)) * multiple * SECONDS[unit]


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
    """The bytes of the attributes of `count` edges, which must already be float32."""
    given = _checks.floats("edge_attr", value, np.float32)
    if dim == 0:
        raise InvalidArgument(
            "this graph was imported without edge attributes: leave out edge_attr"
        )
    if given.dtype != np.float32 and given.size > 0:
        raise InvalidArgument(
            f"edge_attr holds {given.dtype}, but edge attributes are float32: pass float32"
        )
    if given.shape != (count, dim) and not (given.shape == (count,) and (dim == 1 or count == 0)):
        raise InvalidArgument(
            f"edge_attr must have shape ({count}, {dim}), one row for each edge,"
            f" but has shape {given.shape}"
        )
    return given.tobytes()


def _datetime64(moment: Any) -> Any:
    """A date or a time, in UTC if it has a zone."""
    if hasattr(moment, "to_datetime64"):  # pandas has nanoseconds, which `datetime` would lose.
        return moment.to_datetime64()
    if isinstance(moment, datetime.datetime) and (offset := moment.utcoffset()) is not None:
        return np.datetime64(moment.replace(tzinfo=None)) - np.timedelta64(offset)
    return np.datetime64(moment)
