"""A sequence has the same result as its records one by one. Here a login without a time creates an account at the clock, and a late row of that account follows.
One by one the row is seen from the next row step. In a sequence it is seen from the account's creation.
Cause: `RowsPart::date` compares the row's own time with the graph's latest, before the clock has raised it.
`control` gives the row the clock's time."""
from _common import *
from _history import *
PAYS, USES = ("account", "pays", "shop"), ("account", "uses", "device")
c = Cluster(27520, 1)
g = shoal.import_graph(c.address, {"account": {"id": [1], "t": [0], "x": [0.0]}}, {PAYS: {"src": [1], "dst": [1], "t": [21]}, USES: {"src": [1], "dst": [1]}}, time="t", row_step=5, scratch=c.dir)
g.add_features("score", dim=1, node_type="account")
login = lambda node: dict(edges={USES: dict(src=[node], dst=[1])}, create_missing=True)
row = lambda node: dict(nodes={"account": dict(ids=[node], features={"score": [[2.0]]}, row_time=21 if CONTROL else 7)})
g.write(**login(2)); g.write(**row(2)); g.write(**login(3), **row(3), edges_before=[1])
alone, together = g.features(("account", [2, 3]), features=["score"], input_time=22).features["score"].ravel().tolist()
verdict(alone != together, f"as of 22 the score is {alone} one by one, and {together} in a sequence")
