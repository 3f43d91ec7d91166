"""A graph's name is checked where it counts, and an outcome that is not known is reported so."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Timer

import grpc
import numpy as np
import pytest

import shoal
from cluster import PATIENCE, eventually, run
from hazards import Links
from servers import command

PROTOS = Path(__file__).parents[3] / "crates/protocol/proto"
NO_PROXY = [("grpc.enable_http_proxy", 0)]


@pytest.fixture
def grpc_writer(monkeypatch):
    """Makes functions that write through one server, and give it only the name `default`."""
    monkeypatch.syspath_prepend(PROTOS)
    messages, services = grpc.protos_and_services("graph.proto")

    def through(address):
        stub = services.GraphStub(grpc.insecure_channel(address, NO_PROXY))
        return lambda **fields: stub.Write(messages.WriteRequest(**fields), timeout=PATIENCE)

    return through


def two_graphs(cluster):
    """Gives `default` rows of 4 features, and `next` rows of 8."""
    return cluster.up().load(100, 500, 4).load(100, 500, 8, "--graph", "next")


def leader_and_others(cluster):
    leader = cluster.status()["catalog"]["leader"]
    return leader, [server for server in cluster.all if server != leader]


def cut_off(links, cluster, *servers):
    """Cuts these servers off from the others, and waits until their streams have run dry."""
    links.cut(servers, set(cluster.all) - set(servers))
    time.sleep(3.5)


def freeze(cluster, *servers):
    """Pauses servers, and waits until all their threads have stopped."""
    cluster.pause(*servers)
    for server in servers:
        os.waitid(os.P_PID, cluster.processes[server].pid, os.WSTOPPED | os.WNOWAIT)


@pytest.mark.isolated
def test_a_write_by_name_through_a_server_that_missed_a_swap_is_in_the_new_graph(
    servers, grpc_writer
):
    cluster = servers(3)
    links = Links(cluster)
    leader, (away, _) = leader_and_others(two_graphs(cluster))
    write = grpc_writer(cluster.addresses[away])
    write(key="before the swap", src=[1], dst=[2])
    new = cluster.connect(graph="next")
    before = new.degree([1])[0]

    cut_off(links, cluster, away)
    swap = ["swap", "--cluster", cluster.addresses[leader], "default", "next", "--force"]
    assert command(*swap).returncode == 0
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(write, key="after the swap", src=[1], dst=[2])
        time.sleep(0.5)
        links.heal()
        ack = writing.result()
    assert ack.history == new.history
    assert new.snapshot(ack.epoch).degree([1])[0] == before + 1


@pytest.mark.isolated
def test_a_client_does_not_take_the_word_of_a_server_that_missed_a_swap(servers):
    cluster = servers(3)
    links = Links(cluster)
    leader, (away, other) = leader_and_others(two_graphs(cluster))
    cut_off(links, cluster, away)
    assert (
        command("swap", "--cluster", cluster.addresses[leader], "default", "next").returncode == 0
    )

    assert shoal.connect(cluster.addresses[away], timeout=PATIENCE).dim == 8
    # Now nobody can have the name confirmed, but two of the three servers answer.
    freeze(cluster, leader)
    assert shoal.connect(cluster.addresses[away], timeout=PATIENCE).dim == 8
    freeze(cluster, other)
    with pytest.raises(shoal.Unavailable):
        shoal.connect(cluster.addresses[away], timeout=2)


def test_one_live_server_is_enough_to_connect_to_the_only_graph(servers):
    cluster = servers(3).up().load()
    cluster.kill(0, 1)
    assert cluster.connect().dim == 4


class Relay(grpc.GenericRpcHandler):
    """Passes an operator's calls on to a server, and runs `before_change` before each change."""

    def __init__(self, address, before_change):
        self.channel = grpc.insecure_channel(address, NO_PROXY)
        self.before_change = before_change
        self.server = grpc.server(ThreadPoolExecutor(), [self])
        self.address = f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()

    def service(self, details):
        def relay(request, context):
            if not details.method.endswith("/Status"):
                self.before_change()
            try:
                return self.channel.unary_unary(details.method)(request, timeout=2)
            except grpc.RpcError as error:
                context.set_trailing_metadata(error.trailing_metadata())
                context.abort(error.code(), error.details())

        return grpc.unary_unary_rpc_method_handler(relay)


@pytest.mark.parametrize(
    "words", [["swap", "default", "next"], ["drop", "next"], ["server", "add", "127.0.0.1:1"]]
)
def test_a_command_that_may_yet_take_effect_does_not_say_that_it_failed(servers, words):
    cluster = two_graphs(servers(3))
    leader, others = leader_and_others(cluster)

    def state():
        status = cluster.status()
        return [(it["name"], it["dim"]) for it in status["graphs"]], len(status["servers"])

    before, graph = state(), cluster.connect()
    relay = Relay(cluster.addresses[leader], lambda: freeze(cluster, *others))
    done = command(*words, "--cluster", relay.address)
    relay.server.stop(None).wait()
    cluster.resume(*others)
    graph.bookmark("this is decided after the command")
    assert done.returncode != 0
    assert "safe to try again" not in done.stderr
    # On a slow machine the server may notice in time that it has no majority, and propose nothing.
    assert "the outcome is not known" in done.stderr or state() == before


