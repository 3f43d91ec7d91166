"""Ranks whose loaders do not go together raise, or each keeps its own seeds. Others share."""

import json
import subprocess
import sys
import uuid

import pytest
import torch.distributed as dist

import shoal
from shoal.torch import NeighborLoader, _presence


def play(case, rank, address, names):
    """How many steps this rank's loader has."""
    graph = shoal.connect(address, 60, graph=names[rank if case == "graphs" else 0])

    def make(first=0):
        return NeighborLoader(graph, [1], ("account", range(first, first + 10)))

    if case == "types":
        return len(NeighborLoader(graph, [1], ["account", "merchant"][rank]))
    if case == "extra":
        loaders = [make(first) for first in [20, 0, 10][rank:]]
        dist.barrier()
        return len(loaders[-2])
    if case == "late":
        if rank == 0:
            _presence.SILENT_SECONDS = 1
            with pytest.raises(shoal.InvalidArgument, match="rank=0, world_size=1"):
                len(early := make())
            _presence.SILENT_SECONDS = 600
        dist.barrier()
        return len(make() if rank else early)
    return len(make())


@pytest.mark.parametrize(
    ("case", "expected"),
    [
        ("types", "20"),
        ("extra", "5"),
        ("late", "5"),
        ("graphs", "differ in their graphs"),
    ],
)
def test_the_second_rank(cluster, case, expected):
    import typed_graph
    from cluster import PATIENCE, free_ports

    names = [uuid.uuid4().hex for _ in range(1 + (case == "graphs"))]
    for name in names:
        typed_graph.load(cluster.address, name)
    command = [sys.executable, __file__, json.dumps([case, free_ports(1), cluster.address, names])]
    ranks = [subprocess.Popen([*command, it], stdout=subprocess.PIPE, text=True) for it in "01"]
    try:
        assert expected in ranks[1].communicate(timeout=5 * PATIENCE)[0]
    finally:
        for rank in ranks:
            rank.kill()
            rank.wait()


if __name__ == "__main__":
    (case, port, *graphs), rank = map(json.loads, sys.argv[1:])
    _presence.SILENT_SECONDS = 600  # On a busy machine, a rank may be silent for long.
    dist.init_process_group("gloo", f"tcp://127.0.0.1:{port}", world_size=2, rank=rank)
    try:
        print(play(case, rank, *graphs))
    except shoal.InvalidArgument as error:
        print(error)
    dist.barrier()
    dist.destroy_process_group()
