"""Only an import makes a graph of an export. An ingest reads its tables as ordinary files."""

import json
import shlex

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shoal
from copies import copy, export, load, newest, refusal
from test_random_copies import FEEDS

PAYS = ("account", "pays", "account")
pytestmark = pytest.mark.filterwarnings("ignore::shoal.LateWarning")


def original(cluster, **options):
    tables = {"id": [1, 2], "x": [1, 2]}, {"src": [1], "dst": [1], "t": [100]}
    return shoal.import_graph(cluster.address, *tables, time="t", window=60, **options)


def test_a_node_lives_as_long_as_a_superseded_row_has_made_it(servers):
    old = original(cluster := servers(1).up(), drop_idle=True)
    old.write(ids=[7], x=[[42]], row_time=100)
    cluster.must("clock", "--move-to", 120)
    assert old.write(ids=[7], x=[[1]], row_time=90).superseded == 1
    new = copy(cluster)
    cluster.must("swap", "default", "next")
    for time in 150, 180:
        new.write(src=[1], dst=[1], time=time, create_missing=True)
    assert new.features([7]).x.item() == 42
    new.write(src=[1], dst=[1], time=181)
    with pytest.raises(shoal.UnknownNode):
        new.features([7])


def test_the_part_of_a_window_that_the_export_lacks_cannot_be_read(servers):
    original(cluster := servers(1).up()).set_window(90)
    new = copy(cluster)
    assert (new.horizon, new.window) == (40, 90)
    cluster.must("swap", "default", "next")


@pytest.mark.parametrize("has_groups", [False, True])
def test_a_slower_feeds_row_replaces_the_zeros_of_a_node_that_is_ahead(servers, has_groups):
    old = original(cluster := servers(1).up())
    if has_groups:
        old.add_features("risk", 1)
    old.set_feeds(FEEDS, "1h")
    old.write(src=[3], dst=[2], time=120, create_missing=True, bookmark=("fast", "", "1"))
    for graph in old, copy(cluster):
        graph.write(ids=[3], x=[[7]], row_time=110, bookmark=("slow", "", "1"))
        graph.write(ids=[1], x=[[1]], row_time=125, bookmark=("slow", "1", "2"))
        assert graph.features([3]).x.item() == 7


def test_a_copy_has_the_feeds_the_horizon_and_the_proof(servers):
    old = original(cluster := servers(1).up())
    old.set_window(90)
    old.set_feeds(FEEDS, "1h")
    old.write(src=[1], dst=[2], time=120, bookmark=("fast", "", "1"))
    new = copy(cluster)
    assert (new.clock, new.horizon, new.num_edges) == (100, 40, old.num_edges)
    cluster.must("swap", "default", "next")
    assert new.write(src=[1], dst=[2], time=110, bookmark=("slow", "", "1")).late == 0
    assert new.clock == 110


def test_a_copy_with_undated_nodes_keeps_the_proof_after_an_undated_row(servers):
    for graph in original(cluster := servers(1).up()), copy(cluster):
        graph.write(src=[1], dst=[2], time=109, bookmark=("payments", "", "1"))
        graph.write(ids=[1], x=[[7]], bookmark=("profiles", "", "1"))
    cluster.must("swap", "default", "next")


@pytest.mark.parametrize("case", ["ahead", "an earlier edge", "an added group", "no times"])
def test_a_graph_that_no_writes_could_give_is_copied_with_the_proof(servers, case):
    cluster, edge = servers(1).up(), {"src": [1], "dst": [1]}
    nodes, edges = {"id": [1, 2], "x": [1, 2], "t": [0, 125]}, edge | {"t": [100]}
    if case == "no times":
        nodes, edges = {"account": nodes}, {PAYS: edges, ("account", "uses", "device"): edge}
    old = shoal.import_graph(cluster.address, nodes, edges, time="t", window=60)
    if case == "an earlier edge":
        old.write(src=[1, 1], dst=[2, 2], time=[101, 125])
    elif case == "an added group":
        old.add_features("risk", 1)
        old.write(ids=[1], features={"risk": [[7]]}, row_time=107)
    old.write(bookmark=("feed", "", "1"))
    copy(cluster)
    cluster.must("swap", "default", "next")


