"""O5, docs/restoring.md: after a restore, "every call of a client, snapshot or pickle of the old history" raises `OtherHistory`.

Three servers are backed up, and the cluster grows to six. Then it goes back to the backup, on the three. It is healthy. A client from before gets `Unavailable` for each
partition that had moved to the others, which tells it to try again for ever. With `control`, the cluster does not grow.
"""
import os, shutil, subprocess, sys, time
from _common import Cluster, verdict
from _known import timed
import numpy as np, shoal

c = Cluster(24900, 3); c.generate(100, 300, 2, "--partitions", 6); old, added = (0, 1, 2), () if "control" in sys.argv else (3, 4, 5)
c.kill(*old); [subprocess.run(["cp", "-a", f"{c.dir}/d{i}", f"{c.dir}/backup{i}"], check=True) for i in old]
c.addrs += [f"127.0.0.1:{c.port + i}" for i in added]; c.start(*old); c.healthy(); c.start(*added); time.sleep(15); assert c.healthy()
clients = [shoal.connect(c.address, timeout=3, cache_bytes=0) for _ in range(6)]; owners = clients[0].owner(np.arange(100))
c.kill(*old, *added)
for i in old: shutil.rmtree(f"{c.dir}/d{i}"); os.rename(f"{c.dir}/backup{i}", f"{c.dir}/d{i}")
c.start(*old); assert c.healthy()
errors = [timed(lambda: graph.features(np.flatnonzero(owners == p)[:1]))[0] for p, graph in enumerate(clients) for _ in range(2)]
wrong = [e for e in errors if not isinstance(e, shoal.OtherHistory)]
verdict(bool(wrong), f"{len(wrong)} of {len(errors)} calls did not raise OtherHistory: {wrong[:1]}")
