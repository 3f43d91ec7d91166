"""Turns the times and edge data that a caller passed into the graph's own units, or refuses them.

`unit` is the NumPy name of what the graph's timestamps count, or None if its times are plain
integers. NumPy wraps around silently when it converts a time to a finer unit, so the conversions
here are done on integers, and checked.
"""

import datetime
from collections.abc import Iterable
from fractions import Fraction
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _checks, _native
from ._schema import Relation
from .errors import InvalidArgument

Times = NDArray[np.int64]

MAX_INT64 = 2**63 - 1
DATES = datetime.date | np.datetime64
# The length in seconds of each of NumPy's time units, except years and months, which vary.
SECONDS = {"W": Fraction(604_800), "D": Fraction(86_400), "h": Fraction(3600), "m": Fraction(60)}
SECONDS |= {
    name: Fraction(1, 1000**power)
    for power, name in enumerate(["s", "ms", "us", "ns", "ps", "fs", "as"])
}


def times(
    name: str, value: Any, count: int, unit: str | None, has_zone: bool, *, exact: bool = False
) -> Times:
    """`count` times, or one time that holds for all. `has_zone` is said of the graph's own times.

    A timestamp finer than the graph's unit is rounded down, which changes nothing that a read
    sees. A write's times must be `exact`.
    """
    if (plain := _plain(value, count)) is not None:
        return plain
    given = _checks.array(name, value)
    if given.dtype == object and all(isinstance(one, DATES) for one in given.flat):
        if has_zone:
            refuse_naive(name, given.flat)
        # Each is converted by itself, because they may have different units.
        counts = [_in_unit(name, np.asarray(_datetime64(it)), unit, exact) for it in given.flat]
        given = np.array(counts, np.int64).reshape(given.shape)
    elif given.dtype.kind == "M":
        given = _in_unit(name, given, unit, exact)
    return int64s(name, np.broadcast_to(given, count) if given.ndim == 0 else given, count)


def _plain(value: Any, count: int) -> Times | None:
    """The quick way for a few times that are Python's integers."""
    values = [value] * count if type(value) is int and count <= _checks.FEW else value
    is_plain = _checks.are_plain(values, -MAX_INT64) and len(values) == count
    return np.array(values, np.int64) if is_plain else None


def is_naive(moment: Any) -> bool:
    """Whether this is a `datetime` without a zone. NaT, which is unequal to itself, is not."""
    return isinstance(moment, datetime.datetime) and moment == moment and moment.utcoffset() is None


def refuse_naive(name: str, moments: Iterable[Any]) -> None:
    """Raises if a time may be meant as a local one. It would be hours off, and leak or be late."""
    for moment in filter(is_naive, moments):
        raise InvalidArgument(
            f"{name} holds {moment}, which has no time zone, although the graph's times have one:"
            " give it its zone, as `datetime.now(timezone.utc)` does"
        )


def _in_unit(name: str, given: NDArray[Any], unit: str | None, exact: bool) -> Times:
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
    if exact and rest.any():
        raise InvalidArgument(
            f"{name} holds {given[rest != 0].flat[0]}, which is finer than this graph's unit"
            f' ({unit}): round it first, as with `.astype("M8[{unit}]")`'
        )
    return np.asarray(whole, np.int64)


def as_of(
    name: str, value: Any, count: int, unit: str | None, has_zone: bool, source: _native.Source
) -> Times:
    """The times as of which `count` nodes are read.

    On a graph with timestamps, a plain integer counts the graph's unit, and is checked for that.
    """
    if unit is None and (plain := _plain(value, count)) is not None:
        return plain
    given = _checks.array(name, value)
    counts = times(name, given, count, unit, has_zone)
    if unit is not None and given.dtype.kind in "iu" and count:
        source.check_unit(name, (int(counts.min()), int(counts.max())))
    return counts


def real_seconds(name: str, value: Any) -> float:
    """A length of real time, given as a text, a timedelta or a number of seconds."""
    if isinstance(value, datetime.timedelta | np.timedelta64 | str):
        seconds: Fraction | float | None = _seconds(value)
    else:
        seconds = _checks.seconds(name, value)
    if seconds is None or seconds <= 0:
        raise InvalidArgument(f'{name} must be a length of time such as "30s", not {value!r}')
    return float(seconds)


def span(name: str, value: Any, unit: str | None) -> int:
    """A length of time: a timedelta or a text if the graph has timestamps, and else an integer."""
    if not isinstance(value, datetime.timedelta | np.timedelta64 | str):
        count = _checks.integer(name, value, 0, MAX_INT64)
        if unit is not None and count:
            raise InvalidArgument(
                f"{name}={count} would mean {count} {unit} on this graph: give it a unit, as in"
                ' "30d", or pass a timedelta'
            )
        return count
    if unit is None:
        raise InvalidArgument(f"{name} is {value!r}, but this graph's times are integers: give one")
    seconds = _seconds(value)
    if seconds is None or seconds < 0:
        raise InvalidArgument(f'{name} must be a length of time such as "30d", not {value!r}')
    if (count := seconds // SECONDS[unit]) > MAX_INT64:
        raise InvalidArgument(f"{name} is {value!r}, which this graph's unit ({unit}) cannot hold")
    return count


def slice_length(value: Any, has_times: bool, unit: str | None) -> int | None:
    """A loader's `time_slice`, in the graph's unit."""
    if value is None:
        return None
    if not has_times:
        raise InvalidArgument(
            "time_slice orders the seeds by their times: also pass input_time, or edge_label_time"
            " for pairs"
        )
    if (length := span("time_slice", value, unit)) == 0:
        raise InvalidArgument(f"time_slice must be at least one unit of time, not {value!r}")
    return length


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
    has_times: bool, window: Any, strategy: Any, disjoint: Any, induced: Any, unit: str | None
) -> dict[str, Any]:
    """The arguments about time that all batches of a call or a loader share."""
    if strategy not in ("uniform", "last"):
        raise InvalidArgument(f"temporal_strategy must be 'uniform' or 'last', not {strategy!r}")
    if not has_times and (window is not None or strategy == "last"):
        raise InvalidArgument(
            "time_window and temporal_strategy count back from each seed's time: also pass"
            " input_time, or edge_label_time for pairs"
        )
    disjoint = _checks.flag("disjoint", disjoint) or has_times
    if _checks.flag("induced", induced) and disjoint:
        raise InvalidArgument(
            "the seeds of an induced subgraph share it, so they cannot have times or be disjoint"
        )
    return {
        "disjoint": disjoint,
        "induced": bool(induced),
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


def edge_attr(value: Any, count: int, relation: Relation) -> bytes:
    """The bytes of the attributes of `count` edges, which must already be float32."""
    who = str(relation.key) if relation.key[1] else "this graph"
    name, dim = f"edge_attr of {who}" if relation.key[1] else "edge_attr", relation.dim
    given = _checks.floats(name, value, np.float32)
    if dim == 0:
        raise InvalidArgument(f"{who} was imported without edge attributes: leave out edge_attr")
    if given.dtype != np.float32 and given.size > 0:
        raise InvalidArgument(
            f"{name} holds {given.dtype}, but edge attributes are float32: pass float32"
        )
    if given.shape != (count, dim) and not (given.shape == (count,) and (dim == 1 or count == 0)):
        raise InvalidArgument(
            f"{name} must have shape ({count}, {dim}), one row for each edge,"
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
