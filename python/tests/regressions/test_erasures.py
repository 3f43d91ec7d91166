"""An erasure takes only what it names, ends beside stray files, and says what it has left."""

import shlex
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest

import shoal
from cluster import BIN, PATIENCE, eventually
from copies import newest
from test_budget import limited

PAYS, USES = ("account", "pays", "merchant"), ("account", "uses", "device")


def imported(cluster, nodes=None, edges=None, **options):
    shoal.import_graph(cluster.address, nodes, edges, scratch=cluster.folder, **options)
    return cluster.connect()


def feeds(graph, *names, idle_after="1h"):
    """Declares feeds, and gives a function that writes as one of them."""
    graph.set_feeds(list(names), idle_after=idle_after)
    return lambda feed, **write: graph.write(**write, bookmark=(feed, "", ""))


def copy_of(cluster):
    printed = cluster.must("export", "--out", cluster.folder / "export")
    cluster.must("import", "--graph", "copy", *shlex.split(printed.splitlines()[-1])[4:])
    return cluster.connect(graph="copy")


@pytest.mark.parametrize("repeat", [30, 200], ids=["before the clock passes", "as it passes"])
def test_an_erasure_hides_no_other_link_of_a_relation_that_merges_repeats(servers, repeat):
    cluster, accounts = servers(1).up(), [1, 2, 3, 9]
    edges = {PAYS: {"src": accounts, "dst": [1] * 4, "t": [0, 0, 0, 10]}}
    edges[USES] = {"src": [3], "dst": [7]}
    graph = imported(cluster, None, edges, time="t", repeats={USES: "merge"})
    write = feeds(graph, "fast", "slow")

    def pay(feed, time):
        write(feed, edges={PAYS: {"src": [1], "dst": [1], "time": [time]}})

    def users(source, time):
        batch = source.sample(("device", [7]), {USES: [-1]}, input_time=time)
        return sorted(batch["account"].n_id.tolist())

    with ThreadPoolExecutor() as pool:
        pay("fast", 11)
        erasing = pool.submit(cluster.connect().erase, ("account", [9]), wait=False)
        # The erasure waits for the slow feed to pass the latest time at its call.
        with suppress(TimeoutError):
            erasing.result(2)
        logins = {"src": [1, 9, 2], "dst": [7] * 3, "known_at": [60] * 3}
        write("fast", edges={USES: logins})
        before = graph.snapshot()
        pay("slow", 25)
        with suppress(TimeoutError):
            erasing.result(PATIENCE / 4)
        write("slow", edges={USES: {"src": [1], "dst": [7], "known_at": [30]}})
        pay("fast", repeat + 70)
        pay("slow", repeat + 70)
        assert erasing.result().found == 1
    pay("slow", repeat + 71)
    for source in graph, copy_of(cluster):
        assert [users(source, it) for it in (27, 30, 70)] == [[3], [1, 3], [1, 2, 3]]
    assert users(before, 50) == [3]
    with pytest.raises(shoal.Erased):
        users(before, 60)


def test_a_delayed_erasure_spares_a_node_that_was_created_anew(servers, call):
    cluster = servers(1).up().load(100, 500)
    graph, row = cluster.connect(), np.full((1, 4), 7, np.float32)
    began = graph.snapshot().epoch
    assert graph.erase([5, 6], wait=False).found == 2
    graph.write(ids=[5], x=row, src=[5], dst=[8])
    late = call(cluster.address, "Erase", ids=[5, 6, 7], known_epoch=began)
    assert (late.found, list(late.spared)) == (1, [5])
    assert graph.sample([5], [-1], min_epoch=late.epoch).n_id.tolist() == [5, 8]
    with pytest.raises(shoal.UnknownNode):
        graph.features([7])


def test_a_client_that_has_missed_an_erasure_still_erases_the_new_node(servers):
    cluster = servers(1).up().load(100, 500)
    idle, graph = cluster.connect(), cluster.connect()
    graph.erase([5], wait=False)
    graph.write(src=[5], dst=[8], create_missing=True)
    erasure = idle.erase([5], wait=False)
    assert (erasure.found, erasure.spared) == (1, [])


def test_the_same_holds_if_the_catalog_is_silent_as_the_call_begins(servers):
    cluster = servers(1).up().load(100, 500)
    idle, graph = cluster.connect(), cluster.connect()
    # This returns seconds after the erasure's epoch.
    graph.erase([5], timeout=PATIENCE)
    graph.write(src=[5], dst=[8], create_missing=True)
    cluster.pause(0)
    with ThreadPoolExecutor() as pool:
        erasing = pool.submit(idle.erase, [5], wait=False)
        with suppress(TimeoutError):
            erasing.result(1.5)
        cluster.resume(0)
        assert (erasing.result().found, erasing.result().spared) == (1, [])


