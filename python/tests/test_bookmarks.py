"""Stream consumers in Python: bookmarks, and writes that hold several rows of one node."""

import json
import signal
import subprocess
import sys
from contextlib import contextmanager

import numpy as np
import pytest

import shoal
from cluster import PATIENCE, ROOT, eventually


@pytest.fixture
def timed(start_cluster):
    """The address of a graph with times and edge ids, whose only node is 0, and a connection."""
    address = start_cluster(3).address
    nodes = {"id": [0], "x": [0.0], "time": [0]}
    edges = {"src": [0], "dst": [0], "time": [0], "e_id": [-1]}
    shoal.import_graph(address, nodes, edges, time="time", edge_id="e_id")
    return address, shoal.connect(address, PATIENCE)


def test_a_write_and_its_bookmark_change_together_or_not_at_all(graph, new_ids):
    (node,), x = new_ids(1), np.ones((1, graph.dim), np.float32)
    assert graph.bookmark("topic:3") == b""
    graph.write(ids=[node], x=x, bookmark=("topic:3", "", "120"))
    with pytest.raises(shoal.InvalidArgument, match="not where this write expects"):
        graph.write(ids=[node], x=2 * x, bookmark=("topic:3", "", "240"))
    with pytest.raises(shoal.UnknownNode):
        graph.write(src=[node], dst=new_ids(1), bookmark=("topic:3", "120", "240"))
    assert (graph.bookmark("topic:3"), graph.features([node]).x.tolist()) == (b"120", x.tolist())

    graph.write(bookmark=("topic:3", b"120", b"\xff\0"))
    assert graph.bookmark("topic:3") == b"\xff\0"
    for wrong in ["abc", ("topic:3", 120), ("topic:3", 0, 120), ("", "", "1")]:
        with pytest.raises(shoal.InvalidArgument, match="bookmark"):
            graph.write(bookmark=wrong)


def test_a_write_holds_several_rows_of_one_node(timed):
    _, graph = timed
    graph.write(ids=[0, 0], x=[[2], [1]], row_time=[4, 2])
    assert graph.features([0, 0, 0], input_time=[1, 3, 4]).x.tolist() == [[0], [1], [2]]

    # Node 1 is paid before it has a row, and then gets two rows at the same time.
    records = {"src": [0], "dst": [1], "time": [5], "e_id": [0], "create_missing": True}
    records |= {"ids": [1, 1], "x": [[3], [4]], "row_time": [6, 6]}
    graph.write(**records, edges_before=[1, 1])
    assert graph.features([1, 1], input_time=[5, 6]).x.tolist() == [[0], [4]]
    for wrong in [[1], [1, 0], [1, 2], [-1, 1], [1, 2**32 + 1]]:
        with pytest.raises(shoal.InvalidArgument, match="edges_before"):
            graph.write(**records, edges_before=wrong)


@contextmanager
def consumer(address, log):
    """Runs the example, and kills it at the end of the block."""
    script = ROOT / "examples/consumer/consume.py"
    with subprocess.Popen([sys.executable, script, "--cluster", address, "--log", log]) as process:
        try:
            yield process
        finally:
            process.kill()
    assert process.returncode == -signal.SIGKILL


def test_a_consumer_that_is_killed_resumes_with_nothing_lost_or_doubled(timed, tmp_path):
    (address, graph), log, rng = timed, tmp_path / "log", np.random.default_rng(0)
    records = [
        {"payment": time, "payer": one, "payee": other, "time": time}
        if time % 3
        else {"account": one, "features": [time], "time": time}
        for time, (one, other) in enumerate(rng.integers(2000, size=(120_000, 2)).tolist(), 1)
    ]
    text = "".join(json.dumps(record) + "\n" for record in records).encode()

    def wait_for(offset, *processes):
        def has_ended():
            return any(process.poll() is not None for process in processes)

        eventually(lambda: int(graph.bookmark("payments") or 0) >= offset or has_ended())

    # The log grows by a sixth at a time, to any byte. Each consumer is killed early in its sixth.
    sixth = len(text) // 6
    for start in range(0, 5 * sixth, sixth):
        with log.open("ab") as file:
            file.write(text[start : start + sixth])
        with consumer(address, log) as process:
            wait_for(start + 1, process)
    with log.open("ab") as file:
        file.write(text[5 * sixth :])
    with consumer(address, log) as one, consumer(address, log) as other:
        wait_for(len(text), one, other)

    # The bookmark has been read, so this connection must see every write that it covers.
    everyone = np.concatenate(list(graph.ids()))
    batch = graph.sample(everyone, [-1])
    stored = zip(batch.e_id, batch.time, *batch.n_id[batch.edge_index], strict=True)
    expected = [(-1, 0, 0, 0)]
    for record in (record for record in records if "payment" in record):
        ends = {(record["payer"], record["payee"]), (record["payee"], record["payer"])}
        expected += [(record["payment"], record["time"], *pair) for pair in ends]
    assert sorted(stored) == sorted(expected)
    ids, times = np.array([(it["account"], it["time"]) for it in records if "account" in it]).T
    assert graph.features(ids, input_time=times).x[:, 0].tolist() == times.tolist()
