"""Upgrades from formats 11 to 13, with both releases' clients: `make test-old-releases`."""

import json
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

import rolling_client
import shoal
from cluster import PATIENCE, eventually, run
from test_old_programs import ALL, FIRST_ID, NEW, OLD, Upgrade, old_cluster

pytestmark = [
    pytest.mark.skipif(not OLD, reason="SHOAL_OLD_RELEASES is not set"),
    pytest.mark.timeout(900),
]
RELEASES, CLIENTS = {11: "84c61b27", 12: "77ff45b1", 13: "28813b8f"}, ["old", "new"]
FORMAT = 14


class Rounds:
    """Writes to a graph of every kind, and remembers what each round's epochs held."""

    def __init__(self, upgrade: Upgrade, old_format: int) -> None:
        self.upgrade, self.old_format = upgrade, old_format
        self.environments = {
            "old": upgrade.old_python | {"SHOAL_PROGRAM": str(upgrade.old)},
            "new": dict(os.environ),
        }
        self.epochs: list[Any] = []
        self.digests: dict[str, list[Any]] = {client: [] for client in CLIENTS}
        self.call("old", "load", str(upgrade.folder))

    def words(self, step: str, argument: Any) -> list[str]:
        script = [sys.executable, rolling_client.__file__]
        return [*script, self.upgrade.cluster, step, json.dumps(argument)]

    def call(self, client: str, step: str, argument: Any) -> Any:
        return json.loads(run(*self.words(step, argument), env=self.environments[client]))

    def advance(self, client: str) -> None:
        self.epochs.append(self.call(client, "advance", len(self.epochs) + 1))
        is_upgraded = self.version() == FORMAT
        (digests,) = self.call("new" if is_upgraded else client, "replay", self.epochs[-1:])
        self.digests["new"].append(digests)
        # A client before format 13 cannot leave out the later edges of a relation without times.
        live, past = digests["typed"]
        is_refused = is_upgraded and self.old_format < 13
        self.digests["old"].append(digests | {"typed": [live] if is_refused else [live, past]})

    def await_saves(self) -> None:
        """Makes a round, and waits until every replica with sealed rows has been saved."""
        manifests = list(self.upgrade.folder.glob("*/graphs/*/replicas/*/[0-9]*/manifest"))
        before = {it: it.read_bytes() for it in manifests if any(it.parent.glob("sealed.*"))}
        assert before
        self.advance("old")
        eventually(lambda: all(not it.exists() or it.read_bytes() != before[it] for it in before))

    def check(self) -> None:
        for client in CLIENTS:
            assert self.call(client, "replay", self.epochs) == self.digests[client], client
        for number in {1, len(self.epochs)}:
            assert self.call("new", "write", number) == self.epochs[number - 1]

    def version(self) -> Any:
        status = run(NEW, "status", "--json", "--cluster", self.upgrade.cluster)
        return json.loads(status)["format_version"]

    def restart(self, program: Path, *servers: int) -> None:
        self.upgrade.kill(*servers)
        self.upgrade.start(program, *servers)
        self.upgrade.await_health(NEW)


@pytest.fixture(params=RELEASES, ids=lambda it: f"format-{it}")
def rounds(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Rounds]:
    with old_cluster(RELEASES[request.param], tmp_path) as upgrade:
        rounds = Rounds(upgrade, request.param)
        rounds.await_saves()
        rounds.advance("old")
        yield rounds


def test_the_folders_of_killed_servers_open_with_the_same_replays(rounds: Rounds) -> None:
    rounds.upgrade.kill(2)
    rounds.advance("old")
    rounds.upgrade.kill(0, 1, 3, 4)
    rounds.upgrade.start(NEW, *ALL)
    rounds.upgrade.await_health(NEW)
    rounds.check()
    segments = "*/graphs/*/replicas/*/*/segment.*"
    assert any(rounds.upgrade.folder.glob(segments)) == (rounds.old_format > 11)
    run(NEW, "upgrade", "--cluster", rounds.upgrade.cluster)
    eventually(lambda: any(rounds.upgrade.folder.glob(segments)))
    rounds.await_saves()
    rounds.restart(NEW, *ALL)
    rounds.check()


