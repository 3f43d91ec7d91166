"""Gives a real graph and the model the same steps, and compares all that they answer."""

import itertools
import math
import random
import uuid
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from dataclasses import dataclass, replace
from enum import Enum
from functools import partial
from pathlib import Path
from time import monotonic
from typing import Any

import shoal
from cluster import PATIENCE

from .model import (
    Ack,
    Edge,
    Model,
    Record,
    Relation,
    Removal,
    Row,
    Write,
    given_or,
    groups_of,
    named,
)
from .scenario import (
    ADDED,
    BACKFILLED,
    END,
    OUTSIDER,
    OWNS,
    PLAIN,
    Scenario,
    X,
    fit,
    scenario,
    with_removals,
)
from .service import (
    Answers,
    Service,
    degrees,
    expected,
    in_any_order,
    observed,
    row_columns,
    write_arguments,
)

# A write that must wait is given up after this many seconds, and another feed goes on.
WAIT = 0.5
ORDERS = ["level", "random", "ahead"]


class Refusal(Enum):
    WAITS = "waits"
    UNKNOWN_NODE = "names an unknown node"
    INVALID = "is invalid"


class Chore(Enum):
    CHECK = "check"
    PIN = "pin"
    COPY = "copy"
    RESTORE = "restore a backup"
    ADD_GROUP = "add a group"
    CHANGE = "make any change"
    TRY_UNDATED = "try records without times"


@dataclass(frozen=True)
class ImportFeatures:
    rows: tuple[Row, ...]


@dataclass(frozen=True)
class MoveClock:
    to: int


@dataclass(frozen=True)
class SetFeeds:
    names: tuple[str, ...]


@dataclass(frozen=True)
class SetWindow:
    relation: Relation
    length: int


@dataclass(frozen=True)
class SetRowStep:
    length: int


Change = ImportFeatures | MoveClock | SetFeeds | SetWindow | SetRowStep
Step = Write | Chore | Change


class Disagreement(AssertionError):
    def __init__(self, kind: str, detail: str, steps: list[Step]) -> None:
        super().__init__(f"{kind}: {detail}")
        self.kind, self.steps = kind, steps


