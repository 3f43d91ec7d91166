"""Types and relations that are added to a live graph: docs/types.md."""

import itertools
import pickle
import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import shoal
from backups import back_up, following, restore, wait_for_backup
from batch_parts import parts, parts_of_reply
from cluster import BIN, Cluster, eventually, has_ended, run
from story import newest

PAYS, PAID = ("account", "pays", "merchant"), ("merchant", "rev_pays", "account")
USES, USED = ("account", "uses", "device"), ("device", "rev_uses", "account")
LIKES, LIKED = ("account", "likes", "merchant"), ("merchant", "rev_likes", "account")
HOLDS = ("card", "holds", "account")
ACCOUNTS = {"id": np.arange(12), "x": np.arange(24, dtype=np.float32).reshape(12, 2)}
PAYMENTS = {"src": np.arange(24) % 12, "dst": np.arange(24) % 5, "ts": np.arange(24)}
NO_EDGES = {name: np.empty(0, np.int64) for name in ("src", "dst", "ts")}
NAMES = (f"added-{it}" for it in itertools.count())


def imported(cluster: Cluster, name: str | None = None, **options: Any) -> shoal.Graph:
    name, options = name or next(NAMES), {"time": "ts", "partitions": 2} | options
    shoal.import_graph(
        cluster.address, {"account": ACCOUNTS}, {PAYS: PAYMENTS}, name=name, **options
    )
    return cluster.connect(graph=name)


def command(cluster: Cluster, graph: shoal.Graph | str, *words: Any, **options: Any) -> str:
    name = graph if isinstance(graph, str) else graph._settings["graph"]
    return run(BIN / "shoal", *words, "--cluster", cluster.address, "--graph", name, **options)


def connect_again(cluster: Cluster, graph: shoal.Graph) -> shoal.Graph:
    return cluster.connect(graph=graph._settings["graph"])


@pytest.fixture(scope="module")
def shared(tmp_path_factory: Any) -> Any:
    with Cluster(tmp_path_factory.mktemp("added"), 1) as cluster:
        yield cluster


def contents(batch: Any) -> dict[Any, Any]:
    """Every array of a batch, by its table."""
    both = batch.nodes | batch.edges
    names = "n_id", "batch", "edge_index", "time", "edge_attr", "e_id"
    return {
        key: [np.asarray(getattr(it, name, None)).tolist() for name in names]
        + [{name: rows.tobytes() for name, rows in getattr(it, "features", {}).items()}]
        for key, it in both.items()
    }


def without_empty(batch: Any) -> dict[Any, Any]:
    """The same for the tables that have any node or edge."""
    return {key: it for key, it in contents(batch).items() if it[0] or any(it[2] or ())}


def observe(reader: Any, keys: list[Any]) -> list[Any]:
    """Batches from all nodes of each end of these relations, with and without a time."""
    seen, fanouts = [], dict.fromkeys(keys, (3, 2))
    for of in sorted({end for key in keys for end in key[::2]}):
        seeds = of, np.sort(np.concatenate([np.empty(0, np.int64), *reader.ids(of)]))
        past = {"input_time": reader.clock, "time_window": 20, "missing": "zeros"}
        seen += [without_empty(reader.sample(seeds, fanouts, 3, **how)) for how in ({}, past)]
        if USES in keys:
            seen.append(without_empty(reader.sample(seeds, {USES: [2]}, 4, weight_attr="trust")))
    return seen


