"""docs/faults.md: when one server returns after an absence, or with an empty disk, "clients see nothing, and it repairs itself from its peers". Needs root.

Three servers have disks of 490 MiB for a graph of 230, whose rows are rewritten slowly. One is away for 50 s, returns, and then loses its disk.
No write should be refused, since the disks are only two thirds full. With the argument `control` no server fails.
"""
import os, shutil, subprocess, sys, threading, time
if "inside" not in sys.argv: os.execvp("unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv, "inside"])
from _common import *
import numpy as np, shoal

c = Cluster(7490, 3, "--retention", "10s", start=False)
for i in range(3): os.mkdir(f"{c.dir}/d{i}"); subprocess.run(["mount", "-t", "tmpfs", "-o", "size=490m,mode=700", "none", f"{c.dir}/d{i}"], check=True)
c.start(0, 1, 2); c.healthy(); c.generate(200_000, 2_000_000, 256, "--partitions", 2)
graph, rng, refused, free, done = shoal.connect(c.address), np.random.default_rng(0), [], [], threading.Event()
def write():
    due = time.monotonic()
    while not done.wait(max((due := due + 1 / 3) - time.monotonic(), 0)):
        ids, (src, dst) = np.unique((200_000 * rng.random(400) ** 2).astype(int)), rng.integers(200_000, size=(2, 2000))
        try: graph.write(src=src, dst=dst, ids=ids, x=rng.random((len(ids), 256), np.float32))
        except shoal.Error as error: refused.extend([str(error)] * ("nearly full" in str(error))); due = time.monotonic()
        free.append(shutil.disk_usage(f"{c.dir}/d1").free >> 20)
writer = threading.Thread(target=write); writer.start()
if "control" in sys.argv: time.sleep(100); done.set(); writer.join(); verdict(bool(refused), f"with no fault, {min(free)} MiB were free at the least")
c.kill(2); time.sleep(50); c.start(2); c.healthy(); time.sleep(10); before = free[-1]
c.kill(0); subprocess.run(f"rm -rf {c.dir}/d0/*", shell=True); c.start(0); time.sleep(40); done.set(); writer.join()
verdict(bool(refused), f"a peer had {before} MiB free before the repair, {min(free)} at the least, and {free[-1]} at the end. {len(refused)} writes were refused {refused[:1]}")
