"""Checks a record of calls and faults against each promise.

A record is a list of events. Each has an `op`, and most have the times `t0` and `t1` at which they
began and ended. An "intent" event holds the contents of a write, and each "write" event is one
attempt to send it. Findings go in `wrong` if an answer was wrong, and in `late` if a limit on time
or service was missed. A finding's name begins with the number of its promise, if it has one.
"""

import json
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from itertools import accumulate, chain, pairwise

from clients import YOUNG
from model import Model, Spec, shard

# The seconds by which a call may overrun its deadline, as docs/checking.md allows.
GRACE = 0.5
# The audit sometimes freezes a client. A large lag or a failed call is excused by that only if at
# most this many seconds of it are left once the frozen time is subtracted.
AWAKE = 1.0
READS = ("rows", "sample")
MEMORY_FULL = "the memory is nearly full"


def load(folder):
    events = []
    for path in folder.glob("*.jsonl"):
        # A killed client may leave half a line at the end.
        events += [json.loads(line) for line in path.read_text().split("\n")[:-1]]
    config = json.loads((folder / "config.json").read_text())
    ids = Spec(**config["spec"]).ids().tolist()
    for event in events:
        if "span" in event:
            event["ids"] = ids[slice(*event["span"])]
    return config, events


def overlap(a, b):
    return max(min(a["t1"], b["t1"]) - max(a["t0"], b["t0"]), 0)


class Highest:
    """A running maximum of (time, value) pairs, which gives the highest value before any time."""

    def __init__(self, pairs):
        pairs = sorted(pairs)
        self.times = [time for time, _ in pairs]
        self.values = [-1, *accumulate((value for _, value in pairs), max)]

    def before(self, time):
        return self.values[bisect_left(self.times, time)]


