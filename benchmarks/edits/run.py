"""Measures what weights, removed edges and an erasure cost trainers, while writes stream in.

Each edge's weight, and whether it is removed, follow from its ends. So a trainer can check the
edges of one batch in twenty by itself. `shoal check --edits` checks the draws.
"""

import argparse
import json
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import shoal

SPAWN = multiprocessing.get_context("spawn")
BY_WEIGHT, REMOVED_BY, ERASED_BY, WRITES, LONGEST_WRITE_MS, BATCHES = range(6)
NEVER = 2**62


def bits(src, dst):
    return (src ^ dst).astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(32)


def amount(src, dst):
    """Spread evenly over twelve powers of two."""
    return (bits(src, dst) % (12 << 23) + (127 << 23)).astype(np.uint32).view(np.float32)


def is_removed(src, dst):
    return bits(src, dst) % 100 == 0


def train(address, folder, shared, rank):
    graph = shoal.connect(address, same_host=False)
    seeds, erased = (np.load(folder / f"{name}.npy") for name in ("seeds", "erased"))
    options = {"batch_size": 1024, "shuffle": True, "seed": rank, "prefetch": 2}

    def batches(**weight):
        loader = shoal.Loader(graph, [15, 10, 5], seeds, **options, **weight)
        while True:
            yield from loader

    loaders = batches(), batches(weight_attr="amount")
    while True:
        batch = next(loaders[shared[BY_WEIGHT]])
        shared[BATCHES + rank] += 1
        if shared[BATCHES + rank] % 20 == 0:
            ends = batch.n_id[batch.edge_index]
            assert (batch.edge_attr[:, 0] == amount(*ends)).all()
            assert batch.epoch < shared[REMOVED_BY] or not is_removed(*ends).any()
            assert batch.epoch < shared[ERASED_BY] or not np.isin(erased, batch.n_id).any()


