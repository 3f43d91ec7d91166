"""Shows where the time of many machines goes.

usage.py record > NAME.usage          on each machine, until it is killed
usage.py import FOLDER IMPORTER.log   the stages of an import
usage.py run FOLDER LABEL.json        the phases of a run of `shoal bench`
usage.py table FOLDER LABEL.json...   a row for each phase of those runs

FOLDER has every machine's record, named after its host. The importer needs SHOAL_LOG=info,shoal_cli=debug.
The machines' clocks must agree.
"""

import bisect
import json
import os
import re
import statistics
import sys
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from datetime import datetime
from pathlib import Path

ROLES = {b"serve": "server", b"import-worker": "worker", b"trainer": "trainer", b"writer": "writer"}
STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TICKS = os.sysconf("SC_CLK_TCK")
STAGE = r'(\S+Z) DEBUG .* stage: "(\w+)".* finished: (\[.*?\])'

Sample = dict[str, float]


def processes() -> Iterator[tuple[str, str, int, int]]:
    """Each of Shoal's processes: its id, its role, and its ticks in the program and the kernel."""
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            words = (folder / "cmdline").read_bytes().split(b"\0")
            fields = (folder / "stat").read_text().rpartition(")")[2].split()
        except OSError:
            continue
        if b"shoal" in words[0]:
            role = next((ROLES[it] for it in words if it in ROLES), "rest")
            yield folder.name, role, int(fields[11]), int(fields[12])


def machine() -> Sample:
    """The counters of the whole machine."""

    def lines(name: str) -> list[list[str]]:
        return [it.split() for it in Path("/proc", name).read_text().splitlines()]

    links = [it for it in lines("net/dev")[2:] if it[0] != "lo:"]
    disks = [it for it in lines("diskstats") if Path("/sys/block", it[2], "device").exists()]
    return dict(zip(STATES, map(int, lines("stat")[0][1:]), strict=False)) | {
        "time": time.time(),
        "received": max(int(it[1]) for it in links),
        "sent": max(int(it[9]) for it in links),
        "disk_bytes": 512 * sum(int(it[5]) + int(it[9]) for it in disks),
        "disk_busy_ms": sum(int(it[12]) for it in disks),
        "free_kib": next(int(it[1]) for it in lines("meminfo") if it[0] == "MemAvailable:"),
    }


def record() -> None:
    seen: dict[str, tuple[str, int, int]] = {}
    while True:
        running = {pid: (role, own, kernel) for pid, role, own, kernel in processes()}
        seen |= running
        ticks = Counter(trainers=sum(it[0] == "trainer" for it in running.values()))
        for role, own, kernel in seen.values():
            ticks.update({role: own, "kernel": kernel})
        print(json.dumps(machine() | ticks, separators=(",", ":")), flush=True)
        time.sleep(0.5)


class Machines:
    """The records of all machines that ran a server or a trainer."""

    def __init__(self, folder: str) -> None:
        self.records: dict[str, list[Sample]] = {}
        for path in Path(folder).rglob("*.usage"):
            samples = [json.loads(it) for it in path.read_text().split("\n")[:-1]]
            if samples[-1].keys() & {"server", "trainer"}:
                self.records[path.stem] = samples

    def used(self, name: str, spans: Iterable[tuple[float, float]]) -> Counter[str]:
        """How far one machine's counters rose in these spans of time."""
        samples, total = self.records[name], Counter[str]()
        for span in spans:
            for sign, moment in zip((-1, 1), span, strict=True):
                at = bisect.bisect(samples, moment, 1, len(samples) - 1, key=lambda it: it["time"])
                before, after = samples[at - 1 : at + 1]
                part = min(1, max(0, (moment - before["time"]) / (after["time"] - before["time"])))
                for key, value in after.items():
                    total[key] += sign * (before.get(key, 0) * (1 - part) + value * part)
        return total

    def shares(self, spans: list[tuple[float, float]], names: Iterable[str] = ()) -> str:
        """The cores' time in those spans by what took it, and each machine's traffic."""
        used = Counter[str]()
        for name in names or self.records:
            used.update(self.used(name, spans))
        ticks = sum(used[it] for it in STATES) or 1
        own = {it: used[it] for it in [*ROLES.values(), "rest", "kernel"]}
        waits = {it: used[it] for it in ("iowait", "steal", "idle")}
        others = {"other processes": ticks - sum(own.values()) - sum(waits.values())}
        parts = [
            f"{k} {v / ticks:.0%}" for k, v in (own | others | waits).items() if v > ticks / 200
        ]
        seconds = used["time"] or 1
        rates = [f"{it} {used[it] / seconds / 1e6:.0f} MB/s" for it in ("sent", "disk_bytes")]
        return ", ".join([*parts, *rates, f"disk busy {used['disk_busy_ms'] / seconds / 1e3:.0%}"])


