"""Real servers, on loopback or in network namespaces behind a router, and ways to harm them."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import timed_model

SHOAL = str(Path(sys.executable).parent / "shoal")
CLIENTS = 99  # the clients' place on the network, beside the servers' ids


def run(*command, **options):
    return subprocess.run(list(map(str, command)), text=True, capture_output=True, **options)


def use_keys(folder):
    """Makes keys, which the servers, commands and clients that start afterwards will use."""
    run(SHOAL, "keys", "--out", folder, check=True)
    os.environ.update(SHOAL_KEYS=str(folder / "server"), SHOAL_TLS_CA=str(folder / "ca.pem"))
    os.environ.update(SHOAL_TOKEN=(folder / "admin.token").read_text().strip())


class Network:
    """Cuts drop packets silently at the router, as a broken switch would."""

    def __init__(self, servers):
        self.holders = {name: self.hold() for name in ["router", *range(servers)]}
        self.rules = []
        run(*self.enter("router"), "sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward", check=True)
        for n in [*range(servers), CLIENTS]:
            router = self.holders["router"].pid
            self.ip(
                n,
                f"link add name eth type veth peer name to{n} netns {router}",
                f"addr add 10.0.{n}.2/24 dev eth",
                "link set lo up",
                "link set eth up",
                f"route add default via 10.0.{n}.1",
            )
            self.ip("router", f"addr add 10.0.{n}.1/24 dev to{n}", f"link set to{n} up")

    @staticmethod
    def hold():
        command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        holder.stdout.readline()
        return holder

    def enter(self, name):
        return [] if name == CLIENTS else ["nsenter", "-n", "-t", str(self.holders[name].pid)]

    def ip(self, name, *lines):
        run(*self.enter(name), "ip", "-batch", "-", input="\n".join(lines) + "\n", check=True)

    def cut(self, senders, receivers, both=True):
        pairs = {(a, b) for a in senders for b in receivers if a != b}
        pairs |= {(b, a) for a, b in pairs if both}
        rules = [f"from 10.0.{a}.2 to 10.0.{b}.2 blackhole" for a, b in pairs]
        self.ip("router", *[f"rule add {rule}" for rule in rules])
        self.rules += rules

    def heal(self):
        self.ip("router", *[f"rule del {rule}" for rule in self.rules])
        self.rules = []


class Cluster:
    def __init__(
        self, folder, size, routed=False, retention=20, replace_after=300, tmpfs=False, zones=0
    ):
        self.zones = zones
        self.folder, self.ids = folder, list(range(size))
        self.network = Network(size + 1) if routed else None
        # The audit has a network namespace of its own, so every port is free.
        self.addresses = [
            f"10.0.{n}.2:7600" if routed else f"127.0.0.1:{7600 + n}" for n in range(size + 1)
        ]
        self.address = ",".join(self.addresses[:size])
        self.options = ["--retention", f"{retention}s", "--replace-after", f"{replace_after}s"]
        self.options += ["--insecure"] * routed
        self.processes, self.exits = {}, []
        for n in self.ids:
            self.data(n).parent.mkdir()
            if tmpfs:
                run("mount", "-t", "tmpfs", "-o", "size=1g", "x", self.data(n).parent, check=True)
        self.start(*self.ids)

    def data(self, n):
        return self.folder / f"disk{n}" / "data"

    def start(self, *servers):
        for n in servers:
            command = [SHOAL, "serve", "--listen", self.addresses[n], "--data", self.data(n)]
            command += ["--cluster", self.address, *self.options]
            if self.zones:
                command += ["--zone", f"zone{n % self.zones}"]
            with (self.folder / f"server{n}.log").open("a") as log:
                print(f"--- started at {time.monotonic():.2f}", file=log, flush=True)
                enter = self.network.enter(n) if self.network else []
                self.processes[n] = subprocess.Popen(enter + command, stdout=log, stderr=log)

    def kill(self, *servers, how=signal.SIGKILL):
        self.reap()
        processes = [self.processes.pop(n) for n in servers if n in self.processes]
        for process in processes:
            process.send_signal(how)
        for process in processes:
            process.wait()

    def reap(self):
        """Notes servers that ended by themselves."""
        for n, process in list(self.processes.items()):
            if process.poll() is not None:
                tail = (self.folder / f"server{n}.log").read_text()[-400:]
                self.exits.append(f"server {n} exited with {process.returncode}: {tail}")
                del self.processes[n]

    def pause(self, *servers):
        for n in servers:
            self.processes[n].send_signal(signal.SIGSTOP)
        for n in servers:
            tasks = Path(f"/proc/{self.processes[n].pid}/task")
            while any(self.state(task) not in "TZ" for task in tasks.iterdir()):
                time.sleep(0.01)

    @staticmethod
    def state(task):
        try:
            return (task / "stat").read_text().rsplit(")", 1)[1].split()[0]
        except OSError:
            return "Z"

    def resume(self, *servers):
        for n in servers:
            self.processes[n].send_signal(signal.SIGCONT)

    def isolate(self, *servers):
        self.network.cut(servers, [*self.ids, CLIENTS])

    def files(self, n):
        return sorted(path for path in self.data(n).rglob("*") if path.is_file())

    def wipe(self, n):
        shutil.rmtree(self.data(n))

    def copy(self, n):
        image = self.folder / f"image{n}"
        shutil.rmtree(image, ignore_errors=True)
        self.pause(n)
        run("cp", "-a", self.data(n), image)
        self.resume(n)

    def roll_back(self, n, in_place):
        """In place, files keep their inodes, as they would in an image of the whole disk."""
        image = self.folder / f"image{n}"
        if in_place:
            for path in self.files(n):
                if not (image / path.relative_to(self.data(n))).exists():
                    path.unlink()
        else:
            self.wipe(n)
        run("cp", "-aT", image, self.data(n), check=True)
        shutil.rmtree(image)

    def damage(self, n, rng, share, truncate=False):
        for path in self.files(n):
            try:
                size = path.stat().st_size
                if not size or rng.random() > share:
                    continue
                with path.open("r+b", buffering=0) as file:
                    if truncate:
                        file.truncate(rng.randrange(size))
                        continue
                    for _ in range(1 + size // 20000):
                        at = file.seek(rng.randrange(size))
                        if byte := file.read(1):
                            file.seek(at)
                            file.write(bytes([byte[0] ^ 1 << rng.randrange(8)]))
            except FileNotFoundError:
                continue

    def command(self, *arguments, **options):
        return run(SHOAL, *arguments, "--cluster", self.address, **options)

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
        options += ["--nodes", self.folder / "nodes.parquet"]
        result = self.command("import", *options, "--edges", self.folder / "edges.parquet")
        if result.returncode:
            raise RuntimeError(result.stderr)
