"""Reads, writes and snapshots, when nothing fails."""

import gc
import sys
from concurrent.futures import ThreadPoolExecutor

import ml_dtypes
import numpy as np
import pytest

import shoal
from cluster import eventually, run
from reference import write_parquet


def rows_of(value, count, graph):
    return np.full((count, graph.dim), value, np.float32)


@pytest.mark.parametrize("fanouts", [[5, 3, 2], [-1, 2], [0, 4], []])
def test_a_batch_is_the_documented_one(graph, reference, fanouts):
    seeds = reference.ids[::-37]
    batch = graph.sample(seeds, fanouts, seed=2**64 - 1)
    assert batch.seed == 2**64 - 1
    reference.check(batch, seeds, fanouts)
    assert (batch.n_id.dtype, batch.edge_index.dtype) == (np.int64, np.int64)
    assert batch.x.dtype == np.float32
    assert batch.stats.keys() >= {"calls", "bytes_received", "rows_from_cache", "hedges"}


def test_a_seed_left_out_is_random_and_reported(graph, reference):
    first, second = (graph.sample([1, 2, 3], [2, 2]) for _ in range(2))
    assert first.seed != second.seed
    reference.check(second, [1, 2, 3], [2, 2])


def test_a_node_that_another_client_has_just_written_is_not_unknown(cluster, graph, new_ids):
    other = cluster.connect()
    reads = [other.features, other.owner, lambda ids: other.sample(ids, [1])]
    for read in reads * 20:
        ids = new_ids(1)
        graph.write(ids=ids, x=rows_of(1, 1, graph))
        read(ids)


def test_connecting_before_the_import_says_what_is_missing(start_cluster):
    with pytest.raises(shoal.Unavailable, match='no graph named "default": run `shoal import`'):
        start_cluster(1).connect(timeout=3)


def test_features_can_be_left_out(graph):
    whole, bare = (graph.sample([5], [3, 3], 1, features=wanted) for wanted in (True, False))
    assert bare.x is None
    assert bare.n_id.tolist() == whole.n_id.tolist()


def test_nothing_asked_for_gives_empty_arrays(graph):
    batch = graph.sample([], [3])
    assert (batch.n_id.shape, batch.edge_index.shape, batch.x.shape) == ((0,), (2, 0), (0, 6))
    assert graph.features([]).x.shape == (0, 6)
    assert graph.owner([]).shape == (0,)


def test_rows_come_in_the_order_asked_with_repeats(graph, reference):
    ids = reference.ids[[900, 3, 900, 7]]
    assert graph.features(ids).x.tolist() == reference.rows(ids).tolist()


def test_owners_agree_with_status(reference, start_cluster, files):
    cluster = start_cluster(1).load(files, "--partitions", 3)
    counts = np.bincount(cluster.connect().owner(reference.ids)).tolist()
    assert counts == [partition["nodes"] for partition in cluster.status()["partitions"]]


def test_arrays_are_not_copies_and_outlive_everything_else(cluster, reference):
    graph = cluster.connect()
    batch = graph.sample(reference.ids[:50], [5, 5], 1)
    for array in (batch.n_id, batch.edge_index, batch.x):
        while isinstance(array, np.ndarray):
            array = array.base
        assert isinstance(array, shoal._native.Buffer)
    kept, expected = batch.x[3:], reference.rows(batch.n_id)[3:]
    del batch, array
    for seed in range(20):
        graph.sample(reference.ids[50:100], [5, 5], seed)
    del graph
    gc.collect()
    assert kept.tolist() == expected.tolist()


def test_changing_a_batch_changes_no_other(graph, reference):
    for _ in range(5):
        batch = graph.sample([0, 1], [10, 10], 3)
        reference.check(batch, [0, 1], [10, 10])
        batch.x[:], batch.n_id[:], batch.edge_index[:] = 0, 0, 0


