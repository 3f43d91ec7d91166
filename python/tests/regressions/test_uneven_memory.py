"""No request and no ordinary fault takes a server past its memory, or has writes refused for good.

As in `test_budget.py`, the servers' limit is one that the kernel does not enforce.
"""

import grpc
import numpy as np
import pytest

import shoal
from cluster import PATIENCE, eventually
from test_budget import MIB, assert_within, is_acknowledged, limited, peak_mib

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
    with grpc.insecure_channel(cluster.address) as channel:
        with pytest.raises(grpc.RpcError, match="too large for gRPC"):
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
