"""Priorities, the tokens that cap them, and `min_epoch`."""

import os
import pickle
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import grpc
import pytest

import shoal
import typed_graph
from cluster import BIN, eventually, run
from typed_graph import USES


def threads_of(cluster):
    names = set()
    for path in Path(f"/proc/{cluster.servers[0]['pid']}/task").glob("*/comm"):
        with suppress(OSError):
            names.add(path.read_text().strip())
    return names


def real_time_threads(cluster):
    names = set()
    for path in Path(f"/proc/{cluster.servers[0]['pid']}/task").iterdir():
        with suppress(OSError):
            if os.sched_getscheduler(int(path.name)) & ~os.SCHED_RESET_ON_FORK == os.SCHED_RR:
                names.add((path / "comm").read_text().strip())
    return names


def test_urgent_threads_are_real_time_only_while_somebody_scores(start_cluster):
    trials = ["chrt -r 3 true", '[ "$(nice -n -10 nice)" = -10 ]']
    if os.nice(0) or subprocess.run(["sh", "-c", " && ".join(trials)], check=False).returncode:
        pytest.skip("real-time scheduling is not allowed here")
    cluster = start_cluster(1)
    shoal.import_graph(cluster.address, edges={"src": [0], "dst": [1]}).sample([1], [1])
    assert real_time_threads(cluster) == set()

    def score(graph):
        assert graph.sample([1], [1]).n_id.tolist() == [1, 0]
        names = real_time_threads(cluster)
        assert "shoal-read" not in names
        return "shoal-read-high" in names

    with ThreadPoolExecutor(1) as scorer:
        graph = scorer.submit(cluster.connect, priority="high").result()
        eventually(lambda: scorer.submit(score, graph).result())
    eventually(lambda: real_time_threads(cluster) == {"shoal-warden"})


def test_min_epoch_and_each_priority(cluster, reference, new_ids):
    reader = cluster.connect()
    for priority in ["low", "normal", "high"]:
        graph, [new] = cluster.connect(priority=priority), new_ids(1)
        graph = pickle.loads(pickle.dumps(graph))
        reference.check(graph.snapshot(1).sample([1], [5, 5]), [1], [5, 5])
        ack = graph.write(ids=[new], x=reference.x[:1])
        assert reader.sample([1], [2], min_epoch=ack.epoch).epoch >= ack.epoch
    assert reader.features([1], min_epoch=ack.stamp).epoch >= ack.epoch
    assert {"shoal-read-low", "shoal-read-high"} <= threads_of(cluster)
    for source in [reader, reader.snapshot()]:
        with pytest.raises(shoal.InvalidArgument, match="min_epoch"):
            source.sample([1], [2], min_epoch=10**9)
    assert reader.sample([1], [2]).epoch < 10**9
    with pytest.raises(shoal.InvalidArgument, match="low, normal or high"):
        cluster.connect(priority="urgent")


def test_a_token_is_held_to_its_graph_and_its_priority(tmp_path, monkeypatch, start_cluster, call):
    keys = tmp_path / "keys"
    run(BIN / "shoal", "keys", "--out", keys)
    with (keys / "server/tokens").open("a") as tokens:
        for right in ["read", "write"]:
            digest = run("sha256sum", input=f"{right}-for-ours").split()[0]
            print(right, digest, "graph=ours priority=normal", file=tokens)
    monkeypatch.setenv("SHOAL_TLS_CA", str(keys / "ca.pem"))
    monkeypatch.setenv("SHOAL_TOKEN", (keys / "admin.token").read_text())
    cluster = start_cluster(1, "--keys", keys / "server")
    typed_graph.load(cluster.address, "ours")
    typed_graph.load(cluster.address, "theirs")
    seeds, login = ("device", ["phone-1"]), {USES: {"src": [1], "dst": ["phone-1"]}}

    def by_grpc(method, graph, **fields):
        trust = grpc.ssl_channel_credentials((keys / "ca.pem").read_bytes())
        channel = grpc.secure_channel(
            cluster.address, trust, [("grpc.ssl_target_name_override", "shoal")]
        )
        headers = {"shoal-graph-name": graph, "shoal-priority": "high"}
        return call(channel, method, headers | {"authorization": "Bearer write-for-ours"}, **fields)

    assert by_grpc("Sample", "ours", seeds=[{"type": "device", "names": ["phone-1"]}]).nodes
    for method in ["Sample", "Features", "Write", "Describe", "Unpin"]:
        with pytest.raises(grpc.RpcError, match=r"not for .*theirs"):
            by_grpc(method, "theirs")
    with pytest.raises(shoal.Unauthorized, match="theirs"):
        cluster.connect(token="read-for-ours", graph="theirs")

    own = {"token": "read-for-ours", "graph": "ours", "priority": "high"}
    trainers = [cluster.connect(same_host=it, **own) for it in (True, False)]
    for trainer in trainers:
        trainer.sample(seeds, [2])
    assert "shoal-read-high" not in threads_of(cluster)
    with pytest.raises(shoal.Unauthorized, match="write right"):
        trainer.write(edges=login)
    cluster.connect(**own | {"token": "write-for-ours"}).write(edges=login)

    run(BIN / "shoal", "swap", "--cluster", cluster.address, "ours", "theirs", "--force")
    for trainer in trainers:
        with pytest.raises(shoal.Unauthorized, match="theirs"):
            trainer.sample(("account", [1]), [2])
