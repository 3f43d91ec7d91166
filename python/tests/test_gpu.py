"""`pin_memory=` and `device=`. The tests that need a GPU are skipped without one."""

import os

import numpy as np
import pytest
import torch

import shoal
from shoal.torch import NeighborLoader

needs_gpu = pytest.mark.skipif(not torch.cuda.is_available(), reason="there is no GPU")

NODES, DIM = 20_000, 64
OPTIONS = {"batch_size": 100, "shuffle": True}


@pytest.fixture(scope="module")
def address():
    """A graph whose batches are large enough for the client to use their memory again."""
    ends = np.random.default_rng(0).integers(NODES, size=(2, 10 * NODES))
    x = np.arange(NODES, dtype=np.float32).repeat(DIM).reshape(NODES, DIM)
    with shoal.local() as cluster:
        nodes, edges = {"id": np.arange(NODES), "x": x}, {"src": ends[0], "dst": ends[1]}
        shoal.import_graph(cluster.address, nodes=nodes, edges=edges)
        yield cluster.address


def assert_exact(batches):
    for n_id, x in batches:
        assert torch.equal(x, n_id[:, None].float().expand(-1, DIM))


def test_a_device_must_exist(address):
    graph = shoal.connect(address)
    assert next(iter(NeighborLoader(graph, [2], device="meta"))).x.is_meta
    with pytest.raises(shoal.InvalidArgument, match="must be a PyTorch device"):
        NeighborLoader(graph, [2], device="abacus")


@needs_gpu
@pytest.mark.parametrize("same_host", [True, False])
def test_pinned_memory_is_not_used_again_while_a_slow_stream_has_yet_to_copy_it(address, same_host):
    graph, stream = shoal.connect(address, same_host=same_host), torch.cuda.Stream()
    copies = []
    for data in NeighborLoader(graph, [10, 10], range(4000), pin_memory=True, **OPTIONS):
        assert data.x.is_pinned()
        with torch.cuda.stream(stream):
            torch.cuda._sleep(50_000_000)
            copies.append([tensor.cuda(non_blocking=True) for tensor in (data.n_id, data.x)])
    torch.cuda.synchronize()
    assert_exact(copies)


@needs_gpu
@pytest.mark.filterwarnings("ignore:.*fork")
@pytest.mark.parametrize("same_host", [True, False])
def test_batches_arrive_on_the_gpu_whole_across_a_fork(address, same_host):
    graph, batches = shoal.connect(address, same_host=same_host), []
    for data in NeighborLoader(graph, [10, 10], range(4000), device="cuda", **OPTIONS):
        assert data.edge_index.is_cuda
        batches.append((data.n_id, data.x))
        if len(batches) == 20:
            if (child := os.fork()) == 0:
                os._exit(0)
            os.waitpid(child, 0)
    assert_exact(batches)