class Checker:
    model = Model

    def __init__(self, config, events):
        self.config, self.spec = config, Spec(**config["spec"])
        self.wrong, self.late, self.counts = defaultdict(list), defaultdict(list), Counter()
        self.of = defaultdict(list)
        for event in events:
            self.of[event["op"]].append(event)
        self.calls = [e for e in events if "timeout" in e]
        self.answers = [e for op in READS for e in self.of[op] if "error" not in e]
        self.owner = {int(k): v for e in self.of["owners"] for k, v in e["owners"].items()}
        self.intents = {e["key"]: e for e in self.of["intent"]}
        self.touched = {}

    def run(self):
        for step in self.writes, self.contents, self.ends, self.forward, self.errors, self.faults:
            step()
        self.service()
        self.squeezes()
        self.new_nodes()
        for event in self.of["reach"]:
            self.counts[event["what"]] += event["count"]
        for event in self.of["problem"]:
            (self.wrong if event["safety"] else self.late)[event["what"]].append(event["detail"])
        return self

    def note(self, book, what, event, detail=""):
        hidden = ("ids", "src", "dst", "stats", "op", "timeout", "ours")
        brief = {k: v for k, v in event.items() if k not in hidden}
        detail = str(detail)
        for fault in self.of["fault"]:
            if fault["t0"] <= event.get("t1", 0) and event["t0"] <= fault["t1"]:
                detail += f" [{fault['name']}, load {fault['load']:.0f}]"
        book[what].append(f"{detail} {event['op']} {brief}")

    def owners(self, nodes, epoch):
        """The partitions that held these nodes at an epoch, with None for any that is not known."""
        return {self.owner.get(node) for node in nodes}

    def frozen(self, call):
        """The seconds of a call during which the audit had frozen the calling client."""
        return sum(overlap(call, e) for e in self.of["freeze"] if e["who"] == call["client"])

    def writes(self):
        """Checks promise 6: each write is applied once, and all writes have one order.

        It also sets `self.order`, the acknowledged writes in the order in which they were
        committed.
        """
        attempts, self.order = defaultdict(list), []
        for event in self.of["write"]:
            if not event["altered"]:
                attempts[event["key"]].append(event)
            elif "error" not in event:
                self.note(self.wrong, "6 a key was accepted with other contents", event)
            else:
                self.counts["altered resends refused"] += 1
        for key, tries in attempts.items():
            acks = [e for e in tries if "error" not in e]
            doubted = any(e.get("error") == "WriteInDoubt" for e in tries)
            self.counts["writes in doubt"] += doubted
            if not acks:
                self.counts["writes refused"] += 1
                if doubted and not self.intents[key].get("doomed"):
                    self.note(self.late, "a write stayed in doubt", tries[-1])
                continue
            self.counts["writes acknowledged"] += 1
            self.counts["repeated acknowledgements"] += len(acks) - 1
            if len({(e["epoch"], e["position"], e.get("clock"), e.get("late")) for e in acks}) > 1:
                self.note(self.wrong, "6 a key got two answers", acks[0], str(acks[1:]))
            if self.intents[key].get("doomed"):
                self.note(self.wrong, "6 an edge to nowhere was accepted", acks[0])
            began = min(e["t0"] for e in tries if e.get("error") != "Unavailable")
            self.order.append({**min(acks, key=lambda e: e["t1"]), "t0": began})
        self.order.sort(key=lambda e: e["position"])
        for a, b in pairwise(self.order):
            if a["position"] == b["position"] or a["epoch"] > b["epoch"]:
                self.note(self.wrong, "6 positions repeat or disagree with epochs", b, str(a))
        acked = Highest((e["t1"], e["position"]) for e in self.order)
        seen = Highest((e["t1"], e["epoch"]) for e in self.answers)
        for write in self.order:
            if acked.before(write["t0"]) > write["position"]:
                self.note(self.wrong, "6 a write went before an earlier one", write)
            if seen.before(write["t0"]) >= write["epoch"]:
                self.note(self.wrong, "2 a write joined an epoch already read", write)

    def contents(self):
        """Promises 1, 2, 4 and 7: every answer is computed again from the acknowledged writes."""
        model, applied, self.born = self.model(self.spec), 0, {}
        for write in reversed(self.order):
            self.born.update(dict.fromkeys(self.intents[write["key"]]["ids"], write["epoch"]))
        self.born.update(dict.fromkeys(model.rows, 0))
        for read in sorted(self.answers, key=lambda e: e["epoch"]):
            while applied < len(self.order) and self.order[applied]["epoch"] <= read["epoch"]:
                model.apply(self.intents[self.order[applied]["key"]])
                applied += 1
            if read["op"] == "rows":
                want, nodes = model.x(read["ids"]), read["ids"]
            else:
                question = read["ids"], read["fanouts"], read["seed"], read["features"]
                want, nodes = model.sample(*question)
            self.touched[id(read)] = self.owners(nodes, read["epoch"])
            if want != read["got"]:
                what = "1 the final graph" if read.get("final") else "2 an answer"
                self.note(self.wrong, f"{what} is not what its epoch held", read, f"want {want}")
            self.count_answer(read)
            self.counts["answers over 256 KiB"] += read["bytes"] > 256 << 10
            self.counts["answers over 20 MB"] += read["bytes"] > 20e6
            if read.get("young"):
                self.counts["written rows from caches"] += read["stats"]["rows_from_cache"]
            self.counts["answers at old epochs"] += "at" in read
            self.counts["answers at pins"] += "pinned" in read
            self.counts["answers frozen for over 2 s"] += self.frozen(read) > 2
            self.counts["answers with lag over 5 s"] += read["lag"] > 5 and "at" not in read
            for name, value in read.get("stats", {}).items():
                if name.startswith("rows") or name == "hedges":
                    self.counts[name] += value
            if read.get("final") and applied < len(self.order):
                self.note(self.wrong, "1 the final graph lacks acknowledged writes", read)

    def count_answer(self, read: dict) -> None:
        stats = read.get("stats", {})
        self.counts["answers"] += 1
        self.counts["answers from disk"] += stats.get("disk_reads", 0) > 0
        # This client has no cache and reads over sockets, so only packing can save it bytes.
        if read["client"] == "bare" and stats:
            self.counts["packed answers"] += stats["bytes_received"] < 0.8 * read["bytes"]

    def ends(self):
        """Checks that a committed edge's ends existed, and that no refused write appears."""
        # For each node, when a write that created it was first acknowledged (0 if imported).
        self.known = dict.fromkeys(self.spec.ids().tolist(), 0)
        for write in self.order:
            intent = self.intents[write["key"]]
            ends = {*intent["src"], *intent["dst"]} - set(intent["ids"])
            if not all(node in self.known for node in ends):
                self.note(self.wrong, "6 an edge was committed before its end", write)
            elif any(self.known[node] > write["t0"] - 0.1 for node in ends):
                self.counts["edges to nodes under 0.1 s old"] += 1
            for node in intent["ids"]:
                self.known[node] = min(self.known.get(node, write["t1"]), write["t1"])
        for read in self.of["rows"]:
            if "refused" in read:
                self.counts["refused writes looked for"] += 1
                if read.get("error") != "UnknownNode":
                    tries = [e for e in self.of["write"] if e["key"] == read["refused"]]
                    self.note(self.wrong, "6 a refused write appeared", read, str(tries))

    def forward_floors(self):
        histories = defaultdict(list)
        for event in self.calls:
            if "epoch" in event:
                histories[event["client"]].append((event["t1"], event["epoch"]))
        self.floors = {client: Highest(pairs) for client, pairs in histories.items()}

    def forward(self):
        """Checks promise 3: a client never goes back to an older epoch, and `lag` is truthful."""
        self.forward_floors()
        acked = Highest((e["t1"], e["epoch"]) for e in self.order)
        for read in self.answers + [e for e in self.of["snapshot"] if "error" not in e]:
            if "at" in read:
                if read["epoch"] != read["at"]:
                    self.note(self.wrong, "4 a snapshot answered at another epoch", read)
            elif self.floors[read["client"]].before(read["t0"]) > read["epoch"]:
                self.note(self.wrong, "3 a client went back", read)
            if "at" in read or "lag" not in read:
                continue
            # The lag counts back from the moment when the client returned the answer, which lies
            # between t0 and t1. Counting from t0 proves a lag false. Counting from t1 does not,
            # since the process may have waited for a core before it noted t1, so that finding is
            # only a missed limit.
            if acked.before(read["t0"] - read["lag"]) > read["epoch"]:
                self.note(self.wrong, "3 lag is false", read)
            elif acked.before(read["t1"] - self.frozen(read) - read["lag"] - GRACE) > read["epoch"]:
                self.note(self.late, "lag was out of date on return", read)

    def errors(self):
        """Checks that every call met its deadline, and that every error is documented and true."""
        self.begun = Highest((e["epoch"], e["t0"]) for e in self.order)
        for call in self.calls:
            took, error = call["t1"] - call["t0"], call.get("error")
            if took - self.frozen(call) > call["timeout"] + GRACE:
                self.note(self.late, "a call outlasted its deadline", call, f"{took:.2f} s")
            if error is None:
                continue
            self.counts[error] += 1
            if not self.explained(call):
                self.note(self.wrong, f"5 a false or undocumented {error}", call)

    def explained(self, call):
        error = call["error"]
        if error == "EpochExpired" and "at" in call and not call.get("pinned"):
            # An epoch may expire only a retention time after the next one replaced it. That cannot
            # have happened before every write in the next epoch or an earlier one had been sent.
            fine = call["t1"] - self.begun.before(call["at"] + 2) >= self.config["retention"]
        elif error == "UnknownNode" and call["op"] == "write":
            # A write must find every node whose creation was acknowledged before it began, even if
            # another client created the node.
            intent, began = self.intents[call["key"]], call["t0"]
            ends = {*intent["src"], *intent["dst"]} - set(intent["ids"])
            fine = all(self.known.get(node, began) >= began for node in call["unknown"])
            fine = fine and call["unknown"] and set(call["unknown"]) <= ends
        elif error == "UnknownNode":
            floor = self.floors.get(call["client"], Highest([])).before(call["t0"])
            floor = max(call.get("at", floor), 0)
            fine = all(self.born.get(node, floor + 1) > floor for node in call["unknown"])
            fine = fine and call["unknown"]
        else:
            fine = error in ("Unavailable", "WriteInDoubt")
            fine = fine or (error == "InvalidArgument" and call.get("altered"))
        return fine

    def during(self, window, events):
        return [e for e in events if window["t0"] <= e["t0"] and e["t1"] <= window["t1"]]

    def faults(self):
        """Checks promises 5 and 8 during each outage, and that one faulty server stalls nothing."""
        reads = self.of["rows"] + self.of["sample"]
        for window in self.of["outage"]:
            dead = set(window["partitions"])
            for read in self.during(window, [e for e in reads if not e.get("ahead")]):
                if "error" not in read:
                    self.counts["answers beside an outage"] += 1
                    if self.touched[id(read)] & dead:
                        self.note(self.wrong, "5 a partition answered without a majority", read)
                elif read["error"] == "Unavailable":
                    self.counts["refusals in an outage"] += 1
                    if not dead & set(read["partitions"]):
                        self.note(self.late, "an error did not name the lost partition", read)
        for window in self.of["outage"] + self.of["unwritable"]:
            for write in self.during(window, self.order):
                self.counts["writes beside an outage"] += 1
                intent = self.intents[write["key"]]
                nodes = intent["ids"] + intent["dst"] + intent["src"] * (not self.spec.directed)
                if self.owners(nodes, write["epoch"]) & set(window["partitions"]):
                    self.note(self.wrong, "1 a write was acknowledged without a majority", write)
        for repair in self.of["repair"]:
            self.counts["repairs" if repair["replaced"] else "repairs that waited"] += 1
        for trap in self.of["trap"]:
            for read in self.answers:
                if read["t0"] > trap["t0"] and "at" not in read and not read.get("ahead"):
                    hit = trap["partition"] in self.touched[id(read)]
                    if hit and read["epoch"] < trap["epoch"]:
                        self.note(self.wrong, "8 an answer lacks the trapped write", read)
        acks = sorted(e["t1"] for e in self.order)
        for fault in self.of["fault"]:
            self.counts["faults"] += fault["name"] != "rest"
            if not fault["single"]:
                continue
            # The `squeeze` fault makes every server believe that memory is full, and writes may be
            # refused meanwhile. So gaps between acknowledgements are measured only outside those
            # times.
            mounts = sorted((e["t0"], e["unmounted"]) for e in self.shortages(fault))
            ends, gap = [fault["t0"], *chain(*mounts), fault["t1"]], 0
            for t0, t1 in zip(ends[::2], ends[1::2], strict=True):
                inside = acks[bisect_left(acks, t0) : bisect_right(acks, t1)]
                gap = max(gap, *(b - a for a, b in pairwise([t0, *inside, t1])))
            if gap > 3:
                self.note(self.late, "no write for over 3 s", fault, f"{gap:.1f} s")

    def shortages(self, event):
        """The simulated shortages of memory that overlap an event.

        Each is taken to last until 1 s after the fake /proc/meminfo was unmounted.
        """
        return [e for e in self.of["shortage"] if overlap(event, e)]

    def refused_for_memory(self, write):
        """Whether a write got the refusal that docs/memory.md promises during a shortage."""
        if write.get("error") != "Unavailable" or MEMORY_FULL not in write["message"]:
            return False
        if not self.shortages(write):
            return False
        intent = self.intents[write["key"]]
        nodes = {*intent["ids"], *intent["src"], *intent["dst"]}
        touched = {shard(node, self.config["partitions"]) for node in nodes}
        touched |= {self.owner.get(node) for node in nodes}
        # The error should name only partitions that the write touched. A node that was never
        # created has no known owner, though the write had chosen a partition for it. So one
        # unexplained partition is allowed for each such node.
        return len(set(write["partitions"]) - touched) <= len(nodes - self.owner.keys())

    def squeezes(self):
        """Checks that each shortage of memory got a write refused, and showed in the status."""
        refusals = list(filter(self.refused_for_memory, self.of["write"]))
        if refusals:
            self.counts["writes refused for lack of memory"] = len(refusals)
        for fault in (e for e in self.of["fault"] if e["name"] == "squeeze"):
            if not any(overlap(fault, write) for write in refusals):
                self.note(self.late, "no write was refused for lack of memory", fault)
            if not any(window["reported"] for window in self.shortages(fault)):
                self.note(self.late, "the status did not show the lack of memory", fault)

    def mild(self, call):
        """Whether at most one server was faulty throughout a call."""
        # A loader fetches ahead, so what it returns now may come from an earlier fault. Such a call
        # counts only if it lies wholly within a fault of one server.
        if call.get("ahead"):
            return any(e["single"] and self.during(e, [call]) for e in self.of["fault"])
        return not any(overlap(call, e) for e in self.of["fault"] if not e["single"])

    def service(self):
        """Checks the limits on failures, lag and waits that hold with at most one server faulty."""
        for read in filter(self.mild, self.of["rows"] + self.of["sample"]):
            frozen, lag = self.frozen(read), read.get("lag", 0)
            if read.get("error") == "Unavailable":
                if not frozen or read["t1"] - read["t0"] - frozen > AWAKE:
                    self.note(self.late, "a read failed with one server faulty", read)
            elif lag > 5 and lag - frozen > AWAKE and "at" not in read and not read.get("ahead"):
                self.note(self.late, "lag over 5 s with one server faulty", read)
        for write in filter(self.mild, self.of["write"]):
            took = write["t1"] - write["t0"]
            # This client uses plain gRPC, and does not move on from a server that is silent.
            if write["client"] == "wire":
                continue
            if took > 3:
                self.note(self.late, "a writer waited over 3 s", write, f"{took:.1f} s")
            elif self.refused_for_memory(write):
                continue
            elif write.get("error") == "Unavailable" and write["timeout"] > 3:
                self.note(self.late, "a write failed with one server faulty", write)

    def new_nodes(self):
        """Checks that reads find a node whose creation was acknowledged to another client.

        A read may call such a node unknown only during a fault, and only after it has kept looking
        for about half a second.
        """
        for call in self.of["rows"] + self.of["sample"] + self.of["owner"]:
            self.counts["reads of another client's new node"] += "told" in call
            if call.get("error") != "UnknownNode" or "at" in call or call.get("ahead"):
                continue
            if all(self.known.get(node, call["t0"]) >= call["t0"] for node in call["unknown"]):
                continue
            self.counts["acknowledged nodes called unknown"] += 1
            looked = call["t1"] - call["t0"] > 0.4
            faulty = any(overlap(call, e) for e in self.of["fault"] if e["name"] != "rest")
            if self.mild(call) and not (looked and faulty):
                self.note(self.late, "an acknowledged node was unknown", call)


