"""An import, an ingest of files, an ingest of lines and a write all store a table alike."""

import decimal
import itertools
import json
import os
import random
from fractions import Fraction

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shoal
from servers import Servers

FIRST_SEED, END_SEED = map(int, os.environ.get("SHOAL_SEEDS", "0..17").split(".."))
INTEGERS = [f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)]
TYPES = [*map(pa.type_for_alias, [*INTEGERS, "bool", "float16", "float32", "float64", "string"])]
TYPES += [pa.large_string(), pa.decimal128(38, 0), pa.decimal128(30, 4), pa.decimal256(50, 2)]
NUMBERS = [0, 1, 3, -7, 100, 500, 2049, 65504, 2**24 + 1, 123456792, 2**31, 2**53 + 1, 2**62]
NUMBERS += [2**63, -(2**63), Fraction(1, 2), Fraction(-9, 4), Fraction(1, 10)]
DTYPES = ["float32", "float16", "int32", "int64"]
SHAPES = {
    "plain": lambda values: values[:2],
    "categories": lambda values: pa.DictionaryArray.from_arrays([0, 1], values),
    "list": lambda values: pa.ListArray.from_arrays([0, 2, 4], values),
    "large list": lambda values: pa.LargeListArray.from_arrays([0, 2, 4], values),
    "fixed list": lambda values: pa.FixedSizeListArray.from_arrays(values, 2),
}


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with Servers(tmp_path_factory.mktemp("server"), 1) as server:
        yield server.up()


def as_type(number, kind):
    """An array of this type with about that number, or None if the type holds no such value."""
    digits = decimal.Decimal(number.numerator) / number.denominator
    if pa.types.is_floating(kind):
        fits = abs(number) <= 65504 or kind != pa.float16()
        return pa.array(np.array([float(number)], kind.to_pandas_dtype())) if fits else None
    try:
        return pa.array([str(digits)]).cast(kind)
    except pa.ArrowInvalid:
        return None


def holds(dtype, value):
    if dtype.startswith("int"):
        return value.denominator == 1 and np.iinfo(dtype).min <= value <= np.iinfo(dtype).max
    fits = abs(value) <= int(np.finfo(dtype).max)
    return fits and Fraction(np.array(float(value), dtype).item()) == value


@pytest.mark.parametrize("seed", range(FIRST_SEED, END_SEED))
def test_each_way_stores_the_exact_values_or_names_the_column(server, tmp_path, seed):
    dice, kind = random.Random(seed), TYPES[seed % len(TYPES)]
    pool = [it for number in NUMBERS if (it := as_type(number, kind)) is not None]
    dtype, shape = dice.choice(DTYPES), dice.choice(list(SHAPES))
    fitting = [it for it in pool if holds(dtype, Fraction(it[0].as_py()))]
    values = [dice.choice(dice.choice([pool, fitting])), *dice.choices(fitting, k=3)]
    if shape == "categories" and values[0] == values[1]:
        shape = "plain"
    column = SHAPES[shape](pa.concat_arrays(values[: 2 if shape == "categories" else 4]))
    rows = [[*(it if isinstance(it, list) else [it]), 5] for it in column.to_pylist()]
    rows = [list(map(Fraction, row)) for row in rows]
    fits = all(holds(dtype, it) for it in itertools.chain(*rows))

    def table(first):
        return pa.table({"OTHER": [5, 5], "id": [first, first + 1], " Amount": column})

    def load(name, nodes):
        options = {"features": ["amount", "other"], "dtype": dtype, "name": name, "partitions": 1}
        return shoal.import_graph(server.address, nodes, {"src": [0], "dst": [0]}, **options)

    def ingest(*options, lines=""):
        done = server.command("ingest", "--graph", name, *options, input=lines)
        if done.returncode:
            raise shoal.InvalidArgument(done.stderr.partition("error: ")[2])

    name = f"seed-{seed}"
    graph = load(name, {"id": [0], "amount": [[0] * (len(rows[0]) - 1)], "other": [0]})
    pq.write_table(table(2), tmp_path / "rows")
    lines = "".join(json.dumps(it, default=str) + "\n" for it in table(4).to_pylist())
    ways = {
        0: lambda: load(f"{name}-imported", table(0)),
        2: lambda: ingest("--name", "files", "--nodes", tmp_path / "rows"),
        4: lambda: ingest("--name", "lines", lines=lines),
        6: lambda: graph.write(ids=[6, 7], x=table(6)),
    }
    # In Parquet, such a list may hold the bits of bfloat16.
    may_be_bits = kind == pa.uint16() and "list" in shape and dtype.startswith("float")
    for first, way in ways.items():
        if not fits or (may_be_bits and first < 4):
            with pytest.raises(shoal.InvalidArgument, match=r"(?i)amount"):
                way()
            continue
        result = way()
        graph.bookmark("files")  # Later reads are at least as new as this.
        stored = (result if first == 0 else graph).features([first, first + 1]).x
        assert stored.dtype == dtype
        assert [list(map(Fraction, row)) for row in stored.tolist()] == rows
    for used in [name, f"{name}-imported"][: 1 + (fits and not may_be_bits)]:
        server.must("drop", used, "--force")
