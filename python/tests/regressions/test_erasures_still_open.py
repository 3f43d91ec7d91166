"""What erasing and removing still get wrong. Each has a file in journal/bugs."""

import time

import grpc
import pytest

import shoal
from cluster import PATIENCE
from copies import copy, newest
from test_erasures import PAYS, USES, copy_of, feeds, imported
from test_strings import JANE, holders


class StillThereError(Exception):
    """Erased data is in a server's files, or in service."""


@pytest.mark.xfail(strict=True, raises=StillThereError, reason="a replay needs the node's handle")
def test_no_list_keeps_the_link_of_a_node_that_was_imported_with_a_time(servers):
    def lists_after_erasing(devices):
        cluster, accounts = servers(1).up(), {"id": [1, 2, 3, 8, 9], "t": [0, 0, 0, 4, 5]}
        edges = {PAYS: {"src": [1, 2, 3] * 4, "dst": [1] * 12, "t": [6] * 12}}
        edges[USES] = {"src": [8, 9, 3, 3], "dst": [*devices, 1, 2]}
        options = {"time": "t", "partitions": 1, "partitioner": "hash"}
        graph = imported(cluster, {"account": accounts}, edges, **options)
        graph.erase(("account", [8, 9]), timeout=PATIENCE)
        files = cluster.data(0).glob("graphs/*/replicas/*/[0-9]*/neighbors.*")
        return sorted(it.read_bytes() for it in files)

    if lists_after_erasing([1, 2]) != lists_after_erasing([2, 1]):
        raise StillThereError


@pytest.mark.xfail(strict=True, raises=StillThereError, reason="a copy lacks the erased integers")
def test_a_copy_stores_no_erased_string_for_a_write_that_is_refused(servers):
    cluster = servers(1).up()
    imported(cluster, None, {"src": [JANE, "bob"], "dst": ["shop"] * 2}).erase([JANE])
    edge = {"src": [JANE], "dst": ["shop"], "create_missing": True}
    with pytest.raises(shoal.InvalidArgument, match="bookmark"):
        copy_of(cluster).write(**edge, bookmark=("feed", "1", "2"))
    if holders(cluster, JANE.encode()):
        raise StillThereError


@pytest.mark.xfail(strict=True, raises=StillThereError, reason="the servers look only once")
def test_a_string_that_a_stalled_writer_stores_is_erased_again(servers, call):
    cluster = servers(1).up()
    graph = imported(cluster, None, {"src": [JANE, "bob"], "dst": ["shop"] * 2})
    jane, shop = graph.ids_of([JANE, "shop"])
    graph.erase([JANE], timeout=PATIENCE)
    edge = {"src": [jane], "dst": [shop], "create_missing": True, "ids_have_names": True}
    with pytest.raises(grpc.RpcError, match="give the strings again"):
        call(cluster.address, "Write", key="first", **edge)
    # The servers look after twelve seconds, and a purge takes three more.
    time.sleep(30)
    row = JANE.encode().ljust(64, b"\xff")
    store = {"ids": [jane], "x": row, "keep_rows": True, "ids_have_names": True}
    call(cluster.address, "Write", {"shoal-graph-name": ".default"}, key="string", **store)
    time.sleep(20)
    if holders(cluster, JANE.encode()):
        raise StillThereError


@pytest.mark.xfail(strict=True, raises=StillThereError, reason="it follows the name that it had")
def test_a_connection_to_a_copy_erases_in_service_after_a_second_renewal(servers):
    cluster = servers(1).up()
    imported(cluster, None, {"src": [1, 2], "dst": [3, 3]})
    service = copy(cluster)
    cluster.must("swap", "default", "next")
    cluster.must("drop", "next")
    copy(cluster)
    cluster.must("swap", "default", "next")
    service.erase([1], wait=False)
    if newest(cluster).num_nodes == 3:
        raise StillThereError


@pytest.mark.xfail(strict=True, raises=shoal.InvalidArgument, reason="repeats have no times")
def test_a_relation_that_merges_repeats_takes_a_removal_from_a_feed(servers):
    edges = {PAYS: {"src": [1], "dst": [1], "t": [0]}, USES: {"src": [1], "dst": [7]}}
    graph = imported(servers(1).up(), None, edges, time="t", repeats={USES: "merge"})
    feeds(graph, "a")("a", remove={USES: {"src": [1], "dst": [7], "known_at": 5}})
    assert graph.degree(("device", [7]), USES).tolist() == [0]
