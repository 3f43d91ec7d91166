"""One round of a comparison: compare.py BUILDS SEED ROUND BUILD:CASE...

BUILDS has a folder for each build, with its `shoal` and `shoal-tools`. A case is one of case.sh's.
The build `pyg` runs M or U32-host, from the arrays that ../peers/run.sh left in BUILDS/pyg.
Each turn gets a line as in runs.csv. The exit status is 1 if one has no number.

A turn's batches are checked while later turns import their graphs, and never while one measures.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
# A turn that takes this many seconds longer than its phases is ended.
PATIENCE = 200
PYG_STEPS = {"M": "pyg", "M-no-writes": "pyg", "U32-host": "pyg-U32"}


class Turn:
    """One build at one case."""

    def __init__(self, name: str, options: argparse.Namespace, folder: Path) -> None:
        self.build, self.case = name.split(":")
        self.options, self.folder = options, folder
        self.shoal = options.builds.resolve() / self.build / "shoal"
        self.output: list[str] = []
        self.check: subprocess.Popen[bytes] | None = None
        self.stolen_s = 0.0

    def run(self, earlier: list["Turn"]) -> None:
        """The `earlier` turns' checks are stopped from the end of the import."""
        options, logs = self.options, self.folder / "logs"
        settings = {"WARM_UP": str(options.warm_up), "DURATION": str(options.duration)}
        settings |= {"SHOAL": str(self.shoal), "LOGS": str(logs)}
        command = [HERE / "case.sh", self.case, options.seed, *options.more.split()]
        if self.case.startswith("timed"):
            command += options.timed.split()
        if self.build == "pyg":
            command = [HERE.parent / "peers" / "run.sh", self.shoal.parent, PYG_STEPS[self.case]]
        checks = [it.check for it in earlier if it.check]
        stolen, text = stolen_seconds(), {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        tell(checks if self.build == "pyg" else [], signal.SIGSTOP)
        with subprocess.Popen(command, env=os.environ | settings, text=True, **text) as run:
            limit = threading.Timer(PATIENCE + options.warm_up + options.duration, run.terminate)
            limit.start()
            for line in run.stdout or []:
                self.output.append(line.strip())
                if line.startswith("Imported") or "measured for" in line:
                    tell(checks, signal.SIGSTOP)
            limit.cancel()
        self.stolen_s = stolen_seconds() - stolen
        tell(checks, signal.SIGCONT)
        if self.build != "pyg" and run.returncode == 0:
            command = [self.shoal, "bench", "report", "--logs", logs, "--out", self.folder]
            if b"--check-sample" in subprocess.check_output([*command[:3], "--help"]):
                command += ["--check-sample", options.sample]
            self.check = subprocess.Popen(
                ["nice", *command], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            )

    def figures(self) -> list[str]:
        """Its columns of runs.csv, from `batches_per_s` to `failed_reads`."""
        if self.build == "pyg":
            rate, cpu, _, p99, nodes = self.output[-1].split(",")[-5:]
            return [rate, cpu, p99, "", f"{float(nodes) / 1000:.0f}", "", "", ""]
        if self.check is None:
            raise ValueError("it failed")
        self.check.wait()
        report = json.loads((self.folder / f"{self.case}.json").read_text())
        phase = report["phases"][0]
        if report["flaws"]:
            self.output = [f"{phase['delivered_per_s']:.1f} a second", *report["flaws"]]
            raise ValueError("it has a flaw")
        batch = phase["per_batch"]
        means = [1000 * batch["cpu_s"], phase["wait_ms"]["p99"], batch["bytes"] / 1e6]
        counts = [report[it] for it in ("batches_checked", "batches_wrong", "read_errors")]
        rest = [*means, batch["nodes"] / 1000, *counts]
        return [f"{report['batches_per_s']:.1f}", *(f"{it:.0f}" for it in rest)]


def tell(checks: list[subprocess.Popen[bytes]], what: signal.Signals) -> None:
    for check in checks:
        check.send_signal(what)


def stolen_seconds() -> float:
    """How long this virtual machine's cores have waited for its host's."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", type=Path)
    parser.add_argument("seed")
    parser.add_argument("round")
    parser.add_argument("turns", nargs="+", metavar="BUILD:CASE")
    parser.add_argument("--warm-up", type=int, default=10, help="in seconds")
    parser.add_argument("--duration", type=int, default=30, help="in seconds")
    parser.add_argument("--sample", default="40", help="how many batches of each turn to check")
    parser.add_argument("--more", default="", help="further arguments for `shoal bench`")
    parser.add_argument("--timed", default="", help="the same, for a timed M alone")
    parser.add_argument("--begin-within", type=float, help="seconds after which no turn begins")
    options, began = parser.parse_args(), time.monotonic()
    turns: list[Turn] = []
    has_failed = False
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        cleanup.callback(lambda: tell([it.check for it in turns if it.check], signal.SIGKILL))
        for number, name in enumerate(options.turns):
            if options.begin_within and time.monotonic() - began > options.begin_within:
                print("no time for", *options.turns[number:])
                break
            turns.append(Turn(name, options, Path(folder, str(number))))
            turns[-1].run(turns[:-1])
            print(f"{name} ended at {time.monotonic() - began:.0f} s", file=sys.stderr, flush=True)
        for turn in turns:
            try:
                figures = [*turn.figures(), f"{turn.stolen_s:.0f}"]
                print(turn.case, turn.build, options.round, *figures, sep=",", flush=True)
            except (ValueError, OSError, IndexError, TypeError):
                has_failed = True
                print(f"{turn.build}:{turn.case} has no number: {' '.join(turn.output)[-200:]}")
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
