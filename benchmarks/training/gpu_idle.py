"""How long a GPU waits for its batches: python gpu_idle.py DIM

It puts graph M on five local servers and trains a three-layer GraphSAGE of width 256 in bfloat16.
There are no writes, and the batches are not checked. Each line of JSON is one way of delivering
batches, and the ways alternate three times. `idle` compares a step with the same step on a batch
that is already on the GPU.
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
WAYS = {"plain": {}, "pin_memory": {"pin_memory": True}, "device": {"device": "cuda"}}


def milliseconds(work, times=60, warm_up=20):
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
        return milliseconds(lambda: step(next(loader)))

    on_gpu = next(batches(device="cuda"))
    busy = milliseconds(lambda: step(on_gpu))
    for _, prefetch, way in itertools.product(range(3), (2, 6), WAYS):
        took = train(prefetch=prefetch, **WAYS[way])
        line = {"dim": graph.dim, "way": way, "prefetch": prefetch, "step_alone_ms": round(busy, 1)}
        line |= {"steps_per_s": round(1000 / took, 1), "idle": round(1 - busy / took, 2)}
        print(json.dumps(line), flush=True)


if __name__ == "__main__":
    with shoal.local(servers=5) as cluster:
        command = [Path(sys.executable).with_name("shoal"), "import", "--cluster", cluster.address]
        command += f"--generate payments --nodes {NODES} --edges {20 * NODES} --seed 1".split()
        subprocess.run([*command, "--dim", sys.argv[1]], check=True, stdout=sys.stderr)
        measure(shoal.connect(cluster.address, timeout=30))
