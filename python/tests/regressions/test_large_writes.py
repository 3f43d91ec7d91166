"""Large writes to small servers take turns, and are answered within their time."""

import itertools
import re
import resource
import struct
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from typing import Any

import grpc

import shoal
from attacks import frame, http2_gets, tcp, varints
from cluster import eventually
from test_budget import MIB, edges, fill, is_acknowledged, limited, peak_mib, rows

# The kinds, flags and size of frames in HTTP/2.
DATA, HEADERS, END_STREAM, END_HEADERS, FRAME_BYTES = 0, 1, 1, 4, 1 << 14
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def loops(count):
    """The message of a write that gives node 0 this many edges to itself."""
    ends = varints(8 * count) + bytes(8 * count)
    return b"\x0a\x05loops\x12" + ends + b"\x1a" + ends


@contextmanager
def begun(address, message, seconds):
    """Sends a write's length. Gives a function that sends the rest, and waits for the answer."""
    headers = {":method": "POST", ":scheme": "http", ":path": "/shoal.v1.Graph/Write"}
    headers |= {"content-type": "application/grpc", "shoal-patience": f"{seconds}S"}
    # In HPACK, a zero begins a header whose name and value are spelled out.
    block = "".join(f"\0{chr(len(name))}{name}{chr(len(it))}{it}" for name, it in headers.items())

    def finish(bytes_per_s=float("inf")):
        began = time.monotonic()
        for at in range(0, len(message), FRAME_BYTES):
            time.sleep(max(0, began + at / bytes_per_s - time.monotonic()))
            link.sendall(frame(DATA, 0, 1, message[at : at + FRAME_BYTES]))
        link.sendall(frame(DATA, END_STREAM, 1))
        with link.makefile("rb") as file:
            while (head := file.read(9))[3] != HEADERS:
                file.read(int.from_bytes(head[:3], "big"))

    with tcp(address) as link:
        link.sendall(http2_gets("", 0, MIB) + frame(HEADERS, END_HEADERS, 1, block.encode()))
        link.sendall(frame(DATA, 0, 1, struct.pack(">BI", 0, len(message))))
        yield finish


def test_a_large_write_waits_while_one_at_another_server_has_the_turn(servers):
    cluster = limited(servers(3), 500, 500, 500).load(1000, 1000, 1022)
    graph, large, ahead = cluster.connect(), rows(0, 3000, 1022), loops(3_900_000)

    def is_held_back():
        """A turn is only a hint, which a busy machine can make a server miss."""
        with ThreadPoolExecutor(1) as pool, begun(cluster.addresses[1], ahead, 4) as finish:
            pool.submit(finish, bytes_per_s=14 * MIB)
            time.sleep(0.2)
            graph.write(src=[1], dst=[2])
            try:
                graph.write(**large, timeout=3)
            except (shoal.Unavailable, shoal.WriteInDoubt) as error:
                is_certain = not isinstance(error, shoal.WriteInDoubt)
                return is_certain and "waited in vain for its turn" in str(error)
        return False

    eventually(is_held_back)
    eventually(lambda: is_acknowledged(graph, **large, key="next"))
    assert (graph.features([2999]).x == 1).all()


def test_frozen_senders_do_not_hold_up_the_large_writes_of_others(servers):
    cluster = limited(servers(3), 500, 500, 500).load(1000, 1000, 1022)
    graph, large, frozen = cluster.connect(), rows(0, 3000, 1022), loops(2 * MIB)

    def commits_beside_them():
        with ExitStack() as senders:
            for address in 2 * cluster.addresses[1:]:
                senders.enter_context(begun(address, frozen, 60))
            time.sleep(1)
            return is_acknowledged(graph, **large, timeout=8)

    eventually(commits_beside_them)


def test_large_writes_that_wait_for_the_catalog_stay_within_the_memory(servers):
    cluster = limited(servers(3), 500, 500, 500).load(1000, 1000, 1)
    cluster.pause(1, 2)
    # This server must ask the catalog which graph a write means, once it has lost touch with it.
    time.sleep(3)
    options = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]
    message, calls = loops(500_000), []
    with ExitStack() as channels:
        for _ in range(30):
            channel = channels.enter_context(grpc.insecure_channel(cluster.addresses[0], options))
            write = channel.unary_unary("/shoal.v1.Graph/Write")
            calls += [write.future(message, timeout=6) for _ in range(3)]
        assert all(call.exception() for call in calls)
    assert peak_mib(cluster, 0) <= 500


