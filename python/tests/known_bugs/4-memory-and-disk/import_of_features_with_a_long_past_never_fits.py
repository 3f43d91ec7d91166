"""Refusal, plain use. H1 and docs/long-history.md: a history "far larger than the servers' memory ... needs no option". N6: `import_features` gives a live graph a group with its past.
A table has 3 million versions of 20,000 nodes. An import takes it on a server of 256 MiB. `import_features` fills that server's memory at about 1.9 million and fails,
however slowly it is sent, and every run starts afresh.
Cause: `due_sealing` in crates/graph/src/replica seals no group that is hidden, so every version of the past stays in the index until the end, though the command sends them in order of time.
The command also gives up at the first refusal that says "send the write again later", whatever its `--patience`.
`control` imports the same table. Right: the group appears."""
from _operators import *
import shoal
N, M = 20_000, 3_000_000; c = Cluster(7735, 1, pre=lambda i: ["prlimit", f"--rss={256 << 20}"]); edges = {"src": [0], "dst": [1], "t": [M // N]}
past = table(c, "past", id=np.arange(M) % N, t=np.arange(M) // N, v=np.arange(M, dtype=np.float32))
graph = shoal.import_graph(c.address, past, edges, time="t", features={"v": ["v"]}) if CONTROL else shoal.import_graph(c.address, {"id": np.arange(N)}, edges, time="t")
if not CONTROL and (r := run(c, "import-features", "--name", "v", "--table", past, "--time", "t")).returncode: verdict(True, f"the command said: {said(r)}")
row = shoal.connect(c.address, timeout=30).features([7], features=["v"], input_time=100).features["v"][0, 0]
verdict(row != 100 * N + 7, f"the past can be read, and node 7 had {row} at the time 100")
