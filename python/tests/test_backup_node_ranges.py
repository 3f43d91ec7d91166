"""A partition with so many nodes that they are saved by range is backed up between two steps."""

import os
import re
from pathlib import Path
from typing import Any

import numpy as np

import shoal
from backups import back_up, following, restore, wait_for_backup
from cluster import eventually
from story import newest

NODES, EACH = 1_600_000, 50_000


def write(graph: shoal.Graph, step: int) -> int:
    """Some nodes stay active, some go idle or return, and some are new."""
    numbers = np.random.default_rng(step)
    src, dst = numbers.integers(NODES, size=EACH), NODES + numbers.integers(NODES // 4, size=EACH)
    return graph.write(src=src, dst=dst, time=100 + step, create_missing=True).epoch


def observe(snapshot: shoal.Snapshot) -> list[Any]:
    ids = np.sort(np.concatenate(list(snapshot.ids())))
    batch = snapshot.sample(ids[::97], [3, 3], seed=1)
    return [snapshot.epoch, *(hash(it.tobytes()) for it in (ids, batch.n_id, batch.edge_index))]


def test_nodes_that_are_saved_by_range(start_cluster: Any, tmp_path: Path) -> None:
    cluster, ids = start_cluster(1, "--retention", "1s"), np.arange(0, NODES, 2)
    edges = {"src": ids, "dst": ids + 1, "t": ids % 100}
    options = {"time": "t", "window": 100, "drop_idle": True, "partitions": 1}
    shoal.import_graph(cluster.address, edges=edges, **options)
    graph, steps = cluster.connect(), iter(range(60))
    newest(graph).pin("import")
    for _ in range(20):
        write(graph, next(steps))

    def has_ranges(folder: Path) -> bool:
        names = " ".join(name for *_, names in os.walk(folder) for name in names)
        return len(set(re.findall(r"(?<!\.)slots\.\d+\.\d+", names))) > 1

    eventually(lambda: has_ranges(cluster.folder))
    eventually(lambda: back_up(cluster, tmp_path) and has_ranges(tmp_path))
    with following(cluster, tmp_path):
        eventually(lambda: cluster.status()["backup"]["follows"])
        wait_for_backup(cluster, max(write(graph, next(steps)) for _ in range(5)))
    copy = restore(cluster, tmp_path, "copy")
    assert observe(copy.snapshot("import")) == observe(graph.snapshot("import"))
    assert observe(newest(copy)) == observe(newest(graph))
    step = next(steps) + 30
    assert write(copy, step) == write(graph, step)
    assert observe(newest(copy)) == observe(newest(graph))
