"""docs/memory.md: rows that do not fit are read from disk, "the server slows down gradually", and "reads go on". Needs root, a loop device, and version 1 control groups.

Three servers hold 200 MB of rows, on disks of 3,000 reads a second. Their memory control groups shrink to 170 MB. Every server runs.
The reference batch (1,024 seeds, fanouts 15, 10, 5) should still arrive within the default timeout: 800 reads of 256 KiB would fetch every row there is.
"""
import os, subprocess, threading, time
from _common import *
from _promises import *
disk = own_disk()
import numpy as np, shoal

groups, pre = control_groups(3, "memory", "blkio")
c = Cluster(7480, 3, pre=pre); c.generate(200_000, 1_500_000, 256)
graph, device = shoal.connect(c.address, same_host=False, cache_bytes=0), os.stat(disk).st_dev
def batch(seed):
    began = time.monotonic()
    try: graph.sample(np.random.default_rng(seed).choice(200_000, 1024, replace=False), [15, 10, 5], seed); return f"{time.monotonic() - began:.1f} s"
    except shoal.Unavailable as error: errors.append(str(error)); return "failed"
def reads(): return sum(int(line.split()[2]) for g in groups for line in open(f"{g['blkio']}/blkio.throttle.io_serviced") if " Read " in line)
errors = []
for megabytes in 400, 350, 300, 260, 230, 200, 170:
    for g in groups: subprocess.run(f"echo {megabytes}000000 > {g['memory']}/memory.limit_in_bytes", shell=True)
    time.sleep(2)
fast = [batch(seed) for seed in range(3)]; assert not errors, "the machine is too slow even without a limit on the disks"
for g in groups: open(f"{g['blkio']}/blkio.throttle.read_iops_device", "w", 1).write(f"{os.major(device)}:{os.minor(device)} 3000\n")
alone, done = [batch(seed) for seed in range(3, 6)], threading.Event()
def neighbor(rows):
    other = shoal.connect(c.address, same_host=False, cache_bytes=0)
    while not done.is_set():
        try: other.features(np.random.default_rng().choice(200_000, rows, replace=False))
        except shoal.Unavailable: pass
threads = [threading.Thread(target=neighbor, args=(rows,)) for rows in (500, 1000, 5000, 13_000)]; [t.start() for t in threads]
before = reads(); slow = [batch(seed) for seed in range(6, 9)]; done.set(); [t.join() for t in threads]
verdict(bool(errors), f"batches on a fast disk: {fast}. With 3,000 reads a second: {alone} alone, and beside four smaller readers {slow}, and {(reads() - before) // 3} disk reads each. {errors[-1:]}")
