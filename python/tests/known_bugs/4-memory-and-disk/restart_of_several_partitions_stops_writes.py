"""A restart must take no room from writes (journal/bug-rolling_restart_stops_writes_with_row_versions.md). Of twelve million nodes with two versions each, and 200,000 with 64, a server holds four partitions. It takes
writes under a limit with 100 MiB to spare, and is restarted four times under the same limit. With `control`, the graph has one partition."""
import re, resource, sys, time, warnings
from _common import Cluster, verdict
import numpy as np, shoal
warnings.simplefilter("ignore")
HOT, COLD, limit = 200_000, 12_000_000, 6000
c = Cluster(27410, 1, "--retention", "2s", pre=lambda i: ["prlimit", f"--rss={limit << 20}:unlimited"])
hot, cold = np.arange(HOT * 63), np.arange(COLD * 2)
rows = {"id": np.r_[hot % HOT, HOT + cold % COLD], "t": np.r_[hot // HOT, cold // COLD], "x": np.zeros((len(hot) + len(cold), 1), np.float32)}
graph = shoal.import_graph(c.address, rows, {"src": [0], "dst": [1], "t": [0]}, time="t", partitions=1 if "control" in sys.argv else 4, partitioner="hash", scratch=c.dir)
del rows, hot, cold
for some in np.split(np.arange(HOT), 4): graph.write(ids=some, x=np.ones((len(some), 1), np.float32), row_time=64, timeout=30)
def held(): return int(re.search(r"RssAnon:\s+(\d+)", open(f"/proc/{c.p[0].pid}/status").read())[1]) >> 10
def restart(): c.p[0].terminate(); c.p[0].wait(); c.start(0); c.healthy(15); time.sleep(4)
def refusal():
    try: shoal.connect(c.address).write(src=[0], dst=[1], time=64, timeout=3)
    except shoal.Error as error: return str(error)
def lower(mib): resource.prlimit(c.p[0].pid, resource.RLIMIT_RSS, (mib << 20, -1)); time.sleep(3)
time.sleep(8); restart()
low, high = held() - 300, held() + 900
while high - low > 12:   # The least limit under which it takes writes.
    middle = (low + high) // 2; lower(middle)
    low, high = (middle, high) if refusal() else (low, middle)
limit = high + 100; lower(limit); assert not refusal()
before, seen = held(), []
for _ in range(4):
    restart(); time.sleep(8); why = refusal() and refusal()
    seen.append((held(), why and (re.findall(r"\d+ MiB are free, and \d+", why) or [why])[0]))
refused = sum(bool(why) for _, why in seen)
verdict(refused >= 3, f"it took writes with {before} MiB of {limit}, and refused them after {refused} of 4 restarts: {seen}")
