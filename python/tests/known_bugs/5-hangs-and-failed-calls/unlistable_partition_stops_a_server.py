"""A damaged replica should be repaired from its peers, and cost a server no other. The folder of one of a server's four partitions can never be listed, as with a bad sector
in a directory. The server then never serves any partition. With the argument `control`, the fault is in the numbered folder one level down."""
import json, sys; sys.dont_write_bytecode = True
from _storage import *
from _calls import Calls
from _common import verdict
from _deletes import write_nodes
c = Cluster(22140, 3, start=False); calls = Calls(c); c.start(0, 1, 2); assert c.healthy(); c.generate(100, 300, 2, "--partitions", 4); write_nodes(c, [1000]); c.kill(0)
partitions = sorted(glob.glob(f"{c.dir}/d0/graphs/*/replicas/*/")); assert len(partitions) == 4
folder = glob.glob(partitions[0] + "[0-9]*")[0] if "control" in sys.argv else partitions[0].rstrip("/")
calls.add(0, "list", f"always {folder}"); c.start(0)
def serving():
    now = json.loads(cli("status", "--json", "--cluster", c.address).stdout); own = next(it["id"] for it in now["servers"] if it["address"] == c.addrs[0])
    return sum(r["server"] == own and r["state"] == "serving" for p in now["partitions"] for r in p["replicas"])
time.sleep(10); is_up = until(lambda: serving() >= 3, 30); assert calls.was_hit(0)
if is_up: verdict(False, "the server serves its sound partitions")
verdict(True, f"after 40 s the server serves {serving()} of its 4 partitions, of which 3 are sound: {advice(c)[:200]}")
