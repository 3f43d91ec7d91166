"""docs/python.md: a loop that only some ranks make does not count as a pass, and a state resumes every rank where it was. Two ranks resume from a state that was saved after
the last step of a pass. Rank 0 looks at a batch, and both call set_epoch and begin that pass. With `control`, there is no look."""
import itertools, os, sys
from _common import Cluster, verdict
from _data import join, leave, ranks
import shoal
if "RANK" not in os.environ:
    c = Cluster(24440, 1); c.generate(100, 300, 2); got = ranks(2, c.address, *sys.argv[1:], seconds=180)
    assert None not in got; verdict(got != [0, 0], f"the steps of each rank in the resumed pass, which has none left: {got}")
import torch.distributed as dist
from shoal.torch import NeighborLoader
rank = join(); graph = shoal.connect(sys.argv[1], timeout=30)
loader = NeighborLoader(graph, [2], list(range(64)), batch_size=8, shuffle=True)
loader.load_state_dict([loader.state_dict() for _ in loader][-1]); dist.barrier()
if rank == 0 and "control" not in sys.argv: next(iter(loader), None)
loader.set_epoch(0); steps = len(list(itertools.islice(loader, 2)))
dist.barrier(); leave(steps)
