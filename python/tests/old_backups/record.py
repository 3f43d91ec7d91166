"""Freezes a small backup, with what its restore must give: `python record.py format-1`.

Run it when the backup's format rises, or when the servers store something new. Never record an
existing name again, since later releases must restore what this one wrote.
"""

import json
import sys
import tarfile
import tempfile
import time
import warnings
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))

from backups import following, verify, wait_for_backup  # noqa: E402
from cluster import Cluster  # noqa: E402
from story import FEEDS, Story, newest, observe  # noqa: E402

BASE, END = 60, 90


def record(folder: Path) -> None:
    story = Story(2, END, is_copy=True)
    # With a short retention, compaction soon writes every kind of file.
    with Cluster(folder / "cluster", 1, "--retention", "2s") as cluster:
        graph = story.load(cluster.address, "default")
        for at in range(story.first, BASE):
            story.take(at, graph, cluster.address, "default")
            time.sleep(0.15)
        with following(cluster, folder / "backup"):
            wait_for_backup(cluster, 1)
            for at in range(BASE, END):
                story.take(at, graph, cluster.address, "default")
                time.sleep(0.15)
            pins, last = graph.pins, newest(graph).epoch
            time.sleep(2)
            wait_for_backup(cluster, last)
        expected = {
            "epochs": verify(folder / "backup"),
            "pins": pins,
            "feeds": {name: graph.bookmark(name).decode() for name in FEEDS},
            "seen": {epoch: observe(graph.snapshot(epoch)) for epoch in [*pins.values(), last]},
        }
    (folder / "expected.json").write_text(json.dumps(expected))


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    with tempfile.TemporaryDirectory() as scratch:
        record(Path(scratch))
        with tarfile.open(HERE / f"{sys.argv[1]}.tar.xz", "x:xz") as archive:
            for name in "backup", "expected.json":
                archive.add(Path(scratch, name), name)
