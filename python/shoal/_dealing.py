"""Which seeds each rank gets in a pass, and in what order.

Every rank works this out alone and arrives at the same result, because it is a pure function of the
loader's arguments, the partitions on each rank's host, and the number of the pass. Nothing here
depends on the version of NumPy: it uses `RandomState`, whose output NumPy promises never to change,
and not `Generator`.
"""

import hashlib
import struct
from collections import Counter
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


class Share(NamedTuple):
    """One rank's seeds for one pass."""

    positions: NDArray[np.int64]
    """Positions among all the seeds."""
    padding: int
    """1 if the last of them is another rank's, added to make the shares equal; otherwise 0."""


def derive(*numbers: int) -> int:
    """Hashes some numbers into a 63-bit random seed."""
    digest = hashlib.blake2b(struct.pack(f"<{len(numbers)}Q", *numbers), digest_size=8).digest()
    return int.from_bytes(digest, "little") >> 1


def shuffled(count: int, seed: int) -> NDArray[np.int64]:
    """The numbers below `count`, in an order fixed by `seed`."""
    return np.random.RandomState(divmod(seed, 2**32)).permutation(count)


def by_slice(order: NDArray[np.int64], slices: NDArray[np.int64] | None) -> NDArray[np.int64]:
    """Puts `order` in order of the seeds' `slices` of time, if any, and keeps it within each."""
    return order if slices is None else order[np.argsort(slices[order], kind="stable")]


def deal(order: NDArray[np.int64], rank: int, world_size: int) -> Share:
    """Gives `rank` its share of `order`, round-robin, as `DistributedSampler` does."""
    return _padded(order[rank::world_size], order, rank, world_size)


def deal_by_owner(
    order: NDArray[np.int64],
    owners: NDArray[np.integer],
    ranks: Sequence[int],
    hosts: Sequence[Sequence[int]],
    slices: NDArray[np.int64] | None = None,
    cursors: NDArray[np.integer] | None = None,
) -> list[Share]:
    """Gives each of `ranks` a share of `order` whose seeds come from few partitions.

    Partitions that have a replica on the rank's own host are preferred.

    `owners` is the partition of each seed, and `hosts` lists the partitions on each rank's host.
    A share keeps the order of `order`. If that is `by_slice`, each slice is dealt evenly. If
    `cursors` has a cursor for each place of `order`, all this is done within each cursor's places.
    """
    world_size, dealt = len(hosts), np.empty_like(order)
    cursors = np.zeros(len(order), np.int8) if cursors is None else cursors
    groups = [np.flatnonzero(cursors == it) for it in np.flatnonzero(np.bincount(cursors))]
    for places in groups:
        own, evenly = order[places], (places % world_size).astype(np.int32)
        # A rank that keeps to another cursor must not claim this one's partitions.
        among = np.unique(evenly).tolist() if len(groups) > 1 else list(range(world_size))
        takers = _takers(owners[own], np.bincount(evenly, minlength=world_size), hosts, among)
        if slices is not None:
            # In each slice, a rank that has too many seeds passes some on to the ranks beside it.
            takers[np.lexsort((takers, slices[own]))] = evenly[np.lexsort((evenly, slices[own]))]
        dealt[places[np.argsort(evenly, kind="stable")]] = own[np.argsort(takers, kind="stable")]

    # A rank that is one seed short is padded with one of rank 0's. Rank 0 itself is never short, so
    # no rank is padded with a seed that it already has.
    spare = dealt[::world_size]
    return [_padded(dealt[rank::world_size], order, rank, world_size, spare) for rank in ranks]


def is_whole(order: NDArray[np.int64], count: int) -> bool:
    """Whether `order` has each of `count` positions once."""
    return len(order) == count and bool(np.bincount(order, minlength=count).all())


def arranger(order: NDArray[np.int64]) -> Callable[[NDArray[np.int64]], NDArray[np.int64]]:
    """A function that puts some of the seeds in the order of `order`, which has no repeats."""
    place = np.empty(order.max(initial=-1) + 1, np.int64)
    place[order] = np.arange(len(order))
    return lambda own: order[np.sort(place[own])]


def extended(share: Share, count: int, added: NDArray[np.int64], rank: int, ranks: int) -> Share:
    """A share of `count` seeds, followed by the rank's part of those that have been `added`."""
    own = share.positions[: len(share.positions) - share.padding]
    return Share(np.append(own, added[(rank - count) % ranks :: ranks]), 0)


def padded(share: Share, count: int, rank: int, ranks: int) -> Share:
    """Gives a share of all `count` seeds the padding that `extended` leaves out."""
    every = np.arange(count)
    return _padded(share.positions, every, rank, ranks, np.delete(every, share.positions))


