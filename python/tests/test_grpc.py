"""A pipeline in any language can write, with nothing but the .proto file."""

import re

import grpc
import pytest

import shoal
from cluster import PATIENCE


def test_a_reply_counts_the_times_that_were_late(start_cluster, generated):
    (messages, services), cluster = generated, start_cluster(1)
    shoal.import_graph(cluster.address, edges={"src": [1], "dst": [2], "t": [10]}, time="t")
    request = messages.WriteRequest(key="late", src=[1] * 4, dst=[2] * 4, time=[3, 9, 10, 20])
    with grpc.insecure_channel(cluster.servers[0]["address"]) as channel:
        replies = [services.GraphStub(channel).Write(request, timeout=PATIENCE) for _ in range(2)]
    assert [(reply.clock, reply.late) for reply in replies] == [(10, 2), (10, 2)]


def test_a_write_by_plain_grpc(cluster, graph, reference, new_ids, generated):
    messages, services = generated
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


def test_rows_that_may_be_of_a_groups_earlier_type_are_refused(start_cluster, generated):
    (messages, services), cluster = generated, start_cluster(1)
    graph = shoal.import_graph(cluster.address, edges={"src": [1], "dst": [2]})
    graph.add_features("code", dim=2, dtype="float32")
    graph.drop_features("code")
    graph.add_features("code", dim=1, dtype="int64")
    code = messages.Features(name="code", rows=(7).to_bytes(8, "little"))
    request = messages.WriteRequest(key="code", nodes=[messages.Nodes(ids=[1], features=[code])])
    with grpc.insecure_channel(cluster.servers[0]["address"]) as channel:
        write = services.GraphStub(channel).Write
        with pytest.raises(grpc.RpcError, match="encoded_for") as caught:
            write(request, timeout=PATIENCE)
        request.encoded_for.append(int(re.search(r"table (\d+)", caught.value.details())[1]))
        snapshot = graph.snapshot(write(request, timeout=PATIENCE).epoch)
    assert snapshot.features([1], features=["code"]).features["code"].tolist() == [[7]]


def test_an_acknowledged_row_is_activity_although_it_is_never_read(start_cluster, generated):
    (messages, services), cluster = generated, start_cluster(1)
    nodes, edges = {"id": [1, 2, 3, 4], "t": [0] * 4}, {"src": [1], "dst": [1], "t": [90]}
    graph = shoal.import_graph(cluster.address, nodes, edges, time="t", window=100, drop_idle=True)
    group = messages.AddFeaturesRequest(name="v", dim=1, dtype="float32", hidden=True)
    past = messages.Nodes(ids=[2], features=[{"name": "v", "rows": bytes(4)}], row_time=[80])
    kept = messages.WriteRequest(key="kept", ids=[3], row_time=[95], keep_rows=True)
    with grpc.insecure_channel(cluster.servers[0]["address"]) as channel:
        stub = services.GraphStub(channel)
        table = stub.AddFeatures(group, timeout=PATIENCE).table
        for request in messages.WriteRequest(key="past", nodes=[past], backfill=table), kept:
            reply = stub.Write(request, timeout=PATIENCE)
            assert (reply.HasField("superseded"), reply.superseded) == (True, 0)
    for time, ids in (140, [1, 2, 3]), (181, [1, 3]), (196, [1]):
        graph.write(src=[1], dst=[1], time=time)
        assert sorted(id for part in graph.ids() for id in part.tolist()) == ids
