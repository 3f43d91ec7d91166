"""A seeded life of a graph that uses every feature, for comparing a restored graph with a twin.

Two feeds write, and one lags, so edges, rows and new nodes wait ahead of the clock. Accounts have
string ids, go idle and return. Between the writes, groups, rules and pins change. Every step may be
taken again. Beside the story, `Counter`s write to a relation of their own, which it never reads.
"""

import hashlib
import itertools
import random
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.parquet as pq

import shoal
from cluster import BIN, PATIENCE, run

PAYS, USES = ("account", "pays", "shop"), ("account", "uses", "device")
TICKS = ("meter", "ticks", "meter")
FEEDS = ("fast", "slow")
START, LAG, WINDOW, LONGER_WINDOW = 30, 12, 40, 46
SHOPS, OLD_SHOPS = [1, 2, 3], [7, 8]
Step = Callable[[shoal.Graph, str, str], Any]


def insist(call: Callable[[], Any]) -> Any:
    """Makes a call that may be repeated, through any outage."""
    until = time.monotonic() + 2 * PATIENCE
    while True:
        try:
            return call()
        except (shoal.Unavailable, shoal.WriteInDoubt):
            if time.monotonic() > until:
                raise
            time.sleep(0.1)


class Story:
    def __init__(
        self,
        seed: int,
        length: int,
        *,
        is_large: bool = False,
        is_copy: bool = False,
        drops_idle: bool = True,
        removes: bool = False,
    ) -> None:
        """A graph that `is_large` begins with enough edges to have sealed some.

        One that `is_copy` is imported from an export of the first steps, in which much still waits.
        In one that `removes`, many writes also remove edges, which may be old or yet to come.
        Its payments also have weights.
        """
        self.first = 7 if is_copy else 0
        self.seed, self.is_large, self.drops_idle = seed, is_large, drops_idle
        self.random, self.numbers = random.Random(seed), np.random.default_rng(seed)
        self.remover = random.Random(seed) if removes else None
        self.dim = 1024 if is_large else 2
        self.reached = dict.fromkeys(FEEDS, START)
        self.active = {f"a{it}": START - 5 for it in range(6)}
        self.last_step = dict.fromkeys(FEEDS, "")
        self.has_group, self.pins = False, {}
        changes = [self.add_group, self.import_group, self.drop_group, self.add_group]
        others = [self.lengthen_window, self.change_row_step, self.move_clock]
        places = self.random.sample(range(self.first + 4, length), len(changes) + len(others) + 5)
        plan = dict(zip(sorted(places[:4]), changes, strict=True))
        plan |= dict(zip(places[4:], [*others, *[self.pin] * 5], strict=True))
        plan |= {0: self.declare_feeds, self.first + 3: self.pin}
        plan |= {} if drops_idle else {self.first + 2: self.flood}
        self.steps: list[Step] = [plan.get(at, self.write)(at) for at in range(length)]

    def load(self, address: str, name: str) -> shoal.Graph:
        """Makes the graph as it is before the step `first`."""
        if not self.first:
            return self.import_tables(address, name)
        source = self.import_tables(address, f"{name}-source")
        for at in range(self.first):
            self.take(at, source, address, f"{name}-source")
        with tempfile.TemporaryDirectory() as out:
            place = "--cluster", address, "--graph"
            run(BIN / "shoal", "export", *place, f"{name}-source", "--out", f"{out}/export")
            run(BIN / "shoal", "import", *place, name, "--schema", f"{out}/export/graph.toml")
        return shoal.connect(address, graph=name, timeout=PATIENCE)

    def import_tables(self, address: str, name: str) -> shoal.Graph:
        numbers, count = np.random.default_rng(self.seed), 400_000 if self.is_large else 20
        names = [f"a{it}" for it in range(6)] + [f"old{it}" for it in range(500 * self.is_large)]
        times = np.repeat([0, 10, 25], len(names))
        x = numbers.random((len(times), self.dim), np.float32)
        old = np.array(names[6:] or names)[numbers.integers(len(names[6:] or names), size=count)]
        pays = {
            "src": [*old, *names[:3]],
            "dst": [*numbers.choice(OLD_SHOPS, count), *SHOPS],
            "t": [*numbers.integers(0, 25, count), *[START] * 3],
            "sum": numbers.random(count + 3, np.float32),
        }
        graph = shoal.import_graph(
            address,
            nodes={"account": {"id": names * 3, "t": times, "x": x}},
            edges={PAYS: pays, USES: {"src": ["a0"], "dst": [0]}, TICKS: {"src": [0], "dst": [0]}},
            time="t",
            edge_attr={PAYS: ["sum"]},
            **({"weight": "sum"} if self.remover else {}),
            window={PAYS: WINDOW},
            drop_idle=self.drops_idle,
            row_step=5,
            partitions=2 if self.is_large else 1 + self.seed % 5,
            graph=name,
        )
        return shoal.connect(
            address, graph=name, timeout=PATIENCE, min_epoch=graph.snapshot().epoch
        )

    def take(
        self, at: int, graph: shoal.Graph, address: str, name: str, before: Any = lambda: None
    ) -> Any:
        """Takes a step, perhaps again. `before` precedes each attempt. A write returns its ack."""
        try:
            return insist(lambda: before() or self.steps[at](graph, address, name))
        except shoal.InvalidArgument as error:
            if any(it in str(error) for it in ("already", "no features named")):
                return None
            raise

    def write(self, at: int) -> Step:
        fast, slow = self.reached.values()
        is_free = 3 < fast - slow < LAG
        feed = self.random.choice(FEEDS) if is_free else FEEDS[fast - slow >= LAG]
        # The fast feed creates a node just before the export, and the slow one has it exist sooner.
        is_at_export = self.first and at in (self.first - 1, self.first)
        feed = FEEDS[at == self.first] if is_at_export else feed
        begin, end = self.reached[feed], self.reached[feed] + self.random.randint(1, 3)
        self.reached[feed] = end
        # A write would wait for the slower feed if it were in doubt whether a node has gone idle.
        idle_before = min(self.reached.values()) - LONGER_WINDOW - LAG - 10

        def is_sure(name: str) -> bool:
            return not idle_before <= self.active.get(name, -999) <= end + LAG - WINDOW

        near = [f"a{it}" for it in range(at // 3, at // 3 + 8)] + [f"a{self.random.randrange(9)}"]
        payers = self.random.choices([it for it in near if is_sure(it)], k=6)
        payers[-1] = "early" if is_at_export else payers[-1]
        owners, times = sorted(set(payers[:4])), np.sort(self.numbers.integers(begin, end + 1, 6))
        times[-1] = end
        self.active |= {it: max(begin, self.active.get(it, begin)) for it in payers}
        # Some are late, and some rows are superseded.
        times[0] -= self.random.choice([0, 0, LAG + 3])
        groups = {"x": self.numbers.random((len(owners), self.dim), np.float32)}
        if self.has_group and self.random.random() < 0.5:
            groups["more"] = self.numbers.random((len(owners), 1), np.float32)
        row_time = end - self.numbers.choice([0, 0, 1, LAG + 8], len(owners))
        pays = {"src": payers, "dst": SHOPS * 2, "time": times}
        edges = {PAYS: pays | {"edge_attr": self.numbers.random((6, 1), np.float32)}}
        if self.random.random() < 0.2:
            edges[USES] = {"src": payers[-1:], "dst": [at], "known_at": end}
        options = {
            "nodes": {"account": {"ids": owners, "features": groups, "row_time": row_time}},
            "edges": edges,
            "bookmark": (feed, self.last_step[feed], str(at)),
        }
        if self.remover and self.remover.random() < 0.4:
            gone = self.remover.sample([*near, "nobody", "old1"], 3)
            options["remove"] = {PAYS: {"src": gone, "dst": SHOPS, "known_at": [end] * 3}}
        self.last_step[feed] = str(at)
        return lambda graph, *_: graph.write(**options, create_missing=True, key=f"step {at}")

    def flood(self, at: int) -> Step:
        """Unless nodes go idle, only this many writes make the servers save their nodes."""
        edges = {
            TICKS: {"src": np.zeros(600_000, int), "dst": np.zeros(600_000, int), "known_at": 0}
        }
        return lambda graph, *_: (
            graph.write(edges=edges, key=f"step {at}", timeout=PATIENCE) and None
        )

    def declare_feeds(self, _: int) -> Step:
        return lambda graph, *_: graph.set_feeds(FEEDS, idle_after="1h")

    def add_group(self, _: int) -> Step:
        self.has_group = True
        return lambda graph, *_: graph.add_features("more", dim=1, node_type="account") and None

    def drop_group(self, _: int) -> Step:
        self.has_group = False
        return lambda graph, *_: graph.drop_features("more", node_type="account") and None

    def import_group(self, _: int) -> Step:
        now = min(self.reached.values())
        table = {"id": SHOPS * 2, "t": [now - 9] * 3 + [now] * 3, "rank": np.arange(6.0)}
        options = {"name": "rank", "time": "t", "node_type": "shop"}
        return lambda _, at, name: shoal.import_features(at, table, graph=name, **options) and None

    def lengthen_window(self, _: int) -> Step:
        return lambda graph, *_: graph.set_window({PAYS: LONGER_WINDOW}) and None

    def change_row_step(self, _: int) -> Step:
        return lambda graph, *_: graph.set_row_step(3) and None

    def move_clock(self, _: int) -> Step:
        to = min(self.reached.values()) + 1
        self.reached = {feed: max(to, it) for feed, it in self.reached.items()}
        words = BIN / "shoal", "clock", "--move-to", to, "--force", "--cluster"

        def move(_: shoal.Graph, address: str, name: str) -> None:
            try:
                run(*words, address, "--graph", name)
            except AssertionError as error:
                raise shoal.Unavailable(str(error)) from None

        return move

    def pin(self, at: int) -> Step:
        self.pins[f"pin{at}"] = at
        return lambda graph, *_: newest(graph).pin(f"pin{at}") and None


def newest(graph: shoal.Graph) -> shoal.Snapshot:
    """Reads may be a little stale, but not after a bookmark has been read."""
    return insist(lambda: (graph.bookmark("any"), graph.snapshot())[1])


def observe(snapshot: Any) -> dict[str, Any]:
    """What reads of one epoch give, with a digest for each array."""
    clock, seen = snapshot.clock, {}
    accounts = sorted(itertools.chain(*snapshot.ids("account")))
    reads = {
        "accounts": (("account", accounts), [3, 2], {}),
        "shops": (("shop", SHOPS), [-1, 2], {}),
        "old shops": (("shop", OLD_SHOPS), [9, 2], {"input_time": max(20, clock - 30)}),
    }
    for ahead in -9, 0, 5:
        reads[f"as of {ahead}"] = ("shop", SHOPS), [-1, 3, 2], {"input_time": clock + ahead}
    for name, (seeds, fanouts, past) in reads.items():
        try:
            past |= {"time_window": 8} if past else {}
            batch = insist(lambda: snapshot.sample(seeds, fanouts, seed=3, **past))  # noqa: B023
        except (shoal.UnknownNode, shoal.TimeExpired) as error:
            seen[name] = type(error).__name__
            continue
        for key, part in (batch.nodes | batch.edges).items():
            arrays = vars(part) | getattr(part, "features", {})
            assert not np.any(arrays.pop("missing", False))
            for field, array in arrays.items():
                if isinstance(array, np.ndarray):
                    data = (
                        str(array.tolist()).encode() if array.dtype == object else array.tobytes()
                    )
                    seen[f"{name}: {key} {field}"] = hashlib.sha256(data).hexdigest()[:8]
    return seen | {"clock": clock, "accounts": len(accounts)}


def exported(address: str, name: str, folder: Path, *more: Any) -> dict[str, list[str]]:
    """The records of each of the story's tables in an export, in an order of their own."""
    run(BIN / "shoal", "export", "--cluster", address, "--graph", name, "--out", folder, *more)
    tables: dict[str, list[str]] = {}
    for path in folder.rglob("*.parquet"):
        if "meter" not in (table := str(path.parent.relative_to(folder))):
            tables.setdefault(table, []).extend(map(str, pq.read_table(path).to_pylist()))
    return {table: sorted(records) for table, records in tables.items()}


class Counter:
    """A consumer that gives its meter the neighbors 1, 2, 3 and so on, as fast as it can."""

    def __init__(self, meter: int) -> None:
        self.meter, self.name = -meter % 2**40, f"counter {meter}"
        self.acks: dict[int, tuple[int, float]] = {}

    def count(self, graph: shoal.Graph) -> int:
        return int(insist(lambda: graph.bookmark(self.name)) or 0)

    def write(self, graph: shoal.Graph, number: int) -> None:
        ack = graph.write(
            edges={TICKS: {"src": [number], "dst": [self.meter], "known_at": 0}},
            bookmark=(self.name, str(number - 1 or ""), str(number)),
            create_missing=True,
            key=f"{self.name} {number}",
        )
        self.acks[number] = ack.epoch, time.monotonic()

    def check(self, graph: shoal.Graph) -> None:
        """Nothing may be lost or doubled."""
        count = self.count(graph)
        batch = graph.sample(("meter", [self.meter]), {TICKS: [-1]})
        numbers = batch["meter"].n_id[batch[TICKS].edge_index[0]]
        assert numbers.tolist() == list(range(1, count + 1))
