"""An ingest of files dates rows without times as one write of the same records would."""

import pytest

from cluster import Cluster
from feeds import declare, rows, small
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
