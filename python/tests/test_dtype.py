"""Rows in another type than the one that they are stored in."""

import warnings

import ml_dtypes
import numpy as np
import pandas as pd
import pytest
import torch
from torch_geometric.data import Data

import shoal
import shoal.torch
from cluster import BIN, run
from reference import write_parquet

TYPES = {"float32": np.float32, "float16": np.float16, "bfloat16": ml_dtypes.bfloat16}
FLOAT8 = "float8_e4m3fn"


def in_8_bits(x):
    """The bits that PyTorch gives."""
    return torch.as_tensor(x).float().clamp(-448, 448).to(torch.float8_e4m3fn).view(torch.uint8)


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
            most = float(ml_dtypes.finfo(dtype).max)
            assert batch.x.tobytes() == x.clip(-most, most).astype(dtype).tobytes(), (turn, name)
        batch = graph.sample(ids, [], dtype=FLOAT8)
        np.testing.assert_array_equal(batch.x, in_8_bits(x).numpy(), strict=True)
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


@pytest.mark.parametrize("stored", [torch.float32, torch.float16, torch.bfloat16])
def test_every_kind_of_value_is_narrowed_as_pytorch_does(start_cluster, tmp_path, stored):
    """Every 16-bit value. For float32, every upper half, with lower halves on and beside ties."""
    bits = np.arange(2**16, dtype=np.uint16)
    if stored == torch.float32:
        lower = np.array([0, 1, 0xFFF, 0x1000, 0x1001, 0x3000, 0x7FFF, 0x8000, 0x8001, 0xFFFF])
        bits = (bits[:, None].astype(np.uint32) << 16 | lower.astype(np.uint32)).ravel()
    x = torch.from_numpy(bits.reshape(-1, 256)).view(stored)
    ids, as_written = np.arange(len(x)), x.view(torch.uint16) if stored == torch.bfloat16 else x
    graph = (
        start_cluster(1).load(write_parquet(tmp_path, ids, as_written.numpy(), [0], [1])).connect()
    )

    got, expected = torch.from_numpy(graph.features(ids, dtype=FLOAT8).x), in_8_bits(x)
    assert torch.equal(got[~x.isnan()], expected[~x.isnan()])
    assert (got[x.isnan()] & 0x7F == 0x7F).all()
    for dtype in (torch.float32, torch.float16, torch.bfloat16):
        got, most = (
            torch.from_numpy(graph.features(ids, dtype=dtype).x).view(dtype),
            torch.finfo(dtype).max,
        )
        expected = torch.where(x.isinf(), x, x.float().clamp(-most, most)).to(dtype)
        assert torch.equal(got.isnan(), x.isnan())
        assert torch.equal(*(it[~x.isnan()].view(torch.uint8) for it in (got, expected)))


def test_a_loader_gives_the_true_8_bit_type_and_warns_once_at_its_limit(graph, new_ids):
    ids, x = new_ids(8), np.full((8, graph.dim), 420, np.float32)
    graph.write(ids=ids, x=x)
    labels = np.arange(8, dtype=np.uint8)
    loader = shoal.torch.NeighborLoader(graph, [], ids, labels=labels, dtype=torch.float8_e4m3fn)
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always", shoal.ClampWarning)
        for data in loader:
            assert (data.x.dtype, data.y.dtype) == (torch.float8_e4m3fn, torch.uint8)
            assert data.x.float().unique().tolist() == [416]
        assert not caught
        x[5:, -1] = -1e9
        graph.write(ids=ids, x=x)
        assert [data.x.float().min() for data in [*loader, *loader]][-1] == -448
    assert [warning.category for warning in caught] == [shoal.ClampWarning]


def test_float16_clamps_a_finite_feature_and_a_loader_warns_of_it(graph, new_ids):
    ids, x = new_ids(1), np.full((1, graph.dim), 65_480, np.float32)
    graph.write(ids=ids, x=x)
    loader = shoal.Loader(graph, [], ids, dtype="float16")
    with warnings.catch_warnings():
        warnings.simplefilter("error", shoal.ClampWarning)
        assert np.isfinite(next(iter(loader)).x).all()
    x[0, -1] = -70_000
    graph.write(ids=ids, x=x)
    with pytest.warns(shoal.ClampWarning, match="65,504"):
        [batch] = loader
    scored = graph.sample(ids, [], dtype="float16"), graph.features(ids, dtype="float16")
    for it in (batch, *scored, graph.sample_pairs(ids, ids, [], dtype="float16")):
        assert it.x[0, -1] == -65_504


