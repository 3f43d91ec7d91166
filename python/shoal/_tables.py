"""Writes a table in memory as a Parquet file, with every value as it was given.

Arrow and NumPy each change some values without a word when they convert a column, so this module
chooses how each kind of column is converted.
"""

import datetime
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np

from . import _checks
from .errors import InvalidArgument

# Row groups are read in parallel, so a large table needs many.
ROW_GROUP_BYTES = 16 << 20


def write(name: str, table: Any, path: Path) -> Path:
    """Writes the table that the argument `name` holds to `path`, and returns that."""
    try:
        import pyarrow as pa
        import pyarrow.parquet as pq
    except ImportError:
        raise ImportError("importing a table in memory needs Arrow: pip install pyarrow") from None
    try:
        if hasattr(table, "reset_index"):
            table = _from_pandas(pa, table)
        elif isinstance(table, Mapping):
            table = pa.table({key: _column(pa, key, value) for key, value in table.items()})
        batches = pa.RecordBatchReader.from_stream(table)
        with pq.ParquetWriter(path, batches.schema, compression="none") as writer:
            for batch in batches:
                rows = max(1, len(batch) * ROW_GROUP_BYTES // max(1, batch.nbytes))
                writer.write_batch(batch, row_group_size=rows)
    except InvalidArgument:
        raise
    except (TypeError, ValueError, NotImplementedError, OverflowError) as error:
        raise InvalidArgument(
            f"{name} must be a path, a DataFrame, an Arrow table or a dict of arrays: {error}"
        ) from None
    return path


def _from_pandas(pa: Any, frame: Any) -> Any:
    # A frame may keep its ids in a named index.
    unnamed = all(level is None or level in frame.columns for level in frame.index.names)
    frame = frame.reset_index(drop=unnamed)
    table = pa.Table.from_pandas(frame, preserve_index=False)
    for at, field in enumerate(table.schema):
        column = frame.iloc[:, at]
        if pa.types.is_temporal(field.type) and column.dtype == object:
            moments = column.where(column.notna(), None).tolist()
            table = table.set_column(at, field.name, _objects(pa, field.name, moments))
    return table


def _column(pa: Any, name: str, value: Any) -> Any:
    """A value of a dict as an Arrow array, in which a matrix becomes a list for each row."""
    if isinstance(value, list | tuple):
        return _objects(pa, name, value)
    if not hasattr(value, "ndim"):
        return value
    if hasattr(getattr(value, "dtype", None), "na_value"):
        return pa.array(value)  # This is a type of pandas's own, whose nulls NumPy would lose.
    is_masked = isinstance(value, np.ma.MaskedArray)
    values = _checks.array(name, value.data if is_masked else value)
    if values.ndim not in (1, 2):
        return values
    nulls = np.ma.getmaskarray(value).ravel() if is_masked else None
    flat = _flat(pa, name, values.ravel(), nulls)
    return flat if values.ndim == 1 else pa.FixedSizeListArray.from_arrays(flat, values.shape[1])


def _flat(pa: Any, name: str, values: Any, nulls: Any) -> Any:
    """A one-dimensional NumPy array as an Arrow array."""
    if values.dtype.kind in "OUT":  # Arrow would end each of NumPy's strings at its first NUL.
        objects = np.ma.array(values.astype(object), mask=nulls).tolist()
        is_empty_text = values.dtype.kind != "O" and not any(objects)
        return pa.array(objects, pa.string()) if is_empty_text else _objects(pa, name, objects)
    if values.dtype.kind == "M":  # Arrow would take a unit of ten seconds for one of a second.
        unit, _ = np.datetime_data(values.dtype)
        given, values = values, values.astype(f"M8[{unit if unit in ('us', 'ns') else 'ms'}]")
        is_kept = (values.astype(given.dtype) == given) | np.isnat(given)
        if not np.all(is_kept if nulls is None else is_kept | nulls):
            raise InvalidArgument(f"{name} holds times that do not fit ms, us or ns: convert it")
        nulls = np.isnat(given) if nulls is None else np.isnat(given) | nulls
    return pa.array(values, mask=nulls)


def _objects(pa: Any, name: str, values: Any) -> Any:
    """A list of Python objects as an Arrow array.

    Arrow would give all times the type of the first, and so cut a time of day off after a date.
    """
    kinds = set(map(type, values)) - {type(None)}
    # Arrow would ignore the mask of a row, and take a unit of ten seconds for one of a second.
    if np.ma.MaskedArray in kinds:
        return pa.array([it.tolist() if np.ma.is_masked(it) else it for it in values])
    if kinds == {np.datetime64}:
        moments = [np.datetime64("NaT") if it is None else it for it in values]
        return _flat(pa, name, _checks.array(name, moments), None)
    if not any(issubclass(kind, datetime.date) for kind in kinds) or kinds == {datetime.date}:
        return pa.array(values)
    if not all(issubclass(kind, datetime.date) for kind in kinds):
        raise InvalidArgument(f"{name} mixes dates with other values: write all in the same way")
    moments = [
        datetime.datetime.combine(it, datetime.time())
        if it is not None and not isinstance(it, datetime.datetime)
        else it
        for it in values
    ]
    unit = "ns" if any(getattr(it, "nanosecond", 0) > 0 for it in moments) else "us"
    return pa.array(moments, pa.timestamp(unit), from_pandas=True)
