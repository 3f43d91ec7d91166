"""An import on the servers' machines gives the graph that one machine gives, whatever is killed."""

import contextlib
import json
import os
import signal
import subprocess
import threading
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shoal
from cluster import BIN, eventually
from copies import export, load, refusal
from servers import Servers, command

SMALL = ["--generate", "payments", "--nodes", 8000, "--edges", 300_000, "--dim", 4]
GENERATED = [*SMALL, "--rows", "normal", "--partitions", 5]


@pytest.fixture(scope="module")
def shared(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Servers]:
    """Three servers that may read the inputs in their own folder."""
    folder = tmp_path_factory.mktemp("servers")
    with Servers(folder, 3, "--import-from", folder) as cluster:
        yield cluster.up()


def exported(cluster: Servers, name: str) -> dict[Path, pa.Table]:
    out, _ = export(cluster, name)
    return {it.relative_to(out): pq.read_table(it) for it in out.rglob("*.parquet")}


def assert_is_as_if_imported_here(cluster: Servers, name: str, options: list[Any]) -> None:
    here = ["import", *options, "--workers", "here", "--scratch", cluster.folder, "--json"]
    # An import into a name that is taken succeeds only if every node has the same handle.
    assert json.loads(cluster.must(*here, "--graph", name))["built"] == 0
    cluster.must(*here, "--graph", f"{name}-here")
    tables = exported(cluster, name)
    assert len(tables) > 1
    assert tables == exported(cluster, f"{name}-here")


def assert_left_nothing(cluster: Servers, servers: Sequence[int]) -> None:
    eventually(lambda: not any(workers(cluster, it) for it in servers))
    assert not [it for server in servers for it in cluster.data(server).glob("import-scratch/*/*")]


def workers(cluster: Servers, server: int) -> list[int]:
    children = subprocess.run(
        ["pgrep", "-P", str(cluster.processes[server].pid)], capture_output=True, check=False
    )
    return [int(it) for it in children.stdout.split()]


def with_strings(folder: Path) -> list[Any]:
    ends = np.random.default_rng(0).zipf(1.3, (2, 100_000)) % 5000
    edges = pa.table({"src": [f"n{it}" for it in ends[0]], "dst": [f"n{it}" for it in ends[1]]})
    pq.write_table(edges, folder / "strings.parquet", row_group_size=7000)
    return ["--edges", folder / "strings.parquet", "--directed", "--repeats", "merge"]


KINDS: dict[str, Callable[[Path], list[Any]]] = {
    "waves": lambda _: [*GENERATED, "--disk", "1B"],
    "typed": lambda _: [*GENERATED, "--with-types"],
    "history": lambda _: [*GENERATED, "--with-times", "history", "--row-step", 86_400_000],
    "strings": with_strings,
}


@pytest.mark.parametrize("kind", KINDS)
def test_the_graph_does_not_depend_on_the_workers(shared: Servers, kind: str) -> None:
    options = KINDS[kind](shared.folder)
    done = shared.command("import", *options, "--workers", "servers", "--graph", kind)
    assert done.returncode == 0, done.stderr
    assert "importing on 3 servers" in done.stderr
    assert_left_nothing(shared, shared.all)
    assert_is_as_if_imported_here(shared, kind, options)


@pytest.mark.parametrize(
    ("bad", "said"), [(900, "dst is 900, which is not"), (None, "dst is null")]
)
def test_the_first_bad_row_is_named(shared: Servers, bad: int | None, said: str) -> None:
    pq.write_table(pa.table({"id": range(500)}), shared.folder / "nodes.parquet")
    dst = [bad if row > 30_000 and row % 999 == 0 else row % 499 for row in range(80_000)]
    edges = pa.table({"src": np.arange(80_000) % 500, "dst": dst})
    pq.write_table(edges, shared.folder / "edges.parquet", row_group_size=5000)
    tables = ["--nodes", "nodes.parquet", "--edges", "edges.parquet", "--graph", "bad"]
    complaint = refusal(shared, "import", *tables, "--workers", "servers", cwd=shared.folder)
    assert f"error: edges.parquet, row 30969: {said}" in complaint
    assert "bad" not in shared.must("graphs")
    assert_left_nothing(shared, shared.all)


# These two strings have the same first hash.
TWINS = ["jjmagdlpjokahfoe", "nabaanpbaanlhnkc"]


