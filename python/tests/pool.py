"""A plugin for pytest that starts the longest tests first, so that no run ends waiting for one.

`long_tests.json` has their seconds. `make test TEST_OPTIONS=--record-long-tests` writes it again.
With `--junitxml`, each test reports its CPU seconds, without those of `shoal up`'s servers.
"""

import itertools
import json
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

RECORD = Path(__file__).with_name("long_tests.json")
LONG_SECONDS = 20


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--record-long-tests", action="store_true", help=f"rewrite {RECORD.name}")


@pytest.fixture(autouse=True)
def _cpu_seconds(request: pytest.FixtureRequest) -> Iterator[None]:
    before = sum(os.times()[:4])
    yield
    request.node.user_properties.append(("cpu_seconds", round(sum(os.times()[:4]) - before, 2)))


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """A worker always holds its next test too, so each long test is followed by a short one."""
    seconds = json.loads(RECORD.read_text())
    long = sorted((it for it in items if it.nodeid in seconds), key=lambda it: -seconds[it.nodeid])
    short = [it for it in items if it.nodeid not in seconds]
    items[:] = filter(None, itertools.chain(*itertools.zip_longest(long, short)))


def pytest_runtest_logreport(report: pytest.TestReport) -> None:
    """Says at once why a test has failed, since a run is long and may be cut short."""
    if report.failed and "PYTEST_XDIST_WORKER" not in os.environ:
        errors = [line for line in report.longreprtext.splitlines() if line.startswith("E ")]
        print(f"\n{report.nodeid} has failed:", *errors[:20], sep="\n", flush=True)


def pytest_terminal_summary(terminalreporter: Any, config: pytest.Config) -> None:
    if config.getoption("--record-long-tests"):
        reports = itertools.chain(*terminalreporter.stats.values())
        calls = [it for it in reports if getattr(it, "when", None) == "call"]
        seconds = {it.nodeid: round(it.duration) for it in calls if it.duration >= LONG_SECONDS}
        RECORD.write_text(json.dumps(seconds, indent=0, sort_keys=True) + "\n")
