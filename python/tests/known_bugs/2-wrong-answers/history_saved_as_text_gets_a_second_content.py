"""Promise 9 of docs/promises.md: "An epoch of a graph has one content for ever."

A job saves the `epoch` and the `history` of a result as JSON, and not `history.mark`. All disks are put back to an image from before it, and other writes follow.
`snapshot(epoch, history=history)` should give the same row again, or raise. `torch.save` and `str` lose the mark as JSON does.
"""
import json, os, shutil
from _common import Cluster, verdict
import shoal

c = Cluster(7470, 3); c.generate(100, 300, 2)
def put_back(image, data):  # The folders keep their inodes, and the present mark fits its own, as in an image of a disk.
    for folder, _, files in os.walk(data):
        for name in files: os.remove(os.path.join(folder, name))
    shutil.rmtree(f"{data}/graphs")
    shutil.copytree(image, data, dirs_exist_ok=True, ignore=shutil.ignore_patterns("mark-*"))
c.kill(0, 1, 2); [shutil.copytree(f"{c.dir}/d{i}", f"{c.dir}/image{i}") for i in range(3)]; c.start(0, 1, 2); c.healthy()
graph = shoal.connect(c.address, timeout=30); graph.write(ids=[7], x=[[1.0, 1.0]]); first = graph.features([7])
epoch, history = json.loads(json.dumps([first.epoch, first.history]))
c.kill(0, 1, 2); [put_back(f"{c.dir}/image{i}", f"{c.dir}/d{i}") for i in range(3)]; c.start(0, 1, 2); c.healthy()
graph = shoal.connect(c.address, timeout=30); graph.write(ids=[7], x=[[2.0, 2.0]])
try: again = graph.snapshot(epoch, history=history).features([7])
except (shoal.OtherHistory, shoal.InvalidArgument) as error: verdict(False, f"{type(error).__name__}: {error}")
verdict(again.x.tolist() != first.x.tolist(), f"node 7 at epoch {epoch} of history {history} was {first.x.tolist()}, and is now {again.x.tolist()}")
