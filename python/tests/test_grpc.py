"""A pipeline in any language can write, with nothing but the .proto file."""

import importlib
import sys

import grpc
import pytest

from cluster import PATIENCE, ROOT, run


def test_a_write_by_plain_grpc(cluster, graph, reference, new_ids, tmp_path, monkeypatch):
    protos = ROOT / "crates/protocol/proto"
    outputs = [f"--python_out={tmp_path}", f"--grpc_python_out={tmp_path}"]
    run(sys.executable, "-m", "grpc_tools.protoc", f"-I{protos}", *outputs, "graph.proto")
    monkeypatch.syspath_prepend(tmp_path)
    messages, services = map(importlib.import_module, ["graph_pb2", "graph_pb2_grpc"])

    a, b, absent = new_ids(3).tolist()
    x = reference.x[:2]
    request = messages.WriteRequest(key=f"grpc:{a}", src=[a], dst=[b], ids=[a, b], x=x.tobytes())
    with grpc.insecure_channel(cluster.servers[1]["address"]) as channel:
        write = services.GraphStub(channel).Write
        reply = write(request, timeout=PATIENCE)
        with pytest.raises(grpc.RpcError) as caught:
            write(messages.WriteRequest(key=f"grpc:{b}", src=[a], dst=[absent]), timeout=PATIENCE)

    batch = graph.snapshot(reply.epoch).sample([a], [-1])
    assert (batch.n_id.tolist(), batch.x.tolist()) == ([a, b], x.tolist())
    ack = graph.write(key=request.key, src=[a], dst=[b], ids=[a, b], x=x)
    assert (ack.epoch, ack.position) == (reply.epoch, reply.position)

    assert caught.value.code() == grpc.StatusCode.NOT_FOUND
    trailer = dict(caught.value.trailing_metadata())["grpc-status-details-bin"]
    failure = messages.Failure.FromString(trailer)
    assert (failure.kind, failure.ids) == (messages.Failure.KIND_UNKNOWN_NODE, [absent])
