"""Crash or hang, plain use. L9 and docs/ranks.md: the PyTorch loaders settle by themselves which nodes a live graph has. Two ranks make a loader of all nodes, for evaluation,
at the start of a job, while nodes are being written. They first use it after training for longer than the retention time (10 minutes; here 2 s). It raises EpochExpired
on both, and on every later try, though the script reads only the live graph and names no epoch.
Cause: `BaseLoader._join` (python/shoal/torch/_base.py) runs at the first use, and lists the nodes again at `max(epochs)`, the epoch of the loaders' creation.
`control` calls `len(loader)` at once. Right: the pass has each node once."""
from _common import *
from _clients import *
import shoal, torch.distributed as dist
from shoal.torch import NeighborLoader
if "RANK" in os.environ:
    dist.init_process_group("gloo", "file://" + os.environ["STORE"], rank=int(os.environ["RANK"]), world_size=2); rank, graph = dist.get_rank(), shoal.connect(sys.argv[1], timeout=30)
    for turn in range(2):
        if rank == turn: graph.write(src=[0], dst=[10 + rank], create_missing=True); loader = NeighborLoader(graph, [1], batch_size=2)
        dist.barrier()
    if CONTROL: len(loader)
    for _ in range(16): graph.write(src=[0], dst=[1]); time.sleep(0.5)
    tries = [attempt(lambda: [i for it in loader for i in it.n_id[: it.batch_size].tolist()]) for _ in range(2)]
    print(json.dumps(tries)); dist.barrier(); dist.destroy_process_group(); sys.exit()
c = Cluster(27320, 1, "--retention", "2s"); shoal.import_graph(c.address, {"id": list(range(10))}, {"src": [0], "dst": [1]}, scratch=c.dir)
job = os.environ | {"STORE": c.dir + "/store", "GLOO_SOCKET_IFNAME": "lo"}
ranks = [subprocess.Popen([sys.executable, __file__, c.address, *sys.argv[1:]], env=job | {"RANK": str(it)}, stdout=subprocess.PIPE) for it in range(2)]
got = [json.loads(it.communicate()[0].splitlines()[-1]) for it in ranks]
verdict(any(isinstance(a, str) or isinstance(b, str) or sorted(a + b) != list(range(12)) for a, b in zip(*got)), f"the ranks' two tries gave {got}")
