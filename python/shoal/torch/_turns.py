"""Decides which pass a loop makes, so that ranks that share their seeds all make the same one.

Counting loops is not enough, since a rank may have loops of its own, such as a look at one batch.
Pass numbers are not enough either, since a script may use one twice. So each rank has a *position*
in the script, which is made of three things:

1. How often the script has chosen a pass, with `set_epoch` or `load_state_dict`.
2. How many *turns* the rank has had since. A loop becomes a turn when it hands over a second batch
   or reaches the end of its pass. Until then it is a *look*.
3. Whether the rank has had a look since.

So however many looks a rank has, they take it to no position that the others will not reach. Unless
the script has just chosen the pass, a rank that begins a loop compares positions:

- If another rank is further on, this one follows it.
- If all are at the same position, they meet, and take one decision from one log in the store. They
  need not meet if all have finished their pass. Some may have had a look where the others had a
  loop of the script's, so each also says from which lines of the script its loops were begun.
- Otherwise it waits. If another rank turns out to be waiting for it in a collective, its last loop
  was its own, and it joins that rank's loop.

Nothing here reads the store or a clock. `_ranks` does that.
"""

import traceback
import weakref
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

from .._plan import Pass, Place

# How many of its latest turns a rank tells the others of.
TOLD_TURNS = 8


class Turn(NamedTuple):
    """A loop that is a turn, or may become one."""

    choices: int
    """How many choices of a pass came before it."""
    ordinal: int
    """Which turn it is since the last of those, from 1."""
    number: int
    step: int
    is_finished: bool = False

    @property
    def slot(self) -> tuple[int, int]:
        """What the loops of all ranks have in common if they are the same turn."""
        return self.choices, self.ordinal

    @property
    def place(self) -> Place:
        """Where the loop starts."""
        return Place(self.number, self.step)


class History(NamedTuple):
    """What one rank has done with a loader."""

    choices: int = 0
    turns: tuple[Turn, ...] = ()
    """The latest turns, in order."""
    loop: Turn | None = None
    """The loop that began last, unless the script has chosen a pass since."""

    @classmethod
    def from_json(cls, told: list[Any]) -> "History":
        choices, turns, loop = told
        return cls(choices, tuple(Turn(*it) for it in turns), loop and Turn(*loop))

    @property
    def last(self) -> Turn | None:
        """The last turn, unless the script has chosen a pass since."""
        return self.turns[-1] if self.turns and self.turns[-1].choices == self.choices else None

    @property
    def slot(self) -> tuple[int, int]:
        return self.last.slot if self.last else (self.choices, 0)

    @property
    def look(self) -> Turn | None:
        """The loop that began last, if it has not become a turn."""
        return self.loop if self.loop and self.loop.slot > self.slot else None

    @property
    def position(self) -> tuple[int, int, bool]:
        return *self.slot, self.look is not None

    def turn(self, slot: tuple[int, int]) -> Turn | None:
        """The turn in a slot, or else the look that may become it."""
        return next((it for it in (*self.turns, self.look) if it and it.slot == slot), None)

    def has_finished(self, slot: tuple[int, int]) -> bool:
        return any(it.slot == slot and it.is_finished for it in self.turns)


class Arrival(NamedTuple):
    """What a rank says of its latest loop at a meeting."""

    number: int
    step: int
    is_kept: bool
    """Whether the script still has the loop's iterator, and so may go on with it."""
    sites: list[int]
    """Where in the script the rank has begun loops over that pass in this turn, latest last."""
    next_site: int
    """Where it is about to begin one."""

    def is_late(self, arrivals: Sequence["Arrival"]) -> bool:
        """Whether the rank is about to begin a loop that another has already begun."""
        is_begun = any(self.next_site in it.sites for it in arrivals)
        return is_begun and self.next_site not in self.sites


