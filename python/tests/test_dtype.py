"""Rows in another type than the one that they are stored in."""

import ml_dtypes
import numpy as np
import pytest
import torch

import shoal
import shoal.torch
from reference import write_parquet

TYPES = {"float32": np.float32, "float16": np.float16, "bfloat16": ml_dtypes.bfloat16}


@pytest.mark.parametrize("same_host", [True, False])
def test_rows_are_rounded_alike_in_place_over_sockets_and_from_the_cache(
    start_cluster, tmp_path, same_host
):
    # Enough rows for a server on this host to write them in place.
    ids = np.arange(5000)
    x = np.random.default_rng(0).standard_cauchy((len(ids), 70)).astype(np.float32)
    cluster = start_cluster(2).load(write_parquet(tmp_path, ids, x, [0], [1]))
    graph = cluster.connect(same_host=same_host)
    for turn in range(4):
        for name, dtype in TYPES.items():
            batch = graph.sample(ids, [], dtype=name)
            with np.errstate(over="ignore"):
                assert batch.x.tobytes() == x.astype(dtype).tobytes(), (turn, name)
        x[turn::7] += 1
        graph.write(ids=ids[turn::7], x=x[turn::7])
    assert same_host or batch.stats["rows_from_cache"] > 0


def test_snapshots_and_loaders_take_a_dtype(graph, reference):
    seeds = reference.ids[:10]
    stored = torch.from_numpy(graph.features(seeds).x)
    rows = graph.snapshot().features(seeds, dtype=np.float16)
    np.testing.assert_array_equal(rows.x, stored.half().numpy())
    [data] = shoal.torch.NeighborLoader(graph, [2], seeds, batch_size=10, dtype=torch.bfloat16)
    torch.testing.assert_close(data.x[:10], stored.bfloat16(), rtol=0, atol=0, equal_nan=True)
    with pytest.raises(shoal.InvalidArgument, match="dtype must be"):
        graph.sample(seeds, [2], dtype="int8")


def test_16_bit_rows_can_be_widened(bfloat16_graph):
    assert bfloat16_graph.features([1], dtype="float32").x.tolist() == [[4, 5, 6]]
