"""The loader that needs only NumPy."""

import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import shoal
from cluster import eventually


def describe(batches):
    return [(b.seed, b.n_id.tolist(), b.edge_index.tolist(), b.x.tobytes()) for b in batches]


def seeds_of(batches):
    return [node for b in batches for node in b.n_id[: b.batch_size - b.padding].tolist()]


def test_a_pass_holds_each_seed_once_with_its_label(graph, reference):
    ids = reference.ids[::3]
    loader = shoal.Loader(graph, [3, 2], ids, labels=ids % 7, batch_size=100, shuffle=True)
    first, second = list(loader), list(loader)
    assert (len(loader), [batch.batch_size for batch in first]) == (4, [100, 100, 100, 34])
    for batch in first + second:
        reference.check(batch, ids[batch.input_id], [3, 2])
        assert batch.y.tolist() == (ids[batch.input_id] % 7).tolist()
    assert sorted(seeds_of(first)) == sorted(seeds_of(second)) == sorted(ids)
    assert ids.tolist() != seeds_of(first) != seeds_of(second)
    assert len({batch.seed for batch in first + second}) == 8


def test_a_mask_selects_ids_and_their_labels(graph):
    mask, labels = np.arange(10) % 3 == 0, np.arange(10) * 2
    (batch,) = shoal.Loader(graph, [], mask, labels=labels, batch_size=3, drop_last=True)
    assert batch.n_id.tolist() == batch.input_id.tolist() == [0, 3, 6]
    assert batch.y.tolist() == [0, 6, 12]


@pytest.mark.parametrize("locality", [False, True])
def test_ranks_share_the_seeds_and_say_which_are_padding(graph, reference, locality):
    options = {"batch_size": 13, "shuffle": True, "world_size": 7, "locality": locality}
    passes = [list(shoal.Loader(graph, [1], reference.ids, rank=r, **options)) for r in range(7)]
    assert {len(batches) for batches in passes} == {11}
    assert sorted(seeds_of(itertools.chain(*passes))) == sorted(reference.ids)
    assert sum(batch.padding for batch in itertools.chain(*passes)) == 1
    assert len({batch.seed for batch in itertools.chain(*passes)}) == 77
    homes = max(len(set(graph.owner(seeds_of(batches)))) for batches in passes)
    assert homes == (2 if locality else 4)


def test_a_run_on_a_pin_repeats_whatever_is_written(own_cluster, reference):
    graph = own_cluster.connect()
    graph.snapshot().pin("run")

    def run(prefetch, seed=5):
        options = {"batch_size": 50, "shuffle": True, "seed": seed, "prefetch": prefetch}
        loader = shoal.Loader(graph.snapshot("run"), [3, 3], reference.ids, **options)
        return describe([*loader, *loader])

    before = run(prefetch=1)
    graph.write(src=reference.src, dst=reference.dst, ids=reference.ids, x=-reference.x)
    assert run(prefetch=6) == before != run(prefetch=1, seed=6)


@pytest.mark.parametrize("stop", [0, 3, 5, 7])
def test_a_state_resumes_at_the_next_batch(graph, stop):
    def make(seed):
        return shoal.Loader(graph, [2], range(50), batch_size=10, shuffle=True, seed=seed)

    def run(loader):
        return itertools.chain.from_iterable(itertools.repeat(loader))

    whole = describe(itertools.islice(run(make(3)), 15))
    stopped, resumed = make(3), make(0)
    head = describe(itertools.islice(run(stopped), stop))
    resumed.load_state_dict(json.loads(json.dumps(stopped.state_dict())))
    assert head + describe(itertools.islice(run(resumed), 15 - stop)) == whole


def test_set_epoch_picks_the_pass_and_keeps_a_resumed_place(graph):
    counting, told = (shoal.Loader(graph, [2], range(4), shuffle=True) for _ in range(2))
    list(counting)
    told.load_state_dict(counting.state_dict())
    second = describe(counting)
    assert describe(told) == second
    told.set_epoch(1)
    next(iter(told))
    counting.load_state_dict(told.state_dict())
    counting.set_epoch(1)
    assert describe(counting) == second[1:]


def test_a_state_of_another_deal_is_refused(graph):
    state = shoal.Loader(graph, [2], range(4)).state_dict()
    with pytest.raises(shoal.InvalidArgument, match="world_size"):
        shoal.Loader(graph, [2], range(4), world_size=2).load_state_dict(state)
    with pytest.raises(shoal.InvalidArgument, match="input_nodes"):
        shoal.Loader(graph, [2], range(1, 5)).load_state_dict(state)


