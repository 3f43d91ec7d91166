"""No row is lost to a slower feed, and no batch sees what came later."""

import itertools
import json
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial

import numpy as np
import pytest

import shoal
from cluster import Cluster, eventually
from feeds import NAMES, PAYS, USES, declare, load, rows, small
from servers import command
from shoal.torch import LinkNeighborLoader

pytestmark = pytest.mark.filterwarnings("ignore::shoal.LateWarning")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("dating"), 1) as cluster:
        yield cluster


def devices(graph, time, fanout=-1, seed=0):
    batch = graph.sample(("account", [1]), [fanout], seed=seed, input_time=time)
    return sorted(batch["device"].n_id.tolist())


def users(graph, time):
    return sorted(graph.sample(("device", [1]), [-1], input_time=time)["account"].n_id.tolist())


def with_logins(cluster, **options):
    """Account 1 has always had the devices 0 to 5, and the clock is at 10."""
    table = {"id": [1], "t": [0], "x": np.float32([0])}
    edges = {PAYS: {"src": [1], "dst": [1], "t": [10]}, USES: {"src": [1] * 6, "dst": [*range(6)]}}
    return load(cluster, {"account": table, "shop": table}, edges, **options)


def test_a_slower_feeds_row_takes_its_place_before_a_newer_one(cluster):
    graph = small(cluster)
    for write, time in zip(declare(graph), [100, 50], strict=True):
        row = {"ids": [1], "x": [[float(time)]], "row_time": time}
        ack = write(src=[1], dst=[2], time=time, **row)
        assert (ack.late, ack.superseded) == (0, 0)
    assert rows(graph, 1, [49, 50, 99, 100, None]) == [0, 50, 50, 100, 100]
    graph.set_feeds([])
    graph.write(src=[2], dst=[3], time=200)
    assert rows(graph, 1, [49, 50, 99, 100, None]) == [0, 50, 50, 100, 100]


def test_a_graph_with_feeds_takes_no_record_without_a_time(cluster):
    graph, payment = with_logins(cluster), {PAYS: {"src": [2], "dst": [1], "time": 20}}
    label = {"nodes": {"account": {"ids": [1], "x": [[1.0]]}}}
    login = {"edges": {USES: {"src": [1], "dst": [7]}}}
    first = graph.write(**label, key="before the feeds")
    cases = [(label, "row_time"), (label | {"edges": payment}, "row_time"), (login, "known_at")]
    cases += [({"edges": login["edges"] | payment}, "known_at")]
    cases += [(label | {"edges": payment, "edges_before": [1]}, "row_time")]
    fast, _ = declare(graph)
    for write, (records, needed) in itertools.product([fast, graph.write], cases):
        with pytest.raises(shoal.InvalidArgument, match=f"has feeds.*{needed}"):
            write(**records, create_missing=True)
    assert graph.write(**label, key="before the feeds") == first
    assert fast(edges=payment, create_missing=True).position == first.position + 1


def test_the_clock_stands_while_all_feeds_are_idle_and_says_so(cluster):
    graph = small(cluster, name="standing")
    declare(graph, idle_after="100ms")
    graph.write(ids=[1], x=[[1.0]], row_time=60)
    place = ["--cluster", cluster.address, "--graph", "standing"]
    eventually(lambda: "every feed is idle" in command("clock", *place).stdout)
    assert graph.write(ids=[1], x=[[2.0]], row_time=70).clock == 0
    graph.set_feeds([])
    assert graph.write(src=[1], dst=[2], time=80).clock == 70


def test_a_label_that_is_written_during_a_backlog_is_not_in_its_payments_batch(cluster):
    graph = small(cluster)
    payments, _ = declare(graph)
    payments(src=[2], dst=[3], time=10)
    graph.write(ids=[1], x=[[1.0]], row_time=60)
    assert payments(src=[1], dst=[2], time=30).late == 0
    assert rows(graph, 1, [30, 59, 60]) == [0, 0, 1]


