"""Rows whose columns often hold a usual value cross the network packed."""

from pathlib import Path

import numpy as np
import pytest

import shoal

IDS, DIM = np.arange(3000), 77
CPU = Path("/proc/cpuinfo").read_text()


def tabular(rng, share=0.7):
    usual = np.r_[np.nan, -0.0, rng.normal(size=DIM - 2)]
    others = np.c_[np.zeros((len(IDS), 2)), rng.normal(size=(len(IDS), DIM - 2))]
    return np.where(rng.random(others.shape) < share, usual, others).astype(np.float32)


def test_packing_changes_no_bit_and_follows_the_data(start_cluster):
    cluster, rng = start_cluster(2), np.random.default_rng(0)
    nodes = {"id": IDS, "x": tabular(rng)}
    shoal.import_graph(cluster.address, nodes, {"src": [0], "dst": [1]})
    graph, in_place = cluster.connect(same_host=False, cache_bytes=0), cluster.connect()

    def shares(reads, dtype=None):
        """The bytes that each read received, as a share of the bytes of its ids and rows."""
        right = in_place.sample(IDS, [], dtype=dtype)
        batches = [graph.sample(IDS, [], dtype=dtype) for _ in range(reads)]
        assert all(it.x.tobytes() == right.x.tobytes() for it in batches)
        return [it.stats["bytes_received"] / (it.x.nbytes + IDS.nbytes) for it in batches]

    for dtype in (None, "bfloat16", "float8_e4m3fn"):
        first, *later = shares(4, dtype)
        # Until the usual row is known, rows of 8 bits can save only on their exponents.
        assert first > (0.8 if dtype == "float8_e4m3fn" else 1) > 0.6 > min(later)
    # A mask would add 3%. A hedged call adds more, so only the smallest read counts.
    for share, reads, most in [(0, 10, 1.02), (0.7, 60, 0.45)]:
        x = tabular(rng, share)
        for client in (graph, in_place):
            client.write(ids=IDS, x=x)
        assert min(shares(reads)) < most


@pytest.mark.skipif("avx512_vbmi2" not in CPU, reason="only AVX-512 codes exponents on loopback")
def test_rows_of_8_bits_have_their_exponents_coded_where_that_saves_bytes(start_cluster):
    cluster, rng = start_cluster(1), np.random.default_rng(0)
    scales = {"x": 1, "wide": 1, "tiny": 1, "spread": 2 ** rng.uniform(-7, 7, (len(IDS), DIM))}
    dims = {"x": DIM, "wide": 256, "tiny": 3, "spread": DIM}
    groups = {
        name: (rng.normal(size=(len(IDS), dim)) * scales[name]).astype(np.float32)
        for name, dim in dims.items()
    }
    options = {"features": {name: [name] for name in groups}, "partitions": 2}
    shoal.import_graph(cluster.address, {"id": IDS} | groups, {"src": [0], "dst": [1]}, **options)
    graph, in_place = cluster.connect(same_host=False, cache_bytes=0), cluster.connect()

    def share(names):
        batch, right = (
            it.sample(IDS, [], features=names, dtype="float8_e4m3fn") for it in (graph, in_place)
        )
        assert all(batch.features[it].tobytes() == right.features[it].tobytes() for it in names)
        plain = sum(batch.features[it].nbytes + IDS.nbytes for it in names)
        # The seeds' handles come too.
        return (batch.stats["bytes_received"] - 2 * len(IDS)) / plain

    assert 0.82 < share(["wide"]) < share(["x"]) < 0.86
    assert 0.99 < share(["spread"]) < 1.01
    assert share(list(groups)) < 0.9


def test_all_groups_share_one_round_of_calls_in_place_or_packed(start_cluster):
    cluster, rng = start_cluster(1), np.random.default_rng(0)
    groups = {"x": tabular(rng), "dense": tabular(rng, 0), "tiny": tabular(rng)[:, :3]}
    groups["codes"] = rng.integers(2, size=(len(IDS), 20)) << 40
    options = {"features": {name: [name] for name in groups}, "dtype": {"codes": "int64"}}
    edges = {"src": [0], "dst": [1]}
    shoal.import_graph(cluster.address, {"id": IDS} | groups, edges, partitions=3, **options)
    for same_host in (True, False):
        graph = cluster.connect(same_host=same_host, cache_bytes=0)
        for _ in range(3):
            one, batch = graph.sample(IDS, []), graph.sample(IDS, [], features=list(groups))
            assert all(batch.features[name].tobytes() == x.tobytes() for name, x in groups.items())
        assert batch.stats["calls"] == one.stats["calls"]
        share = batch.stats["bytes_received"] / sum(x.nbytes for x in groups.values())
        assert share < (0.1 if same_host else 0.7)
