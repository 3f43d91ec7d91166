"""docs/checking.md: "the outcome of every write can be learned". docs/writing.md: a write that is in doubt is sent again with the same key.

Five servers have 500 MiB each, and share two cores, which stands in for a busy machine. One write of 47 MB, sent alone, commits within the default timeout.
Four writers then send such writes, and repeat each with its key until they know its outcome. Nothing fails, so none should stay in doubt for 25 s, which is time
enough for all four, one after another.
"""
import threading, time
from _common import *
import numpy as np, shoal

PATIENCE = 25
cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
c = Cluster(7500, 5, "--retention", "20s", pre=lambda i: ["prlimit", f"--rss={500 << 20}", "taskset", "-c", cores]); c.generate(300_000, 3_000_000, 128, "--partitions", 5)
rng = np.random.default_rng(0); src, dst = rng.integers(300_000, size=(2, 1_000_000)); ids, x = np.arange(60_000), rng.random((60_000, 128), np.float32)
began = time.monotonic(); shoal.connect(c.address).write(src=src, dst=dst, ids=ids, x=x, key="alone", timeout=30); alone = time.monotonic() - began
doubts, committed, lateness, end = [(0, "")], [], [0], time.monotonic() + 15
def settle(graph, key):
    """Sends a write until its outcome is known. Once it is in doubt, `Unavailable` speaks only of the latest attempt."""
    since = None
    while not since or time.monotonic() - since < PATIENCE:
        began = time.monotonic()
        try: graph.write(src=src, dst=dst, ids=ids, x=x, key=key); committed.append(key); return
        except shoal.Error as error:
            now = time.monotonic(); lateness.append(now - began - 5)
            if isinstance(error, shoal.WriteInDoubt): since = since or now
            elif not (since and isinstance(error, shoal.Unavailable)): return
            last = str(error); doubts.append((now - since, last))
        time.sleep(0.05)
    doubts.append((time.monotonic() - since, last))
def writer(number):
    graph = shoal.connect(c.address)
    while time.monotonic() < end: settle(graph, f"{number}:{time.monotonic_ns()}"); time.sleep(1)
threads = [threading.Thread(target=writer, args=(k,)) for k in range(4)]; [t.start() for t in threads]; [t.join() for t in threads]
longest, error = max(doubts)
verdict(longest >= PATIENCE, f"one write alone took {alone:.1f} s. With four writers {len(committed)} committed, an attempt ended {max(lateness):.1f} s late, and the longest doubt lasted {longest:.0f} s {error}")
