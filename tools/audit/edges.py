"""Probes corner cases of the API on a cluster from `shoal up`: errors, limits, fork and Ctrl-C."""

import json
import os
import pickle
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
import warnings
from collections import Counter, defaultdict
from contextlib import suppress
from functools import partial
from itertools import combinations

import numpy as np
import pyarrow.parquet as pq
from model import Model, Spec, positions, summary
from scipy.stats import chi2_contingency, chisquare

import shoal
from cluster import SHOAL, run, use_keys

RETENTION = 4
INVALID = shoal.InvalidArgument
ORDER = """batches export bad_input uniform keys processes retention operations loaders ingest
silence successor secrets"""


class Probes:
    def __init__(self, folder, seed):
        self.folder, self.spec = folder, Spec(seed)
        self.wrong, self.late, self.counts = defaultdict(list), defaultdict(list), Counter()
        self.up()
        self.spec.save(folder)
        files = ["--nodes", folder / "nodes.parquet", "--edges", folder / "edges.parquet"]
        self.load = [SHOAL, "import", "--cluster", self.address, *files]
        run(*self.load, "--partitions", 3, check=True)
        self.graph, self.ids = self.connect(), self.spec.ids().tolist()
        self.x = self.spec.rows(1, 1)

    def up(self):
        options = ["--port", 7600, "--retention", f"{RETENTION}s"]
        run(SHOAL, "up", "--dir", self.folder / "disk", *options, check=True)
        cluster = json.loads((self.folder / "disk" / "cluster.json").read_text())
        self.address, self.servers = cluster["address"], cluster["servers"]

    def connect(self, **options):
        return shoal.connect(self.address, **{"timeout": 20, **options})

    def expect(self, what, true, detail="", late=False):
        self.counts["probes"] += 1
        if not true:
            (self.late if late else self.wrong)[what].append(str(detail))

    def raises(self, what, kind, action):
        try:
            outcome = action()
        except BaseException as error:
            outcome = error
        self.expect(f"{what} raises {kind.__name__}", isinstance(outcome, kind), repr(outcome))
        return outcome

    def signal(self, how, servers):
        for server in servers:
            os.kill(server["pid"], how)

    def batches(self):
        """Checks unusual but legal requests, and that the arrays that come back stay right."""
        model, ids = Model(self.spec), self.ids
        for options in {}, {"same_host": False}, {"same_host": False, "cache_bytes": 1}:
            graph = self.connect(**options)
            for seeds, fanouts, seed in [
                (ids[:50], [15, 10, 5], 2**64 - 1),
                (ids[:50], [15, 10, 5], 2**64 - 1),
                (ids[:2], [1] * 16, 0),
                (ids[:5], [0, 3], 1),
                (ids[:5], [], 1),
                ([], [3], 1),
                (ids[-20:], [-1, -1], 1),
                (ids[:3], [2**31 - 1], 1),
                (ids[:3], [600, 1], 1),
            ]:
                batch = graph.sample(seeds, fanouts, seed=seed)
                want = model.sample(seeds, fanouts, seed)[0]
                self.expect("an odd batch is right", summary(batch) == want, (options, fanouts))
                # Overwriting a batch must affect neither the cache nor a later batch.
                batch.x[:] = 0
            held = [graph.sample(ids[at : at + 50], [10, 5], seed=at) for at in range(30)]
            for at, batch in enumerate(held):
                want = model.sample(ids[at : at + 50], [10, 5], at)[0]
                self.expect("a batch that is kept stays right", summary(batch) == want, options)
        strided = np.array(ids[:20], ">i8")[::-2]
        rows = self.graph.features(strided).x.tobytes()
        want = b"".join(model.rows[node] for node in strided.tolist())
        self.expect("strided big-endian ids are read by value", rows == want)
        batch = self.graph.sample(ids[:5], [3, 3])
        again = self.graph.snapshot(batch.epoch).sample(ids[:5], [3, 3], seed=batch.seed)
        self.expect("a made-up seed replays", summary(batch) == summary(again))
        fields = {"calls", "bytes_received", "rows_from_cache", "hedges"}
        self.expect("stats has its fields", fields <= set(batch.stats))
        vector = positions(2**64 - 1, 2**63 - 1, 5000000, 4)
        self.expect("the test vector", vector == [4522286, 2836671, 4217115, 3982897])

    def export(self):
        out = self.folder / "export"
        result = run(SHOAL, "export", "--cluster", self.address, "--out", out)
        self.expect("shoal export works", result.returncode == 0, result.stderr)
        if result.returncode == 0:
            nodes, edges = pq.read_table(out / "nodes"), pq.read_table(out / "edges")
            got = np.sort([edges["src"].to_numpy(), edges["dst"].to_numpy()], axis=0).T.tolist()
            want = np.sort(self.spec.pairs(), axis=0).T.tolist()
            self.expect("the export has each edge once", sorted(got) == sorted(want))
            x = nodes["x"].combine_chunks().flatten().to_numpy().reshape(len(nodes), -1)
            want = self.graph.features(nodes["id"].to_numpy()).x
            same = x.tobytes() == want.tobytes() and len(nodes) == len(self.ids)
            self.expect("the export has each row", same)

    def bad_input(self):
        graph, (a, b), x = self.graph, self.ids[:2], self.x
        before = summary(graph.sample([a, b], [-1], seed=0))
        many = np.arange(140_000)
        for what, action in {
            "repeated seeds": lambda: graph.sample([a, a], [1]),
            "float seeds": lambda: graph.sample([0.5], [1]),
            "boolean seeds": lambda: graph.sample(np.array([False]), [1]),
            "a matrix of seeds": lambda: graph.sample([[a, b]], [1]),
            "text for seeds": lambda: graph.sample("0", [1]),
            "None for seeds": lambda: graph.sample(None, [1]),
            "a fanout of -2": lambda: graph.sample([a], [-2]),
            "a fanout of 1.5": lambda: graph.sample([a], [1.5]),
            "a number for fanouts": lambda: graph.sample([a], 3),
            "17 hops": lambda: graph.sample([a], [1] * 17),
            "a seed of 2**64": lambda: graph.sample([a], [1], seed=2**64),
            "text for a seed": lambda: graph.sample([a], [1], seed="7"),
            "an unknown sampler": lambda: graph.sample([a], [1], sampler="other"),
            "too many ids": lambda: graph.features(np.arange(2**24 + 1)),
            "a negative timeout": lambda: graph.features([a], timeout=-1),
            "a NaN timeout": lambda: graph.features([a], timeout=float("nan")),
            "src without dst": lambda: graph.write(src=[a]),
            "unequal src and dst": lambda: graph.write(src=[a], dst=[a, b]),
            "ids without x": lambda: graph.write(ids=[a]),
            "x without ids": lambda: graph.write(x=x),
            "float64 rows": lambda: graph.write(ids=[a], x=np.zeros(x.shape)),
            "narrow rows": lambda: graph.write(ids=[a], x=x[:, 1:]),
            "reshaped rows": lambda: graph.write(ids=[a], x=x.reshape(2, -1)),
            "an id twice": lambda: graph.write(ids=[a, a], x=np.r_[x, x]),
            "a negative id": lambda: graph.write(ids=[-1], x=x),
            "an id of 2**63": lambda: graph.write(ids=np.array([2**63], np.uint64), x=x),
            "a long key": lambda: graph.write(src=[a], dst=[b], key="é" * 129),
            "an empty key": lambda: graph.write(src=[a], dst=[b], key=""),
            "a number for a key": lambda: graph.write(src=[a], dst=[b], key=7),
            "a key that is not UTF-8": lambda: graph.write(src=[a], dst=[b], key="\udc80"),
            "over 64 MiB": lambda: graph.write(ids=many, x=np.zeros((len(many), 128), "f4")),
            "a long pin": lambda: graph.snapshot().pin("p" * 257),
            "an empty pin": lambda: graph.snapshot().pin(""),
            "a negative epoch": lambda: graph.snapshot(-1),
            "no address": lambda: shoal.connect(""),
            "a negative cache": lambda: self.connect(cache_bytes=-1),
            "a negative min_epoch": lambda: self.connect(min_epoch=-1),
            "a NaN max_lag": lambda: self.connect(max_lag=float("nan")),
            "a batch size of 0": lambda: shoal.Loader(graph, [1], [a], batch_size=0),
        }.items():
            self.raises(what, INVALID, action)
        for what, action in {
            "a negative seed node": lambda: graph.sample([-1], [1]),
            "an id of 2**64": lambda: graph.features([2**64]),
            "an unknown pin": lambda: graph.snapshot("nowhere"),
            "a future epoch": lambda: self.connect(timeout=2).snapshot(2**62).features([a]),
        }.items():
            self.raises(what, shoal.Error, action)
        for what, action in {
            "an unknown seed": lambda: graph.sample([a, 5], [1]),
            "an unknown row": lambda: graph.features([a, 5]),
            "an edge to nowhere": lambda: graph.write(src=[a, 5], dst=[b, a], ids=[a], x=x),
        }.items():
            error = self.raises(what, shoal.UnknownNode, action)
            self.expect("UnknownNode names it", list(getattr(error, "ids", [])) == [5], what)
        after = summary(graph.sample([a, b], [-1], seed=0))
        self.expect("refused writes change nothing", before == after)
        self.expect("a second import is refused", run(*self.load, "--directed").returncode)

    def uniform(self):
        """Checks that sampling is uniform, and independent between nodes and between random seeds.

        Forty nodes have the same six neighbors, of which each draws three. All 20 subsets must be
        equally likely.
        """
        hubs, leaves = list(range(100, 140)), list(range(200, 206))
        src, dst = np.repeat(hubs, 6), np.tile(leaves, 40)
        self.graph.write(ids=hubs + leaves, x=self.spec.rows(2, 46), src=src, dst=dst)
        subsets, draws = list(combinations(leaves, 3)), []
        for seed in range(600):
            batch = self.graph.sample(hubs, [3], seed=self.spec.seed * 600 + seed, features=False)
            drawn = np.sort(batch.n_id[batch.edge_index[0]].reshape(-1, 3)).tolist()
            draws.append([subsets.index(tuple(three)) for three in drawn])
        draws = np.array(draws)
        values = {"uniform": chisquare(np.bincount(draws.ravel(), minlength=20)).pvalue}
        for what, pairs in ("nodes", draws), ("seeds", draws.T):
            cells = np.bincount((pairs[:, ::2] * 20 + pairs[:, 1::2]).ravel(), minlength=400)
            values[f"independent of {what}"] = chi2_contingency(cells.reshape(20, 20)).pvalue
        for what, p in values.items():
            self.expect(f"4 draws are {what}", p > 1e-4, p)

    def keys(self):
        graph, (a, b) = self.graph, self.ids[:2]
        self.keyed = {"src": [a], "dst": [b], "key": "k" * 256}
        self.ack = graph.write(**self.keyed)
        for what, other in {
            "a key with its edge reversed": {"src": [b], "dst": [a]},
            "a key with an edge to nowhere": {"dst": [5]},
            "a key with one row more": {"ids": [a], "x": self.x},
        }.items():
            self.raises(what, INVALID, lambda other=other: graph.write(**self.keyed | other))
        big = np.arange(10**6, 10**6 + 120_000)
        x = self.spec.rows(3, len(big))
        graph.write(ids=big, x=x, key="big", timeout=30)
        self.expect("60 MiB come back", graph.features(big, timeout=30).x.tobytes() == x.tobytes())

    def processes(self):
        """Forks while other threads are in calls. Neither side may change the other's rows."""
        for options in {}, {"same_host": False}:
            graph, stop, ids = self.connect(**options), threading.Event(), self.ids[:700]

            def busy(graph=graph, stop=stop, ids=ids):
                while not stop.is_set():
                    graph.features(ids)

            threads = [threading.Thread(target=busy) for _ in range(2)]
            for thread in threads:
                thread.start()
            for tag in range(10, 16):
                x = self.spec.rows(tag, 700)
                graph.write(ids=ids, x=x)
                held = graph.features(ids).x
                if (child := os.fork()) == 0:
                    right = False
                    try:
                        signal.alarm(40)
                        right = graph.features(ids).x.tobytes() == x.tobytes()
                        graph.write(src=ids[:1], dst=ids[1:2])
                        time.sleep(0.3)
                        right = right and held.tobytes() == x.tobytes()
                        held[:] = 0
                    finally:
                        os._exit(not right)
                # The parent frees the array and reuses its memory. The child's copy must not
                # change.
                if tag % 2:
                    held = graph.features(ids[::-1]).x[::-1]
                    for _ in range(5):
                        graph.features(ids[::-1])
                code = os.waitpid(child, 0)[1]
                self.expect("a forked child reads right", code == 0, (options, tag, code))
                self.expect("a child leaves its parent's rows", held.tobytes() == x.tobytes())
            stop.set()
            for thread in threads:
                thread.join()
            copy = pickle.loads(pickle.dumps(graph))
            self.expect("a pickled graph reads", copy.features(ids).x.tobytes() == x.tobytes())

    def retention(self):
        graph, ids = self.graph, self.ids[:600]
        old = graph.snapshot()
        old.features(ids)
        graph.write(ids=ids, x=self.spec.rows(20, 600))
        graph.snapshot().pin("kept")
        graph.write(ids=ids, x=self.spec.rows(21, 600))
        time.sleep(RETENTION + 6)
        self.raises("an old snapshot", shoal.EpochExpired, lambda: old.features(ids))
        self.raises("a late pin", shoal.EpochExpired, lambda: old.pin("late"))
        run(SHOAL, "down", "--dir", self.folder / "disk", check=True)
        self.up()
        for what, source, tag in ("pinned", graph.snapshot("kept"), 20), ("newest", graph, 21):
            same = source.features(ids).x.tobytes() == self.spec.rows(tag, 600).tobytes()
            self.expect(f"the {what} epoch outlives a restart", same)
        ack = self.connect().write(**self.keyed)
        same = (ack.epoch, ack.position) == (self.ack.epoch, self.ack.position)
        self.expect("a key outlives a restart", same)
        graph.unpin("kept")
        self.raises("a dropped pin", shoal.Error, lambda: graph.snapshot("kept"))

        def future():
            self.connect(min_epoch=2**40, timeout=1).features(ids)

        self.raises("min_epoch in the future", shoal.Unavailable, future)

    def operations(self):
        for server in self.servers:
            page = urllib.request.urlopen(server["metrics"]).read()
            self.expect("metrics answer", b"shoal_epoch" in page)
        try:
            refused = run(*self.servers[0]["command"], timeout=20).returncode != 0
        except subprocess.TimeoutExpired:
            refused = False
        self.expect("a second server in one folder is refused", refused)

    def loaders(self):
        pinned, ids = self.graph.snapshot().pin("loader"), self.ids[:101]

        def loader(**options):
            return shoal.Loader(pinned, [3, 2], ids, batch_size=8, shuffle=True, **options)

        for locality in False, True:
            ranks = [list(loader(rank=r, world_size=3, locality=locality)) for r in range(3)]
            seeds = [b.n_id[: b.batch_size - b.padding] for batches in ranks for b in batches]
            once = sorted(np.concatenate(seeds).tolist()) == sorted(ids)
            self.expect("ranks share the seeds", once and len(set(map(len, ranks))) == 1)
        first, second = loader(), loader()
        batches = iter(first)
        head = [summary(next(batches)) for _ in range(4)]
        second.load_state_dict(first.state_dict())
        whole = list(map(summary, loader()))
        self.expect("a loader resumes exactly", head + list(map(summary, second)) == whole)

    def ingest(self):
        """Checks that `shoal ingest` writes each record once, though it is killed repeatedly."""
        hub, leaves, feed = 300, self.ids[:1000] * 200, self.folder / "feed.txt"
        self.graph.write(ids=[hub], x=self.x)
        feed.write_text("".join(f'{{"src": {hub}, "dst": {leaf}}}\n' for leaf in leaves))
        command = [SHOAL, "ingest", "--cluster", self.address, "--name", "feed"]
        for limit in 0.05, 0.1, 0.15, 0.2, 0.3, 60, 60:
            with feed.open() as lines, suppress(subprocess.TimeoutExpired):
                run(*command, stdin=lines, timeout=limit)
        batch = self.connect().sample([hub], [-1], features=False)
        got = batch.n_id[batch.edge_index[0]].tolist()
        self.expect("ingest is exactly once, in order", got == leaves, len(got))

    def secrets(self):
        """Checks tokens and TLS, even for rows that another client of this host has cached."""
        run(SHOAL, "down", "--dir", self.folder / "disk", check=True)
        shutil.rmtree(self.folder / "disk")
        use_keys(keys := self.folder / "keys")
        self.up()
        run(*self.load, check=True)
        os.environ.pop("SHOAL_TOKEN")
        ca, ids = os.environ.pop("SHOAL_TLS_CA"), self.ids[:700]
        token = (keys / "read.token").read_text().strip()
        for same_host in True, False:
            connect = partial(self.connect, tls_ca=ca, same_host=same_host, timeout=5)
            reader = connect(token=token)
            self.expect("a read token reads", len(reader.features(ids).x) == len(ids))
            for what, action in {
                "no token": lambda c=connect: c().features(ids),
                "a wrong token": lambda c=connect: c(token=token[:-1] + "!").features(ids),
                "a reader's write": lambda r=reader: r.write(src=ids, dst=ids),
            }.items():
                self.raises(what, shoal.Unauthorized, action)
            plain = partial(connect, token=token, tls_ca=None)
            self.raises("no TLS", shoal.Error, lambda c=plain: c().features(ids))

    def successor(self):
        """Checks that clients do not confuse a graph with a new one at the same addresses.

        The new graph has the same ids, and the old one's rows are still in the shared cache.
        """
        ids, old = self.ids[:700], self.connect(same_host=False, timeout=3)
        for _ in range(3):
            seen = old.features(ids, timeout=20).epoch
        run(SHOAL, "down", "--dir", self.folder / "disk", check=True)
        shutil.rmtree(self.folder / "disk")
        self.up()
        run(*self.load, "--partitions", 3, check=True)
        new = self.connect(same_host=False)
        same = new.features(ids).x.tobytes() == self.spec.rows(0, 3000)[:700].tobytes()
        self.expect("a cache keeps graphs apart", same)
        with suppress(shoal.Error):
            ack = old.write(src=ids[:1], dst=ids[:1])
            self.expect("3 an ack is not from an older epoch", ack.epoch > seen, (ack, seen))
        for _ in range(100):
            new.write(src=ids[:1], dst=ids[1:2])
        self.raises("a read from a graph that is gone", shoal.Error, lambda: old.features(ids))
        x = self.x
        self.raises("a write to it", shoal.Error, lambda: old.write(ids=[7], x=x))
        new.write(src=ids[:1], dst=ids[1:2])
        self.raises("reading what it wrote", shoal.UnknownNode, lambda: new.features([7]))

    def silence(self):
        """Checks lag, errors and Ctrl-C while most servers are frozen, and then while all are."""
        graph, ids = self.connect(), self.ids[:600]
        strict = self.connect(max_lag=2, timeout=2)
        status = json.loads(run(SHOAL, "status", "--json", "--cluster", self.address).stdout)
        keep = [replica["server"] for replica in status["partitions"][0]["replicas"][:2]]
        mine = [node for node, owner in zip(ids, graph.owner(ids), strict=True) if owner == 0]
        graph.features(ids)
        self.signal(signal.SIGSTOP, [s for s in self.servers if s["id"] not in keep])
        time.sleep(6)
        # Only partition 0 still has a majority. Look for one of its nodes whose directory entry is
        # there too.
        for node in mine[:12]:
            try:
                with warnings.catch_warnings(record=True) as caught:
                    warnings.simplefilter("always")
                    lag = graph.features([node], timeout=0.7).lag
            except shoal.Unavailable:
                continue
            warned = any(w.category is shoal.LagWarning for w in caught)
            self.expect("lag over 5 s warns", warned and lag > 5, lag)
            self.raises("max_lag", shoal.Unavailable, lambda node=node: strict.features([node]))
            break
        else:
            self.expect("reads go on with two servers", False, late=True)
        self.signal(signal.SIGSTOP, self.servers)
        self.raises("a cached read", shoal.Unavailable, lambda: graph.features(ids, timeout=1))
        for what, action in {
            "connect": self.connect,
            "sample": lambda: graph.sample(ids, [5]),
            "write": lambda: graph.write(src=ids, dst=ids),
            "snapshot": graph.snapshot,
            "a loader": lambda: next(iter(shoal.Loader(graph, [5], ids, batch_size=10))),
        }.items():
            threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT]).start()
            began = time.monotonic()
            self.raises(f"Ctrl-C in {what}", KeyboardInterrupt, action)
            took = time.monotonic() - began
            self.expect("Ctrl-C is prompt", took < 2, (what, took, os.getloadavg()[0]), late=True)
        self.signal(signal.SIGCONT, self.servers)
        self.expect("the client works afterwards", len(graph.features(ids).x) == len(ids))


def probe(folder, seed, kind=Probes, order=ORDER):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    probes = kind(folder, seed)
    for name in order.split():
        try:
            getattr(probes, name)()
        except Exception as error:
            probes.expect(f"the probes of {name} finish", False, repr(error))
    return {"counts": probes.counts, "wrong": probes.wrong, "late": probes.late}
