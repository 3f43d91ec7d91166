"""What a cache on a device saves the host: python device_cache_host.py ADDRS

It needs no GPU. PyTorch's `meta` device copies nothing, so what is left is the client's work. Each
line of JSON is one way of reading, with a cache of some share of all rows.
"""

import itertools
import json
import sys
import time

import numpy as np

import shoal
from shoal.torch import NeighborLoader

WARM_UP, BATCHES = 80, 60

for same_host, percent in itertools.product((True, False), (None, 2, 20, 110)):
    graph = shoal.connect(sys.argv[1], same_host=same_host, cache_bytes=0, timeout=60)
    ids = np.concatenate(list(graph.ids()))
    size = percent and graph.features(ids[:1]).x.nbytes * len(ids) * percent // 100
    options = {"batch_size": 1024, "shuffle": True, "device": "meta", "device_cache_bytes": size}
    batches = iter(NeighborLoader(graph, [15, 10, 5], ids, prefetch=6, **options))
    next(itertools.islice(batches, WARM_UP, None))
    began, own = time.process_time(), time.thread_time()
    shares = [
        it.stats["rows_from_cache"] / it.num_nodes for it in itertools.islice(batches, BATCHES)
    ]
    line = {"same_host": same_host, "percent": percent, "hits": round(np.mean(shares), 2)}
    line["client_cpu_ms"] = round((time.process_time() - began) / BATCHES * 1e3, 1)
    line["trainer_thread_ms"] = round((time.thread_time() - own) / BATCHES * 1e3, 1)
    print(json.dumps(line), flush=True)
