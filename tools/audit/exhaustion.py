"""Servers that run out of descriptors, threads, memory or disk, while new clients arrive."""

import resource
import socket
import subprocess
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from single_faults import SingleFaults

from cluster import run

SECONDS = 8


class Exhaustion(SingleFaults):
    @contextmanager
    def limit(self, n, which, value):
        process = self.cluster.processes[n]
        before = resource.prlimit(process.pid, which)
        resource.prlimit(process.pid, which, (value, before[1]))
        yield
        if process.poll() is None:
            resource.prlimit(process.pid, which, before)

    def descriptors(self, n):
        return self.limit(n, resource.RLIMIT_NOFILE, 3)

    @contextmanager
    def threads(self, n):
        """The limit on processes does not bind root, so each `clone` is made to fail."""
        command = ["strace", "-f", "-o", self.folder / f"clones{n}", "-etrace=clone,clone3"]
        command += ["-einject=clone,clone3:error=EAGAIN", "-p", str(self.cluster.processes[n].pid)]
        tracer = subprocess.Popen(command, stderr=subprocess.PIPE)
        if b"attached" not in tracer.stderr.readline():
            self.problem("a fault was left out", "strace could not attach")
        yield
        tracer.terminate()
        tracer.communicate()

    @contextmanager
    def memory(self, n):
        """The kernel gives it no more. It may die of that, and is then started again."""
        process, log = self.cluster.processes[n], self.folder / f"server{n}.log"
        before = log.stat().st_size
        with self.limit(n, resource.RLIMIT_DATA, 4096):
            yield
        with suppress(subprocess.TimeoutExpired):
            process.wait(2)
        if process.poll() is not None:
            self.me.log(op="starved", server=n, code=process.returncode)
            del self.cluster.processes[n]
            self.cluster.start(n)
        elif b"memory allocation of" in log.read_bytes()[before:]:
            self.problem("a server hung on a failed allocation", f"server {n}")

    @contextmanager
    def disk(self, n):
        """Another program takes every free block, and any that the server gives back."""
        disk = self.cluster.data(n).parent
        used = int(run("df", "--output=used", "-B1", disk).stdout.split()[1])
        run("mount", "-o", f"remount,size={used + (4 << 20)}", disk, check=True)
        fill = f"while :; do head -c 64k /dev/zero >> {disk}/fill || sleep 0.5; done"
        filler = subprocess.Popen(["sh", "-c", fill], stderr=subprocess.DEVNULL)
        yield
        filler.kill()
        filler.wait()
        run("mount", "-o", "remount,size=1g", disk, check=True)
        Path(disk, "fill").unlink(missing_ok=True)

    def starve(self, what, servers):
        with ExitStack() as stack:
            for n in servers:
                stack.enter_context(getattr(self, what)(n))
            for n in servers:  # idle connections, as a crowd of clients would make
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
        """Every server's `ulimit -m` falls below what it holds, so rows must come from disk."""
        with ExitStack() as stack:
            for n in self.cluster.ids:
                stack.enter_context(self.limit(n, resource.RLIMIT_RSS, 16 << 20))
            time.sleep(SECONDS)
            self.look_over()
