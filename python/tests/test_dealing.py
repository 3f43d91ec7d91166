"""How seeds are shared out, for every small number of seeds, ranks and partitions."""

from collections import Counter

import numpy as np
import pytest

from shoal import _dealing


@pytest.mark.parametrize("partitions", [None, 1, 3, 8])
def test_shares_are_equal_and_hold_each_seed_once(partitions):
    for count in range(40):
        order = _dealing.shuffled(count, count)
        owners = partitions and (np.arange(count) ** 2 % partitions).astype(np.uint16)
        for ranks in range(1, 12):
            shares = [_dealing.deal(order, owners, rank, ranks) for rank in range(ranks)]
            for positions, _ in shares:
                assert len(positions) == len(set(positions)) == -(-count // ranks)
            unpadded = [p for positions, pad in shares for p in positions[: len(positions) - pad]]
            assert sorted(unpadded) == list(range(count))


@pytest.mark.parametrize("ranks", [1, 3, 8, 64, 200])
def test_locality_gives_each_partition_its_part_of_the_ranks(ranks):
    owners = np.repeat(np.arange(64, dtype=np.uint16), 300)
    order = _dealing.shuffled(len(owners), 0)
    ranks_at = Counter()
    for rank in range(ranks):
        homes = set(owners[_dealing.deal(order, owners, rank, ranks).positions])
        assert len(homes) <= -(-64 // ranks) + 1
        ranks_at.update(homes)
    assert max(ranks_at.values()) <= -(-ranks // 64) + 1


def test_the_order_never_changes():
    """A saved state must mean the same after an upgrade."""
    assert _dealing.derive(1, 2) == 5934340693050249675
    assert _dealing.shuffled(8, _dealing.derive(1, 2)).tolist() == [6, 1, 0, 3, 2, 7, 4, 5]
