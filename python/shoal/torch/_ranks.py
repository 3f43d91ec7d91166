"""Decides whether a loader shares its seeds among the ranks of `torch.distributed`, and keeps the
ranks that share them in the same pass, by the rules of `_turns`.

Some scripts give every rank all the seeds and expect the loader to split them. Others, as in PyG's
examples, split the seeds first, or evaluate on rank 0 alone. Guessing wrong would silently repeat
or skip seeds, so the ranks compare what they were given. They do so through the process group's
key-value store and not with a collective, so a loader that only one rank uses cannot hang the job.
"""

import json
import time
import weakref
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from typing import Any, ClassVar, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .._fetching import Fetcher, Totals
from .._inputs import digest
from .._plan import Course, Pass, Place
from ..errors import InvalidArgument, warn
from . import _presence
from ._presence import Presence, describe, store
from ._turns import Arrival, History, Turn, Turns, first_full_meeting

# How long a rank waits for the others to make the same loader.
PATIENCE_SECONDS = 600.0
# How many seeds each rank shows the others, so that they can tell whether their seeds overlap.
SAMPLE_SIZE = 32

ALONE = "If only some ranks use this loader, pass rank=0, world_size=1"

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
    """What one rank tells the others of its loops."""

    number: int = -1
    """The pass of its latest loop."""
    deal: int = 0
    is_under_way: bool = False
    """False once that loop has finished the pass, or the rank waits to begin another."""
    loops: int = 0
    """How many loops the rank has begun."""
    emptied: Sequence[int] = ()
    """Its `History.slot` when it last began a resumed pass that had no steps left."""
    empty_site: int = 0
    """Where in the script that loop was."""
    history: History = History()

    @classmethod
    def from_json(cls, told: list[Any]) -> "Progress":
        return cls(*told)._replace(history=History.from_json(told[-1]))


