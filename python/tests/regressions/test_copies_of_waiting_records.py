"""A copy has the dates and the waiting rows of its original, and takes a slower feed alike."""

import pandas as pd
import pytest

import shoal
import streams
from copies import copy, export
from feeds import PAYS, USES, declare, load, rows, small, writers
from streams import FEEDS, SEEDS, interleaved, writes_of_a_feed

pytestmark = pytest.mark.filterwarnings("ignore::shoal.LateWarning")


def test_a_copy_from_any_moment_ends_as_its_original_does(servers):
    cluster = servers(1).up()
    for seed in SEEDS[::5]:
        print(f"seed {seed}")
        stream, old = (
            streams.Stream(seed),
            streams.Options.of(seed).load(cluster.address, "default"),
        )
        span = stream.start, stream.start + 66
        streams.write(old, [streams.Edge(PAYS, 0, 0, stream.start)])
        old.set_feeds(FEEDS, idle_after="1h")
        feeds = [list(writes_of_a_feed(stream, number)) for number in range(len(FEEDS))]
        writes = list(interleaved(stream, feeds))
        moment = stream.dice.randrange(1, len(writes))
        for write in writes[:moment]:
            streams.write(old, *write)

        new = copy(cluster)
        assert streams.contents(new, *span) == streams.contents(old, *span)
        for write in writes[moment:]:
            assert all(streams.write(new, *write) == streams.write(old, *write))
        for graph in old, new:
            graph.set_feeds([])
            streams.write(graph, [streams.Edge(PAYS, 0, 0, stream.start + 60)])
        assert streams.contents(new, *span) == streams.contents(old, *span)
        cluster.must("drop", "next", "--force")
        cluster.must("drop", "default", "--force")


def test_a_slower_feed_replaces_no_imported_feature_of_a_node_that_it_creates_sooner(servers):
    cluster = servers(1).up()
    old = small(cluster, name="default")
    declare(old)[0](src=[9], dst=[1], time=100, create_missing=True)
    shoal.import_features(cluster.address, {"id": [9], "t": [100], "v": [7.0]}, name="v", time="t")
    for graph in old, copy(cluster):
        row = {"ids": [9], "features": {"v": [[2.0]]}, "row_time": 20}
        assert writers(graph)[1](src=[9], dst=[1], time=20, **row).superseded == 1
        graph.set_feeds([])
        graph.write(src=[1], dst=[2], time=200)
        assert rows(graph, 9, [19, 20, 100, None], "v") == [None, 0, 7, 7]


def test_a_copy_takes_imported_features_from_before_its_horizon_as_its_original_does(servers):
    cluster = servers(1).up()
    old = small(cluster, name="default", window=12, drop_idle=True, row_step=7, max_jump=200)
    old.write(src=[1], dst=[2], time=130)
    new, past = copy(cluster), {"id": [1], "t": [117], "v": [7.0]}
    for name, graph in ("default", old), ("next", new):
        shoal.import_features(cluster.address, past, name="v", time="t", graph=name)
        graph.write(src=[1], dst=[2], time=130)
        assert rows(graph, 1, [118, 119], "v") == [0, 7]


def test_an_export_that_pandas_has_read_is_still_whole(servers):
    cluster = servers(1).up()
    fast, _ = declare(small(cluster, name="default"))
    fast(src=[9], dst=[1], time=100, ids=[1], x=[[5.0]], row_time=100, create_missing=True)
    out, _ = export(cluster)
    tables = [pd.read_parquet(out / name) for name in ("nodes", "edges")]
    load(cluster, *tables, time="time", bookmarks=out / "export.json", name="next")
    cluster.must("swap", "default", "next")


def test_a_copy_refuses_a_label_without_a_time_as_its_original_does(servers):
    cluster = servers(1).up()
    old = small(cluster, name="default")
    declare(old)
    new = copy(cluster)
    writers(old)[1](src=[3], dst=[2], time=30)
    for graph in old, new:
        fast, _ = writers(graph)
        fast(src=[1, 1], dst=[2, 2], time=[10, 30])
        with pytest.raises(shoal.InvalidArgument, match="row_time"):
            fast(ids=[1], x=[[1.0]])
        fast(ids=[1], x=[[1.0]], row_time=30)
        assert rows(graph, 1, [10, 29, 30]) == [0, 0, 1]


def test_an_import_merges_repeats_into_the_one_that_was_known_first(servers):
    logins = {"src": [1] * 4, "dst": [7, 8, 7, 9], "known_at": [5, 6, 7, None]}
    edges = {PAYS: {"src": [1], "dst": [1], "t": [0]}, USES: logins}
    graph = load(servers(1).up(), None, edges, repeats={USES: "merge"})
    for time, devices in (4, [9]), (5, [9, 7]), (7, [9, 7, 8]):
        batch = graph.sample(("account", [1]), [-1], input_time=time)
        assert batch["device"].n_id.tolist() == devices
        assert batch["device", "rev_uses", "account"].edge_index.shape[1] == len(devices)
