"""docs/renewal.md: the new graph has every write that came through a bookmark.

An export lacks `row_time`, so its copy supersedes a late row that the original takes.
"""

import tempfile

import numpy as np
from _common import cli

import shoal


def send(graph: shoal.Graph, step: int) -> None:
    time, bookmark = 105 + 5 * step, ("feed", str(step or ""), str(step + 1))
    x = np.full((1, 1), step + 1, np.float32)
    graph.write(src=[1], dst=[2], time=time, ids=[1], x=x, row_time=time - 20, bookmark=bookmark)


with shoal.local() as cluster, tempfile.TemporaryDirectory() as folder:
    nodes = {"id": [1, 2], "t": [0, 0], "x": np.zeros((2, 1), np.float32)}
    old = shoal.import_graph(cluster.address, nodes, {"src": [1], "dst": [2], "t": [100]}, time="t")
    send(old, 0)
    place = "--cluster", cluster.address
    advice = cli("export", *place, "--out", f"{folder}/export", check=True).stdout
    cli("import", *place, "--graph", "next", *advice.split("ADDRS")[1].split(), check=True)
    new = shoal.connect(cluster.address, graph="next")
    for graph in (old, new):
        send(graph, 1)
    rows = [graph.features([1]).x.item() for graph in (old, new)]
    print("ok:" if rows[0] == rows[1] else "BUG:", "the original and the copy have", rows)
