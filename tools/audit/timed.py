"""Promise 10: the clients of a graph with times, and the checker of their record."""

from bisect import bisect_right
from collections import defaultdict
from contextlib import suppress
from functools import cached_property, partial
from time import monotonic, sleep
from typing import Any

from checker import Checker, Highest, overlap
from clients import Client
from model import digest
from timed_model import FIELDS, NEVER, PAST, TimedModel, attributes, row_digest

import shoal

# Nodes that are written so seldom that they are dropped as idle, and then created again.
RARE = range(2**35, 2**35 + 600)


class TimedClient(Client):
    # The latest value of the graph's clock that this client has seen.
    clock = PAST
    types = ("float16", "bfloat16")

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        names = [f"feed {feed}" for feed in range(self.spec.feeds)]
        while names:
            with suppress(shoal.Error):
                return self.graph.set_feeds(names, idle_after="1000d")

    def compose(self, ids, src=(), dst=(), **more):
        return self.intend(ids, src, dst, **self.draft(ids, src, dst, **more))

    def draft(self, ids, src, dst, **more):
        """Chooses a write's times and edge ids.

        The times are out of order, and many are equal or earlier than the graph's clock.
        """
        rng = self.rng
        times = [self.clock + rng.choice([-40, -3, 0, 1, 2, 3, 4]) for _ in src]
        first = rng.getrandbits(60)
        more.update(time=times, e_id=list(range(first, first + len(times))))
        # A graph with feeds takes no row without a time. A new node's row may be no later than its
        # first edge, so each row's time is capped by that.
        if ids and (self.spec.feeds or rng.random() < 0.5):
            soonest = {}
            for time, *ends in sorted(zip(times, src, dst, strict=True), reverse=True):
                soonest.update(dict.fromkeys(ends, time))
            wishes = [self.clock + rng.randrange(-5, 5) for _ in ids]
            more["row_time"] = list(map(min, wishes, [soonest.get(node, NEVER) for node in ids]))
        if self.spec.idle and not more.get("doomed"):
            more["create_missing"] = rng.random() < 0.9 or self.name == "auditor"
        if self.spec.feeds and rng.random() < 0.9:
            more["feed"] = rng.randrange(self.spec.feeds)
        return more

    def parts(self, write, altered):
        parts = super().parts(write, altered)
        if write["src"]:
            parts.update(time=write["time"], e_id=write["e_id"])
            parts.update(edge_attr=attributes(write["e_id"]))
        if "feed" in write:
            parts.update(bookmark=(f"feed {write['feed']}", "", ""))
        return parts | {
            name: write[name] for name in ("row_time", "create_missing") if name in write
        }

    def acked(self, ack):
        self.clock = max(self.clock, ack.clock)
        counts = {"late": ack.late, "superseded": ack.superseded}
        return {**super().acked(ack), "clock": ack.clock, **counts}

    def describe(self, result, options=None):
        options = options or {}
        self.epochs.append(result.epoch)
        self.hold(result.x)
        found = {"epoch": result.epoch, "lag": result.lag, "bytes": result.x.nbytes}
        got = row_digest(result.x, options.get("dtype"))
        if not hasattr(result, "n_id"):
            return {**found, "got": got}
        arrays = {name: getattr(result, name) for name in FIELDS}
        got = {"x": got} | {name: None if a is None else digest(a) for name, a in arrays.items()}
        got["nodes"] = [int(n) for n in result.num_sampled_nodes]
        got["edges"] = [int(n) for n in result.num_sampled_edges]
        # Count the edges that are later than their seed's time, which needs no model of the graph.
        if times := options.get("input_time"):
            roots = result.batch[result.edge_index[1]]
            found["future"] = sum(
                times[r] < t for r, t in zip(roots, result.time.tolist(), strict=True)
            )
        return {**found, "got": got, "stats": dict(result.stats)}

    def rows(self, ids, source=None, options=None, **tags):
        def action():
            return (source or self.graph).features(ids, **options or {})

        sent = {"ids": ids, "options": options or {}, **tags}
        return self.call("rows", action, lambda rows: self.describe(rows, options), **sent)

    def sample(self, ids, fanouts, source=None, options=None, **tags):
        source, seed = source or self.graph, self.rng.getrandbits(64)
        sent = {"ids": ids, "fanouts": fanouts, "seed": seed, "options": options or {}, **tags}

        def action():
            return source.sample(ids, fanouts, seed=seed, **options or {})

        return self.call("sample", action, lambda batch: self.describe(batch, options), **sent)

    def pick(self, count):
        if not self.spec.idle:
            return super().pick(count)
        pools = [self.ids[:300]] * 30 + [self.created[-50:] or self.ids[:300]]
        return list(dict.fromkeys(self.rng.choice(self.rng.choice(pools)) for _ in range(count)))

    def facts(self, snapshot, ids, **tags):
        def action():
            return [snapshot.clock, snapshot.horizon, snapshot.degree(ids).tolist()]

        facts, _ = self.call("facts", action, lambda got: {"got": got}, ids=ids, timeout=15, **tags)
        return facts and facts[0]

    def census(self, snapshot, **tags):
        """Reads every node through the caches, while new nodes reuse dropped ones' slots."""

        def action():
            return sorted(node for ids in snapshot.ids() for node in ids.tolist())

        sent = {"ids": [], "census": True, "timeout": 15, **tags}
        if ids := self.call("facts", action, lambda ids: {"got": digest(ids)}, **sent)[0]:
            self.sample(ids, [], snapshot, **tags)

    def read(self, source=None, **tags):
        rng, kind, window = self.rng, self.rng.random(), self.graph.window
        if source is None and rng.random() < 0.3 and (source := self.snapshot(None)):
            tags["at"] = source.epoch
        clock = source and self.facts(source, self.pick(5), **tags)
        self.clock = max(self.clock, clock or 0)
        clock = clock or self.clock
        if self.spec.idle and source and rng.random() < 0.3:
            return self.census(source, **tags)
        options = {"dtype": rng.choice(self.types)} if rng.random() < 0.25 else {}
        ids = self.pick(rng.choice([1, 16]))
        if self.spec.idle and rng.random() < 0.25:
            ids = [rng.choice(rng.choice([RARE, self.ids, self.created or RARE]))]
        if kind < 0.2:
            return self.sample(ids, [10, 5], source, options | {"disjoint": kind < 0.05}, **tags)
        if kind < 0.25:
            return self.rows(self.ids[:300] * 2, source, options, **tags)
        # Some reads are made large enough for the client to use its caches.
        if kind < 0.35:
            ids = self.ids[:100] * 6
        elif rng.random() < 0.5:
            ids = [node for node in ids if node in self.ids[:100]] * 3 or ids
        # The times are near the clock or anywhere in the window, and some are right at the horizon.
        width = rng.choice([0, 5, 100, 300] + [None] * 3 * (not window))
        oldest = clock - window + width if window else 0
        low, high = rng.choice([(clock - 20, clock + 10), (oldest + 100, clock), (oldest, clock)])
        times = [rng.randint(low, high) for _ in ids]
        if window and rng.random() < 0.15:
            times[0] = oldest + rng.randrange(-2, 3)
        options["input_time"] = times
        if kind < 0.45:
            return self.rows(ids, source, options, **tags)
        options.update(time_window=width, temporal_strategy=rng.choice(["uniform"] * 2 + ["last"]))
        return self.sample(ids, rng.choice([[6, 4], [3, 2, 2], [-1]]), source, options, **tags)

    def sealer(self):
        """Rewrites so many rows in each step that the steps are sealed."""

        def step():
            ids = self.ids[:300] + self.rng.sample(self.ids[300:], 900)
            self.send(self.compose(self.rng.sample(ids, 1000)))

        self.repeat(step, 0.5)

    def lister(self) -> None:
        """Writes so many edges that the neighbor lists are sealed again and again."""

        def step() -> None:
            ends = [self.rng.choices(pool, k=2500) for pool in (self.ids, self.ids[:900])]
            self.send(self.compose([], *ends))

        self.repeat(step, 0.4)

    def forerunner(self) -> None:
        """Gives new nodes an edge that is earlier than their first row, and reads around both."""

        def step() -> None:
            rng, node, hub = self.rng, self.rng.randrange(2**36, 2**40), self.pick(1)[0]
            born = self.clock + rng.choice([10, 40, 100])
            self.send(self.intend([node], [], [], time=[], e_id=[], row_time=[born]))
            self.send(self.compose([], [node], [hub]))
            for times in [born - 1, born, rng.randint(born - 50, born)], [born, born - 1] * 100:
                options = {"input_time": times, "time_window": 100, "temporal_strategy": "last"}
                self.sample([hub] * len(times), [3, 1], options=options)

        self.repeat(step, 0.2)

    def governor(self) -> None:
        """Keeps changing the window and the row step. Each change is sent until it succeeds."""
        lengths = {"window": {450, 600, 900, 1500, 4000}, "row_step": {1, 2, 7, 50, 200}}
        now = {"window": self.spec.window, "row_step": self.spec.step}

        def step() -> None:
            rule, began = self.rng.choice(sorted(now)), monotonic()
            now[rule] = length = self.rng.choice(sorted(lengths[rule] - {now[rule]}))
            change = partial(self.graph.set_window, length, force=True)
            if rule == "row_step":
                change = partial(self.graph.set_row_step, length)
            sent = {"rule": rule, "length": length}
            while (epoch := self.call("change", change, **sent)[0]) is None:
                sleep(0.1)
            # An attempt that ended in doubt may have made the change in an earlier epoch.
            while self.rule_at(epoch - 1, rule) == length:
                epoch -= 1
            self.log(op="changed", t0=began, t1=monotonic(), epoch=epoch, **sent)

        self.repeat(step, 3)

    def rule_at(self, epoch: int, rule: str) -> int | None:
        with suppress(shoal.EpochExpired):
            while True:
                with suppress(shoal.Unavailable):
                    return getattr(self.graph.snapshot(epoch), rule)
        return None

    def founder(self):
        """Creates so many nodes that compaction reuses the slots of idle ones for new ones."""
        pool = range(2**37, 2**37 + 30_000)

        def step():
            ids = self.rng.sample(pool, 300)
            ends = [self.rng.choices(ids, k=1200) for _ in range(2)]
            self.send(self.compose(ids[:200], *ends))

        self.repeat(step, 0.25)

    def writer(self):
        if self.spec.idle:
            write = self.write

            def both():
                rare, hot = self.rng.sample(RARE, 2), self.pick(1)
                self.send(
                    self.compose(
                        rare[: self.rng.randrange(2)], *self.rng.sample([rare[1:], hot], 2)
                    )
                )
                write()

            self.write = both
        super().writer()


