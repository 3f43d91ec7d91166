"""docs/memory.md: if memory is full, a write raises `Unavailable` "after about two seconds, whatever their timeout".
Four writers send writes of 400,000 new nodes to five servers of 500 MiB, until those are full. Only the writes that begin after the first refusal are timed."""
import time
from concurrent.futures import ThreadPoolExecutor
from _common import *
import numpy as np, shoal

c = Cluster(7510, 5, pre=lambda i: ["prlimit", f"--rss={500 << 20}"]); c.generate(1000, 1000, 8)
x, end, refused = np.zeros((400_000, 8), "f4"), time.monotonic() + 120, []
def refusals(writer):
    graph, took, first = shoal.connect(c.address, timeout=30), [], (writer + 1) << 32
    while len(took) < 3 and time.monotonic() < end:
        began, first, was_full = time.monotonic(), first + len(x), bool(refused)
        try: graph.write(ids=first + np.arange(len(x)), x=x)
        except shoal.Unavailable as error:
            if "nearly full" in str(error): refused.append(writer); took += [round(time.monotonic() - began, 1)] * was_full
        except shoal.Error: pass
    return took
took = sum(ThreadPoolExecutor(4).map(refusals, range(4)), [])
assert took, "no write was refused for lack of memory"
verdict(max(took) > 3, f"the refusals for lack of memory took these seconds: {took}")
