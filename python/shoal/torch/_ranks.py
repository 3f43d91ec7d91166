"""Decides whether a loader shares its seeds among the ranks of `torch.distributed`, and checks
that the ranks which share them all make each whole pass.

Some scripts give every rank all the seeds and expect the loader to split them. Others, as in PyG's
examples, split the seeds first, or evaluate on rank 0 alone. Guessing wrong would silently repeat
or skip seeds, so the ranks compare what they were given. They do so through the process group's
key-value store and not with a collective, so a loader that only one rank uses cannot hang the job.
"""

import json
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from typing import Any, ClassVar, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .._fetching import Fetcher, Totals
from .._inputs import digest
from .._plan import Pass
from ..errors import InvalidArgument, warn
from . import _presence
from ._presence import Presence, describe, store

# How long a rank waits for the others to make the same loader.
PATIENCE_SECONDS = 600.0
# How many seeds each rank shows the others, so that they can tell whether their seeds overlap.
SAMPLE_SIZE = 32
# At the end of a pass, a rank that has begun the same loop is waited for this many beats at most.
GRACE_BEATS = 5

ALONE = "If only some ranks use this loader, pass rank=0, world_size=1"
SILENT = "gives no sign of life"

Verdict = Literal["shared", "own", "alone"]
"""All ranks have the same seeds, or each has its own, or some ranks do not have this loader."""


class Findings(NamedTuple):
    """What the graph told one rank as it made a loader."""

    local_partitions: list[int]
    epoch: int
    """An epoch at least as new as any that the rank read."""
    layout: list[str | None]
    """See `Plan.layout`."""


class Progress(NamedTuple):
    """What one rank has done with a loader."""

    passes: int = 0
    """How many passes it has come to the end of."""
    deal: int = 0
    """The `Pass.deal` of the last of those."""
    loops: int = 0
    """How many loops it has begun since."""


