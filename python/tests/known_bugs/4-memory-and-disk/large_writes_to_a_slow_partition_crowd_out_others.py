"""docs/faults.md: a partition that is down or slow does not stop the writes to others.
The syncs of two of its servers hang, and a gateway is filled with writes of 0.9 MB to it.
Cause: only small writes give up their places for a partition that is slow (crates/server/src/gateway/laggards.rs).
`control` sends none of those. Right: a like write to a sound partition gets a place."""
from _common import *
from _storage import *
import grpc, numpy as np, shoal, struct
hooks = [io_errors() for _ in range(5)]; c = Cluster(7400, 5, pre=lambda i: hooks[i][1](i)); c.generate(1000, 100, 1, "--partitions", 5)
holders = [{it["server"] for it in p["replicas"]} for p in json.loads(cli("status", "--json", "--cluster", c.address).stdout)["partitions"]]
slow, owners = set(sorted(holders[0])[:2]), shoal.connect(c.address, timeout=60).owner(np.arange(1000)).tolist()
channel = grpc.insecure_channel(c.addrs[min(set(range(5)) - slow)], [("grpc.enable_http_proxy", 0)])
def write(key, node):
    ends = b"\x80\x80\x1c" + struct.pack("<q", node) * 57344
    return channel.unary_unary("/shoal.v1.Graph/Write").future(b"\x0a\x08%8d\x12%b\x1a%b" % (key, ends, ends), timeout=25)
sound = next(node for node, it in enumerate(owners) if len(holders[it] - slow) >= 2)
for i in slow: open(f"{hooks[i][0]}/sync", "w").write("slow:1000000 */parts/*")
for attempt in range(0, 5000, 1000):
    stuck = [write(attempt + key, owners.index(0)) for key in range(0 if "control" in sys.argv else 100)]; time.sleep(10)
    error = write(attempt + 999, sound).exception()
    if error and "overloaded" in str(error): verdict(True, f"after ten seconds, a write to a sound partition got: {error.details()}")
    if "control" in sys.argv: break
assert not error, error
verdict(False, "it was committed")
