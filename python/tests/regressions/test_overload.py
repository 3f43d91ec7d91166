"""Lateness makes no work, so an overload ends when its cause does. These tests count the work."""

import re
import socket
import ssl
import struct
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import grpc
import numpy as np
import pytest

import shoal
from attacks import Keys, drain, tcp
from cluster import PATIENCE, eventually, run

THREADS = 48


@pytest.fixture
def keys(tmp_path, monkeypatch):
    keys = Keys(tmp_path / "keys")
    monkeypatch.setenv("SHOAL_TLS_CA", str(keys.ca))
    monkeypatch.setenv("SHOAL_TOKEN", keys.tokens["admin"])
    return keys


def dials():
    """How many TCP connections have been begun in this network namespace."""
    lines = Path("/proc/self/net/snmp").read_text().splitlines()
    names, counts = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(counts[names.index("ActiveOpens")])


def calls_answered(address):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    page = direct.open(f"http://{address}/metrics").read().decode()
    return int(re.search(r"^shoal_read_calls_total (\d+)", page, re.MULTILINE)[1])


def fails(call):
    try:
        call()
    except shoal.Unavailable:
        return True
    return False


@pytest.mark.isolated
@pytest.mark.parametrize("priority", ["normal", "high"])
@pytest.mark.parametrize("kind", ["sample", "degree"])
def test_reads_that_fail_in_a_stall_leave_few_connections_and_calls(servers, kind, priority):
    cluster = servers(3).up().load()
    graph = cluster.connect(same_host=False, cache_bytes=0, priority=priority)
    arguments = ([7], [5, 5]) if kind == "sample" else ([7],)

    def read(timeout):
        return getattr(graph, kind)(*arguments, timeout=timeout)

    read(PATIENCE)
    calls = calls_answered(cluster.addresses[1])
    cluster.pause(1, 2)
    before, began = dials(), time.monotonic()
    with ThreadPoolExecutor(THREADS) as pool:
        assert all(pool.map(lambda _: fails(lambda: read(0.4)), range(8 * THREADS)))
        # The client's savings, and then what its pauses and the third server's allow.
        allowed = 70 + 15 * (time.monotonic() - began)
        assert dials() - before < allowed
        cluster.resume(1, 2)
        eventually(cluster.is_healthy)
        assert calls_answered(cluster.addresses[1]) - calls < 10
        before = dials()
        list(pool.map(read, [PATIENCE] * 8 * THREADS))
        assert dials() - before < 70


def client_hello():
    received, sent = ssl.MemoryBIO(), ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.wrap_bio(received, sent, server_hostname="shoal").do_handshake()
    return sent.read()


def test_a_server_shakes_no_hands_with_callers_that_have_left(servers, keys):
    cluster, hello = servers(1, *keys.options).up(), client_hello()
    cluster.pause(0)
    with ExitStack() as held:
        *left, stayed = (held.enter_context(tcp(cluster.address)) for _ in range(21))
        for link in [*left, stayed]:
            link.sendall(hello)
        for link in left:
            link.shutdown(socket.SHUT_WR)
        cluster.resume(0)
        assert stayed.recv(1)
        assert not any(map(drain, left))


@pytest.mark.parametrize("protocol", ["batches", "grpc"])
def test_a_client_offers_x25519_first(servers, keys, protocol):
    cluster = servers(1)
    with socket.create_server(("127.0.0.1", cluster.ports[0])) as listener, ExitStack() as stack:
        listener.settimeout(PATIENCE)
        if protocol == "grpc":
            status = stack.enter_context(cluster.begin("status"))
            stack.callback(status.kill)
        else:
            pool = stack.enter_context(ThreadPoolExecutor())
            pool.submit(cluster.connect, timeout=3)
        link, data = stack.enter_context(listener.accept()[0]), b""
        while len(data) < 100:
            data += link.recv(1 << 16)
    # The extension `key_share`, with one share of 32 bytes for group 29.
    assert struct.pack(">5H", 51, 38, 36, 29, 32) in data


