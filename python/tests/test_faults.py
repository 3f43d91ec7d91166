"""What a Python program sees when servers die."""

import signal
import time
import warnings

import numpy as np
import pytest

import shoal
from cluster import PATIENCE, eventually, free_ports


def test_no_server_is_unavailable():
    address = f"127.0.0.1:{free_ports(1)}"
    with pytest.raises(shoal.Unavailable, match=address):
        shoal.connect(address, timeout=0.3)


@pytest.mark.parametrize(("prefetch", "most_ahead"), [(2, 2), (None, 8)])
def test_a_pass_goes_on_without_one_server_and_resumes_after_losing_two(
    own_cluster, reference, prefetch, most_ahead, monkeypatch
):
    # Otherwise a loader that has to wait may fetch one batch ahead for each core.
    monkeypatch.setattr("shoal._prefetch.MOST", 8)
    graph = own_cluster.connect()
    batches = iter(shoal.Loader(graph, [3, 3], range(40), timeout=5, prefetch=prefetch))
    seen = [next(batches) for _ in range(5)]
    own_cluster.kill(0)
    seen += [next(batches) for _ in range(15)]

    own_cluster.kill(1)
    with pytest.raises(shoal.Unavailable) as caught:
        seen.extend(batches)
    assert caught.value.partitions
    assert len(seen) <= 20 + most_ahead, "only what was fetched ahead is handed over"
    with pytest.raises(shoal.Unavailable) as caught:
        graph.features([0], timeout=0.5)
    assert set(caught.value.partitions) <= set(range(4))

    own_cluster.restart_the_dead()
    seen.extend(batches)
    assert len(seen) == 40
    for node, batch in enumerate(seen):
        reference.check(batch, [node], [3, 3])


def test_a_write_in_doubt_is_settled_by_its_key(own_cluster, reference):
    graph = own_cluster.connect()
    write = {"ids": [7000], "x": reference.x[:1], "src": [7000], "dst": [7000]}
    graph.write(ids=[7000], x=reference.x[:1])
    own_cluster.signal(signal.SIGSTOP, 0, 1, 2)
    with pytest.raises(shoal.WriteInDoubt) as caught:
        graph.write(**write, timeout=1)
    own_cluster.signal(signal.SIGCONT, 0, 1, 2)
    assert graph.write(**write, key=caught.value.key) == graph.write(**write, key=caught.value.key)
    assert graph.sample([7000], [-1]).num_sampled_edges == [1]


def test_without_the_catalog_lag_grows_and_is_reported(start_cluster, files, reference):
    cluster = start_cluster(5).load(files, "--partitions", 1)
    graph, strict = cluster.connect(), cluster.connect(max_lag=5)
    snapshot = graph.snapshot()
    holders = [replica["server"] for replica in cluster.status()["partitions"][0]["replicas"]]
    cluster.kill(*set(range(5)) - set(holders[:2]))
    killed = time.monotonic()

    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        eventually(lambda: graph.features([0]) and caught)
    assert (caught[0].category, caught[0].filename) == (shoal.LagWarning, __file__)
    at_least = time.monotonic() - killed
    with pytest.warns(shoal.LagWarning):
        batch = graph.sample([0], [3])
    assert batch.lag >= at_least
    reference.check(batch, [0], [3])

    with pytest.raises(shoal.Unavailable, match="lag"):
        strict.features([0], timeout=1)
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        assert np.array_equal(snapshot.features([0]).x, reference.x[:1])


def test_a_loader_with_retry_for_rides_out_an_outage(own_cluster, reference):
    graph = own_cluster.connect()
    own_cluster.kill(0, 1)
    with pytest.warns(shoal.RetryWarning), pytest.raises(shoal.Unavailable):
        list(shoal.Loader(graph, [3], range(5), timeout=0.2, retry_for=0.5))

    with warnings.catch_warnings():
        # The servers come back only once a batch has failed.
        warnings.simplefilter("ignore")
        warnings.simplefilter("default", shoal.RetryWarning)
        warnings.showwarning = lambda *_: own_cluster.restart_the_dead()
        batches = list(shoal.Loader(graph, [3], range(5), timeout=1, retry_for=PATIENCE))
    assert len(batches) == 5
    for node, batch in enumerate(batches):
        reference.check(batch, [node], [3])
