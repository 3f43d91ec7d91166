"""What a graph with times answers, by docs/{clock,time,removing}.md and not by the code.

A record gets two times when it is written: when it became `known`, and the `horizon` by the time
that its writer had reached. For feeds that are each in order, neither depends on the others. Every
answer is computed afresh from the set of records, and the order of commits only breaks ties.

Where the documents leave room, the model chooses:

- Whether a node was idle is decided once for a plain write, and for each record of a sequence. For
  a writer that is no feed, it is decided by the clock.
- A row without a `row_time` counts as given the time from which it holds.
- Where such a row follows its node's imported rows, each of its groups follows its own.
- `ack.superseded` counts a row once for each of its groups, and `ack.late` counts it once.
- Of two rows with one `row_time`, the one that became known later wins.
- In the step in which it is created, a node has the rows that it had at its creation. Those are
  the ones of the write that created it, or in a sequence of the record, and any that are older.
- Rows of one plain write take effect in order of their times.
- `ack.late` goes by `time` and `row_time`, even beside a `known_at`. An edge of a relation without
  times goes by its `known_at`.
- `ack.late` counts a removal by its `known_at`. It dates other records as a row of that time does.
- On a tie, a removal takes the edges of earlier writes, and spares those of later ones.
- A change of the feeds moves the clock at once, to the latest time written if none is left.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from typing import NamedTuple

Node = tuple[str, int]
Relation = tuple[str, str, str]
ALWAYS = -(2**63)
# The numbers of commits that are not writes, which count from 1.
IMPORT, BACKFILL = 0, -1


@dataclass(frozen=True)
class Row:
    """Sets each of `groups` to `value`."""

    node: Node
    groups: tuple[str, ...]
    value: int
    time: int | None
    known_at: int | None = None

    @property
    def nodes(self) -> tuple[Node, ...]:
        return (self.node,)


@dataclass(frozen=True)
class Edge:
    """Its `time` is None in a relation without times."""

    relation: Relation
    src: Node
    dst: Node
    e_id: int
    time: int | None
    known_at: int | None = None

    @property
    def nodes(self) -> tuple[Node, ...]:
        return self.src, self.dst


@dataclass(frozen=True)
class Removal:
    """Takes the edges between two nodes, or those of them that have `e_id` and were `made` then."""

    relation: Relation
    src: Node
    dst: Node
    e_id: int | None
    made: int | None
    known_at: int | None
    time: None = None
    # It creates no node, and keeps none from being idle.
    nodes: tuple[Node, ...] = ()

    def means(self, edge: Edge, is_directed: bool) -> bool:
        orders = [(self.src, self.dst), *[(self.dst, self.src)] * (not is_directed)]
        return (
            (edge.relation == self.relation and edge.nodes in orders)
            and self.e_id in (None, edge.e_id)
            and self.made in (None, edge.time)
        )


Record = Row | Edge | Removal


def given(record: Record) -> int | None:
    """The time that counts in every rule."""
    return max((it for it in (record.time, record.known_at) if it is not None), default=None)


def given_or(record: Record, default: int) -> int:
    return default if (time := given(record)) is None else time


def named(record: Record) -> tuple[Node, ...]:
    return (record.src, record.dst) if isinstance(record, Removal) else record.nodes


def groups_of(record: Record) -> tuple[str, ...]:
    return record.groups if isinstance(record, Row) else ()


@dataclass(frozen=True)
class Write:
    writer: str
    records: tuple[Record, ...]
    is_sequence: bool = False
    create_missing: bool = True


@dataclass(frozen=True)
class Rules:
    windows: Mapping[Relation, int] = field(default_factory=dict)
    drop_idle: bool = False
    row_step: int = 1
    feeds: tuple[str, ...] = ()
    # Whether a removal must give the ends in their order, which a relation with types always asks.
    orders_ends: bool = True


class Ack(NamedTuple):
    clock: int | None
    late: int
    superseded: int | None


class Dated(NamedTuple):
    record: Record
    known: int
    horizon: float
    # The number of its plain write. Each record of a sequence has a number of its own.
    commit: int
    # It changes with the windows and the feeds. No order of feeds crosses such a change.
    era: int
    # The number of its write, which all records of a sequence share.
    write: int = IMPORT


class Life:
    """A node's records, from its creation until it is dropped."""

    def __init__(self, records: list[Dated]) -> None:
        self.records = sorted(records, key=lambda it: (it.known, it.commit, it.record.time or 0))
        self.last_active = max(map(active_until, records))
        rows = [it for it in self.records if isinstance(it.record, Row)]
        imported = [it for it in rows if it.commit == IMPORT]
        first = (imported or [it for it in self.records if it.commit > IMPORT])[0]
        self.created = first.known
        self.first: dict[str, int] = {}
        self.versions: dict[str, list[tuple[int, int]]] = defaultdict(list)
        self.backfilled: set[str] = set()
        # Each row that is left out, with its group. Some that are kept are hidden by the next.
        self.superseded: list[tuple[Dated, str]] = []
        self.hidden: list[tuple[Dated, str]] = []
        last: dict[str, Dated] = {}
        latest: dict[str, int] = defaultdict(lambda: ALWAYS)
        # An imported row supersedes others even while it is ahead of the clock.
        for it in rows:
            if it.commit <= IMPORT:
                latest |= dict.fromkeys(groups_of(it.record), it.known)
        for dated in rows:
            row, known, _, commit, *_ = dated
            for group in groups_of(row):
                if commit > IMPORT and (known if row.time is None else row.time) < latest[group]:
                    self.superseded.append((dated, group))
                    continue
                before, last[group] = last.get(group), dated
                is_first = known == self.created and len(self.versions[group]) == 1
                if (
                    before
                    and before.known == known
                    and not (is_first and before.commit == first.commit)
                ):
                    self.hidden.append((before, group))
                if commit > IMPORT:
                    latest[group] = known if row.time is None else row.time
                self.versions[group].append((known, row.value))
                if commit == BACKFILL:
                    self.backfilled.add(group)
                    if known <= self.created:
                        self.first.setdefault(group, row.value)
                elif known < self.created:
                    self.first[group] = row.value
                elif commit == first.commit and (known == self.created or row.time is None):
                    self.first.setdefault(group, row.value)

    def value(self, group: str, step_start: float) -> int:
        held = [value for known, value in self.versions[group] if known <= step_start]
        is_past_first = step_start >= self.created or group in self.backfilled
        return held[-1] if held and is_past_first else self.first.get(group, 0)


