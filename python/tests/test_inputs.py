"""`shoal.local` and `shoal.import_graph`, with input as people have it."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
import polars as pl
import psutil
import pyarrow as pa
import pytest

import shoal
from cluster import BIN, PATIENCE, eventually, free_ports, run

ACCOUNTS = {"account": [10, 20, 30], "age": [1, 2, 3], "f_a": [0.5, 1.5, 2.5], "note": list("abc")}
PAYMENTS = {"payer": [10, 10], "payee": [20, 30], "amount": [0.1, 0.2]}
COLUMNS = {"id": "account", "src": "payer", "dst": "payee"}


@pytest.fixture
def address():
    with shoal.local(1) as cluster:
        yield cluster.address


def as_csv(columns, path):
    pd.DataFrame(columns).to_csv(path, index=False)
    return path


FORMS = {
    "dict": lambda columns, _: columns,
    "arrow": lambda columns, _: pa.table(columns),
    "pandas": lambda columns, _: pd.DataFrame(columns).set_index(next(iter(columns))),
    "polars": lambda columns, _: pl.DataFrame(columns),
    "csv": as_csv,
}


@pytest.mark.parametrize("form", FORMS)
def test_every_kind_of_table(address, tmp_path, caplog, form):
    nodes = FORMS[form](ACCOUNTS, tmp_path / "accounts.csv")
    edges = FORMS[form](PAYMENTS, tmp_path / "payments.csv")
    graph = shoal.import_graph(address, nodes, edges, features=["f_*", "age"], **COLUMNS)
    batch = graph.sample([10], [-1])
    assert (batch.n_id.tolist(), batch.x.tolist()) == ([10, 20, 30], [[0.5, 1], [1.5, 2], [2.5, 3]])
    assert [message.split(": ")[1].split()[0] for message in caplog.messages] == ["note", "amount"]


def test_values_change_only_when_that_is_asked_for(address):
    nodes = pd.DataFrame({"id": [1, 2], "a": [0.1, None], "b": [True, False]})
    options = {"edges": {"src": [1], "dst": [2]}, "features": ["a", "b"], "dtype": "float16"}
    with pytest.raises(shoal.InvalidArgument, match=r"^nodes, row 0: a is 0\.1, .* round=True"):
        shoal.import_graph(address, nodes, **options)
    with pytest.raises(shoal.InvalidArgument, match=r"row 1: a is null.* fill_nulls="):
        shoal.import_graph(address, nodes, round=True, **options)
    graph = shoal.import_graph(address, nodes, round=True, fill_nulls=-1, **options)
    assert graph.features([1, 2]).x.tobytes() == np.float16([[0.1, 1], [-1, 0]]).tobytes()


def test_a_large_csv_with_line_breaks_in_its_fields(address, tmp_path):
    ids = np.arange(100_000)
    nodes = {"text": 'a "quoted",\r\nfield ' * 5, "id": ids, "x": ids / 2}
    edges = as_csv({"src": ids, "dst": ids // 2}, tmp_path / "edges.csv")
    graph = shoal.import_graph(address, as_csv(nodes, tmp_path / "nodes.csv"), edges)
    assert np.array_equal(graph.features(ids).x[:, 0], ids / 2)


def test_edges_alone_make_a_graph_without_features(address):
    edges = {"src": [5, 7, 9, 5], "dst": [7, 5, 5, 9]}
    with pytest.raises(shoal.InvalidArgument, match=r"twice.*directed=True"):
        shoal.import_graph(address, edges=edges)
    graph = shoal.import_graph(address, edges=edges, partitions=2, directed=False)
    graph.write(ids=[11], x=np.empty((1, 0), np.float32), src=[11], dst=[5])
    batch = graph.sample([5], [-1])
    assert (batch.n_id.tolist(), batch.x.shape) == ([5, 7, 9, 11], (4, 0))
    assert graph.features([7, 11]).x.shape == (2, 0)
    assert sorted(np.concatenate(list(graph.ids()))) == [5, 7, 9, 11]


def test_mistakes_are_errors_of_the_right_kind(address, tmp_path):
    edges = {"src": [1], "dst": [2]}
    (tmp_path / "edges.txt").write_text("src,dst\n1,2\n")
    (tmp_path / "edges.csv").write_text("src,dst\n1,2\n3\n")
    for message, options in [
        ("no column payer, only src, dst", {"edges": edges, "src": "payer"}),
        ("colour", {"edges": edges, "colour": "red"}),
        ("must be a path", {"edges": 7}),
        (r"end its name in \.csv", {"edges": tmp_path / "edges.txt"}),
        ("not valid CSV.*line 3", {"edges": tmp_path / "edges.csv"}),
    ]:
        with pytest.raises(shoal.InvalidArgument, match=message):
            shoal.import_graph(address, **options)
    with pytest.raises(shoal.Unavailable):
        shoal.import_graph(f"127.0.0.1:{free_ports(1)}", edges=edges, patience="100ms")


def test_an_import_finishes_when_nobody_reads_its_output(address, files):
    command = [BIN / "shoal", "import", "--cluster", address]
    command += ["--nodes", files / "nodes.parquet", "--edges", files / "edges.parquet"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        process.stdout.close()
    assert process.returncode == 0


def test_a_local_cluster_keeps_its_data_only_in_a_folder_that_was_given(tmp_path):
    with shoal.local(dir=tmp_path) as cluster:
        shoal.import_graph(cluster.address, ACCOUNTS, PAYMENTS, features="age", **COLUMNS)
    with shoal.local(dir=tmp_path) as cluster:
        assert shoal.connect(cluster.address, 60).features([20]).x.tolist() == [[2]]


def test_a_local_cluster_ends_with_a_python_that_is_killed():
    script = "import shoal; print(shoal.local(1).dir, flush=True); input()"
    with subprocess.Popen([sys.executable, "-c", script], stdin=-1, stdout=-1, text=True) as user:
        folder = Path(user.stdout.readline().strip())
        pid = json.loads((folder / "cluster.json").read_text())["servers"][0]["pid"]
        user.kill()
    eventually(lambda: not folder.exists())
    assert not psutil.pid_exists(pid) or psutil.Process(pid).status() == psutil.STATUS_ZOMBIE


@pytest.mark.parametrize(("repeats", "edges"), [("keep", 4), ("merge", 3)])
def test_a_graph_says_what_it_holds(address, repeats, edges):
    options = {"features": "age", "repeats": repeats, "partitions": 3, **COLUMNS}
    graph = shoal.import_graph(address, ACCOUNTS, PAYMENTS, **options)
    ack = shoal.connect(address, 60).write(ids=[40], x=[[4]], src=[10, 40], dst=[20, 40])
    assert (graph.num_nodes, graph.num_edges) == (4, edges)
    assert graph.snapshot().pin("run").graph.pins == {"run": ack.epoch}
    eventually(lambda: f"nodes=4, edges={edges}, epoch={ack.epoch}, dim=1" in repr(graph))


def test_the_same_import_may_run_several_times_at_once(address, tmp_path):
    """As it does when every rank of a job calls `import_data`. Uploads used to spoil each other."""
    command = [BIN / "shoal", "import", "--cluster", address, "--partitions", 64]
    command += ["--generate", "payments", "--nodes", 1000, "--edges", 5000, "--partitioner", "hash"]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda at: run(*command, "--scratch", tmp_path / str(at)), range(8)))
    assert sum(map(len, shoal.connect(address, PATIENCE).ids())) == 1000
