"""Decides whether a loader shares its seeds among the ranks of `torch.distributed`.

Some scripts give every rank all the seeds and expect the loader to split them. Others, as in PyG's
examples, split the seeds first. Guessing wrong would silently repeat or skip seeds, so the ranks
compare what they were given. They do so through the process group's key-value store and not with a
collective, so a loader that only one rank uses ends in an error and cannot hang the job.
"""

import json
import time
import warnings
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch.distributed as dist
from numpy.typing import NDArray

from ..errors import InvalidArgument

# How long a rank waits for the others to make the same loader.
PATIENCE_SECONDS = 600.0
WARN_AFTER_SECONDS = 20.0
# How many seeds each rank shows the others, so that they can tell whether their seeds overlap.
SAMPLE_SIZE = 32

ALONE = "If only some ranks use this loader, pass rank=0, world_size=1"


def job() -> tuple[int, int]:
    """This process's rank and the number of ranks."""
    if dist.is_available() and dist.is_initialized():
        return dist.get_rank(), dist.get_world_size()
    return 0, 1


class Comparison:
    """Compares one loader among the ranks, which must all make their loaders in the same order."""

    hosts: list[list[int]]
    """The partitions on each rank's host, once `is_shared` has returned."""

    def __init__(
        self, inputs: NDArray[np.int64], settings: dict[str, Any], local_partitions: list[int]
    ) -> None:
        """Publishes this rank's inputs without waiting. `settings` includes a digest of them."""
        self.rank, self.world_size = job()
        self._shared: bool | None = None
        self._has_begun = False
        store = dist.distributed_c10d._get_default_store()
        self._prefix = f"shoal/loader-{store.add(f'shoal/loaders-of-{self.rank}', 1)}"
        # Equal sets of inputs give equal samples, and disjoint sets give disjoint samples.
        hashes = inputs.view(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
        if len(hashes) > SAMPLE_SIZE:
            hashes = np.partition(hashes, SAMPLE_SIZE)[:SAMPLE_SIZE]
        store.set(
            f"{self._prefix}/{self.rank}", json.dumps([settings, hashes.tolist(), local_partitions])
        )
        self._count("made", 1)

    def is_shared(self) -> bool:
        """True if every rank has the same seeds, and False if each has seeds of its own."""
        if self._shared is None:
            self._wait_until_all_have("made")
            store = dist.distributed_c10d._get_default_store()
            found = store.multi_get([f"{self._prefix}/{rank}" for rank in range(self.world_size)])
            settings, samples, hosts = zip(*map(json.loads, found), strict=True)
            self.hosts = list(hosts)
            self._shared = _judge(settings, samples)
        return self._shared

    def begin_pass(self) -> None:
        """Tells the other ranks that this one is taking its share."""
        if not self._has_begun:
            self._has_begun = True
            self._count("used", 1)

    def end_pass(self) -> None:
        """Raises if the other ranks never read their shares, since those seeds would be missed."""
        if self._shared:
            self._wait_until_all_have("used")

    def _count(self, event: str, amount: int) -> int:
        return dist.distributed_c10d._get_default_store().add(f"{self._prefix}/{event}", amount)

    def _wait_until_all_have(self, event: str) -> None:
        began, warned = time.monotonic(), False
        while (count := self._count(event, 0)) < self.world_size:
            waited = time.monotonic() - began
            problem = f"only {count} of {self.world_size} ranks have {event} this loader. {ALONE}"
            if waited > PATIENCE_SECONDS:
                raise InvalidArgument(problem)
            if waited > WARN_AFTER_SECONDS and not warned:
                warnings.warn(f"waiting, since {problem}", RuntimeWarning, stacklevel=2)
                warned = True
            time.sleep(min(0.001 + waited / 10, 0.5))


def _judge(settings: Sequence[dict[str, Any]], samples: Sequence[list[int]]) -> bool:
    differing = [
        name for name in settings[0] if any(s[name] != settings[0][name] for s in settings)
    ]
    if not differing:
        return True
    # A script that splits its seeds may pad the shares, so a small overlap is not a mistake.
    distinct = len({value for sample in samples for value in sample})
    if 4 * distinct > 3 * sum(len(set(sample)) for sample in samples):
        return False
    raise InvalidArgument(
        f"the ranks' loaders have many seeds in common, but differ in {' and '.join(differing)}."
        " Give every rank the same arguments, or seeds of its own, or pass rank= and world_size="
    )
