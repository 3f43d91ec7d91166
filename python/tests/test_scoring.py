"""Seeds that are missing, small reads that share their calls, and reads through gRPC."""

import json
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import grpc
import numpy as np
import pytest

import shoal
import typed_graph
from batch_parts import parts, parts_of_reply
from cluster import ROOT, eventually, free_ports, run
from typed_graph import PAID, PAYS, USES

KINDS = [
    {},
    {"disjoint": True},
    {"dtype": "float16"},
    {"input_time": [1250]},
    {"input_time": [1299], "time_window": 100, "temporal_strategy": "last"},
]


def test_grpc_gives_what_python_does(start_cluster, call):
    cluster = start_cluster(3)
    graph, server = typed_graph.load(cluster.address), cluster.servers[0]["address"]
    first = graph.snapshot().pin("first")
    seeds = {"account": [3, 7], "device": ["phone-2"]}
    named = [{"type": "account", "ids": [3, 7]}, {"type": "device", "names": ["phone-2"]}]
    asked = {"seeds": named, "fanouts": [3, 2], "features": [{"name": "codes"}, {"name": "x"}]}
    for kind in [*KINDS, {"induced": True}]:
        reply = call(server, "Sample", **asked, **kind)
        kind = kind | {"input_time": kind.get("input_time", [None])[0]}
        batch = graph.sample(seeds, [3, 2], reply.seed, features=["codes", "x"], **kind)
        assert parts_of_reply(reply) == parts(graph, batch), kind

    graph.add_features("risk", dim=1, node_type="device")
    risk = {"ids": ["phone-new"], "features": {"risk": np.float32([[0.5]])}}
    ack = graph.write(nodes={"device": risk}, edges={USES: {"src": [3], "dst": ["phone-new"]}})
    new = {"type": "device", "names": ["phone-new"] * 2}
    [rows] = call(server, "Features", nodes=new, features=["risk"], min_epoch=ack.epoch).features
    assert (rows.dim, np.frombuffer(rows.rows, rows.dtype).tolist()) == (1, [0.5, 0.5])

    fanouts = {PAID: [4, 0], PAYS: [0, 2]}
    fields = ["src_type", "relation", "dst_type", "fanouts"]
    each = [dict(zip(fields, [*key, own], strict=True)) for key, own in fanouts.items()]
    for at in [{"pin": "first"}, {"epoch": first.epoch}]:
        reply = call(server, "Sample", seeds=named, relation_fanouts=each, seed=7, **at)
        assert parts_of_reply(reply) == parts(graph, first.sample(seeds, fanouts, 7))
        assert reply.epoch == first.epoch

    bound = {"shoal-graph": reply.graph, "shoal-mark": reply.mark}
    for code, headers, wrong in [
        ("NOT_FOUND", {}, {"seeds": [{"type": "device", "names": ["absent"]}]}),
        ("NOT_FOUND", bound, {"seeds": [{"type": "account", "ids": [999]}]}),
        ("INVALID_ARGUMENT", {}, {"seeds": [{"ids": [3]}]}),
        ("INVALID_ARGUMENT", {}, {"features": [{"name": "absent"}]}),
        ("INVALID_ARGUMENT", {}, {"min_epoch": 999}),
        ("INVALID_ARGUMENT", {}, {"input_time": [1, 2]}),
        ("INVALID_ARGUMENT", {"shoal-priority": "urgent"}, {}),
        ("FAILED_PRECONDITION", {"shoal-graph": "1"}, {}),
        ("INVALID_ARGUMENT", {}, {"missing": "skip"}),
        ("INVALID_ARGUMENT", {}, {"pairs": {"src": named[0], "dst": named[0]}}),
        ("INVALID_ARGUMENT", {}, {"seeds": [], "pairs": {"src": named[0], "dst": named[1]}}),
        ("INVALID_ARGUMENT", {}, {"seeds": [{"type": "account", "names": ["a"]}]}),
        ("UNAVAILABLE", {}, {"max_lag": 0}),
    ]:
        with pytest.raises(grpc.RpcError) as caught:
            call(server, "Sample", headers, **(asked | wrong))
        assert caught.value.code().name == code, wrong
    assert call(server, "Sample", bound, **asked).epoch == ack.epoch