def show_import(machines: Machines, log: str) -> None:
    runs: dict[str, list[tuple[float, list[float]]]] = {}
    for at, name, ends in re.findall(STAGE, Path(log).read_text()):
        finished = json.loads(ends)
        began = datetime.fromisoformat(at).timestamp() - finished[2]
        runs.setdefault(name, []).append((began, finished))
    print("| stage | runs | half, s | 90%, s | last, s | up to the 90% | busiest worker |")
    print("| --- " * 7 + "|")
    for name, own in runs.items():
        seconds = " | ".join(f"{sum(it[at] for _, it in own):.1f}" for at in range(3))
        shares = machines.shares([(began, began + it[1]) for began, it in own])
        spans = [(began, began + it[2]) for began, it in own]
        used = [machines.used(it, spans) for it in machines.records]
        work = [it["worker"] + it["kernel"] + it["steal"] for it in used]
        ratio = max(work) / (statistics.median(work) or 1)
        print(f"| {name} | {len(own)} | {seconds} | {shares} | {ratio:.2f} of the median |")


def show_run(machines: Machines, path: str) -> None:
    report = json.loads(Path(path).read_text())
    for phase in report["phases"]:
        began = report["began_unix_s"] + phase["from_s"]
        span = [(began, began + phase["seconds"])]
        order = sorted(machines.records, key=lambda it: machines.used(it, span)["idle"])
        print(f"{phase['phase']}: {machines.shares(span)}")
        for label, at in ("busiest", 0), ("90%", len(order) // 10), ("median", len(order) // 2):
            print(f"  {label}, {order[at]}: {machines.shares(span, [order[at]])}")


def show_table(machines: Machines, paths: list[str]) -> None:
    """The limit is the rate with no idle core, at the same cost for a batch."""
    print(
        "| run | phase | batches/s | limit | typical batch and slowest 1%, s"
        " | trainers' means: half, 90%, last, s | computing, sending, on disk, stolen, idle (%)"
        " | the last trainer's machine: the same, and its bytes sent over the mean"
        " | busiest server over the mean | CPU ms a batch: servers, trainers | MB a batch"
        " | typical write, s | failed reads |"
    )
    print("| --- " * 13 + "|")
    # The conductor numbers the trainers in the order of their hosts' names.
    hosts = [
        name
        for name, samples in sorted(machines.records.items())
        for _ in range(int(max(it["trainers"] for it in samples)))
    ]
    reports = [json.loads(Path(it).read_text()) for it in paths]
    for report in sorted(reports, key=lambda it: it["began_unix_s"]):
        for phase in report["phases"]:
            began = report["began_unix_s"] + phase["from_s"]
            span = [(began, began + phase["seconds"])]
            each = {it: machines.used(it, span) for it in machines.records}
            used = sum(each.values(), Counter[str]())
            means = [it["fetch_ms"] / 1e3 for it in (phase["trainers"] or {}).get("each", [])]
            means, cost, rate = means or [0], phase["per_batch"], phase["delivered_per_s"]
            last, ranked = hosts[means.index(max(means))], sorted(means)
            sent = each[last]["sent"] * len(each) / (used["sent"] or 1)
            cells = [
                report["label"],
                phase["phase"],
                f"{rate:.1f}",
                f"{rate / (1 - used['idle'] / sum(used[it] for it in STATES)):.0f}",
                ", ".join(f"{phase['wait_ms'][it] / 1e3:.1f}" for it in ("p50", "p99")),
                ", ".join(f"{ranked[(len(ranked) - 1) * it // 100]:.1f}" for it in (50, 90, 100)),
                percentages(used),
                f"{last}: {percentages(each[last])}; {sent:.2f}",
                f"{phase['busiest_server_over_mean']:.2f}",
                ", ".join(f"{cost['cpu_ms'][it]:.0f}" for it in ("servers", "trainers")),
                f"{cost['bytes'] / 1e6:.0f}",
                f"{phase['writes']['acknowledgement_ms']['p50'] / 1e3:.2f}",
                str(phase["failed"]),
            ]
            print(f"| {' | '.join(cells)} |")


def percentages(used: Counter[str]) -> str:
    """Computing, sending, on disk, stolen and idle. Sending is the kernel and other processes."""
    ticks, computing = sum(used[it] for it in STATES), sum(used[it] for it in ROLES.values())
    waits = [used[it] for it in ("iowait", "steal", "idle")]
    parts = [computing, ticks - computing - sum(waits), *waits]
    return ", ".join(f"{100 * it / (ticks or 1):.0f}" for it in parts)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["record"]:
            record()
        case ["import", folder, log]:
            show_import(Machines(folder), log)
        case ["run", folder, path]:
            show_run(Machines(folder), path)
        case ["table", folder, *paths]:
            show_table(Machines(folder), paths)
        case _:
            sys.exit(__doc__)
