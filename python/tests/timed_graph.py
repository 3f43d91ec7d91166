"""A small graph with times and edge data, and what its batches should be, in plain Python."""

import numpy as np

import shoal

NODES, EDGES, SPAN = 120, 900, 100


class TimedGraph:
    """Each node has a row from time 0, and some get more. Many edges have the same time."""

    def __init__(self):
        rng = np.random.default_rng(0)
        src, dst = rng.integers(NODES, size=(2, EDGES))
        self.edges = {"src": src, "dst": dst, "time": rng.integers(1, SPAN + 1, EDGES)}
        self.edges |= {"edge_attr": rng.random((EDGES, 2), np.float32), "e_id": np.arange(EDGES)}
        later = rng.choice(NODES * SPAN, 3 * NODES, replace=False)
        ids, times = np.r_[:NODES, later % NODES], np.r_[[0] * NODES, later // NODES + 1]
        self.nodes = {"id": ids, "time": times, "x": np.c_[ids, times].astype(np.float32)}

    def load(self, cluster, **options):
        columns = {"time": "time", "edge_attr": "edge_attr", "edge_id": "e_id"}
        shoal.import_graph(cluster.address, self.nodes, self.edges, **columns | options)
        return cluster.connect()

    def row(self, node, time, step=1):
        """A row is its node's id and its own time."""
        times = self.nodes["time"][self.nodes["id"] == node]
        return [node, times[times <= time // step * step].max()]

    def entries(self, node, earliest, latest):
        """The ids of the edges in a node's undirected list, in its order."""
        src, dst, time = (self.edges[name] for name in ("src", "dst", "time"))
        found = np.flatnonzero(
            ((src == node) | (dst == node)) & (earliest <= time) & (time <= latest)
        )
        return sorted(found, key=lambda edge: (time[edge], src[edge] + dst[edge] - node, edge))


def arrays(batch):
    """Everything in a batch that must replay."""
    names = ("n_id", "edge_index", "x", "time", "edge_attr", "e_id", "batch")
    return [np.asarray(getattr(batch, name)).tobytes() for name in names]
