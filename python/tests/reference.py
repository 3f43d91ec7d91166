"""A small graph, and the batches that the documents say it must give."""

import re
from collections import defaultdict

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from cluster import ROOT


def code_blocks(document):
    """The language and the text of each fenced block in a document."""
    return re.findall(r"^```(\w+)\n(.*?)^```$", (ROOT / document).read_text(), re.M | re.S)


def documented_draw():
    names = {}
    exec(code_blocks("docs/draw.md")[0][1], names)
    return names["positions"]


positions = documented_draw()


def write_parquet(folder, ids, x, src, dst):
    rows = pa.FixedSizeListArray.from_arrays(x.ravel(), x.shape[1])
    pq.write_table(pa.table({"id": ids, "x": rows}), folder / "nodes.parquet")
    pq.write_table(pa.table({"src": src, "dst": dst}), folder / "edges.parquet")
    return folder


class Reference:
    """Undirected, with repeats and self-loops. Half the ids count from 0; the rest are huge."""

    def __init__(self, nodes=1000, edges=8000, dim=6):
        rng = np.random.default_rng(0)
        self.ids = np.concatenate([np.arange(nodes // 2), rng.integers(2**62, 2**63, nodes // 2)])
        self.x = rng.standard_normal((nodes, dim), np.float32)
        self.src, self.dst = self.ids[(rng.random((2, edges)) ** 2 * nodes).astype(int)]
        self._row = {node: at for at, node in enumerate(self.ids.tolist())}
        self._lists = defaultdict(list)
        for a, b in zip(self.src.tolist(), self.dst.tolist(), strict=True):
            self._lists[b].append(a)
            if a != b:
                self._lists[a].append(b)

    def write(self, folder):
        return write_parquet(folder, self.ids, self.x, self.src, self.dst)

    def rows(self, ids):
        return self.x[[self._row[node] for node in ids.tolist()]]

    def check(self, batch, seeds, fanouts):
        """Fails unless `batch`, of arrays or of tensors, is exactly right."""
        place = {int(node): at for at, node in enumerate(seeds)}
        edges, nodes_per_hop, edges_per_hop = [], [len(place)], []
        for fanout in fanouts:
            for node in list(place)[sum(nodes_per_hop[:-1]) :]:
                neighbors = sorted(self._lists[node])
                for at in positions(batch.seed, node, len(neighbors), fanout):
                    edges.append([place.setdefault(neighbors[at], len(place)), place[node]])
            nodes_per_hop.append(len(place) - sum(nodes_per_hop))
            edges_per_hop.append(len(edges) - sum(edges_per_hop))
        assert batch.n_id.tolist() == list(place)
        assert batch.edge_index.T.tolist() == edges
        assert batch.num_sampled_nodes == nodes_per_hop
        assert batch.num_sampled_edges == edges_per_hop
        assert batch.x.tolist() == self.rows(batch.n_id).tolist()