def test_a_row_without_a_time_holds_from_the_last_edge_also_in_a_new_node(cluster):
    graph = small(cluster, window=100, drop_idle=True)
    graph.write(ids=[3, 9], x=[[7.0], [7.0]], src=[9, 3, 1], dst=[1, 1, 2], time=[10, 10, 50])
    assert (rows(graph, 3, [10, 49, 50]), rows(graph, 9, [9, 10, 50])) == ([0, 0, 7], [None, 7, 7])
    for time, row in (100, 7), (150, 7), (151, None):
        graph.write(src=[1], dst=[2], time=time)
        assert rows(graph, 3, [None]) == rows(graph, 9, [None]) == [row]


@pytest.mark.parametrize("is_sequence", [False, True])
@pytest.mark.parametrize("is_kept", [False, True])
def test_a_write_waits_while_its_nodes_idleness_is_in_doubt(cluster, is_sequence, is_kept):
    graph = small(cluster, window=100, drop_idle=True, max_jump=100)
    graph.write(ids=[3], x=[[7.0]], row_time=0)
    fast, slow = declare(graph)
    for write, time in (slow, 60), (fast, 60), (fast, 120):
        write(src=[1], dst=[2], time=time)
    edges = {"src": [3, 1], "dst": [2, 2], "time": [130, 131], "create_missing": True}
    edges |= {"edges_before": [] if is_sequence else None}
    with pytest.raises(shoal.Unavailable, match=r'ahead of the feed "slow".*may go idle'):
        fast(**edges, timeout=3)
    slow(src=[3 if is_kept else 1], dst=[2], time=90)
    if not is_kept:
        slow(src=[1], dst=[2], time=101)
    assert fast(**edges).late == 0
    assert rows(graph, 3, [110, 130]) == ([7, 7] if is_kept else [None, 0])


def test_a_sequence_is_refused_if_a_node_goes_idle_before_its_last_row_without_a_time(cluster):
    graph = small(cluster, window=100, drop_idle=True, max_jump=200)
    with pytest.raises(shoal.InvalidArgument, match="may go idle part way"):
        graph.write(src=[1], dst=[2], time=101, ids=[3], x=[[7.0]], edges_before=[1])


def test_a_sequence_that_is_wholly_late_is_taken_after_a_change_of_the_rules(cluster):
    graph = small(cluster, window=100, drop_idle=True, max_jump=200)
    graph.write(src=[1], dst=[2], time=150)
    graph.set_row_step(5)
    assert graph.write(src=[1, 1], dst=[2, 2], time=[10, 20], edges_before=[]).late == 2


def test_a_feed_that_leads_by_more_than_a_window_waits_to_create_a_node(cluster):
    graph = small(cluster, window=100, drop_idle=True, max_jump=100)
    fast, slow = declare(graph)
    for time in 60, 120:
        fast(src=[1], dst=[2], time=time)
    edge = {"src": [9], "dst": [2], "time": 130, "create_missing": True}
    with pytest.raises(shoal.Unavailable, match=r'ahead of the feed "slow".*may go idle'):
        fast(**edge, timeout=3)
    slow(ids=[9], x=[[7.0]], row_time=10)
    slow(src=[1], dst=[2], time=111)
    fast(**edge)
    assert rows(graph, 9, [110, 130]) == [None, 0]


def test_a_new_nodes_row_is_never_moved_back(cluster):
    graph = small(cluster)
    fast, slow = declare(graph)
    fast(src=[9], dst=[2], time=100, ids=[9], x=[[100.0]], row_time=100)
    assert rows(graph, 9, [5, 99, 100]) == [None, None, 100]
    slow(src=[9], dst=[2], time=20)
    assert rows(graph, 9, [19, 20, 99, 100]) == [None, 0, 0, 100]