def test_grpc_answers_are_large_up_to_a_limit(start_cluster, call):
    address = start_cluster(1).address
    nodes = {"id": np.arange(3001), "x": np.ones((3001, 256), np.float32)}
    shoal.import_graph(address, nodes, {"src": np.arange(1, 3001), "dst": np.zeros(3000, int)})

    def sample(hubs):
        channel = grpc.insecure_channel(address, [("grpc.max_receive_message_length", -1)])
        return call(channel, "Sample", seeds=[{"ids": [0] * hubs}], fanouts=[-1], disjoint=True)

    assert sample(2).nodes[0].features[0].rows == nodes["x"].tobytes() * 2
    with pytest.raises(grpc.RpcError, match="too large for gRPC"):
        sample(30)


def test_grpc_samples_while_the_catalog_has_no_majority(start_cluster, files, call):
    cluster = start_cluster(5).load(files, "--partitions", 1)
    holders = [it["server"] for it in cluster.status()["partitions"][0]["replicas"]]
    server, asked = cluster.servers[holders[0]]["address"], {"seeds": [{"ids": [1]}], "seed": 7}
    before = call(server, "Sample", **asked)
    cluster.signal(signal.SIGKILL, *set(range(5)) - set(holders[:2]))
    bound = {"shoal-graph": before.graph, "shoal-mark": before.mark, "shoal-priority": "high"}
    assert call(server, "Sample", bound, **asked).nodes == before.nodes


def test_grpc_learns_of_a_new_group_without_the_catalog(start_cluster, files, call):
    cluster = start_cluster(5).load(files, "--partitions", 1)

    def replicas():
        return cluster.status()["partitions"][0]["replicas"]

    holders = [it["server"] for it in replicas()[:2]]
    server, high = cluster.servers[holders[0]]["address"], {"shoal-priority": "high"}
    before = call(server, "Sample", high, seeds=[{"ids": [1]}])
    epoch = cluster.connect().add_features("risk", dim=1)
    eventually(lambda: all(it["epoch"] >= epoch for it in replicas()))
    cluster.signal(signal.SIGKILL, *set(range(5)) - set(holders))
    bound = high | {"shoal-graph": before.graph, "shoal-mark": before.mark}
    reply = call(server, "Features", bound, nodes={"ids": [1]}, features=["risk"], min_epoch=epoch)
    assert reply.features[0].rows == bytes(4)


def test_grpc_writes_string_ids(start_cluster, call):
    cluster = start_cluster(1)
    nodes = {"id": ["ann", "bob"], "x": np.float32([1, 2])}
    graph = shoal.import_graph(cluster.address, nodes, {"src": ["ann"], "dst": ["bob"]})

    def write(key, **fields):
        return call(cluster.address, "Write", key=key, **fields)

    first = {"names": ["cy"], "x": np.float32([3]).tobytes()}
    first |= {"src_names": ["cy"], "dst": graph.ids_of(["ann"])}
    assert write("a", **first).position == write("a", **first).position
    ack = write("b", src_names=["ann"], dst_names=["dee"], create_missing=True)
    batch = graph.sample(["ann"], [-1], min_epoch=ack.epoch)
    assert graph.names(batch.n_id) == ["ann", "bob", "cy", "dee"]
    assert batch.x.ravel().tolist() == [1, 2, 3, 0]
    for code, wrong in [
        ("NOT_FOUND", {"src_names": ["ann"], "dst_names": ["eve"]}),
        ("INVALID_ARGUMENT", {"src_names": ["ann"], "dst": [5], "create_missing": True}),
        ("INVALID_ARGUMENT", {"src_names": ["ann"], "dst_names": [""], "create_missing": True}),
        ("INVALID_ARGUMENT", {"src_names": ["ann"], "src": [1], "dst_names": ["bob", "cy"]}),
        ("INVALID_ARGUMENT", {"src_names": ["ann"], "dst_names": ["bob", "cy"]}),
        ("INVALID_ARGUMENT", {"src_names": ["ann"] * 250_000, "dst_names": ["bob"]}),
    ]:
        with pytest.raises(grpc.RpcError) as caught:
            write("c", **wrong)
        assert caught.value.code().name == code, wrong
    assert (graph.num_nodes, graph.num_edges) == (4, 3)


