"""docs/faults.md: a call that fails does so within its deadline, and the checkers allow half a second of grace.

A batch as of a time with 16,384 seeds is read with many timeouts. What counts is the processor time that the calling thread uses after its deadline,
so a busy machine cannot cause the verdict.
"""
import threading, time
from _common import *
import numpy as np, shoal

c, rng, NODES, EDGES = Cluster(7460, 3), np.random.default_rng(0), 200_000, 2_000_000
nodes = {"id": np.arange(NODES), "x": np.zeros((NODES, 1), "f4"), "t": np.zeros(NODES, int)}
shoal.import_graph(c.address, nodes, {"src": rng.integers(NODES, size=EDGES), "dst": rng.integers(NODES, size=EDGES), "t": rng.integers(1000, size=EDGES)}, time="t")
graph, seeds, clock = shoal.connect(c.address, same_host=False), rng.choice(NODES, 16384, replace=False), time.pthread_getcpuclockid(threading.get_ident())
def read(timeout):
    """(seconds in all, seconds of processor time after the deadline, whether it failed)"""
    used, began, failed = [], time.monotonic(), False
    timer = threading.Timer(timeout, lambda: used.append(time.clock_gettime(clock))); timer.start()
    try: graph.sample(seeds, [15, 10, 5], 1, input_time=np.full(len(seeds), 990), timeout=timeout)
    except shoal.Unavailable: failed = True
    timer.cancel()
    return round(time.monotonic() - began, 2), round(time.clock_gettime(clock) - used[0], 2) if used else 0, failed
whole, tries, end = read(120)[0], [], time.monotonic() + 60
for share in .7, .5, .8, .6, .4, .9, .3, .75, .65, .55, .45, .35:
    tries.append((round(whole * share, 2), *read(whole * share)))
    if tries[-1][2] > 0.5 or time.monotonic() > end: break
timeout, took, after, failed = max(tries, key=lambda it: it[2])
verdict(after > 0.5, f"with a timeout of {timeout} s the call {'failed' if failed else 'returned'} after {took} s, and computed for {after} s after its deadline. All tries: {tries}")
