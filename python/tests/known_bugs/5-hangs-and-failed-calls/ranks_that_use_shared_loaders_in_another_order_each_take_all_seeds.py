"""L9. docs/ranks.md: "The ranks may make the loaders that they share in any order... A loader's first use waits until each other rank has made the same loader or cannot make it first...
If it makes the same loader afterwards, that raises."
Two ranks score the same two splits, making each loader as they come to it, but in different orders, as `for name in {"val", "test"}` or `os.listdir` gives. Each rank takes ALL seeds
of both, with no error or warning, so every seed is counted twice.
Cause (3f5612b6): torch/_ranks.py, `_judge`, skips `has_missed` if `are_used_together`. That lets ranks pass their parts round, which looks the same, so either that must be told apart
or the docs and known issues must say so. Wrong answer. In the control both have the same order."""
from _common import *
from _clients import *
import multiprocessing, shoal, torch.distributed as dist
from shoal.torch import NeighborLoader
c = Cluster(27520, 1); g = shoal.import_graph(c.address, {"id": list(range(40))}, {"src": [0], "dst": [1]}, scratch=c.dir)
fork = multiprocessing.get_context("fork"); results = fork.SimpleQueue()
def main(rank):
    dist.init_process_group("gloo", f"file://{c.dir}/store", rank=rank, world_size=2)
    splits = [list(range(20)), list(range(20, 40))][:: -1 if rank and not CONTROL else 1]
    results.put(attempt(lambda: sum(data.batch_size for seeds in splits for data in NeighborLoader(g, [1], seeds, batch_size=2)))); dist.barrier()
ranks = [fork.Process(target=main, args=(it,)) for it in range(2)]; [it.start() for it in ranks]; got = [results.get() for _ in ranks]; [it.join() for it in ranks]
verdict(got != [20, 20] and (CONTROL or not any(isinstance(it, str) for it in got)), f"of 40 seeds, the two ranks took {got}")
