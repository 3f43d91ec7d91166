"""docs/memory.md: a server stays within its limit. 300,000 nodes get 50 versions each. The server's limit is then lowered to 200 MiB more than it holds, as on a smaller machine, and it is restarted.
With `control`, the nodes get 47 versions."""
import re, resource, sys, time
from _common import *
import numpy as np, shoal
limit, VERSIONS = 4000, 47 if "control" in sys.argv else 50
c = Cluster(27400, 1, "--retention", "2s", pre=lambda i: ["prlimit", f"--rss={limit << 20}:unlimited"])
ids = np.arange(300_000)
graph = shoal.import_graph(c.address, {"id": ids, "t": 0 * ids, "x": np.zeros((len(ids), 1), np.float32)}, {"src": [0], "dst": [1], "t": [0]}, time="t", partitions=1, scratch=c.dir)
def mib(name): return int(re.search(name + r":\s+(\d+)", open(f"/proc/{c.p[0].pid}/status").read())[1]) >> 10
for day in range(1, VERSIONS + 1):
    for some in np.split(ids, 6): graph.write(ids=some, x=np.full((len(some), 1), day, np.float32), row_time=day, timeout=30)
time.sleep(15); held = mib("VmRSS"); limit = held + 200
resource.prlimit(c.p[0].pid, resource.RLIMIT_RSS, (limit << 20, -1)); time.sleep(2); shoal.connect(c.address).sample([0], [1])
c.p[0].terminate(); c.p[0].wait(); c.start(0); time.sleep(15)
verdict(mib("VmHWM") > limit, f"the server served reads with {held} MiB of {limit}, and took {mib('VmHWM')} as it restarted")
