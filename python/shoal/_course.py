"""Where a loader's next loop starts, and which place a saved state holds.

A pass goes once over all the inputs, and a loop is one `for` statement over the loader. A place is
a pass and a step within it.

A loader cannot tell a loop that trains from one that only looks at a batch, so ranks that count
their loops do not agree on the pass. Mostly they need not: each loop is simply the next pass, since
a rank has the same share in all of them. Where the place matters, it is *held*: every loop starts
there until one has used it up. A held place thus follows only from calls that all ranks make alike,
and a loop that would break that rule raises. journal/ranks.md has the reasons.

A *look* is `next(iter(loader))`: a loop that asks for one batch only. No other loop leaves its
place to the next. A loop whose iterator is gone cannot go on, which can make a state sure. It
never makes it another.
"""

from dataclasses import dataclass, field
from typing import NamedTuple

from .errors import InvalidArgument

# A loop that stops after more than a look, but within this many batches, may be a longer look or a
# short epoch. It is taken for neither: whatever depends on which it was raises.
BRIEF = 3
# More looks in a row than this are a script that trains on them.
MAX_LOOKS = 5
# A framework may go over a short loader several times in one epoch. Each further loop adds this to
# the number of the pass, so that it repeats no other epoch's.
NEXT_ROUND = 2**32
ADVICE = (
    "call loader.set_epoch(epoch) before each loop, or loop over in_step(loader). To look at a"
    " batch, call loader(index)"
)


class Place(NamedTuple):
    """A step of a pass."""

    number: int
    step: int


@dataclass(eq=False)
class Progress:
    """How far one loop has come."""

    start: Place
    length: int
    handed: int
    """The first step that has not been handed over."""
    is_coupled: bool = False
    """Whether the ranks' shares fit together only if all ranks are in this very pass."""
    has_ended: bool = False
    """Whether the loop has asked for a batch after the last one."""
    is_closed: bool = False
    """Whether the loop's iterator is gone, so that it can take no more."""
    is_overtaken: bool = False
    """Whether a later loop has taken more than `BRIEF` batches while this one was open."""
    last_ask: int = 0
    """Orders the loops by when they last asked for a batch."""
    hold: "Hold | None" = field(default=None, repr=False)

    @property
    def taken(self) -> int:
        return self.handed - self.start.step

    @property
    def is_common(self) -> bool:
        return self.hold is not None and self.hold.is_common

    @property
    def is_finished(self) -> bool:
        return self.handed >= self.length

    @property
    def is_remnant(self) -> bool:
        """Whether it resumes a pass so near the end that a brief loop gets through it."""
        return self.start.step > 0 and self.length - self.start.step <= BRIEF

    @property
    def is_closing(self) -> bool:
        """Whether a loop that asks for a batch now makes its whole pass, and is surely no look."""
        return self.taken > 0 and self.handed >= self.length - 1


@dataclass(eq=False)
class Hold:
    """Keeps a place for the next loop, although loops have begun there."""

    brief: int = 1
    """How many batches a loop may take without using the place up."""
    allows_looks: bool = True
    is_chosen: bool = True
    """Whether the script chose the place, which otherwise follows from the passes so far."""
    is_common: bool = False
    """Whether all ranks are known to make the next loop together."""
    looks: int = 0
    taker: Progress | None = None
    """The loop that has taken more than a look."""


