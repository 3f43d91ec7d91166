"""Removing edges, through each way in and out of a graph."""

import json

import numpy as np
import pytest

import shoal
from cluster import BIN, run

PAYS, PAID = ("account", "pays", "merchant"), ("merchant", "rev_pays", "account")
NODES = 40


@pytest.fixture
def address(start_cluster):
    return start_cluster(3).address


def payments(count=1500):
    rng = np.random.default_rng(1)
    src, dst = (rng.random((2, count)) ** 3 * NODES).astype(np.int64)
    return {"src": src, "dst": dst, "time": np.arange(count) // 7, "e_id": np.arange(count)}


def rows(table, which):
    return {name: column[which] for name, column in table.items()}


def load(address, name, edges, **options):
    nodes = {"id": np.arange(NODES), "x": np.arange(NODES, dtype=np.float32)}
    return shoal.import_graph(address, nodes, edges, graph=name, partitions=3, **options)


def drawn(graph, **options):
    batch = graph.sample(np.arange(NODES), [4, 3], seed=5, **options)
    return batch.n_id.tolist(), batch.edge_index.tolist(), batch.e_id.tolist()


@pytest.mark.parametrize("options", [{}, {"directed": True}, {"time": "time"}], ids=str)
def test_a_graph_and_its_export_read_as_if_the_edges_had_never_been(address, options, tmp_path):
    edges, options = payments(), {"edge_id": "e_id"} | options
    graph = load(address, "whole", edges, **options)
    before, first = graph.snapshot(), drawn(graph)
    is_gone = edges["e_id"] % 3 == 0
    gone = rows(edges, is_gone)
    graph.write(remove={it: gone[it] for it in ("src", "dst", "e_id")})
    graph.write(remove={"src": [0, 999], "dst": [1, 0]})
    for src, dst in [(0, 1)] if graph.directed else [(0, 1), (1, 0)]:
        is_gone |= (edges["src"] == src) & (edges["dst"] == dst)
    rest = load(address, "rest", rows(edges, ~is_gone), **options)

    out = tmp_path / "out"
    run(BIN / "shoal", "export", "--cluster", address, "--graph", "whole", "--out", out)
    copy = shoal.import_graph(address, out / "nodes", out / "edges", graph="copy", **options)
    assert drawn(before) == first
    for it in (graph, copy):
        assert drawn(it) == drawn(rest) != first
        assert it.num_edges == (~is_gone).sum()
        assert it.degree([0, 1, 9]).tolist() == rest.degree([0, 1, 9]).tolist()
        if "time" in options:
            past = {"input_time": np.full(NODES, graph.clock - 1), "time_window": 90}
            assert drawn(it, **past) == drawn(before, **past) != drawn(rest, **past)


def test_one_write_replaces_a_typed_edge_between_strings(address):
    pays = {"src": ["ann", "ann", "bob"], "dst": ["shop"] * 3, "e_id": [1, 2, 3]}
    graph = shoal.import_graph(address, edges={PAYS: pays}, edge_id="e_id")
    edge = {"src": ["ann"], "dst": ["shop"]}
    graph.write(remove={PAYS: edge}, edges={PAYS: edge | {"e_id": [4]}}, key="k")
    graph.write(remove={PAYS: {"src": ["nobody"], "dst": ["shop"]}})
    batch = graph.sample(("merchant", ["shop"]), [-1, -1])
    assert (batch[PAYS].e_id.tolist(), batch[PAID].e_id.tolist()) == ([3, 4], [3, 4])
    with pytest.raises(shoal.InvalidArgument, match="key"):
        graph.write(edges={PAYS: edge | {"e_id": [4]}}, key="k")
    with pytest.raises(shoal.InvalidArgument, match="reverse"):
        graph.write(remove={PAID: {"src": ["shop"], "dst": ["ann"]}})


def test_an_ingest_removes_each_edge_once(address):
    graph = load(address, "default", {"src": [1, 1], "dst": [2, 2], "e_id": [7, 8]}, edge_id="e_id")
    command = BIN / "shoal", "ingest", "--cluster", address, "--remove", "--name"
    line = json.dumps({"src": 2, "dst": 1, "e_id": 7}) + "\n"

    def left():
        # A client sees all that was written before its own last write.
        graph.write(ids=[0], x=[[0.0]])
        return graph.sample([1], [-1]).e_id.tolist()

    run(*command, "reversals", input=line)
    assert left() == [8]
    graph.write(src=[1], dst=[2], e_id=[7])
    run(*command, "reversals", input=line)
    assert left() == [8, 7]
    run(*command, "all", "--any-id", input=line)
    assert left() == []
