"""G5: the documented limits can be reached, and a request over one is refused."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import shoal
from cluster import eventually


def test_g5_ids_hops_and_names(servers):
    graph = servers(3).up().load(1000, 5000, 1).connect()
    ids = np.arange(2**24 + 1) % 1000
    assert (graph.features(ids[:-1]).x == graph.features(np.arange(1000)).x[ids[:-1]]).all()
    graph.sample([1], [2] * 16)
    graph.write(src=[1], dst=[2], key="k" * 256, bookmark=("b" * 256, b"", "v" * 256))
    graph.snapshot().pin("p" * 256)
    for call in [
        lambda: graph.features(ids),
        lambda: graph.sample([1], [2] * 17),
        lambda: graph.write(src=[1], dst=[2], key="k" * 257),
        lambda: graph.snapshot().pin("p" * 257),
    ]:
        with pytest.raises(shoal.InvalidArgument):
            call()


def test_g5_edges_in_a_batch(servers):
    hubs, spokes = np.arange(32), np.arange(2**20) + 100
    edges = {"src": np.tile(spokes, 32), "dst": hubs.repeat(2**20)}
    graph = shoal.import_graph(servers(3).up().address, edges=edges, directed=True)
    assert graph.sample(hubs, [-1], timeout=60).edge_index.shape == (2, 2**25)
    graph.write(src=[100], dst=[0])
    with pytest.raises(shoal.InvalidArgument):
        graph.sample(hubs, [-1], timeout=60)


def test_g5_bookmarks(servers, tmp_path):
    cluster = servers(3).up().load()
    graph = cluster.connect()

    def mark(k):
        graph.write(src=[1], dst=[2], bookmark=(f"{k:0256}", b"", "v" * 256))

    with ThreadPoolExecutor(64) as pool:
        list(pool.map(mark, range(10_000)))
    with pytest.raises(shoal.InvalidArgument):
        mark(10_000)
    cluster.must("export", "--out", tmp_path)
    files = ["--nodes", tmp_path / "nodes", "--edges", tmp_path / "edges"]
    cluster.must("import", "--graph", "next", *files, "--bookmarks", tmp_path / "export.json")
    assert cluster.connect(graph="next").bookmark(f"{9999:0256}") == b"v" * 256


def test_g5_graphs(servers):
    cluster = servers(3).up()

    def add(k):
        edges = {"src": [k], "dst": [k + 1]}
        shoal.import_graph(cluster.address, edges=edges, name=f"{k:064}", partitions=1)

    for k in range(128):
        add(k)
    with pytest.raises(shoal.InvalidArgument):
        add(128)
    cluster.kill(*cluster.all)
    cluster.up()
    for k in range(128):
        assert cluster.connect(graph=f"{k:064}").sample([k], [-1]).n_id.tolist() == [k, k + 1]


def test_g5_partitions(servers):
    cluster = servers(5).up().load(50_000, 100_000, 4, "--partitions", 4096)
    graph, ids = cluster.connect(), np.arange(50_000)
    graph.write(ids=ids, x=np.ones((50_000, 4), np.float32))
    assert graph.sample(ids[:1024], [5, 5]).x.all()
    eventually(cluster.is_healthy)