@pytest.mark.parametrize("kind", [{}, {"disjoint": True}, {"induced": True}, {"input_time": 1290}])
def test_a_missing_seed_has_zeros_and_changes_nothing_else(start_cluster, call, kind):
    cluster = start_cluster(1)
    graph = typed_graph.load(cluster.address)
    later = {"ids": [700], "x": np.ones((1, 2), np.float32), "row_time": [1300]}
    payment = {"src": [700], "dst": [1], "time": [1300], "edge_attr": np.float32([1]), "e_id": [1]}
    graph.write(nodes={"account": later}, edges={PAYS: payment})
    seeds = {"device": ["new", "phone-2", "newer"], "account": [999, 3, 700, 998, 7]}
    missing = {"device": [1, 0, 1], "account": [1, 0, "input_time" in kind, 1, 0], "merchant": []}
    known = {of: np.compress(np.logical_not(missing[of]), seeds[of]).tolist() for of in seeds}
    options = {"features": ["x", "codes"], "dtype": "float16", **kind}
    with pytest.raises(shoal.UnknownNode):
        graph.sample(seeds, [3, 2], 5, **options)
    batch = graph.sample(seeds, [3, 2], 5, missing="zeros", **options)
    rest = graph.sample(known, [3, 2], 5, **options)

    assert batch.missing.tolist() == missing["device"] + missing["account"]
    assert batch["account"].n_id[:5].tolist() == seeds["account"]
    kept = {}
    for of, own in batch.nodes.items():
        assert own.missing.tolist() == missing[of]
        assert own.num_sampled_nodes == [len(missing[of]), *rest[of].num_sampled_nodes[1:]]
        gaps = np.flatnonzero(own.missing)
        kept[of] = np.delete(np.arange(len(own.n_id)), gaps)
        assert own.n_id[kept[of]].tolist() == rest[of].n_id.tolist()
        for name, rows in own.features.items():
            assert rows[kept[of]].tobytes() == rest[of].features[name].tobytes()
            assert not rows[gaps].any()
        if own.batch is not None:
            assert (own.batch[kept[of]] == np.flatnonzero(~batch.missing)[rest[of].batch]).all()
            assert (own.batch[gaps] == gaps + 3 * (of == "account")).all()
    for key, own in batch.edges.items():
        src, dst = rest[key].edge_index
        assert own.edge_index.tolist() == [kept[key[0]][src].tolist(), kept[key[2]][dst].tolist()]

    named = [
        {"type": "device", "names": seeds["device"]},
        {"type": "account", "ids": seeds["account"]},
    ]
    asked = options | {"features": [{"name": "x"}, {"name": "codes"}]}
    asked |= {"input_time": [1290] * ("input_time" in kind), "missing": "zeros"}
    reply = call(cluster.address, "Sample", seeds=named, fanouts=[3, 2], seed=5, **asked)
    assert parts_of_reply(reply) == parts(graph, batch)
    assert {it.type: list(it.missing) for it in reply.nodes} == missing

    time = kind.get("input_time")
    rows = graph.features(
        ("account", seeds["account"]), input_time=time, dtype="float16", missing="zeros"
    )
    assert (rows.x == batch["account"].x[:5]).all()
    asked = {name: asked[name] for name in ["input_time", "missing", "dtype"]}
    reply = call(cluster.address, "Features", nodes=named[1], **asked)
    assert rows.missing.tolist() == list(reply.missing) == missing["account"]
    assert reply.features[0].rows == rows.x.tobytes()
    nobody = graph.sample(("account", [999]), [3, 2], missing="zeros", **options)
    assert nobody["account"].x.tolist() == [[0, 0]]


