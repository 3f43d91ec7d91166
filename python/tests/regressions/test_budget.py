"""No legal write takes a server past its memory or its disk.

The servers are given `ulimit -m`, which Shoal reads and the kernel does not enforce. So a test can
see afterwards how far each has gone.
"""

import itertools
import resource
import shutil
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import grpc
import numpy as np
import pytest

import shoal
from cluster import eventually
from hazards import IoErrors, small_disks

MIB = 1 << 20


def limited(cluster, *mebibytes, limit="rss"):
    """Starts the servers, each with the next of these limits."""
    for wrapper, size in zip(cluster.wrappers, mebibytes, strict=True):
        wrapper += ["prlimit", "--core=0", f"--{limit}={size * MIB}:unlimited"]
    return cluster.up()


def peak_mib(cluster, server):
    """The most memory that a server has held, without the pages of its program."""
    lines = Path(f"/proc/{cluster.processes[server].pid}/status").read_text().splitlines()
    kib = {line.split()[0]: int(line.split()[1]) for line in lines if line.endswith("kB")}
    return (kib["VmHWM:"] - kib["RssFile:"]) >> 10


def assert_within(cluster, mebibytes):
    assert max(peak_mib(cluster, server) for server in cluster.all) <= mebibytes


def rows(first, count, dim=1):
    return {"ids": np.arange(first, first + count), "x": np.ones((count, dim), np.float32)}


def edges(count, nodes):
    src, dst = np.random.default_rng(0).integers(nodes, size=(2, count))
    return {"src": src, "dst": dst}


def is_acknowledged(graph, **write):
    with suppress(shoal.Unavailable, shoal.WriteInDoubt):
        return graph.write(**write) is not None
    return False


def settle(graph, **write):
    """Sends a write again for as long as it is in doubt, as it may be on a busy machine."""

    def attempt():
        with suppress(shoal.WriteInDoubt):
            return graph.write(**write, key="settled")

    return eventually(attempt)


def fill(write, most):
    """Calls `write` with 1, 2 and so on, until memory is full. Returns how often it succeeded."""
    for count in range(most):
        try:
            write(count + 1)
        except shoal.Unavailable as error:
            if "memory is nearly full" in str(error):
                return count
            raise
    pytest.fail("no write was refused")


def new_pairs(count):
    return {"src": np.arange(count), "dst": np.arange(count) + count, "create_missing": True}


@pytest.mark.parametrize(
    ("limit", "write"),
    [
        pytest.param(500, lambda: edges(4_000_000, 1000), id="edges"),
        pytest.param(700, lambda: new_pairs(1_400_000), id="missing nodes"),
        pytest.param(600, lambda: rows(1000, 3_000_000), id="new nodes"),
    ],
)
def test_a_write_that_can_never_fit_is_refused_for_good(servers, limit, write):
    cluster = limited(servers(3), limit, limit, limit).load(1000, 1000, 1)
    graph = cluster.connect()
    with pytest.raises(shoal.InvalidArgument, match=r"memory is too small .* split the write"):
        settle(graph, **write())
    graph.write(src=[1], dst=[2])
    assert_within(cluster, limit)


@pytest.mark.parametrize("times", [{"time": "t"}, {}], ids=["timed", "untimed"])
def test_a_removal_is_admitted_by_the_edges_that_it_takes(servers, times):
    cluster, pairs, e_id = limited(servers(1), 400), 4000, np.arange(2_000_000)
    table = {"src": e_id % pairs, "dst": e_id % pairs + pairs, "e": e_id}
    table |= {"t": e_id} if times else {}
    shoal.import_graph(cluster.address, None, table, edge_id="e", partitions=1, **times)
    graph, src = cluster.connect(), np.arange(pairs)
    with pytest.raises(shoal.InvalidArgument, match=r"memory is too small .* split the write"):
        settle(graph, remove={"src": src, "dst": src + pairs})
    assert graph.degree(src).tolist() == [500] * pairs

    # These name the same lists, and take few of their edges.
    graph.write(remove={"src": src, "dst": np.roll(src, 1) + pairs})
    graph.write(remove={"src": src, "dst": src + pairs, "e_id": src})
    graph.write(remove={"src": src[:100], "dst": src[:100] + pairs})
    assert graph.degree(src).tolist() == [0] * 100 + [499] * (pairs - 100)
    assert_within(cluster, 400)