def active_until(dated: Dated) -> float:
    """An edge of a relation without times never expires, and keeps its ends for ever."""
    is_timeless = isinstance(dated.record, Edge) and dated.record.time is None
    return math.inf if is_timeless else dated.known


class Model:
    def __init__(self, rules: Rules, imported: Iterable[Record]) -> None:
        self.drop_idle, self.windows = rules.drop_idle, dict(rules.windows)
        # The horizons when the windows last changed, and each row step with its first time.
        self.floors: dict[Relation | None, float] = {}
        self.steps = [(ALWAYS, rules.row_step)]
        self.commits, self.era, self.latest = IMPORT, 0, ALWAYS
        self.writes, self.orders_ends = IMPORT, rules.orders_ends
        self.edges: dict[int, Dated] = {}
        self.removals: list[Dated] = []
        self.of_node: dict[Node, list[Dated]] = defaultdict(list)
        for record in imported:
            self._add(Dated(record, given_or(record, ALWAYS), -math.inf, IMPORT, self.era))
        self.clock = max(it.known for it in self.edges.values())
        self.reached = dict.fromkeys(rules.feeds, self.clock)

    # Writing.

    def write(self, write: Write) -> Ack:
        self.writes += 1
        times = [
            it.time if isinstance(it, Row) or it.time is not None else it.known_at
            for it in write.records
        ]
        late = sum(it is not None and it < self.clock for it in times)
        clock, lives = self.clock, self._lives_with_rows_of(write)
        for records in [(it,) for it in write.records] if write.is_sequence else [write.records]:
            self._commit(write.writer, records)
        superseded = [it for life in self._lives_with_rows_of(write) for it in life.superseded]
        # A waiting row that another of the same time hides is not counted.
        hidden = [it for life in lives for it in life.hidden if it in superseded]
        return Ack(
            clock, late, len(superseded) - len(hidden) - sum(len(it.superseded) for it in lives)
        )

    def _commit(self, writer: str, records: tuple[Record, ...]) -> None:
        self.commits += 1
        known = {it: max(time, self.clock) for it in records if (time := given(it)) is not None}
        latest = max([self.clock, *known.values()])
        of_edges = [time for it, time in known.items() if isinstance(it, Edge)]
        horizon = self.horizon(at=self.time_of(writer))
        for record in records:
            time = known.get(record, max(of_edges, default=latest))
            dated = Dated(record, time, horizon, self.commits, self.era, self.writes)
            if not isinstance(record, Row) or record.time is not None or of_edges:
                self._add(dated)
                continue
            for row in (replace(record, groups=(it,)) for it in record.groups):
                self._add(dated._replace(record=row, known=max([time, *self._imported_times(row)])))
        if writer in self.reached:
            self.reached[writer] = max(self.reached[writer], latest)
        self.move_clock(min(self.reached.values(), default=latest))

    def _add(self, dated: Dated) -> None:
        self.latest = max(self.latest, dated.known)
        if isinstance(dated.record, Edge):
            self.edges[dated.record.e_id] = dated
        elif isinstance(dated.record, Removal):
            self.removals.append(dated)
        for node in set(dated.record.nodes):
            self.of_node[node].append(dated)

    def _imported_times(self, row: Row) -> Iterator[int]:
        for it in self.of_node[row.node]:
            if it.commit <= IMPORT and {*groups_of(it.record)} & {*row.groups}:
                yield it.known

    def _lives_with_rows_of(self, write: Write) -> list[Life]:
        nodes = {it.node for it in write.records if isinstance(it, Row)}
        return [life for node in nodes for life in self.lives(node)]

    # What an operator does.

    def move_clock(self, to: int) -> None:
        self.clock = max(self.clock, to)

    def set_feeds(self, names: Iterable[str]) -> None:
        self.era += 1
        self.reached = {name: self.time_of(name) for name in names}
        written = [it for own in self.of_node.values() for it in own if it.commit > IMPORT]
        latest = max(
            (given_or(it.record, ALWAYS) for it in written + self.removals), default=ALWAYS
        )
        self.move_clock(min(self.reached.values(), default=latest))

    def set_windows(self, windows: Mapping[Relation, int]) -> None:
        self.era += 1
        self.floors = {it: self.horizon(it) for it in (None, *self.windows)}
        self.windows |= windows

    def set_row_step(self, length: int) -> None:
        latest = max(self.latest, self.clock)
        *self.steps, (since, last) = [it for it in self.steps if it[0] <= latest]
        self.steps += [(since, last), (latest - latest % last + last, length)]

    def import_features(self, rows: Iterable[Row]) -> None:
        """The rows keep their true times, and move no clock."""
        self.era += 1
        for row in rows:
            self._add(Dated(row, given_or(row, ALWAYS), -math.inf, BACKFILL, self.era))

    def may_precede(self, rows: Iterable[Row]) -> set[Node]:
        """The nodes that a slower feed may yet create before their oldest row, in mid-step."""
        oldest: dict[Node, int] = {}
        for row in sorted(rows, key=lambda it: given_or(it, ALWAYS)):
            oldest.setdefault(row.node, given_or(row, ALWAYS))
        return {
            node
            for node, time in oldest.items()
            if (life := self.life(node))
            and self.clock < time <= life.created <= self.latest
            and self.step_start(time) < time
        }

    # What keeps a write from being committed.

    def time_of(self, writer: str) -> int:
        """How far a feed has come. Any other writer goes by the clock."""
        return max(self.clock, self.reached.get(writer, ALWAYS))

    def must_wait(self, write: Write) -> bool:
        """Whether it names a node that is alive by the clock, and idle by its own feed's time."""
        lives = [self.life(node) for it in write.records for node in it.nodes]
        reached = self.time_of(write.writer)
        return any(life and self._is_idle(life.last_active, reached) for life in lives)

    def may_wait(self, write: Write) -> bool:
        """A missing node is in doubt too, if a slower feed could create it and leave it idle."""
        return self._is_idle(self._least_activity(write), self.time_of(write.writer))

    def may_be_split(self, write: Write) -> bool:
        """Whether a sequence reaches so far that one of its nodes could be idle before its end."""
        *others, _ = times = [given_or(it, self.clock) for it in write.records]
        earliest = min(self._least_activity(write), *times)
        # A removal has no place in the order of a sequence, so it never counts as the last record.
        others += [given_or(it, self.clock) for it in write.records if isinstance(it, Removal)]
        return bool(others) and self._is_idle(earliest, max(self.time_of(write.writer), *others))

    def _least_activity(self, write: Write) -> float:
        lives = [self.life(node) for it in write.records for node in named(it)]
        return min(it.last_active if it else self.clock for it in lives)

    def goes_idle_within(self, write: Write) -> bool:
        """Whether a node would be dropped between the records, if each were written alone."""
        reached, active = self.time_of(write.writer), {}
        for record in write.records:
            time = max(given_or(record, ALWAYS), self.clock)
            for node in record.nodes:
                if node not in active and (life := self.life(node)):
                    active[node] = life.last_active
                if self._is_idle(active.get(node, math.inf), reached):
                    return True
                active[node] = max(active.get(node, time), time)
            reached = max(reached, time)
        return False

    def missing_ends(self, write: Write) -> set[Node]:
        rows = {it.node for it in write.records if isinstance(it, Row)}
        missing, so_far = set(), set() if write.is_sequence else rows
        for record in write.records:
            if isinstance(record, Row):
                so_far.add(record.node)
            missing |= {it for it in record.nodes if it not in so_far and not self.life(it)}
        return missing

    def has_edge_before_its_node(self, write: Write) -> bool:
        """Whether a plain write has an edge that is earlier than a new node's first row."""
        first: dict[Node, int] = {}
        for it in write.records:
            if isinstance(it, Row) and it.time is not None and not self.life(it.node):
                first[it.node] = min(it.time, first.get(it.node, it.time))
        edges = [it for it in write.records if isinstance(it, Edge) and given(it) is not None]
        ends = [(node, max(given_or(it, ALWAYS), self.clock)) for it in edges for node in it.nodes]
        return any(time < first.get(node, ALWAYS) for node, time in ends)

    # Reading.

    def horizon(self, relation: Relation | None = None, at: int | None = None) -> float:
        """That of a relation's edges, or by default of rows and nodes, when the clock is `at`."""
        longest = max(self.windows.values(), default=math.inf)
        window = self.windows.get(relation, math.inf) if relation else longest
        return max(
            (self.clock if at is None else at) - window, self.floors.get(relation, -math.inf)
        )

    def _is_idle(self, last_active: float, time: int) -> bool:
        return self.drop_idle and last_active < self.horizon(at=time)

    def lives(self, node: Node) -> list[Life]:
        """A record begins a new life if the node was idle by the time that its writer had reached.

        So the records are taken as level feeds would write them: the slowest goes next.
        """
        lives: list[list[Dated]] = []
        last_active, commit = -math.inf, None
        for dated in sorted(self.of_node[node], key=lambda it: (it.era, it.horizon)):
            was_idle = self.drop_idle and last_active < dated.horizon and dated.commit != commit
            if was_idle or not lives:
                lives.append([])
                last_active = -math.inf
            lives[-1].append(dated)
            last_active, commit = max(last_active, active_until(dated)), dated.commit
        return list(map(Life, lives))

    def life(self, node: Node) -> Life | None:
        """None if the graph does not have the node."""
        lives = self.lives(node)
        return lives[-1] if lives and not self._is_idle(lives[-1].last_active, self.clock) else None

    def nodes(self) -> dict[Node, Life]:
        return {node: life for node in list(self.of_node) if (life := self.life(node))}

    def value(self, life: Life, group: str, time: int | None) -> int:
        """As of `time`, or the newest. A node has zeros before it exists."""
        if time is None:
            return life.value(group, math.inf)
        return life.value(group, self.step_start(time)) if life.created <= time else 0

    def step_start(self, time: int) -> int:
        since, length = max(it for it in self.steps if it[0] <= time)
        return max(since, time - time % length)

    def edges_of(self, relation: Relation) -> list[Dated]:
        edges = [it for it in self.edges.values() if it.record.relation == relation]
        return [it for it in edges if it.known >= self.horizon(relation)]

    def removed_at(self, edge: Dated) -> float:
        """From when reads lack an edge. One without a time lacks it unless that is never."""

        def takes(removal: Dated) -> bool:
            if not removal.record.means(edge.record, self.orders_ends):
                return False
            if removal.write == edge.write:
                return given_or(edge.record, edge.known) < given_or(removal.record, ALWAYS)
            return (edge.known, edge.write) < (removal.known, removal.write)

        return min((it.known for it in self.removals if takes(it)), default=math.inf)


def is_seen(edge: Dated, nodes: Mapping[Node, Life], time: int, time_window: float) -> bool:
    """Whether a read as of `time` has this edge."""
    if edge.record.time is None:
        return edge.known <= time and all(nodes[it].created <= time for it in edge.record.nodes)
    return time - time_window <= edge.known <= time
