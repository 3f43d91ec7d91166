"""A copy of a graph has what the original has, or the command that would lose it refuses."""

import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import shoal
from cluster import BIN, run

FEEDS = ["fast", "slow"]


class Renewal:
    """A graph whose clock is 100, and the commands that copy it to `next`."""

    def __init__(self, cluster: Any, out: Path, **options: Any) -> None:
        self.cluster, self.out = cluster, out
        nodes = {"id": [1, 2], "t": [0, 0], "x": np.zeros((2, 1), np.float32)}
        edges = {"src": [1] * 11, "dst": [2] * 11, "t": list(range(0, 101, 10))}
        self.graph = shoal.import_graph(
            cluster.address, nodes, edges, time="t", window=60, **options
        )
        self.ingest = ["ingest", "--graph", "next", "--name", "export"]
        self.ingest += ["--nodes", str(out / "nodes"), "--edges", str(out / "edges")]

    def command(self, *words: Any) -> list[Any]:
        return [BIN / "shoal", *words, "--cluster", self.cluster.address]

    def copy(self, *more: str) -> Any:
        advice = run(*self.command("export", "--out", self.out)).split("ADDRS")[1].split()
        run(*self.command("import", "--graph", "next", *advice, *more))
        return self.cluster.connect(graph="next")

    def refusal(self, *words: str) -> str:
        done = subprocess.run(self.command(*words), capture_output=True, text=True)
        assert done.returncode != 0
        return done.stderr


@pytest.fixture
def renewal(start_cluster: Any, tmp_path: Path) -> Renewal:
    return Renewal(start_cluster(1), tmp_path / "export")


def row(node: int, value: float, time: int | None) -> dict[str, Any]:
    return {"ids": [node], "x": np.full((1, 1), value, np.float32), "row_time": time}


def edge(dst: int, time: int) -> dict[str, Any]:
    return {"src": [1], "dst": [dst], "time": time}


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
@pytest.mark.parametrize("way", ["import", "ingest", "older epoch"])
def test_a_copy_takes_the_late_rows_that_the_original_takes(renewal: Renewal, way: str) -> None:
    renewal.graph.write(**edge(3, 102), create_missing=True)
    renewal.graph.write(**row(2, 1, None))
    ack = renewal.graph.write(**edge(2, 105), **row(1, 1, 85), bookmark=("feed", "", "0"))
    later = [row(1, 2, 84), row(1, 3, 90), row(2, 4, -1), row(2, 5, 50), row(3, 6, 60)]

    def superseded(graph: Any) -> list[int]:
        moves = [("feed", str(at), str(at + 1)) for at in range(len(later))]
        return [
            graph.write(**it, bookmark=to).superseded for it, to in zip(later, moves, strict=True)
        ]

    if way == "older epoch":
        original = superseded(renewal.graph)
        advice = run(*renewal.command("export", "--out", renewal.out, "--epoch", str(ack.epoch)))
        run(*renewal.command("import", "--graph", "next", *advice.split("ADDRS")[1].split()[:-2]))
        copy = renewal.cluster.connect(graph="next")
        copy.write(bookmark=("feed", "", "0"))
    else:
        copy = renewal.copy(*["--empty"] * (way == "ingest"))
        if way == "ingest":
            run(*renewal.command(*renewal.ingest))
        original = superseded(renewal.graph)
    assert superseded(copy) == original == [1, 0, 1, 0, 0]
    assert copy.features([1, 2, 3]).x.ravel().tolist() == [3, 5, 6]
    if way != "older epoch":
        run(*renewal.command("swap", "default", "next"))