class Meeting:
    """A log in the store, to which ranks append that they have arrived or left.

    The store puts the entries in one order, so either all ranks find that they met or none does.
    """

    def __init__(self, key: str, presence: Presence, own: Arrival) -> None:
        self.key, self._presence, self._own, self._has_arrived = key, presence, own, False

    def arrive(self) -> None:
        if not self._has_arrived:
            self._has_arrived = True
            self._append(self._own)

    def leave(self) -> list[Arrival]:
        """Leaves, and returns the arrivals if all ranks had met by then."""
        if self._has_arrived and not self.arrivals():
            self._append(None)
        return self.arrivals()

    def arrivals(self) -> list[Arrival]:
        """Those of all ranks if they have met, and otherwise none."""
        lines = store().get(self.key).splitlines() if self._has_arrived else []
        return first_full_meeting(map(json.loads, lines), self._presence.world_size)

    def _append(self, arrival: Arrival | None) -> None:
        store().append(self.key, json.dumps([self._presence.rank, arrival]) + "\n")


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
        self._progress, self._turns = Progress(), Turns()
        self._meetings = 0  # How often all ranks have met.
        self._last_meeting: str | None = None  # The key of that meeting's log.
        self._is_used_by_all = False
        self._whole_passes = 0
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

    def note_choice(self) -> None:
        """Tells the other ranks that the script has chosen the next pass."""
        self._turns.note_choice()
        self._tell_progress()

    def next_loop(self, course: Course, must_agree: bool) -> Turn:
        """Where the next loop starts. This may wait until the others have left the last pass."""
        turns, latest, turn = self._turns, course.latest, None
        if latest is not None and not self._progress.loops:  # It came before this process group.
            turns.note_beginning(latest, turns.next_turn(latest.start))
        turns.note_site()
        if must_agree and self._verdict == "shared" and not course.is_chosen:
            with suppress(RuntimeError):  # Rank 0 hosted the store, and has exited.
                while latest is not None and turn is None:
                    turn = self._agree(latest, course.next)
        return turn or turns.next_turn(course.next)

    def _agree(self, latest: Pass, upcoming: Place) -> Turn | None:
        """The next loop, or None if a meeting has shown that other ranks must catch up first."""
        turns, arrival = self._turns, self._turns.arrival(latest)
        self._tell_progress(is_under_way=False)
        name = "-".join(map(str, (self._meetings, *turns.history.position)))
        meeting = Meeting(f"{self.name}/meeting-{name}", self.presence, arrival)
        try:
            decision = self._wait_for_a_decision(meeting, latest, upcoming)
        finally:
            if arrivals := meeting.leave():
                # Every rank has read the last meeting's log, since it has come to this one.
                if self._last_meeting is not None:
                    store().delete_key(self._last_meeting)
                self._meetings, self._last_meeting = self._meetings + 1, meeting.key
        if arrivals:
            return turns.agree(arrival, arrivals)
        if isinstance(decision, History):
            return turns.join(decision, latest, upcoming)
        return decision

    def _wait_for_a_decision(
        self, meeting: Meeting, latest: Pass, upcoming: Place
    ) -> Turn | History | None:
        """The next loop, or the history of a rank to join, or None once all ranks have met."""
        turns, own = self._turns, self._turns.history
        done = f"left pass {latest.start.number} over this loader"

        def has_left(rank: int, told: Any) -> bool:
            return rank == self.presence.rank

        for told, obstacles in self._poll("progress", done, has_left, is_in_training=True):
            ranks = {rank: Progress.from_json(it) for rank, it in told.items()}
            histories = {
                rank: ranks.get(rank, Progress()).history
                for rank in range(self.presence.world_size)
                if rank != self.presence.rank
            }
            others = list(histories.values())
            if turn := turns.follow(others, upcoming) or turns.undo_own_choices(others, upcoming):
                return turn
            if turns.needs_meeting():
                meeting.arrive()
            if meeting.arrivals():
                return None
            for rank, reason in obstacles.items():
                # A rank that is frozen in the first step of a loop will go on with that loop.
                if reason == _presence.BLOCKED or (own.look and histories[rank].look):
                    return self._without_a_shared_empty_loop(ranks.get(rank, Progress()))
            if obstacles:
                break
        return turns.next_turn(upcoming)

    def _without_a_shared_empty_loop(self, other: Progress) -> History:
        """Another rank's history. If this rank has had the same empty loop, that one is over."""
        own, history = self._progress, other.history
        is_shared = (list(other.emptied), other.empty_site) == (list(own.emptied), own.empty_site)
        is_latest = tuple(other.emptied) == history.slot and history.look and history.look.step
        return history._replace(loop=None) if is_shared and is_latest else history

    def begin_loop(self, planned: Pass, turn: Turn) -> None:
        """Notes which ranks are between two loops, and have made no more than this one's passes."""
        self._absent = {}
        if self._verdict == "shared" and self._whole_passes:
            keys = {rank: self._key(rank, f"{self._loader}/progress") for rank in self._lives}
            with suppress(RuntimeError):  # Rank 0 hosted the store, and has exited.
                told = {r: Progress(*json.loads(it)) for r, it in _presence.read(keys).items()}
                # A loop that a rank is still in may go with this one, and not with an earlier one.
                ended = [it.loops - 1 for it in told.values() if it.is_under_way]
                self._whole_passes = min([self._whole_passes, *ended])
                self._absent = {
                    rank: it.loops for rank, it in told.items() if it.loops <= self._whole_passes
                }
        self._turns.note_beginning(planned, turn)
        news: dict[str, Any] = {"loops": self._progress.loops + 1, **_describe_loop(planned)}
        if planned.has_no_steps_left:
            news |= {"emptied": self._turns.history.slot, "empty_site": self._turns.site}
        self._tell_progress(**news)

    def report(self, current: Pass, is_latest: bool) -> None:
        """Tells the other ranks how far a loop has got, if that has changed anything."""
        self._turns.note_progress(current)
        self._tell_progress(**(_describe_loop(current) if is_latest else {}))

    def is_alone_in_an_empty_pass(self) -> bool:
        """Whether a loop over a resumed pass that has no steps left is only this rank's look.

        Later on nothing would tell the two apart, so this waits for the others to get as far.
        """
        if self._verdict != "shared":
            return False
        own = list(self._progress.emptied)

        def is_as_far(_: int, told: Any) -> bool:
            other = Progress.from_json(told)
            has_begun = other.history.loop is not None and list(other.history.slot) >= own
            return list(other.emptied) >= own or has_begun

        try:
            told, obstacles = self._wait_for("progress", "used this loader", is_as_far, True)
        except RuntimeError:  # Rank 0 hosted the store, and has exited.
            return False
        is_awaited = _presence.BLOCKED in obstacles.values()
        return is_awaited or any(list(Progress(*it).emptied) > own for it in told.values())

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

    def _tell_progress(self, **news: Any) -> None:
        progress = self._progress._replace(history=self._turns.history, **news)
        if self._verdict == "shared" and progress != self._progress:
            with suppress(RuntimeError):  # Rank 0 hosted the store, and has exited.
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
        polls = self._poll(topic, done, is_enough, is_in_training, outlasts_silence)
        while True:
            told, obstacles = next(polls)
            if obstacles or all(
                r in told and is_enough(r, told[r]) for r in range(self.presence.world_size)
            ):
                return told, obstacles

    def _poll(
        self,
        topic: str,
        done: str,
        is_enough: Callable[[int, Any], bool],
        is_in_training: bool,
        outlasts_silence: bool = False,
    ) -> Iterator[tuple[dict[int, Any], dict[int, str]]]:
        """Yields what is known so far, again and again. The arguments are those of `_wait_for`."""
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
            yield told, obstacles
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


def _describe_loop(of: Pass) -> dict[str, Any]:
    """The fields of `Progress` that are about the latest loop."""
    return {"number": of.start.number, "deal": of.deal, "is_under_way": not of.is_finished}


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
