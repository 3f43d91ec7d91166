"""Builds the simulator with one change to the scheduler at a time, and runs it.

    python tools/simulator/variants.py planted [NAME...]    each bug must be caught
    python tools/simulator/variants.py policies [NAME...]   prints a line of JSON for each scenario

The changes are in planted.toml and policies.toml. They are made in a copy of the source under
target/, so the product has no switch for any of them.
"""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import tomllib

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
WORK = ROOT / "target" / "variants"
SOURCE = WORK / "source"


def copy_source() -> None:
    shutil.rmtree(SOURCE, ignore_errors=True)
    ignore = shutil.ignore_patterns("target", "*.so")
    for folder in ["crates", "python", "tools"]:
        shutil.copytree(ROOT / folder, SOURCE / folder, ignore=ignore)
    for file in ["Cargo.toml", "Cargo.lock"]:
        shutil.copy2(ROOT / file, SOURCE)


def simulate(name: str, change: dict[str, str], *arguments: str) -> tuple[list[str], list[str]]:
    """Returns the simulator's lines of figures, and its lines about reads that were wrong."""
    path = SOURCE / "crates" / "scheduler" / "src" / change["file"]
    original = path.read_text()
    if original.count(change["old"]) != 1:
        sys.exit(f"{name} no longer applies to {change['file']}: bring it up to date")
    path.write_text(original.replace(change["old"], change["new"]))
    build = ["cargo", "build", "--quiet", "--release", "--package", "shoal-simulator"]
    settings = {"CARGO_TARGET_DIR": str(WORK), "CARGO_PROFILE_RELEASE_LTO": "off"}
    built = subprocess.run(build, cwd=SOURCE, env=os.environ | settings, capture_output=True)
    path.write_text(original)
    if built.returncode:
        sys.exit(built.stderr.decode())
    program = WORK / "release" / "shoal-simulator"
    ran = subprocess.run([program, *arguments], capture_output=True, text=True)
    return ran.stdout.splitlines(), ran.stderr.splitlines()


def main(kind: str, *names: str) -> int:
    changes = tomllib.loads((HERE / f"{kind}.toml").read_text())
    copy_source()
    missed = 0
    for name in names or changes:
        if kind == "planted":
            figures, flaws = simulate(name, changes[name], "storm", "--seeds", "1000")
            count = json.loads(figures[0])["violations"] if figures else 0
            print(f"caught  {name}, {count} times: {flaws[0]}" if count else f"MISSED  {name}")
            missed += not count
        else:
            figures = simulate(name, changes[name], "--seeds", "2")[0]
            figures += simulate(name, changes[name], "storm", "--seeds", "1000")[0]
            for line in figures:
                print(json.dumps({"policy": name} | json.loads(line)), flush=True)
    return missed


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
