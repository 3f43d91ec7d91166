"""Turns the typed variant into arrays for PyG: typed_arrays.py FOLDER NODES SEED

Each type's nodes are numbered in order of id. Each relation and each reverse is sorted by `dst`.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import torch
from arrays import matrix

import shoal


def export(folder, nodes, seed):
    graph = f"--nodes {nodes} --edges {20 * nodes} --dim 64 --seed {seed} --with-types".split()
    with shoal.local(servers=1) as cluster:
        for words in (
            ["import", "--partitions", "8", "--generate", "payments", *graph],
            ["export", "--out", folder],
        ):
            program = Path(sys.executable).with_name("shoal")
            subprocess.run([program, *words, "--cluster", cluster.address], check=True)


def arrays(folder):
    ids = {}
    for path in folder.glob("nodes/*"):
        nodes = pq.read_table(path).sort_by("id")
        ids[path.name] = torch.tensor(nodes["id"].to_numpy())
        yield f"nodes.{path.name}", matrix(nodes["x"])
    for path in folder.glob("edges/*"):
        edges, (first, name, last) = pq.read_table(path), path.name.split(".")
        src = torch.searchsorted(ids[first], torch.tensor(edges["src"].to_numpy()))
        dst = torch.searchsorted(ids[last], torch.tensor(edges["dst"].to_numpy()))
        yield f"edges.{first}.{name}.{last}", torch.stack([src, dst])[:, dst.argsort()].int()
        yield f"edges.{last}.rev_{name}.{first}", torch.stack([dst, src])[:, src.argsort()].int()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as scratch:
        export(Path(scratch, "export"), *map(int, sys.argv[2:]))
        for name, array in arrays(Path(scratch, "export")):
            np.save(Path(sys.argv[1], f"{name}.npy"), np.asarray(array))
