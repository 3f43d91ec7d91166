"""Reads as of a time stay right and the same across releases: `make test-old-releases`."""

import json
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import shoal
from cluster import PATIENCE, eventually, run
from test_old_programs import ALL, NEW, OLD, Upgrade, old_cluster
from test_rolling_upgrade import RELEASES

pytestmark = pytest.mark.skipif(not OLD, reason="SHOAL_OLD_RELEASES is not set")
PAYS, USES = ("account", "pays", "shop"), ("account", "uses", "device")
# A fast feed creates a node, which is read often enough to be cached. A slow feed then creates it
# sooner, within the same step.
CACHING = """
import json, sys, shoal
options = {"same_host": False, "share_cache": False, "cache_bytes": 1 << 22}
graph = shoal.connect(sys.argv[1], 120, graph="a", **options)
def read(time):
    try:
        return int(graph.sample([7] * 8, [0], input_time=[time] * 8).x[0, 0])
    except shoal.InvalidArgument as error:
        return "upgrade it" in str(error) and "refused"
graph.write(ids=[7], x=[[150.0] * 64], row_time=150, bookmark=("fast", "", ""))
early = {read(160) for _ in range(9)}
edge = {"src": [1], "dst": [2], "time": 150}
graph.write(ids=[7], x=[[120.0] * 64], row_time=120, **edge, bookmark=("slow", "", ""))
print(json.dumps([*early, read(130)]))
"""


def install(upgrade: Upgrade, *servers: int) -> None:
    upgrade.kill(*servers)
    upgrade.start(NEW, *servers)
    upgrade.await_health(NEW)


def connect(upgrade: Upgrade, **options: Any) -> shoal.Graph:
    return shoal.connect(upgrade.cluster, PATIENCE, graph="a", **options)


@pytest.mark.parametrize("old", [12, 13])
def test_a_pin_keeps_the_neighbors_that_a_node_had_before_it_existed(
    old: int, tmp_path: Path
) -> None:
    def devices(view: Any) -> Any:
        return view.sample(("shop", [1]), [5, 5], seed=1, input_time=[20])["device"].n_id.tolist()

    with old_cluster(RELEASES[old], tmp_path) as upgrade:
        nodes = {"account": {"id": [1, 2], "t": [50, 0], "x": [1.0, 2.0]}}
        edges = {PAYS: {"src": [2], "dst": [1], "t": [5]}, USES: {"src": [1], "dst": [9]}}
        graph = shoal.import_graph(upgrade.cluster, nodes, edges, time="t", graph="a")
        payment: Any = {"edges": {PAYS: {"src": [1], "dst": [1], "time": 10}}, "timeout": PATIENCE}
        graph.snapshot(graph.write(**payment).epoch).pin("p")
        seen = [devices(connect(upgrade).snapshot("p"))]
        install(upgrade, *ALL)
        graph = connect(upgrade)
        seen.append(devices(graph.snapshot("p")))
        run(NEW, "upgrade", "--cluster", upgrade.cluster)
        graph.write(**payment)
        assert devices(graph) == []
        install(upgrade, *ALL)
        seen += [devices(it.snapshot("p")) for it in (graph, connect(upgrade))]
        assert seen == [[9] if old == 12 else []] * 4


def test_servers_of_format_11_give_no_row_from_before_its_node_existed(tmp_path: Path) -> None:
    with old_cluster(RELEASES[11], tmp_path) as upgrade:
        late = list(range(2, 26))
        nodes = {"id": [1, *late], "t": [0] + [100] * 24, "x": [1.0] + [7.0] * 24}
        edges = {"src": [1], "dst": [1], "t": [5]}
        shoal.import_graph(upgrade.cluster, nodes, edges, time="t", partitions=6, graph="a")
        ack = connect(upgrade).write(src=[1] * 25, dst=[*late, 1], time=[10] * 24 + [200])
        for servers in [], [0, 1], [2, 3, 4]:
            install(upgrade, *servers)
            for same_host in False, True:
                snapshot = connect(upgrade, same_host=same_host).snapshot(ack.epoch)
                batch = snapshot.sample([1, 1], [-1], input_time=[30, 100])
                rows = [batch.x[batch.batch == it].ravel().tolist() for it in (0, 1)]
                assert rows == [[1] + [0] * 24, [1] + [7] * 24]


@pytest.mark.parametrize(("old", "early"), [(11, "refused"), (12, 150)])
def test_an_old_client_caches_no_first_row_that_may_yet_change(
    old: int, early: Any, tmp_path: Path
) -> None:
    with old_cluster(RELEASES[old], tmp_path) as upgrade:
        install(upgrade, *ALL)
        run(NEW, "upgrade", "--cluster", upgrade.cluster)
        nodes = {"id": [1, 2], "t": [0, 0], "x": np.ones((2, 64), np.float32)}
        edges = {"src": [1], "dst": [2], "t": [110]}
        shoal.import_graph(upgrade.cluster, nodes, edges, time="t", row_step=100, graph="a")
        connect(upgrade).set_feeds(["fast", "slow"], idle_after="1h")
        rows = run(sys.executable, "-c", CACHING, upgrade.cluster, env=upgrade.old_python)
        assert json.loads(rows) == [early, 120]


def test_a_known_at_that_the_format_cannot_keep_is_refused(tmp_path: Path) -> None:
    def devices(time: int) -> Any:
        return graph.sample(("account", [1]), [-1], input_time=time)["device"].n_id.tolist()

    with old_cluster(RELEASES[12], tmp_path) as upgrade:
        edges = {PAYS: {"src": [1], "dst": [1], "t": [5]}, USES: {"src": [1], "dst": [8]}}
        shoal.import_graph(upgrade.cluster, edges=edges, time="t", graph="a")
        install(upgrade, *ALL)
        graph = connect(upgrade)
        login = {USES: {"src": [1], "dst": [9], "known_at": [50]}}
        with pytest.raises(shoal.InvalidArgument, match="run `shoal upgrade`"):
            graph.write(edges=login, create_missing=True)
        assert (graph.clock, devices(50)) == (5, [8])

        def write() -> Any:
            """A gateway may learn of the upgrade a moment later."""
            with suppress(shoal.InvalidArgument):
                return graph.write(edges=login, create_missing=True)

        run(NEW, "upgrade", "--cluster", upgrade.cluster)
        eventually(write)
        assert (devices(49), devices(50)) == ([8], [8, 9])


def test_imported_features_may_reach_a_fast_feed_before_the_upgrade(tmp_path: Path) -> None:
    with old_cluster(RELEASES[12], tmp_path) as upgrade:
        edges, rules = {"src": [1], "dst": [2], "t": [0]}, {"window": 100, "drop_idle": True}
        graph = shoal.import_graph(upgrade.cluster, edges=edges, time="t", graph="a", **rules)
        graph.set_feeds(["fast", "slow"], idle_after="1h", timeout=PATIENCE)
        for time in 40, 80:
            graph.write(src=[1], dst=[2], time=time, bookmark=("fast", "", ""), timeout=PATIENCE)
        table = {"id": [1], "t": [80], "v": [7.0]}
        graph = shoal.import_features(upgrade.cluster, table, name="v", time="t", graph="a")
        assert graph.features([1], features=["v"]).features["v"].item() == 7