class Play:
    """One graph, any copies of it, and their model."""

    def __init__(self, address: str, scratch: Path, given: Scenario, counts: Counter[str]) -> None:
        self.scenario, self.scratch, self.counts = given, scratch, counts
        self.model = Model(given.rules, given.imported)
        self.services = [Service.imported(address, given)]
        self.steps: list[Step] = []
        self.groups = list(given.groups)
        self.written: Counter[str] = Counter()
        self.acks: list[tuple[dict[str, Any], Ack]] = []
        self.pins: dict[str, tuple[list[str], Answers]] = {}
        self.span = min(given.rules.windows.values(), default=0) // 3
        self.message = ""

    def close(self) -> None:
        for service in self.services:
            service.drop()

    def demand(self, holds: bool, kind: str, detail: object = "") -> None:
        if not holds:
            raise Disagreement(kind, str(detail), self.steps)

    def do(self, step: Step) -> Refusal | None:
        self.steps.append(step)
        original = self.services[0]
        match step:
            case Write():
                return self.write(step)
            case ImportFeatures(rows):
                self.import_features(rows)
            case MoveClock(to) if to > self.model.clock:
                self.move_clock(to)
            case SetFeeds(names):
                self.model.set_feeds(names)
                for service in self.services:
                    service.graph.set_feeds(list(names), idle_after="1h")
                    service.graph.bookmark("catches up")
            case SetWindow(relation, length):
                self.model.set_windows({relation: length})
                for service in self.services:
                    window = length if relation == PLAIN else {relation: length}
                    service.graph.set_window(window, force=True)
            case SetRowStep(length):
                self.model.set_row_step(length)
                for service in self.services:
                    service.graph.set_row_step(length)
            case Chore.TRY_UNDATED if self.model.reached:
                self.try_undated()
            case Chore.CHECK:
                self.check()
            case Chore.PIN:
                pin = original.graph.snapshot().pin(name := f"pin-{len(self.pins)}")
                self.pins[name] = self.groups, self.read(pin, self.groups)
            case Chore.COPY:
                self.services.append(self.services[-1].copy(self.scratch))
                self.counts["copies"] += 1
                self.check()
            case Chore.RESTORE:
                self.services.append(original.restore(self.scratch))
                self.counts["restores"] += 1
                self.check()
                self.check_past(self.services[-1].graph)
            case Chore.ADD_GROUP if ADDED not in self.groups:
                self.groups = [*self.groups, ADDED]
                for service in self.services:
                    for of in self.scenario.types:
                        service.graph.add_features(ADDED, dim=1, node_type=of or None)
        return None

    def move_clock(self, to: int) -> None:
        self.model.move_clock(to)
        for service in self.services:
            service.move_clock(to)
            service.graph.bookmark("catches up")

    def try_undated(self) -> None:
        """A graph with feeds refuses a record without a time, alone or beside one that has one."""
        timed, now = self.scenario.relations[0], self.model.clock
        edge = Edge(timed, (timed[0], 0), (timed[2], 0), -1, now)
        undated: dict[str, Record] = {"row_time": Row(edge.src, (X,), -1, None)}
        if OWNS in self.scenario.relations:
            undated["known_at"] = replace(edge, relation=OWNS, time=None)
        writers = [min(self.model.reached, key=self.model.time_of), OUTSIDER]
        cases = itertools.product(undated.items(), [(), (edge,)], writers, [False, True])
        for (name, record), others, writer, is_sequence in cases:
            write = Write(writer, (*others, record), is_sequence)
            for service in self.services:
                answer = self.send(service.graph, self.arguments(write), may_wait=False)
                is_refused = answer is Refusal.INVALID and name in self.message
                self.demand(is_refused, f"{name} was not asked for", (write, answer, self.message))
            self.counts["refusals of records without times"] += 1

    def arguments(self, write: Write) -> dict[str, Any]:
        count = self.written[write.writer]
        bookmark = write.writer, str(count or ""), str(count + 1)
        arguments = write_arguments(self.scenario, write)
        return arguments | {"key": uuid.uuid4().hex, "bookmark": bookmark}

    def import_features(self, rows: tuple[Row, ...]) -> None:
        model, clock = self.model, self.model.clock
        rows = tuple(it for it in rows if model.life(it.node))
        # For those the command waits, until the operator has moved the clock past their rows.
        waiting = model.may_precede(rows)
        rows = tuple(it for it in rows if self.scenario.backfills_wait or it.node not in waiting)
        until = max((given_or(it, clock) for it in rows if it.node in waiting), default=clock)
        model.clock = until
        rows = tuple(it for it in rows if model.life(it.node))
        model.clock = clock
        tables = {of: [it for it in rows if it.node[0] == of] for of in self.scenario.types}
        if BACKFILLED in self.groups or not all(tables.values()):
            return
        imports = []
        for service in self.services:
            for of, own in tables.items():
                options = {"time": "time", "node_type": of or None, "graph": service.name}
                table = row_columns(self.scenario, own)
                imports.append(
                    partial(
                        shoal.import_features, service.address, table, name=BACKFILLED, **options
                    )
                )
        with ThreadPoolExecutor(1) as pool:
            started = [pool.submit(it) for it in imports]
            if until > clock:
                wait(started, timeout=WAIT)
                self.move_clock(until)
                self.counts["backfills that wait"] += 1
            for it in started:
                it.result()
        for service in self.services:
            service.graph.bookmark("catches up")
        model.import_features(rows)
        self.groups = [*self.groups, BACKFILLED]
        self.counts["backfills"] += 1

    def write(self, write: Write) -> Refusal | None:
        arguments, may_wait = self.arguments(write), self.model.may_wait(write)
        first, *others = [self.send(it.graph, arguments, may_wait) for it in self.services]
        for other in others:
            self.demand(
                agree(first, other),
                "the copy takes a write differently",
                (first, other, self.message),
            )
        if isinstance(first, Refusal):
            self.check_refusal(write, first)
            return first
        self.demand(not self.model.must_wait(write), "a write did not wait")
        if not write.create_missing:
            self.demand(not self.model.missing_ends(write), "an edge to no node was written")
        for it in filter(lambda it: isinstance(it, Removal), write.records):
            self.counts["removals of missing ends"] += not all(map(self.model.life, named(it)))
        self.counts["writes ahead of the clock"] += (
            self.model.time_of(write.writer) > self.model.clock
        )
        ack = self.model.write(write)
        self.demand(agree(first, ack), "wrong ack", f"{first}, but the model has {ack}")
        self.written[write.writer] += 1
        self.acks.append((arguments, ack))
        self.counts.update(writes=1, late=ack.late, superseded=ack.superseded or 0)
        self.counts["sequences"] += write.is_sequence and len(write.records) > 1
        self.counts["undated"] += sum(it.time is None is it.known_at for it in write.records)
        self.counts["acks without a count"] += first.superseded is None
        return None

    def send(self, graph: shoal.Graph, arguments: dict[str, Any], may_wait: bool) -> Ack | Refusal:
        """Sends the write until its outcome is certain, which on a busy machine takes longer."""
        began, timeout = monotonic(), WAIT if may_wait else PATIENCE / 6
        while True:
            try:
                ack = graph.write(**arguments, timeout=timeout)
                had_time = monotonic() - began < timeout / 4
                self.demand(ack.superseded is not None or not had_time, "an ack lacks its count")
                return Ack(ack.clock, ack.late, ack.superseded)
            except shoal.UnknownNode as error:
                self.message = str(error)
                return Refusal.UNKNOWN_NODE
            except shoal.InvalidArgument as error:
                self.message = str(error)
                return Refusal.INVALID
            except (shoal.Unavailable, shoal.WriteInDoubt) as error:
                self.message = str(error)
                names_feed = any(it in self.message for it in self.scenario.rules.feeds)
                if isinstance(error, shoal.Unavailable) and names_feed:
                    return Refusal.WAITS
                self.demand(monotonic() - began < PATIENCE, "a write got no answer", error)
                self.counts["writes sent again"] += 1
                timeout *= 2

    def check_refusal(self, write: Write, refusal: Refusal) -> None:
        model = self.model
        kind = f"a write wrongly {refusal.value}"
        if refusal is Refusal.WAITS:
            is_allowed = model.may_wait(write)
            self.counts["waits in doubt" if model.must_wait(write) else "other waits"] += 1
        elif refusal is Refusal.UNKNOWN_NODE:
            is_missing = bool(model.missing_ends(write)) or model.goes_idle_within(write)
            is_allowed = not write.create_missing and is_missing
            self.counts["unknown ends"] += 1
        elif write.is_sequence and "split it" in self.message:
            kind, is_allowed = "a sequence had to be split", model.may_be_split(write)
            self.counts["sequences in doubt"] += 1
        else:
            is_allowed = not model.reached and model.has_edge_before_its_node(write)
        self.demand(is_allowed, kind, self.message)

    def read(self, snapshot: shoal.Snapshot, groups: Sequence[str]) -> Answers:
        return observed(self.scenario, snapshot, groups, self.span)

    def check(self) -> Answers:
        wanted = expected(self.scenario, self.model, self.groups, self.span)
        for number, service in enumerate(self.services):
            who = "the copy" if number else "the graph"
            answers = self.read(service.graph.snapshot(), self.groups)
            in_order = {key: it for key, it in answers.items() if key[0] == "edges"}
            self.compare(f"{who} differs from the model", in_any_order(answers), wanted)
            for key, entries in in_order.items():
                edges = [self.model.edges[it[0]] for it in entries]
                # A copy may have edges of equal times in another order.
                places = [(it.known, 0 if number else it.commit) for it in edges]
                is_free = edges[0].record.relation == OWNS and key[-1] is None
                self.demand(is_free or places == sorted(places), f"{who} is out of order", key)
            self.counts["answers"] += len(answers)
            if self.model.removals:
                self.check_counts(service.graph, wanted)
        return wanted

    def check_counts(self, graph: shoal.Graph, wanted: Answers) -> None:
        """Degrees and the number of edges leave out what has been removed."""
        live = {key[1:3]: len(it) for key, it in wanted.items() if key[::3] == ("edges", None)}
        self.compare("a degree is wrong", degrees(self.scenario, graph, self.model.nodes()), live)
        edges = [it for of in self.scenario.relations for it in self.model.edges_of(of)]
        count = sum(self.model.removed_at(it) == math.inf for it in edges)
        self.demand(graph.num_edges == count, "wrong num_edges", (graph.num_edges, count))

    def compare(self, kind: str, got: Answers, wanted: Answers) -> None:
        if got != wanted:
            keys = [it for it in wanted | got if got.get(it) != wanted.get(it)]
            shown = "".join(f"\n  {it}: {got.get(it)}, not {wanted.get(it)}" for it in keys[:4])
            self.demand(False, kind, f"{len(keys)} answers, such as{shown}")

    def ingest(self) -> Answers:
        """Runs a `shoal ingest` for each writer, all at once, and reads the graph."""
        service, records = self.services[0], self.scenario.records
        with ThreadPoolExecutor(len(records)) as pool:
            list(pool.map(service.ingest, records, records.values()))
        service.graph.bookmark("catches up")
        self.counts["ingests"] += len(records)
        return in_any_order(self.read(service.graph.snapshot(), self.groups))

    def check_past(self, graph: shoal.Graph) -> None:
        """Neither pins nor acknowledgements ever change."""
        for name, (groups, held) in self.pins.items():
            self.compare("a pin has changed", self.read(graph.snapshot(name), groups), held)
        for arguments, ack in [it for it in self.acks if it[1].superseded][:2] + self.acks[:1]:
            again = self.send(graph, arguments, may_wait=False)
            self.demand(agree(again, ack), "a key got another ack", f"{again}, not {ack}")

    def finish(self) -> Answers:
        answers = self.check()
        self.check_past(self.services[0].graph)
        lives = [self.model.lives(it) for it in list(self.model.of_node)]
        self.counts["nodes made anew"] += sum(len(it) - 1 for it in lives if it)
        for edge in self.model.edges.values() if self.model.removals else ():
            removals = [it for it in self.model.removals if it.known == self.model.removed_at(edge)]
            self.counts["removed edges"] += bool(removals)
            self.counts["overtaken edges"] += any(it.write < edge.write for it in removals)
        self.counts["idle nodes"] += sum(map(bool, lives)) - len(self.model.nodes())
        return answers


