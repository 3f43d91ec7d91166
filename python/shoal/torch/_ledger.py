"""Which loaders each rank has, and which loader of another rank goes with one of this rank's.

Each rank keeps a log in the process group's store: it has made a loader, it waits for the others at
a loader's first use, or it has reached a verdict. Loaders with the same seeds and arguments are
*twins*, and only twins share their seeds. So the ranks may make different loaders in any order, and
a rank may have some that the others lack. Equal loaders pair off in the order of their making.
"""

import json
import threading
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any, Literal

from .._course import BRIEF
from ._presence import Presence, read, store

Verdict = Literal["shared", "own", "alone"]
"""All ranks have the same seeds, or each has its own, or some ranks do not have this loader."""


@dataclass(eq=False)
class Entry:
    """One loader of one rank."""

    number: int
    """Its place among that rank's loaders."""
    digest: str
    """Stands for its seeds and its arguments."""
    seeds: str
    """Stands for the set of its seeds alone, if it has any."""
    arguments: str
    """Stands for its arguments alone."""
    steps: int = 0
    """The length of its longest loop, up to one more than `BRIEF`. A look does not count."""
    is_waiting: bool = False
    verdict: Verdict | None = None
    partners: dict[int, int] = field(default_factory=dict)
    """Unless it is shared, the number of the loader that it was compared with, by rank."""
    has_met: bool = False
    """Whether another rank has found it waiting, and has gone on with a loader of its own."""

    @property
    def may_be_shared(self) -> bool:
        return self.verdict != "alone" and not self.partners and not self.has_met


class Book:
    """The loaders of one rank."""

    def __init__(self, rank: int, life: str) -> None:
        self.rank, self.life, self.events = rank, life, 0
        self.entries: list[Entry] = []
        self.by_digest = defaultdict[str, list[Entry]](list)

    def key(self, name: str) -> str:
        return f"shoal/{self.life}/{name}"

    def apply(self, event: dict[str, Any]) -> None:
        """Takes in an event, which has a new entry or some fields of an earlier one."""
        if event["number"] == len(self.entries):
            self.entries.append(Entry(**event))
            self.by_digest[event["digest"]].append(self.entries[-1])
        else:
            vars(self.entries[event["number"]]).update(event)
        self.events += 1

    def twin_in(self, other: "Book", entry: Entry) -> Entry | None:
        pairs = zip(self._equals(entry), other._equals(entry), strict=False)
        return next((theirs for ours, theirs in pairs if ours is entry), None)

    def without_twin_in(self, other: "Book") -> list[Entry]:
        """In order, the loaders that have no twin there and may be parts of a split."""
        paired = {
            entry
            for first, *_ in self.by_digest.values()
            for pair in zip(self._equals(first), other._equals(first), strict=False)
            for entry in pair
        }
        shared = {it.number for it in other.entries if it in paired}
        rest = (it for it in self.entries if it not in paired and it.verdict != "alone")
        return [it for it in rest if it.partners.get(other.rank) not in shared]

    def seeds_had_whole(self) -> set[str]:
        """The seeds that this rank has taken all of, as its part of a split."""
        return {it.seeds for it in self.entries if it.seeds and it.verdict == "own"}

    def _equals(self, entry: Entry) -> list[Entry]:
        return [it for it in self.by_digest.get(entry.digest, []) if it.may_be_shared]


