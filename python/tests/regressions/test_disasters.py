"""Random disasters, under writes, on clusters that have grown, shrunk and replaced servers.

After `shoal restore`, each graph must have exactly the writes up to the epoch that was printed for
it, and no file may be gone. `SHOAL_DISASTERS=100` plays that many seeds.
"""

import itertools
import os
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import shoal
from cluster import eventually
from restores import (
    assert_set_aside,
    contents,
    members,
    numbers,
    restore,
    write_nodes,
    written_nodes,
)

NAMES = ["default", "second"]
IMPORTED, FIRST, DIM = 300, 5000, 4096


class Writer:
    """Creates nodes in one graph until it is stopped, through every outage."""

    def __init__(self, cluster, name):
        self.graph = cluster.connect(graph=name, timeout=2)
        self.epochs, self.in_doubt = {}, set()

    def run(self, stop):
        for id in itertools.count(FIRST):
            try:
                self.epochs |= write_nodes(self.graph, [id])
            except shoal.Error:
                self.in_doubt.add(id)
            if stop.wait(0.05):
                return

    def await_writes(self):
        wanted = len(self.epochs) + 3
        eventually(lambda: len(self.epochs) >= wanted)


class Story:
    def __init__(self, servers, rng):
        founders = rng.choice([3, 4, 5])
        self.cluster, self.rng = servers(founders + 4, founders=founders), rng
        self.running = set(range(founders))
        self.spare = list(range(founders, founders + 4))
        self.cluster.up(*self.running)
        for name in NAMES:
            self.cluster.load(IMPORTED, 1000, DIM, "--graph", name, "--partitions", 2)

    def settle(self):
        def is_settled():
            status = self.cluster.status()
            if not (status and status["healthy"]):
                return False
            # With a seat yet to be filled, the victims might not be a majority when they die.
            number = numbers(self.cluster, status)
            seated = {number.get(id) for id in status["catalog"]["members"]} & self.running
            return set(number.values()) == self.running and len(seated) == min(5, len(number))

        eventually(is_settled)

    def grow(self):
        self.running.add(server := self.spare.pop(0))
        self.cluster.start(server, cluster=self.cluster.address)

    def shrink(self):
        if len(self.running) == 3:
            self.grow()
            self.settle()
        server = self.rng.choice(sorted(self.running))
        ids = {number: id for id, number in numbers(self.cluster, self.cluster.status()).items()}
        self.cluster.must("server", "remove", ids[server])
        self.running.remove(server)
        self.cluster.kill(server)

    def replace(self):
        server = self.rng.choice(sorted(self.running))
        self.cluster.kill(server)
        self.cluster.wipe(server)
        self.cluster.start(server, cluster=self.cluster.address)

    def placement(self):
        """For each partition, the servers that have it, and whether one of them is giving it up."""
        for name in NAMES:
            status = self.cluster.status("--graph", name)
            number = numbers(self.cluster, status)
            for partition in status["partitions"]:
                replicas = [number[it["server"]] for it in partition["replicas"]]
                yield set(replicas[:3]), len(replicas) > 3

    def still_spares(self, victims):
        """Whether each partition has stayed on some other server, although replicas are moving."""
        pairs = zip(self.placed, self.placement(), strict=True)
        return all(len((then & now) - victims) > is_moving for then, (now, is_moving) in pairs)

    def choose_victims(self):
        """A majority of the members, such that a log and a replica of each partition are left."""
        seated = members(self.cluster)
        placed = self.placed = [held for held, _ in self.placement()]
        options = list(itertools.combinations(seated, len(seated) // 2 + 1))
        self.rng.shuffle(options)
        sparing = (set(it) for it in options if not any(held <= set(it) for held in placed))
        if victims := next(sparing, None):
            return victims, set(seated) - victims, set()
        # Any majority would take a partition with it, so these lose only the catalog's files.
        return set(), set(seated) - set(options[0]), set(options[0])

    def burst(self):
        """Writes enough for a checkpoint in each partition."""
        graph = self.cluster.connect()
        for _ in range(8):
            graph.write(ids=np.arange(IMPORTED), x=np.ones((IMPORTED, DIM), "f4"))


@pytest.mark.parametrize("seed", range(int(os.environ.get("SHOAL_DISASTERS", "3"))))
def test_exactly_the_writes_up_to_the_printed_epoch_survive(servers, seed):
    rng = random.Random(seed)
    story = Story(servers, rng)
    cluster, stop = story.cluster, threading.Event()
    writers = {name: Writer(cluster, name) for name in NAMES}
    with ThreadPoolExecutor() as pool:
        running = [pool.submit(writer.run, stop) for writer in writers.values()]
        try:
            for change in rng.sample([story.grow, story.grow, story.shrink, story.replace], 3):
                change()
                story.settle()
            wiped, survivors, forgetful = story.choose_victims()
            # A survivor may have been down for a while, so that its log and replicas are behind.
            laggards = {rng.choice(sorted(survivors))} if rng.random() < 0.7 else set()
            cluster.kill(*laggards)
            if rng.random() < 0.5:
                story.burst()
            for writer in writers.values():
                writer.await_writes()

            if not story.still_spares(wiped):
                wiped, forgetful = set(), wiped
            others = sorted(story.running - wiped - forgetful - laggards)
            restarted = laggards | forgetful | {it for it in others if rng.random() < 0.6}
            cluster.kill(*wiped, *restarted)
            cluster.wipe(*wiped)
            for server in forgetful:
                shutil.rmtree(cluster.data(server) / "catalog")
            files = {it: contents(cluster.data(it), "graphs/**/*") for it in restarted}
            gone = {it for it in wiped if rng.random() < 0.2 and len(story.running) > 4}
            cluster.start(*wiped - gone, *restarted, cluster=cluster.address)
            printed = restore(cluster, *gone, *set(cluster.all) - story.running)
            cluster.start(*gone, cluster=cluster.address)
        finally:
            stop.set()
        for future in running:
            future.result()

    eventually(cluster.is_healthy)
    for name, writer in writers.items():
        kept = {id for id, epoch in writer.epochs.items() if epoch <= printed[name]}
        assert written_nodes(cluster, FIRST, name) - writer.in_doubt == kept
        assert cluster.status("--graph", name)["epoch"] == printed[name]
    for server, before in files.items():
        assert_set_aside(cluster, server, before)
