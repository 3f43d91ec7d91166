"""Erasing nodes. Their rows, attributes and strings are planted, and sought in all files."""

import json
import os
import shlex
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow.parquet
import pytest

import shoal
import story
from cluster import BIN, PATIENCE, eventually, run

PAYS = ("account", "pays", "merchant")
NODES, HUB = 60, 0
ROW, AMOUNT, NAME = b"row-kept", b"amt-kept", "a-name-to-forget"


def marked(mark, is_secret):
    return np.where(np.asarray(is_secret)[:, None], np.frombuffer(mark, np.float32), np.float32(1))


def holders(folder, *marks):
    """The files that have any of these bytes."""

    def holds(path):
        try:
            contents = path.read_bytes() if path.is_file() else b""
        except FileNotFoundError:
            return False
        return any(it in contents for it in marks)

    # Unlike `rglob`, `walk` goes on if a server deletes a folder meanwhile.
    paths = (Path(inner, it) for inner, _, names in os.walk(folder) for it in names)
    return [str(it) for it in paths if holds(it)]


def payments(first, count=400):
    rng = np.random.default_rng(first)
    src, dst = (rng.random((2, count)) ** 2 * NODES).astype(np.int64)
    attributes = marked(AMOUNT, (src == HUB) | (dst == HUB))
    return {"src": src, "dst": dst, "time": first + np.arange(count), "edge_attr": attributes}


def load(cluster, **options):
    ids = np.arange(NODES)
    nodes = {"id": ids, "x": marked(ROW, ids == HUB)}
    options |= {"edge_attr": "edge_attr", "partitions": 3}
    return shoal.import_graph(cluster.address, nodes, payments(0), **options)


def write(graph, first, is_timed=False):
    edges = payments(first)
    if not is_timed:
        del edges["time"]
    graph.write(**edges, ids=[HUB], x=marked(ROW, [True]))


def drawn(graph, node, **options):
    batch = graph.sample([node], [2], seed=3, **options)
    return batch.n_id.tolist(), batch.edge_attr.tolist()


def command(name, cluster, *words, **options):
    return run(BIN / "shoal", name, "--cluster", cluster.address, *words, **options)


@pytest.mark.parametrize(
    "options",
    [{}, {"time": "time", "directed": True}, {"time": "time", "window": 900, "drop_idle": True}],
    ids=str,
)
def test_an_erased_hub_is_in_no_file_no_epoch_and_no_cache(start_cluster, options, tmp_path):
    cluster = start_cluster(3)
    graph, other = load(cluster, **options), cluster.connect(same_host=False)
    write(graph, 400, "time" in options)
    pin = graph.snapshot().pin("before")
    old = other.snapshot("before")
    before = {node: drawn(old, node) for node in range(1, NODES)}
    past = {"input_time": 700, "time_window": 400} if "time" in options else {}
    for _ in range(5):
        assert HUB in other.sample(np.arange(1, NODES), [-1, 2], **past).n_id
    seeds = {"input_nodes": np.arange(1, NODES), "prefetch": 8}
    loops = [iter(shoal.Loader(it, [-1], allow_erased=True, **seeds)) for it in (other, old)]
    [next(it) for it in loops]
    assert holders(cluster.folder, ROW)
    assert holders(cluster.folder, AMOUNT)

    erasure = graph.erase([HUB, 999], timeout=PATIENCE)
    assert (erasure.found, erasure.away) == (1, [])
    assert holders(cluster.folder, ROW, AMOUNT) == []
    assert not any(HUB in batch.n_id for loop in loops for batch in loop)
    assert HUB not in other.sample(np.arange(1, NODES), [-1, 2], **past).n_id
    assert graph.num_nodes == NODES - 1 == len(np.concatenate(list(pin.ids())))
    for it in (graph, other, pin, old):
        with pytest.raises(shoal.Erased if it in (pin, old) else shoal.UnknownNode):
            it.features([HUB])
    for node, (nodes, attributes) in before.items():
        if HUB in nodes:
            with pytest.raises(shoal.Erased):
                drawn(old, node)
            assert drawn(old, node, allow_erased=True)[0] == [it for it in nodes if it != HUB]
        else:
            assert drawn(old, node) == (nodes, attributes)
    batch = pin.sample([HUB, 1], [-1], disjoint=True, allow_erased=True)
    assert (batch.erased, batch.n_id[0], set(batch.batch)) == (1, 1, {1})
    everyone = {"input_nodes": np.arange(NODES), "batch_size": NODES, "allow_erased": True}
    with pytest.raises(shoal.Erased):
        list(shoal.Loader(pin, [2], **everyone))
    assert [it.skipped for it in shoal.Loader(pin, [2], skip_unknown=True, **everyone)] == [1]

    command("export", cluster, "--epoch", pin.epoch, "--out", tmp_path)
    edges = pyarrow.parquet.read_table(tmp_path / "edges")
    assert len(edges) == graph.num_edges
    assert HUB not in edges["src"].to_pylist() + edges["dst"].to_pylist()

    graph.write(ids=[HUB], x=marked(ROW, [False]))
    assert graph.degree([HUB]).tolist() == [0]
    assert graph.features([HUB]).x.tolist() == [[1, 1]]
    cluster.kill(0, 1, 2)
    cluster.restart_the_dead()
    eventually(lambda: cluster.status()["healthy"])
    assert graph.sample([HUB], [-1]).x.tolist() == [[1, 1]]
    assert len(edges) == graph.num_edges


