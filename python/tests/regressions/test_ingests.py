"""An ingest or an import that has stopped can always go on."""

import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shoal
from cluster import BIN, eventually
from hazards import IoErrors

# What a release with format version 9 left, after it had ingested c.csv and then b.csv.
EARLIER_BOOKMARKS = {
    "daily": "020200000000000000cb6fb9397973edf4",
    "files of ingest 0d60bb3266deb7fd, page 0": "cc26e02d00000000e357d595",
}


def write(path, **columns):
    path.parent.mkdir(exist_ok=True)
    pq.write_table(pa.table(columns), path)


def bookmarks(cluster):
    """The names of all bookmarks, as an export lists them."""
    out = cluster.folder / f"export-{len(list(cluster.folder.iterdir()))}"
    cluster.must("export", "--out", out)
    return list(json.loads((out / "export.json").read_text())["bookmarks"])


def pages_in_use(cluster) -> int:
    """Follows the pages of the order from the progress of the ingest `daily`."""
    graph, names, count = cluster.connect(), bookmarks(cluster), 0
    page = graph.bookmark("daily")[17:]
    while number := int.from_bytes(page[:8], "little"):
        (name,) = (it for it in names if it.endswith(f"{number:016x}"))
        page, count = graph.bookmark(name), count + 1
    return count


def test_a_copy_that_loses_the_race_with_other_files_does_not_jam_the_name(servers, tmp_path):
    cluster = servers(1).up().load(1000, 1, 1)
    graph, ends = cluster.connect(), np.arange(300_000) % 1000
    write(tmp_path / "nodes/1.parquet", id=[1000], x=[1.0])
    for file in range(6):
        write(tmp_path / f"edges/{file}.parquet", src=ends, dst=ends[::-1])
    ingest = ["ingest", "--name", "daily", "--nodes", tmp_path / "nodes"]
    ingest += ["--edges", tmp_path / "edges"]

    @contextmanager
    def paused_after(writes):
        with subprocess.Popen([BIN / "shoal", *ingest, "--cluster", cluster.address]) as copy:
            try:
                for _ in range(writes):
                    held = graph.bookmark("daily")
                    while graph.bookmark("daily") == held and copy.poll() is None:
                        pass
                copy.send_signal(signal.SIGSTOP)
                yield copy
            finally:
                copy.send_signal(signal.SIGCONT)

    with paused_after(2) as first:
        write(tmp_path / "nodes/2.parquet", id=[1001], x=[1.0])
        # Each copy has sent one more write by the time that it is paused.
        time.sleep(1)
        with paused_after(1):
            first.send_signal(signal.SIGCONT)
            first.wait()
    cluster.must(*ingest)
    assert (graph.num_nodes, graph.num_edges) == (1002, 1 + 6 * len(ends))
    assert len(bookmarks(cluster)) == 1 + pages_in_use(cluster)


def test_files_whose_names_have_similar_hashes_are_told_apart(servers, tmp_path):
    cluster = servers(1).up().load(100, 1, 1)
    # The hashes of these names have the same low 32 bits.
    for src, name in enumerate(["part-144694.csv", "part-143167.csv"]):
        (tmp_path / name).write_text(f"src,dst\n{src},9\n")
        cluster.must("ingest", "--name", "daily", "--edges", tmp_path)
    assert cluster.connect().num_edges == 3


def test_no_page_of_an_order_is_left_behind(servers, tmp_path):
    cluster = servers(1).up().load(100, 1, 1)
    ingest = ["ingest", "--name", "daily", "--edges", tmp_path]
    for run in range(3):
        for file in range(20):
            (tmp_path / f"{file}-{run}.csv").write_text(f"src,dst\n{file},{run}\n")
        cluster.must(*ingest)
    (tmp_path / "unknown.csv").write_text("src,dst\n1,1000\n")
    assert cluster.command(*ingest).returncode == 1
    assert len(bookmarks(cluster)) == 1 + pages_in_use(cluster)
    cluster.must("ingest", "--name", "daily", "--forget")
    assert bookmarks(cluster) == []


