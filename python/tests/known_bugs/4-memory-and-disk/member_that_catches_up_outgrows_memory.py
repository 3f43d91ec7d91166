"""docs/memory.md: "Catching up needs little memory, however much a server has missed". Of the catalog's five members, two are small and hold no replica.
They fall behind under a feed of new nodes, which then stops. Once a large member dies, a small one is needed for a majority, and takes all the log that it has missed."""
import contextlib, json, resource, threading, time
from _common import *
from _writes import Limit
import numpy as np, shoal

LIMIT = 100 << 20
c = Cluster(25950, 5)
graph = shoal.import_graph(c.address, edges={"src": np.array([0]), "dst": np.array([1])}, partitions=1, scratch=c.dir)
assert c.healthy()
servers = json.loads(cli("status", "--json", "--cluster", c.address).stdout)["servers"]
small = [c.addrs.index(it["address"]) for it in servers if it["replicas"] == 0]
assert len(small) == 2
for i in small: resource.prlimit(c.p[i].pid, resource.RLIMIT_RSS, (LIMIT, LIMIT))
watch, end, written = Limit(c, LIMIT), time.time() + 60, []
def peak(): return max(watch.peak[i] for i in small)
def feed(seed):
    rng = np.random.default_rng(seed)
    while time.time() < end and sum(written) < 5_000_000:
        src, dst = rng.integers(1 << 62, size=(2, 10_000))
        with contextlib.suppress(shoal.Unavailable, shoal.WriteInDoubt): graph.write(src=src, dst=dst, create_missing=True); written.append(20_000)
feeds = [threading.Thread(target=feed, args=(seed,)) for seed in range(4)]
for it in feeds: it.start()
for it in feeds: it.join()
before = peak()
assert written, "no write was accepted"
c.kill(min({0, 1, 2} - set(small)))
time.sleep(15)
verdict(peak() > LIMIT, f"after {sum(written):,} new nodes, a member with a limit of {LIMIT >> 20} MiB went from {before >> 20} to {peak() >> 20} MiB as it caught up")
