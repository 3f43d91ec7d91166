"""Plays the script of each open bug, and expects it to fail for that bug's own reason."""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

import pytest

HERE = Path(__file__).parent
ROOT = HERE.parents[2]
LIMIT_S = 420
# These depend on a race or on the time that a call takes, so some runs do not meet their bug.
SOMETIMES_RIGHT = {}
OLD = os.environ.get("SHOAL_OLD_RELEASES")
RELEASES = {
    "SHOAL_FORMAT_10": f"{OLD}/0a047371",
    "SHOAL_FORMAT_11": f"{OLD}/84c61b27",
    "SHOAL_FORMAT_12": f"{OLD}/77ff45b1",
    "SHOAL_FORMAT_13": f"{OLD}/28813b8f",
}
IN_OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


class StillBrokenError(Exception):
    """A script came to the verdict that its bug is there."""


def play(script):
    """The lines that a script printed. Whatever it started is ended."""
    with (
        tempfile.TemporaryDirectory(prefix="bug-", ignore_cleanup_errors=True) as scratch,
        tempfile.TemporaryFile("w+", errors="replace") as log,
    ):
        Path(scratch).chmod(0o755)
        child = subprocess.Popen(
            [*IN_OWN_NETWORK, sys.executable, "-B", script],
            cwd=ROOT,
            env=os.environ | RELEASES | {"TMPDIR": scratch, "PYTHONPATH": str(HERE / "lib")},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
        with suppress(subprocess.TimeoutExpired):
            child.wait(LIMIT_S)
        with suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
        child.wait()
        log.seek(0)
        return log.read().splitlines() or ["it printed nothing"]


def can_play():
    has_tools = all(map(shutil.which, ["unshare", "ip", "nft", "mkfs.ext4"]))
    return has_tools and not subprocess.run([*IN_OWN_NETWORK, "true"]).returncode


def expected_to_fail(script: Path) -> object:
    is_strict = script.stem not in SOMETIMES_RIGHT
    mark = pytest.mark.xfail(raises=StillBrokenError, reason="an open bug", strict=is_strict)
    return pytest.param(script, marks=mark, id=script.stem)


@pytest.mark.skipif(not can_play(), reason="needs root, iproute2, nftables and e2fsprogs")
@pytest.mark.parametrize("script", list(map(expected_to_fail, sorted(HERE.glob("[0-9]*/*.py")))))
def test_the_bug_is_gone(script):
    for variable, release in RELEASES.items():
        if variable in script.read_text() and not Path(release).is_dir():
            pytest.skip(f"needs an earlier release: make old-releases RELEASES={release[-8:]}")
    lines = play(script)
    verdicts = [line for line in lines if line.startswith(("BUG: ", "ok: "))]
    assert verdicts, "\n".join([f"{script.stem} reached no verdict:", *lines[-30:]])
    if verdicts[-1].startswith("BUG: "):
        raise StillBrokenError(verdicts[-1])
