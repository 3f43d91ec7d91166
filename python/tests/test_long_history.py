"""A long history: sealed rows on a real cluster, `time_slice`, and the count of reads of disks."""

from pathlib import Path

import numpy as np
import pytest

import shoal
from cluster import Cluster, eventually

NODES, DIM, DAYS, DAY = 600, 1024, 6, 10
IDS = np.arange(NODES)


def rows(ids, day):
    """The rows that nodes have on a day. Each gets a new one on every second day."""
    since = np.maximum(day - (day + ids) % 2, 0)
    return np.repeat((ids * 100 + since)[:, None], DIM, axis=1).astype(np.float32)


def load(cluster, **options):
    days = [(IDS[(IDS + day) % 2 == 0] if day else IDS, day) for day in range(DAYS)]
    nodes = {
        "id": np.concatenate([ids for ids, _ in days]),
        "t": np.concatenate([np.full(len(ids), day * DAY) for ids, day in days]),
        "x": np.concatenate([rows(ids, day) for ids, day in days]),
    }
    edges = {"src": IDS, "dst": (IDS + 1) % NODES, "t": IDS % (DAYS * DAY)}
    return shoal.import_graph(cluster.address, nodes, edges, time="t", row_step=DAY, **options)


def sealed(cluster, server):
    folder = Path(cluster.servers[server]["data"])
    return sorted(it.name for it in folder.glob("graphs/*/replicas/*/[0-9]*/sealed.*"))


def test_steps_are_sealed_alike_on_all_replicas_and_leave_with_the_window(start_cluster):
    cluster = start_cluster(3)
    graph = load(cluster, partitions=1, window=4 * DAY)
    imported = sealed(cluster, 0)
    assert len(imported) == DAYS - 1
    for day in range(DAYS, DAYS + 3):
        ids = IDS[(IDS + day) % 2 == 0]
        graph.write(ids=ids, x=rows(ids, day), row_time=day * DAY)
        graph.write(src=[0], dst=[1], time=day * DAY + 1)

    def has_sealed_new_steps():
        names = [sealed(cluster, server) for server in range(3)]
        return names[0] == names[1] == names[2] and len(set(names[0]) - set(imported)) == 3

    eventually(has_sealed_new_steps)
    for day in range(DAYS - 1, DAYS + 3):
        assert (graph.features(IDS, input_time=day * DAY + 5).x == rows(IDS, day)).all()


@pytest.fixture(scope="module")
def graph(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("history"), 1) as cluster:
        yield load(cluster, partitions=3)


@pytest.mark.parametrize("locality", [False, True, "community"])
def test_ranks_take_each_slice_together_and_each_seed_once(graph, locality):
    times = np.random.default_rng(0).integers(DAYS * DAY, size=NODES - 1)
    options = {"input_time": times, "time_slice": DAY, "shuffle": True, "batch_size": 16}
    options |= {"locality": locality, "world_size": 3, "time_cursors": 1}
    loaders = [shoal.Loader(graph, [2], IDS[1:], rank=rank, **options) for rank in range(3)]
    orders = []
    for _ in range(2):
        taken = []
        for loader in loaders:
            batches = list(loader)
            for batch in batches:
                days = batch.seed_time[batch.batch] // DAY
                assert (batch.x == rows(batch.n_id, days)).all()
                assert batch.stats["disk_reads"] >= 0
            own = np.concatenate([batch.input_id for batch in batches])
            taken.append(own[: len(own) - batches[-1].padding])
        assert sorted(np.concatenate(taken)) == list(range(NODES - 1))
        assert all((np.diff(times[own] // DAY) >= 0).all() for own in taken)
        counts = np.array([np.bincount(times[own] // DAY) for own in taken])
        assert np.ptp(counts, axis=0).max() <= 1
        orders.append(taken[0].tolist())
    assert orders[0] != orders[1]
    assert sorted(orders[0]) == sorted(orders[1])


def test_a_sliced_pass_resumes_and_other_slices_are_refused(graph):
    def loader(**more):
        options = {"input_time": IDS[::-1] // 10, "shuffle": True, "batch_size": 100} | more
        return shoal.Loader(graph, [], IDS, features=False, **options)

    first = loader(time_slice=DAY, time_cursors=1)
    batches = iter(first)
    assert set(next(batches).input_id) == set(IDS[-100:])
    state, resumed = first.state_dict(), loader(time_slice=DAY, time_cursors=1)
    resumed.load_state_dict(state)
    assert [it.input_id.tolist() for it in resumed] == [it.input_id.tolist() for it in batches]
    for other in loader(time_slice=2 * DAY), loader():
        with pytest.raises(shoal.InvalidArgument, match="other time_slice"):
            other.load_state_dict(state)
    for wrong in {"time_slice": 0}, {"time_slice": "1d"}, {"time_slice": 1, "input_time": None}:
        with pytest.raises(shoal.InvalidArgument, match="time_slice"):
            loader(**wrong)
