"""docs/memory.md: stored parts are gone within 90 s. Each replica must first save two checkpoints, so with very many partitions on a server they stay longer."""
from _common import *
import glob, numpy as np, shoal
c, rng = Cluster(25930, 1), np.random.default_rng(0); c.generate(30_000, 60_000, 4, "--partitions", 1500)
graph = shoal.connect(c.address, timeout=60)
def write(): graph.write(src=rng.integers(30_000, size=5000), dst=rng.integers(30_000, size=5000))
write(); began = time.time(); first = glob.glob(f"{c.dir}/d0/graphs/*/parts/*"); assert first
while any(map(os.path.exists, first)) and time.time() - began < 100: write(); time.sleep(1)
verdict(any(map(os.path.exists, first)), f"the first file of parts was there for {time.time() - began:.0f} s")
