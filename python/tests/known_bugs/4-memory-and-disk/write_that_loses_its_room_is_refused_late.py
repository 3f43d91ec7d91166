"""docs/memory.md: if memory is full, a write raises `Unavailable` "after about two seconds, whatever their timeout".
Two writes of new nodes each fit, but not both. The second waits behind the first, whose sync takes eight seconds.
Cause: it is not known whether the second fits until the first has committed (crates/server/src/gateway/turn.rs).
`control` lets the first commit beforehand. Right: it is refused within three seconds."""
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from _common import *
from _storage import *
import numpy as np, shoal
rules, pre = io_errors(); c = Cluster(7400, 1, pre=lambda i: [*pre(i), "prlimit", f"--rss={500 << 20}"]); c.generate(2_500_000, 1000, 8, "--partitions", 1, "--partitioner", "hash")
graph, other, x = shoal.connect(c.address, timeout=120), shoal.connect(c.address, timeout=120), np.zeros((380_000, 8), "f4")
with ThreadPoolExecutor(1) as pool:
    Path(rules, "sync").write_text("slow:8000 */parts/*")
    ahead = pool.submit(other.write, ids=(2 << 32) + np.arange(len(x)), x=x)
    assert until(Path(rules, "failed").exists, 120), ahead.exception()
    if "control" in sys.argv: ahead.result(); other.features([0]); time.sleep(15)
    began = time.monotonic(); error = error_of(lambda: graph.write(ids=(1 << 32) + np.arange(len(x)), x=x)); took = time.monotonic() - began
assert error and "nearly full" in error, error
verdict(took > 3, f"the refusal took {took:.1f} s")
