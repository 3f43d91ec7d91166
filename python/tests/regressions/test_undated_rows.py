"""An ingest of files dates rows without times as one write of the same records would."""

import pytest

from cluster import Cluster
from feeds import declare, load, rows, small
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


@pytest.mark.parametrize("has_feeds", [False, True])
def test_a_node_that_pays_just_before_it_would_go_idle_is_kept(cluster, tmp_path, has_feeds):
    graph = small(cluster, name=(name := f"fading-{has_feeds}"), window=100, drop_idle=True)
    write = declare(graph)[1] if has_feeds else graph.write
    for time in 40, 80:
        write(src=[1], dst=[2], time=time)
    graph = ingest(cluster, name, tmp_path, [(3, 8)], [(1, 2, 100), (3, 2, 101), (1, 2, 110)])
    assert rows(graph, 3, [50, 101, 109, 110]) == [0, 0, 0, 8]


def day():
    """Node 6 is new, and has its first edge at 12. Node 3 is not."""
    return [(6, 1), (3, 1)], [(6, 1, 12), (3, 1, 13), (1, 1, 43)]


@pytest.mark.parametrize("is_dated", [False, True])
@pytest.mark.parametrize("order", ["before", "after", "after the clock"])
def test_a_new_nodes_row_does_not_replace_another_feeds_later_one(
    cluster, tmp_path, order, is_dated
):
    graph = small(cluster, name=(name := f"{order}-{is_dated}".replace(" ", "-")))
    slow = declare(graph)[1]
    later = {"ids": [6, 3], "x": [[2], [2]], "row_time": 26 if is_dated else None}
    if order != "after":
        slow(src=[1], dst=[2], time=26, **later)
    if order == "after the clock":
        slow(src=[1], dst=[2], time=50)
    graph = ingest(cluster, name, tmp_path, *day())
    if order == "after":
        declare(graph)[1](src=[1], dst=[2], time=26, **later)
    assert rows(graph, 6, [11, 12, 26, 43, None]) == [None, 1, 2, 2, 2]
    assert rows(graph, 3, [13, 26, 43, None]) == [0, 2, 1, 1]


@pytest.mark.parametrize("is_first", [False, True])
@pytest.mark.parametrize("created", [5, 12])
def test_a_row_follows_the_last_edge_if_another_feed_creates_its_node(
    cluster, tmp_path, created, is_first
):
    graph = small(cluster, name=(name := f"sooner-{created}-{is_first}"))
    slow = declare(graph)[1]
    if is_first:
        slow(src=[6], dst=[2], time=created, create_missing=True)
    ingest(cluster, name, tmp_path, *day())
    if not is_first:
        slow(src=[6], dst=[2], time=created, create_missing=True)
    slow(src=[1], dst=[2], time=50)
    at_its_edge = int(created == 12 and not is_first)
    assert rows(graph, 6, [12, 42, 43, None]) == [at_its_edge, at_its_edge, 1, 1]


def test_only_the_row_that_created_a_node_is_left_out(cluster, tmp_path):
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


def test_new_nodes_with_strings_and_groups_keep_the_later_rows(cluster, tmp_path):
    pays = ("account", "pays", "account")
    nodes = {"account": {"id": ["a"], "t": [0], "x": [0.0], "n": [0]}}
    edges = {pays: {"src": ["a"], "dst": ["a"], "t": [0]}}
    options = {"features": {"x": "x", "codes": "n"}, "dtype": {"x": "float16", "codes": "int64"}}
    graph = load(cluster, nodes, edges, name="typed", **options)
    later = {"ids": ["b"], "features": {"x": [[2]], "codes": [[2]]}, "row_time": 26}
    declare(graph)[1](nodes={"account": later})
    (tmp_path / "nodes.csv").write_text("id,x,n\nb,1,7\n")
    (tmp_path / "edges.csv").write_text("src,dst,time\nb,a,12\na,a,43\n")
    options = ["--cluster", cluster.address, "--graph", "typed", "--name", "fast"]
    options += ["--node-type", "account", "--edge-type", ",".join(pays)]
    options += ["--group", "x", "--group", "codes"]
    options += [f"--{it}={tmp_path / it}.csv" for it in ("nodes", "edges")]
    command("ingest", *options, check=True)
    graph.bookmark("fast")
    found = graph.features(("account", ["b"] * 2), features=["x", "codes"], input_time=[12, 43])
    assert [found.features[it].ravel().tolist() for it in ("x", "codes")] == [[1, 2], [7, 2]]


@pytest.mark.parametrize("creator", ["import", "other-feed"])
def test_a_row_that_sets_a_node_back_to_its_first_is_stored(cluster, tmp_path, creator):
    first = int(creator != "other-feed")
    if creator == "import":
        nodes = {"id": [1, 6, 6], "t": [0, 12, 30], "x": [0.0, 1.0, 2.0]}
        load(cluster, nodes, {"src": [1], "dst": [1], "t": [10]}, name=creator)
    else:
        slow = declare(small(cluster, name=creator))[1]
        slow(src=[6], dst=[1], time=12, ids=[6], x=[[first]])
        slow(ids=[6], x=[[2]], row_time=30)
    graph = ingest(cluster, creator, tmp_path, [(6, first)], [(6, 1, 12), (1, 1, 43)])
    assert graph.features([6]).x.item() == first


class StoredAgain(AssertionError):
    """The row that created a node has replaced a later one."""


@pytest.mark.xfail(raises=StoredAgain, strict=True, reason="any writer may have given those zeros")
def test_a_new_nodes_row_of_zeros_does_not_replace_another_feeds_later_one(cluster, tmp_path):
    declare(small(cluster, name="zeros"))[1](ids=[6], x=[[2]], row_time=26)
    graph = ingest(cluster, "zeros", tmp_path, [(6, 0)], day()[1])
    assert rows(graph, 6, [11, 12, 26]) == [None, 0, 2]
    if rows(graph, 6, [43]) == [0]:
        raise StoredAgain
    assert rows(graph, 6, [43]) == [2]
