"""A stranger, or the holder of a small right, gets no more than docs/security.md says."""

import fcntl
import json
import os
import re
import resource
import select
import shutil
import socket
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from threading import Event, Thread

import grpc
import numpy as np
import pytest

import shoal
from attacks import (
    DONE,
    RIGHTS,
    ROWS,
    UNAUTHORIZED,
    Keys,
    Reader,
    ask,
    drain,
    encode,
    field,
    frame,
    http2_gets,
    kind_of,
    pass_lingering_socket,
    peak_mebibytes,
    tcp,
)
from cluster import PATIENCE, ROOT, eventually, free_ports, run
from copies import export, load, refusal

MEMORY_MIB = 1024
LINUX = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))


@pytest.fixture
def keys(tmp_path, monkeypatch):
    """Keys, whose admin token every command and client uses unless it is given another."""
    keys = Keys(tmp_path / "keys")
    monkeypatch.setenv("SHOAL_TLS_CA", str(keys.ca))
    monkeypatch.setenv("SHOAL_TOKEN", keys.tokens["admin"])
    return keys


@pytest.fixture
def locked(servers, keys):
    """Starts servers with keys and a graph, which size their limits by `MEMORY_MIB`."""

    def start(count=1, files=4096, nodes=1000, options=()):
        cluster = servers(count, *keys.options)
        for wrapper in cluster.wrappers:
            wrapper += ["prlimit", f"--rss={MEMORY_MIB << 20}", f"--nofile={files}"]
        return cluster.up().load(nodes, 5000, 2, *options)

    return start


@pytest.fixture
def held():
    """Closes the sockets that a test has kept open, which may be many."""
    before = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (before[1], before[1]))
    with ExitStack() as stack:
        yield stack
    resource.setrlimit(resource.RLIMIT_NOFILE, before)


def trainer(cluster, keys, **options):
    graph = cluster.connect(token=keys.tokens["read"], cache_bytes=0, **options)
    graph.sample([1, 2], [5])
    return graph


def freeze(cluster, server):
    """Returns once a server has stopped, so that it closes no descriptor before its sender does."""
    cluster.pause(server)
    os.waitpid(cluster.processes[server].pid, os.WUNTRACED)


def descriptors(cluster):
    return len(list(Path(f"/proc/{cluster.processes[0].pid}/fd").iterdir()))


def test_a_web_page_can_neither_change_nor_read_a_cluster_without_keys(servers):
    cluster = servers(1).up().load()
    drop = b"\0\0\0\0\x09\x0a\x07default"
    for kind in ["text/plain", "application/grpc"]:
        with tcp(cluster.address) as link:
            status, _ = ask(link, "/shoal.v1.Admin/DropGraph", [("content-type", kind)], drop)
            assert status == 415
    assert "default" in cluster.must("graphs")

    hosts = {"example.org:7400": 403, cluster.address: 200, "localhost:80": 200, "[::1]:1": 200}
    hosts |= {"host.docker.internal:7400": 200, "localhost.": 200, "localhost.example.org.": 403}
    for path in ["/status.json", "/metrics"]:
        with tcp(cluster.address) as link:
            assert {host: ask(link, path, host=host)[0] for host in hosts} == hosts


@pytest.mark.isolated
def test_a_web_page_cannot_read_an_insecure_server_but_prometheus_can(servers):
    run("ip", "addr", "add", "10.9.9.1/32", "dev", "lo")
    cluster = servers(1, "--insecure")
    cluster.address = cluster.founders = cluster.addresses[0] = "10.9.9.1:7400"
    cluster.up()
    browser = [("accept-language", "en")]
    for path in ["/status.json", "/metrics"]:
        with tcp(cluster.address) as link:
            assert ask(link, path, browser, host="example.org:7400")[0] == 403
            assert ask(link, path, browser, host=cluster.address)[0] == 200
            assert ask(link, path, browser, host="graph1:7400")[0] == 200
            assert ask(link, path, host="graph1.example.org:7400")[0] == 200


