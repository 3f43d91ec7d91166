"""docs/clock.md: "A graph with times has a *clock*, and nothing before it ever changes. So a batch as of an earlier time is the same whenever you ask for it." docs/time.md: such
a batch "can be repeated with the same bytes at any later epoch". With the clock at 100, a login is written to a relation that has no times. The batch as of 50 gains it,
so a model that trains on the past sees a device that the account began to use afterwards. docs/types.md says that such edges "are in every read in which both ends exist",
so the pages disagree, and none warns of the leak.
Cause: crates/server/src/gateway/times.rs gives a written edge of such a relation no `known_at` (TIMELESS).
Right: the batch stays the same, as The contract now says."""
from _common import *
from _clients import *
import shoal
c = Cluster(27240, 1); edges = {PAYS: {"src": [1, 2], "dst": [1, 1], "t": [10, 100]}, USES: {"src": [2], "dst": [7]} | ({"t": [0]} if CONTROL else {})}
g = shoal.import_graph(c.address, {}, edges, time="t", scratch=c.dir)
devices = lambda: g.sample(("account", [1]), [-1], 1, input_time=50)["device"].n_id.tolist()
before = devices(); ack = g.write(edges={USES: dict(src=[1], dst=[7], time=100 if CONTROL else None)})
verdict(devices() != before, f"as of 50 the account had the devices {before}, and after a write at the clock {ack.clock} it has {devices()}")
