"""A swap or a drop passes only for a whole copy that has had the same records."""

import json
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.parquet as pq
import pytest

import shoal
from cluster import eventually
from copies import copy, export, load, refusal
from servers import Servers

LOST = "writes would be lost"
PAYS = ("account", "pays", "merchant")


@pytest.fixture
def one(servers: Any) -> Servers:
    return servers(1).up()


def payments(cluster: Servers, code: int = 4111111111111111) -> shoal.Graph:
    nodes = {"id": [1, 2], "code": [code, 2]}
    edges = {"src": [1], "dst": [2], "t": [10], "amount": [5.0], "n": [70]}
    options = {"features": "code", "dtype": "int64", "edge_attr": "amount", "edge_id": "n"}
    options |= {"time": "t", "window": 100, "directed": True, "partitions": 2}
    graph = shoal.import_graph(cluster.address, nodes, edges, **options)
    graph.write(src=[1], dst=[2], time=[50], edge_attr=[9.0], e_id=[71], bookmark=("a", "", "1"))
    return graph


def ingest(cluster: Servers, sources: range, *more: Any) -> None:
    lines = "".join(json.dumps({"src": it, "dst": 1}) + "\n" for it in sources)
    cluster.must("ingest", "--name", "feed", *more, input=lines)


def test_an_import_takes_its_options_from_the_export(one: Servers) -> None:
    old = payments(one)
    new = load(one, *export(one)[1][:4])
    batch = new.sample([2], [-1])
    assert (batch.x[1, 0], batch.time.tolist()) == (4111111111111111, [10, 50])
    assert (batch.edge_attr.ravel().tolist(), batch.e_id.tolist()) == ([5, 9], [70, 71])
    assert (new.window, new.feature_names) == (old.window, old.feature_names)
    one.must("swap", "next", "default")
    assert LOST in refusal(one, "drop", "default")
    new.write(bookmark=("a", "1", "2"))
    one.must("drop", "next")


@pytest.mark.parametrize(
    "options", ["--window 30", "--dtype float32 --round", "--src dst --dst src", "--row-step 7"]
)
def test_an_option_that_changes_anything_takes_the_proof(one: Servers, options: str) -> None:
    payments(one, code=4111)
    done = one.command("import", "--graph", "next", *export(one)[1], *options.split())
    assert (done.returncode, "differs from the one that was exported" in done.stderr) == (0, True)
    for order in ["swap default next", "swap next default", "drop default"]:
        assert LOST in refusal(one, *order.split())
    one.must("drop", "next")


@pytest.mark.filterwarnings("ignore:the graph differs")
@pytest.mark.parametrize("left_out", [0, 1])
def test_moved_tables_get_the_proof_by_their_contents(one: Servers, left_out: int) -> None:
    payments(one)
    out, options = export(one)
    options[1], options[3] = (str(one.folder / name) for name in "ab")
    pq.write_table(pq.read_table(out / "nodes"), options[1])
    pq.write_table(pq.read_table(out / "edges").slice(left_out), options[3])
    load(one, *options)
    assert one.command("swap", "default", "next").returncode == left_out


@pytest.mark.parametrize("is_linked", [False, True])
def test_a_damaged_or_missing_file_is_refused_by_name(one: Servers, is_linked: bool) -> None:
    payments(one)
    out, options = export(one)
    for at in [1, 3] if is_linked else []:
        (link := one.folder / f"link-{at}").symlink_to(options[at])
        options[at] = str(link)
    code = (4111111111111111).to_bytes(8, "little")
    rows = next(it for it in (out / "nodes").iterdir() if code in it.read_bytes())
    harms: list[tuple[Path, Any]] = [
        (rows, (code, bytes(8))),
        (out / "export.json", (b'"clock": 50', b'"clock": 51')),
        (out / "edges/part-00001.parquet", None),
        (out / "export.json", None),
    ]
    for file, harm in harms:
        sound = file.read_bytes()
        file.unlink()
        if harm:
            file.write_bytes(sound.replace(*harm, 1))
        assert file.name in refusal(one, "import", "--graph", "next", *options)
        file.write_bytes(sound)
    assert load(one, *options).feature_names == {"x": ["code"]}


def test_an_unrelated_graph_is_no_heir(one: Servers) -> None:
    one.load(100, 500).load(50, 100, 8, "--graph", "next")
    ingest(one, range(3))
    ingest(one, range(3), "--graph", "next")
    assert LOST in refusal(one, "drop", "default")


