"""docs/promises.md, 10: in a batch as of a time, "no edge or row is later than its seed's time".
A fast feed creates a node with a row of the time 100, and a slower one then gives it an edge at 20."""
from _common import *
import numpy as np, shoal

c = Cluster(7530, 1)
graph = shoal.import_graph(c.address, {"id": [1], "t": [0], "x": np.float32([[0]])}, {"src": [1], "dst": [1], "t": [10]}, time="t")
graph.set_feeds(["fast", "slow"], idle_after="1h")
graph.write(ids=[2], x=np.float32([[100]]), row_time=100, bookmark=("fast", "", "1"))
try: graph.write(src=[1], dst=[2], time=20, bookmark=("slow", "", "1"))
except shoal.InvalidArgument: verdict(False, "the edge was refused")
latest = graph.sample([1], [-1], input_time=30).x.max()
verdict(latest > 30, f"a batch as of 30 has a row of the time {latest:.0f}")