def test_a_stranger_gets_few_answers_and_none_from_the_threads_of_raft(locked):
    cluster = locked()

    def ticks(is_door):
        total = 0
        for path in Path(f"/proc/{cluster.processes[0].pid}/task").glob("*/stat"):
            # A thread may end meanwhile.
            with suppress(OSError):
                name, rest = path.read_text().rsplit(")", 1)
                if name.endswith("shoal-door") == is_door:
                    total += sum(map(int, rest.split()[11:13]))
        return total

    flood, before = http2_gets("/ready", 4000, window=1 << 16), ticks(False)
    while ticks(True) < 100:
        with tcp(cluster.address) as link:
            with suppress(ConnectionError):
                link.sendall(flood)
            assert drain(link).count(b"ready\n") <= 32
    assert ticks(False) - before < ticks(True)


@pytest.mark.parametrize("right", [None, "read", "write"])
def test_answers_that_are_never_taken_hold_little_memory(locked, keys, held, right):
    cluster, flood = locked(), http2_gets("/", 4000, window=0, token=keys.tokens.get(right))
    before = peak_mebibytes(cluster.processes[0])
    links = [held.enter_context(keys.encrypt(tcp(cluster.address))) for _ in range(250)]
    for link in links:
        with suppress(OSError):
            link.sendall(flood)
    time.sleep(3)
    trainer(cluster, keys).snapshot()
    assert peak_mebibytes(cluster.processes[0]) - before < 250


def test_bodies_that_come_a_byte_at_a_time_hold_little_memory(locked, keys, held):
    cluster, opening = locked(), http2_gets("/", 1, 0, keys.tokens["write"])
    before = peak_mebibytes(cluster.processes[0])
    # Each is a POST with the first request's headers, and then frames of data with one byte each.
    posts = (
        frame(1, 4, n, b"\x83\x86\xbf\xbe") + frame(0, 0, n, b"a") * 2000 for n in range(3, 99, 2)
    )
    flood = opening + b"".join(posts)
    links = [held.enter_context(keys.encrypt(tcp(cluster.address))) for _ in range(100)]

    def send(link):
        with suppress(OSError):
            link.sendall(flood)

    with ThreadPoolExecutor(len(links)) as pool:
        list(pool.map(send, links))
    time.sleep(3)
    cluster.connect(token=keys.tokens["write"]).write(src=[1], dst=[2])
    assert peak_mebibytes(cluster.processes[0]) - before < 200


def test_calls_for_metrics_that_are_given_up_take_few_threads(locked, keys):
    cluster, most = locked(options=["--partitions", 64]), 0
    threads = Path(f"/proc/{cluster.processes[0].pid}/task")
    before = len(list(threads.iterdir()))

    def give_up(_):
        with keys.encrypt(tcp(cluster.address)) as link:
            for _ in range(300):
                ask(link, "/metrics", [*keys.bearer("read"), ("grpc-timeout", "1m")])

    with ThreadPoolExecutor(8) as pool:
        for _ in pool.map(give_up, range(8)):
            most = max(most, len(list(threads.iterdir())))
    assert most - before < 16


def test_strangers_do_not_take_the_places_of_readers(locked, keys, held):
    cluster = locked(files=512)
    reader, graph = Reader(cluster.address, keys).map(), trainer(cluster, keys, same_host=False)
    for _ in range(420):
        held.enter_context(tcp(cluster.address)).sendall(b"S")
    # This connection waits behind all of the strangers.
    Reader(cluster.address, keys).map()
    reader.map()
    assert graph.sample([1], [1]).n_id[0] == 1


@pytest.mark.parametrize(("right", "among"), [(None, 0), (None, 20), ("read", 0)])
def test_sockets_that_never_close_hold_up_no_reads(locked, keys, right, among):
    cluster, token = locked(), keys.tokens.get(right, "")
    greeting = b"SHOALRD" + bytes([0, 255, len(token)]) + token.encode() if right else b"S"
    graph, reader = trainer(cluster, keys, timeout=20), Reader(cluster.address, keys)
    name = reader.local_socket()
    with ExitStack() as cleanup:
        freeze(cluster, 0)
        links = [pass_lingering_socket(name, cleanup, greeting, among) for _ in range(100)]
        for link in links:
            link.close()
        cluster.resume(0)
        graph.sample([1, 2], [5])
        eventually(lambda: reader.local_socket() is None)
        trainer(cluster, keys, timeout=20).sample([1, 2], [5])
    eventually(reader.local_socket)


def connect_locally(name, keys, cleanup):
    link, token = cleanup.enter_context(socket.socket(socket.AF_UNIX)), keys.tokens["read"]
    link.settimeout(PATIENCE)
    link.connect(name)
    link.sendall(b"SHOALRD" + bytes([0, 255, len(token)]) + token.encode())
    return link


