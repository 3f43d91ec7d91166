"""Measures H on three servers, each in a control group with an eighth of its data as memory.

It needs root, and 19 GB of a real disk in FOLDER. Writes go on, and every batch is checked.
"""

import argparse
import contextlib
import csv
import ctypes
import json
import mmap
import multiprocessing
import os
import random
import re
import resource
import shutil
import statistics
import struct
import subprocess
import time
import urllib.request
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

SLICED = "--time-slice 4s --time-window"
NEWEST = "--newest --time-window 7"
SHUFFLED = "--hops 2 --time-window 30"
# The paced reader asks for half of this many batches a second.
PACED = f"{SHUFFLED} --trainers 1 --edges-per-second 0 --phases waits --throughput 0.4"
CURSORS = f"{SLICED} 7 --time-cursors 4"
SLICES = {"sliced-7": f"{SLICED} 7", "sliced-30": f"{SLICED} 30", "cursors": CURSORS}
TRACED = {"SHOAL_LOG": "info,openraft=off,shoal_server::budget=trace"}
# A fault comes this long after the warm-up, and the rate before it is that of those seconds.
CALM_SECONDS = 8
STEPS = [*SLICES, "shuffled", "newest", "restart", "wipe", "ample", "unread"]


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
            self.servers[server] = subprocess.Popen(command, stderr=log, env=TRACED | os.environ)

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
        for group in self.groups:
            group.limit.write_text(str(memory))

    def restart(self, memory: int) -> None:
        """Starts all servers under this limit. A running one that is over it would be killed."""
        for server in self.servers:
            self.kill(server)
        self.limit(memory)
        for server in range(3):
            self.start(server)
        for server in range(3):
            self.wait_until_ready(server)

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

    def bench(self, label: str, words: str) -> subprocess.Popen[bytes]:
        assert all(it.poll() is None for it in self.servers.values()), "a server has died"
        phases = "" if "--phases" in words else "--phases throughput"
        words += f" --size H {self.graph} --cluster {self.address} {phases} --sockets-only"
        words += f" --warm-up {self.options.warm_up}s --duration {self.options.seconds}s"
        words += f" --timeout 30s --label {label} --logs {self.folder / 'logs'} --check-later"
        words += f" {self.options.bench}"
        self.benches.append(subprocess.Popen(self.shoal(f"bench {words}")))
        return self.benches[-1]

    def measure(self, label: str, words: str, figures: dict[str, object]) -> None:
        """Runs a benchmark, and notes what the machine does meanwhile."""

        def counts() -> list[float]:
            stats = (
                Path(f"/proc/{it.pid}/stat").read_text().split() for it in self.servers.values()
            )
            servers = sum(int(it[13]) + int(it[14]) for it in stats)
            machine = list(map(int, Path("/proc/stat").read_text().split()[1:8]))
            ticks = [servers, sum(machine) - machine[3] - machine[4]]
            return [it / os.sysconf("SC_CLK_TCK") for it in ticks] + [
                disk_counts(self.folder)[1] / 1e6
            ]

        load = self.bench(label, words)
        time.sleep(self.options.warm_up + 2)
        before = counts()
        time.sleep(seconds := self.options.seconds - 4)
        rates = [round((b - a) / seconds, 1) for a, b in zip(before, counts(), strict=True)]
        # What is not in a server's budget for rows and lists, it needs for everything else.
        pattern = r"total=(\d+) budget=(\d+) needed=(\d+) used=\d+ of_nodes=(\d+)"
        found = re.findall(pattern, (self.options.out / "server-0.log").read_text())
        sizes = [(int(it[2]), int(it[0]) - int(it[1]), int(it[3])) for it in found[-9:]]
        medians = [round(statistics.median(it) / 1e6) for it in zip(*sizes, strict=True)]
        figures[label] = rates + medians
        load.wait()

    def harm(self, label: str, words: str, server: int, wipes: bool) -> float:
        """Kills a server during a benchmark. Returns how long it took to be ready again."""
        load = self.bench(label, words)
        time.sleep(self.options.warm_up + CALM_SECONDS)
        self.kill(server)
        if wipes:
            shutil.rmtree(self.folder / str(server))
        else:
            time.sleep(self.options.down)
        self.start(server)
        seconds = self.wait_until_ready(server)
        load.wait()
        return seconds


def batches_each_second(timeline: Path) -> list[int]:
    with timeline.open() as lines:
        batches = [it for it in csv.DictReader(lines) if it["what"] != "write"]
    began = min(float(it["due_s"]) for it in batches)
    done = Counter(int(float(it["done_s"]) - began) for it in batches if it["outcome"] == "ok")
    return [done[second] for second in range(max(done, default=0))]


def random_reads(files: list[int], depth: int = 128, seconds: float = 3) -> float:
    """Random direct reads of 4 KiB a second, with so many under way. The calls are x86-64's."""
    call, context = ctypes.CDLL(None).syscall, ctypes.c_ulong()
    pages = {it: os.fstat(it).st_size >> 12 for it in files}
    memory, events = mmap.mmap(-1, depth << 12), ctypes.create_string_buffer(32 * depth)
    start, count = ctypes.addressof(ctypes.c_char.from_buffer(memory)), 1 << 19
    requests = ctypes.create_string_buffer(64 * count)
    for at, file in enumerate(random.choices(files, list(pages.values()), k=count)):
        place, offset = start + (at % depth << 12), random.randrange(pages[file]) << 12
        struct.pack_into("<20xIQQq", requests, 64 * at, file, place, 4096, offset)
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


