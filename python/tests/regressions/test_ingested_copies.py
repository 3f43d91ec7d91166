"""An export that is ingested into an empty graph gives the graph that was exported."""

import os

import pytest

import shoal
from copies import export, load
from test_random_copies import FEEDS, Story

FIRST, END = map(int, os.environ.get("SHOAL_SEEDS", "0..4").split(".."))
pytestmark = pytest.mark.filterwarnings("ignore::shoal.LateWarning")


def ingested(cluster):
    options = export(cluster)[1]
    graph = load(cluster, *options, "--empty")
    for _ in range(2):
        cluster.must("ingest", "--graph", "next", "--name", "load", *options[:4])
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
def test_a_random_graph_and_its_ingested_copy_answer_alike(servers, seed):
    stories = map(Story, range(100 * seed, 100 * (seed + 1)))
    story = next(it for it in stories if not it.is_typed and len(it.groups[None]) == 1)
    old = story.begin((cluster := servers(1).up()).address)
    if story.is_timed:
        # A write cannot put a row ahead of the clock as an import can.
        cluster.must("clock", "--move-to", now := 12)
        story.now = now
        old.set_feeds(FEEDS * (seed % 2), "1h")
    for _ in range(story.dice.randint(0, 25)):
        story.send(old)
    new = ingested(cluster)
    assert story.answers(new) == story.answers(old)
    for _ in range(8):
        of_old, of_new = story.send(old, new)
        assert of_new == of_old
    assert story.answers(new) == story.answers(old)