def test_an_order_for_which_there_is_no_room_takes_none(servers, tmp_path):
    cluster = servers(1).up().load(100, 1, 1)
    graph, others = cluster.connect(), [(str(it), b"", b"1") for it in range(9998)]
    with ThreadPoolExecutor(64) as pool:
        list(pool.map(lambda it: graph.write(src=[1], dst=[1], bookmark=it), others))
    for file in range(70):
        write(tmp_path / f"edges/{file}.parquet", src=[file], dst=[file])
    ingest = cluster.command("ingest", "--name", "daily", "--edges", tmp_path / "edges")
    assert "bookmarks already" in ingest.stderr
    assert len(bookmarks(cluster)) == 9998


@pytest.mark.parametrize("then", ["another file", "--forget"])
def test_the_pages_that_a_killed_ingest_has_left_are_deleted(servers, tmp_path, then):
    cluster = servers(1).up().load(100, 1, 1)
    ingest = ["ingest", "--name", "daily", "--edges", tmp_path / "edges"]
    write(tmp_path / "edges/a.parquet", src=[1], dst=[2])
    cluster.must(*ingest)
    (page,) = set(bookmarks(cluster)) - {"daily"}
    left = page[:-16] + "0" * 16
    cluster.connect().write(src=[1], dst=[1], bookmark=(left, b"", b"never switched to"))

    write(tmp_path / "edges/b.parquet", src=[1], dst=[3])
    cluster.must(*(ingest if then == "another file" else [*ingest[:3], "--forget"]))
    assert len(bookmarks(cluster)) == (2 if then == "another file" else 0)


def test_an_order_that_an_earlier_release_saved_is_followed(servers, tmp_path):
    cluster = servers(1).up().load(100, 1, 1)
    graph, ingest = cluster.connect(), ["ingest", "--name", "daily", "--edges", tmp_path]
    for name, value in EARLIER_BOOKMARKS.items():
        graph.write(src=[1], dst=[1], bookmark=(name, b"", bytes.fromhex(value)))
    for src, name in enumerate("cba"):
        (tmp_path / f"{name}.csv").write_text(f"src,dst\n{src},9\n")
    assert "1 of them new" in cluster.must(*ingest)
    assert "0 of them new" in cluster.must(*ingest)
    assert len(bookmarks(cluster)) == 2


@pytest.mark.parametrize("bad", ["", "x" * 99], ids=["a null", "too long"])
def test_every_record_before_a_bad_one_is_written(servers, tmp_path, bad):
    cluster = servers(1).up()
    shoal.import_graph(cluster.address, edges={"src": ["a"], "dst": ["b"]})
    edges = [("a", "b")] * 1500 + [("a", bad or None), ("b", "a")]
    (tmp_path / "e.csv").write_text("src,dst\n" + "".join(f"{a},{b or ''}\n" for a, b in edges))
    write(tmp_path / "e.parquet", src=[it[0] for it in edges], dst=[it[1] for it in edges])
    lines = "".join(json.dumps({"src": src, "dst": dst}) + "\n" for src, dst in edges)
    for name, source, place in [
        ("lines", [], "line 1501"),
        ("csv", ["--edges", tmp_path / "e.csv"], "row 1500"),
        ("parquet", ["--edges", tmp_path / "e.parquet"], "row 1500"),
    ]:
        ingest = cluster.command("ingest", "--name", name, *source, input=lines)
        assert (ingest.returncode, place in ingest.stderr) == (1, True), ingest.stderr
        assert cluster.must("ingest", "--name", name, "--count") == "1500\n"


@pytest.mark.parametrize(
    "bad", ["1,2", "1,2,7,8", '"1,2,7', '"1"2,2,7', "abc,2,7", "1,2,soon", "1,2,\udcff"]
)
def test_every_line_of_csv_before_a_malformed_one_is_written(servers, tmp_path, bad):
    cluster, path = servers(1).up(), tmp_path / "edges.csv"
    graph = shoal.import_graph(cluster.address, edges={"src": [1], "dst": [2], "t": [7]}, time="t")

    def ingest(line):
        text = "src,dst,time\n" + "1,2,7\n" * 1500 + f"{line}\n" + "2,1,7\n" * 10
        path.write_text(text, errors="surrogateescape")
        return cluster.command("ingest", "--name", "edges", "--edges", path)

    stopped = ingest(bad)
    assert (stopped.returncode, "row 1500" in stopped.stderr) == (1, True), stopped.stderr
    assert cluster.must("ingest", "--name", "edges", "--count") == "1500\n"
    assert ingest("2,2,7").returncode == 0
    graph.write(src=[1], dst=[1], time=[7])
    assert graph.num_edges == 1513


