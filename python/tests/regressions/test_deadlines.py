"""A call ends by its deadline, however many requests it makes."""

import time

import pytest

import shoal
from shoal._names import Names

TIMEOUT = 4


@pytest.mark.parametrize(
    "call",
    [
        lambda graph: graph.sample(["a"], [1], timeout=TIMEOUT),
        lambda graph: graph.features(["a"], timeout=TIMEOUT),
        lambda graph: graph.degree(["a"], timeout=TIMEOUT),
        lambda graph: graph.write(src=["a"], dst=["b"], timeout=TIMEOUT),
    ],
    ids=["sample", "features", "degree", "write"],
)
def test_looking_up_string_ids_counts_against_the_deadline(servers, monkeypatch, call):
    cluster = servers(1).up()
    graph = shoal.import_graph(cluster.address, None, {"src": ["a"], "dst": ["b"]})
    look_up = Names.ids

    def slowly_and_then_pause(*arguments, **options):
        monkeypatch.undo()
        ids = look_up(*arguments, **options)
        time.sleep(TIMEOUT - 0.5)
        cluster.pause(0)
        return ids

    monkeypatch.setattr(Names, "ids", slowly_and_then_pause)
    began = time.monotonic()
    with pytest.raises((shoal.Unavailable, shoal.WriteInDoubt)):
        call(graph)
    # A deadline for each request would make it 7.5 seconds.
    assert time.monotonic() - began < 1.5 * TIMEOUT