def test_a_cache_learns_of_the_newest_row_of_a_node_that_is_created_sooner(cluster):
    graph = small(cluster, name="cached")
    graph.add_features("score", dim=64)
    fast, slow = declare(graph)
    row = {"ids": [7], "features": {"score": [[20.0] * 64]}, "row_time": 20}
    epoch = fast(src=[1], dst=[7], time=10, **row).epoch
    cached = cluster.connect(graph="cached", same_host=False, share_cache=False, min_epoch=epoch)
    for _ in range(20):
        assert cached.sample([7], [1], features=["score"]).features["score"][0, 0] == 20
    for time, newest in (5, 20), (30, 30):
        row = {"ids": [7], "features": {"score": [[float(time)] * 64]}, "row_time": time}
        epoch = slow(src=[1], dst=[7], time=time, **row).epoch
        eventually(lambda epoch=epoch: cached.sample([1], [1]).epoch >= epoch)
        assert cached.sample([7], [1], features=["score"]).features["score"][0, 0] == newest


def test_feeds_that_write_at_once_create_a_node_at_its_first_edge(cluster):
    graph, ids = small(cluster), list(range(100, 6100, 100))
    fast, slow = declare(graph)
    with ThreadPoolExecutor(2) as pool:
        for new in ids:
            times = {fast: [new + 80] * 2, slow: [new + 20, new + 90]}
            ends = {"src": [new, 2], "dst": [2, 3], "create_missing": True}
            acks = [pool.submit(write, time=time, **ends) for write, time in times.items()]
            assert [it.result().late for it in acks] == [0, 0]
    assert graph.created(ids).tolist() == [new + 20 for new in ids]


def test_a_written_edge_without_a_time_changes_no_earlier_batch(cluster):
    graph = with_logins(cluster)
    graph.write(edges={USES: {"src": [2], "dst": [6]}}, create_missing=True)
    before = [devices(graph, 50, 2, seed) for seed in range(10)]
    payment = {"src": [1], "dst": [1], "time": 100}
    graph.write(edges={PAYS: payment, USES: {"src": [1, 1], "dst": [6, 7]}}, create_missing=True)

    assert graph.created(("device", [6, 7])).tolist() == [10, 100]
    assert (devices(graph, 99), devices(graph, 100)) == ([*range(6)], [*range(8)])
    assert [devices(graph, 50, 2, seed) for seed in range(10)] == before


