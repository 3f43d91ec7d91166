"""A graph with times, from docs/time.md, docs/clock.md, docs/window.md and docs/draw.md alone."""

from bisect import bisect_left, bisect_right, insort
from itertools import accumulate
from operator import itemgetter

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from model import GOLDEN, MASK, digest, float8_values, mix, positions

PAST = 1000  # the imported times are below this
NEVER = 2**63 - 1
FIELDS = ("n_id", "edge_index", "batch", "time", "edge_attr", "e_id")
TIME = itemgetter(0)


def attributes(e_id):
    """Computes edges' attributes from their ids, so that the record needs only the ids."""
    e_id = np.asarray(e_id, np.int64)
    return np.stack([e_id % 1009, e_id % 13 / 4], axis=1).astype(np.float32)


def imported(spec):
    """The versions of the rows as (id, time), and the edges as (src, dst, time, e_id)."""
    rng, ids = np.random.default_rng([spec.seed, 3]), spec.ids().tolist()
    born = {node: int(rng.integers(-50, 400)) * (at >= 100) for at, node in enumerate(ids)}
    versions = list(born.items())
    for node in ids[:1000]:
        later = set(rng.integers(born[node] + 1, PAST, rng.integers(5)).tolist())
        versions += [(node, time) for time in sorted(later)]
    edges = []
    for src, dst in zip(*spec.pairs().tolist(), strict=True):
        time = max(int(rng.integers(PAST)) // 4 * 4, born[src], born[dst])
        edges.append((src, dst, time, int(rng.integers(-(2**62), 2**62))))
    return versions, edges


def save(spec, folder):
    """Writes the input, and returns the import's options."""
    versions, edges = imported(spec)
    ids, times = zip(*versions, strict=True)
    x = pa.FixedSizeListArray.from_arrays(spec.rows(0, len(ids)).ravel(), spec.dim)
    pq.write_table(pa.table({"id": ids, "t": times, "x": x}), folder / "nodes.parquet")
    table = dict(zip(["src", "dst", "t", "e"], zip(*edges, strict=True), strict=True))
    table["a"], table["b"] = attributes(table["e"]).T.copy()
    pq.write_table(pa.table(table), folder / "edges.parquet")
    options = ["--time", "t", "--edge-id", "e", "--edge-attr", "a,b", "--row-step", spec.step]
    return options + ["--window", spec.window] * bool(spec.window) + ["--drop-idle"] * spec.idle


def eight_bits(x):
    """Rounds to the nearest float8_e4m3fn, with ties to even, and clamps to ±448."""
    values = float8_values()
    middles, size = ((values[1:] + values[:-1]) / 2).astype(np.float32), np.abs(x)
    down, up = (np.searchsorted(middles, size, side) for side in ("left", "right"))
    code = np.where(np.isnan(x), 0x7F, np.where(down % 2, up, down))
    return (code | np.signbit(x) << 7).astype(np.uint8)


def rounded(x, dtype):
    """Rounds float32 to a 16-bit or 8-bit type, to the nearest value and with ties to even."""
    if dtype == "float8_e4m3fn":
        return eight_bits(x)
    if dtype == "float16":
        with np.errstate(all="ignore"):
            return x.astype(np.float16)
    bits = x.view(np.uint32).astype(np.uint64)
    return np.where(np.isnan(x), 0x7FFF, bits + 0x7FFF + (bits >> 16 & 1) >> 16).astype(np.uint16)


def row_digest(x, dtype):
    """A digest of rows. If they were rounded, all NaNs count as the same one.

    The documents do not say which bits a NaN has after rounding.
    """
    if dtype is None:
        return digest(x)
    if dtype == "float8_e4m3fn":
        return digest(np.where(x == 0xFF, np.uint8(0x7F), x))
    bits, infinity = x.view(np.uint16), 0x7C00 if dtype == "float16" else 0x7F80
    return digest(np.where(bits & 0x7FFF > infinity, np.uint16(0x7FFF), bits))


class TimedModel:
    """The graph after some number of writes.

    It keeps expired edges and idle nodes, and leaves them out when it is read.
    """

    def __init__(self, spec):
        self.spec, self.lists, self.rows, self.active = spec, {}, {}, {}
        # Each node's latest `row_time`, and the time that each feed has reached.
        self.given, self.reached = {}, [-NEVER] * spec.feeds
        # The nodes that this epoch has created without a `row_time`, with the times of their rows.
        self.epoch, self.undated, self.superseded = None, {}, 0
        # The window, and the horizon when that last changed.
        self.window, self.floor = spec.window, -NEVER
        # Each row step with the time from which it holds, and the latest time that was written.
        self.steps, self.latest = [(-NEVER, spec.step)], -NEVER
        # How often a batch has reached a node before its first row.
        self.unborn = 0
        versions, edges = imported(spec)
        for (node, time), row in zip(versions, spec.rows(0, len(versions)), strict=True):
            self.version(node, time, row.tobytes())
            self.given[node] = time
        for edge in edges:
            self.edge(*edge, edge[2])
        for entries in self.lists.values():
            entries.sort()
        self.clock = max(edge[2] for edge in edges)

    @property
    def horizon(self):
        return max(self.clock - self.window, self.floor) if self.window else -NEVER

    def change(self, rule: str, length: int) -> None:
        if rule == "window":
            self.floor, self.window = self.horizon, length
            return
        self.steps = [step for step in self.steps if step[0] <= self.latest]
        old = self.steps[-1][1]
        self.steps.append(((self.latest // old + 1) * old, length))

    def start(self, time: int) -> int:
        """The start of the row step that holds a time."""
        since, length = self.steps[bisect_right(self.steps, time, key=TIME) - 1]
        return max(since, time // length * length)

    def exists(self, node, time=NEVER):
        if node not in self.rows or self.rows[node][0][0] > time:
            return False
        return not self.spec.idle or self.active[node] >= self.horizon

    def version(self, node, time, row):
        versions = self.rows.setdefault(node, [])
        versions.append((max(time, versions[-1][0]) if versions else time, row))
        self.undated.get(node, []).append(time)
        self.lists.setdefault(node, [])
        self.latest = max(self.latest, time)
        self.active[node] = max(self.active.get(node, time), time)

    def edge(self, src, dst, time, e_id, own_time):
        """Adds an edge that became known at `time`."""
        insort(self.lists.setdefault(dst, []), (time, src, e_id, own_time), key=TIME)
        if not self.spec.directed and src != dst:
            insort(self.lists.setdefault(src, []), (time, dst, e_id, own_time), key=TIME)
        self.latest = max(self.latest, time)
        for node in src, dst:
            self.active[node] = max(self.active.get(node, time), time)

    def apply(self, write, epoch=None):
        """Applies a write, and returns any missing nodes for which it should have been refused."""
        if epoch != self.epoch:
            self.epoch, self.undated = epoch, {}
        self.superseded = 0
        times = [max(time, self.clock) for time in write["time"]]
        edges = zip(write["src"], write["dst"], times, write["e_id"], write["time"], strict=True)
        edges, first = sorted(edges, key=itemgetter(2)), {}
        for src, dst, time, *_ in reversed(edges):
            first[src] = first[dst] = time
        last, rows = max(times, default=self.clock), self.spec.rows(write["tag"], len(write["ids"]))
        absent = {node for node in [*first, *write["ids"]] if not self.exists(node)}
        given = write.get("row_time")
        for node in absent:
            self.rows.pop(node, None)
            self.given[node] = -NEVER
            if self.spec.feeds and not (given and node in write["ids"]):
                self.undated[node] = []
        for at, node in sorted(
            enumerate(write["ids"]), key=lambda row: given[row[0]] if given else 0
        ):
            if write.get("keep_rows") and node not in absent:
                continue
            default = first.get(node, last) if node in absent else last
            time = max(given[at], self.clock) if given else default
            if (given[at] if given else time) < self.given[node]:
                self.superseded += 1
                self.active[node] = max(self.active[node], time)
                continue
            self.given[node] = given[at] if given else self.given[node]
            self.version(node, time, rows[at].tobytes())
        missing = absent - set(write["ids"])
        for node in missing:
            self.version(node, first[node], bytes(self.spec.dim * 4))
        for edge in edges:
            self.edge(*edge)
        self.move_clock(write.get("feed"), max([last, *(given or [])]))
        return set() if write.get("create_missing") else missing

    def move_clock(self, feed: int | None, latest: int) -> None:
        """Moves the clock after a write. A new node without a `row_time` is no later than that."""
        if feed is not None:
            self.reached[feed] = max(self.reached[feed], latest)
        self.clock = max(self.clock, min(self.reached, default=latest))
        for node, (first, *rest) in self.undated.items():
            times = accumulate([min(first, self.clock), *rest], max)
            self.rows[node] = [(t, row) for t, (_, row) in zip(times, self.rows[node], strict=True)]

    def x(self, ids, times=None, dtype=None, seeds=NEVER):
        """The rows' digest. Each node after the `seeds` has zeros until its first row."""
        found, zeros = [], [(0, bytes(self.spec.dim * 4))]
        for at, node in enumerate(ids):
            versions = self.rows.get(node) or zeros
            if times and at >= seeds and times[at] < versions[0][0]:
                versions = zeros
                self.unborn += 1
            start = self.start(times[at]) if times else NEVER
            found.append(versions[max(bisect_right(versions, start, key=TIME) - 1, 0)][1])
        x = np.frombuffer(b"".join(found), np.float32)
        return row_digest(rounded(x, dtype) if dtype else x, dtype)

    def between(self, node, low=-NEVER, high=NEVER):
        entries, low = self.lists.get(node, []), max(low, self.horizon)
        return entries[bisect_left(entries, low, key=TIME) : bisect_right(entries, high, key=TIME)]

    def sample(self, seeds, fanouts, seed, options):
        """The batch's summary, and its nodes."""
        times, width = options.get("input_time"), options.get("time_window")
        apart = bool(times or options.get("disjoint"))
        place = {(at * apart, node): at for at, node in enumerate(seeds)}
        columns, nodes, edges, start = [], [len(seeds)], [], 0
        for fanout in fanouts:
            frontier, before = list(place)[start:], len(columns)
            for at, (root, node) in enumerate(frontier, start):
                high, own = times[root] if times else NEVER, seed
                entries = self.between(node, -NEVER if width is None else high - width, high)
                if apart:
                    own = mix(mix(seed + GOLDEN & MASK) ^ seeds[root]) + GOLDEN & MASK
                    own = mix(own ^ high & MASK)
                picks = positions(own, node, len(entries), fanout)
                if options.get("temporal_strategy") == "last":
                    picks = range(len(entries) - len(picks), len(entries))
                for _, neighbor, e_id, time in map(entries.__getitem__, picks):
                    columns.append((place.setdefault((root, neighbor), len(place)), at, time, e_id))
            start += len(frontier)
            nodes.append(len(place) - start)
            edges.append(len(columns) - before)
        roots, n_id = np.array(list(place), np.int64).T
        columns = np.array(columns, np.int64).reshape(-1, 4).T
        arrays = n_id, columns[:2], roots, columns[2], attributes(columns[3]), columns[3]
        want = {name: digest(array) for name, array in zip(FIELDS, arrays, strict=True)}
        n_id, times = n_id.tolist(), times and [times[root] for root in roots]
        x = self.x(n_id, times, options.get("dtype"), len(seeds))
        want.update(x=x, nodes=nodes, edges=edges)
        return {**want, "batch": want["batch"] if apart else None}, n_id
