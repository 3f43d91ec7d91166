"""An export holds all that its graph held, and what is not a whole export is not taken for one."""

import json
import shlex
import signal
import subprocess
import threading

import numpy as np
import pytest

import shoal
from cluster import BIN, eventually, free_ports
from servers import command

# Two strings with the same hash.
SMALLER, LARGER = "jjmagdlpjokahfoe", "nabaanpbaanlhnkc"
FEED = "".join(json.dumps({"src": node, "dst": node + 1}) + "\n" for node in range(99))


def export(cluster, out, *options):
    """Exports the graph, and returns the arguments of the import that is printed."""
    words = shlex.split(cluster.must("export", "--out", out, *options).splitlines()[-1])
    return [words[1], *words[4:]]


def restore(cluster, load):
    """Imports an export as the graph `next`."""
    cluster.must(*load, "--graph", "next")
    return cluster.connect(graph="next")


def test_a_second_export_leaves_the_folder_of_a_running_one_alone(servers, tmp_path):
    cluster = servers(1).up().load(20_000, 1_000_000, 2, "--partitions", 32)
    argv = [BIN / "shoal", "export", "--cluster", cluster.address, "--out", tmp_path, "--jobs", "1"]
    with subprocess.Popen(argv) as first:
        eventually(lambda: (tmp_path / "unfinished").exists() or first.poll() is not None)
        first.send_signal(signal.SIGSTOP)
        second = cluster.command("export", "--out", tmp_path)
        first.send_signal(signal.SIGCONT)
    assert (first.returncode, second.returncode) == (0, 1), second.stderr
    tables = ["--nodes", tmp_path / "nodes", "--edges", tmp_path / "edges"]
    assert restore(cluster, ["import", *tables]).num_edges == 1_000_000


@pytest.mark.parametrize("table", ["nodes", "edges"])
def test_an_export_that_has_lost_a_file_is_refused(servers, tmp_path, table):
    cluster = servers(1).up().load(100, 500, 2, "--partitions", 4)
    load = export(cluster, tmp_path)
    (tmp_path / table / "part-00001.parquet").unlink()
    for refused in [[*load, "--graph", "next"], ["ingest", "--name", "again", *load[1:5]]]:
        assert "and the export wrote" in cluster.command(*refused).stderr


def test_an_export_does_not_replace_an_earlier_description(servers, tmp_path):
    (tmp_path / "export.json").write_text("earlier")
    assert (
        "export.json exists" in servers(1).up().load().command("export", "--out", tmp_path).stderr
    )
    assert (tmp_path / "export.json").read_text() == "earlier"


@pytest.mark.parametrize("unmoved", [["edges"], ["edges", "export.json"]])
def test_an_export_that_was_killed_between_its_tables_is_replaced(servers, tmp_path, unmoved):
    cluster = servers(1).up().load()
    export(cluster, tmp_path)
    (tmp_path / "unfinished").mkdir()
    for name in unmoved:
        (tmp_path / name).rename(tmp_path / "unfinished" / name)
    assert restore(cluster, export(cluster, tmp_path)).num_edges == 5000


def test_a_hub_with_wide_attributes_is_exported(servers, tmp_path):
    cluster, count = servers(1).up(), 300_000
    edges = {"src": np.arange(count) % 1000 + 1, "dst": np.zeros(count, int)}
    edges["wide"] = np.ones((count, 172), np.float32)
    shoal.import_graph(cluster.address, None, edges, edge_attr="wide", directed=True)
    assert f"and {count} edges" in cluster.must("export", "--out", tmp_path)


def test_an_export_waits_for_the_catalog_to_list_the_bookmarks(servers, tmp_path):
    cluster = servers(3).up().load(100, 500)
    cluster.must("ingest", "--name", "feed", input=FEED)
    cluster.kill(1, 2)
    (back := threading.Timer(13, cluster.start, (1, 2))).start()
    load = export(cluster, tmp_path)
    back.join()
    graph = restore(cluster, load)
    cluster.must("ingest", "--name", "feed", "--graph", "next", input=FEED)
    assert graph.num_edges == 599


