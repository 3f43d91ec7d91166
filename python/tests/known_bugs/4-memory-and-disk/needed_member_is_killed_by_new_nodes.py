"""docs/memory.md: a server refuses writes before it outgrows its memory. Of the catalog's five members, two are small and hold no replica, and one is down.
The other two accept new nodes. One of the small members is needed for a majority, so it takes every entry, whatever its memory."""
import json, resource, threading, time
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
c.kill(min({0, 1, 2} - set(small)))
watch, end, written = Limit(c, LIMIT), time.time() + 60, []
def peak(): return max(watch.peak[i] for i in small)
def feed(seed):
    rng = np.random.default_rng(seed)
    while time.time() < end and peak() <= LIMIT:
        src, dst = rng.integers(1 << 62, size=(2, 10_000))
        try: graph.write(src=src, dst=dst, create_missing=True); written.append(20_000)
        except shoal.Unavailable: time.sleep(0.2)
feeds = [threading.Thread(target=feed, args=(seed,)) for seed in range(4)]
for it in feeds: it.start()
for it in feeds: it.join()
assert written, "no write was accepted"
verdict(peak() > LIMIT, f"after {sum(written):,} new nodes, a member with a limit of {LIMIT >> 20} MiB and no replica held {peak() >> 20} MiB")
