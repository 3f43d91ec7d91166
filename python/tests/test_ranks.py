"""How a loader finds out whether to share its seeds among the ranks of a job."""

import json
import subprocess
import sys

import pytest

from cluster import PATIENCE, free_ports

SCRIPT = """
import json, sys, shoal, torch.distributed as dist
from shoal.torch import NeighborLoader
address, port, rank = sys.argv[1], sys.argv[2], int(sys.argv[3])
graph = shoal.connect(address, timeout=60)

def seeds(loader):
    try:
        length = len(loader)
        found = [data.n_id.item() for data in loader]
        assert len(found) == length
        return found
    except shoal.InvalidArgument as error:
        return str(error)

early = NeighborLoader(graph, [], range(6))
before = seeds(early)
dist.init_process_group("gloo", f"tcp://127.0.0.1:{port}", world_size=2, rank=rank)
result = {
    "before": before,
    "early": seeds(early),
    "same": seeds(NeighborLoader(graph, [], range(6))),
    "split": seeds(NeighborLoader(graph, [], range(rank, 7, 2))),
    "told": seeds(NeighborLoader(graph, [], range(6), rank=0, world_size=1)),
    "reordered": seeds(NeighborLoader(graph, [], range(6)[:: 1 - 2 * rank])),
    "seed": seeds(NeighborLoader(graph, [], range(6), shuffle=True, seed=rank)),
}
unused_by_one = NeighborLoader(graph, [], range(6))
if rank == 0:
    from shoal.torch import _ranks
    _ranks.PATIENCE_SECONDS = 0.2
    result["used by one"] = seeds(unused_by_one)
    result["made by one"] = seeds(NeighborLoader(graph, [], range(6)))
dist.barrier()
print(json.dumps(result))
dist.destroy_process_group()
"""


@pytest.fixture(scope="module")
def seen(cluster):
    """What each of two ranks got from a loader in each case: its seeds, or an error's message."""
    command = [sys.executable, "-c", SCRIPT, cluster.address, str(free_ports(1))]
    ranks = [subprocess.Popen([*command, rank], stdout=-1, text=True) for rank in "01"]
    try:
        results = [json.loads(rank.communicate(timeout=3 * PATIENCE)[0]) for rank in ranks]
    finally:
        for rank in ranks:
            rank.kill()
    return {case: [result.get(case) for result in results] for case in results[0]}


def test_every_seed_goes_to_one_rank_or_there_is_an_error(seen):
    assert seen["before"] == seen["told"] == [[0, 1, 2, 3, 4, 5]] * 2
    assert seen["early"] == seen["same"] == [[0, 2, 4], [1, 3, 5]]
    assert seen["split"] == [[0, 2, 4, 6], [1, 3, 5]]
    for case in ("reordered", "seed"):
        assert all("rank= and world_size=" in message for message in seen[case])
    for case in ("used by one", "made by one"):
        assert "rank=0, world_size=1" in seen[case][0]
