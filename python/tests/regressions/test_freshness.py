"""No answer about the live graph is older than one before it, or stale without saying so."""

import itertools
import os
import random
import socket
import struct
import subprocess
import sys
import threading
import time
import warnings
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch_geometric.loader import LinkLoader, NodeLoader, ZipLoader
from torch_geometric.sampler import BaseSampler, NodeSamplerInput

import shoal
from cluster import eventually, run
from hazards import Links
from servers import Servers
from shoal.torch import FeatureStore, GraphStore, NeighborLoader, NeighborSampler

NODES = {"id": [1, 2], "t": [0, 0], "x": [1.0, 2.0]}
EDGES = {"src": [1], "dst": [2], "t": [5]}


def unknown(read):
    """A read that is expected to find no such node."""

    def attempt(graph):
        with pytest.raises(shoal.UnknownNode):
            read(graph)

    return attempt


# Every way to read the live graph from its replicas.
READS = {
    "sample": lambda graph: graph.sample([1], [1]),
    "sample_pairs": lambda graph: graph.sample_pairs([1], [2], [1]),
    "a missing seed": lambda graph: graph.sample([7], [1], missing="zeros"),
    "features": lambda graph: graph.features([1]),
    "features as of a time": lambda graph: graph.features([1], input_time=5),
    "no group of features": lambda graph: graph.features([1], features=[]),
    "features of an unknown id": unknown(lambda graph: graph.features([7])),
    "degree": lambda graph: graph.degree([1]),
    "owner": lambda graph: graph.owner([1]),
    "community": lambda graph: graph.community([1]),
    "created": lambda graph: graph.created([1]),
    "clock": lambda graph: graph.clock,
    "horizon": lambda graph: graph.horizon,
    "ids": lambda graph: list(graph.ids()),
    "snapshot": lambda graph: graph.snapshot(),
    "a loader": lambda graph: list(shoal.Loader(graph, [1], [1])),
}
# These ask the catalog, and so are never stale.
ASK_THE_CATALOG = {"write", "bookmark", "num_nodes", "num_edges", "pins", "unpin", "set_feeds"}
ASK_THE_CATALOG |= {"add_features", "drop_features", "feature_names", "set_window", "set_row_step"}
ASK_THE_CATALOG |= {"erase", "add_node_type", "add_edge_type"}
# A string and its integer never change. If one is not found, these ask the catalog too.
NEVER_CHANGE = {"names", "ids_of"}
READ_NOTHING = {"history", "local_partitions", "node_types", "edge_types", "dim", "dtype"}
READ_NOTHING |= {"edge_dim", "edge_attr_names", "window", "row_step"}


def test_no_call_is_left_out():
    public = {name for name in dir(shoal.Graph) if not name.startswith("_")}
    assert public <= {*READS, *ASK_THE_CATALOG, *NEVER_CHANGE, *READ_NOTHING}


@pytest.fixture(scope="module")
def stale(tmp_path_factory):
    """A cluster whose replicas answer, but have not heard from the catalog for five seconds."""
    with Servers(tmp_path_factory.mktemp("stale"), 5) as cluster:
        cluster.up()
        shoal.import_graph(cluster.address, NODES, EDGES, time="t", window=100, partitions=1)
        eventually(cluster.is_healthy)
        holders = [replica["server"] for replica in cluster.status()["partitions"][0]["replicas"]]
        graphs = {limit: cluster.connect(max_lag=limit, timeout=20) for limit in (None, 1)}
        # Two servers are a majority of the partition, but not of the catalog.
        cluster.kill(*(set(cluster.all) - set(holders[:2])))
        time.sleep(5.5)
        yield graphs


def test_every_read_reports_its_lag(stale):
    for name, read in READS.items():
        print(name)
        with pytest.warns(shoal.LagWarning):
            read(stale[None])
        with pytest.raises(shoal.Unavailable, match="max_lag"):
            read(stale[1])


def test_no_read_is_older_than_the_client_has_seen(servers):
    cluster = servers(1).up()
    shoal.import_graph(cluster.address, NODES, EDGES, time="t", window=100)
    # No replica has this epoch, so any answer would be from an older one.
    graph = cluster.connect(min_epoch=100, timeout=0.3)
    for name, read in READS.items():
        print(name)
        with pytest.raises(shoal.Unavailable):
            read(graph)


@pytest.mark.parametrize("kind", [shoal.Loader, NeighborLoader])
def test_a_loader_shows_what_its_client_has_written_since_it_fetched_ahead(servers, kind):
    graph = servers(1).up().load().connect()
    batches = iter(kind(graph, [2], [7, 7, 7, 7, 5000], prefetch=5))
    next(batches)
    time.sleep(0.5)
    ack = graph.write(ids=[7, 5000], x=np.full((2, 4), 5, np.float32))
    assert [(it.epoch >= ack.epoch, it.x[0, 0]) for it in batches] == [(True, 5)] * 4