@pytest.mark.parametrize("has_table", [True, False])
def test_strings_that_collide_stay_apart_on_every_worker(shared: Servers, has_table: bool) -> None:
    names, name = np.array([*TWINS, *(f"n{it}" for it in range(5000))]), f"twins-{has_table}"
    dice = np.random.default_rng(1)
    src, times = dice.integers(0, len(names), 90_000), dice.integers(0, 1000, 90_000)
    dst = (src + dice.integers(1, len(names), len(src))) % len(names)
    edges = pa.table({"src": names[src], "dst": names[dst], "t": times})
    pq.write_table(edges, shared.folder / "twin-edges.parquet", row_group_size=4000)
    options = ["--edges", shared.folder / "twin-edges.parquet", "--time", "t", "--disk", "1MB"]
    if has_table:
        nodes = pa.table({"id": names, "x": np.arange(len(names), dtype=np.float32)})
        pq.write_table(nodes, shared.folder / "twin-nodes.parquet", row_group_size=500)
        options += ["--nodes", shared.folder / "twin-nodes.parquet"]
    said = shared.must("import", *options, "--workers", "servers", "--graph", name)
    degrees = np.bincount(np.r_[src, dst])
    assert any(f'node "{it}"' in said for it in names[degrees == degrees.max()])
    graph = shoal.connect(shared.address, graph=name)
    assert graph.names(graph.ids_of(names.tolist())) == names.tolist()
    assert graph.degree(names.tolist()).tolist() == degrees.tolist()
    if has_table:
        assert graph.features(names.tolist()).x[:, 0].tolist() == list(range(len(names)))
    else:
        rows = [it for path, it in exported(shared, name).items() if path.parent.name == "nodes"]
        created = {it["id"]: it["time"] for it in pa.concat_tables(rows).to_pylist()}
        assert created == {
            it: times[(src == at) | (dst == at)].min() for at, it in enumerate(names)
        }
    assert_is_as_if_imported_here(shared, name, options)


def test_a_string_does_not_pass_for_a_node_that_has_its_hash(shared: Servers) -> None:
    (shared.folder / "one.csv").write_text(f"id\nbob\n{TWINS[0]}\n")
    (shared.folder / "both.csv").write_text(f"src,payee\nbob,{TWINS[0]}\nbob,{TWINS[1]}\n")
    tables = ["--nodes", "one.csv", "--edges", "both.csv", "--dst", "payee", "--graph", "bad"]
    complaint = refusal(shared, "import", *tables, "--workers", "servers", cwd=shared.folder)
    assert f'both.csv, line 3, row 1: payee is "{TWINS[1]}", which is not' in complaint
    assert "bad" not in shared.must("graphs")


def test_workers_leave_out_the_rows_that_the_importer_has_found_overtaken(shared: Servers) -> None:
    rows, edges = shared.folder / "known.csv", shared.folder / "known-edges.csv"
    lines = [f"n{it},{at},{by},{at}" for it in range(900) for at, by in [(1, 1), (9, 9), (5, 20)]]
    rows.write_text("\n".join(["id,t,known_at,x", *lines, ""]))
    edges.write_text("src,dst,t\n" + "".join(f"n{it},n{it // 2},30\n" for it in range(900)))
    options = ["--nodes", rows, "--edges", edges, "--time", "t"]
    shared.must("import", *options, "--workers", "servers", "--graph", "known")
    assert shoal.connect(shared.address, graph="known").features(["n7"]).x.tolist() == [[9]]
    assert_is_as_if_imported_here(shared, "known", options)


def test_the_bad_line_of_a_text_file_is_named(shared: Servers) -> None:
    (shared.folder / "nodes.csv").write_text("id\n1\n2\n")
    (shared.folder / "edges.csv").write_text("src,dst\n1,2\n2,3\n")
    tables = ["--nodes", "nodes.csv", "--edges", "edges.csv", "--graph", "bad"]
    complaint = refusal(shared, "import", *tables, "--workers", "servers", cwd=shared.folder)
    assert "error: edges.csv, line 3, row 1: dst is 3, which is not" in complaint
    assert "bad" not in shared.must("graphs")


@pytest.mark.parametrize("way", ["named", "linked", "assigned"])
def test_a_server_reads_only_what_its_operator_has_allowed(
    shared: Servers, tmp_path: Path, way: str
) -> None:
    inside = shared.folder / way
    inside.mkdir()
    for folder in inside, tmp_path:
        pq.write_table(pa.table({"src": [0], "dst": [1]}), folder / "edges.parquet")
    pq.write_table(pa.table({"id": [0, 1], "partition": [0, 0]}), tmp_path / "given.parquet")
    if way == "linked":
        (inside / "more.parquet").symlink_to(tmp_path / "edges.parquet")
    options = ["--graph", way, "--edges", tmp_path / "edges.parquet" if way == "named" else inside]
    options += ["--assignment", tmp_path / "given.parquet"] * (way == "assigned")
    assert "--import-from" in refusal(shared, "import", *options, "--workers", "servers")
    assert way not in shared.must("graphs")
    assert_left_nothing(shared, shared.all)
    shared.must("import", *options, "--scratch", tmp_path)


