"""Late writes keep their times and are counted, and a wrong time is refused."""

import warnings
from typing import Any

import numpy as np
import pytest

import shoal
from cluster import Cluster

NOON = np.datetime64("2025-03-10T12:00", "ms")
SECOND, HOUR, DAY = (np.timedelta64(1, unit) for unit in "shD")
X = np.zeros((2, 1), np.float32)


@pytest.fixture(scope="module")
def address(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("lateness"), 1) as cluster:
        yield cluster.address


@pytest.fixture
def load(address, request):
    """Imports two nodes with one edge, and a second row for one of them."""

    def load(first_row, edge, last_row, **options):
        nodes = {"id": [1, 2, 1], "t": np.array([first_row, first_row, last_row]), "x": [0, 0, 1]}
        edges = {"src": [1], "dst": [2], "t": np.array([edge])}
        name = f"graph-{abs(hash(request.node.name))}"
        return shoal.import_graph(address, nodes, edges, time="t", name=name, **options)

    with warnings.catch_warnings():
        warnings.simplefilter("error", UserWarning)
        yield load


def test_an_ack_counts_what_was_late_even_when_its_key_is_sent_again(load):
    graph = load(NOON - DAY, NOON, NOON)
    edges = {"src": [1, 1, 1], "dst": [2, 2, 2], "time": [NOON - SECOND, NOON, NOON + SECOND]}
    write = edges | {"ids": [1, 2], "x": X, "row_time": [NOON - SECOND, NOON + SECOND]}
    ack = graph.write(**write, key="once")
    assert ack.late == 2
    assert graph.write(src=[1], dst=[2], time=NOON + HOUR).late == 0
    assert graph.write(**write, key="once") == ack
    # Rows that were given no time have none to change.
    assert graph.write(ids=[1, 2], x=X).late == 0


@pytest.mark.parametrize(
    ("clock", "jitter", "delay"),
    [(NOON, 30 * SECOND, HOUR), (1_741_608_000, 30, 3600), (100, 1, 7)],
    ids=["timestamps", "unix-seconds", "days"],
)
def test_a_write_warns_if_it_is_later_than_jitter(load, clock, jitter, delay):
    graph = load(clock - 2 * delay, clock, clock)
    assert graph.write(src=[1], dst=[2], time=clock - jitter).late == 1
    with pytest.warns(shoal.LateWarning, match="before the graph's clock"):
        ack = graph.write(src=[1, 1], dst=[2, 2], time=[clock - delay, clock])
    assert ack.late == 1


@pytest.mark.parametrize(("edge", "ahead"), [(NOON, 7 * DAY), (100, 7)], ids=["timestamps", "days"])
def test_imported_rows_do_not_move_the_clock(load: Any, edge: Any, ahead: Any) -> None:
    graph, soon = load(edge - ahead, edge, edge + ahead), edge + ahead // 7
    assert graph.write(src=[1], dst=[2], time=soon).late == 0
    assert len(graph.sample([1], [-1], input_time=soon).time) == 2
    with pytest.warns(shoal.LateWarning, match="superseded"):
        assert graph.write(src=[1], dst=[2], time=soon, ids=[1, 2], x=X + 5).superseded == 1
    assert graph.features([1, 1], input_time=[soon, edge + ahead]).x.tolist() == [[0], [1]]
    assert graph.write(ids=[1, 2], x=X + 5).superseded == 0
    assert graph.features([1, 1], input_time=[soon, edge + ahead]).x.tolist() == [[0], [5]]


def test_a_row_never_replaces_one_that_was_given_a_later_time(load: Any) -> None:
    graph = load(0, 100, 50)
    warnings.simplefilter("ignore", shoal.LateWarning)
    graph.write(src=[3], dst=[1], time=100, create_missing=True)
    # All of these are before the clock, and so become known at the same time.
    rows = [(1, 49, 1), (1, 70, 0), (1, 60, 1), (1, 70, 0), (1, None, 0), (1, 69, 1), (3, 5, 0)]
    for number, (node, time, superseded) in enumerate(rows, 10):
        write = {"ids": [node], "x": [[float(number)]], "row_time": time, "key": str(number)}
        before, ack = graph.features([node]).x.item(), graph.write(**write)
        assert (ack.superseded, graph.write(**write)) == (superseded, ack)
        assert graph.features([node]).x.item() == (before if superseded else number)


@pytest.mark.parametrize("unit", ["ms", "ns"])
def test_a_timestamp_from_the_future_is_refused(load: Any, unit: str) -> None:
    now = np.datetime64("now", unit)
    for edge, row in (now + HOUR, now), (now, now + HOUR):
        with pytest.raises(shoal.InvalidArgument, match=r"row \d.*max_future"):
            load(now - DAY, edge, row)
    graph = load(now - DAY, now, now)
    edges = {"src": [1, 1], "dst": [2, 2], "time": [now, now + HOUR]}
    for write in edges, {"ids": [1, 2], "x": X, "row_time": now + HOUR}:
        with pytest.raises(shoal.InvalidArgument, match="max-future"):
            graph.write(**write)
    assert graph.write(src=[1], dst=[2], time=now + 200 * SECOND).clock == now.astype(int)


def test_max_future_allows_more(load: Any) -> None:
    now = np.datetime64("now", "ms")
    graph = load(now, now + HOUR, now + HOUR, max_future="3h")
    assert graph.write(src=[1], dst=[2], time=now + 2 * HOUR).late == 0


@pytest.mark.parametrize(
    ("first", "window", "limit"), [(0, 60, 30), (0, None, 5000), (4990, None, 1000)]
)
def test_plain_integers_have_a_limit_on_jumps(
    load: Any, first: int, window: int, limit: int
) -> None:
    graph = load(first, 5000, 5000, window=window)
    with pytest.raises(shoal.InvalidArgument, match="max-jump"):
        graph.write(src=[1], dst=[2], time=5001 + limit)
    graph.write(src=[1], dst=[2], time=5000 + limit)


def test_a_number_in_another_unit_is_no_time_on_a_graph_with_timestamps(load: Any) -> None:
    graph, noon = load(NOON - 5000 * DAY, NOON, NOON), int(NOON.astype(int))
    for good in noon, noon - 4900 * 86_400_000, NOON + 9000 * DAY:
        assert len(graph.features([1], input_time=good).x) == 1
    wrong = [{"input_time": it} for it in (noon // 1000, noon * 1000)]
    for options in *wrong, {"input_time": NOON, "time_window": 30 * 86_400}:
        with pytest.raises(shoal.InvalidArgument, match=list(options)[-1]):
            graph.sample([1], [1], **options)
        with pytest.raises(shoal.InvalidArgument, match=list(options)[-1]):
            shoal.Loader(graph, [1], [1], **options)
    with pytest.raises(shoal.InvalidArgument, match="finer"):
        graph.write(src=[1], dst=[2], time=NOON + np.timedelta64(1, "us"))


@pytest.mark.parametrize(("window", "limit"), [("6h", 3 * HOUR), ("30d", 7 * DAY), (None, 7 * DAY)])
def test_by_default_one_write_cannot_jump_more_than_half_the_window(load, window, limit):
    graph = load(NOON - HOUR, NOON, NOON, window=window)
    with pytest.raises(shoal.InvalidArgument, match="max-jump"):
        graph.write(src=[1], dst=[2], time=NOON + limit + SECOND)
    graph.write(src=[1], dst=[2], time=NOON + limit)
