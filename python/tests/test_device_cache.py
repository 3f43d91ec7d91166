"""`device_cache_bytes=`: batches that are assembled on a device equal those of a plain loader."""

import copy
import gc
import itertools

import numpy as np
import pytest
import torch
from torch_geometric.data import Data

import shoal
import typed_graph
from cluster import Cluster
from shoal.torch import LinkNeighborLoader, NeighborLoader, _gpu, import_data
from timed_graph import SPAN, TimedGraph

NODES, DIM = 3000, 64
NAMES = (f"graph-{it}" for it in itertools.count())
GPU = pytest.param("cuda", marks=pytest.mark.skipif(not torch.cuda.is_available(), reason="no GPU"))
pytestmark = pytest.mark.parametrize("device", ["cpu", GPU])


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("device"), 1) as cluster:
        yield cluster


def imported(server, **options):
    rng, name = np.random.default_rng(0), next(NAMES)
    nodes = {"id": np.arange(NODES), "x": rng.random((NODES, DIM), np.float32)}
    edges = {"src": rng.integers(NODES, size=8 * NODES), "dst": rng.zipf(1.2, 8 * NODES) % NODES}
    shoal.import_graph(server.address, nodes, edges, name=name, partitions=3)
    return server.connect(graph=name, **options)


@pytest.fixture
def sent(monkeypatch):
    """For each matrix that has been assembled: how many rows were sent, and how many it has."""
    counts, assemble = [], _gpu.assemble

    def counting(scattered, send):
        counts.append((len(scattered.rows), len(scattered.sources)))
        return assemble(scattered, send)

    monkeypatch.setattr(_gpu, "assemble", counting)
    return counts


def share(sent):
    rows, places = np.sum(sent, axis=0)
    return rows / places


def assert_same(data, plain, device):
    for ours, theirs in zip(data.stores, plain.stores, strict=True):
        assert list(ours.keys()) == list(theirs.keys())
        for name, value in theirs.items():
            if torch.is_tensor(value):
                got = ours[name]
                assert (got.device.type, got.dtype, got.shape) == (device, value.dtype, value.shape)
                bits = [it.cpu().flatten().clone() for it in (got, value)]
                assert not value.numel() or torch.equal(*(it.view(torch.uint8) for it in bits))


@pytest.mark.parametrize(("same_host", "size"), [(True, 1 << 22), (False, 1 << 18)])
def test_rows_are_exact_while_they_are_rewritten_and_batches_are_thrown_away(
    server, device, sent, same_host, size
):
    graph, rng = imported(server, same_host=same_host), np.random.default_rng(1)
    other = server.connect(graph=graph._settings["graph"])
    options = {"batch_size": 200, "shuffle": True, "prefetch": 4}
    loader = NeighborLoader(graph, [6, 6], device=device, device_cache_bytes=size, **options)
    for steps in (3, 15, 1, 15, 15):
        for step, data in enumerate(itertools.islice(loader, steps)):
            right = graph.snapshot(data.epoch).features(data.n_id.cpu()).x
            assert np.array_equal(data.x.cpu(), right)
            data.x.zero_()
            # The loader's own client makes it fetch its waiting batches again. Another does not.
            ids = np.unique(rng.zipf(1.2, 30) % NODES)
            (other if step % 5 else graph).write(ids=ids, x=rng.random((len(ids), DIM), np.float32))
    assert share(sent[-15:]) < (0.3 if same_host else 0.9)


@pytest.mark.parametrize("size", [0, 1 << 20])
def test_every_kind_of_batch_is_the_same(server, device, sent, size):
    graph, pairs = imported(server), torch.randint(NODES, (2, 40))
    own = Data(torch.rand(9, 3), torch.randint(9, (2, 20)), y=torch.arange(9))
    its_graph = import_data(server.address, own, name=next(NAMES))
    typed, groups = typed_graph.load(server.address, next(NAMES)), ["x", "codes"]
    for kind, arguments, options in [
        (NeighborLoader, (graph, [5, 5], range(40)), {"disjoint": True}),
        (NeighborLoader, (graph, [3], [4, 7, 4]), {"dtype": "float8_e4m3fn"}),
        (NeighborLoader, (graph, [3], range(40)), {"features": False}),
        (NeighborLoader, (graph, [3], range(40)), {"subgraph_type": "bidirectional"}),
        (LinkNeighborLoader, (graph, [3], pairs), {"neg_sampling": "binary", "dtype": "bfloat16"}),
        (NeighborLoader, (own, [2]), {"graph": its_graph}),
        (NeighborLoader, (typed, [0], "account"), {"features": groups}),
        (NeighborLoader, (typed, [2, 2], "account"), {"features": groups}),
        (NeighborLoader, (typed, [2, 2], ("account", range(60)), 1200), {"features": groups}),
    ]:
        options |= {"batch_size": 20, "seed": 3}
        ours = kind(*arguments, device=device, device_cache_bytes=size, **options)
        plain = kind(*arguments, **options)
        for _ in range(3):
            for data, right in zip(ours, plain, strict=True):
                assert_same(data, right, device)
                assert "disjoint" not in options or sent[-1][0] <= len(right.n_id.unique())
        assert_same(*(next(iter(copy.deepcopy(it))) for it in (ours, plain)), device)


@pytest.mark.parametrize(("step", "size"), [(1, 1 << 20), (60, 1 << 20), (1, 4000)])
def test_rows_as_of_a_time_are_exact_under_writes(server, device, sent, step, size):
    made, name = TimedGraph(), next(NAMES)
    shoal.import_graph(
        server.address, made.nodes, made.edges, name=name, time="time", row_step=step
    )
    graph, ids = server.connect(graph=name), np.arange(120)
    times = np.where(ids % 3, np.random.default_rng(2).integers(SPAN, size=len(ids)), SPAN - 1)
    options = {"batch_size": 20, "device": device, "device_cache_bytes": size}
    loader = NeighborLoader(graph, [4, 4], ids, times, **options)
    for turn, data in enumerate(itertools.chain(loader, loader, loader)):
        own_times = data.seed_time[data.batch].cpu()
        right = graph.snapshot(data.epoch).features(data.n_id.cpu(), input_time=own_times).x
        assert np.array_equal(data.x.cpu(), right)
        assert sent[-1][0] <= (2 if step > 1 else 1) * len(np.unique(right, axis=0))
        graph.write(ids=ids, x=np.full((len(ids), 2), turn, np.float32), row_time=SPAN + turn // 9)
    assert share(sent[-6:]) < (0.2 if size > 4000 else 1)


def test_the_cache_of_a_replaced_group_is_freed(server, device):
    def held():
        gc.collect()
        return sum(
            it.nbytes
            for it in gc.get_objects()
            if type(it) is torch.Tensor and it.ndim == 2 and it.layout == torch.strided
        )

    graph, limit = imported(server), 4 << 20
    graph.add_features("e", dim=512, dtype="float32")
    options = {"features": ["e"], "device": device, "device_cache_bytes": limit}
    loader, before = NeighborLoader(graph, [5], batch_size=1000, **options), held()
    for _ in range(4):
        graph.drop_features("e")
        graph.add_features("e", dim=512, dtype="float32")
        assert sum(1 for _ in loader) == 3
    assert held() - before <= limit
