"""Measures halos on a tenth of L: 64 servers, and a tenth of the nodes, edges, seeds and writes.

run.py SHOAL DIR import; then none, rows, boundary-lists and hub-lists; then report.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

shoal, folder, step = sys.argv[1:]
cluster, where = f"{folder}/cluster", ["--cluster", "127.0.0.1:7400"]
LAYOUTS = {
    "apart-shuffled": "--sockets-only --phases waits,one-seed",
    "apart-home": "--sockets-only --phases waits --seeds home",
    "beside-shuffled": "--cache-pool 3 --phases waits",
    "beside-home": "--cache-pool 3 --phases waits --seeds one-partition",
}
BENCH = "bench --size M --seed 1 --trainers 3 --edges-per-second 20000 --throughput 80 --check-later"


def run(*args, **env):
    subprocess.run([shoal, *args], check=True, env=os.environ | env, stdout=subprocess.DEVNULL)


def server_seconds():
    servers = json.loads(Path(cluster, "cluster.json").read_text())["servers"]
    stats = [Path(f"/proc/{one['pid']}/stat").read_text().split() for one in servers]
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / 100


def measure(label, arguments, env):
    command = [shoal, *BENCH.split(), *where, *arguments.split(), "--label", label]
    command += ["--logs", f"{folder}/logs", "--warm-up", "3s", "--duration", "4s"]
    env = os.environ | env | {"SHOAL_BATCH_SIZE": "102"}
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen(command, env=env, **pipes) as bench:
        for line in bench.stdout:
            if line.startswith("waits: measured"):
                time.sleep(max(0, float(line.split()[-1]) - time.time()))
                before = server_seconds()
                time.sleep(4)
                print(label, "server cores", round((server_seconds() - before) / 4, 2), flush=True)


if step == "report":
    run("bench", "report", "--logs", f"{folder}/logs", "--out", folder, SHOAL_BATCH_SIZE="102")
    sys.exit()
try:
    run("up", "--dir", cluster, "--servers", "64", "--port", "7400", SHOAL_HALO=step)
    if step == "import":
        graph = "--generate payments --nodes 5000000 --edges 100000000 --seed 1"
        run("import", *where, *graph.split())
        sys.exit()
    # Until the halos are filled.
    time.sleep(4)
    while True:
        before = server_seconds()
        time.sleep(1)
        if server_seconds() - before < 2.5:
            break
    status = json.loads(subprocess.check_output([shoal, "status", "--json", *where]))
    beside = str(status["partitions"][0]["replicas"][0]["server"])
    for used in {"none": ["nothing", "lists"], "rows": ["rows"]}.get(step, ["lists"]):
        for layout, arguments in LAYOUTS.items():
            env = {"SHOAL_USE_HALO": used, "SHOAL_BESIDE": beside}
            measure(f"{step}-{used}-{layout}", arguments, env)
finally:
    run("down", "--dir", cluster)
