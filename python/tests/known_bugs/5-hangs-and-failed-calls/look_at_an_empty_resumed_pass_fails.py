"""docs/python.md: a loop that only some ranks make, such as `next(iter(loader))` on rank 0, does not count as a pass, and a state resumes every rank where it was (L12, L13).
Two ranks resume from a state that was saved after the last step of a pass. Rank 0 looks at a batch, and then both train. With `control`, the state is from two steps earlier."""
import os, sys
from _common import *
from _common import Cluster
from _data import join, leave, ranks
import numpy as np, shoal
if "RANK" not in os.environ:
    c = Cluster(24470, 1); c.generate(100, 300, 2); got = ranks(2, c.address, *sys.argv[1:], seconds=60)
    verdict(got != [[2, 5] if "control" in sys.argv else [0, 5]] * 2, f"the steps of each rank's next two passes: {got}"); sys.exit()
import torch.distributed as dist
from shoal.torch import NeighborLoader
rank = join(); graph = shoal.connect(sys.argv[1], timeout=30)
def make(): return NeighborLoader(graph, [2], np.arange(40), batch_size=4, shuffle=True, seed=1)
def train(loader):
    for _ in loader: dist.barrier(); yield loader.state_dict()
state = list(train(make()))[-3 if "control" in sys.argv else -1]
loader = make(); loader.load_state_dict(state)
try:
    if rank == 0 and "nolook" not in sys.argv: next(iter(loader), None)
    dist.barrier(); leave([len(list(train(loader))) for _ in range(2)])
except (shoal.Error, RuntimeError) as error: leave(repr(error)[:250])
