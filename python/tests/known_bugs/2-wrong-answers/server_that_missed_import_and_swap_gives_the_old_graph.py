"""docs/graphs.md says of a swap: "Clients that connect from now on get the new graph."
One of three servers is cut off from the others before the new graph is imported and
swapped in. A client that can reach only that server as it connects gets the old graph, and keeps it when the cluster is whole again.
With the argument `control`, the cut comes after the import, and the client is refused."""
import sys, time; sys.dont_write_bytecode = True
from _promises import cut, heal, marked, own_network, pause, resume, status
own_network()
import numpy as np, shoal
from _common import Cluster, cli, verdict
c = Cluster(22120, 3, pre=marked); c.generate(100, 300, 2)
now = status(c); leader = c.addrs.index(next(it["address"] for it in now["servers"] if it["id"] == now["catalog"]["leader"]))
away = (leader + 1) % 3; near = [i for i in range(3) if i != away]; address = ",".join(c.addrs[i] for i in near)
def cut_off(): cut(c, [away], near); time.sleep(8)
if "control" not in sys.argv: cut_off()
shoal.import_graph(address, {"id": np.arange(100), "x": np.ones((100, 8), "f4")}, {"src": [0], "dst": [1]}, name="next")
if "control" in sys.argv: time.sleep(2); cut_off()
swap = cli("swap", "--cluster", address, "default", "next"); assert swap.returncode == 0, swap.stderr
assert shoal.connect(c.address).dim == 8
pause(c, *near)
try: graph = shoal.connect(c.address, timeout=10)
except shoal.Error as error: verdict(False, f"{type(error).__name__}: {error}")
resume(c, *near); heal(); assert c.healthy(); rows = graph.features([7])
verdict(rows.x.shape[1] != 8, f"after the swap to a graph of 8 columns, a client that connected later reads a row of {rows.x.shape[1]} from the healthy cluster, with a lag of {rows.lag}")