def test_the_printed_import_stops_if_bookmarks_were_not_recorded(servers, tmp_path):
    cluster = servers(1).up().load(100, 500)
    cluster.must(*export(cluster, tmp_path / "before", "--epoch", 1), "--graph", "before")
    cluster.must("ingest", "--name", "feed", input=FEED)
    load = export(cluster, tmp_path / "after", "--epoch", cluster.connect().snapshot().epoch)
    assert "a second time" in cluster.command(*load, "--graph", "after").stderr


def test_an_export_keeps_a_clock_that_was_moved(servers, tmp_path):
    cluster, times = servers(1).up(), np.arange(1000, 1100)
    edges = {"src": np.zeros(100, int), "dst": times, "time": times}
    shoal.import_graph(cluster.address, None, edges, time="time", window=100, max_jump=20)
    cluster.must("clock", "--move-to", 1170)
    graph = restore(cluster, export(cluster, tmp_path))
    assert graph.snapshot().clock == 1170
    with pytest.raises(shoal.TimeExpired):
        graph.sample([0], [-1], input_time=1099, time_window=99)


def test_an_exports_clock_is_converted_to_the_unit_of_the_graph(servers, tmp_path):
    cluster, days = servers(1).up(), np.array(["2025-01-01", "2025-01-02"], "M8[D]")
    for name, day, unit in [("coarse", days[:1], "us"), ("default", days[1:], "ns")]:
        edges = {"src": [1], "dst": [2], "time": day.astype(f"M8[{unit}]")}
        shoal.import_graph(cluster.address, None, edges, time="time", window="30d", name=name)
    cluster.must("ingest", "--graph", "coarse", "--name", "export", *export(cluster, tmp_path)[1:5])
    graph = cluster.connect(graph="coarse")
    assert graph.num_edges == 2
    assert np.datetime64(graph.snapshot().clock, "us") == days[1]


@pytest.mark.parametrize("holder_is_a_node", [True, False])
def test_colliding_strings_keep_their_integers(servers, tmp_path, holder_is_a_node):
    cluster = servers(1).up()
    old = shoal.import_graph(cluster.address, {"id": ["bob"], "x": [1.0]}, {"src": [], "dst": []})
    if holder_is_a_node:
        old.write(src=[LARGER], dst=["bob"], create_missing=True)
    else:  # A string keeps its integer even if its write is refused.
        with pytest.raises(shoal.UnknownNode):
            old.write(ids=[LARGER], x=[[1.0]], src=[12345], dst=["bob"])
    old.write(src=[SMALLER], dst=["bob"], create_missing=True)
    new = restore(cluster, export(cluster, tmp_path))
    assert new.num_nodes == old.num_nodes
    assert new.ids_of([SMALLER]) == old.ids_of([SMALLER])


def test_an_ingest_waits_for_a_cluster_that_is_away_at_its_start(servers):
    cluster = servers(1).up().load()
    cluster.kill(0)
    (back := threading.Timer(8, cluster.start, (0,))).start()
    done = cluster.command("ingest", "--name", "feed", input=FEED)
    back.join()
    assert done.returncode == 0, done.stderr


def test_stopping_a_copy_of_a_local_cluster_leaves_the_original_running(tmp_path):
    live, copy = tmp_path / "live", tmp_path / "copy"
    started = command("up", "--dir", live, "--servers", 1, "--port", free_ports(1))
    try:
        assert started.returncode == 0, started.stderr
        copy.mkdir()
        layout = json.loads((live / "cluster.json").read_text())
        (copy / "cluster.json").write_text(json.dumps(layout))
        assert command("down", "--dir", copy).returncode == 0
        assert shoal.import_graph(layout["address"], edges={"src": [1], "dst": [2]}).num_edges == 1
    finally:
        command("down", "--dir", live)
    assert command("status", "--cluster", layout["address"]).returncode != 0
