"""One faulty server fails no call. Without a majority, every call ends in time and says why."""

import itertools
import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest

import shoal
from attacks import Keys
from cluster import PATIENCE, eventually, run
from hazards import Links

NUMBERS = itertools.count()


def pin_and_unpin(graph, _):
    name = f"pin-{next(NUMBERS)}"
    graph.snapshot().pin(name)
    graph.unpin(name)


def add_and_drop_features(graph, _):
    name = f"group_{next(NUMBERS)}"
    graph.add_features(name, dim=1)
    graph.drop_features(name)


def write_and_erase(graph, node):
    new = type(node)(100 + next(NUMBERS))
    graph.write(src=[new], dst=[node], time=[5], create_missing=True)
    assert graph.erase([new], wait=False).found == 1


# Every call that asks a server, given a graph and one of its nodes.
CALLS = {
    "sample": lambda graph, node: graph.sample([node], [2, 2]),
    "sample_pairs": lambda graph, node: graph.sample_pairs([node], [node], [2], missing="zeros"),
    "features": lambda graph, node: graph.features([node]),
    "degree": lambda graph, node: graph.degree([node]),
    "owner": lambda graph, node: graph.owner([node]),
    "community": lambda graph, node: graph.community([node]),
    "created": lambda graph, node: graph.created([node]),
    "clock": lambda graph, _: graph.clock,
    "horizon": lambda graph, _: graph.horizon,
    "ids": lambda graph, _: list(graph.ids()),
    "snapshot": lambda graph, node: graph.snapshot().features([node]),
    "a loader": lambda graph, node: list(shoal.Loader(graph, [2], [node])),
    "write": lambda graph, node: graph.write(src=[node], dst=[node], time=[5]),
    "bookmark": lambda graph, _: graph.bookmark("reader"),
    "num_nodes": lambda graph, _: graph.num_nodes,
    "num_edges": lambda graph, _: graph.num_edges,
    "pins": lambda graph, _: graph.pins,
    "unpin": pin_and_unpin,
    "drop_features": add_and_drop_features,
    "erase": write_and_erase,
    "feature_names": lambda graph, _: graph.feature_names,
    "set_feeds": lambda graph, _: graph.set_feeds([]),
    "set_window": lambda graph, _: graph.set_window(100),
    "set_row_step": lambda graph, _: graph.set_row_step(1),
}
CALLS_OF_STRING_IDS = {
    "ids_of": lambda graph, _: graph.ids_of(["b"]),
    "names": lambda graph, node: graph.names(graph.ids_of([node])),
}
CALLS_OF_TYPES = {
    "add_node_type": lambda graph, _: graph.add_node_type(f"type_{next(NUMBERS)}"),
    "add_edge_type": lambda graph, _: graph.add_edge_type(("a", f"relation_{next(NUMBERS)}", "a")),
}


def test_no_call_is_left_out():
    public = {name for name in dir(shoal.Graph) if not name.startswith("_")}
    ask_nobody = {"history", "local_partitions", "node_types", "edge_types", "dim", "dtype"}
    ask_nobody |= {"edge_dim", "edge_attr_names", "window", "row_step"}
    assert public <= {*CALLS, *CALLS_OF_STRING_IDS, *CALLS_OF_TYPES, "add_features", *ask_nobody}


def load(cluster):
    """Imports graphs with integer ids, with strings and with types. The first two have a window."""
    for name, ids in {"integers": [1, 2], "strings": ["a", "b"]}.items():
        nodes = {"id": ids, "t": [0, 0], "x": [1.0, 2.0]}
        edges = {"src": ids[:1], "dst": ids[1:], "t": [5]}
        shoal.import_graph(cluster.address, nodes, edges, time="t", window=100, name=name)
    typed = {("a", "pays", "a"): {"src": [1], "dst": [2]}}
    shoal.import_graph(cluster.address, None, typed, partitions=1, name="types")
    eventually(cluster.is_healthy)