def test_an_ingested_export_gives_its_records_and_nothing_else(servers):
    old = original(cluster := servers(1).up())
    old.set_feeds(FEEDS, "1h")
    old.write(src=[1], dst=[2], time=120, bookmark=("fast", "", "1"))
    _, options = export(cluster)
    assert "leave out --empty" in refusal(cluster, "import", "--graph", "next", *options, "--empty")
    new = load(cluster, *options[:4], "--empty")
    done = cluster.command("ingest", "--graph", "next", "--name", "load", *options[:4])
    assert (done.returncode, "`shoal import`" in done.stderr) == (0, True)
    assert (new.bookmark("fast"), new.clock, new.num_edges) == (b"", 120, 2)
    assert new.features([1, 2]).x.tolist() == [[1], [2]]
    assert "writes would be lost" in refusal(cluster, "swap", "default", "next")


def test_an_ingest_of_a_typed_export_prints_the_import_and_takes_one_table(servers):
    cluster = servers(1).up()
    for name, flags in ("default", [1, 1]), ("tuesday", [0, 2]):
        tables = {"account": {"id": [1, 2], "flag": flags}}, {PAYS: {"src": [1], "dst": [2]}}
        shoal.import_graph(cluster.address, *tables, features="flag", name=name)
    out, options = export(cluster, "tuesday")
    tables = ["--nodes", out / "nodes", "--edges", out / "edges"]
    said = refusal(cluster, "ingest", "--name", "all", *tables)
    assert shlex.split(said.splitlines()[-1])[4:] == options
    one = ["--node-type", "account", "--nodes", out / "nodes/account"]
    cluster.must("ingest", "--name", "accounts", *one)
    assert newest(cluster).features(("account", [1, 2])).x.tolist() == [[0], [2]]


def test_a_graph_that_an_earlier_release_left_waiting_for_an_export_takes_no_ingest(servers):
    graph = (cluster := servers(1).up().load(100, 500, 4, "--empty")).connect()
    graph.write(bookmark=("the bookmarks of an export, once it is ingested", "", "digest"))
    assert "import the export" in refusal(cluster, "ingest", "--name", "feed", input="")


@pytest.mark.filterwarnings("ignore:the graph differs")
@pytest.mark.parametrize("has_feeds", [False, True])
@pytest.mark.parametrize("way", ["files", "frames"])
def test_what_was_added_to_an_export_waits_ahead_of_its_clock(servers, way, has_feeds):
    cluster, uses = servers(1).up(), ("account", "uses", "device")
    old = shoal.import_graph(
        cluster.address, edges={PAYS: {"src": [1], "dst": [2], "t": [0]}}, time="t"
    )
    old.set_feeds(["payments"] * has_feeds, "1h")
    old.write(edges={PAYS: {"src": [1], "dst": [2], "time": 10}}, bookmark=("payments", "", "1"))
    out, options = export(cluster)
    logins, about = pa.table({"src": [1], "dst": [7], "time": [40]}), out / "export.json"
    if way == "frames":
        edges = {PAYS: pq.read_table(out / "edges"), uses: logins}
        new = shoal.import_graph(
            cluster.address, None, edges, time="time", bookmarks=about, name="next"
        )
    else:
        pq.write_table(logins, out / "uses.parquet")
        with (out / "graph.toml").open("a") as file:
            file.write(f'[[edges]]\ntype = {list(uses)}\npath = "uses.parquet"\ntime = "time"\n')
        about.write_text(
            json.dumps({k: v for k, v in json.loads(about.read_text()).items() if k != "checksums"})
        )
        new = load(cluster, *options)
    assert new.clock == 10
    for at, times in enumerate([[20, 30], [50, 50]], 1):
        payments = {PAYS: {"src": [1, 1], "dst": [2, 2], "time": times}}
        assert new.write(edges=payments, bookmark=("payments", str(at), str(at + 1))).late == 0
        batches = [new.sample(("account", [1]), [-1], input_time=it) for it in (30, 40)]
        assert [it["device"].n_id.tolist() for it in batches] == [[], [7]]
    found = new.sample(("account", [2]), {PAYS: [-1]}, input_time=30)[PAYS].time
    assert sorted(found.tolist()) == [0, 10, 20, 30]


