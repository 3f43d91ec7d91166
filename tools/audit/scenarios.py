"""Clusters under load, and the faults that each goes through."""

import itertools
import json
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import asdict
from pathlib import Path

from checker import load
from clients import PIN, YOUNG, Client
from model import Spec

from cluster import CLIENTS, Cluster, run, use_keys

RETENTION = 15
CAST = [
    ("writer0", "writer", "shared"),
    ("writer1", "writer", "local"),
    ("writer2", "writer", "cache"),
    ("cache", "reader", "cache"),
    ("tiny", "reader", "tiny"),
    ("shared", "reader", "shared"),
    ("local", "reader", "local"),
    ("newcomer", "newcomer", "bare"),
    ("historian", "historian", "shared"),
    ("loader", "loader", "cache"),
]
YOUTH = [
    ("rewriter", "rewriter", "bare"),
    ("young-private", "young", "cache"),
    ("young-tiny", "young", "tiny"),
    ("young-shared0", "young", "roomy"),
    ("young-shared1", "young", "roomy"),
]
SWARM = [
    ("swarm0", "swarm", "roomy"),
    ("swarm1", "swarm", "local"),
    ("wire", "wire", "bare"),
    ("cache", "reader", "cache"),
    ("local", "reader", "local"),
    ("newcomer", "newcomer", "bare"),
    *YOUTH,
]
GLUTTONS = [
    ("writer0", "writer", "roomy"),
    ("rewriter", "rewriter", "bare"),
    ("private", "glutton", "cache"),
    ("bare", "glutton", "bare"),
    ("shared0", "glutton", "roomy"),
    ("shared1", "glutton", "roomy"),
    ("local", "glutton", "local"),
]
CHURN = [
    ("churner0", "churner", "bare"),
    ("churner1", "churner", "local"),
    ("scan-bare", "scanner", "bare"),
    ("scan-local", "scanner", "local"),
    ("scan-shared", "scanner", "roomy"),
    ("past-bare", "archivist", "bare"),
    ("past-local", "archivist", "local"),
    ("past-shared", "archivist", "roomy"),
    ("rewriter", "rewriter", "bare"),
    ("young", "young", "tiny"),
    ("newcomer", "newcomer", "bare"),
]
NEWS = [
    ("herald", "herald", "bare"),
    ("told-cache", "listener", "cache"),
    ("told-local", "listener", "local"),
]
HALF = {"dtype": "float16", "dim": 256}
SCENARIOS = {
    "processes": {
        "partitions": 5,
        "faults": "kill:leader pause:leader harm_clients stop restart_all two_gone:kill "
        "pause two_gone:pause wipe:leader harm_clients restart_all kill no_sync stutter",
    },
    "disks": {
        "partitions": 7,
        "spec": {"directed": True, **HALF},
        "heavy": True,
        "faults": "rollback:copy wipe rollback:image restart_all flip:running flip:stopped "
        "truncate:running truncate:stopped flip:running kill:leader",
    },
    "cuts": {
        "partitions": 5,
        "spec": {"merge": True},
        "cluster": {"routed": True},
        "faults": "cut:both cut:inbound no_catalog cut:outbound split cut:servers two_gone:cut "
        "flap cut:clients storm",
    },
    "traps": {
        "partitions": 4,
        "cluster": {"routed": True},
        "faults": "trap:wipe trap:image catalog_trap:wipe trap:copy catalog_trap:image "
        "replace_both",
    },
    "three": {
        "size": 3,
        "partitions": 2,
        "spec": {"directed": True, "merge": True},
        "cluster": {"routed": True},
        "faults": "trap:wipe cut:servers trap:image wipe:leader restart_all trap:copy storm",
    },
    "compaction": {
        "size": 4,
        "keys": True,
        "partitions": 2,
        "heavy": True,
        "faults": "flood wipe:leader rollback:image restart_all flip:running pause",
    },
    "replacement": {
        "size": 6,
        "partitions": 8,
        "spec": {"merge": True, **HALF},
        "heavy": True,
        "cluster": {"replace_after": 12, "tmpfs": True},
        "faults": "full_disk replace:timer replace:command drain join_and_remove restart_all",
    },
    "swarm": {
        "partitions": 6,
        "cast": SWARM,
        "faults": "kill:leader stop:leader pause:leader stutter:leader stop:leader kill "
        "wipe:leader pause rollback:image stop two_gone:pause restart_all pause:leader",
    },
    "swarm-cuts": {
        "partitions": 5,
        "spec": {"directed": True},
        "cluster": {"routed": True},
        "cast": SWARM,
        "faults": "cut:both cut:servers stop:leader cut:clients cut:outbound cut:inbound flap "
        "split trap:wipe storm",
    },
    "waves": {
        "partitions": 16,
        "spec": {"nodes": 80_000, "edges": 500_000, "dim": 256},
        "cast": GLUTTONS,
        "faults": "kill:leader stutter pause stop:leader flip:running two_gone:kill wipe "
        "harm_clients stutter",
    },
    "waves-cuts": {
        "partitions": 32,
        "spec": {"nodes": 25_000, "edges": 200_000, "dim": 2048, "dtype": "float16"},
        "cluster": {"routed": True},
        "cast": GLUTTONS,
        "faults": "cut:both flap cut:outbound kill cut:clients two_gone:cut storm",
    },
}
# These run after the others, whose share of the machine they would otherwise change.
LATER = {
    "churn": {
        "partitions": 3,
        "spec": {"nodes": 40_000, "edges": 100_000},
        "cast": CHURN + NEWS,
        "faults": "freeze_clients fold squeeze stutter rolling wipe:leader fold restart_all "
        "broken_copy flip:running pause:leader rollback:image freeze_clients",
    },
    "churn-three": {
        "size": 3,
        "partitions": 1,
        "spec": {"nodes": 20_000, "edges": 50_000, "directed": True, **HALF},
        "cast": CHURN,
        "faults": "fold:kill freeze_clients pause squeeze broken_copy fold restart_all rolling "
        "truncate:running stutter",
    },
    "churn-cuts": {
        "size": 6,  # a dead member's seat needs a spare server
        "partitions": 7,
        "spec": {"nodes": 30_000, "edges": 100_000, "merge": True, "dim": 25},
        "cluster": {"routed": True, "replace_after": 20},
        "cast": CHURN + NEWS,
        "faults": "cut:servers cut:both fold cut:clients cut:outbound replace:command cut:inbound "
        "flap trap:wipe two_gone:cut storm",
    },
    "leaders": {
        "partitions": 5,
        "spec": {"directed": True},
        "cluster": {"routed": True},
        "cast": SWARM[:6] + NEWS,
        "faults": "cut:both cut:servers cut:servers cut:both cut:servers cut:inbound cut:servers "
        "cut:outbound cut:servers flap pause:leader cut:clients kill:leader flap",
    },
    "news": {
        "partitions": 5,
        "cast": [*NEWS, ("herald1", "herald", "local"), ("rewriter", "rewriter", "bare")],
        "faults": "rest absent:leader pause:leader absent pause absent pause:leader rolling",
    },
}
SCENARIOS.update(LATER)


