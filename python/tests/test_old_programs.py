"""Upgrades of clusters that earlier releases are running. `make test-old-releases` runs these.

It builds the last two releases. Those of formats 8 to 10 are skipped: see `test_old_folders.py`.
"""

import json
import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import shoal
from cluster import BIN, PATIENCE, eventually, free_ports, run
from old_folders.running import built
from test_old_folders import RELEASES

LAST = "e7b97da6"
# The releases whose programs work beside this one's, by their newest format.
RECENT = {14: "239b0ff6", 15: LAST}
NEW, ALL, FIRST_ID = BIN / "shoal", range(5), 10**15
# Eight threads create nodes without a pause, and print each write that is acknowledged.
WRITERS = f"""
import itertools, json, os, sys, threading, shoal
graph, numbers = shoal.connect(sys.argv[1], timeout=60), itertools.count({FIRST_ID}, 2)
def write():
    for it in numbers:
        ack = graph.write(src=[it], dst=[it + 1], create_missing=True, key=str(it))
        os.write(1, (json.dumps([it, ack.epoch]) + "\\n").encode())
for _ in range(8):
    threading.Thread(target=write).start()
"""
LISTER = """
import sys, shoal
graph = shoal.connect(sys.argv[1], timeout=20)
print(sorted(it for page in graph.ids() for it in page.tolist()))
"""


class Upgrade:
    """Servers, each of which runs the old release or this one."""

    def __init__(self, commit: str, folder: Path, addresses: list[str]) -> None:
        release = built(commit) or pytest.skip(f"needs `make old-releases RELEASES={commit}`")
        self.addresses = addresses
        self.cluster, self.old, self.folder = (
            ",".join(self.addresses),
            release / "bin/shoal",
            folder,
        )
        self.old_python = os.environ | {"PYTHONPATH": str(release / "python")}
        self.options: list[str] = []
        self.processes: dict[Any, subprocess.Popen[bytes]] = {}

    def spawn(self, name: Any, *argv: Any, **options: Any) -> None:
        with (self.folder / f"{name}.log").open("w") as log:
            self.processes[name] = subprocess.Popen(
                argv, **{"stdout": log, "stderr": log} | options
            )

    def start(self, program: Path, *servers: int) -> None:
        for server in servers:
            place = ["--listen", self.addresses[server], "--data", self.folder / f"data-{server}"]
            self.spawn(server, program, "serve", *place, "--cluster", self.cluster, *self.options)

    def kill(self, *names: Any) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def log(self, name: Any) -> str:
        return (self.folder / f"{name}.log").read_text()

    def await_health(self, program: Path) -> None:
        status = [program, "status", "--cluster", self.cluster]
        eventually(lambda: subprocess.run(status, capture_output=True).returncode == 0)

    def await_writes(self, more: int) -> None:
        wanted = self.log("writers").count("\n") + more
        eventually(lambda: self.log("writers").count("\n") >= wanted)


@contextmanager
def old_cluster(release: str, folder: Path) -> Iterator[Upgrade]:
    first = free_ports(len(ALL))
    it = Upgrade(release, folder, [f"127.0.0.1:{first + server}" for server in ALL])
    try:
        it.start(it.old, *ALL)
        it.await_health(it.old)
        graph = ["--generate", "payments", "--nodes", 100, "--edges", 500, "--dim", 4]
        run(it.old, "import", "--cluster", it.cluster, *graph)
        yield it
    finally:
        it.kill(*it.processes)


@pytest.fixture(params=RELEASES, ids=lambda it: f"format-{it}")
def upgrade(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Upgrade]:
    with old_cluster((RELEASES | RECENT)[request.param], tmp_path) as it:
        yield it


@pytest.mark.parametrize("upgrade", [*RELEASES, *RECENT], indirect=True)
def test_servers_that_were_killed_under_load_lose_no_write(upgrade: Upgrade) -> None:
    """Server 2 stops first, and gets this release only after the others have taken new writes."""
    writers = [sys.executable, "-c", WRITERS, upgrade.cluster]
    upgrade.spawn("writers", *writers, env=upgrade.old_python, stderr=subprocess.DEVNULL)
    upgrade.await_writes(200)
    upgrade.kill(2)
    upgrade.await_writes(200)
    upgrade.kill(0, 1, 3, 4, "writers")
    acknowledged = dict(json.loads(line) for line in upgrade.log("writers").splitlines())

    def check(new_id: int) -> None:
        graph = shoal.connect(upgrade.cluster, timeout=PATIENCE)

        def write(it: int) -> int:
            return graph.write(src=[it], dst=[it + 1], create_missing=True, key=str(it)).epoch

        acknowledged[new_id] = write(new_id)
        assert {it: write(it) for it in acknowledged} == acknowledged
        assert set(graph.degree(list(acknowledged))) == {1}

    upgrade.start(NEW, 0, 1, 3, 4)
    check(FIRST_ID - 2)
    upgrade.start(NEW, 2)
    upgrade.await_health(NEW)
    upgrade.kill(0)
    check(FIRST_ID - 4)