def test_a_server_without_spare_memory_does_not_take_part(servers: Any) -> None:
    cluster = servers(3)
    cluster.wrappers[2] = ["prlimit", "--rss=300000000"]
    done = cluster.up().command("import", *GENERATED, "--workers", "servers")
    assert done.returncode == 0, done.stderr
    assert "a worker needs" in done.stderr
    assert "importing on 2 servers" in done.stderr


def test_a_graph_that_metis_complains_of_has_a_report_in_json(
    shared: Servers, tmp_path: Path
) -> None:
    star = pa.table({"src": np.arange(1, 50_001), "dst": np.zeros(50_000, int)})
    pq.write_table(star, tmp_path / "star.parquet")
    options = ["--edges", tmp_path / "star.parquet", "--partitions", 64, "--scratch", tmp_path]
    assert json.loads(shared.must("import", *options, "--graph", "star", "--json"))["committed"]


PAYS, USES = ("account", "pays", "shop"), ("account", "uses", "shop")


class Bank:
    """A seeded graph of several shards, and two feeds of which one runs ahead of the clock."""

    ACCOUNTS, SHOPS, WINDOW = 6000, 400, 120

    def __init__(self, seed: int) -> None:
        self.dice, self.marks = np.random.default_rng(seed), {"fast": "", "slow": ""}

    def accounts(self, count: int, among: int = ACCOUNTS) -> list[str]:
        return [f"a{it}" for it in self.dice.choice(among, count, replace=count > among)]

    def shops(self, count: int) -> np.ndarray:
        return self.dice.zipf(1.5, count) % self.SHOPS

    def numbers(self, count: int) -> np.ndarray:
        return self.dice.integers(1, 1000, (count, 1)).astype(np.float32)

    def begin(self, address: str, name: str) -> shoal.Graph:
        ids, count = [f"a{it}" for it in range(self.ACCOUNTS)], 70_000
        times = np.r_[np.zeros(len(ids), int), self.dice.integers(1, 100, len(ids))]
        nodes = {
            "account": {"id": ids * 2, "t": times, "x": self.numbers(len(times))[:, 0]},
            "shop": {"id": range(self.SHOPS), "x": self.numbers(self.SHOPS)[:, 0]},
        }
        pays = {"src": self.accounts(count, 5000), "dst": self.shops(count)}
        edges = {
            PAYS: pays | {"t": self.dice.integers(0, 100, count)},
            USES: {"src": self.accounts(300), "dst": self.shops(300)},
        }
        rules = {"window": {PAYS: self.WINDOW}, "drop_idle": True, "row_step": 7, "max_jump": 500}
        graph = shoal.import_graph(address, nodes, edges, name=name, time="t", **rules)
        risks = {"id": self.accounts(2000), "t": self.dice.integers(0, 100, 2000)}
        risks["risk"] = self.numbers(2000)[:, 0]
        where = {"graph": name, "node_type": "account", "features": "risk"}
        shoal.import_features(address, risks, name="risk", time="t", **where)
        graph.set_feeds([*self.marks], "1h")
        return graph

    def write(self, feed: str, now: int, *graphs: shoal.Graph) -> None:
        """Gives each graph the same rows and edges, some of them late or of new accounts."""
        # The fast feed names only new accounts of its own, so that none of its writes has to wait.
        first, among = (0, 6200) if feed == "slow" else (100 * now, 100)
        ids = [f"a{first + it}" for it in self.dice.choice(among, 60, replace=False)]
        late = self.dice.integers(0, 20, 60) * (self.dice.random(60) < 0.3) * (feed == "slow")
        group = self.dice.choice(["x", "risk"])
        write = {
            "nodes": {
                "account": {
                    "ids": ids,
                    "features": {group: self.numbers(60)},
                    "row_time": now - late,
                }
            },
            "edges": {
                PAYS: {"src": ids, "dst": np.zeros(60, int), "time": now - late[::-1]},
                USES: {"src": ids[:2], "dst": [0, 1], "known_at": [now, now]},
            },
            "bookmark": (feed, self.marks[feed], self.marks[feed] + "."),
        }
        self.marks[feed] += "."
        acks = [it.write(create_missing=True, **write) for it in graphs]
        assert len({(it.clock, it.late, it.superseded) for it in acks}) == 1


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
@pytest.mark.parametrize("seed", range(int(os.environ.get("SHOAL_BANKS", "1"))))
def test_the_workers_copy_the_whole_graph(shared: Servers, seed: int) -> None:
    bank, names = Bank(seed), [f"bank-{seed}", f"copy-{seed}"]
    old = bank.begin(shared.address, names[0])
    for now in range(105, 160, 10):
        bank.write("slow", now, old)
        bank.write("fast", now + 30, old)
    options = export(shared, names[0])[1]
    new = load(shared, *options, "--workers", "servers", "--partitions", 4, graph=names[1])

    def contents(name: str) -> dict[Path, list[str]]:
        """Every row and edge, what waits for the clock, and when each node goes idle."""
        found: dict[Path, list[str]] = {}
        for path, table in exported(shared, name).items():
            for row in table.to_pylist():
                # A further group's first row holds from its node's creation, whatever time it has.
                if path.parent.name == "account.risk" and row["shoal_first_row"]:
                    del row["time"]
                found.setdefault(path.parent, []).append(str(row))
        return {table: sorted(rows) for table, rows in found.items()}

    def assert_alike() -> None:
        assert contents(names[0]) == contents(names[1])
        assert (new.clock, new.num_nodes) == (old.clock, old.num_nodes)

    assert_alike()
    nodes = old.num_nodes
    for now in range(165, 230, 10):
        bank.write("slow", now, old, new)
        bank.write("fast", now + 30, old, new)
    assert_alike()
    assert old.num_nodes < nodes / 2
    assert not shared.command("swap", *names).stderr