def send_array(link, head):
    """Sends a request with shared memory, and waits for the first frame of the answer."""
    with os.fdopen(os.memfd_create("sent-array", os.MFD_ALLOW_SEALING), "wb") as array:
        array.truncate(1 << 21)
        fcntl.fcntl(array, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK)
        socket.send_fds(link, [struct.pack("<II", len(head), 0) + head], [array.fileno()])
    link.recv(sum(struct.unpack("<II", link.recv(8))))


def test_sockets_that_never_close_keep_no_arrays_mapped(locked, keys, held):
    cluster = locked()
    reader, maps = Reader(cluster.address, keys), Path(f"/proc/{cluster.processes[0].pid}/maps")
    name, link = reader.local_socket(), connect_locally(reader.local_socket(), keys, held)
    send_array(link, reader.read())
    eventually(lambda: "sent-array" not in maps.read_text())
    freeze(cluster, 0)
    for _ in range(100):
        pass_lingering_socket(name, held).close()
    cluster.resume(0)
    eventually(lambda: reader.local_socket() is None)
    send_array(link, reader.read())
    eventually(lambda: "sent-array" not in maps.read_text())


def test_arrays_that_no_call_takes_count_as_descriptors_of_readers(locked, keys, held):
    cluster = locked(files=800)
    name, before = Reader(cluster.address, keys).local_socket(), descriptors(cluster)
    for _ in range(340):
        send_array(connect_locally(name, keys, held), encode({1: {1: b"default"}}))
    eventually(lambda: descriptors(cluster) - before <= 800 / 2)


def squat(name):
    squatter = socket.socket(socket.AF_UNIX)
    squatter.bind(name)
    squatter.listen(100)
    squatter.setblocking(False)
    return squatter


def overheard(squatter):
    heard = b""
    with suppress(BlockingIOError):
        while True:
            with squatter.accept()[0] as link, suppress(BlockingIOError):
                heard += link.recv(4096, socket.MSG_DONTWAIT)
    return heard


@pytest.mark.isolated
def test_no_token_goes_to_a_socket_with_the_name_of_a_distant_server(servers, keys, held):
    far = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; cat"], stdin=-1, stdout=-1)
    held.enter_context(far).stdout.readline()
    there = ["nsenter", "--target", far.pid, "--net"]
    run("ip", "link", "add", "near", "type", "veth", "peer", "name", "far", "netns", far.pid)
    run("sh", "-c", "ip addr add 10.9.9.2/24 dev near && ip link set near up")
    run(*there, "sh", "-c", "ip addr add 10.9.9.1/24 dev far && ip link set far up")
    run(*there, "ip", "link", "set", "lo", "up")
    cluster = servers(1, *keys.options)
    cluster.address = cluster.founders = cluster.addresses[0] = "10.9.9.1:7400"
    cluster.wrappers[0] += there
    cluster.up().load()

    with squat(Reader(cluster.address, keys).local_socket()) as squatter:
        with suppress(shoal.Unavailable):
            trainer(cluster, keys, timeout=5)
        assert overheard(squatter) == b""
    trainer(cluster, keys)


def test_no_token_goes_to_a_socket_with_the_name_of_a_dead_server(locked, keys):
    cluster = locked()
    graph, name = trainer(cluster, keys), Reader(cluster.address, keys).local_socket()
    assert name[1:] in run("cat", "/proc/net/unix")
    cluster.kill(0)
    with squat(name) as squatter:
        cluster.up()
        with suppress(shoal.Unavailable):
            graph.sample([1, 2], [5])
        assert overheard(squatter) == b""


@pytest.mark.isolated
@pytest.mark.skipif(LINUX < (6, 9), reason="cannot tell processes in other containers apart")
def test_no_token_goes_from_a_container_to_the_name_of_a_dead_server(locked, keys, held):
    cluster = locked()
    program = f"""import shoal
graph = shoal.connect("{cluster.address}", timeout={PATIENCE}, cache_bytes=0)
for _ in range(2):
    graph.sample([1, 2], [5])
    print(flush=True)
    input()"""
    container = ["unshare", "--pid", "--fork", "--kill-child", sys.executable, "-c", program]
    inside = held.enter_context(subprocess.Popen(container, stdin=-1, stdout=-1, bufsize=0))
    held.callback(inside.kill)
    assert inside.stdout.readline()
    name = Reader(cluster.address, keys).local_socket()
    assert run("cat", "/proc/net/unix").count(name[1:]) > 1
    cluster.kill(0)
    with squat(name) as squatter:
        cluster.up()
        inside.stdin.write(b"\n")
        inside.stdout.readline()
        assert overheard(squatter) == b""