class Turns:
    """One rank's side of the agreement."""

    def __init__(self) -> None:
        self.history = History()
        self._loops = weakref.WeakKeyDictionary[Pass, Turn]()
        self._begun: Turn | None = None  # The loop that began last.
        self._sites: list[int] = []  # See `Arrival`.
        self.site = 0  # See `note_site`.

    def note_site(self) -> None:
        """Notes where in the script a loop is about to begin, as a hash of the stack's lines."""
        self.site = hash(tuple(line for _, line in traceback.walk_stack(None) if line))

    def next_turn(self, place: Place) -> Turn:
        choices, ordinal = self.history.slot
        return Turn(choices, ordinal + 1, *place)

    def note_choice(self) -> None:
        """Notes that the script has chosen the next pass."""
        self.history = History(self.history.choices + 1, self.history.turns)

    def note_beginning(self, planned: Pass, turn: Turn) -> None:
        self._loops[planned] = turn = turn._replace(is_finished=False)
        earlier = self._sites if turn == self._begun else []
        self._sites = [*(it for it in earlier if it != self.site), self.site]
        self._begun, self.history = turn, self.history._replace(loop=turn)

    def note_progress(self, planned: Pass) -> None:
        """Counts a loop as a turn once it is more than a look."""
        turn, own = self._loops.get(planned), self.history
        if turn is None or planned.steps_made < (1 if planned.has_ended else 2):
            return
        known = own.turn(turn.slot)
        if known is not None and known.place == turn.place:
            turn = known
        elif turn.choices > own.choices or (turn.slot <= own.slot and turn is not own.loop):
            return  # This is an old iterator, and the script has gone on.
        turn = turn._replace(is_finished=turn.is_finished or planned.was_gone_through)
        turns = sorted([turn, *(it for it in own.turns if it.slot != turn.slot)])
        self.history = own._replace(turns=tuple(turns[-TOLD_TURNS:]))

    def follow(self, others: Sequence[History], upcoming: Place) -> Turn | None:
        """The next loop, if what the others have done decides it. `upcoming` is the next pass."""
        own, following = self.history, self.next_turn(upcoming)
        finishers = [it for it in others if it.has_finished(own.slot)]
        if finishers and not own.has_finished(own.slot):
            # They have finished the pass that this rank left, so it left a loop of its own.
            return finishers[0].turn(own.slot)
        if ahead := [it for it in others if it.position > own.position]:
            theirs = filter(None, (it.turn(following.slot) for it in ahead))
            return next(theirs, own.look or following)
        return following if not self.needs_meeting() and len(finishers) == len(others) else None

    def undo_own_choices(self, others: Sequence[History], upcoming: Place) -> Turn | None:
        """Follows a rank that has gone on to the next pass without making this rank's last choice.

        That choice was this rank's alone, as when it loads a state to undo a look.
        """
        own = self.history
        known_from = own.turns[0].slot if len(own.turns) == TOLD_TURNS else (0, 0)
        for other in (it for it in others if it.choices < own.choices):
            for at, turn in enumerate(other.turns):
                is_unknown = turn.slot > known_from and own.turn(turn.slot) is None
                if is_unknown and (turn.choices, turn.place) == (other.choices, upcoming):
                    self.history = History(other.choices, other.turns[:at])
                    return turn
        return None

    def needs_meeting(self) -> bool:
        """False if this rank has finished its pass, and only waits for the others to do so too."""
        return self.history.look is not None or not self.history.has_finished(self.history.slot)

    def arrival(self, latest: Pass) -> Arrival:
        is_kept = not latest.is_left and not latest.has_no_steps_left
        return Arrival(*latest.start, is_kept, self._sites, self.site)

    def agree(self, own: Arrival, arrivals: Sequence[Arrival]) -> Turn | None:
        """The next loop once all ranks have met, or None if some must catch up first."""
        if any(it.is_late(arrivals) for it in arrivals):
            return self._begun if own.is_late(arrivals) else None
        number, step = min((it.number, it.step) for it in arrivals)
        # Unless all ranks have dropped their loop or all keep the same one, one may only have
        # looked at the pass, while another is in it and now looks at a batch. All begin it again.
        is_look = self.history.look is not None
        is_mixed = len({it.is_kept and (not is_look or it.sites[-1]) for it in arrivals}) > 1
        return self.next_turn(Place(number, step) if is_mixed else Place(number + 1, 0))

    def join(self, other: History, latest: Pass, upcoming: Place) -> Turn:
        """The next loop, given that another rank cannot go on without this one.

        Whatever this rank has done beyond that rank was its own, so it takes that rank's history.
        """
        self.history = other
        if other.loop is not None and not other.has_finished(other.loop.slot):
            return other.loop
        # That rank is between two loops, so this one is either alone in this loop or late for it.
        is_over = latest.has_no_steps_left
        is_late = other.loop is not None and other.loop.number > latest.start.number
        return self.next_turn(upcoming if is_late or is_over else latest.start)


def first_full_meeting(log: Iterable[tuple[int, list[Any] | None]], ranks: int) -> list[Arrival]:
    """The arrivals at the first point of a log at which all ranks were present, if there is one.

    An entry is a rank with its arrival, or with None if it has left again.
    """
    present: dict[int, Arrival] = {}
    for rank, arrival in log:
        if arrival is None:
            present.pop(rank, None)
        else:
            present[rank] = Arrival(*arrival)
        if len(present) == ranks:
            return list(present.values())
    return []
