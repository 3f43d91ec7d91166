"""A record without a time of its own still keeps older rows out, and is counted if it is late."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

import shoal
from copies import copy, newest
from servers import Servers

PAYS, USES = ("account", "pays", "merchant"), ("account", "uses", "device")
Make = Callable[..., Servers]


def small(cluster: Servers) -> shoal.Graph:
    nodes, edges = {"id": [1, 2], "x": [0.0, 0.0]}, {"src": [1], "dst": [2], "t": [100]}
    return shoal.import_graph(cluster.address, nodes, edges, time="t")


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
@pytest.mark.parametrize("node", [1, 3])
def test_a_backfill_leaves_a_current_row_that_had_no_time(servers: Make, node: int) -> None:
    graph = small(cluster := servers(1).up())
    graph.write(ids=[node], x=[[500.0]], src=[node] * 2, dst=[2, 2], time=[400, 500])
    for each in (copy(cluster), graph):
        assert each.write(ids=[node], x=[[450.0]], row_time=[450]).superseded == 1
        assert each.features([node]).x.tolist() == [[500.0]]
        assert each.write(ids=[node], x=[[501.0]], row_time=[500]).superseded == 0


def test_an_ingests_undated_row_is_still_older_than_its_dated_ones(
    servers: Make, tmp_path: Path
) -> None:
    small(cluster := servers(1).up())
    (tmp_path / "rows.csv").write_text("id,t,x\n3,,1\n3,50,2\n")
    cluster.must("ingest", "--name", "rows", "--nodes", tmp_path / "rows.csv")
    assert newest(cluster).features([3]).x.tolist() == [[2.0]]


def test_a_late_edge_of_a_relation_without_times_is_counted(servers: Make) -> None:
    pair: dict[str, Any] = {"src": [1], "dst": [1]}
    edges = {PAYS: pair | {"t": [100]}, USES: pair}
    graph = shoal.import_graph(servers(1).up().address, edges=edges, time="t")
    with pytest.warns(shoal.LateWarning):
        assert graph.write(edges={USES: pair | {"known_at": [50]}}).late == 1


class KeptRowError(Exception):
    """A node has kept its row although it went idle."""


KEEPS_THE_ROW = pytest.mark.xfail(strict=True, raises=KeptRowError, reason="a write decides once")


@pytest.mark.parametrize("size", [1, pytest.param(2, marks=KEEPS_THE_ROW)])
def test_a_node_goes_idle_however_records_are_cut_into_writes(servers: Make, size: int) -> None:
    nodes = {"id": [1, 2, 3], "x": [7.0] * 3, "day": [0] * 3}
    edges = {"src": [1, 2], "dst": [3, 3], "day": [0, 8]}
    rules: dict[str, Any] = {"time": "day", "window": 10, "drop_idle": True}
    graph = shoal.import_graph(servers(1).up().address, nodes, edges, **rules)
    for at in range(0, 2, size):
        src, time = [2, 1][at : at + size], [12, 13][at : at + size]
        graph.write(src=src, dst=[3] * size, time=time, create_missing=True)
    if graph.features([1]).x.tolist() != [[0.0]]:
        raise KeptRowError
