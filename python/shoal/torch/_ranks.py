"""Decides whether a loader shares its seeds among the ranks of `torch.distributed`, and keeps the
ranks that share them in the same pass.

Some scripts give every rank all the seeds and expect the loader to split them. Others, as in PyG's
examples, split the seeds first, or evaluate on rank 0 alone. Guessing wrong would silently repeat
or skip seeds, so the ranks compare what they were given. They do so through the process group's
key-value store and not with a collective, so a loader that only one rank uses cannot hang the job.
"""

import json
import time
import weakref
from collections.abc import Callable, Sequence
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

ALONE = "If only some ranks use this loader, pass rank=0, world_size=1"

Verdict = Literal["shared", "own", "alone"]
"""All ranks have the same seeds, or each has its own, or some ranks do not have this loader."""


State = Literal["begun", "finished", "abandoned", "paused"]
"""A rank that begins another loop has abandoned the last, or paused it if it keeps the iterator."""


class Findings(NamedTuple):
    """What the graph told one rank as it made a loader."""

    local_partitions: list[int]
    epoch: int
    """An epoch at least as new as any that the rank read."""
    layout: list[str | None]
    """See `Plan.layout`."""


class Progress(NamedTuple):
    """Which pass one rank's latest loop is over."""

    number: int
    deal: int
    state: State
    finished: int | None
    """The last pass that the rank has finished, unless it has begun that one again."""
    loops: int
    """How many loops the rank has begun."""
    restarts: list[int]
    """A pass's number for each time that all ranks began it again, as some had paused it and some
    abandoned it. Earlier passes stay in the list, since a slow rank may still be in one."""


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
        self._progress: Progress | None = None
        self._restarts: list[int] = []  # See `Progress.restarts`.
        self._is_used_by_all = False
        self._loops = self._whole_passes = 0
        # The ranks that had yet to join this rank's latest loop as it began, with their `loops`.
        self._absent: dict[int, int] = {}
        presence.loaders += 1
        self._number, self._lives = presence.loaders, {presence.rank: presence.life}
        self._unshared = f"unshared-{digest(np.frombuffer(json.dumps(settings).encode(), 'u1'))}"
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
            self._verdict = "shared" if _are_same(settings, samples) else "own"
            if self._verdict == "shared":
                store().delete_key(self._key(self.presence.rank, self._unshared))
        return self._verdict

    def is_over(self, latest: Pass) -> bool:
        """Whether the ranks are done with the pass of this rank's latest loop.

        They are not if that loop was this rank's alone, such as one that looked at a first batch.
        This waits until the others have left the pass too, or are known to be staying in it.
        """
        if self._verdict != "shared":
            return True
        number = latest.start.number
        restarts = self._restarts.count(number)

        def has_left(_: int, told: Any) -> bool:
            other = Progress(*told)
            if other.number != number:
                return other.number > number
            if other.restarts.count(number) != restarts:
                return other.restarts.count(number) > restarts or other.state == "finished"
            return other.state != "begun"

        try:
            unfinished: State = "abandoned" if latest.is_left else "paused"
            self._tell_progress(latest, "finished" if latest.was_gone_through else unfinished)
            told, obstacles = self._wait_for(
                "progress", f"left pass {number} over this loader", has_left, is_in_training=True
            )
        except RuntimeError:  # Rank 0 hosted the store, and has exited.
            return True
        ranks = [Progress(*it) for it in told.values()]
        is_finished_elsewhere = any(it.finished == number for it in ranks)
        # One rank may only have looked at the pass, while another is in it and looks at a batch.
        states = {it.state if it.number == number else None for it in ranks}
        is_mixed = states == {"abandoned", "paused"} and not obstacles
        # A rank that has seen that may have told something else since, so it counts the restart.
        if is_mixed or any(it.restarts.count(number) > restarts for it in ranks):
            self._restarts.append(number)
            return False
        is_awaited = _presence.BLOCKED in obstacles.values()
        return not is_awaited and (latest.was_gone_through or not is_finished_elsewhere)

    def begin_loop(self) -> None:
        """Notes which ranks are between two loops, and have made no more than this one's passes."""
        self._loops += 1
        self._absent = {}
        if self._verdict == "shared" and self._whole_passes:
            keys = {rank: self._key(rank, f"{self._loader}/progress") for rank in self._lives}
            with suppress(RuntimeError):  # Rank 0 hosted the store, and has exited.
                told = {r: Progress(*json.loads(it)) for r, it in _presence.read(keys).items()}
                # A loop that a rank is still in may go with this one, and not with an earlier one.
                ended = [it.loops - 1 for it in told.values() if it.state == "begun"]
                self._whole_passes = min([self._whole_passes, *ended])
                self._absent = {
                    rank: it.loops for rank, it in told.items() if it.loops <= self._whole_passes
                }

    def report(self, current: Pass) -> None:
        """Tells the other ranks that this one is taking its share of a pass, or has taken it."""
        if self._verdict == "shared":
            with suppress(RuntimeError):  # Rank 0 hosted the store, and has exited.
                self._tell_progress(current, "finished" if current.is_finished else "begun")

    def end_pass(self, ended: Pass) -> None:
        """Raises if the other ranks' shares of a pass were never read, or do not fit this one's."""
        if self._verdict != "shared" or ended.has_ended:
            return

        def has_joined(rank: int, told: Any) -> bool:
            return Progress(*told).loops > self._absent.get(rank, 0)

        try:
            is_later = self._is_used_by_all
            told, obstacles = self._wait_for(
                "progress", "used this loader", has_joined, is_later, outlasts_silence=is_later
            )
        except RuntimeError:
            if self._is_used_by_all:  # Rank 0 hosted the store, and has exited.
                return
            raise
        if obstacles:
            raise InvalidArgument(
                "this pass had only one rank's share of the seeds, and other ranks that made the"
                f" loader have not used it for that pass: {describe(obstacles)}. {ALONE}. If the"
                " ranks take turns, pass each its rank= and world_size="
            )
        self._is_used_by_all = True
        self._whole_passes += 1
        for rank, (number, deal, *_) in told.items():
            if number == ended.start.number and deal != ended.deal:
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
        if store().check([self._key(rank, self._unshared) for rank in obstacles]):
            raise InvalidArgument(
                f"rank {min(obstacles)} has a loader like this one, but not at the same place among"
                f" its loaders. Make them in the same order on all ranks. {ALONE}"
            )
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
                presence.watch(later._loader, None)
        for number in range(self._number, presence.loaders + 1):
            store().delete_key(self._key(presence.rank, f"loader-{number}/made"))
        presence.loaders = self._number - 1

    def _key(self, rank: int, name: str) -> str:
        return f"shoal/{self._lives[rank]}/{name}"

    def _tell(self, name: str, value: Any) -> None:
        store().set(self._key(self.presence.rank, name), json.dumps(value))

    def _tell_progress(self, of: Pass, state: State) -> None:
        number, finished = of.start.number, self._progress and self._progress.finished
        if state == "finished" or finished == number:
            finished = number if state == "finished" else None
        progress = Progress(number, of.deal, state, finished, self._loops, list(self._restarts))
        if progress != self._progress:
            self._tell(f"{self._loader}/progress", progress)
            self._progress = progress

    def _wait_for(
        self,
        topic: str,
        done: str,
        is_enough: Callable[[int, Any], bool] = lambda *_: True,
        is_in_training: bool = False,
        outlasts_silence: bool = False,
    ) -> tuple[dict[int, Any], dict[int, str]]:
        """Waits until every rank has told enough about a topic, and returns what each has told.

        If some ranks turn out to be unable to, it also returns those ranks, each with the reason.
        `done` says in words what is being waited for. In training, another rank may be evaluating
        or saving, so this waits as long as a collective would, unless that rank is surely blocked.
        With `outlasts_silence`, a rank that gives no sign of life has `PATIENCE_SECONDS` to return.
        """
        allowed = store().timeout.total_seconds() if is_in_training else 0
        first_beats: dict[int, int] = {}
        presence, began, has_warned = self.presence, time.monotonic(), False
        told: dict[int, Any] = {}
        missing = list(range(presence.world_size))
        while True:
            waited, are_lives_known = time.monotonic() - began, self._verdict is not None
            is_long = waited >= min(_presence.STILL_SECONDS, PATIENCE_SECONDS)
            # Read the statuses before checking who is missing. In the other order, a rank could
            # tell its news and enter a collective in between, and be wrongly taken as stuck.
            others = presence.others() if is_long or not are_lives_known else {}
            if not are_lives_known:
                self._lives |= {rank: status.life for rank, status in others.items()}
                presence.publish()  # The others may be waiting to see that this rank is alive.
                if is_long and len(self._lives) < presence.world_size:
                    store().set(_presence.WANTED, "")
            name = f"{self._loader}/{topic}"
            keys = {rank: self._key(rank, name) for rank in missing if rank in self._lives}
            told |= {rank: json.loads(text) for rank, text in _presence.read(keys).items()}
            missing = [r for r in missing if r not in told or not is_enough(r, told[r])]
            if is_in_training:
                # An old status may show a collective that this rank has joined since.
                for rank, status in others.items():
                    if status.beat == first_beats.setdefault(rank, status.beat):
                        others[rank] = status._replace(still_for=0.0)
            reasons = {
                r: presence.obstacle(others.get(r), is_in_training) for r in missing if is_long
            }
            obstacles = {rank: reason for rank, reason in reasons.items() if reason}
            if outlasts_silence and waited < PATIENCE_SECONDS:
                obstacles = {rank: it for rank, it in obstacles.items() if it == _presence.BLOCKED}
            if obstacles or not missing:
                return told, obstacles
            doing = {
                r: "is busy elsewhere" if r in others else "has made no loader yet" for r in missing
            }
            problem = f"some ranks have not {done}: {describe(doing)}. {ALONE}"
            if waited > max(allowed, PATIENCE_SECONDS):
                raise InvalidArgument(problem)
            if waited > _presence.WARN_AFTER_SECONDS and not has_warned:
                warn(RuntimeWarning(f"waiting, since {problem}"))
                has_warned = True
            time.sleep(min(0.001 + waited / 10, 0.5))


def _are_same(settings: Sequence[dict[str, Any]], samples: Sequence[list[int]]) -> bool:
    differing = [
        name for name in settings[0] if any(s[name] != settings[0][name] for s in settings)
    ]
    if not differing:
        return True
    # A script that splits its seeds may pad the shares, so a small overlap is not a mistake.
    distinct = len({value for sample in samples for value in sample})
    is_split = 4 * distinct > 3 * sum(len(set(sample)) for sample in samples)
    if is_split and "their inputs" in differing:
        return False
    raise InvalidArgument(
        f"the ranks' loaders have many seeds in common, but differ in {' and '.join(differing)}."
        " Give every rank the same arguments, or seeds of its own, or pass rank= and world_size="
    )
