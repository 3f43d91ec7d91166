"""Real servers, on loopback or in network namespaces behind a router, and their faults.

The injector causes each fault. tools/injector/src/command.rs lists the orders that it takes.
"""

import json
import os
import subprocess
import sys
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import timed_model
from model import FLOAT8

SHOAL = str(Path(sys.executable).parent / "shoal")
# How the injector names the clients' end of a link. A server's end is named by its id.
CLIENTS = "clients"


def run(*command, **options):
    return subprocess.run(list(map(str, command)), text=True, capture_output=True, **options)


def use_keys(folder):
    """Makes keys, which the servers, commands and clients that start afterwards will use."""
    run(SHOAL, "keys", "--out", folder, check=True)
    os.environ.update(SHOAL_KEYS=str(folder / "server"), SHOAL_TLS_CA=str(folder / "ca.pem"))
    os.environ.update(SHOAL_TOKEN=(folder / "admin.token").read_text().strip())


class Injector:
    """Calling it sends one order, and returns the result once the order has taken effect."""

    def __init__(self):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self.process = subprocess.Popen([f"{SHOAL}-tools", "inject"], **pipes)
        self.lock = threading.Lock()

    def __call__(self, order, **fields):
        line = json.dumps({"order": order, **fields}, default=str)
        with self.lock:
            print(line, file=self.process.stdin, flush=True)
            answer = json.loads(self.process.stdout.readline())
        if "Err" in answer:
            raise RuntimeError(f"{order}: {answer['Err']}")
        return answer["Ok"]