def test_a_server_that_was_away_erases_before_it_is_healthy(start_cluster):
    cluster = start_cluster(3)
    graph = load(cluster)
    write(graph, 400)
    cluster.kill(2)
    assert graph.erase([HUB], timeout=PATIENCE).away == [cluster.address.split(",")[2]]
    assert holders(cluster.folder, ROW)
    assert "eras" in str(cluster.status()["problems"])
    cluster.restart_the_dead()
    eventually(lambda: cluster.status()["healthy"])
    assert holders(cluster.folder, ROW, AMOUNT) == []


def test_erasures_that_come_often_starve_neither_each_other_nor_reads_and_writes(start_cluster):
    graph, is_done = load(start_cluster(3)), threading.Event()

    def erase_more():
        while not is_done.is_set():
            edge = {"src": [1000], "dst": [3], "edge_attr": marked(AMOUNT, [False])}
            graph.write(**edge, create_missing=True, timeout=PATIENCE)
            assert graph.erase([1000], wait=False, timeout=PATIENCE).found == 1

    def work():
        while not is_done.is_set():
            edges = {"src": [1] * 500, "dst": [2] * 500, "edge_attr": marked(AMOUNT, [False] * 500)}
            graph.write(**edges, timeout=PATIENCE)
            graph.sample([3], [-1, 2], timeout=PATIENCE)

    with ThreadPoolExecutor() as pool:
        running = [pool.submit(it) for it in (erase_more, work)]
        try:
            graph.erase([HUB], timeout=2 * PATIENCE)
        finally:
            is_done.set()
        [it.result() for it in running]


@pytest.mark.parametrize("options", [{}, {"window": 99, "drop_idle": True}], ids=str)
def test_a_string_goes_with_its_last_node(start_cluster, options):
    cluster, later = start_cluster(3), NAME[::-1]
    pays = {"src": [NAME, "shop", "bob"], "dst": ["shop"] * 3, "time": [1, 2, 3]}
    graph = shoal.import_graph(cluster.address, edges={PAYS: pays}, time="time", **options)
    edge = {"src": [later], "dst": ["shop"], "time": [4]}
    graph.write(edges={PAYS: edge}, create_missing=True, key="once")
    pin, strings = graph.snapshot().pin("before"), (NAME.encode(), later.encode())
    assert all(holders(cluster.folder, it) for it in strings)

    def payers():
        batch = graph.sample(("merchant", ["shop"]), [-1], features=False)
        return graph.names(("account", batch["account"].n_id))

    ids = f"{NAME}\n{later}\nshop\nnobody\n"
    assert "3 of these 4" in command("erase", cluster, "--node-type", "account", "-", input=ids)
    assert holders(cluster.folder, *strings) == []
    eventually(lambda: payers() == ["bob"])
    with pytest.raises(shoal.Erased):
        pin.sample(("account", [NAME]), [1], features=False)
    with pytest.raises(shoal.UnknownNode, match="nobody"):
        pin.sample(("account", ["nobody"]), [1], features=False)

    # Neither a write that is refused nor one that comes again stores a string.
    with pytest.raises(shoal.UnknownNode):
        graph.write(edges={PAYS: edge})
    line = f'{{"src": "{later}", "dst": "shop", "time": 5}}\n'
    with pytest.raises(AssertionError, match="the graph has no"):
        command("ingest", cluster, "--name", "feed", "--edge-type", ",".join(PAYS), input=line)
    graph.write(edges={PAYS: edge}, create_missing=True, key="once")
    assert (payers(), holders(cluster.folder, *strings)) == (["bob"], [])

    graph.write(edges={PAYS: edge}, create_missing=True)
    assert payers() == ["bob", later]


