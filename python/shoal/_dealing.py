"""Which seeds each rank gets in a pass, and in what order.

Every rank works this out alone and arrives at the same deal, because it is a pure function of the
loader's arguments and the number of the pass. Nothing here depends on the version of NumPy:
`RandomState`'s stream is frozen, where `Generator`'s is not.
"""

import hashlib
import struct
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
    """A 63-bit seed that is unrelated to the one for any other numbers."""
    digest = hashlib.blake2b(struct.pack(f"<{len(numbers)}Q", *numbers), digest_size=8).digest()
    return int.from_bytes(digest, "little") >> 1


def shuffled(count: int, seed: int) -> NDArray[np.int64]:
    """The numbers below `count`, in an order fixed by `seed`."""
    return np.random.RandomState(divmod(seed, 2**32)).permutation(count)


def deal(
    order: NDArray[np.int64], owners: NDArray[np.uint16] | None, rank: int, world_size: int
) -> Share:
    """Gives `rank` its share of `order`, keeping that order.

    Without `owners` the seeds go round the ranks, as with `DistributedSampler`. With them, the
    seeds are lined up by partition and cut into equal runs: a rank then draws on as few partitions
    as can be, and a partition gets ranks in proportion to its seeds, for any number of either.
    """
    if owners is None:
        line, mine = order, order[rank::world_size]
    else:
        by_owner = np.argsort(owners[order], kind="stable")
        line, mine = order[by_owner], order[np.sort(np.array_split(by_owner, world_size)[rank])]
    full_shares = len(order) % world_size
    if full_shares == 0 or rank < full_shares:
        return Share(mine, 0)
    # The head of the line belongs to lower ranks, so no batch holds a seed twice.
    return Share(np.append(mine, line[(rank - full_shares) % len(line)]), 1)
