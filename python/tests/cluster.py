"""Real servers, started as a user starts them."""

import atexit
import json
import os
import random
import signal
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import shoal

ROOT = Path(__file__).parents[2]
BIN = Path(sys.executable).parent
# Long enough for a busy machine of two cores. Only tests of deadlines ever wait it out.
PATIENCE = 60.0


def run(*argv, **options):
    """What a command printed, if it succeeded."""
    done = subprocess.run(list(map(str, argv)), capture_output=True, text=True, **options)
    assert done.returncode == 0, f"{argv} failed:\n{done.stdout}\n{done.stderr}"
    return done.stdout


def free_ports(count):
    """The first of `count` free ports in a row, below those that the kernel hands out.

    As in `shoal.local`, whoever holds a number's UDP port has the right to its TCP port. So no
    other test takes one of these before its server has started, or while that server is down.
    """
    for _ in range(100):
        first = random.SystemRandom().randrange(10_000, 30_000)
        with ExitStack() as claims, suppress(OSError):
            for port in range(first, first + count):
                claim = claims.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                claim.bind(("127.0.0.1", port))
                socket.create_server(("127.0.0.1", port)).close()
            atexit.register(claims.pop_all().close)
            return first
    raise AssertionError("no free ports")


def eventually(condition):
    """Waits until `condition()` is true, and returns it."""
    began = time.monotonic()
    while not (result := condition()):
        waited = time.monotonic() - began
        assert waited < PATIENCE, "waited in vain"
        # Many conditions start a process, so a long wait asks less often.
        time.sleep(min(0.02 + waited / 20, 0.25))
    return result


def has_ended(pid: int) -> bool:
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return True
    return "State:\tZ" in status and "Threads:\t1\n" in status


def assert_no_panic(log: str) -> None:
    """A server may go on after one of its tasks has panicked, so only its log tells."""
    _, found, rest = log.partition("panicked at")
    assert not found, f"a server panicked at{rest[:1000]}"


class Cluster:
    def __init__(self, folder, servers, *options):
        self.folder, self._killed = folder, []
        self._up("--servers", servers, "--port", free_ports(servers), *options)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        run(BIN / "shoal", "down", "--dir", self.folder)
        for log in self.folder.glob("*.log"):
            assert_no_panic(log.read_text(errors="replace"))

    def _up(self, *options):
        run(BIN / "shoal", "up", "--dir", self.folder, *options)
        layout = json.loads((self.folder / "cluster.json").read_text())
        self.address, self.servers = layout["address"], layout["servers"]

    def load(self, data, *options):
        """Imports `data`/nodes.parquet and `data`/edges.parquet."""
        files = ["--nodes", data / "nodes.parquet", "--edges", data / "edges.parquet"]
        run(BIN / "shoal", "import", "--cluster", self.address, *files, *options)
        return self

    def connect(self, **options):
        return shoal.connect(self.address, **{"timeout": PATIENCE, **options})

    def status(self):
        return json.loads(run(BIN / "shoal", "status", "--cluster", self.address, "--json"))

    def signal(self, number, *servers):
        for server in servers:
            os.kill(self.servers[server]["pid"], number)
            if number == signal.SIGKILL:
                self._killed.append(self.servers[server]["pid"])

    def kill(self, *servers):
        self.signal(signal.SIGKILL, *servers)

    def restart_the_dead(self):
        # A process that is dying may still seem to run, or hold its port.
        eventually(lambda: all(map(has_ended, self._killed)))
        self._killed.clear()
        self._up()
