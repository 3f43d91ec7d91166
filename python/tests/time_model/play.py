"""Gives a real graph and the model the same steps, and compares all that they answer."""

import random
import uuid
from collections import Counter
from collections.abc import Sequence
from contextlib import closing
from dataclasses import dataclass, replace
from enum import Enum
from pathlib import Path
from time import monotonic
from typing import Any

import shoal
from cluster import PATIENCE

from .model import Ack, Model, Record, Row, Write
from .scenario import ADDED, BACKFILLED, END, OWNS, Scenario, fit, scenario
from .service import Answers, Service, expected, observed, row_columns, write_arguments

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
    ADD_GROUP = "add a group"


@dataclass(frozen=True)
class ImportFeatures:
    rows: tuple[Row, ...]


Step = Write | Chore | ImportFeatures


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
            case Chore.CHECK:
                self.check()
            case Chore.PIN:
                pin = original.graph.snapshot().pin(name := f"pin-{len(self.pins)}")
                self.pins[name] = self.groups, self.read(pin, self.groups)
            case Chore.COPY:
                self.services.append(self.services[-1].copy(self.scratch))
                self.counts["copies"] += 1
                self.check()
            case Chore.ADD_GROUP if ADDED not in self.groups:
                self.groups = [*self.groups, ADDED]
                for service in self.services:
                    for of in self.scenario.types:
                        service.graph.add_features(ADDED, dim=1, node_type=of or None)
        return None

    def import_features(self, rows: tuple[Row, ...]) -> None:
        rows = tuple(it for it in rows if self.model.life(it.node))
        tables = {of: [it for it in rows if it.node[0] == of] for of in self.scenario.types}
        if not all(tables.values()):
            return
        for service in self.services:
            for of, own in tables.items():
                options = {"time": "time", "node_type": of or None, "graph": service.name}
                table = row_columns(self.scenario, own)
                shoal.import_features(service.address, table, name=BACKFILLED, **options)
            service.graph.bookmark("catches up")
        self.model.import_features(rows)
        self.groups = [*self.groups, BACKFILLED]
        self.counts["backfills"] += 1

    def write(self, write: Write) -> Refusal | None:
        count = self.written[write.writer]
        arguments = write_arguments(self.scenario, write) | {"key": uuid.uuid4().hex}
        arguments["bookmark"] = write.writer, str(count or ""), str(count + 1)
        may_wait = self.model.may_wait(write)
        first, *others = [self.send(it.graph, arguments, may_wait) for it in self.services]
        for other in others:
            self.demand(agree(first, other), "the copy takes a write differently", (first, other))
        if isinstance(first, Refusal):
            self.check_refusal(write, first)
            return first
        self.demand(not self.model.must_wait(write), "a write did not wait")
        if not write.create_missing:
            self.demand(not self.model.missing_ends(write), "an edge to no node was written")
        self.counts["writes ahead of the clock"] += write.writer in self.model.reached and (
            self.model.reached[write.writer] > self.model.clock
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
            is_missing = bool(model.missing_ends(write)) or model.may_go_idle_within(write)
            is_allowed = not write.create_missing and is_missing
            self.counts["unknown ends"] += 1
        elif write.is_sequence and "split it" in self.message:
            kind, is_allowed = "a sequence had to be split", model.may_be_split(write)
            self.counts["sequences in doubt"] += 1
        else:
            is_allowed = not model.rules.feeds and model.has_edge_before_its_node(write)
        self.demand(is_allowed, kind, self.message)

    def read(self, snapshot: shoal.Snapshot, groups: Sequence[str]) -> Answers:
        return observed(self.scenario, snapshot, groups, self.span)

    def check(self) -> Answers:
        wanted = expected(self.scenario, self.model, self.groups, self.span)
        for number, service in enumerate(self.services):
            who = "the copy" if number else "the graph"
            answers = self.read(service.graph.snapshot(), self.groups)
            in_order = {key: it for key, it in answers.items() if key[0] == "edges"}
            answers |= {key: sorted(it) for key, it in in_order.items()}
            self.compare(f"{who} differs from the model", answers, wanted)
            for key, entries in in_order.items():
                edges = [self.model.edges[it[0]] for it in entries]
                # A copy may have edges of equal times in another order.
                places = [(it.known, 0 if number else it.commit) for it in edges]
                is_free = edges[0].record.relation == OWNS and key[-1] is None
                self.demand(is_free or places == sorted(places), f"{who} is out of order", key)
            self.counts["answers"] += len(answers)
        return wanted

    def compare(self, kind: str, got: Answers, wanted: Answers) -> None:
        if got != wanted:
            keys = [it for it in wanted | got if got.get(it) != wanted.get(it)]
            shown = "".join(f"\n  {it}: {got.get(it)}, not {wanted.get(it)}" for it in keys[:4])
            self.demand(False, kind, f"{len(keys)} answers, such as{shown}")

    def finish(self) -> Answers:
        """Also checks that the past has not changed: neither pins nor acknowledgements."""
        answers, graph = self.check(), self.services[0].graph
        for name, (groups, held) in self.pins.items():
            self.compare("a pin has changed", self.read(graph.snapshot(name), groups), held)
        for arguments, ack in [it for it in self.acks if it[1].superseded][:2] + self.acks[:1]:
            again = self.send(graph, arguments, may_wait=False)
            self.demand(agree(again, ack), "a key got another ack", f"{again}, not {ack}")
        lives = [self.model.lives(it) for it in list(self.model.of_node)]
        self.counts["nodes made anew"] += sum(len(it) - 1 for it in lives if it)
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


def write_all(play: Play, rng: random.Random, order: str, chores: list[Chore | None]) -> None:
    """Writes every record, and does each chore at a random place. None is an `import_features`."""
    given, model = play.scenario, play.model
    left = dict(rng.sample(list(given.records.items()), len(given.records)))
    total, most = sum(map(len, left.values())), rng.choice([2, 5, 12])
    due = sorted(((rng.randrange(1, total), it) for it in chores), key=lambda it: it[0])
    waiting: set[str] = set()
    while any(left.values()):
        while due and due[-1][0] >= sum(map(len, left.values())):
            play.do(due.pop()[1] or backfill(rng, model))
        ready = [it for it in left if left[it] and it not in waiting]
        play.demand(bool(ready), "the feeds wait for each other")
        writer, clock = next_writer(rng, order, ready, model), model.clock
        write = cut(rng, writer, left[writer], most)
        if given.has_one_graph and not write.is_sequence and model.may_go_idle_within(write):
            write = replace(write, records=write.records[:1])
        if ADDED not in play.groups and any(
            ADDED in getattr(it, "groups", ()) for it in write.records
        ):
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


def play_seed(address: str, scratch: Path, seed: int, counts: Counter[str]) -> None:
    """Plays a seed's records in each order. One of the plays has a pin and a copy."""
    given, rng = scenario(seed), random.Random(-seed)
    orders = ORDERS if len(given.records) > 1 else ORDERS[:2]
    copied, graphs = rng.choice(orders[1:]), []
    for order in orders:
        chores: list[Chore | None] = [Chore.CHECK]
        if order == copied:
            chores = [Chore.PIN, Chore.COPY, Chore.CHECK, *[Chore.COPY] * (rng.random() < 0.15)]
        if not given.has_one_graph and rng.random() < 0.25:
            chores.append(None)
        with closing(Play(address, scratch, given, counts)) as play:
            write_all(play, random.Random(rng.random()), order, chores)
            graphs.append(play.finish())
            if given.has_one_graph:
                play.compare(f"{order} feeds give another graph", graphs[-1], graphs[0])
    counts.update({"seeds": 1, "seeds with one graph": given.has_one_graph})
