"""Times an import, from its start until every replica serves, and prints a line of JSON.

    python3 timed.py M SHOAL DIR             from Parquet; importer and 8 servers on 16 cores
    python3 timed.py L SHOAL DIR SERVER_DIR  generated; importer on 8 cores, 64 servers on the rest

SHOAL is the program, and DIR a folder on disk. L's servers hold 72 GB, in SERVER_DIR.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

SIZES = {"M": (5_000_000, 100_000_000, 8), "L": (50_000_000, 1_000_000_000, 64)}
CORES = sorted(os.sched_getaffinity(0))
ADDRESS = "127.0.0.1:21400"


def command(cores: list[int], line: str) -> list[str]:
    """The program's arguments, to run on these cores."""
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), sys.argv[2], *line.split()]


def run(cores: list[int], line: str) -> str:
    """What a command printed."""
    return subprocess.run(command(cores, line), check=True, stdout=subprocess.PIPE).stdout.decode()


def bytes_below(folder: Path) -> int:
    """The size of a folder whose files come and go."""
    du = subprocess.run(["du", "-sb", folder], capture_output=True, text=True, check=False)
    return int((du.stdout or "0").split()[0])


def timed_import(cores: list[int], options: str, scratch: Path) -> dict[str, object]:
    """The figures of one import."""
    done, sizes = threading.Event(), [0]

    def watch_disk() -> None:
        while not done.wait(0.5):
            sizes.append(bytes_below(scratch))

    threading.Thread(target=watch_disk, daemon=True).start()
    start = time.monotonic()
    line = f"import --cluster {ADDRESS} --json --scratch {scratch} {options}"
    with subprocess.Popen(command(cores, line), stdout=subprocess.PIPE) as importer:
        assert importer.stdout
        report = json.load(importer.stdout)
        usage = os.wait4(importer.pid, 0)[2]
    done.set()
    while not json.loads(run(cores, f"status --json --cluster {ADDRESS}"))["healthy"]:
        time.sleep(0.05)

    def spread(load: str) -> list[float]:
        loads = [partition[load] for partition in report["partitions"]]
        return [round(end(loads) * len(loads) / sum(loads), 3) for end in (min, max)]

    return {
        "seconds_to_serving": round(time.monotonic() - start, 1),
        "cpu_seconds": round(usage.ru_utime + usage.ru_stime),
        "peak_memory_gib": round(usage.ru_maxrss / 2**20, 2),
        "peak_scratch_gb": round(max(sizes) / 1e9, 1),
        "cut": round(report["cut"], 4),
        **{load: spread(load) for load in ("nodes", "entries", "expected_reads")},
        "steps": [[step["step"], round(step["seconds"], 1)] for step in report["steps"]],
    }


def main(size: str, work: Path, cluster: Path) -> None:
    """Starts the servers, with a new seed for the graph, and removes everything afterwards."""
    nodes, edges, servers = SIZES[size]
    seed = int.from_bytes(os.urandom(2), "little")
    graph = f"payments --nodes {nodes} --edges {edges} --dim 64 --seed {seed}"
    if size == "M":
        run(CORES, f"generate {graph} --out {work}")
        os.sync()
        importer = others = CORES[:16]
        options = f"--nodes {work}/nodes --edges {work}/edges --memory 4GiB"
    else:
        importer, others = CORES[:8], CORES[8:]
        options = f"--generate {graph} --memory 16GiB --disk 12GB"
    try:
        run(others, f"up --dir {cluster} --servers {servers} --port {ADDRESS.split(':')[1]}")
        figures = timed_import(importer, options, work / "scratch")
        print(json.dumps({"size": size, "seed": seed, "cores": len(importer), **figures}))
    finally:
        run(others, f"down --dir {cluster}")
        shutil.rmtree(cluster)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[3]) as folder:
        main(sys.argv[1], Path(folder), Path(tempfile.mkdtemp(dir=sys.argv[-1])))