def test_under_writes_batches_never_go_back_and_each_replays(cluster, graph, new_ids):
    ids, writer, stop = new_ids(200), cluster.connect(), threading.Event()
    graph.write(ids=ids, x=np.zeros((200, 6), np.float32))

    def keep_writing():
        rng = np.random.default_rng()
        while not stop.is_set():
            src, dst = rng.choice(ids, (2, 50))
            writer.write(src=src, dst=dst, ids=ids, x=rng.random((200, 6), np.float32))

    loader, batches = shoal.Loader(graph, [3, 3], ids, batch_size=5, prefetch=8), []

    def one_more_pass():
        batches.extend(loader)
        return len({batch.epoch for batch in batches}) > 30

    with ThreadPoolExecutor() as pool:
        writing = pool.submit(keep_writing)
        try:
            eventually(one_more_pass)
        finally:
            stop.set()
        writing.result()
    epochs = [batch.epoch for batch in batches]
    assert epochs == sorted(epochs)
    assert sum(batch.stats["refetches"] for batch in batches) <= len(batches) // 50
    for batch in batches[::10]:
        again = graph.snapshot(batch.epoch).sample(ids[batch.input_id], [3, 3], batch.seed)
        assert describe([again]) == describe([batch])


def test_each_pass_starts_from_what_the_graph_has_seen(graph, new_ids):
    ids = new_ids(1)
    loader = shoal.Loader(graph, [], ids)
    for value in range(10):
        graph.write(ids=ids, x=np.full((1, 6), value, np.float32))
        assert [batch.x[0, 0] for batch in loader] == [value]


def test_two_loops_over_one_loader_never_go_back(graph, new_ids):
    ids = new_ids(4)
    graph.write(ids=ids, x=np.zeros((4, 6), np.float32))
    loader = shoal.Loader(graph, [], ids, prefetch=4)
    earlier = iter(loader)
    next(earlier)
    graph.write(ids=ids, x=np.ones((4, 6), np.float32))
    assert [batch.x[0, 0] for batch in [next(iter(loader)), *earlier]] == [1] * 4


def test_lag_counts_the_wait_in_the_loader(cluster, graph, new_ids):
    """Whichever way a loader deals with a batch that has grown old, it must not hide it."""
    ids = new_ids(3)
    graph.write(ids=ids, x=np.zeros((3, 6), np.float32))
    lenient = iter(shoal.Loader(graph, [], ids))
    strict = iter(shoal.Loader(cluster.connect(max_lag=5), [], ids))
    # The first batches of a loader are asked for together, so the second is soon here too.
    next(lenient), next(strict)
    time.sleep(2)
    ack = cluster.connect().write(ids=ids, x=np.ones((3, 6), np.float32))
    time.sleep(5.1)
    with pytest.warns(shoal.LagWarning):
        stale = next(lenient)
    assert (stale.epoch < ack.epoch, stale.lag > 5.1) == (True, True)
    fresh = next(strict)
    assert (fresh.x[0, 0], fresh.lag <= 5) == (1, True)


@pytest.mark.skipif(not Path("/proc/self/task").exists(), reason="counts threads in /proc")
def test_an_abandoned_pass_leaves_no_threads(graph):
    def threads():
        names = []
        for task in Path("/proc/self/task").iterdir():
            try:
                names.append((task / "comm").read_text())
            except OSError:  # It has just ended.
                continue
        return names.count("shoal-loader\n")

    loader = shoal.Loader(graph, [2], range(100), prefetch=3)
    for _ in range(20):
        for _ in loader:
            eventually(lambda: threads() == 3)
            break
    eventually(lambda: threads() == 0)


@pytest.mark.parametrize(
    ("message", "options"),
    [
        ("the labels of all nodes", {"input_nodes": [True, False], "labels": [1]}),
        ("leave shuffle out", {"sampler": [0], "shuffle": True}),
        (r"labels\[input_nodes\]", {"labels": [0, 1, 0]}),
        ("batch_size", {"batch_size": 0}),
        ("rank", {"rank": 2, "world_size": 2}),
        ("prefetch", {"prefetch": 10**6}),
        ("shoal.connect", {"graph": "localhost:7400"}),
    ],
)
def test_a_wrong_argument_is_refused_by_name(graph, message, options):
    with pytest.raises(shoal.InvalidArgument, match=message):
        shoal.Loader(**{"graph": graph, "fanouts": [1], "input_nodes": [1, 2], **options})


def test_a_batch_that_is_handed_over_counts_as_seen_by_the_graph(cluster, graph, new_ids):
    ack = cluster.connect().write(ids=new_ids(1), x=np.zeros((1, 6), np.float32))
    loader = shoal.Loader(graph, [], [0])
    eventually(lambda: next(iter(loader)).epoch >= ack.epoch)
    assert graph._client.seen() >= ack.epoch


def test_without_input_nodes_every_node_is_a_seed(own_cluster, reference):
    loader = shoal.Loader(own_cluster.connect(), [], batch_size=300)
    assert seeds_of(loader) == sorted(reference.ids)


def test_a_loop_that_is_never_read_uses_up_no_pass(graph):
    """Lightning makes one such loop, also after it has restored a loader's state."""
    whole, resumed = (shoal.Loader(graph, [2], range(4), shuffle=True) for _ in range(2))
    batches = iter(whole)
    next(batches)
    resumed.load_state_dict(whole.state_dict())
    unread = iter(resumed)
    assert describe(resumed) == describe(batches)
    assert describe(unread) == describe(whole)
