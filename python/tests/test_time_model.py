"""A real server gives the answers of the model of time, whichever feed is faster.

`SHOAL_TIME_SEEDS=1000-3000 pytest -n 3 -s python/tests/test_time_model.py` plays other seeds.
"""

import os
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import Cluster
from time_model.play import play_seed
from time_model.scenario import FIRST_WAITING_SEED

SEEDS = range(*map(int, os.environ.get("SHOAL_TIME_SEEDS", "0-60").split("-")))
SHARES = 3
# These are played with removals too.
REMOVING = SEEDS if "SHOAL_TIME_SEEDS" in os.environ else SEEDS[:30]
# A seed mostly waits for its writes, so several are played at once.
THREADS = 8
MUST_OCCUR = [
    *[
        "writes ahead of the clock",
        "late",
        "superseded",
        "undated",
        "sequences",
        "copies",
        "restores",
    ],
    *["idle nodes", "nodes made anew", "waits in doubt", "sequences in doubt", "unknown ends"],
    *["seeds with one graph", "refusals of records without times"],
]


@pytest.mark.timeout(600 + len(SEEDS))
@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
@pytest.mark.parametrize("share", range(SHARES))
def test_a_graph_and_its_copy_answer_as_the_model_does(
    start_cluster: Callable[..., Cluster], tmp_path: Path, share: int
) -> None:
    play_all(start_cluster(1).address, tmp_path, SEEDS[share::SHARES], False, MUST_OCCUR)


@pytest.mark.timeout(600 + 2 * len(REMOVING))
@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_removals_give_what_the_model_does(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    must_occur = ["removed edges", "overtaken edges", "removals of missing ends", "copies"]
    play_all(start_cluster(1).address, tmp_path, REMOVING, True, [*must_occur, "restores"])


@pytest.mark.timeout(600)
@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_backfills_that_wait_give_what_the_model_does(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    seeds = range(FIRST_WAITING_SEED, FIRST_WAITING_SEED + 30)
    play_all(start_cluster(1).address, tmp_path, seeds, False, ["backfills that wait"])


def play_all(
    address: str, folder: Path, seeds: range, removes: bool, must_occur: list[str]
) -> None:
    def play(seed: int) -> tuple[Counter[str], str | None]:
        counts: Counter[str] = Counter()
        try:
            play_seed(address, folder, seed, counts, removes)
        except Exception as error:
            return counts, f"seed {seed}: {type(error).__name__}: {error}"
        return counts, None

    with ThreadPoolExecutor(THREADS) as pool:
        counts, failures = zip(*pool.map(play, seeds), strict=True)
    total = sum(counts, Counter())
    print(dict(total))
    assert not any(failures), "\n".join(filter(None, failures))
    assert not [it for it in must_occur if not total[it]]