def test_a_rolling_upgrade_fails_no_call_and_loses_nothing(rounds: Rounds) -> None:
    upgrade = rounds.upgrade
    for number, client in enumerate(CLIENTS, 1):
        words = rounds.words("traffic", number * FIRST_ID)
        upgrade.spawn(client, *words, env=rounds.environments[client])
    rounds.check()
    timed = "--generate payments --nodes 200 --edges 40000 --dim 4 --with-times all --graph new"
    run(NEW, "import", "--cluster", upgrade.cluster, *timed.split())
    imported = shoal.connect(upgrade.cluster, PATIENCE, graph="new")
    assert imported.num_edges == 40_000
    assert imported.sample(next(imported.ids()), [1], input_time=imported.clock // 2).time.size
    for server in ALL:
        rounds.restart(NEW, server)
        rounds.advance(CLIENTS[server % 2])
        if server == 2:
            rounds.check()
    # Until the upgrade is made final, the old release can open what the new one has saved.
    rounds.await_saves()
    rounds.restart(upgrade.old, 0)
    rounds.restart(NEW, 0)
    assert rounds.version() == rounds.old_format
    run(NEW, "upgrade", "--cluster", upgrade.cluster)
    assert rounds.version() == FORMAT
    # An import that was begun before goes on with the files of that version.
    run(NEW, "import", "--cluster", upgrade.cluster, *timed.split())
    rounds.await_saves()
    rounds.check()

    for client in CLIENTS:
        assert upgrade.processes[client].poll() is None, upgrade.log(client)[-2000:]
        upgrade.kill(client)
        written = dict(map(json.loads, upgrade.log(client).splitlines()))
        graph = shoal.connect(upgrade.cluster, PATIENCE, min_epoch=max(written.values()))
        assert set(graph.degree(list(written))) == {1}
    upgrade.kill(0)
    upgrade.start(upgrade.old, 0)
    assert upgrade.processes.pop(0).wait(PATIENCE) == 1
    assert f"has format version {FORMAT}" in upgrade.log(0)


@pytest.mark.parametrize("rounds", [11], indirect=True)
def test_a_backfill_of_unknown_times_prevents_a_new_step(rounds: Rounds) -> None:
    rounds.restart(NEW, *ALL)
    run(NEW, "upgrade", "--cluster", rounds.upgrade.cluster)
    with pytest.raises(shoal.InvalidArgument, match="under format version 11"):
        shoal.connect(rounds.upgrade.cluster, graph="typed").set_row_step(7)
    shoal.connect(rounds.upgrade.cluster, graph="sealed").set_row_step(7)


@pytest.fixture
def installed(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Upgrade]:
    """An old cluster on this release, with a timed graph `a` that has had a write."""
    with old_cluster(RELEASES[request.param], tmp_path) as upgrade:
        upgrade.kill(*ALL)
        upgrade.start(NEW, *ALL)
        upgrade.await_health(NEW)
        edges = {"src": [1], "dst": [2], "t": [4]}
        graph = shoal.import_graph(upgrade.cluster, edges=edges, time="t", window=99, graph="a")
        graph.write(src=[1], dst=[2], time=50, timeout=PATIENCE)
        yield upgrade


@pytest.mark.parametrize("installed", [11], indirect=True)
def test_a_client_that_would_misread_a_changed_window_is_told_to_upgrade(
    installed: Upgrade,
) -> None:
    cluster = installed.cluster
    run(NEW, "upgrade", "--cluster", cluster)
    code = f"import shoal; shoal.connect({cluster!r}, {PATIENCE}, graph='a')"
    run(sys.executable, "-c", code, env=installed.old_python)
    shoal.connect(cluster, PATIENCE, graph="a").set_window(20, force=True)
    assert "upgrade it" in failure(sys.executable, "-c", code, env=installed.old_python)


@pytest.mark.parametrize("installed", [12], indirect=True)
@pytest.mark.parametrize("outdated", ["format", "importer"])
def test_a_copy_that_nobody_has_checked_is_not_swapped_in(
    installed: Upgrade, outdated: str
) -> None:
    cluster, out = ["--cluster", installed.cluster], installed.folder / "export"
    if outdated == "importer":
        run(NEW, "upgrade", *cluster)
    run(NEW, "export", *cluster, "--graph", "a", "--out", out)
    tables = ["--nodes", out / "nodes", "--edges", out / "edges", "--time", "time", "--window", 99]
    importer = installed.old if outdated == "importer" else NEW
    run(importer, "import", *cluster, "--graph", "b", *tables, "--bookmarks", out / "export.json")
    for order in ["swap", "a", "b"], ["drop", "a"]:
        assert "nothing was changed" in failure(NEW, *order, *cluster)
    run(NEW, "drop", *cluster, "b")


def test_a_client_knows_its_own_change_of_a_group_on_old_servers(tmp_path: Path) -> None:
    with old_cluster(RELEASES[12], tmp_path) as upgrade:
        graph = shoal.connect(upgrade.cluster, PATIENCE)
        graph.drop_features("x")
        graph.add_features("x", 2, "float16")
        assert (graph.dim, graph.dtype) == (2, "float16")


def failure(*words: Any, **options: Any) -> str:
    done = subprocess.run(words, capture_output=True, text=True, **options)
    assert done.returncode == 1, done.stdout + done.stderr
    return done.stderr