class Course:
    """One loader's way through its passes."""

    def __init__(self) -> None:
        self.has_peers = False  # Whether other ranks make the same passes.
        self.next = Place(0, 0)
        self._hold: Hold | None = None
        self._loops: list[Progress] = []  # The latest loop, and those that were open as it began.
        self._asks = 0
        self._is_told = False  # Whether the script has ever called `set_pass` or `agree_on`.
        self._is_managed = False  # Whether a framework makes the loops. See `set_managed_pass`.
        self._resumed: Place | None = None  # A loaded place, until a loop has used it up.
        self._unsure: Place | None = None  # A loaded place at which no loop may begin.
        self._is_resumed_in_doubt = False  # Whether a brief loop may have used up `_resumed`.

    def set_pass(self, number: int) -> None:
        """Makes the next loop this pass, or the rest of it if it is being resumed."""
        # A look of one rank among several must not stop the job. A framework says what it means.
        is_lone = not (self.has_peers or self._is_managed)
        may_have_trained = is_lone and any(it.taken for it in self._loops)
        self._is_told, self._is_managed = True, False
        if self._resumed is None or self._resumed.number != number:
            self._resumed = self._unsure = None
        elif self._is_resumed_in_doubt or may_have_trained:
            raise InvalidArgument(
                f"a loop has taken some batches of the resumed pass, so set_epoch({number}) may"
                " mean its rest or all of it: load the state again for the rest, or call set_epoch"
                " with another number. To look at a batch, call loader(index)"
            )
        self._move(self._resumed or Place(number, 0), Hold(BRIEF))

    def set_managed_pass(self, number: int, goes_on: bool) -> None:
        """As `set_pass`, for a framework such as Lightning, whose epochs need not be passes.

        It counts an epoch that was cut short as done, and begins a short loader anew within an
        epoch. So if it `goes_on` with an epoch, a loaded place holds whatever the `number`. And all
        ranks follow a loop that has ended with the next round of that epoch.
        """
        if self._resumed and goes_on and not self._loops:
            number = self._resumed.number
        self._is_managed = True
        self.set_pass(number)
        self._is_managed = True

    def resume(self, place: Place, is_sure: bool) -> None:
        """Goes to a place that `saved` gave."""
        self._resumed, self._unsure = place if place.step else None, None if is_sure else place
        self._is_told = self._is_resumed_in_doubt = False
        if not place.step:
            self._move(place, Hold())
        else:
            # Unless `set_pass` follows, nothing shows whether a short loop was that of all ranks.
            self._move(place, Hold(BRIEF, allows_looks=not self.has_peers))

    def proposal(self) -> tuple[Place, bool]:
        """Where a loop of all ranks should start, and whether the script has chosen that."""
        hold = self._hold
        if hold and hold.taker and hold.taker.taken > BRIEF:
            return Place(self.next.number + 1, 0), False
        if self._resumed and not self._is_resumed_in_doubt:
            return self._resumed, True
        return self.next, hold is not None and hold.is_chosen

    def agree_on(self, place: Place) -> None:
        """Goes to the place at which all ranks are about to begin a loop."""
        self._is_told, self._resumed = True, None
        self._unsure = self._unsure if place.step else None
        self._move(place, Hold(is_common=True))

    def begin(self, loop: Progress) -> None:
        """Begins a loop at `next`."""
        if loop.start == self._unsure:
            raise InvalidArgument(
                "the state was saved beside a look at a batch, so its step is not known: go on with"
                f" set_epoch({loop.start.number + bool(loop.start.step)}). To avoid this, {ADVICE}"
            )
        hold = self._hold or (Hold(is_chosen=False) if loop.is_coupled else None)
        if hold and hold.looks >= MAX_LOOKS and self._is_strict(loop):
            raise self._unfinished()
        self._loops = [*(it for it in self._loops if not (it.is_closed or it.has_ended)), loop]
        self._hold = loop.hold = hold
        if hold is None or hold.is_common or hold.looks >= MAX_LOOKS:
            self._go_past(loop)
        else:
            hold.looks += 1

    def ask(self, loop: Progress) -> None:
        """Notes that a loop asks for its next batch."""
        loop.last_ask = self._asks = self._asks + 1
        if loop.taken == BRIEF and not loop.is_finished and loop in self._loops:
            for earlier in self._loops[: self._loops.index(loop)]:
                earlier.is_overtaken = True
        hold = self._hold
        if self._is_managed and loop.is_finished and hold in (None, loop.hold):
            self.next = Place(loop.start.number + NEXT_ROUND, 0)
            self._hold, self._resumed = Hold(), None
            return
        if hold is None or hold is not loop.hold:
            return
        if loop.taken > 0 or not hold.allows_looks:
            if hold.taker not in (None, loop):
                raise self._unfinished()
            hold.taker, hold.looks = loop, 0
        if loop.taken > 0:
            self._is_resumed_in_doubt = True
            self._resumed = self._resumed if loop.taken < BRIEF or loop.is_finished else None
        if self._uses_up(loop, hold):
            self._go_past(loop)

    def saved(self, needs_the_pass: bool) -> tuple[Place, Progress | None, bool]:
        """The place to resume at, the loop that is there, and whether that is sure.

        With `needs_the_pass`, the place is of use to other ranks only if they are in the same pass.
        """
        loops = [it for it in self._loops if not it.is_overtaken]
        real = [it for it in loops if it.taken > BRIEF or it.has_ended or it.is_common]
        own = real[-1] if real else max(reversed(loops), key=lambda it: it.taken, default=None)
        last_ask = own.last_ask if own else 0
        is_crossed = any(it.is_overtaken and it.last_ask > last_ask for it in self._loops)
        if own is None or (own.has_ended and own.start != self.next):
            return self.next, None, self.next != self._unsure and not is_crossed
        is_named = own.hold is not None and own.hold.is_chosen
        if self._is_told and not (is_named or real):
            return own.start, None, False  # If this is a look, `set_pass` will say where to go on.
        if self.has_peers and needs_the_pass and not (own.is_common or self._is_strict(own)):
            raise InvalidArgument(f"a state in mid-pass needs all ranks in one pass: {ADVICE}")
        place = Place(own.start.number, own.handed)
        # A loop that took a single batch between two steps of this one was a look.
        inner = loops[loops.index(own) + 1 :]
        looks = [it for it in inner if it.taken <= 1 and it.last_ask < own.last_ask]
        # Any other may be the loop that trains, unless it is a look beside a loop that was named.
        least = 2 if is_named and self._is_told else 1
        later = [it for it in inner if it.last_ask > own.last_ask and it.taken >= least]
        rivals = {*(real or self._loops), *later, (own.hold and own.hold.taker) or own} - {*looks}
        is_sure = all(it.has_ended or (it.start.number, it.handed) == place for it in rivals)
        return place, own, is_sure and not is_crossed

    def _uses_up(self, loop: Progress, hold: Hold) -> bool:
        """Whether a loop that asks for a batch now is the one that its place was held for."""
        if loop.is_remnant and self._is_strict(loop):
            # A script that names its passes goes on by naming the next.
            return loop.is_finished and not self._is_told
        is_long = loop.taken >= hold.brief and not self._is_strict(loop)
        return is_long or loop.is_closing or loop.is_finished

    def _is_strict(self, loop: Progress) -> bool:
        """Whether only the end of the loop's pass may release its place, as other ranks need."""
        is_agreed = loop.is_coupled or loop.start.step > 0 or self._is_told
        is_needed = is_agreed if self.has_peers else self._is_told and loop.is_remnant
        return is_needed and (loop.hold or self._hold) is not None

    def _move(self, place: Place, hold: Hold) -> None:
        self.next, self._hold, self._loops = place, hold, []

    def _go_past(self, loop: Progress) -> None:
        hold = Hold(is_chosen=False) if loop.is_coupled else None
        self.next, self._hold = Place(loop.start.number + 1, 0), hold
        self._resumed = self._resumed if loop.is_remnant else None

    def _unfinished(self) -> InvalidArgument:
        return InvalidArgument(
            f"an earlier loop left pass {self.next.number} unfinished, so this loop may be meant"
            f" for that pass or for the next: {ADVICE}"
        )