def test_an_erasure_takes_a_node_that_a_record_which_it_waited_for_has_created_anew(servers):
    cluster, edges = servers(1).up(), {"src": [1, 2, 4], "dst": [3] * 3, "t": [0] * 3}
    write = feeds(imported(cluster, None, edges, time="t"), "fast", "slow")

    def pay(feed, payer, time):
        write(feed, src=[payer], dst=[3], time=[time], create_missing=True)

    def begin():
        erasing = pool.submit(cluster.connect().erase, [1, 4], wait=False, timeout=2 * PATIENCE)
        with suppress(TimeoutError):
            erasing.result(4)
        return erasing

    with ThreadPoolExecutor() as pool:
        pay("fast", 2, 100)
        first = begin()
        pay("fast", 2, 200)
        second = begin()
        pay("slow", 2, 110)
        first.result()
        pay("slow", 1, 150)
        pay("fast", 4, 205)
        pay("slow", 2, 210)
        assert (second.result().found, second.result().spared) == (1, [4])


@pytest.mark.parametrize("is_timed", [False, True])
def test_a_hub_that_is_written_to_while_it_is_erased_loses_all_its_edges(servers, is_timed):
    cluster, each = servers(1).up(), np.arange(150_000)
    edges = {"src": np.append(each % 5000 + 2, 1), "dst": np.append(each * 0, 2)}
    options = {"time": "time"} if is_timed else {}
    edges |= {"time": np.arange(len(each) + 1)} if is_timed else {}
    graph = imported(cluster, None, edges, partitions=2, **options)
    with ThreadPoolExecutor() as pool:
        erasing, now = pool.submit(cluster.connect().erase, [0], wait=False), len(each)
        with suppress(shoal.UnknownNode):
            while now := now + 1:
                times = {"time": [now] * 100} if is_timed else {}
                graph.write(src=np.arange(100) + 2, dst=[0] * 100, **times)
        newest = graph.snapshot(erasing.result().epoch)
    assert (newest.degree(np.arange(1, 5002)).sum(), graph.num_edges) == (2, 1)


def test_an_erasure_of_several_lots_is_refused_whole(servers):
    cluster, each = limited(servers(1), 300), np.arange(1_000_000)
    edges = {"src": np.r_[:8000, each % 2000 + 8000], "t": np.arange(1_008_000)}
    edges["dst"] = np.r_[[10_000] * 8000, each % 100_003 + 10_000]
    graph = imported(cluster, None, edges, time="t", partitions=1, partitioner="hash")
    with pytest.raises(shoal.Unavailable, match=r"nothing was erased: .* lacks the memory"):
        graph.erase(np.arange(10_000), wait=False, timeout=PATIENCE)
    assert graph.erase(np.arange(8001), wait=False, timeout=PATIENCE).found == 8001


def test_a_weighted_read_as_of_a_time_passes_over_a_removal_that_is_ahead(servers):
    cluster, users = servers(1).up(), np.arange(200)
    edges = {PAYS: {"src": users, "dst": users * 0, "day": users * 0 + 10}}
    edges[USES] = {"src": users, "dst": users * 0 + 7, "trust": np.ones(200, "f4")}
    graph = imported(cluster, None, edges, time="day", edge_attr={USES: "trust"}, weight="trust")
    graph.write(remove={USES: {"src": users[:100], "dst": [7] * 100, "known_at": 20}})
    feeds(graph, "fast", "slow")("fast", remove={USES: {"src": [150], "dst": [7], "known_at": 30}})
    for day, left in [(25, {*users[100:]}), (30, {*users[100:]} - {150})]:
        for fanout in 5, 99:
            how = {"input_time": day, "weight_attr": "trust", "timeout": 10}
            drawn = graph.sample(("device", [7]), {USES: [fanout]}, 1, **how)["account"].n_id
            assert len(left & {*drawn}) == fanout


def test_an_erasure_waits_for_queued_records_of_the_latest_time(servers):
    edges = {"src": [1, 2], "dst": [3, 3], "t": [0, 0]}
    graph = imported(servers(1).up(), None, edges, time="t")
    write = feeds(graph, "a", "b")
    for feed in "ab":
        write(feed, src=[2], dst=[3], time=[5])
    with pytest.raises(shoal.Unavailable, match="has not passed the latest time"):
        graph.erase([1], wait=False, timeout=5)
    assert graph.degree([1]).tolist() == [1]


