"""No request and no ordinary fault takes a server past its memory.

As in `test_budget.py`, the servers' limit is one that the kernel does not enforce.
"""

import resource
from pathlib import Path

import grpc
import numpy as np
import pytest

import shoal
from cluster import PATIENCE, eventually
from test_budget import MIB, assert_within, limited, peak_mib

PAYS, USES = ("account", "pays", "merchant"), ("account", "uses", "device")


def shared_device(cluster, messages):
    uses = {"src": np.arange(20_000), "dst": np.zeros(20_000, int)}
    edges = {PAYS: {"src": [1], "dst": [1], "t": [5]}, USES: uses}
    shoal.import_graph(cluster.address, edges=edges, time="t")
    seeds = [messages.NodeIds(type="account", ids=range(400))]
    return {"seeds": seeds, "fanouts": [1, -1], "input_time": [10]}


def dense(cluster, messages):
    src, dst = np.triu_indices(1800, 1)
    edges = {"src": src, "dst": dst, "e": np.arange(len(src))}
    shoal.import_graph(cluster.address, edges=edges, edge_id="e")
    return {"seeds": [messages.NodeIds(ids=range(1800))], "induced": True}


@pytest.mark.parametrize("prepare", [shared_device, dense])
def test_a_grpc_sample_of_many_rounds_keeps_to_its_allowance(servers, generated, prepare):
    (messages, services), cluster = generated, limited(servers(1), 1024)
    request = messages.SampleRequest(no_features=True, **prepare(cluster, messages))
    refusal = pytest.raises(grpc.RpcError, match="too large for gRPC")
    with grpc.insecure_channel(cluster.address) as channel, refusal:
        services.GraphStub(channel).Sample(request, timeout=PATIENCE)
    assert_within(cluster, 512)


def test_zeros_for_missing_nodes_count_as_rows(servers, generated):
    (messages, services), cluster = generated, limited(servers(1), 1024).load(2, 1, 4096)
    options = [("grpc.max_receive_message_length", -1)]
    with grpc.insecure_channel(cluster.address, options) as channel:

        def features(count):
            nodes = messages.NodeIds(ids=[7] * count)
            request = messages.FeaturesRequest(nodes=nodes, missing="zeros")
            return services.GraphStub(channel).Features(request, timeout=PATIENCE)

        assert features(500).features[0].rows == bytes(500 * 4096 * 4)
        with pytest.raises(grpc.RpcError, match="too large for gRPC"):
            features(8000)
    assert_within(cluster, 256)


@pytest.mark.parametrize(
    ("entry", "count"),
    [(b"\x9a\x03\0", 2_000_000), (b"\xf2\x10\0", 2_000_000), (b"\xd2\x14\0", 12_000_000)],
    ids=["edges", "remove", "names"],
)
def test_a_write_is_refused_before_its_empty_entries_are_decoded(servers, entry, count):
    cluster = limited(servers(1), 1024).load(2, 1, 1)
    with grpc.insecure_channel(cluster.address) as channel:
        write = channel.unary_unary("/shoal.v1.Graph/Write")
        with pytest.raises(grpc.RpcError, match="too many sections or string ids") as refusal:
            write(b"\x0a\x01k" + entry * count, timeout=PATIENCE)
    assert refusal.value.code() == grpc.StatusCode.INVALID_ARGUMENT
    assert_within(cluster, 200)


def held_mib(cluster):
    """What the first server holds now. Its peak is counted from here on."""
    Path(f"/proc/{cluster.processes[0].pid}/clear_refs").write_text("5")
    return peak_mib(cluster, 0)


def set_limit(cluster, mebibytes):
    resource.prlimit(cluster.processes[0].pid, resource.RLIMIT_RSS, (mebibytes * MIB, -1))


def pay(graph, feed, number, count, nodes):
    """The write with this number of a feed, whose edges have 64 attributes."""
    src, dst = np.random.default_rng(number).integers(nodes, size=(2, count))
    move = feed, str(number or ""), str(number + 1)
    attributes = np.ones((count, 64), np.float32)
    write = {"time": 10 + number, "edge_attr": attributes, "key": f"{feed}:{number}"}
    return graph.write(src=src, dst=dst, bookmark=move, **write)


def with_feeds(cluster, nodes, dim):
    table = {"id": np.arange(nodes), "t": np.zeros(nodes, int), "x": np.ones((nodes, dim), "f4")}
    edges = {"src": [0], "dst": [1], "t": [1], "a": np.ones((1, 64), np.float32)}
    shoal.import_graph(cluster.address, table, edges, time="t", edge_attr="a", partitions=1)
    graph = cluster.connect()
    graph.set_feeds(["fast", "slow"], idle_after="1h")
    return graph


def test_rows_make_way_before_the_clock_jumps_over_what_a_feed_has_ahead(servers):
    cluster, nodes, writes, count = limited(servers(1), 4000), 500_000, 12, 10_000
    graph = with_feeds(cluster, nodes, 256)
    for number in range(writes):
        pay(graph, "fast", number, count, nodes)
    # The rows now fill all but the 160 MiB that a server keeps free.
    limit = held_mib(cluster) + 100
    set_limit(cluster, limit)
    eventually(lambda: held_mib(cluster) < limit - 140)
    graph.set_feeds(["fast"], idle_after="1h")
    ack = pay(graph, "fast", writes, 1, nodes)
    assert graph.snapshot(ack.epoch).degree(np.arange(nodes)).sum() > 2 * writes * count - 20
    assert_within(cluster, limit)