def test_two_loaders_of_one_client_never_go_back(servers):
    cluster = servers(1).up().load()
    graph, writer, epochs = cluster.connect(), cluster.connect(), []
    loaders = [iter(shoal.Loader(graph, [2], range(20), prefetch=depth)) for depth in (1, 8)]
    for _ in range(20):
        writer.write(src=[1], dst=[2])
        epochs += [next(loader).epoch for loader in loaders]
    assert epochs == sorted(epochs)
    assert epochs[0] < epochs[-1]


def end_workers(*loaders):
    """Ends persistent workers. The garbage collector would stall a later test for 5 s on each."""
    for loader in loaders:
        loader._iterator = None


@pytest.mark.parametrize("persistent", [False, True])
def test_pygs_workers_hand_over_their_epochs_in_order(servers, persistent):
    cluster = servers(1).up().load()
    graph, writer, epochs = cluster.connect(), cluster.connect(), []

    def write_at_random_times(output):
        time.sleep(random.random() / 20)
        writer.write(src=[1], dst=[2])
        return output

    loader = NodeLoader(
        (FeatureStore(graph), GraphStore(graph)),
        NeighborSampler(graph, [2]),
        torch.arange(20),
        transform_sampler_output=write_at_random_times,
        num_workers=3,
        persistent_workers=persistent,
    )
    for most in (20, 7, 20, 20):
        torch.manual_seed(0)
        epochs += [int(data.epoch) for data in itertools.islice(loader, most)]
    end_workers(loader)
    assert epochs == sorted(epochs)
    assert len(set(epochs)) > 8


def pygs_loader(graph, node_sampler, **options):
    stores = FeatureStore(graph), GraphStore(graph)
    return NodeLoader(stores, node_sampler, torch.arange(8), num_workers=2, **options)


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"links": True},
        {"filter_per_worker": False, "persistent_workers": True},
        {"in_order": False},
        {"multiprocessing_context": "spawn"},
    ],
    ids=str,
)
def test_pygs_workers_hand_over_nothing_older_than_the_trainer_has_seen(servers, options):
    cluster, options = servers(1).up().load(), {"num_workers": 2, **options}
    graph, writer = cluster.connect(), cluster.connect()
    stores, sampler = (FeatureStore(graph), GraphStore(graph)), NeighborSampler(graph, [2])
    if options.pop("links", False):
        loader = LinkLoader(stores, sampler, (None, torch.full((2, 12), 7)), **options)
    else:
        loader = NodeLoader(stores, sampler, torch.full((12,), 7), **options)
    for _ in range(2 if loader.persistent_workers else 1):
        value, seen, positions = graph.features([7]).x[0, 0], 0, []
        for data in loader:
            assert (data.x[0, 0], data.epoch >= seen) == (value, True)
            assert graph._client.seen() >= data.epoch
            positions += data.input_id.tolist()
            seen = data.epoch
            if len(positions) % 5 == 1:
                value = len(positions)
                seen = graph.write(ids=[7], x=np.full((1, 4), value, np.float32)).epoch
            writer.write(src=[1], dst=[2])
        assert sorted(positions) == list(range(12))
    if loader.persistent_workers:
        end_workers(loader)


@pytest.mark.parametrize("in_workers", [False, True])
@pytest.mark.parametrize("kind", ["live", "limited", "snapshot"])
def test_the_lag_counts_the_wait_in_a_workers_queue(servers, kind, in_workers):
    cluster = servers(1).up().load()
    graph, writer = cluster.connect(max_lag=5.5 if kind == "limited" else None), cluster.connect()
    graph = graph.snapshot() if kind == "snapshot" else graph
    batches = iter(pygs_loader(graph, NeighborSampler(graph, [2]), filter_per_worker=in_workers))
    next(batches)
    time.sleep(1)
    written = writer.write(src=[1], dst=[2]).epoch
    time.sleep(6)
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        data = next(batches)
    assert data.input_id.tolist() == [1]
    if data.epoch < written:
        assert kind != "limited"
        assert data.lag >= 6
        assert any(it.category is shoal.LagWarning for it in caught) == (kind == "live")
    assert len(list(batches)) == 6


