"""`shoal ingest` from folders that grow, and the times that it reads."""

import json
import subprocess

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shoal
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


def nanosecond_graph(cluster):
    """A graph with a window of six hours, and an edge at 03:00 UTC."""
    edges = pa.table({"src": [1], "dst": [2], "time": np.array(["2025-03-01T03"], "M8[ns]")})
    shoal.import_graph(cluster.address, None, edges, time="time", window="6h")
    return cluster.connect()


def test_offsets_and_nanoseconds_in_text_are_honored(start_cluster, tmp_path):
    cluster = start_cluster(1)
    graph, where = nanosecond_graph(cluster), ["--cluster", cluster.address]
    edge = {"src": 1, "dst": 2, "time": "2025-03-01T13:00:00.250000+09:00"}
    run(BIN / "shoal", "ingest", *where, "--name", "lines", input=json.dumps(edge))
    (tmp_path / "e.csv").write_text("src,dst,time\n1,2,2025-02-28 23:00:01.000000007-05:00\n")
    run(BIN / "shoal", "ingest", *where, "--name", "file", "--edges", tmp_path / "e.csv")
    printed = run(BIN / "shoal", "clock", *where, "--move-to", "2025-03-01T10:00:00.5+05:30")
    assert "(2025-03-01T04:30:00.5" in printed

    graph.write(ids=[1], x=np.zeros((1, 0), np.float32))
    wanted = ["2025-03-01T03", "2025-03-01T04:00:00.25", "2025-03-01T04:00:01.000000007"]
    assert graph.sample([1], [-1]).time.tolist() == np.array(wanted, "M8[ns]").view("i8").tolist()


@pytest.mark.parametrize("year", [1440, 2610])  # In nanoseconds, both wrap around to about 2025.
def test_a_date_that_the_unit_cannot_hold_is_refused(start_cluster, tmp_path, year):
    cluster, date = start_cluster(1), f"{year}-03-01T00:00:00"
    nanosecond_graph(cluster)
    edges = pa.table({"src": [1], "dst": [2], "time": np.array([date], "M8[us]")})
    pq.write_table(edges, tmp_path / "micros")
    pq.write_table(edges, tmp_path / "int96", use_deprecated_int96_timestamps=True)
    (tmp_path / "text.csv").write_text(f"src,dst,time\n1,2,{date}\n")
    ingest = ["ingest", "--name", "feed"]
    for words in [
        ingest,
        *([*ingest, "--edges", tmp_path / name] for name in ("micros", "int96", "text.csv")),
        ["import", "--graph", "other", "--time", "time", "--edges", tmp_path / "int96"],
        ["clock", "--force", "--move-to", date],
    ]:
        command = [BIN / "shoal", *words, "--cluster", cluster.address]
        line = json.dumps({"src": 1, "dst": 2, "time": date})
        refused = subprocess.run(command, input=line, capture_output=True, text=True)
        assert refused.returncode == 1
        assert "from 1970" in refused.stderr


@pytest.mark.parametrize("node", [int, "n{}".format])
def test_new_nodes_live_beside_their_hints(start_cluster, tmp_path, node):
    """No new node has an old neighbor, so only its hint can put it in the right partition."""
    cluster, old = start_cluster(1), [node(number) for number in range(24)]
    nodes, edges = {"id": old, "x": [0.5] * 24}, {"src": old, "dst": old}
    graph = shoal.import_graph(cluster.address, nodes, edges, partitions=8, partitioner="hash")
    ingest = [BIN / "shoal", "ingest", "--cluster", cluster.address, "--create-missing", "--name"]
    # The last node of each kind has no hint.
    near, src_near, dst_near = hints = [[*old[start::3], None] for start in range(3)]

    def from_python(ids, src, dst):
        none = -1 if node is int else ""
        near, src_near, dst_near = ([*some[:-1], none] for some in hints)
        rows = {"ids": ids, "x": np.ones((9, 1), np.float32), "near": near}
        graph.write(
            src=src, dst=dst, src_near=src_near, dst_near=dst_near, create_missing=True, **rows
        )

    def from_lines(ids, src, dst):
        lines = [{"id": ids[at], "x": [1], "near": near[at]} for at in range(9)]
        ends = {"src": src, "dst": dst, "src_near": src_near, "dst_near": dst_near}
        lines += pa.table(ends).to_pylist()
        run(*ingest, "lines", input="\n".join(map(json.dumps, lines)))

    def from_files(ids, src, dst):
        add_file(tmp_path / "nodes", id=ids, branch=near, x=np.ones(9, np.float32))
        add_file(tmp_path / "edges", a=src_near, src=src, dst=dst, b=dst_near)
        files = ["--nodes", tmp_path / "nodes", "--edges", tmp_path / "edges"]
        run(*ingest, "files", *files, "--near", "branch", "--src-near", "a", "--dst-near", "b")

    for number, write in enumerate([from_python, from_lines, from_files], start=1):
        new = [[node(100 * number + 10 * kind + at) for at in range(9)] for kind in range(3)]
        write(*new)
        graph.write(src=old[:1], dst=old[:1])
        for nodes, beside in zip(new, hints, strict=True):
            assert graph.owner(nodes).tolist()[:-1] == graph.owner(beside[:-1]).tolist()
        assert graph.features(new[0] + new[1]).x.ravel().tolist() == [1] * 9 + [0] * 9
    with pytest.raises(shoal.InvalidArgument, match="dst_near"):
        graph.write(src=old, dst=old, dst_near=old[:1])