def test_no_token_goes_to_the_name_of_a_server_that_dies_as_it_names_it(servers, keys, held):
    """A relay between clients and the server kills it before it passes on a chosen reply."""
    door = held.enter_context(socket.create_server(("127.0.0.1", free_ports(1))))
    public = f"127.0.0.1:{door.getsockname()[1]}"
    cluster = servers(1, *keys.options, "--advertise", public)
    cluster.founders, replies_left, squatters = public, -1, []

    def relay(client):
        nonlocal replies_left
        with client, suppress(OSError), tcp(cluster.addresses[0]) as server:
            is_reader = client.recv(7, socket.MSG_PEEK) == b"SHOALRD"
            while data := (source := select.select([client, server], [], [])[0][0]).recv(1 << 16):
                if source is server and is_reader:
                    while select.select([server], [], [], 0.2)[0] and (
                        more := server.recv(1 << 16)
                    ):
                        data += more
                    replies_left -= 1
                    if replies_left == 0:
                        cluster.kill(0)
                        squatters.append(held.enter_context(squat(name)))
                (server if source is client else client).sendall(data)

    def accept():
        with suppress(OSError):
            while True:
                Thread(target=relay, args=(door.accept()[0],), daemon=True).start()

    Thread(target=accept, daemon=True).start()
    held.callback(door.shutdown, socket.SHUT_RDWR)
    cluster.up().load()
    heard = b""
    for reply in range(1, 8):
        name, replies_left = Reader(cluster.addresses[0], keys).local_socket(), reply
        with suppress(shoal.Unavailable):
            shoal.connect(public, timeout=4)
        if heard := b"".join(map(overheard, squatters)):
            break
        if not cluster.is_running(0):
            cluster.up()
    assert heard.startswith(b"SHOALRD")
    assert keys.tokens["admin"].encode() not in heard


def test_with_keys_the_status_page_is_served_only_over_tls(locked, keys):
    cluster = locked()
    for path in ["/?graph=a", "/status.js"]:
        with tcp(cluster.address) as link:
            status, head = ask(link, path, host="graph1:7400")
        assert status == 307
        assert f"location: https://graph1:7400{path}" in head
        with keys.encrypt(tcp(cluster.address)) as link:
            assert ask(link, path)[0] == 200


@pytest.mark.skipif(not shutil.which("node"), reason="needs Node.js")
@pytest.mark.parametrize(("scheme", "sent"), [("http", False), ("https", True)])
def test_the_status_page_sends_its_token_only_over_tls(scheme, sent):
    browser = f"""const stored = new Map(), find = () => ({{}});
        Object.assign(globalThis, {{
          location: new URL("{scheme}://graph1:7400/#token=secret"),
          history: {{replaceState() {{}}}},
          document: {{getElementById: find, querySelector: find}},
          fetch(_, options) {{ console.log(options.headers); process.exit(0); }} }});
        Object.defineProperty(globalThis, "sessionStorage", {{value: {{
          getItem: (key) => stored.get(key),
          setItem: (key, value) => stored.set(key, value)}} }});"""
    script = (ROOT / "crates/server/src/routes/status_page/status.js").read_text()
    assert ("secret" in run("node", input=browser + script)) == sent


def test_a_burst_of_listings_of_bookmarks_takes_little_memory(locked, keys):
    cluster, token = locked(), keys.bearer("write")
    with keys.channel(cluster.address) as channel:

        def call(method, message):
            method = channel.unary_unary(f"/shoal.v1.Graph/{method}")
            return method.future(message, timeout=PATIENCE, metadata=token)

        def move(name):
            bookmark = b"\x0a\x64" + name + field(3, 200)
            return b"\x0a\x64" + name + field(6, len(bookmark))[:3] + bookmark

        for write in [call("Write", move(b"%0100d" % n)) for n in range(1000)]:
            write.result()
        before = peak_mebibytes(cluster.processes[0])
        listings = [call("ListBookmarks", b"") for _ in range(300)]
        while listings:
            assert len(listings.pop().result()) > 300_000
    assert peak_mebibytes(cluster.processes[0]) - before < 100


