"""docs/memory.md: "If the rows are still loading after 11 seconds, it serves anyway." Needs root, a loop device, and version 1 control groups.

A server with three replicas and 390 MiB of rows restarts on a disk of 10 MiB a second. Its lists take under 10 MiB. A read of eight rows should be answered in about 12 s.
"""
import glob, os, time
from _common import *
from _promises import *
disk = own_disk()
import numpy as np, shoal

groups, pre = control_groups(1, "blkio")
c = Cluster(7490, 1, pre=pre); c.generate(200_000, 200_000, 512, "--partitions", 3)
graph, device = shoal.connect(c.address, same_host=False, cache_bytes=0), os.stat(disk).st_dev
ids = np.concatenate(list(graph.ids()))[::25_000]; rows = graph.features(ids).x
c.kill(0)
for path in filter(os.path.isfile, glob.glob(f"{c.dir}/d0/graphs/**", recursive=True)):
    with open(path) as file: os.fsync(file); os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
open(f"{groups[0]['blkio']}/blkio.throttle.read_bps_device", "w", 1).write(f"{os.major(device)}:{os.minor(device)} {10 << 20}\n")
began = time.monotonic(); c.start(0)
while time.monotonic() < began + 60:
    try: assert (graph.features(ids).x == rows).all(); break
    except shoal.Unavailable: pass
took = time.monotonic() - began
verdict(took > 25, f"the first read after the restart was answered in {took:.0f} s")
