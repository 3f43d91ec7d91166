"""A plugin for pytest that decides when each test runs, and on which cores.

The longest tests start first, so that no run ends waiting for one. `long_tests.json` has their
seconds, and `make test TEST_OPTIONS=--record-long-tests` brings it up to date.

Most tests share all cores. Those that race a real deadline run afterwards, with `--cores own`,
where each worker and all that it starts have an equal share of the cores to themselves.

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
# A test races a real deadline if its id has one of these in it.
RACING = [
    "regressions/test_deadlines.py",
    "regressions/test_large_writes.py",
    "regressions/test_security.py",
    "regressions/test_stalled_trainer.py",
    "[cli/cli/faults::",
    "[cli/promises/amnesia::a_read_does_not_begin_again",
    "[cli/promises/races::large_writes",
]


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--record-long-tests", action="store_true", help=f"update {RECORD.name}")
    parser.addoption(
        "--cores", choices=["shared", "own"], help="run only the tests that need those"
    )


def pytest_configure(config: pytest.Config) -> None:
    worker = getattr(config, "workerinput", None)
    if worker and config.getoption("--cores") == "own":
        cores = sorted(os.sched_getaffinity(0))
        share = max(len(cores) // worker["workercount"], 1)
        first = int(worker["workerid"].removeprefix("gw")) * share % len(cores)
        os.sched_setaffinity(0, cores[first : first + share])


@pytest.fixture(autouse=True)
def _cpu_seconds(request: pytest.FixtureRequest) -> Iterator[None]:
    before = sum(os.times()[:4])
    yield
    request.node.user_properties.append(("cpu_seconds", round(sum(os.times()[:4]) - before, 2)))


def is_racing(test: pytest.Item) -> bool:
    return any(part in test.nodeid for part in RACING)


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    """A worker always holds its next test too, so each long test is followed by a short one."""
    if cores := config.getoption("--cores"):
        items[:] = [it for it in items if is_racing(it) == (cores == "own")]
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
    if config.getoption("--record-long-tests") and "PYTEST_XDIST_WORKER" not in os.environ:
        reports = itertools.chain(*terminalreporter.stats.values())
        calls = [it for it in reports if getattr(it, "when", None) == "call"]
        seconds = json.loads(RECORD.read_text()) | {it.nodeid: round(it.duration) for it in calls}
        long = {name: it for name, it in seconds.items() if it >= LONG_SECONDS}
        RECORD.write_text(json.dumps(long, indent=0, sort_keys=True) + "\n")