def test_a_copy_that_no_feed_writes_to_can_erase(servers):
    cluster, edges = servers(1).up(), {"src": [1, 2], "dst": [3, 3], "t": [0, 0]}
    write = feeds(imported(cluster, None, edges, time="t"), "a", "b")
    write("a", src=[2], dst=[3], time=[5])
    assert copy_of(cluster).erase([1], wait=False, timeout=PATIENCE).found == 1


def test_an_erasure_that_a_swap_overtakes_says_so(servers):
    cluster, edges = servers(1).up(), {"src": [1, 2], "dst": [3, 3], "t": [0, 0]}
    graph = imported(cluster, None, edges, time="t")
    graph.set_feeds(["a", "b"], idle_after="1h")
    graph.write(src=[2], dst=[3], time=[5], bookmark=("a", "", "1"))
    copy_of(cluster)
    with ThreadPoolExecutor() as pool:
        erasing = pool.submit(graph.erase, [1], wait=False)
        with suppress(TimeoutError):
            erasing.result(5)
        cluster.must("swap", "default", "copy")
        with pytest.raises(shoal.InvalidArgument, match="swapped out during the call"):
            erasing.result()


def test_an_erasure_that_is_sent_again_after_a_swap_says_so(servers):
    cluster, edges = servers(1).up(), {"src": [1, 2], "dst": [3, 3], "t": [0, 0]}
    graph = imported(cluster, None, edges, time="t")
    graph.set_feeds(["a", "b"], idle_after="1h")
    graph.write(src=[2], dst=[3], time=[5], bookmark=("a", "", "1"))
    copy_of(cluster)
    words = [BIN / "shoal", "erase", "--cluster", cluster.address, "--no-wait", "1"]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as caller:
        # It waits for the feed. Its request is lost with the server, and the next follows the swap.
        with suppress(subprocess.TimeoutExpired):
            caller.wait(5)
        caller.send_signal(signal.SIGSTOP)
        try:
            cluster.kill(0)
            cluster.up().must("swap", "default", "copy")
        finally:
            caller.send_signal(signal.SIGCONT)
        said = caller.communicate()[1]
    # On a crowded machine it may have begun only after the swap, and so in the new graph.
    has_erased = cluster.connect().num_nodes == 2
    assert has_erased or (caller.returncode != 0 and "swapped out during the call" in said)


@pytest.mark.filterwarnings("ignore::shoal.LagWarning")
def test_a_connection_from_before_a_swap_erases_in_both_graphs(servers):
    cluster, edges = servers(1).up(), {"src": ["ann", "bob", "cy", "di"], "dst": ["shop"] * 4}
    old, new = imported(cluster, None, edges), copy_of(cluster)
    cluster.must("swap", "default", "copy")

    def payers():
        graphs = [newest(cluster, name) for name in ("copy", "default")]
        return [sorted(it.names(it.sample(["shop"], [-1]).n_id[1:])) for it in graphs]

    # This connection's name has changed too, but its graph is in service.
    new.erase(["bob"], wait=False)
    new.write(src=["bob", "eve"], dst=["shop"] * 2, create_missing=True)
    cluster.connect(graph="copy").erase(["cy"], wait=False)
    assert payers() == [["ann", "bob", "di"], ["ann", "bob", "cy", "di", "eve"]]
    erasure = old.erase(["ann", "bob", "eve"], timeout=PATIENCE)
    assert (erasure.found, erasure.spared) == (2, ["bob"])
    assert payers() == [["di"], ["bob", "cy", "di"]]


def test_it_erases_nothing_in_a_graph_that_is_not_proved_to_be_a_copy(servers):
    cluster, edges = servers(1).up(), {"src": [1, 2], "dst": [3, 3]}
    old = imported(cluster, None, edges)
    imported(cluster, None, edges, name="other")
    cluster.must("swap", "--force", "default", "other")
    with pytest.raises(shoal.InvalidArgument, match="hidden only in a graph that has been swapped"):
        old.erase([1], wait=False)
    assert [newest(cluster, name).num_nodes for name in ("other", "default")] == [2, 3]