@pytest.mark.parametrize("first", [2, 5])
def test_a_greater_count_is_proof_only_with_the_same_records(one: Servers, first: int) -> None:
    ingest(one.load(100, 500), range(2))
    copy(one)
    ingest(one, range(5))
    ingest(one, range(first, 10), "--graph", "next", "--after", 2)
    if first == 2:
        one.must("swap", "default", "next")
    else:
        assert "the same records" in refusal(one, "swap", "default", "next")


def test_a_swap_does_not_take_the_clock_back(one: Servers) -> None:
    shoal.import_graph(one.address, edges={"src": [1], "dst": [2], "t": [20]}, time="t", window=100)
    copy(one)
    one.must("clock", "--move-to", 115)
    assert "clock" in refusal(one, "swap", "default", "next")
    one.must("clock", "--move-to", 115, "--graph", "next")
    one.must("swap", "default", "next")


@pytest.mark.parametrize("step", [1, -1])
def test_a_label_is_not_dated_earlier_in_the_heir(one: Servers, step: int) -> None:
    nodes, edges = {"id": [1, 2], "x": [0.0, 0.0]}, {"src": [1], "dst": [2], "t": [4]}
    old, new = shoal.import_graph(one.address, nodes, edges, time="t"), copy(one)
    writes: list[dict[str, Any]] = [
        {"src": [1], "dst": [2], "time": 30, "bookmark": ("payments", "", "1")},
        {"ids": [1], "x": np.float32([[1]]), "bookmark": ("labels", "", "1")},
    ]
    for first, second in zip(writes, writes[::step], strict=True):
        old.write(**first)
        new.write(**second)
    done = one.command("swap", "default", "next")
    assert (done.returncode, "other times" in done.stderr) == (step < 0, step < 0)


def test_a_copy_has_the_feeds_and_how_far_each_had_come(one: Servers) -> None:
    old = shoal.import_graph(one.address, edges={"src": [1], "dst": [2], "t": [100]}, time="t")
    old.set_feeds(["fast", "slow"], "1h")
    old.write(src=[1], dst=[2], time=125, bookmark=("fast", "", "1"))
    for graph in old, copy(one):
        graph.write(src=[1], dst=[2], time=110, bookmark=("slow", "", "1"))
        assert graph.clock == 110
        graph.write(src=[1], dst=[2], time=130, bookmark=("slow", "1", "2"))
        assert graph.clock == 125
    one.must("swap", "default", "next")


def test_a_copy_has_the_former_steps_and_the_horizon(one: Servers) -> None:
    nodes, edges = {"id": [1], "x": [0.0]}, {"src": [1], "dst": [1], "t": [100]}
    old = shoal.import_graph(one.address, nodes, edges, time="t", window=30, row_step=10)
    old.write(ids=[1], x=np.float32([[1]]), row_time=101)
    one.must("window", "--row-step", 3)
    old.set_window(90)
    new = copy(one)
    assert (new.horizon, new.row_step) == (71, 3)
    assert [new.features([1], input_time=at).x.item() for at in (109, 110)] == [0, 1]
    one.must("swap", "default", "next")


def test_a_finished_import_succeeds_again_after_a_change(one: Servers) -> None:
    edges = {PAYS: {"src": [1], "dst": [2]}}
    shoal.import_graph(one.address, edges=edges, partitions=3).add_features(
        "e", 2, node_type=PAYS[0]
    )
    assert shoal.import_graph(one.address, edges=edges).num_partitions == 3


@pytest.mark.parametrize("change", ["group", "window", "step", "harmless"])
def test_a_copy_that_deletes_data_is_no_longer_whole(one: Servers, change: str) -> None:
    payments(one).add_features("risk", 1)
    new = copy(one)
    new.add_features("trial", 1)
    new.drop_features("risk" if change == "group" else "trial")
    new.set_window(30 if change == "window" else 200, force=True)
    if change == "step":
        new.set_row_step(7)
    done = one.command("swap", "default", "next")
    assert (done.returncode, LOST in done.stderr) == (change != "harmless",) * 2


def test_a_copy_waits_for_a_feed_that_was_idle_at_the_export(one: Servers) -> None:
    old = shoal.import_graph(one.address, edges={"src": [1], "dst": [2], "t": [100]}, time="t")
    old.set_feeds(["cards"], "1s")

    def state(graph: str) -> str:
        return one.status("--graph", graph)["clock"]["feeds"][0]["state"]

    eventually(lambda: state("default") == "idle")
    copy(one)
    assert state("next") == "waiting"


