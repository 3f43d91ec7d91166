"""Converts arguments into exactly what the client needs, or raises an error that names them.

Nothing is converted if that could change its value: a float is never taken for an id, nor a
float64 array for float32 rows.
"""

import math
import numbers
import operator
import os
import secrets
import sys
from pathlib import Path
from typing import Any

import numpy as np

# NumPy would import these on first use. A child that was forked just then would wait for ever.
import numpy.ma
import numpy.random
from numpy.typing import NDArray

from . import _native
from .errors import InvalidArgument

Ids = NDArray[np.int64]

MAX_UINT64 = 2**64 - 1
MAX_INT32 = 2**31 - 1
FEW = 16
# A year. It stands for "no limit", and is small enough not to overflow when added to a time.
MAX_SECONDS = 365 * 86_400.0

# NumPy has no bfloat16 or 8-bit floats, so those rows are handed over as their bits.
NUMPY_DTYPES = {
    "float32": np.float32,
    "float16": np.float16,
    "bfloat16": np.uint16,
    "float8_e4m3fn": np.uint8,
    "int32": np.int32,
    "int64": np.int64,
}
# The types that rows can be read as, and those that they can be stored as.
READ_DTYPES = [name for name in NUMPY_DTYPES if not name.startswith("int")]
STORED_DTYPES = list(NUMPY_DTYPES)
# For each type that NumPy lacks, the type of tensor through which it is viewed as bits.
TORCH_BITS = {"bfloat16": "int16", "float8_e4m3fn": "uint8"}


def array(name: str, value: Any) -> NDArray[Any]:
    """`value` as an array, which may share its memory."""
    if type(value) is np.ndarray:
        return value
    parts = value if isinstance(value, list | tuple) else [value]
    may_be_masked = any(issubclass(kind, np.ma.MaskedArray) for kind in set(map(type, parts)))
    if may_be_masked and any(map(np.ma.is_masked, parts)):
        raise InvalidArgument(f"{name} has masked values: replace them, as `filled()` does")
    try:
        given: NDArray[Any] = np.asarray(value.detach().cpu() if _is_tensor(value) else value)
    except (TypeError, ValueError, OverflowError) as error:
        raise InvalidArgument(f"{name} must be an array, a tensor or a list: {error}") from None
    is_converted = given.dtype.kind == "f" and not (given is value or _is_tensor(value))
    if ((is_converted and np.isnan(given).any()) or _is_encoded(value)) and has_nulls(value):
        how = ", or pass an array with NaN if that is what you mean" if is_converted else ""
        raise InvalidArgument(f"{name} has nulls: replace them{how}")
    if given.dtype.kind == "M" and isinstance(value, list | tuple):
        # NumPy has given all these times the finest of their units, in which some may wrap around.
        for one, merged in zip(value, given, strict=True):
            own = np.asarray(one)
            if own.dtype != given.dtype and np.any(
                ~np.isnat(own) & (merged.astype(own.dtype) != own)
            ):
                raise InvalidArgument(
                    f"{name} holds {one}, which its finest unit, {given.dtype}, cannot hold:"
                    " give all of its times one unit"
                )
    return given


def _is_encoded(value: Any) -> bool:
    """Whether `value` has a dictionary of Arrow's, whose nulls reach NumPy as other values."""
    if isinstance(value, list | tuple):
        is_arrow = any(kind.__module__.startswith("pyarrow") for kind in set(map(type, value)))
        return is_arrow and any(map(_is_encoded, value))
    return type(value).__module__.startswith("pyarrow") and any(
        "dictionary<" in str(getattr(value, it, "")) for it in ("type", "schema")
    )


def has_nulls(value: Any) -> bool:
    """Whether `value` holds a null of Arrow, Polars or pandas, which NumPy turns into NaN."""
    kind = type(value)
    library = kind.__module__.partition(".")[0]
    # In pandas a NaN is how a float says that it is missing, as after a left join.
    if library == "pandas" and hasattr(kind, "isna") and np.asarray(value.isna()).any():
        return True
    if library in ("pyarrow", "polars", "pandas"):
        for lister in ("to_pylist", "rows", "to_list", "tolist"):
            if hasattr(kind, lister):
                return has_nulls(getattr(value, lister)())
        if kind.__name__ == "DataFrame":
            return has_nulls(value.astype(object).to_numpy().tolist())
    if isinstance(value, dict | list | tuple):
        return any(map(has_nulls, value.values() if isinstance(value, dict) else value))
    return value is None or value is np.ma.masked or kind.__name__ == "NAType"


