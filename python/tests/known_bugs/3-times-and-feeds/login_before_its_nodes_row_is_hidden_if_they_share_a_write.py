"""An edge without a time does not create its node before a row of the same write. A login was known at 10, and its new account had a row at 20. In one write the account was created at 20, and in two at 10.
Cause: `Births::settle` passes over an edge without a time beside a dated row, even one that has a `known_at`.
`control` leaves the trigger out."""
from _operators import *
import _common, shoal
PAYS, USES, OWNS = ("account", "pays", "shop"), ("account", "uses", "device"), ("account", "owns", "card")
def load(c): return shoal.import_graph(c.address, {"account": dict(id=[1], t=[0], x=[1.0])}, {PAYS: dict(src=[1], dst=[1], t=[0]), USES: dict(src=[1], dst=[1]), OWNS: dict(src=[1], dst=[1])}, time="t")
def logins(g, t): return g.sample(("device", [1]), [-1], input_time=t)[USES].edge_index.shape[1] - 1
c = Cluster(7633, 1); g = load(c)
login, row = dict(edges={USES: dict(src=[5], dst=[1], known_at=[10])}), dict(nodes={"account": dict(ids=[5], x=[[5.0]], row_time=20)})
try: [g.write(**it, create_missing=True) for it in ([login, row] if CONTROL else [login | row])]
except shoal.InvalidArgument as e: verdict(False, f"refused: {e}")
created = g.created(("account", [5]))[0]
verdict(logins(g, 15) != 1, f"the account is created at {created}, and a read as of 15 has {logins(g, 15)} logins")
