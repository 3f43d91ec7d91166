"""The export of a pin has the times of that epoch, whatever has been written since."""

import numpy as np
import pyarrow.parquet as pq
import pytest

import shoal
from cluster import eventually
from copies import export, load

NODES = 50_000


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
@pytest.mark.parametrize("retention", ["2s", "1h"])
def test_a_pin_keeps_its_row_times_and_its_activity_through_a_restart(servers, retention):
    cluster, ids = servers(1, "--retention", retention).up(), np.arange(NODES)
    nodes = {"id": ids, "time": 0 * ids, "x": 0 * ids}
    rules = {"time": "time", "window": 10**6, "drop_idle": True, "partitions": 1}
    old = shoal.import_graph(
        cluster.address, nodes, {"src": [1], "dst": [2], "time": [50]}, **rules
    )
    old.write(ids=[1], x=[[1]], row_time=10)
    (pinned := old.snapshot()).pin("before")
    for time in 11, 20:
        old.write(ids=[1], x=[[time]], row_time=time)
    imported = list(cluster.data(0).rglob("replicas/**/timeline.*"))

    def has_saved_its_nodes():
        old.write(src=ids, dst=ids[::-1], time=old.clock + 1)
        return not any(it.exists() for it in imported)

    assert imported
    eventually(has_saved_its_nodes)
    for _ in range(2):
        out, options = export(cluster, "default", "--epoch", pinned.epoch)
        rows = pq.read_table(out / "nodes").to_pandas().groupby("id").last()
        assert rows.shoal_last_active.tolist() == [0, 50, 50] + [0] * (NODES - 3)
        assert rows.shoal_row_time[1] == 10
        cluster.stop(0)
        cluster.up()
    new = load(cluster, *options)
    assert [new.write(ids=[1], x=[[2]], row_time=it).superseded for it in (9, 11)] == [1, 0]
