"""A copy has its original's removals, and gets the proof for a swap only if it does."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import shoal
from cluster import eventually
from copies import copy, newest, refusal
from servers import Servers

PAYS, USES = ("account", "pays", "merchant"), ("account", "uses", "device")
Make = Callable[..., Servers]


def ingest(cluster: Servers, graph: str, name: str, *records: dict[str, int]) -> str:
    words = ["ingest", "--graph", graph, "--name", name, *["--remove"] * (name == "chargebacks")]
    return cluster.must(*words, input="".join(json.dumps(it) + "\n" for it in records))


def three_payments(cluster: Servers) -> shoal.Graph:
    edges = {"src": [1, 1, 1], "dst": [2, 2, 3], "ts": [1, 2, 3]}
    return shoal.import_graph(cluster.address, None, edges, time="ts")


def chargeback(dst: int, known_at: int) -> dict[str, int]:
    return {"src": 1, "dst": dst, "known_at": known_at}


@pytest.mark.parametrize(
    ("order", "is_proved"),
    [("prrp", True), ("prrpp", True), ("prrpr", True), ("rprp", False), ("rppr", False)],
)
def test_a_swap_needs_each_removal_after_the_same_edges(
    servers: Make, order: str, is_proved: bool
) -> None:
    cluster, pair = servers(1).up(), {"src": 1, "dst": 2}
    shoal.import_graph(cluster.address, None, {"src": [1], "dst": [2]})
    copy(cluster)
    ingest(cluster, "default", "payments", pair)
    ingest(cluster, "default", "chargebacks", pair, pair)
    ingest(cluster, "default", "payments", pair, pair)
    for at, kind in enumerate(order):
        name = "payments" if kind == "p" else "chargebacks"
        ingest(cluster, "next", name, *[pair] * order[: at + 1].count(kind))
    done = cluster.command("swap", "default", "next")
    assert (done.returncode == 0, "removals have not come" in done.stderr) == (
        is_proved,
        not is_proved,
    )


def test_a_swap_and_a_resumed_ingest_compare_known_at(servers: Make) -> None:
    cluster = servers(1).up()
    three_payments(cluster)
    copy(cluster)
    ingest(cluster, "default", "chargebacks", chargeback(2, 5), chargeback(3, 50))
    ingest(cluster, "next", "chargebacks", chargeback(2, 50), chargeback(3, 50))
    assert "chargebacks" in refusal(cluster, "swap", "default", "next")
    with pytest.raises(AssertionError, match="differ from those already ingested"):
        ingest(cluster, "default", "chargebacks", chargeback(2, 6), chargeback(3, 50))


def test_a_bookmark_from_before_the_upgrade_resumes_and_proves_no_known_at(
    servers: Make, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SHOAL_POSE_AS_LEVEL", "2")
    cluster = servers(1).up()
    monkeypatch.delenv("SHOAL_POSE_AS_LEVEL")
    if json.loads(cluster.must("status", "--json"))["format_level"] > 2:
        pytest.skip("only a debug build can pose")
    three_payments(cluster)
    copy(cluster)
    records = [chargeback(2, 5) | {"ts": 1}, chargeback(3, 50), chargeback(2, 60)]
    ingest(cluster, "default", "chargebacks", *records[:2])
    ingest(cluster, "next", "chargebacks", chargeback(2, 50), records[1])
    assert newest(cluster).bookmark("chargebacks") == newest(cluster, "next").bookmark(
        "chargebacks"
    )
    cluster.stop(0)
    cluster.up().must("upgrade")
    assert "leaves out known_at" in refusal(cluster, "swap", "default", "next")

    cluster.must("drop", "next", "--force")
    copy(cluster)
    for graph in ("default", "next"):
        assert "1 of them new" in ingest(cluster, graph, "chargebacks", *records)
        assert "0 of them new" in ingest(cluster, graph, "chargebacks", *records)
    cluster.must("swap", "default", "next")
    cluster.must("swap", "default", "next")


@pytest.mark.parametrize("options", [{}, {"window": 10, "drop_idle": True}])
def test_a_link_that_was_removed_before_the_first_time_stays_removed(
    servers: Make, options: dict[str, Any]
) -> None:
    cluster, none = servers(1).up(), np.zeros(0, np.int64)
    nodes = {"account": {"id": [1, 2], "day": [1, 2], "x": [1.0, 2.0]}}
    edges = {PAYS: {"src": none, "dst": none, "day": none}, USES: {"src": [1, 2], "dst": [7, 7]}}
    graph = shoal.import_graph(cluster.address, nodes, edges, time="day", **options)
    graph.write(remove={USES: {"src": [1], "dst": [7]}})
    payment = {"src": [2], "dst": [1]}
    graph.write(edges={PAYS: payment | {"time": [5]}}, create_missing=True)
    copy(cluster)
    cluster.must("swap", "default", "next")
    graph = newest(cluster)
    assert graph.sample(("device", [7]), {USES: [-1]})["account"].n_id.tolist() == [2]
    for day in range(10, 30, 5):
        graph.write(edges={PAYS: payment | {"time": [day]}})
    assert graph.features(("account", [1])).x.tolist() == [[1.0]]


def test_a_copy_is_whole_after_an_erasure(servers: Make) -> None:
    cluster = servers(1).up()
    graph = three_payments(cluster)
    graph.write(src=[1], dst=[2], time=[5])
    graph.erase([3], wait=False)
    copy(cluster)
    cluster.must("swap", "default", "next")


def test_a_copy_is_whole_with_a_removal_ahead_in_an_empty_relation(servers: Make) -> None:
    cluster, uses = servers(1).up(), ("account", "uses", "merchant")
    edges = {PAYS: {"src": [1], "dst": [1], "ts": [1]}}
    graph = shoal.import_graph(cluster.address, {}, edges, time="ts")
    graph.add_edge_type(uses)
    graph.set_feeds(["logins", "logouts"], idle_after="1h")
    graph.write(
        remove={uses: {"src": [1], "dst": [1], "known_at": [20]}}, bookmark=("logouts", "", "1")
    )
    copy(cluster)
    cluster.must("swap", "default", "next")


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
@pytest.mark.parametrize("meanwhile", ["nothing", "restart", "copy", "restore"])
def test_removals_take_the_late_edges_of_a_feed_that_was_idle(
    servers: Make, tmp_path: Path, meanwhile: str
) -> None:
    cluster = servers(1).up()
    edges = {"src": [1], "dst": [2], "ts": [0], "txn": [1]}
    graph = shoal.import_graph(cluster.address, None, edges, time="ts", edge_id="txn", partitions=4)

    def reverse(dst: int, e_id: int, known_at: int) -> int | None:
        removal = {"src": [1], "dst": [dst], "e_id": [e_id], "known_at": [known_at]}
        return graph.write(remove=removal, bookmark=("reversals", "", "")).clock

    graph.set_feeds(["payments", "reversals"], idle_after="1h")
    # This one is ahead of the clock, the next are level with it, and the last is late.
    reverse(2, 2, 10)
    graph.set_feeds(["payments", "reversals"], idle_after="1s")
    eventually(lambda: reverse(2, 98, 10) == 10)
    for dst, e_id, known_at in [(3, 3, 20), (2, 6, 21), (2, 99, 100), (4, 4, 30)]:
        reverse(dst, e_id, known_at)
    eventually(lambda: reverse(2, 99, 100) == 100)
    if meanwhile == "restart":
        cluster.stop(0)
        graph = cluster.up().connect()
    elif meanwhile == "copy":
        graph = copy(cluster, "--partitions", 3)
        cluster.must("swap", "default", "next")
    elif meanwhile == "restore":
        cluster.must("backup", "--to", tmp_path / "backup")
        cluster.must("restore", "--from", tmp_path / "backup", "--graph", "next")
        graph = cluster.connect(graph="next")

    # Payment 5 was never reversed, and 6 is later than the removal that has its id.
    for dst, e_id, time in [(2, 2, 5), (3, 3, 15), (2, 5, 16), (2, 6, 22), (4, 4, 25)]:
        payment: dict[str, Any] = {"src": [1], "dst": [dst], "e_id": [e_id], "time": [time]}
        assert graph.write(**payment, create_missing=True, bookmark=("payments", "", "")).late == 1
    for as_of in (None, 100):
        ids = graph.sample([1], [-1], input_time=as_of).e_id
        assert ids is not None
        assert ids.tolist() == [1, 5, 6]
    assert graph.num_edges == 3
    # Any other writer has seen the removals, and may correct what they took.
    for bookmark in (None, ("reversals", "", "")):
        graph.write(src=[1], dst=[2], e_id=[99], time=[50], bookmark=bookmark)
    assert graph.num_edges == 5


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_a_feed_that_was_idle_goes_on_however_far_the_clock_has_gone(servers: Make) -> None:
    cluster, edges = servers(1).up(), {"src": [1], "dst": [2], "ts": [100]}
    graph = shoal.import_graph(cluster.address, None, edges, time="ts", max_late=10)

    def write(feed: str, time: int) -> shoal.Ack:
        return graph.write(src=[1], dst=[2], time=[time], bookmark=(feed, "", ""))

    graph.set_feeds(["stopped", "unstarted", "busy"], idle_after="1h")
    write("stopped", 105)
    graph.set_feeds(["stopped", "unstarted", "busy"], idle_after="1s")
    eventually(lambda: write("busy", 500).clock == 500)
    for feed, time in [("stopped", 94), ("unstarted", 89), ("no feed", 110)]:
        with pytest.raises(shoal.InvalidArgument, match="--max-late"):
            write(feed, time)
    assert [write("stopped", 106).late, write("unstarted", 101).late] == [1, 1]


@pytest.mark.parametrize("is_past", [False, True], ids=["at the clock", "before the clock"])
@pytest.mark.parametrize("orders", ["pr rp", "rp pr", "pr pr", "rp rp"])
def test_a_swap_is_refused_if_a_tie_between_feeds_went_the_other_way(
    servers: Make, orders: str, is_past: bool
) -> None:
    cluster = servers(1).up()
    three_payments(cluster)
    newest(cluster).set_feeds(["payments", "chargebacks"], idle_after="1h")
    copy(cluster, "--partitions", 2)
    payments = [{"src": 1, "dst": 3, "ts": 5}, {"src": 1, "dst": 2, "ts": 9}]
    feeds = {
        "p": ("payments", payments),
        "r": ("chargebacks", [chargeback(3, 5), chargeback(1, 9)]),
    }
    for graph, order in zip(["default", "next"], orders.split(), strict=True):
        for name, records in (feeds[it] for it in order):
            ingest(cluster, graph, name, *records[: 1 + is_past])
    # At the clock, a copy that is ahead may have lost more edges.
    if orders == "pr rp" or (orders == "rp pr" and is_past):
        assert "not removed the same edges" in refusal(cluster, "swap", "default", "next")
        assert "not removed the same edges" in refusal(cluster, "drop", "default")
    else:
        before = sorted(newest(cluster).sample([1], [-1]).time.tolist())
        cluster.must("swap", "default", "next")
        after = sorted(newest(cluster).sample([1], [-1]).time.tolist())
        if orders == "rp pr":
            assert (before, after) == ([1, 2, 5], [1, 2])
        else:
            assert after == before


class SwappedError(Exception):
    """A copy with other edges went into service."""


@pytest.mark.xfail(strict=True, raises=SwappedError, reason="it may be a later record's removal")
def test_a_swap_is_refused_if_only_the_copy_lost_an_edge_by_a_tie_at_the_clock(
    servers: Make,
) -> None:
    cluster = servers(1).up()
    three_payments(cluster).set_feeds(["payments", "chargebacks"], idle_after="1h")
    copy(cluster)
    records = {"payments": {"src": 1, "dst": 3, "ts": 5}, "chargebacks": chargeback(3, 5)}
    for graph, order in ("default", -1), ("next", 1):
        for feed in list(records)[::order]:
            ingest(cluster, graph, feed, records[feed])
    before = sorted(newest(cluster).sample([1], [-1]).time.tolist())
    cluster.command("swap", "default", "next")
    if sorted(newest(cluster).sample([1], [-1]).time.tolist()) != before:
        raise SwappedError


def test_a_recent_removal_in_both_does_not_hide_an_edge_that_only_the_copy_lost(
    servers: Make,
) -> None:
    cluster = servers(1).up()
    edges = {"src": [1, 2], "dst": [3, 3], "ts": [1, 2]}
    graph = shoal.import_graph(cluster.address, None, edges, time="ts", directed=True)
    graph.set_feeds(["payments", "chargebacks"], idle_after="1h")
    copy(cluster)
    records = {
        "payments": [{"src": 1, "dst": 3, "ts": 5}, {"src": 2, "dst": 3, "ts": 8}],
        "chargebacks": [chargeback(3, 5), chargeback(3, 9) | {"src": 2}],
    }
    for name, order in ("default", -1), ("next", 1):
        for feed in list(records)[::order]:
            ingest(cluster, name, feed, *records[feed])
    assert "not removed the same edges" in refusal(cluster, "swap", "default", "next")


def test_a_copy_may_lack_the_erased_edges_of_a_node_that_has_a_tie(servers: Make) -> None:
    cluster = servers(1).up()
    graph = three_payments(cluster)
    graph.erase([3], wait=False)
    graph.set_feeds(["payments", "chargebacks"], idle_after="1h")
    copy(cluster)
    for name in "default", "next":
        ingest(cluster, name, "payments", {"src": 1, "dst": 2, "ts": 5})
        ingest(cluster, name, "chargebacks", chargeback(2, 5))
    cluster.must("swap", "default", "next")


def test_a_later_removal_in_the_copy_does_not_hide_a_lost_tie(servers: Make) -> None:
    cluster = servers(1).up()
    three_payments(cluster).set_feeds(["payments", "chargebacks"], idle_after="1h")
    copy(cluster)
    payments = [{"src": 1, "dst": 3, "ts": 5}, {"src": 1, "dst": 2, "ts": 9}]
    chargebacks = [chargeback(3, 5), chargeback(1, 9), chargeback(3, 12)]
    ingest(cluster, "default", "payments", *payments)
    ingest(cluster, "default", "chargebacks", *chargebacks[:2])
    for count in 2, 3:
        ingest(cluster, "next", "chargebacks", *chargebacks[:count])
        ingest(cluster, "next", "payments", *payments)
    assert "not removed the same edges" in refusal(cluster, "swap", "default", "next")


def test_a_copy_may_lack_an_erased_node_that_had_a_tie(servers: Make) -> None:
    cluster = servers(1).up()
    graph = three_payments(cluster)
    graph.write(src=[1], dst=[3], time=[5])
    graph.write(remove={"src": [1], "dst": [3], "known_at": [5]})
    graph.erase([3], wait=False)
    graph.set_feeds(["payments", "chargebacks"], idle_after="1h")
    copy(cluster)
    cluster.must("swap", "default", "next")


def test_a_copy_may_be_ahead_with_ties_and_erasures(servers: Make) -> None:
    cluster = servers(1).up()
    three_payments(cluster)
    newest(cluster).set_feeds(["payments", "chargebacks"], idle_after="1h")
    copy(cluster)
    days = [(3, 5), (2, 6), (2, 7)]
    for graph, count in ("default", 2), ("next", 3):
        ingest(
            cluster, graph, "payments", *[{"src": 1, "dst": a, "ts": b} for a, b in days[:count]]
        )
        ingest(cluster, graph, "chargebacks", *[chargeback(*it) for it in days[:count]])
    newest(cluster, "next").set_feeds(["payments", "chargebacks"], idle_after="1s")
    assert newest(cluster, "next").erase([3], wait=False).found == 1
    cluster.must("swap", "default", "next")


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
@pytest.mark.parametrize("meanwhile", ["nothing", "restart", "another creates them"])
def test_a_removal_takes_a_late_edge_that_creates_its_idle_node_anew(
    servers: Make, meanwhile: str
) -> None:
    cluster, cards = servers(1).up(), list(range(1, 17))
    edges = {"src": cards, "dst": [it + 100 for it in cards], "ts": [0] * 16}
    rules: dict[str, Any] = {"time": "ts", "window": 50, "drop_idle": True, "partitions": 4}
    graph = shoal.import_graph(cluster.address, None, edges, max_jump=100, **rules)

    def reverse(src: list[int], dst: list[int], known_at: int) -> int | None:
        removal = {"src": src, "dst": dst, "known_at": [known_at] * len(src)}
        return graph.write(remove=removal, bookmark=("reversals", "", "")).clock

    graph.set_feeds(["payments", "reversals"], idle_after="1s")
    reverse(edges["src"], edges["dst"], 40)
    eventually(lambda: reverse([1], [1], 60) == 60)
    if meanwhile == "restart":
        cluster.stop(0)
        graph = cluster.up().connect()
    elif meanwhile == "another creates them":
        ends: dict[str, Any] = {"src": edges["src"] + edges["dst"], "dst": [999] * 32}
        graph.write(**ends, time=60, create_missing=True, bookmark=("reversals", "", ""))
    for card in reversed(cards):
        payment: dict[str, Any] = {"src": [card], "dst": [card + 100], "time": [30]}
        graph.write(**payment, create_missing=True, bookmark=("payments", "", ""))
    others = int(meanwhile == "another creates them")
    assert graph.degree(edges["src"] + edges["dst"]).tolist() == [others] * 32
