"""Threads, `fork`, other processes, and Ctrl-C."""

import multiprocessing
import signal
import subprocess
import sys
import threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import numpy as np
import pytest

import shoal
from cluster import PATIENCE, run

pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")


def test_threads_share_a_graph_and_each_reads_its_own_writes(graph, reference, new_ids):
    def work(node):
        for value in range(5):
            ack = graph.write(ids=[node], x=np.full((1, 6), value, np.float32))
            rows = graph.features([node])
            assert (rows.epoch >= ack.epoch, rows.x[0, 0]) == (True, value)
            reference.check(graph.sample([value], [4, 4]), [value], [4, 4])

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(work, new_ids(8)))


def test_forks_taken_in_the_middle_of_calls_work(graph, reference, new_ids):
    stop = threading.Event()

    def keep_busy():
        while not stop.is_set():
            reference.check(graph.sample([1], [3]), [1], [3])
            graph.sample(reference.ids, [5])

    def child(node, inherited, batches):
        reference.check(inherited.pop(), [2], [3])
        assert graph.write(ids=[node], x=reference.x[:1]).epoch <= graph.features([node]).epoch
        reference.check(next(batches), [1], [3])
        reference.check(snapshot.sample([4], [3]), [4], [3])

    snapshot = graph.snapshot()
    with ThreadPoolExecutor(3) as pool:
        busy = [pool.submit(keep_busy) for _ in range(3)]
        try:
            for node in new_ids(20):
                batches = iter(shoal.Loader(graph, [3], range(10)))
                next(batches)
                process = multiprocessing.get_context("fork").Process(
                    target=child, args=(node, [graph.sample([2], [3])], batches), daemon=True
                )
                process.start()
                process.join(PATIENCE)
                assert process.exitcode == 0
                reference.check(next(batches), [1], [3])
        finally:
            stop.set()
        for thread in busy:
            thread.result()


def test_a_large_batch_is_each_sides_own_after_a_fork(graph, reference):
    """Large rows arrive in memory that is shared with a server, which `fork` does not copy."""
    ids = np.tile(reference.ids, 100)
    held, fork = [graph.features(ids), graph.features(ids)], multiprocessing.get_context("fork")
    reused = fork.Event()

    def child():
        held[0].x[:] = 0
        assert reused.wait(PATIENCE)
        assert np.array_equal(held[1].x, reference.rows(ids))

    process = fork.Process(target=child, daemon=True)
    process.start()
    held.pop()
    for _ in range(5):
        graph.features(ids[::-1])
    reused.set()
    process.join(PATIENCE)
    assert process.exitcode == 0
    assert np.array_equal(held[0].x, reference.rows(ids))


def test_a_pickled_graph_has_seen_what_the_original_has(graph, reference, new_ids):
    old = graph.snapshot()
    ids = new_ids(1)
    ack = graph.write(ids=ids, x=reference.x[:1])
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        assert pool.submit(graph.features, ids).result().epoch >= ack.epoch
        assert pool.submit(old.features, [0]).result().epoch == old.epoch


BLOCKED = """
import signal, sys, threading, time, shoal
signal.signal(signal.SIGINT, signal.default_int_handler)
graph = shoal.connect(sys.argv[1], timeout=3600)
print("connected", flush=True)
input()
calls = [
    lambda: graph.sample([1], [2]),
    lambda: graph.features([1]),
    lambda: graph.owner([1]),
    lambda: graph.write(src=[1], dst=[2]),
    lambda: graph.snapshot(),
    lambda: next(iter(shoal.Loader(graph, [2], [1]))),
    lambda: shoal.connect(sys.argv[1], timeout=3600),
]
for call in calls:
    try:
        # The timer can print only if the call lets go of the GIL.
        threading.Timer(0.3, print, ["blocked"], {"flush": True}).start()
        call()
    except KeyboardInterrupt:
        pass
print("end", flush=True)
input()
print(graph.features([1]).x.shape)
"""


def test_a_blocked_call_frees_the_gil_and_stops_on_ctrl_c(own_cluster):
    argv = [sys.executable, "-c", BLOCKED, own_cluster.address]
    with subprocess.Popen(argv, stdin=-1, stdout=-1, text=True, bufsize=1) as user:
        try:
            assert user.stdout.readline() == "connected\n"
            own_cluster.signal(signal.SIGSTOP, 0, 1, 2)
            user.stdin.write("\n")
            for _ in range(7):
                assert user.stdout.readline() == "blocked\n"
                user.send_signal(signal.SIGINT)
            assert user.stdout.readline() == "end\n"
            own_cluster.signal(signal.SIGCONT, 0, 1, 2)
            assert user.communicate("\n", PATIENCE)[0] == "(1, 6)\n"
        finally:
            user.kill()


def test_a_program_ends_cleanly_with_work_in_flight(cluster):
    script = """
import sys, threading, shoal
graph = shoal.connect(sys.argv[1], timeout=60)
def sample():
    while True:
        graph.sample(range(100), [5, 5])
threading.Thread(target=sample, daemon=True).start()
batches = iter(shoal.Loader(graph, [5, 5], range(500), prefetch=8))
next(batches)
"""
    run(sys.executable, "-c", script, cluster.address, timeout=PATIENCE)
