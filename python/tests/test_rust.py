"""Runs each Rust test as a test of pytest's, so that one pool of workers runs all tests.

`make test` builds the test programs, and names cargo's report on them in `SHOAL_RUST_TESTS`.
"""

import json
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from cluster import run

# The tests of these packages wait for real processes. All others only compute, and give way.
RUN_PROCESSES = {"cli", "injector"}


def rust_tests() -> Iterator[Any]:
    for line in Path(os.environ["SHOAL_RUST_TESTS"]).read_text().splitlines():
        built = json.loads(line)
        if built.get("executable") and built["profile"]["test"]:
            program, package = built["executable"], Path(built["manifest_path"]).parent
            for listed in run(program, "--list", "--format=terse", cwd=package).splitlines():
                name = listed.removesuffix(": test")
                label = f"{package.name}/{built['target']['name']}/{name}"
                yield pytest.param(program, package, name, id=label)


@pytest.mark.timeout(3600)
@pytest.mark.parametrize(("program", "package", "name"), sorted(rust_tests(), key=lambda it: it.id))
def test_rust(program: str, package: Path, name: str) -> None:
    priority = [] if package.name in RUN_PROCESSES else ["nice", "-n", "19"]
    said = run(*priority, program, "--exact", name, cwd=package, errors="replace")
    if " 0 passed; 0 failed; 1 ignored" in said:
        pytest.skip("ignored")
    assert " 1 passed" in said
