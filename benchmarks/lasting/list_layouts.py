"""Counts the reads that a batch of H makes of lists on disk, in several layouts.

    shoal generate payments --nodes 100000 --edges 10000000 --dim 1 --out DIR
    python list_layouts.py DIR/edges

The edges give each node its rate and its neighbors. Entries are evenly spread over time, and take
16 bytes. A batch has 1,024 seeds and fanouts of 15 and 10. See journal/sealed-lists.md.
"""

import sys

import numpy as np
import pyarrow.parquet as pq

DAYS, EDGES_A_DAY, PAGE_ENTRIES, GAP_PAGES = 180, 580_000, 256, 4

table, rng = pq.read_table(sys.argv[1]), np.random.default_rng(0)
_, ends = np.unique([table["src"].to_numpy(), table["dst"].to_numpy()], return_inverse=True)
ends = ends.reshape(2, -1)
degree = np.bincount(ends.ravel())
first = np.cumsum(degree) - degree
neighbors = ends[::-1].ravel()[np.argsort(ends.ravel())]
rate, before = (it * EDGES_A_DAY / ends.shape[1] for it in (degree, first))

seeds = rng.integers(len(degree), size=1024)
drawn = neighbors[first[seeds] + rng.integers(degree[seeds], size=(15, 1024))]
nodes = np.vstack([seeds, drawn]).ravel()
until = np.tile(rng.uniform(30, DAYS, 1024), 16)

for window in 7, 30:
    # Each node reads both ends of its window, and ten picks.
    shares = np.vstack([np.zeros(len(nodes)), np.ones(len(nodes)), rng.random((10, len(nodes)))])
    for span in DAYS, 22.5, 11.25, 5.625, 1:
        segment, within = np.divmod(until - window * shares, span)
        pages = segment * 2**32 + (before[nodes] * span + rate[nodes] * within) // PAGE_ENTRIES
        pages = np.unique(pages)
        gaps = np.diff(pages) - 1
        reads, read_pages = 1 + (gaps > GAP_PAGES).sum(), len(pages) + gaps[gaps <= GAP_PAGES].sum()
        print(
            f"window of {window} days, files of {span}: {len(pages)} pages,",
            f"or {reads} joined reads of {read_pages * 4096 / 1e6:.0f} MB",
        )
