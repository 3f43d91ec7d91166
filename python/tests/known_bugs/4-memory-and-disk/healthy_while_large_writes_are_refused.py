"""docs/monitoring.md: `available` says "whether all reads and writes work". docs/memory.md says that the status and `shoal_memory_full` tell when writes are
refused for lack of memory. So a write that is refused as `Unavailable`, "the memory is nearly full", again and again in an idle cluster, should show in the status.

Three servers of 250 MiB take the same write of 4 MB, with new keys, until it has been refused for 10 s on end. A feed that repeats it is then stuck, and nothing alerts anyone.
"""
import time
from _common import *
from _known import *
import numpy as np, shoal

c = Cluster(7470, 3, "--retention", "2s", pre=lambda i: ["prlimit", f"--rss={250 << 20}"]); c.generate(100_000, 1000, 2)
graph, (src, dst) = shoal.connect(c.address, timeout=20), np.random.default_rng(0).integers(100_000, size=(2, 250_000))
written, refusals, end = 0, [], time.monotonic() + 90
while time.monotonic() < end and not (refusals and refusals[-1][0] - refusals[0][0] > 10):
    try: graph.write(src=src, dst=dst, key=str(written)); written += 1; refusals = []
    except shoal.Unavailable as error:
        if "nearly full" in str(error): refusals.append((time.monotonic(), str(error), status(c)))
    except shoal.WriteInDoubt: pass
assert refusals and refusals[-1][0] - refusals[0][0] > 10, "the memory never filled"
silent = [s for _, _, s in refusals if s["healthy"]]
verdict(bool(silent), f"after {written} writes, {len(refusals)} in a row were refused ({refusals[-1][1]}). The status was healthy after {len(silent)} of them")