def write(address, folder, shared, edges_per_s):
    graph, pool, began = shoal.connect(address), np.load(folder / "pool.npy"), time.monotonic()
    rng = np.random.default_rng(os.getpid())
    for turn in range(NEVER):
        time.sleep(max(0, began + turn / 25 - time.monotonic()))
        src, dst = pool[:, rng.integers(pool.shape[1], size=edges_per_s // 25)]
        sent = time.monotonic()
        graph.write(src=src, dst=dst, edge_attr=amount(src, dst)[:, None])
        shared[WRITES] += len(src)
        shared[LONGEST_WRITE_MS] = max(
            shared[LONGEST_WRITE_MS], int(1e3 * (time.monotonic() - sent))
        )


def generate(folder, args):
    """Saves the graph and what the other processes need. Returns the edges to remove."""
    size = f"--nodes={args.nodes}", f"--edges={args.edges}", f"--seed={args.seed}"
    command = Path(sys.executable).with_name("shoal"), "generate", "payments", *size
    subprocess.run([*command, "--out", folder], check=True, capture_output=True)
    ends = []
    for path in sorted((folder / "edges").glob("*.parquet")):
        table = pq.read_table(path)
        ends.append(np.stack([table[it].to_numpy() for it in ("src", "dst")]))
        table = table.append_column("amount", pa.array(amount(*ends[-1])))
        pq.write_table(table, path, compression=None, use_dictionary=False)
    ends, rng = np.concatenate(ends, 1), np.random.default_rng(args.seed)
    pool = ends[:, rng.integers(args.edges, size=min(args.edges, 4_000_000))]
    ids = rng.permutation(pq.read_table(folder / "nodes", columns=["id"])["id"].to_numpy())
    targets, counts = np.unique(pool[1], return_counts=True)
    erased = np.append(ids[: args.nodes // 500 - 1], targets[counts.argmax()])
    pool = pool[:, ~(is_removed(*pool) | np.isin(pool, erased).any(0))]
    for name, array in {
        "erased": erased,
        "seeds": ids[~np.isin(ids, erased)],
        "pool": pool,
    }.items():
        np.save(folder / name, array)
    return ends[:, is_removed(*ends)]


def servers_cpu_s(folder):
    pids = subprocess.run(["pgrep", "-f", f"serve.*{folder}"], capture_output=True, check=True)
    stats = (Path(f"/proc/{int(it)}/stat").read_text().split() for it in pids.stdout.split())
    return sum(int(it[13]) + int(it[14]) for it in stats) / os.sysconf("SC_CLK_TCK")


def rates(address, folder, args):
    removed, shared = generate(folder, args), SPAWN.RawArray("q", BATCHES + args.trainers)
    weighted = {"edge_attr": "amount", "weight": "amount"}
    graph = shoal.import_graph(address, folder / "nodes", folder / "edges", **weighted)
    shared[REMOVED_BY] = shared[ERASED_BY] = NEVER
    roles = [(train, it) for it in range(args.trainers)] + [(write, args.edges // 2000)] * 4
    roles = [
        SPAWN.Process(target=f, args=(address, folder, shared, it), daemon=True) for f, it in roles
    ]

    def measure(phase, by_weight=False, work=lambda: time.sleep(args.seconds)):
        def now():
            return np.array(
                [time.monotonic(), sum(shared[BATCHES:]), shared[WRITES], servers_cpu_s(folder)]
            )

        shared[BY_WEIGHT] = by_weight
        time.sleep(2)
        before, shared[LONGEST_WRITE_MS] = now(), 0
        work()
        seconds, batches, edges, cpu = now() - before
        assert all(it.is_alive() for it in roles), "a batch or a write has failed"
        figures = {
            "s": seconds,
            "batches_per_s": batches / seconds,
            "servers_ms": 1e3 * cpu / batches,
        }
        figures |= {"edges_per_s": edges / seconds, "longest_write_ms": shared[LONGEST_WRITE_MS]}
        if phase:
            print(json.dumps({"phase": phase} | {k: round(v, 1) for k, v in figures.items()}))

    def remove():
        for src, dst in np.array_split(removed, 1 + removed.shape[1] // 50_000, 1):
            epoch = graph.write(remove={"src": src, "dst": dst}, timeout=60).epoch
        shared[REMOVED_BY] = epoch

    def erase():
        shared[ERASED_BY] = graph.erase(np.load(folder / "erased.npy"), timeout=600).epoch

    [it.start() for it in roles]
    measure(None, True, lambda: time.sleep(4))
    measure("plain")
    measure("weighted", True)
    measure("plain")
    measure("removing", work=remove)
    measure("removed")
    measure("removed, weighted", True)
    measure("erasing", work=erase)
    measure("erased")
    [it.terminate() for it in roles]


def hub(address, degree):
    """Times draws of 10 from a hub, and from a node with 50 neighbors."""
    src = 2 + np.concatenate([np.arange(degree), np.arange(50)])
    dst = np.repeat([0, 1], [degree, 50])
    edges = {"src": src, "dst": dst, "amount": amount(src, dst)}
    options = {"edge_attr": "amount", "weight": "amount", "directed": True, "graph": "hub"}
    graph = shoal.import_graph(address, None, edges, **options)

    def took_us(node, seed, weight):
        began = time.perf_counter()
        graph.sample([node], [10], seed=seed, features=False, weight_attr=weight)
        return 1e6 * (time.perf_counter() - began)

    def measure(phase):
        figures = {}
        for weight in (None, "amount"):
            times = [[took_us(node, seed, weight) for node in (0, 1)] for seed in range(500)]
            figures["weighted_us" if weight else "plain_us"] = np.median(times, 0).round().tolist()
        print(json.dumps({"phase": phase} | figures))

    measure("hub and small node")
    for gone in np.array_split(src[50:degree:5], 20):
        graph.write(remove={"src": gone, "dst": 0 * gone}, timeout=60)
    measure("the same, a fifth of the hub removed")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"nodes": 5_000_000, "edges": 100_000_000, "servers": 8, "trainers": 16}
    for name, default in (defaults | {"seconds": 8, "seed": 1}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        shoal.local(args.servers, dir=f"{folder}/servers") as cluster,
    ):
        rates(cluster.address, Path(folder), args)
        hub(cluster.address, args.nodes)


if __name__ == "__main__":
    main()
