"""docs/memory.md: if two replicas lack memory, a write raises `Unavailable` "after about two seconds, whatever their timeout".
Four writers send writes of 55 MB to five servers of 600 MiB, until those are full."""
import time
from concurrent.futures import ThreadPoolExecutor
from _common import *
import numpy as np, shoal

c = Cluster(7510, 5, pre=lambda i: ["prlimit", f"--rss={600 << 20}"]); c.generate(1000, 1000, 128)
ends, x, end = np.arange(1_500_000) % 1000, np.zeros((60_000, 128), "f4"), time.monotonic() + 60
def refusals(writer):
    graph, took, first = shoal.connect(c.address, timeout=30), [], (writer + 1) << 32
    while len(took) < 3 and time.monotonic() < end:
        began, first = time.monotonic(), first + len(x)
        try: graph.write(src=ends, dst=ends, ids=first + np.arange(len(x)), x=x)
        except shoal.Unavailable as error: took += [round(time.monotonic() - began, 1)] * ("nearly full" in str(error))
        except shoal.Error: pass
    return took
took = sum(ThreadPoolExecutor(4).map(refusals, range(4)), [])
assert took, "no write was refused for lack of memory"
verdict(max(took) > 3, f"the refusals for lack of memory took these seconds: {took}")