def test_a_typed_exports_count_may_be_corrected_and_its_other_files_stay_checked(servers):
    cluster, edges = servers(1).up(), {"src": [1, 1, 2], "dst": [2, 3, 3], "tx": [10, 11, 12]}
    shoal.import_graph(cluster.address, edges={PAYS: edges}, edge_id="tx")
    out, options = export(cluster)
    for file in out.glob("edges/*/*.parquet"):
        pd.read_parquet(file).query("e_id != 11").to_parquet(file, index=False)
    about = json.loads((out / "export.json").read_text())
    table = about["tables"]["edges/account.pays.account"]
    table["rows"] -= 1
    (out / "export.json").write_text(json.dumps(about))
    done = cluster.command("import", "--graph", "next", *options)
    assert (done.returncode, "differs" in done.stderr) == (0, True)
    assert cluster.connect(graph="next").degree(("account", [3]), PAYS).tolist() == [1]
    table["columns"]["edge_attr"] = [{"name": "amount", "width": 1}]
    (out / "export.json").write_text(json.dumps(about))
    assert '"tables" is damaged' in refusal(cluster, "import", "--graph", "other", *options)


def test_zeros_that_may_bar_rows_before_a_node_exists_give_no_proof(servers, tmp_path):
    """Format 13 gave a copy such zeros, without a `row_time`, in each group that had been added."""
    cluster = servers(1).up()
    files = {
        "n.csv": "id,t,x\n1,0,1\n2,100,2\n",
        "r.csv": "id,t,risk,shoal_row_time\n1,0,1,0\n2,100,0,\n",
        "e.csv": "src,dst,t\n1,1,10\n",
    }
    files["graph.toml"] = (
        'time = "t"\n[nodes.""]\npath = "n.csv"\n[[nodes."".more]]\npath = "r.csv"\n'
        'features = {risk = "risk"}\n[[edges]]\ntype = ["", "", ""]\npath = "e.csv"\n'
    )
    for name, text in files.items():
        (tmp_path / name).write_text(text)
    old = load(cluster, "--schema", tmp_path / "graph.toml", graph="default")
    row = {"ids": [2], "features": {"risk": np.float32([[7]])}, "row_time": 50}
    assert old.write(**row, bookmark=("risk", "", "1")).superseded == 1
    assert "cannot be swapped in" in cluster.command("export", "--out", tmp_path / "out").stderr
    copy(cluster)
    assert "writes would be lost" in refusal(cluster, "swap", "default", "next")
    cluster.must("drop", "next", "--force")
    cluster.must("clock", "--move-to", 100)
    copy(cluster)
    cluster.must("swap", "default", "next")


def test_neither_a_graph_nor_its_copy_counts_a_waiting_row_that_another_hides(servers):
    old = original(cluster := servers(1).up())
    old.set_feeds(FEEDS, "1h")
    fast, row = {"bookmark": ("fast", "", "")}, {"ids": [1], "x": [[7]]}
    old.write(**row, row_time=105, row_known_at=120, edges_before=[0], **fast)
    old.write(ids=[1], x=[[8]], row_time=120, **fast)
    counts = []
    for graph in copy(cluster), old:
        ack = graph.write(ids=[1], x=[[9]], row_time=110, bookmark=("slow", "", ""))
        assert graph.features([1, 1], input_time=[119, 120]).x.tolist() == [[9], [8]]
        counts.append(ack.superseded)
    assert counts == [0, 0]
