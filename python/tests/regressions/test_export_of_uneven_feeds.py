"""The copy of a graph whose feeds are uneven goes on exactly as the original does."""

from pathlib import Path
from typing import Any

import pytest

import shoal
from cluster import BIN, run

PAYS = ("account", "pays", "account")


@pytest.mark.parametrize("is_typed", [False, True])
def test_the_slower_feed_is_not_late(start_cluster: Any, tmp_path: Path, is_typed: bool) -> None:
    def write(graph: shoal.Graph, feed: str, *times: int) -> None:
        edges: Any = {"src": [1] * len(times), "dst": [1 + it % 3 for it in times], "time": times}
        bookmark = feed, graph.bookmark(feed), str(times)
        edges = {"edges": {PAYS: edges}} if is_typed else edges
        assert graph.write(**edges, bookmark=bookmark).late == 0

    def state(graph: shoal.Graph) -> Any:
        seeds = ("account", [1, 2, 3]) if is_typed else [1, 2, 3]
        batches = [graph.sample(seeds, [-1])]
        batches += [graph.sample(seeds, [-1], input_time=at, time_window=20) for at in (60, 90)]
        times = [(it[PAYS] if is_typed else it).time.tolist() for it in batches]
        return graph.clock, graph.num_edges, times

    cluster, table = start_cluster(1), {"src": [1, 2], "dst": [2, 3], "t": [0, 1]}
    tables: Any = ({}, {PAYS: table}) if is_typed else (None, table)
    first = shoal.import_graph(cluster.address, *tables, time="t", window=80)
    first.set_feeds(["slow", "fast"], "1h")
    write(first, "slow", 10)
    for time in (35, 70, 105):
        write(first, "fast", time - 1, time)
    place = "--cluster", cluster.address
    advice = run(BIN / "shoal", "export", *place, "--out", tmp_path / "export")
    run(BIN / "shoal", "import", *place, "--graph", "copy", *advice.split("ADDRS")[1].split())
    copy = cluster.connect(graph="copy")
    assert state(copy) == state(first)
    assert state(copy)[:2] == (10, 9)

    copy.set_feeds(["slow", "fast"], "1h")
    for step in [("fast", 120), ("slow", 20, 50), ("slow", 80), ("slow", 110)]:
        for graph in (first, copy):
            write(graph, *step)
        assert state(copy) == state(first)
