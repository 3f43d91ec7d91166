"""Restores of a cluster that takes writes, each disturbed at a random moment."""

import itertools
import os
import random
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import shoal
from cluster import BIN

FIRST, WRITERS, TURNS = 1000, 3, 14
HARMS = ["kill one", "pause one", "kill all", "kill the command", "kill both", "a second restore"]


def rows(ids):
    return np.repeat(np.asarray(ids, np.float32)[:, None], 4, axis=1)


class Record:
    """What writers were told, and how many nodes readers found in each epoch of each history."""

    def __init__(self, cluster):
        self.cluster, self.is_over = cluster, threading.Event()
        self.acknowledged, self.refused, self.sizes = {}, set(), {}

    def connections(self):
        while not self.is_over.wait(0.05):
            try:
                yield self.cluster.connect(timeout=2)
            except shoal.Error:
                continue

    def write(self, number):
        ids = itertools.count(FIRST + number, WRITERS)
        for graph in self.connections():
            while not self.is_over.wait(0.01):
                id = next(ids)
                try:
                    ack = graph.write(src=[id], dst=[0], ids=[id], x=rows([id]))
                    self.acknowledged[id] = (str(ack.history), ack.epoch)
                except shoal.WriteInDoubt:
                    continue
                except shoal.Unavailable:
                    self.refused.add(id)
                except shoal.OtherHistory:
                    break

    def read(self):
        for graph in self.connections():
            try:
                batch = graph.sample([0], [-1], 0)
            except shoal.Error:
                continue
            new = batch.n_id >= FIRST
            assert (batch.x[new] == rows(batch.n_id[new])).all()
            size = self.sizes.setdefault((str(batch.history), batch.epoch), len(batch.n_id))
            assert size == len(batch.n_id)


def becomes_healthy(cluster):
    """Whether the cluster is healthy for two seconds on end, within a minute."""
    end, since = time.monotonic() + 60, time.monotonic()
    while time.monotonic() < end:
        if not cluster.is_healthy():
            since = time.monotonic()
        if time.monotonic() > since + 2:
            return True
        time.sleep(0.2)
    return False


def disturb_a_restore(cluster, harm, rng):
    argv = [BIN / "shoal", "restore", "--yes", "--cluster", cluster.address]
    piped = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    commands, one = [subprocess.Popen(argv, **piped)], rng.choice(cluster.all)
    time.sleep(0.01 * 50 ** rng.random())
    killed = {"kill one": [one], "kill both": [one], "kill all": cluster.all}.get(harm, [])
    cluster.kill(*killed)
    if harm in ("kill the command", "kill both"):
        commands[0].kill()
    if harm == "pause one":
        cluster.pause(one)
    if harm == "a second restore":
        commands.append(subprocess.Popen(argv, **piped))
    time.sleep(rng.choice([0.2, 2, 8]))
    cluster.resume(one)
    cluster.start(*killed)
    return [(it.communicate(timeout=120)[0][-300:], it.returncode) for it in commands]


@pytest.mark.parametrize("size", [3, 5])
def test_o6_a_disturbed_restore_loses_no_write_while_every_disk_is_intact(servers, size):
    seed = int(os.environ.get("SHOAL_PROBE_SEED", "1"))
    cluster, rng = servers(size).up().load(), random.Random(seed + size)
    record = Record(cluster)
    with ThreadPoolExecutor(WRITERS + 1) as pool:
        clients = [pool.submit(record.write, it) for it in range(WRITERS)]
        clients.append(pool.submit(record.read))
        try:
            for turn in range(TURNS):
                harm = rng.choice(HARMS)
                said = disturb_a_restore(cluster, harm, rng)
                print(turn, harm, said)
                assert becomes_healthy(cluster), (turn, harm, said, cluster.status())
                assert all(map(cluster.is_running, cluster.all))
        finally:
            record.is_over.set()
    for client in clients:
        client.result()
    graph = cluster.connect()
    graph.write(src=[1], dst=[2])
    found = Counter(graph.sample([0], [-1], 0).n_id.tolist())
    lost = {id: ack for id, ack in record.acknowledged.items() if id not in found}
    histories = {history for history, _ in record.acknowledged.values()}
    print(f"{len(record.acknowledged)} writes in {len(histories)} histories")
    assert lost == {}
    assert record.refused & set(found) == set()
