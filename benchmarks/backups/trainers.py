"""Measures H's trainers alone and beside `--follow`, in turns. It needs root."""

import argparse
import json
import os
import random
import subprocess
import sys
from pathlib import Path

from machines import running_s3

sys.path.append(str(Path(__file__).parents[1]))
from history.run import SLICED, Cluster

URL = "s3://bucket/h"


def measure(cluster: Cluster, options: argparse.Namespace) -> None:
    cluster.restart(options.memory << 20)
    place, rules = f"--cluster {cluster.address}", "--with-times=history --row-step=86400000"
    backup = f"backup {place} --to {URL}"
    load = f"import {place} --generate payments {cluster.graph} --partitions 6 {rules}"
    for words in load, backup:
        subprocess.run(cluster.shoal(words), check=True)
    (cluster.folder / "logs").mkdir()
    train = f"{SLICED} 7 --edges-per-second {8000 // options.divisor}"
    for at, turn in enumerate(options.turns.split(",")):
        argv = cluster.shoal(f"{backup} --follow") if turn == "beside" else ["sleep", "1h"]
        with subprocess.Popen(argv, stdout=subprocess.DEVNULL) as follower:
            try:
                cluster.bench(f"{at}-{turn}", train).wait()
                assert follower.poll() is None
            finally:
                follower.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shoal", help="the `shoal` program")
    parser.add_argument("folder", type=Path, help="a new folder for the servers and the store")
    parser.add_argument("out", type=Path, help="a new folder for the reports")
    parser.add_argument("--memory", type=int, default=750, help="MiB for a server and its worker")
    parser.add_argument("--divisor", type=int, default=1, help="of the nodes and edges")
    parser.add_argument("--seconds", type=int, default=20, help="for each turn")
    parser.add_argument("--warm-up", type=int, default=6, help="seconds before each")
    parser.add_argument("--turns", default="alone,beside,beside,alone,alone,beside")
    parser.set_defaults(seed=random.randrange(1 << 30), port=7400, keep=False, bench="")
    options = parser.parse_args()
    for folder in options.folder, options.out:
        folder.mkdir(parents=True)
    cluster = Cluster(options)
    try:
        with running_s3((options.folder / "store").resolve()) as s3:
            os.environ.clear()
            os.environ.update(s3.env, SHOAL_BACKUP_TO=URL)
            measure(cluster, options)
        words = f"bench report --logs {options.folder}/logs --out {options.out} --check-sample 10"
        checked = subprocess.run(cluster.shoal(words), stdout=subprocess.DEVNULL, check=False)
    finally:
        cluster.close()
    print("turn: batches/s; checked, wrong, failed")
    for path in sorted(options.out.glob("*.json")):
        report = json.loads(path.read_text())
        counts = [report[it] for it in ("batches_checked", "batches_wrong", "read_errors")]
        rate = report["phases"][0]["delivered_per_s"]
        print(f"{path.stem}: {rate:.2f};", counts, *(it[:60] for it in report["flaws"]))
    raise SystemExit(checked.returncode)


if __name__ == "__main__":
    main()
