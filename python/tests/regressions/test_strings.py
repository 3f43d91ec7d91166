"""String ids follow the rules of every write and read, whatever has become of them."""

import json
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

import shoal
from cluster import PATIENCE, eventually
from restores import restore
from servers import command
from test_erasures import copy_of, imported

JANE = "jane.doe@example.org"
# These two have one hash.
FIRST, SECOND = "jjmagdlpjokahfoe", "nabaanpbaanlhnkc"


def holders(cluster, value):
    """The servers' files that have these bytes."""

    def holds(path):
        try:
            return path.is_file() and value in path.read_bytes()
        except FileNotFoundError:
            return False

    try:
        return [it for server in cluster.all for it in cluster.data(server).rglob("*") if holds(it)]
    except FileNotFoundError:
        return holders(cluster, value)


def place(ack):
    return ack.epoch, ack.position


def voters(cluster):
    """The servers with a replica of partition 0, and the members of the catalog."""
    status = cluster.status()
    numbers = {it["id"]: cluster.addresses.index(it["address"]) for it in status["servers"]}
    holding = [numbers[it["server"]] for it in status["partitions"][0]["replicas"]]
    return holding, numbers[status["catalog"]["leader"]]


def test_a_repeat_is_acknowledged_after_one_of_its_strings_was_erased(servers, call):
    cluster, nodes = servers(1).up(), {"id": ["ann", "bob", "cy"], "x": [1.0] * 3}
    graph = imported(cluster, nodes, {"src": ["cy"], "dst": ["bob"]})
    ids, ends = graph.ids_of(["ann", "cy"]), {"src_names": ["ann", "cy"], "dst_names": ["bob"] * 2}
    writes = [
        lambda: graph.write(src=["ann", "cy"], dst=["bob"] * 2, key="python"),
        lambda: call(cluster.address, "Write", key="grpc", **ends),
        lambda: graph.write(ids=ids, x=[[7.0], [8.0]], key="rows"),
    ]
    first = [place(write()) for write in writes]
    graph.erase(["ann"], wait=False)
    assert [place(write()) for write in writes] == first
    with pytest.raises(shoal.InvalidArgument, match="other contents"):
        graph.write(src=["ann"], dst=["bob"], key="python")
    with pytest.raises(shoal.UnknownNode, match='no node "ann"') as refusal:
        graph.write(src=["ann", "cy"], dst=["bob"] * 2, key="new")
    assert refusal.value.ids == ["ann"]


def test_a_repeat_is_acknowledged_while_its_strings_cannot_be_looked_up(servers, call):
    cluster, cards = servers(5, "--no-readers").up(), [f"card-{it}" for it in range(200)]
    graph = imported(cluster, None, {"src": cards[:-1], "dst": cards[1:]})
    ends = {"src_names": cards, "dst_names": cards[::-1]}
    writes = [
        lambda: graph.write(src=cards, dst=cards[::-1], key="python"),
        lambda: call(cluster.addresses[0], "Write", key="grpc", **ends),
    ]
    first = [place(write()) for write in writes]
    cluster.kill(3, 4)
    eventually(lambda: graph.bookmark("any") == b"")
    with pytest.raises(shoal.Unavailable):
        graph.ids_of(cards, timeout=2)
    assert [place(write()) for write in writes] == first


def test_a_grpc_feed_does_not_go_idle_while_its_strings_are_looked_up(servers, call):
    cluster = servers(5, "--no-readers").up()
    graph = imported(cluster, None, {"src": ["a"], "dst": ["b"], "t": [0]}, time="t", partitions=1)
    eventually(cluster.is_healthy)
    holding, leader = voters(cluster)
    paused = [it for it in holding if it != leader][:2]
    gateway = cluster.addresses[next(it for it in cluster.all if it not in paused)]

    def write(time):
        edge = {"src_names": ["a"], "dst_names": [f"at {time}"], "time": [time]}
        feed = {"bookmark": {"name": "feed"}, "create_missing": True}
        return call(gateway, "Write", key=str(time), **edge, **feed)

    def state():
        printed = command("status", "--json", "--cluster", gateway).stdout
        feeds = ((json.loads(printed or "{}").get("clock") or {}).get("feeds")) or [{}]
        return feeds[0].get("state")

    graph.set_feeds(["feed"], idle_after="1s")
    write(1)
    eventually(lambda: state() == "idle")
    cluster.pause(*paused)
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(write, 2)
        try:
            eventually(lambda: writing.done() or state() == "waiting")
            assert not writing.done()
        finally:
            cluster.resume(*paused)


