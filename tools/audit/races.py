"""Writers that race for the same nodes, large writes, pinned loaders, and copies of a graph."""

import json
import shlex
import shutil
import subprocess
import threading
import time

import numpy as np
import timed
from clients import PIN, TIMEOUT
from model import digest
from multiple_faults import Scenario
from timed_model import attributes

import shoal
from cluster import SHOAL

CONTESTED = 2**38
BULK = range(2**39, 2**39 + 25_000)
EIGHT_BITS = "float8_e4m3fn"


class RacingClient(timed.TimedClient):
    types = ("float16", "bfloat16", EIGHT_BITS, EIGHT_BITS, EIGHT_BITS)

    def parts(self, write, altered):
        names = "keep_rows", "near", "src_near"
        return super().parts(write, altered) | {n: write[n] for n in names if n in write}

    def writer_of(self, write):
        """Uses plain gRPC for the client "wire", and for `keep_rows`, which Python's API lacks."""
        if self.name != "wire" and "keep_rows" not in write:
            return self.graph
        from wire import Gateways

        self.gateways = self.gateways or Gateways(self.address, self.rng)
        return self.gateways

    def contest(self, ids, src, dst, **more):
        """Makes a write that races with others to create these nodes.

        Some such writes give a node several rows, and some set `keep_rows`, which leaves an
        existing node's row alone.
        """
        rng, kind = self.rng, self.rng.random()
        write = self.draft(ids, src, dst) | {"create_missing": True} | more
        if kind < 0.5 and self.name == "wire":
            write["keep_rows"] = True
            # The documents do not say whether a row that `keep_rows` discards moves the clock. So
            # no row is made later than the write's last edge.
            if "row_time" in write:
                last = max(write["time"], default=self.clock)
                write["row_time"] = [min(at, last) for at in write["row_time"]]
        elif "row_time" in write and kind > 0.4:
            rows = list(zip(ids, write["row_time"], strict=True))
            for node, first in rows[:50]:
                later = rng.sample(range(first + 1, max(first, self.clock) + 5), rng.randint(1, 3))
                rows += [(node, at) for at in later]
            if kind > 0.98:
                rows.append(rows[0])
                write.update(doomed=True, invalid=True)
            rng.shuffle(rows)
            ids, write["row_time"] = map(list, zip(*rows, strict=True))
        # Placement hints that disagree make two gateways put one new node in different partitions.
        if ids and rng.random() < 0.6:
            write["near"] = rng.choices(self.ids[:300], k=len(ids))
        if src and rng.random() < 0.4:
            write["src_near"] = rng.choices(self.ids[:300], k=len(src))
        return self.intend(ids, src, dst, **write)

    def race(self):
        """Sends a write with new nodes that the other racers are creating at the same time.

        It also names older nodes, which may be about to be dropped as idle.
        """
        rng, slot = self.rng, int(time.monotonic() * 10)
        nodes = [CONTESTED + slot * 4 + n for n in rng.sample(range(8), 4)]
        nodes += [CONTESTED + (slot - rng.randrange(10, 200)) * 4 + n for n in range(2)]
        count = rng.choice([0, 2, 8])
        src, dst = rng.choices(nodes, k=count), rng.choices(nodes + self.pick(3), k=count)
        write = self.contest(rng.sample(nodes, rng.randint(not count, 4)), src, dst)
        event = self.send(write, rng.uniform(0.002, 0.06) if rng.random() < 0.08 else TIMEOUT)
        if event.get("error") == "WriteInDoubt" or ("error" not in event and rng.random() < 0.1):
            event = self.send(write)
        if "error" not in event and self.name != "wire" and rng.random() < 0.5:
            ids = (write["ids"] + src)[:4] * 3
            soonest = rng.choice([0, 4, 4])
            times = [event["clock"] + rng.randint(soonest, 12) for _ in ids]
            self.sample(ids, [-1], options={"input_time": times, "time_window": 100})

    def racer(self):
        threads = [threading.Thread(target=self.repeat, args=[self.race, 0.08]) for _ in range(3)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def hauler(self):
        """Sends large writes. While one is in flight, others create its nodes, and some go idle."""

        def step():
            ids = self.rng.sample(BULK, 4000)
            ends = [self.rng.choices(ids, k=12_000) for _ in range(2)]
            write = self.contest(ids[:2500], *ends, large=True)
            if self.send(write).get("error") == "WriteInDoubt":
                self.send(write)

        self.repeat(step, 2)

    def nibbler(self):
        """Sends small writes to the same nodes as `hauler`'s large ones."""

        def step():
            ids = self.rng.sample(BULK, 12)
            self.send(self.contest(ids[:6], ids[4:8], ids[8:]))

        self.repeat(step, 0.02)

    def narrow(self):
        """Reads 8-bit rows through the cache while they are rewritten."""

        def step():
            if snapshot := self.snapshot(None):
                ids, options = self.ids[:300], {"dtype": EIGHT_BITS}
                self.sample(ids, [10, 5], options=options)
                clock = self.facts(snapshot, [], at=snapshot.epoch) or self.clock
                times = [clock - self.rng.choice([0, 3, 200]) for _ in range(600)]
                options = {**options, "input_time": times, "time_window": 5}
                self.sample(self.ids[:100] * 6, [], snapshot, options, at=snapshot.epoch)

        self.repeat(step, 0.3)

    def repeater(self):
        """Makes the same passes over a pinned epoch again and again, each with a new loader."""
        tags = {"at": int((self.folder / "pinned").read_text()), "pinned": True}
        ids = np.intersect1d(self.ids, [*self.ids_at_pin()]).tolist()
        times = [700 + at % 300 for at in range(len(ids))]
        kinds = {
            "all nodes": {},
            "by locality": {"locality": True, "rank": 1, "world_size": 2, "dtype": EIGHT_BITS},
            "by community": {"locality": "community", "rank": 0, "world_size": 3},
            "as of a time": {"input_nodes": ids, "input_time": times, "time_window": 200},
        }
        while self.running():
            for kind, options in kinds.items():
                if pinned := self.snapshot(PIN, **tags):
                    self.one_pass(pinned, kind, options, tags)

    def ids_at_pin(self):
        """The nodes of the pinned epoch that existed at time 700.

        Not all imported nodes did, since some have been dropped as idle, or dropped and created
        again.
        """
        pinned = self.graph.snapshot(PIN)
        for some in pinned.ids():
            yield from some[pinned.created(some) <= 700].tolist()

    def one_pass(self, pinned, kind, options, tags):
        def start():
            loader = shoal.Loader(pinned, [3, 2], batch_size=400, shuffle=True, seed=5, **options)
            return iter(loader), len(loader)

        def describe(batch):
            asked = {name: options[name] for name in ("dtype", "time_window") if name in options}
            if "input_time" in options:
                asked["input_time"] = [options["input_time"][at] for at in batch.input_id]
            ids = batch.n_id[: batch.batch_size].tolist()
            return {**self.describe(batch, asked), "ids": ids, "seed": batch.seed, "options": asked}

        batches, left = self.call("loader", start, timeout=15, **tags)[0] or (None, 0)
        got = []
        while len(got) < left and self.running():
            sent = {"fanouts": [3, 2], "ahead": True, **tags}
            event = self.call("sample", batches.__next__, describe, **sent)[1]
            got += [event["got"]] if "got" in event else []
            time.sleep(0.2)
        if left and len(got) == left:
            self.log(op="pass", kind=kind, got=got)


def moments(horizon, clock):
    """The times as of which the rows of a graph and of its imported export are compared."""
    low = -60 if horizon is None else horizon
    ends = {*range(low, low + 12), *range(clock - 12, clock + 12)}
    return sorted(ends | {*range(low, clock, (clock - low) // 15 + 1)})


def contents_of(graph):
    """Digests a graph's nodes, edges and rows, whatever the order of edges with equal times."""
    graph = graph.snapshot()
    ids = np.sort(np.concatenate(list(graph.ids())))
    batch, created = graph.sample(ids, [-1]), graph.created(ids)
    neighbor, node = batch.n_id[batch.edge_index]
    edges = np.stack([node, batch.time, neighbor, batch.e_id], axis=1)
    rows = {}
    for at in moments(graph.horizon, graph.clock):
        if len(some := ids[created <= at]):
            rows[str(at)] = digest(graph.features(some, input_time=[at] * len(some)).x)
    return {
        "clock": graph.clock,
        "nodes": [len(ids), digest(ids)],
        "edges": [len(edges), digest(edges[np.lexsort(edges.T[::-1])])],
        "attributes": bool((batch.edge_attr == attributes(batch.e_id)).all()),
        "rows": rows,
    }


class Races(Scenario):
    client = RacingClient

    def through_a_kill(self, command, itself=False):
        """Runs a command while a server is killed. If asked, the command is killed as well."""
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        command, n = list(map(str, command)), self.target(self.rng.choice(["leader", None]))
        process = subprocess.Popen(command, **options)
        time.sleep(self.rng.uniform(0.03, 0.15))
        self.me.log(op="struck", running=process.poll() is None)
        self.cluster.kill(n)
        if itself:
            time.sleep(self.rng.uniform(0, 2))
            process.kill()
            process.communicate()
            process = subprocess.Popen(command, **options)
        time.sleep(3)
        self.cluster.start(n)
        said = process.communicate()[0]
        self.heal()
        if process.returncode:
            self.problem("a command failed with one server faulty", f"{command}: {said}")
            return None
        return said

    def round_trip(self):
        """Exports under load, and imports the export."""
        out, where = self.folder / "export", ["--cluster", self.cluster.address]
        shutil.rmtree(out, ignore_errors=True)
        if not (said := self.through_a_kill([SHOAL, "export", *where, "--out", out])):
            return
        epoch = json.loads((out / "export.json").read_text())["epoch"]
        printed = shlex.split(said[said.rindex("shoal import") :].splitlines()[0])[2:]
        for name in "--cluster", "--graph", "--bookmarks":
            if name in printed:
                del printed[printed.index(name) : printed.index(name) + 2]
        copy = [*where, "--graph", "copy"]
        load = [SHOAL, "import", *copy, *printed, "--scratch", self.folder]
        if self.through_a_kill(load) is not None:
            got = contents_of(shoal.connect(self.cluster.address, graph="copy", timeout=30))
            self.me.log(op="copy", how="import", epoch=epoch, got=got)
        self.cluster.command("drop", "copy", "--force")


class RaceChecker(timed.TimedChecker):
    def run(self):
        super().run()
        first = {}
        for event in self.of["pass"]:
            self.counts["passes at a pin"] += 1
            if first.setdefault(event["kind"], event["got"]) != event["got"]:
                self.wrong["4 a pinned loader made another pass"].append(event["kind"])
        self.counts["commands that met a kill"] += sum(e["running"] for e in self.of["struck"])
        for write in self.order:
            intent = self.intents[write["key"]]
            self.counts["large writes"] += "large" in intent
            self.counts["writes with keep_rows"] += "keep_rows" in intent
            self.counts["writes with several rows of a node"] += len(intent["ids"]) > len(
                set(intent["ids"])
            )
        return self

    def copy(self, model, event):
        ids = sorted(filter(model.exists, model.rows))
        entries = ((node, *entry) for node in ids for entry in model.between(node))
        edges = sorted((node, time, neighbor, e_id) for node, _, neighbor, e_id, time in entries)
        rows = {}
        for at in moments(model.horizon if self.spec.window else None, model.clock):
            if some := [node for node in ids if model.exists(node, at)]:
                rows[str(at)] = model.x(some, [at] * len(some))
        want = {"clock": model.clock, "nodes": [len(ids), digest(ids)], "attributes": True}
        want.update(edges=[len(edges), digest(edges)], rows=rows)
        self.counts[f"exports compared after an {event['how']}"] += 1
        if want != event["got"]:
            self.wrong["2 a copy is not what the exported epoch held"].append(f"{event} {want}")


def corruptions(config, events):
    """Corrupted copies of a correct record, keyed by the finding that each must cause."""
    base = RaceChecker(config, events).run()
    narrow = [e for e in base.answers if e["options"].get("dtype") == EIGHT_BITS][-1]
    raced = [e for e in base.answers if e["client"].startswith("racer")]
    kept = {id(e) for e in [narrow, *raced]}
    events = [e for e in events if e["op"] not in ("rows", "sample", "facts") or id(e) in kept]
    copy, key = base.of["copy"][-1], base.order[-1]["key"]

    def change(test, **fields):
        return [{**e, **fields} if test(e) else e for e in events]

    def reverse(e):
        several = e["op"] == "intent" and len(e["ids"]) > len(set(e["ids"]))
        return {**e, "ids": e["ids"][::-1], "row_time": e["row_time"][::-1]} if several else e

    return {
        "10 an ack counts": change(lambda e: e.get("key") == key and "late" in e, late=-1),
        "10 an answer as of": change(lambda e: "keep_rows" in e, keep_rows=False),
        "10 an answer as of a": list(map(reverse, events)),
        "10 an answer as of a time" if "input_time" in narrow["options"] else "2 an answer": change(
            lambda e: e is narrow, got={**narrow["got"], "x": 0}
        ),
        "2 a copy": change(lambda e: e is copy, epoch=copy["epoch"] - 3),
        "4 a pinned": [*events, {**base.of["pass"][0], "got": base.of["pass"][0]["got"][::-1]}],
    }