def agree(one: Ack | Refusal, other: Ack | Refusal) -> bool:
    """An acknowledgement may lack its count of superseded rows, but never has a wrong one."""
    if isinstance(one, Ack) and isinstance(other, Ack) and None in (one[2], other[2]):
        return one[:2] == other[:2]
    return one == other


def cut(rng: random.Random, writer: str, records: Sequence[Record], most: int) -> Write:
    """The next write of a writer that has `records` left."""
    is_sequence = rng.random() < 0.5 or not fit(records[:1], is_sequence=False)
    is_sequence &= fit(records[:1], is_sequence=True)
    count = min(rng.randint(1, most), len(records))
    while not fit(records[:count], is_sequence):
        count -= 1
    return Write(writer, tuple(records[:count]), is_sequence, rng.random() < 0.8)


def next_writer(rng: random.Random, order: str, ready: list[str], model: Model) -> str:
    if order == "level":
        return min(ready, key=lambda it: model.reached.get(it, model.clock + rng.randint(-1, 1)))
    return ready[0] if order == "ahead" else rng.choice(ready)


def backfill(rng: random.Random, model: Model) -> ImportFeatures:
    times = range(max(0, model.clock - 40), min(model.clock + 10, END))
    rows = [
        Row(node, (BACKFILLED,), 1000 + time, time)
        for node in model.nodes()
        for time in rng.sample(times, rng.randint(0, 2))
    ]
    return ImportFeatures(tuple(rows))