class Twins:
    """A graph that gets its tables one by one, and one that was imported with all of them empty."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.random, self.now = cluster, np.random.default_rng(seed), 24
        self.has_feeds, self.writes = seed % 2 == 1, {"a": 0, "b": 0}
        options = {"time": "ts", "drop_idle": True, "max_jump": 1000, "partitions": 2}
        self.live = imported(cluster, "default", window=40, **options)
        empty = np.empty(0, np.int64)
        nodes = {"account": ACCOUNTS, "merchant": None}
        nodes["device"] = {"id": np.empty(0, str), "x": np.empty((0, 3), np.float16)}
        edges = {PAYS: PAYMENTS, USES: NO_EDGES | {"dst": np.empty(0, str)}}
        edges[USES] |= {"trust": np.empty(0, np.float32), "e": empty}
        edges |= {LIKES: NO_EDGES, HOLDS: NO_EDGES}
        options |= {"window": {PAYS: 40, USES: 25, LIKES: 40, HOLDS: 40}, "directed": {HOLDS: True}}
        options |= {"edge_attr": {USES: ["trust"]}, "weight": {USES: "trust"}}
        options |= {"edge_id": {USES: "e"}, "string_ids": {"device": True}}
        shoal.import_graph(cluster.address, nodes, edges, name="twin", **options)
        self.twin, self.operator = cluster.connect(graph="twin"), cluster.connect()
        self.forward, self.has_risk = [PAYS], False
        for graph in (self.live, self.twin) if self.has_feeds else ():
            graph.set_feeds(["a", "b"], idle_after="1h")

    @property
    def keys(self) -> list[Any]:
        reverses = {PAYS: [PAID], USES: [USED], LIKES: [LIKED], HOLDS: []}
        return [it for key in self.forward for it in (key, *reverses[key])]

    def add(self, key: Any) -> None:
        if key == USES:
            self.operator.add_node_type("device", 3, "float16", string_ids=True)
            self.operator.add_edge_type(
                key, edge_attr=["trust"], weight="trust", edge_id=True, window=25
            )
        elif key == HOLDS:
            command(self.cluster, "default", "add-type", "--node-type", "card")
            command(self.cluster, "default", "add-type", "--edge-type", ",".join(key), "--directed")
        else:
            self.operator.add_edge_type(key)
        self.forward.append(key)

    def ids(self, node_type: str, count: int) -> list[Any]:
        ids = self.random.choice(12, count, replace=False).tolist()
        return [f"phone-{it}" for it in ids] if node_type == "device" else ids

    def write(self) -> None:
        """Both feeds write to every table. The first is ahead of the clock until the second has."""
        for feed in "ab":
            edges, nodes, remove = {}, {}, {}
            for key in self.forward:
                # No two edges have one time, so a copy's lists are in the same order.
                times = self.now + 1 + (feed == "b") + 2 * np.arange(2)
                edges[key] = {"src": self.ids(key[0], 2), "dst": self.ids(key[2], 2), "time": times}
            self.now += 4 * (feed == "b" or not self.has_feeds)
            if USES in edges:
                at = edges[USES]["time"]
                edges[USES] |= {"edge_attr": self.random.random(2, np.float32), "e_id": at}
                rows = self.random.random((2, 3)).astype(np.float16)
                nodes["device"] = {"ids": self.ids("device", 2), "x": rows, "row_time": at[0]}
                if self.has_risk:
                    nodes["device"]["features"] = {"risk": np.float32(rows[:, :1])}
                ends = {"src": self.ids("account", 6), "dst": self.ids("device", 6)}
                remove[USES] = ends | {"known_at": at[1]}
            count = self.writes[feed] = self.writes[feed] + 1
            mark = feed, str(count - 1) if count > 1 else "", str(count)
            for graph in self.live, self.twin:
                graph.write(
                    nodes=nodes, edges=edges, remove=remove, bookmark=mark, create_missing=True
                )

    def compare(self) -> list[Any]:
        seen = observe(newest(self.live), self.keys)
        assert seen == observe(newest(self.twin), self.keys)
        return seen


def wipe(cluster: Cluster, server: int) -> None:
    eventually(lambda: has_ended(cluster.servers[server]["pid"]))
    shutil.rmtree(cluster.servers[server]["data"])


def have_the_same_files(cluster: Cluster) -> bool:
    with suppress(FileNotFoundError):
        folders = (Path(it["data"]) for it in cluster.servers)
        found = (sorted(it.glob("graphs/*/replicas/*/[0-9]*/manifest")) for it in folders)
        (manifests, *others) = {tuple(map(Path.read_bytes, own)) for own in found}
        return bool(manifests) and not others
    return False


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
@pytest.mark.parametrize("seed", [0, 1])
def test_tables_that_are_added_under_faults_are_as_if_imported_empty(
    start_cluster: Any, tmp_path: Path, seed: int
) -> None:
    cluster = start_cluster(3)
    twins, reader, stop = Twins(cluster, seed), cluster.connect(), threading.Event()
    live, random, pinned = twins.live, twins.random, {}

    def train() -> list[Any]:
        loader = shoal.Loader(
            reader, [3, 2], ("account", range(12)), batch_size=6, skip_unknown=True
        )
        batches = []
        while not stop.wait(0.1):
            batches += list(loader)
        return batches

    with ThreadPoolExecutor() as pool, following(cluster, tmp_path / "followed"):
        job = pool.submit(train)
        try:
            wait_for_backup(cluster, 1)
            for step, at in enumerate(random.permutation(3)):
                twins.write()
                pin = newest(live).pin(f"before-{step}")
                pinned[f"before-{step}"] = (
                    twins.keys,
                    twins.compare(),
                    contents(pin.sample(("account", []), [2])),
                )
                away = int(random.integers(3))
                cluster.kill(away)
                twins.add([USES, LIKES, HOLDS][at])
                twins.write()
                if step == 1:
                    wipe(cluster, away)
                cluster.restart_the_dead()
                twins.write()
                eventually(lambda: cluster.status()["healthy"])
        finally:
            stop.set()
        batches = job.result()
        for graph in twins.operator, twins.twin:
            graph.add_features("risk", 1, node_type="device")
        twins.has_risk = True
        for _ in range(4):
            twins.write()
        seen = twins.compare()
        wait_for_backup(cluster, newest(live).epoch)

    assert (live.node_types[:2], sorted(live.edge_types)) == (
        ["account", "merchant"],
        sorted(twins.keys),
    )
    assert (live.window, live.horizon) == (twins.twin.window, twins.twin.horizon)
    assert live.feature_names == twins.twin.feature_names
    assert {(*it.nodes, *it.edges) for it in batches} == {("account", "merchant", PAYS, PAID)}
    for batch in batches[:: len(batches) // 8 + 1]:
        seeds = "account", batch["account"].n_id[: batch.batch_size]
        again = live.snapshot(batch.epoch).sample(seeds, [3, 2], batch.seed)
        assert without_empty(again) == without_empty(batch)

    printed = command(cluster, live, "export", "--out", tmp_path / "export")
    command(cluster, "copy", "import", *printed.split("ADDRS")[1].split())
    restored = restore(cluster, tmp_path / "followed", "restored")
    for graph in live, restored:
        for name, (keys, then, empty) in pinned.items():
            assert observe(graph.snapshot(name), keys) == then
            assert contents(graph.snapshot(name).sample(("account", []), [2])) == empty
    for graph in live, restored, cluster.connect(graph="copy"):
        assert observe(newest(graph), twins.keys) == seen
        batch = graph.sample(("account", range(12)), [-1, -1], missing="zeros")
        assert [key for key, it in batch.edges.items() if it.edge_index.size] == [PAYS, PAID]
        assert list(batch.edges) == live.edge_types
        for fanouts, has_likes in ([-1], False), ({PAID: [-1], LIKES: [0]}, True):
            batch = graph.sample(("account", next(graph.ids("account"))), fanouts, induced=True)
            assert bool(batch[LIKES].edge_index.size) == has_likes

    for graph in live, twins.twin:
        # An erasure would wait for the slower feed.
        graph.set_feeds([])
        assert graph.erase(("device", [f"phone-{it}" for it in range(4)]), wait=False).found
        assert graph.erase(("account", [0, 1]), wait=graph is live and seed == 0).found
    twins.write()
    seen = twins.compare()
    eventually(lambda: have_the_same_files(cluster))
    cluster.kill(0, 1, 2)
    cluster.restart_the_dead()
    assert observe(newest(cluster.connect()), twins.keys) == seen


def test_a_connection_that_has_not_heard_finds_the_new_tables(shared: Cluster, call: Any) -> None:
    graph = imported(shared)
    old, pin = (connect_again(shared, graph) for _ in itertools.count()), graph.snapshot()
    writer, sampler, lister, counter, scorer, eraser = itertools.islice(old, 6)
    header = {"shoal-graph-name": graph._settings["graph"]}
    account = {"type": "account", "ids": [1]}
    before = call(shared.address, "Sample", header, seeds=[account], fanouts=[2], seed=1)
    first = graph.add_node_type("device", columns=["age"], string_ids=True)
    assert graph.add_edge_type(USES, edge_attr=["trust"], window=10) == first + 1
    edge = {"src_type": "account", "relation": "uses", "dst_type": "device"}
    logins = edge | {"src": [1], "dst_names": ["tablet"], "time": [30], "edge_attr": bytes(4)}
    call(shared.address, "Write", header, key="k", edges=[logins], create_missing=True)
    rows = {"ids": ["phone"], "features": {"x": {"age": [7.0]}}}
    edges = {USES: {"src": [1], "dst": ["phone"], "time": 31, "edge_attr": [0.5]}}
    epoch = writer.write(nodes={"device": rows}, edges=edges).epoch

    batch = sampler.sample(("account", [1]), {USED: [-1]}, 1, min_epoch=epoch)
    assert sampler.names(("device", batch["device"].n_id)) == ["tablet", "phone"]
    assert (batch["device"].x.tolist(), batch[USED].time.tolist()) == ([[0], [7]], [30, 31])
    fanouts = [
        edge
        | {"src_type": "device", "relation": "rev_uses", "dst_type": "account", "fanouts": [-1]}
    ]
    asked = {"seeds": [account], "seed": 1, "min_epoch": epoch}
    reply = call(shared.address, "Sample", header, relation_fanouts=fanouts, **asked)
    assert parts_of_reply(reply) == parts(sampler, batch)
    listed = call(shared.address, "Sample", header, fanouts=[2], **asked)
    assert [it.src for it in listed.edges] == [*(it.src for it in before.edges), [], []]
    replay = call(shared.address, "Sample", header, seeds=[account], fanouts=[2], seed=1, epoch=1)
    assert parts_of_reply(replay) == parts_of_reply(before)
    assert lister.edge_types == [PAYS, PAID, USES, USED]
    assert counter.degree(("device", ["phone"]), "uses").tolist() == [1]
    pair = scorer.sample_pairs(
        [1], ["phone"], {USED: [2]}, time=32, edge_type=USES, min_epoch=epoch
    )
    assert pair[USED].time.tolist() == [30, 31]

    assert (pin.node_types, pin.window) == (["account", "merchant"], {PAYS: None, PAID: None})
    with pytest.raises(shoal.InvalidArgument, match="no edge type"):
        pin.sample(("account", [1]), {USED: [2]})
    with pytest.raises(shoal.InvalidArgument, match="no node type"):
        graph.snapshot(1).features(("device", ["phone"]))
    with pytest.raises(Exception, match=f"added in epoch {first + 1}"):
        call(
            shared.address, "Sample", header, seeds=[account], relation_fanouts=fanouts, epoch=first
        )
    assert eraser.erase(("device", ["phone"]), wait=False).found == 1


def test_running_jobs_keep_their_tables(shared: Cluster) -> None:
    pytest.importorskip("torch")
    from shoal.torch import NeighborLoader, to_data

    graph = imported(shared)
    job, seeds = connect_again(shared, graph), ("account", range(12))
    loaders = [
        NeighborLoader(job, [2, 2], input_nodes=seeds, batch_size=4, seed=1) for _ in range(2)
    ]
    expected, running = list(loaders[0]), iter(loaders[1])
    batches = [next(running)]
    graph.add_node_type("device", 4)
    graph.add_edge_type(USES)
    epoch = graph.add_edge_type(LIKES)
    scored = job.sample_pairs([1], [1], [2], edge_type=("account", "merchant"), min_epoch=epoch)
    batches += [*running, *loaders[1], *pickle.loads(pickle.dumps(loaders[1])), to_data(scored)]
    assert all(it.metadata() == (["account", "merchant"], [PAYS, PAID]) for it in batches)
    for batch, same in zip(batches, expected, strict=False):
        assert batch[PAID].edge_index.equal(same[PAID].edge_index)
    assert list(scored.edges) == job.edge_types
    (later,) = NeighborLoader(job, [2], input_nodes=seeds, batch_size=12)
    assert later.metadata() == (job.node_types, job.edge_types)


def test_an_ingest_fills_them_and_a_longer_window_is_the_graphs(
    shared: Cluster, tmp_path: Path
) -> None:
    graph = imported(shared, window=30)
    graph.set_window(40)
    command(shared, graph, "add-type", "--node-type", "device", "--features", "age", "--string-ids")
    command(
        shared,
        graph,
        "add-type",
        "--edge-type",
        ",".join(USES),
        "--edge-attr",
        "trust",
        "--window",
        90,
    )
    graph.add_edge_type(LIKES)
    (tmp_path / "devices.csv").write_text("id,ts,age\nphone,24,3\n")
    (tmp_path / "logins.csv").write_text("src,dst,ts,trust\n1,phone,25,0.5\n")
    files = "--nodes", tmp_path / "devices.csv", "--edges", tmp_path / "logins.csv"
    types = "--node-type", "device", "--edge-type", ",".join(USES)
    command(shared, graph, "ingest", "--name", "logins", *types, *files)
    for time in range(40, 101, 10):
        graph.write(edges={LIKES: {"src": [1], "dst": [1], "time": time}})
    assert [graph.window[it] for it in (PAYS, USES, LIKES)] == [40, 90, 90]
    batch = graph.sample(("account", [1]), {PAID: [-1], USED: [-1]})
    assert (batch["device"].x.tolist(), batch[USED].time.tolist()) == ([[3]], [25])
    assert batch[PAID].time.size == 0

    printed = command(shared, graph, "export", "--out", tmp_path / "export")
    command(shared, "heir", "import", *printed.split("ADDRS")[1].split())
    graph.add_node_type("card")
    swap = BIN / "shoal", "swap", "--cluster", shared.address, graph._settings["graph"]
    with pytest.raises(AssertionError, match="--force"):
        run(*swap, "heir")
    printed = command(shared, graph, "export", "--out", tmp_path / "later")
    command(shared, "whole", "import", *printed.split("ADDRS")[1].split())
    run(*swap, "whole")
    with pytest.raises(shoal.Unavailable, match="swapped"):
        graph.add_node_type("late")


def test_a_graph_without_times_takes_them_and_is_restored(shared: Cluster, tmp_path: Path) -> None:
    graph = imported(shared, time=None)
    back_up(shared, tmp_path, "--graph", graph._settings["graph"])
    graph.add_node_type("device", string_ids=True, name_bytes=100)
    graph.add_edge_type(USES, repeats="merge")
    graph.write(edges={USES: {"src": [1, 1], "dst": ["p" * 100] * 2}}, create_missing=True)
    back_up(shared, tmp_path, "--graph", graph._settings["graph"])
    copy = restore(shared, tmp_path, "untimed")
    copy.write(edges={USES: {"src": [1, 2], "dst": ["p" * 100, "new"]}}, create_missing=True)
    assert copy.degree(("device", ["p" * 100, "new"]), USES).tolist() == [1, 1]
    assert restore(shared, tmp_path, "first", "--epoch", 1).node_types == ["account", "merchant"]
    with pytest.raises(shoal.InvalidArgument, match="no window"):
        graph.add_edge_type(LIKES, window=5)
    with pytest.raises(shoal.InvalidArgument, match="up to 100 bytes"):
        graph.add_node_type("card", string_ids=True, name_bytes=200)


def test_mistakes_change_nothing(shared: Cluster) -> None:
    graph = imported(shared)
    plain = shoal.import_graph(shared.address, edges={"src": [1], "dst": [2]}, name="plain")
    graphs = graph_folders(shared)
    for mistake, message in [
        (lambda: plain.add_node_type("device", string_ids=True), "has no types"),
        (lambda: graph.add_node_type("account", string_ids=True), "already"),
        (lambda: graph.add_node_type("d" * 300), "not a name"),
        (lambda: graph.add_node_type("device", -1), "dim"),
        (lambda: graph.add_node_type("device", name_bytes=8), "string_ids"),
        (lambda: graph.add_edge_type(PAID), "already"),
        (lambda: graph.add_edge_type(USES), 'no node type "device"'),
        (lambda: graph.add_edge_type("likes"), "three names"),
        (lambda: graph.add_edge_type(LIKES, weight="stars"), "must be an attribute"),
        (lambda: graph.add_edge_type(LIKES, edge_attr=["a", "a"]), "twice"),
        (lambda: graph.add_edge_type(LIKES, repeats="merge"), "cannot be merged"),
        (lambda: graph.add_edge_type(LIKES, window=0), "window"),
    ]:
        with pytest.raises(shoal.InvalidArgument, match=message):
            mistake()
    assert (newest(graph).epoch, graph_folders(shared)) == (1, graphs)


def graph_folders(cluster: Cluster) -> list[Path]:
    """The folders of a cluster's graphs, with those of their string ids."""
    return sorted(cluster.folder.glob("server-0/graphs/*"))


