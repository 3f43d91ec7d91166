"""Changes that would lose edges by a slip are refused, and a call works within a signal handler."""

import signal

import numpy as np
import pytest

import shoal
import typed_graph
from typed_graph import KNOWS, PAYS


def test_a_relation_and_its_reverse_cannot_be_given_different_windows(servers):
    graph = typed_graph.load(servers(1).up().address, window={PAYS: 400})
    with pytest.raises(shoal.InvalidArgument, match="the relation that it reverses"):
        graph.set_window({typed_graph.PAID: 400, PAYS: 1000})
    graph.set_window({typed_graph.PAID: 1000, PAYS: 1000})
    assert graph.window[PAYS] == 1000


def test_a_move_of_the_clock_that_empties_one_relation_needs_force(servers):
    cluster = servers(1).up()
    edges = dict.fromkeys([PAYS, KNOWS], {"src": [1], "dst": [2], "ts": [1000]})  # noqa: RUF024
    shoal.import_graph(cluster.address, {}, edges, time="ts", window={PAYS: 400})
    assert "add --force" in cluster.command("clock", "--move-to", 1_000_000).stderr
    cluster.must("clock", "--move-to", 1100)
    assert cluster.connect().num_edges == 2


def test_a_signal_handler_can_write_while_a_write_is_waiting(servers):
    cluster, acks = servers(1).up().load(), []
    graph = cluster.connect()

    def write(value):
        acks.append(graph.write(ids=[value], x=np.full((1, 4), value, np.float32)))

    def handle(*_):
        cluster.resume(0)
        write(2)

    write(0)
    cluster.pause(0)
    before = signal.signal(signal.SIGALRM, handle)
    timer = signal.setitimer(signal.ITIMER_REAL, 0.5)
    try:
        write(1)
    finally:
        signal.signal(signal.SIGALRM, before)
        signal.setitimer(signal.ITIMER_REAL, *timer)
    assert graph.features([1, 2]).x[:, 0].tolist() == [1, 2]
