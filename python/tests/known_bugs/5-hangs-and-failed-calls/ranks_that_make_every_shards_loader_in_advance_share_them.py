"""Every rank makes a loader for each shard in advance, and each uses another in each epoch. Equal loaders pair off across epochs, so each gets half of its shard.
A whole pass raises, and a loop that stops early has other seeds in silence. `control` keeps each rank's shard."""
from _common import *
from _clients import *
import numpy as np, shoal
from _data import join, leave, ranks
if "RANK" in os.environ:
    import torch.distributed as dist
    from shoal.torch import NeighborLoader
    rank = join(); graph = shoal.connect(sys.argv[1], timeout=30); shards = np.split(np.arange(16), 2); got = []
    make = lambda epoch: NeighborLoader(graph, [2], shards[(rank + epoch * (not CONTROL)) % 2], batch_size=2)
    early = [make(0), make(1)]
    for epoch in range(2):
        loader = early[epoch]; dist.barrier()
        got.append(attempt(lambda: [it for data in loader for it in data.n_id[:data.batch_size].tolist()])); dist.barrier()
    leave(got)
c = Cluster(21310, 1); shoal.import_graph(c.address, {"id": np.arange(16), "x": np.ones(16, "f4")}, {"src": [1], "dst": [2]}, scratch=c.dir)
a, b = ranks(2, c.address, *sys.argv[1:])
verdict(any(isinstance(p, str) or isinstance(q, str) or sorted(p + q) != [*range(16)] for p, q in zip(a, b)), f"rank 0: {a}")
