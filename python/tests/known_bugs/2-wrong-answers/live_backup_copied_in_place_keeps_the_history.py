"""Promise 9 of docs/promises.md: "An epoch of a graph has one content for ever."

The folders of three idle, running servers are copied. After a write the servers are stopped, the copies are put back into the folders with `cp -a`, and another write follows.
No server sees the copy, so the history keeps its name. With the argument `control`, the servers restart once after the backup, and the copy is seen.
"""
import subprocess, sys, time; sys.dont_write_bytecode = True
import shoal
from _common import Cluster, verdict
from _storage import error_of
c = Cluster(22110, 3); c.generate(100, 300, 2); time.sleep(3)
def copy(source, target): [subprocess.run(["cp", "-aT", f"{c.dir}/{source}{i}", f"{c.dir}/{target}{i}"], check=True) for i in range(3)]
copy("d", "backup")
if "control" in sys.argv: c.kill(0, 1, 2); c.start(0, 1, 2); assert c.healthy()
graph = shoal.connect(c.address, timeout=30); graph.write(ids=[7], x=[[1.0, 1.0]]); first = graph.features([7])
c.kill(0, 1, 2); copy("backup", "d"); c.start(0, 1, 2); assert c.healthy()
graph = shoal.connect(c.address, timeout=30); ack = graph.write(ids=[7], x=[[2.0, 2.0]]); second = graph.features([7])
print("With the saved mark:", error_of(lambda: graph.snapshot(first.epoch, history=first.history.mark).features([7])))
verdict((second.history, second.epoch) == (first.history, first.epoch) and second.x.tolist() != first.x.tolist(),
        f"node 7 was {first.x.tolist()} at epoch {first.epoch} of history {first.history}, and is {second.x.tolist()} at epoch {second.epoch} of history {second.history}")
