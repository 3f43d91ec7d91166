"""docs/writing.md: "A write that was committed is acknowledged again even while its partitions are down". One with a row, in a graph with feeds, stays in doubt while all replicas of its partition are down.
Cause: only the replicas know how many of its rows were superseded. `control` declares no feeds."""
import shoal
from _cluster import *
from _common import verdict
c = Servers(7400, 7, "--no-readers"); ids = list(range(100))
g = shoal.import_graph(c.address, dict(id=ids, t=[0] * 100, x=[0.0] * 100), dict(src=[1], dst=[2], t=[10]), time="t", partitions=7, partitioner="hash"); assert c.healthy(120)
if not CONTROL: g.set_feeds(["payments"], idle_after="1h")
voters, members = c.voters(), set(c.status()["catalog"]["members"])
down = min(voters, key=lambda it: len(members & set(it))); assert len(members & set(down)) < 3
write = dict(ids=ids, x=[[7.0]] * 100, row_time=20, key="k"); g.write(**write, timeout=120); c.kill(*down)
def answer():
    try: return g.write(**write, timeout=10)
    except shoal.Error as e: return "it is committed" in str(e) and e
again = until(answer, 200); assert again
verdict(isinstance(again, Exception), f"with the servers {down} down, a committed write gets: {again!r}"[:420])
