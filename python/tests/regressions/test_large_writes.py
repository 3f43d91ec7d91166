"""Large writes to small servers take turns, and are answered within their time."""

import struct
import time
from contextlib import contextmanager, suppress

import numpy as np

import shoal
from attacks import tcp, varints
from cluster import eventually
from test_budget import MIB, is_acknowledged, limited, rows


def loops(count):
    """The message of a write that gives node 0 this many edges to itself."""
    ends = varints(8 * count) + bytes(8 * count)
    return b"\x0a\x05loops\x12" + ends + b"\x1a" + ends


@contextmanager
def begun(address, message, seconds):
    """A connection on which a write's length has been sent, and none of its message."""
    head = (
        "POST /shoal.v1.Graph/Write HTTP/1.1\r\nhost: localhost\r\n"
        f"content-type: application/grpc\r\ngrpc-timeout: {seconds}S\r\n"
        f"content-length: {5 + len(message)}\r\n\r\n"
    )
    with tcp(address) as link:
        link.sendall(head.encode() + struct.pack(">BI", 0, len(message)))
        yield link


def test_a_large_write_waits_while_one_at_another_server_has_the_turn(servers):
    cluster = limited(servers(3), 500, 500, 500).load(1000, 1000, 1022)
    graph, large, ahead = cluster.connect(), rows(0, 3000, 1022), loops(2 * MIB)

    def is_held_back():
        """A turn is only a hint, which a busy machine can make a server miss."""
        with begun(cluster.addresses[1], ahead, 30), suppress(shoal.WriteInDoubt):
            graph.write(src=[1], dst=[2])
            try:
                graph.write(**large, timeout=4)
            except shoal.Unavailable as error:
                return "waited in vain for its turn" in str(error)
        return False

    eventually(is_held_back)
    eventually(lambda: is_acknowledged(graph, **large, key="next"))
    assert (graph.features([2999]).x == 1).all()


def test_the_time_that_a_write_takes_to_arrive_counts_towards_its_deadline(servers):
    """A server that began to count afterwards answered when its caller had given up."""
    cluster = servers(1).up().load(1000, 1000, 1)
    graph, message = cluster.connect(), loops(100_000)
    with begun(cluster.addresses[0], message, 2) as link:
        time.sleep(4)
        link.sendall(message)
        answer = link.recv(1 << 16).decode("latin-1")
    assert "grpc-status: 14" in answer
    graph.write(src=[1], dst=[2])
    assert np.size(graph.sample([0], [-1]).edge_index) < 1000