def test_a_purge_passes_over_stray_files_and_names_folders_that_are_set_aside(servers):
    cluster = servers(1).up().load(100, 500, 4, "--partitions", 1)
    [home] = cluster.data(0).glob("graphs/*/replicas/*")
    lost = [cluster.data(0) / "lost-1", home / "7.lost-1"]
    for folder in lost:
        folder.mkdir()
    for folder in home.parent, home, *lost:
        (folder / "NOTES.txt").touch()
    erasure = cluster.connect().erase([7], timeout=PATIENCE)
    assert sorted(erasure.set_aside) == sorted(f"{cluster.address}:{it}" for it in lost)
    assert all((it / "NOTES.txt").exists() for it in lost)


def test_the_status_names_what_holds_up_a_purge(servers):
    cluster = servers(1).up().load(100, 500, 4, "--partitions", 1)
    [home] = cluster.data(0).glob("graphs/*/replicas/*")
    (home / "0.bak").mkdir()
    (home / "0.bak/rows").touch()
    with ThreadPoolExecutor() as pool:
        erasing = pool.submit(cluster.connect().erase, [7], timeout=3 * PATIENCE)
        eventually(lambda: str(home / "0.bak") in str(cluster.status()["problems"]))
        (home / "0.bak/rows").unlink()
        assert erasing.result().found == 1


def test_a_file_that_compaction_replaces_after_a_purge_is_not_taken_for_erased_data(servers):
    cluster = servers(1).up().load(100, 500, 4, "--partitions", 1)
    cluster.connect().erase([7], timeout=PATIENCE)
    # Like a file that a backup still reads, it is older than the purge and in no manifest.
    ids = min(cluster.data(0).glob("graphs/*/replicas/*/*/ids.*"))
    ids.with_name(ids.name.replace("ids", "neighbors")).touch()
    end = time.monotonic() + 12
    while time.monotonic() < end:
        assert "erased" not in str(cluster.status()["problems"])
        time.sleep(0.5)


def test_an_empty_list_purges_a_graph_with_types(servers):
    graph = imported(servers(1).up(), None, {PAYS: {"src": [1, 2], "dst": [3, 3]}})
    hidden = graph.erase(("account", [1]), wait=False)
    assert graph.erase([], timeout=PATIENCE).epoch == hidden.epoch


def test_the_command_reads_a_list_as_a_spreadsheet_saves_it(servers):
    cluster = servers(1).up()
    graph = imported(cluster, None, {"src": ["a", "b", "c ", "c"], "dst": ["shop"] * 4})
    assert "3 of these 3" in cluster.must(
        "erase", "--no-wait", "-", input="\ufeffa\r\nb \r\nc \r\n"
    )
    eventually(lambda: graph.names(graph.sample(["shop"], [-1]).n_id) == ["shop", "c"])


def test_an_export_fails_if_an_erasure_ends_after_its_last_read(servers):
    cluster, each = servers(1).up(), np.arange(500_000)
    edges = {"src": each % 1000, "dst": each % 999, "t": each}
    graph, out = imported(cluster, None, edges, time="t"), cluster.folder / "export"
    words = [BIN / "shoal", "export", "--cluster", cluster.address, "--out", out, "--jobs", "1"]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as export:
        with suppress(FileNotFoundError):
            while export.poll() is None and not any(out.glob("**/edges/*.parquet")):
                time.sleep(0.001)
        export.send_signal(signal.SIGSTOP)
        try:
            is_early = not any(out.glob("**/export.json"))
            graph.erase([0], wait=False)
        finally:
            export.send_signal(signal.SIGCONT)
        said = export.communicate()[1]
    assert not is_early or (export.returncode != 0 and "erased during the export" in said)


def test_a_removal_that_would_hold_up_other_writes_is_refused_unless_it_cannot_be_split(servers):
    each = np.arange(400_000)
    graph = imported(servers(1).up(), None, {"src": each % 2 + 1, "dst": each * 0}, partitions=1)
    with pytest.raises(shoal.InvalidArgument, match="may go at once: split the write"):
        graph.write(remove={"src": [1, 2], "dst": [0, 0]})
    graph.write(remove={"src": [1], "dst": [0]})
    assert graph.degree([0, 1, 2]).tolist() == [200_000, 0, 200_000]


