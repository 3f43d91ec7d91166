"""A swap takes out of service the graph that the operator meant, and only with a proof."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest

import shoal
from copies import copy, export, load, refusal
from servers import Servers

LOST = "writes would be lost"


@pytest.fixture
def one(servers: Any) -> Servers:
    return servers(1).up()


def imported(cluster: Servers, name: str) -> shoal.Graph:
    nodes, edges = {"id": [1, 2], "x": [1.0, 2.0]}, {"src": [1], "dst": [2]}
    return shoal.import_graph(cluster.address, nodes, edges, name=name)


def write(graph: shoal.Graph, number: int) -> None:
    graph.write(src=[1], dst=[2], bookmark=("feed", str(number - 1 or ""), str(number)))


def test_a_copy_with_the_default_name_needs_its_proof(one: Servers) -> None:
    old = imported(one, "payments")
    write(old, 1)
    new = load(one, *export(one, "payments")[1], graph="default")
    write(old, 2)
    assert LOST in refusal(one, "swap", "payments", "default")

    write(new, 2)
    old.snapshot().pin("run")
    assert "has the pin" in refusal(one, "swap", "payments", "default")
    old.unpin("run")
    one.must("swap", "payments", "default")
    write(one.connect(graph="payments"), 3)
    with pytest.raises(shoal.InvalidArgument, match="swapped out"):
        write(old, 3)


def test_a_default_graph_is_not_replaced_by_an_older_stranger(one: Servers) -> None:
    imported(one, "older")
    write(imported(one, "default"), 1)
    assert LOST in refusal(one, "swap", "older", "default")
    one.must("swap", "default", "older", "--force")
    write(one.connect(), 1)


def test_a_graph_is_not_swapped_with_itself(one: Servers) -> None:
    old = imported(one, "default")
    copy(one)
    one.must("swap", "default", "next")
    assert "named twice" in refusal(one, "swap", "next", "next")
    with pytest.raises(shoal.InvalidArgument, match="swapped out"):
        write(old, 1)


def test_a_restored_graph_that_drops_an_added_group_is_no_whole_copy(
    one: Servers, tmp_path: Path
) -> None:
    imported(one, "default")
    copy(one)
    one.must("swap", "default", "next")
    one.must("drop", "next")
    graph = one.connect()
    graph.add_features("risk", dim=1)
    graph.write(ids=[1], features={"risk": np.float32([[0.5]])})
    one.must("backup", "--to", tmp_path / "backup")
    one.must("restore", "--from", tmp_path / "backup", "--graph", "trial")
    one.connect(graph="trial").drop_features("risk")
    assert LOST in refusal(one, "swap", "default", "trial")
    assert LOST in refusal(one, "drop", "default")
