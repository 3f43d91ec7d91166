"""docs/window.md: "A graph's rules can be changed 1,000 times." With 400 windowed relations the limit is about 220, and a renewal does not help.
Cause: Each change keeps a window for every relation in the schema, which is limited to 1.4 MB.
`control` has 4 relations."""
from _operators import *
import shoal
c = Cluster(26340, 1); rels = [("a", f"r{i}", "a") for i in range(4 if CONTROL else 400)]; T = 10**15
shoal.import_graph(c.address, edges={k: dict(src=[1], dst=[2], t=[T]) for k in rels}, time="t", window={k: T // 10 + i for i, k in enumerate(rels)}, partitions=1)
g, error = shoal.connect(c.address, timeout=120), None
for i in range(260):
    try: g.set_row_step(2 + i % 2)
    except shoal.InvalidArgument as e: error = str(e)[:70]; break
verdict(error, f"{i} changes were taken; the error is {error}")
