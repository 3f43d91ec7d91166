"""A graph with times, from docs/time.md, docs/clock.md, docs/window.md and docs/draw.md alone."""

from bisect import bisect_left, bisect_right, insort
from itertools import count
from operator import itemgetter
from typing import NamedTuple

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
    """Rounds float32 to a 16-bit or 8-bit type, to the nearest finite value, with ties to even."""
    if dtype == "float8_e4m3fn":
        return eight_bits(x)
    most = np.float32(65504 if dtype == "float16" else 255 * 2.0**120)
    with np.errstate(all="ignore"):
        x = np.where(np.isfinite(x), x.clip(-most, most), x)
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


class Version(NamedTuple):
    time: int
    commit: int  # It orders rows with the same time, and is 0 for an imported one.
    given: int
    row: bytes


class TimedModel:
    """The graph after some number of writes.

    It keeps expired edges and idle nodes, and leaves them out when it is read.
    """

    def __init__(self, spec):
        self.spec, self.lists, self.rows, self.active = spec, {}, {}, {}
        # The time that each feed has reached.
        self.reached, self.commits, self.superseded = [-NEVER] * spec.feeds, count(1), 0
        # For each written node, what its first row becomes if a slower feed creates it sooner.
        self.first_rows = {}
        # The window, and the horizon when that last changed.
        self.window, self.floor = spec.window, -NEVER
        # Each row step with the time from which it holds, and the latest time that was written.
        self.steps, self.latest = [(-NEVER, spec.step)], -NEVER
        # How often a batch has reached a node before its first row.
        self.unborn = 0
        versions, edges = imported(spec)
        for (node, time), row in zip(versions, spec.rows(0, len(versions)), strict=True):
            self.rows.setdefault(node, []).append(Version(time, 0, time, row.tobytes()))
            self.note(node, time)
        for edge in edges:
            self.edge(*edge, edge[2])
        for entries in self.lists.values():
            entries.sort()
        self.clock = self.written = max(edge[2] for edge in edges)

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

    def version(self, node: int, new: Version) -> None:
        """Gives a row its place, unless one before it or an imported one was given a later time."""
        versions = self.rows[node]
        bar = max(it.given for it in versions if it.time <= new.time or it.commit == 0)
        if (new.given if new.given > -NEVER else new.time) < bar:
            self.superseded += 1
        else:
            insort(versions, new)

    def note(self, node: int, time: int) -> None:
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

    def in_doubt(self, write: dict) -> set[int]:
        """A write's nodes that are alive by the clock, and idle by the time of its own feed."""
        if not self.spec.idle or "feed" not in write:
            return set()
        nodes = filter(self.exists, {*write["ids"], *write["src"], *write["dst"]})
        return {it for it in nodes if self.active[it] < self.reached[write["feed"]] - self.window}

    def apply(self, write):
        """Applies a write, and returns any missing nodes for which it should have been refused."""
        self.superseded = 0
        times = [max(time, self.clock) for time in write["time"]]
        edges = zip(write["src"], write["dst"], times, write["e_id"], write["time"], strict=True)
        edges, first = sorted(edges, key=itemgetter(2)), {}
        for src, dst, time, *_ in reversed(edges):
            first[src] = first[dst] = time
        last = max(times, default=self.written)
        absent = {node for node in [*first, *write["ids"]] if not self.exists(node)}
        for node in absent:
            self.rows[node], self.first_rows[node] = [], None
        given = write.get("row_time") or [-NEVER] * len(write["ids"])
        rows = zip(given, write["ids"], self.spec.rows(write["tag"], len(given)), strict=True)
        for row_time, node, row in sorted(rows, key=TIME):
            is_dated = row_time > -NEVER
            time = max(row_time, self.clock) if is_dated else last
            version = Version(
                time, next(self.commits), row_time if is_dated else time, row.tobytes()
            )
            later = None if write.get("keep_rows") else version
            start = time if is_dated else first.get(node, last)
            if first.get(node, start) < start:
                self.create(node, first[node])
            if not self.create(node, start, version, later) and later:
                self.version(node, later)
            # Every row is activity, even one that is left out.
            self.note(node, time)
        for node, time in first.items():
            self.create(node, time)
        for edge in edges:
            self.edge(*edge)
        self.move_clock(write.get("feed"), max([self.clock, *times, *given]))
        return set() if write.get("create_missing") else absent - set(write["ids"])

    def create(
        self, node: int, time: int, row: Version | None = None, later: Version | None = None
    ) -> bool:
        """Makes a written node exist from a time on, with a row or zeros, unless it does by then.

        That row becomes the `later` one if a slower feed creates the node sooner.
        """
        versions = self.rows[node]
        if node not in self.first_rows or (versions and versions[0].time <= time):
            return False
        row = row or Version(time, 0, -NEVER, bytes(self.spec.dim * 4))
        versions[:1] = [row._replace(time=time, commit=-1)]
        if former := self.first_rows[node]:
            insort(versions, former)
        self.first_rows[node] = later
        self.note(node, time)
        return True

    def move_clock(self, feed: int | None, latest: int) -> None:
        if feed is not None:
            self.reached[feed] = max(self.reached[feed], latest)
        self.clock = max(self.clock, min(self.reached, default=latest))
        self.written = max(self.written, latest)

    def x(self, ids, times=None, dtype=None, seeds=NEVER):
        """The rows' digest. Each node after the `seeds` has zeros until its first row."""
        found, zeros = [], [Version(0, 0, 0, bytes(self.spec.dim * 4))]
        for at, node in enumerate(ids):
            versions = self.rows.get(node) or zeros
            if times and at >= seeds and times[at] < versions[0][0]:
                versions = zeros
                self.unborn += 1
            start = self.start(times[at]) if times else NEVER
            found.append(versions[max(bisect_right(versions, start, key=TIME) - 1, 0)].row)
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