def test_a_small_read_cannot_ask_for_the_same_changes_again_and_again(locked, keys):
    cluster = locked(nodes=260_000, options=["--partitions", 1])
    epoch = cluster.connect().write(ids=np.arange(260_000), x=np.zeros((260_000, 2), "f4")).epoch
    trainer(cluster, keys).snapshot(epoch).sample([1], [1])
    reader = Reader(cluster.address, keys).map()
    reader.send(reader.read([(0, 0)], [(0, ROWS, 1)], epoch))
    assert kind_of(reader.last_reply()) == DONE
    before = peak_mebibytes(cluster.processes[0])
    for pieces in 500, 4096:
        reader = Reader(cluster.address, keys).map()
        reader.send(reader.read([(0, 0)] * pieces, [(0, ROWS, 1)], epoch))
        assert reader.reply() == b""
    assert peak_mebibytes(cluster.processes[0]) - before < 250
    assert trainer(cluster, keys).features([1]).epoch == epoch


def test_large_messages_for_small_calls_take_little_memory(locked, keys):
    cluster = locked()
    before, message = peak_mebibytes(cluster.processes[0]), field(15, 50 << 20)
    with keys.channel(cluster.address) as channel:
        resolve = channel.unary_unary("/shoal.v1.Graph/Resolve")
        calls = [resolve.future(message, PATIENCE, keys.bearer("read")) for _ in range(6)]
        assert {call.code() for call in calls} == {grpc.StatusCode.INVALID_ARGUMENT}
        status = channel.unary_unary("/shoal.v1.Admin/Status")
        refused = status.future(field(1, 4000), PATIENCE, keys.bearer("read"))
        assert len(refused.details()) < 100
    assert peak_mebibytes(cluster.processes[0]) - before < 50


@pytest.mark.parametrize("right", ["read", "write"])
def test_a_token_cannot_take_every_descriptor(locked, keys, held, right):
    cluster = locked(files=800)
    graph, before = cluster.connect(), descriptors(cluster)
    for _ in range(300):
        link = held.enter_context(keys.encrypt(tcp(cluster.address)))
        assert ask(link, "/metrics", keys.bearer(right))[0] == 200
    # A connection that waits for its place counts among the strangers, which get an eighth too.
    assert descriptors(cluster) - before < 2 * 800 / 8 + 20
    graph.write(src=[1], dst=[2])


@pytest.mark.usefixtures("held")
def test_hundreds_of_trainers_connect_at_once(locked, keys):
    cluster = locked()

    def train(number):
        graph = trainer(cluster, keys, same_host=number % 2 == 0)
        return graph.snapshot().sample([1], [5]).n_id[0]

    with ThreadPoolExecutor(200) as pool:
        assert list(pool.map(train, range(200))) == [1] * 200


