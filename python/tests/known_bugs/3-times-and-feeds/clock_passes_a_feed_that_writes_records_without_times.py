"""A feed that writes only records without times goes idle. A feed wrote a payment, and then only logins for longer than `idle_after`. Its next payment was late.
Cause: Only a write with a time counts as a feed's activity.
`control` leaves the trigger out."""
from _operators import *
import shoal, warnings
warnings.simplefilter("ignore")
c = Cluster(23617, 1); PAYS, USES = ("account", "pays", "shop"), ("account", "uses", "device")
g = shoal.import_graph(c.address, edges={PAYS: dict(src=[1], dst=[1], t=[0]), USES: dict(src=[1], dst=[9])}, time="t")
g.set_feeds(["a", "b"], idle_after="3s"); pay = lambda t: {PAYS: dict(src=[1], dst=[1], time=[t])}
def write(feed, edges): return g.write(edges=edges, bookmark=(feed, "", ""))
write("a", pay(10))
for i in range(30): write("b", pay(100 + i)); write("a", {USES: dict(src=[1], dst=[9])} | (pay(10) if CONTROL else {})); time.sleep(0.2)
ack = write("a", pay(20))
verdict(ack.late, f"the feed's payment of time 20 found the clock at {ack.clock}")
