"""Imports a graph on servers that each have cores of their own, and says where the time went.

    taskset -c CORES python3 workers.py SHOAL WORKERS CORES_EACH 'OPTIONS OF THE IMPORT'

There are at least three servers. Those that are not to work may read no input and lack the memory
for a worker, and share the cores that are left with the importer. It prints a line of JSON.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

FIRST_PORT = 21410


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
        for name, value in {**own, "mb": stage["fetched_bytes"] / 1e6, "times": 1}.items():
            sums[stage["stage"]][name] += value
    return {stage: {it: round(own[it], 1) for it in own} for stage, own in sums.items()}


def measure(argv: list[str], servers: list[int], folder: str) -> dict[str, Any]:
    """Runs the import, and watches its processes."""
    peaks: Counter[str] = Counter()
    with tempfile.TemporaryFile() as out, subprocess.Popen(argv, stdout=out) as importer:
        while importer.poll() is None:
            workers = [resident_mib(child) for it in servers for child in children(it)]
            peaks |= {
                "worker_mib": max(workers, default=0),
                "importer_mib": resident_mib(importer.pid),
                "scratch_mb": scratch_bytes(folder) // 10**6,
            }
            time.sleep(0.25)
        out.seek(0)
        report = json.load(out)
    figures = {it: report[it] for it in ("nodes", "edges", "seconds", "cut")}
    return {**figures, **peaks, "stages": by_stage(report.get("stages", []))}


def main(shoal: str, workers: int, cores_each: int, options: list[str]) -> None:
    """Starts the servers, and removes everything afterwards."""
    cores = sorted(os.sched_getaffinity(0))
    addresses = [f"127.0.0.1:{FIRST_PORT + it}" for it in range(max(workers, 3))]
    cluster = ["--cluster", ",".join(addresses)]
    os.sched_setaffinity(0, cores[workers * cores_each :] or cores)
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        servers = []
        for at, address in enumerate(addresses):
            own = ",".join(map(str, cores[at * cores_each : (at + 1) * cores_each]))
            argv = ["taskset", "-c", own] if at < workers else ["prlimit", "--rss=300000000"]
            argv += [shoal, "serve", *cluster, "--listen", address, "--data", f"{folder}/{at}"]
            argv += ["--import-from", str(Path.cwd())] * (at < workers)
            server = stack.enter_context(subprocess.Popen(argv, stderr=subprocess.DEVNULL))
            stack.callback(server.kill)
            servers.append(server.pid)
        status = [shoal, "status", *cluster]
        while subprocess.run(status, capture_output=True, check=False).returncode:
            time.sleep(0.1)
        argv = [shoal, "import", *cluster, "--json", "--workers", "servers", "--scratch", folder]
        print(json.dumps({"workers": workers, **measure([*argv, *options], servers, folder)}))


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4].split())
