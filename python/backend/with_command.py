"""Builds the wheel with maturin, and puts the `shoal` command in it.

Maturin makes a wheel of a library or of a program, not of both. So the program is built first,
into the wheel's scripts. It is the same binary that `cargo build --release` makes: a server
started from a wheel runs no Python.
"""

import json
import shutil
import subprocess
from pathlib import Path

import maturin

SCRIPTS = Path("target/wheel-data/scripts")
# The workspace builds other programs too, which only developers need.
PROGRAMS = ["shoal", "shoal-tools"]


def with_command(build):
    def hook(*args, **kwargs):
        # Whatever an earlier build left there would go into the wheel too.
        shutil.rmtree(SCRIPTS, ignore_errors=True)
        SCRIPTS.mkdir(parents=True)
        for program in build_programs():
            shutil.copy(program, SCRIPTS)
        return build(*args, **kwargs)

    return hook


def build_programs():
    """Returns the paths of the `PROGRAMS`, wherever cargo has been told to put them."""
    cargo = ["cargo", "build", "--release", "--message-format=json-render-diagnostics"]
    cargo += [f"--bin={program}" for program in PROGRAMS]
    lines = subprocess.run(cargo, check=True, stdout=subprocess.PIPE).stdout.splitlines()
    return filter(None, (json.loads(line).get("executable") for line in lines))


build_wheel = with_command(maturin.build_wheel)
build_editable = with_command(maturin.build_editable)
build_sdist = maturin.build_sdist
