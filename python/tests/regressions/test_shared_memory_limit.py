"""A server's rows give way to a trainer in the same control group before the kernel kills it."""

import subprocess
import sys
from collections.abc import Callable

import numpy as np

from hazards import limit_memory
from servers import Servers
from test_budget import peak_mib

NODES = 1_250_000
TRAINER = """
import sys, numpy, shoal
graph = shoal.connect(sys.argv[1], cache_bytes=0, timeout=120)
seeds = numpy.concatenate(list(graph.ids()))[: 12 * 1024]
assert all(it.x.any() for it in shoal.Loader(graph, [15, 10], seeds, batch_size=1024, prefetch=2))
"""


def test_a_trainer_starts_beside_a_server_that_is_full_of_rows(
    servers: Callable[..., Servers],
) -> None:
    cluster = servers(1)
    limit_memory(cluster, 1500)
    size = ["--nodes", NODES, "--edges", 7 * NODES, "--dim", 256]
    cluster.up().must("import", "--generate", "flat", *size, "--scratch", cluster.folder)
    graph = cluster.connect(cache_bytes=0, same_host=False)
    for ids in np.array_split(np.concatenate(list(graph.ids())), 200):
        graph.features(ids)
    assert peak_mib(cluster, 0) > 1200

    trainer = [*cluster.wrappers[0], sys.executable, "-c", TRAINER, cluster.address]
    assert (subprocess.run(trainer).returncode, cluster.is_running(0)) == (0, True)
