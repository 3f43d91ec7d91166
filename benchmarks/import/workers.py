"""Imports a graph on servers that each have cores of their own, and says where the time went.

    taskset -c CORES python3 workers.py SHOAL WORKERS CORES_EACH 'OPTIONS OF THE IMPORT' [SLOW]

There are at least three servers. Those that are not to work may read no files, so with fewer
workers the input must be files. They share the cores that are left with the importer. It prints a
line of JSON.

Once the import has begun, SLOW of the servers and their workers get a quarter of their CPU time.
That takes the right to make control groups, and so does a fraction as CORES_EACH.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

FIRST_PORT = 21410
PERIOD_US = 20_000


class Group:
    """A control group of either version, which limits the CPU time of a server and its worker."""

    def __init__(self, name: str, stack: contextlib.ExitStack) -> None:
        root = Path("/sys/fs/cgroup")
        self.is_v1 = (root / "cpu/cpu.cfs_quota_us").exists()
        self.path = (root / "cpu" if self.is_v1 else root) / f"shoal-import-{os.getpid()}-{name}"
        self.path.mkdir()
        stack.callback(self.remove)

    def join(self) -> list[str]:
        """The start of a command that runs in the group."""
        return ["sh", "-c", f'echo $$ > {self.path}/cgroup.procs && exec "$@"', "sh"]

    def limit(self, cores: float) -> None:
        """Gives it the time of so many cores."""
        quota = round(cores * PERIOD_US)
        if self.is_v1:
            (self.path / "cpu.cfs_period_us").write_text(str(PERIOD_US))
            (self.path / "cpu.cfs_quota_us").write_text(str(quota))
        else:
            (self.path / "cpu.max").write_text(f"{quota} {PERIOD_US}")

    def remove(self) -> None:
        """Waits for its processes to end."""
        while (self.path / "cgroup.procs").read_text():
            time.sleep(0.1)
        self.path.rmdir()


def resident_mib(process: int | str) -> int:
    """The most memory that a process has had, or zero if it has ended."""
    with contextlib.suppress(OSError, IndexError):
        status = Path(f"/proc/{process}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) >> 10
    return 0


def children(process: int) -> list[str]:
    """The ids of a server's workers."""
    with contextlib.suppress(OSError):
        lists = Path(f"/proc/{process}/task").glob("*/children")
        return [child for it in lists for child in it.read_text().split()]
    return []


def scratch_bytes(folder: str) -> int:
    """The size of the workers' temporary files."""
    with contextlib.suppress(OSError):
        files = Path(folder).glob("*/import-scratch/*/[A-Z]*/*")
        return sum(it.stat().st_size for it in files)
    return 0


def by_stage(stages: list[dict[str, Any]]) -> dict[str, dict[str, float]]:
    """Adds up the stages that have one name."""
    sums: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for stage in stages:
        own = dict(zip(("half", "most", "last"), stage["finished"], strict=True))
        own |= {it: stage[it] for it in ("cpu", "fetching", "delivering")}
        own["moved"] = stage.get("moved", 0)
        for name, value in {**own, "mb": stage["fetched_bytes"] / 1e6, "times": 1}.items():
            sums[stage["stage"]][name] += value
    return {stage: {it: round(own[it], 1) for it in own} for stage, own in sums.items()}


def measure(
    argv: list[str], servers: list[int], folder: str, begun: Callable[[], None]
) -> dict[str, Any]:
    """Runs the import, and watches its processes. Calls `begun` once the workers are there."""
    peaks: Counter[str] = Counter()
    log = Path(folder, "import.log")
    with (
        tempfile.TemporaryFile() as out,
        log.open("w") as said,
        subprocess.Popen(argv, stdout=out, stderr=said) as importer,
    ):
        while importer.poll() is None and "importing on" not in log.read_text():
            time.sleep(0.01)
        begun()
        while importer.poll() is None:
            workers = [resident_mib(child) for it in servers for child in children(it)]
            peaks |= {
                "worker_mib": max(workers, default=0),
                "importer_mib": resident_mib(importer.pid),
                "scratch_mb": scratch_bytes(folder) // 10**6,
            }
            time.sleep(0.25)
        if importer.returncode:
            sys.exit(log.read_text())
        out.seek(0)
        report = json.load(out)
    figures = {it: report[it] for it in ("nodes", "edges", "seconds", "cut")}
    return {**figures, **peaks, "stages": by_stage(report.get("stages", []))}


def main(shoal: str, workers: int, cores_each: float, options: list[str], slow: int) -> None:
    """Starts the servers, and removes everything afterwards."""
    cores, whole = sorted(os.sched_getaffinity(0)), int(cores_each)
    addresses = [f"127.0.0.1:{FIRST_PORT + it}" for it in range(max(workers, 3))]
    cluster = ["--cluster", ",".join(addresses)]
    os.sched_setaffinity(0, cores[workers * whole :] or cores)
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        servers, limits = [], []
        for at, address in enumerate(addresses):
            own = cores[at * whole : (at + 1) * whole] or [cores[at % len(cores)]]
            argv = ["taskset", "-c", ",".join(map(str, own))] * (at < workers)
            is_slow = workers - slow <= at < workers
            if is_slow or not whole:
                group = Group(str(at), stack)
                limits.append((group, cores_each / 4 if is_slow else cores_each))
                argv += group.join()
            argv += [shoal, "serve", *cluster, "--listen", address, "--data", f"{folder}/{at}"]
            argv += ["--import-from", str(Path.cwd())] * (at < workers)
            server = stack.enter_context(subprocess.Popen(argv, stderr=subprocess.DEVNULL))
            stack.callback(server.kill)
            servers.append(server.pid)
        status = [shoal, "status", *cluster]
        while subprocess.run(status, capture_output=True, check=False).returncode:
            time.sleep(0.1)
        argv = [shoal, "import", *cluster, "--json", "--workers", "servers", "--scratch", folder]

        def begun() -> None:
            for group, share in limits:
                group.limit(share)

        figures = measure([*argv, *options], servers, folder, begun)
        print(json.dumps({"workers": workers, "slow": slow, **figures}))


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), float(sys.argv[3]), sys.argv[4].split(), int(*sys.argv[5:]))
