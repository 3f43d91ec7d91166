"""Backs up H to SeaweedFS on loopback while trainers read, and restores it.

It needs root, `weed` on the PATH, and 35 GB in FOLDER. Every batch is checked.
"""

import argparse
import json
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

from pyarrow.fs import FileSelector

sys.path.extend(str(Path(__file__).parents[2] / it) for it in ("benchmarks", "python/tests"))
from history.run import SLICED, Cluster

from s3_server import S3Server

URL = "s3://bucket/h"


def measure(cluster: Cluster, store: S3Server, options: argparse.Namespace) -> dict[str, float]:
    def seconds(words: str) -> float:
        began = time.monotonic()
        subprocess.run(cluster.shoal(words), check=True, env=store.env, stdout=subprocess.DEVNULL)
        return time.monotonic() - began

    def start() -> None:
        for step in (cluster.start, cluster.wait_until_ready):
            for server in range(3):
                step(server)

    def stored(*marks: str) -> int:
        """The bytes of the objects whose names have any of these."""
        objects = store.files.get_file_info(FileSelector("bucket", recursive=True))
        return sum(it.size or 0 for it in objects if any(mark in it.path for mark in marks))

    def sizes() -> tuple[int, int, int, int]:
        """The bytes of the store, of one copy of the graph, of the log and of sealed files."""
        status = subprocess.run(cluster.shoal(f"status {place} --json"), capture_output=True)
        held = json.loads(status.stdout)["servers"][0]["disk_bytes"]
        return stored(""), held, stored("/log/"), stored("_sealed", "_segment", "_tally")

    def train(label: str) -> None:
        cluster.bench(label, f"{SLICED} 7 --edges-per-second {8000 // options.divisor}").wait()

    place = f"--cluster {cluster.address}"
    backup = f"backup {place} --to {URL}"
    cluster.limit(options.memory << 20)
    start()
    rules = "--partitions 3 --with-times=history --row-step=86400000"
    seconds(f"import {place} --generate payments {cluster.graph} {rules}")
    (cluster.folder / "logs").mkdir()
    took = seconds(backup)
    figures = {"GB": sizes()[0] / 1e9, "first backup, MB/s": sizes()[0] / took / 1e6}

    train("1-alone")
    command = cluster.shoal(f"{backup} --follow")
    with subprocess.Popen(command, env=store.env, stdout=subprocess.PIPE) as follower:
        try:
            follower.stdout.readline()
            before = sizes()
            # These two write a day of edges.
            train("2-beside")
            train("3-beside")
            time.sleep(3)
        finally:
            follower.kill()
    seconds(backup)
    names = "a day's upload", "growth of one copy", "log", "sealed files"
    for name, old, new in zip(names, before, sizes(), strict=True):
        figures[f"{name}, MB"] = (new - old) / 1e6
    train("4-alone")
    seconds(backup)
    newest = sizes()[1]

    for server in range(3):
        cluster.kill(server)
        shutil.rmtree(cluster.folder / str(server))
    start()
    figures["store, MB/s"] = sizes()[0] / seconds(f"backup --to {URL} --verify") / 1e6
    took = seconds(f"restore {place} --from {URL} --scratch {cluster.folder}")
    figures["restore, MB/s"] = newest / took / 1e6
    options.warm_up, options.seconds = 1, 3
    train("5-restored")
    return {name: round(value, 1) for name, value in figures.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shoal", help="the `shoal` program")
    parser.add_argument("folder", type=Path, help="a new folder for the servers and the store")
    parser.add_argument("out", type=Path, help="a new folder for the reports")
    parser.add_argument("--memory", type=int, default=750, help="MiB for each server")
    parser.add_argument("--divisor", type=int, default=1, help="of the nodes and edges")
    parser.add_argument("--seconds", type=int, default=28, help="for each rate")
    parser.add_argument("--port", type=int, default=7400)
    parser.set_defaults(seed=random.randrange(1 << 30), warm_up=8, keep=False)
    options = parser.parse_args()
    for folder in (options.folder / "store", options.out):
        folder.mkdir(parents=True)
    cluster, store = Cluster(options), S3Server((options.folder / "store").resolve())
    store.start()
    try:
        store.wait()
        store.files.create_dir("bucket")
        print(measure(cluster, store, options), flush=True)
        words = f"bench report --logs {options.folder / 'logs'} --out {options.out}"
        checked = subprocess.run(cluster.shoal(words), stdout=subprocess.DEVNULL, check=False)
    finally:
        store.kill()
        cluster.close()
    print("run: batches/s; checked, wrong, failed")
    for path in sorted(options.out.glob("*.json")):
        report = json.loads(path.read_text())
        counts = [report[it] for it in ("batches_checked", "batches_wrong", "read_errors")]
        rate = report["phases"][0]["delivered_per_s"]
        print(f"{path.stem}: {rate:.2f};", counts, *(it[:60] for it in report["flaws"]))
    raise SystemExit(checked.returncode)


if __name__ == "__main__":
    main()
