"""A call ends by its deadline, however many requests it makes."""

import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import shoal
from cluster import PATIENCE, run
from shoal._names import Names

TIMEOUT = 4


@pytest.mark.parametrize(
    "call",
    [
        lambda graph: graph.sample(["a"], [1], timeout=TIMEOUT),
        lambda graph: graph.features(["a"], timeout=TIMEOUT),
        lambda graph: graph.degree(["a"], timeout=TIMEOUT),
    ],
    ids=["sample", "features", "degree"],
)
def test_looking_up_string_ids_counts_against_the_deadline(servers, monkeypatch, call):
    cluster = servers(1).up()
    graph = shoal.import_graph(cluster.address, None, {"src": ["a"], "dst": ["b"]})
    look_up = Names.ids

    def slowly_and_then_pause(*arguments, **options):
        monkeypatch.undo()
        ids = look_up(*arguments, **options)
        time.sleep(TIMEOUT - 0.5)
        cluster.pause(0)
        return ids

    monkeypatch.setattr(Names, "ids", slowly_and_then_pause)
    began = time.monotonic()
    with pytest.raises((shoal.Unavailable, shoal.WriteInDoubt)):
        call(graph)
    # A deadline for each request would make it 7.5 seconds.
    assert time.monotonic() - began < 1.5 * TIMEOUT


@pytest.mark.parametrize("key", [None, "once"])
def test_a_write_and_the_look_ups_of_its_strings_share_one_deadline(servers, key):
    """With a key, a slow look-up is followed by a call for the key, and by another look-up."""
    cluster = servers(1).up()
    graph = shoal.import_graph(cluster.address, None, {"src": ["a"], "dst": ["b"]})
    graph.write(src=["b"], dst=["c"], create_missing=True)
    cluster.pause(0)
    began = time.monotonic()
    with pytest.raises((shoal.Unavailable, shoal.WriteInDoubt)):
        graph.write(src=["a"], dst=["d"], create_missing=True, key=key, timeout=TIMEOUT)
    # A deadline for each request would make it 9 seconds.
    assert time.monotonic() - began < 1.5 * TIMEOUT


def test_preparing_shared_memory_does_not_outlast_the_deadline(servers):
    graph = servers(1).up().load(2000, 5000, 2048).connect(cache_bytes=0)
    graph.features([1])

    def shared_bytes():
        files = [it for it in Path("/proc/self/fd").iterdir() if "shoal-batch" in str(it.resolve())]
        return {it.stat().st_ino: it.stat().st_blocks * 512 for it in files}

    # Committing memory takes most of a second for these 4 GB. Its amount is a steadier measure.
    before = shared_bytes()
    with pytest.raises(shoal.Unavailable):
        graph.features(np.arange(500_000) % 2000, timeout=0.2)
    assert sum(size for file, size in shared_bytes().items() if file not in before) < 3e9


def computed_after_deadlines(read):
    """The most processor time that `read(timeout)` uses after any of several timeouts."""
    # A busy machine cannot stretch the time for which this thread computes.
    clock = time.pthread_getcpuclockid(threading.get_ident())

    def computed_after(timeout):
        marks = []
        timer = threading.Timer(timeout, lambda: marks.append(time.clock_gettime(clock)))
        timer.start()
        with suppress(shoal.Unavailable):
            read(timeout)
        timer.cancel()
        timer.join()
        return time.clock_gettime(clock) - marks[0] if marks else 0

    began = time.monotonic()
    computed_after(PATIENCE)
    whole = time.monotonic() - began
    return max(computed_after(whole * share / 8) for share in range(2, 8))


def test_putting_a_large_batch_together_does_not_outlast_the_deadline(servers):
    cluster, random, nodes = servers(1).up(), np.random.default_rng(0), 200_000
    src, dst, times = random.integers([[nodes], [nodes], [1000]], size=(3, 2_000_000))
    shoal.import_graph(
        cluster.address,
        {"id": np.arange(nodes), "x": np.zeros((nodes, 16), "f4"), "t": np.zeros(nodes, int)},
        {"src": src, "dst": dst, "t": times},
        time="t",
    )
    graph, seeds = cluster.connect(same_host=False), np.arange(16_384)
    times = np.full(len(seeds), 990)

    def read(timeout):
        graph.sample(seeds, [15, 10, 5], 1, input_time=times, timeout=timeout)

    assert computed_after_deadlines(read) < 0.4


def test_putting_one_large_subgraph_together_does_not_outlast_the_deadline(servers):
    cluster, random, edges = servers(1).up(), np.random.default_rng(0), 4_300_000
    src, zeros = random.integers(100_000, size=edges), np.zeros(edges, int)
    hub = {"src": src, "dst": zeros, "t": zeros}
    graph = shoal.import_graph(cluster.address, edges=hub, time="t", directed=True)

    def read(timeout):
        graph.sample([0], [-1], 1, input_time=[0], timeout=timeout)

    assert computed_after_deadlines(read) < 0.4


FORKS = """
import os, signal, sys, threading, time
import numpy as np
import shoal

def trainer(call, same_host):
    graph, children = shoal.connect(sys.argv[1], timeout=20, same_host=same_host), []

    def attempt():
        try:
            call(graph)
        except shoal.UnknownNode:
            pass

    threading.Thread(target=attempt).start()
    for _ in range(6):
        children.append(os.fork())
        if children[-1] == 0:
            signal.alarm(30)
            attempt()
            os._exit(0)
        time.sleep(0)
    os._exit(any(os.waitpid(child, 0)[1] for child in children))

for call, same_host in 40 * [
    (lambda graph: graph.features(np.arange(1000)), True),
    (lambda graph: graph.sample([1], [1]), False),
    (lambda graph: graph.features([5000]), False),
    (lambda graph: graph.write(src=[1], dst=[2]), False),
]:
    if os.fork() == 0:
        trainer(call, same_host)
    assert os.wait()[1] == 0, "a child's call did not end"
"""


def test_a_child_that_is_forked_during_a_first_call_can_make_calls(servers):
    run(sys.executable, "-c", FORKS, servers(1).up().load(1000, 5000, 128).address)


IMPORTS = """
import sys
import shoal

before = set(sys.modules)
graph = shoal.connect(sys.argv[1])
graph.write(src=["a"], dst=["c"], time=[6], create_missing=True)
graph.snapshot().sample(["a"], [1], input_time=6)
graph.names(graph.ids_of(["a"]))
list(shoal.Loader(graph, [1], shuffle=True))
assert not set(sys.modules) - before, set(sys.modules) - before
"""


def test_no_call_imports_a_module_whose_lock_a_forked_child_would_wait_for(servers):
    address = servers(1).up().address
    nodes, edges = {"id": ["a", "b"], "t": [0, 0], "x": [1.0, 2.0]}, {"src": ["a"], "dst": ["b"]}
    shoal.import_graph(address, nodes, edges | {"t": [5]}, time="t")
    run(sys.executable, "-c", IMPORTS, address)
