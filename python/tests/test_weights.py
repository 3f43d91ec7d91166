"""Drawing by weight, against the documented draw and against the odds."""

import re
import shlex
from collections import Counter
from itertools import permutations

import numpy as np
import pytest

import shoal
from cluster import BIN, ROOT, run
from reference import code_blocks

DRAW = {}
exec("".join(code for _, code in code_blocks("docs/draw.md")), DRAW)
PAYS, USES = ("account", "pays", "merchant"), ("account", "uses", "device")
WEIGHTED = {"edge_attr": ["fee", "amount"], "weight": "amount"}


def star(weights, first=1):
    ids, amount = first + np.arange(len(weights)), np.float32(weights)
    return {"src": ids, "dst": 0 * ids, "fee": -amount, "amount": amount}


def test_the_documented_vectors_hold():
    table = (ROOT / "docs/draw.md").read_text().split("| weights |")[1]
    rows = re.findall(r"^\| (\d.*) \|$", table, re.M)
    for weights, seed, node, fanout, drawn in (map(eval, row.split(" | ")) for row in rows):
        assert tuple(DRAW["weighted_positions"](seed, node, weights, fanout)) == drawn
    assert len(rows) == 5


def test_draws_are_the_documented_ones_through_writes_and_an_export(start_cluster, tmp_path):
    cluster, rng = start_cluster(1), np.random.default_rng(1)
    weights = np.float32(rng.lognormal(0, 3, 3000) * (rng.random(3000) > 0.2))
    graph = shoal.import_graph(cluster.address, None, star(weights[:2000]), **WEIGHTED)
    graph.write(
        src=np.arange(2001, 3001),
        dst=[0] * 1000,
        edge_attr=np.stack([-weights, weights], 1)[2000:],
        create_missing=True,
    )
    graph.write(remove={"src": np.arange(1, 3001, 3), "dst": [0] * 1000})
    said = run(BIN / "shoal", "export", "--cluster", cluster.address, "--out", tmp_path)
    flags = shlex.split(re.search("shoal import (.*)", said)[1])
    flags[flags.index("--cluster") + 1] = cluster.address
    run(BIN / "shoal", "import", *flags, "--graph", "copy")

    left = np.array([id for id in range(1, 3001) if id % 3 != 1])
    for it in (graph, shoal.connect(cluster.address, graph="copy")):
        for seed, fanout in enumerate([1, 10, 25, 700, -1]):
            batch = it.sample([0], [fanout], seed=seed, weight_attr="amount")
            drawn = DRAW["weighted_positions"](seed, 0, weights[left - 1].tolist(), fanout)
            assert batch.n_id[1:].tolist() == left[drawn].tolist()
            assert batch.edge_attr[:, 1].tolist() == weights[left[drawn] - 1].tolist()


def test_each_pair_of_picks_is_as_likely_as_its_weights_say(start_cluster):
    weights, hubs = np.array([1, 2, 0, 3, 10.0]), 30_000
    edges = star(np.tile(weights, hubs))
    edges |= {"src": np.tile(np.arange(5), hubs), "dst": np.repeat(5 + np.arange(hubs), 5)}
    graph = shoal.import_graph(start_cluster(1).address, None, edges, **WEIGHTED)
    batch = graph.sample(5 + np.arange(hubs), [2], seed=1, weight_attr="amount")
    seen = Counter(map(tuple, batch.n_id[batch.edge_index[0]].reshape(-1, 2).tolist()))
    due = {
        (a, b): hubs * weights[a] / 16 * weights[b] / (16 - weights[a])
        for a, b in permutations([0, 1, 3, 4], 2)
    }
    assert seen.keys() == due.keys()
    # With 11 degrees of freedom, a fair draw exceeds this once in a thousand.
    assert sum((seen[it] - due[it]) ** 2 / due[it] for it in due) < 31.3


def test_what_cannot_be_drawn_is_refused(start_cluster):
    cluster = start_cluster(1)
    with pytest.raises(shoal.InvalidArgument, match="at least 0"):
        shoal.import_graph(cluster.address, None, star([1, -1]), **WEIGHTED)
    edges = {PAYS: star([0, 2]), USES: {"src": [1], "dst": [1]}}
    graph = shoal.import_graph(cluster.address, None, edges, **WEIGHTED)
    for wrong in (-1, np.nan, np.inf, 2.0**48):
        edge = {"src": [1], "dst": [0], "edge_attr": np.float32([[0, wrong]])}
        with pytest.raises(shoal.InvalidArgument, match="at least 0"):
            graph.write(edges={PAYS: edge})
    batch = graph.sample(("merchant", [0]), {PAYS: [5]}, weight_attr="amount")
    assert batch["account"].n_id.tolist() == [2]
    with pytest.raises(shoal.InvalidArgument, match="no weight"):
        graph.sample(("device", [1]), {USES: [5]}, weight_attr="amount")
    with pytest.raises(shoal.InvalidArgument, match='not "fee"'):
        graph.sample(("merchant", [0]), {PAYS: [5]}, weight_attr="fee")


def test_pygs_own_example(start_cluster):
    torch = pytest.importorskip("torch")
    from torch_geometric.data import Data

    from shoal.torch import LinkNeighborLoader, NeighborLoader, import_data

    edge_index = torch.tensor([[1, 3, 0, 4], [2, 2, 1, 3]])
    data = Data(num_nodes=5, edge_index=edge_index, edge_weight=torch.tensor([0.0, 1, 0, 1]))
    graph = import_data(start_cluster(1).address, data, weight="edge_weight")
    options = {"graph": graph, "weight_attr": "edge_weight"}
    (batch,) = NeighborLoader(data, [1, 1], input_nodes=torch.tensor([2]), **options)
    assert (batch.n_id.tolist(), batch.edge_weight.tolist()) == ([2, 3, 4], [1, 1])
    (batch,) = LinkNeighborLoader(data, [2], edge_label_index=torch.tensor([[2], [3]]), **options)
    assert batch.n_id.tolist() == [2, 3, 4]
