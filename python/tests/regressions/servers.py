"""Servers that a test starts, stops and harms one by one."""

import json
import os
import shutil
import signal
import subprocess
from contextlib import ExitStack

import numpy as np

import shoal
from cluster import BIN, PATIENCE, assert_no_panic, eventually, free_ports
from reference import write_parquet


def command(*argv, **options):
    """Runs the `shoal` command to its end, whether or not it succeeds."""
    argv = list(map(str, [BIN / "shoal", *argv]))
    return subprocess.run(argv, capture_output=True, text=True, **{"timeout": 300, **options})


class Servers:
    """`count` servers, of which the first `founders` are on the `--cluster` list.

    `options` are given to every `shoal serve`. Server `i` is started through the command
    `wrappers[i]`, such as `["prlimit", "--rss=500000000"]`.
    """

    def __init__(self, folder, count, *options, founders=None):
        self.folder, self.options = folder, options
        first = free_ports(count)
        self.ports = list(range(first, first + count))
        self.addresses = [f"127.0.0.1:{port}" for port in self.ports]
        self.address = ",".join(self.addresses)
        self.founders = ",".join(self.addresses[:founders])
        self.all = range(count)
        self.wrappers = [[] for _ in self.all]
        self.processes = {}
        # What is undone once the servers have been killed.
        self.cleanup = ExitStack()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*self.processes)
        logs = {server: self.log(server) for server in self.processes}
        for server, log in logs.items():
            print(f"--- the end of server {server}'s log\n{log[-3000:]}")
        self.cleanup.close()
        shutil.rmtree(self.folder, ignore_errors=True)
        assert_no_panic("".join(logs.values()))

    def data(self, server):
        """A server's data folder."""
        return self.folder / f"data-{server}"

    def log(self, server):
        """What a server has logged, in all its starts."""
        return (self.folder / f"log-{server}").read_text(errors="replace")

    def start(self, *servers, cluster=None, program=BIN / "shoal"):
        """Starts these servers, and does not wait for them."""
        for server in servers:
            place = ["--listen", self.addresses[server], "--data", self.data(server)]
            serve = [program, "serve", *place, "--cluster", cluster or self.founders, *self.options]
            with (self.folder / f"log-{server}").open("a") as log:
                argv = list(map(str, [*self.wrappers[server], *serve]))
                self.processes[server] = subprocess.Popen(
                    argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )

    def up(self, *servers):
        """Starts these servers, or all of them, and waits until the cluster is healthy."""
        self.start(*(servers or self.all))
        eventually(self.is_healthy)
        return self

    def is_running(self, server):
        return self.processes[server].poll() is None

    def kill(self, *servers):
        for server in servers:
            self.processes[server].kill()
        for server in servers:
            self.processes[server].wait()

    def stop(self, *servers):
        """Ends these servers as an operator would."""
        for server in servers:
            self.processes[server].terminate()
        for server in servers:
            self.processes[server].wait()

    def pause(self, *servers):
        """Stops these servers, and returns once none of their threads runs."""
        for server in servers:
            self.processes[server].send_signal(signal.SIGSTOP)
        for server in filter(self.is_running, servers):
            os.waitid(os.P_PID, self.processes[server].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self, *servers):
        for server in servers:
            self.processes[server].send_signal(signal.SIGCONT)

    def wipe(self, *servers):
        """Gives stopped servers an empty disk."""
        for server in servers:
            shutil.rmtree(self.data(server))

    def command(self, *argv, **options):
        """Runs the `shoal` command on this cluster, whether or not it succeeds."""
        return command(*argv, "--cluster", self.address, **options)

    def begin(self, *argv):
        """Starts the `shoal` command on this cluster, and returns its process."""
        process = subprocess.Popen(
            list(map(str, [BIN / "shoal", *argv, "--cluster", self.address]))
        )
        self.cleanup.callback(self.cleanup.enter_context(process).kill)
        return process

    def must(self, *argv, **options):
        """What the `shoal` command printed, if it succeeded on this cluster."""
        done = self.command(*argv, **options)
        assert done.returncode == 0, f"{argv} failed:\n{done.stdout}\n{done.stderr}"
        return done.stdout

    def is_healthy(self):
        return self.command("status").returncode == 0

    def status(self, *options):
        """The status, or None if no server gave one."""
        return json.loads(self.command("status", "--json", *options).stdout or "null")

    def connect(self, **options):
        return shoal.connect(self.address, **{"timeout": PATIENCE, **options})

    def load(self, nodes=1000, edges=5000, dim=4, *options):
        """Imports a random graph whose ids count from 0."""
        rng = np.random.default_rng(0)
        x = rng.random((nodes, dim), np.float32)
        write_parquet(self.folder, np.arange(nodes), x, *rng.integers(0, nodes, (2, edges)))
        files = ["--nodes", self.folder / "nodes.parquet", "--edges", self.folder / "edges.parquet"]
        self.must("import", *files, "--scratch", self.folder, *options)
        eventually(self.is_healthy)
        return self
