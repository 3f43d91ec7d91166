"""A gRPC client may compress its calls with gzip, within the limits that hold for plain ones."""

import grpc
import pytest

from cluster import PATIENCE
from copies import newest
from test_outcomes import NO_PROXY, PROTOS


@pytest.fixture
def connect(servers, monkeypatch):
    monkeypatch.syspath_prepend(PROTOS)
    messages, services = grpc.protos_and_services("graph.proto")
    cluster = servers(1).up().load(100, 500)

    def connect(compression):
        channel = grpc.insecure_channel(cluster.addresses[0], NO_PROXY, compression)
        return cluster, messages, services.GraphStub(channel)

    return connect


def refused(call, request):
    """The message of a refusal that says for certain that nothing was written."""
    error = call.future(request, timeout=PATIENCE).exception()
    assert error.code() == grpc.StatusCode.INVALID_ARGUMENT
    assert "grpc-status-details-bin" in dict(error.trailing_metadata())
    return error.details()


def test_compressed_calls_are_answered(connect):
    cluster, messages, stub = connect(grpc.Compression.Gzip)
    for edges in 1, 500, 100_000:
        request = messages.WriteRequest(key=f"k{edges}", src=[1] * edges, dst=[2] * edges)
        acks = [stub.Write(request, timeout=PATIENCE) for _ in range(2)]
        assert acks[0].epoch == acks[1].epoch
    assert newest(cluster).num_edges == 500 + 100_501
    stub.ReadBookmark(messages.ReadBookmarkRequest(name="a" * 200), timeout=PATIENCE)


def test_a_message_counts_by_its_true_length(connect):
    cluster, messages, stub = connect(grpc.Compression.Gzip)
    assert "split it" in refused(stub.Write, messages.WriteRequest(key="k", x=bytes(129 << 20)))
    assert "at most" in refused(
        stub.ReadBookmark, messages.ReadBookmarkRequest(name="a" * (1 << 20))
    )
    assert newest(cluster).num_edges == 500


def test_another_compression_is_refused_for_certain(connect):
    _, messages, stub = connect(grpc.Compression.Deflate)
    assert "use gzip" in refused(
        stub.Write, messages.WriteRequest(key="k", src=[1] * 500, dst=[2] * 500)
    )
