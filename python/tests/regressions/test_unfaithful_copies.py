"""A swap is refused for a copy whose bookmarks only look right."""

import struct
from typing import Any

import pytest

import shoal
from cluster import eventually
from copies import copy, export, load, refusal
from servers import Servers


@pytest.fixture
def one(servers: Any) -> Servers:
    return servers(1).up()


def test_a_binary_bookmark_is_compared_to_its_end(one: Servers) -> None:
    def consume(graph: shoal.Graph, offset: int) -> None:
        offsets = struct.pack("<B3q", 3, 1, 1, offset)
        graph.write(src=[1], dst=[2], bookmark=("topic", graph.bookmark("topic"), offsets))

    old = shoal.import_graph(one.address, edges={"src": [1], "dst": [2]})
    consume(old, 1)
    new = copy(one)
    consume(old, 2)
    assert 'the bookmark "topic"' in refusal(one, "swap", "default", "next")
    consume(new, 2)
    one.must("swap", "default", "next")


def write(graph: shoal.Graph, feed: str, time: int) -> None:
    graph.write(src=[1], dst=[2], time=[time], bookmark=(feed, graph.bookmark(feed), str(time)))


def behind(cluster: Servers) -> shoal.Graph:
    """A copy in which only `cards` has caught up with a graph whose feeds have reached 20."""
    old = shoal.import_graph(cluster.address, edges={"src": [1], "dst": [2], "t": [0]}, time="t")
    old.set_feeds(["cards", "wires"], idle_after="1h")
    new = copy(cluster)
    for time in 10, 20:
        write(old, "cards", time)
        write(old, "wires", time)
    write(new, "cards", 10)
    write(new, "cards", 20)
    return new


def let_wires_go_idle(graph: shoal.Graph, time: int) -> None:
    def has_passed() -> bool:
        value = graph.bookmark("cards")
        graph.write(src=[1], dst=[2], time=[time], bookmark=("cards", value, value))
        return graph.snapshot().clock == time

    graph.set_feeds(["cards", "wires"], idle_after="1s")
    eventually(has_passed)


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
@pytest.mark.parametrize("was_idle", [False, True])
def test_a_feed_must_not_be_late_only_in_the_copy(one: Servers, was_idle: bool) -> None:
    new = behind(one)
    if was_idle:
        let_wires_go_idle(new, 20)
    write(new, "wires", 10)
    write(new, "wires", 20)
    if was_idle:
        assert 'the feed "wires" was idle' in refusal(one, "swap", "default", "next")
        assert "writes would be lost" in refusal(one, "drop", "default")
    else:
        one.must("swap", "default", "next")


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_a_feed_may_be_late_with_records_that_only_the_copy_has(one: Servers) -> None:
    new = behind(one)
    write(new, "wires", 10)
    write(new, "wires", 20)
    let_wires_go_idle(new, 40)
    write(new, "wires", 30)
    assert "was idle" not in refusal(one, "swap", "default", "next")


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_a_feed_may_be_late_in_both_graphs_alike(one: Servers) -> None:
    old = shoal.import_graph(one.address, edges={"src": [1], "dst": [2], "t": [50]}, time="t")
    old.set_feeds(["cards", "wires"], idle_after="1h")
    for graph in old, copy(one):
        write(graph, "wires", 10)
        write(graph, "wires", 20)
    one.must("swap", "default", "next")


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
@pytest.mark.parametrize("way", ["export", "backup"])
def test_a_copy_of_a_copy_remembers_that_a_feed_was_late(one: Servers, way: str) -> None:
    new = behind(one)
    let_wires_go_idle(new, 20)
    write(new, "wires", 10)
    write(new, "wires", 20)
    if way == "export":
        load(one, *export(one, "next")[1], graph="third")
    else:
        one.must("backup", "--graph", "next", "--to", one.folder / "backup")
        one.must("restore", "--from", one.folder / "backup", "--graph", "third")
    assert "a copy in which a feed was late" in refusal(one, "swap", "default", "third")
    # The graph that it was made from has the same past.
    one.must("swap", "next", "third")


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
@pytest.mark.parametrize(
    ("declared", "is_proved"), [("in the original", False), ("in both", True), ("in neither", True)]
)
def test_a_feed_that_is_declared_after_the_export_must_not_be_late_either(
    one: Servers, declared: str, is_proved: bool
) -> None:
    old = shoal.import_graph(one.address, edges={"src": [1], "dst": [2], "t": [0]}, time="t")
    new = copy(one)
    for graph in [old] * (declared != "in neither") + [new] * (declared == "in both"):
        graph.set_feeds(["cards", "wires"], idle_after="1h")
    for graph in old, new:
        for feed, time in ("cards", 20), ("wires", 10), ("wires", 20):
            write(graph, feed, time)
        graph.set_feeds(["cards", "wires"], idle_after="1h")
    done = one.command("swap", "default", "next")
    assert (done.returncode == 0, "was declared" in done.stderr) == (is_proved, not is_proved)


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_nor_may_it_have_been_late_in_a_copy_in_between(one: Servers) -> None:
    old = shoal.import_graph(one.address, edges={"src": [1], "dst": [2], "t": [0]}, time="t")
    new = copy(one)
    old.set_feeds(["cards", "wires"], idle_after="1h")
    for graph in old, new:
        for feed, time in ("cards", 20), ("wires", 10), ("wires", 20):
            write(graph, feed, time)
    load(one, *export(one, "next")[1], graph="third").set_feeds(["cards", "wires"], idle_after="1h")
    assert "was declared" in refusal(one, "swap", "default", "third")


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_a_writer_that_is_no_feed_may_be_late(one: Servers) -> None:
    new = behind(one)
    for graph in one.connect(), new:
        for time in [10, 20] if graph is new else []:
            write(graph, "wires", time)
        write(graph, "labels", 5)
        # A consumer declares the feeds whenever it starts.
        graph.set_feeds(["cards", "wires"], idle_after="1h")
    one.must("swap", "default", "next")


class SwapPassedError(Exception):
    """A copy with another past was put into service."""


@pytest.mark.xfail(strict=True, raises=SwapPassedError, reason="a feed forgets its declaration")
@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_declaring_the_feeds_anew_in_the_original_excuses_nothing(one: Servers) -> None:
    old = shoal.import_graph(one.address, edges={"src": [1], "dst": [2], "t": [0]}, time="t")
    new = copy(one)
    old.set_feeds(["cards", "wires"], idle_after="1h")
    for graph in old, new:
        for feed, time in ("cards", 20), ("wires", 10), ("wires", 20):
            write(graph, feed, time)
        graph.set_feeds([])
        graph.set_feeds(["cards", "wires"], idle_after="1h")
    if one.command("swap", "default", "next").returncode == 0:
        raise SwapPassedError
