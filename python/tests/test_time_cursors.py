"""`time_cursors`: runs of slices that each move forward, mixed in every step."""

import hashlib
import json

import numpy as np
import pytest
import torch

import shoal
from cluster import Cluster
from shoal.torch import LinkNeighborLoader, NeighborLoader

NODES, DAY = 1201, 10
IDS = np.arange(NODES)
# Days of unequal size, in no order.
TIMES = (400 * np.random.default_rng(0).random(NODES) ** 2).astype(np.int64)


@pytest.fixture(scope="module")
def graph(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cursors"), 1) as cluster:
        edges = {"src": IDS, "dst": (IDS + 1) % NODES, "t": np.zeros(NODES, np.int64)}
        yield shoal.import_graph(cluster.address, None, edges, time="t", partitions=3)


def loader(graph, **more):
    options = {"input_time": TIMES, "time_slice": DAY, "shuffle": True, "batch_size": 50} | more
    return shoal.Loader(graph, [], IDS, **options)


def steps(of):
    return [it.input_id[: len(it.input_id) - it.padding] for it in of]


def assert_is_mixed(by_step, times, cursors):
    """Step by step, each of `cursors` equal parts of the sorted days is taken from its start."""
    days, taken = np.sort(times // DAY), np.zeros(cursors, np.int64)
    lengths = [len(days[it::cursors]) for it in range(cursors)]
    starts = np.cumsum(lengths) - lengths
    for positions in by_step:
        upto = taken.sum() + len(positions)
        reached = np.array([len(range(it, upto, cursors)) for it in range(cursors)])
        runs = [days[a:b] for a, b in zip(starts + taken, starts + reached, strict=True)]
        assert np.sort(times[positions] // DAY).tolist() == np.concatenate(runs).tolist()
        taken = reached
    assert taken.tolist() == lengths


@pytest.mark.parametrize("locality", [False, True, "community"])
@pytest.mark.parametrize(("ranks", "cursors"), [(1, None), (2, 4), (3, 8), (4, 2), (6, 4), (8, 4)])
def test_every_step_has_an_equal_share_of_each_run(graph, ranks, cursors, locality):
    options = {"world_size": ranks, "time_cursors": cursors, "locality": locality, "batch_size": 25}
    loaders, count = [loader(graph, rank=it, **options) for it in range(ranks)], cursors or 4
    passes = [[steps(it) for it in loaders] for _ in range(2)]
    for by_rank in passes:
        by_step = [np.concatenate(it) for it in zip(*by_rank, strict=True)]
        assert sorted(np.concatenate(by_step)) == IDS.tolist()
        if locality != "community":
            assert_is_mixed(by_step, TIMES, count)
        # But for the last seed of a pass, a rank keeps to one run, and its neighbor to the same.
        edges = np.quantile(TIMES // DAY, np.linspace(0, 1, count + 1))
        for rank in range(ranks - ranks % count):
            days, run = TIMES[np.concatenate(by_rank[rank])[:-1]] // DAY, rank // (ranks // count)
            assert edges[run] - 1 <= days[0] <= days[-1] <= edges[run + 1] + 1
            assert (np.diff(days) >= 0).all()
    for first, second in zip(*passes, strict=True):
        assert np.concatenate(first).tolist() != np.concatenate(second).tolist()
        assert sorted(np.concatenate(first)) == sorted(np.concatenate(second))


def test_a_sampler_that_repeats_seeds_takes_cursors_only_if_asked(graph):
    drawn = np.random.default_rng(1).integers(NODES, size=800)
    for cursors in None, 3:
        by_step = steps(loader(graph, shuffle=False, sampler=drawn.tolist(), time_cursors=cursors))
        taken = np.concatenate(by_step)
        assert sorted(taken) == sorted(drawn)
        places = np.split(np.arange(800), len(by_step))
        assert_is_mixed(places, TIMES[taken], cursors or 1)


def test_the_torch_loaders_have_four_by_default(graph):
    options = {"time_slice": DAY, "shuffle": True, "batch_size": 100}
    pairs, times = torch.tensor(np.stack([IDS, IDS[::-1]])), torch.tensor(TIMES + 1)
    nodes = NeighborLoader(graph, [1], IDS, input_time=times, **options)
    links = LinkNeighborLoader(graph, [1], pairs, edge_label_time=times, time_cursors=2, **options)
    for each, cursors in (nodes, 4), (links, 2):
        assert_is_mixed([it.input_id.numpy() for it in each], TIMES + 1, cursors)


def test_a_pass_resumes_on_every_rank_and_other_cursors_are_refused(graph):
    first = loader(graph, world_size=5)
    first.set_epoch(3)
    batches = iter(first)
    next(batches), next(batches)
    state = json.loads(json.dumps(first.state_dict()))
    for rank in range(5):
        whole, resumed = (loader(graph, world_size=5, rank=rank) for _ in range(2))
        whole.set_epoch(3)
        resumed.load_state_dict(state)
        assert [it.tolist() for it in steps(resumed)] == [it.tolist() for it in steps(whole)[2:]]
    with pytest.raises(shoal.InvalidArgument, match=r"other time_cursors \(4, not 2\)"):
        loader(graph, world_size=5, time_cursors=2).load_state_dict(state)
    with pytest.raises(shoal.InvalidArgument, match=r"other time_cursors \(1, not 4\)"):
        loader(graph).load_state_dict(loader(graph, time_cursors=1).state_dict())
    for wrong in (
        {"time_cursors": 0},
        {"time_cursors": 1.5},
        {"time_slice": None, "time_cursors": 4},
    ):
        with pytest.raises(shoal.InvalidArgument, match="time_cursors"):
            loader(graph, **wrong)


@pytest.mark.parametrize("cursors", [None, 1])
def test_a_state_from_before_cursors_goes_on_in_its_order(graph, cursors):
    options = {"world_size": 3, "rank": 2, "batch_size": 40}
    before = loader(graph, time_cursors=1, **options)
    before.set_epoch(1)
    batches = iter(before)
    taken = [next(batches).input_id for _ in range(4)]
    state = before.state_dict()
    del state["time_cursors"]
    with pytest.raises(shoal.InvalidArgument, match="pass time_cursors=1"):
        loader(graph, time_cursors=4, **options).load_state_dict(state)
    # It survives a second restart too.
    for count in 4, 3:
        resumed = loader(graph, time_cursors=cursors, **options)
        resumed.load_state_dict(state)
        resumed.set_epoch(1)
        batches = iter(resumed)
        taken += [next(batches).input_id for _ in range(count)]
        state = resumed.state_dict()
    # The last release gave this order.
    assert hashlib.sha256(np.concatenate(taken).tobytes()).hexdigest()[:16] == "5a1010e8607ad4e0"
