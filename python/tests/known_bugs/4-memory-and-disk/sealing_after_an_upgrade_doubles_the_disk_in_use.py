"""docs/memory.md: a sealed entry takes "about the same" on disk, and docs/storage.md: a merge "needs room for one more stripe".
A graph with times is upgraded from format 11, so all its lists are sealed at once. Its disk has room.
Cause: the checkpoints of the last minute are kept for a restore, with every file that has been replaced since (crates/server/src/replicas/earlier.rs).
`control` leaves those out of the sum. Right: the disk in use grows by less than half. It needs SHOAL_FORMAT_11."""
from _operators import *
from _storage import files, until
use(11); c = Cluster(7400, 1); rng = np.random.default_rng(0); N = 1_200_000
must(c, "import", "--edges", table(c, "e", src=rng.integers(1000, size=N), dst=rng.integers(1000, size=N), time=np.arange(N)), "--time", "time", "--partitions", 3, "--partitioner", "hash", "--scratch", c.dir)
def used(): return int(subprocess.run(["du", "-sm", *["--exclude=earlier"] * CONTROL, f"{c.dir}/d0/graphs"], capture_output=True).stdout.split()[0])
def size(path):
    try: return os.path.getsize(path)
    except FileNotFoundError: return 0
stop(c, 0); use(); c.start(0); assert c.healthy(); before = used(); must(c, "upgrade"); seen = []
must(c, "ingest", "--name", "feed", input=lines(dict(src=1, dst=2, time=N)))
def is_sealed(): seen.append(used()); return sum(map(size, files(c, 0, "edge-times"))) < 4 * N
assert until(is_sealed, 300)
verdict(max(seen) > 1.5 * before, f"{before} MiB peaked at {max(seen)}")
