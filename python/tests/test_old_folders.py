"""Folders and exports that the releases of formats 8 to 10 wrote open whole.

`old_folders/` has what `record.py` got from each release. Servers know an unpacked folder for a
copy, and begin a new history. To upgrade folders in place, build those releases too:
`make test-old-releases RELEASES="e7b97da6 239b0ff6 2c36274 3343da7 0a047371"`.
"""

import json
import os
import shlex
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

import shoal
from cluster import BIN, PATIENCE, eventually, free_ports, run
from old_folders import record
from old_folders.running import built, serving, started, unpacked

RELEASES = {8: "2c36274", 9: "3343da7", 10: "0a047371"}
# An import orders each list anew. These are the digests that all three releases give when they
# import their own exports.
IMPORTED = json.loads(Path(record.__file__).with_name("imported.json").read_text())


@pytest.fixture(params=RELEASES, ids=lambda it: f"format-{it}")
def answers(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[dict[str, Any]]:
    """What the release answered. Its folders are in `tmp_path`."""
    if release := built(RELEASES[request.param]):
        old = {"PYTHONPATH": f"{release}/python", "SHOAL_PROGRAM": f"{release}/bin/shoal"}
        run(sys.executable, record.__file__, tmp_path, free_ports(3), env=os.environ | old)
        yield json.loads((tmp_path / "answers.json").read_text())
    else:
        with unpacked(request.param, tmp_path) as answers:
            yield answers


def check_graph(cluster: str, kind: record.Kind, answered: dict[str, Any]) -> None:
    graph = shoal.connect(cluster, timeout=PATIENCE, graph=kind.name)
    digests = {it: record.digest(graph.snapshot(int(it)), kind) for it in answered["digests"]}
    assert digests == answered["digests"], kind.name
    assert graph.pins == answered["pins"], kind.name
    again = {it: record.write(graph, kind, int(it)).epoch for it in answered["keys"]}
    assert again == answered["keys"], kind.name


def check_export(cluster: str, folder: Path, kind: record.Kind, answered: dict[str, Any]) -> None:
    words = shlex.split(answered["export"]["advice"].split("shoal import")[1].splitlines()[0])
    options, name = words[words.index("--nodes") :], f"{kind.name}-again"
    run(BIN / "shoal", "import", "--cluster", cluster, "--graph", name, *options, cwd=folder)
    imported = shoal.connect(cluster, timeout=PATIENCE, graph=name).snapshot()
    assert record.digest(imported, kind) == IMPORTED[kind.name], kind.name


def test_all_that_a_release_stored_survives(answers: dict[str, Any], tmp_path: Path) -> None:
    graphs = [(kind, answers["graphs"][kind.name]) for kind in record.KINDS]
    with serving(tmp_path, answers["first_port"]) as cluster:
        for kind, answered in graphs:
            check_graph(cluster, kind, answered)
            graph = shoal.connect(cluster, timeout=PATIENCE, graph=kind.name)
            number = record.ROUNDS + 1
            epoch = answered["keys"][number] = record.write(graph, kind, number).epoch
            answered["digests"][epoch] = record.digest(graph.snapshot(epoch), kind)

        graph = shoal.connect(cluster, timeout=PATIENCE)
        before = graph.num_edges
        ingest = [BIN / "shoal", "ingest", "--cluster", cluster, "--name", "feed"]
        run(*ingest, input=record.feed(record.ROUNDS + 2))
        assert eventually(lambda: graph.num_edges - before) == 2

    with serving(tmp_path, answers["first_port"]) as cluster:
        for kind, answered in graphs:
            check_graph(cluster, kind, answered)
            check_export(cluster, tmp_path, kind, answered)


@pytest.mark.parametrize("answers", [10], indirect=True)
@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_rows_that_a_release_wrote_supersede_none_whether_or_not_it_had_saved_them(
    answers: dict[str, Any], tmp_path: Path
) -> None:
    with serving(tmp_path, answers["first_port"]) as cluster:
        graph = shoal.connect(cluster, timeout=PATIENCE, graph="window")
        # The last two rounds gave these nodes rows. Only the first was saved, by two servers.
        ids = [(15 * record.ROUNDS + it) * 1_000_003 for it in range(-5, 30)]
        rows, late = graph.features(ids).x + 1, graph.clock - 2 * record.EDGES
        assert graph.write(ids=ids, x=rows, row_time=late).superseded == 0
        ack = graph.write(ids=ids, x=rows + 1, row_time=late - 1)
        assert ack.superseded == len(ids)
        # Each client has its own choice of replicas.
        for _ in range(20):
            client = shoal.connect(cluster, PATIENCE, graph="window", cache_bytes=0)
            assert (client.snapshot(ack.epoch).features(ids).x == rows).all()


def replicas(folder: Path, server: int) -> list[Path]:
    return sorted(folder.glob(f"data-{server}/graphs/*/replicas/*/[0-9]*"))


def test_damaged_old_replicas_are_mended_and_all_get_the_same_files(
    answers: dict[str, Any], tmp_path: Path
) -> None:
    # No server has a whole replica, and no parity is left.
    for server, kinds in enumerate([["log.*", "versions.*"], ["rows.*"], ["manifest"]]):
        for replica in replicas(tmp_path, server):
            for path in (path for kind in kinds for path in replica.glob(kind)):
                path.write_bytes(bytes(path.stat().st_size))
    for parity in list(tmp_path.glob("data-*/graphs/**/parity.*")):
        parity.unlink()

    def are_identical() -> bool:
        with suppress(FileNotFoundError):
            paths = ([it / "manifest" for it in replicas(tmp_path, server)] for server in range(3))
            return len({tuple(map(Path.read_bytes, own)) for own in paths}) == 1
        return False

    with serving(tmp_path, answers["first_port"]) as cluster:
        eventually(are_identical)
        for kind in record.KINDS:
            check_graph(cluster, kind, answers["graphs"][kind.name])


@pytest.mark.parametrize("answers", [10], indirect=True)
def test_an_old_backup_is_converted_when_it_is_copied_over_upgraded_folders(
    answers: dict[str, Any], tmp_path: Path, tmp_path_factory: pytest.TempPathFactory
) -> None:
    backup, kind = tmp_path_factory.mktemp("backup"), record.KINDS[0]
    run("cp", "-a", f"{tmp_path}/.", backup)
    with serving(tmp_path, answers["first_port"]) as cluster:
        graph = shoal.connect(cluster, timeout=PATIENCE, graph=kind.name)
        record.write(graph, kind, record.ROUNDS + 1)
        eventually((tmp_path / "data-0/catalog/seen").exists)
    run("cp", "-a", f"{backup}/.", tmp_path)
    with serving(tmp_path, answers["first_port"]) as cluster:
        check_graph(cluster, kind, answers["graphs"][kind.name])


@pytest.mark.skipif(not built(RELEASES[10]), reason="needs folders that are no copies")
@pytest.mark.parametrize("answers", [10], indirect=True)
def test_one_damaged_log_is_set_aside(answers: dict[str, Any], tmp_path: Path) -> None:
    log = tmp_path / "data-2/catalog/log"
    log.write_bytes(damaged := log.read_bytes()[:100] + b"\xff" * 512 + log.read_bytes()[612:])
    with serving(tmp_path, answers["first_port"]) as cluster:
        for kind in record.KINDS:
            check_graph(cluster, kind, answers["graphs"][kind.name])
    assert (tmp_path / "data-2/catalog.damaged-0/log").read_bytes() == damaged


@pytest.mark.parametrize("answers", [10], indirect=True)
def test_two_damaged_logs_are_left_for_the_old_release(
    answers: dict[str, Any], tmp_path: Path
) -> None:
    logs = [tmp_path / f"data-{server}/catalog/log" for server in (1, 2)]
    for log in logs:
        log.write_bytes(log.read_bytes()[:100] + b"\xff" * 512 + log.read_bytes()[612:])
    with started(tmp_path, answers["first_port"]) as cluster:
        status = [BIN / "shoal", "status", "--json", "--cluster", cluster]
        eventually(lambda: subprocess.run(status, capture_output=True).stdout)
        time.sleep(4)
        assert not list(tmp_path.glob("data-*/catalog.damaged-*"))
