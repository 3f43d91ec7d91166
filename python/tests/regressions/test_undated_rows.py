"""An ingest of files dates rows without times as one write of the same records would."""

import subprocess

import pytest

from cluster import Cluster
from feeds import declare, load, rows, small, writers
from servers import command

pytestmark = pytest.mark.filterwarnings("ignore::shoal.LateWarning")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("undated"), 1) as cluster:
        yield cluster


def ingest(cluster, name, folder, new_rows, edges):
    """Adds a file of rows and one of edges to the folders of the feed `fast`, and runs it."""
    options = ["--cluster", cluster.address, "--graph", name, "--name", "fast"]
    for table, head, lines in ("nodes", "id,x", new_rows), ("edges", "src,dst,time", edges):
        (files := folder / table).mkdir(exist_ok=True)
        text = "\n".join([head, *(",".join(map(str, it)) for it in lines), ""])
        (files / f"{len(list(files.iterdir()))}.csv").write_text(text)
        options += [f"--{table}", files]
    command("ingest", *options, check=True)
    graph = cluster.connect(graph=name)
    graph.bookmark("fast")
    return graph


def test_a_node_that_pays_just_before_it_would_go_idle_is_kept(cluster, tmp_path):
    graph = small(cluster, name="fading", window=100, drop_idle=True)
    for time in 40, 80:
        graph.write(src=[1], dst=[2], time=time)
    graph = ingest(cluster, "fading", tmp_path, [(3, 8)], [(1, 2, 100), (3, 2, 101), (1, 2, 110)])
    assert rows(graph, 3, [50, 101, 109, 110]) == [0, 0, 0, 8]


def day():
    """Node 6 is new, and has its first edge at 12. Node 3 is not."""
    return [(6, 1), (3, 1)], [(6, 1, 12), (3, 1, 13), (1, 1, 43)]


@pytest.mark.parametrize("is_copy", [False, True])
@pytest.mark.parametrize("value", [0, 1])
def test_a_graph_with_feeds_takes_none_of_a_run_that_has_undated_rows(
    cluster, tmp_path, value, is_copy
):
    """Such a row could replace one that another feed gives its node before the last edge."""
    graph = small(cluster, name=(name := f"fed-{value}-{is_copy}"))
    declare(graph)[1](src=[1], dst=[1], time=20)
    if is_copy:
        graph, name = copy_of(cluster, name, tmp_path), f"{name}-copy"
    with pytest.raises(subprocess.CalledProcessError) as refused:
        ingest(cluster, name, tmp_path, [(6, value)], day()[1])
    assert "nodes/0.csv: a graph with feeds" in refused.value.stderr
    assert "row_time" in refused.value.stderr
    assert (graph.bookmark("fast"), graph.num_edges) == (b"", 2)

    (tmp_path / "nodes/0.csv").write_text(f"id,x,row_time\n6,{value},12\n")
    tables = [f"--{it}={tmp_path / it}" for it in ("nodes", "edges")]
    command(
        "ingest",
        "--cluster",
        cluster.address,
        "--graph",
        name,
        "--name",
        "fast",
        *tables,
        check=True,
    )
    writers(graph)[1](ids=[6], x=[[2]], row_time=26)
    assert rows(graph, 6, [11, 12, 26, 43, None]) == [None, value, 2, 2, 2]


def copy_of(cluster, name, folder):
    where = ["--cluster", cluster.address, "--graph"]
    printed = command("export", *where, name, "--out", folder / "export", check=True).stdout
    command("import", *where, f"{name}-copy", *printed.split("ADDRS")[1].split(), check=True)
    return cluster.connect(graph=f"{name}-copy")


@pytest.mark.parametrize("value", [0, 1])
def test_a_row_holds_from_the_last_edge_and_a_new_node_begins_with_it(cluster, tmp_path, value):
    graph = small(cluster, name=(name := f"plain-{value}"))
    graph.write(ids=[3], x=[[2]], row_time=5)
    copy = copy_of(cluster, name, tmp_path)
    for graph_name, it in (name, graph), (f"{name}-copy", copy):
        (folder := tmp_path / graph_name).mkdir()
        ingest(cluster, graph_name, folder, [(6, value), (3, value)], day()[1])
        it.bookmark("fast")
        assert rows(it, 6, [11, 12, 42, 43]) == [None, value, value, value]
        assert rows(it, 3, [13, 42, 43]) == [2, 2, value]
        # A row for an earlier time fares alike, whether or not its node was new.
        it.write(ids=[6, 3], x=[[9], [9]], row_time=26)
        assert rows(it, 6, [None]) == rows(it, 3, [None])


