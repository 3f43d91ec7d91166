"""How evenly real batches read the partitions: `python reads.py ADDRS GRAPH NODES SEED`.

The cluster holds that generated graph, in any number of partitions. Seeds are drawn from all nodes.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

import shoal

BATCHES = 100


def main(address: str, shape: str, nodes: str, seed: str) -> None:
    """Prints the least and the most of any partition, over the mean."""
    with tempfile.TemporaryDirectory() as out:
        only_ids = f"generate {shape} --nodes {nodes} --edges 0 --dim 1 --seed {seed} --out {out}"
        program = Path(sys.executable).with_name("shoal")
        subprocess.run([program, *only_ids.split()], check=True, stdout=subprocess.DEVNULL)
        ids = pq.read_table(f"{out}/nodes")["id"].to_numpy()
    graph, rng = shoal.connect(address, timeout=120), np.random.default_rng(0)
    partitions = graph.owner(ids[:100_000]).max() + 1
    loads = {load: np.zeros(partitions) for load in ("rows", "lists", "entries_drawn")}
    for number in range(BATCHES):
        seeds = rng.choice(ids, 1024, replace=False)
        batch = graph.sample(seeds, [15, 10, 5], seed=number, features=False)
        owners = graph.owner(batch.n_id)
        expanded = owners[: sum(batch.num_sampled_nodes[:-1])]
        for load, read in zip(
            loads.values(), (owners, expanded, owners[batch.edge_index[1]]), strict=True
        ):
            load += np.bincount(read, minlength=partitions)
    spreads = {
        name: [round(end(load) / load.mean(), 3) for end in (min, max)]
        for name, load in loads.items()
    }
    print(
        json.dumps({"graph": shape, "nodes": int(nodes), "partitions": int(partitions), **spreads})
    )


if __name__ == "__main__":
    main(*sys.argv[1:])