@pytest.mark.parametrize("same_host", [True, False])
def test_rows_as_of_a_time_are_narrowed_too(start_cluster, same_host):
    ids, times = np.arange(3000).repeat(2), np.tile([1, 5], 3000)
    x = np.random.default_rng(0).standard_cauchy((len(ids), 100)).astype(np.float32)
    nodes, edges = {"id": ids, "x": x, "t": times}, {"src": [0], "dst": [1], "t": [9]}
    cluster = start_cluster(2)
    shoal.import_graph(cluster.address, nodes=nodes, edges=edges, time="t")
    graph = cluster.connect(same_host=same_host)
    for _ in range(3):
        batch = graph.sample(ids, [], input_time=times, dtype=FLOAT8)
        np.testing.assert_array_equal(batch.x, in_8_bits(x).numpy(), strict=True)
        assert np.array_equal(graph.features(ids, input_time=times, dtype=FLOAT8).x, batch.x)


def test_rows_stored_in_8_bits_are_written_widened_and_exported(start_cluster, tmp_path):
    address, ids = start_cluster(1).address, np.arange(5)
    bits = torch.arange(5 * 70).view(5, 70).to(torch.uint8)
    x, edge_index = bits.view(torch.float8_e4m3fn), torch.tensor([[0], [1]])
    graph = shoal.torch.import_data(address, Data(x[:3], edge_index))
    graph.write(ids=[3], x=x[3:4])
    graph.write(ids=[4], x=bits[4:].numpy())
    with pytest.raises(shoal.InvalidArgument, match="pass a float8_e4m3fn tensor"):
        graph.write(ids=[4], x=x[4:].float())
    for dtype in (torch.float32, torch.float16, torch.bfloat16):
        [data] = shoal.torch.NeighborLoader(graph, [], ids, batch_size=5, dtype=dtype)
        torch.testing.assert_close(data.x, x.to(dtype), rtol=0, atol=0, equal_nan=True)
    printed = run(BIN / "shoal", "export", "--cluster", address, "--out", tmp_path / "out")
    flags = printed.split("ADDRS")[1].splitlines()[0].split()
    run(BIN / "shoal", "import", "--cluster", address, "--graph", "copy", *flags)
    for own in (graph, shoal.connect(address, graph="copy", timeout=60)):
        with warnings.catch_warnings():
            warnings.simplefilter("error", shoal.ClampWarning)
            [batch] = shoal.Loader(own, [], ids, batch_size=5)
        np.testing.assert_array_equal(batch.x, bits.numpy(), strict=True)
    graph.add_features("more", 70, FLOAT8)
    graph.write(ids=ids, features={"more": x})
    assert np.array_equal(graph.features(ids, features="more").features["more"], bits)


def test_an_import_rounds_to_8_bits_only_if_asked_and_never_clamps(start_cluster):
    def imported(*values, **options):
        nodes, edges = {"id": [0], "x": np.array([values])}, {"src": [0], "dst": [0]}
        return shoal.import_graph(address, nodes, edges, dtype=FLOAT8, **options)

    address = start_cluster(1).address
    for value in (464.1, -np.inf):
        with pytest.raises(shoal.Error, match="too large for float8_e4m3fn"):
            imported(value, round=True)
    with pytest.raises(shoal.Error, match="float8_e4m3fn cannot hold exactly"):
        imported(17.0)
    graph = imported(17.0, 17 + 1e-12, -464.0, np.nan, round=True)
    np.testing.assert_array_equal(graph.features([0], dtype="float32").x, [[16, 18, -448, np.nan]])


@pytest.mark.parametrize(("dtype", "bits"), [("float8_e4m3fn", "uint8"), ("bfloat16", "uint16")])
def test_a_frame_of_small_integers_is_not_written_as_bits(start_cluster, dtype, bits):
    flags = pd.DataFrame({"is_new": [1, 0], "cards": [3, 1]}, dtype=bits)
    tables = flags.assign(id=[1, 2]), {"src": [1], "dst": [2]}
    graph = shoal.import_graph(start_cluster(1).address, *tables, features=list(flags), dtype=dtype)
    with pytest.raises(shoal.InvalidArgument, match=f"holds {bits}"):
        graph.write(ids=[1, 2], x=flags)
