"""Prints one Python trainer's CPU time for a batch over sockets, beside one copy of its matrix.

Usage: trainer.py ADDRESS. The loader has its default settings.
"""

import itertools
import sys
import time

import numpy as np

import shoal

WARM_UP, BATCHES, COPIES = 30, 100, 10

graph = shoal.connect(sys.argv[1], same_host=False)
ids = np.concatenate(list(graph.snapshot().ids()))
batches = iter(shoal.Loader(graph, [15, 10, 5], ids, batch_size=1024, shuffle=True))
for batch in itertools.islice(batches, WARM_UP):
    x = batch.x
began = time.process_time()
megabytes = np.mean([batch.x.nbytes for batch in itertools.islice(batches, BATCHES)]) / 1e6
batch_ms = (time.process_time() - began) / BATCHES * 1e3

time.sleep(1)  # The loader's last batches would share the memory's bandwidth with the copies.
copy = x.copy()
began = time.thread_time()
for _ in range(COPIES):
    np.copyto(copy, x)
copy_ms = (time.thread_time() - began) / COPIES * 1e3 * megabytes / (x.nbytes / 1e6)
print(f"{megabytes:.0f} MB: {batch_ms:.1f} ms of CPU, and {copy_ms:.1f} ms for a copy")
