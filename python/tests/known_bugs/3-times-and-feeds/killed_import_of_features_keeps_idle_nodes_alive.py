"""Wrong answer. docs/types.md says of `import_features`: "If the command fails, nothing appears". With `--drop-idle`, a node with no row or edge in the window is unknown.
An import is killed part way, and no epoch has its group. But the nodes whose rows it had sent outlive the window, with their old features.
Cause: a row of a hidden group counts as its node's activity from its commit on, and nothing takes that back. `control` runs no import."""
import signal, subprocess, time
import pyarrow as pa, pyarrow.parquet as pq
from _common import *
from _history import *
N = 100_000
c = Cluster(27515, 1); g = small(c, n=N, window=100, drop_idle=True); g.write(src=[1], dst=[2], time=45); before = g.write(src=[1], dst=[2], time=90).epoch
rows = pa.FixedSizeListArray.from_arrays(np.ones(N * 256, "f4"), 256)
pq.write_table(pa.table({"id": np.arange(1, N + 1), "t": np.full(N, 80), "v": rows}), f"{c.dir}/v.parquet")
if not CONTROL:
    job = subprocess.Popen([BIN, "import-features", "--cluster", c.address, "--name", "v", "--table", f"{c.dir}/v.parquet", "--time", "t"])
    while g.bookmark("none") == b"" and g.snapshot().epoch < before + 3:
        assert job.poll() is None
        job.send_signal(signal.SIGCONT); time.sleep(0.02); job.send_signal(signal.SIGSTOP)
    job.kill(); job.wait()
g.write(src=[1], dst=[2], time=130)
assert list(g.feature_names) == ["x"]
verdict(g.num_nodes != 2, f"two nodes have a row or an edge since the horizon, and the graph has {g.num_nodes}")