class TimedChecker(Checker):
    @cached_property
    def commits(self) -> list[dict[str, Any]]:
        """The acknowledged writes and the changes of rules, in order. A change ends its epoch."""
        changes = self.of["changed"]
        known = Highest((e["t1"], e["epoch"]) for e in self.order + self.answers)
        for change in changes:
            if known.before(change["t0"]) >= change["epoch"]:
                self.note(self.wrong, "2 a change of rules joined an epoch already seen", change)
        return sorted(self.order + changes, key=lambda e: e["epoch"])

    @cached_property
    def births(self):
        """For each node, the epochs in which a write created it, in ascending order."""
        model, births = TimedModel(self.spec), defaultdict(list)
        for write in self.commits:
            if "rule" in write:
                model.change(write["rule"], write["length"])
                continue
            intent = self.intents[write["key"]]
            for node in {*intent["ids"], *intent["src"], *intent["dst"]}:
                if not model.exists(node):
                    births[node].append(write["epoch"])
            model.apply(intent)
        return births

    @cached_property
    def sightings(self):
        """For each node, the epochs at which the audit asked for its owner, with the answers."""
        sightings = defaultdict(list)
        for survey in (e for e in self.of["owners"] if "epoch" in e):
            for node, owner in survey["owners"].items():
                sightings[int(node)].append((survey["epoch"], owner))
        return sightings

    def owner_at(self, node, epoch):
        """A node's owner at an epoch, or None if the audit did not ask during that life of it.

        A node that is dropped as idle may be created anew in another partition.
        """
        for seen, owner in self.sightings.get(node, ()):
            births = self.births.get(node, ())
            if bisect_right(births, seen) == bisect_right(births, epoch):
                return owner
        return None

    def owners(self, nodes, epoch):
        if not self.spec.idle:
            return super().owners(nodes, epoch)
        return {self.owner_at(node, epoch) for node in nodes}

    def question(self, model, read):
        """Whether a read asks for times before the horizon, and which of its seeds do not exist."""
        options = read.get("options", {})
        times = options.get("input_time") or [NEVER] * len(read["ids"])
        expired = min(times) - (options.get("time_window") or 0) < model.horizon
        return expired, {
            n for n, t in zip(read["ids"], times, strict=True) if not model.exists(n, t)
        }

    def answer(self, model, read):
        options = read["options"]
        times = options.get("input_time")
        if read["op"] == "rows":
            want, nodes = model.x(read["ids"], times, options.get("dtype")), read["ids"]
        else:
            want, nodes = model.sample(read["ids"], read["fanouts"], read["seed"], options)
        self.touched[id(read)] = self.owners(nodes, read["epoch"])
        expired, unknown = self.question(model, read)
        if read.get("future"):
            self.note(self.wrong, "10 an edge is later than its seed", read)
        if expired:
            self.note(self.wrong, "10 an answer reaches below the horizon", read, model.horizon)
        elif unknown:
            self.note(self.wrong, "10 a node answered before or after its life", read, unknown)
        elif want != read["got"]:
            what = "10 an answer as of a time" if times else "2 an answer"
            self.note(self.wrong, f"{what} is not what its epoch held", read, f"want {want}")
        if read.get("final") and read["epoch"] < self.order[-1]["epoch"]:
            self.note(self.wrong, "1 the final graph lacks acknowledged writes", read)
        self.count_answer(read)
        self.counts["answers as of a time"] += bool(times)
        narrow = options.get("dtype") == "float8_e4m3fn"
        self.counts["answers in 16 bits"] += "dtype" in options and not narrow
        if narrow:
            self.counts["answers in 8 bits"] += 1
            self.counts["8-bit rows from caches"] += read.get("stats", {}).get("rows_from_cache", 0)
        self.counts["answers at old epochs"] += "at" in read
        self.counts["answers at pins"] += "pinned" in read
        self.counts["rows_from_cache"] += read.get("stats", {}).get("rows_from_cache", 0)

    def true(self, model, call):
        """Whether an UnknownNode or TimeExpired error is justified by the model's present state."""
        if call["op"] == "write":
            intent = self.intents[call["key"]]
            ends = {*intent["src"], *intent["dst"]} - set(intent["ids"])
            if intent.get("create_missing") or not set(call["unknown"]) <= ends:
                return False
            return not any(map(model.exists, call["unknown"]))
        # A call without ids is a pinned loader's. Its seeds all exist, so no refusal is justified.
        if "ids" not in call:
            return False
        expired, unknown = self.question(model, call)
        if call["error"] == "TimeExpired":
            return expired
        return call["unknown"] and set(call["unknown"]) <= unknown

    def refusals(self):
        """Yields each UnknownNode or TimeExpired error, with the epochs that it may be from."""
        begun = Highest((e["t0"], e["epoch"]) for e in self.commits)
        acked = Highest((e["t1"], e["epoch"]) for e in self.order)
        for call in self.calls:
            if call.get("error") in ("UnknownNode", "TimeExpired"):
                floor = acked if call["op"] == "write" else self.floors.get(call["client"])
                first = call.get("at", floor.before(call["t0"]) if floor else 0)
                yield first, call.get("at", max(first, begun.before(call["t1"]))), call

    def contents(self):
        self.forward_floors()
        model, self.justified = TimedModel(self.spec), set()
        facts = [{**e, "epoch": e["at"]} for e in self.of["facts"] if "error" not in e]
        reads = sorted(self.answers + facts + self.of["copy"], key=lambda e: -e["epoch"])
        waiting, pending = sorted(self.refusals(), key=lambda r: -r[0]), []
        creators = {}
        for write in [*self.commits, {"epoch": NEVER}]:
            while reads and reads[-1]["epoch"] < write["epoch"]:
                judge = {"facts": "fact", "copy": "copy"}.get(reads[-1]["op"], "answer")
                getattr(self, judge)(model, reads.pop())
            while waiting and waiting[-1][0] < write["epoch"]:
                pending.append(waiting.pop())
            self.justified |= {id(call) for *_, call in pending if self.true(model, call)}
            pending = [
                r for r in pending if r[1] >= write["epoch"] and id(r[2]) not in self.justified
            ]
            if "rule" in write:
                model.change(write["rule"], write["length"])
                self.counts[f"changes of {write['rule']}"] += 1
            if "key" in write:
                if write["clock"] != model.clock:
                    self.note(self.wrong, "10 an ack has the wrong clock", write, model.clock)
                intent = self.intents[write["key"]]
                self.counts["late edges"] += sum(time < model.clock for time in intent["time"])
                late = sum(t < model.clock for t in intent["time"] + intent.get("row_time", []))
                if write["late"] != late:
                    self.note(self.wrong, "10 an ack counts the late wrongly", write, late)
                # Count the races, in which a write names a node that another write created while
                # both were in flight.
                for node in {*intent["ids"], *intent["src"], *intent["dst"]}:
                    if not model.exists(node):
                        creators[node] = write["t1"]
                    elif creators.get(node, 0) > write["t0"]:
                        self.counts["races to create a node"] += 1
                back = [n for n in {*intent["src"], *intent["dst"]} if n in model.rows]
                self.counts["idle nodes created anew"] += sum(not model.exists(n) for n in back)
                if doubted := model.in_doubt(intent):
                    self.note(self.wrong, "10 a write did not wait for a feed", write, doubted)
                if missing := model.apply(intent):
                    self.note(self.wrong, "6 an edge was committed without its end", write, missing)
                self.counts["superseded rows"] += model.superseded
                self.counts["edges ahead"] += sum(time > model.clock for time in intent["time"])
                if write["superseded"] is None and self.may_lack_count(write):
                    self.counts["acks without a count"] += 1
                elif write["superseded"] != model.superseded:
                    what = "10 an ack counts the superseded wrongly"
                    self.note(self.wrong, what, write, model.superseded)
        self.counts["neighbors before their first row"] += model.unborn
        self.counts["windows turned over"] += (
            self.spec.window and model.clock // self.spec.window - 1
        )

    def may_lack_count(self, write: dict) -> bool:
        """Whether a fault, or the end of the call's time, may have kept replicas from telling."""
        is_hurried = write["t1"] - write["t0"] > write["timeout"] / 2
        faults = [e for e in self.of["fault"] if e["name"] != "rest"]
        return is_hurried or any(overlap(write, e) for e in faults)

    def fact(self, model, read):
        horizon = model.horizon if self.spec.window else None
        want = [model.clock, horizon, [len(model.between(node)) for node in read["ids"]]]
        if "census" in read:
            want = digest(sorted(filter(model.exists, model.rows)))
        if want != read["got"]:
            self.note(
                self.wrong,
                "2 a clock, horizon, degree or list of ids is wrong",
                read,
                f"want {want}",
            )

    def ends(self):
        # Nothing is checked here, because `contents` has already checked that each edge's ends
        # exist.
        self.known = {}

    def explained(self, call):
        if call["error"] in ("UnknownNode", "TimeExpired"):
            return id(call) in self.justified
        if call["error"] == "InvalidArgument" and "invalid" in self.intents.get(
            call.get("key"), {}
        ):
            return True
        return super().explained(call)


