"""What these benchmarks share: servers with cores of their own, and the tests' S3 server."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).parents[2] / "python/tests"))
from cluster import eventually, free_ports
from s3_server import running_s3

__all__ = ["Servers", "eventually", "running_s3"]


class Servers:
    """The first `carriers` get `--backup-to`. With `cores_each`, the command has the next cores.

    Less than one core is a quota in a control group, which needs root and the groups' version 1.
    """

    def __init__(
        self,
        shoal: str,
        folder: Path,
        count: int,
        *options: str,
        backup_to: str = "",
        carriers: int | None = None,
        cores_each: float = 0,
    ) -> None:
        self.shoal, self.folder, self.options, self.cores_each = shoal, folder, options, cores_each
        self.places = [
            backup_to if carriers is None or at < carriers else "" for at in range(count)
        ]
        first = free_ports(count)
        self.addresses = [f"127.0.0.1:{first + at}" for at in range(count)]
        self.address = ",".join(self.addresses)
        folder.mkdir(parents=True)
        names = [f"shoal-backups-{first}-{at}" for at in range(count + 1) if 0 < cores_each < 1]
        self.groups = [Path("/sys/fs/cgroup/cpu", it) for it in names]
        for group in self.groups:
            group.mkdir()
            (group / "cpu.cfs_period_us").write_text("20000")
            (group / "cpu.cfs_quota_us").write_text(str(int(20000 * cores_each)))
        self.processes = [self.start(at) for at in range(count)]

    def __enter__(self) -> "Servers":
        def is_ready(address: str) -> bool:
            with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{address}/ready"):
                return True
            return False

        eventually(lambda: all(map(is_ready, self.addresses)))
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()
        for group in self.groups:
            eventually(lambda group=group: not (group / "tasks").read_text())
            group.rmdir()
        shutil.rmtree(self.folder)

    def kill(self) -> None:
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()

    def pinned(self, at: int) -> list[str]:
        if self.groups:
            return ["sh", "-c", f'echo $$ > {self.groups[at]}/cgroup.procs && exec "$@"', "-"]
        cores = sorted(os.sched_getaffinity(0))[at * int(self.cores_each) :][: int(self.cores_each)]
        return ["taskset", "-c", ",".join(map(str, cores))] if cores else []

    def start(self, at: int) -> subprocess.Popen[bytes]:
        words = "--listen", self.addresses[at], "--data", self.folder / str(at), *self.options
        argv = self.argv("serve", *words, f"--backup-to={self.places[at]}")
        with (self.folder / f"{at}.log").open("a") as log:
            return subprocess.Popen([*self.pinned(at), *argv], stderr=log)

    def argv(self, command: str, *words: Any) -> list[str]:
        return [self.shoal, command, "--cluster", self.address, *map(str, words)]

    def status(self) -> dict[str, Any]:
        done = subprocess.run(self.argv("status", "--json"), capture_output=True, check=False)
        return json.loads(done.stdout or "{}")

    def run(self, *words: Any) -> float:
        """Runs a command, and returns its seconds."""
        began, pinned = time.monotonic(), self.pinned(len(self.processes))
        subprocess.run([*pinned, *self.argv(*words)], check=True, stdout=subprocess.DEVNULL)
        return time.monotonic() - began
