"""DistDGL on four simulated hosts, as root: distdgl.py FOLDER partition|shuffled|home

Run `partition` once, first. A host is a network namespace with a /dev/shm of its own, so FOLDER
must be elsewhere. It has one part of the graph, two servers and a quarter of the trainers, which
read that part through shared memory. With `home`, a trainer's seeds come from its host's part.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path
from unittest import mock

import dgl
import numpy as np
import torch
from trainers import BATCH_SIZE, FANOUTS, TRAINERS, Run, edge_index, fork, libc, load, processes

HOSTS, SERVERS_ON_A_HOST = 4, 2
CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
# Large packets spare DistDGL most of the cost of a virtual network.
MTU = 65000


def partition(parts):
    x = load("x")
    graph = dgl.graph(tuple(edge_index()), num_nodes=len(x))
    graph.ndata["x"] = x
    # DGL takes no assignment of nodes to parts, so ours stands in for its random one.
    module, options = dgl.distributed.partition, {"part_method": "random", "return_mapping": True}
    with mock.patch.object(module, "random_choice", return_value=load("owners").long()):
        original, _ = module.partition_graph(graph, "m", HOSTS, parts, **options)
    module.dgl_partition_to_graphbolt(str(parts / "m.json"))
    np.save(parts / "accounts", torch.isin(original, load("accounts")).nonzero().flatten())


def join(parts, **environment):
    """Makes this process a server, which never returns, or a client."""
    os.environ |= {f"DGL_{name.upper()}": str(value) for name, value in environment.items()}
    dgl.distributed.initialize(str(parts / "hosts.txt"), use_graphbolt=True)


def sizes(parts, rank, is_home):
    torch.manual_seed(rank)
    join(parts, role="client")
    graph, seeds = dgl.distributed.DistGraph("m"), load("distdgl/accounts")
    if is_home:
        book = graph.get_partition_book()
        seeds = seeds[book.nid2partid(seeds) == book.partid][rank // HOSTS :: TRAINERS // HOSTS]
    else:
        seeds = seeds[rank::TRAINERS]
    # DGL lists the fanout of the last hop first.
    sampler = dgl.dataloading.NeighborSampler(FANOUTS[::-1])
    while True:
        for batch in seeds[torch.randperm(len(seeds))].split(BATCH_SIZE)[:-1]:
            nodes, _, _ = sampler.sample_blocks(graph, batch)
            yield len(graph.ndata["x"][nodes])


def isolate(namespaces, commands):
    if libc.unshare(namespaces):
        sys.exit("namespaces need root")
    subprocess.run(commands, shell=True, check=True)


def host(parts, number, wired, run, is_home):
    isolate(CLONE_NEWNET | CLONE_NEWNS, "mount --make-rprivate / && mount -t tmpfs tmpfs /dev/shm")
    commands = f"""set -e
        ip link add eth0 mtu {MTU} type veth peer name host{number} mtu {MTU} netns {os.getppid()}
        nsenter --target {os.getppid()} --net ip link set host{number} master switch up
        ip address add 10.0.0.{number + 1}/24 dev eth0; ip link set eth0 up; ip link set lo up"""
    subprocess.run(commands, shell=True, check=True)
    wired.wait()
    for server in range(number * SERVERS_ON_A_HOST, (number + 1) * SERVERS_ON_A_HOST):
        fork(lambda server: join(parts, role="server", server_id=server), server)
    for rank in range(number, TRAINERS, HOSTS):
        fork(run.train, sizes(parts, rank, is_home))
    signal.pause()


def measure(parts, seeds):
    (parts / "hosts.txt").write_text("".join(f"10.0.0.{at + 1} 30050\n" for at in range(HOSTS)))
    os.environ |= {
        "DGL_DIST_MODE": "distributed",
        "DGL_CONF_PATH": str(parts / "m.json"),
        "DGL_IP_CONFIG": str(parts / "hosts.txt"),
        "DGL_GRAPH_FORMAT": "csc",
        "DGL_NUM_SERVER": str(SERVERS_ON_A_HOST),
        "DGL_NUM_CLIENT": str(TRAINERS),
        "DGL_NUM_SAMPLER": "0",
    }
    isolate(CLONE_NEWNET, "ip link add switch up type bridge")
    run, wired = Run(), processes.Barrier(HOSTS)
    for number in range(HOSTS):
        fork(host, parts, number, wired, run, {"shuffled": False, "home": True}[seeds])
    run.report(f"DistDGL, {seeds}")


if __name__ == "__main__":
    parts = Path(sys.argv[1], "distdgl").absolute()
    partition(parts) if sys.argv[2] == "partition" else measure(parts, sys.argv[2])
