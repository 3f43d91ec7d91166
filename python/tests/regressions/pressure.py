"""No legal request kills a server, and what fills up empties again.

Servers in real control groups, with small disks, take random writes and reads of up to the
documented sizes, while one of them is dead or paused. A run takes about two minutes, so these
tests are left to `make pressure`. A seed fixes the graph, the requests and the faults, but not
their timing.
"""

import itertools
import os
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest

import shoal
from cluster import eventually
from hazards import limit_memory, loop_disks
from test_budget import MIB, edges, is_acknowledged, new_pairs, rows, settle
from uneven import HUB, HUB_EDGES, Clients, Payments

pytestmark = pytest.mark.isolated

SEEDS = [int(seed) for seed in os.environ.get("PRESSURE_SEEDS", "1").split(",")]
# The disk that goes with each limit on memory, both in MiB.
DISKS = {500: 700, 1024: 1500, 4096: 4000}
LARGEST_WRITE = 64 * MIB
# The sizes of writes are spread over this many doublings. Larger servers need more to fill them.
DOUBLINGS = {500: 9, 1024: 6, 4096: 2}
WRITERS, READERS = 6, 2
PHASE_SECONDS = 12
NODES = 30_000
# Each write has this many ids to itself, for the nodes that it creates.
IDS_A_WRITE = 10_000_000


@pytest.fixture(autouse=True)
def _audited(monkeypatch):
    """A server stops as soon as some work takes more memory than was reserved for it."""
    monkeypatch.setenv("SHOAL_AUDIT_MEMORY", "1")


def watch(cluster, seconds=0, dead=()):
    """Waits, and then checks that only the servers that the test has killed are dead."""
    time.sleep(seconds)
    ended = {n: it.returncode for n, it in cluster.processes.items() if it.poll()}
    assert set(ended) == set(dead), f"the servers' exit codes are {ended}"


class Cramped:
    """Servers that have this much memory, and half of whose disks is taken by another file."""

    def __init__(self, cluster, mebibytes):
        self.cluster, self.mebibytes = cluster, mebibytes
        loop_disks(cluster, 2 * DISKS[mebibytes])
        self.groups = limit_memory(cluster, mebibytes)
        cluster.up()
        for server in cluster.all:
            with (cluster.data(server) / "other").open("wb") as other:
                os.posix_fallocate(other.fileno(), 0, DISKS[mebibytes] * MIB)

    def make_room(self):
        for server, group in enumerate(self.groups):
            (group / "memory.limit_in_bytes").write_text(str(3 * self.mebibytes * MIB))
            (self.cluster.data(server) / "other").unlink()

    def watch(self, seconds=0, dead=()):
        watch(self.cluster, seconds, dead)


