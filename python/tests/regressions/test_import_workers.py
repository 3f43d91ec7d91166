"""An import on the servers' machines gives the graph that one machine gives, whatever is killed."""

import json
import os
import signal
import subprocess
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import BIN, eventually
from servers import Servers, command

SMALL = ["--generate", "payments", "--nodes", 8000, "--edges", 300_000, "--dim", 4]
GENERATED = [*SMALL, "--rows", "normal", "--partitions", 5]


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    with Servers(tmp_path_factory.mktemp("servers"), 3) as cluster:
        yield cluster.up()


def exported(cluster, name):
    out = cluster.folder / f"export-{name}"
    cluster.must("export", "--graph", name, "--out", out)
    return {it.relative_to(out): pq.read_table(it) for it in out.rglob("*.parquet")}


def assert_is_as_if_imported_here(cluster, name, options):
    here = ["import", *options, "--workers", "here", "--scratch", cluster.folder, "--json"]
    # An import into a name that is taken succeeds only if every node has the same handle.
    assert json.loads(cluster.must(*here, "--graph", name))["built"] == 0
    cluster.must(*here, "--graph", f"{name}-here")
    tables = exported(cluster, name)
    assert len(tables) > 1
    assert tables == exported(cluster, f"{name}-here")


def assert_left_nothing(cluster, servers):
    eventually(lambda: not any(workers(cluster, it) for it in servers))
    assert not [it for server in servers for it in cluster.data(server).glob("import-scratch/*")]


def workers(cluster, server):
    found = subprocess.run(["pgrep", "-P", str(cluster.processes[server].pid)], capture_output=True)
    return [int(it) for it in found.stdout.split()]


def with_strings(folder):
    ends = np.random.default_rng(0).zipf(1.3, (2, 100_000)) % 5000
    edges = pa.table({"src": [f"n{it}" for it in ends[0]], "dst": [f"n{it}" for it in ends[1]]})
    pq.write_table(edges, folder / "edges.parquet", row_group_size=7000)
    return ["--edges", folder / "edges.parquet", "--directed", "--repeats", "merge"]


KINDS = {
    "plain": lambda _: GENERATED,
    "waves": lambda _: [*GENERATED, "--disk", "1B"],
    "typed": lambda _: [*GENERATED, "--with-types"],
    "idle": lambda _: [*GENERATED, "--with-times", "all", "--window", 10**8, "--drop-idle"],
    "history": lambda _: [*GENERATED, "--with-times", "history", "--row-step", 86_400_000],
    "strings": with_strings,
}


@pytest.mark.parametrize("kind", KINDS)
def test_the_graph_does_not_depend_on_the_workers(shared, tmp_path, kind):
    options = KINDS[kind](tmp_path)
    done = shared.command("import", *options, "--workers", "servers", "--graph", kind)
    assert done.returncode == 0, done.stderr
    assert "importing on 3 servers" in done.stderr
    assert_left_nothing(shared, shared.all)
    assert_is_as_if_imported_here(shared, kind, options)


@pytest.mark.parametrize(
    ("bad", "said"), [(900, "dst is 900, which is not"), (None, "dst is null")]
)
def test_the_first_bad_row_is_named(shared, tmp_path, bad, said):
    pq.write_table(pa.table({"id": range(500)}), tmp_path / "nodes.parquet")
    dst = [bad if row > 30_000 and row % 999 == 0 else row % 499 for row in range(80_000)]
    edges = pa.table({"src": np.arange(80_000) % 500, "dst": dst})
    pq.write_table(edges, tmp_path / "edges.parquet", row_group_size=5000)
    tables = ["--nodes", "nodes.parquet", "--edges", "edges.parquet", "--graph", "bad"]
    done = shared.command("import", *tables, "--workers", "servers", cwd=tmp_path)
    assert f"error: edges.parquet, row 30969: {said}" in done.stderr
    assert "bad" not in shared.must("graphs")
    assert_left_nothing(shared, shared.all)


def test_a_graph_that_metis_complains_of_has_a_report_in_json(shared, tmp_path):
    star = pa.table({"src": np.arange(1, 50_001), "dst": np.zeros(50_000, int)})
    pq.write_table(star, tmp_path / "star.parquet")
    options = ["--edges", tmp_path / "star.parquet", "--partitions", 64, "--scratch", tmp_path]
    assert json.loads(shared.must("import", *options, "--graph", "star", "--json"))["committed"]


def import_while(cluster, faults, *options):
    """Calls each fault with the importer once that has printed a line that begins with its key."""
    argv = [BIN / "shoal", "import", "--cluster", cluster.address, "--scratch", cluster.folder]
    argv = ["timeout", 240, *argv, *GENERATED, "--workers", "servers", *options]
    said = ""
    with subprocess.Popen(
        list(map(str, argv)), stderr=subprocess.PIPE, text=True, start_new_session=True
    ) as importer:
        for line in importer.stderr:
            said += line
            for start in [it for it in faults if line.startswith(it)]:
                os.killpg(importer.pid, signal.SIGSTOP)
                faults.pop(start)(importer)
                os.killpg(importer.pid, signal.SIGCONT)
    assert not faults, said
    return importer.returncode, said


def test_a_killed_worker_server_or_importer_costs_only_its_stage(servers, tmp_path, monkeypatch):
    assert command("keys", "--out", tmp_path / "keys").returncode == 0
    monkeypatch.setenv("SHOAL_TLS_CA", str(tmp_path / "keys/ca.pem"))
    monkeypatch.setenv("SHOAL_TOKEN", Path(tmp_path / "keys/admin.token").read_text().strip())
    cluster = servers(3, "--keys", tmp_path / "keys/server").up()

    def restart_a_server(_):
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


def test_lost_files_and_a_lost_machine_make_the_import_start_over(servers):
    cluster = servers(4).up()

    def damage(_):
        for file in cluster.data(1).glob("import-scratch/*/PlainLists/*"):
            file.write_bytes(bytes(file.stat().st_size))

    faults = {"sorting edges": lambda _: cluster.kill(3), "partitioning": damage}
    code, said = import_while(cluster, faults, "--patience", "10s", "--disk", "1B")
    assert code == 0, said
    assert said.count("starting over") == 2
    assert_left_nothing(cluster, range(3))
    assert_is_as_if_imported_here(cluster, "default", GENERATED)
