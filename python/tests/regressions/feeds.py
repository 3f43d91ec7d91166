"""Small graphs with times, and the feeds that write to them."""

import itertools
from functools import partial

import numpy as np

import shoal

PAYS, USES = ("account", "pays", "shop"), ("account", "uses", "device")
NAMES = (f"fed-{number}" for number in itertools.count())


def load(cluster, nodes, edges, **options):
    """Imports a graph with times under a new name."""
    options = {"name": next(NAMES), "time": "t", "partitions": 2} | options
    shoal.import_graph(cluster.address, nodes, edges, **options)
    return cluster.connect(graph=options["name"])


def small(cluster, **options):
    """The nodes 1, 2 and 3, each with zeros from the time 0, and one edge at that time."""
    nodes = {"id": [1, 2, 3], "t": [0, 0, 0], "x": np.zeros((3, 1), np.float32)}
    return load(cluster, nodes, {"src": [1], "dst": [2], "t": [0]}, **options)


def declare(graph, idle_after="1h"):
    """Declares a fast and a slow feed, and returns the `write` of each."""
    graph.set_feeds(["fast", "slow"], idle_after=idle_after)
    return writers(graph)


def writers(graph):
    return [partial(graph.write, bookmark=(name, "", "")) for name in ("fast", "slow")]


def rows(graph, node, times, group="x"):
    """A node's feature as of each time, or None where it does not exist yet."""

    def as_of(time):
        try:
            return graph.features([node], input_time=time, features=[group]).features[group].item()
        except shoal.UnknownNode:
            return None

    return [as_of(time) for time in times]