@pytest.mark.parametrize("how", ["imported", "written", "with times"])
def test_no_list_says_which_erased_node_had_which_link(servers, how):
    def lists_after_erasing(devices):
        cluster, pays = servers(1).up(), {"src": [*range(6)] * 4, "dst": [1] * 24, "t": [0] * 24}
        links, others = {"src": [8, 9], "dst": devices}, {"src": [3, 3], "dst": [1, 2]}
        uses = others if how == "written" else {it: links[it] + others[it] for it in links}
        accounts = [*range(6)] + [8, 9] * (how != "written")
        if how == "with times":
            # These accounts have the same handles as the devices.
            pays, accounts = {"src": [8, 9] * 4, "dst": [1] * 8, "t": [0] * 8}, [8, 9, 3]
            uses |= {"t": [1, 1, 2, 2]}
        nodes = {"account": {"id": accounts}, "device": {"id": [1, 2]}}
        options = {"time": "t", "partitions": 1, "partitioner": "hash"}
        graph = imported(cluster, nodes, {PAYS: pays, USES: uses}, **options)
        if how == "written":
            graph.write(edges={USES: links | {"known_at": [5, 5]}}, create_missing=True)
        pin = graph.snapshot().pin("before")
        graph.erase(("account", [8, 9]), timeout=PATIENCE)
        replay = pin.sample(("device", [1]), {USES: [-1]}, input_time=9, allow_erased=True)
        assert (replay["account"].n_id.tolist(), replay.erased) == ([3], 1)
        files = cluster.data(0).glob("graphs/*/replicas/*/[0-9]*/neighbors.*")
        return sorted(it.read_bytes() for it in files)

    with ThreadPoolExecutor() as pool:
        first, second = pool.map(lists_after_erasing, [[1, 2], [2, 1]])
    assert first == second != []


def test_the_link_of_a_node_that_was_imported_with_a_time_goes_with_the_last_epoch_that_had_it(
    servers,
):
    def erase(devices):
        cluster = servers(1, "--retention", "1s").up()
        accounts = {"id": [1, 2, 3, 8, 9], "t": [0, 0, 0, 4, 5]}
        edges = {PAYS: {"src": [1, 2, 3] * 4, "dst": [1] * 12, "t": [6] * 12}}
        edges[USES] = {"src": [8, 9, 3, 3], "dst": [*devices, 1, 2]}
        options = {"time": "t", "partitions": 1, "partitioner": "hash"}
        graph = imported(cluster, {"account": accounts}, edges, **options)
        pin = graph.snapshot().pin("before")
        graph.erase(("account", [8, 9]), timeout=PATIENCE)
        replay = pin.sample(("device", [1]), {USES: [-1]}, input_time=3)
        assert replay["account"].n_id.tolist() == [3]
        graph.unpin("before")
        return cluster

    def lists(cluster):
        files = cluster.data(0).glob("graphs/*/replicas/*/[0-9]*/neighbors.*")
        with suppress(FileNotFoundError):
            return {it.name: it.read_bytes() for it in files}

    def are_alike():
        first, second = map(lists, clusters)
        return first and second and sorted(first.values()) == sorted(second.values())

    with ThreadPoolExecutor() as pool:
        clusters = list(pool.map(erase, [[1, 2], [2, 1]]))
    eventually(are_alike)


def test_an_idle_nodes_edge_goes_although_a_pin_has_its_time(servers):
    cluster, many, mark = servers(1, "--retention", "1s").up(), 9000, b"amount-to-forget"
    ones, own = np.ones((many, 64), np.float32), np.ones((1, 64), np.float32)
    own[0, :4] = np.frombuffer(mark, np.float32)
    edges = {"src": [1] * many, "dst": [2] * many, "t": np.arange(many) % 10 + 1, "a": ones}
    options = {"edge_attr": "a", "window": 100, "drop_idle": True, "partitions": 1}
    graph = imported(cluster, None, edges, time="t", **options)

    def pay(day, count):
        graph.write(src=[1] * count, dst=[2] * count, time=[day] * count, edge_attr=ones[:count])

    def holders(kind):
        files = cluster.data(0).glob(f"graphs/*/replicas/*/[0-9]*/{kind}*")
        with suppress(FileNotFoundError):
            return [it for it in files if mark in it.read_bytes()]

    graph.snapshot().pin("run")
    graph.write(src=[7], dst=[2], time=[10], edge_attr=own, create_missing=True)
    for day in 30, 60:
        pay(day, many)
    eventually(lambda: holders("segment"))
    for day in range(90, 300, 30):
        pay(day, many)
    # Other erasures make the server save its nodes, and so forget the idle one.
    for day in 301, 302:
        time.sleep(2)
        pay(day, 1)
        graph.erase([day], timeout=PATIENCE)
    graph.erase([7], timeout=PATIENCE)
    eventually(lambda: holders("") == [])
    assert graph.snapshot("run").degree([2]).tolist() == [many]