def test_a_type_whose_name_begins_with_a_sign_is_copied_and_checked(one: Servers) -> None:
    shoal.import_graph(one.address, edges={("_user", "has", "#tag"): {"src": [1], "dst": [2]}})
    out, options = export(one)
    assert load(one, *options).num_edges == one.connect().num_edges
    checked = json.loads((out / "export.json").read_text())["files"]
    assert {str(it.relative_to(out)) for it in out.rglob("*.parquet")} <= set(checked)


def test_a_copy_places_early_rows_by_the_step_of_their_time(one: Servers) -> None:
    edges = {"src": [1], "dst": [2], "t": [4]}
    old = shoal.import_graph(one.address, edges=edges, time="t", row_step=10)
    old.write(src=[3, 1], dst=[2, 2], time=[15, 30], create_missing=True)
    rows = {"id": [3, 3], "t": [8, 13], "v": [8.0, 13.0]}
    shoal.import_features(one.address, rows, name="v", time="t")
    old.set_row_step(1)
    for graph in old, copy(one):
        assert graph.features([3], features=["v"], input_time=16).features["v"].item() == 8


@pytest.mark.parametrize("others", [[], ["risk"]])
def test_the_copy_of_a_graph_that_has_dropped_x_has_none(one: Servers, others: list[str]) -> None:
    old = payments(one)
    for name in others:
        old.add_features(name, dim=1)
    old.drop_features("x")
    new = copy(one)
    assert new.feature_names == old.feature_names
    for graph in old, new:
        with pytest.raises(shoal.InvalidArgument, match="x"):
            graph.sample([2], [-1])
    one.must("swap", "default", "next")
    new.write(src=[3], dst=[2], time=[51], edge_attr=[9.0], e_id=[72], create_missing=True)
    new.add_features("x", dim=2)
    new.write(ids=[3], x=[[4, 5]])
    assert new.sample([2], [-1]).x.tolist() == [[0, 0], [0, 0], [4, 5]]


def test_a_type_that_has_dropped_x_has_done_so_in_the_copy_of_a_copy(one: Servers) -> None:
    nodes, edges = {"account": {"id": [1], "x": [2]}}, {PAYS: {"src": [1], "dst": [2]}}
    shoal.import_graph(one.address, nodes, edges).drop_features("x", node_type="account")
    copy(one)
    last = load(one, *export(one, "next")[1], graph="last")
    one.stop(0)
    one.up()
    with pytest.raises(shoal.InvalidArgument, match="x"):
        last.sample(("merchant", [2]), [-1])
    assert last.sample(("merchant", [2]), [-1], features=False)["account"].n_id.tolist() == [1]


def test_a_swap_needs_the_feeds_that_were_declared_after_the_export(one: Servers) -> None:
    old = payments(one)
    new = copy(one)
    old.set_feeds(["a", "b"], "1h")
    assert 'has the feed "a"' in refusal(one, "swap", "default", "next")
    new.set_feeds(["a", "b"], "1h")
    one.must("swap", "default", "next")


def test_a_first_row_from_the_horizons_step_holds_in_the_copy(one: Servers) -> None:
    edges, rules = {PAYS: {"src": [1], "dst": [1], "t": [10]}}, {"row_step": 100, "max_jump": 5000}
    old = shoal.import_graph(one.address, edges=edges, time="t", window=1000, **rules)
    old.add_features("risk", 1, node_type="merchant")
    old.write(nodes={"merchant": {"ids": [2], "features": {"risk": [[7]]}, "row_time": 120}})
    old.write(edges={PAYS: {"src": [1], "dst": [2], "time": 1130}})
    for graph in old, copy(one):
        rows = graph.features(("merchant", [2, 2]), features="risk", input_time=[140, 200])
        assert rows.features["risk"].tolist() == [[7], [7]]


def pay(graph: shoal.Graph, time: int, **more: Any) -> shoal.Ack:
    return graph.write(src=[1], dst=[2], time=time, edge_attr=[1.0], e_id=[time], **more)


def with_an_idle_feed(cluster: Servers) -> shoal.Graph:
    graph = payments(cluster)
    graph.set_feeds(["nightly", "live"], "2s")
    # The first feed to return gives the other a grace, which it then has had.
    eventually(lambda: {it["state"] for it in cluster.status()["clock"]["feeds"]} == {"idle"})
    follow(graph, 60)
    return graph