def stub(generated, address, *options):
    messages, services = generated
    options = [
        ("grpc.max_receive_message_length", -1),
        ("grpc.use_local_subchannel_pool", 1),
        *options,
    ]
    return messages, services.GraphStub(grpc.insecure_channel(address, options))


def test_calls_for_a_lost_partition_leave_threads_for_the_others(servers, generated):
    cluster = servers(5, "--replace-after", "24h").up().load(1000, 1000, 4, "--partitions", 10)
    messages, server = stub(generated, cluster.addresses[0])

    def features(node, timeout):
        request = messages.FeaturesRequest(nodes=messages.NodeIds(ids=[node]))
        return server.Features.future(request, timeout=timeout)

    graph = cluster.connect(cache_bytes=0)
    features(0, PATIENCE).result()
    replicas = cluster.status()["partitions"][graph.owner([0])[0]]["replicas"]
    addresses = {it["id"]: it["address"] for it in cluster.status()["servers"]}
    holders = {cluster.addresses.index(addresses[it["server"]]) for it in replicas}
    cluster.kill(*sorted(holders - {0})[:2])
    sound = eventually(
        lambda: [
            it for it in range(1, 30) if not fails(lambda it=it: graph.features([it], timeout=0.2))
        ]
    )[0]
    lost = [features(0, 5 * PATIENCE) for _ in range(100)]
    eventually(lambda: any(it.done() and "no majority" in it.details() for it in lost))
    for _ in range(20):
        features(sound, PATIENCE).result()
    assert not all(it.done() for it in lost)


def test_large_replies_wait_for_room_and_close_no_connection(servers, generated):
    cluster, nodes = servers(1), 3500
    # Its callers' replies may hold 64 MiB, and each of these has 14.
    cluster.wrappers[0] += ["prlimit", f"--rss={2 << 30}"]
    cluster.up().load(nodes, 100, 1024)
    generated, slow = list(generated), [("grpc.http2.bdp_probe", 0)]

    def fetch(_):
        messages, server = stub(generated, cluster.address, *slow)
        request = messages.FeaturesRequest(nodes=messages.NodeIds(ids=range(nodes)))
        return [len(server.Features(request, timeout=PATIENCE).features[0].rows) for _ in range(2)]

    with ThreadPoolExecutor(12) as pool:
        assert list(pool.map(fetch, range(12))) == [[nodes * 4096] * 2] * 12


@pytest.mark.isolated
def test_a_name_reaches_any_of_its_servers(servers, tmp_path):
    cluster, hosts = servers(1), tmp_path / "hosts"
    cluster.up().load()
    for place in range(3):
        addresses = ["127.0.0.2", "127.0.0.3"]
        addresses.insert(place, "127.0.0.1")
        hosts.write_text("".join(f"{it} shoal.test\n" for it in addresses))
        run("mount", "--bind", hosts, "/etc/hosts")
        name = f"shoal.test:{cluster.ports[0]}"
        assert len(shoal.connect(name, timeout=10).sample([1], [2]).n_id)
        run(cluster.processes[0].args[0], "graphs", "--cluster", name)


def test_the_benchmarks_scorer_leaves_a_server_that_refuses_connections(servers, tmp_path):
    cluster, count = servers(3).up(), 30
    graph = ["--generate", "payments", "--nodes", 2000, "--edges", 20_000, "--dim", 64]
    times = ["--with-types", "--with-times", "all", "--row-step", 86_400_000]
    cluster.must("import", *graph, *times, "--scratch", tmp_path)
    graph = cluster.connect()
    payer, payee = (next(iter(graph.ids(kind)))[0] for kind in ["account", "merchant"])
    rows = [[due, payer, payee, graph.clock, 0, 0] for due in range(count)]
    np.array(rows, np.int64).tofile(tmp_path / "payments")
    cluster.kill(1)
    cluster.must("bench", "scorer", "--payments", tmp_path / "payments", "--out", tmp_path / "out")
    assert (np.fromfile(tmp_path / "out", np.int64).reshape(count, 8)[:, 2] >= 0).all()
