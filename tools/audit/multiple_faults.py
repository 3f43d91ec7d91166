"""Faults that strike several servers at once, and can take away a majority."""

import os
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager, suppress

from exhaustion import Exhaustion

from cluster import CLIENTS


class Scenario(Exhaustion):
    """A scenario that can play every kind of fault."""

    def restart_all(self):
        self.single, servers = False, list(self.cluster.running)
        self.cluster.kill(*servers)
        for n in self.rng.sample(servers, len(servers)):
            time.sleep(self.rng.random())
            self.cluster.start(n)

    def two_gone(self, how):
        cluster, (partition, (a, b, _)) = self.cluster, self.trio()
        harm, undo = {
            "kill": (cluster.kill, cluster.start),
            "pause": (cluster.pause, cluster.resume),
            "cut": (cluster.isolate, lambda _: cluster.reconnect()),
        }[how]
        harm(a, b)
        with self.window("outage", lost := self.lost([a, b])):
            if others := set(self.replicas()) - set(lost):
                self.write_to(others)
            time.sleep(11)
        undo(a)
        if how == "cut":
            cluster.isolate(b)
        self.write_to([partition])
        undo(b)

    def blinks(self, how: str) -> None:
        """Loses two voters briefly, many times. What they said must confirm no later read."""
        cluster, me = self.cluster, self.me
        for _ in range(12):
            a, b, _ = self.trio()[1]
            (cluster.pause if how == "pause" else cluster.isolate)(a, b)
            read = threading.Thread(target=me.sample, args=[me.ids[:200], []])
            with self.window("outage", self.lost([a, b])):
                read.start()
                time.sleep(0.3 + self.rng.random())
            cluster.resume(a, b) if how == "pause" else cluster.reconnect()
            read.join()
            time.sleep(0.5)

    def hide_voters(self, whom: str) -> None:
        """Cuts the voters off from the "clients", or from the other "servers".

        In the first case only tellers can confirm a batch, and in the second only its client can.
        """
        self.single, cluster, me = False, self.cluster, self.me
        self.heal(lambda status: not status["unfinished_readers"])
        voters = sorted({n for servers in self.replicas().values() for n in servers})
        others = [n for n in cluster.ids if n not in voters]
        me.sample(me.ids[:200], [2])
        cluster.cut(voters, [CLIENTS] if whom == "clients" else others)
        deadline, answers = time.monotonic() + 8, 0
        while time.monotonic() < deadline:
            answers += "error" not in me.sample(me.ids[:200], [2])[1]
            time.sleep(0.1)
        cluster.reconnect()
        self.reach(f"batches with the voters cut off from the {whom}", answers)

    def outlive(self, how):
        """Loses two voters of a partition for long enough that one is replaced.

        No answer may then lack a write that was acknowledged just before. The two return with all
        that they had, and must not serve as the voters that they were.
        """
        self.single, cluster, (partition, (a, b, _)) = False, self.cluster, self.trio()
        write = self.write_to([partition])
        if how == "servers":
            cluster.cut([a, b], [n for n in cluster.ids if n not in (a, b)])
        else:
            {"kill": cluster.kill, "pause": cluster.pause, "cut": cluster.isolate}[how](a, b)
        # Two voters that clients still reach are a majority, which may lag if it says so.
        with self.crowd(write, grace=how == "servers"):
            time.sleep(15)
            replaced = "error" not in self.me.rows(self.me.ids)[1]
            self.me.log(op="repair", replaced=replaced)
            if how in ("cut", "servers"):
                cluster.reconnect()
            else:
                (cluster.start if how == "kill" else cluster.resume)(a, b)

    def zone(self, how):
        """Takes out the leader's whole zone. No more service may be lost than with one server."""
        cluster, leader = self.cluster, self.target("leader")
        zone = [n for n in cluster.ids if (n - leader) % cluster.zones == 0]
        {"cut": cluster.isolate, "pause": cluster.pause}.get(how, cluster.kill)(*zone)
        time.sleep(8)
        if how == "cut":
            cluster.reconnect()
        elif how == "pause":
            cluster.resume(*zone)
        else:
            for n in zone * (how == "wipe"):
                cluster.wipe(n)
            cluster.start(*zone)

    def no_sync(self):
        """Every fsync fails at two replicas, so no write to their partition may be acknowledged."""
        servers, calls = self.trio()[1][:2], "fsync,fdatasync,syncfs,msync"
        with ExitStack() as stack:
            attached = [stack.enter_context(self.cluster.failing(n, calls, "EIO")) for n in servers]
            self.single = False
            if all(attached):
                time.sleep(1)
                with self.window("unwritable", self.lost(servers)):
                    time.sleep(7)
            else:
                self.problem("a fault was left out", "strace could not attach")

    def no_catalog(self):
        self.cluster.cut(self.cluster.ids, self.cluster.ids)
        with self.window("unwritable", list(self.replicas())):
            time.sleep(9)
            if "error" in (event := self.me.rows(self.me.ids)[1]):
                self.problem("a read failed with no catalog", event["message"])
        self.cluster.reconnect()

    def split(self):
        """The leader is left in a minority, and clients reach both sides."""
        self.single, leader = False, self.target("leader")
        others = self.rng.sample([n for n in self.cluster.ids if n != leader], 4)
        self.cluster.cut([leader, others[0]], others[1:])
        time.sleep(10)
        self.cluster.reconnect()

    @contextmanager
    def crowd(self, write, grace=0):
        """Keeps new clients reading from the partition of `write`, which the cluster may have lost.

        A new client has seen no epoch, so it would accept one from before that write.
        """
        if write is None:
            yield
            return
        self.me.log(op="trap", t0=time.monotonic() + grace, **write)
        nodes = [node for node, owner in self.owner.items() if owner == write["partition"]]
        over = threading.Event()

        def ask():
            while not over.wait(0.1):
                client = self.client(self.folder, f"crowd{next(self.serial)}")
                if self.plan.get("tellers"):
                    client.sample(client.rng.sample(nodes, 128), [])
                else:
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
            cluster.reconnect()
            time.sleep(10)
            cluster.start(*dead)

    def replace_both(self):
        """Kills the only two servers that hold a write, and asks for them to be replaced.

        The partition must wait for one of them, and not be rebuilt from the replica that lacks the
        write.
        """
        self.single, cluster, (partition, (a, b, c)) = False, self.cluster, self.trio()
        cluster.isolate(c)
        write = self.write_to([partition])
        cluster.kill(a, b)
        with self.crowd(write):
            cluster.reconnect()
            time.sleep(4)
            for n in a, b:
                with suppress(subprocess.TimeoutExpired):
                    cluster.command("server", "replace", n, timeout=5)
            cluster.start(a, b)

    def trap(self, how):
        partition, (a, b, c) = self.trio()
        self.spring([c], [a], b, how, [partition])

    def readers_trap(self, how):
        """The trap, in which the partition's readers miss the write as well.

        None of them may take a voter's place until the holder of the write is back.
        """
        self.heal(lambda status: not status["unfinished_readers"])
        self.single, cluster, (partition, (a, b, c)) = False, self.cluster, self.trio()
        readers = [r["server"] for r in self.status["partitions"][partition]["readers"]]
        if how in ("image", "copy"):
            cluster.copy(b)
        cluster.cut([a, b], [c, *readers])
        time.sleep(1)
        write = self.write_to([partition])
        cluster.kill(a, b)
        if how != "kill":
            self.forget(b, how)
            cluster.start(b)
        with self.crowd(write):
            cluster.reconnect()
            time.sleep(12)
            cluster.start(*{a, b} - set(cluster.running))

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
                cluster.reconnect()
                cluster.cut([n], rng.sample(cluster.ids, 2), both=rng.random() < 0.5)
            else:
                cluster.pause(n)
                time.sleep(1.5)
                cluster.resume(n)
            time.sleep(rng.random())
        cluster.reconnect()
