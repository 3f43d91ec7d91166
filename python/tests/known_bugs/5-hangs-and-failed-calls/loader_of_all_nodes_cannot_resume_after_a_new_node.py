"""Other, plain use. L12 and docs/pyg.md: a loader works under Lightning, also from a checkpoint. With the default `input_nodes` on a live graph, no checkpoint of `every_n_train_steps` can be resumed
once any node has been written, not even one from the last step of an epoch. The advice to use `set_epoch` cannot be followed, since Lightning loads the state itself.
Cause: `Plan.restore` (python/shoal/_plan.py) compares the digest of the listed nodes even if no part of a pass is left to resume.
`control` writes no node. Right: the second epoch runs, over the nodes that the graph has by then."""
from _common import *
from _clients import *
import shoal
from shoal.torch import NeighborLoader
c = Cluster(27304, 1); graph = shoal.import_graph(c.address, {"id": list(range(12))}, {"src": [0], "dst": [1]}, scratch=c.dir)
loader = lambda: NeighborLoader(graph, [2], batch_size=2, shuffle=True)
fit(c.dir + "/a", loader, saver=dict(every_n_train_steps=6), max_epochs=2)
graph.write(src=[0], dst=[1 if CONTROL else 12], create_missing=True)
got = attempt(lambda: fit(c.dir + "/b", loader, c.dir + "/a/step=6.ckpt", max_epochs=2)[1])
verdict(isinstance(got, str) or sorted(i for _, it in got for i in it) != list(range(graph.num_nodes)), f"the resumed job gave {got}")
