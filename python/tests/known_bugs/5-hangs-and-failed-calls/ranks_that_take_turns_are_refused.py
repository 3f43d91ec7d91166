"""docs/python.md: a pass ends with an error only if some ranks never use the loader. Here both do, one after the other, with a barrier after each turn. With `async`, rank 1
instead starts an asynchronous barrier, and begins its pass once rank 0 has ended its own. With `given`, the loaders are given rank= and world_size=."""
import os, sys
from _common import Cluster, verdict
from _data import join, leave, ranks
import shoal
if "RANK" not in os.environ:
    c = Cluster(24470, 1); c.generate(100, 300, 2); got = ranks(2, c.address, *sys.argv[1:], seconds=180)
    assert None not in got; verdict(got != [5, 5], f"the steps of each rank's pass: {got}")
import torch.distributed as dist
from shoal.torch import NeighborLoader
rank = join(); graph = shoal.connect(sys.argv[1], timeout=30); store = dist.distributed_c10d._get_default_store()
loader = NeighborLoader(graph, [2], list(range(40)), batch_size=4, **({"rank": rank, "world_size": 2} if "given" in sys.argv else {})); len(loader)
def steps():
    try: return len(list(loader))
    except shoal.InvalidArgument as error: return str(error)[:200]
if "async" in sys.argv:
    if rank == 0: got = steps(); store.set("done", ""); work = dist.barrier(async_op=True)
    else:
        import time; work = dist.barrier(async_op=True)
        while not store.check(["done"]): time.sleep(0.1)
        got = steps()
    work.wait()
else:
    for turn in range(2):
        if turn == rank: got = steps()
        dist.barrier()
dist.barrier(); leave(got)