def test_a_swap_refuses_the_copy_of_an_export_without_last_times(renewal: Renewal) -> None:
    advice = run(*renewal.command("export", "--out", renewal.out)).split("ADDRS")[1].split()
    about = renewal.out / "export.json"
    about.write_text(about.read_text().replace("has_last_times", "unknown"))
    run(*renewal.command("import", "--graph", "next", *advice))
    assert "may lack late rows" in renewal.refusal("swap", "default", "next")


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_a_superseded_row_keeps_its_node_in_the_copy(start_cluster: Any, tmp_path: Path) -> None:
    renewal = Renewal(start_cluster(1), tmp_path / "export", drop_idle=True)
    renewal.graph.write(**row(3, 1, 100))
    assert renewal.graph.write(**edge(2, 130)).epoch
    assert renewal.graph.write(**row(3, 2, 90)).superseded == 1
    for graph in (renewal.copy(), renewal.graph):
        counts = [graph.write(**edge(2, at)) and graph.num_nodes for at in (160, 190, 191)]
        assert counts == [3, 3, 2]

    run(*renewal.command("drop", "next", "--force"))
    tables = [*renewal.ingest[-4:], "--time", "time", "--window", "60", "--drop-idle"]
    run(*renewal.command("import", "--graph", "next", "--empty", *tables))
    assert "too soon" in renewal.refusal(*renewal.ingest)


def test_an_expired_edge_keeps_its_nodes_in_the_copy(start_cluster: Any, tmp_path: Path) -> None:
    long, short = ("a", "long", "a"), ("a", "short", "b")
    cluster = start_cluster(1)
    original = shoal.import_graph(
        cluster.address,
        nodes={"a": {"id": [1, 2, 3], "t": [0] * 3, "x": np.zeros((3, 1), np.float32)}},
        edges={it: {"src": [1], "dst": [2], "t": [0]} for it in (long, short)},
        time="t",
        window={long: 100, short: 10},
        drop_idle=True,
        max_jump=100,
    )
    original.write(edges={short: {"src": [3], "dst": [2], "time": 50}})
    original.write(edges={long: edge(2, 80)})
    place = "--cluster", cluster.address
    advice = run(BIN / "shoal", "export", *place, "--out", tmp_path / "export").split("ADDRS")[1]
    run(BIN / "shoal", "import", *place, "--graph", "next", *advice.split())
    for graph in (original, cluster.connect(graph="next")):
        counts = [graph.write(edges={long: edge(2, at)}) and graph.num_nodes for at in (150, 151)]
        assert counts == [4, 2]


def test_a_feed_of_rows_goes_on_ahead_of_the_clock(renewal: Renewal) -> None:
    renewal.graph.set_feeds(FEEDS, "1h")
    renewal.graph.write(**row(1, 1, 120), bookmark=("fast", "", "1"))
    copy = renewal.copy()
    with pytest.raises(shoal.InvalidArgument, match="max-jump"):
        copy.write(**row(1, 2, 151), bookmark=("fast", "1", "2"))
    copy.write(**row(1, 2, 150), bookmark=("fast", "1", "2"))
    assert (copy.clock, copy.features([1]).x.item()) == (100, 2)


@pytest.mark.parametrize("record", [edge(2, 125), row(1, 1, 125)], ids=["edge", "row"])
def test_an_ingest_does_not_run_past_a_held_clock(renewal: Renewal, record: Any) -> None:
    renewal.graph.set_feeds(FEEDS, "1h")
    renewal.graph.write(**record, bookmark=("fast", "", "1"))
    renewal.copy("--empty")
    assert "ahead of its clock" in renewal.refusal(*renewal.ingest)
    assert renewal.cluster.connect(graph="next").num_nodes == 0


def test_an_ingest_says_how_to_pass_an_edge_before_its_node(renewal: Renewal) -> None:
    renewal.graph.set_feeds(FEEDS, "1h")
    renewal.graph.write(**row(3, 1, 125), **edge(3, 125), bookmark=("fast", "", "1"))
    renewal.graph.write(src=[1, 1], dst=[3, 3], time=[101, 125], bookmark=("slow", "", "1"))
    renewal.copy("--empty")
    assert "before its node's first row" in renewal.refusal(*renewal.ingest)

    run(*renewal.command(*renewal.ingest, "--create-missing"))
    for at in (110, 126):
        graphs = renewal.graph, renewal.cluster.connect(graph="next")
        old, new = (it.sample([1], [-1], input_time=at, time_window=20) for it in graphs)
        assert (new.time.tolist(), new.x.tolist()) == (old.time.tolist(), old.x.tolist())
