"""No time changes silently: late writes are counted and warned of, and so are early rows."""

import warnings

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
    with pytest.warns(shoal.LateWarning, match="got the clock's time"):
        ack = graph.write(src=[1, 1], dst=[2, 2], time=[clock - delay, clock])
    assert ack.late == 1


@pytest.mark.parametrize(("edge", "ahead"), [(NOON, 7 * DAY), (100, 7)], ids=["timestamps", "days"])
def test_an_import_warns_if_its_rows_take_the_clock_far_past_its_edges(load, edge, ahead):
    with pytest.warns(UserWarning, match="after the last edge"):
        load(edge - ahead, edge, edge + ahead)


def test_an_import_does_not_warn_of_rows_just_after_its_edges(load):
    load(NOON - DAY, NOON, NOON + 60 * SECOND)


@pytest.mark.parametrize(("window", "limit"), [("6h", 3 * HOUR), ("30d", 7 * DAY), (None, 7 * DAY)])
def test_by_default_one_write_cannot_jump_more_than_half_the_window(load, window, limit):
    graph = load(NOON - HOUR, NOON, NOON, window=window)
    with pytest.raises(shoal.InvalidArgument, match="max-jump"):
        graph.write(src=[1], dst=[2], time=NOON + limit + SECOND)
    graph.write(src=[1], dst=[2], time=NOON + limit)
