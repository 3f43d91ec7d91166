"""docs/python.md: a loop that only some ranks make does not count as a pass. Rank 0 looks at a batch before training, and keeps that iterator. Rank 1 looks at one in the
first step, before any collective. With `control`, rank 0 drops its iterator."""
import os, sys
from _common import Cluster, verdict
from _data import join, leave, ranks
import shoal
if "RANK" not in os.environ:
    c = Cluster(24440, 1); c.generate(100, 300, 2); got = ranks(2, c.address, *sys.argv[1:], seconds=180)
    assert None not in got; verdict(len(set(got[0] + got[1])) != 64, f"distinct seeds in the pass, where 64 is right: {len(set(got[0] + got[1]))}")
import torch.distributed as dist
from shoal.torch import NeighborLoader
rank = join(); graph = shoal.connect(sys.argv[1], timeout=30)
loader = NeighborLoader(graph, [2], list(range(64)), batch_size=8, shuffle=True)
seeds = []
if rank == 0:
    examples = iter(loader); next(examples)
    if "control" in sys.argv: del examples
for data in loader:
    if rank == 1 and not seeds: next(iter(loader))
    seeds += data.input_id.tolist(); dist.barrier()
leave(seeds)
