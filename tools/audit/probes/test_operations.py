"""Promises to operators. Each test's name begins with the id of its promise in PROMISES.md."""

import json
import os
import re
import socket
import ssl
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shoal
from cluster import BIN, eventually, free_ports
from servers import command


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def page(address, path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{address}{path}", timeout=5) as reply:
            return reply.status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return None


def edges_of(graph):
    batch = graph.sample(np.concatenate(list(graph.ids())), [-1], features=False)
    return Counter(zip(*batch.n_id[batch.edge_index].tolist(), strict=True))


def test_f14_many_rows_in_few_epochs_halt_nothing(servers):
    cluster = servers(3).up().load(1000, 1000, 1, "--partitions", 1)
    graph, size = cluster.connect(), 400_000

    def write(k):
        graph.write(ids=np.arange(size) + (k + 1) * size, x=np.full((size, 1), k, np.float32))

    threads = [threading.Thread(target=write, args=[k]) for k in range(8)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert graph.features((np.arange(8) + 1) * size).x.ravel().tolist() == list(range(8))
    eventually(cluster.is_healthy)


def test_f15_a_mistaken_start_changes_nothing(servers):
    cluster, other = servers(4).up().load(), servers(3).up().load()

    def refused(address, data, among):
        before = contents(data)
        done = command("serve", "--listen", address, "--data", data, "--cluster", among, timeout=60)
        assert done.returncode != 0
        assert contents(data) == before

    cluster.kill(0, 1)
    other.kill(0)
    with socket.create_server(("127.0.0.1", cluster.ports[0])):
        refused(cluster.addresses[0], cluster.data(0), cluster.address)
    refused(cluster.addresses[0], cluster.data(1), cluster.address)
    cluster.start(1)
    refused(cluster.addresses[0], other.data(0), cluster.address)
    cluster.up(0)
    cluster.must("server", "remove", 3)
    eventually(lambda: not cluster.is_running(3))
    refused(cluster.addresses[3], cluster.data(3), cluster.address)


def test_o4_ready_only_while_a_server_serves(servers):
    cluster = servers(3).up().load()
    eventually(lambda: all(page(address, "/ready") == 200 for address in cluster.addresses))
    cluster.kill(0, 1, 2)
    cluster.start(0)
    eventually(lambda: page(cluster.addresses[0], "/health") == 200)
    for _ in range(20):
        assert page(cluster.addresses[0], "/ready") == 503
        time.sleep(0.1)


def test_g5_a_write_of_nearly_64_mib_is_taken_and_a_larger_one_refused(servers):
    graph = servers(3).up().load(1000, 1000, 254).connect()
    x = np.random.default_rng(1).random((65_600, 254), np.float32)
    ids = np.arange(len(x))
    with pytest.raises(shoal.InvalidArgument):
        graph.write(ids=ids, x=x)
    graph.write(ids=ids[:65_500], x=x[:65_500])
    assert (graph.features(ids[:65_500]).x == x[:65_500]).all()
    graph.write(src=ids[: 4_000_000 // 64].repeat(64), dst=np.tile(ids[:64], 4_000_000 // 64))
    assert graph.degree(ids[:64]).min() >= 62_500


def test_x1_x2_bad_input_is_named_and_nothing_is_sent(servers, tmp_path):
    cluster, nodes, edges = servers(1).up(), tmp_path / "n.parquet", tmp_path / "e.parquet"

    def attempt(values, dst, *options):
        pq.write_table(pa.table({"id": [0, 1, 2], "x": pa.array(values, pa.float64())}), nodes)
        pq.write_table(pa.table({"src": [0, 1, 2], "dst": dst}), edges)
        return cluster.command("import", "--nodes", nodes, "--edges", edges, *options)

    for values, dst, options, where in [
        ([0, 1, 2], [1, 2, 9], [], "e.parquet, row 2"),
        ([0, 1, 2], [1, None, 0], [], "e.parquet, row 1"),
        ([0, 0.1, 2], [1, 2, 0], [], "n.parquet, row 1"),
        ([0, 1, None], [1, 2, 0], ["--round"], "n.parquet, row 2"),
        ([1e300, 1, 2], [1, 2, 0], ["--round"], "n.parquet, row 0"),
        ([0, 7e4, 2], [1, 2, 0], ["--round", "--dtype", "float16"], "n.parquet, row 1"),
    ]:
        done = attempt(values, dst, *options)
        assert done.returncode != 0
        assert where in done.stderr
        assert cluster.status()["epoch"] == 0
    assert attempt([0.1, None, 2], [1, 2, 0], "--round", "--fill-nulls", 5).returncode == 0
    rows = cluster.connect().features([0, 1, 2])
    assert (rows.epoch, rows.x.ravel().tolist()) == (1, [np.float32(0.1), 5, 2])


def test_x3_x4_a_killed_import_goes_on_within_its_memory_and_the_layout_never_shows(servers):
    cluster = servers(3).up()
    size = ["--generate", "payments", "--nodes", 1_000_000, "--edges", 20_000_000, "--dim", 16]
    common = [BIN / "shoal", "import", "--cluster", cluster.address, "--scratch", cluster.folder]
    argv = list(map(str, [*common, *size, "--memory", "700MiB"]))
    for seconds in 1, 2, 4:
        process = subprocess.Popen(argv)
        time.sleep(seconds)
        process.kill()
        process.wait()
    for more in [], ["--graph", "b", "--partitioner", "hash", "--partitions", "7"]:
        # A child's `ru_maxrss` would count this process, from which it was forked.
        process = subprocess.Popen(argv + more)
        while process.poll() is None:
            peak = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())
            assert not peak or int(peak[1]) <= 700 << 10
            time.sleep(0.02)
        assert process.returncode == 0
    graphs = cluster.connect(), cluster.connect(graph="b")
    seeds = np.sort(np.concatenate(list(graphs[0].ids())))[::1000]
    a, b = (graph.sample(seeds, [10, 5], seed=3) for graph in graphs)
    for name in "n_id", "edge_index", "x":
        assert getattr(a, name).tobytes() == getattr(b, name).tobytes()


def test_x8_a_renewal_under_load_loses_and_repeats_nothing(servers, tmp_path):
    cluster, feed, written = servers(5).up(), tmp_path / "feed", Counter({(0, 1): 1})
    shoal.import_graph(cluster.address, edges={"src": [0], "dst": [1]}, directed=True)
    feed.touch()
    is_over, rng = threading.Event(), np.random.default_rng()

    def produce():
        with feed.open("a", buffering=1) as file:
            while not is_over.wait(0.01):
                for src, dst in rng.integers(5000, size=(50, 2)).tolist():
                    file.write(json.dumps({"src": src, "dst": dst}) + "\n")
                    written[src, dst] += 1

    def ingest(graph):
        tail = subprocess.Popen(["tail", "-n", "+1", "-f", feed], stdout=subprocess.PIPE)
        options = ["--name", "feed", "--create-missing", "--graph", graph]
        argv = [BIN / "shoal", "ingest", "--cluster", cluster.address, *options]
        process = subprocess.Popen(argv, stdin=tail.stdout)
        for started in tail, process:
            cluster.cleanup.callback(started.kill)
        return process

    def count(graph):
        return int(cluster.must("ingest", "--name", "feed", "--count", "--graph", graph))

    def strike():
        cluster.kill(leader := cluster.status()["catalog"]["leader"])
        time.sleep(1)
        cluster.start(leader)

    producer = threading.Thread(target=produce)
    producer.start()
    cluster.cleanup.callback(is_over.set)
    first = ingest("default")
    for turn in range(3):
        time.sleep(3)
        out, blow = tmp_path / f"export{turn}", threading.Thread(target=strike)
        blow.start()
        cluster.must("export", "--out", out)
        blow.join()
        files = ["--nodes", out / "nodes", "--edges", out / "edges", "--directed"]
        cluster.must("import", "--graph", "next", *files, "--bookmarks", out / "export.json")
        second = ingest("next")
        eventually(cluster.is_healthy)
        strike()
        first.kill()
        acknowledged = count("default")
        eventually(lambda least=acknowledged: count("next") >= least)
        cluster.must("swap", "default", "next")
        first = ingest("default")
        time.sleep(1)
        second.kill()
        cluster.must("drop", "next")
        eventually(cluster.is_healthy)
    is_over.set()
    producer.join()
    eventually(lambda: count("default") == written.total() - 1)
    time.sleep(1)
    assert edges_of(cluster.connect()) == written


def test_s1_no_listening_beyond_loopback_without_keys(tmp_path):
    port = free_ports(1)
    place = ["--listen", f"0.0.0.0:{port}", "--cluster", f"127.0.0.1:{port}"]
    done = command("serve", *place, "--data", tmp_path / "data", timeout=30)
    assert done.returncode != 0
    assert "--keys" in done.stderr


@pytest.fixture
def keyed(servers, tmp_path, monkeypatch):
    """A cluster with keys, and its tokens by their right."""
    keys = tmp_path / "keys"
    assert command("keys", "--out", keys).returncode == 0
    tokens = {path.stem: path.read_text().strip() for path in keys.glob("*.token")}
    monkeypatch.setenv("SHOAL_TLS_CA", str(keys / "ca.pem"))
    monkeypatch.setenv("SHOAL_TOKEN", tokens["admin"])
    monkeypatch.setenv("SHOAL_LOG", "debug")
    return servers(3, "--keys", keys / "server").up().load(), tokens


def test_s2_each_call_needs_its_right(keyed):
    cluster, tokens = keyed
    assert page(cluster.addresses[0], "/health") == 200
    assert 200 not in {page(cluster.addresses[0], path) for path in ("/metrics", "/status.json")}
    for same_host in True, False:
        with pytest.raises(shoal.Unauthorized):
            cluster.connect(token="wrong", same_host=same_host).features([1])
    reader = cluster.connect(token=tokens["read"])
    for call in lambda: reader.write(src=[1], dst=[2]), lambda: reader.snapshot().pin("p"):
        with pytest.raises(shoal.Unauthorized):
            call()
    for right in "read", "write":
        for argv in ["drop", "default"], ["server", "drain", 1], ["restore", "--yes"], ["upgrade"]:
            done = cluster.command(*argv, env=os.environ | {"SHOAL_TOKEN": tokens[right]})
            assert done.returncode != 0
            assert "token" in done.stderr
    assert reader.features([1]).epoch == 1


def test_s3_no_token_goes_to_an_impostor(keyed, tmp_path):
    _, tokens = keyed
    command("keys", "--out", tmp_path / "false")
    context, heard = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
    context.load_cert_chain(tmp_path / "false/server/cert.pem", tmp_path / "false/server/key.pem")

    def impersonate(listener):
        while True:
            link, _ = listener.accept()
            # A reader names its protocol in eight bytes before the handshake.
            if link.recv(7, socket.MSG_PEEK) == b"SHOALRD":
                link.recv(8)
            heard.append(link.recv(65536, socket.MSG_PEEK))
            try:
                heard.append(context.wrap_socket(link, server_side=True).recv(65536))
                heard.append(b"the handshake was finished")
            except OSError:
                link.close()

    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=impersonate, args=[listener], daemon=True).start()
    address = f"127.0.0.1:{listener.getsockname()[1]}"
    with pytest.raises(shoal.Error):
        shoal.connect(address, timeout=2)
    assert command("status", "--cluster", address).returncode != 0
    assert heard
    assert [data for data in heard if data[:1] not in (b"\x16", b"")] == []
    assert tokens["admin"].encode() not in b"".join(heard)


def test_s4_folders_are_private_and_logs_hold_no_secret(keyed, tmp_path):
    cluster, tokens = keyed
    graph = cluster.connect()
    graph.write(ids=[1], x=np.full((1, 4), 1234.5625, np.float32))
    graph.features([1])
    keys = tmp_path / "keys"
    for path in *map(cluster.data, cluster.all), keys / "server", *keys.glob("*.token"):
        assert path.stat().st_mode & 0o077 == 0
    logs = "".join(map(cluster.log, cluster.all))
    assert not any(secret in logs for secret in [*tokens.values(), "1234.56"])


def test_s5_a_stranger_is_sent_away(keyed):
    cluster, _ = keyed
    links = [socket.create_connection(("127.0.0.1", cluster.ports[0]), 13) for _ in range(3)]
    began = time.monotonic()
    links[1].send(b"\x16\x03\x01")
    links[2].send(b"GET /health HTTP/1.1\r\n")
    for link in links:
        while link.recv(65536):
            pass
    assert time.monotonic() - began < 13


def test_m7_m9_disk_comes_back_and_a_restart_serves_soon(servers):
    cluster = servers(3, "--retention", "5s").up().load(2000, 2000, 256)
    graph, x = cluster.connect(), np.random.default_rng(0).random((2000, 256), np.float32)

    def used():
        files = [path for path in cluster.data(0).rglob("*") if path.name != "ballast"]
        return sum({stat.st_ino: stat.st_blocks * 512 for stat in map(os.stat, files)}.values())

    for _ in range(150):
        graph.write(ids=np.arange(2000), x=x)
    # The parts alone took 300 MB. One file of parts may stay, since it is still being filled.
    time.sleep(95)
    assert used() < 100e6
    cluster.kill(*cluster.all)
    began = time.monotonic()
    cluster.start(*cluster.all)
    assert (graph.features(np.arange(2000)).x == x).all()
    assert time.monotonic() - began < 11
