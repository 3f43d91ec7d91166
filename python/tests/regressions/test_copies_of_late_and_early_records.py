"""A copy of a graph has what the original has, or the command that would lose it refuses."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest

import shoal
from cluster import BIN, run

FEEDS = ["fast", "slow"]


class Renewal:
    """A graph whose clock is 100, and the commands that copy it to `next`."""

    def __init__(self, cluster: Any, out: Path, created: tuple[int, ...] = (0, 0)) -> None:
        self.cluster, self.out = cluster, out
        nodes = {"id": 1 + np.arange(len(created)), "t": list(created)}
        nodes["x"] = np.zeros((len(created), 1), np.float32)
        edges = {"src": [1] * 11, "dst": [2] * 11, "t": list(range(0, 101, 10))}
        self.graph = shoal.import_graph(cluster.address, nodes, edges, time="t", window=60)

    def command(self, *words: Any) -> list[Any]:
        return [BIN / "shoal", *words, "--cluster", self.cluster.address]

    def copy(self) -> Any:
        advice = run(*self.command("export", "--out", self.out)).split("ADDRS")[1].split()
        run(*self.command("import", "--graph", "next", *advice))
        return self.cluster.connect(graph="next")


@pytest.fixture
def renewal(start_cluster: Any, tmp_path: Path) -> Renewal:
    return Renewal(start_cluster(1), tmp_path / "export")


def row(node: int, value: float, time: int | None) -> dict[str, Any]:
    return {"ids": [node], "x": np.full((1, 1), value, np.float32), "row_time": time}


def edge(dst: int, time: int) -> dict[str, Any]:
    return {"src": [1], "dst": [dst], "time": time}


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_a_swap_does_not_take_a_row_back(renewal: Renewal) -> None:
    renewal.graph.write(**edge(2, 105), **row(1, 1, 85), bookmark=("feed", "", "1"))
    copy = renewal.copy()
    for graph in (renewal.graph, copy):
        graph.write(**edge(2, 110), **row(1, 2, 90), bookmark=("feed", "1", "2"))
    run(*renewal.command("swap", "default", "next"))
    assert renewal.cluster.connect().features([1]).x.item() == 2


def test_a_feed_of_rows_goes_on_ahead_of_the_clock(renewal: Renewal) -> None:
    renewal.graph.set_feeds(FEEDS, "1h")
    renewal.graph.write(**row(1, 1, 120), bookmark=("fast", "", "1"))
    copy = renewal.copy()
    copy.set_feeds(FEEDS, "1h")
    with pytest.raises(shoal.InvalidArgument, match="max-jump"):
        copy.write(**row(1, 2, 151), bookmark=("fast", "1", "2"))
    copy.write(**row(1, 2, 150), bookmark=("fast", "1", "2"))
    assert (copy.clock, copy.features([1]).x.item()) == (100, 2)


@pytest.mark.parametrize("record", [edge(2, 125), row(1, 1, 125)], ids=["edge", "row"])
def test_a_copy_does_not_run_past_a_held_clock(renewal: Renewal, record: Any) -> None:
    renewal.graph.set_feeds(FEEDS, "1h")
    renewal.graph.write(**record, bookmark=("fast", "", "1"))
    copy = renewal.copy()
    assert (copy.clock, copy.num_edges) == (100, renewal.graph.num_edges)
    run(*renewal.command("swap", "default", "next"))
    assert copy.write(**edge(2, 110), bookmark=("slow", "", "1")).late == 0
    assert copy.clock == 110


def test_a_copy_keeps_an_edge_from_before_its_node(start_cluster: Any, tmp_path: Path) -> None:
    renewal = Renewal(start_cluster(1), tmp_path / "export", created=(0, 0, 125))
    renewal.graph.write(**edge(3, 101))
    renewal.graph.write(**row(3, 1, 125), **edge(3, 125))
    renewal.copy()
    for at in (110, 126):
        graphs = renewal.graph, renewal.cluster.connect(graph="next")
        old, new = (it.sample([1], [-1], input_time=at, time_window=20) for it in graphs)
        assert (new.time.tolist(), new.x.tolist()) == (old.time.tolist(), old.x.tolist())
