"""Fixtures for tests that harm real servers.

A test that is marked `isolated` runs in a process with a network and mounts of its own, where it
may cut links and mount small disks. It needs root, and is skipped without it.
"""

import os
import shutil
import subprocess
import sys
from contextlib import ExitStack

import pytest

from servers import Servers

IS_ISOLATED = "SHOAL_TEST_IS_ISOLATED"
UNSHARE = ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
# A test that was skipped inside its namespaces says so with this exit code.
SKIPPED = 77


def can_isolate():
    has_tools = all(map(shutil.which, ["unshare", "ip", "nft", "setpriv"]))
    return has_tools and subprocess.run([*UNSHARE, "true"], capture_output=True).returncode == 0


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    """Runs an `isolated` test in a second pytest, inside new namespaces."""
    if not pyfuncitem.get_closest_marker("isolated") or IS_ISOLATED in os.environ:
        return None
    if not can_isolate():
        pytest.skip("needs root, iproute2 and nftables")
    folder = pyfuncitem.config._tmp_path_factory.mktemp("isolated")
    options = ["-q", "-rsP", "--runxfail", "-p", "no:cacheprovider", f"--basetemp={folder}"]
    inner = subprocess.run(
        [*UNSHARE, sys.executable, "-m", "pytest", *options, pyfuncitem.nodeid],
        cwd=pyfuncitem.config.rootpath,
        env=os.environ | {IS_ISOLATED: "1"},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
    )
    if inner.returncode == SKIPPED:
        pytest.skip(inner.stdout)
    if inner.returncode != 0:
        pytest.fail(inner.stdout + inner.stderr, pytrace=False)
    print(inner.stdout)
    return True


def pytest_sessionfinish(session):
    if IS_ISOLATED in os.environ:
        outcomes = session.config.pluginmanager.get_plugin("terminalreporter").stats
        if "skipped" in outcomes:
            session.exitstatus = SKIPPED


@pytest.fixture
def servers(tmp_path_factory):
    """Makes `Servers`, which are not yet started, and ends them after the test."""
    with ExitStack() as made:
        yield lambda *how, **options: made.enter_context(
            Servers(tmp_path_factory.mktemp("servers"), *how, **options)
        )
