"""Decides whether a loader shares its seeds among the ranks of `torch.distributed`.

Some scripts give every rank all the seeds and expect the loader to split them. Others, as in PyG's
examples, split the seeds first, or evaluate on rank 0 alone. Guessing wrong would silently repeat
or skip seeds, so the ranks compare what they were given. They do so through the process group's
key-value store and not with a collective, so a loader that only one rank uses cannot hang the job.
"""

import json
import time
import weakref
from collections.abc import Sequence
from typing import Any, ClassVar, Literal

import numpy as np
from numpy.typing import NDArray

from .._fetching import Fetcher, Totals
from .._inputs import digest
from ..errors import InvalidArgument, warn
from . import _presence
from ._presence import Presence, describe, store

# How long a rank waits for the others to make the same loader.
PATIENCE_SECONDS = 600.0
# How many seeds each rank shows the others, so that they can tell whether their seeds overlap.
SAMPLE_SIZE = 32

ALONE = "If only some ranks use this loader, pass rank=0, world_size=1"

Verdict = Literal["shared", "own", "alone"]
"""All ranks have the same seeds, or each has its own, or some ranks do not have this loader."""


class Comparison:
    """Compares one loader among the ranks.

    Loaders are matched in order of creation: each rank's nth loader is compared with the nth loader
    of every other rank.
    """

    hosts: list[list[int]] | None = None
    """The partitions on each rank's host, once all ranks have published theirs."""
    _existing: ClassVar[weakref.WeakSet["Comparison"]] = weakref.WeakSet()

    def __init__(
        self,
        inputs: NDArray[np.int64],
        settings: dict[str, Any],
        local_partitions: list[int],
        fetcher: Fetcher,
    ) -> None:
        """Publishes this rank's inputs without waiting. `settings` includes a digest of them."""
        presence = Presence.current()
        self.rank, self.world_size = presence.rank, presence.world_size
        self._verdict: Verdict | None = None
        self._has_begun = False
        self._number = store().add(f"shoal/loaders-of-{self.rank}", 1)
        self.name = f"shoal/loader-{self._number}"
        self._unshared = (
            f"shoal/unshared-{digest(np.frombuffer(json.dumps(settings).encode(), np.uint8))}"
        )
        presence.fetchers[self.name] = fetcher
        self._existing.add(self)
        # The sample is chosen by hashing the inputs, so equal sets of inputs give equal samples,
        # and disjoint sets give disjoint samples.
        hashes = inputs.view(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
        if len(hashes) > SAMPLE_SIZE:
            hashes = np.partition(hashes, SAMPLE_SIZE)[:SAMPLE_SIZE]
        store().set(f"{self._unshared}/{self.rank}", "")
        self._tell("made", json.dumps([settings, hashes.tolist(), local_partitions]))

    def verdict(self) -> Verdict:
        """Waits until the other ranks have made this loader, or are known not to."""
        if self._verdict is None:
            if obstacles := self._wait_until_all_have("made"):
                self._go_alone(obstacles)
                return "alone"
            found = store().multi_get([self._key("made", rank) for rank in range(self.world_size)])
            settings, samples, hosts = zip(*map(json.loads, found), strict=True)
            self._verdict = "shared" if _are_same(settings, samples) else "own"
            self.hosts = list(hosts)
            if self._verdict == "shared":
                store().delete_key(f"{self._unshared}/{self.rank}")
        return self._verdict

    def begin_pass(self) -> None:
        """Tells the other ranks that this one is taking its share."""
        if self._verdict == "shared" and not self._has_begun:
            self._has_begun = True
            self._tell("used", "")

    def end_pass(self) -> None:
        """Raises if the other ranks never read their shares, since those seeds would be missed."""
        if self._verdict == "shared" and (obstacles := self._wait_until_all_have("used")):
            raise InvalidArgument(
                "this pass had only one rank's share of the seeds, and other ranks that made the"
                f" loader have not used it: {describe(obstacles)}. {ALONE}"
            )

    def totals(self) -> dict[int, Totals]:
        """What the other ranks last said of this loader."""
        if self._verdict in (None, "alone") or _presence.job() != (self.rank, self.world_size):
            return {}
        try:
            others = Presence.current().others()
        except RuntimeError:  # Rank 0 hosted the store, and has exited.
            return {}
        found = {rank: status.totals.get(self.name) for rank, status in others.items()}
        return {rank: Totals(*totals) for rank, totals in found.items() if totals}

    def _go_alone(self, obstacles: dict[int, str]) -> None:
        """Makes this loader, and any that this rank made after it, take all of their seeds.

        The other ranks do not have these loaders. So they are taken out of this rank's numbering,
        and its next loader is compared with the next one that the others make.
        """
        if all(store().check([f"{self._unshared}/{rank}"]) for rank in obstacles):
            raise InvalidArgument(
                f"rank {min(obstacles)} has a loader like this one, but not at the same place among"
                f" its loaders. Make them in the same order on all ranks. {ALONE}"
            )
        warn(
            RuntimeWarning(
                f"rank {self.rank} takes all the seeds, since others have not made this loader:"
                f" {describe(obstacles)}. To say so and not wait, pass rank=0, world_size=1"
            )
        )
        for later in self._existing:
            if later._verdict is None and later._number >= self._number:
                later._verdict = "alone"
                Presence.current().fetchers.pop(later.name, None)
        count = f"shoal/loaders-of-{self.rank}"
        for number in range(self._number, store().add(count, 0) + 1):
            store().add(f"shoal/loader-{number}/made", -1)
            store().delete_key(f"shoal/loader-{number}/made/{self.rank}")
            store().add(count, -1)

    def _key(self, event: str, rank: int) -> str:
        return f"{self.name}/{event}/{rank}"

    def _tell(self, event: str, value: str) -> None:
        store().set(self._key(event, self.rank), value)
        store().add(f"{self.name}/{event}", 1)

    def _wait_until_all_have(self, event: str) -> dict[int, str]:
        """Waits until every rank has announced `event` for this loader, and then returns `{}`.

        If some ranks turn out to be unable to, it returns those ranks, each with the reason.
        """
        presence, began, has_warned = Presence.current(), time.monotonic(), False
        missing = list(range(self.world_size))
        while store().add(f"{self.name}/{event}", 0) < self.world_size:
            waited = time.monotonic() - began
            time.sleep(min(0.001 + waited / 10, 0.5))
            if waited < min(_presence.STILL_SECONDS, PATIENCE_SECONDS):
                continue
            # Read the statuses before checking who is missing. In the other order, a rank could
            # announce the event and enter a collective in between, and be wrongly taken as stuck.
            others = presence.others()
            missing = [rank for rank in missing if not store().check([self._key(event, rank)])]
            reasons = {rank: presence.obstacle(others.get(rank)) for rank in missing}
            if obstacles := {rank: reason for rank, reason in reasons.items() if reason}:
                return obstacles
            doing = {
                r: "is busy elsewhere" if r in others else "has made no loader yet" for r in missing
            }
            problem = f"some ranks have not {event} this loader: {describe(doing)}. {ALONE}"
            if missing and waited > PATIENCE_SECONDS:
                raise InvalidArgument(problem)
            if missing and waited > _presence.WARN_AFTER_SECONDS and not has_warned:
                warn(RuntimeWarning(f"waiting, since {problem}"))
                has_warned = True
        return {}


def _are_same(settings: Sequence[dict[str, Any]], samples: Sequence[list[int]]) -> bool:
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