SMALL, MIB = 4 << 10, 1 << 20
# The right and the largest request of every page and gRPC method.
ROUTES = {
    **dict.fromkeys(["/health", "/ready", "/", "/status.css", "/status.js"], (None, SMALL)),
    **dict.fromkeys(["/status.json", "/metrics"], ("read", SMALL)),
    **dict.fromkeys(["Graph/Resolve", "Graph/Describe", "Admin/Status"], ("read", SMALL)),
    **dict.fromkeys(["Graph/Withdraw", "Graph/Pin", "Graph/Unpin"], ("write", SMALL)),
    **dict.fromkeys(["Graph/ReadBookmark", "Graph/ListBookmarks"], ("write", SMALL)),
    **dict.fromkeys(["Graph/NoteRefusal", "Graph/Backlog"], ("write", SMALL)),
    **dict.fromkeys(["Graph/SetFeeds", "Graph/AddFeatures"], ("write", 80 << 10)),
    **dict.fromkeys(["Graph/Sample", "Graph/Features"], ("read", 80 << 10)),
    "Graph/ShowFeatures": ("write", SMALL),
    "Graph/AbandonFeatures": ("write", SMALL),
    "Graph/DropFeatures": ("admin", SMALL),
    "Graph/ChangeRules": ("admin", 80 << 10),
    **dict.fromkeys(["Graph/AddNodeType", "Graph/AddEdgeType"], ("admin", 80 << 10)),
    "Graph/Erase": ("admin", 80 << 10),
    "Graph/AwaitErasure": ("admin", SMALL),
    "Graph/Write": ("write", 256 * MIB),
    **dict.fromkeys(["Graph/MoveClock", "Admin/Change", "Admin/Upgrade"], ("admin", SMALL)),
    **dict.fromkeys(["Admin/DropGraph", "Admin/SwapGraphs"], ("admin", SMALL)),
    "Import/Survey": ("admin", SMALL),
    "Import/Begin": ("admin", 4 * MIB),
    **dict.fromkeys(["Import/Commit", "Import/Abort"], ("admin", SMALL)),
    **dict.fromkeys(["Admin/PlanRestore", "Admin/Restore"], ("admin", 4 * MIB)),
    **dict.fromkeys(["Import/Offer", "Import/Upload", "Import/SetBookmarks"], ("admin", 4 * MIB)),
    **dict.fromkeys(["Import/Work", "Import/Fetch"], ("admin", 4 * MIB)),
    **dict.fromkeys(["Backup/Ask", "Backup/Lend", "Backup/Work"], ("admin", 4 * MIB)),
    **dict.fromkeys(["Backup/ReadSpan", "Backup/ReadParts", "Backup/GiveBack"], ("admin", 4 * MIB)),
    **dict.fromkeys(["Catalog/Raft", "Catalog/Feed", "Catalog/Ask"], ("server", 32 * MIB)),
    "Replicas/Ask": ("server", 256 * MIB),
}
# Every kind of frame needs the read right. These are the largest head and body of each.
FRAMES = {
    "Map": (256 << 10, 0),
    "Read": (256 << 10, 256 * MIB),
    "Turn": (256 << 10, 0),
    "KeepTurn": (256 << 10, 0),
    "EndTurn": (256 << 10, 0),
}


def test_every_route_and_frame_is_listed_with_its_right_and_size():
    def source(*patterns):
        return "".join(it.read_text() for pattern in patterns for it in ROOT.glob(pattern))

    services = re.findall(r"(?ms)^service (\w+) \{(.*?)^\}", source("crates/protocol/proto/*"))
    methods = {
        f"{name}/{rpc}" for name, rest in services for rpc in re.findall(r"rpc (\w+)\(", rest)
    }
    routes = source("crates/server/src/routes/**/*.rs")
    pages = set(re.findall(r'\(\s*"(/[\w.]*)"', routes)) - {"/shoal."}
    assert methods | pages == set(ROUTES)
    assert set(re.findall(r'"/shoal\.v1\.(\w+/\w+)"', routes)) == methods
    frames = re.search(r"(?ms)^pub enum Request \{(.*?)^\}", source("crates/protocol/src/reads.rs"))
    assert re.findall(r"(?m)^    (\w+)", frames[1]) == list(FRAMES)


def test_every_route_keeps_to_its_right_and_size(locked, keys):
    cluster, rights = locked(), [None, *RIGHTS]

    def outcome(route, right, size):
        """Why a request of this size is refused. It is never one that could be carried out."""
        if route.startswith("/"):
            with keys.encrypt(tcp(cluster.address)) as link:
                status, _ = ask(link, route, keys.bearer(right), bytes(size and size + 5))
            return {401: "right", 413: "size"}.get(status)
        with keys.channel(cluster.address) as channel:
            method = channel.unary_unary(f"/shoal.v1.{route}")
            call = method.future(bytes(size or 1), PATIENCE, keys.bearer(right))
            if call.code() == grpc.StatusCode.UNAUTHENTICATED:
                return "right"
            return "size" if re.search("too large|at most|over the limit", call.details()) else None

    for route, (needed, largest) in ROUTES.items():
        for right in rights:
            is_allowed = rights.index(right) >= rights.index(needed)
            assert outcome(route, right, 0) == (None if is_allowed else "right"), (route, right)
        # A stream of questions between servers just ends at one that is too large.
        if route != "Replicas/Ask":
            assert outcome(route, needed or "read", largest + 1) == "size", route
        if largest <= 4 * MIB:
            assert outcome(route, needed or "read", largest) is None, route

    for request, (largest_head, largest_body) in FRAMES.items():
        for more_head, body in [(largest_head + 1, 0), (0, largest_body + 1)]:
            reader = Reader(cluster.address, keys).map()
            head = reader.head(request)
            reader.link.sendall(struct.pack("<II", more_head or len(head), body) + head)
            reader.link.settimeout(8)
            assert reader.reply() == b""
    assert kind_of(Reader(cluster.address, keys, right=None).reply()) == UNAUTHORIZED


