"""How long a GPU waits for its batches: python gpu_idle.py DIM

It puts graph M on five local servers and trains a three-layer GraphSAGE of width 256 in bfloat16.
There are no writes, and only the last batch of each run is checked. Each line of JSON is one way of
delivering batches, and the ways alternate twice. The limit is the same step on batches that are
already on the GPU, and `idle` compares each way with that. A cache's size is a share of all rows.
"""

import itertools
import json
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import torch
from torch_geometric.nn import GraphSAGE

import shoal
from shoal.torch import NeighborLoader

NODES, BATCH_SIZE = 5_000_000, 1024
CACHE_PERCENTS = (2, 20, 110)


def milliseconds(work, times=150, warm_up=100):
    for _ in range(warm_up):
        work()
    torch.cuda.synchronize()
    began = time.perf_counter()
    for _ in range(times):
        work()
    torch.cuda.synchronize()
    return (time.perf_counter() - began) / times * 1000


def measure(graph):
    model = GraphSAGE(graph.dim, 256, num_layers=3, out_channels=2).cuda()
    optimizer = torch.optim.Adam(model.parameters(), fused=True)
    labels = torch.zeros(BATCH_SIZE, dtype=torch.long, device="cuda")
    ids = np.concatenate(list(graph.ids()))

    def step(data):
        x, edges = (tensor.cuda(non_blocking=True) for tensor in (data.x, data.edge_index))
        with torch.autocast("cuda", torch.bfloat16):
            out = model(
                x,
                edges,
                num_sampled_nodes_per_hop=data.num_sampled_nodes,
                num_sampled_edges_per_hop=data.num_sampled_edges,
            )
            loss = torch.nn.functional.cross_entropy(out[:BATCH_SIZE], labels)
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()

    def batches(**options):
        options |= {"batch_size": BATCH_SIZE, "shuffle": True}
        return iter(NeighborLoader(graph, [15, 10, 5], ids, **options))

    def train(**options):
        loader = batches(**options)
        took, data = milliseconds(lambda: step(next(loader))), next(loader)
        assert np.array_equal(data.x.cpu(), graph.features(data.n_id.cpu()).x)
        return took, data.stats["rows_from_cache"] / data.num_nodes

    on_gpu = itertools.cycle(list(itertools.islice(batches(device="cuda"), 8)))
    busy = milliseconds(lambda: step(next(on_gpu)))
    ways = {"plain": {}, "pin_memory": {"pin_memory": True}, "device": {"device": "cuda"}}
    for percent in CACHE_PERCENTS:
        size = NODES * graph.dim * 4 * percent // 100
        ways[f"cache of {percent}%"] = {"device": "cuda", "device_cache_bytes": size}
    for _, way in itertools.product(range(2), ways):
        took, cached = train(**ways[way])
        line = {"dim": graph.dim, "way": way, "limit_per_s": round(1000 / busy, 1)}
        line |= {"steps_per_s": round(1000 / took, 1), "idle": round(1 - busy / took, 2)}
        print(json.dumps(line | {"cached": round(cached, 2)}), flush=True)


if __name__ == "__main__":
    with shoal.local(servers=5) as cluster:
        command = [Path(sys.executable).with_name("shoal"), "import", "--cluster", cluster.address]
        command += f"--generate payments --nodes {NODES} --edges {20 * NODES} --seed 1".split()
        command += ["--rows", "normal", "--dim", sys.argv[1]]
        subprocess.run(command, check=True, stdout=sys.stderr)
        measure(shoal.connect(cluster.address, timeout=30))