def test_removals_that_arrive_together_are_each_admitted_and_then_applied(servers):
    cluster, pairs, each = limited(servers(1), 400), 4000, np.arange(2_000_000)
    table = {"src": each % pairs, "dst": each % pairs + pairs}
    shoal.import_graph(cluster.address, None, table, partitions=1)
    graph = cluster.connect()

    def remove(src):
        return is_acknowledged(graph, remove={"src": src, "dst": src + pairs}, timeout=10)

    writes = np.arange(pairs).reshape(200, -1)
    with ThreadPoolExecutor(len(writes)) as pool:
        acknowledged = writes[list(pool.map(remove, writes))].ravel()
    assert len(acknowledged)
    assert not graph.degree(acknowledged).any()
    assert_within(cluster, 400)


def test_a_removal_is_admitted_by_the_edges_that_share_its_id(servers):
    cluster, each = limited(servers(1), 300), np.arange(1_000_000)
    table = {"src": each * 0, "dst": each * 0 + 1, "e": np.where(each < 10, each, 10)}
    shoal.import_graph(cluster.address, None, table, edge_id="e", partitions=1, partitioner="hash")
    graph = cluster.connect()
    with pytest.raises(shoal.InvalidArgument, match="memory is too small"):
        settle(graph, remove={"src": [0], "dst": [1], "e_id": [10]})
    graph.write(remove={"src": [0], "dst": [1], "e_id": [3]})
    assert graph.degree([0, 1]).tolist() == [len(each) - 1] * 2
    assert_within(cluster, 300)


def test_erasing_a_hub_stays_within_the_memory(servers):
    cluster, each = limited(servers(1), 400), np.arange(2_000_000)
    table = {"src": each * 0, "dst": each % 100_003 + 1, "e": each}
    shoal.import_graph(cluster.address, None, table, edge_id="e", partitions=1, partitioner="hash")
    graph = cluster.connect()
    assert graph.erase([0]).found == 1
    assert not graph.degree(np.arange(1, 100_004)).any()
    assert_within(cluster, 400)


def test_an_erasure_that_does_not_fit_is_refused_whole(servers):
    cluster, each = limited(servers(1), 300), np.arange(1_000_000)
    table = {"src": each % 2000, "dst": each % 100_003 + 2000, "t": each}
    shoal.import_graph(cluster.address, None, table, time="t", partitions=1, partitioner="hash")
    graph = cluster.connect()
    with pytest.raises(shoal.Unavailable, match=r"nothing was erased: .* lacks the memory"):
        graph.erase(np.arange(2000))
    assert graph.degree(np.arange(2000)).tolist() == [500] * 2000
    assert graph.erase(np.arange(100), wait=False).found == 100
    assert graph.degree(np.arange(2000, 102_003)).sum() == 950_000
    assert_within(cluster, 300)


@pytest.mark.isolated
def test_a_write_that_its_replicas_could_not_save_is_refused(servers):
    cluster = servers(3)
    small_disks(cluster, 120)
    graph = cluster.up().load(1000, 1000, 1).connect()
    with pytest.raises(shoal.InvalidArgument, match="disk is too small"):
        settle(graph, **rows(1000, 1_200_000))
    graph.write(**rows(1000, 100_000))


