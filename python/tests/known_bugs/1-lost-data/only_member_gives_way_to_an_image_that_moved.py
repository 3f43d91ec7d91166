"""P8, B1, F11. docs/restoring.md: "If the images have taken in as many new servers as the cluster had gained, neither side gives way".

The disk of a cluster's only server is imaged. A second server joins, the first is removed, a graph is imported, and a write is acknowledged. The second is stopped. The first starts on its image, two new servers
join it, and it is removed again. The second then starts with all four addresses as its `--cluster`. With `control`, the first is not removed again.
"""
import shutil, sys, time
from pathlib import Path
from _common import cli, verdict
from _consensus import Growing, status, until
import shoal

c = Growing(25760, 1, 4); data, image = Path(c.dir, "d0"), Path(c.dir, "image")
def has_servers(i, count):
    now = status(c.addrs[i])
    return bool(now) and now["healthy"] and len(now["servers"]) == count
def read(i):
    try: return round(shoal.connect(c.addrs[i], timeout=5).features([7]).x[0, 0].item(), 2)
    except shoal.Error as error: return type(error).__name__
c.kill(0); shutil.copytree(data, image)
c.start(0, 1); assert until(lambda: has_servers(0, 2), 60)
done = cli("server", "remove", c.addrs[0], "--cluster", c.addrs[1], timeout=60); assert done.returncode == 0, done.stderr; assert until(lambda: has_servers(1, 1), 60)
c.address = c.addrs[1]; c.generate(100, 300, 2); shoal.connect(c.addrs[1]).write(ids=[7], x=[[1.0, 1.0]]); time.sleep(1); c.kill(0, 1)
# The folders keep their inodes, as in an image.
[path.unlink() for path in data.rglob("*") if path.is_file()]; shutil.rmtree(data / "graphs", ignore_errors=True)
shutil.copytree(image, data, dirs_exist_ok=True, ignore=shutil.ignore_patterns("mark-*"))
c.start(0, 2, 3); assert until(lambda: has_servers(0, 3), 60)
if "control" not in sys.argv:
    done = cli("server", "remove", c.addrs[0], "--cluster", c.addrs[2], timeout=60); assert done.returncode == 0, done.stderr; assert until(lambda: has_servers(2, 2), 60)
time.sleep(2); c.start(1, cluster=",".join(c.addrs))
aside = lambda: bool(list(Path(c.dir, "d1").glob("lost-*")))
until(aside, 12); time.sleep(3)
verdict(aside() or read(1) != 1.0, f"the server with the acknowledged write has set its log aside: {aside()}; node 7 was written as 1.0, and it answers {read(1)}")
