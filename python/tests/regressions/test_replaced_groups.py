"""A group can be replaced any number of times, and an unfinished import can be undone."""

import numpy as np
import pytest

import shoal
from attacks import Keys
from cluster import PATIENCE, Cluster, eventually


def load(address):
    nodes = {"id": [1, 2], "ts": [0, 0], "x": np.float32([[1], [2]])}
    return shoal.import_graph(
        address, nodes, {"src": [1], "dst": [2], "ts": [9]}, time="ts", partitions=1
    )


def has_expired(snapshot):
    try:
        snapshot.features([1])
    except shoal.EpochExpired:
        return True
    return False


def test_dropped_groups_leave_room_for_the_names_of_new_ones(tmp_path):
    columns = [f"{at:0200}" for at in range(256)]
    with Cluster(tmp_path, 1, "--retention", "1s") as cluster:
        load(cluster.address)
        graph = cluster.connect()
        for number in range(40):
            graph.add_features("spend", columns=columns, timeout=PATIENCE)
            graph.write(ids=[1], features={"spend": np.full((1, 256), number, np.float32)})
            if number == 1:
                pinned = graph.snapshot().pin("second")
            graph.drop_features("spend", timeout=PATIENCE)
            if number % 20 == 19:
                last = graph.snapshot()
                graph.write(src=[1], dst=[2], time=9)
                eventually(lambda last=last: has_expired(last))
        graph.add_features("spend", columns=columns, timeout=PATIENCE)
        assert graph.feature_names["spend"] == columns
        assert pinned.features([1], features=["spend"]).features["spend"][0, 0] == 1


def test_a_writer_takes_back_its_failed_import_and_drops_nothing_else(
    servers, tmp_path, monkeypatch
):
    keys = Keys(tmp_path / "keys")
    monkeypatch.setenv("SHOAL_TLS_CA", str(keys.ca))
    monkeypatch.setenv("SHOAL_TOKEN", keys.tokens["admin"])
    cluster = servers(1, *keys.options).up()
    before = load(cluster.address).snapshot().epoch
    monkeypatch.setenv("SHOAL_TOKEN", keys.tokens["write"])
    with pytest.raises(shoal.Error, match="77"):
        shoal.import_features(
            cluster.address, {"id": [77], "ts": [1], "v": [1.0]}, name="v", time="ts"
        )
    graph = cluster.connect()
    # One epoch has hidden the group, and another has dropped it.
    eventually(lambda: graph.snapshot().epoch >= before + 2)
    assert "hidden_features" not in cluster.status()["node_types"][0]
    with pytest.raises(shoal.Unauthorized):
        graph.drop_features("x")
