"""The folders of every earlier format open whole, although the power fails during their upgrade."""

import fcntl
import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest

import shoal
from cluster import BIN, PATIENCE, run
from old_folders import record, stories
from old_folders.running import serving, started, unpacked
from test_moving import SHUT_DOWN, WITHOUT_FLUSH


@contextmanager
def mounted(image: Path, disk: Path) -> Iterator[None]:
    run("mount", "-o", "loop", image, disk)
    try:
        yield
    finally:
        run("umount", disk)


def cut_power(disk: Path, is_due: Callable[[], Any]) -> None:
    """Stops the file system as soon as `is_due()`. All that was not synced is lost."""
    deadline = time.monotonic() + PATIENCE
    while not is_due():
        assert time.monotonic() < deadline, "waited in vain"
        time.sleep(0.002)
    folder = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(folder, SHUT_DOWN, WITHOUT_FLUSH)
    os.close(folder)


def pins_of(cluster: str, version: int, answers: dict[str, Any]) -> Iterator[tuple[Any, Any]]:
    """The digests of each pin and of each graph's last epoch, with those that its release gave."""
    for kind in record.KINDS if version < 11 else stories.STORIES:
        answered: Any = answers["graphs"][kind.name]
        expected = answered["digests"] | answered.get("corrected", {})
        graph, last = shoal.connect(cluster, PATIENCE, graph=kind.name), max(map(int, expected))
        for at, epoch in [*answered["pins"].items(), (last, last)]:
            view = graph.snapshot(at)
            found = record.digest(view, kind) if version < 11 else stories.digests(kind, view)
            yield found, expected[str(epoch)]


@pytest.mark.isolated
@pytest.mark.parametrize("version", range(8, 15))
def test_the_power_fails_at_each_stage_of_an_upgrade(version: int, tmp_path: Path) -> None:
    disk, image, log = tmp_path / "disk", tmp_path / "image", tmp_path / "log"
    disk.mkdir()
    run("mkfs.ext4", "-q", "-N", 65536, "-J", "size=16", image, "4G")
    with mounted(image, disk), unpacked(version, disk) as answers:
        port = answers["first_port"]

    def uses(wanted: int) -> bool:
        notes = (it.read_text().splitlines()[0] for it in disk.glob("data-*/version"))
        return any(json.loads(it)["version"] >= wanted for it in notes)

    stages: list[Callable[[], Any]] = [
        lambda: uses(11),
        lambda: "listening" in log.read_text(),
        lambda: "raising the cluster's format" in log.read_text() or uses(14),
        lambda: uses(14),
        lambda: "started server=" in log.read_text(),
    ]
    for is_due in stages:
        with mounted(image, disk), log.open("w") as out, started(disk, port, stderr=out):
            cut_power(disk, is_due)
    with mounted(image, disk), serving(disk, port) as cluster:
        upgrade = subprocess.Popen([BIN / "shoal", "upgrade", "--cluster", cluster])
        cut_power(disk, lambda: uses(15))
        upgrade.kill()
        upgrade.wait()
    with mounted(image, disk), serving(disk, port) as cluster:
        found, expected = zip(*pins_of(cluster, version, answers), strict=True)
        assert found == expected
    image.unlink()
