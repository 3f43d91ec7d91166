"""Each large piece of a server's work takes no more memory than was reserved for it.

The servers count what they allocate, and stop if that is more. See `journal/auditing-memory.md`.
"""

import contextlib

import grpc
import numpy as np
import pytest

import shoal
from cluster import PATIENCE, eventually
from test_budget import edges, rows, settle
from test_uneven_memory import pay, with_feeds


@pytest.fixture
def audited(servers, monkeypatch):
    monkeypatch.setenv("SHOAL_AUDIT_MEMORY", "1")

    def check(cluster):
        assert all(map(cluster.is_running, cluster.all))

    with contextlib.ExitStack() as checks:

        def start(count):
            cluster = servers(count).up()
            checks.callback(check, cluster)
            return cluster

        yield start


def has_merged(folder, entries):
    with contextlib.suppress(FileNotFoundError):
        return any(it.stat().st_size >= 4 * entries for it in folder.rglob("neighbors.*"))


def test_a_large_write_is_taken_fetched_applied_merged_and_loaded_again(audited):
    cluster, count = audited(3).load(1000, 1000, 1, "--partitions", 1), 4_000_000
    cluster.kill(2)
    graph = cluster.connect()
    settle(graph, src=np.zeros(count, int), dst=edges(count, 999)["dst"] + 1)
    cluster.up(2)
    eventually(lambda: has_merged(cluster.data(0), count))
    cluster.kill(*cluster.all)
    batch = cluster.up().connect().sample([0], [-1], features=False)
    assert batch.edge_index.shape[1] >= count


def test_wide_rows_are_written_and_read_through_grpc(audited, generated):
    (messages, services), cluster = generated, audited(3).load(10, 10, 4000)
    ack = settle(cluster.connect(), **rows(10, 3000, 4000))
    request = messages.FeaturesRequest(nodes=messages.NodeIds(ids=range(3000)), min_epoch=ack.epoch)
    options = [("grpc.max_receive_message_length", -1)]
    with grpc.insecure_channel(cluster.addresses[0], options) as channel:
        reply = services.GraphStub(channel).Features(request, timeout=PATIENCE)
    assert len(reply.features[0].rows) == 3000 * 4000 * 4


def test_a_write_of_many_sections_is_decoded(audited):
    cluster = audited(1).load(2, 1, 1)
    with grpc.insecure_channel(cluster.address) as channel, contextlib.suppress(grpc.RpcError):
        write = channel.unary_unary("/shoal.v1.Graph/Write")
        write(b"\x0a\x01k" + b"\x9a\x03\0" * 200_000, timeout=PATIENCE)


def test_the_clock_jumps(audited):
    graph, writes = with_feeds(audited(1), 1000, 1), 10
    for number in range(writes):
        pay(graph, "fast", number, 10_000, 1000)
    graph.set_feeds([])
    ack = graph.write(src=[0], dst=[1], time=100, edge_attr=np.ones((1, 64), np.float32))
    assert graph.snapshot(ack.epoch).degree([0])[0] > 2


def test_a_history_is_imported_and_loaded(audited):
    cluster, e_id = audited(1), np.arange(1_000_000)
    table = {"src": e_id % 10, "dst": e_id % 7, "t": e_id, "a": np.ones((len(e_id), 16), "f4")}
    shoal.import_graph(cluster.address, None, table, time="t", edge_attr="a", partitions=1)
    cluster.kill(0)
    assert cluster.up().connect().degree([9]).tolist() == [100_000]
