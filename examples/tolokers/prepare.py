"""Turns tolokers.npz into the two Parquet files that `shoal import` reads."""

import argparse
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("npz", type=Path)
parser.add_argument("--out", type=Path, required=True)
args = parser.parse_args()

data = np.load(args.npz)
x, edges = data["node_features"], data["edges"]
rows = pa.FixedSizeListArray.from_arrays(x.ravel(), x.shape[1])
args.out.mkdir(parents=True, exist_ok=True)
pq.write_table(pa.table({"id": np.arange(len(x)), "x": rows}), args.out / "nodes.parquet")
pq.write_table(pa.table({"src": edges[:, 0], "dst": edges[:, 1]}), args.out / "edges.parquet")