def are_plain(value: Any, least: int) -> bool:
    """Whether `value` is a short list of Python's integers that fit int64, as a scorer gives.

    NumPy's checks of so few would take much of a small read's time.
    """
    if type(value) is not list or len(value) > FEW:
        return False
    return all(type(it) is int and least <= it < 2**63 for it in value)


def ids(name: str, value: Any) -> Ids:
    """A one-dimensional array of node ids."""
    if are_plain(value, 0):
        return np.array(value, np.int64)
    given = array(name, value)
    if given.ndim != 1:
        shape = f"has shape {given.shape}" if given.ndim else f"is of type {type(value).__name__}"
        raise InvalidArgument(f"{name} must be a flat array or list of ids, but {shape}")
    if given.size == 0:
        return np.empty(0, np.int64)
    if given.dtype.kind not in "iu":
        raise InvalidArgument(
            f"{name} must hold integers from 0 to 2**63 - 1, but holds {given.dtype}"
        )
    result = np.ascontiguousarray(given, np.int64)
    if result.min() < 0:
        at = int(result.argmin())
        raise InvalidArgument(f"{name}[{at}] is {given[at]}, but ids run from 0 to 2**63 - 1")
    return result


def floats(name: str, value: Any, dtype: Any) -> NDArray[Any]:
    """`value` as an array. Plain Python numbers have no dtype, so they become `dtype`."""
    given = array(name, value)
    plain = isinstance(value, list | tuple) and not any(hasattr(row, "dtype") for row in value)
    if not (plain and given.dtype.kind in "bif"):
        return given
    with np.errstate(over="ignore"):
        rounded: NDArray[Any] = given.astype(dtype)
    if len(large := given[np.isinf(rounded) & np.isfinite(given)]):
        raise InvalidArgument(
            f"{name} holds {large[0]:g}, which is too large for {rounded.dtype}: scale or clip it"
        )
    # A float is taken to mean the nearest of `dtype`, as in NumPy. An integer may be a code.
    if (changed := (rounded != given) & (given == np.trunc(given + 0.0))).any():
        for number in np.array(value, object)[changed]:
            if isinstance(number, int | np.integer):
                raise InvalidArgument(
                    f"{name} holds {number}, which {rounded.dtype} cannot hold exactly: to round"
                    f" it, pass an array of {rounded.dtype}"
                )
    return rounded


def exactly(name: str, given: NDArray[Any], dtype: str) -> NDArray[Any]:
    """The same numbers as `dtype`, which must hold each exactly. An import has the same rule."""
    kind, wanted = given.dtype.kind.replace("b", "i"), NUMPY_DTYPES[dtype]
    if given.size and (kind not in "iufOUT" or dtype in TORCH_BITS):
        raise _wrong_type(name, str(given.dtype), dtype)
    if given.dtype == wanted:
        return given
    try:
        if kind in "iuf" and given.itemsize <= 8:
            stored = _native.convert_numbers(given.astype(f"{kind}8").tobytes(), kind, dtype)
        else:
            # NumPy would print a float32 with too few digits.
            values = (it.item() if isinstance(it, np.generic) else it for it in given.flat)
            stored = _native.convert_texts(list(map(str, values)), dtype)
    except ValueError as error:
        raise InvalidArgument(f"{name} holds {error}: convert it to {dtype} first") from None
    return np.frombuffer(stored, wanted).reshape(given.shape)


def _wrong_type(name: str, given: str, dtype: str) -> InvalidArgument:
    bits = np.dtype(NUMPY_DTYPES[dtype])
    how = f"a {dtype} tensor, or its bits as {bits} in an array" if dtype in TORCH_BITS else dtype
    return InvalidArgument(f"{name} holds {given}, but this graph's rows are {dtype}: pass {how}")


def local_path(name: str, value: str | os.PathLike[str]) -> Path:
    """`value` as a path. A URL would name a folder such as `s3:`."""
    if "".join((path := Path(value)).parts[:1]).endswith(":"):
        raise InvalidArgument(f"{name} must be a path on this machine, and not a URL")
    return path