def test_a_write_is_read_at_once_and_a_snapshot_stays(graph, new_ids):
    a, b, c = ids = new_ids(3)
    first = graph.write(ids=ids, x=rows_of(1, 3, graph), src=[a], dst=[b])
    before = graph.sample([a], [-1], 0)
    second = graph.write(ids=[b], x=rows_of(2, 1, graph), src=[c, a], dst=[a, b])
    assert first.epoch <= before.epoch < second.epoch
    assert first.position < second.position

    after = graph.sample([a], [-1], 0)
    assert after.n_id[after.edge_index[0]].tolist() == [b, c, b]
    assert after.x[:, 0].tolist() == [1, 2, 1]
    old = graph.snapshot(before.epoch)
    replayed = old.sample([a], [-1], 0)
    assert (replayed.epoch, replayed.n_id.tolist()) == (before.epoch, [a, b])
    assert replayed.x.tobytes() == before.x.tobytes()
    assert old.features([b]).x[0, 0] == 1


def test_a_key_is_applied_once_across_clients(cluster, graph, new_ids):
    a, b = ids = new_ids(2)
    write = {"ids": ids, "x": rows_of(1, 2, graph), "src": [a], "dst": [b], "key": f"once:{a}"}
    assert graph.write(**write) == cluster.connect().write(**write)
    assert graph.sample([a], [-1]).num_sampled_edges == [1]
    with pytest.raises(shoal.InvalidArgument, match="key"):
        graph.write(**{**write, "dst": [a]})


def test_unknown_nodes_are_named_and_refuse_the_whole_write(graph, new_ids):
    new, absent = new_ids(2).tolist()
    with pytest.raises(shoal.UnknownNode) as caught:
        graph.write(ids=[new], x=rows_of(1, 1, graph), src=[new], dst=[absent])
    assert caught.value.ids == [absent]
    for read in (graph.features, graph.owner, lambda ids: graph.sample(ids, [1])):
        with pytest.raises(shoal.UnknownNode, match=str(new)) as caught:
            read([3, new])
        assert caught.value.ids == [new]


def test_no_read_is_older_than_min_epoch(cluster, graph, new_ids):
    ack = graph.write(ids=new_ids(1), x=rows_of(1, 1, graph))
    assert cluster.connect(min_epoch=ack.epoch).features([0]).epoch >= ack.epoch
    with pytest.raises(shoal.Unavailable):
        cluster.connect(min_epoch=10**12).features([0], timeout=0.5)


def test_a_pin_outlasts_retention(start_cluster, files, reference):
    graph = start_cluster(1, "--retention", "1s").load(files).connect()
    graph.snapshot().pin("run-42")
    passing = graph.write(ids=[0], x=rows_of(1, 1, graph))
    graph.write(ids=[0], x=rows_of(2, 1, graph))

    def expired(epoch):
        try:
            graph.snapshot(epoch).features([0])
        except shoal.EpochExpired:
            return True
        return False

    eventually(lambda: expired(passing.epoch))
    pinned = graph.snapshot("run-42")
    reference.check(pinned.sample([0], [4, 4]), [0], [4, 4])
    graph.unpin("run-42")
    eventually(lambda: expired(pinned.epoch))
    with pytest.raises(shoal.InvalidArgument, match="run-42"):
        graph.snapshot("run-42")


def test_float16_keeps_every_bit_pattern(start_cluster, tmp_path):
    x = np.arange(2**16, dtype=np.uint16).view(np.float16).reshape(-1, 128)
    ids = np.arange(len(x))
    graph = start_cluster(1).load(write_parquet(tmp_path, ids, x, [0], [1])).connect()
    graph.write(ids=ids + len(x), x=x)
    rows = graph.features(np.arange(2 * len(x))).x
    assert (graph.dtype, rows.dtype) == ("float16", np.float16)
    assert rows.tobytes() == x.tobytes() * 2


