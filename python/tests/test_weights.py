"""Drawing by weight, against the documented draw and against the odds."""

import json
import re
import shlex
import sys
from collections import Counter
from functools import partial
from itertools import chain, permutations

import grpc
import numpy as np
import pytest

import shoal
from backups import back_up, restore
from cluster import BIN, ROOT, run
from reference import code_blocks
from story import PAYS as PAID_AT_SHOPS
from story import SHOPS, START, Story, newest

DRAW = {}
exec("".join(code for _, code in code_blocks("docs/draw.md")), DRAW)
PAYS, USES = ("account", "pays", "merchant"), ("account", "uses", "device")
WEIGHTED = {"edge_attr": ["fee", "amount"], "weight": "amount"}


def star(weights, first=1):
    ids, amount = first + np.arange(len(weights)), np.float32(weights)
    return {"src": ids, "dst": 0 * ids, "fee": -amount, "amount": amount}


def test_the_page_runs():
    run(sys.executable, "-c", code_blocks("docs/weights.md")[0][1])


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
    for wrong in (-1, np.nan):
        with pytest.raises(shoal.InvalidArgument, match=r"row \d.*at least 0"):
            shoal.import_graph(cluster.address, None, star([1, wrong]), **WEIGHTED)
    with pytest.raises(shoal.InvalidArgument, match="no attribute"):
        shoal.import_graph(cluster.address, None, star([1]), edge_attr="fee", weight="amount")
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
    with pytest.raises(shoal.InvalidArgument, match="is 'amount'"):
        graph.sample(("merchant", [0]), {PAYS: [5]}, weight_attr="fee")


def test_an_ingest_names_the_line_of_a_bad_weight(start_cluster, tmp_path):
    address = start_cluster(1).address
    graph = shoal.import_graph(address, None, star([1, 2]), **WEIGHTED)
    (tmp_path / "new.csv").write_text("src,dst,fee,amount\n1,0,0,5\n2,0,0,-5\n")
    with pytest.raises(AssertionError, match=r"new.csv.*line 3.*at least 0"):
        run(
            BIN / "shoal",
            "ingest",
            "--cluster",
            address,
            "--name=new",
            "--edges",
            tmp_path / "new.csv",
        )
    assert graph.sample([0], [-1]).edge_attr[:, 1].min() > 0


def test_every_way_to_sample_gives_the_same_draw(start_cluster, call):
    address, weights = start_cluster(1).address, np.arange(50) % 7
    graph = shoal.import_graph(address, None, star(weights), **WEIGHTED)
    wanted = [0, *(1 + np.array(DRAW["weighted_positions"](3, 0, weights.tolist(), 6)))]
    options = {"weight_attr": "amount", "sampler": "weighted-mix-1"}
    assert graph.sample([0], [6], 3, **options).n_id.tolist() == wanted
    assert graph.sample_pairs([0], [0], [6], 3, **options).n_id.tolist() == wanted
    (batch,) = shoal.Loader(graph, [6], [0], weight_attr="amount")
    assert batch.n_id.tolist() == graph.sample([0], [6], batch.seed, **options).n_id.tolist()

    ask = partial(call, address, "Sample", seeds=[{"ids": [0]}], fanouts=[6], seed=3)
    assert list(ask(weight_attr="amount").nodes[0].n_id) == wanted
    with pytest.raises(grpc.RpcError, match="the weight of the edges is"):
        ask(weight_attr="fee")


