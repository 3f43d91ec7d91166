"""`pin_memory=` and `device=`. Tests that need a real GPU are skipped without one."""

import gc
import os
import subprocess
import threading
from contextlib import ExitStack, nullcontext
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest
import torch

import shoal
from cluster import eventually
from shoal.torch import NeighborLoader, _gpu, in_step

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


def is_registered(tensor: torch.Tensor) -> bool:
    regions = list(_gpu._pinned()._regions.values())
    return any(0 <= tensor.data_ptr() - it.address < it.size for it in regions)


def batches_of(graph: shoal.Graph, **options: Any) -> NeighborLoader:
    return NeighborLoader(graph, [10, 10], range(4000), **OPTIONS, **options)


class MockCuda:
    """The driver of a machine with three GPUs, of which this process uses the last two."""

    def __init__(self) -> None:
        self.error, self.synchronized = 0, list[int]()
        self.is_idle = threading.Event()  # While it is not set, the releaser waits for the GPU.
        self.is_idle.set()
        self.cuMemHostRegister_v2 = lambda *_: self.error
        self.cuMemHostUnregister = lambda _: 0
        self.cuDeviceGet = lambda device, gpu: device.__setitem__(0, gpu)
        self.cuDevicePrimaryCtxGetState = lambda gpu, _, used: used.__setitem__(0, gpu.value > 0)

    def synchronize(self, gpu: int) -> None:
        self.synchronized.append(gpu)
        if threading.current_thread().name == "shoal-release":
            self.is_idle.wait()


@pytest.fixture
def mock_cuda(monkeypatch):
    cuda, pinned = MockCuda(), _gpu._Pinned()
    pinned._driver = cuda
    monkeypatch.setattr(_gpu, "_pinned", lambda: pinned)
    monkeypatch.setattr(torch.cuda, "is_available", lambda: True)
    monkeypatch.setattr(torch.cuda, "device_count", lambda: 3)
    monkeypatch.setattr(torch.cuda, "synchronize", cuda.synchronize)
    monkeypatch.setattr(torch.cuda, "current_stream", lambda: SimpleNamespace(query=bool))
    monkeypatch.setattr(torch.Tensor, "pin_memory", lambda tensor: tensor)
    yield cuda
    cuda.is_idle.set()
    pinned._end()
    pinned._regions.clear()


@pytest.fixture(params=["mock", pytest.param("real", marks=needs_gpu)])
def any_cuda(request):
    if request.param == "mock":
        request.getfixturevalue("mock_cuda")


@pytest.mark.usefixtures("any_cuda")
@pytest.mark.parametrize("same_host", [True, False])
def test_only_a_loader_that_pins_gets_registered_memory(address, same_host):
    graph = shoal.connect(address, same_host=same_host, timeout=60)
    pinning = batches_of(graph, pin_memory=True)
    # A batch whose call was hedged is copied instead.
    assert sum(is_registered(data.x) for data in pinning) > len(pinning) / 2
    assert not any(is_registered(data.x) for data in batches_of(graph))
    assert not is_registered(torch.from_numpy(graph.sample(range(100), [10, 10]).x))
    del pinning
    gc.collect()
    eventually(lambda: not _gpu._pinned()._regions)


def test_a_trainer_that_runs_ahead_of_its_gpus_waits_for_each_that_it_uses(address, mock_cuda):
    mock_cuda.is_idle.clear()
    loader = batches_of(shoal.connect(address, timeout=60), pin_memory=True, prefetch=2)
    for _ in range(3):
        for _ in loader:
            assert len(_gpu._pinned()._regions) < 3 * _gpu.MAX_DROPPED
    assert set(mock_cuda.synchronized) == {1, 2}


def test_a_dropped_batch_is_left_alone_until_the_gpu_has_been_waited_for(address, mock_cuda):
    mock_cuda.is_idle.clear()
    graph = shoal.connect(address, same_host=False, timeout=60)
    batches = iter(batches_of(graph, pin_memory=True, prefetch=2))
    places = [next(batches).x.data_ptr() for _ in range(_gpu.MAX_DROPPED)]
    assert len(set(places)) == len(places)


@pytest.mark.usefixtures("mock_cuda")
def test_the_cycle_collector_may_drop_a_batch_at_any_moment(address):
    loader = batches_of(shoal.connect(address, timeout=60), pin_memory=True)
    with ExitStack() as undo:
        undo.callback(gc.set_threshold, *gc.get_threshold())
        batches = list(loader)
        for allocations in range(1, len(batches) // 2):
            gc.collect(0)
            cycle = [batches.pop()]
            cycle.append(cycle)
            del cycle
            with _gpu._pinned()._lock:
                gc.set_threshold(allocations)
                batches.pop()
                gc.collect(0)
            gc.set_threshold(0)
    eventually(_gpu._pinned()._dropped.empty)


@pytest.mark.usefixtures("mock_cuda")
@pytest.mark.parametrize("size", [None, 1 << 20])
def test_a_batch_is_held_until_the_side_stream_has_copied_it(address, monkeypatch, size):
    is_copied, sent = threading.Event(), []
    stream = SimpleNamespace(device="cpu", device_index=0, query=bool, wait_stream=id)
    stream.record_event = lambda: SimpleNamespace(query=is_copied.is_set)
    for name in ("Stream", "current_stream"):
        monkeypatch.setattr(torch.cuda, name, lambda *_: stream)
    for name in ("device", "stream"):
        monkeypatch.setattr(torch.cuda, name, nullcontext)

    def cuda(tensor, non_blocking):
        if is_registered(tensor):
            sent.append(tensor.data_ptr())
        return tensor.clone()

    monkeypatch.setattr(torch.Tensor, "cuda", cuda)
    monkeypatch.setattr(torch.Tensor, "record_stream", lambda *_: None)
    graph = shoal.connect(address, same_host=False, timeout=60)
    loader = batches_of(graph, device="cuda", device_cache_bytes=size, prefetch=2)
    for is_reused in (False, True):
        assert_exact((data.n_id, data.x) for data in loader)
        assert len(sent) >= len(loader)
        assert (len(set(sent)) < len(sent)) == is_reused
        is_copied.set()


def test_memory_that_cannot_be_registered_gives_a_warning_and_a_copy(address, mock_cuda):
    mock_cuda.error, graph = 2, shoal.connect(address, same_host=False, timeout=60)
    with pytest.warns(RuntimeWarning, match="could not pin"):
        data = next(iter(batches_of(graph, pin_memory=True)))
    assert not is_registered(data.x)
    assert_exact([(data.n_id, data.x)])


@needs_gpu
def test_the_gpu_sees_a_change_in_place_after_a_fork_in_c(address):
    data = next(iter(batches_of(shoal.connect(address), pin_memory=True)))
    subprocess.run(["true"], user=os.getuid(), check=True)  # This forks without Python's hooks.
    data.x += 1
    assert_exact([(data.n_id + 1, data.x.cuda().cpu())])


@pytest.mark.parametrize(
    "backend",
    ["cuda:gloo", *(pytest.param(it, marks=needs_gpu) for it in (None, "nccl", "cuda:nccl"))],
)
def test_in_step_works_in_a_group_that_takes_no_cpu_tensors(address, backend, tmp_path):
    torch.distributed.init_process_group(backend, f"file://{tmp_path}/store", world_size=1, rank=0)
    try:
        loader = in_step(NeighborLoader(shoal.connect(address, timeout=60), [2], range(3)))
        assert [len(list(loader)) for _ in range(2)] == [3, 3]
    finally:
        torch.distributed.destroy_process_group()
