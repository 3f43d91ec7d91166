"""The ranks of a pass share no seed. Two ranks leave two loops after two steps, which have no collective, and call set_epoch only before the third. Rank 1 keeps its first
iterator, and is late for the second loop. With `control`, no iterator is kept. With `synced`, each step has a collective. With `unset`, nobody calls set_epoch."""
import os, sys, time
from _common import Cluster, verdict
from _data import join, leave, ranks
import shoal
if "RANK" not in os.environ:
    c = Cluster(24440, 1); c.generate(100, 300, 2); seen = ranks(2, c.address, *sys.argv[1:], seconds=90)[0]
    verdict(seen != [[32, 32, 60]] * 4, f"distinct seeds in the loops of four loaders, where 32, 32 and 60 are right: {seen}")
import torch, torch.distributed as dist
from shoal.torch import NeighborLoader
rank = join(); graph = shoal.connect(sys.argv[1], timeout=30); seen = []
for _ in range(4):
    loader = NeighborLoader(graph, [2], list(range(60)), batch_size=8, shuffle=True); len(loader); loops, everyone = [], [None] * 2
    for turn in range(3):
        if turn == 2 and "unset" not in sys.argv: loader.set_epoch(5)
        time.sleep(1.5 * (rank == 1 and turn == 1)); batches = iter(loader); loops.append([])
        if rank == 1 and turn == 0 and "control" not in sys.argv: kept = batches
        for step, data in enumerate(batches):
            loops[-1] += data.input_id.tolist()
            if "synced" in sys.argv: dist.all_reduce(torch.zeros(1))
            if step == 1 and turn < 2: break
        del batches
    dist.all_gather_object(everyone, loops); seen.append([len(set(sum(it, []))) for it in zip(*everyone)])
leave(seen)
