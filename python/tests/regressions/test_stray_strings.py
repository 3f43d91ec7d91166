"""An import or a restore that stops among its string ids leaves none that cannot be seen."""

import json
import shutil
from pathlib import Path
from typing import Any

import pytest

import shoal
from copies import refusal
from servers import Servers


def names(cluster: Servers) -> list[str]:
    """Those of all graphs, and of the hidden ones that hold strings."""
    status = json.loads(cluster.command("status", "--json").stdout)
    return sorted(it["name"] for it in status["graphs"])


@pytest.fixture
def one(servers: Any, tmp_path: Path) -> Servers:
    """A server on which a restore of `trial` has failed before it began the graph itself."""
    one, backup = servers(1).up(), tmp_path / "backup"
    shoal.import_graph(one.address, edges={"src": ["DE89-3704"], "dst": ["shop"]}, partitions=2)
    one.must("backup", "--to", backup)
    shutil.rmtree(max(backup.glob("partitions/1.*")))
    refusal(one, "restore", "--from", backup, "--graph", "trial")
    assert names(one) == [".default", ".trial", "default"]
    return one


def test_they_are_listed_and_dropped_by_their_graphs_name(one: Servers) -> None:
    listed = json.loads(one.must("graphs", "--json"))
    assert {it["name"]: bool(it["history"]) for it in listed} == {"default": True, "trial": False}
    one.must("drop", "trial")
    assert names(one) == [".default", "default"]


def test_a_graph_without_strings_does_not_hide_them(one: Servers) -> None:
    shoal.import_graph(one.address, edges={"src": [1], "dst": [2]}, name="trial")
    assert names(one) == [".default", "default", "trial"]
