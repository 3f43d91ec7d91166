"""What a graph should hold and what a batch should be, from the documents alone."""

import zlib
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

MASK, GOLDEN = 2**64 - 1, 0x9E3779B97F4A7C15
FLOAT8 = "float8_e4m3fn"


def float8_values() -> np.ndarray:
    """The value of each float8_e4m3fn that has no sign and is not NaN."""
    codes = np.arange(127)
    return np.where(codes < 8, codes * 2.0**-9, (8 + codes % 8) * 2.0 ** (codes // 8 - 10))


def mix(x):
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 & MASK
    x = (x ^ x >> 27) * 0x94D049BB133111EB & MASK
    return x ^ x >> 31


def shard(node, partitions):
    """The partition that holds an id's directory entry.

    This is the only rule in the model that is taken from Shoal's source and not its documents.
    """
    return (mix(node) >> 32) * partitions >> 32


def positions(seed, node, degree, fanout):
    """The positions in a neighbor list that are sampled, as docs/draw.md specifies them."""
    if fanout == -1 or degree <= fanout:
        return range(degree)
    state, drawn = mix(mix(seed + GOLDEN & MASK) ^ node), []
    for last in range(degree - fanout, degree):
        state = state + GOLDEN & MASK
        pick = mix(state) * (last + 1) >> 64
        drawn.append(last if pick in drawn else pick)
    return drawn


@dataclass(frozen=True)
class Spec:
    """Describes a generated graph. Every process can generate the same graph from it."""

    seed: int
    dim: int = 128
    dtype: str = "float32"
    directed: bool = False
    merge: bool = False
    nodes: int = 3000
    edges: int = 20000
    # The import's --row-step, or 0 for a graph without times.
    step: int = 0
    window: int = 0
    idle: bool = False
    # How many feeds are declared. None is ever idle.
    feeds: int = 0
    # Whether each column mostly holds a usual value, so that rows are packed when they are sent.
    usual: bool = False

    def ids(self):
        ids = np.random.default_rng(self.seed).integers(2**40, 2**63 - 1, self.nodes)
        ids[:3] = 0, 2**63 - 1, 2**32
        return ids

    def pairs(self):
        """The edges' ends. Degrees are skewed, with repeats, self-loops and some isolated nodes."""
        rng = np.random.default_rng([self.seed, 1])
        ends = (rng.random((2, self.edges)) ** 2.5 * (self.nodes - 50)).astype(int)
        return self.ids()[ends]

    def rows(self, tag, count):
        """The rows of the write with this `tag`. They are random bits, so they include all NaNs."""
        dtype = np.dtype("uint8" if self.dtype == FLOAT8 else self.dtype)
        rng, bits = np.random.default_rng([self.seed, 2, tag]), f"u{dtype.itemsize}"
        size = self.dim * dtype.itemsize
        x = np.frombuffer(rng.bytes(count * size), bits).reshape(count, self.dim)
        if self.usual:
            usual = np.frombuffer(np.random.default_rng([self.seed, 4]).bytes(size), bits).copy()
            usual[::3] = 0
            # Some rows have only usual values and some have none. Half of the other values differ
            # from the usual one in a single bit, as -0.0 does from 0.0.
            x = np.where(x & 64, x, usual ^ np.ones_like(x) << x % (8 * dtype.itemsize))
            shares = rng.choice([0, 0.5, 0.9, 0.9, 0.99, 1], (count, 1))
            x = np.where(rng.random(x.shape, np.float32) < shares, usual, x)
        # An import takes 8-bit rows as float16, which does not say which bits a NaN gets.
        if self.dtype == FLOAT8 and not tag:
            x = x - (x & 127 == 127)
        return x.view(dtype)

    def save(self, folder):
        x = self.rows(0, self.nodes).ravel()
        if self.dtype == FLOAT8:
            x = (float8_values()[x & 127] * np.where(x & 128, -1, 1)).astype(np.float16)
        x = pa.FixedSizeListArray.from_arrays(x, self.dim)
        pq.write_table(pa.table({"id": self.ids(), "x": x}), folder / "nodes.parquet")
        src, dst = self.pairs()
        pq.write_table(pa.table({"src": src, "dst": dst}), folder / "edges.parquet")


def digest(array):
    return zlib.crc32(np.ascontiguousarray(array).tobytes())


def summary(batch):
    """What the record keeps of a batch."""
    return {
        "n_id": digest(batch.n_id),
        "edge_index": digest(batch.edge_index),
        "x": None if batch.x is None else digest(batch.x),
        "nodes": [int(n) for n in batch.num_sampled_nodes],
        "edges": [int(n) for n in batch.num_sampled_edges],
    }


class Model:
    """The graph at one epoch. Applying writes moves it to later epochs, and it cannot go back."""

    def __init__(self, spec):
        self.spec, self.lists, self.rows, self.listed = spec, {}, {}, set()
        self.apply({"ids": spec.ids().tolist(), "tag": 0, "src": [], "dst": []})
        src, dst = spec.pairs().tolist()
        self.apply({"ids": [], "tag": 0, "src": src, "dst": dst})
        for entries in self.lists.values():
            entries.sort()

    def apply(self, write):
        rows = self.spec.rows(write["tag"], len(write["ids"]))
        for node, row in zip(write["ids"], rows, strict=True):
            self.rows[node] = row.tobytes()
            self.lists.setdefault(node, [])
        for src, dst in zip(write["src"], write["dst"], strict=True):
            self.list(dst, src)
            if not self.spec.directed and src != dst:
                self.list(src, dst)

    def list(self, node, neighbor):
        if self.spec.merge:
            if (node, neighbor) in self.listed:
                return
            self.listed.add((node, neighbor))
        self.lists.setdefault(node, []).append(neighbor)

    def x(self, ids):
        return zlib.crc32(b"".join([self.rows.get(node, b"") for node in ids]))

    def sample(self, seeds, fanouts, seed, features=True):
        """The batch's summary, and its nodes."""
        place = {node: at for at, node in enumerate(seeds)}
        neighbors, drawers, nodes, edges, start = [], [], [len(seeds)], [], 0
        for fanout in fanouts:
            frontier, before = list(place)[start:], len(drawers)
            for at, node in enumerate(frontier, start):
                entries = self.lists.get(node, [])
                for position in positions(seed, node, len(entries), fanout):
                    neighbors.append(place.setdefault(entries[position], len(place)))
                    drawers.append(at)
            start += len(frontier)
            nodes.append(len(place) - start)
            edges.append(len(drawers) - before)
        n_id = list(place)
        return {
            "n_id": digest(np.array(n_id, np.int64)),
            "edge_index": digest(np.array([neighbors, drawers], np.int64)),
            "x": self.x(n_id) if features else None,
            "nodes": nodes,
            "edges": edges,
        }, n_id