def test_an_end_of_a_pair_has_no_neighbors_before_it_exists(cluster):
    of, orders = ("order", "of", "product"), np.arange(20)
    nodes = {"order": {"id": orders, "t": 1000 + orders}, "product": {"id": np.arange(5)}}
    graph = load(cluster, nodes, {of: {"src": orders, "dst": orders % 5}})
    pairs = of, np.stack([orders, orders % 5])
    (batch,) = LinkNeighborLoader(graph, [5], pairs, edge_label_time=1000 + orders, batch_size=20)
    assert batch["product", "rev_of", "order"].edge_index.shape[1] == 0
    assert batch[of].edge_index.shape[1] == sum(orders // 5)


def test_a_sequence_dates_each_record_after_those_before_it(cluster):
    graph = with_logins(cluster)
    nodes = {"account": {"ids": [1], "x": [[5.0]], "row_time": 100}}
    nodes["shop"] = {"ids": [1], "x": [[1.0]]}
    login = {USES: {"src": [1], "dst": [7]}}
    graph.write(nodes=nodes, edges=login, edges_before=[0, 0], create_missing=True)
    assert graph.created(("device", [7])).tolist() == [100]
    assert graph.features(("shop", [1, 1]), input_time=[99, 100]).x.tolist() == [[0], [1]]


def test_a_row_that_follows_its_nodes_edge_in_a_sequence_is_not_its_first(cluster):
    nodes = {"id": [1], "t": [0], "age": [1], "bin": [10]}
    options = {"features": {"x": ["age"], "codes": ["bin"]}, "row_step": 10}
    graph = load(cluster, nodes, {"src": [1], "dst": [1], "t": [0]}, **options)
    row = {"ids": [4], "features": {"codes": [[7.0]]}, "row_time": 15}
    graph.write(src=[4], dst=[1], time=15, create_missing=True, edges_before=[1], **row)
    assert rows(graph, 4, [17, 20], "codes") == [0, 7]


def test_the_zeros_of_a_new_node_replace_no_row_of_its_sequence(cluster):
    graph = with_logins(cluster)
    nodes = {"account": {"ids": [6], "x": [[14.0]], "row_time": 28}}
    edges = {USES: {"src": [6], "dst": [1]}, PAYS: {"src": [6], "dst": [1], "time": 30}}
    graph.write(nodes=nodes, edges=edges, edges_before=[1], create_missing=True)
    read = graph.features(("account", [6] * 3), input_time=[10, 28, 30])
    assert read.x.tolist() == [[0], [14], [14]]


def test_every_row_that_is_left_out_is_counted(cluster):
    times = {"row_time": [20, 10], "row_known_at": [20, 21], "edges_before": [0, 0]}
    assert small(cluster).write(ids=[1, 1], x=[[20.0], [10.0]], **times).superseded == 1

    accounts, shops = {"id": [1, 1], "t": [0, 8], "x": [0, 8]}, {"id": [1], "t": [0], "x": [0]}
    payment = {PAYS: {"src": [1], "dst": [1], "t": [5]}}
    graph = load(cluster, {"account": accounts, "shop": shops}, payment)
    row = {"ids": [1], "x": [[77.0]]}
    nodes = {"account": row, "shop": row | {"row_time": 9}}
    ack = graph.write(nodes=nodes, edges={PAYS: {"src": [1], "dst": [1], "time": 6}})
    assert (ack.superseded, graph.features(("account", [1])).x.item()) == (1, 8)
    ack = graph.write(nodes=nodes)
    assert (ack.superseded, graph.features(("account", [1])).x.item()) == (0, 77)


def test_imported_features_keep_their_node_from_going_idle(cluster):
    graph = small(cluster, name="scored", window=100, drop_idle=True, max_jump=100)
    graph.write(src=[1], dst=[2], time=95)
    scores = {"id": [3], "t": [95], "v": np.float32([7])}
    shoal.import_features(cluster.address, scores, name="score", time="t", graph="scored")
    graph.write(src=[1], dst=[2], time=195)
    assert rows(graph, 3, [96], "score") == [7]
    graph.write(src=[1], dst=[2], time=196)
    assert rows(graph, 3, [96], "score") == [None]


def test_imported_features_give_a_new_node_its_first_row_at_once(cluster):
    nodes = {"id": [1, 3], "t": [0, 55], "x": [3.0, 4.0]}
    load(cluster, nodes, {"src": [1], "dst": [3], "t": [100]}, name="stepped", row_step=10)
    graph = shoal.import_features(cluster.address, nodes, name="v", time="t", graph="stepped")
    assert rows(graph, 3, [54, 55, 59, 60], "v") == [None, 4, 4, 4]


def test_a_node_begins_with_its_oldest_imported_features_if_those_are_older(cluster):
    nodes = {"id": [1, 2, 3, 4], "t": [0, 55, 55, 55], "x": [0.0] * 4}
    load(cluster, nodes, {"src": [1], "dst": [1], "t": [100]}, name="early", row_step=10)
    past = {"id": [2, 3, 3, 4, 4, 4], "t": [54, 3, 52, 51, 55, 56], "v": [9.0, 1, 9, 1, 9, 7]}
    graph = shoal.import_features(cluster.address, past, name="v", time="t", graph="early")
    found = [rows(graph, node, [54, 55, 59, 60], "v") for node in (2, 3, 4)]
    assert found == [[None, 9, 9, 9], [None, 1, 1, 9], [None, 1, 1, 7]]


def test_so_does_a_node_that_was_created_ahead_of_the_clock(cluster):
    nodes = {"id": [1, 3], "t": [0, 58], "x": [0.0] * 2}
    graph = load(cluster, nodes, {"src": [1], "dst": [1], "t": [52]}, name="ahead", row_step=10)
    fast, slow = declare(graph)
    fast(ids=[2], x=[[1.0]], row_time=55)
    past = {"id": [2, 3], "t": [51, 57], "v": [9.0, 8]}
    graph = shoal.import_features(cluster.address, past, name="v", time="t", graph="ahead")
    for write in fast, slow:
        write(src=[1], dst=[1], time=100)
    graph.bookmark("any")
    assert rows(graph, 2, [54, 55, 60], "v") == [None, 9, 9]
    assert rows(graph, 3, [57, 58, 60], "v") == [None, 8, 8]


@pytest.mark.parametrize(("is_sooner", "expected"), [(False, [None, 9, 9]), (True, [0, 0, 9])])
def test_imported_features_wait_while_a_feed_may_create_their_node(cluster, is_sooner, expected):
    nodes, edges = {"id": [1], "t": [0], "x": [0.0]}, {"src": [1], "dst": [1], "t": [40]}
    graph = load(cluster, nodes, edges, name=(name := next(NAMES)), row_step=10)
    fast, slow = declare(graph)
    fast(ids=[2], x=[[1.0]], row_time=55)
    past = {"id": [2], "t": [54], "v": [9.0]}
    add = partial(shoal.import_features, cluster.address, past, name="v", time="t")
    with pytest.raises(shoal.InvalidArgument, match="once the clock has reached"):
        add(graph=name, patience="2s")
    with ThreadPoolExecutor() as threads:
        adding = threads.submit(add, graph=name)
        assert not wait([adding], timeout=3).done
        slow(src=[1], dst=[2 if is_sooner else 1], time=52)
        for write in fast, slow:
            write(src=[1], dst=[1], time=100)
        assert rows(adding.result(), 2, [54, 55, 60], "v") == expected


def test_rows_that_the_first_edge_would_make_idle_are_refused(cluster):
    edges = dict.fromkeys(["src", "dst", "t"], np.zeros(0, int))
    graph = load(cluster, {"id": [1], "x": [1.0]}, edges, window=100, drop_idle=True)
    with pytest.raises(shoal.InvalidArgument, match="give them a row_time"):
        graph.write(ids=[7], x=[[7.0]])
    graph.write(ids=[7], x=[[7.0]], row_time=5000)
    graph.write(src=[1], dst=[1], time=5001, create_missing=True)
    assert rows(graph, 7, [None]) == [7]


def test_an_import_creates_a_node_when_its_first_edge_became_known(cluster):
    edges = {"src": [1, 9], "dst": [2, 2], "t": [0, 10], "known_at": [0, 50]}
    assert load(cluster, None, edges).created([9]).tolist() == [50]


def test_a_time_that_no_export_can_hold_is_refused(cluster):
    now = 1_735_689_600
    graph = load(cluster, None, {"src": [1], "dst": [2], "t": np.array([now], "M8[s]")})
    with pytest.raises(shoal.InvalidArgument, match="beyond any date"):
        graph.write(src=[1], dst=[2], time=[1 - 2**63], known_at=[now])


def test_an_ingest_beside_feeds_makes_none_of_its_records_late(cluster):
    graph = small(cluster, name="ingested")
    declare(graph)
    lines = [json.dumps({"src": 1, "dst": 3, "time": time}) for time in [1] * 20 + [100, 50]]
    place = ["--cluster", cluster.address, "--graph", "ingested", "--name", "corrections"]
    command("ingest", *place, input="\n".join([*lines, ""]), check=True)
    graph.write(src=[1], dst=[2], time=200)
    assert graph.sample([3], [-1], input_time=50).time.tolist() == [1] * 20 + [50]


def test_two_groups_are_read_as_of_a_time_in_a_graph_with_a_window(cluster):
    nodes = {"id": [1], "t": [0], "age": [30], "mcc": [5411]}
    options = {"features": {"x": ["age"], "codes": ["mcc"]}, "window": 100}
    graph = load(cluster, nodes, {"src": [1], "dst": [1], "t": [10]}, **options)
    read = graph.features([1], input_time=5, features=["x", "codes"]).features
    assert {name: it.item() for name, it in read.items()} == {"x": 30, "codes": 5411}


def test_negatives_stay_the_same_as_the_window_moves(cluster):
    ids = np.arange(100)
    nodes = {"id": ids, "t": np.random.default_rng(0).permutation(100) + 1, "x": ids}
    graph = load(cluster, nodes, {"src": [1, 1], "dst": [2, 2], "t": [900, 1000]}, window=1000)
    options = {"edge_label_time": np.full(50, 950), "time_window": 100, "batch_size": 50, "seed": 7}

    def negatives():
        pairs = np.array([[1] * 50, [2] * 50])
        (batch,) = LinkNeighborLoader(
            graph, [2], pairs, negatives=ids, neg_sampling_ratio=1.0, **options
        )
        return batch.n_id[batch.edge_label_index[:, 50:]].tolist()

    before = negatives()
    graph.write(src=[3], dst=[4], time=1060)
    assert len(before[0]) == 50
    assert negatives() == before


def test_neighbors_that_do_not_exist_yet_count_against_no_limit(cluster):
    ids, lives_in = np.arange(40_000), ("account", "in", "country")
    nodes = {"account": {"id": ids, "t": ids}, "country": {"id": [0], "t": [0]}}
    graph = load(cluster, nodes, {lives_in: {"src": ids, "dst": 0 * ids}})
    # Each seed reads the whole list, and together that is more than a batch may have.
    batch = graph.sample(("country", [0] * 900), [-1], input_time=1, timeout=300)
    assert sorted(batch["account"].n_id.tolist()) == [0] * 900 + [1] * 900


@pytest.mark.parametrize("group", ["x", "score"])
def test_a_row_without_a_time_follows_an_imported_one_that_is_ahead(cluster, group):
    nodes, name = {"id": [1, 2, 1], "t": [0, 0, 50], "v": [0.0, 0.0, 1.0]}, f"ahead-{group}"
    load(cluster, nodes, {"src": [1], "dst": [2], "t": [10]}, name=name, features="v")
    graph = shoal.import_features(cluster.address, nodes, name="score", time="t", graph=name)
    for value in 2.0, 3.0:
        assert graph.write(ids=[1, 2], features={group: [[value]] * 2}).superseded == 0
    for clock in 10, 60:
        graph.write(src=[1], dst=[2], time=clock)
        assert rows(graph, 1, [10, 49, 50, None], group) == [0, 0, 3, 3]
        assert rows(graph, 2, [9, 10], group) == [0, 3]


def test_a_late_row_does_not_become_the_first_of_a_node_that_its_sequence_has_created(cluster):
    graph = with_logins(cluster, row_step=4)
    nodes = {"account": {"ids": [6], "features": {"score": [[2.0]]}, "row_time": 7}}
    login = {USES: {"src": [6], "dst": [1]}}
    graph.add_features("score", dim=1, node_type="account")
    graph.write(nodes=nodes, edges=login, edges_before=[1], create_missing=True)
    read = graph.features(("account", [6, 6]), features=["score"], input_time=[11, 12])
    assert read.features["score"].tolist() == [[0], [2]]


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_a_feeds_edge_may_precede_its_row_whichever_feed_creates_the_node(cluster, order):
    graph = small(cluster)
    feeds = declare(graph)
    edge = {"src": [1], "dst": [7], "time": 10}
    writes = [edge | {"x": [[20.0]], "row_time": 20}, {"x": [[5.0]], "row_time": 5}]
    feeds[order[0]](ids=[7], **writes[order[0]])
    assert rows(graph, 7, [9, 10, 20]) == [[None, 0, 20], [5, 5, 5]][order[0]]
    feeds[order[1]](ids=[7], **writes[order[1]])
    assert rows(graph, 7, [4, 5, 10, 20]) == [None, 5, 5, 20]


@pytest.mark.parametrize("has_dated_rows", [False, True])
def test_a_first_time_in_a_finer_unit_is_refused(cluster, has_dated_rows):
    now, edges = 1_735_689_600, dict.fromkeys(["src", "dst", "t"], np.zeros(0, int))
    graph = load(cluster, {"id": [1], "x": [1.0]} | ({"t": [now]} if has_dated_rows else {}), edges)
    with pytest.raises(shoal.InvalidArgument, match="check its unit"):
        graph.write(
            src=[1, 1], dst=[1, 1], time=[1000 * now, 1000 * now if has_dated_rows else now]
        )
    assert graph.write(src=[1, 1], dst=[1, 1], time=[now, now + 10**7]).late == 0


def ingest(cluster, graph, feed, *options, **more):
    place = ["--cluster", cluster.address, "--graph", graph, "--name", feed]
    command("ingest", *place, "--create-missing", *options, check=True, **more)


def tables(folder, **texts):
    for table, text in texts.items():
        (folder / f"{table}.csv").write_text(text)
    return [f"--{table}={folder / table}.csv" for table in texts]


def test_ingested_rows_hold_from_their_own_times_beside_a_faster_feed(cluster, tmp_path):
    graph = small(cluster, name="daily")
    declare(graph)[0](src=[2, 6], dst=[3, 3], time=100, create_missing=True)
    day = {"nodes": "id,x,t\n1,1,10\n5,5,5\n6,6,5\n", "edges": "src,dst,time\n5,6,5\n1,2,10\n"}
    ingest(cluster, "daily", "slow", *tables(tmp_path, **day))
    graph.bookmark("slow")
    found = [rows(graph, node, [4, 5, 10]) for node in (1, 5, 6)]
    assert found == [[0, 0, 1], [None, 5, 5], [None, 6, 6]]


def test_a_label_among_ingested_lines_needs_a_time_beside_feeds(cluster):
    graph = small(cluster, name="lines")
    declare(graph)[0](src=[1], dst=[3], time=100)
    lines = [{"src": 1, "dst": 2, "time": 5}] * 20 + [{"id": 2, "x": [2], "time": 6}]
    lines += [{"id": 1, "x": [1]}]
    place = ["--cluster", cluster.address, "--graph", "lines", "--name", "slow"]
    run = command("ingest", *place, input="".join(json.dumps(it) + "\n" for it in lines))
    assert run.returncode != 0
    assert "row_time" in run.stderr
    graph.bookmark("slow")
    assert (rows(graph, 1, [None]), rows(graph, 2, [5, 6])) == ([0], [0, 2])


@pytest.mark.parametrize("prefix", ["", "account"])
def test_one_nodes_history_moves_back_no_other_nodes_row(cluster, tmp_path, prefix):
    a, b, c = (f"{prefix}{it}" if prefix else it for it in (1, 2, 3))
    name, nodes = f"history{prefix}", {"id": [a, c], "t": [0, 0], "x": [0.0, 0.0]}
    graph = load(cluster, nodes, {"src": [a], "dst": [c], "t": [1]}, name=name)
    nodes, edges = f"id,time,x\n{a},,9\n{b},,5\n{b},15,7\n", f"src,dst,time\n{a},{c},20\n"
    ingest(cluster, name, "days", *tables(tmp_path, nodes=nodes, edges=edges))
    graph.bookmark("days")
    assert (rows(graph, a, [19, 20]), rows(graph, b, [2, 15, 20])) == ([0, 9], [5, 7, 7])


@pytest.mark.parametrize("way", ["write", "file", "lines"])
def test_an_edge_without_a_time_keeps_its_known_at(cluster, tmp_path, way):
    graph = with_logins(cluster, name=f"known-{way}")
    fast, slow = declare(graph)
    fast(edges={PAYS: {"src": [1], "dst": [1], "time": 100}})
    logins = [{"src": 1, "dst": 7, "known_at": 50}, {"src": 1, "dst": 8, "known_at": 100}]
    run = partial(ingest, cluster, f"known-{way}", "slow", "--edge-type", ",".join(USES))
    if way == "write":
        for login in logins:
            slow(edges={USES: login | {"src": [1], "dst": [login["dst"]]}}, create_missing=True)
    elif way == "file":
        run(*tables(tmp_path, edges="src,dst,known_at\n1,7,50\n1,8,100\n"))
    else:
        run(input="".join(json.dumps(it) + "\n" for it in logins))
    graph.bookmark("slow")
    assert [len(devices(graph, it)) for it in (49, 50, 99, 100)] == [6, 7, 7, 8]
    assert (graph.clock, graph.created(("device", [7, 8])).tolist()) == (100, [50, 100])


def test_rows_with_and_without_times_share_the_writes_of_an_ingest(cluster):
    graph = small(cluster, name="mixed")
    lines = [{"id": id, "x": [1]} | ({"time": 5} if id % 2 else {}) for id in range(600)]
    ingest(cluster, "mixed", "rows", input="".join(json.dumps(it) + "\n" for it in lines))
    graph.bookmark("rows")
    assert graph.snapshot().epoch < 300


@pytest.mark.parametrize("times", [(50, None), (None, 50), (None, 50, None), (40, None)])
def test_the_last_row_of_a_sequence_wins_behind_an_imported_one_that_is_ahead(cluster, times):
    nodes, name = {"id": [1, 2, 3], "t": [0, 0, 50], "x": [0.0] * 3}, next(NAMES)
    graph = load(cluster, nodes, {"src": [1], "dst": [2], "t": [0]}, name=name)
    lines = [{"id": 3, "x": [at + 1], "time": time} for at, time in enumerate(times)]
    ingest(cluster, name, "fast", input="".join(json.dumps(it) + "\n" for it in lines))
    graph.bookmark("fast")
    assert rows(graph, 3, [50, None]) == [len(times)] * 2
    graph.write(src=[1], dst=[2], time=60)
    assert rows(graph, 3, [50, None]) == [len(times)] * 2


@pytest.mark.parametrize("directed", [False, True])
def test_a_known_at_holds_in_a_sequence_beside_edges_without_one(cluster, directed):
    owns, one = ("account", "owns", "card"), {"src": [1], "dst": [1]}
    edges = {PAYS: one | {"t": [0]}, USES: one, owns: one}
    graph = load(cluster, {"account": {"id": [1], "t": [0], "x": [0.0]}}, edges, directed=directed)
    graph.write(edges={PAYS: one | {"time": 20}})
    edges = {owns: {"src": [6], "dst": [6]}, USES: {"src": [5], "dst": [1], "known_at": [50]}}
    graph.write(edges=edges, edges_before=[], create_missing=True)
    assert graph.created(("account", [5, 6])).tolist() == [50, 20]
    assert [users(graph, time) for time in (49, 50, 100)] == [[1], [1, 5], [1, 5]]
    assert graph.created(("card", [6])).tolist() == [20]


@pytest.mark.parametrize("directed", [False, True])
@pytest.mark.parametrize("together", [False, True])
def test_an_edge_with_a_known_at_creates_its_node_before_its_row(cluster, together, directed):
    graph = with_logins(cluster, directed=directed)
    login = {"edges": {USES: {"src": [5], "dst": [1], "known_at": [12]}}}
    row = {"nodes": {"account": {"ids": [5], "x": [[5.0]], "row_time": 20}}}
    for write in [login | row] if together else [login, row]:
        assert graph.write(**write, create_missing=True).superseded == 0
    assert graph.created(("account", [5])).tolist() == [12]
    assert (users(graph, 11), users(graph, 12)) == ([1], [1, 5])
    read = graph.features(("account", [5] * 3), input_time=[12, 19, 20])
    assert read.x.tolist() == [[0], [0], [5]]


def test_a_new_nodes_undated_row_gets_the_known_at_of_its_first_edge(cluster):
    graph = with_logins(cluster)
    logins = {USES: {"src": [5, 1], "dst": [1, 2], "known_at": [12, 30]}}
    graph.write(nodes={"account": {"ids": [1, 5], "x": [[1.0], [5.0]]}}, edges=logins)
    read = graph.features(("account", [5, 1, 1]), input_time=[12, 29, 30])
    assert read.x.tolist() == [[5], [0], [1]]
