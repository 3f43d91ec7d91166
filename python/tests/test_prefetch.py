"""How many batches a loader fetches ahead by default."""

import os
import sys

import numpy as np
import pytest

import shoal
from cluster import run
from shoal import _native, _prefetch

GIB = 2**30


@pytest.mark.parametrize(
    ("cores", "memory", "ranks", "batch_bytes", "depth"),
    [
        (64, 512 * GIB, "", GIB // 8, 32),
        (96, 512 * GIB, "", 1000, 64),
        (6, 512 * GIB, "", GIB // 8, 6),
        (40, 512 * GIB, "8", GIB // 8, 5),
        (64, 512 * GIB, "", GIB, 4),
        (64, 48 * GIB, "2", GIB, 3),
        (1, GIB, "nonsense", GIB, 2),
    ],
)
def test_the_depth_follows_the_trainer_within_cores_and_memory(
    monkeypatch, cores, memory, ranks, batch_bytes, depth
):
    monkeypatch.setattr(_native, "cores", lambda: cores)
    monkeypatch.setattr(_native, "memory_bytes", lambda: memory)
    monkeypatch.setenv("LOCAL_WORLD_SIZE", ranks)
    chosen, fixed = _prefetch.Depth(None), _prefetch.Depth(12)
    for waited, queued, expected in [(0, 0.1, 2), (0.01, 0.1, depth), (0, 0.1, depth), (0, 3, 2)]:
        for _ in range(70):
            chosen.observe(waited, queued, batch_bytes)
            fixed.observe(waited, queued, batch_bytes)
        assert (chosen.batches, fixed.batches) == (expected, 12)


def test_a_slow_cluster_does_not_make_the_queue_so_long_that_batches_grow_stale(monkeypatch):
    monkeypatch.setattr(_native, "cores", lambda: 64)
    depth = _prefetch.Depth(None)
    for per_second, expected in [(1000, {64}), (20, {20, 21}), (1, {7, 8})]:
        for _ in range(70):
            depth.observe(1 / per_second, depth.batches / per_second, 1000)
        assert depth.batches in expected


def test_the_cores_are_those_that_the_process_may_use():
    script = "from shoal import _native; print(_native.cores())"
    assert run("taskset", "-c", min(os.sched_getaffinity(0)), sys.executable, "-c", script) == "1\n"


def test_a_pass_is_the_same_while_its_depth_changes(graph, reference, monkeypatch):
    monkeypatch.setattr(_native, "cores", lambda: 5)
    monkeypatch.setattr(_prefetch, "WAIT_SECONDS", 1e-12)
    arguments = graph.snapshot(), [3, 3], reference.ids[:100]
    loader, depths = shoal.Loader(*arguments, batch_size=2), []
    for batch, same in zip(loader, shoal.Loader(*arguments, batch_size=2, prefetch=1), strict=True):
        assert np.array_equal(batch.n_id, same.n_id)
        depths.append(loader.prefetch)
        if len(depths) == 10:
            monkeypatch.setattr(_prefetch, "WAIT_SECONDS", np.inf)
            monkeypatch.setattr(_prefetch, "STALE_SECONDS", 0)
    assert depths[:14] == [2, 3, 4, 5, 5, 5, 5, 5, 5, 5, 4, 3, 2, 2]