def test_the_lag_counts_the_time_that_a_transform_takes(servers):
    cluster = servers(1).up().load()

    def first_batch(**options):
        slowly = lambda data: time.sleep(3) or data  # noqa: E731
        return next(iter(NeighborLoader(cluster.connect(**options), [2], [7], transform=slowly)))

    assert first_batch().lag >= 3
    with pytest.raises(shoal.Unavailable, match="max_lag"):
        first_batch(max_lag=2.5)


def test_pygs_workers_find_a_node_that_the_trainer_has_created_since(servers):
    graph = servers(1).up().load().connect()
    stores, sampler = (FeatureStore(graph), GraphStore(graph)), NeighborSampler(graph, [2])
    batches = iter(NodeLoader(stores, sampler, torch.tensor([7, 5000, 5001]), num_workers=2))
    next(batches)
    time.sleep(0.5)
    graph.write(ids=[5000], x=np.ones((1, 4), np.float32))
    assert next(batches).n_id.tolist() == [5000]
    with pytest.raises(shoal.UnknownNode):
        next(batches)
    assert list(batches) == []


@pytest.mark.parametrize("in_workers", [False, True])
def test_pygs_zip_loader_hands_over_nothing_older_than_the_trainer_has_seen(servers, in_workers):
    graph = servers(1).up().load().connect()
    shared = NeighborSampler(graph, [2])
    parts = [pygs_loader(graph, it) for it in (shared, shared, NeighborSampler(graph, [3]))]
    seen, seeds = 0, []
    for batches in ZipLoader(parts, filter_per_worker=in_workers, num_workers=2):
        assert min(data.epoch for data in batches) >= seen
        seeds.append([int(data.n_id[0]) for data in batches])
        seen = graph.write(src=[1], dst=[2]).epoch
    assert seeds == [[seed] * 3 for seed in range(8)]


def test_a_sampler_that_holds_shoals_hands_over_nothing_older_than_the_trainer_has_seen(servers):
    class Alternating(BaseSampler):
        def __init__(self, *samplers):
            self.samplers = samplers

        def sample_from_nodes(self, index):
            return self.samplers[int(index.node[0]) % 2].sample_from_nodes(index)

        sample_from_edges = None

    graph, seen = servers(1).up().load().connect(), 0
    sampler = Alternating(NeighborSampler(graph, [2]), NeighborSampler(graph, [3]))
    for data in pygs_loader(graph, sampler):
        assert data.epoch >= seen
        seen = graph.write(src=[1], dst=[2]).epoch


@pytest.mark.parametrize("through", ["an object", "a method"])
def test_a_sampler_of_any_class_may_hold_shoals(servers, through):
    graph, seen = servers(1).up().load().connect(), 0
    inner = NeighborSampler(graph, [2])

    class Holder:
        edge_permutation = None

        def sample_from_nodes(self, index):
            return self.parts.inner.sample_from_nodes(index)

    sampler = Holder()
    if through == "an object":
        sampler.parts = SimpleNamespace(inner=inner)
    else:
        sampler.sample_from_nodes = inner.sample_from_nodes
    for data in pygs_loader(graph, sampler):
        assert data.epoch >= seen
        seen = graph.write(src=[1], dst=[2]).epoch


def test_a_transform_that_samples_another_graph_does_not_date_the_batch(servers):
    cluster = servers(1).up().load().load(100, 300, 4, "--graph", "other")
    graph, other = cluster.connect(timeout=10), cluster.connect(graph="other")
    for _ in range(3):
        other.write(src=[1], dst=[2])
    second = NeighborSampler(other, [2])

    def transform(data):
        second.sample_from_nodes(NodeSamplerInput(None, torch.tensor([7])))
        return data

    loader = pygs_loader(graph, NeighborSampler(graph, [2]), transform=transform)
    assert [data.epoch for data in loader] == [1] * 8
    assert graph.features([7]).epoch == 1


def test_pygs_loaders_that_share_a_sampler_and_a_seed_do_not_go_back(servers):
    cluster = servers(1).up().load()
    graph, writer, epochs = cluster.connect(), cluster.connect(), []
    sampler = NeighborSampler(graph, [2])
    training, validation = (
        pygs_loader(graph, sampler, persistent_workers=True, generator=generator.manual_seed(0))
        for generator in (torch.Generator(), torch.Generator())
    )
    for loader in (training, training, validation, training, validation):
        epochs += [int(data.epoch) for data in loader]
        writer.write(src=[1], dst=[2])
    end_workers(training, validation)
    assert epochs == sorted(epochs)
    assert epochs[0] < epochs[-1]