class Workload:
    """A random graph, and its clients. Each write creates a *witness* node, to show its fate."""

    def __init__(self, cluster, seed):
        self.cluster, self.seed, rng = cluster, seed, np.random.default_rng(seed)
        self.dim, self.edge_dim = int(rng.choice([1, 64, 1022])), int(rng.choice([0, 0, 16]))
        self.is_timed, directed = (rng.random(2) < 0.4).tolist()
        nodes = {"id": np.arange(NODES), "x": np.zeros((NODES, self.dim), np.float32)}
        links, options = edges(10 * NODES, NODES), {"directed": directed}
        if self.is_timed:
            nodes["t"], links["t"], options["time"] = nodes["id"] * 0, links["src"] * 0, "t"
        if self.edge_dim:
            links["a"], options["edge_attr"] = np.ones((10 * NODES, self.edge_dim), "f4"), "a"
        partitions = int(rng.choice([1, 5, 12]))
        shoal.import_graph(cluster.address, nodes, links, partitions=partitions, **options)
        print(f"{len(cluster.all)} servers, {partitions} partitions, dim {self.dim}, {options}")
        self.numbers, self.stop = itertools.count(1), threading.Event()
        self.acknowledged, self.refused, self.outcomes = [], [], Counter()

    def compose(self, rng, witness, size):
        """A write of up to `size` bytes, of a kind that takes much memory for its size."""
        row = 8 + 4 * self.dim + 8 * self.is_timed
        edge = 16 + 4 * self.edge_dim + 8 * self.is_timed
        size, kind = max(size - row, 0), rng.choice(["edges", "hub", "rows", "nodes", "missing"])
        ids, ends, write = np.arange(0), np.zeros((2, 0), int), {}
        if kind == "rows":
            ids = rng.permutation(NODES)[: size // row]
        elif kind == "nodes":
            ids = witness + 1 + np.arange(size // row)
        elif kind == "missing":
            ends = witness + 1 + np.arange(size // (edge + 2 * row) * 2).reshape(2, -1)
            write["create_missing"] = True
        else:
            ends = rng.integers(NODES, size=(2, size // edge))
            ends[0] *= kind != "hub"
        ids, count = np.append(ids, witness), ends.shape[1]
        write |= {"ids": ids, "x": np.ones((len(ids), self.dim), np.float32)}
        if self.is_timed:
            now = witness // IDS_A_WRITE
            write |= {"time": np.full(count, now), "row_time": np.full(len(ids), now)}
        if self.edge_dim:
            write["edge_attr"] = np.ones((count, self.edge_dim), np.float32)
        return write | {"src": ends[0], "dst": ends[1]}

    def write(self, number, doublings):
        graph, rng = self.cluster.connect(timeout=15), np.random.default_rng([self.seed, number])
        while not self.stop.is_set():
            witness = next(self.numbers) * IDS_A_WRITE
            size = int(LARGEST_WRITE / 2 ** max(rng.uniform(-1, doublings), 0))
            try:
                graph.write(**self.compose(rng, witness, size))
                self.acknowledged.append(witness)
            except shoal.WriteInDoubt:
                self.outcomes["writes in doubt"] += 1
            except (shoal.Unavailable, shoal.InvalidArgument) as error:
                self.note("writes", error, "is too small")
                self.refused.append(witness)

    def read(self, number):
        graph = self.cluster.connect(timeout=15, cache_bytes=0, same_host=number % 2 == 0)
        rng = np.random.default_rng([self.seed, WRITERS + number])
        while not self.stop.wait(0.2):
            seeds = rng.permutation(NODES)[: int(NODES ** rng.random())]
            try:
                if rng.random() < 0.5:
                    graph.features(seeds)
                else:
                    graph.sample(np.union1d(seeds[:1024], [0]), [-1], features=self.dim == 1)
                self.outcomes["reads answered"] += 1
            except (shoal.Unavailable, shoal.InvalidArgument) as error:
                self.note("reads", error, "memory")

    def note(self, calls, error, excuse):
        """Counts a refusal. One that is final must have the `excuse` in its message."""
        assert isinstance(error, shoal.Unavailable) or excuse in str(error), error
        causes = ["is too small", "memory is nearly full", "disk is nearly full", "overloaded"]
        cause = next((it for it in causes if it in str(error)), str(error)[:60])
        self.outcomes[f"{calls} refused: {cause}"] += 1

    def check_witnesses(self):
        graph = self.cluster.connect()
        settle(graph, src=[], dst=[], **rows(0, 1, self.dim))
        assert (graph.features(self.acknowledged).x == 1).all()
        for witness in self.refused:
            with pytest.raises(shoal.UnknownNode):
                graph.owner([witness])


def can_read(cluster):
    with suppress(shoal.Unavailable):
        return cluster.connect(timeout=5).features(np.arange(0, NODES, 100)) is not None
    return False


@pytest.mark.filterwarnings("ignore::shoal.LagWarning", "ignore::shoal.LateWarning")
@pytest.mark.parametrize("mebibytes", DISKS)
@pytest.mark.parametrize("seed", SEEDS)
def test_random_requests_kill_no_server(servers, mebibytes, seed):
    rng = np.random.default_rng([seed, mebibytes])
    cluster = servers(int(rng.choice([3, 5])), "--retention", "10s")
    cramped, workload = Cramped(cluster, mebibytes), Workload(cluster, seed * mebibytes)
    killed, paused = rng.choice(cluster.all, 2).tolist()
    with ThreadPoolExecutor(WRITERS + READERS) as pool:
        clients = [pool.submit(workload.write, n, DOUBLINGS[mebibytes]) for n in range(WRITERS)]
        clients += [pool.submit(workload.read, n) for n in range(READERS)]
        try:
            cramped.watch(PHASE_SECONDS)
            cluster.kill(killed)
            cramped.watch(2 * PHASE_SECONDS, dead=[killed])
            cluster.start(killed)
            cramped.watch(PHASE_SECONDS)
            cluster.pause(paused)
            cramped.watch(PHASE_SECONDS)
            cluster.resume(paused)
            cramped.watch(PHASE_SECONDS)
        finally:
            workload.stop.set()
    for client in clients:
        client.result()
    print(f"{len(workload.acknowledged)} writes acknowledged, {dict(workload.outcomes)}")
    assert workload.acknowledged
    assert workload.outcomes["reads answered"]

    cramped.watch()
    cluster.kill(*cluster.all)
    cluster.start(*cluster.all)
    eventually(lambda: cramped.watch() or can_read(cluster))
    cramped.watch(PHASE_SECONDS)

    cramped.make_room()
    eventually(lambda: cramped.watch() or cluster.is_healthy())
    graph, write = cluster.connect(), workload.compose(rng, NODES, MIB)
    eventually(lambda: is_acknowledged(graph, **write, key="resumed"))
    workload.check_witnesses()
    cramped.watch()


@pytest.mark.filterwarnings("ignore::shoal.LagWarning", "ignore::shoal.LateWarning")
@pytest.mark.parametrize("seed", SEEDS)
def test_uneven_payments_kill_no_server_and_get_right_answers(servers, seed):
    rng, cluster = np.random.default_rng(seed), servers(3, "--retention", "10s")
    mebibytes, killed = int(rng.choice([800, 1000])), int(rng.choice(cluster.all))
    groups, payments = limit_memory(cluster, mebibytes), Payments(seed, mebibytes - 300)
    print(f"{mebibytes} MiB, {vars(payments)}")
    payments.load(cluster.up().address)
    clients = Clients(cluster, payments, seed)
    with ThreadPoolExecutor(len(clients.all())) as pool:
        running = [pool.submit(it) for it in clients.all()]
        try:
            watch(cluster, PHASE_SECONDS)
            # The feed goes idle meanwhile, and the clock jumps over all that the other has ahead.
            clients.is_halted.set()
            watch(cluster, 2 * PHASE_SECONDS)
            clients.is_halted.clear()
            cluster.kill(killed)
            watch(cluster, PHASE_SECONDS, dead=[killed])
            cluster.start(killed)
            watch(cluster, PHASE_SECONDS)
        finally:
            clients.stop.set()
    for client in running:
        client.result()
    print(dict(clients.counts), clients.refusals)
    assert all(clients.counts[it] for it in ["edges", "batches", "scored", "erased"])

    for group in groups:
        (group / "memory.limit_in_bytes").write_text(str(3 * mebibytes * MIB))
    eventually(lambda: watch(cluster) or cluster.is_healthy())
    graph = cluster.connect()
    eventually(lambda: clients.finish(graph))
    assert graph.degree([HUB]).tolist() == [HUB_EDGES - clients.removed]
    graph.set_feeds([])
    edges = payments.edges + clients.counts["edges"] - clients.removed
    eventually(lambda: watch(cluster) or graph.num_edges == edges)


@pytest.mark.parametrize(
    ("mebibytes", "dim", "write"),
    [
        pytest.param(1024, 1022, lambda: rows(1000, LARGEST_WRITE // 4096, 1022), id="rows"),
        pytest.param(4096, 1, lambda: edges(LARGEST_WRITE // 16, 1000), id="edges"),
    ],
)
def test_the_largest_write_commits_where_there_is_room(servers, mebibytes, dim, write):
    cramped = Cramped(servers(3), mebibytes)
    settle(cramped.cluster.load(1000, 1000, dim).connect(), **write())
    eventually(cramped.cluster.is_healthy)
    cramped.watch()


@pytest.mark.parametrize("mebibytes", [500, 1024])
def test_a_write_that_can_never_fit_is_refused_for_good(servers, mebibytes):
    cramped = Cramped(servers(3), mebibytes)
    graph = cramped.cluster.load(1000, 1000, 1).connect()
    with pytest.raises(shoal.InvalidArgument, match=r"is too small .* split the write"):
        settle(graph, **new_pairs(LARGEST_WRITE // 25))
    graph.write(src=[1], dst=[2])
    cramped.watch()