def every_call(cluster, **options):
    """Each call by its name, bound to a new client of each graph."""
    integers, strings = (cluster.connect(graph=it, **options) for it in ("integers", "strings"))
    types = cluster.connect(graph="types", **options)
    return [
        *((name, call, integers, 1) for name, call in CALLS.items()),
        *((name, call, strings, "a") for name, call in (CALLS | CALLS_OF_STRING_IDS).items()),
        *((name, call, types, None) for name, call in CALLS_OF_TYPES.items()),
    ]


def succeed(calls):
    for name, call, graph, node in calls:
        print(name, node)
        call(graph, node)


@contextmanager
def dead(cluster, server):
    cluster.kill(server)
    yield
    cluster.start(server)


@contextmanager
def paused(cluster, server):
    cluster.pause(server)
    yield
    cluster.resume(server)


@contextmanager
def slow(cluster, server):
    """The server runs for a twentieth of the time."""
    is_over = threading.Event()

    def stutter():
        while not is_over.wait(0.01):
            with paused(cluster, server):
                time.sleep(0.2)

    with ThreadPoolExecutor() as pool:
        pool.submit(stutter)
        try:
            yield
        finally:
            is_over.set()


@pytest.mark.parametrize("fault", [dead, paused, slow])
def test_every_call_succeeds_with_any_one_server(servers, fault):
    cluster = servers(3).up()
    load(cluster)
    for server in cluster.all:
        calls = every_call(cluster, same_host=server == 0)
        with fault(cluster, server):
            succeed(calls)
            cluster.connect(graph="strings")
        eventually(cluster.is_healthy)


def test_every_call_succeeds_if_one_server_lacks_the_token(servers, tmp_path, monkeypatch):
    keys = Keys(tmp_path / "keys")
    monkeypatch.setenv("SHOAL_TLS_CA", str(keys.ca))
    monkeypatch.setenv("SHOAL_TOKEN", keys.tokens["admin"])
    cluster = servers(3, *keys.options).up()
    load(cluster)
    older = shutil.copytree(keys.options[1], tmp_path / "older")
    tokens = (older / "tokens").read_text().splitlines(keepends=True)
    (older / "tokens").write_text("".join(it for it in tokens if not it.startswith("admin")))
    cluster.kill(0)
    cluster.options = ("--keys", older)
    cluster.up(0)
    with pytest.raises(shoal.Unauthorized):
        shoal.connect(cluster.addresses[0], graph="integers")
    for _ in range(5):
        succeed(every_call(cluster, same_host=False))
    edges = {"src": [1], "dst": [2]}
    assert shoal.import_graph(cluster.address, None, edges, name="another").num_edges == 1
    (tmp_path / "edges.csv").write_text("src,dst\n1,2\n")
    cluster.must("ingest", "--graph", "another", "--name", "a", "--edges", tmp_path / "edges.csv")
    with pytest.raises(shoal.Unauthorized):
        cluster.connect(graph="integers", token="a token that no server knows of at all")
    with pytest.raises(shoal.Unauthorized):
        CALLS["write"](cluster.connect(graph="integers", token=keys.tokens["read"]), 1)


@pytest.mark.isolated
def test_every_call_succeeds_after_a_firewall_has_forgotten_idle_connections(servers):
    cluster = servers(3).up()
    load(cluster)
    # The timeout ends before the pings of gRPC could find a connection to be dead.
    calls = every_call(cluster, same_host=False, timeout=5)
    for _ in range(3):
        succeed(calls)
    files = {os.path.realpath(it).rpartition("/")[2] for it in Path("/proc/self/fd").iterdir()}
    sockets = [line.split() for line in Path("/proc/self/net/tcp").read_text().splitlines()[1:]]
    ports = ", ".join({str(int(it[1][-4:], 16)) for it in sockets if f"socket:[{it[9]}]" in files})
    rules = f"tcp sport {{ {ports} }} drop; tcp dport {{ {ports} }} drop;"
    hook = "type filter hook input priority 0;"
    run("nft", "-f", "-", input=f"table ip forgotten {{ chain in {{ {hook} {rules} }}; }}\n")
    succeed(sorted(calls, key=lambda it: it[0] != "write"))


