"""The ranks of a pass share no seed. Two ranks make pass 0, call set_epoch(0) again, and leave two loops after two steps, which have no collective. Rank 1 is up to ten
seconds late for those. With `control`, set_epoch is given a new number."""
import itertools, os, sys
from contextlib import suppress
from datetime import timedelta
from _common import Cluster, verdict
from _data import join, leave, ranks
import shoal
if "RANK" not in os.environ:
    c = Cluster(24440, 1); c.generate(100, 300, 2); got = ranks(2, c.address, *sys.argv[1:], seconds=180)
    assert None not in got; verdict(len(set(got[0] + got[1])) != 32, f"distinct seeds in the last loop, where 32 is right: {len(set(got[0] + got[1]))}")
import torch.distributed as dist
from shoal.torch import NeighborLoader
rank = join(); graph = shoal.connect(sys.argv[1], timeout=30)
loader = NeighborLoader(graph, [2], list(range(64)), batch_size=8, shuffle=True)
store = dist.distributed_c10d._get_default_store(); list(loader); dist.barrier()
if rank == 1:
    with suppress(RuntimeError): store.wait(["done"], timedelta(seconds=10))
loader.set_epoch(5 if "control" in sys.argv else 0)
for _ in range(2): seeds = [at for data in itertools.islice(loader, 2) for at in data.input_id.tolist()]
loader.set_epoch(9); next(iter(loader)); store.set("done", ""); dist.barrier(); leave(seeds)
