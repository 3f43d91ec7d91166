"""One server's memory and speed on M, with all of its files in memory and with half of them.

    sudo python3 half_memory.py SHOAL DIR

An emulation of a small machine, which needs no control group. `ulimit -m` tells the server how much
it may count on, and this script keeps paging out the second half of each of its files, where the
nodes of least degree are. Every batch is checked by `shoal bench`.
"""

import ctypes
import json
import os
import resource
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

ADDRESS = "127.0.0.1:21400"
GRAPH = "--nodes 5000000 --edges 100000000 --seed 1"
BENCH = (
    f"bench --json --size M --cluster {ADDRESS} {GRAPH} --trainers 1 --sockets-only"
    " --cache-percent 0 --edges-per-second 0 --timeout 300s --phases throughput --warm-up 10s"
)
PROCESS_MADVISE, MADV_PAGEOUT, PAGE = 440, 21, 4096


def shoal(line: str) -> str:
    """What a command printed."""
    return subprocess.check_output([sys.argv[1], *line.split()], text=True)


def page_out_halves(pid: int, data: Path, stop: threading.Event) -> None:
    """Until told to stop."""
    process, syscall = os.pidfd_open(pid), ctypes.CDLL(None, use_errno=True).syscall
    while not stop.wait(0.1):
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            if str(data) in line:
                start, end = (int(bound, 16) for bound in line.split()[0].split("-"))
                middle = (start + end) // 2 // PAGE * PAGE
                half = (ctypes.c_size_t * 2)(middle, end - middle)
                if syscall(PROCESS_MADVISE, process, half, ctypes.c_size_t(1), MADV_PAGEOUT, 0) < 0:
                    raise OSError(ctypes.get_errno(), "cannot page the server's files out")


def measure(cluster: Path, data_bytes: int, halved: bool) -> None:
    """Starts the server, and prints a line of JSON."""
    limit, seconds = (data_bytes // 2, 90) if halved else (resource.RLIM_INFINITY, 20)
    resource.setrlimit(resource.RLIMIT_RSS, (limit, resource.RLIM_INFINITY))
    shoal(f"up --dir {cluster}")
    server = json.loads((cluster / "cluster.json").read_text())["servers"][0]
    pid, stop, sizes = server["pid"], threading.Event(), []

    def watch() -> None:
        while not stop.wait(0.5):
            sizes.append(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * PAGE)

    threading.Thread(target=watch).start()
    if halved:
        threading.Thread(target=page_out_halves, args=(pid, Path(server["data"]), stop)).start()
    try:
        report = json.loads(shoal(f"{BENCH} --logs {cluster}/logs --duration {seconds}s"))
        read = int(Path(f"/proc/{pid}/io").read_text().split("read_bytes:")[1].split()[0])
    finally:
        stop.set()
    shoal(f"down --dir {cluster}")
    line = {key: report[key] for key in ("batches_per_s", "batches", "batches_checked", "flaws")}
    line |= {"halved": halved, "data_bytes": data_bytes, "most_resident_bytes": max(sizes)}
    print(json.dumps(line | {"disk_bytes_per_batch": read // report["batches"]}), flush=True)


def main(cluster: Path) -> None:
    """Imports once, for both."""
    try:
        shoal(f"up --dir {cluster} --servers 1 --port {ADDRESS.split(':')[1]}")
        shoal(f"import --cluster {ADDRESS} --generate payments {GRAPH} --partitions 8")
        shoal(f"down --dir {cluster}")
        data_bytes = sum(file.stat().st_size for file in cluster.glob("*/replicas/*/*/*"))
        for halved in (False, True):
            measure(cluster, data_bytes, halved)
    finally:
        shoal(f"down --dir {cluster}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[2]) as folder:
        main(Path(folder))
