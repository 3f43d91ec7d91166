"""A swap is guarded however the copy was made, and whichever servers missed it."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow.parquet as pq
import pytest

import shoal
from cluster import PATIENCE, eventually
from hazards import Links
from restores import restore, write_nodes
from servers import command
from test_backups import LARGER, SMALLER
from test_outcomes import cut_off, freeze, two_graphs


def export(cluster, folder):
    """Exports the default graph, and returns the options that name its tables."""
    cluster.must("export", "--out", folder)
    return ["--nodes", folder / "nodes", "--edges", folder / "edges"]


def is_swap_refused(cluster):
    done = cluster.command("swap", "default", "next")
    assert done.returncode == 0 or "writes would be lost" in done.stderr
    return done.returncode != 0


@pytest.mark.parametrize("has_strings", [False, True])
@pytest.mark.parametrize("way", ["paths", "urls", "links", "frames", "bare frames"])
def test_a_renewal_from_python_is_guarded(servers, tmp_path, way, has_strings):
    cluster, out = servers(1).up(), tmp_path / "renewal"
    one, two = ["a", "b"] if has_strings else [1, 2]
    nodes = {"id": [one, two], "x": np.float32([1, 2])}
    old = shoal.import_graph(cluster.address, nodes, {"src": [one], "dst": [two]})
    export(cluster, out)
    old.write(src=[two], dst=[two])

    tables, options = [out / "nodes", out / "edges"], {}
    if way == "urls":
        tables = [it.as_uri() for it in tables]
    elif way == "links":
        for name, table in zip("ab", tables, strict=True):
            (tmp_path / name).symlink_to(table)
        tables = [tmp_path / name for name in "ab"]
    elif way == "frames":
        tables, options = map(pq.read_table, tables), {"bookmarks": out / "export.json"}
    elif way == "bare frames":
        tables = map(pq.read_table, tables)
    shoal.import_graph(cluster.address, *tables, name="next", **options)
    assert is_swap_refused(cluster)


@pytest.mark.parametrize("is_missed", [False, True])
def test_a_renewal_from_the_export_of_an_earlier_release_is_guarded(servers, tmp_path, is_missed):
    cluster, out = servers(1).up().load(100, 500), tmp_path / "renewal"
    old = cluster.connect()
    old.write(src=[1], dst=[2])
    tables = export(cluster, out)
    about = json.loads((out / "export.json").read_text())
    del about["graph"], about["history"], about["writes"]
    (out / "export.json").write_text(json.dumps(about))
    if is_missed:
        old.write(src=[1], dst=[3])
    # Such an export has no proof, so it makes no difference whether it lacks a write.
    cluster.must("import", *tables, "--graph", "next")
    assert is_swap_refused(cluster)


@pytest.mark.parametrize("then", ["a backup", "a write to the copy"])
def test_nothing_misleads_the_guard_of_a_renewal_from_bare_frames(servers, tmp_path, then):
    cluster, out = servers(1).up().load(100, 500), tmp_path / "renewal"
    export(cluster, out)
    cluster.connect().write(src=[1], dst=[2])
    if then == "a backup":
        export(cluster, tmp_path / "backup")
    tables = [pq.read_table(out / name) for name in ["nodes", "edges"]]
    copy = shoal.import_graph(cluster.address, *tables, name="next")
    if then == "a write to the copy":
        copy.write(src=[3], dst=[4])
    assert is_swap_refused(cluster)


def test_a_renewal_that_names_its_export_is_not_refused_for_an_older_one(servers, tmp_path):
    cluster, out = servers(1).up().load(100, 500), tmp_path / "renewal"
    export(cluster, tmp_path / "backup")
    cluster.connect().write(src=[1], dst=[2])
    export(cluster, out)
    tables = [pq.read_table(out / name) for name in ["nodes", "edges"]]
    shoal.import_graph(cluster.address, *tables, name="next", bookmarks=out / "export.json")
    assert not is_swap_refused(cluster)


def test_other_data_replaces_an_exported_graph_when_forced(servers, tmp_path):
    cluster = servers(1).up().load(100, 500)
    export(cluster, tmp_path / "backup")
    cluster.load(100, 500, 8, "--graph", "next")
    cluster.connect().write(src=[1], dst=[2])
    assert is_swap_refused(cluster)
    cluster.connect(graph="next").write(src=[1], dst=[2])
    cluster.connect().write(src=[1], dst=[3])
    assert is_swap_refused(cluster)
    cluster.must("swap", "default", "next", "--force")
    assert "writes would be lost" in cluster.command("drop", "next").stderr
    cluster.must("drop", "next", "--force")


def test_an_empty_graph_is_no_copy_even_once_the_export_is_ingested(servers, tmp_path):
    cluster = servers(1).up().load(100, 500)
    old = cluster.connect()
    old.write(src=[1], dst=[2])
    cluster.must("import", *export(cluster, tmp_path / "first"), "--empty", "--graph", "next")
    assert is_swap_refused(cluster)

    old.write(src=[1], dst=[3])
    cluster.must("ingest", *export(cluster, tmp_path / "last"), "--name", "all", "--graph", "next")
    assert is_swap_refused(cluster)


def test_a_renewal_by_ingest_is_guarded(servers, tmp_path):
    cluster = servers(1).up().load(100, 500).load(100, 500, 4, "--empty", "--graph", "next")
    tables = export(cluster, tmp_path / "renewal")
    cluster.connect().write(src=[1], dst=[2])
    cluster.must("ingest", *tables, "--name", "all", "--graph", "next")
    assert is_swap_refused(cluster)


def test_a_write_whose_epoch_a_restore_has_used_again_is_guarded(servers, tmp_path):
    cluster = servers(1).up().load(100, 500)
    cluster.kill(0)
    backup = shutil.copytree(cluster.data(0), tmp_path / "backup")
    lost = cluster.up().connect().write(src=[1], dst=[2])
    tables = export(cluster, tmp_path / "renewal")
    cluster.kill(0)
    cluster.wipe(0)
    shutil.copytree(backup, cluster.data(0))
    cluster.start(0)
    restore(cluster)
    eventually(cluster.is_healthy)

    assert cluster.connect().write(src=[1], dst=[3]).epoch <= lost.epoch
    cluster.must("import", *tables, "--graph", "next")
    assert is_swap_refused(cluster)


@pytest.mark.isolated
def test_a_client_does_not_take_the_word_of_most_servers_if_few_are_members(servers):
    cluster = servers(7)
    links = Links(cluster)
    catalog = two_graphs(cluster).status()["catalog"]
    members = sorted(catalog["members"], key=lambda it: it != catalog["leader"])
    near = members[:3]
    far = [server for server in cluster.all if server not in near]
    cut_off(links, cluster, *far)
    swap = command("swap", "--cluster", cluster.addresses[near[0]], "default", "next")
    assert swap.returncode == 0

    freeze(cluster, *near)
    with pytest.raises(shoal.Unavailable):
        shoal.connect(cluster.address, timeout=3)
    cluster.resume(near[1])
    assert shoal.connect(cluster.address, timeout=PATIENCE).dim == 8


@pytest.mark.parametrize("is_missed", [False, True])
@pytest.mark.parametrize(
    "source", ["ancestor", "older ancestor", "copy", "dropped copy", "sibling", "earlier twin"]
)
def test_a_renewal_from_the_export_of_a_relative_is_guarded(servers, tmp_path, source, is_missed):
    cluster = servers(1).up().load(100, 500)

    def export_of(graph, folder):
        cluster.must("export", "--graph", graph, "--out", tmp_path / folder)
        return tmp_path / folder

    def load(folder, graph):
        tables = ["--nodes", folder / "nodes", "--edges", folder / "edges"]
        cluster.must("import", "--graph", graph, *tables, "--scratch", tmp_path)

    def write():
        cluster.connect().write(src=[1], dst=[2], bookmark=None if is_missed else ("feed", "", "1"))

    backup = export_of("default", "backup")
    if source == "older ancestor":
        write()
    if source == "earlier twin":
        load(backup, "next")
    if "copy" not in source:
        load(export_of("default", "renewal"), "renewed")
        cluster.must("swap", "default", "renewed")
        cluster.must("drop", "renewed")
    if source in ("copy", "dropped copy", "sibling"):
        load(backup, "trial")
        backup = export_of("trial", "second")
    if source == "dropped copy":
        cluster.must("drop", "trial")
    if source != "older ancestor":
        write()
    if source != "earlier twin":
        load(backup, "next")
    assert is_swap_refused(cluster)
    cluster.connect(graph="next").write(src=[1], dst=[2], bookmark=("feed", "", "1"))
    assert is_swap_refused(cluster) == is_missed


RENEWED = "export default 0; import a 0; swap a"


@pytest.mark.parametrize(
    "steps",
    [
        f"{RENEWED}; export default 1; import b 1; swap b; write default; swap a",
        f"{RENEWED}; write default; export default 1; import b 1; swap b; swap a",
        f"{RENEWED}; import b 0; swap b; drop b; write default; swap a",
        "export default 0; import a 0; write a; swap a; swap a",
        "export default 0; import a 0; write a; swap a; import b 0; swap b",
        "export default 0; import a 0; export a 1; drop a; write default;"
        " import a 1; import b 1; swap b",
    ],
)
def test_no_series_of_renewals_takes_a_write_out_of_service(servers, tmp_path, steps):
    cluster = servers(1).up().load(100, 500)
    *steps, (_, last) = map(str.split, steps.split(";"))
    for action, graph, *export in steps:
        folder = tmp_path.joinpath(*export)
        if action == "write":
            cluster.connect(graph=graph).write(src=[1], dst=[2])
        else:
            tables = ["--nodes", folder / "nodes", "--edges", folder / "edges"]
            options = {
                "export": ["--graph", graph, "--out", folder],
                "import": ["--graph", graph, *tables, "--scratch", tmp_path],
                "swap": ["default", graph],
                "drop": [graph],
            }
            cluster.must(action, *options[action])
    assert "writes would be lost" in cluster.command("swap", "default", last).stderr
    cluster.must("swap", "default", last, "--force")
    cluster.must("drop", last, "--force")


def test_the_graph_of_two_renewals_ago_takes_no_write(servers, tmp_path):
    cluster = servers(1).up().load(100, 500)
    first = cluster.connect()
    for name in ("first", "second"):
        tables = export(cluster, tmp_path / name)
        cluster.must("import", "--graph", name, *tables, "--scratch", tmp_path)
        cluster.must("swap", "default", name)
    cluster.must("drop", "second")
    with pytest.raises(shoal.InvalidArgument, match="swapped out"):
        first.write(src=[1], dst=[2])
    cluster.must("drop", "first")


def printed_import(cluster, folder):
    """The command that an export prints, for the graph "next"."""
    printed = cluster.must("export", "--out", folder).splitlines()[-1]
    return [*printed.replace("--cluster ADDRS", "").split()[1:], "--graph", "next"]


def test_no_writer_finds_an_imported_graph_without_its_bookmarks(servers, tmp_path):
    cluster, names = servers(1).up().load(100, 500), [f"feed {at:03}" for at in range(300)]
    old = cluster.connect()
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda name: old.write(bookmark=(name, "", "1")), names))
        printed = printed_import(cluster, tmp_path / "backup")
        importing = pool.submit(cluster.must, *printed, "--scratch", tmp_path)
        new = cluster.connect(graph="next")
        new.write(bookmark=(names[-1], "1", "2"))
        importing.result()
    assert [new.bookmark(name) for name in names[-2:]] == [b"1", b"2"]


def test_the_export_of_a_graph_whose_nodes_have_gone_keeps_its_clock(servers, tmp_path):
    cluster, edges = servers(1).up(), {"src": [1], "dst": [2], "time": [0]}
    shoal.import_graph(cluster.address, edges=edges, time="time", window=10, drop_idle=True)
    cluster.must("clock", "--move-to", 500, "--force")
    cluster.must(*printed_import(cluster, tmp_path / "backup"), "--scratch", tmp_path)
    assert cluster.connect(graph="next").clock == 500


def test_the_export_of_an_empty_graph_is_imported_with_its_bookmarks(servers, tmp_path):
    cluster = servers(1).up().load(100, 500, 4, "--empty")
    cluster.connect().write(bookmark=("feed", "", "1"))
    cluster.must(*printed_import(cluster, tmp_path / "backup"), "--scratch", tmp_path)
    assert cluster.connect(graph="next").bookmark("feed") == b"1"


def test_a_feed_that_is_read_again_brings_back_no_dropped_string(servers, tmp_path):
    cluster, first = servers(1).up(), {"src": ["a"], "dst": ["a"], "time": [0]}
    shoal.import_graph(cluster.address, edges=first, time="time", window=10, drop_idle=True)
    lines = [json.dumps({"src": f"s{at}", "dst": f"d{at}", "time": at}) + "\n" for at in range(501)]
    lines[0] = json.dumps({"src": LARGER, "dst": SMALLER, "time": 0}) + "\n"
    feed = ["ingest", "--name", "feed", "--create-missing"]
    cluster.must(*feed, input="".join(lines[:500]))
    cluster.must(*printed_import(cluster, tmp_path / "renewal"), "--scratch", tmp_path)
    assert "1 of them new" in cluster.must(*feed, "--graph", "next", input="".join(lines))
    assert cluster.connect(graph="next").degree(["s500"]).tolist() == [1]
    assert {it["name"]: it["nodes"] for it in cluster.status()["graphs"]}[".next"] < 30


def test_an_import_that_is_run_again_leaves_the_bookmarks_alone(servers, tmp_path):
    cluster = servers(1).up().load(100, 500)
    for name in ("moved", "deleted"):
        cluster.connect().write(bookmark=(name, "", "1"))
    printed = [*printed_import(cluster, tmp_path / "backup"), "--scratch", tmp_path]
    cluster.must(*printed)
    new = cluster.connect(graph="next")
    new.write(bookmark=("moved", "1", "2"))
    new.write(bookmark=("deleted", "1", ""))
    cluster.must(*printed)
    assert [new.bookmark(name) for name in ("moved", "deleted")] == [b"2", b""]


def test_the_export_of_a_directed_graph_does_not_lose_its_direction_in_silence(servers, tmp_path):
    cluster = servers(1).up().load(100, 500, 4, "--directed")
    run = ["import", *export(cluster, tmp_path / "backup"), "--graph"]
    assert "warning" not in cluster.command(*run, "plain").stderr
    degrees = [cluster.connect(graph=it).degree(range(100)).tolist() for it in ("default", "plain")]
    assert degrees[0] == degrees[1]
    assert "warning: the graph differs" in cluster.command(*run, "other", "--undirected").stderr
    assert "warning" not in cluster.command(*run, "same", "--directed").stderr


@pytest.mark.parametrize("then", ["dropped", "exported"])
def test_bare_frames_from_before_an_earlier_renewal_are_guarded(servers, tmp_path, then):
    cluster = servers(1).up().load(100, 500)
    cluster.must("import", *export(cluster, tmp_path / "old"), "--graph", "renewed")
    cluster.must("swap", "default", "renewed")
    cluster.connect().write(src=[1], dst=[2])
    if then == "dropped":
        cluster.must("drop", "renewed")
    else:
        export(cluster, tmp_path / "new")
    frames = [pq.read_table(tmp_path / "old" / table) for table in ("nodes", "edges")]
    shoal.import_graph(cluster.address, *frames, name="next")
    assert is_swap_refused(cluster)


def test_a_copy_that_was_in_service_for_a_while_takes_no_write(servers, tmp_path):
    cluster = servers(1).up().load(100, 500)
    tables = export(cluster, tmp_path / "renewal")
    for name in ("first", "second"):
        cluster.must("import", *tables, "--graph", name)
    writer = cluster.connect(graph="first")
    for name in ("first", "first", "second"):
        cluster.must("swap", "default", name)
    cluster.must("drop", "second")
    with pytest.raises(shoal.InvalidArgument, match="swapped out"):
        writer.write(src=[1], dst=[2])
    cluster.must("drop", "first")


def test_a_feed_that_lies_beside_an_export_does_not_pass_for_it(servers, tmp_path):
    cluster, out = servers(1).up().load(100, 500), tmp_path / "data"
    cluster.must("import", *export(cluster, tmp_path / "renewal"), "--graph", "next")
    cluster.connect().write(src=[1], dst=[2])
    export(cluster, out)
    (feed := out / "payments.csv").write_text("src,dst\n" + "3,4\n" * 501)
    cluster.must("ingest", "--graph", "next", "--name", "feed", "--edges", feed)
    assert is_swap_refused(cluster)
    cluster.must("drop", "next", "--force")
    cluster.must("import", "--graph", "next", "--edges", feed)
    assert is_swap_refused(cluster)


def test_an_edited_copy_of_an_exports_edges_gets_its_bookmarks_but_no_proof(servers, tmp_path):
    cluster, out = servers(1).up().load(100, 500), tmp_path / "renewal"
    cluster.connect().write(src=[1], dst=[2])
    cluster.connect().write(bookmark=("feed", "", "1"))
    export(cluster, out)
    pq.write_table(pq.read_table(out / "edges").slice(1), out / "clean.parquet")
    tables = ["--nodes", out / "nodes", "--edges", out / "clean.parquet"]
    cluster.must("import", "--graph", "next", *tables)
    assert cluster.connect(graph="next").bookmark("feed") == b"1"
    assert is_swap_refused(cluster)


@pytest.mark.parametrize("before", ["nothing", "import", "swap"])
def test_a_restore_that_gives_up_an_exported_epoch_remembers_the_export(servers, tmp_path, before):
    cluster = servers(5).up().load(100, 500, 4, "--partitions", 1)
    eventually(cluster.is_healthy)
    down, *lost = [it["server"] for it in cluster.status()["partitions"][0]["replicas"]]
    graph = cluster.connect()
    graph.write(src=[1], dst=[4])
    # Each replica now has that write, and only two get the next.
    eventually(lambda: {it["epoch"] for it in cluster.status()["partitions"][0]["replicas"]} == {2})
    cluster.kill(down)
    graph.write(src=[1], dst=[2])
    export(cluster, tmp_path / "renewal")
    frames = [pq.read_table(tmp_path / "renewal" / table) for table in ("nodes", "edges")]
    if before != "nothing":
        eventually(lambda: f"({down}), silent: true" in "".join(map(cluster.log, cluster.all)))
        shoal.import_graph(cluster.address, *frames, name="next", partitions=1)
    if before == "swap":
        cluster.must("swap", "default", "next", "--force")
    cluster.kill(*lost)
    cluster.wipe(*lost)
    cluster.start(down, *lost)
    restore(cluster)
    eventually(cluster.is_healthy)
    if before == "swap":
        assert cluster.connect().num_edges == 502
        return
    cluster.connect().write(src=[1], dst=[3])
    if before == "nothing":
        shoal.import_graph(cluster.address, *frames, name="next", partitions=1)
    assert is_swap_refused(cluster)


def test_the_tables_of_one_export_are_not_given_the_bookmarks_of_another(servers, tmp_path):
    cluster = servers(1).up().load(100, 500)
    run = ["import", *export(cluster, tmp_path / "monday"), "--graph", "next", "--bookmarks"]
    cluster.connect().write(src=[1], dst=[2], bookmark=("feed", "", "1"))
    export(cluster, tmp_path / "tuesday")
    assert "another export" in cluster.command(*run, tmp_path / "tuesday/export.json").stderr
    mixed = ["--nodes", tmp_path / "monday/nodes", "--edges", tmp_path / "tuesday/edges"]
    assert "another export" in cluster.command("import", *mixed, "--graph", "next").stderr
    cluster.must(*run, tmp_path / "monday/export.json")


def test_a_feed_beside_the_backup_of_another_graph_does_not_end_the_guard(servers, tmp_path):
    cluster, out = servers(1).up().load(100, 500), tmp_path / "data"
    shoal.import_graph(cluster.address, edges={"src": [0], "dst": [1]}, name="other")
    cluster.must("export", "--graph", "other", "--out", out)
    export(cluster, tmp_path / "renewal")
    cluster.connect().write(src=[1], dst=[2])
    frames = [pq.read_table(tmp_path / "renewal" / table) for table in ("nodes", "edges")]
    shoal.import_graph(cluster.address, *frames, name="next")
    (feed := out / "payments.csv").write_text("src,dst\n3,4\n")
    cluster.must("ingest", "--graph", "next", "--name", "feed", "--edges", feed)
    assert is_swap_refused(cluster)


def test_a_graph_that_was_empty_at_an_export_is_presumed_to_be_loaded_with_it(servers, tmp_path):
    cluster, payments = servers(1).up().load(100, 500), tmp_path / "payments.csv"
    payments.write_text("src,dst\n3,4\n")
    cluster.must("import", "--graph", "next", "--edges", payments, "--empty")
    export(cluster, tmp_path / "renewal")
    cluster.must(
        "ingest", "--graph", "next", "--name", "load", "--edges", payments, "--create-missing"
    )
    cluster.connect().write(src=[1], dst=[2])
    assert is_swap_refused(cluster)


def test_an_import_takes_the_bookmarks_and_the_proof_by_itself(servers, tmp_path):
    cluster, feed = servers(1).up().load(100, 500), ["ingest", "--name", "feed"]
    line = '{"src": 1, "dst": 2}\n'
    cluster.connect().write(src=[1], dst=[3])
    cluster.must(*feed, input=line * 2)
    tables = export(cluster, tmp_path / "renewal")
    cluster.must(*feed, input=line * 50)
    cluster.must("import", *tables, "--graph", "next")
    assert is_swap_refused(cluster)
    cluster.must(*feed, "--graph", "next", input=line * 60)

    # The edges alone have the export's bookmarks too, but not its rows.
    cluster.must("import", *tables[2:], "--graph", "edges")
    assert "58 of them new" in cluster.must(*feed, "--graph", "edges", input=line * 60)
    assert "writes would be lost" in cluster.command("swap", "default", "edges").stderr

    assert not is_swap_refused(cluster)
    cluster.must("drop", "next")
    assert cluster.connect().num_edges == 561


def test_a_restore_that_loses_all_trace_of_an_export_does_not_end_the_guard(servers, tmp_path):
    cluster, out = servers(3).up().load(100, 500, 4, "--partitions", 1), tmp_path / "renewal"
    cluster.kill(0)
    write_nodes(cluster.connect(), range(5000, 5020))
    tables = export(cluster, out)
    cluster.kill(1, 2)
    cluster.wipe(1, 2)
    cluster.start(*cluster.all)
    restore(cluster)
    write_nodes(cluster.connect(), [7777])
    frames = [pq.read_table(out / table) for table in ("nodes", "edges")]
    shoal.import_graph(cluster.address, *frames, name="next")
    assert is_swap_refused(cluster)
    cluster.must("drop", "next")
    cluster.must("import", *tables, "--graph", "next")
    assert is_swap_refused(cluster)


@pytest.mark.parametrize("is_directed", [False, True])
def test_an_export_says_whether_it_keeps_the_ends_of_edges(servers, tmp_path, is_directed):
    cluster = servers(1).up().load(100, 500, 4, *["--directed"] * is_directed)
    assert ("other way round" in cluster.must("export", "--out", tmp_path)) != is_directed
    assert json.loads((tmp_path / "export.json").read_text())["keeps_src_and_dst"] == is_directed
