"""An export that is ingested into an empty graph gives the graph that was exported."""

import os

import numpy as np
import pytest

import shoal
from cluster import eventually
from copies import export, load
from test_random_copies import FEEDS, Story

FIRST, END = map(int, os.environ.get("SHOAL_SEEDS", "0..4").split(".."))
pytestmark = pytest.mark.filterwarnings("ignore::shoal.LateWarning")


def ingested(cluster):
    out, options = export(cluster)
    tables = ["--nodes", out / "nodes", "--edges", out / "edges"]
    graph = load(cluster, *options, "--empty")
    for _ in range(2):
        cluster.must("ingest", "--graph", "next", "--name", "load", *tables)
    graph.bookmark("load")
    return graph


def original(cluster, **options):
    tables = {"id": [1, 2], "x": [1, 2]}, {"src": [1], "dst": [1], "t": [100]}
    return shoal.import_graph(cluster.address, *tables, time="t", window=60, **options)


def test_a_node_lives_as_long_as_a_superseded_row_has_made_it(servers):
    old = original(cluster := servers(1).up(), drop_idle=True)
    old.write(ids=[7], x=[[42]], row_time=100)
    cluster.must("clock", "--move-to", 120)
    assert old.write(ids=[7], x=[[1]], row_time=90).superseded == 1
    new = ingested(cluster)
    cluster.must("swap", "default", "next")
    for time in 150, 180:
        new.write(src=[1], dst=[1], time=time, create_missing=True)
    assert new.features([7]).x.item() == 42
    new.write(src=[1], dst=[1], time=181)
    with pytest.raises(shoal.UnknownNode):
        new.features([7])


def test_the_part_of_a_window_that_the_export_lacks_cannot_be_read(servers):
    original(cluster := servers(1).up()).set_window(90)
    new = ingested(cluster)
    assert (new.horizon, new.window) == (40, 90)
    cluster.must("swap", "default", "next")


@pytest.mark.parametrize("seed", range(FIRST, END))
@pytest.mark.parametrize("is_simple", [True, False], ids=["simple", "types or groups"])
def test_a_random_graph_and_its_ingested_copy_answer_alike(servers, seed, is_simple):
    stories = map(Story, range(100 * seed, 100 * (seed + 1)))
    story = next(
        it for it in stories if (not it.is_typed and len(it.groups[None]) == 1) == is_simple
    )
    old = story.begin((cluster := servers(1).up()).address)
    if story.is_timed:
        # A write cannot put a row ahead of the clock as an import can.
        cluster.must("clock", "--move-to", now := 12)
        story.now = now
        old.set_feeds(FEEDS * (seed % 2), "1h")
    if is_simple:
        for _ in range(story.dice.randint(0, 25)):
            story.send(old)
    else:
        story.live(cluster, old)
    new = ingested(cluster)
    assert story.answers(new) == story.answers(old)
    for _ in range(8):
        of_old, of_new = story.send(old, new)
        assert of_new == of_old
    assert story.answers(new) == story.answers(old)


@pytest.mark.parametrize("has_groups", [False, True])
def test_a_slower_feeds_row_replaces_the_zeros_of_a_node_that_is_ahead(servers, has_groups):
    old = original(cluster := servers(1).up())
    if has_groups:
        old.add_features("risk", 1)
    old.set_feeds(FEEDS, "1h")
    old.write(src=[3], dst=[2], time=120, create_missing=True, bookmark=("fast", "", "1"))
    for graph in old, ingested(cluster):
        graph.write(ids=[3], x=[[7]], row_time=110, bookmark=("slow", "", "1"))
        graph.write(ids=[1], x=[[1]], row_time=125, bookmark=("slow", "1", "2"))
        assert graph.features([3]).x.item() == 7


def test_a_killed_ingest_of_a_typed_export_goes_on_and_gives_the_proof(servers):
    cluster, ids, times = servers(1).up(), np.arange(100), np.arange(20_000)
    relations = ("account", "pays", "account"), ("account", "asks", "account")
    edges = {it: {"src": times % 100, "dst": times % 7, "t": times} for it in relations}
    nodes, groups = {"account": {"id": ids, "a": ids, "b": -ids}}, {"x": "a", "codes": "b"}
    old = shoal.import_graph(cluster.address, nodes, edges, features=groups, time="t")
    old.write(edges={relations[0]: {"src": [1], "dst": [2], "time": 5}})
    out, options = export(cluster)
    new = load(cluster, *options, "--empty")
    ingest = ["ingest", "--graph", "next", "--name", "load"]
    ingest += ["--nodes", out / "nodes", "--edges", out / "edges"]
    running = cluster.begin(*ingest)
    eventually(lambda: new.bookmark("load"))
    running.kill()
    cluster.must(*ingest)
    cluster.must("swap", "default", "next")


