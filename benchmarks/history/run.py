"""Measures H on three servers, each in a control group with an eighth of its data as memory.

It needs root, and 19 GB of a real disk in FOLDER. Writes go on, and every batch is checked.
"""

import argparse
import contextlib
import ctypes
import json
import mmap
import multiprocessing
import os
import random
import resource
import shutil
import struct
import subprocess
import time
import urllib.request
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

SLICED = "--time-slice 4s --time-window"
NEWEST = "--newest --time-window 7"
SHUFFLED = "--hops 2 --time-window 30"
# The paced reader asks for half of this many batches a second.
PACED = f"{SHUFFLED} --trainers 1 --edges-per-second 0 --phases waits --throughput 0.4"
# These steps are one run each. The window of the last is the whole history.
RUNS = {
    "sliced-7": f"{SLICED} 7",
    "sliced-30": f"{SLICED} 30",
    "newest": NEWEST,
    "no-window": "--newest --time-window 180",
}
# Runs whose batches come from disk last this many times as long.
SLOW = 3
# `ample` lifts the limit on memory, and `tight` sets it again.
STEPS = (
    "sliced-7,sliced-30,shuffled,newest,beside,newest,beside,no-window,restart,wipe,"
    "sliced-7,ample,sliced-7,sliced-30,sliced-7,tight,sliced-7"
)


class Group:
    """A control group that limits memory, of either version."""

    def __init__(self, name: str) -> None:
        lines = Path("/proc/self/cgroup").read_text().split()
        own = dict(line.split(":", 2)[1:] for line in lines)
        if "memory" in own:
            self.path = Path(f"/sys/fs/cgroup/memory{own['memory']}") / name
            self.limit = self.path / "memory.limit_in_bytes"
        else:
            self.path = Path("/sys/fs/cgroup") / name
            self.limit = self.path / "memory.max"
        self.path.mkdir()


class Cluster:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.folder = options, options.folder
        self.addresses = [f"127.0.0.1:{options.port + server}" for server in range(3)]
        self.address = ",".join(self.addresses)
        self.groups = [Group(f"shoal-history-{os.getpid()}-{server}") for server in range(3)]
        self.servers: dict[int, subprocess.Popen[bytes]] = {}
        self.benches: list[subprocess.Popen[bytes]] = []
        nodes, edges = 100_000 // options.divisor, 180 * 580_000 // options.divisor
        self.graph = f"--nodes {nodes} --edges {edges} --dim 256 --seed {options.seed}"

    def shoal(self, words: str) -> list[str]:
        return [self.options.shoal, *words.split()]

    def start(self, server: int) -> None:
        words = f"--listen {self.addresses[server]} --data {self.folder / str(server)}"
        enter = f'echo $$ > {self.groups[server].path}/cgroup.procs && exec "$@"'
        command = ["sh", "-c", enter, "-", *self.shoal(f"serve --cluster {self.address} {words}")]
        with (self.options.out / f"server-{server}.log").open("a") as log:
            self.servers[server] = subprocess.Popen(command, stderr=log)

    def kill(self, server: int) -> None:
        self.servers[server].kill()
        self.servers[server].wait()

    def close(self) -> None:
        for process in *self.benches, *self.servers.values():
            process.kill()
            process.wait()
        if not self.options.keep:
            shutil.rmtree(self.folder)
        for group in self.groups:
            group.path.rmdir()

    def limit(self, memory: int) -> None:
        # The kernel takes no limit below what is in use, so the servers are told of it first.
        for server in self.servers.values():
            resource.prlimit(server.pid, resource.RLIMIT_RSS, (memory, resource.RLIM_INFINITY))
        time.sleep(self.options.warm_up if self.servers else 0)
        for group in self.groups:
            group.limit.write_text(str(memory))

    def wait_until_ready(self, server: int) -> float:
        began = time.monotonic()
        while time.monotonic() < began + 600:
            assert self.servers[server].poll() is None, f"server {server} has died"
            try:
                urllib.request.urlopen(f"http://{self.addresses[server]}/ready", timeout=5).close()
                break
            except OSError:
                time.sleep(0.05)
        return round(time.monotonic() - began, 1)

    def sealed_files(self) -> list[int]:
        """Opens one server's sealed files, each once. The server may be deleting some."""
        files = {}
        for folder, _, names in os.walk(self.folder / "0"):
            for name in (it for it in names if it.startswith(("sealed.", "segment."))):
                with contextlib.suppress(FileNotFoundError):
                    if (inode := Path(folder, name).stat().st_ino) not in files:
                        files[inode] = os.open(Path(folder, name), os.O_RDONLY | os.O_DIRECT)
        return [it for it in files.values() if os.fstat(it).st_size >= 4096]

    def bench(self, label: str, words: str, length: int = 1) -> subprocess.Popen[bytes]:
        ends = [it.poll() for it in self.servers.values()]
        assert ends == [None] * 3, f"a server has died: {ends}"
        phases = "" if "--phases" in words else "--phases throughput"
        words += f" --size H {self.graph} --cluster {self.address} {phases} --sockets-only"
        words += f" --warm-up {self.options.warm_up}s --duration {length * self.options.seconds}s"
        words += f" --timeout 30s --label {label} --logs {self.folder / 'logs'} --check-later"
        self.benches.append(subprocess.Popen(self.shoal(f"bench {words}")))
        return self.benches[-1]


