"""Every graph can be exported and imported, and its copy takes later writes as it does."""

from typing import Any

import numpy as np
import pytest

import shoal
from copies import copy, export, load
from servers import Servers

pytestmark = pytest.mark.filterwarnings("ignore::shoal.LateWarning")

PAYS, USES = ("account", "pays", "merchant"), ("account", "uses", "device")


@pytest.fixture
def one(servers: Any) -> Servers:
    return servers(1).up()


def test_a_table_of_many_named_features_is_imported(one: Servers) -> None:
    names = [f"spend_30d_{at:03}" for at in range(256)]
    nodes = {"id": [1, 2]} | {name: np.float32([1, 2]) for name in names}
    shoal.import_graph(one.address, nodes, {"src": [1], "dst": [2]}, features=names)
    assert copy(one).feature_names == {"x": names}


def test_the_largest_schema_is_copied(one: Servers) -> None:
    graph = shoal.import_graph(one.address, {"id": [1], "x": [1.0]}, {"src": [1], "dst": [1]})
    columns, groups = 128, 0
    while columns:
        table = {"id": [1]} | {f"spend_30d_{at:0400}": [groups] for at in range(columns)}
        try:
            graph = shoal.import_features(one.address, table, name=f"g{groups}")
            groups += 1
        except shoal.InvalidArgument as error:
            assert "take over 1 MiB" in str(error)  # noqa: PT017
            columns //= 2
    new = copy(one)
    assert groups >= 20
    assert new.feature_names == graph.feature_names
    assert (new.features([1], features=["g7"]).features["g7"] == 7).all()


def test_a_late_edge_keeps_its_node_for_as_long_as_it_is_in_the_window(one: Servers) -> None:
    nodes = {"id": [1, 2, 7], "x": [1.0, 2.0, 42.0], "day": [0] * 3}
    edges = {"src": [1, 7], "dst": [2, 1], "day": [90, 87], "known_at": [90, 90]}
    graph = shoal.import_graph(one.address, nodes, edges, time="day", window=100, drop_idle=True)
    for day in 140, 188:
        graph.write(src=[1], dst=[2], time=day)
    assert graph.features([7]).x.item() == 42


def test_a_node_goes_idle_on_the_same_day_although_its_last_edge_is_gone(one: Servers) -> None:
    first = {"src": [1], "dst": [1], "day": [0]}
    options = {"time": "day", "window": {PAYS: 180, USES: 30}, "drop_idle": True, "max_jump": 200}
    nodes = {"account": {"id": [1, 7], "x": [1.0, 42.0], "day": [0, 0]}}
    old = shoal.import_graph(one.address, nodes, {PAYS: first, USES: first}, **options)

    def write(graph: shoal.Graph, relation: Any, account: int, day: int) -> None:
        edge = {"src": [account], "dst": [1], "time": day}
        graph.write(edges={relation: edge}, create_missing=True)

    write(old, USES, 7, 150)
    write(old, PAYS, 1, 190)
    for graph in old, copy(one):
        write(graph, PAYS, 1, 330)
        assert graph.features(("account", [7])).x.item() == 42
        write(graph, PAYS, 1, 331)
        with pytest.raises(shoal.UnknownNode):
            graph.features(("account", [7]))


@pytest.mark.parametrize("is_overtaken", [False, True])
def test_the_same_rows_are_superseded(one: Servers, is_overtaken: bool) -> None:
    nodes, edges = {"id": [1], "t": [0], "x": [0.0]}, {"src": [1], "dst": [1], "t": [100]}
    old = shoal.import_graph(one.address, nodes, edges, time="t")

    def write(graph: shoal.Graph, node: int, time: int) -> Any:
        return graph.write(ids=[node], x=np.float32([[time]]), row_time=time)

    def go_on(graph: shoal.Graph) -> list[int]:
        return [write(graph, *it).superseded for it in [(1, 84), (1, 90), (1, 95), (2, 50)]]

    old.write(src=[1], dst=[2], time=101, create_missing=True)
    epoch = write(old, 1, 85).epoch
    _, options = export(one)
    assert go_on(old) == [1, 0, 0, 0]
    if is_overtaken:
        _, options = export(one, "default", "--epoch", epoch)
    load(one, *options)
    one.kill(0)
    assert go_on(one.up().connect(graph="next")) == [1, 0, 0, 0]


def test_a_graph_whose_string_ids_have_all_gone_is_copied(one: Servers) -> None:
    edges = {PAYS: {"src": [1], "dst": [2], "t": [8]}, USES: {"src": [1], "dst": ["a"], "t": [1]}}
    shoal.import_graph(one.address, edges=edges, time="t", window=10, drop_idle=True)
    one.must("clock", "--move-to", 15)
    new = copy(one)
    new.write(edges={USES: {"src": [1], "dst": ["b"], "time": 15}}, create_missing=True)
    assert new.degree(("device", ["b"]), USES).tolist() == [1]


def test_a_type_with_a_line_break_is_copied(one: Servers) -> None:
    edges = {("account\n", "pays\n'\"", "a = 0"): {"src": [1], "dst": [2]}}
    old = shoal.import_graph(one.address, edges=edges)
    assert copy(one).edge_types == old.edge_types