@pytest.fixture
def earlier(start_cluster: Any, monkeypatch: Any) -> Cluster:
    """A cluster of level 1."""
    monkeypatch.setenv("SHOAL_POSE_AS_LEVEL", "1")
    cluster = start_cluster(1)
    monkeypatch.delenv("SHOAL_POSE_AS_LEVEL")
    if cluster.status()["format_level"] > 1:
        pytest.skip("only a debug build can pose")
    return cluster


def test_a_cluster_of_an_earlier_level_refuses_them(earlier: Cluster) -> None:
    graph = imported(earlier)
    for string_ids in False, True:
        with pytest.raises(shoal.InvalidArgument, match="shoal upgrade"):
            graph.add_node_type("device", string_ids=string_ids)


OLDER_JOB = """
import pickle, sys, shoal
graph = shoal.connect(sys.argv[1], 60, graph=sys.argv[2])
print(flush=True)
epoch = int(input())
for it in graph, pickle.loads(pickle.dumps(graph)):
    batch = it.sample(("account", [1]), [-1], min_epoch=epoch)
    print(*batch.nodes, len(batch["merchant"].n_id))
try:
    shoal.connect(sys.argv[1], 60, graph=sys.argv[2])
except shoal.Unavailable as error:
    print(error)
"""


@pytest.mark.usefixtures("earlier")  # It shows that this build can pose.
def test_a_job_of_an_earlier_level_goes_on_but_no_new_one_begins(
    shared: Cluster, monkeypatch: Any
) -> None:
    graph = imported(shared, window=100)
    monkeypatch.setenv("SHOAL_POSE_AS_LEVEL", "1")
    words = [sys.executable, "-c", OLDER_JOB, shared.address, graph._settings["graph"]]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as job:
        assert job.stdout is not None
        job.stdout.readline()
        graph.add_node_type("device")
        graph.add_edge_type(USES, window=200)
        edges = {key: {"src": [1], "dst": [9], "time": 30} for key in (PAYS, USES)}
        epoch = graph.write(edges=edges, create_missing=True).epoch
        *batches, refusal = job.communicate(f"{epoch}\n")[0].splitlines()
    assert batches == ["account merchant 3"] * 2
    assert "upgrade the client" in refusal