def test_a_refused_write_stores_no_erased_string(servers, call):
    cluster = servers(1).up()
    edges = {"src": [JANE, "bob"], "dst": ["shop"] * 2, "t": [0, 0]}
    graph = imported(cluster, None, edges, time="t", max_late=100)
    [number] = graph.ids_of([JANE])
    for now in 50, 140:
        graph.write(src=["bob"], dst=["shop"], time=now)
    graph.erase([JANE], timeout=PATIENCE)
    edge = {"src": [JANE], "dst": ["shop"], "create_missing": True}
    with pytest.raises(shoal.InvalidArgument, match="bookmark"):
        graph.write(**edge, time=140, bookmark=("feed", "1", "2"))
    with pytest.raises(shoal.InvalidArgument, match="late"):
        graph.write(**edge, time=5)
    late = {"src_names": [JANE], "dst_names": ["shop"], "time": [5], "create_missing": True}
    with pytest.raises(grpc.RpcError, match="late"):
        call(cluster.address, "Write", key="late", **late)
    line = json.dumps({"src": JANE, "dst": "shop", "time": 5})
    assert cluster.command("ingest", "--name", "late", "--create-missing", input=line).returncode
    assert holders(cluster, JANE.encode()) == []
    graph.write(**edge, time=140)
    assert graph.names([number]) == [JANE]


def test_a_string_whose_writer_never_creates_its_node_is_erased_again(servers, call):
    cluster = servers(1).up()
    graph = imported(cluster, None, {"src": [JANE, "bob"], "dst": ["shop"] * 2})
    jane, shop = graph.ids_of([JANE, "shop"])
    graph.erase([JANE], timeout=PATIENCE)
    # These are a writer's steps up to its death: it is told to store the string, and does so.
    edge = {"src": [jane], "dst": [shop], "create_missing": True, "ids_have_names": True}
    with pytest.raises(grpc.RpcError, match="give the strings again"):
        call(cluster.address, "Write", key="first", **edge)
    row = JANE.encode().ljust(64, b"\xff")
    store = {"ids": [jane], "x": row, "keep_rows": True, "ids_have_names": True}
    call(cluster.address, "Write", {"shoal-graph-name": ".default"}, key="string", **store)
    assert holders(cluster, JANE.encode())
    eventually(lambda: not holders(cluster, JANE.encode()))
    assert graph.degree(["shop"]).tolist() == [1]


def test_a_copy_stores_no_erased_string_for_a_record_that_creates_nothing(servers):
    cluster = servers(1).up()
    imported(cluster, None, {"src": [JANE, "bob"], "dst": ["shop"] * 2}).erase([JANE])
    copy_of(cluster)
    lines = json.dumps({"src": "bob", "dst": "shop"}) + "\n"
    cluster.must("ingest", "--graph", "copy", "--name", "early", input=lines)
    line = json.dumps({"src": JANE, "dst": "shop"})
    refusal = cluster.command("ingest", "--graph", "copy", "--name", "late", input=line).stderr
    assert f'no node "{JANE}"' in refusal
    assert holders(cluster, JANE.encode()) == []


def test_grpc_refuses_to_remove_between_integers_that_no_string_has(servers, call):
    cluster, edges = servers(1).up(), {"src": ["4001", "4001"], "dst": ["4002", "4003"]}
    graph = imported(cluster, None, edges, string_ids=True)
    with pytest.raises(grpc.RpcError, match="no string has the id 4001"):
        call(cluster.address, "Write", key="digits", remove=[{"src": [4001], "dst": [4002]}])
    # The last release's ingest gives an unknown string's integer, under such a bookmark.
    ingest = {"name": "old", "to": b"\x03" + bytes(16)}
    call(cluster.address, "Write", key="old", remove=[{"src": [5], "dst": [6]}], bookmark=ingest)
    ends = {"src": graph.ids_of(["4001"]).tolist(), "dst": graph.ids_of(["4002"]).tolist()}
    first = call(cluster.address, "Write", key="integers", remove=[ends])
    assert graph.snapshot(first.epoch).degree(["4001"]).tolist() == [1]
    graph.erase(["4002"], wait=False)
    assert place(call(cluster.address, "Write", key="integers", remove=[ends])) == place(first)


