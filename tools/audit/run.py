"""An audit of Shoal's promises, made from its documents and its public interface alone.

    make audit

It needs Linux, iproute2, util-linux and strace. Each scenario has namespaces of its own, so its
traffic stays there and its processes end with it. The exit status is 1 if an answer was wrong or
a scenario did not finish, and 2 if only limits on time or service were missed.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import warnings
from collections import Counter
from pathlib import Path

import consumers
import histories
import races
import timed
import typed
from checker import Checker, load, prove_fallible
from multiple_faults import Scenario
from plans import SCENARIOS, SHIFTS, shift_of

import shoal
from cluster import run

# No fault begins later than this many seconds into a scenario.
FAULT_SECONDS = 220
LIMIT_SECONDS = 480


class TimedScenario(Scenario):
    client = timed.TimedClient


# For each kind of plan: the class that runs it, the class that judges its record, and the function
# that corrupts a record to test that judge.
KINDS = {
    "plain": (Scenario, Checker, None),
    "timed": (TimedScenario, timed.TimedChecker, timed.corruptions),
    "races": (races.Races, races.RaceChecker, races.corruptions),
    "histories": (histories.Histories, histories.HistoryChecker, histories.corruptions),
    "consumers": (consumers.Consumers, consumers.ConsumerChecker, consumers.corruptions),
    "typed": (typed.TypedScenario, typed.TypedChecker, typed.corruptions),
}


def judge(folder):
    config, events = load(folder)
    plan = SCENARIOS[folder.name]
    _, kind, corruptions = KINDS[plan.get("kind", "plain")]
    checker = kind(config, events).run()
    if plan.get("corrupt") and not checker.wrong:
        found = {} if corruptions else prove_fallible(config, events)
        for what, record in corruptions(config, events).items() if corruptions else ():
            found[what] = any(name.startswith(what) for name in kind(config, record).run().wrong)
        for what, noticed in found.items():
            checker.counts["corrupted records noticed"] += noticed
            if not noticed:
                checker.wrong["the checker missed a corrupted record"].append(what)
    return {"counts": checker.counts, "wrong": checker.wrong, "late": checker.late}


def inside(folder, seed, faults):
    """Runs one scenario, in its namespaces."""
    until = time.monotonic() + FAULT_SECONDS
    warnings.simplefilter("ignore", shoal.LagWarning)
    warnings.simplefilter("ignore", shoal.LateWarning)
    run("ip", "link", "set", "lo", "up", check=True)
    os.chdir(folder)
    run("mount", "-t", "tmpfs", "shm", "/dev/shm", check=True)
    # If the folder was under /dev/shm, the new mount has hidden it. Bind it to its old path.
    if not folder.exists():
        folder.mkdir(parents=True)
        run("mount", "--no-canonicalize", "--bind", ".", folder, check=True)
    os.chdir(folder)
    if folder.name == "edges":
        from edges import probe

        verdict = probe(folder, seed)
    elif folder.name == "features":
        from edges import probe
        from features import ORDER, Features

        verdict = probe(folder, seed, Features, ORDER)
    else:
        plan = SCENARIOS[folder.name]
        scenario = KINDS[plan.get("kind", "plain")][0]
        scenario(folder, seed, {**plan, "faults": faults or plan["faults"]}).play(until)
        verdict = judge(folder)
    (folder / "verdict.json").write_text(json.dumps(verdict))


def launch(folder, options):
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    command = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
    command += ["--map-root-user"] * (os.getuid() != 0)
    command += [sys.executable, __file__, "--seed", str(options.seed), "--inside", folder]
    environment = {**os.environ, "OPENBLAS_NUM_THREADS": "1"}
    return subprocess.Popen([*command, "--faults", options.faults], env=environment)


def report(name, verdict):
    print(f"\n== {name}: {dict(verdict['counts'])}")
    for label, book in ("WRONG", verdict["wrong"]), ("missed", verdict["late"]):
        for what, cases in book.items():
            print(f"{label}: {what}: {len(cases)}")
            for case in cases[:2]:
                print(f"    {case[:1500]}")


def verdicts(root, options):
    """Runs the scenarios in groups, each group's at the same time, and yields the verdicts."""
    for shift in range(len(SHIFTS)):
        names = [name for name in options.only.split(",") if shift_of(name) == shift]
        began, running = time.monotonic(), {name: launch(root / name, options) for name in names}
        for name, process in running.items():
            try:
                process.wait(max(began + LIMIT_SECONDS - time.monotonic(), 0))
            except subprocess.TimeoutExpired:
                process.kill()
            verdict = {"counts": {}, "wrong": {"the scenario did not finish": [name]}, "late": {}}
            if (root / name / "verdict.json").exists():
                verdict = json.loads((root / name / "verdict.json").read_text())
            yield name, verdict


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--only", default=",".join([*SCENARIOS, "edges", "features"]), help="scenarios"
    )
    parser.add_argument("--faults", default="", help="in place of a scenario's own")
    parser.add_argument("--dir", type=Path, default=Path(tempfile.gettempdir()) / "audit")
    parser.add_argument("--judge", type=Path, help="judge the record in this folder again")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        return inside(options.inside, options.seed, options.faults)
    if options.judge:
        return report(options.judge.name, judge(options.judge))
    began, root = time.monotonic(), options.dir.resolve() / f"seed{options.seed}"
    wrong, late, totals = 0, 0, Counter()
    for name, verdict in verdicts(root, options):
        report(name, verdict)
        totals.update(verdict["counts"])
        wrong += sum(map(len, verdict["wrong"].values()))
        late += sum(map(len, verdict["late"].values()))
        if not verdict["wrong"]:
            for disk in (root / name).glob("disk*"):
                shutil.rmtree(disk, ignore_errors=True)
    print(f"\n== all: {dict(totals)}")
    print(f"{wrong} wrong, {late} missed, in {time.monotonic() - began:.0f} s")
    print(f"load {os.getloadavg()[1]:.0f} on {os.cpu_count()} cores; the records are in {root}")
    return 1 if wrong else 2 if late else 0


if __name__ == "__main__":
    sys.exit(main())
