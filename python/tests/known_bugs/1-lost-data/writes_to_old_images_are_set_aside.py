"""B1: an acknowledged write is never lost. A cluster grows from one server to three. The first disk is put back from an image of before that, and its server is started alone.
It cannot tell that from a restart, so it acknowledges a write. When the other two return, it gives way to them. With `control`, no write is sent before they return."""
import atexit, os, subprocess, sys, time
from _common import Cluster, verdict
import shoal

def sh(line): subprocess.run(line, shell=True, check=True)
c = Cluster(25660, 1, start=False)
def mount(): sh(f"mount -o loop {c.dir}/disk {c.dir}/mounted")
def unmount(): sh(f"umount {c.dir}/mounted")
sh(f"cd {c.dir}; mkdir mounted; truncate -s 4G disk; mkfs.ext4 -q -J size=8 -N 4096 disk; ln -s mounted/data d0"); mount(); os.mkdir(f"{c.dir}/mounted/data")
atexit.register(lambda: (c.kill(*c.p), unmount()))
c.start(0); assert c.healthy(); c.generate(100, 300, 2)
c.kill(0); unmount(); sh(f"cp --sparse=always {c.dir}/disk {c.dir}/image"); mount(); c.start(0); assert c.healthy()
c.addrs += [f"127.0.0.1:{c.port + i}" for i in (1, 2)]; c.start(1, 2); time.sleep(6); assert c.healthy()
c.kill(0, 1, 2); unmount(); os.rename(f"{c.dir}/image", f"{c.dir}/disk"); mount(); c.start(0)
def write(): shoal.connect(c.addrs[0], timeout=30).write(ids=[7], x=[[2.0, 2.0]])
if "control" not in sys.argv: write()
c.start(1, 2); time.sleep(15); assert c.healthy(30)
if "control" in sys.argv: write(); time.sleep(1)
row = shoal.connect(",".join(c.addrs), timeout=30).features([7]).x.tolist()
verdict(row != [[2.0, 2.0]], f"node 7 was written as [[2.0, 2.0]], and is {row}")
