"""Prints the waits and throughput between the events of timelines: windows.py LABEL.csv.gz ...

Waits count in the window in which they were due, and deliveries in that in which they came.
"""

import csv
import gzip
import json
import sys
from itertools import pairwise
from pathlib import Path

import numpy as np


def describe(path: Path) -> None:
    stem = path.with_name(path.name.removesuffix(".csv.gz"))
    began = json.loads(Path(f"{stem}.json").read_text())["began_unix_s"]
    with gzip.open(path, "rt") as file:
        rows = [row for row in csv.DictReader(file) if row["what"] != "write"]
    due, done = (np.array([float(row[key]) for row in rows]) for key in ("due_s", "done_s"))
    ok = np.array([row["outcome"] == "ok" for row in rows])
    lines = (line.split(maxsplit=1) for line in Path(f"{stem}.events").read_text().splitlines())
    events = sorted((float(unix) - began, what) for unix, what in lines)

    print(f"\n{stem.name:40} seconds  batches/s    p50    p99  worst  failed")
    for (start, what), (end, _) in pairwise([*events, (due.max(), "")]):
        asked = (start <= due) & (due < end)
        if end - start < 1 or not (asked & ok).any():
            continue
        rate = (ok & (start <= done) & (done < end)).sum() / (end - start)
        p50, p99, worst = np.percentile(1e3 * (done - due)[asked & ok], [50, 99, 100])
        waits = f"{p50:6.0f} {p99:6.0f} {worst:6.0f}"
        print(f"{what:40} {end - start:7.0f} {rate:10.1f} {waits} {(asked & ~ok).sum():7}")


if __name__ == "__main__":
    for name in sys.argv[1:]:
        describe(Path(name))
