"""Clients and faults for weights, removals, erasures, scoring, backups and importing on servers."""

import os
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cached_property

import pyarrow as pa
import pyarrow.parquet as pq
from clients import PIN, Client
from edits_model import edge_ids, weights
from model import digest
from multiple_faults import Scenario

import shoal

# The imported nodes that get erased. Only the scenario names them, and clients reach them by edges.
VICTIMS = slice(700, 730)
ERASE_SECONDS = 150


class EditClient(Client):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        del self.ids[VICTIMS]
        self.newest = os.open(self.folder / "newest", os.O_RDWR | os.O_CREAT)

    @cached_property
    def edges(self):
        """The edges that this client knows of: the imported ones, and then its own."""
        return list(zip(*self.spec.pairs().tolist(), range(self.spec.edges), strict=True))

    def compose(self, ids, src=(), dst=(), **more):
        rng = self.rng
        if src and rng.random() < 0.6:
            edges = rng.sample(self.edges, 2) + rng.sample(self.edges[-200:], 4)
            edges += [(src[0], dst[0], 0), (*rng.choices(self.ids[:8], k=2), 1), (2**33, 0, 2)]
            by_id = rng.random() < 0.6
            more["remove"] = [(*rng.sample(e[:2], 2), e[2] if by_id else None) for e in edges]
        write = self.intend(ids, src, dst, **more)
        self.edges.extend(zip(src, dst, edge_ids(write), strict=True))
        return write

    def parts(self, write, altered):
        parts = super().parts(write, altered)
        if e_ids := edge_ids(write):
            parts.update(e_id=e_ids, edge_attr=weights(e_ids))
        if "remove" in write:
            columns = zip(("src", "dst", "e_id"), zip(*write["remove"], strict=True), strict=True)
            parts["remove"] = {name: list(own) for name, own in columns if own[0] is not None}
        return parts

    def acked(self, ack):
        os.pwrite(self.newest, ack.epoch.to_bytes(8, "little"), 0)
        return super().acked(ack)

    def describe(self, result):
        found = super().describe(result)
        if hasattr(result, "n_id"):
            found["got"].update(e_id=digest(result.e_id), edge_attr=digest(result.edge_attr))
            found["erased"] = result.erased
        return found

    def sample(self, ids, fanouts, source=None, features=True, **tags):
        weighted = self.rng.random() < 0.4 and not {"final", "whole"} & tags.keys()
        options = {"seed": self.rng.getrandbits(64), "features": features}
        options["allow_erased"] = "at" in tags and not weighted and self.rng.random() < 0.5
        options["allow_erased"] |= "whole" in tags
        if "at" not in tags and self.rng.random() < 0.5:
            options["min_epoch"] = int.from_bytes(os.pread(self.newest, 8, 0), "little")

        def action():
            weight = "amount" if weighted else None
            return (source or self.graph).sample(ids, fanouts, weight_attr=weight, **options)

        sent = {"ids": ids, "fanouts": fanouts, "weighted": weighted, **options, **tags}
        return self.call("sample", action, self.describe, **sent)

    def scorer(self):
        """Makes small reads on many threads at the same moment, so that they share their calls."""
        start = threading.Barrier(8)

        def score(source, tags):
            start.wait()
            self.sample(self.pick(2), [6, 4], source, **tags)

        def step():
            source, tags = None, {}
            if self.epochs and self.rng.random() < 0.3:
                tags["at"] = self.rng.choice(self.epochs[-400:])
                if not (source := self.snapshot(tags["at"], **tags)):
                    return
            else:
                self.send(self.compose([], self.pick(1), self.pick(1)))
            list(pool.map(score, [source] * start.parties, [tags] * start.parties))

        with ThreadPoolExecutor(start.parties) as pool:
            self.repeat(step, 0.1)

    def caller(self):
        """Samples by plain gRPC."""
        from wire import Gateways

        gateways = Gateways(self.address, self.rng)
        self.repeat(lambda: self.sample(self.pick(2), [6, 4], gateways), 0.02)


