"""String ids, through import, reads, writes, ingest and export."""

import json
import pickle
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pyarrow.parquet as pq
import pytest

import shoal
from cluster import BIN, PATIENCE, Cluster, run
from shoal.torch import LinkNeighborLoader, NeighborLoader

# These two strings ask for the same id at their first attempt. A search for a cycle found them.
TWINS, TWINS_ID = ["jjmagdlpjokahfoe", "nabaanpbaanlhnkc"], 8282752172860668092
NAMES = ["alice", "bob", "7", "007", "zoë", "", "bob\0"]


@pytest.fixture(scope="module")
def address(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("names"), 3) as cluster:
        yield cluster.address


def make(address, name, names=NAMES, **options):
    """A path through `names`, each with its position as its feature."""
    nodes, edges = {"id": names, "x": range(len(names))}, {"src": names[:-1], "dst": names[1:]}
    shoal.import_graph(address, nodes, edges, name=name, **options)
    return shoal.connect(address, PATIENCE, graph=name)


def test_strings_and_their_integers_both_name_nodes(address):
    graph, other_layout = make(address, "read"), make(address, "read-5", NAMES[::-1], partitions=5)
    ids = graph.ids_of(NAMES)
    assert (graph.names(ids), graph.num_nodes) == (NAMES, len(NAMES))
    assert other_layout.ids_of(NAMES).tolist() == ids.tolist()
    assert graph.features(NAMES).x[:, 0].tolist() == list(range(len(NAMES)))
    batch = graph.snapshot().sample(["7"], [-1])
    assert batch.n_id.tolist() == graph.sample(ids[2:3], [-1]).n_id.tolist()
    assert sorted(graph.names(batch.n_id)) == ["007", "7", "bob"]
    with pytest.raises(shoal.UnknownNode, match='"carol"') as caught:
        graph.degree(["bob", "carol"])
    assert caught.value.ids == ["carol"]
    with pytest.raises(shoal.InvalidArgument, match="mixes"):
        graph.features(["bob", 7])

    (data,) = NeighborLoader(graph, [], ("bob", "carol", "zoë"), batch_size=3, skip_unknown=True)
    assert graph.names(data.n_id) == ["bob", "zoë"]
    (data,) = LinkNeighborLoader(graph, [], [["alice"], ["bob\0"]])
    assert graph.names(data.n_id[data.edge_label_index[:, 0]]) == ["alice", "bob\0"]


def test_a_graph_cannot_be_parted_from_its_strings(address):
    make(address, "kept"), make(address, "other", ["x", "y"])
    for words in [["drop", ".kept"], ["swap", ".kept", ".other"], ["swap", "other", ".kept"]]:
        command = [BIN / "shoal", *words, "--cluster", address]
        done = subprocess.run(command, capture_output=True, text=True)
        assert done.returncode != 0, words
        assert "holds the string ids" in " ".join(done.stderr.split())
    with pytest.raises(shoal.InvalidArgument, match="kept for another"):
        shoal.import_graph(address, edges={"src": [0], "dst": [1]}, name=".next")
    assert shoal.connect(address, PATIENCE, graph="kept").features(["bob"]).x.tolist() == [[1]]


def test_a_write_creates_nodes_by_their_strings(address):
    graph = make(address, "write")
    with pytest.raises(shoal.UnknownNode, match="carol"):
        graph.write(src=["bob"], dst=["carol"])
    write = {"ids": ["carol"], "x": [[9]], "src": ["carol"], "dst": ["dave"], "key": "once"}
    assert graph.write(**write, create_missing=True) == graph.write(**write, create_missing=True)
    graph.write(ids=graph.ids_of(["alice"]), x=[[8]])
    assert graph.features(["alice", "carol", "dave"]).x.tolist() == [[8], [9], [0]]
    for ids, message in [([5], "as a string"), (["x" * 65], "64 bytes")]:
        with pytest.raises(shoal.InvalidArgument, match=message):
            graph.write(ids=ids, x=[[1]])


def test_strings_whose_hashes_collide_stay_two_nodes(address):
    def check(graph):
        ids = graph.ids_of(TWINS).tolist()
        assert (TWINS_ID in ids, len(set(ids)), graph.names(ids)) == (True, 2, TWINS)
        assert graph.features(TWINS).x.tolist() == [[0], [1]]

    check(make(address, "both-imported", TWINS))
    graph = make(address, "one-imported", [TWINS[0], "bob"])
    with pytest.raises(shoal.UnknownNode):
        graph.features([TWINS[1]])
    graph.write(ids=[TWINS[1]], x=[[1]])
    check(graph)
    graph = make(address, "one-write")
    graph.write(ids=TWINS, x=[[0], [1]])
    check(graph)

    for attempt in range(3):
        graph = make(address, f"race-{attempt}")
        writers = [pickle.loads(pickle.dumps(graph)) for _ in range(4)]
        for writer in writers:
            writer.ids_of(["bob"])
        with ThreadPoolExecutor(4) as pool:
            writes = [
                pool.submit(writer.write, ids=[TWINS[at % 2]], x=[[at % 2]])
                for at, writer in enumerate(writers)
            ]
        epoch = max(write.result().epoch for write in writes)
        check(shoal.connect(address, PATIENCE, graph=f"race-{attempt}", min_epoch=epoch))


def test_a_client_keeps_its_own_strings_through_a_swap(address):
    first, second = make(address, "first", ["a", "b"]), make(address, "second", ["b", "c"])
    run(BIN / "shoal", "swap", "--cluster", address, "first", "second")
    assert first.features(["a", "b"]).x.tolist() == second.features(["b", "c"]).x.tolist()
    assert shoal.connect(address, PATIENCE, graph="first").degree(["c"]) == [1]


def test_csv_ingest_and_export_keep_the_strings(address, tmp_path):
    (tmp_path / "first.csv").write_text("src,dst\n7,007\n")
    (tmp_path / "more.csv").write_text("src,dst\n7,8\n")
    shoal.import_graph(
        address, edges=tmp_path / "first.csv", name="files", directed=True, string_ids=True
    )
    where = ["--cluster", address, "--graph", "files"]
    ingest = [BIN / "shoal", "ingest", *where, "--name"]
    run(*ingest, "file", "--edges", tmp_path / "more.csv", "--create-missing")
    lines = "\n".join(map(json.dumps, [{"id": "new", "x": []}, {"src": "new", "dst": "8"}]))
    run(*ingest, "lines", input=lines)
    wrong = '{"src": "nobody", "dst": "8"}'
    refused = subprocess.run([*ingest, "wrong"], input=wrong, capture_output=True, text=True)
    assert (refused.returncode, '"nobody"' in refused.stderr) == (1, True)

    run(BIN / "shoal", "export", *where, "--out", tmp_path / "out")
    edges = sorted(tuple(row.values()) for row in pq.read_table(tmp_path / "out/edges").to_pylist())
    assert edges == [("7", "007"), ("7", "8"), ("new", "8")]
    tables = tmp_path / "out/nodes", tmp_path / "out/edges"
    again = shoal.import_graph(address, *tables, name="again", directed=False)
    assert again.degree(["7", "8"]).tolist() == [2, 2]
