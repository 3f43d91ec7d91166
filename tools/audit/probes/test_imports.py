"""Promises about imports and times. Each test's name begins with the id of its promise."""

import subprocess
import time
from contextlib import suppress
from datetime import datetime, timedelta, timezone

import numpy as np
import pyarrow as pa
import pytest

import shoal
from cluster import BIN, eventually

PAYMENTS = ["--generate", "payments", "--nodes", 400_000, "--edges", 4_000_000, "--partitions", 8]


def start_import(cluster, *options):
    scratch = cluster.folder / "scratch"
    scratch.mkdir(exist_ok=True)
    argv = [BIN / "shoal", "import", "--cluster", cluster.address, "--scratch", scratch]
    return subprocess.Popen(list(map(str, [*argv, *PAYMENTS, *options])))


def contents(cluster, name):
    graph = cluster.connect(graph=name).snapshot(1)
    ids = np.sort(np.concatenate(list(graph.ids())))
    batch = graph.sample(ids, [-1])
    return hash(tuple(it.tobytes() for it in (batch.n_id, batch.edge_index, batch.x)))


def test_x3_an_import_goes_on_after_kills_and_with_a_server_away(servers):
    cluster = servers(3).up()
    began = time.monotonic()
    assert start_import(cluster, "--graph", "whole").wait() == 0
    took, expected = time.monotonic() - began, contents(cluster, "whole")
    cluster.kill(2)
    for share in 0.2, 0.4, 0.5, 0.6, 0.7:
        process = start_import(cluster)
        time.sleep(share * took)
        process.kill()
        print("the import ended with", process.wait())
    assert start_import(cluster).wait() == 0
    ack = cluster.connect().write(ids=[1], x=np.ones((1, 64), "f4"))
    assert start_import(cluster).wait() == 0
    graph = cluster.up(2).connect()
    assert (graph.history, graph.features([1]).x.min()) == (ack.history, 1)
    cluster.kill(0)
    assert contents(cluster, "default") == expected


def test_x3_shares_that_disagree_commit_no_mixed_graph(servers):
    cluster = servers(3).up()
    assert start_import(cluster, "--graph", "whole", "--seed", 1).wait() == 0
    for share, seed in ("1/2", 1), ("2/2", 2):
        start_import(cluster, "--share", share, "--seed", seed).wait()
    with pytest.raises(shoal.Error):
        cluster.connect(timeout=2).snapshot()
    for share in "1/2", "2/2":
        assert start_import(cluster, "--share", share, "--seed", 1).wait() == 0
    assert contents(cluster, "default") == contents(cluster, "whole")


def test_x4_the_importer_stays_within_its_disk(servers):
    cluster = servers(3).up()
    process, peak = start_import(cluster, "--disk", "60MiB", "--dim", 128), 0
    while process.poll() is None:
        with suppress(FileNotFoundError):
            files = (cluster.folder / "scratch").rglob("*")
            peak = max(peak, sum(it.stat().st_blocks * 512 for it in files))
        time.sleep(0.01)
    print("the scratch folder held", peak)
    # The rows alone take 205 MB. docs/import.md allows 12 bytes an edge and 14 a node besides.
    assert process.returncode == 0
    assert peak <= (60 << 20) + 12 * 4_000_000 + 14 * 400_000


def test_t10_timestamps_keep_their_unit_and_offset(servers, tmp_path):
    cluster, tokyo = servers(1).up(), timezone(timedelta(hours=9))
    noon, seconds = datetime(2025, 3, 1, 13, tzinfo=tokyo), 1_740_801_600
    for unit, scale in ("ms", 10**3), ("us", 10**6), ("ns", 10**9):
        edges = pa.table({"src": [0], "dst": [1], "t": pa.array([noon], pa.timestamp(unit, tokyo))})
        graph = shoal.import_graph(cluster.address, edges=edges, time="t", name=unit)
        graph.write(src=[0], dst=[1], time=[noon + timedelta(seconds=1)])
        graph.write(src=[0], dst=[1], time=np.array([seconds + 2], "M8[s]"))
        assert graph.time_unit == unit
        assert graph.sample([1], [-1]).time.tolist() == [(seconds + k) * scale for k in range(3)]
        assert len(graph.sample([1], [-1], input_time=[noon]).time) == 1
    # 2**64 nanoseconds after `noon`, which an overflow would take for a time close to it.
    for far in (
        [datetime(2609, 9, 20, 3, 35, tzinfo=timezone.utc)],
        np.array(["2609-09-20"], "M8[D]"),
    ):
        with pytest.raises(shoal.InvalidArgument):
            graph.write(src=[0], dst=[1], time=far)
        with pytest.raises(shoal.InvalidArgument):
            graph.sample([1], [-1], input_time=far)
    lines = ["2025-03-01T13:00:00+09:00", "2025-03-01T04:00:00", "2025-02-28T22:30:00-05:30"]
    (tmp_path / "edges.csv").write_text("src,dst,t\n" + "".join(f"0,1,{it}\n" for it in lines))
    graph = shoal.import_graph(cluster.address, edges=tmp_path / "edges.csv", time="t", name="text")
    times = graph.sample([1], [-1]).time.view(f"M8[{graph.time_unit}]")
    assert (times == np.datetime64(seconds, "s")).tolist() == [True] * 3
    nodes = {"id": [0, 1], "x": [0.0, 1.0], "t": np.array(["1500-01-01"] * 2, "M8[ms]")}
    with pytest.raises(shoal.Error):
        shoal.import_graph(cluster.address, nodes, edges, time="t", name="early")


@pytest.mark.parametrize("rules", [{}, {"window": 10, "drop_idle": True, "row_step": 7}])
def test_f14_extreme_writes_are_refused_or_applied(servers, rules):
    cluster, rng = servers(3).up(), np.random.default_rng(4000)
    nodes, edges = {"id": [0, 1], "x": [0.0, 1.0]}, {"src": [0], "dst": [1], "t": [-5]}
    graph = shoal.import_graph(cluster.address, nodes, edges, time="t", max_jump=2**63 - 1, **rules)
    ids, taken = [0, 1, 2, 2**32, 2**63 - 2, 2**63 - 1], 0
    for clock in -5, 0, 2**31, 2**32, 2**62, 2**63 - 20, 2**63 - 2, 2**63 - 1:
        times = [-(2**63), -(2**63) + 1, -1, clock - 11, clock - 1, clock]
        for _ in range(40):
            write = dict(zip(["src", "dst", "ids"], rng.choice(ids, (3, 2)), strict=True))
            write.update(time=rng.choice(times, 2), row_time=rng.choice(times, 2))
            with suppress(shoal.InvalidArgument, shoal.UnknownNode):
                ack = graph.write(**write, x=np.ones((2, 1), "f4"), create_missing=True)
                assert graph.sample(np.concatenate(list(graph.ids())), [-1]).epoch >= ack.epoch
                taken += 1
    assert taken > 40
    cluster.kill(*cluster.all)
    eventually(cluster.up().is_healthy)
