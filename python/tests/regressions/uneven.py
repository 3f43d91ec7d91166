"""A graph of payments that is as uneven as real ones, and clients that check every answer from it.

It has a sale of two days, a few very old edges, a counter with a row each second, merchants with
many versions, narrow rows and a hub. An edge's ends and time follow from its id, and a row is its
node and its time, so no answer has to be remembered.
"""

import itertools
import threading
import time
from collections import Counter
from contextlib import suppress

import numpy as np

import shoal

DAY = 86_400
START, DAYS = 1200 * DAY, 30
NOW = START + DAYS * DAY
HUB, COUNTER, MERCHANTS = 0, 1, 1000
HUB_EDGES, OLD_EDGES, ERASED_NODES = 150_000, 1000, 200
# Only these first nodes have imported edges, which are thus dense enough to be sealed.
ACTIVE_NODES = 15_000
# The counter and the merchants have new rows during this many of the first days.
BUSY_DAYS = 8
# Each writer has this many ids of edges to itself.
IDS_A_WRITER = 1 << 32
WRITERS = {"steady": 1, "halting": 2, "scorer": 3}
REFUSALS = shoal.Unavailable, shoal.WriteInDoubt


def scatter(e_id, salt, end):
    mixed = (e_id.astype(np.uint64) + np.uint64(salt << 40)) * np.uint64(0x9E3779B97F4A7C15)
    mixed = (mixed ^ (mixed >> np.uint64(29))) * np.uint64(0xBF58476D1CE4E5B9)
    return ((mixed >> np.uint64(20)) % np.asarray(end, np.uint64)).astype(np.int64)


class Payments:
    """The graph of a seed, for servers that have about so many MiB to spare."""

    def __init__(self, seed, mebibytes):
        rng = np.random.default_rng([seed, mebibytes])
        self.nodes = int(rng.choice([400, 1200])) * mebibytes
        self.edges, self.edge_dim = 3000 * mebibytes, int(rng.choice([1, 4, 8]))
        self.sale = START + int(rng.integers(DAYS - 2)) * DAY
        self.partitions, self.period = int(rng.choice([1, 4])), int(rng.choice([240, 600]))
        self.edges_a_write = int(rng.choice([1000, 5000, 20_000]))

    def ends(self, e_id):
        among = np.where(e_id < IDS_A_WRITER, ACTIVE_NODES, self.nodes - 3)
        src, dst = (2 + scatter(e_id, salt, among) for salt in (1, 2))
        dst = np.where(e_id % 4 == 0, 1 + scatter(e_id, 3, MERCHANTS), dst)
        return np.where(src == dst, src + 1, src), np.where(e_id < HUB_EDGES, HUB, dst)

    def times(self, e_id):
        in_sale = self.sale + scatter(e_id, 4, 2 * DAY)
        times = np.where(e_id % 2 == 0, in_sale, START + scatter(e_id, 4, DAYS * DAY))
        times = np.where(e_id >= self.edges - OLD_EDGES, 1 + scatter(e_id, 4, START - 1), times)
        written = NOW + 1 + e_id % IDS_A_WRITER // self.edges_a_write
        return np.where(e_id >= IDS_A_WRITER, written, times)

    def columns(self, e_id):
        src, dst = self.ends(e_id)
        attributes = (e_id % 1000).astype(np.float32).repeat(self.edge_dim)
        shared = {"src": src, "dst": dst, "time": self.times(e_id), "e_id": e_id}
        return shared | {"edge_attr": attributes.reshape(-1, self.edge_dim)}

    def rows(self, ids, times):
        """The rows that some nodes have at some times: the id, and the seconds from `START`."""
        period = np.where(ids == COUNTER, 1, self.period)
        since = np.clip(times - START, 0, BUSY_DAYS * DAY - 1) // period * period
        since *= (ids >= COUNTER) & (ids <= MERCHANTS)
        return np.stack([ids, since], axis=1).astype(np.float32)

    def load(self, address):
        """Imports it, with some further nodes that have no edges and are to be erased."""
        seconds = np.arange(BUSY_DAYS * DAY)[1:]
        steps = seconds[seconds % self.period == 0]
        all_ids, merchants = np.arange(self.nodes + ERASED_NODES), np.arange(2, MERCHANTS + 1)
        ids = np.r_[all_ids, seconds * 0 + COUNTER, merchants.repeat(len(steps))]
        times = np.r_[all_ids * 0, START + seconds, START + np.tile(steps, len(merchants))]
        nodes = {"id": ids, "time": times, "x": self.rows(ids, times)}
        options = {"time": "time", "edge_attr": "edge_attr", "edge_id": "e_id"}
        edges = self.columns(np.arange(self.edges))
        shoal.import_graph(address, nodes, edges, partitions=self.partitions, **options)

    def check(self, batch, input_time, window):
        """Checks a batch whose seeds had these times."""
        assert (batch.x == self.rows(batch.n_id, input_time[batch.batch])).all()
        expected = self.columns(batch.e_id)
        ends = np.sort(batch.n_id[batch.edge_index], axis=0)
        assert (ends == np.sort([expected["src"], expected["dst"]], axis=0)).all()
        assert (batch.time == expected["time"]).all()
        assert (batch.edge_attr == expected["edge_attr"]).all()
        until = input_time[batch.batch[batch.edge_index[1]]]
        assert ((batch.time <= until) & (batch.time >= until - window)).all()


