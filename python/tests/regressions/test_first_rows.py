"""A neighbor has zeros until its first row, even if it has an edge by then."""

import itertools
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import shoal
from cluster import BIN, Cluster, run
from shoal.torch import LinkNeighborLoader

NAMES = (f"first-rows-{number}" for number in itertools.count())
# Node 1 has an edge to each of these at the time 10 or 20. An id is also a first row and its time.
IMPORTED, WRITTEN = [35, 150], [31, 100, 120]


def copy_of(cluster: Cluster, name: str, folder: Path) -> str:
    """Exports a graph, runs the import that the export prints, and returns the new name."""
    printed = run(
        BIN / "shoal", "export", "--cluster", cluster.address, "--graph", name, "--out", folder
    )
    options, copy = printed.split("ADDRS")[1].splitlines()[0].split(), next(NAMES)
    run(BIN / "shoal", "import", "--cluster", cluster.address, "--graph", copy, *options)
    return copy


def with_early_edges(cluster: Cluster, row_step: int) -> str:
    name, x = next(NAMES), np.float32([1, *IMPORTED])[:, None]
    nodes, edges = (
        {"id": [1, *IMPORTED], "t": [0, *IMPORTED], "x": x},
        {"src": [1], "dst": [1], "t": [5]},
    )
    graph = shoal.import_graph(
        cluster.address, nodes, edges, name=name, time="t", row_step=row_step
    )
    graph.write(src=[1, 1], dst=IMPORTED, time=10)
    graph.set_feeds(["fast", "slow"], idle_after="1h")
    graph.write(
        ids=WRITTEN, x=np.float32(WRITTEN)[:, None], row_time=WRITTEN, bookmark=("fast", "", "")
    )
    graph.write(src=[1, 1, 1], dst=WRITTEN, time=20, bookmark=("slow", "", ""))
    graph.set_feeds([])
    graph.write(src=[1], dst=[1], time=300)  # Only rows from before the clock are cached.
    return name


@pytest.mark.parametrize("row_step", [1, 100])
def test_no_batch_has_a_row_from_its_future(
    start_cluster: Any, tmp_path: Path, row_step: int
) -> None:
    cluster = start_cluster(1)
    name = with_early_edges(cluster, row_step)
    names = name, copy_of(cluster, name, tmp_path)
    for name, same_host in itertools.product(names, [False, True]):
        graph = cluster.connect(graph=name, same_host=same_host, cache_bytes=1 << 20)
        for times in [[99], [30], [31, 30, 35, 34], [199], [149, 100], [20, 119, 120, 250]] * 2:
            batch = graph.sample([1] * len(times), [-1], input_time=times)
            # A written node exists from its first edge on, so its row waits for a step to begin.
            as_of = np.array(times)[batch.batch]
            exists = batch.n_id <= as_of - np.isin(batch.n_id, WRITTEN) * (as_of % row_step)
            assert len(batch.n_id) == 6 * len(times)
            assert batch.x[:, 0].tolist() == (batch.n_id * exists).tolist()
        assert graph.sample([100], [-1], input_time=20).x[:, 0].tolist() == [0, 1]
        for node, too_early in (100, 19), (150, 149):
            with pytest.raises(shoal.UnknownNode):
                graph.sample([node], [-1], input_time=too_early)


@pytest.mark.parametrize("row_step", [1, 100])
def test_only_an_end_of_a_labelled_pair_has_its_first_row_early(
    start_cluster: Any, row_step: int
) -> None:
    cluster = start_cluster(1)
    name = with_early_edges(cluster, row_step)
    for same_host in False, False, True:
        graph = cluster.connect(graph=name, same_host=same_host, cache_bytes=1 << 20)
        pairs, times = np.array([[1, 1], [150, 100]]), np.array([150, 150])
        (batch,) = LinkNeighborLoader(graph, [-1], pairs, edge_label_time=times, batch_size=2)
        n_id, x = batch.n_id.numpy(), batch.x.numpy()[:, 0]
        is_seed = np.arange(len(n_id)) < batch.num_sampled_nodes[0]
        assert {*x[is_seed & (n_id == 150)]} == {150}
        assert {*x[~is_seed & (n_id == 150)]} == {0}


def test_every_group_of_a_typed_graph_has_zeros_until_then(
    start_cluster: Any, tmp_path: Path
) -> None:
    cluster, name = start_cluster(1), next(NAMES)
    pays, owns = ("card", "pays", "shop"), ("card", "owns", "shop")
    cards = {"id": [1], "t": [0], "a": np.float32([1]), "b": np.float32([1])}
    edges = {pays: {"src": [1], "dst": [7], "t": [5]}, owns: {"src": [1], "dst": [7]}}
    features = {"card": {"x": ["a"], "more": ["b"]}}
    graph = shoal.import_graph(
        cluster.address,
        {"card": cards},
        edges,
        name=name,
        time="t",
        features=features,
        directed=True,
    )
    graph.add_features("added", dim=1, node_type="card")
    graph.set_feeds(["fast", "slow"], idle_after="1h")
    rows = dict.fromkeys(["x", "more", "added"], np.float32([[100]]))
    graph.write(
        nodes={"card": {"ids": [2], "features": rows, "row_time": 100}}, bookmark=("fast", "", "")
    )
    ends = {"src": [2], "dst": [7]}
    edges = {pays: {**ends, "time": 20}, owns: {**ends, "known_at": 20}}
    graph.write(edges=edges, bookmark=("slow", "", ""))

    names = name, copy_of(cluster, name, tmp_path)
    for name, same_host in itertools.product(names, [False, True]):
        graph = cluster.connect(graph=name, same_host=same_host)
        batch = graph.sample(
            ("shop", [7, 7]), [-1], input_time=[99, 100], features={"card": list(rows)}
        )
        order = np.lexsort((batch["card"].n_id, batch["card"].batch))
        assert batch["card"].n_id[order].tolist() == [1, 2, 1, 2]
        assert batch[owns].edge_index.shape[1] == 4
        assert graph.created(("card", [2])).tolist() == [20]
        for group in rows:
            old = int(group != "added")
            assert batch["card"].features[group][order, 0].tolist() == [old, 0, old, 100]


def test_only_a_new_end_of_a_pair_has_the_row_of_its_payment(start_cluster: Any) -> None:
    tables = {"id": [1, 2], "x": np.float32([0, 0])}, {"src": [1], "dst": [2], "t": [5]}
    graph = shoal.import_graph(start_cluster(1).address, *tables, time="t")
    graph.write(src=[2, 3], dst=[1, 1], time=10, ids=[2, 3], x=np.float32([[99], [99]]))
    pairs = np.array([[2, 3], [1, 1]])
    (batch,) = LinkNeighborLoader(graph, [-1], pairs, edge_label_time=[10, 10], batch_size=2)
    of_old, of_new = batch.x[batch.edge_label_index[0], 0].tolist()
    assert (of_old, of_new) == (0, 99)
