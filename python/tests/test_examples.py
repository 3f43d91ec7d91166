"""The examples, run as their READMEs say, at a small size and with servers dying under them."""

import json
import os
import re
import runpy
import subprocess
import sys
from contextlib import ExitStack
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shoal
from cluster import PATIENCE, ROOT, free_ports, run

FRAUD, TOLOKERS = ROOT / "examples/fraud", ROOT / "examples/tolokers"


@pytest.fixture
def spawn():
    """Starts Python programs that end with the test."""
    with ExitStack() as running:

        def spawn(*argv, **options):
            argv = [sys.executable, *map(str, argv)]
            process = running.enter_context(subprocess.Popen(argv, stdout=-1, text=True, **options))
            running.callback(process.terminate)
            return process

        yield spawn


@pytest.fixture
def fraud(start_cluster, tmp_path):
    """A cluster with the older payments, and the arguments that point a script at it."""
    run(sys.executable, FRAUD / "generate.py", "--out", tmp_path, "--accounts", 20_001)
    cluster = start_cluster(3).load(tmp_path, "--partitions", 4)
    return cluster, ["--cluster", cluster.address, "--data", tmp_path]


def last_auc(output):
    return float(re.findall(r"test AUC ([\d.]+)", output)[-1])


@pytest.mark.parametrize("locality", [[], ["--locality"]])
def test_neighbors_find_fraud_while_a_server_dies(fraud, spawn, tmp_path, locality):
    cluster, where = fraud
    torchrun = ["-m", "torch.distributed.run", "--nproc-per-node", 2, "--master-port"]
    train = [FRAUD / "train.py", *where, "--passes", 6, "--batch-size", 128, *locality]
    train += ["--retry-for", 0]  # Not even one read may fail.
    blind = spawn(*torchrun, free_ports(1), *train, "--no-neighbors")
    trainer = spawn(*torchrun, free_ports(1), *train)
    assert "pass 1" in trainer.stdout.readline()
    stream = spawn(FRAUD / "stream.py", *where, "--rate", 50_000)
    assert "pass 2" in trainer.stdout.readline()
    cluster.kill(cluster.status()["catalog"]["leader"])

    outputs = [process.stdout.read() for process in (trainer, blind, stream)]
    assert [process.wait() for process in (trainer, blind, stream)] == [0, 0, 0]
    assert last_auc(outputs[0]) > last_auc(outputs[1]) + 0.05

    graph, expected = cluster.connect(), 0
    for name in ("edges", "stream"):
        src, dst = map(np.array, pq.read_table(tmp_path / f"{name}.parquet").columns)
        expected += 2 * len(src) - (src == dst).sum()
    everyone = pq.read_table(tmp_path / "nodes.parquet")["id"]
    assert graph.snapshot().sample(everyone, [-1]).num_sampled_edges == [expected]


def test_the_stream_goes_on_from_its_bookmark_when_its_keys_are_forgotten(start_cluster, tmp_path):
    cluster = start_cluster(1)
    graph = shoal.import_graph(cluster.address, {"id": [0, 1, 2]}, {"src": [0], "dst": [0]})
    pq.write_table(pa.table({"src": [1] * 1500, "dst": [2] * 1500}), tmp_path / "stream.parquet")
    graph.write(src=[1] * 1000, dst=[2] * 1000, bookmark=("payments", "", "1000"))
    run(sys.executable, FRAUD / "stream.py", "--cluster", cluster.address, "--data", tmp_path)
    assert (graph.bookmark("payments"), graph.degree([1]).item()) == (b"1500", 1500)


def test_the_consumer_catches_up_and_stops_at_a_record_that_is_too_late(start_cluster, tmp_path):
    cluster, start, day = start_cluster(1), 1_700_000_000, 86_400
    edge = {"src": [1], "dst": [2], "e": [-1], "t": np.array([start], "M8[s]")}
    graph = shoal.import_graph(cluster.address, edges=edge, time="t", edge_id="e")
    with (log := tmp_path / "log").open("w") as lines:
        for payment, days in enumerate([*range(20), 0]):
            record = {"payment": payment, "payer": 1, "payee": 2, "time": start + days * day}
            print(json.dumps(record), file=lines)
    consumer = [sys.executable, ROOT / "examples/consumer/consume.py", "--log", log, "--cluster"]
    done = subprocess.run([*consumer, cluster.address], capture_output=True, timeout=PATIENCE)
    assert b"InvalidArgument" in done.stderr
    graph.bookmark("payments")
    assert graph.sample([1], [-1]).e_id.tolist() == list(range(-1, 20))


