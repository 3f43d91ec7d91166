"""The checker of tools/audit, on records that are made up."""

import importlib
from pathlib import Path

import pytest

NODE, OTHER, LOST, SOUND = 1000, 1001, 0, 1
BLAME = "1 a write was acknowledged without a majority"


@pytest.fixture
def findings(monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "tools/audit")
    timed = importlib.import_module("timed")
    spec = {"seed": 1, "nodes": 200, "edges": 10, "step": 1, "window": 600, "idle": True}

    def judge(events):
        checker = timed.TimedChecker({"spec": spec, "partitions": 2}, events)
        checker.writes()
        checker.faults()
        return list(checker.wrong)

    return judge


def write(epoch, node, time):
    """The events of a self-loop that is acknowledged in `epoch`, and at that second of the run."""
    key = {"key": str(epoch), "client": "wire"}
    edge = {"src": [node], "dst": [node], "time": [time], "e_id": [0], "create_missing": True}
    ack = {"epoch": epoch, "position": epoch, "t0": epoch, "t1": epoch + 0.1, "altered": False}
    return [{"op": "intent", "ids": [], "tag": 0, **key, **edge}, {"op": "write", **key, **ack}]


def record(owners, is_dropped):
    """NODE is written in epoch 2 while a partition is lost, and again in epoch 4."""
    time = 2000 if is_dropped else 1100
    return [
        *write(2, NODE, 1000),
        {"op": "outage", "t0": 1.5, "t1": 2.5, "partitions": [LOST]},
        *write(3, OTHER, time),
        *write(4, NODE, time),
        *({"op": "owners", "epoch": at, "owners": {NODE: owner}} for at, owner in owners.items()),
    ]


@pytest.mark.parametrize(
    ("owners", "is_dropped", "expected"),
    [
        ({4: LOST}, True, []),
        ({2: SOUND, 4: LOST}, True, []),
        ({2: LOST, 4: SOUND}, True, [BLAME]),
        ({4: LOST}, False, [BLAME]),
        ({4: SOUND}, False, []),
    ],
)
def test_a_write_is_judged_by_where_its_node_lay_at_the_time(
    findings, owners, is_dropped, expected
):
    assert findings(record(owners, is_dropped)) == expected
