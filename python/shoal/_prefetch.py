"""How many batches a loader fetches ahead, when its user has not said.

Each batch in flight keeps about one core busy, holds its memory, and grows older while it waits. So
a loader begins with two, and adds one whenever the trainer had to wait, as far as this process's
share of the cores and of the memory allows. It fetches one fewer when batches wait so long in the
queue that they become stale.
"""

import os

from . import _native

LEAST, MOST = 2, _native.MAX_PREFETCH
MAX_BYTES = 4 << 30
# The batches that all of a host's trainers fetch ahead take at most this part of its memory.
MEMORY_SHARE = 1 / 8
# A trainer counts as having waited if it took this long to get a batch. Taking one that is ready is
# much quicker.
WAIT_SECONDS = 0.001
# A batch counts as stale after this long in the queue. That is well under the lag that gives a
# `LagWarning`.
STALE_SECONDS = 1.0
# If the cluster is the limit, more batches in flight would only each take longer.
MOST_IF_STALE = 8


class Depth:
    """The number of batches to fetch ahead: `fixed`, or else adapted to the trainer's speed."""

    def __init__(self, fixed: int | None) -> None:
        self.batches = fixed or LEAST
        self._is_fixed = fixed is not None
        ranks = _local_ranks()
        self._cores = _native.cores() // ranks
        self._bytes = min(MAX_BYTES, int(_native.memory_bytes() * MEMORY_SHARE) // ranks)

    def observe(self, waited: float, queued: float, batch_bytes: int) -> None:
        """Adapts to a batch that was asked for `queued` seconds ago.

        `waited` is how many seconds the trainer had to wait for it.
        """
        if self._is_fixed:
            return
        is_stale = queued > STALE_SECONDS
        if waited >= WAIT_SECONDS and not (is_stale and self.batches >= MOST_IF_STALE):
            self.batches += 1
        elif is_stale:
            self.batches -= 1
        fit = self._bytes // max(batch_bytes, 1)
        self.batches = max(LEAST, min(self.batches, MOST, self._cores, fit))


def _local_ranks() -> int:
    """How many trainers share this host, as `torchrun` says."""
    ranks = os.environ.get("LOCAL_WORLD_SIZE", "")
    return max(int(ranks), 1) if ranks.isdecimal() else 1