def by_community(
    share: Share,
    communities: NDArray[np.integer],
    batch_size: int,
    seed: int | None,
    slices: NDArray[np.int64] | None = None,
) -> Share:
    """Reorders a share so that each batch is from one community, or from neighboring ones.

    With a `seed`, the full batches come in a random order. The padding stays last. All this
    is done within each of the `slices`.
    """
    own, padding = np.split(share.positions, [len(share.positions) - share.padding])
    own = own[np.argsort(communities[own], kind="stable")]
    if seed is not None:
        # A random rotation keeps the last, partial batch from always holding the same community.
        own = np.roll(own, seed % max(len(own), 1))
    own = by_slice(own, slices)
    if seed is not None:
        full = own[: len(own) - len(own) % batch_size].reshape(-1, batch_size)
        # A batch that spans two slices stays between them.
        runs = None if slices is None else _runs(slices[full[:, [0, -1]]])
        full[:] = full[by_slice(shuffled(len(full), seed), runs)]
    return Share(np.concatenate([own, padding]), share.padding)


def _runs(rows: NDArray[np.int64]) -> NDArray[np.int64]:
    """For each row, a number that rises whenever it differs from the row before."""
    return np.cumsum((rows != np.roll(rows, 1, axis=0)).any(axis=1), dtype=np.int64)


def _padded(
    mine: NDArray[np.int64],
    order: NDArray[np.int64],
    rank: int,
    world_size: int,
    spare: NDArray[np.int64] | None = None,
) -> Share:
    """Adds one seed of another rank's, if this rank would otherwise be one short."""
    full_shares = len(order) % world_size
    if full_shares == 0 or rank < full_shares:
        return Share(mine, 0)
    spare = order if spare is None else spare
    return Share(np.append(mine, spare[(rank - full_shares) % len(spare)]), 1)


def _takers(
    owners: NDArray[np.integer],
    wanted: NDArray[np.integer],
    hosts: Sequence[Sequence[int]],
    among: list[int],
) -> NDArray[np.int32]:
    """For the seeds of these partitions, a rank `among` some. Each takes as many as it `wanted`."""
    by_owner = np.argsort(owners, kind="stable")
    counts = np.bincount(owners, minlength=max(max(h, default=0) for h in hosts) + 1)
    runs = _take_runs(counts.tolist(), wanted[among].tolist(), [hosts[it] for it in among])
    takers = np.empty(len(owners), np.int32)
    for rank, taken in zip(among, runs, strict=True):
        for run in taken:
            takers[by_owner[run]] = rank
    return takers


def _take_runs(
    counts: list[int], wanted: list[int], hosts: Sequence[Sequence[int]]
) -> list[list[slice]]:
    """The ranges that each rank takes from the seeds, once those are sorted by partition.

    The ranks take first from the partitions that `_match` gave to their host, then from the other
    partitions on that host, and last from whatever is left.
    """
    ends = np.cumsum(counts).tolist()
    left, runs = counts.copy(), [list[slice]() for _ in hosts]
    matched = _match(hosts, len(counts))
    for choices in [matched[tuple(host)] for host in hosts], hosts, [range(len(left))] * len(hosts):
        for rank, partitions in enumerate(choices):
            for partition in partitions:
                if taken := min(left[partition], wanted[rank]):
                    start = ends[partition] - left[partition]
                    runs[rank].append(slice(start, start + taken))
                    left[partition] -= taken
                    wanted[rank] -= taken
    return runs


def _match(hosts: Sequence[Sequence[int]], partitions: int) -> dict[tuple[int, ...], list[int]]:
    """Assigns as many partitions as possible to hosts that hold a replica of them.

    Each host gets partitions in proportion to its number of ranks. This is bipartite matching by
    augmenting paths. The hosts take turns to gain one partition.
    """
    ranks = Counter(tuple(host) for host in hosts)
    holder: dict[int, tuple[int, ...]] = {}

    def gain_one(host: tuple[int, ...]) -> None:
        # For each partition reached: the host that would take it, and what that host gives up.
        reached: dict[int, tuple[tuple[int, ...], int | None]] = dict.fromkeys(host, (host, None))
        for partition in (queue := list(reached)):
            if partition not in holder:
                step: int | None = partition
                while step is not None:
                    holder[step], step = reached[step]
                return
            further = [p for p in holder[partition] if p not in reached]
            reached.update(dict.fromkeys(further, (holder[partition], partition)))
            queue += further

    for turn in range(-(-partitions * max(ranks.values()) // len(hosts))):
        for host, count in ranks.items():
            if turn * len(hosts) < partitions * count:
                gain_one(host)
    return {host: [p for p in host if holder.get(p) == host] for host in ranks}