class Ledger:
    """This rank's log, and what it has read of the others'."""

    _current: "Ledger | None" = None

    @classmethod
    def of(cls, presence: Presence) -> "Ledger":
        if cls._current is None or cls._current.own.life != presence.life:
            cls._current = cls(Book(presence.rank, presence.life))
        return cls._current

    def __init__(self, own: Book) -> None:
        self.own, self.others = own, dict[int, Book]()
        self._lock = threading.RLock()

    def book(self, rank: int) -> Book:
        return self.own if rank == self.own.rank else self.others[rank]

    def add(self, digest: str, seeds: str, arguments: str, details: Any) -> Entry:
        """Announces a new loader."""
        with self._lock:
            number = len(self.own.entries)
            store().set(self.own.key(f"loader-{number}/details"), json.dumps(details))
            self.log(number, digest=digest, seeds=seeds, arguments=arguments)
            return self.own.entries[number]

    def log(self, number: int, **changes: Any) -> None:
        """Changes fields of one of this rank's entries."""
        own, event = self.own, {"number": number, **changes}
        with self._lock:
            store().set(own.key(f"event-{own.events}"), json.dumps(event))
            event.pop("met", None)
            own.apply(event)
            store().set(own.key("events"), str(own.events))

    def settle(self, entry: Entry, verdict: Verdict | None, partners: dict[int, Entry]) -> None:
        """Ends a loader's wait. Without a verdict, it has raised."""
        partners = {} if verdict == "shared" else partners
        met = [rank for rank, it in partners.items() if it.is_waiting]
        for rank in met:
            partners[rank].has_met = True
        named = {rank: it.number for rank, it in partners.items()}
        self.log(entry.number, is_waiting=False, verdict=verdict, partners=named, met=met)

    def catch_up(self, lives: dict[int, str]) -> None:
        """Reads the logs of these ranks."""
        rank = self.own.rank
        with self._lock:
            for other, life in lives.items():
                if other not in self.others or self.others[other].life != life:
                    self.others[other] = Book(other, life)
            lengths = read({other: book.key("events") for other, book in self.others.items()})
            unread = [
                (book, book.key(f"event-{at}"))
                for other, book in self.others.items()
                for at in range(book.events, int(lengths.get(other, 0)))
            ]
            texts = store().multi_get([key for _, key in unread]) if unread else []
            for (book, _), event in zip(unread, map(json.loads, texts), strict=True):
                named = event.pop("partners", {}).get(str(rank))
                if rank in event.pop("met", []):
                    self.own.entries[named].has_met = True
                book.apply(event if named is None else event | {"partners": {rank: named}})

    def partner(self, entry: Entry, theirs: Book) -> Entry | None:
        """The loader of another rank that goes with `entry`, if its log shows one.

        If both ranks wait at loaders without twins, one must go on: the one that has made fewer
        such loaders before, since the other has already passed that point. On a tie both do.
        """
        own, twin = self.own, self.own.twin_in(theirs, entry)
        naming = [it for it in theirs.entries if it.partners.get(own.rank) == entry.number]
        if naming and (twin is None or naming[0].digest == entry.digest):
            return naming[0]
        if twin is not None:
            return twin
        answered = {it.partners.get(theirs.rank) for it in own.entries if it is not entry}
        waiting = {it for it in theirs.entries if it.is_waiting and it.number not in answered}
        spares = self._spares(entry, theirs) if waiting else []
        return spares[0] if waiting.intersection(spares) else None

    def are_used_together(self, entry: Entry, partner: Entry) -> bool:
        """Whether the ranks have come to both loaders at the same point of the script."""
        return partner.is_waiting or partner.partners.get(self.own.rank) == entry.number

    def spare(self, entry: Entry, theirs: Book) -> Entry | None:
        """The loader that a rank has in place of `entry`, once it is known to make no twin."""
        return next(iter(self._spares(entry, theirs)), None)

    def _spares(self, entry: Entry, theirs: Book) -> list[Entry]:
        """A rank's loaders without twins, from the place on that `entry` has among this rank's."""
        with self._lock:
            ours, spares = self.own.without_twin_in(theirs), theirs.without_twin_in(self.own)
        return spares[ours.index(entry) :] if entry in ours else []

    def near_twin(self, entry: Entry, theirs: Book) -> Entry | None:
        """A loader without a twin that has the same seeds as `entry`, but other arguments."""
        with self._lock:
            spares = theirs.without_twin_in(self.own)
        return next((it for it in spares if it.seeds == entry.seeds and it.may_be_shared), None)

    def _unused_siblings(self, entry: Entry) -> list[Entry]:
        """This rank's loaders that have had no loop, and differ from `entry` only in seeds."""
        alike = (it for it in self.own.entries if it.arguments == entry.arguments)
        return [
            it for it in alike if it.digest != entry.digest and it.may_be_shared and not it.steps
        ]

    def ranks_at_siblings(self, entry: Entry) -> list[int]:
        """The ranks that train on the twin of an unused sibling, in place of that of `entry`."""

        def steps(book: Book, ours: Entry) -> int:
            twin = self.own.twin_in(book, ours)
            return twin.steps if twin else 0

        siblings = self._unused_siblings(entry)
        if not siblings or all(steps(book, entry) for book in self.others.values()):
            return []
        self.catch_up({})
        return [
            rank
            for rank, book in self.others.items()
            if not steps(book, entry) and any(steps(book, it) > BRIEF for it in siblings)
        ]

    def has_missed(self, entry: Entry, theirs: Book, partner: Entry | None) -> bool:
        """Whether another rank has a loader equal to `entry` that cannot share its seeds."""
        own = self.own
        if partner is not None and partner.digest == entry.digest:
            return False
        equals = {it.number for it in own.by_digest[entry.digest]}

        def is_missed(other: Entry) -> bool:
            if not other.may_be_shared:
                return other.partners.get(own.rank) not in equals
            twin = theirs.twin_in(own, other)
            return twin is None or twin.verdict is None

        return any(map(is_missed, theirs.by_digest.get(entry.digest, [])))