def test_bfloat16_is_handed_over_as_bits(bfloat16_graph):
    graph = bfloat16_graph
    rows = graph.features([0, 1]).x
    assert (graph.dtype, rows.dtype) == ("bfloat16", np.uint16)
    assert rows.view(ml_dtypes.bfloat16).tolist() == [[1, 2, 3], [4, 5, 6]]
    graph.write(ids=[2], x=rows[:1])
    graph.write(ids=[3], x=rows[1:].view(ml_dtypes.bfloat16))
    assert graph.features([2, 3]).x.tolist() == rows.tolist()
    with pytest.raises(shoal.InvalidArgument, match="bfloat16"):
        graph.write(ids=[2], x=np.ones((1, 3), np.float16))


def test_importing_shoal_needs_only_numpy():
    script = (
        "import sys, numpy.random; had = set(sys.modules); import shoal;"
        "new = {name.split('.')[0] for name in set(sys.modules) - had};"
        "print(*sorted(new - sys.stdlib_module_names - {'numpy', '__mp_main__'}))"
    )
    assert run(sys.executable, "-c", script).strip() == "shoal"


def test_a_write_to_many_unknown_nodes_names_them_all(graph, new_ids):
    absent = new_ids(1000)
    with pytest.raises(shoal.UnknownNode, match="and 995 more") as caught:
        graph.write(src=absent, dst=[0] * 1000)
    assert sorted(caught.value.ids) == absent.tolist()


def test_degrees_are_the_lengths_of_the_lists(graph, reference, new_ids):
    ids = np.tile(reference.ids, 2)
    assert graph.degree(ids).tolist() == [len(reference._lists[node]) for node in ids.tolist()]
    (node,) = new_ids(1)
    graph.write(ids=[node], x=reference.x[:1])
    before = graph.snapshot()
    graph.write(src=[node], dst=[node])
    assert (before.degree([node]), graph.degree([node])) == ([0], [1])
    with pytest.raises(shoal.UnknownNode):
        graph.degree(new_ids(1))


def test_create_missing_gives_zeros_only_to_ends_without_a_row(graph, new_ids):
    old, given, first, second = ids = new_ids(4)
    graph.write(ids=[old], x=[[1] * 6])
    write = {"src": [old, given, first], "dst": [first, first, second], "key": f"missing:{old}"}
    write |= {"ids": [given], "x": [[2] * 6]}
    ack = graph.write(**write, create_missing=True)
    assert graph.write(**write, create_missing=True) == ack
    assert graph.features(ids).x[:, 0].tolist() == [1, 2, 0, 0]
    assert graph.degree(ids).tolist() == [1, 1, 3, 1]


def test_create_missing_never_replaces_a_row_that_is_being_written(cluster, new_ids):
    ids, (a, b, c) = new_ids(100), (cluster.connect() for _ in range(3))
    with ThreadPoolExecutor(3) as pool:
        for node in ids:
            edge = {"src": [node], "dst": [node], "create_missing": True}
            writes = [(a, edge), (b, {"ids": [node], "x": [[1] * 6]}), (c, edge)]
            epoch = max(pool.map(lambda write: write[0].write(**write[1]).epoch, writes))
    graph = cluster.connect(min_epoch=epoch)
    assert (graph.features(ids).x.min(), set(graph.degree(ids))) == (1, {2})


def test_the_rows_that_create_missing_adds_count_towards_the_limit_of_a_write(start_cluster):
    nodes = {"id": [0], "x": np.ones((1, 4096), np.float32)}
    graph = shoal.import_graph(start_cluster(1).address, nodes, {"src": [0], "dst": [0]})
    with pytest.raises(shoal.InvalidArgument, match=r"new nodes.*split it"):
        graph.write(src=range(5000), dst=range(5000), create_missing=True, timeout=60)


def test_a_new_node_lives_beside_the_node_that_the_write_names(graph, new_ids):
    old, new = next(iter(graph.ids()))[:3], new_ids(3)
    graph.write(ids=new, x=graph.features(old).x, near=old)
    assert graph.owner(new).tolist() == graph.owner(old).tolist()
    with pytest.raises(shoal.InvalidArgument, match="near"):
        graph.write(ids=new, x=graph.features(old).x, near=old[:1])
