"""Writes a table in memory as a Parquet file, with every value as it was given.

Arrow and NumPy each change some values without a word when they convert a column, so this module
chooses how each kind of column is converted.
"""

import datetime
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np

from . import _checks, _times
from .errors import InvalidArgument

# Row groups are read in parallel, so a large table needs many.
ROW_GROUP_BYTES = 16 << 20
# The columns that an import reads without being told to.
ALWAYS_READ = ["x", "known_at", "shoal_*"]
# Parquet turns seconds into milliseconds. This tells the import which unit a column had.
IN_SECONDS = {"shoal.unit": "s"}
# What Arrow raises for a value that it cannot convert.
UNREADABLE = (TypeError, ValueError, NotImplementedError, OverflowError)


def write(
    name: str, table: Any, wanted: Sequence[str], path: Path, times: Sequence[str] | None = None
) -> None:
    """Writes the table that the argument `name` holds to `path`.

    A column that the import will not read may hold anything, so only its name is written. It gets a
    type that the import refuses to read, since mere nulls could be filled in. But if the table
    has none of the columns `times`, the import gets its timestamps and its text, to refuse them.
    """
    try:
        import pyarrow as pa
        import pyarrow.parquet as pq
    except ImportError:
        raise ImportError("importing a table in memory needs Arrow: pip install pyarrow") from None
    wanted = [*wanted, *ALWAYS_READ]

    def convert(columns: Iterable[tuple[Any, Any]], how: Callable[[Any, str, Any], Any]) -> Any:
        columns = list(columns)
        titles, arrays = [str(title) for title, _ in columns], []
        lacks_times = times is not None and not any(is_among(it, times) for it in titles)
        for title, (_, column) in zip(titles, columns, strict=True):
            if is_among(title, wanted):
                with _refusing(f"{name} has a column {title} that cannot be read"):
                    arrays.append(how(pa, title, column))
            else:
                arrays.append(_if_like_times(pa, how, title, column) if lacks_times else None)
        nulls = pa.nulls(next((len(it) for it in arrays if it is not None), 0), pa.binary())
        return pa.table([nulls if it is None else it for it in arrays], names=titles)

    def plain(batch: Any) -> Any:
        return convert(zip(batch.schema.names, batch.columns, strict=True), _decoded)

    with _refusing(f"{name} must be a path, a DataFrame, an Arrow table or a dict of arrays"):
        if hasattr(table, "reset_index"):
            # A frame may keep its ids in a named index.
            unnamed = all(it is None or it in table.columns for it in table.index.names)
            table = convert(table.reset_index(drop=unnamed).items(), _series)
        elif isinstance(table, Mapping):
            table = convert(table.items(), _column)
        batches = pa.RecordBatchReader.from_stream(table)
        schema = plain(pa.Table.from_batches([], batches.schema)).schema
        for at, field in enumerate(schema):
            if pa.types.is_timestamp(field.type) and field.type.unit == "s":
                schema = schema.set(at, field.with_metadata(IN_SECONDS))
        with pq.ParquetWriter(path, schema, compression="none") as writer:
            for batch in map(plain, batches):
                rows = max(1, len(batch) * ROW_GROUP_BYTES // max(1, batch.nbytes))
                writer.write_table(batch, row_group_size=rows)


def _if_like_times(pa: Any, how: Callable[[Any, str, Any], Any], title: str, column: Any) -> Any:
    """A column as an Arrow array, if it holds timestamps, or text that might."""
    try:
        array = how(pa, title, column)
        kind = array.type.value_type if pa.types.is_dictionary(array.type) else array.type
    except (InvalidArgument, AttributeError, *UNREADABLE):
        return None
    is_text = str(kind) in ("string", "large_string", "string_view")
    return array if is_text or pa.types.is_timestamp(kind) or pa.types.is_date(kind) else None


def objects_in(table: Any, names: Sequence[str]) -> Iterator[Any]:
    """The Python objects in some columns of a frame or a dict. Typed arrays have none."""
    for title, column in table.items() if hasattr(table, "items") else ():
        if is_among(str(title), names) and (
            isinstance(column, list | tuple) or str(getattr(column, "dtype", "")) == "object"
        ):
            yield from column


def is_among(column: str, names: Iterable[str]) -> bool:
    """Whether the import may take one of `names`, which may end in `*`, to mean this column."""
    column, names = column.strip().lower(), [name.strip().lower() for name in names]
    return any(column.startswith(it[:-1]) if it.endswith("*") else column == it for it in names)


@contextmanager
def _refusing(problem: str) -> Iterator[None]:
    try:
        yield
    except InvalidArgument:
        raise
    except UNREADABLE as error:
        raise InvalidArgument(f"{problem}: {error}") from None


def _decoded(pa: Any, name: str, column: Any) -> Any:
    """An Arrow column with plain values in place of categories that Parquet cannot take."""
    kind = column.type
    # Parquet would keep neither the unit of such categories nor that they are periods.
    if pa.types.is_dictionary(kind) and (
        pa.types.is_temporal(kind.value_type) or isinstance(kind.value_type, pa.BaseExtensionType)
    ):
        chunks = column.chunks if isinstance(column, pa.ChunkedArray) else [column]
        return pa.chunked_array([it.dictionary_decode() for it in chunks], kind.value_type)
    if pa.types.is_dictionary(kind) and str(kind.value_type) == "string_view":
        return column.cast(pa.dictionary(pa.int64(), pa.large_string())).cast(pa.large_string())
    return column


def _series(pa: Any, name: str, column: Any) -> Any:
    """A column of a pandas frame as an Arrow array."""
    array = pa.array(column, from_pandas=True)
    if pa.types.is_temporal(array.type) and column.dtype == object:
        return _objects(pa, name, column.where(column.notna(), None).tolist())
    return array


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
        given, values = values, values.astype(f"M8[{unit if unit in ('s', 'us', 'ns') else 'ms'}]")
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
    has_zone = any(getattr(it, "tzinfo", None) for it in moments)
    if has_zone:
        _times.refuse_naive(name, values)
    return pa.array(moments, pa.timestamp(unit, "UTC" if has_zone else None), from_pandas=True)
