"""P8, B1, F11. docs/restoring.md: "A minority of the disks are lost or old: start those servers. They catch up, and the history stays."

The disk of a cluster's only server is imaged while it runs, and the cluster grows to six, so that one server has no seat in the catalog. A write is acknowledged. After a power cut the first
server starts on its image, with the server without a seat, and the other four start five seconds later. Nobody writes or restores. With `together`, all start at once.
With `new`, the cluster has three servers, and a new one starts with the image. With `control`, the server without a seat starts last. It needs root, for a loop device.
"""
import atexit, json, os, subprocess, sys, time
import _common
from _common import Cluster, cli, verdict
import shoal

def sh(line): subprocess.run(line, shell=True, check=True)
_common.BIN = os.environ.get("SHOAL_PROGRAM", _common.BIN)
total = 3 if "new" in sys.argv else 6; c = Cluster(int(os.environ.get("PORT", 25720)), 1, start=False)
def mount(): sh(f"mount -o loop {c.dir}/disk {c.dir}/m")
def unmount(): sh(f"umount {c.dir}/m")
sh(f"cd {c.dir}; mkdir m; truncate -s 4G disk; mkfs.ext4 -q -J size=8 -N 4096 disk; ln -s m/data d0"); mount(); os.mkdir(f"{c.dir}/m/data")
atexit.register(lambda: (c.kill(*c.p), unmount()))
c.start(0); assert c.healthy(); c.generate(100, 300, 2, "--memory", "256MiB")
sh(f"cd {c.dir}; fsfreeze -f m; cp --sparse=always disk image; fsfreeze -u m")
c.addrs += [f"127.0.0.1:{c.port + i}" for i in range(1, total + 1)]; c.start(*range(1, total)); time.sleep(8); assert c.healthy()
graph = shoal.connect(c.address); graph.write(ids=[7], x=[[1.0, 1.0]]); history = str(graph.history); time.sleep(1)
status = json.loads(cli("status", "--json", "--cluster", c.address).stdout)
seatless = [c.addrs.index(it["address"]) for it in status["servers"] if it["id"] not in status["catalog"]["members"]] or [total]
others = [i for i in range(1, total) if i not in seatless]
c.kill(*c.p); unmount(); os.rename(f"{c.dir}/image", f"{c.dir}/disk"); mount()
early, late = ([], seatless) if "control" in sys.argv else (seatless, [])
c.start(0, *early); time.sleep(0 if "together" in sys.argv else 5); c.start(*others); time.sleep(10); c.start(*late); time.sleep(5); is_healthy = c.healthy(30)
aside = [i for i in c.p if any(name.startswith("lost-") for name in os.listdir(f"{c.dir}/d{i}"))]
text = f"healthy: {is_healthy}; servers {sorted(aside)} have set their logs aside, and {seatless} had no seat"
def read(i):
    try: return shoal.connect(c.addrs[i], timeout=5).features([7]).x[0, 0].item()
    except shoal.Error as error: return type(error).__name__
rows = [read(i) for i in sorted(c.p)]
verdict(set(rows) != {1.0} or not is_healthy, f"node 7 was written as 1.0, and the servers answer {rows}; {text}")
