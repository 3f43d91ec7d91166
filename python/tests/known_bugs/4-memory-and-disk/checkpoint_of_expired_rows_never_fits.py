"""docs/faults.md: writes to a full disk resume by themselves once old rows have expired.
One megabyte of rows is replaced 45 times while checkpoints fail. Another program then takes the room that was counted for the checkpoint.
Cause: a checkpoint writes even the rows that have expired, and the stored writes are deleted only after it.
`control` leaves the room. Right: the one megabyte is saved, and the others are freed."""
from _common import *
from _storage import *
private()
from pathlib import Path
import numpy as np, shoal
rules, pre = io_errors(); c = on_disks(7400, 1, 200, "--retention", "1s", pre=pre); c.generate(1000, 300, 256, "--partitions", 1)
graph, ids, x = shoal.connect(c.address, timeout=60), np.arange(1000), np.ones((1000, 256), np.float32)
Path(rules, "write").write_text("always */versions.*")
graph.write(ids=ids, x=x); assert until(Path(rules, "failed").exists, 120)
for _ in range(45): graph.write(ids=ids, x=x)
graph.features([0])
if "control" not in sys.argv: Path(c.disks[0], "other").write_bytes(bytes(free_mib(c.disks[0]) - 30 << 20))
Path(rules, "write").unlink()
def stored_mib(): return int(subprocess.run(f"du -sm {c.disks[0]}/graphs/*/parts", shell=True, capture_output=True).stdout.split()[0])
def failures(): return open(f"{c.dir}/log0").read().count("No space left")
assert until(lambda: stored_mib() < 4 or failures(), 180)
until(lambda: stored_mib() < 4, 15)
verdict(stored_mib() >= 4, f"{stored_mib()} MiB of writes are stored, and {free_mib(c.disks[0])} are free: {advice(c)}")
