"""Doubled data, a slip. X7, and docs/export-and-ingest.md: with ids, a run notices "new files that are mostly old edges". A new file holds nothing but 30 edges of a finished one, with the same ids and times (an hour that is exported again).
All are written twice with no error, if the feed has never deleted a file. 77ff45b1 has it too, but did not promise this.
Cause: `Lookup::check` in ingest/lookup.rs returns early when all files are still there, and repeats.rs knows only four samples of the old file.
`control` deletes the finished file first. Right: the run is refused, and writes nothing."""
from _common import *
from _input import *
import numpy as np, shoal
c = Cluster(28841, 1)
graph = shoal.import_graph(c.address, {"id": range(1000)}, {"src": [0], "dst": [1], "time": [0], "e_id": [-1]}, time="time", edge_id="e_id", directed=True, scratch=c.dir)
table = lambda ids: "src,dst,time,e_id\n" + "".join(f"{i},2,{i},{i}\n" for i in ids)
run = "ingest", "--name", "f", "--edges", f"{c.dir}/feed"
day = put(c, "feed/day.csv", table(range(1000))); must(c, *run)
if CONTROL: os.unlink(day)
put(c, "feed/hour.csv", table(range(400, 430))); error = refusal(c, *run)
graph.bookmark("f"); got = int(graph.degree([2])[0])
verdict(got != 1000, f"1000 payments are {got} edges; the error: {error}")
