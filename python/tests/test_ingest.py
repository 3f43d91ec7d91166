"""`shoal ingest` from folders that grow."""

import subprocess

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from cluster import BIN, run


def add_file(path, **columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), path)


def test_new_files_are_ingested_once_wherever_their_names_sort(cluster, graph, new_ids, tmp_path):
    hub, *others = new_ids(100)
    command = [BIN / "shoal", "ingest", "--cluster", cluster.address, "--name", hub]
    command += ["--nodes", tmp_path / "nodes", "--edges", tmp_path / "edges"]
    rows = pa.array([np.zeros(6, np.float32)])
    add_file(tmp_path / "nodes/hub", id=[hub], x=rows)
    months = [f"month={month}/b" for month in range(2, 90)]
    for names in [months, ["month=100/b"], ["month=9/a", "month=10/a"], []]:
        for name in names:
            node = others.pop(0)
            add_file(tmp_path / "nodes" / name, id=[node], x=rows)
            add_file(tmp_path / "edges" / name, src=[node], dst=[hub])
        run(*command)

    fresh = cluster.connect(min_epoch=graph.write(ids=[hub], x=[[0] * 6]).epoch)
    batch = fresh.sample([hub], [-1])
    assert batch.n_id[batch.edge_index[0]].tolist() == list(range(hub + 1, others[0]))

    add_file(tmp_path / "edges/month=3/b", src=[hub], dst=[hub])
    refused = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    assert refused.returncode == 1
    assert "a second time" in refused.stderr