def prove_fallible(config, events):
    """Tests the checker by corrupting a correct record in several ways.

    Returns whether the checker noticed each corruption.
    """
    base = Checker(config, events).run()
    last = max((e for e in base.answers if e.get("final")), key=lambda e: e["bytes"])
    fresh = [e for e in base.answers if e["op"] == "sample" and e["client"] == "cache"]
    read, write = fresh[-1], base.order[len(base.order) // 2]
    edges, intent = next(
        (e, sent)
        for e in base.order
        if len((sent := base.intents[e["key"]])["src"]) >= 10 and {*sent["src"]} - {*sent["ids"]}
    )
    # The corruptions need few reads, and leaving out the others saves most of the time.
    keep = {id(e) for e in [last, *fresh[-5:]]}
    events = [e for e in events if e["op"] not in READS or id(e) in keep]
    whole, owner = {"t0": 0, "t1": read["t1"] + 1}, base.owner[read["ids"][0]]
    moved = {**write, "position": 2**60}

    end = next(node for node in intent["src"] if node not in intent["ids"])
    write_call = next(e for e in base.of["write"] if e["key"] == edges["key"])

    def change(target, **fields):
        return [{**e, **fields} if e is target else e for e in events]

    twice = [
        {**base.intents[edges["key"]], "key": "again"},
        {**base.order[-1], "key": "again", "position": 2**60},
    ]
    cases = {
        "1 the final graph is not": events + twice,
        "1 the final graph lacks": change(last, epoch=write["epoch"] - 1),
        "1 a write was": [*events, {"op": "unwritable", "partitions": [owner], **whole}],
        "2 an answer": change(read, got={**read["got"], "x": 1}),
        "2 an answer is": change(read, seed=read["seed"] ^ 1, fanouts=[10, 5]),
        "3 a client went back": change(read, epoch=write["epoch"], lag=1e9),
        "3 lag is false": change(read, epoch=write["epoch"], client="other"),
        "4 a snapshot": change(read, at=read["epoch"] - 1),
        "5 a partition": [*events, {"op": "outage", "partitions": [owner], **whole}],
        "5 a false": change(read, error="UnknownNode", unknown=[0]),
        "6 a key got two": [*events, moved],
        "6 a write went": [
            {**e, "position": -1} if e["op"] == "write" and e["key"] == write["key"] else e
            for e in events
        ],
        "5 a false or": change(write_call, error="UnknownNode", unknown=[end], t0=1e18, t1=1e18),
        "6 an edge was committed": change(intent, src=[*intent["src"][1:], 2**33]),
        "6 a refused write": change(read, op="rows", refused="other"),
        "8 an answer": [*events, {"op": "trap", "t0": 0, "partition": owner, "epoch": 2**60}],
    }
    # These cases test the limits on time and service, with a made-up call after the last fault. Its
    # client was frozen, but too briefly to excuse it.
    now = last["t1"]
    freeze = {"op": "freeze", "who": "victim", "t0": now, "t1": now + 4}
    call = {**read, "client": "victim", "t0": now, "t1": now + 5.1}
    cases["lag over 5 s"] = [*events, freeze, {**call, "lag": 5.1}]
    cases["a read failed"] = [*events, freeze, {**call, "error": "Unavailable"}]
    cases["a call outlasted"] = [*events, freeze, {**call, "t1": now + 9.6}]
    unknown = {"error": "UnknownNode", "unknown": [YOUNG[0]], "t1": now + 0.1}
    cases["an acknowledged node"] = [*events, {**call, **unknown}]

    def findings(record):
        checker = Checker(config, record).run()
        late = [name for name, notes in checker.late.items() if "'victim'" in "".join(notes)]
        return [*checker.wrong, *late]

    def noticed(what, record):
        return any(name.startswith(what) for name in findings(record))

    found = {what: noticed(what, record) for what, record in cases.items()}
    true, corrupted = squeezed_records(base, now + 100)
    is_excused = not findings(events + true)
    for name, (what, record) in corrupted.items():
        found[name] = is_excused and noticed(what, events + record)
    return found


def squeezed_records(base, now):
    """Makes up the events of a shortage of memory, to test the checker's rules for one.

    Returns a correct list of events, and corrupted ones, each with the finding that it must cause.
    """
    node, partitions = next(iter(base.owner)), base.config["partitions"]
    touched = {base.owner[node], shard(node, partitions)}
    untouched = sorted(set(range(partitions)) - touched)[:1]
    mine = {"client": "victim", "key": "victim:0"}
    intent = {**mine, "op": "intent", "ids": [node], "src": [], "dst": []}
    fault = {**mine, "op": "fault", "name": "squeeze", "single": True, "load": 0}
    fault.update(t0=now - 1, t1=now + 8)
    window = {"op": "shortage", "t0": now, "unmounted": now + 6, "t1": now + 7, "reported": True}
    write = {**mine, "op": "write", "timeout": 5, "altered": False, "t0": now, "t1": now + 2}
    write.update(error="Unavailable", message=MEMORY_FULL, partitions=sorted(touched))

    def beside(**fields):
        return [intent, fault, window, write, {**write, **fields}]

    return beside(), {
        "a late refusal": ("a writer waited", beside(t1=now + 3.1)),
        "a refusal outside a window": ("a write failed", beside(t0=now + 7.1, t1=now + 7.9)),
        "a refusal with another cause": ("a write failed", beside(message="overloaded")),
        "a refusal by another partition": ("a write failed", beside(partitions=untouched)),
        "no refusal": ("no write was refused", [intent, fault, window]),
        "a silent status": ("the status", [intent, fault, {**window, "reported": False}, write]),
        "a gap after the unmount": (
            "no write for over",
            [intent, {**fault, "t1": now + 9.1}, window, write],
        ),
    }
