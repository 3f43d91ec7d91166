"""M4: how long a write takes to be refused for lack of memory. It needs an idle machine."""

import time
from contextlib import suppress

import numpy as np
import pytest

import shoal
from hazards import limit_memory


@pytest.mark.parametrize("size", [3, 5])
def test_m4_a_refusal_takes_about_two_seconds(servers, size):
    cluster, rng = servers(size), np.random.default_rng(4000)
    limit_memory(cluster, 250)
    graph = cluster.up().load(1000, 1000, 1, "--partitions", 1).connect()

    def next_refusal(timeout):
        """Writes until one is refused, and returns how long that one took."""
        while True:
            ids, began = rng.integers(2**40, 2**62, 5000), time.monotonic()
            try:
                graph.write(ids=ids, x=np.zeros((len(ids), 1), "f4"), timeout=timeout)
            except shoal.Unavailable as error:
                took, said = time.monotonic() - began, str(error)
                break
        assert "memory" in said
        with pytest.raises(shoal.UnknownNode):
            graph.features(ids[:1])
        return round(took, 2)

    waits = [next_refusal(timeout) for timeout in [5, 30, 60] * 3]
    status = cluster.status()
    busy = {it["server"] for it in status["partitions"][0]["replicas"]}
    cluster.pause(*sorted({*cluster.all} - busy - {status["catalog"]["leader"]})[:1])
    # The next write may be sent to the paused server, and the promise does not cover that one.
    with suppress(shoal.WriteInDoubt):
        next_refusal(5)
    waits += [next_refusal(timeout) for timeout in [5, 30, 60] * 3]
    print("the refusals took", waits)
    assert max(waits) < 3
