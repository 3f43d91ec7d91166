"""faults.md: "A server does not start, changes nothing, and says what to do ... if it was removed from the cluster". It is refused, and no data is harmed.
But its catalog member has begun to run by then, and has appended a record to `catalog/log`."""
from _common import *
from pathlib import Path
c = Cluster(25920, 4); c.generate(100, 500, 2); assert cli("server", "remove", 3, "--cluster", c.address).returncode == 0; c.p[3].wait(60)
files = lambda: {str(path.relative_to(c.dir)): path.read_bytes() for path in Path(c.dir, "d3").rglob("*") if path.is_file()}
before = files(); c.start(3); assert c.p[3].wait(60) != 0; after = files()
changed = sorted(name for name in {*before, *after} if before.get(name) != after.get(name))
verdict(bool(changed), f"the refused start changed {changed}")
