"""Readers learn that their graph was swapped out, and writers cannot spoil its heir's backups."""

import time

import pytest

import shoal
from cluster import eventually
from copies import copy, export, load
from test_outcomes import grpc_writer  # noqa: F401


@pytest.mark.filterwarnings("ignore::shoal.LagWarning")
def test_a_swapped_out_graph_lags_from_the_swap_until_it_is_swapped_back(servers):
    cluster = servers(1).up().load(100, 500)
    old, strict = cluster.connect(), cluster.connect(max_lag=2)
    snapshot = strict.snapshot()
    copy(cluster)
    cluster.must("swap", "default", "next")
    cluster.connect().write(src=[1], dst=[2])
    written = time.monotonic()

    def is_honest():
        stale = time.monotonic() - written
        assert min(old.sample([1], [2]).lag, old.features([1]).lag) >= stale
        return stale > 2

    eventually(is_honest)
    with pytest.raises(shoal.Unavailable, match="max_lag"):
        strict.sample([1], [2])
    assert snapshot.sample([1], [2]).epoch == snapshot.epoch
    export(cluster, "next")
    cluster.kill(0)
    time.sleep(2)
    cluster.up()
    stale = time.monotonic() - written
    assert cluster.connect(graph="next").sample([1], [2]).lag >= stale
    cluster.must("swap", "default", "next", "--force")
    eventually(lambda: old.sample([1], [2]).lag < 1)


@pytest.mark.parametrize("has_groups", [False, True])
def test_a_node_without_a_string_is_exported_and_imported(servers, grpc_writer, has_groups):  # noqa: F811
    cluster, edges = (
        servers(1).up(),
        {"src": ["alice", "bob"], "dst": ["shop", "shop"], "t": [0, 0]},
    )
    options = {"time": "t", "window": 100, "drop_idle": True, "name_bytes": 8}
    old = shoal.import_graph(cluster.address, edges=edges, **options)
    if has_groups:
        old.add_features("risk", 1)
    bob, shop = old.ids_of(["bob", "shop"]).tolist()
    for at in range(40, 241, 40):
        old.write(src=["alice"], dst=["shop"], time=at)
    copy(cluster)
    cluster.must("swap", "default", "next")
    # The copy has shed the string of the idle node.
    edge = {"src": [bob, 5], "dst": [shop] * 2, "time": [250] * 2}
    grpc_writer(cluster.addresses[0])(key="late", **edge, create_missing=True, ids_have_names=True)
    restored = load(cluster, *export(cluster)[1], graph="restored")
    cluster.must("swap", "default", "restored")
    assert (restored.num_nodes, restored.degree([bob, 5]).tolist()) == (4, [1, 1])
    restored.write(src=["bob"], dst=["shop"], time=260, create_missing=True)
    again = load(cluster, *export(cluster)[1], graph="again")
    assert (again.num_nodes, again.degree(["bob"]).tolist()) == (4, [2])
