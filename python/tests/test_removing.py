"""Removing edges, through each way in and out of a graph. `test_time_model.py` has the rules."""

import json
import sys

import numpy as np
import pytest

import shoal
import story
from cluster import BIN, run
from reference import code_blocks

PAYS, PAID = ("account", "pays", "merchant"), ("merchant", "rev_pays", "account")
OWNS = ("account", "owns", "merchant")
NODES = 40


@pytest.fixture
def address(start_cluster):
    return start_cluster(1).address


def payments(count=1500):
    rng = np.random.default_rng(1)
    src, dst = (rng.random((2, count)) ** 3 * NODES).astype(np.int64)
    return {"src": src, "dst": dst, "time": np.arange(count) // 7, "e_id": np.arange(count)}


def rows(table, which):
    return {name: column[which] for name, column in table.items()}


def load(address, name, edges, **options):
    nodes = {"id": np.arange(NODES), "x": np.arange(NODES, dtype=np.float32)}
    return shoal.import_graph(address, nodes, edges, graph=name, partitions=3, **options)


def drawn(graph, **options):
    batch = graph.sample(np.arange(NODES), [4, 3], seed=5, **options)
    return batch.n_id.tolist(), batch.edge_index.tolist(), batch.e_id.tolist()


def shoal_command(*words):
    return run(BIN / "shoal", *words)


def copy_of(address, name, folder):
    """Runs the import that the export prints."""
    printed = shoal_command("export", "--cluster", address, "--graph", name, "--out", folder)
    words = printed.split("shoal import --cluster ADDRS")[1].split()
    shoal_command("import", "--cluster", address, "--graph", "copy", *words)
    return shoal.connect(address, graph="copy")


def feed(graph, name):
    def write(**arguments):
        held = graph.bookmark(name).decode()
        return graph.write(**arguments, bookmark=(name, held, held + "."))

    return write


def test_the_document():
    run(sys.executable, "-c", code_blocks("docs/removing.md")[0][1])


@pytest.mark.parametrize("options", [{}, {"directed": True}, {"time": "time"}], ids=str)
def test_a_graph_and_its_copies_read_as_if_the_edges_had_never_been(
    start_cluster, options, tmp_path
):
    address, edges, options = start_cluster(3).address, payments(), {"edge_id": "e_id"} | options
    graph = load(address, "whole", edges, **options)
    before, first = graph.snapshot(), drawn(graph)
    is_gone = edges["e_id"] % 3 == 0
    gone = rows(edges, is_gone)
    graph.write(remove={it: gone[it] for it in ("src", "dst", "e_id")})
    graph.write(remove={"src": [0, 999], "dst": [1, 0]})
    for src, dst in [(0, 1)] if graph.directed else [(0, 1), (1, 0)]:
        is_gone |= (edges["src"] == src) & (edges["dst"] == dst)
    rest = load(address, "rest", rows(edges, ~is_gone), **options)

    copy, cluster = copy_of(address, "whole", tmp_path / "out"), ["--cluster", address]
    shoal_command("backup", *cluster, "--graph", "whole", "--to", tmp_path / "backup")
    shoal_command("restore", *cluster, "--graph", "restored", "--from", tmp_path / "backup")
    assert drawn(before) == first
    for it in (graph, copy, shoal.connect(address, graph="restored")):
        assert drawn(it) == drawn(rest) != first
        assert drawn(it, induced=True) == drawn(rest, induced=True)
        assert it.num_edges == (~is_gone).sum()
        assert it.degree([0, 1, 9]).tolist() == rest.degree([0, 1, 9]).tolist()
        if "time" in options:
            past = {"input_time": np.full(NODES, graph.clock - 1), "time_window": 90}
            assert drawn(it, **past) == drawn(before, **past) != drawn(rest, **past)
    shoal_command("swap", *cluster, "whole", "copy")


def test_a_swap_needs_a_copy_that_has_every_removal(address, tmp_path):
    graph = load(address, "whole", payments(), time="time")
    copy_of(address, "whole", tmp_path / "out")
    graph.write(remove={"src": [0], "dst": [1]})
    with pytest.raises(AssertionError, match="force"):
        shoal_command("swap", "--cluster", address, "whole", "copy")


def test_draws_stay_uniform(address):
    count = 3000
    edges = {"src": np.arange(1, count + 1), "dst": np.zeros(count, int), "time": np.arange(count)}
    graph = shoal.import_graph(address, None, edges, time="time", directed=True)
    # Long runs of removed entries, and single ones, of which a read as of 3,500 sees the first.
    early, late = np.r_[1:900, 1000:2000:2], np.r_[2100:2900:3]
    for gone, known_at in (early, 3200), (late, 4000):
        graph.write(remove={"src": gone, "dst": np.zeros_like(gone), "known_at": known_at})
    for time, gone in (None, np.r_[early, late]), (3500, early):
        left, seeds = np.setdiff1d(edges["src"], gone), range(400)
        batches = [graph.sample([0], [40], seed=it, input_time=time) for it in seeds]
        picks = np.bincount(np.concatenate([it.n_id[1:] for it in batches]), minlength=count + 1)
        assert picks[left].sum() == picks.sum() == 40 * len(seeds)
        mean = picks[left].mean()
        chi_square = ((picks[left] - mean) ** 2 / mean).sum()
        assert abs(chi_square - len(left)) < 4 * (2 * len(left)) ** 0.5


def test_one_write_replaces_a_typed_edge_between_strings(address):
    pays = {"src": ["ann", "ann", "bob"], "dst": ["shop"] * 3, "e_id": [1, 2, 3]}
    graph = shoal.import_graph(address, edges={PAYS: pays}, edge_id="e_id")
    edge = {"src": ["ann"], "dst": ["shop"]}
    graph.write(remove={PAYS: edge}, edges={PAYS: edge | {"e_id": [4]}}, key="k")
    graph.write(remove={PAYS: {"src": ["nobody"], "dst": ["shop"]}})
    with pytest.raises(shoal.UnknownNode):
        graph.ids_of(("account", ["nobody"]))
    batch = graph.sample(("merchant", ["shop"]), [-1, -1])
    assert (batch[PAYS].e_id.tolist(), batch[PAID].e_id.tolist()) == ([3, 4], [3, 4])
    with pytest.raises(shoal.InvalidArgument, match="key"):
        graph.write(edges={PAYS: edge | {"e_id": [4]}}, key="k")
    with pytest.raises(shoal.InvalidArgument, match="reverse"):
        graph.write(remove={PAID: {"src": ["shop"], "dst": ["ann"]}})


def test_grpc_removes_by_strings_and_stores_none(address, call):
    graph = shoal.import_graph(address, None, {"src": ["ann", "bob"], "dst": ["shop"] * 2})
    remove = {"src_names": ["shop", "nobody"], "dst_names": ["ann", "shop"]}
    epoch = call(address, "Write", key="k", remove=[remove]).epoch
    assert graph.snapshot(epoch).degree(["ann", "bob", "shop"]).tolist() == [0, 1, 1]
    with pytest.raises(shoal.UnknownNode):
        graph.ids_of(["nobody"])


def test_a_chargeback_overtakes_the_payment_of_a_new_customer_in_a_copy_too(address, tmp_path):
    pays = {"src": ["ann"], "dst": ["shop"], "time": [0], "e_id": [1]}
    graph = shoal.import_graph(address, None, pays, time="time", edge_id="e_id", partitions=3)
    graph.set_feeds(["payments", "chargebacks"], idle_after="1h")
    customers = [f"customer {it}" for it in range(9)]
    edges = {"src": customers, "dst": [f"shop {it}" for it in range(9)], "e_id": range(9)}
    with pytest.raises(shoal.InvalidArgument, match="known_at"):
        feed(graph, "chargebacks")(remove=edges)
    feed(graph, "chargebacks")(remove=edges | {"known_at": 90})
    for it in graph, copy_of(address, "default", tmp_path / "out"):
        feed(it, "payments")(**edges, time=[10] * 8 + [95], create_missing=True)
        assert it.sample(customers, [-1]).e_id.tolist() == [8]
        assert it.sample(customers[:8], [-1], input_time=89).e_id.tolist() == [*range(8)]
        assert it.sample(customers[:8], [-1], input_time=90).e_id.tolist() == []
    description = json.loads((tmp_path / "out/export.json").read_text())
    assert len(description["removals_ahead"]["edges"]) == 9
    with pytest.raises(AssertionError, match="shoal import"):
        shoal_command(
            "ingest", "--cluster", address, "--name", "a", "--edges", tmp_path / "out/edges"
        )


def test_a_merged_edge_without_a_time_comes_back_and_keeps_its_past(address, tmp_path):
    edge = {"src": [1], "dst": [1]}
    schema = {PAYS: edge | {"time": [0]}, OWNS: edge}
    graph = shoal.import_graph(address, edges=schema, time="time", repeats={OWNS: "merge"})
    with pytest.raises(shoal.InvalidArgument, match="merge"):
        graph.write(remove={OWNS: edge | {"known_at": 5}})
    graph.write(edges={PAYS: edge | {"time": 10}}, remove={OWNS: edge})
    for _ in range(2):
        graph.write(edges={OWNS: edge | {"known_at": 20}})
    for it in graph, copy_of(address, "default", tmp_path / "out"):
        seeds, times = ("merchant", [1] * 4), [9, 10, 19, 20]
        batch = it.sample(seeds, {OWNS: [-1]}, input_time=times)
        assert batch[OWNS].edge_index[1].tolist() == [0, 3]
        assert it.degree(("merchant", [1]), OWNS).tolist() == [1]


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_a_late_write_replaces_an_edge_without_a_time(address):
    """The new edge was given no time, so the payment's does not put it before the removal."""
    edge = {"src": [1], "dst": [1]}
    graph = shoal.import_graph(
        address, edges={PAYS: edge | {"time": [100]}, OWNS: edge}, time="time"
    )
    new = {PAYS: edge | {"time": 95}, OWNS: edge}
    graph.write(edges=new, remove={OWNS: edge | {"known_at": 98}})
    assert graph.degree(("merchant", [1]), OWNS).tolist() == [1]


def test_a_bad_removal_is_refused_and_changes_nothing(address):
    graph = shoal.import_graph(address, None, {"src": [1], "dst": [2]})
    edge = {"src": [1], "dst": [2]}
    for remove, problem in [
        ({"src": [1]}, "dst"),
        ({"src": [1, 1], "dst": [2]}, "src and its dst"),
        (edge | {"e_id": [1]}, "edge-id"),
        (edge | {"time": [1]}, "time"),
        (edge | {"known_at": [1]}, "time"),
        (edge | {"weight": [1]}, "weight"),
        ([1, 2], "dict"),
    ]:
        with pytest.raises(shoal.InvalidArgument, match=problem):
            graph.write(remove=remove)
    assert graph.num_edges == 1


def test_a_cluster_of_an_earlier_level_refuses_removals(start_cluster, monkeypatch):
    monkeypatch.setenv("SHOAL_POSE_AS_LEVEL", "0")
    cluster = start_cluster(1)
    monkeypatch.delenv("SHOAL_POSE_AS_LEVEL")
    if json.loads(shoal_command("status", "--json", "--cluster", cluster.address))["format_level"]:
        pytest.skip("only a debug build can pose")
    graph = shoal.import_graph(cluster.address, None, {"src": [1], "dst": [2]})
    with pytest.raises(shoal.InvalidArgument, match="shoal upgrade"):
        graph.write(remove={"src": [1], "dst": [2]})
    assert graph.num_edges == 1


def test_an_ingest_removes_each_chargeback_once_and_stores_no_string(address, tmp_path):
    pays = {"src": ["ann"] * 4, "dst": ["shop"] * 4, "day": [1, 2, 3, 4], "txn": [1, 2, 3, 4]}
    options = {"time": "day", "edge_id": "txn", "edge_attr": "sum", "weight": "sum"}
    graph = shoal.import_graph(address, None, {PAYS: pays | {"sum": [1.0] * 4}}, **options)
    ingest = BIN / "shoal", "ingest", "--cluster", address, "--edge-type", ",".join(PAYS)
    ingest += "--edge-id", "txn", "--remove", "--name"

    def shown(time):
        batch = story.newest(graph).sample((PAYS[2], ["shop"]), [-1], input_time=[time])
        return batch[PAYS].e_id.tolist()

    (tmp_path / "1.csv").write_text(
        "src,dst,txn,known_at\nann,shop,2,9\nann,shop,1,7\nzed,shop,3,8\n"
    )
    assert "3 of them new" in run(*ingest, "files", "--edges", tmp_path)
    assert [shown(it) for it in (6, 7, 9)] == [[1, 2, 3, 4], [2, 3, 4], [3, 4]]
    with pytest.raises(shoal.UnknownNode):
        graph.ids_of((PAYS[0], ["zed"]))

    # A time under another name may be the payment's or the chargeback's.
    (tmp_path / "2.csv").write_text("src,dst,txn,day\nann,shop,3,3\n")
    line = '{"src": "ann", "dst": "shop", "txn": 3, "day": 3}\n'
    for more in [], ["--time", "day"]:
        for source in [], ["--edges", tmp_path / "2.csv"]:
            with pytest.raises(AssertionError, match='"known_at"'):
                run(*ingest, "unclear", *more, *source, input=line)
    lines = "".join(
        json.dumps({"src": "ann", "dst": "shop", "txn": it, "day": 3, "known_at": 10}) + "\n"
        for it in (3, 4)
    )
    assert "2 of them new" in run(*ingest, "lines", "--time", "day", input=lines)
    assert "0 of them new" in run(*ingest, "lines", "--time", "day", input=lines)
    assert [shown(it) for it in (9, 10)] == [[3, 4], [4]]
    run(*ingest, "bare", input='{"src": "ann", "dst": "shop", "txn": 4}')
    assert [shown(it) for it in (9, 10)] == [[3, 4], []]
