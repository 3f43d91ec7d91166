"""How a loader finds out whether to share its seeds among the ranks of a job."""

import json
import subprocess
import sys

import pytest

from cluster import PATIENCE, free_ports

SCRIPT = """
import json, sys, warnings, shoal, torch.distributed as dist
from shoal.torch import NeighborLoader, _presence, _ranks
_presence.SILENT_SECONDS = 600  # On a busy machine, a rank may be silent for long.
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
    result["used by one"] = seeds(unused_by_one)
dist.barrier()

# As in PyG's multi-node example, only rank 0 has loaders to evaluate with.
if rank == 0:
    validation, test = NeighborLoader(graph, [], range(4)), NeighborLoader(graph, [], range(3))
    with warnings.catch_warnings(record=True) as caught:
        result["made by one"] = seeds(validation), seeds(test), seeds(validation)
    result["said"] = [str(warning.message) for warning in caught]
dist.barrier()
result["made afterwards"] = seeds(NeighborLoader(graph, [], range(8)))

extra = NeighborLoader(graph, [], range(20, 24)) if rank == 0 else None
result["out of order"] = seeds(NeighborLoader(graph, [], range(10)))
if rank == 1:
    dist.barrier()
    print(json.dumps(result))
    sys.exit(dist.destroy_process_group())
dist.barrier()

late = NeighborLoader(graph, [], range(5))
_ranks.PATIENCE_SECONDS = 0.2
result["given up"] = seeds(late)
_ranks.PATIENCE_SECONDS = 600
result["after the other has ended"] = seeds(late)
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
    assert seen["out of order"] == [[0, 2, 4, 6, 8], [1, 3, 5, 7, 9]]
    for case in ("used by one", "given up"):
        assert "rank=0, world_size=1" in seen[case][0]


def test_a_loader_that_only_one_rank_makes_has_all_the_seeds(seen):
    assert seen["made by one"][0] == [[0, 1, 2, 3], [0, 1, 2], [0, 1, 2, 3]]
    assert seen["made afterwards"] == [[0, 2, 4, 6], [1, 3, 5, 7]]
    assert seen["after the other has ended"][0] == [0, 1, 2, 3, 4]


def test_a_rank_says_for_which_rank_it_waits_and_why(seen):
    assert "rank 1 waits in a collective" in seen["said"][0][-1]
    assert "rank 1 waits in a collective" in seen["used by one"][0]
    assert "not made this loader: rank 1" in seen["given up"][0]
