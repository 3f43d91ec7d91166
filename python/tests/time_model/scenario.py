"""Makes up a small graph and its writers' records from a seed, and cuts records into writes."""

import itertools
import random
from collections.abc import Sequence
from dataclasses import dataclass, replace

from .model import (
    ALWAYS,
    Edge,
    Node,
    Record,
    Relation,
    Removal,
    Row,
    Rules,
    given,
    given_or,
    groups_of,
)

# The one relation of a graph without types, and those of a graph with them.
PLAIN: Relation = ("", "", "")
PAYS: Relation = ("user", "pays", "shop")
CALLS: Relation = ("user", "calls", "user")
OWNS: Relation = ("user", "owns", "shop")  # This one has no times.

# Groups of features. The last two are added to the live graph.
X, CODES, ADDED, BACKFILLED = "x", "codes", "added", "backfilled"
# Times run from 0 to about END, and the import has those up to START.
START, END = 12, 130
OUTSIDER = "outsider"
# From this seed on, backfills wait for feeds.
FIRST_WAITING_SEED = 1_000_000


@dataclass(frozen=True)
class Scenario:
    rules: Rules
    relations: tuple[Relation, ...]
    groups: tuple[str, ...]
    has_strings: bool
    is_directed: bool
    partitions: int
    imported: tuple[Record, ...]
    records: dict[str, list[Record]]
    # Every writer is a feed or alone, and is in order. All records have times, and no two the same.
    has_one_graph: bool
    # Whether a backfill also has the rows for which it must wait.
    backfills_wait: bool = False

    @property
    def types(self) -> list[str]:
        return ["user", "shop"] if PAYS in self.relations else [""]


