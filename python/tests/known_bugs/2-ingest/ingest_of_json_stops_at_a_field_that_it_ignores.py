"""Refusal. A regression: 77ff45b1 takes the line. docs/export-and-ingest.md: other fields "are ignored". An unused memo that was cut in the middle of an emoji, as JavaScript writes it, stops the feed at every run.
Cause: `Fields` in ingest/line.rs parses every field as a Value. `control` has the whole emoji. Right: the edge is written."""
from _common import *
from _input import *
import numpy as np, shoal
c = Cluster(28843, 1)
graph = shoal.import_graph(c.address, {"id": range(20), "r": [0.] * 20}, {"src": [0], "dst": [1]}, features=["r"], directed=True, scratch=c.dir)
error = refusal(c, "ingest", "--name", "f", input=json.dumps({"src": 3, "dst": 2, "memo": chr(0x1F600 if CONTROL else 0xD83D)}) + "\n")
verdict(error, f"the error: {error}")
