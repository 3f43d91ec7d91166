"""KaMinPar's cut of a graph in Parquet, for comparison: `python kaminpar_cut.py DIR PARTITIONS...`.

Needs kaminpar, pyarrow and scipy. KaMinPar runs with its defaults: nodes within 3% of the mean, and
nothing else balanced. Its cut varies from run to run, so each line gives three.
"""

import json
import sys
import tempfile
import time
from pathlib import Path

import kaminpar
import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq
from scipy.sparse import coo_array


def load(src: np.ndarray, dst: np.ndarray, nodes: int) -> "kaminpar.Graph":
    """Repeated edges become weights, so that KaMinPar minimises the cut that we report."""
    matrix = coo_array(((src != dst).astype(np.int64), (src, dst)), shape=(nodes, nodes)).tocsr()
    matrix = matrix + matrix.T
    matrix.eliminate_zeros()
    offsets = (matrix.indptr.astype(np.int64) + nodes + 4) * 8
    with tempfile.NamedTemporaryFile() as file:
        for part in ([2, nodes, matrix.nnz], offsets, matrix.indices, matrix.data):
            np.asarray(part, np.int64).tofile(file)
        file.flush()
        return kaminpar.load_graph(file.name, kaminpar.GraphFileFormat.PARHIP)


def main(folder: Path, counts: list[int]) -> None:
    """Prints a line of JSON for each number of partitions."""
    ids = pq.read_table(folder / "nodes", columns=["id"])["id"].combine_chunks()
    edges = pq.read_table(folder / "edges")
    src, dst = (pc.index_in(edges[end], ids).to_numpy() for end in ("src", "dst"))
    graph = load(src, dst, len(ids))
    degrees = np.bincount(src, minlength=len(ids)) + np.bincount(dst, minlength=len(ids))
    for count in counts:
        line = {"graph": folder.name, "partitions": count, "cut": [], "entries": [], "seconds": []}
        for _ in range(3):
            start = time.monotonic()
            partitioner = kaminpar.KaMinPar(8, kaminpar.default_context())
            owner = np.array(partitioner.compute_partition(graph, count, 0.03))
            line["seconds"].append(round(time.monotonic() - start, 1))
            entries = np.bincount(owner, degrees, count)
            line["cut"].append(round((owner[src] != owner[dst]).mean(), 4))
            line["entries"].append(round(entries.max() / entries.mean(), 2))
        print(json.dumps(line), flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]), [int(count) for count in sys.argv[2:]])