@pytest.mark.parametrize("time", [None, "t"])
@pytest.mark.parametrize("began_empty", [False, True])
def test_the_zeros_of_a_typed_export_replace_a_live_graphs_rows(servers, began_empty, time):
    cluster, pays = servers(1).up(), ("account", "pays", "account")
    for day, flags in ("monday", [1, 1]), ("tuesday", [0, 2]):
        edges = {pays: {"src": [1], "dst": [2]} | ({"t": [5]} if time else {})}
        nodes = {"account": {"id": [1, 2], "flag": flags}}
        shoal.import_graph(cluster.address, nodes, edges, features="flag", time=time, name=day)
        out, options = export(cluster, day)
        if day == "monday":
            graph = load(cluster, *options, *["--empty"] * began_empty)
        if day == "tuesday" or began_empty:
            tables = ["--nodes", out / "nodes", "--edges", out / "edges"]
            cluster.must("ingest", "--graph", "next", "--name", day, *tables)
    graph.bookmark("tuesday")
    assert graph.features(("account", [1, 2])).x.tolist() == [[0], [2]]


def with_many_undated_nodes(cluster, **options):
    """The first write of its ingest has no time."""
    nodes = {"id": np.arange(150_000), "x": np.ones(150_000, np.float32)}
    edges = {"src": [2], "dst": [1], "t": [100]}
    return shoal.import_graph(cluster.address, nodes, edges, time="t", **options)


def test_a_copy_with_undated_nodes_keeps_the_proof_after_an_undated_row(servers):
    old = with_many_undated_nodes(cluster := servers(1).up())
    for graph in old, ingested(cluster):
        graph.write(src=[1], dst=[2], time=109, bookmark=("payments", "", "1"))
        graph.write(ids=[1], x=[[7]], bookmark=("profiles", "", "1"))
    cluster.must("swap", "default", "next")


def test_a_killed_ingest_of_undated_nodes_gives_the_feeds_and_the_horizon(servers):
    old = with_many_undated_nodes(cluster := servers(1).up(), window=60)
    old.set_window(90)
    old.set_feeds(FEEDS, "1h")
    old.write(src=[1], dst=[2], time=120, bookmark=("fast", "", "1"))
    out, options = export(cluster)
    new = load(cluster, *options, "--empty")
    ingest = ["ingest", "--graph", "next", "--name", "load"]
    ingest += ["--nodes", out / "nodes", "--edges", out / "edges"]
    running = cluster.begin(*ingest)
    while not new.bookmark("load"):
        assert running.poll() in (None, 0)
    running.kill()
    cluster.must(*ingest)
    new.bookmark("load")
    assert (new.clock, new.horizon) == (100, 40)
    cluster.must("swap", "default", "next")


class NeedsAnImport(AssertionError):
    """An ingest has refused an export, or has said that its graph differs from the exported one."""


def expect_the_proof(cluster, words_of_the_refusal):
    out, options = export(cluster)
    load(cluster, *options, "--empty")
    tables = ["--nodes", out / "nodes", "--edges", out / "edges"]
    done = cluster.command("ingest", "--graph", "next", "--name", "load", *tables)
    if words_of_the_refusal in done.stderr:
        raise NeedsAnImport(done.stderr)
    assert done.returncode == 0, done.stderr
    cluster.must("swap", "default", "next")


@pytest.mark.xfail(raises=NeedsAnImport, strict=True, reason="no write gives what an import does")
@pytest.mark.parametrize("has_an_earlier_edge", [False, True])
def test_a_node_that_was_imported_ahead_of_the_clock_is_ingested(servers, has_an_earlier_edge):
    tables = {"id": [1, 2], "x": [1, 2], "t": [0, 125]}, {"src": [1], "dst": [1], "t": [100]}
    old = shoal.import_graph((cluster := servers(1).up()).address, *tables, time="t", window=60)
    if has_an_earlier_edge:
        old.write(src=[1, 1], dst=[2, 2], time=[101, 125])
    refused = "before its node's first row" if has_an_earlier_edge else "ahead of its clock"
    expect_the_proof(cluster, refused)


@pytest.mark.xfail(raises=NeedsAnImport, strict=True, reason="the copy has other zeros")
def test_a_copy_with_a_row_of_an_added_group_gets_the_proof(servers):
    tables = {"id": [1], "x": [1], "t": [90]}, {"src": [1], "dst": [1], "t": [100]}
    old = shoal.import_graph((cluster := servers(1).up()).address, *tables, time="t")
    old.add_features("risk", 1)
    old.write(ids=[1], features={"risk": [[7]]}, row_time=107)
    expect_the_proof(cluster, "differs from the one that was exported, in the rows")


@pytest.mark.xfail(raises=NeedsAnImport, strict=True, reason="the copy's edges get a known_at")
def test_a_copy_with_imported_edges_without_times_gets_the_proof(servers):
    edge, nodes = {"src": [1], "dst": [1]}, {"account": {"id": [1], "t": [0], "x": [1]}}
    edges = {("account", "pays", "shop"): edge | {"t": [20]}, ("account", "uses", "device"): edge}
    shoal.import_graph((cluster := servers(1).up()).address, nodes, edges, time="t")
    expect_the_proof(cluster, "differs from the one that was exported, in the edges")
