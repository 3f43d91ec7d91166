"""The speed of feeds does not decide whether an idle node begins again."""

import pytest

from cluster import Cluster, eventually
from feeds import declare, rows, small, writers


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("gaps"), 1) as cluster:
        yield cluster


def with_a_row(cluster, **options):
    """Node 3 has the row 7 from the time 0, and the window is 100."""
    graph = small(cluster, window=100, drop_idle=True, max_jump=1000, **options)
    graph.write(ids=[3], x=[[7.0]], row_time=0)
    return graph, *declare(graph)


def pay(feed, time, node=1, **more):
    feed(src=[node], dst=[2], time=time, create_missing=True, **more)


@pytest.mark.parametrize("row_step", [1, 50])
@pytest.mark.parametrize("row", [0.0, 9.0])
@pytest.mark.parametrize("is_ahead", [False, True])
def test_a_node_begins_again_after_a_gap(cluster, is_ahead, row, row_step):
    graph, fast, slow = with_a_row(cluster, row_step=row_step)
    pay(fast, 120)
    pay(slow, 80 if is_ahead else 110)
    pay(fast, 130, 3, **({"ids": [3], "x": [[row]]} if row else {}))
    pay(fast, 135, 3, ids=[3], x=[[5.0]])
    before, times = graph.snapshot(), [110, 130, 140, 150, None]
    then = rows(before, 3, times)
    for clock in 110, 132, 160:
        pay(slow, clock)
        assert rows(graph, 3, times) == [None, row, 5 if row_step == 1 else row, 5, 5]
        assert graph.created([3]).tolist() == [130]
        assert rows(before, 3, times) == then


@pytest.mark.parametrize(("time", "found"), [(90, [7, 7, 7]), (115, [None, 0, 0])])
def test_a_slower_feed_fills_or_shortens_a_gap(cluster, time, found):
    graph, fast, slow = with_a_row(cluster, row_step=50)
    pay(fast, 120)
    pay(fast, 130, 3, ids=[3], x=[[9.0]])
    pay(slow, time - 5)
    pay(slow, time, 3)
    pay(slow, 160)
    assert rows(graph, 3, [110, 115, 130, 150]) == [*found, 9]


def test_no_cache_keeps_the_row_of_an_earlier_life(cluster):
    graph, fast, slow = with_a_row(cluster, name="cached", row_step=1000)
    graph.add_features("score", dim=64)
    graph.write(ids=[3], features={"score": [[7.0] * 64]}, row_time=0)
    cached = cluster.connect(graph="cached", same_host=False, share_cache=False)

    def scores(time):
        epoch = graph.snapshot().epoch
        eventually(lambda: cached.sample([1], [1]).epoch >= epoch)
        past = [3] * 50, {"input_time": time, "time_window": 1}
        reads = [past, ([3], {})] * 20
        batches = [cached.sample(it, [0], features=["score"], **when) for it, when in reads]
        return {it.features["score"][0, 0] for it in batches}

    pay(fast, 120)
    pay(fast, 130, 3)
    pay(fast, 160)
    pay(slow, 80)
    assert scores(70) == {7}
    pay(slow, 160)
    assert scores(140) == {0}


def test_gaps_outlast_a_restart(tmp_path):
    with Cluster(tmp_path, 1) as cluster:
        graph, fast, _ = with_a_row(cluster, name="kept", row_step=50)
        pay(fast, 120)
        pay(fast, 130, 3, ids=[3], x=[[9.0]])
        for clock, found in (80, [7, 7]), (110, [None, 9]), (160, [None, 9]):
            pay(writers(graph)[1], clock)
            cluster.kill(0)
            cluster.restart_the_dead()
            graph = cluster.connect(graph="kept")
            graph.bookmark("slow")
            assert rows(graph, 3, [110, 130]) == found
