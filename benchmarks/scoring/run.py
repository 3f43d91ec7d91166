"""Scores payments on M, on 16 cores, and prints a line for each phase: run.py SHOAL SEED CASE...

The cases share one cluster.
A case is a list of phases of `shoal bench`, and then any of these, each after a `+`:

    RATE            payments a second, by default 1000
    grpc, sockets   how the scorer reads, and with `sockets` the trainers too
    normal          the scorer has no priority
    paused          one server is stopped for 200 ms of each second
    plain           no thread has a negative nice value, as for a user who may not give one
    WHO=HOW         the threads of `trainers`, or of servers' `reads`, get a nice value or `idle`
    --OPTION=VALUE  passed on

`plain` and `WHO=HOW` need root, to be undone.
Every answer is checked, unless UNCHECKED is set. SIZE=S is for a rehearsal.
"""

import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

SHOAL, SEED, *CASES = sys.argv[1:]
SIZE = os.environ.get("SIZE", "M")
SERVERS, NODES = {"S": (5, 200_000), "M": (8, 5_000_000)}[SIZE]
PINNED, CLUSTER = ["taskset", "-c", "0-15", SHOAL], "--cluster=127.0.0.1:12600"
FLAGS = {"grpc": "--grpc", "sockets": "--sockets-only", "normal": "--priority=normal"}


def shoal(*words, program=PINNED, check=True):
    subprocess.run([*program, *map(str, words)], check=check, capture_output=True, timeout=600)


def threads(pids):
    for pid in pids:
        with suppress(OSError):
            for task in Path(f"/proc/{pid}/task").iterdir():
                yield int(task.name), (task / "comm").read_text().strip()


def processes(bench, role):
    with suppress(OSError):
        for thread, _ in threads([bench]):
            for child in Path(f"/proc/{bench}/task/{thread}/children").read_text().split():
                if role in Path(f"/proc/{child}/cmdline").read_text().split("\0"):
                    yield child


def schedule(thread, how):
    with suppress(ProcessLookupError):
        if how == "idle" or os.sched_getscheduler(thread) == os.SCHED_IDLE:
            policy = os.SCHED_IDLE if how == "idle" else os.SCHED_OTHER
            os.sched_setscheduler(thread, policy, os.sched_param(0))
        if how != "idle":
            os.setpriority(os.PRIO_PROCESS, thread, int(how))


def play(case, folder, servers):
    phases, *words = case.split("+")
    rate = next((int(it) for it in words if it.isdigit()), 1000)
    hows, before = dict(it.split("=") for it in words if "=" in it), {}
    options = (
        f"--size={SIZE} --seed={SEED} --phases={phases} --payments-per-second={rate} --check-later"
    )
    options += (
        f" --writers={-(-rate // 5000)} --warm-up=3s --duration={os.environ.get('DURATION', '10s')}"
    )
    more = [FLAGS.get(it, it) for it in words if it in FLAGS or it.startswith("--")]
    more += [f"--logs={folder}/logs", f"--label={CASES.index(case):02}"]
    with (folder / "bench.log").open("w") as log:
        bench = subprocess.Popen(
            [*PINNED, "bench", CLUSTER, *options.split(), *more], stdout=log, stderr=log
        )
    while bench.poll() is None:
        began = time.monotonic()
        for thread, name in threads([*servers, *processes(bench.pid, "writer")]):
            with suppress(ProcessLookupError):
                nice = os.getpriority(os.PRIO_PROCESS, thread)
                how = (
                    "0"
                    if "plain" in words and nice < 0
                    else name == "shoal-read" and hows.get("reads")
                )
                if how:
                    before.setdefault(thread, nice)
                    schedule(thread, how)
        for thread, _ in threads(processes(bench.pid, "trainer") if "trainers" in hows else []):
            schedule(thread, hows["trainers"])
        if "paused" in words:
            os.kill(servers[-1], signal.SIGSTOP)
            time.sleep(0.2)
            os.kill(servers[-1], signal.SIGCONT)
        time.sleep(max(0, began + 1 - time.monotonic()))
    for thread, nice in before.items():
        schedule(thread, nice)
    if bench.returncode:
        print(case, "failed:", (folder / "bench.log").read_text()[-200:])


def show(report):
    print(
        CASES[int(report["label"])],
        f"checked {report['batches_checked']} wrong {report['batches_wrong']}",
        end=" ",
    )
    print(
        f"errors {report['read_errors']}",
        *(it[:60] for it in report["flaws"] if "checked" not in it),
    )
    for phase in report["phases"]:
        line = f" {phase['phase']} {phase['delivered_per_s']:.0f} b/s"
        line += f" cores {'/'.join(f'{it or 0:.1f}' for it in phase['cores_busy'].values())}"
        if (it := phase["scoring"]) and it["wait_ms"]:
            line += f" {it['delivered_per_s']:.0f}/s lost {it['lost']}"
            line += f" calls {it['calls']:.1f}+{it['hedges']:.2f} ms"
            for spread in filter(None, [it["wait_ms"], it["acknowledgement_ms"]]):
                line += " {p50:.1f}/{p99:.1f}/{worst:.0f}".format(**spread)
        print(line)


def show_fsync(folder):
    took = []
    with (folder / "synced").open("wb", buffering=0) as file:
        for _ in range(200):
            began = time.perf_counter()
            file.write(bytes(4096))
            os.fdatasync(file.fileno())
            took.append(1e3 * (time.perf_counter() - began))
    print(f"fsync ms {statistics.median(took):.2f}/{sorted(took)[197]:.2f}")


with tempfile.TemporaryDirectory() as name:
    folder = Path(name)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    show_fsync(folder)
    try:
        shoal("up", "--dir", folder / "cluster", "--servers", SERVERS, "--port", 12600)
        shoal(
            "import",
            CLUSTER,
            "--generate=payments",
            "--nodes",
            NODES,
            "--edges",
            20 * NODES,
            "--seed",
            SEED,
        )
        layout = json.loads((folder / "cluster/cluster.json").read_text())
        for case in CASES:
            play(case, folder, [it["pid"] for it in layout["servers"]])
    finally:
        shoal("down", "--dir", folder / "cluster")
    unchecked = ["--unchecked"] * ("UNCHECKED" in os.environ)
    shoal(
        "bench",
        "report",
        "--logs",
        folder / "logs",
        "--out",
        folder / "out",
        *unchecked,
        program=[SHOAL],
        check=False,
    )
    for path in sorted(folder.glob("out/*.json")):
        show(json.loads(path.read_text()))
