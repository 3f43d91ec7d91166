"""The importer's memory follows the nodes, and not their versions or the longest list."""

import os
import subprocess
import time
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from cluster import BIN
from servers import Servers

LIMIT = 160 << 20


def import_within_limit(cluster: Servers, nodes: Any, edges: Any, *more: str) -> None:
    words = [BIN / "shoal", "import", "--cluster", cluster.address, "--memory", str(LIMIT), *more]
    words += ["--time", "t", "--partitioner", "hash", "--scratch", cluster.folder]
    for name, table in [("nodes", nodes), ("edges", edges)]:
        pq.write_table(pa.table(table), cluster.folder / name, row_group_size=1 << 16)
        words += [f"--{name}", cluster.folder / name]
    with subprocess.Popen(words, stdout=subprocess.DEVNULL) as importer:
        peak = 0
        while not os.waitid(os.P_PID, importer.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            status = Path(f"/proc/{importer.pid}/status").read_text()
            peak = max(peak, int(status.partition("VmHWM:")[2].partition("kB")[0] or 0) << 10)
            time.sleep(0.01)
    assert importer.returncode == 0
    assert 0 < peak < LIMIT


def test_versions_of_rows_are_not_counted_as_nodes(servers: Any) -> None:
    cluster, rows = servers(1).up(), np.arange(1 << 20)
    nodes = {"id": rows % 8192, "t": rows // 8192, "x": np.float32(rows)}
    import_within_limit(cluster, nodes, {"src": [1], "dst": [2], "t": [200]})
    assert cluster.connect().features([5], input_time=100).x.item() == 100 * 8192 + 5


def test_a_long_list_with_times_is_sorted_on_disk(servers: Any) -> None:
    cluster, count = servers(1).up(), 1_500_000
    times = np.random.default_rng(0).permutation(count)
    edges = {"src": times % 100, "dst": times * 0, "t": times, "n": -times}
    import_within_limit(cluster, {"id": range(100)}, edges, "--edge-id", "n", "--directed")
    batch = cluster.connect().sample([0], [-1])
    assert np.array_equal(batch.time, np.arange(count))
    assert np.array_equal(batch.e_id, -batch.time)
    assert np.array_equal(batch.n_id[batch.edge_index[0]], batch.time % 100)