def test_the_largest_write_commits_on_servers_that_have_room(servers):
    cluster = limited(servers(3), 1000, 1000, 1000).load(1000, 1000, 1022)
    graph, write = cluster.connect(), rows(0, 64 * MIB // 4096, 1022)
    eventually(lambda: is_acknowledged(graph, **write, key="largest"))
    assert (graph.features(write["ids"][-1:]).x == 1).all()
    assert_within(cluster, 1000)


@pytest.mark.parametrize(
    ("writers", "write"),
    [
        pytest.param(96, lambda: edges(65_000, 10_000), id="small"),
        pytest.param(32, lambda: rows(0, 6000, 1024), id="large"),
    ],
)
def test_a_crowd_of_writers_is_held_back(servers, writers, write):
    cluster = limited(servers(3), 400, 400, 400).load(10_000, 1000, 1024)
    graphs, write = [cluster.connect(timeout=5, cache_bytes=0) for _ in range(writers)], write()
    with ThreadPoolExecutor(writers) as pool:
        list(pool.map(lambda graph: is_acknowledged(graph, **write), graphs))
    patient = cluster.connect()
    eventually(lambda: is_acknowledged(patient, src=[1], dst=[2]))
    assert_within(cluster, 400)


def test_a_smaller_server_falls_behind_until_it_has_room(servers):
    cluster = limited(servers(3), 200, 4000, 4000).load(1000, 1000, 1, "--partitions", 1)
    graph, write = cluster.connect(), rows(1000, 800_000)
    eventually(lambda: is_acknowledged(graph, **write, key="large"))
    eventually(lambda: "until the server has room" in " ".join(cluster.status()["problems"]))
    assert peak_mib(cluster, 0) <= 200

    resource.prlimit(cluster.processes[0].pid, resource.RLIMIT_RSS, (4000 * MIB, -1))
    eventually(cluster.is_healthy)
    cluster.kill(1)
    assert graph.features(write["ids"][-1:]).x == 1


@pytest.mark.parametrize("has_tiny_graph", [False, True])
def test_new_nodes_are_refused_while_the_catalog_needs_a_member_that_is_short(
    servers, has_tiny_graph
):
    cluster = servers(5).up().load(1000, 1000, 1, "--partitions", 1)
    graph, rng = cluster.connect(), np.random.default_rng(0)
    replicas = {it["address"]: it["replicas"] for it in cluster.status()["servers"]}
    small = [server for server in cluster.all if not replicas[cluster.addresses[server]]]
    if has_tiny_graph:
        cluster.load(1000, 1000, 1, "--graph", "tiny")
    for server in small:
        resource.prlimit(cluster.processes[server].pid, resource.RLIMIT_RSS, (100 * MIB, -1))
    cluster.kill(min(set(cluster.all) - set(small)))

    def new_nodes():
        src, dst = rng.integers(1 << 62, size=(2, 10_000))
        return {"src": src, "dst": dst, "create_missing": True}

    def is_refused():
        assert max(peak_mib(cluster, server) for server in small) <= 100
        try:
            graph.write(**new_nodes())
        except (shoal.Unavailable, shoal.WriteInDoubt) as error:
            return "catalog lacks room for the new nodes" in str(error)
        return False

    assert any(is_refused() for _ in range(1000))
    eventually(lambda: is_acknowledged(graph, src=[1], dst=[2]))
    resource.prlimit(cluster.processes[small[0]].pid, resource.RLIMIT_RSS, (4000 * MIB, -1))
    eventually(lambda: is_acknowledged(graph, **new_nodes()))


def test_a_small_member_catches_up_within_its_memory_after_millions_of_new_nodes(
    servers: Any,
) -> None:
    cluster = servers(5).up().load(1000, 1000, 1, "--partitions", 1)
    graph = cluster.connect()
    replicas = {it["address"]: it["replicas"] for it in cluster.status()["servers"]}
    small = [server for server in cluster.all if not replicas[cluster.addresses[server]]]
    for server in small:
        resource.prlimit(cluster.processes[server].pid, resource.RLIMIT_RSS, (100 * MIB, -1))
    end, written = time.monotonic() + 60, []

    def feed(seed: int) -> None:
        rng = np.random.default_rng(seed)
        while time.monotonic() < end and sum(written) < 5_000_000:
            src, dst = rng.integers(1 << 62, size=(2, 10_000))
            written.append(20_000 * is_acknowledged(graph, src=src, dst=dst, create_missing=True))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(feed, range(4)))
    assert sum(written)
    cluster.kill(min(set(cluster.all) - set(small)))
    eventually(lambda: is_acknowledged(graph, src=[1], dst=[2]))
    time.sleep(15)
    peaks = [peak_mib(cluster, server) for server in small]
    print(f"After {sum(written)} new nodes, the small members peaked at {peaks} MiB.")
    assert max(peaks) <= 100


def test_versions_that_all_double_in_one_write_have_their_room(servers):
    cluster, ids = limited(servers(1), 800), np.arange(120_000)
    x = np.zeros((len(ids), 1), np.float32)
    nodes, edge = {"id": ids, "t": ids * 0, "x": x}, {"src": [0], "dst": [1], "t": [0]}
    shoal.import_graph(cluster.address, nodes, edge, time="t")
    graph = cluster.connect()

    def refresh(day):
        graph.write(ids=ids, x=x, row_time=ids * 0 + day)
        graph.features([0])
        assert_within(cluster, 800)

    assert fill(refresh, 200) > 16