@pytest.mark.parametrize(
    ("bad", "written"),
    [
        ("soon,true", 1500),
        ("NaN,true", 1500),
        ("7,maybe", 1500),
        # Nothing says which of two notations is the mistake.
        ("1970-01-01T00:00:01Z,true", 0),
        ("7,0.5", 0),
    ],
)
def test_a_word_does_not_spoil_the_times_or_booleans_before_it(servers, tmp_path, bad, written):
    cluster, path = servers(1).up(), tmp_path / "edges.csv"
    edges = {"src": [1], "dst": [2], "t": np.array([7], "datetime64[ms]"), "w": np.float32([1])}
    shoal.import_graph(cluster.address, edges=edges, time="t", edge_attr="w")
    path.write_text("src,dst,time,w\n" + "1,2,7,True\n" * 1500 + f"1,2,{bad}\n")
    stopped = cluster.command("ingest", "--name", "edges", "--edges", path, "--edge-attr", "w")
    assert (stopped.returncode, f"row {written}:" in stopped.stderr) == (1, True), stopped.stderr
    assert cluster.must("ingest", "--name", "edges", "--count") == f"{written}\n"


def test_a_byte_order_mark_after_the_header_is_part_of_its_value(servers, tmp_path):
    cluster, path = servers(1).up(), tmp_path / "edges.csv"
    path.write_text("\ufeffsrc,dst\n\ufeffa,b\na,b\n")
    cluster.must("import", "--edges", path)
    assert cluster.connect().num_nodes == 3


def test_timestamps_are_not_ingested_into_a_graph_whose_times_are_integers(servers, tmp_path):
    cluster, path = servers(1).up(), tmp_path / "edges.csv"
    shoal.import_graph(cluster.address, edges={"src": [1], "dst": [2], "t": [7]}, time="t")
    path.write_text("src,dst,time\n1,2,2025-03-01T12:00:00Z\n")
    refused = cluster.command("ingest", "--name", "edges", "--edges", path)
    assert "the graph's times are integers" in refused.stderr


def test_an_import_with_other_string_ids_replaces_an_unfinished_one(servers, tmp_path):
    cluster, path = servers(1).up(), tmp_path / "edges.csv"
    # Two shares with the same ids and other edges finish the table of ids, and not the graph.
    for share, edge in {"1/2": "a,b", "2/2": "a,b\na,b"}.items():
        path.write_text(f"src,dst\n{edge}\n")
        cluster.must("import", "--edges", path, "--partitions", 2, "--share", share)
    path.write_text("src,dst\nalice,bob\n")
    cluster.must("import", "--edges", path)
    eventually(cluster.is_healthy)
    assert cluster.connect().degree(["bob"]).tolist() == [1]

    path.write_text("src,dst\nc,d\n")
    assert cluster.command("import", "--edges", path).returncode != 0
    assert cluster.connect().degree(["bob"]).tolist() == [1]


def test_an_ingest_finds_no_edges_without_the_nodes_that_came_before_them(servers, tmp_path):
    cluster = servers(1)
    errors = IoErrors(cluster)
    in_errors, cluster.wrappers[0] = cluster.wrappers[0], []
    cluster.up().load(100, 1, 1)
    nodes, edges = tmp_path / "nodes", tmp_path / "edges"

    def publish(day):
        for folder, text in [(nodes, f"id,x\n{day},1\n"), (edges, f"src,dst\n{day},1\n")]:
            folder.mkdir(exist_ok=True)
            (folder / f"{day}.csv").write_text(text)

    publish(1001)
    ingest = ["ingest", "--name", "feed", "--nodes", nodes, "--edges", edges]
    errors.pause_at(0, "open", f"{nodes}/1001.csv")
    argv = [*in_errors, BIN / "shoal", *ingest, "--cluster", cluster.address]
    with subprocess.Popen(argv) as first:
        os.waitid(os.P_PID, first.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        publish(1002)
        first.send_signal(signal.SIGCONT)
    assert errors.failed(0)
    assert first.returncode == 0
    assert "4 records" in cluster.must(*ingest)
