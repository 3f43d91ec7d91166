"""Wrong answer. CONTRACT.md: "Nothing but the operator moves the clock past a feed that is writing or waiting."
A feed first sends its accounts, without times, for longer than `idle_after`, never pausing, and then its payments in order. The clock passes it, and the payments are late for good.
Cause: `Clock::note_undated` passes over a feed that has given no time. `control` has it give one time first."""
import os, sys
import _common
from _common import *
from _history import *
c = Cluster(27515, 1)
g = small(c); g.set_feeds(["a", "b"], idle_after="2s"); a, b = feed(g, "a"), feed(g, "b")
if CONTROL: a(src=[1], dst=[2], time=1)
end = time.time() + 4
while time.time() < end: a(ids=[3], x=np.float32([[7]])); b(src=[1], dst=[2], time=50); time.sleep(0.1)
ack = a(src=[1], dst=[2], time=10)
verdict(ack.late > 0, f"a feed that never paused has {ack.late} late edges, at the clock {ack.clock}")