class Comparison:
    """Compares one loader among the ranks.

    Loaders are matched in order of creation: each rank's nth loader is compared with the nth loader
    of every other rank.
    """

    findings: list[Findings]
    """Those of each rank, once all ranks have published theirs."""
    name: str
    """From then on, a name under which the ranks can keep keys that they have in common."""
    _existing: ClassVar[weakref.WeakSet["Comparison"]] = weakref.WeakSet()

    def __init__(
        self,
        inputs: NDArray[np.int64],
        settings: dict[str, Any],
        findings: Findings,
        fetcher: Fetcher,
    ) -> None:
        """Publishes this rank's inputs without waiting. `settings` includes a digest of them."""
        self.presence = presence = Presence.current()
        self._verdict: Verdict | None = None
        self._progress = Progress()
        self._was_heard = False  # Whether the store was still there as the latest loop began.
        presence.loaders += 1
        self._number, self._lives = presence.loaders, {presence.rank: presence.life}
        self._digest = digest(np.frombuffer(json.dumps(settings).encode(), np.uint8))
        self._unshared = f"unshared-{self._digest}"
        presence.watch(self._loader, fetcher)
        self._existing.add(self)
        # The sample is chosen by hashing the inputs, so equal sets of inputs give equal samples,
        # and disjoint sets give disjoint samples.
        hashes = inputs.view(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
        if len(hashes) > SAMPLE_SIZE:
            hashes = np.partition(hashes, SAMPLE_SIZE)[:SAMPLE_SIZE]
        self._tell(self._unshared, "")
        self._tell(f"{self._loader}/made", [settings, hashes.tolist(), findings])

    def verdict(self) -> Verdict:
        """Waits until the other ranks have made this loader, or are known not to."""
        if self._verdict is None:
            made, obstacles = self._wait_for("made", "made this loader")
            if obstacles:
                self._go_alone(obstacles)
                return "alone"
            settings, samples, findings = zip(*(made[rank] for rank in sorted(made)), strict=True)
            self.findings = [Findings(*it) for it in findings]
            self.name = self._key(0, self._loader)
            if _are_same(settings, samples):
                # A rank that gave up on the silent ones may be a loader ahead of them.
                self._refuse_if_any(self._ranks_that_were("unheard"))
                store().delete_key(self._key(self.presence.rank, self._unshared))
                self._verdict = "shared"
            else:
                own = settings[self.presence.rank]
                self._refuse_if_any(self._ranks_that_were("alone"))
                self._refuse_if_made_by(r for r, theirs in enumerate(settings) if theirs != own)
                self._verdict = "own"
        return self._verdict

    def begin_loop(self) -> None:
        """Tells the other ranks that this one has begun another loop."""
        if self._verdict == "shared":
            self._was_heard = False
            with suppress(RuntimeError):  # Rank 0 hosted the store, and has exited.
                self._tell_progress(self._progress._replace(loops=self._progress.loops + 1))
                self._was_heard = True

    def end_pass(self, ended: Pass) -> None:
        """Raises if the other ranks do not make this pass too, or their shares do not fit."""
        if self._verdict != "shared":
            return
        before, go_on_at = self._progress, time.monotonic() + GRACE_BEATS * _presence.BEAT_SECONDS

        def makes_it_too(told: Any) -> bool:
            other = Progress(*told)
            is_in_it = other.passes == before.passes and other.loops >= max(before.loops, 1)
            return other.passes > before.passes or (is_in_it and time.monotonic() > go_on_at)

        try:
            self._tell_progress(Progress(before.passes + 1, ended.deal))
            if ended.is_common:  # `in_step` compares the ranks at every step.
                return
            told, obstacles = self._wait_for("progress", "come to the end of a pass", makes_it_too)
            if obstacles:
                raise InvalidArgument(
                    "this pass has only one rank's share of the seeds, and other ranks that made"
                    f" the loader do not use it for this pass: {describe(obstacles)}. {ALONE}. If"
                    " the ranks take turns, pass each its rank= and world_size="
                )
        except RuntimeError:
            if self._was_heard:  # Rank 0 hosted the store, and has exited at the end of its pass.
                return
            raise InvalidArgument(f"rank 0 has ended without this pass. {ALONE}") from None
        except BaseException:
            self._tell_progress(before)
            raise
        for rank, (passes, deal, _) in told.items():
            if passes == self._progress.passes and deal != ended.deal:
                raise InvalidArgument(
                    f"rank {rank} dealt this pass in another order, so some seeds went to no rank:"
                    " use a sampler that gives every rank the same order, and load a state on all"
                )

    def totals(self) -> dict[int, Totals]:
        """What the other ranks last said of this loader."""
        if self._verdict in (None, "alone") or not self.presence.is_current():
            return {}
        try:
            others = self.presence.others()
        except RuntimeError:  # Rank 0 hosted the store, and has exited.
            return {}
        found = {rank: status.totals.get(self._loader) for rank, status in others.items()}
        return {rank: Totals(*totals) for rank, totals in found.items() if totals}

    @property
    def _loader(self) -> str:
        return f"loader-{self._number}"

    def _go_alone(self, obstacles: dict[int, str]) -> None:
        """Makes this loader, and any that this rank made after it, take all of their seeds.

        The other ranks do not have these loaders. So they are taken out of this rank's numbering,
        and its next loader is compared with the next one that the others make.
        """
        presence = self.presence
        store().set(f"shoal/alone-{self._digest}", presence.life)
        if SILENT in obstacles.values():
            store().set(f"shoal/unheard-{self._digest}", presence.life)
        self._refuse_if_made_by(r for r in self._lives if r in obstacles)
        warn(
            RuntimeWarning(
                f"rank {presence.rank} takes all the seeds, since others have not made this loader:"
                f" {describe(obstacles)}. To say so and not wait, pass rank=0, world_size=1"
            )
        )
        for later in self._existing:
            is_undecided = later.presence is presence and later._verdict is None
            if is_undecided and later._number >= self._number:
                later._verdict = "alone"
        for number in range(self._number, presence.loaders + 1):
            store().delete_key(self._key(presence.rank, f"loader-{number}/made"))
        presence.loaders = self._number - 1

    def _ranks_that_were(self, state: str) -> list[int]:
        """The rank, if any, that `_go_alone` has noted so for a loader like this one."""
        lives = _presence.read({0: f"shoal/{state}-{self._digest}"}).values()
        return [rank for rank, life in self._lives.items() if life in lives]

    def _refuse_if_made_by(self, ranks: Iterable[int]) -> None:
        """Raises if any of these ranks has a loader like this one that it shares with nobody."""
        self._refuse_if_any(_presence.read({r: self._key(r, self._unshared) for r in ranks}))

    def _refuse_if_any(self, ranks: Iterable[int]) -> None:
        """Raises if any of these ranks, which have this loader at another place, is another one."""
        if others := set(ranks) - {self.presence.rank}:
            raise InvalidArgument(
                f"rank {min(others)} has a loader like this one, but not at the same place among"
                " its loaders, or made it long before this rank made any. Call dist.barrier(), and"
                f" then make them in the same order on all ranks. {ALONE}"
            )

    def _key(self, rank: int, name: str) -> str:
        return f"shoal/{self._lives[rank]}/{name}"

    def _tell(self, name: str, value: Any) -> None:
        store().set(self._key(self.presence.rank, name), json.dumps(value))

    def _tell_progress(self, progress: Progress) -> None:
        self._progress = progress
        self._tell(f"{self._loader}/progress", progress)

    def _wait_for(
        self, topic: str, done: str, is_enough: Callable[[Any], bool] = lambda _: True
    ) -> tuple[dict[int, Any], dict[int, str]]:
        """Waits until every rank has told enough about a topic, and returns what each has told.

        If none of the missing ranks can go on, it also returns those, each with the reason. `done`
        says in words what is being waited for.
        """
        presence, began, has_warned = self.presence, time.monotonic(), False
        is_new = self._verdict is None
        # In training, a rank may be evaluating or saving. It has as long as in a collective.
        patience = PATIENCE_SECONDS if is_new else max(PATIENCE_SECONDS, presence.timeout)
        # If another thread takes the batches, the main one may yet join the others' collective.
        is_main = is_new or threading.current_thread() is threading.main_thread()
        told: dict[int, Any] = {}
        first_beats: dict[int, int] = {}
        missing = list(range(presence.world_size))
        while True:
            waited = time.monotonic() - began
            is_long = waited >= _presence.STILL_SECONDS
            # Read the statuses before checking who is missing. In the other order, a rank could
            # tell its news and enter a collective in between, and be wrongly taken as stuck.
            others = presence.others() if is_long or is_new else {}
            if is_new:
                self._lives |= {rank: status.life for rank, status in others.items()}
                presence.publish()  # The others may be waiting to see that this rank is alive.
            name = f"{self._loader}/{topic}"
            keys = {rank: self._key(rank, name) for rank in missing if rank in self._lives}
            told |= {rank: json.loads(text) for rank, text in _presence.read(keys).items()}
            missing = [r for r in missing if r not in told or not is_enough(told[r])]
            # If a second rank has made the loader, the silent ones are only late.
            is_only_one = is_new and len(told) == 1
            doing, stuck = {}, 0
            for rank in missing:
                status = others.get(rank)
                doing[rank] = "is busy elsewhere" if status else "has made no loader yet"
                # An old status may show a collective that this rank has joined since.
                is_fresh = status and status.beat != first_beats.setdefault(rank, status.beat)
                if status and is_fresh and is_main and status.still_for >= _presence.STILL_SECONDS:
                    doing[rank], stuck = "waits in a collective", stuck + is_long
                elif (status.silent_for if status else waited) >= _presence.SILENT_SECONDS:
                    doing[rank], stuck = SILENT, stuck + is_only_one
            if stuck == len(missing):
                return told, doing
            problem = f"some ranks have not {done}: {describe(doing)}. {ALONE}"
            if waited > patience:
                raise InvalidArgument(problem)
            if waited > _presence.WARN_AFTER_SECONDS and not has_warned:
                warn(RuntimeWarning(f"waiting, since {problem}"))
                has_warned = True
            time.sleep(min(0.001 + waited / 10, 0.5))


def _are_same(settings: Sequence[dict[str, Any]], samples: Sequence[list[int]]) -> bool:
    differing = [
        name for name in settings[0] if any(s[name] != settings[0][name] for s in settings)
    ]
    if all(it["split"] for it in settings):
        return False
    if not differing:
        return True
    # A script that splits its seeds may pad the shares, so a small overlap is not a mistake.
    distinct = len({value for sample in samples for value in sample})
    is_split = 4 * distinct > 3 * sum(len(set(sample)) for sample in samples)
    if is_split and "their inputs" in differing:
        return False
    raise InvalidArgument(
        f"the ranks' loaders have many seeds in common, but differ in {' and '.join(differing)}."
        " Give every rank the same arguments, or say what you mean with rank= and world_size=. If"
        " each rank should take all the seeds that it was given, that is rank=0, world_size=1"
    )
