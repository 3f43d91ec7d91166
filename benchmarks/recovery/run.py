"""Measures trainers on nine servers while a zone is rebuilt and returns, and the cluster doubles.

Writes go on, and a random sample of the batches is checked.
"""

import argparse
import csv
import json
import random
import shutil
import subprocess
import time
from pathlib import Path

SERVERS, ZONES = 9, 3
WARM_UP = 5
PERIODS = ["calm", "a zone is rebuilt", "it returns", "the cluster doubles"]


def play(options: argparse.Namespace, servers: dict[int, subprocess.Popen[bytes]]) -> None:
    addresses = [f"127.0.0.1:{options.port + it}" for it in range(2 * SERVERS)]
    cluster = f"--cluster {','.join(addresses[:SERVERS])}"

    def shoal(words: str) -> list[str]:
        return [options.shoal, *words.split()]

    def start(numbers: range) -> None:
        for it in numbers:
            words = f"serve {cluster} --listen {addresses[it]} --data {options.folder / str(it)}"
            with (options.out / f"server-{it}.log").open("a") as log:
                more = f"--zone zone-{it % ZONES} --replace-after 4s"
                servers[it] = subprocess.Popen(shoal(f"{words} {more}"), stderr=log)

    start(range(SERVERS))
    while subprocess.run(shoal(f"status {cluster}"), capture_output=True, check=False).returncode:
        time.sleep(0.2)
    graph = f"{cluster} --nodes {options.nodes} --edges {20 * options.nodes} --seed {options.seed}"
    subprocess.run(shoal(f"import --generate payments {graph}"), check=True, capture_output=True)
    words = f"bench {graph} --trainers {options.trainers} --edges-per-second {options.writes}"
    words += (
        f" --phases throughput --warm-up {WARM_UP}s --duration {options.seconds * len(PERIODS)}s"
    )
    words += f" --sockets-only --logs {options.folder / 'logs'} --check-later --label run"
    with subprocess.Popen(shoal(words), stderr=subprocess.PIPE, text=True) as load:
        began = next(float(it.split()[-1]) for it in load.stderr or () if "measured for" in it)

        def wait_for(period: int) -> None:
            time.sleep(max(began + period * options.seconds - time.time(), 0))

        zone = range(1, SERVERS, ZONES)
        wait_for(1)
        for it in zone:
            servers[it].kill()
            servers[it].wait()
        wait_for(2)
        start(zone)
        wait_for(3)
        start(range(SERVERS, 2 * SERVERS))
        load.communicate()


def print_rates(out: Path, seconds: int) -> None:
    with (out / "run.csv").open() as lines:
        batches = [it for it in csv.DictReader(lines) if it["what"] != "write"]
    began = min(float(it["due_s"]) for it in batches) + WARM_UP
    done = [float(it["done_s"]) - began for it in batches if it["outcome"] == "ok"]
    for period, name in enumerate(PERIODS):
        starts = range(period * seconds, (period + 1) * seconds, 2)
        rates = [sum(start <= it < start + 2 for it in done) / 2 for start in starts]
        print(f"{name}: {sum(rates) / len(rates):.1f} batches/s;", *map(round, rates))
    report = json.loads((out / "run.json").read_text())
    print({it: report[it] for it in ("batches_checked", "batches_wrong", "read_errors", "flaws")})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shoal", help="the `shoal` program")
    parser.add_argument("folder", type=Path, help="a new folder for the servers' data")
    parser.add_argument("out", type=Path, help="a new folder for the reports")
    parser.add_argument("--nodes", type=int, default=2_000_000, help="with 20 edges each")
    parser.add_argument("--trainers", type=int, default=8)
    parser.add_argument("--writes", type=int, default=200_000, help="edges a second")
    parser.add_argument("--seconds", type=int, default=20, help="for each period")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--port", type=int, default=7400)
    options = parser.parse_args()
    options.folder.mkdir(parents=True)
    options.out.mkdir(parents=True)
    servers: dict[int, subprocess.Popen[bytes]] = {}
    try:
        try:
            play(options, servers)
        finally:
            for server in servers.values():
                server.kill()
                server.wait()
        words = (
            f"bench report --logs {options.folder / 'logs'} --out {options.out} --check-sample 20"
        )
        checked = subprocess.run([options.shoal, *words.split()], capture_output=True, check=False)
    finally:
        shutil.rmtree(options.folder)
    print_rates(options.out, options.seconds)
    raise SystemExit(checked.returncode)


if __name__ == "__main__":
    main()