def test_every_rank_gets_the_error_when_a_majority_is_lost(fraud, spawn):
    cluster, where = fraud
    # Without torchrun, which would end the other ranks as soon as one had failed.
    group = {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(free_ports(1)), "WORLD_SIZE": "3"}
    train = [FRAUD / "train.py", *where, "--passes", 10_000, "--locality", "--retry-for", 0]
    ranks = [spawn(*train, stderr=-1, env=os.environ | group | {"RANK": r}) for r in "012"]
    assert "pass 1" in ranks[0].stdout.readline()
    cluster.kill(0, 1)
    for number, rank in enumerate(ranks):
        assert f"rank {number}: Unavailable" in rank.communicate(timeout=PATIENCE)[1]
        assert rank.returncode == 1


def test_one_ranks_error_is_raised_on_all(cluster, new_ids, spawn):
    script = """
import sys, shoal, torch.distributed as dist
from shoal.torch import NeighborLoader, in_step
dist.init_process_group("gloo", f"tcp://127.0.0.1:{sys.argv[2]}", world_size=2, rank=int(sys.argv[3]))
graph = shoal.connect(sys.argv[1], timeout=60)
try:
    for data in in_step(NeighborLoader(graph, [], [0, 1, 2, int(sys.argv[4])])):
        print(data.n_id.item())
except shoal.UnknownNode as error:
    print(*error.ids)
dist.destroy_process_group()
"""  # noqa: E501
    (absent,), port = new_ids(1), free_ports(1)
    ranks = [spawn("-c", script, cluster.address, port, rank, absent) for rank in (0, 1)]
    assert [rank.stdout.read() for rank in ranks] == [f"0\n{absent}\n", f"1\n{absent}\n"]


def test_the_tolokers_example_learns_from_a_file_of_that_layout(start_cluster, tmp_path):
    rng, npz = np.random.default_rng(0), tmp_path / "like-tolokers.npz"
    x, edges = rng.standard_normal((2000, 4), np.float32), rng.integers(2000, size=(6000, 2))
    # A label that only the neighbors can tell.
    y = np.bincount(edges.ravel(), x[edges[:, ::-1].ravel(), 0], 2000) > 0
    known = rng.random((1, 2000)) < 0.5
    np.savez(npz, node_features=x, node_labels=y, edges=edges, train_masks=known, test_masks=~known)
    run(sys.executable, TOLOKERS / "prepare.py", npz, "--out", tmp_path)
    cluster = start_cluster(1).load(tmp_path)
    train = [TOLOKERS / "train.py", npz, "--cluster", cluster.address, "--passes", 10]
    assert json.loads(run(sys.executable, *train))["mean"] > 0.9


def test_a_model_that_saw_the_future_does_well_in_testing_and_badly_in_service():
    output = run(
        sys.executable, ROOT / "examples/payments/train.py", "--cards", 2000, "--passes", 16
    )
    leaky, honest = (map(float, line) for line in re.findall(r"time +([\d.]+) +([\d.]+)", output))
    (leaky_test, leaky_service), (honest_test, honest_service) = leaky, honest
    assert leaky_test > honest_test
    assert leaky_service < honest_service
    assert output.count("'embedding': [") == 2


def test_the_scorer_takes_payments_of_new_accounts(start_cluster, monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "examples/payments")
    score_one = runpy.run_path(str(ROOT / "examples/payments/train.py"))["score_one"]
    pays, table = ("card", "pays", "merchant"), {"src": [1], "dst": [2], "t": [1], "a": [1.0]}
    nodes = {
        "card": {"id": [1], "x": [3.0], "c": [0]},
        "merchant": {"id": [2], "x": [4.0], "c": [0]},
    }
    options = {"time": "t", "edge_attr": "a", "features": {"x": "x", "codes": "c"}}
    graph = shoal.import_graph(start_cluster(1).address, nodes, {pays: table}, **options)
    graph.write(
        edges={pays: {"src": [9], "dst": [2], "time": 5, "edge_attr": [1.0]}}, create_missing=True
    )

    def model(payer, payee, amount):
        return 10 * payer[0, 0] + payee[0, 0]

    model.encode = lambda data: data.x_dict
    pairs = [(1, 2), (9, 2), (1, 8), (8, 9), (8, 8)]
    payments = [SimpleNamespace(src=src, dst=dst, day=5, log_amount=1.0) for src, dst in pairs]
    assert [score_one(model, graph, it) for it in payments] == [34, 4, 30, 0, 0]