def test_a_worker_that_had_no_batch_in_one_loop_does_not_go_back_in_the_next(servers):
    cluster = servers(1).up().load()
    graph, writer, epochs, positions = cluster.connect(), cluster.connect(), [], []

    class LateSampler(NeighborSampler):
        def sample_from_nodes(self, index):
            time.sleep(2 * torch.utils.data.get_worker_info().id)
            return super().sample_from_nodes(index)

    loader = pygs_loader(graph, LateSampler(graph, [2]), sampler=positions, persistent_workers=True)
    for batches in (1, 1, 2):
        positions[:] = range(batches)
        epochs += [int(data.epoch) for data in loader]
        writer.write(src=[1], dst=[2])
    end_workers(loader)
    assert epochs == sorted(epochs)


class Suspension:
    """Makes a process's monotonic clock fall behind, as it does while its machine is suspended."""

    def __init__(self, folder):
        self._file, library = folder / "suspended", folder / "suspension.so"
        self._file.write_bytes(bytes(8))
        run("cc", "-O", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("suspension.c"))
        self.environment = {"LD_PRELOAD": str(library), "SUSPENDED": str(self._file)}

    def hide(self, seconds):
        with self._file.open("r+b") as file:
            file.write(struct.pack("q", int(seconds * 1e9)))


@pytest.mark.isolated
def test_a_server_counts_the_time_that_it_was_suspended(servers):
    cluster = servers(3)
    links, suspension = Links(cluster), Suspension(cluster.folder)
    cluster.wrappers[0] += ["env", *map("=".join, suspension.environment.items())]
    cluster.up().load(30, 30, 1, "--partitions", 1)
    cluster.pause(0)
    fell_asleep = time.monotonic()
    links.cut([0], [1, 2])
    cluster.connect().write(ids=[1], x=[[-1.0]])
    acknowledged = time.monotonic()
    time.sleep(4)
    # With this server gone, a majority of the replicas has only the epoch before the write.
    cluster.kill(1)
    suspension.hide(time.monotonic() - fell_asleep)
    cluster.resume(0)
    began = time.monotonic()
    rows = cluster.connect(same_host=False).features([1])
    assert rows.x.item() == -1 or rows.lag >= began - acknowledged


def test_a_loader_counts_the_time_that_its_machine_was_suspended(servers):
    cluster = servers(1).up().load()
    suspension = Suspension(cluster.folder)
    script = f"""if True:
        import shoal, time
        batches = iter(shoal.Loader(shoal.connect({cluster.address!r}, timeout=60), [1], [1, 2]))
        next(batches), time.sleep(1), print(flush=True), input()
        print(next(batches).lag)"""
    options = {"stdin": -1, "stdout": -1, "env": os.environ | suspension.environment}
    with subprocess.Popen([sys.executable, "-c", script], **options) as trainer:
        trainer.stdout.readline()
        time.sleep(3)
        suspension.hide(3)
        assert float(trainer.communicate(b"\n")[0]) >= 3


def test_the_clock_can_be_read_over_a_slow_link(servers):
    cluster, delay = servers(2), [0.0]
    front = cluster.addresses[0]

    def pass_on(source, sink):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(delay[0])
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def relay(listener):
        with suppress(OSError):
            while True:
                near = listener.accept()[0]
                with suppress(ConnectionError):
                    far = socket.create_connection(("127.0.0.1", cluster.ports[1]))
                    for ends in (near, far), (far, near):
                        threading.Thread(target=pass_on, args=ends, daemon=True).start()

    listener = cluster.cleanup.enter_context(socket.create_server(("127.0.0.1", cluster.ports[0])))
    threading.Thread(target=relay, args=[listener], daemon=True).start()
    cluster.options, cluster.address = ["--advertise", front], front
    cluster.start(1, cluster=front)
    eventually(cluster.is_healthy)
    shoal.import_graph(front, None, {"src": [1], "dst": [2], "t": [5]}, time="t")
    graph = cluster.connect(same_host=False, timeout=20)
    delay[0] = 0.3
    assert graph.clock == 5


def test_a_write_calls_no_node_unknown_on_the_word_of_replicas_alone(servers):
    cluster = servers(5).up()
    shoal.import_graph(cluster.address, edges={"src": ["a"], "dst": ["b"]}, partitions=1)
    eventually(cluster.is_healthy)
    graph = cluster.connect()
    with pytest.raises(shoal.UnknownNode):
        graph.write(src=["a"], dst=["new"])
    # Two replicas still answer, but cannot know what the catalog has committed since.
    holders = [replica["server"] for replica in cluster.status()["partitions"][0]["replicas"]]
    cluster.kill(*(set(cluster.all) - set(holders[:2])))
    for write in [{"dst": ["new"]}, {"dst": [12345], "create_missing": True}]:
        with pytest.raises(shoal.Unavailable):
            graph.write(src=["a"], **write, timeout=3)
