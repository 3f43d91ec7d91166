"""Runs `shoal backup` and `shoal restore --from`."""

import re
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import shoal
from cluster import BIN, Cluster, eventually, run


def back_up(cluster: Cluster, to: Any, *more: Any, **options: Any) -> str:
    return run(BIN / "shoal", "backup", "--cluster", cluster.address, "--to", to, *more, **options)


def verify(backup: Any, **options: Any) -> list[tuple[int, int]]:
    """The first and the last epoch of each stretch that can be restored."""
    output = run(BIN / "shoal", "backup", "--to", backup, "--verify", **options)
    return [(int(a), int(b)) for a, b in re.findall(r"Epochs (\d+) to (\d+)", output)]


def restore(cluster: Cluster, source: Any, name: str, *more: Any, **options: Any) -> shoal.Graph:
    place = "--cluster", cluster.address, "--graph", name
    output = run(BIN / "shoal", "restore", *place, "--from", source, *more, **options)
    graph = cluster.connect(graph=name)
    assert f"epoch {graph.snapshot().epoch}:" in output
    return graph


def follow(cluster: Cluster, to: Any, *more: Any, **options: Any) -> subprocess.Popen[bytes]:
    words = "backup", "--cluster", cluster.address, "--to", to, "--follow", *more
    return subprocess.Popen([BIN / "shoal", *map(str, words)], **options)


@contextmanager
def following(*words: Any, **options: Any) -> Iterator[subprocess.Popen[bytes]]:
    with follow(*words, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_backup(cluster: Cluster, epoch: int) -> None:
    eventually(lambda: (cluster.status()["backup"] or {"epoch": 0})["epoch"] >= epoch)


def workers_of(cluster: Cluster) -> list[int]:
    """The ids of the processes that its servers have started."""
    found = []
    for server in cluster.servers:
        for children in Path(f"/proc/{server['pid']}").glob("task/*/children"):
            with suppress(OSError):
                found += map(int, children.read_text().split())
    return found