def change(rng: random.Random, given: Scenario, model: Model) -> Change:
    feeds = given.rules.feeds
    changes: list[Change] = [backfill(rng, model), SetRowStep(rng.choice([1, 3, 10]))]
    changes.append(MoveClock(min(END, model.clock + rng.randint(1, 20))))
    if feeds:
        changes.append(SetFeeds(tuple(rng.sample(feeds, rng.randint(0, len(feeds))))))
    if model.windows:
        changes.append(SetWindow(rng.choice(list(model.windows)), rng.choice([10, 25, 50])))
    return rng.choice(changes)


def write_all(play: Play, rng: random.Random, order: str, chores: list[Chore]) -> None:
    """Writes every record, and does each chore at a random place."""
    given, model = play.scenario, play.model
    left = dict(rng.sample(list(given.records.items()), len(given.records)))
    total, most = sum(map(len, left.values())), rng.choice([2, 5, 12])
    due = sorted(((rng.randrange(1, total), it) for it in chores), key=lambda it: it[0])
    waiting: set[str] = set()
    while any(left.values()):
        while due and due[-1][0] >= sum(map(len, left.values())):
            _, chore = due.pop()
            play.do(change(rng, given, model) if chore is Chore.CHANGE else chore)
            waiting.clear()
        ready = [it for it in left if left[it] and it not in waiting]
        play.demand(bool(ready), "the feeds wait for each other")
        writer, clock = next_writer(rng, order, ready, model), model.clock
        write = cut(rng, writer, left[writer], most)
        if given.has_one_graph and not write.is_sequence and model.may_be_split(write):
            write = replace(write, records=write.records[:1])
        if ADDED not in play.groups and any(ADDED in groups_of(it) for it in write.records):
            play.do(Chore.ADD_GROUP)
        while (refusal := play.do(write)) not in (None, Refusal.WAITS):
            half = write.records[: (len(write.records) + 1) // 2]
            play.demand(write.records != half or not write.create_missing, "a record is refused")
            is_unknown = refusal is Refusal.UNKNOWN_NODE
            write = (
                replace(write, create_missing=True) if is_unknown else replace(write, records=half)
            )
        if refusal:
            waiting.add(writer)
            continue
        left[writer] = left[writer][len(write.records) :]
        if model.clock > clock:
            waiting.clear()


def play_seed(
    address: str, scratch: Path, seed: int, counts: Counter[str], removes: bool = False
) -> None:
    """Plays a seed's records in each order. One of the plays has a pin and a copy."""
    given, rng = scenario(seed), random.Random(-seed)
    given = with_removals(given, seed) if removes else given
    orders = ORDERS if len(given.records) > 1 else ORDERS[:2]
    copied, graphs = rng.choice(orders[1:]), []
    for order in orders:
        chores = [Chore.CHECK, *[Chore.TRY_UNDATED] * (rng.random() < 0.1)]
        if order == copied:
            chores = [Chore.PIN, Chore.COPY, Chore.CHECK, *[Chore.COPY] * (rng.random() < 0.15)]
        elif rng.random() < 0.2:
            chores += [Chore.PIN, Chore.RESTORE]
        if not given.has_one_graph:
            chores += [Chore.CHANGE] * rng.choice([0, 1, 2, 4])
        with closing(Play(address, scratch, given, counts)) as play:
            write_all(play, random.Random(rng.random()), order, chores)
            graphs.append(play.finish())
            if given.has_one_graph:
                play.compare(f"{order} feeds give another graph", graphs[-1], graphs[0])
    records = [it for own in given.records.values() for it in own]
    are_alike = all(groups_of(it) in ((), (X,)) for it in records) and given.groups == (X,)
    if given.has_one_graph and PLAIN in given.relations and are_alike and not removes:
        with closing(Play(address, scratch, given, counts)) as play:
            play.compare("ingests give another graph", play.ingest(), graphs[0])
    counts.update({"seeds": 1, "seeds with one graph": given.has_one_graph})
