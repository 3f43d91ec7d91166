"""`balance=True`, in jobs of three real ranks. balanced_rank.py is what each of them runs.

Most cases have one rank report that it is slow, since real times would differ from run to run.
"""

import json
import os
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

import shoal
from cluster import free_ports
from shoal.torch import NeighborLoader

RANKS, BATCH, SLOW, SEEDS = 3, 8, 1, 700


@contextmanager
def job(cluster, reference, cases, **environment):
    environment["IDS"] = json.dumps(np.resize(reference.ids, SEEDS).tolist())
    script = Path(__file__).with_name("balanced_rank.py")
    command = [sys.executable, script, cluster.address, str(free_ports(1))]
    options = {"stdin": -1, "stdout": -1, "text": True, "env": os.environ | environment}
    with ExitStack() as running:
        ranks = []
        for rank in range(RANKS):
            process = subprocess.Popen([*command, str(rank), *cases.split()], **options)
            ranks.append(running.enter_context(process))
            running.callback(process.kill)
        yield ranks


def run(cluster, reference, cases, **environment):
    """What each rank saw in each case."""
    with job(cluster, reference, cases, **environment) as ranks:
        seen = [json.loads(rank.stdout.readline()) for rank in ranks]
        for rank in reversed(ranks):
            rank.stdin.close()
            assert rank.wait() == 0
    return [[of_rank[case] for of_rank in seen] for case in cases.split()]


def own(batch):
    inputs, padding, _ = batch
    return inputs[: len(inputs) - padding]


def assert_whole(ranks, count=SEEDS):
    """Checks what holds of any balanced pass, given each rank's batches."""
    steps = list(zip(*ranks, strict=True))
    assert sorted(at for step in steps for batch in step for at in own(batch)) == list(range(count))
    for number, step in enumerate(steps):
        sizes = np.array([len(own(batch)) for batch in step])
        assert [scale for *_, scale in step] == pytest.approx(sizes / sizes.mean())
        assert all(len(inputs) == 1 for inputs, padding, _ in step if padding)
        if number < count // (RANKS * BATCH):
            assert sizes.sum() == RANKS * BATCH
            assert BATCH / 4 <= sizes.min() <= sizes.max() <= 1.5 * BATCH


def test_a_slow_rank_takes_fewer_seeds_of_the_same_steps(cluster, reference):
    (seen,) = run(cluster, reference, "variants")
    for variant in seen[0]:
        balanced, even = zip(*(of_rank[variant] for of_rank in seen), strict=True)
        count = {"one seed over": 481, "one seed short": 479}.get(variant, SEEDS)
        length = len(balanced[0]) // 2
        assert_whole([batches[:length] for batches in balanced], count)
        assert_whole([batches[length:] for batches in balanced], count)
        for step in range(2 * length):
            ours, theirs = ([own(batches[step]) for batches in it] for it in (balanced, even))
            assert sorted(np.concatenate(ours)) == sorted(np.concatenate(theirs)), variant
        assert {scale for batches in even for *_, scale in batches} == {1}
        # What the first pass has learned holds from the start of the second.
        assert len(own(balanced[SLOW][length])) <= BATCH / 2, variant


def test_the_first_step_sizes_the_next_batch_if_steps_are_long(cluster, reference):
    (seen,) = run(cluster, reference, "settling")
    # Steps 0 to 2 are asked for before any rank trains on the first.
    assert seen[SLOW] == [[BATCH] * 4 + [BATCH / 4], [BATCH] * 3 + [BATCH / 4] * 2]


def test_the_gradient_is_that_of_equal_batches(cluster, reference):
    (seen,) = run(cluster, reference, "gradients")
    sizes, scaled, unscaled = np.array(seen[SLOW]).T
    assert sizes[:-1].min() <= BATCH / 2
    assert scaled.max() < 1e-12
    assert unscaled.max() > 0.01


def test_a_pass_can_be_resumed_or_made_again(cluster, reference):
    resumed, repeated, keys = run(cluster, reference, "resumed repeated keys")
    assert_whole(resumed)
    assert len(own(resumed[SLOW][14])) < BATCH
    for ranks in zip(*repeated, strict=True):
        assert_whole(ranks)
    # A pass leaves 45 keys in the store, which the next ones delete.
    assert keys[0][-1] - keys[0][0] < 100


def test_seeds_keep_their_times(cluster, start_cluster, reference):
    timed = start_cluster(1)
    edges = pa.table({"src": [0, 1] * 600, "dst": [1, 0] * 600, "t": np.arange(1200) // 2})
    nodes = pa.table({"id": [0, 1], "x": [0.0, 1.0]})
    shoal.import_graph(timed.address, nodes=nodes, edges=edges, time="t", directed=True)
    (seen,) = run(cluster, reference, "times", TIMED=timed.address)
    assert sorted(at for batches in seen for batch in batches for at in batch) == list(range(600))
    assert len(seen[SLOW][-1]) < BATCH


def test_real_times_give_a_whole_pass_and_the_ranks_stats(cluster, reference):
    measured, refused = run(cluster, reference, "measured refused")
    assert_whole([batches for batches, *_ in measured], 480)
    for rank, (_, each, stats) in enumerate(measured):
        slowest = max(range(RANKS), key=lambda at: each[at]["fetch_ms"] / each[at]["seeds"])
        assert (stats["own"], stats["slowest"]) == (each[rank], each[slowest])
        assert (stats["slowest_rank"], stats["mean"]["seeds"]) == (slowest, BATCH)
        assert stats["own"]["fetch_ms"] >= stats["own"]["waited_ms"] > 0
    for other_ranks, own_seeds in refused:
        assert "leave rank and world_size out" in other_ranks
        assert "give every rank all the seeds" in own_seeds


def test_no_rank_waits_for_the_sizes_of_one_that_has_stalled(cluster, reference):
    (seen,) = run(cluster, reference, "stalled")
    assert_whole([batches for batches, _ in seen])
    assert len(own(seen[SLOW][0][-2])) <= BATCH / 2
    assert f"rank {SLOW} has ended or is frozen" in seen[0][1][0]


@pytest.mark.parametrize("victim", [0, 1])
def test_a_dead_rank_hangs_no_other(cluster, reference, victim):
    with job(cluster, reference, "interrupted") as ranks:
        assert [rank.stdout.readline() for rank in ranks] == ["\n"] * RANKS
        ranks[victim].kill()
        ranks.pop(victim).wait()
        for rank in ranks:
            print(file=rank.stdin, flush=True)
            outcome = json.loads(rank.stdout.readline())["interrupted"]
            assert outcome is True if victim else "Has rank 0 or torchrun ended?" in outcome


def test_one_process_has_all_the_seeds(graph, reference):
    loader = NeighborLoader(graph, [2], reference.ids[:10], batch_size=4, balance=True)
    batches = list(loader)
    assert [(data.batch_size, data.loss_scale) for data in batches] == [(4, 1), (4, 1), (2, 1)]
    assert all(data.stats["fetch_us"] > 0 <= data.stats["waited_us"] for data in batches)
    assert loader.stats["slowest"] == loader.stats["mean"] == loader.stats["own"]
