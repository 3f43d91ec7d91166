"""What the peers' scripts share: the job, and timing trainers that take batches without a pause."""

import ctypes
import multiprocessing
import os
import signal
import sys
import time
from pathlib import Path

import numpy as np
import torch

BATCH_SIZE, FANOUTS = 1024, [15, 10, 5]
TRAINERS = int(os.environ.get("TRAINERS", 16))
START_SECONDS = 300
WARM_UP_SECONDS = int(os.environ.get("WARM_UP", 10))
MEASURED_SECONDS = int(os.environ.get("DURATION", 30))
PR_SET_PDEATHSIG = 1

libc, processes = ctypes.CDLL(None, use_errno=True), multiprocessing.get_context("fork")
torch.set_num_threads(1)


def load(name):
    """One of the arrays that `arrays.py` left in the folder that is the script's first argument."""
    return torch.from_numpy(np.load(Path(sys.argv[1], f"{name}.npy")))


def features(nodes, dim):
    """Rows of float32. A peer's speed does not depend on what they hold."""
    return torch.rand(1024, dim).repeat(nodes // 1024 + 1, 1)[:nodes]


def edge_index():
    degrees = load("starts").diff()
    return torch.stack([load("neighbors").long(), torch.repeat_interleave(degrees)])


def fork(work, *arguments):
    """Runs `work` in a process that dies with this one, and returns the process's id."""
    if pid := os.fork():
        return pid
    libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    try:
        work(*arguments)
    except BaseException:
        sys.excepthook(*sys.exc_info())
    os._exit(1)


class Run:
    """One measurement. Make it before the trainers are forked."""

    def __init__(self):
        self._all_started = processes.Barrier(TRAINERS + 1, timeout=START_SECONDS)
        self._logs = processes.Queue()

    def train(self, sizes):
        """Runs one trainer. `sizes` yields the number of rows in each batch, once it is whole."""
        try:
            next(sizes)
        except BaseException:
            self._all_started.abort()
            raise
        self._all_started.wait()
        log, asked = [], time.monotonic()
        end = asked + WARM_UP_SECONDS + MEASURED_SECONDS + 1
        # A trainer goes on to the end, so that all the others are measured under the full load.
        for rows in sizes:
            now = time.monotonic()
            log.append((now, now - asked, rows))
            if asked < end <= now:
                self._logs.put(list(log))
            asked = now

    def report(self, label):
        """Prints a line as in runs.csv. The CPU time is all that was spent on this run's cores."""
        self._all_started.wait()
        time.sleep(WARM_UP_SECONDS)
        began, busy = time.monotonic(), _busy_seconds()
        time.sleep(MEASURED_SECONDS)
        ended, busy = time.monotonic(), _busy_seconds() - busy
        log = np.concatenate([self._logs.get(timeout=60) for _ in range(TRAINERS)])
        _, waits, rows = log[(began < log[:, 0]) & (log[:, 0] <= ended)].T
        rate, number = len(rows) / (ended - began), os.environ.get("ROUND", "")
        figures = 1000 * busy / len(rows), *np.percentile(1000 * waits, [50, 99]), rows.mean()
        print(f'"{label}"', number, f"{rate:.1f}", *(f"{it:.0f}" for it in figures), sep=",")


def measure_in_local_memory(label, one_pass):
    """Forks the trainers, which share the graph. `one_pass(rank)` yields the sizes of batches."""

    def sizes(rank):
        torch.manual_seed(rank)
        while True:
            yield from one_pass(rank)

    run = Run()
    for rank in range(TRAINERS):
        fork(run.train, sizes(rank))
    run.report(label)


def _busy_seconds():
    ours, ticks = {f"cpu{core}" for core in os.sched_getaffinity(0)}, 0
    for name, *counts in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in ours:
            user, nice, system, _idle, _iowait, irq, softirq = map(int, counts[:7])
            ticks += user + nice + system + irq + softirq
    return ticks / os.sysconf("SC_CLK_TCK")