class Cluster:
    def __init__(
        self,
        folder,
        size,
        routed=False,
        retention=20,
        replace_after=28800,
        tmpfs=False,
        zones=0,
        release=None,
    ):
        # The program of the servers and commands, and the servers that run this release instead.
        self.program, self.upgraded = f"{release}/bin/shoal" if release else SHOAL, set()
        self.zones = zones
        self.folder, self.ids = folder, list(range(size))
        self.inject = Injector()
        # The audit has a network namespace of its own, so every port is free.
        self.addresses = [f"127.0.0.1:{7600 + n}" for n in range(size + 1)]
        if routed:
            self.addresses = [f"{host}:7600" for host in self.inject("route", servers=size + 1)]
        self.address = ",".join(self.addresses[:size])
        self.options = ["--retention", f"{retention}s", "--replace-after", f"{replace_after}s"]
        self.options += ["--insecure"] * routed
        self.running, self.exits = [], []
        for n in self.ids:
            self.data(n).parent.mkdir()
            if tmpfs:
                self.inject("mount_disk", disk=self.data(n).parent)
        self.start(*self.ids)

    def data(self, n):
        return self.folder / f"disk{n}" / "data"

    def image(self, n):
        return self.folder / f"image{n}"

    def log(self, n):
        return self.folder / f"server{n}.log"

    def start(self, *servers):
        for n in servers:
            program = SHOAL if n in self.upgraded else self.program
            command = [program, "serve", "--listen", self.addresses[n], "--data", self.data(n)]
            command += ["--cluster", self.address, *self.options]
            if self.zones:
                command += ["--zone", f"zone{n % self.zones}"]
            with self.log(n).open("a") as log:
                print(f"--- started at {time.monotonic():.2f}", file=log)
            self.inject("start", server=n, command=command, log=self.log(n))
            if n not in self.running:
                self.running.append(n)

    def kill(self, *servers):
        self.inject("kill", servers=self.retire(servers))

    def terminate(self, *servers):
        for n in self.retire(servers):
            self.inject("terminate", server=n)

    def retire(self, servers):
        """Marks these servers as stopped, and returns those that were still running.

        It first records any server that has exited by itself.
        """
        for n, code in self.inject("exits"):
            if n in self.running:
                self.exits.append(
                    f"server {n} exited with {code}: {self.log(n).read_text()[-400:]}"
                )
                self.running.remove(n)
        alive = [n for n in servers if n in self.running]
        for n in alive:
            self.running.remove(n)
        return alive

    def exit_code(self, n):
        return dict(self.inject("exits")).get(n)

    def pause(self, *servers):
        self.inject("pause", servers=servers)
        if ended := [n for n, _ in self.inject("exits") if n in servers]:
            raise RuntimeError(f"servers {ended} had exited, and could not be paused")

    def resume(self, *servers):
        self.inject("resume", servers=servers)

    def cut(self, senders, receivers, both=True):
        self.inject("cut", senders=senders, receivers=receivers, both=both)

    def isolate(self, *servers):
        self.cut(servers, [*self.ids, CLIENTS])

    def reconnect(self):
        self.inject("heal")

    def wipe(self, n):
        self.inject("wipe", folder=self.data(n))

    def back_up(self, n):
        self.inject("copy_image", source=self.data(n), target=self.image(n))

    def copy(self, n):
        self.discard_image(n)
        self.pause(n)
        self.back_up(n)
        self.resume(n)

    def discard_image(self, n):
        self.inject("wipe", folder=self.image(n))

    def roll_back(self, n, in_place):
        """Replaces a server's data with the copy that was taken earlier.

        With `in_place`, files keep their inodes, as they would if an image of the whole disk were
        restored.
        """
        if not in_place:
            self.wipe(n)
        self.inject("copy_image", source=self.image(n), target=self.data(n))
        self.discard_image(n)

    def damage(self, n, rng, share, truncate=False, files=None):
        for path in sorted(path for path in files or self.data(n).rglob("*") if path.is_file()):
            try:
                size = path.stat().st_size
            except FileNotFoundError:
                continue
            if not size or rng.random() > share:
                continue
            if truncate:
                self.inject("truncate", file=path, length=rng.randrange(size))
            else:
                flips = range(1 + size // 20000)
                places = [(rng.randrange(size), 1 << rng.randrange(8)) for _ in flips]
                self.inject("flip", file=path, places=places)

    @contextmanager
    def full_disk(self, n):
        """Keeps a server's disk full, even if the server frees some blocks."""
        self.inject("fill_disk", disk=self.data(n).parent)
        yield
        self.inject("free_disk", disk=self.data(n).parent)

    @contextmanager
    def limit(self, n, resource, value):
        before = self.inject("limit", server=n, resource=resource, value=value)
        yield
        if self.exit_code(n) is None:
            self.inject("limit", server=n, resource=resource, value=before)

    @contextmanager
    def failing(self, n, calls, error, log=os.devnull):
        """Makes some system calls of a server fail. Yields whether strace could attach."""
        yield self.inject("fail_calls", server=n, calls=calls, error=error, log=log)
        self.inject("allow_calls", server=n)

    def command(self, *arguments, **options):
        return run(self.program, *arguments, "--cluster", self.address, **options)

    def status(self):
        result = self.command("status", "--json")
        return json.loads(result.stdout) if result.returncode == 0 else {"healthy": False}

    def await_health(self, limit=60, also=lambda _: True):
        deadline = time.monotonic() + limit
        while time.monotonic() < deadline:
            status = self.status()
            if status["healthy"] and also(status):
                return status
            time.sleep(0.3)
        return None

    def load(self, spec, partitions, *options):
        if spec.step:
            options = [*options, *timed_model.save(spec, self.folder)]
        else:
            spec.save(self.folder)
        options = [
            *options,
            "--partitions",
            partitions,
            "--repeats",
            "merge" if spec.merge else "keep",
        ]
        options += ["--directed"] * spec.directed + ["--scratch", self.folder]
        options += ["--dtype", FLOAT8] * (spec.dtype == FLOAT8)
        options += ["--nodes", self.folder / "nodes.parquet"]
        result = self.command("import", *options, "--edges", self.folder / "edges.parquet")
        if result.returncode:
            raise RuntimeError(result.stderr)