def rows(name: str, value: Any, count: int, dim: int, dtype: str) -> bytes:
    """The bytes of `count` rows, which must already be of their group's type.

    Integers may be of any type, as long as their values fit.
    """
    if _is_tensor(value) and (given := str(value.dtype).removeprefix("torch.")) in TORCH_BITS:
        x = array(name, value.detach().view(getattr(sys.modules["torch"], TORCH_BITS[given])))
    elif dtype.startswith("int"):
        x = array(name, value)
        if x.dtype.kind in "biu" and x.size:
            x = exactly(name, x, dtype)
        given = str(x.dtype)
    else:
        x = floats(name, value, np.float32 if dtype in TORCH_BITS else NUMPY_DTYPES[dtype])
        given = dtype if x.dtype == NUMPY_DTYPES[dtype] else str(x.dtype)
    if count == 0 and x.size == 0:
        return b""
    if given != dtype:
        raise _wrong_type(name, given, dtype)
    if x.shape != (count, dim):
        raise InvalidArgument(
            f"{name} must have shape ({count}, {dim}), one row for each id, but has shape {x.shape}"
        )
    return x.tobytes()


def integer(name: str, value: Any, least: int = 0, most: int = MAX_UINT64) -> int:
    """A whole number within bounds."""
    try:
        number = None if isinstance(value, bool) else operator.index(value)
    except TypeError:
        number = None
    if number is None or not least <= number <= most:
        raise InvalidArgument(f"{name} must be an integer from {least} to {most}, not {value!r}")
    return number


def size(name: str, value: Any) -> int:
    """A number of bytes, which may be a float such as `2e9` or `0.1 * total`."""
    is_float = isinstance(value, float) and 0 <= value < math.inf
    return integer(name, int(value) if is_float else value)


def seed(value: Any) -> int:
    """The given seed, or a random one that fits an int64."""
    return secrets.randbits(63) if value is None else integer("seed", value)


def fanouts(value: Any) -> list[int]:
    """One fanout for each hop."""
    is_list = are_plain(value, -1)
    if not is_list and (isinstance(value, str | bytes) or array("fanouts", value).ndim != 1):
        raise InvalidArgument(f"fanouts must be a list such as [15, 10, 5], not {value!r}")
    return [integer("a fanout (-1 for all)", fanout, -1, MAX_INT32) for fanout in value]


def seconds(name: str, value: Any, *, zero: bool = False) -> float | None:
    """A length of time, if one was given."""
    if value is None:
        return None
    if isinstance(value, bool) or not isinstance(value, numbers.Real):
        raise InvalidArgument(f"{name} must be a number of seconds, not {value!r}")
    if math.isnan(value) or value < 0 or (value == 0 and not zero):
        raise InvalidArgument(f"{name} must be more than 0 seconds, not {value!r}")
    return min(float(value), MAX_SECONDS)


def dtype(value: Any, allowed: list[str] = READ_DTYPES) -> str | None:
    """The name of a type of rows, if one is given. PyTorch's and NumPy's types will do too."""
    if value is None:
        return None
    name = str(getattr(value, "__name__", value)).removeprefix("torch.")
    if name not in allowed:
        raise InvalidArgument(f"dtype must be one of {', '.join(allowed)}, not {value!r}")
    return name


def text(name: str, value: Any) -> str:
    """A string that is not empty."""
    if not isinstance(value, str) or not value:
        raise InvalidArgument(f"{name} must be a string that is not empty, not {value!r}")
    try:
        value.encode()
    except UnicodeEncodeError:
        raise InvalidArgument(f"{name} must be valid Unicode, not {value!r}") from None
    return value


def bookmark(value: Any) -> tuple[str, bytes, bytes]:
    """A bookmark's name, the value that it must hold, and its new value."""
    match value:
        case [name, str() | bytes() as expected, str() | bytes() as new]:
            return text("a bookmark's name", name), _as_bytes(expected), _as_bytes(new)
    raise InvalidArgument(
        f'bookmark must be (name, expected, new), such as ("payments", "", "120"), not {value!r}.'
        " The values are strings or bytes, and a new bookmark is empty"
    )


def _as_bytes(value: str | bytes) -> bytes:
    return value if isinstance(value, bytes) else value.encode()


def flag(name: str, value: Any) -> bool:
    """True or False."""
    if not isinstance(value, bool | np.bool_):
        raise InvalidArgument(f"{name} must be True or False, not {value!r}")
    return bool(value)


def _is_tensor(value: Any) -> bool:
    torch = sys.modules.get("torch")
    return torch is not None and isinstance(value, torch.Tensor)
