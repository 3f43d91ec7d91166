"""python.md: a loader that only one rank makes "stops waiting, warns, and takes all the seeds ... when another rank has been blocked in a collective for 2
seconds, or when another rank has given no sign of life for 30". If the other rank has never made a loader of Shoal's, as when only rank 0 reads the graph,
rank 0 goes on waiting, with the other in the barrier."""
from _common import *
from _data import *
import signal, numpy as np, shoal
if "RANK" in os.environ:
    import torch.distributed as dist
    from shoal.torch import NeighborLoader
    rank, graph, seen = join(), shoal.connect(sys.argv[1]), 0; signal.signal(signal.SIGALRM, lambda *_: leave("still waiting after 45 s"))
    if rank == 0:
        signal.alarm(45); seen = sum(data.batch_size for data in NeighborLoader(graph, [2], np.arange(100), batch_size=10))
    try: dist.barrier()
    finally: leave(seen)
c = Cluster(25910, 1); c.generate(100, 500, 2); found = ranks(2, c.address)[0]
verdict(found != 100, f"rank 0's own loader: {found}")
