"""Runs the reference workload once, with Rust or Python trainers, and prints one line of JSON.

In the `waits` phase a trainer wants a batch at a fixed period, longer than a batch takes: that is a
trainer with a slow step. `waiting_share` is the part of that phase that the worst one waited.
Other arguments go to `shoal bench`.
"""

import argparse
import csv
import json
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("trainers", choices=["rust", "python"])
args, more = parser.parse_known_args()

shoal = Path(sys.executable).with_name("shoal")
python = ["--python", sys.executable] if args.trainers == "python" else []
with tempfile.TemporaryDirectory() as logs:
    phases = ["--phases", "throughput,waits"]
    subprocess.run([shoal, "bench", "--logs", logs, *phases, *python, *more], stdout=sys.stderr)
    subprocess.run([shoal, "bench", "report", "--logs", logs, "--out", logs], capture_output=True)
    report = json.loads(Path(logs, "bench.json").read_text())
    waited = Counter()
    for row in csv.DictReader(Path(logs, "bench.csv").read_text().splitlines()):
        if row["what"] == "waits":
            waited[row["trainer"]] += float(row["done_s"]) - float(row["due_s"])

throughput, waits = report["phases"]
figures = {
    "trainers": args.trainers,
    **{key: report[key] for key in ("commit", "size", "batches_per_s", "batches_checked", "flaws")},
    "delivered_per_s": throughput["delivered_per_s"],
    "cpu_s_a_batch": throughput["per_batch"]["cpu_s"],
    "step_s": report["trainers"] / waits["due_per_s"],
    "wait_ms": waits["wait_ms"],
    "waiting_share": max(waited.values()) / waits["seconds"],
}
print(json.dumps(figures))
