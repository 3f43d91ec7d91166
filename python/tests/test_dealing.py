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
            hosts = [[rank % 5, rank % 2] if count % 2 else [] for rank in range(ranks)]
            shares = [
                _dealing.deal_by_owner(order, owners, [rank], hosts)[0]
                if partitions
                else _dealing.deal(order, rank, ranks)
                for rank in range(ranks)
            ]
            if partitions == 8:
                shares = [_dealing.by_community(share, owners, 2, count) for share in shares]
            for positions, _ in shares:
                assert len(positions) == len(set(positions)) == -(-count // ranks)
            unpadded = [p for positions, pad in shares for p in positions[: len(positions) - pad]]
            assert sorted(unpadded) == list(range(count))


@pytest.mark.parametrize("ranks", [1, 3, 8, 64, 200])
def test_locality_gives_each_partition_its_part_of_the_ranks(ranks):
    owners = np.repeat(np.arange(64, dtype=np.uint16), 300)
    order = _dealing.shuffled(len(owners), 0)
    ranks_at = Counter()
    for share in _dealing.deal_by_owner(order, owners, range(ranks), [[]] * ranks):
        homes = set(owners[share.positions])
        assert len(homes) <= -(-64 // ranks) + 1
        ranks_at.update(homes)
    assert max(ranks_at.values()) <= -(-ranks // 64) + 1


@pytest.mark.parametrize("ranks", [64, 192, 200])
def test_ranks_take_their_seeds_from_their_own_hosts(ranks):
    owners = np.repeat(np.arange(64, dtype=np.uint16), 300)
    order = _dealing.shuffled(len(owners), 0)
    replicas = np.stack([_dealing.shuffled(64, copy) for copy in range(3)], axis=1)
    hosts = [sorted(set(replicas[rank % 64].tolist())) for rank in range(ranks)]
    shares = [owners[p] for p, _ in _dealing.deal_by_owner(order, owners, range(ranks), hosts)]
    local = sum(np.isin(share, host).sum() for share, host in zip(shares, hosts, strict=True))
    # Of 200 ranks, 192 can be served whole by their hosts.
    assert local / len(owners) >= min(1, 192 / ranks)
    assert np.median([len(set(share)) for share in shares]) == 1


def test_each_batch_is_from_one_community_or_two_neighbors():
    communities = np.arange(4000) % 20
    share = _dealing.Share(_dealing.shuffled(4000, 0), 0)
    batches = communities[_dealing.by_community(share, communities, 50, 7).positions].reshape(
        -1, 50
    )
    assert all((batch[-1] - batch[0]) % 20 <= 1 and len(set(batch)) <= 2 for batch in batches)
    assert np.count_nonzero(np.diff(batches[:, 0])) > len(batches) / 2


def test_the_order_never_changes():
    """A saved state must mean the same after an upgrade."""
    assert _dealing.derive(1, 2) == 5934340693050249675
    assert _dealing.shuffled(8, _dealing.derive(1, 2)).tolist() == [6, 1, 0, 3, 2, 7, 4, 5]
