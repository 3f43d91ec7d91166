"""restoring.md: after a restore, "every call of a client, snapshot or pickle of the old history" fails. A client holds a snapshot, and then sees later epochs.
All disks go back to images that still hold the snapshot's epoch, and nobody runs `shoal restore`. The snapshot goes on answering. Its bytes are right."""
from _common import *
import numpy as np, shoal
c = Cluster(25930, 3); c.generate(1000, 5000, 64); g = shoal.connect(c.address, timeout=2, cache_bytes=0)
write = lambda graph: graph.write(ids=[1], x=np.random.rand(1, 64).astype(np.float32), timeout=30)
write(g); old = g.snapshot(); before = old.sample(np.arange(700), [2], seed=1).x.copy()
c.kill(0, 1, 2); [shutil.copytree(f"{c.dir}/d{i}", f"{c.dir}/image{i}") for i in range(3)]; c.start(0, 1, 2); c.healthy()
for _ in range(3): c.kill(0, 1, 2); c.start(0, 1, 2); c.healthy(); write(g); g.features([1])  # The history that is lost gets the higher Raft terms.
for _ in range(50): write(g)
g.features([1]); c.kill(0, 1, 2)
for i in range(3):  # An image keeps the inodes of the folders, and so the present mark.
    subprocess.run(["find", f"{c.dir}/d{i}", "-type", "f", "-delete"], check=True); shutil.rmtree(f"{c.dir}/d{i}/graphs")
    shutil.copytree(f"{c.dir}/image{i}", f"{c.dir}/d{i}", dirs_exist_ok=True, ignore=shutil.ignore_patterns("mark-*"))
c.start(0, 1, 2); assert c.healthy(); [write(shoal.connect(c.address)) for _ in range(5)]; outcomes = []
try: g.features([1]); print("live answered")
except shoal.Error as e: print(type(e).__name__)
for _ in range(4):
    try: outcomes.append("answered" if (old.sample(np.arange(700), [2], seed=1).x == before).all() else "answered wrongly")
    except shoal.Error as error: outcomes.append(type(error).__name__)
verdict(any("answered" in it for it in outcomes), f"the old snapshot: {outcomes}")