def test_the_last_of_a_new_nodes_rows_holds(cluster, tmp_path):
    small(cluster, name="thrice", row_step=100)
    new_rows = [(6, 1), (6, 2), (6, 1), (7, 1), (7, 2)]
    graph = ingest(cluster, "thrice", tmp_path, new_rows, [(6, 7, 12), (1, 1, 43)])
    assert graph.features([6, 7]).x.tolist() == [[1], [2]]
    ingest(cluster, "thrice", tmp_path, [(8, 1), (8, 2)], [(8, 1, 50)])
    graph = ingest(cluster, "thrice", tmp_path, [(8, 1)], [(8, 2, 50), (1, 2, 60)])
    assert graph.features([8]).x.item() == 1


def test_a_new_node_that_goes_idle_before_the_last_edge_gets_its_row_again(cluster, tmp_path):
    small(cluster, name="brief", window=100, drop_idle=True)
    edges = [(6, 1, 12), *((1, 1, it) for it in range(20, 140, 20)), (7, 1, 140), (1, 1, 150)]
    graph = ingest(cluster, "brief", tmp_path, [(6, 1), (7, 2)], edges)
    assert graph.features([6, 7]).x.tolist() == [[1], [2]]
    assert graph.created([6, 7]).tolist() == [150, 140]


@pytest.mark.parametrize("has_feeds", [False, True])
def test_new_nodes_with_strings_and_groups_begin_with_their_rows(cluster, tmp_path, has_feeds):
    pays = ("account", "pays", "account")
    nodes = {"account": {"id": ["a"], "t": [0], "x": [0.0], "n": [0]}}
    edges = {pays: {"src": ["a"], "dst": ["a"], "t": [0]}}
    options = {"features": {"x": "x", "codes": "n"}, "dtype": {"x": "float16", "codes": "int64"}}
    graph = load(cluster, nodes, edges, name=(name := f"typed-{has_feeds}"), **options)
    if has_feeds:
        later = {"ids": ["b"], "features": {"x": [[2]], "codes": [[2]]}, "row_time": 26}
        declare(graph)[1](nodes={"account": later})
    (tmp_path / "nodes.csv").write_text("id,x,n,t\nb,1,7,12\n" if has_feeds else "id,x,n\nb,1,7\n")
    (tmp_path / "edges.csv").write_text("src,dst,time\nb,a,12\na,a,43\n")
    options = ["--cluster", cluster.address, "--graph", name, "--name", "fast"]
    options += ["--node-type", "account", "--edge-type", ",".join(pays)]
    options += ["--group", "x", "--group", "codes"]
    options += [f"--{it}={tmp_path / it}.csv" for it in ("nodes", "edges")]
    command("ingest", *options, check=True)
    graph.bookmark("fast")
    found = graph.features(("account", ["b"] * 2), features=["x", "codes"], input_time=[12, 43])
    assert [found.features[it].ravel().tolist() for it in ("x", "codes")] == (
        [[1, 2], [7, 2]] if has_feeds else [[1, 1], [7, 7]]
    )


@pytest.mark.parametrize("creator", ["import", "writer"])
def test_a_row_that_sets_a_node_back_to_its_first_is_stored(cluster, tmp_path, creator):
    first = int(creator != "writer")
    if creator == "import":
        nodes = {"id": [1, 6, 6], "t": [0, 12, 30], "x": [0.0, 1.0, 2.0]}
        load(cluster, nodes, {"src": [1], "dst": [1], "t": [10]}, name=creator)
    else:
        slow = small(cluster, name=creator).write
        slow(src=[6], dst=[1], time=12, ids=[6], x=[[first]])
        slow(ids=[6], x=[[2]], row_time=30)
    graph = ingest(cluster, creator, tmp_path, [(6, first)], [(6, 1, 12), (1, 1, 43)])
    assert graph.features([6]).x.item() == first