def import_while(
    cluster: Servers, faults: dict[str, Callable[[Any], Any]], *options: Any
) -> tuple[int, str]:
    """Calls each fault with the importer once that has printed a line that begins with its key."""
    argv = [BIN / "shoal", "import", "--cluster", cluster.address, "--scratch", cluster.folder]
    argv = ["timeout", 240, *argv, *GENERATED, "--workers", "servers", *options]
    said = ""
    with subprocess.Popen(
        list(map(str, argv)), stderr=subprocess.PIPE, text=True, start_new_session=True
    ) as importer:
        for line in importer.stderr or []:
            said += line
            for start in [it for it in faults if line.startswith(it)]:
                os.killpg(importer.pid, signal.SIGSTOP)
                faults.pop(start)(importer)
                os.killpg(importer.pid, signal.SIGCONT)
    assert not faults, said
    return importer.returncode, said


def test_a_killed_worker_server_or_importer_costs_only_its_stage(
    servers: Any, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert command("keys", "--out", tmp_path / "keys").returncode == 0
    monkeypatch.setenv("SHOAL_TLS_CA", str(tmp_path / "keys/ca.pem"))
    monkeypatch.setenv("SHOAL_TOKEN", Path(tmp_path / "keys/admin.token").read_text().strip())
    cluster = servers(3, "--keys", tmp_path / "keys/server").up()

    def restart_a_server(_: Any) -> None:
        cluster.kill(2)
        cluster.start(2)

    faults = {
        "reading nodes": lambda _: os.kill(workers(cluster, 1)[0], signal.SIGKILL),
        "reading edges": restart_a_server,
        "partitioning": lambda importer: os.killpg(importer.pid, signal.SIGKILL),
    }
    _, said = import_while(cluster, faults)
    assert said.count("starting a worker again") >= 2
    assert "starting over" not in said
    code, said = import_while(cluster, {})
    assert code == 0, said
    assert "reading" not in said
    assert_left_nothing(cluster, cluster.all)
    assert_is_as_if_imported_here(cluster, "default", GENERATED)


def test_the_others_do_the_tasks_of_a_worker_that_stands_still(shared: Servers) -> None:
    is_over = threading.Event()

    def tell(order: signal.Signals) -> None:
        for worker in workers(shared, 1):
            with contextlib.suppress(ProcessLookupError):
                os.kill(worker, order)

    def stop_any_successor() -> None:
        while not is_over.wait(0.1):
            tell(signal.SIGSTOP)
        tell(signal.SIGCONT)

    def stop(_: Any) -> None:
        tell(signal.SIGSTOP)
        threading.Thread(target=stop_any_successor).start()

    faults = {"reading nodes": stop, "partitioning": lambda _: is_over.set()}
    try:
        code, said = import_while(shared, faults, "--graph", "helped")
    finally:
        is_over.set()
    assert code == 0, said
    assert "starting over" not in said
    assert_is_as_if_imported_here(shared, "helped", GENERATED)


def test_lost_files_and_a_lost_machine_make_the_import_start_over(servers: Any) -> None:
    cluster = servers(4).up()

    left = list(cluster.all)

    def lose_a_machine(_: Any) -> None:
        # A worker that has been slow may have no files, and would not be missed.
        victim = max(left, key=lambda it: len([*cluster.data(it).glob("import-scratch/*/*/*")]))
        left.remove(victim)
        cluster.kill(victim)

    def damage(_: Any) -> None:
        for server in left:
            for file in cluster.data(server).glob("import-scratch/*/PlainLists/*"):
                file.write_bytes(bytes(file.stat().st_size))

    faults = {"sorting edges": lose_a_machine, "partitioning": damage}
    code, said = import_while(cluster, faults, "--patience", "10s", "--disk", "1B")
    assert code == 0, said
    assert said.count("starting over") == 2
    assert_left_nothing(cluster, left)
    assert_is_as_if_imported_here(cluster, "default", GENERATED)
