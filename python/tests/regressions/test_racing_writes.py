"""Writes that create the same nodes at once, through different gateways."""

from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from typing import Any

import numpy as np


def test_a_large_write_survives_the_creation_of_a_node_between_its_look_ups(servers: Any) -> None:
    cluster = servers(3).up().load(100, 500, 1)
    graphs = [cluster.connect() for _ in range(6)]
    for number, graph in enumerate(graphs):
        ids = np.arange(5000) + 5000 * (number + 1)
        edges = {"src": np.tile(ids, 100), "dst": np.ones(500_000, int)}
        with ThreadPoolExecutor() as pool:
            large = pool.submit(graph.write, ids=ids, x=np.ones((len(ids), 1), "f4"), **edges)
            for node, rival in zip(ids, cycle(graphs)):
                if large.done():
                    break
                rival.write(ids=[node], x=[[1.0]])
            large.result()
        assert set(graph.degree(ids)) == {100}
