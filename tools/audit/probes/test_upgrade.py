"""O8: a cluster with keys is upgraded while old and new clients use every kind of call.

SHOAL_OLD_BIN names the folder with the `shoal` and the `python` of an earlier release.
"""

import os
import subprocess
import time
from pathlib import Path

import pytest

from cluster import BIN, eventually
from servers import command

OLD = Path(os.getenv("SHOAL_OLD_BIN", ""))
# Writes a chain of string ids, and checks after each write that the graph holds exactly that chain.
CLIENT = """
import os, sys, shoal
address, name, stop = sys.argv[1:]
k = 0
while not os.path.exists(stop):
    graph = shoal.connect(address, graph="words", same_host=k % 10 == 0)
    for _ in range(5):
        held = graph.bookmark(name)
        assert int(held or 0) == k
        k += 1
        mark = name, held, str(k)
        ack = graph.write(src=[f"{name}:{k}"], dst=[name], create_missing=True, bookmark=mark)
        hub = graph.sample([name], [-1])
        assert list(graph.names(hub.n_id[1:])) == [f"{name}:{n + 1}" for n in range(k)]
    try:
        graph.write(src=["nobody"], dst=[name])
        sys.exit("a write to an unknown node was acknowledged")
    except (shoal.UnknownNode, shoal.WriteInDoubt):
        pass
    graph.snapshot(ack.epoch).pin(name)
    assert graph.pins[name] == ack.epoch and graph.num_nodes > k
    graph.unpin(name)
print(k)
"""


@pytest.mark.skipif("SHOAL_OLD_BIN" not in os.environ, reason="needs an earlier release")
@pytest.mark.parametrize("size", [3, 5])
def test_o8_no_client_notices_an_upgrade(servers, tmp_path, monkeypatch, size):
    keys, stop = tmp_path / "keys", tmp_path / "stop"
    command("keys", "--out", keys)
    monkeypatch.setenv("SHOAL_TLS_CA", str(keys / "ca.pem"))
    monkeypatch.setenv("SHOAL_TOKEN", (keys / "admin.token").read_text().strip())
    cluster = servers(size, "--keys", keys / "server")
    cluster.start(*cluster.all, program=OLD / "shoal")
    eventually(cluster.is_healthy)
    (tmp_path / "words.csv").write_text("src,dst\na,b\n")

    def run(release, *argv):
        subprocess.run([release / "shoal", *argv, "--cluster", cluster.address], check=True)

    def roll(release, which):
        for server in which:
            cluster.processes[server].terminate()
            cluster.processes[server].wait()
            cluster.start(server, program=release / "shoal")
            eventually(cluster.is_healthy)
            time.sleep(1)

    def use_commands(step):
        for name, release in ("old", OLD), ("new", BIN):
            out, copy = tmp_path / f"{name}-{step}", f"{name}-{step}"
            run(release, "export", "--graph", "words", "--out", out)
            files = ["--nodes", out / "nodes", "--edges", out / "edges"]
            run(release, "import", "--graph", copy, *files, "--bookmarks", out / "export.json")
            run(release, "ingest", "--graph", copy, "--name", "again", "--edges", out / "edges")
            run(release, "graphs")
            run(release, "drop", copy, "--force")

    run(OLD, "import", "--graph", "words", "--edges", tmp_path / "words.csv")
    clients = [
        subprocess.Popen([release / "python", "-c", CLIENT, cluster.address, name, stop])
        for name, release in (("old", OLD), ("new", BIN))
    ]
    cluster.cleanup.callback(stop.touch)
    use_commands("before")
    roll(BIN, cluster.all[1:])
    use_commands("mixed")
    assert cluster.command("upgrade").returncode != 0
    roll(OLD, cluster.all[1:])
    roll(BIN, cluster.all)
    use_commands("ready")
    cluster.must("upgrade")
    roll(BIN, cluster.all)
    use_commands("after")
    stop.touch()
    assert [client.wait(60) for client in clients] == [0, 0]