def follow(graph: shoal.Graph, time: int) -> None:
    """Keeps the feed `live` at a time, until the other is idle and the clock has followed."""
    eventually(lambda: live(graph, time).clock == time)


def live(graph: shoal.Graph, time: int) -> shoal.Ack:
    return pay(graph, time, bookmark=("live", "", ""))


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_a_feed_that_was_idle_holds_nothing_back_in_the_copy(one: Servers) -> None:
    old = with_an_idle_feed(one)
    new = copy(one)
    follow(old, 80)
    for graph in old, new:
        assert graph.snapshot(live(graph, 80).epoch).clock == 80
        assert live(graph, 70).late == 1


def test_only_a_feed_takes_a_copys_clock_to_its_parents(one: Servers) -> None:
    old = with_an_idle_feed(one)
    new = copy(one)
    eventually(lambda: {it["state"] for it in one.status()["clock"]["feeds"]} == {"idle"})
    one.must("clock", "--move-to", 80)
    assert old.snapshot(pay(old, 80).epoch).clock == 80
    assert new.snapshot(pay(new, 80).epoch).clock == 60


def test_a_copy_in_another_cluster_waits_for_every_feed(one: Servers, servers: Any) -> None:
    with_an_idle_feed(one)
    new = load(servers(1).up(), *export(one)[1])
    assert new.snapshot(live(new, 80).epoch).clock == 60


@pytest.mark.parametrize("woken_at", [None, 55, 65])
@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_a_copy_waits_for_a_feed_that_its_parent_has_not_left_behind(
    one: Servers, woken_at: int | None
) -> None:
    old = with_an_idle_feed(one)
    new = copy(one)
    if woken_at:
        pay(old, woken_at, bookmark=("nightly", "", "1"))
        follow(old, 80)
    # Its feeds cannot have gone idle by the epoch of its first write.
    epoch = live(new, 80).epoch
    assert new.snapshot(epoch).clock == 60


def test_a_copy_waits_for_a_feed_that_may_yet_wake_in_its_parent(one: Servers) -> None:
    old = with_an_idle_feed(one)
    new = copy(one)
    follow(old, 70)
    # In the parent, the feed could still write on time from 70 on.
    assert new.snapshot(live(new, 80).epoch).clock == 70


def test_types_without_nodes_keep_their_features_or_the_lack_of_them(one: Servers) -> None:
    none = np.array([], np.int64)
    nodes = {"account": {"id": [1]}, "card": {"id": none, "x": np.zeros((0, 3), np.float32)}}
    old = shoal.import_graph(one.address, nodes, {PAYS: {"src": none, "dst": none}})
    old.write(nodes={"account": {"ids": [2]}})
    assert copy(one).feature_names == old.feature_names
    one.must("swap", "default", "next")


def test_a_row_that_waits_before_its_imported_node_exists_is_kept(one: Servers) -> None:
    tables = {"id": [1, 2], "x": [1, 2], "t": [3, 25]}, {"src": [1], "dst": [1], "t": [10]}
    old = shoal.import_graph(one.address, *tables, time="t")
    old.add_features("risk", 1)
    old.set_feeds(["payments"], "1h")
    old.write(ids=[2], features={"risk": [[15]]}, row_time=20)
    for graph in copy(one), old:
        graph.write(src=[1], dst=[2], time=26, bookmark=("payments", "", "1"))
        assert graph.features([2], features="risk").features["risk"].item() == 15


@pytest.mark.parametrize("has_a_row", [False, True])
def test_an_added_group_takes_rows_from_before_a_node_was_imported(
    one: Servers, has_a_row: bool
) -> None:
    tables = {"id": [1, 2], "x": [1, 2], "t": [0, 100]}, {"src": [1], "dst": [1], "t": [10]}
    old = shoal.import_graph(one.address, *tables, time="t")
    old.add_features("risk", 1)
    if has_a_row:
        old.write(ids=[2], features={"risk": [[5]]}, row_time=40, bookmark=("a", "", "1"))
    for graph in copy(one), old:
        assert graph.created([2]).item() == 100
        assert graph.features([2], features="risk").features["risk"].item() == 5 * has_a_row
        assert graph.write(ids=[2], features={"risk": [[7]]}, row_time=50).superseded == 0
        assert graph.write(ids=[2], x=[[7]], row_time=50).superseded == 1
        found = graph.features([2], features="risk", input_time=100)
        assert found.features["risk"].item() == 7