def test_a_repeat_through_grpc_stores_no_erased_string(start_cluster, call):
    cluster = start_cluster(1)
    graph = shoal.import_graph(cluster.address, edges={"src": ["a" * 20], "dst": ["shop"]})
    edge = {"src_names": [NAME], "dst_names": ["shop"], "create_missing": True}
    first = call(cluster.address, "Write", key="once", **edge).epoch
    assert graph.erase([NAME], timeout=PATIENCE).found == 1
    assert call(cluster.address, "Write", key="once", **edge).epoch == first
    assert holders(cluster.folder, NAME.encode()) == []
    anew = graph.snapshot(call(cluster.address, "Write", key="anew", **edge).epoch)
    assert anew.names(anew.sample([NAME], [-1]).n_id) == [NAME, "shop"]


@pytest.mark.parametrize("is_file", [False, True])
def test_an_ingest_creates_anew_a_node_that_is_erased_after_its_record_was_read(
    start_cluster, tmp_path, is_file
):
    cluster, count = start_cluster(1), 150
    pays = {"src": [NAME, "bob"], "dst": ["shop"] * 2, "time": [0, 0]}
    # With this limit, each record is a write of its own.
    graph = shoal.import_graph(cluster.address, edges=pays, time="time", max_jump=1)
    records = [{"src": "bob", "dst": "shop", "time": it} for it in range(1, count + 1)]
    records[-1]["src"] = NAME
    (tmp_path / "lines").write_text("".join(json.dumps(it) + "\n" for it in records))
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(records), tmp_path / "pays.parquet")
    words = [BIN / "shoal", "ingest", "--cluster", cluster.address, "--name", "feed"]
    words += ["--create-missing", *(["--edges", tmp_path / "pays.parquet"] if is_file else [])]
    with (tmp_path / "lines").open() as lines, subprocess.Popen(words, stdin=lines) as ingest:
        eventually(lambda: graph.bookmark("feed"))
        ingest.send_signal(signal.SIGSTOP)
        try:
            is_early = int(command("ingest", cluster, "--name", "feed", "--count")) < count - 1
            graph.erase([NAME], wait=False, timeout=PATIENCE)
        finally:
            ingest.send_signal(signal.SIGCONT)
    assert ingest.returncode == 0
    newest = story.newest(graph)
    assert newest.degree(["bob"]).tolist() == [count]
    assert not is_early or newest.sample([NAME], [-1]).time.tolist() == [count]


@pytest.mark.filterwarnings("ignore::shoal.LagWarning")
def test_a_graph_that_was_swapped_out_erases_without_waiting_for_its_feeds(start_cluster, tmp_path):
    cluster = start_cluster(1)
    nodes = {"id": [NAME, "bob", "shop"], "x": marked(ROW, [True, False, False])}
    pays = {"src": [NAME, "bob"], "dst": ["shop"] * 2, "time": [0, 0]}
    job = shoal.import_graph(cluster.address, nodes, pays, time="time", window=99, drop_idle=True)
    job.set_feeds(["fast", "slow"], idle_after="1h")
    job.write(src=[NAME], dst=["bob"], time=[5], bookmark=("fast", "", "1"))
    printed = command("export", cluster, "--out", tmp_path / "export")
    command("import", cluster, "--graph", "next", *shlex.split(printed.splitlines()[-1])[4:])
    command("swap", cluster, "default", "next")
    cluster.connect().write(src=["bob"], dst=["shop"], time=[5], bookmark=("slow", "", "1"))
    cluster.connect().set_feeds([])

    assert "had 1 of these 1" in command("erase", cluster, "--timeout", "1m", NAME)
    assert job.features([NAME]).x.tobytes() == ROW
    assert "had 1 of these 1" in command(
        "erase", cluster, "--graph", "next", "--timeout", "1m", NAME
    )
    assert holders(cluster.folder, ROW, NAME.encode()) == []
    old = story.newest(job)
    assert old.names(old.sample(["shop"], [-1, -1]).n_id) == ["shop", "bob"]
    with pytest.raises(shoal.InvalidArgument, match="swapped out"):
        job.write(src=["bob"], dst=["shop"], time=[7])


