"""A row without a time is superseded by an imported one that is ahead of the clock. It is counted.
Cause: The latest time that a graph has been given leaves out imported rows.
`control` leaves the trigger out."""
from _operators import *
import shoal, warnings
warnings.simplefilter("ignore")
c = Cluster(23618, 1)
shoal.import_graph(c.address, edges=dict(src=[1], dst=[2], t=[10]), time="t")
g = shoal.import_features(c.address, dict(id=[1], t=[5 if CONTROL else 50], v=[1.0]), name="v", time="t")
ack = g.write(ids=[1], features={"v": [[2.0]]}); row = g.features([1], features=["v"]).features["v"].item()
verdict(row != 2, f"after 2.0 was written the row is {row}, and superseded is {ack.superseded}")