def test_writes_are_refused_before_an_allocation_fails_under_ulimit_d(servers):
    cluster = limited(servers(1), 900, limit="data")
    nodes = {"id": np.arange(100_000), "x": np.zeros((100_000, 1), np.float32)}
    edge = {"src": [0], "dst": [1], "a": np.zeros((1, 64), np.float32)}
    shoal.import_graph(cluster.address, nodes, edge, edge_attr="a")
    graph, write = cluster.connect(), edges(5000, 100_000)
    fill(lambda _: graph.write(**write, edge_attr=np.ones((5000, 64), np.float32)), 400)
    assert graph.features([0]).x == 0


def test_a_few_rows_in_many_groups_fit_under_ulimit_d(servers):
    cluster = limited(servers(1), 2000, limit="data").load(1000, 1000, 1, "--partitions", 12)
    graph, ids, names = cluster.connect(), np.arange(0, 1000, 5), [f"g{it}" for it in range(64)]
    for name in names:
        graph.add_features(name, dim=4)
    ack = graph.write(ids=ids, features=dict.fromkeys(names, np.ones((len(ids), 4), np.float32)))
    for _ in range(2):
        found = cluster.connect().snapshot(ack.epoch).features(ids, features=names).features
        assert all((found[name] == 1).all() for name in names)
        cluster.kill(0)
        cluster.up()


def test_a_large_write_commits_with_one_server_dead(servers):
    """Its gateway must then store it too, in the memory that sending it to the others has freed."""
    cluster = limited(servers(3), 550, 550, 550).load(1000, 1000, 1022)
    graph = cluster.connect()
    cluster.kill(2)
    eventually(lambda: is_acknowledged(graph, **rows(0, 14_000, 1022), key="large"))
    assert max(peak_mib(cluster, 0), peak_mib(cluster, 1)) <= 550


def test_writes_to_a_dead_partition_leave_room_for_others(servers):
    cluster = servers(5)
    check_that_stuck_writes_give_way(cluster, cluster.kill)


@pytest.mark.isolated
def test_writes_to_a_partition_with_full_disks_leave_room_for_others(servers):
    cluster = servers(5)
    small_disks(cluster, 150)

    def fill_disks(*servers):
        for server in servers:
            free = shutil.disk_usage(cluster.data(server)).free
            (cluster.data(server) / "other").write_bytes(bytes(free - 25 * MIB))
        eventually(lambda: " ".join(cluster.status()["problems"]).count("disk is nearly full") >= 2)

    check_that_stuck_writes_give_way(cluster, fill_disks)


def test_writes_to_a_slow_partition_leave_room_for_others(servers: Any) -> None:
    cluster = servers(5)
    errors = IoErrors(cluster)

    def slow_down(*servers: int) -> None:
        for server in servers:
            errors.slow_down(server, "sync", "*/parts/*", milliseconds=1_000_000)

    check_that_stuck_writes_give_way(cluster, slow_down)


def check_that_stuck_writes_give_way(cluster, harm):
    """Harms two replicas of one partition, and floods a gateway with writes that need it."""
    cluster.up().load(100, 100, 1, "--partitions", 5)
    graph, partitions = cluster.connect(), cluster.status()["partitions"]
    holders = [{it["server"] for it in partition["replicas"]} for partition in partitions]
    lost = set(sorted(holders[0])[:2])
    gateway = cluster.addresses[min(set(cluster.all) - lost)]
    owners = graph.owner(np.arange(100)).tolist()
    harm(*lost)

    def call(key, node, timeout):
        """Writes an edge from a node to itself, through the one gateway."""
        end = b"\x08" + struct.pack("<q", node)
        request = b"\x0a\x08" + f"{key:8}".encode() + b"\x12" + end + b"\x1a" + end
        return channel.unary_unary("/shoal.v1.Graph/Write").future(request, timeout=timeout)

    with grpc.insecure_channel(gateway, [("grpc.enable_http_proxy", 0)]) as channel:

        def writable():
            calls = [call(node, node, 3) for node in range(100)]
            return [node for node, it in enumerate(calls) if not it.exception()]

        healthy = eventually(writable)[0]
        stuck = [call(1000 + key, owners.index(0), 30) for key in range(1500)]
        eventually(lambda: sum(it.done() for it in stuck) >= 1500 - 1024)
        eventually(lambda: not call(999, healthy, 10).exception())
        # The places were given up, and not freed by their deadline.
        assert any("too many writes are waiting" in it.details() for it in stuck if it.done())


