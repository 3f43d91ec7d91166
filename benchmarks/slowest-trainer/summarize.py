"""Prints a line of CSV for each phase of each run: summarize.py RESULTS LOGS

RESULTS has what `shoal bench report` wrote, and LOGS has the logs of all machines. The timelines
and the logs are too large to keep, so this takes from them what the reports lack.
"""

import csv
import json
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from statistics import mean

STOLEN = 7  # Its place among the counters of /proc/stat.


def stolen_share(path: Path, start: float, end: float) -> float:
    """How much of a machine's time its hypervisor took between two Unix times."""
    lines = (line.split() for line in path.read_text().splitlines())
    samples = [list(map(int, line[2:10])) for line in lines if start <= float(line[0]) <= end]
    spent = [last - first for first, last in zip(samples[0], samples[-1], strict=True)]
    return spent[STOLEN] / sum(spent)


def phases(path: Path, logs: Path) -> Iterator[dict[str, object]]:
    report = json.loads(path.read_text())
    with path.with_suffix(".csv").open() as file:
        batches = [row for row in csv.DictReader(file) if row["what"] != "write"]
    arrivals = [(row["trainer"], float(row["done_s"])) for row in batches if row["outcome"] == "ok"]
    first_arrivals = dict(sorted(arrivals, key=lambda it: -it[1]))
    cold_start_s = max(first_arrivals.values()) - min(float(row["due_s"]) for row in batches)
    folder, began = logs / report["label"], report["began_unix_s"]
    faults = [float(events.read_text().split()[0]) - began for events in folder.glob("*.events")]

    for phase in report["phases"]:
        start, end = phase["from_s"], phase["from_s"] + phase["seconds"]
        counts = Counter(trainer for trainer, done in arrivals if start <= done < end)
        rates = [counts[trainer] / phase["seconds"] for trainer in first_arrivals]
        stolen = [stolen_share(cpu, began + start, began + end) for cpu in folder.glob("*.cpu")]
        yield {
            "run": report["label"],
            "phase": phase["phase"],
            "fault": int(any(at < end for at in faults)),
            "batches_per_s": round(phase["delivered_per_s"], 1),
            "slowest_trainer_per_s": round(min(rates), 2),
            "mean_trainer_per_s": round(mean(rates), 2),
            **{f"{key}_ms": round(value) for key, value in phase["wait_ms"].items()},
            "mb_a_batch": round(phase["per_batch"]["bytes"] / 1e6, 1),
            "busiest_server_over_mean": round(phase["busiest_server_over_mean"], 2),
            "write_p99_ms": round(phase["writes"]["acknowledgement_ms"]["p99"]),
            "most_stolen": round(max(stolen), 2),
            "cold_start_s": round(cold_start_s, 2),
            "run_checked": report["batches_checked"],
            "run_wrong": report["batches_wrong"],
            "run_failed_reads": report["read_errors"],
            "run_flaws": len(report["flaws"]),
        }


def main(results: str, logs: str) -> None:
    def began(path: Path) -> float:
        return float(json.loads(path.read_text())["began_unix_s"])

    reports = sorted(Path(results).glob("*.json"), key=began)
    rows = [row for path in reports for row in phases(path, Path(logs))]
    writer = csv.DictWriter(sys.stdout, list(rows[0]), lineterminator="\n")
    writer.writeheader()
    writer.writerows(rows)


if __name__ == "__main__":
    main(*sys.argv[1:])