@pytest.mark.parametrize("has_dates", [False, True])
def test_the_other_end_of_an_erased_link_stays_in_an_export_too(start_cluster, tmp_path, has_dates):
    cluster, start, day = start_cluster(1), 0, 1
    if has_dates:
        start, day = np.datetime64("2020-01-01", "s"), np.timedelta64(1, "D")
    edges = {PAYS: {"src": [1, 2], "dst": [7, 8], "time": np.array([start] * 2)}}
    edges["account", "owns", "merchant"] = {"src": [1], "dst": [7]}
    options = {"time": "time", "window": {PAYS: 10 * day}, "drop_idle": True}
    graph = shoal.import_graph(cluster.address, edges=edges, **options)
    graph.erase(("account", [1]), wait=False, timeout=PATIENCE)
    printed = command("export", cluster, "--out", tmp_path)
    command("import", cluster, "--graph", "copy", *shlex.split(printed.splitlines()[-1])[4:])
    for it in graph, cluster.connect(graph="copy"):
        for days in range(4, 40, 4):
            it.write(edges={PAYS: {"src": [2], "dst": [8], "time": [start + days * day]}})
        assert sorted(np.concatenate(list(story.newest(it).ids("merchant")))) == [7, 8]


def test_the_servers_finish_an_erasure_whose_caller_and_gateway_died(start_cluster):
    cluster, each = start_cluster(1), np.arange(500_000)
    edges = {"src": np.append(each * 0, 1), "dst": np.append(each % 5000 + 2, 2)}
    graph = shoal.import_graph(cluster.address, edges=edges, partitions=1, partitioner="hash")
    with subprocess.Popen([BIN / "shoal", "erase", "--cluster", cluster.address, "0"]) as caller:
        eventually(lambda: story.newest(graph).epoch > 1)
        cluster.kill(0)
        caller.kill()
    cluster.restart_the_dead()
    eventually(lambda: graph.num_nodes == 5001)
    assert story.newest(graph).degree(np.arange(1, 5002)).sum() == 2


def test_a_restore_ends_only_once_its_files_lack_the_erased_nodes(start_cluster, tmp_path):
    cluster, elsewhere = start_cluster(1), start_cluster(1)
    load(cluster).erase([HUB], wait=False, timeout=PATIENCE)
    command("backup", cluster, "--to", tmp_path)
    assert holders(tmp_path, ROW, AMOUNT)
    command("restore", elsewhere, "--from", tmp_path)
    assert holders(elsewhere.folder, ROW, AMOUNT) == []


def test_a_restore_has_a_string_just_if_it_has_its_node(start_cluster, tmp_path):
    cluster = start_cluster(1)
    graph = shoal.import_graph(cluster.address, edges={"src": [NAME, "ann"], "dst": ["bob"] * 2})
    backup = BIN / "shoal", "backup", "--cluster", cluster.address, "--to", tmp_path

    def has_saved(epoch):
        listed = subprocess.run([*backup[:2], *backup[4:], "--verify"], capture_output=True)
        return f" to {epoch}".encode() in listed.stdout

    with subprocess.Popen([*backup, "--follow"]) as follower:
        try:
            eventually(lambda: has_saved(1))
            before = graph.write(src=["new"], dst=["bob"], create_missing=True).epoch
            between = graph.erase(["ann"], wait=False).epoch
            graph.erase([NAME], wait=False)
            last = graph.write(src=["last"], dst=["bob"], create_missing=True).epoch
            eventually(lambda: has_saved(last))
        finally:
            follower.kill()
    payers = {before: {NAME, "ann", "new"}, between: {NAME, "new"}, last: {"new", "last"}}
    for epoch, expected in payers.items():
        command("restore", cluster, "--from", tmp_path, "--graph", epoch, "--epoch", epoch)
        copy = cluster.connect(graph=str(epoch))
        assert set(copy.names(copy.sample(["bob"], [-1]).n_id[1:])) == expected
        copy.erase([], timeout=PATIENCE)
        for name in {NAME, "ann"} - expected:
            with pytest.raises(shoal.UnknownNode):
                copy.ids_of([name])


