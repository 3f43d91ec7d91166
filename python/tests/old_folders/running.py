"""Runs this release on the folders of earlier ones."""

import json
import os
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from cluster import BIN, eventually, run
from old_folders.record import addresses


def built(commit: str) -> Path | None:
    """The folder of a release, if `make old-releases` has built it."""
    releases = os.environ.get("SHOAL_OLD_RELEASES")
    return (
        Path(releases, commit).resolve() if releases and Path(releases, commit).is_dir() else None
    )


@contextmanager
def unpacked(version: int, folder: Path) -> Iterator[dict[str, Any]]:
    """Puts the packed folders of a format into `folder`, and gives what their release answered."""
    packed = Path(__file__).with_name(f"format-{version}.tar.xz")
    run("tar", "--extract", "--file", packed, cwd=folder)
    answers = json.loads((folder / "answers.json").read_text())
    # The packed folders' addresses are fixed, so two runs on one machine take turns.
    with socket.socket(type=socket.SOCK_DGRAM) as claim:
        while True:
            with suppress(OSError):
                claim.bind(("127.0.0.1", answers["first_port"]))
                break
            time.sleep(1)
        yield answers


@contextmanager
def started(folder: Path, first_port: int, **options: Any) -> Iterator[str]:
    """Runs this release on the folders, and gives the cluster's address."""
    cluster = ",".join(addresses(first_port))
    with ExitStack() as running:
        for server, address in enumerate(addresses(first_port)):
            place = ["--listen", address, "--data", folder / f"data-{server}"]
            serve = [BIN / "shoal", "serve", *place, "--cluster", cluster, "--retention", "1h"]
            running.callback(running.enter_context(subprocess.Popen(serve, **options)).kill)
        yield cluster


@contextmanager
def serving(folder: Path, first_port: int) -> Iterator[str]:
    """The same, once the cluster is healthy."""
    with started(folder, first_port) as cluster:
        status = [BIN / "shoal", "status", "--cluster", cluster]
        eventually(lambda: subprocess.run(status, capture_output=True).returncode == 0)
        yield cluster
