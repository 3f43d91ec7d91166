"""Redraws every plot from the raw results: `make plots`.

`main` lists the plots. In a bar chart, runs whose labels differ only in a final number are repeats
of one bar. A timeline, LABEL.csv.gz beside LABEL.json, shows waits and throughput over time. Each
line of LABEL.events, `UNIX_TIME what happened`, is marked on it.
"""

import csv
import gzip
import json
import re
from collections import defaultdict
from pathlib import Path

import numpy as np
from matplotlib import rcParams
from matplotlib.figure import Figure

HERE = Path(__file__).parent
BLUE, ORANGE, RED, GREY = "#0072b2", "#e69f00", "#d55e00", "#8c8c8c"
LOADS = {"throughput": "full", "barrier": "full", "waits": "half", "overload": "double"}
# A fixed salt keeps a redrawn file the same, byte for byte.
rcParams.update({"svg.hashsalt": "shoal", "svg.fonttype": "none", "font.size": 9})


# The rows of the README's table, in its words, and the labels of their runs.
FULL_SIZE = {
    "beside servers, seeds from their own partition": "home",
    "the same, each batch from one community": "community",
    "beside servers, seeds from anywhere": "shuffled",
    "on machines of their own, seeds from anywhere": "apart-shuffled",
    "the first row with 16-bit features": "home-16-bit",
}


def save(figure: Figure, name: str) -> None:
    for axes in figure.axes:
        axes.spines[["top", "right"]].set_visible(False)
    (HERE / "plots").mkdir(exist_ok=True)
    figure.savefig(HERE / "plots" / f"{name}.svg", metadata={"Date": None})


def rates(folder: Path) -> dict[str, list[float]]:
    """The batches/s of the runs in a folder that have a number, by label."""
    found = defaultdict(list)
    for path in sorted(folder.glob("*.json")):
        content = json.loads(path.read_text())
        for run in content if isinstance(content, list) else [content]:
            if run.get("batches_per_s"):
                found[re.sub(r"-\d+$", "", run["label"])].append(run["batches_per_s"])
    return found


def draw_bars(name: str, bars: list[tuple[str, list[float], str]]) -> None:
    figure = Figure(figsize=(8, 0.8 + 0.3 * len(bars)), layout="constrained")
    axes = figure.subplots()
    for row, (_, runs, color) in enumerate(bars):
        median = float(np.median(runs))
        axes.barh(row, median, color=color)
        axes.plot(runs, [row] * len(runs), "k|")
        axes.text(max(runs), row, f"  {median:.0f}", va="center")
    axes.set_yticks(range(len(bars)), [label for label, _, _ in bars])
    axes.invert_yaxis()
    axes.margins(x=0.08)
    axes.set_xlabel("Batches/s at full load (the median; a mark for each run)")
    save(figure, name)


def draw_timeline(path: Path) -> None:
    label = path.name.removesuffix(".csv.gz")
    rows = list(csv.DictReader(gzip.decompress(path.read_bytes()).decode().splitlines()))
    due, done = (np.array([float(row[key]) for row in rows]) for key in ("due_s", "done_s"))
    write = np.array([row["what"] == "write" for row in rows])
    failed = np.array([row["outcome"] != "ok" for row in rows])
    batch = ~write & ~failed
    seconds = np.arange(int(due[~write].max()) + 1)

    def each_second(chosen: np.ndarray, percentile: float) -> list[float]:
        waits = (1e3 * (done - due)[chosen & (due // 1 == second)] for second in seconds)
        return [np.percentile(some, percentile) if len(some) else np.nan for some in waits]

    report = json.loads(path.with_name(f"{label}.json").read_text())
    load = " and ".join(dict.fromkeys(LOADS[phase["phase"]] for phase in report["phases"]))
    title = f"{report['servers']} servers, {report['trainers']} trainers, {report['seeds']} seeds"
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    waits, counts = figure.subplots(2, sharex=True, height_ratios=[3, 2])
    waits.plot(seconds, each_second(batch, 100), color=ORANGE, label="slowest batch")
    waits.plot(seconds, each_second(batch, 50), color=BLUE, label="median batch")
    if write.any():
        waits.plot(seconds, each_second(write, 100), color=GREY, lw=0.8, label="slowest write")
    waits.set(title=title, ylabel=f"Batch latency at {load} load (ms)", ylim=(0, None))
    for chosen, color, name in [(batch, BLUE, "delivered"), (failed, RED, "failed")]:
        if chosen.any():
            counts.plot(seconds[:-1], np.histogram(done[chosen], seconds)[0], color, label=name)
    counts.set(xlabel="seconds", ylabel="batches/s", ylim=(0, None))

    events = path.with_name(f"{label}.events")
    if events.exists():
        began = report["began_unix_s"]
        for line in events.read_text().splitlines():
            unix, what = line.split(maxsplit=1)
            for axes in (waits, counts):
                axes.axvline(float(unix) - began, color="k", lw=0.6, ls=":")
            at = waits.get_xaxis_transform()
            waits.text(
                float(unix) - began, 1, what, transform=at, rotation=90, va="top", ha="right"
            )
    for axes in (waits, counts):
        axes.legend(frameon=False, loc="upper left", bbox_to_anchor=(1, 1))
    save(figure, f"{path.parent.name}-{label}")


def draw_turnovers(path: Path) -> None:
    """A soak's summary. The band is a tenth either side of the mean from the third turnover on.

    For speed, that mean leaves out the turnovers with a fault.
    """
    rows = list(csv.DictReader(path.read_text().splitlines()))
    turnovers = np.array([int(row["turnover"]) for row in rows])
    faults = np.array([row["fault"] for row in rows])
    figure = Figure(figsize=(8, 5), layout="constrained")
    columns = [("memory_bytes", 1e9, "memory, GB"), ("disk_bytes", 1e9, "disk, GB")]
    columns += [("batches_per_s", 1, "batches/s"), ("p99_ms", 1, "p99 of a batch, ms")]
    for axes, (key, unit, name) in zip(figure.subplots(2, 2).flat, columns, strict=True):
        values = np.array([float(row[key]) / unit for row in rows])
        mean = np.nanmean(values[(turnovers > 2) & (key.endswith("_bytes") | (faults == ""))])
        axes.axhspan(0.9 * mean, 1.1 * mean, color=GREY, alpha=0.2, lw=0)
        axes.plot(turnovers, values, color=BLUE)
        for fault, marker in [("kill", "o"), ("wipe", "x")]:
            axes.plot(turnovers[faults == fault], values[faults == fault], marker, color=RED)
        axes.set(xlabel="turnovers of the window", ylabel=name, ylim=(0, None))
    figure.suptitle("A dot marks a server that was killed, and a cross one that was also wiped")
    save(figure, f"{path.parent.name}-turnovers")


def draw_full_size() -> None:
    runs = rates(HERE / "full-size")
    draw_bars("full-size", [(words, runs[label], BLUE) for words, label in FULL_SIZE.items()])


def main() -> None:
    draw_full_size()
    scaling = rates(HERE / "full-size/scaling")
    draw_bars("scaling", [(label, runs, BLUE) for label, runs in scaling.items()])
    draw_timeline(HERE / "full-size/faults.csv.gz")
    draw_timeline(HERE / "slowest-trainer/stragglers/second-faults.csv.gz")
    draw_timeline(HERE / "slowest-trainer/stragglers/second-killed.csv.gz")
    draw_turnovers(HERE / "lasting/soak/turnovers.csv")


if __name__ == "__main__":
    main()
