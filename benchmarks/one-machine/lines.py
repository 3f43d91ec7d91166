"""Prints a line of CSV for each phase of some reports of `shoal bench`.

A run with a flaw, such as a wrong batch, has no batches/s. Nor has one against a cluster that was
already up any CPU time, since its servers' is not known.
"""

import json
import sys
from pathlib import Path


def rounded(value: float | None, times: float = 1) -> str:
    return "" if value is None else f"{value * times:.{0 if value * times >= 100 else 1}f}"


for path in sys.argv[1:]:
    report = json.loads(Path(path).read_text())
    for phase in report["phases"]:
        batch, wait = phase["per_batch"] or {}, phase["wait_ms"] or {}
        acknowledged = (phase["writes"] or {}).get("acknowledgement_ms") or {}
        has_rate = phase["phase"] == "throughput" and not report["flaws"]
        watched = phase["cores_busy"]["servers"] is not None
        print(
            report["label"],
            phase["phase"],
            rounded(phase["delivered_per_s"] if has_rate else None),
            rounded(batch.get("cpu_s") if watched else None, 1e3),
            rounded(wait.get("p50")),
            rounded(wait.get("p99")),
            rounded(batch.get("bytes"), 1e-6),
            rounded(acknowledged.get("p99")),
            report["batches_checked"],
            report["batches_wrong"],
            report["read_errors"],
            sep=",",
        )
    for flaw in report["flaws"]:
        print(f"{report['label']} has no number: {flaw}")
