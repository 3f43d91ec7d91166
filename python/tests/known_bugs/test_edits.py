"""Open bugs of removing and erasing."""

from typing import Any

import numpy as np
import pytest

import shoal

PAYS, USES = ("account", "pays", "shop"), ("account", "uses", "device")


@pytest.fixture
def partly_timed(start_cluster: Any) -> shoal.Graph:
    """Only payments have times. Account 3 is created at 50."""
    accounts = {"id": [1, 2, 3], "ts": [0, 0, 50], "x": np.float32([1, 2, 3])}
    edges = {
        PAYS: {"src": [1, 2], "dst": [1, 1], "ts": [1, 100]},
        USES: {"src": [1, 2, 3], "dst": [7, 7, 7]},
    }
    return shoal.import_graph(start_cluster(1).address, {"account": accounts}, edges, time="ts")


def early_users(reader: Any) -> list[list[int]]:
    batches = (reader.sample(("device", [7]), [2], seed, input_time=[10]) for seed in range(6))
    return [batch["account"].n_id.tolist() for batch in batches]


@pytest.mark.xfail(raises=AssertionError, reason="an open bug", strict=True)
def test_a_removal_without_times_spares_earlier_reads(partly_timed: shoal.Graph) -> None:
    before = early_users(partly_timed)
    partly_timed.write(remove={USES: {"src": [1], "dst": [7]}})
    assert early_users(partly_timed) == before


@pytest.mark.xfail(raises=shoal.Erased, reason="an open bug", strict=True)
def test_a_replay_from_before_an_erased_node_existed(partly_timed: shoal.Graph) -> None:
    snapshot = partly_timed.snapshot()
    before = early_users(snapshot)
    partly_timed.erase(("account", [3]))
    assert early_users(snapshot) == before


@pytest.mark.xfail(raises=shoal.UnknownNode, reason="an open bug", strict=True)
def test_a_replay_may_leave_out_an_erased_string(start_cluster: Any) -> None:
    edges = {"src": ["a", "b"], "dst": ["d", "d"]}
    graph = shoal.import_graph(start_cluster(1).address, edges=edges)
    snapshot = graph.snapshot()
    graph.erase(["a"])
    assert snapshot.sample(["a", "b"], [1], allow_erased=True).erased == 1
