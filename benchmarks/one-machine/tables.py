"""Rewrites the two tables of this folder's README from runs.csv: python tables.py"""

import csv
import re
from pathlib import Path
from statistics import median

HERE = Path(__file__).parent
NAMES = {
    "new": "this release",
    "aad1a64": "the first version",
    "a8c6e2c8": "the base",
    "e027503d": "the last release",
    "pyg": "PyG",
}
# What is compared, its case, the other case and build, the column, and the target for the ratio.
COMPARISONS = [
    ("U8", "U8", "U8", "a8c6e2c8", "batches_per_s", 1.5),
    ("U8 at home, over shuffled", "U8-home", "U8", "a8c6e2c8", "batches_per_s", 2.0),
    ("its bytes", "U8-home", "U8", "a8c6e2c8", "mb", 0.6),
    ("U8 with feeds, over U8 without", "U8-feeds", "U8", "new", "batches_per_s", 0.9),
    ("U8's slowest 1%", "U8", "U8", "a8c6e2c8", "p99_ms", 1.0),
    ("the same, with a paused server", "U8-paused", "U8-paused", "a8c6e2c8", "p99_ms", 1.0),
    ("timed M", "timed", "timed", "a8c6e2c8", "batches_per_s", 1.35),
    ("timed M under TLS", "timed-tls", "timed-tls", "a8c6e2c8", "batches_per_s", 1.45),
    ("M on one host", "M", "M", "aad1a64", "batches_per_s", 1.0),
    ("M over sockets", "M-sockets", "M-sockets", "aad1a64", "batches_per_s", 1.0),
    ("M under TLS", "M-tls", "M-tls", "aad1a64", "batches_per_s", 1.0),
    ("M on one host", "M", "M", "pyg", "batches_per_s", 2.0),
    (
        "the same without writes, which PyG lacks",
        "M-no-writes",
        "M-no-writes",
        "pyg",
        "batches_per_s",
        2.0,
    ),
    ("U32 on one host", "U32-host", "U32-host", "pyg", "batches_per_s", 2.0),
    ("M on one host", "M", "M", "e027503d", "batches_per_s", None),
    ("U8", "U8", "U8", "e027503d", "batches_per_s", None),
]
RUNS = list(csv.DictReader((HERE / "runs.csv").read_text().splitlines()))


def column(case: str, build: str, name: str) -> list[str]:
    return [it[name] for it in RUNS if (it["case"], it["build"]) == (case, build) and it[name]]


def ratios() -> list[str]:
    lines = [
        "| this release | over | ratio of medians | runs of each | target |",
        "| --- " * 5 + "|",
    ]
    for words, case, other_case, other, name, target in COMPARISONS:
        own, theirs = column(case, "new", name), column(other_case, other, name)
        ratio, verdict = "not run", "" if target is None else f"{target}"
        if own and theirs:
            number = median(map(float, own)) / median(map(float, theirs))
            ratio = f"{number:.2f}"
            if target is not None:
                is_met = number >= target if name == "batches_per_s" else number <= target
                verdict += ": met" if is_met else ": **missed**"
        lines.append(
            f"| {words} | {NAMES[other]} | {ratio} | {len(own)}, {len(theirs)} | {verdict} |"
        )
    return lines


def runs() -> list[str]:
    lines = ["| case | build | batches/s | CPU ms a batch | slowest 1%, ms |", "| --- " * 5 + "|"]
    for case, build in sorted({(it["case"], it["build"]) for it in RUNS}):
        cells = [", ".join(column(case, build, it)) for it in ("batches_per_s", "cpu_ms", "p99_ms")]
        lines.append(f"| {case} | {NAMES[build]} | {' | '.join(cells)} |")
    return lines


text = (HERE / "README.md").read_text()
for lines in ratios(), runs():
    text = re.sub(rf"(?m)^{re.escape(lines[0])}\n(\|.*\n)*", "\n".join([*lines, ""]), text)
(HERE / "README.md").write_text(text)