def corruptions(config, events):
    """Corrupted copies of a correct record, keyed by the finding that each must cause."""
    base = TimedChecker(config, events).run()
    timed = [e for e in base.answers if e["op"] == "sample" and e["options"].get("input_time")]
    read = max(timed[-200:], key=lambda e: sum(e["got"]["edges"]))
    write, options = base.order[len(base.order) // 2], read["options"]
    events = [e for e in events if e["op"] not in ("rows", "sample", "facts") or e is read]

    def change(target, **fields):
        return [{**e, **fields} if e is target else e for e in events]

    # Changes the times asked for, as if the servers had answered for other times.
    def shifted(by):
        times = [time + by for time in options["input_time"]]
        return change(read, options={**options, "input_time": times})

    fact = next(e for e in base.of["facts"] if "error" not in e and "census" not in e)
    return {
        "10 an edge is later": change(read, future=1),
        "10 an answer as of": shifted(1),
        "10 an answer as of a": change(read, got={**read["got"], "x": 0}),
        "10 an answer reaches" if base.spec.window else "10 a node": shifted(-(10**6)),
        "10 a node answered": change(read, ids=[2**33, *read["ids"][1:]]),
        "10 an ack": [{**e, "clock": 0} if e.get("key") == write["key"] else e for e in events],
        "2 a clock": [*events, {**fact, "got": [fact["got"][0] + 1, *fact["got"][1:]]}],
        "5 a false or undocumented T": change(read, error="TimeExpired", at=read["epoch"]),
        "5 a false or undocumented U": change(
            read, error="UnknownNode", unknown=read["ids"][:1], at=read["epoch"]
        ),
    }
