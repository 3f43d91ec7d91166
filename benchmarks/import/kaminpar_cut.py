"""KaMinPar's cut of a graph in Parquet, for comparison.

    python kaminpar_cut.py nodes|entries DIR PARTITIONS...

Needs kaminpar, pyarrow and scipy. KaMinPar keeps one load within 3% of the mean, the one named, and
no other. Its cut varies from run to run, so each line gives three.
"""

import json
import sys
import tempfile
from pathlib import Path

import kaminpar
import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq
from scipy.sparse import coo_array


def load(src: np.ndarray, dst: np.ndarray, weights: np.ndarray) -> "kaminpar.Graph":
    """Repeated edges become weights, so that KaMinPar minimises the cut that we report."""
    nodes = len(weights)
    matrix = coo_array(((src != dst).astype(np.int64), (src, dst)), shape=(nodes, nodes)).tocsr()
    matrix = matrix + matrix.T
    matrix.eliminate_zeros()
    offsets = (matrix.indptr.astype(np.int64) + nodes + 4) * 8
    with tempfile.NamedTemporaryFile() as file:
        for part in ([0, nodes, matrix.nnz], offsets, matrix.indices, weights, matrix.data):
            np.asarray(part, np.int64).tofile(file)
        file.flush()
        return kaminpar.load_graph(file.name, kaminpar.GraphFileFormat.PARHIP)


def main(balanced: str, folder: Path, counts: list[int]) -> None:
    """Prints a line of JSON for each number of partitions."""
    ids = pq.read_table(folder / "nodes", columns=["id"])["id"].combine_chunks()
    edges = pq.read_table(folder / "edges")
    src, dst = (pc.index_in(edges[end], ids).to_numpy() for end in ("src", "dst"))
    degrees = np.bincount(src, minlength=len(ids)) + np.bincount(dst, minlength=len(ids))
    graph = load(src, dst, {"nodes": np.ones_like(degrees), "entries": degrees + 1}[balanced])
    for count in counts:
        line = {"graph": folder.name, "partitions": count, "balanced": balanced}
        line |= {"cut": [], "nodes": [], "entries": []}
        for _ in range(3):
            partitioner = kaminpar.KaMinPar(8, kaminpar.default_context())
            owner = np.array(partitioner.compute_partition(graph, count, 0.03))
            line["nodes"].append(round(np.bincount(owner).max() * count / len(ids), 2))
            entries = np.bincount(owner, degrees, count)
            line["cut"].append(round((owner[src] != owner[dst]).mean(), 4))
            line["entries"].append(round(entries.max() / entries.mean(), 2))
        print(json.dumps(line), flush=True)


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]), [int(count) for count in sys.argv[3:]])
