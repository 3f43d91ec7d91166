"""What overloaded servers deliver: taskset -c 0-7 python overload.py [TRAINERS...]

Eight servers share the first core, which four trainers fill. Each trainer is a process on the other
cores, with a loader of two batches. All start at once, and every error counts, from the start.
There are no writes, and the batches are not checked. It prints a line of JSON for each number.
"""

import json
import multiprocessing
import os
import subprocess
import sys
import time
import warnings
from collections import Counter
from pathlib import Path

import numpy as np

import shoal

NODES, WARM_UP_SECONDS = 1_000_000, 4
SERVERS_CORE, *OTHER_CORES = sorted(os.sched_getaffinity(0))


def train(address: str, seeds: np.ndarray, begins: float, ends: float) -> tuple[int, list[str]]:
    """How many batches came between two times, and the errors."""
    warnings.simplefilter("ignore")
    graph = shoal.connect(address, same_host=False, cache_bytes=0, timeout=30)
    batches, errors = 0, []
    while time.time() < ends:
        try:
            for _ in shoal.Loader(
                graph, [15, 10, 5], seeds, batch_size=1024, timeout=5, prefetch=2
            ):
                if time.time() >= ends:
                    break
                batches += time.time() >= begins
        except shoal.Error as error:
            errors.append(str(error))
    return batches, errors


def measure(address: str, ids: np.ndarray, trainers: int) -> None:
    seconds, begins = 6 + trainers // 8, time.time() + WARM_UP_SECONDS + trainers / 20
    pick = np.random.default_rng().choice
    jobs = [
        (address, pick(ids, 100 * 1024, replace=False), begins, begins + seconds)
        for _ in range(trainers)
    ]
    with multiprocessing.get_context("fork").Pool(trainers) as pool:
        batches, errors = zip(*pool.starmap(train, jobs, chunksize=1), strict=True)
    failed = Counter(error for own in errors for error in own)
    line = {"trainers": trainers, "batches_per_s": round(sum(batches) / seconds, 1)}
    line |= {"least": min(batches), "median": np.median(batches), "most": max(batches)}
    print(json.dumps(line | {"errors": failed.total(), "some": list(failed)[:3]}), flush=True)


if __name__ == "__main__":
    os.sched_setaffinity(0, [SERVERS_CORE])
    with shoal.local(servers=8) as cluster:
        os.sched_setaffinity(0, OTHER_CORES)
        command = [Path(sys.executable).with_name("shoal"), "import", "--cluster", cluster.address]
        command += f"--generate payments --nodes {NODES} --edges {20 * NODES} --dim 16".split()
        subprocess.run(command, check=True, capture_output=True)
        ids = np.concatenate(list(shoal.connect(cluster.address, timeout=30).ids()))
        for trainers in sys.argv[1:] or [4, 40, 160, 4]:
            measure(cluster.address, ids, int(trainers))