def scenario(seed: int) -> Scenario:
    rng = random.Random(seed)

    def chance(share: float) -> bool:
        return rng.random() < share

    feeds = tuple(f"feed-{it}" for it in "abc"[: rng.choice([0, 0, 1, 2, 2, 3, 3, 3])])
    has_one_graph = chance(0.6 if feeds else 0.25)
    relations = rng.choice([(PLAIN,), (PLAIN,), (PAYS, CALLS), (PAYS, OWNS), (PAYS, CALLS, OWNS)])
    timed = [it for it in relations if it != OWNS]
    windows = {it: rng.choice([12, 20, 30, 45]) for it in timed} if chance(0.8) else {}
    rules = Rules(windows, bool(windows) and chance(0.8), rng.choice([1, 1, 4, 7]), feeds)
    groups = (X, CODES) if chance(0.4) else (X,)
    written = [groups, *[(it,) for it in groups]]
    if chance(0.4):
        written += [(ADDED,), (X, ADDED)]
    size, numbers = (10 if relations == (PLAIN,) else 6), itertools.count(1)

    def node(of: str, among: int) -> Node:
        return of, min(rng.randrange(among), rng.randrange(among + 3))

    def edge(relation: Relation, time: int | None, among: int = size) -> Edge:
        ends = node(relation[0], among), node(relation[2], among)
        if relation == OWNS:
            return Edge(relation, *ends, next(numbers), None, time)
        return Edge(relation, *ends, next(numbers), time)

    types = sorted({it for relation in relations for it in relation[::2]})
    imported: list[Record] = []
    for of, number in itertools.product(types, range(size // 2)):
        # Edges are imported among the first two nodes. The others may be ahead of the clock.
        is_ahead = not has_one_graph and chance(0.2)
        times = set(rng.sample(range(START + 25 * is_ahead), rng.randint(1, 2)))
        for time in sorted(times | ({0} if number < 2 else set())):
            imported.append(Row((of, number), groups, next(numbers), time))
    for relation in relations:
        times = [None] if relation == OWNS else [rng.randrange(START), START]
        imported += [edge(relation, time, 2) for time in times]

    def record(time: int) -> Record:
        made: Record
        if chance(0.45):
            made = Row(node(rng.choice(types), size), rng.choice(written), next(numbers), time)
        else:
            made = edge(OWNS if OWNS in relations and chance(0.1) else rng.choice(timed), time)
        if not has_one_graph and not feeds and chance(0.3) and (made.time is None or is_row(made)):
            return replace(made, time=None, known_at=None)
        if made.time is not None and chance(0.12):
            return replace(made, time=time - rng.randint(1, 25), known_at=time)
        if made.time is not None and not has_one_graph and chance(0.12):
            return replace(made, time=time - rng.randint(1, 25))
        return made

    writers = list(feeds or [OUTSIDER])
    if feeds and not has_one_graph and chance(0.4):
        writers.append(OUTSIDER)
    count = rng.randint(25, 50)
    if has_one_graph:
        times = rng.sample(range(START + 1, END), count)
    else:
        times = rng.choices(rng.sample(range(START, END), count * 2 // 3), k=count)
    records: dict[str, list[Record]] = {it: [] for it in writers}
    weights = [rng.choice([1, 1, 3]) for _ in writers]
    for time in sorted(times):
        records[rng.choices(writers, weights)[0]].append(record(time))
    # Every feed comes to the end, so that none holds back another for good.
    for number, writer in enumerate(writers):
        records[writer].append(edge(timed[0], END + number))
    return Scenario(
        rules,
        relations,
        groups,
        has_strings=chance(0.25),
        is_directed=chance(0.3),
        partitions=rng.choice([1, 2, 3]),
        imported=tuple(imported),
        records=records,
        has_one_graph=has_one_graph,
        backfills_wait=seed >= FIRST_WAITING_SEED,
    )


def with_removals(plain: Scenario, seed: int) -> Scenario:
    """The same, where any writer may also remove an edge, be it a later one or another writer's."""
    rng = random.Random(f"removals {seed}")
    records = {writer: list(own) for writer, own in plain.records.items()}
    edges = [
        it for own in [plain.imported, *records.values()] for it in own if isinstance(it, Edge)
    ]
    used = {given(it) for own in records.values() for it in own}
    free = [it for it in range(START + 1, END) if it not in used or not plain.has_one_graph]
    orders_ends = plain.is_directed or PLAIN not in plain.relations
    for time in rng.sample(free, rng.randint(8, 25)):
        near = [it for it in edges if time - 30 <= given_or(it, time) <= time + 3]
        edge, own = rng.choice(near or edges), records[rng.choice(list(records))]
        ends = edge.nodes[:: -1 if edge.src[0] == edge.dst[0] and rng.random() < 0.3 else 1]
        e_id, made = (it if rng.random() < 0.4 else None for it in (edge.e_id, edge.time))
        known_at: int | None = time
        if not plain.has_one_graph and rng.random() < 0.3:
            known_at = rng.choice([time - rng.randint(1, 25), time if plain.rules.feeds else None])
        place = next(at for at, it in enumerate(own) if given_or(it, ALWAYS) > time)
        own.insert(place, Removal(edge.relation, *ends, e_id, made, known_at))
    return replace(plain, records=records, rules=replace(plain.rules, orders_ends=orders_ends))


def is_row(record: Record) -> bool:
    return isinstance(record, Row)


def section(record: Record) -> str | Relation:
    """Where a write has the record."""
    return record.node[0] if isinstance(record, Row) else record.relation


def fit(records: Sequence[Record], is_sequence: bool) -> bool:
    """Whether one write can say all these records."""
    removals = [it for it in records if isinstance(it, Removal)]
    kinds = {
        (it.relation, *(x is None for x in (it.e_id, it.made, it.known_at))) for it in removals
    }
    times = [given(it) for it in records]
    if len(kinds) > len({it.relation for it in removals}) or (
        is_sequence and removals and None in times
    ):
        return False
    shapes = {
        (section(it), groups_of(it), given(it) is None) for it in records if it not in removals
    }
    if len(shapes) > len({section(it) for it in records if it not in removals}):
        return False
    rows = [it for it in records if isinstance(it, Row)]
    if not is_sequence:
        are_distinct = len({(it.node, it.time) for it in rows}) == len(rows)
        return are_distinct and all(it.known_at is None for it in rows)
    for kind in rows, [it for it in records if isinstance(it, Edge)]:
        runs = [key for key, _ in itertools.groupby(kind, section)]
        if len(runs) > len(set(runs)):
            return False
    dated = [it for it in times if it is not None]
    return dated == sorted(dated)
