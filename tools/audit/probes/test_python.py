"""Promises to trainers. Each test's name begins with the id of its promise in PROMISES.md."""

import subprocess
import sys
import threading
import time
from collections import Counter

import numpy as np
import pytest
import torch
from torch_geometric.data import Data, HeteroData
from torch_geometric.loader import LinkLoader, NodeLoader

import shoal
from cluster import eventually, free_ports
from shoal.torch import FeatureStore, GraphStore, NeighborLoader, NeighborSampler, import_data

RANK = """
import sys, time, torch.distributed as dist, shoal, shoal.torch
address, port, rank, other = sys.argv[1:]
dist.init_process_group("gloo", init_method=f"tcp://127.0.0.1:{port}", rank=int(rank), world_size=2)
if other == "has trained":
    list(shoal.torch.NeighborLoader(shoal.connect(address), [2], range(10)))
if rank == "0":
    loader = shoal.torch.NeighborLoader(shoal.connect(address), [2], range(100), batch_size=10)
    print(sum(data.batch_size for data in loader))
elif other == "sleeps":
    time.sleep(45)
dist.barrier()
"""


@pytest.mark.parametrize("other", ["has trained", "waits", "sleeps"])
def test_l13_a_lone_loader_takes_all_seeds_or_says_that_it_cannot_know(servers, other):
    argv = [sys.executable, "-c", RANK, servers(1).up().load().address, str(free_ports(1))]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    ranks = [subprocess.Popen([*argv, rank, other], **pipes) for rank in "01"]
    try:
        seeds, warnings = ranks[0].communicate(timeout=120)
    finally:
        for rank in ranks:
            rank.kill()
    assert seeds.strip() == ("100" if other == "has trained" else ""), warnings
    assert ("Warning" if other == "has trained" else "InvalidArgument") in warnings
    assert "rank=0, world_size=1" in warnings


def test_l14_a_batch_is_the_part_of_the_data_that_pyg_describes(servers):
    edge_index = torch.randint(300, (2, 1500))
    data = Data(torch.rand(300, 3), edge_index, torch.rand(1500, 2), y=torch.arange(300) * 2)
    graph = import_data(servers(3).up().address, data)
    for batch in NeighborLoader(data, [-1], graph=graph, batch_size=32, shuffle=True):
        assert torch.equal(batch.x, data.x[batch.n_id])
        assert torch.equal(batch.y, data.y[batch.n_id])
        assert torch.equal(batch.edge_attr, data.edge_attr[batch.e_id])
        assert torch.equal(batch.n_id[batch.edge_index], edge_index[:, batch.e_id])
        into_seeds = torch.isin(edge_index[1], batch.n_id[: batch.batch_size]).nonzero()
        assert Counter(batch.e_id.tolist()) == Counter(into_seeds.ravel().tolist())
    for options in {"subgraph_type": "induced"}, {"directed": False}:
        for batch in NeighborLoader(data, [2], graph=graph, batch_size=32, **options):
            among = torch.isin(edge_index, batch.n_id).all(0).nonzero()
            assert Counter(batch.e_id.tolist()) == Counter(among.ravel().tolist())
            assert torch.equal(batch.n_id[batch.edge_index], edge_index[:, batch.e_id])
    for options in [
        {"replace": True},
        {"weight_attr": "w"},
        {"subgraph_type": "induced", "disjoint": True},
        {"temporal_strategy": "last"},
        {"time_attr": "t"},
        {"batch_sampler": [[0]]},
        {"neighbor_sampler": object()},
    ]:
        with pytest.raises(shoal.InvalidArgument):
            NeighborLoader(data, [2], graph=graph, **options)
    with pytest.raises(shoal.InvalidArgument):
        NeighborLoader(HeteroData(), [2], graph=graph)


@pytest.mark.parametrize("workers", [0, 3])
def test_l15_pygs_loaders_read_x_at_the_samples_epoch(servers, workers):
    cluster = servers(3).up().load()
    graph, writer, is_over = cluster.connect(), cluster.connect(), threading.Event()

    def rewrite():
        while not is_over.is_set():
            writer.write(ids=np.arange(1000), x=np.full((1000, 4), time.time() % 1000, np.float32))

    thread = threading.Thread(target=rewrite)
    thread.start()
    stores, sampler = (FeatureStore(graph), GraphStore(graph)), NeighborSampler(graph, [3, 3])
    options, seeds = {"batch_size": 4, "num_workers": workers}, torch.arange(1000)
    try:
        batches = [*NodeLoader(stores, sampler, seeds, **options)]
        batches += LinkLoader(stores, sampler, (None, seeds.reshape(2, -1)), **options)
    finally:
        is_over.set()
        thread.join()
    assert len({int(data.epoch) for data in batches}) > 3
    for data in batches:
        assert (graph.snapshot(int(data.epoch)).features(data.n_id).x == data.x.numpy()).all()


def test_l16_local_servers_end_when_python_is_killed():
    code = "import shoal; cluster = shoal.local(); print(cluster.address, flush=True); input()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    python = subprocess.Popen([sys.executable, "-c", code], **pipes)
    addresses = python.stdout.readline().strip().split(",")
    python.kill()

    def listens(address):
        found = subprocess.run(["ss", "-Hltn", "src", address], capture_output=True, check=True)
        return bool(found.stdout)

    assert len(addresses) == 3
    eventually(lambda: not any(map(listens, addresses)))


@pytest.mark.parametrize("same_host", [True, False])
def test_l5_a_view_keeps_its_memory_and_a_change_stays_in_its_batch(servers, same_host):
    graph = servers(3).up().load(20_000, 200_000, 64).connect(same_host=same_host)
    expected, views = graph.sample(np.arange(500), [10, 5], seed=1), []
    for turn in range(60):
        batch = graph.sample(np.arange(500), [10, 5], seed=1)
        for name in "x", "n_id", "edge_index":
            array = getattr(batch, name)
            assert (array == getattr(expected, name)).all()
            array[:] = turn
            view = [array[1:], torch.from_numpy(array)[1:], memoryview(array)][turn % 3]
            views.append((turn, view))
        del batch, array
    del graph
    assert all((np.asarray(view) == turn).all() for turn, view in views)
