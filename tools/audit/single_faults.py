"""Faults that strike one server, or the clients, while service is still owed."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import numpy as np
from checker import MEMORY_FULL
from clients import PIN
from scenario import BaseScenario

import shoal
from cluster import CLIENTS, SHOAL, run

# At 64 bytes each, this many nodes take 18 MiB.
BALLAST_NODES = 300_000


class SingleFaults(BaseScenario):
    # One server

    def kill(self, who=None):
        self.bounce(self.target(who), lambda: time.sleep(4))

    def absent(self, who=None):
        self.bounce(self.target(who), lambda: time.sleep(20))

    def rest(self):
        time.sleep(15)

    def stop(self, who=None):
        self.bounce(self.target(who), lambda: time.sleep(1), gently=True)

    def pause(self, who=None):
        self.cluster.pause(n := self.target(who))
        time.sleep(6)
        self.cluster.resume(n)

    def wipe(self, who=None):
        self.bounce(n := self.target(who), lambda: self.cluster.wipe(n))

    def rollback(self, how, who="leader"):
        self.cluster.copy(n := self.target(who))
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
        with self.cluster.full_disk(self.target("leader")):
            time.sleep(8)

    def cut(self, how, who="leader"):
        n, servers = [self.target(who)], self.cluster.ids
        everyone = [*servers, CLIENTS]
        sides = {"inbound": (everyone, n, False), "outbound": (n, everyone, False)}
        sides.update(both=(n, everyone), servers=(n, servers), clients=(n, [CLIENTS]))
        self.cluster.cut(*sides[how])
        time.sleep(7)
        self.cluster.reconnect()

    def flap(self):
        n = self.target("leader")
        for _ in range(8):
            self.cluster.isolate(n)
            time.sleep(self.rng.random())
            self.cluster.reconnect()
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
        """Freezes readers in the middle of long reads, while other clients rewrite those rows."""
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
        """Freezes and kills extra clients that use the shared cache or read on the same host."""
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
        """Freezes servers briefly while they copy rows into same-host clients' memory."""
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

    def stripes(self):
        """The files of neighbor lists. A new one shows a compaction, here called a fold."""
        return set(self.folder.glob("disk*/data/graphs/*/replicas/*/*/neighbors.*"))

    def sealed(self, when, kind="sealed"):
        """Waits for sealed rows or lists, and flips bits in one server's files of them."""
        deadline, data = time.monotonic() + 60, self.cluster.data(self.rotten)
        while not (files := list(data.glob(f"graphs/*/replicas/*/*/{kind}*"))):
            if time.monotonic() > deadline:
                return self.problem("a fault was left out", f"no {kind} files were seen")
            time.sleep(0.5)

        def damage():
            self.cluster.damage(self.rotten, self.rng, 0.5, files=files)

        if when == "running":
            damage()
        else:
            self.bounce(self.rotten, damage)
        return time.sleep(6)

    def sealed_anew(self, kind: str) -> None:
        """Counts the files of this kind that were sealed from writes, and not by the import."""
        files = self.folder.glob(f"disk*/data/graphs/*/replicas/*/*/{kind}.*")
        self.reach(f"new {kind} files", sum(int(path.name.split(".")[1]) > 1 for path in files))

    def on_disk(self, *fault: str) -> None:
        """Plays a fault while no server has the memory for its sealed lists."""
        began, reads, graph = time.monotonic(), 0, self.me.graph
        with ExitStack() as stack:
            for n in self.cluster.ids:
                stack.enter_context(self.cluster.limit(n, "resident", 96 << 20))
            for _ in range(8):
                time.sleep(1)
                with suppress(shoal.Unavailable):
                    batch = graph.sample(self.me.ids[:300], [5, 2], features=False)
                    reads += batch.stats["disk_reads"]
            getattr(self, fault[0])(*fault[1:])
        ended = time.monotonic()
        self.me.log(op="shortage", t0=began, unmounted=ended, t1=ended + 1)
        self.reach("reads of lists from disk", reads)

    def flood(self):
        """Writes edges until a compaction has written a new file, and then restarts a server."""
        me, rng, before = self.me, self.rng, self.stripes()
        for _ in range(40):
            src, dst = rng.choices(me.ids, k=50_000), rng.choices(me.ids, k=50_000)
            me.send(me.compose([rng.randrange(1, 2**32)], src, dst))
            if folded := self.stripes() - before:
                break
            time.sleep(0.3)
        if not folded:
            self.problem("a fault was left out", "no fold was seen")
        self.kill()

    def fold(self, then=None):
        """Writes edges until a server begins a compaction. With "kill", it kills that server."""
        me, rng, before = self.me, self.rng, self.stripes()
        # A partition merges its lists after about half a million new entries of its own.
        for _ in range(max(40, 15 * len(self.status["partitions"]))):
            me.send(me.compose([], rng.choices(me.ids, k=25_000), rng.choices(me.ids, k=25_000)))
            for _ in range(20):
                if begun := self.stripes() - before:
                    if then == "kill":
                        disk = min(begun).relative_to(self.folder).parts[0]
                        self.bounce(int(disk.removeprefix("disk")), lambda: None)
                    return self.look_over()
                time.sleep(0.01)
        return self.problem("a fault was left out", "no fold was seen")

    def look_over(self):
        """Reads every imported row, at the newest epoch and at the epoch pinned at the start."""
        me, tags = self.me, {"at": self.me.pins[PIN], "pinned": True}
        me.rows(me.ids, span=[0, len(me.ids), 1])
        if pinned := me.snapshot(PIN, **tags):
            me.rows(me.ids, pinned, span=[0, len(me.ids), 1], **tags)

    def squeeze(self):
        """Makes the machine's memory seem to run out and to return, twice.

        Servers then drop rows from memory, and later load them from disk again.
        """
        with self.ballast():
            self.run_out_twice()

    @contextmanager
    def ballast(self):
        """Gives each server over 16 MiB of nodes, in a graph that no client uses.

        A server that holds less refuses no write for lack of memory (docs/memory.md), and a
        scenario's own graph may stay below that.
        """
        servers = len(self.cluster.ids)
        ids = np.arange(BALLAST_NODES * servers // 3)
        nodes, edge = {"id": ids, "x": np.zeros((len(ids), 1), "f4")}, {"src": [0], "dst": [1]}
        shoal.import_graph(self.cluster.address, nodes, edge, name="ballast", partitions=servers)
        yield
        self.cluster.command("drop", "ballast", check=True)

    def run_out_twice(self):
        for _ in range(2):
            began = time.monotonic()
            self.cluster.inject("hide_memory", fake=self.folder / "meminfo")
            with ThreadPoolExecutor(1) as pool:  # so that a slow status does not prolong the fault
                reported = pool.submit(self.status_says, MEMORY_FULL, began + 3)
                time.sleep(3)
                self.look_over()
                self.cluster.inject("show_memory")
                unmounted = time.monotonic()
                time.sleep(3)
            window = {"t0": began, "unmounted": unmounted, "t1": unmounted + 1}
            self.me.log(op="shortage", reported=reported.result(), **window)
            self.look_over()

    def status_says(self, words, deadline):
        while time.monotonic() < deadline:
            if any(words in problem for problem in self.cluster.status().get("problems", [])):
                return True
            time.sleep(0.2)
        return False

    # Servers that return

    def rolling(self):
        """Restarts each server in turn, and reads every row while it is gone and as it returns."""
        for n in list(self.cluster.running):
            self.bounce(n, self.look_over, gently=self.rng.choice([False, True]))
            self.look_over()
            self.heal()

    def switch(self, release: str, count: str) -> None:
        """Restarts so many servers, one at a time, with the "new" release or the "old" one."""
        cluster = self.cluster
        others = [n for n in cluster.ids if (n in cluster.upgraded) == (release == "old")]
        for n in self.rng.sample(others, int(count)):
            cluster.upgraded ^= {n}
            self.bounce(n, self.look_over, gently=self.rng.choice([False, True]))
            self.heal()
            time.sleep(1)

    def upgrade(self) -> None:
        """Runs `shoal upgrade`, which must work if and only if no server has the old release."""
        cluster, before = self.cluster, self.status["format_version"]
        if is_due := cluster.upgraded == set(cluster.ids):
            cluster.program = SHOAL
        result = run(SHOAL, "upgrade", "--cluster", cluster.address)
        time.sleep(2)
        self.heal()
        if {result.returncode == 0, self.status["format_version"] > before} != {is_due}:
            self.problem("an upgrade did not do as documented", str(result), True)

    def broken_copy(self):
        """Kills an empty server again and again while it copies its replicas."""
        self.bounce(n := self.target(), lambda: self.cluster.wipe(n))
        for _ in range(3):
            deadline, files = time.monotonic() + 3, "graphs/*/replicas/*/*/rows*"
            before = set(self.cluster.data(n).glob(files))
            while time.monotonic() < deadline and set(self.cluster.data(n).glob(files)) <= before:
                time.sleep(0.005)
            time.sleep(self.rng.random() * 0.2)
            self.bounce(n, lambda: None)
        self.heal()
        self.look_over()
