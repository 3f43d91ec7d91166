"""docs/python.md: a loop that only some ranks make does not count as a pass. Rank 0 takes three batches alone. Both ranks then take three, with no collective, and go on
to a pass that they choose with set_epoch. With `synced`, each step has a collective. With `short`, rank 0 takes only one batch alone."""
import itertools, os, sys
from _common import Cluster, verdict
from _data import join, leave, ranks
import shoal
if "RANK" not in os.environ:
    c = Cluster(24440, 1); c.generate(100, 300, 2); seen = ranks(2, c.address, *sys.argv[1:], seconds=180)[0]
    assert seen is not None; verdict(seen != 48, f"distinct seeds in three steps of two ranks, where 48 is right: {seen}")
import torch.distributed as dist
from shoal.torch import NeighborLoader
rank = join(); graph = shoal.connect(sys.argv[1], timeout=30); seeds, everyone = [], [None] * 2
loader = NeighborLoader(graph, [2], list(range(64)), batch_size=8, shuffle=True)
if rank == 0: list(itertools.islice(loader, 1 if "short" in sys.argv else 3))
for data in itertools.islice(loader, 3):
    seeds += data.input_id.tolist()
    if "synced" in sys.argv: dist.barrier()
loader.set_epoch(5); list(loader)
dist.all_gather_object(everyone, seeds); leave(len(set(sum(everyone, []))))