def test_a_restore_from_disks_does_not_undo_half_an_erasure(servers):
    cluster = servers(1).up()
    graph = imported(cluster, None, {"src": [JANE, "bob"], "dst": ["shop"] * 2}, partitions=1)
    graph.write(src=["bob"], dst=["shop"])
    # Only the graph has had a write, and not its table of strings.
    [folder] = [it.parent for it in cluster.data(0).glob("graphs/*/parts") if any(it.iterdir())]
    cluster.stop(0)
    shutil.copytree(folder, cluster.folder / "before")
    cluster.up().connect().erase([JANE], wait=False)
    cluster.kill(0)
    shutil.rmtree(folder)
    shutil.copytree(cluster.folder / "before", folder)
    cluster.start(0)
    assert restore(cluster)["default"] == 2
    eventually(cluster.is_healthy)
    graph = cluster.connect()
    eventually(lambda: graph.num_nodes == 2)
    assert graph.names(graph.sample(["shop"], [-1]).n_id) == ["shop", "bob"]


def test_it_does_not_erase_again_in_a_type_that_it_has_given_up(servers):
    cluster, pays = servers(1).up(), ("account", "pays", "shop")
    edges = {pays: {"src": [JANE, "bob"], "dst": ["shop"] * 2}}
    imported(cluster, None, edges, partitions=1).write(
        edges={pays: {"src": ["bob"], "dst": ["shop"]}}
    )
    [folder] = [it.parent for it in cluster.data(0).glob("graphs/*/parts") if any(it.iterdir())]
    cluster.stop(0)
    shutil.copytree(folder, cluster.folder / "before")
    graph = cluster.up().connect()
    graph.write(edges={pays: {"src": ["bob"], "dst": ["shop"]}})
    graph.add_node_type("card", dim=1, string_ids=True)
    graph.write(nodes={"card": {"ids": ["visa"], "x": [[1.0]]}})
    graph.erase(("card", ["visa"]), wait=False)
    graph.erase(("account", [JANE]), wait=False)
    cluster.kill(0)
    shutil.rmtree(folder)
    shutil.copytree(cluster.folder / "before", folder)
    cluster.start(0)
    assert restore(cluster)["default"] == 2
    eventually(cluster.is_healthy)
    eventually(lambda: cluster.status()["nodes"] == 2)


def test_a_string_keeps_its_node_when_the_holder_of_its_hash_is_erased(servers):
    cluster, nodes = servers(1).up(), {"id": [FIRST, "shop"], "x": [1.0, 2.0]}
    graph = imported(cluster, nodes, {"src": [FIRST], "dst": ["shop"]})
    graph.write(ids=[SECOND], x=[[7.0]], src=[SECOND], dst=["shop"])
    [number] = graph.ids_of([SECOND])
    assert graph.erase([FIRST], wait=False).found == 1
    for it in cluster.connect(), copy_of(cluster):
        it.write(src=[SECOND], dst=["shop"], create_missing=True)
        assert (it.ids_of([SECOND]).tolist(), it.num_nodes) == ([number], 2)
        assert it.features([SECOND, FIRST], missing="zeros").x.tolist() == [[7], [0]]
        assert it.erase([SECOND], wait=False).found == 1


def test_the_lag_includes_a_second_look_up_of_strings(servers, monkeypatch):
    cluster = servers(1).up()
    graph = imported(cluster, {"id": ["ann"], "x": [1.0]}, {"src": ["ann"], "dst": ["ann"]})
    names, second = type(graph._names), threading.Event()
    guess, confirm = names.likely_ids, names.ids_to_be

    def guess_and_create(*given):
        guessed = guess(*given)
        graph.write(ids=["new"], x=[[2.0]])
        return guessed

    def confirm_slowly(*given):
        second.set()
        time.sleep(1.5)
        return confirm(*given)

    monkeypatch.setattr(names, "likely_ids", guess_and_create)
    monkeypatch.setattr(names, "ids_to_be", confirm_slowly)
    rows = graph.features(["ann", "new"], missing="zeros")
    assert (second.is_set(), rows.x.tolist()) == (True, [[1], [2]])
    assert rows.lag >= 1.5


def test_an_unknown_string_is_missing_while_the_catalog_has_no_majority(servers):
    cluster = servers(5, "--no-readers").up()
    nodes, edges = {"id": ["ann", "bob"], "x": [1.0, 2.0]}, {"src": ["ann"], "dst": ["bob"]}
    graph = imported(cluster, nodes, edges, partitions=1)
    eventually(cluster.is_healthy)
    graph.features(["ann", "new"], missing="zeros")
    graph.write(src=["ann"], dst=["bob"])
    graph.features(["ann"])
    holding, _ = voters(cluster)
    cluster.kill(*(it for it in cluster.all if it not in holding[:2]))
    assert graph.features(["ann", "new"], missing="zeros").missing.tolist() == [False, True]