def test_a_committed_write_that_servers_have_no_room_to_read_is_not_said_to_be_unwritten(servers):
    cluster = limited(servers(1), 1000).load(1000, 1000, 1022)
    graph, write = cluster.connect(), rows(0, 2000, 1022)
    first, key = settle(graph, **write), "settled"
    resource.prlimit(cluster.processes[0].pid, resource.RLIMIT_RSS, (50 * MIB, -1))

    def is_told(words, key):
        try:
            graph.write(**write, key=key, timeout=2)
        except (shoal.Unavailable, shoal.WriteInDoubt) as error:
            return words in str(error)
        return False

    new_keys = map(str, itertools.count())
    eventually(lambda: is_told("nothing was written", next(new_keys)))
    eventually(lambda: is_told("its key has been committed", key))
    resource.prlimit(cluster.processes[0].pid, resource.RLIMIT_RSS, (1000 * MIB, -1))
    eventually(lambda: is_acknowledged(graph, **write, key=key))
    assert graph.write(**write, key=key).epoch == first.epoch


@pytest.mark.parametrize("is_repeat", [True, False], ids=["repeated", "refused"])
def test_small_writes_that_are_stored_and_not_applied_keep_no_room(servers, is_repeat):
    """Each is promised some 100 KB, so together they would take all memory for a minute."""
    cluster = limited(servers(1), 300).load(10_000, 1000, 1)
    graph, write = cluster.connect(timeout=20), edges(900, 10_000)
    graph.write(**write, key="first")
    how = {"key": "first"} if is_repeat else {"bookmark": ("input", "wrong", "1")}

    def send(_):
        with suppress(shoal.InvalidArgument):
            graph.write(**write, **how)

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(send, range(3000)))
    graph.write(**edges(30_000, 10_000))


def test_a_small_member_of_the_catalog_is_not_given_more_new_nodes_than_it_can_settle(servers):
    cluster = limited(servers(3), 120, 4000, 4000).load(1000, 1000, 1, "--partitions", 1)
    graph = cluster.connect()
    with pytest.raises(shoal.InvalidArgument, match=r"the catalog lacks room .* split the write"):
        settle(graph, **rows(1000, 1_200_000))
    eventually(lambda: is_acknowledged(graph, **rows(1000, 100_000), key="smaller"))
    assert peak_mib(cluster, 0) <= 120


def test_a_small_server_compacts_early_rather_than_refuse_writes_for_long(servers):
    """These edges take 60 MB once they are compacted, and five times that until then."""
    cluster = limited(servers(1), 300)
    edge = {"src": [0], "dst": [999], "a": np.zeros((1, 64), np.float32)}
    nodes = {"id": np.arange(1000), "x": np.zeros((1000, 1), np.float32)}
    shoal.import_graph(cluster.address, nodes, edge, edge_attr="a")
    graph, write = cluster.connect(), edges(2000, 1000) | {"edge_attr": np.ones((2000, 64), "f4")}
    for key in map(str, range(70)):
        eventually(lambda key=key: is_acknowledged(graph, **write, key=key))
    assert_within(cluster, 300)


def test_a_small_graph_takes_new_nodes_on_a_server_with_no_memory_to_spare(servers):
    cluster, first = servers(1, "--retention", "1s").up(), {"src": [1], "dst": [2], "t": [0]}
    shoal.import_graph(cluster.address, edges=first, time="t", window=10, drop_idle=True)
    graph, rng = cluster.connect(), np.random.default_rng(0)
    resource.prlimit(cluster.processes[0].pid, resource.RLIMIT_RSS, (30 * MIB, -1))
    for turn in range(1, 220):
        src, dst = rng.integers(1 << 62, size=(2, 500))
        graph.write(src=src, dst=dst, time=5 * turn, create_missing=True)
        time.sleep(0.08)


def test_a_small_graph_takes_writes_on_a_server_with_no_memory_to_spare(servers):
    cluster = servers(1).up().load(1000, 1000, 4)
    graph = cluster.connect()
    resource.prlimit(cluster.processes[0].pid, resource.RLIMIT_RSS, (30 * MIB, -1))
    for _ in range(45):
        graph.write(**edges(5000, 1000))
        time.sleep(0.15)  # Memory is measured only twice a second.
