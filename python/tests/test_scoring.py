"""Priorities, `min_epoch`, small reads that share their calls, and sampling through gRPC."""

import json
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import grpc
import numpy as np
import pytest

import shoal
import typed_graph
from cluster import BIN, PATIENCE, ROOT, eventually, run
from typed_graph import PAID, PAYS, USES


@pytest.fixture
def call(generated):
    """Makes a gRPC call, from the fields of its request."""
    messages, services = generated

    def call(channel, method, headers=(), **fields):
        request = getattr(messages, f"{method}Request")(**fields)
        channel = grpc.insecure_channel(channel) if isinstance(channel, str) else channel
        with channel:
            stub = getattr(services.GraphStub(channel), method)
            return stub(request, timeout=PATIENCE, metadata=list(dict(headers).items()))

    return call


def parts(graph, batch):
    """All that a typed batch holds, as plain values."""

    def plain(array):
        return [] if array is None else np.ravel(array).tolist()

    nodes = [
        (
            plain(it.n_id),
            plain(it.batch),
            plain(it.num_sampled_nodes),
            {name: rows.tobytes() for name, rows in it.features.items()},
        )
        for it in map(batch.__getitem__, graph.node_types)
    ]
    edges = [
        tuple(map(plain, [it.edge_index, it.time, it.edge_attr, it.e_id, it.num_sampled_edges]))
        for it in map(batch.__getitem__, graph.edge_types)
    ]
    return nodes, edges


def parts_of_reply(reply):
    nodes = [
        (
            list(it.n_id),
            list(it.batch),
            list(it.num_sampled_nodes),
            {own.name: own.rows for own in it.features},
        )
        for it in reply.nodes
    ]
    edges = [
        (
            [*it.src, *it.dst],
            it.time,
            np.frombuffer(it.edge_attr, "f"),
            it.e_id,
            it.num_sampled_edges,
        )
        for it in reply.edges
    ]
    return nodes, [tuple(map(list, it)) for it in edges]


def threads_of(cluster):
    names = set()
    for path in Path(f"/proc/{cluster.servers[0]['pid']}/task").glob("*/comm"):
        with suppress(OSError):
            names.add(path.read_text().strip())
    return names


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
        seeds = {"account": [number % 60, 999][: 1 + (number % 97 == 0)], "merchant": [number % 7]}
        try:
            return graph.sample(seeds, [3, 2], number, features=["x", "codes"], **kind)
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
            if number % 97 == 0:
                assert batch == [999]
            else:
                assert (batch.seed, parts(graph, batch)) == (number, parts(graph, sample(number)))
                riders += batch.stats["calls"] == 0
        return riders > 0

    with ThreadPoolExecutor(32) as pool:
        for first in range(0, 200 * len(KINDS), 200):
            eventually(lambda first=first: shares_calls(range(first, first + 100)))


def test_min_epoch_and_each_priority(cluster, reference, new_ids):
    reader = cluster.connect()
    for priority in ["low", "normal", "high"]:
        graph, [new] = cluster.connect(priority=priority), new_ids(1)
        reference.check(graph.snapshot(1).sample([1], [5, 5]), [1], [5, 5])
        ack = graph.write(ids=[new], x=reference.x[:1])
        assert reader.sample([1], [2], min_epoch=ack.epoch).epoch >= ack.epoch
    assert reader.features([1], min_epoch=ack.stamp).epoch >= ack.epoch
    assert {"shoal-read-low", "shoal-read-high"} <= threads_of(cluster)
    for source in [reader, reader.snapshot()]:
        with pytest.raises(shoal.InvalidArgument, match="min_epoch"):
            source.sample([1], [2], min_epoch=10**9)
    assert reader.sample([1], [2]).epoch < 10**9
    with pytest.raises(shoal.InvalidArgument, match="low, normal or high"):
        cluster.connect(priority="urgent")


def test_a_token_is_held_to_its_graph_its_priority_and_its_own_pins(
    tmp_path, monkeypatch, start_cluster, call
):
    keys = tmp_path / "keys"
    run(BIN / "shoal", "keys", "--out", keys)
    with (keys / "server/tokens").open("a") as tokens:
        for right in ["pin", "write"]:
            digest = run("sha256sum", input=f"{right}-for-ours").split()[0]
            print(right, digest, "graph=ours priority=normal", file=tokens)
    monkeypatch.setenv("SHOAL_TLS_CA", str(keys / "ca.pem"))
    monkeypatch.setenv("SHOAL_TOKEN", (keys / "admin.token").read_text())
    cluster = start_cluster(1, "--keys", keys / "server")
    admin = typed_graph.load(cluster.address, "ours")
    typed_graph.load(cluster.address, "theirs")
    seeds, login = ("device", ["phone-1"]), {USES: {"src": [1], "dst": ["phone-1"]}}

    def by_grpc(method, graph, **fields):
        trust = grpc.ssl_channel_credentials((keys / "ca.pem").read_bytes())
        channel = grpc.secure_channel(
            cluster.address, trust, [("grpc.ssl_target_name_override", "shoal")]
        )
        headers = {"shoal-graph-name": graph, "shoal-priority": "high"}
        return call(channel, method, headers | {"authorization": "Bearer write-for-ours"}, **fields)

    assert by_grpc("Sample", "ours", seeds=[{"type": "device", "names": ["phone-1"]}]).nodes
    for method in ["Sample", "Features", "Write", "Describe", "Unpin"]:
        with pytest.raises(grpc.RpcError, match=r"not for .*theirs"):
            by_grpc(method, "theirs")
    with pytest.raises(shoal.Unauthorized, match="theirs"):
        cluster.connect(token="pin-for-ours", graph="theirs")

    own = {"token": "pin-for-ours", "graph": "ours", "priority": "high"}
    trainers = [cluster.connect(same_host=it, **own) for it in (True, False)]
    for trainer in trainers:
        trainer.sample(seeds, [2])
    assert "shoal-read-high" not in threads_of(cluster)
    other = cluster.connect(token=(keys / "pin.token").read_text(), graph="ours")
    for graph, name in [
        (trainer, "own"),
        (trainer, "left"),
        (other, "other's"),
        (admin, "admin's"),
    ]:
        graph.snapshot().pin(name)
    for name in ["other's", "admin's"]:
        with pytest.raises(shoal.Unauthorized, match="another token"):
            trainer.unpin(name)
    with pytest.raises(shoal.Unauthorized, match="write right"):
        trainer.write(edges=login)
    trainer.unpin("own")
    admin.unpin("left")
    assert set(admin.pins) == {"other's", "admin's"}

    run(BIN / "shoal", "swap", "--cluster", cluster.address, "ours", "theirs", "--force")
    for trainer in trainers:
        with pytest.raises(shoal.Unauthorized, match="theirs"):
            trainer.sample(("account", [1]), [2])


@pytest.mark.skipif(not shutil.which("node"), reason="it needs Node.js")
def test_the_scorer_in_javascript(own_cluster):
    server = own_cluster.servers[0]["address"]
    got = json.loads(run("node", ROOT / "examples/scorer/score.js", server, 900_001, 17))
    snapshot = own_cluster.connect().snapshot(int(got["epoch"]))
    batch = snapshot.sample([900_001, 17], [15, 10], int(got["seed"]))
    assert list(map(int, got["n_id"])) == batch.n_id.tolist()
    assert (got["edge_index"], got["x"]) == (batch.edge_index.tolist(), batch.x.ravel().tolist())