def disk_reads(files: list[int]) -> int:
    """The most reads a second that one, three or six processes get from the files."""
    with ProcessPoolExecutor(6, multiprocessing.get_context("fork")) as pool:
        return round(max(sum(pool.map(random_reads, [files] * count)) for count in (1, 3, 6)))


def disk_counts(folder: Path) -> tuple[int, int]:
    """The reads that a folder's device has served, and their bytes, if the kernel tells."""
    device = folder.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    counts = path.read_text().split() if path.exists() else "000"
    return int(counts[0]), 512 * int(counts[2])


def write_unread(cluster: Cluster, size: int) -> int:
    """Writes new nodes without edges, whose rows take `size` bytes on each server."""
    import numpy as np

    import shoal

    graph, each = shoal.connect(cluster.address, 120, same_host=False), 4096
    rows, count = np.ones((each, 256), np.float32), size // 1024 // each * each
    for first in range(0, count, each):
        graph.write(ids=first + np.arange(each), x=rows, row_time=graph.clock)
    return count


def measure(cluster: Cluster, options: argparse.Namespace) -> dict[str, object]:
    cluster.restart(options.memory << 20)
    words = f"import --cluster {cluster.address} --generate payments {cluster.graph}"
    words += f" --partitions {options.partitions} --with-times=history --row-step=86400000"
    if not (cluster.folder / "logs").exists():
        subprocess.run(cluster.shoal(words), check=True)
        (cluster.folder / "logs").mkdir()
    files = cluster.sealed_files()
    data = sum(os.fstat(it).st_size for it in files)
    figures: dict[str, object] = {
        "sealed data over memory": round(data / (options.memory << 20), 1)
    }
    steps = options.steps.split(",")
    sliced = {name: words for name, words in SLICES.items() if name in steps}
    for name, words in sliced.items():
        if not options.only_faults:
            cluster.measure(name, words, figures)
    if "shuffled" in steps:
        figures["reads/s that the disk can do"] = disk_reads(files)
        load = cluster.bench("shuffled", SHUFFLED)
        time.sleep(options.warm_up + 2)
        before = disk_counts(cluster.folder)
        time.sleep(seconds := options.seconds - 4)
        reads, size = (b - a for a, b in zip(before, disk_counts(cluster.folder), strict=True))
        figures["its reads/s when shuffled"] = round(reads / seconds)
        figures["its MB/s"] = round(size / seconds / 1e6)
        load.wait()
    if "newest" in steps:
        cluster.bench("newest", NEWEST).wait()
        paced = cluster.bench("paced", PACED)
        cluster.bench("newest-beside-paced", NEWEST).wait()
        paced.wait()
    for server, fault in enumerate(["restart", "wipe"]):
        if fault in steps:
            for name, words in sliced.items():
                figures[f"{fault}-{name}: seconds until ready"] = cluster.harm(
                    f"{fault}-{name}", words, server, wipes=fault == "wipe"
                )
    later = [it.split(":") for it in options.later.split(",") if it]
    if "ample" in steps:
        cluster.limit(2 * data + (1 << 30))
        time.sleep(min(3 * options.warm_up, 30))
        for name in dict.fromkeys([*sliced, *(name for _, name in later)]):
            cluster.measure(f"ample-{name}", SLICES[name], figures)
    if "unread" in steps:
        if "ample" in steps:
            cluster.restart(options.memory << 20)
        began = time.monotonic()
        figures["unread nodes"] = write_unread(cluster, int(options.unread * options.memory) << 20)
        figures["seconds to write them"] = round(time.monotonic() - began)
        for name, words in sliced.items():
            cluster.measure(f"unread-{name}", words, figures)
    for at, (memory, name) in enumerate(later):
        cluster.restart(int(memory) << 20)
        cluster.measure(f"later{at}-{memory}-{name}", SLICES[name], figures)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shoal", help="the `shoal` program")
    parser.add_argument("folder", type=Path, help="a new folder for the servers' data")
    parser.add_argument("out", type=Path, help="a new folder for the reports")
    parser.add_argument("--steps", default=",".join(STEPS))
    parser.add_argument("--memory", type=int, default=750, help="MiB for each server")
    parser.add_argument("--partitions", type=int, default=6)
    parser.add_argument("--divisor", type=int, default=1, help="of the nodes and edges")
    parser.add_argument("--seconds", type=int, default=30, help="for each figure")
    parser.add_argument("--warm-up", type=int, default=10, help="seconds before each")
    parser.add_argument("--down", type=float, default=5, help="seconds before a restart")
    parser.add_argument("--only-faults", action="store_true", help="skip the runs without one")
    parser.add_argument("--bench", default="", help="more words for `shoal bench`")
    parser.add_argument("--unread", type=float, default=4, help="times the memory, in new rows")
    parser.add_argument("--later", default="", help="runs after all that, as in 715:sliced-7")
    parser.add_argument("--check-sample", type=int, help="batches of each run, in place of all")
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
        words += f" --check-sample {options.check_sample}" if options.check_sample else ""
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
        if path.stem.startswith(("restart", "wipe")):
            each = batches_each_second(path.with_suffix(".csv"))[-options.seconds :]
            before, after = map(statistics.mean, (each[:CALM_SECONDS], each[CALM_SECONDS:]))
            print(f"  {before:.1f} before the fault, {after:.1f} after it; each second:", *each)
    print("run: cores of servers, of all; MB/s read; MB for what is read, for the rest, for nodes")
    print(figures)
    raise SystemExit(checked.returncode)


if __name__ == "__main__":
    main()