@pytest.mark.parametrize("is_directed", [False, True])
def test_draws_are_those_of_a_graph_that_never_had_the_nodes(start_cluster, is_directed):
    """Long sealed lists lose many entries to each of several erasures, and some to removals."""
    cluster, rng, count = start_cluster(1), np.random.default_rng(5), 400_000
    hubs, doomed = np.arange(8), np.arange(100, 400).reshape(6, 50)
    edges = {"src": rng.integers(100, 3000, count), "dst": rng.choice(hubs, count)}
    edges |= {"time": np.arange(count), "amount": rng.random(count, np.float32)}
    options = {"time": "time", "edge_attr": "amount", "weight": "amount", "directed": is_directed}

    def make(name, absent):
        kept = {column: it[~np.isin(edges["src"], absent)] for column, it in edges.items()}
        later = {column: it[-5000:] for column, it in kept.items()}
        first = {column: it[:-5000] for column, it in kept.items()}
        graph = shoal.import_graph(cluster.address, None, first, graph=name, **options)
        later["edge_attr"] = later.pop("amount")[:, None]
        graph.write(**later, timeout=PATIENCE)
        gone = {"src": np.arange(390, 420), "dst": np.zeros(30, int), "known_at": [count] * 30}
        graph.write(remove=gone, timeout=PATIENCE)
        return cluster.connect(graph=name)

    def draws(graph, weights=(None, "amount"), **more):
        found = []
        for past in {}, {"input_time": count - 10}, {"input_time": 9999, "time_window": 5000}:
            for weight in weights:
                batch = graph.sample(hubs, [40], seed=1, weight_attr=weight, **past, **more)
                found.append((batch.n_id[batch.edge_index[0]].tolist(), batch.time.tolist()))
        return found

    graph, pins = make("graph", []), []
    for number, ids in enumerate(doomed):
        pin = story.newest(graph).pin(f"pin{number}")
        pins.append((pin, doomed[number:], draws(pin, [None])))
        draws(pin)
        assert graph.erase(ids, wait=number == 2, timeout=PATIENCE).found == len(ids)
    expected = draws(story.newest(make("twin", doomed)))
    assert list(cluster.folder.rglob("segment*"))

    def check():
        assert draws(graph) == expected
        for pin, erased, before in pins:
            kept = [[it for it in zip(*one, strict=True) if it[0] not in erased] for one in before]
            after = draws(pin, [None], allow_erased=True)
            assert [list(zip(*one, strict=True)) for one in after] == kept
            by_weight = draws(pin, ["amount"], allow_erased=True)
            assert not any(np.isin(one[0], doomed).any() for one in by_weight)
            assert pin.sample(hubs, [1], weight_attr="amount", allow_erased=True).erased
            with pytest.raises(shoal.Erased):
                pin.sample(hubs, [1], weight_attr="amount")

    check()
    graph.erase([], timeout=PATIENCE)
    check()
    cluster.kill(0)
    cluster.restart_the_dead()
    check()


def replays(snapshot, **options):
    """For some reads of the story's shops, the accounts that each holds, and its payments."""
    found, clock = {}, snapshot.clock
    for shop in story.SHOPS + story.OLD_SHOPS:
        for fanouts in [2], [9], [2, 2]:
            for time in None, clock - 9, clock + 5:
                past = {} if time is None else {"input_time": time, "time_window": 20}
                try:
                    batch = snapshot.sample(("shop", [shop]), fanouts, seed=3, **past, **options)
                except (shoal.UnknownNode, shoal.TimeExpired, shoal.Erased) as error:
                    found[shop, len(fanouts), fanouts[0], time] = type(error)
                    continue
                accounts, pays = batch["account"], batch[story.PAYS]
                rows = dict(zip(accounts.n_id.tolist(), map(bytes, accounts.x), strict=True))
                payers = accounts.n_id[pays.edge_index[0]].tolist()
                edges = list(zip(payers, pays.time.tolist(), pays.edge_attr.tolist(), strict=True))
                found[shop, len(fanouts), fanouts[0], time] = rows, edges
    return found


def check_replays(snapshot, before, erased):
    """A replay keeps its bytes unless it held an erased node, which it may then leave out."""
    strict, lenient = replays(snapshot), replays(snapshot, allow_erased=True)
    for read, was in before.items():
        if isinstance(was, type) or not erased & set(was[0]):
            assert strict[read] == lenient[read] == was
            continue
        rows, edges = lenient[read]
        assert strict[read] is shoal.Erased
        assert rows.items() <= {it for it in was[0].items() if it[0] not in erased}
        if read[1] == 1:
            assert edges == [it for it in was[1] if it[0] not in erased]


