"""Wrong answer, after an outage of one partition. docs/clock.md (D1, D4): feeds that are in order never make each other late, and a feed "that is waiting is not idle". The contract: "Nothing but the operator moves the clock past
a feed that is writing or waiting." A partition has no majority for longer than `idle_after`, while the catalog has a leader. The slower feed sends its next write all that time. It is counted as idle, the clock jumps to the faster
feed, and its whole backlog is late for good: reads as of its edges' times never see them. There are two ways, and the script tries both. On a graph with string ids any timeout will do. With integers it takes a `timeout` over `idle_after`.
Cause: only `Gateway::check_times` tells the catalog that a feed waits (`Command::Retry`, gateway/held_up.rs), once for each call, and only at a gateway where an earlier call of that feed has ended in `Unavailable`. A call that is still
waiting says nothing. A write whose strings cannot be looked up or registered (python/shoal/graph.py, `Sections`) reaches no gateway at all. Writes that `admit` or routes/writes.rs turn away (busy, memory) skip it too.
Right: the clock stays at the slower feed, and its edge is not late. `control` makes the outage shorter than `idle_after`."""
import threading
from _common import *
from _cluster import Servers
from _history import *
c = Servers(27500, 5, "--replace-after", "1h", "--no-readers"); cases, found = {}, {}
for name, (a, b), timeout in ("strings", ("a", "b"), 1), ("integers", (1, 2), 25):
    g = shoal.import_graph(c.address, edges={"src": [a], "dst": [b], "t": [0]}, time="t", graph=name, partitions=1, scratch=c.dir)
    cases[name] = g, a, b, timeout
def run(name):
    g, a, b, timeout = cases[name]; g.set_feeds(["slow", "fast"], idle_after="8s"); slow, fast = feed(g, "slow"), feed(g, "fast")
    holders = [r["server"] for r in c.status("--graph", name)["partitions"][0]["replicas"]]
    two = [n for n in holders if n != c.status("--graph", name)["catalog"]["leader"]][:2]
    slow(src=[a], dst=[b], time=10); fast(src=[a], dst=[b], time=900)
    c.pause(*two); threading.Timer(2 if CONTROL else 13, c.resume, two).start()
    while True:
        try: ack = slow(src=[a], dst=[b], time=20, key="k", timeout=timeout); break
        except (shoal.Unavailable, shoal.WriteInDoubt): pass
    c.healthy(1); found[name] = ack.clock, g.sample([a], [-1], input_time=500, timeout=30).time.tolist()
for name in cases: run(name)
verdict(any(it != (10, [0, 10, 20]) for it in found.values()), f"the clock before the waiting feed's write of time 20, and the edges as of 500: {found}")
