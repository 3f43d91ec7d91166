"""One run of a plan: starting the cluster and the clients, playing the faults, and finishing."""

import itertools
import json
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import asdict
from pathlib import Path

from checker import load
from clients import PIN, YOUNG, Client
from model import Spec
from plans import CAST, RETENTION

import shoal
from cluster import Cluster, use_keys


class UnhealthyError(Exception):
    pass


class BaseScenario:
    client = Client

    def __init__(self, folder, seed, plan):
        self.folder, self.plan, self.rng = folder, plan, random.Random(f"{seed} {folder.name}")
        self.spec = Spec(seed, **plan.get("spec", {}))
        options = plan.get("cluster", {})
        if plan.get("keys"):
            use_keys(folder / "keys")
        self.cluster = Cluster(folder, plan.get("size", 5), retention=RETENTION, **options)
        config = {"address": self.cluster.address, "spec": asdict(self.spec)}
        config.update(retention=RETENTION, heavy=plan.get("heavy", False))
        config.update(partitions=plan["partitions"])
        (folder / "config.json").write_text(json.dumps(config))
        self.load()
        self.me = self.client(folder, "auditor")
        self.heal()
        ids = self.me.ids[:300] if self.spec.idle else self.me.ids
        self.owner = dict(zip(ids, self.me.graph.owner(ids).tolist(), strict=True))
        self.me.log(op="owners", owners=self.owner, epoch=1)
        # On a graph that drops idle nodes, a snapshot from the end of each outage of this fault.
        self.outage_ends = []
        for _ in range(5):
            self.me.write()
        young = self.me.compose(YOUNG, YOUNG * 8, self.rng.choices(self.me.ids, k=8 * len(YOUNG)))
        while "error" in self.me.send(young):
            pass
        while PIN not in self.me.pins:
            self.me.pin(PIN)
        (folder / "pinned").write_text(str(self.me.pins[PIN]))
        self.clients = [self.spawn(*part) for part in plan.get("cast", CAST)]
        self.serial, self.frozen = itertools.count(), {}
        # Faults that damage files all hit this server. Damage stays unnoticed until it is read,
        # so damage on two servers could add up to more than the cluster promises to survive.
        self.rotten = self.rng.choice(self.cluster.ids)

    def load(self):
        self.cluster.load(self.spec, self.plan["partitions"])

    def spawn(self, name, role, settings):
        script = Path(__file__).with_name("client.py")
        command = [sys.executable, script, self.client.__module__, self.client.__name__]
        environment = dict(os.environ)
        if name.startswith("old-"):
            environment["PYTHONPATH"] = f"{self.plan['cluster']['release']}/python"
        process = subprocess.Popen([*command, self.folder, name, role, settings], env=environment)
        process.record = self.folder / f"{name}.jsonl"
        return process

    def await_start(self, clients):
        for client in clients:
            while client.poll() is None and not (
                client.record.exists() and client.record.stat().st_size
            ):
                time.sleep(0.05)

    def problem(self, what, detail, safety=False):
        detail = f"[load {os.getloadavg()[0]:.0f}] {detail}"
        self.me.log(op="problem", what=what, detail=detail, safety=safety)

    def reach(self, what: str, count: int) -> None:
        """Records how often a fault reached what it is meant to test."""
        self.me.log(op="reach", what=what, count=count)
        if not count:
            self.problem("a fault was left out", f"there were no {what}")

    def heal(self, also=lambda _: True):
        self.status = self.cluster.await_health(also=also)
        if not self.status:
            raise UnhealthyError(self.cluster.command("status").stdout)

    def play(self, until):
        self.await_start(self.clients)
        for name in self.plan["faults"].split():
            if time.monotonic() > until:
                self.problem("a fault was left out for lack of time", name)
                continue
            method, *arguments = name.split(":")
            self.single, began = True, time.monotonic()
            try:
                getattr(self, method)(*arguments)
                self.heal()
            except UnhealthyError as error:
                self.problem("not healthy a minute after a fault", f"{name}\n{error}")
                break
            finally:
                fault = {"name": name, "single": self.single, "load": os.getloadavg()[0]}
                self.me.log(op="fault", t0=began, t1=time.monotonic(), **fault)
            self.survey_outages()
            time.sleep(1)
        self.finish()

    def log_owners(self, source, ids, epoch):
        owners = dict(zip(ids, source.owner(ids).tolist(), strict=True))
        self.me.log(op="owners", owners=owners, epoch=epoch)

    def survey_outages(self):
        """Records where the nodes lay during an outage, since they may be gone by the end."""
        while self.outage_ends:
            snapshot = self.outage_ends.pop()
            with suppress(shoal.EpochExpired):
                ids = [node for some in snapshot.ids() for node in some.tolist()]
                self.log_owners(snapshot, ids, snapshot.epoch)

    def stop_clients(self):
        (self.folder / "stop").touch()
        for client in self.clients:
            try:
                if client.wait(30):
                    self.problem("a client crashed", f"{client.args} {client.returncode}", True)
            except subprocess.TimeoutExpired:
                self.problem("a client hung", str(client.args), True)
                client.kill()

    def finish(self):
        """Sends again the writes in doubt and some acknowledged ones, and reads the whole graph."""
        self.stop_clients()
        events, me = load(self.folder)[1], self.me
        intents = {e["key"]: e for e in events if e["op"] == "intent" and not e.get("doomed")}
        tries = [e for e in events if e["op"] == "write" and e["key"] in intents]
        acked = {e["key"] for e in tries if "error" not in e}
        doubted = {e["key"] for e in tries if e.get("error") == "WriteInDoubt"} - acked
        deadline, made = time.monotonic() + 60, set()

        def settle(write):
            while time.monotonic() < deadline and "error" in (event := me.send(write)):
                if event["error"] == "UnknownNode":
                    made.update(event["unknown"])
                    settle(me.compose(event["unknown"]))

        again = [*doubted, *self.rng.sample(sorted(acked), min(len(acked), 30))]
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(settle, [intents[key] for key in again]))
        settle(me.compose(me.ids[:1]))
        written = made | {node for key in acked | doubted for node in intents[key]["ids"]}
        for write in (intents[key] for key in acked | doubted):
            if write.get("create_missing"):
                written.update(write["src"], write["dst"])
        for write in (e for e in events if "witness" in e and e["witness"] not in written):
            me.rows([write["witness"]], refused=write["key"])
        ids = sorted(written | set(me.ids))
        pinned_ids = me.ids
        if self.spec.idle:
            ids = [node for some in me.graph.ids() for node in some.tolist()]
            pinned_ids = me.ids[:300]
        batch, event = me.sample(ids, [-1], final=True)
        if batch is None:
            self.problem("1 the final graph is unreadable", event["message"], True)
        else:
            self.log_owners(me.graph, ids, batch.epoch)
            if (nodes := self.cluster.status().get("nodes", -1)) != len(ids):
                self.problem("status counts other nodes", f"{nodes}, not {len(ids)}")
        tags = {"at": me.pins[PIN], "pinned": True}
        if pinned := me.snapshot(PIN, **tags):
            me.sample(pinned_ids, [-1], pinned, **tags)
        self.stop_servers()

    def stop_servers(self):
        self.cluster.kill(*self.cluster.running)
        for detail in self.cluster.exits:
            self.problem("a server exited", detail, True)
        for log in self.folder.glob("server*.log"):
            for line in log.read_text(errors="replace").splitlines():
                if "panicked" in line:
                    self.problem("a server panicked", line, True)

    # Helpers

    def target(self, who=None):
        leader = self.status["catalog"]["leader"]
        if who == "reader":
            self.heal(lambda status: not status["unfinished_readers"])
            readers = [r["server"] for p in self.status["partitions"] for r in p["readers"]]
            return self.rng.choice(readers)
        return leader if who == "leader" else self.rng.choice(self.cluster.ids)

    def replicas(self):
        return {p["id"]: [r["server"] for r in p["replicas"]] for p in self.status["partitions"]}

    def lost(self, servers):
        return [p for p, at in self.replicas().items() if len(set(at) & set(servers)) >= 2]

    def trio(self):
        partition, servers = self.rng.choice(sorted(self.replicas().items()))
        return partition, self.rng.sample(servers, 3)

    @contextmanager
    def window(self, op, partitions):
        self.single, began = False, time.monotonic()
        yield
        self.me.log(op=op, t0=began, t1=time.monotonic(), partitions=partitions)
        if self.spec.idle:
            with suppress(shoal.Unavailable):
                self.outage_ends.append(self.me.graph.snapshot(timeout=0.5))

    def write_to(self, partitions):
        """Writes a row in one of these partitions, until a write is acknowledged."""
        nodes = [node for node, owner in self.owner.items() if owner in partitions]
        for _ in range(15):
            node = self.rng.choice(nodes)
            if "error" not in (event := self.me.send(self.me.compose([node]), 2.0)):
                return {"epoch": event["epoch"], "partition": self.owner[node]}
        self.problem("no write to a partition with its majority", str(event))
        return None

    def forget(self, n, how):
        if how == "wipe":
            self.cluster.wipe(n)
        else:
            self.cluster.roll_back(n, in_place=how == "image")

    def bounce(self, n, meanwhile, gently=False):
        (self.cluster.terminate if gently else self.cluster.kill)(n)
        meanwhile()
        self.cluster.start(n)
