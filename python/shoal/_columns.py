"""Matches the columns of a write's rows to the graph's by name, as an import does."""

from collections.abc import Mapping
from numbers import Integral
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _checks, _native
from ._schema import Group
from .errors import InvalidArgument

# A table that has one of these columns holds whole records, and not only their values.
ID_COLUMNS = ["id", "src", "dst"]


def in_order(name: str, value: Any, group: Group) -> Any:
    """The rows in `value`, with their values in the order of the `group`'s columns.

    Rows that do not name their columns are returned as they are.
    """
    given = named_columns(name, value)
    titles, wanted = [str(title) for title, _ in given], group.columns or [group.name]
    places = _native.find_columns(wanted, titles)
    # The values of a single column have no names, so other columns may give them in order.
    may_be_listed = not group.columns or (len(wanted) == 1 and group.dim > 1)
    may_be_listed &= set(_native.find_columns(ID_COLUMNS, titles)) == {None}
    if None not in places:
        parts = _converted(name, [given[at] for at in places if at is not None], group.dtype)
        widths = [part.shape[1] if part.ndim == 2 else 1 for part in parts]
        if widths == (own := group.widths or [group.dim]) or not len(parts[0]):
            return np.column_stack(parts)
        if not may_be_listed:
            raise InvalidArgument(
                f"the columns {wanted} of {name} have {widths} values, and in the graph {own}"
            )
    # A frame without names numbers its columns. But numbers may be names too, as in a crosstab.
    elif not given or (
        all(isinstance(title, Integral) for title, _ in given)
        and not any(it.lstrip("-").isdigit() or it in titles for it in wanted)
    ):
        # A table's small integers are counts or flags, and never the bits of a float.
        if not given or group.dtype not in _checks.TORCH_BITS:
            return value
    elif not may_be_listed:
        raise InvalidArgument(
            f"{name} has the columns {titles}, and needs one called"
            f" {wanted[places.index(None)]!r}: name them {wanted}, or pass an array"
        )
    return np.column_stack(_converted(name, given, group.dtype))


def used(name: str, value: Any, group: Group) -> set[int]:
    """The places of those columns of `value` that the `group` has by name."""
    titles = [str(title) for title, _ in named_columns(name, value)]
    return {at for at in _native.find_columns(group.columns, titles) if at is not None}


def named_columns(name: str, value: Any) -> list[tuple[Any, Any]]:
    """Each column of a table with its name. There are none if `value` is a bare array."""
    if isinstance(value, Mapping):
        return list(value.items())
    if isinstance(value, np.ndarray):
        return [(title, value[title]) for title in value.dtype.names or ()]
    if isinstance(value, list | tuple):
        return _of_rows(name, value)
    # A pandas frame has an attribute for each column, so only its class says what it is.
    kind = type(value)
    if hasattr(kind, "column_names"):
        return [(title, value[title]) for title in _distinct(name, value.column_names)]
    if hasattr(kind, "columns") and hasattr(kind, "items"):
        return list(value.items())
    if hasattr(kind, "columns"):
        return [(title, value[title]) for title in value.columns]
    if hasattr(kind, "struct") and hasattr(value.dtype, "fields") and value.dtype.fields:
        return named_columns(name, value.struct.unnest())
    return []


def _distinct(name: str, titles: list[Any]) -> list[Any]:
    if len(set(titles)) < len(titles):
        raise InvalidArgument(f"{name} has the columns {titles}: give each a name of its own")
    return titles


def _of_rows(name: str, rows: Any) -> list[tuple[Any, Any]]:
    """The columns of a list of dicts, of named tuples, or of the rows of a frame."""

    def fields(row: Any) -> dict[Any, Any]:
        if hasattr(type(row), "_asdict"):
            return dict(row._asdict())
        if hasattr(type(row), "asDict"):  # A row of PySpark's.
            return dict(zip(_distinct(name, list(row.__fields__)), row, strict=True))
        if isinstance(row, np.void):
            return {title: row[title] for title in row.dtype.names or ()}
        if hasattr(type(row), "keys"):
            return {title: row[title] for title in _distinct(name, list(row.keys()))}
        return {}

    if not rows or not (first := fields(rows[0])):
        return []
    named = list(map(fields, rows))
    if any(row.keys() != first.keys() for row in named):
        raise InvalidArgument(f"every row of {name} must have the columns {list(first)}")
    return [(title, [row[title] for row in named]) for title in first]


def _converted(name: str, columns: list[tuple[Any, Any]], dtype: str) -> list[NDArray[Any]]:
    """Each column as the graph's `dtype`. Libraries may round when they join mixed types."""
    wanted = np.dtype(_checks.NUMPY_DTYPES[dtype])
    parts: list[NDArray[Any]] = []
    for title, column in columns:
        who = f"the column {title} of {name}"
        is_plain = wanted.kind == "f"
        part = _checks.floats(who, column, wanted) if is_plain else _checks.array(who, column)
        if part.dtype == object and part.ndim == 1 and len(part):  # It may hold a list in each row.
            if _checks.has_nulls(column):
                raise InvalidArgument(f"{who} has nulls: replace them")
            if np.ndim(part[0]):
                part = _checks.array(who, column := list(part))
        # NumPy makes floats of all the numbers in a list of mixed types, and rounds large integers.
        if isinstance(column, list | tuple) and part.dtype == float and (abs(part) >= 2**53).any():
            part = np.array(column, object)
        if part.ndim not in (1, 2) or len(part) != len(parts[0] if parts else part):
            raise InvalidArgument(f"{who} must have one number or one list for each row")
        parts.append(_checks.exactly(who, part, dtype))
    return parts
