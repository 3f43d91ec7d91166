"""Writes a graph with types, times and string ids, for `shoal import --schema DIR/graph.toml`.

    python3 strings.py DIR EDGES

Accounts and merchants have tables, and devices have none. There are 13 edges for each account.
"""

import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

FILE_ROWS, GROUP_ROWS = 1 << 20, 1 << 16
MONTH_MS = 30 * 86_400_000
SCHEMA = """time = "t"
[nodes.account]
path = "account"
[nodes.merchant]
path = "merchant"
[[edges]]
type = ["account", "pays", "merchant"]
path = "pays"
[[edges]]
type = ["account", "uses", "device"]
path = "uses"
"""


def names(kind: str, numbers: np.ndarray) -> pa.Array:
    """Strings of 22 bytes."""
    digits = pc.utf8_lpad(pa.array(numbers).cast(pa.string()), 20, "0")
    return pc.binary_join_element_wise(kind, digits, "-")


def main(folder: Path, edges: int) -> None:
    """Writes one file at a time."""
    dice, accounts = np.random.default_rng(edges), edges // 13
    counts = {"account": accounts, "merchant": accounts // 50, "device": accounts // 2}
    sizes = {**counts, "pays": edges - edges // 10, "uses": edges // 10}
    for table in ("account", "merchant", "pays", "uses"):
        (folder / table).mkdir(parents=True)
        for start in range(0, sizes[table], FILE_ROWS):
            rows = np.arange(start, min(start + FILE_ROWS, sizes[table]))
            if table in counts:
                columns = {"id": names(table[0], rows), "x": dice.random(len(rows), np.float32)}
            else:
                to = "merchant" if table == "pays" else "device"
                src = dice.integers(0, accounts, len(rows))
                dst = (dice.random(len(rows)) ** 3 * counts[to]).astype(int)
                columns = {"src": names("a", src), "dst": names(to[0], dst)}
                columns["t"] = rows * (MONTH_MS // sizes[table])
            path = folder / table / f"{start:012}.parquet"
            pq.write_table(pa.table(columns), path, row_group_size=GROUP_ROWS)
    (folder / "graph.toml").write_text(SCHEMA)


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]))
