"""Erasing nodes. Their rows, attributes and strings are planted, and sought in all files."""

import json
import os
import subprocess
import threading
import time
from pathlib import Path

import numpy as np
import pyarrow.parquet
import pytest

import shoal
from cluster import BIN, eventually, run

PAYS = ("account", "pays", "merchant")
NODES, HUB = 60, 0
ROW, AMOUNT, NAME = b"row-kept", b"amt-kept", "a-name-to-forget"


def marked(mark, is_secret):
    return np.where(np.asarray(is_secret)[:, None], np.frombuffer(mark, np.float32), np.float32(1))


def holders(cluster, *marks):
    """The servers' files that have any of these bytes."""

    def holds(path):
        try:
            return path.is_file() and any(it in path.read_bytes() for it in marks)
        except FileNotFoundError:
            return False

    # Unlike `rglob`, `walk` goes on if a server deletes a folder meanwhile.
    paths = (Path(folder, it) for folder, _, names in os.walk(cluster.folder) for it in names)
    return [str(it) for it in paths if holds(it)]


def payments(first, count=400):
    rng = np.random.default_rng(first)
    src, dst = (rng.random((2, count)) ** 2 * NODES).astype(np.int64)
    attributes = marked(AMOUNT, (src == HUB) | (dst == HUB))
    return {"src": src, "dst": dst, "time": first + np.arange(count), "edge_attr": attributes}


def load(cluster, **options):
    ids = np.arange(NODES)
    nodes = {"id": ids, "x": marked(ROW, ids == HUB)}
    options |= {"edge_attr": "edge_attr", "partitions": 3}
    return shoal.import_graph(cluster.address, nodes, payments(0), **options)


def write(graph, first, is_timed=False):
    edges = payments(first)
    if not is_timed:
        del edges["time"]
    graph.write(**edges, ids=[HUB], x=marked(ROW, [True]))


def drawn(graph, node, **options):
    batch = graph.sample([node], [2], seed=3, **options)
    return batch.n_id.tolist(), batch.edge_attr.tolist()


@pytest.mark.parametrize(
    "options",
    [{}, {"time": "time", "directed": True}, {"time": "time", "window": 900, "drop_idle": True}],
    ids=str,
)
def test_an_erased_hub_is_in_no_file_and_no_epoch(start_cluster, options, tmp_path):
    cluster = start_cluster(3)
    graph, other = load(cluster, **options), cluster.connect()
    write(graph, 400, "time" in options)
    pin = graph.snapshot().pin("before")
    before = {node: drawn(other.snapshot("before"), node) for node in range(1, NODES)}
    loop = iter(shoal.Loader(other, [-1], input_nodes=np.arange(1, NODES), prefetch=8))
    next(loop)
    assert holders(cluster, ROW)
    assert holders(cluster, AMOUNT)

    assert graph.erase([HUB, 999]).away == []
    assert holders(cluster, ROW, AMOUNT) == []
    assert not any(HUB in batch.n_id for batch in loop)
    assert graph.num_nodes == NODES - 1 == len(np.concatenate(list(pin.ids())))
    for it in (graph, other, pin):
        with pytest.raises(shoal.Erased if it is pin else shoal.UnknownNode):
            it.features([HUB])
    for node, (nodes, attributes) in before.items():
        if HUB in nodes:
            with pytest.raises(shoal.Erased):
                drawn(pin, node)
            assert drawn(pin, node, allow_erased=True)[0] == [it for it in nodes if it != HUB]
        else:
            assert drawn(pin, node) == (nodes, attributes)
    batch = pin.sample([HUB, 1], [-1], disjoint=True, allow_erased=True)
    assert (batch.erased, batch.n_id[0], set(batch.batch)) == (1, 1, {1})

    run(
        BIN / "shoal",
        "export",
        "--cluster",
        cluster.address,
        "--epoch",
        str(pin.epoch),
        "--out",
        tmp_path,
    )
    edges = pyarrow.parquet.read_table(tmp_path / "edges")
    assert len(edges) == graph.num_edges
    assert HUB not in edges["src"].to_pylist()

    graph.write(ids=[HUB], x=marked(ROW, [False]))
    assert graph.degree([HUB]).tolist() == [0]
    assert graph.features([HUB]).x.tolist() == [[1, 1]]
    cluster.kill(0, 1, 2)
    cluster.restart_the_dead()
    eventually(lambda: cluster.status()["healthy"])
    assert graph.sample([HUB], [-1]).x.tolist() == [[1, 1]]


