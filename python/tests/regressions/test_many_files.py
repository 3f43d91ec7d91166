"""A replica may have more files than its server may open."""

import numpy as np

import shoal
from cluster import eventually

STEPS, OPEN_FILES = 200, 192


def test_more_steps_expire_at_once_than_files_may_be_open(servers):
    cluster = servers(1, "--retention", "1s")
    cluster.wrappers[0] += ["prlimit", f"--nofile={OPEN_FILES}"]
    cluster.up()
    # A step is sealed by itself if it has 1 MiB.
    ids, times = np.tile(np.arange(32), STEPS), np.repeat(np.arange(STEPS), 32)
    nodes = {"id": ids, "t": times, "x": np.ones((len(ids), 8192), np.float32)}
    edges = {"src": [0, 0], "dst": [1, 1], "t": [0, STEPS]}
    shoal.import_graph(cluster.address, nodes, edges, time="t", partitions=1)

    def sealed():
        return len(list(cluster.data(0).glob("graphs/*/replicas/*/*/sealed.*")))

    assert sealed() > OPEN_FILES
    cluster.connect().set_window(10, force=True)
    eventually(lambda: sealed() <= 12)
    assert cluster.connect().features([0], input_time=STEPS - 5).x[0, 0] == 1