def test_a_trainer_and_a_writer_never_fail_under_all_attacks_at_once(locked, keys, held):
    cluster, is_over = locked(3, files=1024), Event()
    graph, writer = (
        trainer(cluster, keys, same_host=False),
        cluster.connect(token=keys.tokens["write"]),
    )
    writer.write(src=[1], dst=[2])

    def keep(kept, link, data):
        kept.enter_context(link).sendall(data)

    def read_again_and_again(address, _):
        reader = Reader(address, keys).map()
        reader.send(reader.read([(0, 0)] * 4096, [(0, ROWS, 1)]))
        reader.last_reply()

    def call(method, right, message, count):
        def attack(address, _):
            with keys.channel(address) as channel:
                stub = channel.unary_unary(f"/shoal.v1.{method}")
                for it in [stub.future(message, 2, keys.bearer(right)) for _ in range(count)]:
                    it.exception()

        return attack

    def flood(path, window, right=None):
        data = http2_gets(path, 4000, window, keys.tokens.get(right))
        return lambda address, kept: keep(kept, keys.encrypt(tcp(address, 5)), data)

    attacks = [
        lambda address, kept: keep(kept, tcp(address, 5), b"S"),
        lambda address, kept: ask(
            kept.enter_context(keys.encrypt(tcp(address, 5))), "/metrics", keys.bearer("read")
        ),
        flood("/ready", 1 << 16),
        flood("/", 0),
        flood("/metrics", 0, "read"),
        read_again_and_again,
        call("Graph/Resolve", "read", field(15, 20 * MIB), 4),
        call("Admin/Status", "read", field(1, 4 * MIB - 9), 4),
        call("Admin/Status", "read", b"", 500),
        call("Graph/ListBookmarks", "write", b"", 500),
    ]

    def repeat(attack, address):
        with ExitStack() as kept:
            for _ in range(150):
                with suppress(OSError, StopIteration):
                    attack(address, kept)
                if is_over.wait(0.01):
                    break
            is_over.wait()

    for server, address in enumerate(cluster.addresses):
        name = Reader(address, keys).local_socket()
        freeze(cluster, server)
        for _ in range(8):
            pass_lingering_socket(name, held).close()
        cluster.resume(server)
    with ThreadPoolExecutor(3 * len(attacks)) as pool:
        try:
            attackers = [pool.submit(repeat, it, to) for it in attacks for to in cluster.addresses]
            end = time.monotonic() + 10
            while time.monotonic() < end:
                writer.write(src=[1], dst=[2])
                graph.sample([1, 2], [5])
                graph.snapshot().sample([1, 2], [5])
        finally:
            is_over.set()
    for attacker in attackers:
        attacker.result()
    for server, process in cluster.processes.items():
        assert peak_mebibytes(process) < MEMORY_MIB / 2
        assert "Too many open files" not in cluster.log(server)


def test_a_nonce_of_another_kind_of_call_is_refused(locked, keys):
    with keys.channel(locked().address) as channel:

        def call(route, request):
            method = channel.unary_unary(f"/shoal.v1.Graph/{route}")
            return method.future(request, PATIENCE, keys.bearer("admin"))

        nonce = (7).to_bytes(8, "little")
        assert call("Unpin", encode({1: b"a"}) + b"\x11" + nonce).code() == grpc.StatusCode.OK
        assert "this nonce" in call("DropFeatures", encode({2: b"x"}) + b"\x19" + nonce).details()
        assert "this nonce" in call("ChangeRules", encode({2: 5, 4: 7})).details()


def test_only_an_operator_can_give_a_graph_the_proof_for_a_swap(locked, keys):
    cluster = locked()
    cluster.connect().write(src=[1], dst=[2])
    out, options = export(cluster)
    load(cluster, *options[:4], "--empty")
    writer = cluster.connect(graph="next", token=keys.tokens["write"])
    for name, value in json.loads((out / "export.json").read_text())["writes"].items():
        with pytest.raises(shoal.Unauthorized, match="admin"):
            writer.write(bookmark=(name.replace("exported ", ""), b"", bytes.fromhex(value)))
    cluster.must("ingest", "--graph", "next", "--name", "load", *options[:4])
    assert "writes would be lost" in refusal(cluster, "swap", "default", "next")
    load(cluster, *options, graph="imported")
    cluster.must("swap", "default", "imported")