def test_a_read_of_a_pin_changes_no_other_batch(start_cluster):
    txn, amount = np.arange(1000), np.random.default_rng(0).integers(1, 100, 1000).astype("f4")
    edges = {"src": 1 + txn % 7, "dst": 0 * txn, "t": txn // 20, "txn": txn, "amount": amount}
    options = {"time": "t", "edge_id": "txn", "edge_attr": "amount", "weight": "amount"}
    graph = shoal.import_graph(start_cluster(1).address, None, edges, window=60, **options)
    graph.write(remove={"src": 1 + txn[:100] % 7, "dst": [0] * 100, "e_id": txn[:100]})
    pin, gone = graph.snapshot().pin("run"), txn[500:700:2]
    for time in 60, 80:
        graph.write(src=[1], dst=[2], time=time, e_id=[1000 + time], edge_attr=np.float32([[1]]))
    graph.write(remove={"src": 1 + gone % 7, "dst": 0 * gone, "e_id": gone})
    for seed in range(20):
        for it, left in (pin, txn[100:]), (graph, np.setdiff1d(txn[400:], gone)):
            listed = it.sample([0], [-1]).e_id
            assert sorted(listed) == left.tolist()
            wanted = listed[DRAW["weighted_positions"](seed, 0, amount[listed].tolist(), 5)]
            assert it.sample([0], [5], seed, weight_attr="amount").e_id.tolist() == wanted.tolist()


def checked_draws(snapshot):
    """Draws at each shop, now and as of two times. The whole lists say what that must give."""
    relation, seen, mix = PAID_AT_SHOPS, [], DRAW["mix"]
    for shop in SHOPS:
        for time in None, max(START, snapshot.clock - 4), snapshot.clock + 6:
            past = {} if time is None else {"input_time": time, "time_window": 15}
            draw = partial(snapshot.sample, ("shop", [shop]), seed=3, **past)
            whole, seed = draw({relation: [-1]})[relation].edge_attr[:, 0], 3
            if time is not None:
                own = mix(mix((3 ^ DRAW["salt"]("shop")) + DRAW["GOLDEN"] & DRAW["MASK"]) ^ shop)
                seed = mix((own + DRAW["GOLDEN"] & DRAW["MASK"]) ^ time)
            seed ^= DRAW["salt"](*relation)
            drawn = draw({relation: [4]}, weight_attr="sum")[relation].edge_attr[:, 0].tolist()
            assert (
                drawn == whole[DRAW["weighted_positions"](seed, shop, whole.tolist(), 4)].tolist()
            )
            seen.append(drawn)
    return seen


@pytest.mark.parametrize(("seed", "is_copy"), [(1, False), (2, True)])
def test_weights_go_with_every_other_feature(start_cluster, monkeypatch, tmp_path, seed, is_copy):
    monkeypatch.setattr(shoal, "import_graph", partial(shoal.import_graph, weight="sum"))
    cluster, story, pinned = start_cluster(1), Story(seed, 60, is_copy=is_copy), {}
    graph = story.load(cluster.address, "default")
    for at in range(story.first, len(story.steps)):
        story.take(at, graph, cluster.address, "default")
        if at % 4 == 3:
            payers = sorted(chain(*newest(graph).ids("account")))[:2]
            remove = {"src": payers, "dst": SHOPS[:2], "known_at": graph.clock + at % 3}
            graph.write(remove={PAID_AT_SHOPS: remove})
        drawn = checked_draws(snapshot := newest(graph))
        if at % 10 == 0:
            pinned[f"weighed-{at}"] = drawn
            snapshot.pin(f"weighed-{at}")
    back_up(cluster, tmp_path)
    for it in graph, restore(cluster, tmp_path, "restored"):
        assert checked_draws(newest(it)) == drawn
        assert {name: checked_draws(it.snapshot(name)) for name in pinned} == pinned


def test_a_cluster_of_an_earlier_level_refuses_weights(start_cluster, monkeypatch):
    monkeypatch.setenv("SHOAL_POSE_AS_LEVEL", "0")
    address = start_cluster(1).address
    monkeypatch.delenv("SHOAL_POSE_AS_LEVEL")
    if json.loads(run(BIN / "shoal", "status", "--json", "--cluster", address))["format_level"]:
        pytest.skip("only a debug build can pose")
    with pytest.raises(shoal.InvalidArgument, match="shoal upgrade"):
        shoal.import_graph(address, None, star([1]), **WEIGHTED)


@pytest.mark.parametrize("has_attributes", [False, True])
def test_pygs_loaders_take_the_weight_from_a_data(start_cluster, has_attributes):
    torch = pytest.importorskip("torch")
    from torch_geometric.data import Data

    from shoal.torch import LinkNeighborLoader, NeighborLoader, import_data

    edge_index, strength = torch.tensor([[1, 2, 3, 4], [0, 0, 2, 2]]), torch.tensor([0.0, 2, 3, 0])
    data = Data(num_nodes=5, edge_index=edge_index, strength=strength)
    data.edge_attr = torch.rand(4, 2) if has_attributes else None
    graph = import_data(start_cluster(1).address, data, weight="strength")
    options = {"graph": graph, "weight_attr": "strength"}
    (batch,) = NeighborLoader(data, [2, 2], input_nodes=torch.tensor([0]), **options)
    assert (batch.n_id.tolist(), batch.strength.tolist()) == ([0, 2, 3], [2, 3])
    assert ("edge_attr" in batch) == has_attributes
    assert not has_attributes or torch.equal(batch.edge_attr, data.edge_attr[1:3])
    (batch,) = LinkNeighborLoader(data, [2], edge_label_index=torch.tensor([[0], [2]]), **options)
    assert batch.n_id.tolist() == [0, 2, 3]