class UnhealthyError(Exception):
    pass


class Scenario:
    def __init__(self, folder, seed, plan):
        self.folder, self.plan, self.rng = folder, plan, random.Random(f"{seed} {folder.name}")
        self.spec = Spec(seed, **plan.get("spec", {}))
        options = plan.get("cluster", {})
        if plan.get("keys"):
            use_keys(folder / "keys")
        self.cluster = Cluster(folder, plan.get("size", 5), retention=RETENTION, **options)
        config = {"address": self.cluster.address, "spec": asdict(self.spec)}
        config.update(retention=RETENTION, heavy=plan.get("heavy", False))
        (folder / "config.json").write_text(json.dumps(config))
        self.cluster.load(self.spec, plan["partitions"])
        self.me = Client(folder, "auditor")
        self.heal()
        self.owner = dict(zip(self.me.ids, self.me.graph.owner(self.me.ids).tolist(), strict=True))
        self.me.log(op="owners", owners=self.owner)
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
        # Damage that nobody has read yet stays on the disk, so all of it goes to one server.
        self.rotten = self.rng.choice(self.cluster.ids)

    def spawn(self, name, role, settings):
        script = Path(__file__).with_name("clients.py")
        process = subprocess.Popen([sys.executable, script, self.folder, name, role, settings])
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
            time.sleep(1)
        self.finish()

    def finish(self):
        """Settles what is in doubt, sends old writes again, and reads the whole graph."""
        (self.folder / "stop").touch()
        for client in self.clients:
            try:
                if client.wait(30):
                    self.problem("a client crashed", f"{client.args} {client.returncode}", True)
            except subprocess.TimeoutExpired:
                self.problem("a client hung", str(client.args), True)
                client.kill()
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
        for write in (e for e in events if "witness" in e and e["witness"] not in written):
            me.rows([write["witness"]], refused=write["key"])
        ids = sorted(written | set(me.ids))
        batch, event = me.sample(ids, [-1], final=True)
        if batch is None:
            self.problem("1 the final graph is unreadable", event["message"], True)
        else:
            me.log(op="owners", owners=dict(zip(ids, me.graph.owner(ids).tolist(), strict=True)))
            if (nodes := self.cluster.status().get("nodes")) != len(ids):
                self.problem("status counts other nodes", f"{nodes}, not {len(ids)}")
        tags = {"at": me.pins[PIN], "pinned": True}
        if pinned := me.snapshot(PIN, **tags):
            me.sample(me.ids, [-1], pinned, **tags)
        self.cluster.kill(*self.cluster.processes)
        for detail in self.cluster.exits:
            self.problem("a server exited", detail, True)
        for log in self.folder.glob("server*.log"):
            for line in log.read_text(errors="replace").splitlines():
                if "panicked" in line:
                    self.problem("a server panicked", line, True)

    # Helpers

    def target(self, who=None):
        leader = self.status["catalog"]["leader"]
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

    def write_to(self, partitions):
        """Has a row of one of these partitions acknowledged."""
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

    def bounce(self, n, meanwhile, how=signal.SIGKILL):
        self.cluster.kill(n, how=how)
        meanwhile()
        self.cluster.start(n)

    # One server

    def kill(self, who=None):
        self.bounce(self.target(who), lambda: time.sleep(4))

    def absent(self, who=None):
        self.bounce(self.target(who), lambda: time.sleep(20))

    def rest(self):
        time.sleep(15)

    def stop(self, who=None):
        self.bounce(self.target(who), lambda: time.sleep(1), signal.SIGTERM)

    def pause(self, who=None):
        self.cluster.pause(n := self.target(who))
        time.sleep(6)
        self.cluster.resume(n)

    def wipe(self, who=None):
        self.bounce(n := self.target(who), lambda: self.cluster.wipe(n))

    def rollback(self, how):
        self.cluster.copy(n := self.target("leader"))
        time.sleep(8)
        self.bounce(n, lambda: self.forget(n, how))

    def flip(self, when, truncate=False):
        def damage():
            self.cluster.damage(self.rotten, self.rng, self.rng.choice([0.3, 1]), truncate)

        if when == "running":
            damage()
        else:
            self.bounce(self.rotten, damage)
        time.sleep(6)

    def truncate(self, when):
        self.flip(when, truncate=True)

    def full_disk(self):
        disk = self.cluster.data(self.target("leader")).parent
        used = os.statvfs(disk)
        size = (used.f_blocks - used.f_bfree) * used.f_frsize + (4 << 20)
        run("mount", "-o", f"remount,size={size}", disk, check=True)
        for _ in range(16):
            run("dd", "if=/dev/zero", f"of={disk}/fill", "bs=64k", "oflag=append", "conv=notrunc")
            time.sleep(0.5)
        run("mount", "-o", "remount,size=1g", disk, check=True)

    def cut(self, how):
        network, n, servers = self.cluster.network, [self.target("leader")], self.cluster.ids
        everyone = [*servers, CLIENTS]
        sides = {"inbound": (everyone, n, False), "outbound": (n, everyone, False)}
        sides.update(both=(n, everyone), servers=(n, servers), clients=(n, [CLIENTS]))
        network.cut(*sides[how])
        time.sleep(7)
        network.heal()

    def flap(self):
        n = self.target("leader")
        for _ in range(8):
            self.cluster.isolate(n)
            time.sleep(self.rng.random())
            self.cluster.network.heal()
            time.sleep(self.rng.random() / 2)

    def replace(self, how):
        self.cluster.kill(n := self.target("leader"))
        if how == "command":
            self.operate("replace", n)
        self.heal(lambda status: not self.holds(status, n))
        self.cluster.start(n)
        self.heal(lambda status: self.holds(status, n))

    @staticmethod
    def holds(status, n):
        return any(r["server"] == n for p in status["partitions"] for r in p["replicas"])

    def operate(self, verb, which):
        try:
            if (result := self.cluster.command("server", verb, which, timeout=60)).returncode:
                self.problem("an operator's command failed", f"{verb}: {result.stderr}")
        except subprocess.TimeoutExpired:
            self.problem("an operator's command took over a minute", verb)

    def drain(self):
        self.operate("drain", n := self.target("leader"))
        self.operate("add", self.cluster.addresses[n])

    def join_and_remove(self):
        self.cluster.start(new := len(self.cluster.ids))
        self.heal(lambda status: self.holds(status, new))
        self.cluster.kill(n := self.target())
        self.operate("remove", n)

    # Clients

    def tell(self, victim, how):
        """Freezes or wakes a client, and records for how long it was frozen."""
        now, who = time.monotonic(), victim.record.stem
        victim.send_signal(how)
        if how == signal.SIGSTOP:
            self.frozen.setdefault(who, now)
        elif who in self.frozen:
            self.me.log(op="freeze", who=who, t0=self.frozen.pop(who), t1=time.monotonic())

    def freeze_clients(self):
        """Readers stop in the middle of long reads, while those rows are rewritten and settled."""
        kinds = ["bare", "roomy", "local"]
        victims = [self.spawn(f"victim{next(self.serial)}", "gulper", kind) for kind in kinds]
        self.await_start(victims)
        for seconds in 2.5, 7:
            time.sleep(0.5)
            for how, pause in (signal.SIGSTOP, seconds), (signal.SIGCONT, 0.5):
                for victim in victims:
                    self.tell(victim, how)
                time.sleep(pause)
        time.sleep(0.5)
        for victim in victims:
            if victim.poll() is not None:
                self.problem("a client crashed", f"{victim.args} {victim.returncode}", True)
            victim.kill()
            victim.wait()

    def harm_clients(self):
        """Freezes and kills other users of the shared cache, and same-host readers."""
        kinds = ["shared", "shared", "shared", "local"]
        victims = [self.spawn(f"victim{next(self.serial)}", "victim", kind) for kind in kinds]
        self.await_start(victims)
        for _ in range(25):
            victim = self.rng.choice(victims)
            self.tell(victim, self.rng.choice([signal.SIGSTOP, signal.SIGCONT]))
            time.sleep(0.2)
        for victim in victims:
            self.tell(victim, signal.SIGCONT)
            time.sleep(0.4)
            if victim.poll() is not None:
                self.problem("a client crashed", f"{victim.args} {victim.returncode}", True)
            victim.kill()
            victim.wait()

    def stutter(self, who=None):
        """Freezes servers for moments, while they write into busy same-host readers' memory."""
        victims = [self.spawn(f"victim{next(self.serial)}", "victim", "local") for _ in range(2)]
        self.await_start(victims)
        for _ in range(30):
            self.cluster.pause(n := self.target(who))
            time.sleep(self.rng.random() * 0.4)
            self.cluster.resume(n)
            time.sleep(0.1)
        for victim in victims:
            victim.kill()
            victim.wait()

    # Compaction

    def flood(self):
        """Writes until a fold has left its files, and then restarts a server."""
        me, rng = self.me, self.rng
        for _ in range(40):
            src, dst = rng.choices(me.ids, k=50_000), rng.choices(me.ids, k=50_000)
            me.send(me.compose([rng.randrange(1, 2**32)], src, dst))
            if folded := any(self.folder.glob("disk*/data/replicas/*/*/written.*")):
                break
            time.sleep(0.3)
        if not folded:
            self.problem("a fault was left out", "no fold was seen")
        self.kill()

    def fold(self, then=None):
        """Writes edges until a server begins a fold, and perhaps kills that server in it."""

        def folds():
            return set(self.folder.glob("disk*/data/replicas/*/*/lists.*"))

        me, rng, before = self.me, self.rng, folds()
        for _ in range(40):
            me.send(me.compose([], rng.choices(me.ids, k=25_000), rng.choices(me.ids, k=25_000)))
            for _ in range(20):
                if begun := folds() - before:
                    if then == "kill":
                        disk = min(begun).relative_to(self.folder).parts[0]
                        self.bounce(int(disk.removeprefix("disk")), lambda: None)
                    return self.look_over()
                time.sleep(0.01)
        return self.problem("a fault was left out", "no fold was seen")

    def look_over(self):
        """Reads every imported row, now and at the first pin."""
        me, tags = self.me, {"at": self.me.pins[PIN], "pinned": True}
        me.rows(me.ids, span=[0, len(me.ids), 1])
        if pinned := me.snapshot(PIN, **tags):
            me.rows(me.ids, pinned, span=[0, len(me.ids), 1], **tags)

    def squeeze(self):
        """Memory seems to run out and return, so settled rows are let go and copied again."""
        real, fake = Path("/proc/meminfo"), self.folder / "meminfo"
        fake.write_text(re.sub(r"(MemAvailable: +)\d+", r"\g<1>1000", real.read_text()))
        for command in [("mount", "--bind", fake), ("umount", "--lazy")] * 2:
            run(*command, real, check=True)  # in this scenario's namespace alone
            time.sleep(3)
            self.look_over()

    # Returns

    def rolling(self):
        """Restarts each server in turn, and reads every row while it is gone and as it returns."""
        for n in list(self.cluster.processes):
            self.bounce(n, self.look_over, self.rng.choice([signal.SIGKILL, signal.SIGTERM]))
            self.look_over()
            self.heal()

    def broken_copy(self):
        """Kills an empty server again and again while it copies its replicas."""
        self.bounce(n := self.target(), lambda: self.cluster.wipe(n))
        for _ in range(3):
            deadline, files = time.monotonic() + 3, "replicas/*/*/rows*"
            before = set(self.cluster.data(n).glob(files))
            while time.monotonic() < deadline and set(self.cluster.data(n).glob(files)) <= before:
                time.sleep(0.005)
            time.sleep(self.rng.random() * 0.2)
            self.bounce(n, lambda: None)
        self.heal()
        self.look_over()

    # Several servers

    def restart_all(self):
        self.single, servers = False, list(self.cluster.processes)
        self.cluster.kill(*servers)
        for n in self.rng.sample(servers, len(servers)):
            time.sleep(self.rng.random())
            self.cluster.start(n)

    def two_gone(self, how):
        cluster, (partition, (a, b, _)) = self.cluster, self.trio()
        harm, undo = {
            "kill": (cluster.kill, cluster.start),
            "pause": (cluster.pause, cluster.resume),
            "cut": (cluster.isolate, lambda _: cluster.network.heal()),
        }[how]
        harm(a, b)
        with self.window("outage", lost := self.lost([a, b])):
            self.write_to(set(self.replicas()) - set(lost))
            time.sleep(11)
        undo(a)
        if how == "cut":
            cluster.isolate(b)
        self.write_to([partition])
        undo(b)

    def no_sync(self):
        """Every fsync fails at two replicas, so no write to their partition may be acknowledged."""
        servers, calls = self.trio()[1][:2], "fsync,fdatasync,syncfs,msync"
        command = ["strace", "-f", "-o", os.devnull, f"-etrace={calls}"]
        command += [f"-einject={calls}:error=EIO", "-p"]
        tracers = [
            subprocess.Popen([*command, str(self.cluster.processes[n].pid)], stderr=subprocess.PIPE)
            for n in servers
        ]
        self.single = False
        if all(b"attached" in tracer.stderr.readline() for tracer in tracers):
            time.sleep(1)
            with self.window("unwritable", self.lost(servers)):
                time.sleep(7)
        else:
            self.problem("a fault was left out", "strace could not attach")
        for tracer in tracers:
            tracer.terminate()
            tracer.communicate()

    def no_catalog(self):
        self.cluster.network.cut(self.cluster.ids, self.cluster.ids)
        with self.window("unwritable", list(self.replicas())):
            time.sleep(9)
            if "error" in (event := self.me.rows(self.me.ids)[1]):
                self.problem("a read failed with no catalog", event["message"])
        self.cluster.network.heal()

    def split(self):
        """The leader is left in a minority, and clients reach both sides."""
        self.single, leader = False, self.target("leader")
        others = self.rng.sample([n for n in self.cluster.ids if n != leader], 4)
        self.cluster.network.cut([leader, others[0]], others[1:])
        time.sleep(10)
        self.cluster.network.heal()

    @contextmanager
    def crowd(self, write):
        """Clients that have seen nothing keep asking for the trapped write's partition."""
        if write is None:
            yield
            return
        self.me.log(op="trap", t0=time.monotonic(), **write)
        nodes = [node for node, owner in self.owner.items() if owner == write["partition"]]
        over = threading.Event()

        def ask():
            while not over.wait(0.1):
                client = Client(self.folder, f"crowd{next(self.serial)}")
                client.rows([client.rng.choice(nodes)])
                os.close(client.file)

        threads = [threading.Thread(target=ask, daemon=True) for _ in range(12)]
        for thread in threads:
            thread.start()
        yield
        self.heal()
        over.set()
        for thread in threads:
            thread.join()

    def spring(self, cut, dead, b, how, partitions):
        self.single, cluster = False, self.cluster
        if how != "wipe":
            cluster.copy(b)
        cluster.isolate(*cut)
        time.sleep(1)
        write = self.write_to(partitions)
        cluster.kill(*dead, b)
        self.forget(b, how)
        cluster.start(b)
        with self.crowd(write):
            time.sleep(1)
            cluster.network.heal()
            time.sleep(10)
            cluster.start(*dead)

    def replace_both(self):
        """An operator replaces the only two holders of a write. The partition must wait."""
        self.single, cluster, (partition, (a, b, c)) = False, self.cluster, self.trio()
        cluster.isolate(c)
        write = self.write_to([partition])
        cluster.kill(a, b)
        with self.crowd(write):
            cluster.network.heal()
            time.sleep(4)
            for n in a, b:
                with suppress(subprocess.TimeoutExpired):
                    cluster.command("server", "replace", n, timeout=5)
            cluster.start(a, b)

    def trap(self, how):
        partition, (a, b, c) = self.trio()
        self.spring([c], [a], b, how, [partition])

    def catalog_trap(self, how):
        *cut, a, e, b = self.rng.sample(self.cluster.ids, 5)
        self.spring(cut, [a, e], b, how, set(self.replicas()) - set(self.lost(cut)))

    def storm(self):
        self.single, cluster, rng = False, self.cluster, self.rng
        for _ in range(14):
            n, blow = self.target(), rng.random()
            if blow < 0.4:
                self.bounce(n, lambda: time.sleep(rng.random()))
            elif blow < 0.8:
                cluster.network.heal()
                cluster.network.cut([n], rng.sample(cluster.ids, 2), both=rng.random() < 0.5)
            else:
                cluster.pause(n)
                time.sleep(1.5)
                cluster.resume(n)
            time.sleep(rng.random())
        cluster.network.heal()