def test_a_server_that_was_away_erases_before_it_is_healthy(start_cluster):
    cluster = start_cluster(3)
    graph = load(cluster)
    write(graph, 400)
    cluster.kill(2)
    assert graph.erase([HUB]).away == [cluster.address.split(",")[2]]
    assert holders(cluster, ROW)
    assert "erasure" in str(cluster.status()["problems"])
    cluster.restart_the_dead()
    eventually(lambda: cluster.status()["healthy"])
    assert holders(cluster, ROW, AMOUNT) == []


def test_erasures_that_come_often_starve_neither_each_other_nor_writes(start_cluster):
    graph, is_done = load(start_cluster(3)), threading.Event()

    def erase_more():
        while not is_done.is_set():
            with pytest.raises(shoal.WriteInDoubt):
                graph.erase([1000], timeout=0.1)

    def work():
        while not is_done.is_set():
            graph.write(src=[1] * 5000, dst=[2] * 5000, edge_attr=marked(AMOUNT, [False] * 5000))
            graph.sample([1, 2, 3], [5, 5])

    threads = [threading.Thread(target=it) for it in (erase_more, work)]
    try:
        [it.start() for it in threads]
        graph.erase([HUB], timeout=200)
        assert all(it.is_alive() for it in threads)
    finally:
        is_done.set()
        [it.join() for it in threads]


@pytest.mark.parametrize("options", [{}, {"window": 99, "drop_idle": True}], ids=str)
def test_a_string_goes_with_its_last_node_and_an_ingest_goes_on(start_cluster, options):
    cluster, later = start_cluster(3), NAME[::-1]
    pays = {"src": [NAME, "shop", "bob"], "dst": ["shop"] * 3, "time": [1, 2, 3]}
    graph = shoal.import_graph(cluster.address, edges={PAYS: pays}, time="time", **options)
    edge = {"src": [later], "dst": ["shop"], "time": [4]}
    graph.write(edges={PAYS: edge}, create_missing=True)
    assert holders(cluster, NAME.encode())
    assert holders(cluster, later.encode())

    def payers():
        batch = graph.sample(("merchant", ["shop"]), [-1], features=False)
        return graph.names(("account", batch["account"].n_id))

    erase = BIN / "shoal", "erase", "--cluster", cluster.address, "--node-type", "account"
    run(*erase, "-", input=f"{NAME}\n{later}\nshop\nnobody\n")
    assert holders(cluster, NAME.encode(), later.encode()) == []
    assert payers() == ["bob"]
    graph.write(edges={PAYS: edge}, create_missing=True)
    assert payers() == ["bob", later]

    ingest = "ingest", "--cluster", cluster.address, "--name", "feed", "--create-missing"
    ingest = BIN / "shoal", *ingest, "--edge-type", ",".join(PAYS)
    with subprocess.Popen(ingest, stdin=subprocess.PIPE, text=True) as feed:
        eraser = threading.Thread(target=graph.erase, args=[("account", [later])])
        eraser.start()
        while eraser.is_alive():
            print(json.dumps({"src": later, "dst": "shop", "time": 5}), file=feed.stdin, flush=True)
            time.sleep(0.002)
    assert feed.returncode == 0
    eventually(lambda: payers() == ["bob", later])
