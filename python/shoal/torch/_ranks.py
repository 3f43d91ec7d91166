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
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .._course import BRIEF
from .._fetching import Fetcher, Totals
from .._inputs import digest
from .._plan import Pass
from ..errors import EpochExpired, InvalidArgument, warn
from ..graph import Graph, Snapshot
from . import _presence
from ._ledger import Entry, Ledger, Verdict
from ._presence import Presence, Status, store
from ._waiting import ALONE, Doing, Wait, describe

# How long a rank waits for the others to make the same loader.
PATIENCE_SECONDS = 600.0
# How many seeds each rank shows the others, so that they can tell whether their seeds overlap.
SAMPLE_SIZE = 32
# A rank that has begun the same loop makes the pass too. It gets this many beats to come to the end
# and show its deal, and no more, so that a stalled rank holds up no other.
GRACE_BEATS = 5

BARRIER = "If all ranks use it, call dist.barrier() between making it and using it"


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
    """Compares one loader with its partners, which `_ledger` finds on the other ranks."""

    findings: list[Findings]
    """Those of each rank, once the loader is known to be shared."""
    name: str
    """From then on, a name under which the ranks can keep keys that they have in common."""

    def __init__(
        self,
        inputs: NDArray[np.int64],
        settings: dict[str, Any],
        findings: Findings,
        fetcher: Fetcher,
    ) -> None:
        """Publishes this rank's inputs without waiting. `settings` includes a digest of them."""
        self.presence = presence = Presence.current()
        self._verdict: Verdict | None = "own" if settings["split"] else None
        self._progress = Progress()
        self._was_heard = False  # Whether the store was still there as the latest loop began.
        self._dealt_at: int | None = None
        self._is_dealt_alike = True
        # The sample is chosen by hashing the inputs, so equal sets of inputs give equal samples,
        # and disjoint sets give disjoint samples.
        hashes = inputs.view(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
        seeds = str(hashes.sum()) if len(hashes) else ""
        if len(hashes) > SAMPLE_SIZE:
            hashes = np.partition(hashes, SAMPLE_SIZE)[:SAMPLE_SIZE]
        arguments = settings | {"their inputs": None, "their times": None}
        identity = _digest(settings), seeds, _digest(arguments)
        identity = ("split", "", "") if settings["split"] else identity
        self._ledger = Ledger.of(presence)
        self._entry = self._ledger.add(*identity, [settings, hashes.tolist(), findings])
        self._partners = {presence.rank: self._entry}
        presence.watch(str(self._entry.number), fetcher)

    def verdict(self) -> Verdict:
        """Waits until every other rank has this loader, or is known not to."""
        if self._verdict is None:
            partners: dict[int, Entry] = {}
            self._ledger.log(self._entry.number, is_waiting=True)
            try:
                partners, absent = self._find_partners()
                self._verdict = self._judge(partners, absent)
            finally:
                self._ledger.settle(self._entry, self._verdict, partners)
        return self._verdict

    def deal_alike(self, graph: Graph, deal: Callable[[Snapshot], None], *, surely: bool) -> None:
        """If the graph has told the ranks different things, has all of them `deal` by one epoch.

        A rank that finds the epoch expired moves all ranks on to a newer one. So only `surely`,
        which waits until all have dealt, makes the deal final.
        """
        while not self._is_dealt_alike:
            key, first = f"{self.name}/epoch", max(it.epoch for it in self.findings)
            epoch = int(store().compare_set(key, "", str(first)))
            if epoch != self._dealt_at:
                try:
                    deal(graph.snapshot(epoch))
                except EpochExpired:
                    epoch = int(store().compare_set(key, str(epoch), str(graph.snapshot().epoch)))
                    deal(graph.snapshot(epoch))
                self._tell("dealt", epoch, epoch)
                self._dealt_at = epoch
            if not surely:
                told = self._read("dealt", list(self._partners))
                self._is_dealt_alike = list(told.values()) == [epoch] * len(self._partners)
                return
            told, obstacles = self._wait_for("dealt", epoch, "used this loader")
            if obstacles:  # This loop is a look, or `end_pass` is going to refuse it.
                return
            self._is_dealt_alike = set(told.values()) == {epoch}

    def begin_loop(self) -> None:
        """Tells the other ranks that this one has begun another loop."""
        if self._verdict == "shared":
            self._was_heard = False
            with suppress(RuntimeError):  # Rank 0 hosted the store, and has exited.
                self._tell_progress(self._progress._replace(loops=self._progress.loops + 1))
                self._was_heard = True

    def ask(self, count: int) -> None:
        """Notes a loop's `count`th batch, and raises if other ranks train on another part.

        A script may make a loader for each part of its seeds on every rank, and have each rank use
        another. All of them have twins, so each rank would get only a share of its part.
        """
        if self._verdict != "shared" or count < 2:
            return
        with suppress(RuntimeError):  # Rank 0 hosted the store, and has exited.
            if self._entry.steps < count <= BRIEF + 1:
                self._ledger.log(self._entry.number, steps=count)
                self._tell("steps", count, count)
            if count <= BRIEF or not (ranks := self._ledger.ranks_at_siblings(self._entry)):
                return
            # They may only have warmed up on the other loader, and be on their way to this one.
            if absent := self._wait_for("steps", 2, "begun this loader")[1].keys() & ranks:
                raise InvalidArgument(
                    "all ranks have made this loader, so it has only one rank's share of its seeds,"
                    f" but rank {min(absent)} uses another loader in its place. If each rank should"
                    " take all the seeds of the loader that it uses, pass rank=0, world_size=1"
                )

    def end_pass(self, ended: Pass) -> None:
        """Raises if the other ranks do not make this pass too, or their shares do not fit."""
        if self._verdict != "shared":
            return
        before, goal = self._progress, self._progress.passes + 1
        began, grace = time.monotonic(), GRACE_BEATS * _presence.BEAT_SECONDS

        def makes_it_too(told: Any, status: Status | None) -> bool:
            other = Progress(*told)
            is_in_it = other.passes == before.passes and other.loops >= max(before.loops, 1)
            # A rank that is in a collective has left its loop, or is about to come to the end.
            will_show = status and status.is_in_collective and status.silent_for < grace
            is_late = is_in_it and not will_show and time.monotonic() > began + grace
            return other.passes >= goal or is_late

        try:
            self._tell_progress(Progress(goal, ended.deal))
            if ended.is_common:  # `in_step` compares the ranks at every step.
                return
            done = "come to the end of a pass"
            told, obstacles = self._wait_for("progress", goal, done, makes_it_too)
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
            self._tell_progress(before._replace(loops=0))
            raise
        for rank, (passes, deal, _) in told.items():
            if passes == goal and deal != ended.deal:
                raise InvalidArgument(
                    f"rank {rank} dealt this pass in another order, so some seeds went to no rank:"
                    " use a sampler that gives every rank the same order, and load a state on all"
                )

    def totals(self) -> dict[int, Totals]:
        """What the other ranks last said of this loader."""
        if self._verdict in (None, "alone") or not self.presence.is_current():
            return {}
        ledger, found = self._ledger, {}
        try:
            others = self.presence.others()
            if others.keys() - self._partners.keys():  # A sampler has split the seeds.
                ledger.catch_up({rank: status.life for rank, status in others.items()})
        except RuntimeError:  # Rank 0 hosted the store, and has exited.
            return {}
        for rank, status in others.items():
            partner = self._partners.get(rank) or ledger.own.twin_in(ledger.book(rank), self._entry)
            if partner and (totals := status.totals.get(str(partner.number))):
                found[rank] = Totals(*totals)
        return found

    def _find_partners(self) -> tuple[dict[int, Entry], dict[int, Doing]]:
        """This loader's partner on each other rank, and why the remaining ranks have none."""
        presence, ledger, entry = self.presence, self._ledger, self._entry
        wait = Wait(presence, "made this loader", PATIENCE_SECONDS)
        ranks = [rank for rank in range(presence.world_size) if rank != presence.rank]
        while True:
            doing, partners = wait.observe(ranks), {}
            presence.publish()  # The others may be waiting to see that this rank is alive.
            ledger.catch_up({rank: status.life for rank, status in wait.statuses.items()})
            for rank, book in list(ledger.others.items()):
                partner = ledger.partner(entry, book)
                if partner is None and doing[rank].has_gone_past:
                    partner = ledger.spare(entry, book)
                if partner is not None:
                    partners[rank] = partner
            absent = {rank: doing[rank] for rank in ranks if rank not in partners}
            unknown = {it for it in absent.values() if not it.cannot_come}
            if not unknown:
                return partners, absent
            # If a second rank has the loader, the silent ones are only late.
            if unknown <= ({Doing.STALLED} if partners else {Doing.STALLED, Doing.SILENT}):
                raise InvalidArgument(f"{wait.problem(absent)}. {BARRIER}")
            wait.pause(absent)

    def _judge(self, partners: dict[int, Entry], absent: dict[int, Doing]) -> Verdict:
        ledger, entry, own_rank = self._ledger, self._entry, self.presence.rank
        for rank, book in list(ledger.others.items()):
            partner = partners.get(rank)
            if partner and ledger.are_used_together(entry, partner):
                continue
            if ledger.has_missed(entry, book, partner):
                raise InvalidArgument(
                    f"rank {rank} has a loader like this one, but one of the two was used before"
                    f" the other was made, so they cannot share the seeds. {BARRIER}. {ALONE}"
                )
            if partner and partner.digest != entry.digest and entry.seeds:
                partners[rank] = ledger.near_twin(entry, book) or partner
        if absent:
            warn(
                RuntimeWarning(
                    f"rank {own_rank} takes all the seeds, since others have not made this loader:"
                    f" {describe(absent)}. To say so and not wait, pass rank=0, world_size=1"
                )
            )
            return "alone"
        self._partners = partners | {own_rank: entry}
        details = self._read("details", sorted(self._partners))
        settings, samples, findings = zip(*details.values(), strict=True)
        if not _are_same(settings, samples):
            self._refuse_parts_of_others()
            return "own"
        self.findings, self.name = [Findings(*it) for it in findings], self._key(0, "common")
        self._is_dealt_alike = all(it.layout == self.findings[0].layout for it in self.findings)
        return "shared"

    def _refuse_parts_of_others(self) -> None:
        """Raises if any rank is about to take a part of the seeds that another has had whole.

        Ranks that go over shared loaders in different orders would repeat every seed, and make the
        same calls as ranks that pass their parts round. All ranks judge alike, so all raise.
        """
        takers = {it.seeds: rank for rank, it in sorted(self._partners.items())}
        for rank, current in sorted(self._partners.items()):
            if had := self._ledger.book(rank).seeds_had_whole() & takers.keys() - {current.seeds}:
                raise InvalidArgument(
                    f"rank {takers[min(had)]} has the seeds that rank {rank} had before. If the"
                    " ranks pass their parts of the seeds round, pass rank=0, world_size=1. If they"
                    " should share each loader, use the loaders in one order on all ranks, or pass"
                    " each rank its rank= and world_size="
                )

    def _key(self, rank: int, topic: str) -> str:
        return self._ledger.book(rank).key(f"loader-{self._partners[rank].number}/{topic}")

    def _read(self, topic: str, ranks: list[int]) -> dict[int, Any]:
        found = _presence.read({rank: self._key(rank, topic) for rank in ranks})
        return {rank: json.loads(text) for rank, text in found.items()}

    def _tell(self, topic: str, reached: int, value: Any) -> None:
        self.presence.reached[f"{self.name}/{topic}"] = reached
        store().set(self._key(self.presence.rank, topic), json.dumps(value))

    def _tell_progress(self, progress: Progress) -> None:
        self._progress = progress
        self._tell("progress", progress.passes, progress)

    def _wait_for(
        self,
        topic: str,
        goal: int,
        done: str,
        is_enough: Callable[[Any, Status | None], bool] | None = None,
    ) -> tuple[dict[int, Any], dict[int, Doing]]:
        """Waits until every rank has reached a goal, and returns what each has told of its topic.

        If none of the missing ranks can go on, it also returns what those are doing. `done` says in
        words what is being waited for.
        """
        presence, told = self.presence, dict[int, Any]()
        is_enough = is_enough or (lambda value, _: bool(value >= goal))
        # In training, a rank may be evaluating or saving. It has as long as in a collective.
        wait = Wait(presence, done, max(PATIENCE_SECONDS, presence.timeout))
        hopeless = {Doing.ENDED}
        # If another thread takes the batches, the main one may yet join the others' collective.
        if is_main := threading.current_thread() is threading.main_thread():
            hopeless |= {Doing.IN_COLLECTIVE, Doing.IN_LOADER, Doing.STALLED}
            presence.awaits = f"{self.name}/{topic}", goal
        try:
            missing = list(self._partners)
            while True:
                doing = wait.observe(missing) if wait.is_long else {}
                told |= self._read(topic, missing)
                missing = [
                    r
                    for r in missing
                    if r not in told or not is_enough(told[r], wait.statuses.get(r))
                ]
                doing = {rank: doing.get(rank, Doing.BUSY) for rank in missing}
                if set(doing.values()) <= hopeless:
                    return told, doing
                wait.pause(doing)
        finally:
            if is_main:
                presence.awaits = None
                with suppress(RuntimeError):  # Rank 0 hosted the store, and has exited.
                    presence.publish()


def _digest(settings: dict[str, Any]) -> str:
    return digest(np.frombuffer(json.dumps(settings).encode(), np.uint8))


def _are_same(settings: Sequence[dict[str, Any]], samples: Sequence[list[int]]) -> bool:
    differing = [
        name for name in settings[0] if any(s[name] != settings[0][name] for s in settings)
    ]
    if any(it["split"] for it in settings):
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