def test_the_time_that_a_write_takes_to_arrive_counts_towards_its_deadline(servers):
    """A server that began to count afterwards answered when its caller had given up."""
    cluster = servers(1).up().load(1000, 1000, 1)
    graph, message = cluster.connect(), loops(100_000)

    def count_edges_after(seconds, delay):
        with begun(cluster.addresses[0], message, seconds) as finish:
            time.sleep(delay)
            finish()
        graph.write(src=[1], dst=[2])
        return graph.sample([0], [-1]).edge_index.shape[1]

    assert count_edges_after(seconds=1, delay=6) < 1000
    assert count_edges_after(seconds=30, delay=0) >= 100_000


def test_a_large_write_that_cannot_fit_is_refused_unread_unless_it_is_a_repeat(servers):
    """Such writes kept their turns while they were read and looked up, and so were refused late."""
    cluster = limited(servers(1), 2000).load(3_000_000, 1000, 1, "--partitioner", "hash")
    graph, large, limits = cluster.connect(), edges(1_200_000, 1000), iter(range(500, 0, -20))
    eventually(lambda: is_acknowledged(graph, **large, key="large"))
    # The write must have been applied before its room is taken away.
    assert graph.degree(range(1000)).sum() >= 1_200_000

    def is_refused_unread():
        """The graph has no edge ids, so a server that reads this write finds it invalid."""
        # Its nodes fill the memory. A write would wait for what recent writes hold.
        limit = (next(limits) * MIB, resource.RLIM_INFINITY)
        resource.prlimit(cluster.processes[0].pid, resource.RLIMIT_RSS, limit)
        try:
            graph.write(**large, e_id=large["src"])
        except shoal.InvalidArgument:
            pass
        except (shoal.Unavailable, shoal.WriteInDoubt) as error:
            return "memory is nearly full" in str(error)
        return False

    eventually(is_refused_unread)
    eventually(lambda: is_acknowledged(graph, **large, key="large"))


def test_the_new_nodes_of_a_refused_write_are_looked_up_by_one_gateway_only(servers):
    """Each gateway that the client tried took a whole turn to find that they did not fit."""
    cluster = limited(servers(3), 200, 200, 200).load(1000, 1000, 8)
    graph, firsts, count = cluster.connect(), itertools.count(1 << 32, 1 << 20), 200_000

    def refusals_of_read_writes():
        """The writes that the servers have refused after reading them."""
        counted = r'shoal_writes_total\{outcome="unavailable"\} (\d+)'
        pages = [DIRECT.open(f"http://{it}/metrics").read().decode() for it in cluster.addresses]
        return sum(int(count) for page in pages for count in re.findall(counted, page))

    def is_looked_up_and_refused():
        """Servers that refuse the write even sooner than that get a little more memory."""
        is_acknowledged(graph, **rows(next(firsts), 20_000, 8))
        before = refusals_of_read_writes()
        try:
            graph.write(**rows(next(firsts), count, 8), timeout=30)
        except shoal.Unavailable as error:
            reads = refusals_of_read_writes() - before
            for server in [] if reads else cluster.all:
                pid = cluster.processes[server].pid
                limit, most = resource.prlimit(pid, resource.RLIMIT_RSS)
                resource.prlimit(pid, resource.RLIMIT_RSS, (limit + 10 * MIB, most))
            return error.lack == "memory" and not error.partitions and reads == 1
        except shoal.WriteInDoubt:
            pass
        return False

    eventually(is_looked_up_and_refused)


def test_a_write_like_one_that_full_replicas_have_refused_does_not_wait_for_its_turn(
    servers: Any,
) -> None:
    """Its gateway has room, so each such write took a whole turn to be refused."""
    cluster = limited(servers(3), 400, 200, 200).load(1000, 1000, 1, "--partitions", 1)
    graph, options = cluster.connect(), [("grpc.enable_http_proxy", 0)]
    fill(lambda number: graph.write(**rows(number << 20, 30_000)), 200)

    def refusal() -> str:
        with grpc.insecure_channel(cluster.addresses[0], options) as channel:
            write, counts = (
                channel.unary_unary("/shoal.v1.Graph/Write"),
                ("shoal-counts", "400000,0"),
            )
            return str(write.future(loops(400_000), timeout=30, metadata=[counts]).exception())

    def is_shared() -> bool:
        if "no majority of replicas" not in refusal():
            return False
        with (
            begun(cluster.addresses[0], loops(1_500_000), 9) as finish,
            ThreadPoolExecutor(1) as pool,
        ):
            pool.submit(finish, bytes_per_s=12 * MIB)
            time.sleep(0.2)
            return "a write of this size has just been refused" in refusal()

    eventually(is_shared)
