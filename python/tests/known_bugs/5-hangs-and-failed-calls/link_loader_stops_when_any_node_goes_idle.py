"""Crash or hang, plain use. L14, and LinkNeighborLoader's docstring: negatives are drawn from "all nodes" by default. On a live graph with --drop-idle, some node goes idle
during training. The loader raises UnknownNode for that node, which the script never named, and so does every retry. All of its pairs exist.
Cause: the default negatives are listed once, and `Fetcher.take` (python/shoal/_fetching.py) looks them up again only with `skip_unknown`, which also hides wrong pairs.
`control` makes the loader after the nodes have gone. Right: the batch has negatives that exist."""
from _common import *
from _clients import *
import shoal
from shoal.torch import LinkNeighborLoader
c = Cluster(27348, 1)
graph = shoal.import_graph(c.address, edges={"src": [8, 1], "dst": [9, 2], "t": [0, 90]}, time="t", window=100, drop_idle=True, scratch=c.dir)
make = lambda: LinkNeighborLoader(graph, [2], [[1], [2]], neg_sampling_ratio=20); loader = make()
graph.write(src=[1], dst=[2], time=110); loop = iter(make() if CONTROL else loader)
got = [attempt(lambda: [it.n_id.tolist() for it in loop]) for _ in range(2)]
verdict(isinstance(got[0], str), f"two tries gave {got}")
