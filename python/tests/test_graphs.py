"""Several named graphs in one cluster."""

import json
import pickle
import shutil
from pathlib import Path

import numpy as np
import pytest

import shoal
from cluster import BIN, eventually, run

IDS = np.arange(50)


def load(cluster, name, dim):
    """Imports a ring of nodes that have `dim` features, all equal to `dim`."""
    nodes = {"id": IDS} | {f"x{i}": np.full(len(IDS), dim, np.float32) for i in range(dim)}
    edges = {"src": IDS, "dst": np.roll(IDS, 1)}
    shoal.import_graph(cluster.address, nodes, edges, features="x*", name=name)
    return cluster.connect(graph=name)


def command(cluster, name, *words):
    return run(BIN / "shoal", name, "--cluster", cluster.address, *words)


def listed(cluster):
    return {graph["name"]: graph for graph in json.loads(command(cluster, "graphs", "--json"))}


def test_each_graph_has_its_own_epochs_keys_and_pins_through_the_loss_of_a_disk(start_cluster):
    cluster = start_cluster(3)
    two, three = load(cluster, "default", 2), load(cluster, "wider", 3)
    assert two.history != three.history
    assert two.write(src=[0], dst=[7], key="same").epoch == 2
    assert two.write(src=[0], dst=[8]).epoch == 3
    assert three.write(src=[0], dst=[9], key="same").epoch == 2
    three.snapshot().pin("mine")
    with pytest.raises(shoal.InvalidArgument):
        two.snapshot("mine")

    run(BIN / "shoal", "down", "--dir", cluster.folder)
    shutil.rmtree(cluster.servers[0]["data"])
    cluster.restart_the_dead()
    eventually(lambda: cluster.status()["healthy"])
    cluster.kill(1)
    for graph, neighbors in [(two, {1, 49, 7, 8}), (three.snapshot("mine"), {1, 49, 9})]:
        batch = graph.sample([0], [-1])
        assert set(batch.n_id[1:]) == neighbors
        assert np.all(batch.x == graph.dim)
    status = json.loads(command(cluster, "status", "--json", "--graph", "wider"))
    assert (status["epoch"], status["pins"], status["healthy"]) == (2, {"mine": 2}, False)
    assert [server["replicas"] for server in status["servers"]] == [6, 6, 6]


def test_a_swap_moves_only_new_clients_and_a_drop_frees_the_name_and_the_disk(start_cluster):
    cluster = start_cluster(3)
    old, new = load(cluster, "payments", 2), load(cluster, "next", 3)
    with pytest.raises(shoal.InvalidArgument, match="already holds"):
        load(cluster, "payments", 4)
    with pytest.raises(shoal.Unavailable, match='no graph named "other"'):
        cluster.connect(graph="other", timeout=0.5)
    pickled = pickle.dumps(old)

    command(cluster, "swap", "payments", "next")
    assert cluster.connect(graph="payments").history == new.history
    assert listed(cluster)["next"]["history"] == old.history
    with pytest.raises(shoal.InvalidArgument, match="swapped out"):
        old.write(src=[0], dst=[7])
    new.write(src=[0], dst=[7])
    assert old.features([0]).x.shape == pickle.loads(pickled).features([0]).x.shape == (1, 2)
    assert {name: it["epoch"] for name, it in listed(cluster).items()} == {"next": 1, "payments": 2}

    command(cluster, "drop", "next")
    for call in [lambda: old.features([0]), lambda: old.write(src=[0], dst=[8])]:
        with pytest.raises(shoal.OtherHistory):
            call()
    folders = [Path(server["data"], "graphs") for server in cluster.servers]
    eventually(lambda: all(len(list(folder.iterdir())) == 1 for folder in folders))
    assert load(cluster, "next", 4).features([0]).x.shape == (1, 4)
    assert new.features([0]).x.shape == (1, 3)
    assert "payments" in command(cluster, "graphs")
