"""Client processes. Each records what it sent and got in a file, with a line for each call."""

import itertools
import json
import os
import random
import socket
import threading
import time
from contextlib import suppress

from model import Spec, digest, summary

import shoal

TIMEOUT = 5.0
PIN = "audit"
# The number of threads in each client that sends small writes.
THREADS = 12
# Nodes that writes created before the load began, and that are rewritten all the time.
YOUNG = list(range(2**34, 2**34 + 1500))
SETTINGS = {
    "cache": {"same_host": False, "share_cache": False, "cache_bytes": 64 << 20},
    "tiny": {"same_host": False, "share_cache": False, "cache_bytes": 600 << 10},
    "shared": {"same_host": False, "cache_bytes": 1 << 20},
    "bare": {"same_host": False, "cache_bytes": 0},
    "local": {},
    "roomy": {"same_host": False, "cache_bytes": 48 << 20},
}


class Client:
    """One connection to the cluster, and the record of its calls.

    The checker treats calls with the same `name` as one client's, whose epochs must never go back.
    The methods under "Roles" are the loops that a client process can run.
    """

    def __init__(self, folder, name, settings="bare"):
        config = json.loads((folder / "config.json").read_text())
        self.folder, self.address, self.spec = folder, config["address"], Spec(**config["spec"])
        self.heavy, self.ids = config["heavy"], self.spec.ids().tolist()
        self.name, self.settings = name, settings
        self.rng = random.Random(f"{self.spec.seed} {name}")
        self.file = os.open(folder / f"{name}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.serial, self.created, self.epochs, self.pins = itertools.count(), [], [], {}
        self.graph, self.unsettled, self.held = None, [], []
        self.gateways, self.recent = None, []
        while self.graph is None:
            self.connect()

    def running(self):
        return not (self.folder / "stop").exists()

    def log(self, **event):
        # If the ids are a slice of the imported ones, record only the slice, to save space.
        if "span" in event:
            del event["ids"]
        os.write(self.file, (json.dumps({"client": self.name, **event}) + "\n").encode())

    def call(self, op, action, describe=lambda _: {}, **sent):
        """Run and record one call. Returns its result, or None, and the event."""
        event, result = {"op": op, "timeout": TIMEOUT, **sent, "t0": time.monotonic()}, None
        try:
            result = action()
            event["t1"] = time.monotonic()
            event.update(describe(result))
        # A panic in the Rust code is raised as a BaseException that is not an Exception.
        except BaseException as error:
            event.update(t1=time.monotonic(), error=type(error).__name__, message=str(error))
            event["ours"] = isinstance(error, shoal.Error)
            event["partitions"] = [int(p) for p in getattr(error, "partitions", [])]
            event["unknown"] = [int(i) for i in getattr(error, "ids", [])]
        self.log(**event)
        return result, event

    def connect(self, address=None):
        options = {"timeout": TIMEOUT, **SETTINGS[self.settings]}
        options.update(token=os.getenv("SHOAL_TOKEN"), tls_ca=os.getenv("SHOAL_TLS_CA"))
        graph, _ = self.call("connect", lambda: shoal.connect(address or self.address, **options))
        self.graph = graph or self.graph
        return graph

    # Reading

    def pick(self, count):
        """Up to `count` distinct ids. Half are among 300 hot nodes, which are rewritten most."""
        rng = self.rng
        pools = [self.ids[:300], self.ids[:300], self.ids, self.created or self.ids]
        return list(dict.fromkeys(rng.choice(rng.choice(pools)) for _ in range(count)))

    def hold(self, x):
        """Keeps some returned arrays for a while, and checks that they do not change.

        A server on this host writes rows straight into the array, and one that was frozen must not
        go on writing when it wakes.
        """
        if self.rng.random() < 0.3:
            self.held.append((x, digest(x)))
        if len(self.held) > (12 if x.nbytes < 8 << 20 else 2):
            x, before = self.held.pop(0)
            if digest(x) != before:
                self.log(op="problem", what="2 rows changed later", detail=self.name, safety=True)

    def describe(self, result):
        self.epochs.append(result.epoch)
        found = {"epoch": result.epoch, "lag": result.lag, "bytes": 0}
        if result.x is not None:
            found["bytes"] = result.x.nbytes
            self.hold(result.x)
        if not hasattr(result, "n_id"):
            return {**found, "got": digest(result.x)}
        return {**found, "got": summary(result), "stats": dict(result.stats)}

    def rows(self, ids, source=None, **tags):
        def action():
            return (source or self.graph).features(ids, timeout=tags.get("timeout", TIMEOUT))

        return self.call("rows", action, self.describe, ids=ids, **tags)

    def sample(self, ids, fanouts, source=None, features=True, **tags):
        source, seed = source or self.graph, self.rng.getrandbits(64)
        sent = {"ids": ids, "fanouts": fanouts, "seed": seed, "features": features, **tags}

        def action():
            return source.sample(ids, fanouts, seed=seed, features=features)

        return self.call("sample", action, self.describe, **sent)

    def read(self, source=None, **tags):
        kind = self.rng.random()
        if kind < 0.35:
            self.sample(self.pick(32), [10, 5], source, **tags)
        elif kind < 0.45:
            self.sample(self.pick(3), [-1], source, **tags)
        elif kind < 0.55:
            self.sample(self.pick(3), [3, 2, 2], source, features=False, **tags)
        elif kind < 0.7:
            start = self.rng.randrange(400)
            self.rows(self.ids[start : start + 600], source, **tags)
        else:
            self.rows(self.pick(1), source, **tags)

    def snapshot(self, which, **tags):
        def describe(snapshot):
            return {"epoch": snapshot.epoch}

        return self.call("snapshot", lambda: self.graph.snapshot(which), describe, **tags)[0]

    def look_back(self):
        if self.pins and self.rng.random() < 0.5:
            which, epoch = self.rng.choice(list(self.pins.items()))
            tags = {"at": epoch, "pinned": True}
        elif self.epochs:
            which = self.rng.choice(self.epochs[-300:])
            tags = {"at": which}
        else:
            return
        if snapshot := self.snapshot(which, **tags):
            self.read(snapshot, **tags)

    def pin(self, name):
        snapshot = self.snapshot(None)
        if snapshot and "error" not in self.call("pin", lambda: snapshot.pin(name))[1]:
            self.pins[name] = snapshot.epoch

    # Writing

    def compose(self, ids, src=(), dst=(), **more):
        return self.intend(ids, src, dst, **more)

    def intend(self, ids, src, dst, **more):
        key, tag = f"{self.name}:{next(self.serial)}", self.rng.getrandbits(48)
        write = {"key": key, "tag": tag, "ids": ids, "src": list(src), "dst": list(dst), **more}
        self.log(op="intent", **write)
        return write

    def parts(self, write, altered):
        parts = {"src": write["src"], "dst": write["dst"]} if write["src"] else {}
        if write["ids"]:
            x = self.spec.rows(write["tag"], len(write["ids"])).copy()
            # An altered write differs in a single bit.
            x.view("u1").flat[write["tag"] % x.nbytes] ^= altered
            parts.update(ids=write["ids"], x=x)
        return parts

    def acked(self, ack):
        return {"epoch": ack.epoch, "position": ack.position}

    def writer_of(self, write):
        return self.gateways or self.graph

    def send(self, write, timeout=TIMEOUT, altered=False):
        parts = self.parts(write, altered)
        return self.call(
            "write",
            lambda: self.writer_of(write).write(key=write["key"], timeout=timeout, **parts),
            self.acked,
            key=write["key"],
            timeout=timeout,
            altered=altered,
        )[1]

    def write(self):
        rng, kind = self.rng, self.rng.random()
        new = [rng.randrange(1, 2**32) for _ in range(rng.choice([0, 0, 2]))]
        ends = self.pick(40) + new
        count = rng.choice([0, 1, 10, 1500 if self.heavy else 60])
        src = [rng.choice(ends if count < 100 else self.ids) for _ in range(count)]
        dst = [rng.choice(ends if count < 100 else self.ids) for _ in range(count)]
        ids = self.pick(rng.choice([1, 5, 40])) + new
        if kind < 0.04:
            return self.send(self.compose(ids, [*src, 2**33], [*dst, ids[0]], doomed=True))
        if kind < 0.3:
            write, new = self.compose(ids[:1]), []
        else:
            write = self.compose(ids, src, dst)
        twin = threading.Thread(target=self.send, args=[write])
        if 0.3 < kind < 0.36:
            twin.start()
        # A tiny timeout makes some writes fail, or end with an unknown outcome, even without a
        # fault.
        event = self.send(write, rng.uniform(0.001, 0.08) if kind > 0.88 else TIMEOUT)
        if twin.ident:
            twin.join()
        if "error" not in event:
            self.created += new
            if rng.random() < 0.1:
                self.send(write, altered=rng.random() < 0.5)
        elif event["error"] == "WriteInDoubt":
            self.unsettled.append(write)
        # Only writes in doubt are sent again. One that was Unavailable is given up, and must then
        # never appear.
        if self.unsettled and rng.random() < 0.3 and "error" not in self.send(self.unsettled[0]):
            self.unsettled.pop(0)
        return event

    def dice(self):
        """An id that may not exist yet. It follows the clock, so clients pick the same ones."""
        return 2**35 + int(time.monotonic() * 10) + self.rng.randrange(-3, 25)

    def small_write(self):
        """Sends a small write, which also creates a node that no other write creates.

        That node is its *witness*: it exists if and only if the write was applied.
        """
        rng, kind, witness = self.rng, self.rng.random(), self.rng.randrange(2**36, 2**40)
        ids, ends = [witness], [rng.choice(self.ids[:300])]
        # An edge to the witness of a recent write, which may be in flight, acknowledged, refused or
        # in doubt.
        if kind < 0.5:
            ends += rng.sample(self.recent[-16:], min(len(self.recent), rng.choice([1, 2])))
        elif kind < 0.65:
            ends.append(self.dice())
        elif kind < 0.75:  # several clients create the same node at once
            ids.append(2**35 + int(time.monotonic() * 10))
        elif kind < 0.8:
            ends.append(2**33)
        else:
            ids += rng.sample(YOUNG, 3)
            ends.append(rng.choice(YOUNG))
        src, dst = rng.sample([[witness] * len(ends), ends], 2)
        write = self.compose(ids, src, dst, witness=witness, doomed=2**33 in ends)
        if rng.random() < 0.4:
            self.recent.append(witness)
        event = self.send(write, rng.uniform(0.001, 0.03) if rng.random() < 0.1 else TIMEOUT)
        if "error" not in event:
            self.created.append(witness)
            self.recent.append(witness)
            if rng.random() < 0.1 and not self.gateways:
                self.sample([witness], [-1, 3])
            if rng.random() < 0.1:
                self.send(write, altered=rng.random() < 0.5)
        elif event["error"] == "WriteInDoubt" and rng.random() < 0.5:
            self.send(write)
        elif rng.random() < 0.3 and not self.gateways:
            self.rows([witness])

    # Roles

    def repeat(self, step, pause):
        while self.running():
            step()
            time.sleep(pause)

    def reader(self):
        self.repeat(self.read, 0.08)

    def batcher(self) -> None:
        """Reads batches that are large enough to be confirmed by tellers, often as a new client."""
        first = self.name

        def step() -> None:
            rng, source, tags = self.rng, None, {}
            if rng.random() < 0.05:
                name, self.name = self.name, f"{first}-{next(self.serial)}"
                if not self.connect():
                    self.name = name
            if self.epochs and rng.random() < 0.2:
                tags["at"] = rng.choice(self.epochs[-20:])
                if not (source := self.snapshot(tags["at"], **tags)):
                    return
            ids = rng.sample(self.ids[:600], rng.choice([128, 200, 520]))
            self.sample(ids, rng.choice([[], [], [2]]), source, rng.random() < 0.8, **tags)

        self.repeat(step, 0.03)

    def victim(self):
        """Reads without rest, so that a kill or a freeze is likely to hit it inside a call."""

        def step():
            start = self.rng.randrange(2000)
            self.rows(self.ids[start : start + 520])

        self.repeat(step, 0.002)

    def writer(self):
        """Writes, and reads on another thread of the same client."""
        reader = threading.Thread(target=self.repeat, args=[self.read, 0.15])
        reader.start()
        self.repeat(self.write, 0.04)
        reader.join()

    def swarm(self):
        """Sends many small writes at once, through whichever server the client prefers."""
        work = [self.small_write, 0.1]
        threads = [threading.Thread(target=self.repeat, args=work) for _ in range(THREADS)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def wire(self):
        """Sends many small writes at once by plain gRPC, each to a random server."""
        from wire import Gateways

        self.gateways = Gateways(self.address, self.rng)
        self.swarm()

    def rewriter(self):
        """Keeps rewriting rows that caches hold, of both imported nodes and those in `YOUNG`."""

        def step():
            ids = self.rng.sample(YOUNG, self.rng.choice([1, 20, 200]))
            ids += self.rng.sample(self.ids[:3000], self.rng.choice([0, 100]))
            ends = [self.rng.choices(pool, k=50) for pool in (YOUNG, self.ids[:3000])]
            self.send(self.compose(ids, *self.rng.sample(ends, 2)))

        self.repeat(step, 0.1)

    def young(self):
        """Reads only nodes that writes created, so that every cache hit is on such a node."""

        def step():
            ids, tags = self.rng.sample(YOUNG, 700), {"young": True}
            if self.rng.random() < 0.8 or not self.epochs:
                return self.sample(ids, [], **tags)
            tags["at"] = self.rng.choice(self.epochs[-50:])
            if snapshot := self.snapshot(tags["at"], at=tags["at"]):
                self.sample(ids, [], snapshot, **tags)

        self.repeat(step, 0.05)

    def glutton(self):
        """Reads batches of tens of megabytes."""

        def step():
            count = self.rng.choice([1, 2, 4]) * self.spec.nodes // 100
            ids = self.rng.sample(self.ids, count) + self.rng.sample(YOUNG, 300)
            source, tags = None, {}
            if self.epochs and self.rng.random() < 0.2:
                tags["at"] = self.rng.choice(self.epochs[-5:])
                if not (source := self.snapshot(tags["at"], **tags)):
                    return
            self.sample(ids, [10, 5], source, **tags)

        self.repeat(step, 0.7)

    def span(self, count):
        """A slice of the imported ids. Half of the slices begin among the most rewritten nodes."""
        step = self.rng.choice([1, 1, 2, 7])
        start = self.rng.randrange(self.rng.choice([1000, len(self.ids)]))
        return [start, start + count * step, step]

    def churner(self):
        """Rewrites some rows all the time, most every ten seconds, and the rest seldom or never."""

        def step():
            rng, kind, swept = self.rng, self.rng.random(), len(self.ids) * 3 // 4
            if kind < 0.3:
                span = [rng.randrange(1000), 1500, rng.choice([1, 2, 5])]
            elif kind < 0.9:
                start = int(time.monotonic() % 10 / 10 * swept)
                span = [start, min(start + 900, swept), rng.choice([1, 1, 2])]
            else:
                span = self.span(5)
            ends = [rng.choices(self.ids, k=100) for _ in range(2)]
            self.send(self.compose(self.ids[slice(*span)], *ends, span=span))

        self.repeat(step, 0.05)

    def scan(self, source=None, **tags):
        span = self.span(self.rng.choice([50, 600, 3000]))
        ids = self.ids[slice(*span)]
        if self.rng.random() < 0.6:
            self.rows(ids, source, span=span, **tags)
        # Only `sample` reports how many rows came from the cache, so it is used too.
        else:
            self.sample(ids, [3] * (len(ids) <= 50), source, span=span, **tags)

    def scanner(self):
        self.repeat(self.scan, 0.03)

    def archivist(self):
        """Reads rewritten rows at epochs of every age up to the retention time, and at pins."""
        seen, pins = [], self.pins

        def step():
            rng, now = self.rng, time.monotonic()
            if newest := self.snapshot(None):
                seen.append((now, newest.epoch))
            if rng.random() < 0.02:
                self.pin(f"{self.name}-{next(self.serial)}")
            if len(pins) > 5:
                del pins[name := rng.choice(list(pins))]
                self.call("unpin", lambda: self.graph.unpin(name))
            if pins and rng.random() < 0.3:
                which, epoch = rng.choice(list(pins.items()))
                tags = {"at": epoch, "pinned": True}
            elif seen:
                then = now - 15 * rng.random() ** 2
                which = next((epoch for when, epoch in seen[-500:] if when > then), seen[-1][1])
                tags = {"at": which}
            else:
                return
            if snapshot := self.snapshot(which, **tags):
                self.scan(snapshot, **tags)

        self.repeat(step, 0.03)

    def gulper(self):
        """Makes long reads without rest, with a timeout that outlasts a freeze of this client."""
        span = [0, len(self.ids) // 2, 1]
        self.repeat(lambda: self.rows(self.ids[slice(*span)], span=span, timeout=30.0), 0.002)

    def herald(self):
        """Keeps creating nodes, and tells the listeners of each as soon as it is acknowledged."""
        post = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)

        def step():
            node = self.rng.randrange(2**36, 2**40)
            if "error" not in self.send(self.compose([node], [self.rng.choice(YOUNG)], [node])):
                for path in self.folder.glob("*.socket"):
                    with suppress(OSError):
                        post.sendto(str(node).encode(), str(path))

        self.repeat(step, 0.05)

    def listener(self):
        """Reads each node that a `herald` client has created, as soon as it is told of it."""
        post = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        post.bind(str(self.folder / f"{self.name}.socket"))
        post.settimeout(0.5)

        def step():
            with suppress(TimeoutError):
                ids, kind = [int(post.recv(64))], self.rng.random()
                if kind < 0.45:
                    self.sample(ids + self.pick(3), [5, 2], told=True)
                elif kind < 0.9:
                    self.rows(ids, told=True)
                else:
                    self.call("owner", lambda: self.graph.owner(ids), told=True)

        self.repeat(step, 0)

    def newcomer(self):
        """Keeps connecting as a new client, sometimes with only one server's address.

        A new client has seen no epoch, so it cannot tell that an answer is stale. Only the servers
        can prevent one.
        """
        first = self.name

        def step():
            name, self.name = self.name, f"{first}-{next(self.serial)}"
            one = self.rng.choice(self.address.split(","))
            if self.connect(one if self.rng.random() < 0.3 else None):
                self.read()
                self.rows(self.pick(1))
            else:
                self.name = name

        self.repeat(step, 0.1)

    def historian(self):
        self.pins[PIN] = int((self.folder / "pinned").read_text())

        def step():
            self.read()
            self.look_back()
            if self.rng.random() < 0.03:
                self.pin(f"pin-{next(self.serial)}")
            if len(self.pins) > 4:
                name = list(self.pins)[1]
                del self.pins[name]
                self.call("unpin", lambda: self.graph.unpin(name))

        self.repeat(step, 0.08)

    def loader(self):
        def describe(batch):
            ids = [self.ids[at] for at in batch.input_id]
            return {**self.describe(batch), "ids": ids, "seed": batch.seed}

        loader = shoal.Loader(self.graph, [10, 5], self.ids, batch_size=30, shuffle=True)
        first = self.name
        while self.running():
            self.name, batches, left = f"{first}-{next(self.serial)}", iter(loader), len(loader)
            while left and self.running():
                sent = {"fanouts": [10, 5], "features": True, "ahead": True}
                left -= self.call("sample", batches.__next__, describe, **sent)[0] is not None
                time.sleep(self.rng.choice([0.1] * 19 + [1.5]))
