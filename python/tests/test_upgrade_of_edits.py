"""Removals, weights, erasures and added types go through an upgrade: `make test-old-releases`."""

import json
import os
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

import edits_client
from cluster import run
from test_old_programs import ALL, LAST, NEW, Upgrade, old_cluster

pytestmark = pytest.mark.timeout(900)


class Edits:
    """A graph that the last release has imported, and the epochs of its rounds of edits."""

    def __init__(self, upgrade: Upgrade, name: str) -> None:
        self.upgrade, self.name = upgrade, name
        self.environments = {
            "old": upgrade.old_python | {"SHOAL_PROGRAM": str(upgrade.old)},
            "new": dict(os.environ),
        }
        self.epochs: list[int] = []
        self.call("old", "load", None)

    def call(self, client: str, step: str, argument: Any) -> Any:
        script = [sys.executable, edits_client.__file__, self.upgrade.cluster, self.name]
        return json.loads(run(*script, step, json.dumps(argument), env=self.environments[client]))

    def advance(self, client: str) -> None:
        self.epochs.append(self.call(client, "advance", len(self.epochs) + 1))

    def check(self) -> list[Any]:
        """Both clients read what was written, in every round's epoch. Returns what they read."""
        rounds = range(1, len(self.epochs) + 1)
        erased = set(map(edits_client.erased_in, rounds))
        read = self.call("new", "replay", self.epochs)
        assert self.call("old", "replay", self.epochs) == read
        for number, found in zip(rounds, read, strict=True):
            assert found["payers"] == sorted(edits_client.payers(number) - erased), number
            assert found["holders"] == sorted(edits_client.holders(number)), number
            assert set(found["drawn"]) <= set(found["payers"]), number
        assert len(read[-1]["drawn"]) == 5
        for client in self.environments:
            assert self.call(client, "write", 1) == self.epochs[0], client
        return read


def restart(upgrade: Upgrade, program: Path, *servers: int) -> None:
    upgrade.kill(*servers)
    upgrade.start(program, *servers)
    upgrade.await_health(NEW)


@pytest.fixture
def edits(tmp_path: Path) -> Iterator[Edits]:
    with old_cluster(LAST, tmp_path) as upgrade:
        edits = Edits(upgrade, "edits")
        edits.advance("old")
        edits.advance("old")
        yield edits


def test_killed_servers_open_with_the_same_edits(edits: Edits) -> None:
    upgrade, before = edits.upgrade, edits.check()
    restart(upgrade, NEW, *ALL)
    assert edits.check() == before
    run(NEW, "upgrade", "--cluster", upgrade.cluster)
    restart(upgrade, NEW, *ALL)
    assert edits.check() == before
    edits.advance("new")
    edits.check()


def test_both_releases_edit_throughout_a_rolling_upgrade(edits: Edits) -> None:
    upgrade = edits.upgrade
    edits.advance("new")
    for server in ALL:
        before = edits.check()
        restart(upgrade, NEW, server)
        assert edits.check() == before
        edits.advance(["old", "new"][server % 2])
        if server == 2:
            meanwhile = Edits(upgrade, "meanwhile")
            meanwhile.advance("old")

    # Until the upgrade is made final, the last release can open what this one has saved.
    restart(upgrade, upgrade.old, 0)
    edits.advance("new")
    restart(upgrade, NEW, 0)
    run(NEW, "upgrade", "--cluster", upgrade.cluster)
    for graph in edits, meanwhile, Edits(upgrade, "afterwards"):
        graph.advance("old")
        graph.advance("new")
        graph.check()
    assert not any("its files differ" in upgrade.log(server) for server in ALL)