def test_old_and_new_programs_refuse_each_other_and_say_why(upgrade: Upgrade) -> None:
    def old_client() -> Any:
        connect = f"import shoal; print(shoal.connect({upgrade.cluster!r}).history)"
        words = [sys.executable, "-c", connect]
        return subprocess.run(words, env=upgrade.old_python, capture_output=True, text=True)

    history = old_client().stdout[:16]
    with pytest.raises(shoal.Unavailable, match="upgrade the older one"):
        shoal.connect(upgrade.cluster)
    upgrade.kill(0)
    upgrade.start(NEW, 0)
    eventually(lambda: "upgrade the older one" in upgrade.log(0))

    upgrade.kill(*ALL)
    upgrade.start(upgrade.old, 0)
    assert upgrade.processes.pop(0).wait(PATIENCE) == 1
    assert "has format version 11" in upgrade.log(0)

    upgrade.start(NEW, *ALL)
    upgrade.await_health(NEW)
    assert "upgrade the older one" in old_client().stderr
    assert str(shoal.connect(upgrade.cluster).history)[:16] == history


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_a_row_that_a_release_imported_supersedes_and_one_that_it_wrote_does_not(
    upgrade: Upgrade,
) -> None:
    place = ["--cluster", upgrade.cluster, "--graph", "a"]
    tables = {"nodes": "id,time,x\n1,50,1\n2,50,2\n", "edges": "src,dst,time\n1,2,100\n"}
    for name, text in tables.items():
        (upgrade.folder / f"{name}.csv").write_text(text)
    files = [f"--{name}={upgrade.folder / name}.csv" for name in tables]
    run(upgrade.old, "import", *place, *files, "--time", "time", "--features", "x")
    write = f"shoal.connect({upgrade.cluster!r}, {PATIENCE}, graph='a').write(ids=[2], x=[[3.0]])"
    run(sys.executable, "-c", f"import shoal; {write}", env=upgrade.old_python)
    upgrade.kill(*ALL)
    upgrade.start(NEW, *ALL)
    upgrade.await_health(NEW)

    graph = shoal.connect(upgrade.cluster, PATIENCE, graph="a")
    for time, superseded, rows in [(49, 1, [1, 49]), (50, 0, [50, 50])]:
        ack = graph.write(ids=[1, 2], x=[[float(time)]] * 2, row_time=time)
        assert (ack.superseded, graph.features([1, 2]).x[:, 0].tolist()) == (superseded, rows)


def test_an_old_client_lists_the_live_graph_after_erasures(start_cluster, tmp_path: Path) -> None:
    """The nodes fill more than two pages, and some are erased on either side of a page's end."""
    old, ids = Upgrade(RECENT[14], tmp_path, []), np.arange(40_000)
    address = start_cluster(1).address
    graph = shoal.import_graph(address, edges={"src": ids[:-1], "dst": ids[1:]}, partitions=1)
    stored = np.concatenate(list(graph.ids()))
    erased = stored[[0, 7, *range(16_380, 16_395), 32_770, 32_790, -1]]
    graph.erase(erased, wait=False, timeout=PATIENCE)
    listed = run(sys.executable, "-c", LISTER, address, env=old.old_python)
    assert json.loads(listed) == np.setdiff1d(ids, erased).tolist()


def test_features_are_imported_through_old_servers(tmp_path: Path) -> None:
    with old_cluster(RECENT[14], tmp_path) as old:
        edges = {"src": [1], "dst": [2], "t": [20]}
        shoal.import_graph(old.cluster, edges=edges, time="t", name="timed")
        table = {"id": [1, 2], "t": [20, 20], "risk": [0.5, 0.25]}
        graph = shoal.import_features(old.cluster, table, name="risk", time="t", graph="timed")
        assert graph.features([1, 2], features="risk").features["risk"].tolist() == [[0.5], [0.25]]
