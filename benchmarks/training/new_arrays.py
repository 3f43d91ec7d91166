"""How many of a loader's batches arrive in newly mapped memory: new_arrays.py ADDRESS

Each depth makes three passes of 100 batches. This is a count and not a timing. A mapping is told
from an earlier one by a mark that is left in its last bytes, which a batch seldom reaches.
"""

import ctypes
import sys

import numpy as np

import shoal
from shoal._bench import buffer

MARK = 0x5EA15EA15EA15EA1


def is_new(array):
    region = buffer(array).region()
    last = ctypes.c_uint64.from_address(region.address + region.size - 8)
    was, last.value = last.value, MARK
    return was != MARK


for prefetch in (2, 8, 16, 32):
    graph = shoal.connect(sys.argv[1], timeout=60)
    ids = np.concatenate(list(graph.ids()))[: 100 * 1024]
    loader = shoal.Loader(graph, [15, 10, 5], ids, batch_size=1024, shuffle=True, prefetch=prefetch)
    counts = [sum(is_new(batch.x) for batch in loader) for _ in range(3)]
    print(f"prefetch {prefetch}: new feature matrices in each pass {counts}", flush=True)
