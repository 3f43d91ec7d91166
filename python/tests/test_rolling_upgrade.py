"""Upgrades from the last two releases, with old and new clients: `make test-old-releases`."""

import json
import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

import rolling_client
import shoal
from cluster import PATIENCE, eventually, run
from old_folders import record, stories
from old_folders.running import unpacked
from test_old_programs import ALL, FIRST_ID, NEW, RECENT, Upgrade, old_cluster
from test_old_stories import NEWEST, OLDEST, check_epochs, format_of

pytestmark = pytest.mark.timeout(900)
CLIENTS = ["old", "new"]


class Rounds:
    """Writes to a graph of every kind, and remembers what each round's epochs held."""

    def __init__(self, upgrade: Upgrade, version: int) -> None:
        self.upgrade, self.version = upgrade, version
        self.environments = {
            "old": upgrade.old_python | {"SHOAL_PROGRAM": str(upgrade.old)},
            "new": dict(os.environ),
        }
        self.epochs: list[Any] = []
        self.digests: list[Any] = []
        self.call("old", "load", str(upgrade.folder))

    def words(self, step: str, argument: Any) -> list[str]:
        script = [sys.executable, rolling_client.__file__]
        return [*script, self.upgrade.cluster, step, json.dumps(argument)]

    def call(self, client: str, step: str, argument: Any) -> Any:
        return json.loads(run(*self.words(step, argument), env=self.environments[client]))

    def advance(self, client: str) -> None:
        self.epochs.append(self.call(client, "advance", len(self.epochs) + 1))
        self.digests += self.call(client, "replay", self.epochs[-1:])

    def await_saves(self) -> None:
        """Makes a round, and waits until every replica with sealed rows has been saved."""
        manifests = list(self.upgrade.folder.glob("*/graphs/*/replicas/*/[0-9]*/manifest"))
        before = {it: it.read_bytes() for it in manifests if any(it.parent.glob("sealed.*"))}
        assert before
        self.advance("old")
        eventually(lambda: all(not it.exists() or it.read_bytes() != before[it] for it in before))

    def check(self) -> None:
        for client in CLIENTS:
            assert self.call(client, "replay", self.epochs) == self.digests, client
        for number in {1, len(self.epochs)}:
            assert self.call("new", "write", number) == self.epochs[number - 1]

    def restart(self, program: Path, *servers: int) -> None:
        self.upgrade.kill(*servers)
        self.upgrade.start(program, *servers)
        self.upgrade.await_health(NEW)


@pytest.fixture(params=RECENT, ids=lambda it: f"format-{it}")
def rounds(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Rounds]:
    with old_cluster(RECENT[request.param], tmp_path) as upgrade:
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
    assert any(rounds.upgrade.folder.glob("*/graphs/*/replicas/*/*/segment.*"))
    run(NEW, "upgrade", "--cluster", rounds.upgrade.cluster)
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
    assert format_of(upgrade.cluster) == rounds.version
    run(NEW, "upgrade", "--cluster", upgrade.cluster)
    assert format_of(upgrade.cluster) == NEWEST
    # An import that was begun before goes on with the files of that version.
    run(NEW, "import", "--cluster", upgrade.cluster, *timed.split())
    rounds.await_saves()
    rounds.check()

    for client in CLIENTS:
        check_traffic(upgrade, client)
    upgrade.kill(0)
    upgrade.start(upgrade.old, 0)
    assert upgrade.processes.pop(0).wait(PATIENCE) == 1
    # Format 14 knows no levels, so the folder shows its release a version that none supports.
    refusal = {14: "has format version 255", 15: "has format level"}[rounds.version]
    assert refusal in upgrade.log(0)


@pytest.mark.parametrize("version", [12, 13])
def test_a_cluster_that_uses_an_older_format_is_raised_as_it_serves(
    version: int, tmp_path: Path
) -> None:
    with unpacked(version, tmp_path) as answers, ExitStack() as cleanup:
        upgrade = Upgrade(RECENT[OLDEST], tmp_path, record.addresses(answers["first_port"]))
        cleanup.callback(lambda: upgrade.kill(*upgrade.processes))
        upgrade.options, cluster = ["--retention", "1h"], ["--cluster", upgrade.cluster]
        upgrade.start(upgrade.old, 0, 1, 2)
        upgrade.await_health(upgrade.old)
        graph = ["--generate", "payments", "--nodes", 100, "--edges", 500, "--dim", 4]
        assert "run `shoal upgrade`" in failure(NEW, "import", *cluster, *map(str, graph))
        assert "run `shoal upgrade`" in failure(NEW, "swap", *cluster, "idle", "unbounded")
        if version < 13:
            with pytest.raises(shoal.InvalidArgument, match="run `shoal upgrade`"):
                shoal.connect(upgrade.cluster, PATIENCE, graph="idle")
        run(upgrade.old, "import", *cluster, *graph)
        traffic = [rolling_client.__file__, upgrade.cluster, "traffic", str(FIRST_ID)]
        upgrade.spawn("writers", sys.executable, *traffic, env=upgrade.old_python)
        upgrade.await_writes(20)
        assert format_of(upgrade.cluster) == version

        # The old release can still take a server back.
        for program, server in [(NEW, 0), (upgrade.old, 0), (NEW, 0), (NEW, 1), (NEW, 2)]:
            upgrade.kill(server)
            upgrade.start(program, server)
            upgrade.await_health(NEW)
            upgrade.await_writes(20)
            assert format_of(upgrade.cluster) == OLDEST
        check_traffic(upgrade, "writers")
        for story in stories.STORIES:
            answered = answers["graphs"][story.name]
            check_epochs(upgrade.cluster, story, answered, answered["pins"].values())


def check_traffic(upgrade: Upgrade, name: str) -> None:
    """Ends a client's `traffic`. No call of it has failed, and none of its writes is lost."""
    assert upgrade.processes[name].poll() is None, upgrade.log(name)[-2000:]
    upgrade.kill(name)
    written = dict(map(json.loads, upgrade.log(name).splitlines()))
    graph = shoal.connect(upgrade.cluster, PATIENCE, min_epoch=max(written.values()))
    assert set(graph.degree(list(written))) == {1}


def failure(*words: Any, **options: Any) -> str:
    done = subprocess.run(words, capture_output=True, text=True, **options)
    assert done.returncode == 1, done.stdout + done.stderr
    return done.stderr
