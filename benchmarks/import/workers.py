"""Times imports on one machine of 32 cores, which is divided among eight servers.

    python3 workers.py SHOAL DIR CASE...

A case such as `servers,25000000,500000000,64` says where the import runs, and gives its nodes,
edges and partitions. With `servers`, each server has a worker on its four cores, and the importer
shares the first four. A number says that the importer does the work itself, on so many cores.
DIR gets the servers' data and the scratch files. Each case prints a line of JSON.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

CORES = sorted(os.sched_getaffinity(0))
ADDRESSES = [f"127.0.0.1:{21400 + it}" for it in range(8)]


def command(cores: list[int], line: str) -> list[str]:
    """The program's arguments, to run on these cores."""
    words = [sys.argv[1], *line.split(), "--cluster", ",".join(ADDRESSES)]
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *words]


def largest(folders: list[Path]) -> int:
    """The size of the largest of some folders, whose files come and go."""
    du = subprocess.run(["du", "-sb", *folders], capture_output=True, text=True, check=False)
    return max(map(int, du.stdout.split()[::2]), default=0)


def measure(case: str, work: Path) -> dict[str, object]:
    """The figures of one import into running servers."""
    where, nodes, edges, partitions = case.split(",")
    line = f"import --generate payments --nodes {nodes} --edges {edges} --dim 32 --seed 51 --json"
    line += f" --partitions {partitions} --scratch {work}/scratch"
    argv = (
        command(CORES[:4], f"{line} --workers servers")
        if where == "servers"
        else command(CORES[: int(where)], line)
    )
    folders, peak = [work / "scratch", *(work / it / "import-scratch" for it in ADDRESSES)], 0
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as importer:
        while importer.poll() is None:
            peak = max(peak, largest(folders))
            time.sleep(0.5)
        printed, said = importer.communicate()
    assert importer.returncode == 0, said
    report = json.loads(printed)
    return {
        "case": case,
        "seconds": round(report["seconds"], 2),
        "scratch_gb": round(peak / 1e9, 2),
        "cut": round(report["cut"], 4),
        "steps": [round(step["seconds"], 1) for step in report["steps"]],
    }


def main(case: str) -> None:
    """Starts the servers, and removes everything afterwards."""
    with tempfile.TemporaryDirectory(dir=sys.argv[2]) as work, ExitStack() as servers:
        for at, address in enumerate(ADDRESSES):
            line = f"serve --listen {address} --data {work}/{address} --no-readers"
            argv = command(CORES[4 * at : 4 * at + 4], line)
            server = servers.enter_context(subprocess.Popen(argv, stderr=subprocess.DEVNULL))
            servers.callback(server.kill)
        for _ in range(300):
            if not subprocess.run(
                command(CORES, "status"), capture_output=True, check=False
            ).returncode:
                break
            time.sleep(0.1)
        print(json.dumps(measure(case, Path(work))), flush=True)


if __name__ == "__main__":
    for given in sys.argv[3:]:
        main(given)
