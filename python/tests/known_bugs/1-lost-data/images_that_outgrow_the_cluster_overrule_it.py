"""P8, B1, F11. docs/restoring.md: "A minority of the disks are lost or old: start those servers. They catch up, and the history stays."

The disk of a cluster's only server is imaged, the cluster grows to three, and a write is acknowledged. The other two are paused. The first server starts on its image, and three new servers join it.
It is then given an empty folder, and is seated again. Only then do the other two go on. With `control`, it keeps its folder, and both sides keep their files.
"""
import shutil, signal, sys, time
from pathlib import Path
from _common import verdict
from _consensus import Growing, status, until, wipe
import shoal

c = Growing(25760, 1, 6); data, image = Path(c.dir, "d0"), Path(c.dir, "image")
def has_members(count):
    now = status(c.addrs[0])
    return bool(now) and now["healthy"] and len(now["catalog"]["members"]) == count
c.generate(100, 300, 2); c.kill(0); shutil.copytree(data, image)
c.start(0, 1, 2); assert until(lambda: has_members(3), 60)
shoal.connect(c.addrs[0]).write(ids=[7], x=[[1.0, 1.0]]); time.sleep(2); [c.p[i].send_signal(signal.SIGSTOP) for i in (1, 2)]; c.kill(0)
# The folders keep their inodes, as in an image.
[path.unlink() for path in data.rglob("*") if path.is_file()]; shutil.rmtree(data / "graphs")
shutil.copytree(image, data, dirs_exist_ok=True, ignore=shutil.ignore_patterns("mark-*"))
c.start(0, 3, 4, 5); assert until(lambda: has_members(4), 60)
if "control" not in sys.argv: c.kill(0); wipe(c, 0); c.start(0); time.sleep(5); assert until(lambda: has_members(4), 60)
[c.p[i].send_signal(signal.SIGCONT) for i in (1, 2)]
aside = lambda: [i for i in (1, 2) if list(Path(c.dir, f"d{i}").glob("lost-*"))]
until(aside, 30)
verdict(bool(aside()), f"of the two servers with the acknowledged write, {aside()} have set their logs aside")
