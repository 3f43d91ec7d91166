"""Wrong answer. The contract: "Nothing but the operator moves the clock past a feed that is writing or waiting."
A feed first sends logins, without times, for longer than `idle_after`, never pausing, and then its payments in order. The clock passes it, and the payments are late for good.
Cause: nothing tells it from a feed of logins alone, which would stop the clock for ever. `control` has it give one time first."""
from _common import *
from _history import *
PAYS, USES, one = ("account", "pays", "shop"), ("account", "uses", "device"), dict(src=[1], dst=[1])
c = Cluster(27515, 1)
g = shoal.import_graph(c.address, edges={PAYS: one | dict(t=[0]), USES: one}, time="t"); g.set_feeds(["a", "b"], idle_after="2s"); a, b = feed(g, "a"), feed(g, "b")
if CONTROL: a(edges={PAYS: one | dict(time=1)})
end = time.time() + 60
while time.time() < end and g.clock < 50: a(edges={USES: one}); b(edges={PAYS: one | dict(time=50)}); time.sleep(0.1)
ack = a(edges={PAYS: one | dict(time=10)})
verdict(ack.late > 0, f"a feed that never paused has {ack.late} late edges, at the clock {ack.clock}")