def random_reads(files: list[int], size: int, depth: int = 128, seconds: float = 3) -> float:
    """Random direct reads a second, with so many under way. The calls are x86-64's."""
    call, context = ctypes.CDLL(None).syscall, ctypes.c_ulong()
    pages = {it: max(0, os.fstat(it).st_size - size) >> 12 for it in files}
    memory, events = mmap.mmap(-1, depth * size), ctypes.create_string_buffer(32 * depth)
    start, count = ctypes.addressof(ctypes.c_char.from_buffer(memory)), 1 << 19
    requests = ctypes.create_string_buffer(64 * count)
    for at, file in enumerate(random.choices(files, list(pages.values()), k=count)):
        place, offset = start + at % depth * size, random.randrange(pages[file]) << 12
        struct.pack_into("<20xIQQq", requests, 64 * at, file, place, size, offset)
    first = ctypes.addressof(requests)
    pointers = (ctypes.c_ulong * count)(*range(first, first + 64 * count, 64))
    assert call(206, depth, ctypes.byref(context)) == 0
    began, sent, done = time.monotonic(), 0, 0
    while time.monotonic() < began + seconds and sent + depth < count:
        sent += call(209, context, depth - sent + done, ctypes.byref(pointers, 8 * sent))
        done += call(208, context, depth // 4, depth, events, None)
    rate = done / (time.monotonic() - began)
    call(207, context)
    return rate


def disk_reads(files: list[int], size: int) -> int:
    """The most reads a second that one, three or six processes get from the files."""
    with ProcessPoolExecutor(6, multiprocessing.get_context("fork")) as pool:
        rates = (pool.map(random_reads, [files] * count, [size] * count) for count in (1, 3, 6))
        return round(max(map(sum, rates)))


def disk_counts(folder: Path) -> tuple[int, int]:
    """The reads that a folder's device has served, and their bytes, if the kernel tells."""
    device = folder.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    counts = path.read_text().split() if path.exists() else "000"
    return int(counts[0]), 512 * int(counts[2])


def predict(cluster: Cluster, disk_reads: int) -> dict[str, float]:
    """What `shoal plan` expects of shuffled times, if the servers share such a disk."""
    divisor = cluster.options.divisor
    words = f"plan --nodes {100e3 / divisor} --edges {104.4e6 / divisor} --dim 256 --edge-attr 2"
    words += f" --edges-per-second {6.71 / divisor} --rows-per-second {0.174 / divisor}"
    words += f" --row-step 1d --servers 3 --server-memory {cluster.options.memory}MiB"
    words += f" --trainers 4 --batch-nodes 130000 --disk-reads {disk_reads // 3} --json"
    history = json.loads(subprocess.check_output(cluster.shoal(words)))["history"]
    return {
        f"predicted {it}": round(history[f"shuffled_{it}"], 2) for it in ("reads", "batches_per_s")
    }


def measure_shuffled(cluster: Cluster, label: str) -> dict[str, float]:
    files, options = cluster.sealed_files(), cluster.options
    most = disk_reads(files, 4096)
    figures = predict(cluster, most)
    load = cluster.bench(label, SHUFFLED, SLOW)
    time.sleep(options.warm_up + 2)
    before = disk_counts(cluster.folder)
    time.sleep(seconds := SLOW * options.seconds - 4)
    reads, size = (b - a for a, b in zip(before, disk_counts(cluster.folder), strict=True))
    load.wait()
    mean = 512 * round(size / reads / 512) if reads else 4096
    return figures | {
        "reads/s of 4 KiB that the disk can do": most,
        f"of {mean} bytes": disk_reads(files, mean),
        "its reads/s when shuffled, which have that mean": round(reads / seconds),
    }


def measure(cluster: Cluster, options: argparse.Namespace) -> dict[str, float]:
    cluster.limit(options.memory << 20)
    for server in range(3):
        cluster.start(server)
    for server in range(3):
        cluster.wait_until_ready(server)
    words = f"import --cluster {cluster.address} --generate payments {cluster.graph} --partitions 3"
    words += " --with-times=history --row-step=86400000"
    if not (cluster.folder / "logs").exists():
        subprocess.run(cluster.shoal(words), check=True)
        (cluster.folder / "logs").mkdir()
    files = cluster.sealed_files()
    data = sum(os.fstat(it).st_size for it in files)
    figures: dict[str, float] = {"sealed data over memory": round(data / (options.memory << 20), 1)}
    for number, step in enumerate(options.steps.split(",")):
        label = f"{number:02}-{step}"
        if step in ("ample", "tight"):
            cluster.limit(2 * data + (1 << 30) if step == "ample" else options.memory << 20)
            time.sleep(3 * options.warm_up if step == "ample" else 0)
        elif step == "shuffled":
            figures |= measure_shuffled(cluster, label)
        elif step == "beside":
            paced = cluster.bench(f"{number:02}-paced", PACED)
            cluster.bench(label, NEWEST).wait()
            paced.wait()
        elif step in ("restart", "wipe"):
            load, server = cluster.bench(label, RUNS["sliced-7"]), int(step == "wipe")
            time.sleep(options.warm_up)
            cluster.kill(server)
            if step == "wipe":
                shutil.rmtree(cluster.folder / str(server))
            cluster.start(server)
            figures[f"seconds until ready after a {step}"] = cluster.wait_until_ready(server)
            load.wait()
        else:
            cluster.bench(label, RUNS[step], SLOW if step == "no-window" else 1).wait()
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shoal", help="the `shoal` program")
    parser.add_argument("folder", type=Path, help="a new folder for the servers' data")
    parser.add_argument("out", type=Path, help="a new folder for the reports")
    parser.add_argument("--steps", default=STEPS)
    parser.add_argument("--memory", type=int, default=750, help="MiB for each server")
    parser.add_argument("--divisor", type=int, default=1, help="of the nodes and edges")
    parser.add_argument("--seconds", type=int, default=30, help="for each figure")
    parser.add_argument("--warm-up", type=int, default=10, help="seconds before each")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--port", type=int, default=7400)
    # This saves the next run its import. It is off because the folder is large. Turn it on to try
    # several builds, with one --seed. See journal/disk-reads.md.
    parser.add_argument("--keep", action="store_true", help="use the folder again")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    options.folder.mkdir(parents=True, exist_ok=options.keep)
    options.out.mkdir(parents=True)
    cluster = Cluster(options)
    try:
        figures = measure(cluster, options)
        for server in range(3):
            cluster.kill(server)
        words = f"bench report --logs {options.folder / 'logs'} --out {options.out}"
        checked = subprocess.run(cluster.shoal(words), stdout=subprocess.DEVNULL, check=False)
    finally:
        cluster.close()
    print("run: batches/s, p99 ms; rows, reads and hedges a batch; checked, wrong, failed")
    for path in sorted(options.out.glob("*.json")):
        report = json.loads(path.read_text())
        phase = report["phases"][0]
        batch = [
            round((phase["per_batch"] or {}).get(it, 0), 1)
            for it in ("nodes", "disk_reads", "hedges")
        ]
        counts = [report[it] for it in ("batches_checked", "batches_wrong", "read_errors")]
        speed = f"{phase['delivered_per_s']:.2f}, {(phase['wait_ms'] or {}).get('p99', 0):.0f}"
        print(f"{path.stem}: {speed};", batch, counts, *(it[:60] for it in report["flaws"]))
    print(figures)
    raise SystemExit(checked.returncode)


if __name__ == "__main__":
    main()