def newest_payments(graph):
    """Each payment's sum, with its payer and its time. The story's sums are all but unique."""
    snapshot, found = story.newest(graph), set()
    shops = np.concatenate(list(snapshot.ids("shop")))
    for past in {}, {"input_time": snapshot.clock - 5, "time_window": 20}:
        batch = snapshot.sample(("shop", shops), [-1], features=False, **past)
        pays, payers = batch[story.PAYS], batch["account"].n_id
        columns = payers[pays.edge_index[0]], pays.time, pays.edge_attr[:, 0]
        found |= {(bool(past), *it) for it in zip(*(it.tolist() for it in columns), strict=True)}
        assert past or snapshot.degree(("shop", shops), story.PAYS).sum() == len(pays.time)
    return found


@pytest.mark.parametrize("seed", range(int(os.environ.get("SHOAL_ERASING_SEEDS", "2"))))
def test_a_story_goes_on_as_its_twin_does_without_the_nodes(start_cluster, tmp_path, seed):
    """It has feeds, idle nodes, strings, groups, pins and removals, and odd seeds seal history."""
    cluster, elsewhere, length = start_cluster(3), start_cluster(1), 60
    options = {"is_large": seed % 2 == 1, "drops_idle": seed % 3 < 2}
    # With both, a removal may name a node that is about to go idle, and wait for the other feed.
    tale = story.Story(seed, length, **options, removes=not all(options.values()))
    tale.seed += 1000  # Otherwise the rows that it imports have the same bytes as those it writes.
    graph, twin = (tale.load(it.address, "story") for it in (cluster, elsewhere))

    def take(steps):
        for at in steps:
            tale.take(at, graph, cluster.address, "story")
            tale.take(at, twin, elsewhere.address, "story")

    middle = tale.random.randrange(15, 30)
    take(range(middle))
    ids = np.sort(np.concatenate(list(story.newest(graph).ids("account"))))
    ids = np.append(tale.numbers.choice(ids, 2 + len(ids) // 8), graph.ids_of(("account", ["a1"])))
    names, erased = graph.names(("account", ids)), set(ids.tolist())
    before = {pin: replays(graph.snapshot(pin)) for pin in graph.pins}
    had = {it for it in newest_payments(graph) if it[1] in erased}
    command("export", cluster, "--graph", "story", "--out", tmp_path / "before")
    folder = min((tmp_path / "before/nodes").glob("account*"), key=lambda it: "more" in it.name)
    rows = pyarrow.parquet.read_table(folder)
    rows = [it["x"] for it in rows.select(["id", "x"]).to_pylist() if it["id"] in names]
    marks = [np.array(it[:2], np.float32).tobytes() for it in rows[::-1] if any(it)][:20]
    assert holders(cluster.folder, *marks)

    # The erasure waits for the slower feed, so the story must go on meanwhile.
    with ThreadPoolExecutor() as pool:
        erasing = pool.submit(graph.erase, ("account", names), timeout=2 * PATIENCE)
        take(range(middle, length))
        end = max(tale.reached.values())
        for it in cluster, elsewhere:
            command("clock", it, "--graph", "story", "--move-to", end + 1, "--force")
        assert erasing.result().away == []
    assert holders(cluster.folder, *marks) == []

    cluster.kill(0, 1, 2)
    cluster.restart_the_dead()
    eventually(lambda: cluster.status()["healthy"])
    command("backup", cluster, "--graph", "story", "--to", tmp_path / "backup")
    assert holders(tmp_path / "backup", *marks) == []
    command("restore", cluster, "--graph", "copy", "--from", tmp_path / "backup")
    copy, theirs = cluster.connect(graph="copy"), newest_payments(twin)
    ours = newest_payments(graph)
    assert ours == newest_payments(copy)
    assert not ours & had
    assert {it for it in ours if it[1] not in erased} == {
        it for it in theirs if it[1] not in erased
    }
    for pin, was in before.items():
        check_replays(graph.snapshot(pin), was, erased)
        check_replays(copy.snapshot(pin), was, erased)
    assert holders(cluster.folder, *marks) == []
