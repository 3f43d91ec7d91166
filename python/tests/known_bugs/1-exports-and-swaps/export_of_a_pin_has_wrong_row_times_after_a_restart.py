"""docs/export-and-ingest.md: "shoal_row_time has the latest row_time that the node was given, so the copy supersedes the same rows." The rule, "An export is the whole graph".
An epoch is pinned, as before a risky backfill, and the server is restarted later. shoal export --epoch then gives, with no warning, a later row_time for each node that
has been written since. The restored graph leaves out the feed's late rows, which the original took. It was also seen on five servers after one was killed or wiped.
Cause: crates/cli/src/export/mod.rs asks for exact times, and warns, only if it records bookmarks. With --epoch it takes any replica's guess (graph/src/view/rows.rs, last_writes).
Severity: medium (rows are left out of a restored graph). With `control` the server is not restarted."""
from _operators import *
import shoal, warnings
warnings.simplefilter("ignore")
c = Cluster(23420, 1, "--retention", "2s"); old = shoal.import_graph(c.address, {"id": [1, 2], "time": [0, 0], "x": np.zeros((2, 1), "f4")}, {"src": [1], "dst": [2], "time": [4]}, time="time")
old.write(src=[1], dst=[2], time=[50]); row = lambda graph, value, t: graph.write(ids=[1], x=np.float32([[value]]), row_time=[t])
row(old, 1, 10); pinned = old.snapshot(); pinned.pin("before"); row(old, 2, 11); row(old, 3, 20)
for _ in range(12): old.write(src=np.full(50000, 2), dst=np.full(50000, 2), time=50); time.sleep(.7)  # until a checkpoint
if not CONTROL: stop(c, 0); c.start(0); assert c.healthy()
done = must(c, "export", "--out", f"{c.dir}/backup", "--epoch", pinned.epoch)
must(c, "import", "--graph", "next", *shlex.split(done.stdout.splitlines()[-1])[4:]); new = shoal.connect(c.address, graph="next"); row(new, 2, 11)
have = new.features([1]).x.item(); verdict(have != 2, f"the original took the row 2.0 after the pin. Given the same write, the copy has {have}. The export warned: {done.stderr!r}")
