"""Turns the typed variant into arrays for PyG: typed_arrays.py FOLDER NODES SEED [timed]

Each type's nodes are numbered in order of id. Each relation and each reverse is sorted by `dst`,
and then by time. The rows are left out. SHOAL names the program that makes the graph.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import torch
from arrays import matrix


def export(scratch, nodes, seed, is_timed):
    def shoal(*words):
        subprocess.run([os.environ["SHOAL"], *words], check=True)

    graph = f"--nodes {nodes} --edges {20 * nodes} --dim 8 --seed {seed} --with-types".split()
    graph += ["--with-times", "all"] * is_timed
    port, cluster = os.environ.get("PORT", "12000"), scratch / "cluster"
    shoal("up", "--dir", cluster, "--servers", "1", "--port", port)
    try:
        address = f"--cluster=127.0.0.1:{port}"
        shoal("import", address, "--partitions", "8", "--generate", "payments", *graph)
        shoal("export", address, "--out", scratch / "export")
    finally:
        shoal("down", "--dir", cluster)


def arrays(folder, is_timed):
    ids = {}
    for path in folder.glob("nodes/*"):
        ids[path.name] = torch.tensor(pq.read_table(path)["id"].to_numpy()).unique()
        yield f"nodes.{path.name}", ids[path.name]
    for path in folder.glob("edges/*"):
        edges, (first, name, last) = pq.read_table(path), path.name.split(".")
        edges = edges.sort_by("time") if is_timed else edges
        src = torch.searchsorted(ids[first], torch.tensor(edges["src"].to_numpy()))
        dst = torch.searchsorted(ids[last], torch.tensor(edges["dst"].to_numpy()))
        both = {f"{first}.{name}.{last}": [src, dst], f"{last}.rev_{name}.{first}": [dst, src]}
        for key, ends in both.items():
            order = ends[1].argsort(stable=True)
            yield f"edges.{key}", torch.stack(ends)[:, order].int()
            if is_timed:
                yield f"time.{key}", edges["time"].to_numpy()[order]
                yield f"edge_attr.{key}", matrix(edges["edge_attr"])[order]


if __name__ == "__main__":
    is_timed = sys.argv[4:] == ["timed"]
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as scratch:
        export(Path(scratch), int(sys.argv[2]), int(sys.argv[3]), is_timed)
        for name, array in arrays(Path(scratch, "export"), is_timed):
            np.save(Path(sys.argv[1], f"{name}.npy"), np.asarray(array))