@pytest.mark.isolated
def test_a_late_answer_on_an_old_connection_is_taken(servers):
    cluster = servers(1).up().load()
    graph = cluster.connect(same_host=False, timeout=20)
    degrees = graph.degree([1, 2])
    # As on a slow link, no new connection can be made in the time that is left.
    chain = "type filter hook input priority 0; tcp flags == syn drop;"
    run("nft", "-f", "-", input=f"table ip slow {{ chain in {{ {chain} }}; }}\n")
    cluster.pause(0)
    threading.Timer(3, cluster.resume, [0]).start()
    assert (graph.degree([1, 2]) == degrees).all()


@pytest.mark.parametrize("fault", [dead, paused])
def test_without_a_majority_every_call_ends_in_time_and_blames_the_servers(servers, fault):
    cluster = servers(3).up()
    load(cluster)
    timeout, calls = 3, every_call(cluster, timeout=3)

    def fail(name, call, graph, node):
        began = time.monotonic()
        causes = "majority|no server answered|no answer|the catalog"
        with pytest.raises((shoal.Unavailable, shoal.WriteInDoubt), match=causes):
            call(graph, node)
        assert time.monotonic() - began < 1.5 * timeout, name

    with fault(cluster, 1), fault(cluster, 2), ThreadPoolExecutor(len(calls)) as pool:
        list(pool.map(lambda it: fail(*it), calls))


def test_counts_and_pins_do_not_wait_for_a_paused_server(servers):
    cluster = servers(3).up()
    load(cluster)
    graph = cluster.connect(graph="integers")
    cluster.pause((cluster.status()["catalog"]["leader"] + 1) % 3)

    def seconds(call):
        began = time.monotonic()
        call(graph, 1)
        return time.monotonic() - began

    # A server waits a second for another's report.
    for name in "num_nodes", "num_edges", "pins":
        assert min(seconds(CALLS[name]) for _ in range(8)) < 1, name


def test_a_hint_is_followed_however_short_the_timeout(servers):
    cluster = servers(5).up().load(4000, 4000)
    graph, leader = cluster.connect(), cluster.status()["catalog"]["leader"]
    placed = []
    # A look-up that goes to the slow server is hedged after 15 ms.
    with slow(cluster, (leader + 1) % 5):
        for hint in range(150):
            new, row = 10_000 + hint, np.zeros((1, 4), np.float32)
            try:
                graph.write(ids=[new], x=row, near=[hint], timeout=0.05 if hint else None)
                placed.append((new, hint))
            except (shoal.Unavailable, shoal.WriteInDoubt):
                pass
    new, hints = np.array(placed).T
    assert (graph.owner(new) == graph.owner(hints)).all()


@pytest.mark.isolated
def test_a_hint_is_followed_although_the_leader_does_not_hear_its_servers(servers):
    cluster = servers(8)
    links = Links(cluster)
    cluster.up().load(4000, 1000, 4, "--partitions", 16, "--partitioner", "hash")
    eventually(cluster.is_healthy)
    status = cluster.status()
    leader, members = status["catalog"]["leader"], set(status["catalog"]["members"])
    holders = [{it["server"] for it in part["replicas"]} for part in status["partitions"]]
    unheard = next(it for it in holders if leader not in it and len(it & members) < 3)
    links.cut([leader], unheard)
    eventually(lambda: cluster.log(leader).count("silent: true") >= 3)
    graph = shoal.connect(cluster.addresses[min(unheard)], timeout=PATIENCE)

    def are_followed(first):
        hints = np.arange(100)
        graph.write(ids=first + hints, x=np.zeros((100, 4), np.float32), near=hints)
        return (graph.owner(first + hints) == graph.owner(hints)).all()

    # Such servers are not waited for long, so a busy machine may still drop a hint.
    firsts = itertools.count(10_000, 100)
    eventually(lambda: are_followed(next(firsts)))