def test_small_reads_share_their_calls_and_get_what_they_would_alone(start_cluster):
    cluster = start_cluster(3)
    typed_graph.load(cluster.address)
    graph = cluster.connect(priority="high")

    def sample(number):
        kind = KINDS[number // 200]
        kind = (
            kind | {"input_time": kind["input_time"][0] - number % 9}
            if "input_time" in kind
            else kind
        )
        seeds = {"account": [number % 60, 999][: 1 + (number % 7 == 0)], "merchant": [number % 7]}
        try:
            return graph.sample(
                seeds,
                [3, 2],
                number,
                features=["x", "codes"],
                missing=["raise", "zeros"][number % 2],
                **kind,
            )
        except shoal.UnknownNode as error:
            return error.ids

    def together(numbers):
        # Reads pile up behind those that wait for the paused servers.
        cluster.signal(signal.SIGSTOP, 0, 1, 2)
        try:
            return [pool.submit(sample, number) for number in numbers]
        finally:
            cluster.signal(signal.SIGCONT, 0, 1, 2)

    def shares_calls(numbers):
        riders = 0
        for number, batch in zip(numbers, [it.result() for it in together(numbers)], strict=True):
            if number % 14 == 0:
                assert batch == [999]
            else:
                assert (batch.seed, parts(graph, batch)) == (number, parts(graph, sample(number)))
                assert batch.missing.sum() == (number % 7 == 0)
                riders += batch.stats["calls"] == 0
        return riders > 0

    with ThreadPoolExecutor(32) as pool:
        for first in range(0, 200 * len(KINDS), 200):
            eventually(lambda first=first: shares_calls(range(first, first + 100)))


def test_a_small_read_does_not_fail_for_the_partitions_of_another(start_cluster, files):
    cluster = start_cluster(5).load(files, "--partitions", 5)
    graph, ids = cluster.connect(priority="high"), np.arange(40)
    holders = [{it["server"] for it in own["replicas"]} for own in cluster.status()["partitions"]]
    dead = sorted(holders[0])[:2]
    cluster.signal(signal.SIGKILL, *dead)

    def read(node):
        try:
            return graph.features([node], timeout=2).x.tobytes()
        except shoal.Unavailable:
            return None

    def read_alone(node):
        try:
            return graph.features([node] * 17, timeout=2).x[:1].tobytes()
        except shoal.Unavailable:
            return None

    with ThreadPoolExecutor(40) as pool:
        expected = list(pool.map(read_alone, ids))
        assert 0 < expected.count(None) < len(ids)
        assert list(pool.map(read, ids)) == expected


@pytest.mark.skipif(not shutil.which("node"), reason="it needs Node.js")
def test_the_scorer_in_javascript(own_cluster):
    # Nothing listens at the first address.
    servers = f"127.0.0.1:{free_ports(1)},{own_cluster.servers[0]['address']}"
    got = json.loads(run("node", ROOT / "examples/scorer/score.js", servers, 900_001, 17))
    snapshot = own_cluster.connect().snapshot(int(got["epoch"]))
    batch = snapshot.sample([900_001, 17], [15, 10], int(got["seed"]))
    assert list(map(int, got["n_id"])) == batch.n_id.tolist()
    assert (got["edge_index"], got["x"]) == (batch.edge_index.tolist(), batch.x.ravel().tolist())


def test_grpc_reads_a_write_at_once_through_any_other_server(start_cluster, call):
    cluster = start_cluster(3)
    shoal.import_graph(cluster.address, edges={"src": [0], "dst": [1]})
    servers, high = [it["address"] for it in cluster.servers], {"shoal-priority": "high"}

    def score(payer):
        payment = {"src": [payer], "dst": [1], "create_missing": True}
        ack = call(servers[payer % 3], "Write", high, key=str(payer), **payment)
        asked = {"seeds": [{"ids": [payer]}], "fanouts": [2], "min_epoch": ack.epoch}
        reply = call(servers[payer // 3 % 3], "Sample", high, **asked)
        assert reply.epoch >= ack.epoch
        assert list(reply.nodes[0].n_id) == [payer, 1]

    with ThreadPoolExecutor(12) as pool:
        list(pool.map(score, range(2, 100)))
