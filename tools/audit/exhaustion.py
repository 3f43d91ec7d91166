"""Servers that run out of descriptors, threads, memory or disk, while new clients arrive."""

import socket
import time
from contextlib import ExitStack, contextmanager, suppress

from single_faults import SingleFaults

SECONDS = 8


class Exhaustion(SingleFaults):
    def descriptors(self, n):
        return self.cluster.limit(n, "descriptors", 3)

    @contextmanager
    def threads(self, n):
        """Keeps a server from starting threads.

        The limit on processes does not apply to root, so each `clone` is made to fail instead.
        """
        log = self.folder / f"clones{n}"
        with self.cluster.failing(n, "clone,clone3", "EAGAIN", log) as attached:
            if not attached:
                self.problem("a fault was left out", "strace could not attach")
            yield

    @contextmanager
    def memory(self, n):
        """Makes the kernel refuse a server any more memory. If it dies, it is started again."""
        cluster, log = self.cluster, self.cluster.log(n)
        before = log.stat().st_size
        with cluster.limit(n, "data", 4096):
            yield
        deadline = time.monotonic() + 2
        while (code := cluster.exit_code(n)) is None and time.monotonic() < deadline:
            time.sleep(0.01)
        if code is not None:
            self.me.log(op="starved", server=n, code=code)
            cluster.running.remove(n)
            cluster.start(n)
        elif b"memory allocation of" in log.read_bytes()[before:]:
            self.problem("a server hung on a failed allocation", f"server {n}")

    def disk(self, n):
        return self.cluster.full_disk(n)

    def starve(self, what, servers):
        with ExitStack() as stack:
            for n in servers:
                stack.enter_context(getattr(self, what)(n))
            # Open idle connections, as a crowd of clients would.
            for n in servers:
                host, port = self.cluster.addresses[n].split(":")
                for _ in range(50):
                    with suppress(OSError):
                        stack.enter_context(socket.create_connection((host, int(port)), 0.05))
            time.sleep(SECONDS)

    def no_descriptors(self, who=None):
        self.starve("descriptors", [self.target(who)])

    def no_threads(self, who=None):
        self.starve("threads", [self.target(who)])

    def no_memory(self, who=None):
        self.starve("memory", [self.target(who)])

    def starve_all(self, what):
        self.single = False
        self.starve(what, self.cluster.ids)

    def short_memory(self):
        """Lowers every server's `ulimit -m` below what it holds, so rows must come from disk."""
        with ExitStack() as stack:
            for n in self.cluster.ids:
                stack.enter_context(self.cluster.limit(n, "resident", 16 << 20))
            time.sleep(SECONDS)
            self.look_over()