def renew(cluster, folder, while_importing):
    """Runs the import that an export prints, which has no --bookmarks if the graph has none."""
    printed = cluster.must("export", "--out", folder / "renewal").splitlines()[-1].split()
    while_importing()
    cluster.must("import", *printed[4:], "--graph", "next", "--scratch", folder)


@pytest.mark.parametrize("has_bookmarks", [False, True])
def test_a_swap_that_would_lose_a_write_must_be_forced(servers, tmp_path, has_bookmarks):
    cluster = servers(1).up().load()
    old = cluster.connect()
    if has_bookmarks:
        old.write(bookmark=("input", "", "1"))
    renew(cluster, tmp_path, lambda: old.write(src=[1], dst=[2]))

    refused = cluster.command("swap", "default", "next")
    assert refused.returncode != 0
    assert "writes would be lost" in refused.stderr
    assert cluster.connect().history == old.history
    cluster.must("swap", "default", "next", "--force")
    assert cluster.connect().history != old.history
    assert "writes would be lost" in cluster.command("drop", "next").stderr
    cluster.must("drop", "next", "--force")


def test_a_renewal_leaves_no_write_behind_in_the_old_graph(servers, tmp_path):
    cluster = servers(1).up().load()
    old = cluster.connect()
    old.write(src=[1], dst=[2])
    renew(cluster, tmp_path, lambda: old.write(src=[1], dst=[3], bookmark=("input", "", "1")))
    assert "writes would be lost" in cluster.command("swap", "default", "next").stderr
    cluster.connect(graph="next").write(src=[1], dst=[3], bookmark=("input", "", "1"))
    cluster.must("swap", "default", "next")

    with pytest.raises(shoal.InvalidArgument, match="swapped out"):
        old.write(ids=[5000], x=np.ones((1, 4), np.float32))
    cluster.must("drop", "next")
    assert [it["name"] for it in json.loads(cluster.must("graphs", "--json"))] == ["default"]


def test_a_committed_write_is_acknowledged_again_while_it_could_not_be_stored(servers):
    cluster = servers(5).up().load(100, 500, 4, "--partitions", 1)
    graph, write = cluster.connect(), {"src": [1], "dst": [2], "key": "payments:3:18220"}
    first = graph.write(**write)
    cluster.kill(*[it["id"] for it in cluster.status()["servers"] if it["replicas"]][:2])

    assert graph.write(**write).epoch == first.epoch
    with pytest.raises((shoal.Unavailable, shoal.WriteInDoubt)):
        graph.write(src=[1], dst=[2], timeout=2)


def test_a_write_in_doubt_is_applied_once_when_the_majority_returns(servers):
    cluster = servers(5).up().load()
    graph = cluster.connect()
    # It has no parts, so it goes straight to the catalog. A second commit would be refused.
    write = {"key": "late", "bookmark": ("input", "", "1")}
    paused = leader_and_others(cluster)[1][:3]
    freeze(cluster, *paused)
    with pytest.raises((shoal.WriteInDoubt, shoal.Unavailable)):
        graph.write(**write, timeout=3)
    cluster.resume(*paused)
    assert graph.write(**write).epoch == graph.write(**write).epoch == 2


def deafen(port):
    """Drops what this process sends to a port, so that its server does not hear a call end."""
    rule = f"meta skgid {os.getgid()} tcp dport {port} drop"
    chain = f"chain out {{ type filter hook output priority 0; {rule}; }}"
    run("nft", "-f", "-", input=f"table ip deaf {{\n{chain}\n}}\n")


@pytest.mark.isolated
def test_a_refused_write_is_not_committed_later_by_a_server_that_was_cut_off(servers):
    cluster = servers(3)
    links = Links(cluster)
    graph = cluster.up().load().connect()
    # One of these is the server to which a new client sends its first write.
    for away in cluster.all:
        writer, name = cluster.connect(), f"input {away}"
        write = {"bookmark": (name, "1", "2"), "key": name}
        cut_off(links, cluster, away)
        deafening = Timer(0.3, deafen, [cluster.ports[away]])
        deafening.start()
        with pytest.raises(shoal.InvalidArgument, match="bookmark"):
            writer.write(**write)
        deafening.join()
        graph.write(bookmark=(name, "", "1"))
        links.heal()
        eventually(cluster.is_healthy)
        time.sleep(1)
        run("nft", "delete", "table", "ip", "deaf")
        assert graph.bookmark(name) == b"1"
        # The writer may use the key again.
        writer.write(**write)
        assert graph.bookmark(name) == b"2"
