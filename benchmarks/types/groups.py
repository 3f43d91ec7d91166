"""What one group of features costs the readers of another: groups.py ADDRESS

All reads go over sockets, with a cache of 2% of the wide group `x`.
"""

import json
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np

import shoal

FANOUTS, BATCH_SIZE = [15, 10, 5], 1024
WRITES_PER_S, ROWS_PER_WRITE = 20, 1000
WARM_UP_BATCHES, MEASURED_BATCHES, TRAINERS = 100, 200, 8

graph = shoal.connect(sys.argv[1], timeout=60, same_host=False, cache_bytes=0)
ids = np.concatenate(list(graph.ids()))


def batch(reader, number, groups):
    seeds = np.random.default_rng(number).choice(ids, BATCH_SIZE, replace=False)
    return reader.sample(seeds, FANOUTS, seed=number, features=groups)


@contextmanager
def meanwhile(step, threads):
    """Calls `step` with 0, 1, 2 and so on, until the block ends. Gives the list of its results."""
    stop, results = threading.Event(), []

    def repeat(number):
        while not stop.is_set():
            results.append(step(number))
            number += threads

    with ThreadPoolExecutor(threads) as pool:
        running = [pool.submit(repeat, first) for first in range(threads)]
        try:
            yield results
        finally:
            stop.set()
    for thread in running:
        thread.result()


def add_groups():
    """Adds groups while trainers read. A batch that fails ends the run."""
    reader, seconds = shoal.connect(sys.argv[1], same_host=False), []
    with meanwhile(lambda number: batch(reader, number, ["x"]).epoch, TRAINERS) as epochs:
        for name, dim in [("counter", 1), ("embedding", 64), ("other", 256)]:
            time.sleep(1)
            began = time.monotonic()
            graph.add_features(name, dim)
            assert not graph.features(ids[::1000], features=[name]).features[name].any()
            seconds.append(round(time.monotonic() - began, 3))
        time.sleep(1)
    return {"label": "add a group and read it", "seconds": seconds, "batches": len(epochs)}


def count_bytes(before):
    """The bytes that one batch takes from the network, without the new groups and with them."""
    graph.write(ids=ids[:10_000], features={"embedding": np.ones((10_000, 64), np.float32)})
    after = {"x": received(["x"]), "x and embedding": received(["x", "embedding"])}
    return {"label": "bytes of a batch", "before": before, **after}


def received(groups):
    """The least of several tries, since a slow reply may be asked for twice."""
    return min(batch(graph, 0, groups).stats["bytes_received"] for _ in range(5))


def cache_hits():
    """A cache's hits in `x`, in batches that take turns with reads of the same nodes' counters."""
    size = len(ids) * graph.dim * 4 // 50
    reader = shoal.connect(sys.argv[1], 60, same_host=False, cache_bytes=size, share_cache=False)

    def read(number):
        wide = batch(reader, number, ["x"])
        reader.features(wide.n_id[:20_000], features=["counter"])
        return wide.stats["rows_from_cache"], len(wide.n_id)

    with ThreadPoolExecutor(TRAINERS) as pool:
        counts = list(pool.map(read, range(WARM_UP_BATCHES + MEASURED_BATCHES)))
    hits, rows = np.sum(counts[WARM_UP_BATCHES:], axis=0)
    return round(hits / rows, 5)


def rewrite_counters():
    """Rewrites the counters of the busiest nodes, whose wide rows are the ones that are cached."""
    seen = batch(graph, 0, []).n_id
    busiest = seen[np.argsort(-graph.degree(seen))[:20_000]]
    quiet, began = cache_hits(), time.monotonic()

    def write(number):
        time.sleep(max(began + number / WRITES_PER_S - time.monotonic(), 0))
        nodes = np.random.default_rng(number).choice(busiest, ROWS_PER_WRITE, replace=False)
        graph.write(ids=nodes, features={"counter": np.full((len(nodes), 1), number, np.float32)})

    with meanwhile(write, threads=8) as writes:
        hits = {"quiet": quiet, "rewritten": cache_hits()}
        rate = round(len(writes) * ROWS_PER_WRITE / (time.monotonic() - began))
    return {"label": "cache hits of x", **hits, "rows_per_s": rate}


if __name__ == "__main__":
    before = received(["x"])
    print(json.dumps(add_groups()))
    print(json.dumps(count_bytes(before)))
    print(json.dumps(rewrite_counters()))