class Edits(Scenario):
    client = EditClient

    def __init__(self, *arguments):
        super().__init__(*arguments)
        imported, rows = self.spec.ids()[VICTIMS].tolist(), self.spec.rows(0, self.spec.nodes)
        # For each node that may be erased, some bytes of every row and edge id that it was given.
        self.secrets = {2**41 + n: [] for n in range(10)}
        for node, row in zip(imported, rows[VICTIMS], strict=True):
            self.secrets[node] = [row.tobytes()[:16]]
        self.erased = list(self.secrets)[:2]
        self.follow()

    def load(self):
        """Imports on the servers' machines, while one of the servers is killed."""
        spec, cluster, folder = self.spec, self.cluster, self.folder
        spec.save(folder)
        (src, dst), e_ids = spec.pairs(), range(spec.edges)
        edges = {"src": src, "dst": dst, "txn": e_ids, "amount": weights(e_ids)}
        pq.write_table(pa.table(edges), folder / "edges.parquet")
        options = ["--nodes", folder / "nodes.parquet", "--edges", folder / "edges.parquet"]
        options += ["--edge-id", "txn", "--edge-attr", "amount", "--weight", "amount"]
        options += ["--partitions", self.plan["partitions"], "--workers", "servers"]
        options += ["--scratch", folder, *["--directed"] * spec.directed]
        cluster.await_health()
        with ThreadPoolExecutor() as pool:
            running = pool.submit(cluster.command, "import", *options)
            time.sleep(self.rng.uniform(0.05, 0.4))
            self.bounce(self.rng.choice(cluster.ids), lambda: time.sleep(1))
        (folder / "import.log").write_text(running.result().stderr)
        running.result().check_returncode()

    def settle(self, write):
        while "error" in self.me.send(write):
            time.sleep(0.1)

    # Erasing

    def holders(self, secrets, servers):
        found = []
        for n in servers:
            for folder, _, names in os.walk(self.cluster.data(n)):
                for name in names:
                    with suppress(OSError):
                        data = (self.folder / folder / name).read_bytes()
                        found += [f"{folder}/{name}"] * any(it in data for it in secrets)
        return found

    def doom(self):
        """Gives some nodes new rows and edges. Two of them have been erased before, or are new."""
        ids = list({*self.erased[:2], *self.rng.sample(list(self.secrets), 3)})
        for _ in range(3):
            hot = self.rng.choices(self.me.ids[:300], k=len(ids))
            self.settle(write := self.me.compose(ids, *self.rng.sample([ids, hot], 2)))
            rows = self.spec.rows(write["tag"], len(ids))
            for node, row, e_id in zip(ids, rows, edge_ids(write), strict=True):
                self.secrets[node] += [row.tobytes()[:16], e_id.to_bytes(8, "little")]
        self.erased, secrets = ids, [it for node in ids for it in self.secrets[node]]
        self.reach("files with bytes to erase", len(self.holders(secrets, self.cluster.ids[:3])))
        return secrets

    def destroy(self, secrets):
        me, cluster = self.me, self.cluster
        result, event = me.call(
            "erase",
            lambda: me.graph.erase(self.erased, timeout=ERASE_SECONDS),
            lambda it: {"epoch": it.epoch, "away": it.away},
            ids=self.erased,
            key=f"erase:{next(self.serial)}",
            timeout=ERASE_SECONDS,
        )
        if result is None:
            self.problem("an erasure failed", event["message"], True)
            return
        self.reach("erasures", 1)
        present = [n for n in cluster.ids if cluster.addresses[n] not in result.away]
        if files := self.holders(secrets, present):
            self.problem("erased bytes are in a running server's files", files, True)
        for node in self.erased:
            with suppress(shoal.UnknownNode, shoal.Unavailable):
                self.problem("an erased node is known", me.graph.features([node]).epoch, True)

    def search_when_healthy(self, secrets):
        self.heal()
        if files := self.holders(secrets, self.cluster.ids):
            self.problem("erased bytes are in a healthy cluster's files", files, True)

    def erase(self, fault, *arguments):
        """Erases some nodes just before another fault, or during it."""
        secrets = self.doom()
        erasing = threading.Timer(self.rng.choice([0, 0, 1.5]), self.destroy, [secrets])
        erasing.start()
        time.sleep(self.rng.choice([0.01, 0.1, 1]))
        getattr(self, fault)(*arguments)
        erasing.join()
        self.search_when_healthy(secrets)

    def unerase(self, how):
        """Gives a server the disk that it had before an erasure."""
        secrets = self.doom()
        self.cluster.copy(n := self.target())
        self.destroy(secrets)
        self.bounce(n, lambda: self.forget(n, how))
        self.search_when_healthy(secrets)

    # Backups

    def follow(self):
        command = [self.cluster.program, "backup", "--cluster", self.cluster.address, "--follow"]
        with (self.folder / "backup.log").open("a") as log:
            command += ["--to", self.folder / "disk-followed"]
            self.follower = subprocess.Popen(command, stdout=log, stderr=log)

    def must(self, *command):
        result = self.cluster.command(*command)
        if result.returncode:
            self.problem(f"shoal {command[0]} failed", result.stderr, True)
        return result.stdout

    def restore(self, how):
        """Restores a new backup, the end of a killed follower's, or an earlier epoch of that."""
        self.settle(write := self.me.compose(self.me.pick(2)))
        store, options, covers = self.folder / "disk-followed", [], time.monotonic()
        if how == "new":
            self.must("backup", "--to", store := self.folder / "disk-backup")
        elif how == "end":
            if self.follower.poll() is not None:
                self.problem("the backup stopped following", self.follower.returncode, True)
            self.follower.kill()
            covers -= 10
        else:
            spans = re.findall(
                r"Epochs (\d+) to (\d+)", self.must("backup", "--to", store, "--verify")
            )
            options, covers = ["--epoch", self.rng.randint(*map(int, spans[-1]))], 0
        said = self.must("restore", "--from", store, "--graph", "copy", *options)
        if how == "end":
            self.follow()
        if found := re.search(r"Restored at epoch (\d+)", said):
            self.me.log(op="restore", how=how, epoch=int(found[1]), covers=covers)
            copy = self.read_copy(options[1] if options else int(found[1]))
            if how == "new":
                copy.send(write)
            self.must("drop", "copy", "--force")

    def read_copy(self, epoch):
        copy = self.client(self.folder, f"copy{next(self.serial)}", "copy")
        for which, at in (epoch, epoch), (PIN, self.me.pins[PIN]):
            if snapshot := copy.snapshot(which, at=at, pinned=True):
                ids = [node for some in snapshot.ids() for node in some.tolist()]
                copy.sample(ids, [-1], snapshot, at=at, pinned=True, whole=True)
                for _ in range(30):
                    copy.sample(self.rng.sample(ids, 4), [10, 5], snapshot, at=at, pinned=True)
        return copy

    def finish(self):
        self.follower.kill()
        self.settle(self.me.compose(list(self.secrets)))
        super().finish()
