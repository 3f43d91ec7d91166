"""Consumers that write streams with bookmarks, and writers whose timeouts are too short.

The streams go to a second graph, because a consumer never learns the position of a write that was
in doubt, and the model of the first graph needs every position. Record `i` of a stream is an edge
from the stream's *hub*, an imported node with no other edge. So the hub's neighbor list shows any
record that was lost, doubled or out of order. Each write also creates a witness node.
"""

import signal
import threading
import time
from collections import defaultdict

import numpy as np
from checker import Checker, Highest
from clients import SETTINGS, TIMEOUT, Client
from model import Model, digest, summary
from multiple_faults import Scenario

import shoal

GRAPH = "streams"
STREAMS = 3
# Each stream's edges end among this many nodes, which no other stream uses.
ENDS = 701


def hub_of(ids, stream):
    return ids[-1 - stream]


def ends_of(ids, stream, start, stop):
    return [ids[stream * ENDS + record % ENDS] for record in range(start, stop)]


class Consumer(Client):
    def short_timeout(self):
        """Between 3 ms and 3 s, and as likely to be in any decade as in another."""
        return 3 * 10 ** -self.rng.uniform(0, 3)

    def open_streams(self):
        def action():
            return shoal.connect(self.address, graph=GRAPH, **SETTINGS[self.settings])

        self.streams = None
        while self.streams is None:
            self.streams, _ = self.call("connect", action)

    def read_bookmark(self, stream, **tags):
        def action():
            return int(self.streams.bookmark(f"stream{stream}") or 0)

        return self.call("bookmark", action, lambda at: {"offset": at}, stream=stream, **tags)[0]

    def read_hub(self, stream):
        def action():
            return self.streams.sample([hub_of(self.ids, stream)], [-1], seed=0)

        def describe(batch):
            ends = batch.n_id[batch.edge_index[0]]
            return {"offset": len(ends), "ends": digest(ends), "row": digest(batch.x[0])}

        self.call("hub", action, describe, stream=stream)

    def write_records(self, stream, start):
        """Writes some records, and returns the offset after them, or None after an error."""
        stop, witness = start + self.rng.choice([1, 2, 20]), self.rng.randrange(2**36, 2**40)
        timeout = self.short_timeout() if self.rng.random() < 0.3 else TIMEOUT
        hub, sent = hub_of(self.ids, stream), {"stream": stream, "start": start, "stop": stop}
        # This is recorded first, because the consumer may be killed inside the call.
        self.log(op="offer", node=witness, **sent)

        def action():
            return self.streams.write(
                src=[hub] * (stop - start),
                dst=ends_of(self.ids, stream, start, stop),
                ids=[hub, witness],
                x=self.spec.rows(stop, 2),
                bookmark=(f"stream{stream}", str(start or ""), str(stop)),
                timeout=timeout,
            )

        ack, _ = self.call("consume", action, node=witness, timeout=timeout, **sent)
        return None if ack is None else stop

    # Roles

    def consumer(self):
        """Follows docs/python.md. The last digit of its name says which stream it writes."""
        stream, offset = int(self.name[-1]), None
        self.open_streams()
        while self.running():
            if offset is None:
                offset = self.read_bookmark(stream)
            else:
                offset = self.write_records(stream, offset)
            if self.rng.random() < 0.2:
                self.read_hub(stream)
            time.sleep(self.rng.random() * 0.04)

    def hasty(self):
        """Writes to the first graph with short timeouts, and sends nothing again."""

        def step():
            witness, old = self.rng.randrange(2**36, 2**40), self.rng.choice(self.ids)
            write = self.compose([witness, old], [witness], [old], witness=witness)
            self.send(write, self.short_timeout())

        threads = [threading.Thread(target=self.repeat, args=[step, 0.15]) for _ in range(4)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()


class Consumers(Scenario):
    client = Consumer

    def __init__(self, folder, seed, plan):
        super().__init__(folder, seed, plan)
        files = {name: folder / f"{name}.parquet" for name in ("nodes", "edges")}
        shoal.import_graph(self.cluster.address, name=GRAPH, partitions=5, **files)
        self.heal()
        # Stream 0 has one consumer. The others have two, as if one had wrongly been thought dead.
        self.consumers = [(stream, self.consumer(stream)) for stream in (0, 1, 1, 2, 2)]

    def consumer(self, stream):
        name = f"consumer{next(self.serial)}-{stream}"
        self.clients.append(self.spawn(name, "consumer", ("bare", "cache", "local")[stream]))
        return self.clients[-1]

    def crash_consumers(self):
        """Freezes each consumer, starts its successor, and wakes it for a moment or kills it."""
        for place, (stream, old) in enumerate(self.consumers):
            self.tell(old, signal.SIGSTOP)
            self.consumers[place] = stream, (new := self.consumer(stream))
            self.await_start([new])
            time.sleep(0.5)
            if self.rng.random() < 0.5:
                self.tell(old, signal.SIGCONT)
                time.sleep(0.5)
            old.kill()
            self.clients.remove(old)

    def pause_catalog(self):
        self.single = False
        self.cluster.pause(*(servers := self.rng.sample(self.cluster.ids, 3)))
        time.sleep(8)
        self.cluster.resume(*servers)

    def stop_servers(self):
        """Reads the whole of the second graph, before the servers stop."""
        me = self.me
        me.open_streams()
        offsets = [me.read_bookmark(stream) for stream in range(STREAMS)]
        nodes = np.concatenate(list(me.streams.ids())).tolist()
        got = summary(me.streams.sample(me.ids, [-1], seed=0))
        me.log(op="streams", offsets=offsets, witnesses=list({*nodes} - {*me.ids}), got=got)
        super().stop_servers()


class ConsumerChecker(Checker):
    def run(self):
        self.ids = self.spec.ids().tolist()
        super().run()
        self.hubs()
        self.streams()
        self.hasty()
        return self

    def explained(self, call):
        if call["op"] == "consume" and call["error"] == "InvalidArgument":
            # The refusal is true only if another write moved the bookmark from there.
            present = set(self.of["streams"][0]["witnesses"])
            return any(
                (e["stream"], e["start"]) == (call["stream"], call["start"])
                and e["node"] in present - {call["node"]}
                for e in self.of["offer"]
            )
        return super().explained(call)

    def hubs(self):
        """Checks that every read holds a prefix of its stream, and that no consumer goes back."""
        reads = [e for e in self.of["hub"] + self.of["bookmark"] if "error" not in e]
        seen = defaultdict(list)
        for e in reads + [e for e in self.of["consume"] if "error" not in e]:
            seen[e["client"], e["stream"]].append((e["t1"], e.get("offset", e.get("stop"))))
        floors = {who: Highest(pairs) for who, pairs in seen.items()}
        for read in reads:
            self.counts[f"reads of a {read['op']}"] += 1
            stream, offset = read["stream"], read["offset"]
            if offset < floors[read["client"], stream].before(read["t0"]):
                self.note(self.wrong, "3 a consumer went back", read)
            if read["op"] == "hub" and offset:
                ends = digest(np.array(ends_of(self.ids, stream, 0, offset), np.int64))
                if (read["ends"], read["row"]) != (ends, digest(self.spec.rows(offset, 2)[0])):
                    self.note(self.wrong, "6 a hub holds no prefix of its stream", read)

    def streams(self):
        """Checks that the writes whose witnesses exist hold each record exactly once."""
        final, model = self.of["streams"][0], Model(self.spec)
        present = set(final["witnesses"])
        for write in self.of["consume"]:
            outcome, applied = write.get("error", "acknowledged"), write["node"] in present
            self.counts[f"bookmarked writes: {outcome}"] += 1
            if outcome == "WriteInDoubt":
                self.counts["bookmarked writes in doubt that were applied"] += applied
            elif applied and "error" in write:
                self.note(self.wrong, "6 a refused bookmarked write appeared", write)
            elif not applied and "error" not in write:
                self.note(self.wrong, "1 a bookmarked write was lost", write)
        for stream, offset in enumerate(final["offsets"]):
            offers = [e for e in self.of["offer"] if e["stream"] == stream and e["node"] in present]
            records = sorted(i for e in offers for i in range(e["start"], e["stop"]))
            self.counts["records of streams"] += len(records)
            if not offset or records != list(range(offset)):
                self.wrong["6 records were lost or doubled"].append(f"stream {stream}")
                continue
            hub, ends = hub_of(self.ids, stream), ends_of(self.ids, stream, 0, offset)
            model.apply({"ids": [hub], "tag": offset, "src": [hub] * offset, "dst": ends})
        if model.sample(self.ids, [-1], 0)[0] != final["got"]:
            self.wrong["1 the streams' graph is not what the bookmarks say"].append(str(final))

    def hasty(self):
        """Counts the refusals in an outage. `ends` has checked that none of them appeared."""
        outages = [e for e in self.of["fault"] if not e["single"]]
        for write in (e for e in self.of["write"] if e["client"].startswith("hasty")):
            if any(self.during(outage, [write]) for outage in outages):
                self.counts[f"hasty writes in an outage: {write.get('error', 'acknowledged')}"] += 1
        if not self.counts["hasty writes in an outage: Unavailable"]:
            self.late["no hasty write was refused in an outage"].append("")


def corruptions(config, events):
    """Corrupts a correct record in several ways, each named by the finding that it must cause."""

    def last(op):
        return max(
            (e for e in events if e["op"] == op and "error" not in e and e["client"] != "auditor"),
            key=lambda e: e["t0"],
        )

    final = next(e for e in events if e["op"] == "streams")
    write, hub = last("consume"), last("hub")
    sought = next(e for e in events if "refused" in e)
    # The corruptions need none of the first graph's answers, which take most of the time.
    events = [e for e in events if e["op"] not in ("rows", "sample") or e is sought]

    def change(target, **fields):
        return [{**e, **fields} if e is target else e for e in events]

    again = {"op": "offer", "node": write["node"], "stream": write["stream"], "start": 0, "stop": 1}
    refusal = {"partitions": [], "unknown": []}
    return {
        "1 a bookmarked write was lost": change(write, node=0),
        "1 the streams' graph": change(final, got={**final["got"], "x": 0}),
        "3 a consumer went back": change(hub, offset=0),
        "5 a false or undocumented InvalidArgument": change(write, error="InvalidArgument"),
        "6 a hub holds": change(hub, offset=hub["offset"] + 1),
        "6 a refused bookmarked write": change(write, error="Unavailable", **refusal),
        "6 a refused write appeared": change(sought, error="Unavailable", **refusal),
        "6 records were lost or doubled": [*events, again],
    }
