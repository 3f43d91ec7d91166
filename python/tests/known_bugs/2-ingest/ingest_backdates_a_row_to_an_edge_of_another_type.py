"""Wrong answer, plain use. P10, Y1 (each type has its own ids), and docs/export-and-ingest.md: "A new node gets its row with its first edge". One ingest has a day's undated accounts and its payments.
The new account 5 first pays at 90, but *merchant* 5 was paid at 20. The account then exists from 20 on, with the row of the end of the day. With ids that count from 0 in each type, this is common.
Cause: `first_rows` in ingest/sorted.rs pairs rows with both ends of the edges by id alone, whatever the type of the end. 77ff45b1 backdated all rows, so the fix is incomplete.
`control` gives the merchant another id. Right: as of 30 the account is unknown, or has zeros."""
from _common import *
from _input import *
import numpy as np, shoal
c = Cluster(28835, 1); m = 4 if CONTROL else 5
graph = shoal.import_graph(c.address, {"account": {"id": [0], "risk": [0.]}, "merchant": {"id": [m, 6]}}, {("account", "pays", "merchant"): {"src": [0], "dst": [6], "time": [10]}}, time="time", features={"account": ["risk"]}, scratch=c.dir)
must(c, "ingest", "--name", "f", "--node-type", "account", "--edge-type", "account,pays,merchant", "--nodes", put(c, "n.csv", "id,risk\n5,9\n"), "--edges", put(c, "e.csv", f"src,dst,time\n0,{m},20\n5,6,90\n"))
graph.bookmark("f")
try: got = graph.sample(("account", [5]), [1], input_time=[30])["account"].x.tolist()
except shoal.UnknownNode: verdict(False, "account 5 does not exist as of 30")
verdict(got == [[9]], f"account 5 first pays at 90, and as of 30 has the row {got}")