class Clients:
    """Each method runs on a thread of its own, until `stop` is set."""

    def __init__(self, cluster, payments, seed):
        self.cluster, self.payments, self.seed = cluster, payments, seed
        self.stop, self.is_halted, self.counts = threading.Event(), threading.Event(), Counter()
        self.removed, self.lock = 0, threading.Lock()
        # The write that each writer has not had acknowledged.
        self.open = {}
        # The last message of each cause.
        self.refusals = {}
        cluster.connect().set_feeds(["steady", "halting", "chargebacks"], idle_after="15s")

    def commit(self, graph, writer, number, **write):
        """Sends a write until it is acknowledged, and returns whether that was before the end."""
        self.open[writer] = write = write | {"key": f"{writer}:{number}"}
        if writer != "scorer":
            write["bookmark"] = writer, str(number or ""), str(number + 1)
        while not self.stop.is_set():
            try:
                graph.write(**write)
            except REFUSALS as error:
                causes = ["far ahead", "memory is nearly full", "overloaded"]
                cause = next((it for it in causes if it in str(error)), "for another cause")
                self.count(f"{writer} refused: {cause}")
                self.refusals[cause] = str(error)
            else:
                self.note(writer)
                return True
        return False

    def note(self, writer):
        write = self.open.pop(writer)
        self.count(f"{writer} acknowledged")
        self.count("edges", len(write.get("src", ())))
        if "remove" in write:
            self.removed += len(write["remove"]["src"])

    def count(self, what, number=1):
        with self.lock:
            self.counts[what] += number

    def feed(self, name):
        graph, count = self.cluster.connect(timeout=5), self.payments.edges_a_write
        for number in itertools.count():
            while name == "halting" and self.is_halted.is_set() and not self.stop.wait(0.1):
                pass
            e_id = WRITERS[name] * IDS_A_WRITER + number * count + np.arange(count)
            if not self.commit(graph, name, number, **self.payments.columns(e_id)):
                return
            self.stop.wait(count / 40_000)

    def remove(self):
        """Removes most of the hub's edges, at times that stay ahead of the clock for a while."""
        graph = self.cluster.connect(timeout=5)
        for number, e_id in enumerate(np.split(np.arange(100_000), 20)):
            remove = self.payments.columns(e_id) | {"known_at": e_id * 0 + NOW + 15 + number}
            del remove["edge_attr"]
            if not self.commit(graph, "chargebacks", number, remove=remove):
                return

    def score(self):
        """Writes a payment at high priority, and reads its ends and the hub as of the present."""
        graph, payments = self.cluster.connect(timeout=5, priority="high"), self.payments
        for number in itertools.count():
            write = payments.columns(np.array([WRITERS["scorer"] * IDS_A_WRITER + number]))
            if not self.commit(graph, "scorer", number, **write):
                return
            seeds, removed, began = np.r_[write["src"], [HUB] * 64], self.removed, time.monotonic()
            times = np.full(len(seeds), NOW + 10 * DAY)
            with suppress(shoal.Unavailable):
                batch = graph.sample(seeds, [5, 5], input_time=times)
                payments.check(batch, times, NOW + 10 * DAY)
                self.count("scored")
                # Another client's acknowledgement is seen only within the batch's lag.
                assert batch.lag >= time.monotonic() - began or (batch.e_id >= removed).all()
            self.stop.wait(0.05)

    def erase(self):
        graph = self.cluster.connect(timeout=5)
        for node in self.payments.nodes + np.arange(ERASED_NODES):
            with suppress(*REFUSALS):
                graph.erase([node], wait=False, timeout=5)
                assert not graph.features([node], missing="zeros").x.any()
                self.count("erased")
            if self.stop.wait(3):
                return

    def train(self, number):
        rng, payments = np.random.default_rng([self.seed, number]), self.payments
        while not self.stop.is_set():
            seeds = rng.integers(rng.choice([MERCHANTS, payments.nodes]), size=200_000)
            times = rng.integers(START, NOW - DAY, size=len(seeds))
            window = int(rng.choice([1, 14])) * DAY
            options = {"time_window": window, "time_slice": DAY, "batch_size": 256, "shuffle": True}
            with suppress(shoal.Unavailable):
                graph, end = self.cluster.connect(timeout=15, cache_bytes=0), time.monotonic() + 25
                for batch in shoal.Loader(graph, [10, 5], seeds, input_time=times, **options):
                    payments.check(batch, times[batch.input_id], window)
                    self.count("batches")
                    if self.stop.is_set() or time.monotonic() > end:
                        break

    def all(self):
        feeds = [lambda: self.feed("steady"), lambda: self.feed("halting")]
        trainers = [lambda: self.train(0), lambda: self.train(1)]
        return [*feeds, *trainers, self.remove, self.score, self.erase]

    def finish(self, graph):
        """Sends the open writes again, and returns whether all have been acknowledged."""
        for writer, write in list(self.open.items()):
            with suppress(*REFUSALS):
                graph.write(**write, timeout=5)
                self.note(writer)
        return not self.open
