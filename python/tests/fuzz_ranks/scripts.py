"""Makes random training scripts, and judges what the ranks saw in one.

A script is a few loops that all ranks make, with looks, `set_epoch` and resumes around them. The
judge knows which loops were meant to train, which a loader cannot.
"""

import random
from dataclasses import dataclass, field
from typing import NamedTuple

SEEDS, BATCH = 96, 4
# Ordinary scripts look at one batch, have one limit of steps, and call `set_epoch` always or never.
# Hostile ones add longer looks by any ranks, reused numbers, and states saved without a collective.
MODES = ("ordinary", "hostile", "noresume")
KINDS = {
    "shuffle": 10,
    "plain": 1,
    "locality": 2,
    "community": 1,
    "random": 2,
    "weighted": 1,
    "subset": 1,
    "balance": 2,
}

Steps = list[list[int]]


class Look(NamedTuple):
    ranks: list[int]
    batches: int
    is_kept: bool


class Save(NamedTuple):
    """The loop ends at `step`, and the next one resumes from the state that was saved there."""

    step: int
    by: int | None
    """The rank whose state all load, or None if each loads its own."""
    when: str
    """At the "top" or the "bottom" of the step, or "after" the loop."""
    into_a_new_loader: bool


@dataclass
class Loop:
    has_collectives: bool
    style: str
    limit: int | None
    ends_in_a_barrier: bool
    delays: list[float]
    is_resumed: bool
    steps_left: int
    epoch: int | None = None
    looks: dict[str, Look] = field(default_factory=dict)
    """By place: "before" `set_epoch`, "between" it and the loop, or "inside" the loop."""
    inside_at: int = 0
    save: Save | None = None


class Script(NamedTuple):
    kind: str
    loops: list[Loop]

    def must_not_raise(self) -> bool:
        """Whether it names each pass and looks at one batch at a time, or only loops and looks."""
        is_plain = all(it.epoch is None and it.save is None for it in self.loops)
        names_all = all(it.epoch is not None for it in self.loops)
        longest = max((how.batches for it in self.loops for how in it.looks.values()), default=1)
        return (names_all and longest == 1) or (is_plain and self.kind not in ("balance", "subset"))

    def is_ambiguous(self, at: int) -> bool:
        """Whether a resumed loop makes the very calls of a script that expects other batches.

        A loop that asks for one batch is a look. But without `set_epoch`, a loop that finds nothing
        left of its pass is that pass.
        """
        loop, after = self.loops[at], self.loops[at + 1 : at + 2]
        if not loop.is_resumed:
            return False
        if loop.epoch is None and not loop.steps_left and loop.looks.keys() - {"inside"}:
            return True
        asks_once = not loop.save and (loop.limit == 1 or not loop.steps_left)
        return (
            asks_once
            and loop.epoch is None
            and any(it.epoch is not None or loop.steps_left for it in after)
        )


class Seen(NamedTuple):
    """What one rank got in each loop that it completed, and what stopped it."""

    loops: list[Steps]
    refusal: str | None = None
    has_hung: bool = False


def make(seed: int, mode: str, ranks: int) -> Script:
    r, is_hostile = random.Random(f"{mode}{seed}"), mode != "ordinary"
    steps, everyone = SEEDS // ranks // BATCH, list(range(ranks))
    kind = r.choices(list(KINDS), list(KINDS.values()))[0]
    sync = r.random() < (0.5 if is_hostile else 0.75)
    style = r.choice(["for", "for", "lightning", "in_step"])
    epochs = r.choice(["never", "never", "always"] + ["some", "some"] * is_hostile)
    limit = r.choice([None, None, 3, 5])

    def look() -> Look:
        if not is_hostile:
            return Look(r.choice([[0], [0], everyone]), 1, r.random() < 0.15)
        who = r.sample(everyone, r.randint(1, ranks))
        return Look(who, r.choice([1, 1, 1, 2, 3]), r.random() < 0.35)

    loops, done, epoch = [], 0, 0
    for _ in range(r.randint(3, 5)):
        if is_hostile:
            sync, limit = r.random() < 0.5, r.choice([None, None, 1, 2, 3, 5])
        barrier, delays = r.random() < 0.4, [r.choice([0, 0, 0, 0.05, 0.3]) for _ in everyone]
        loop = Loop(sync, style, limit, barrier, delays, done > 0, steps - done)
        if epochs == "always":
            loop.epoch = epoch
        elif epochs == "some" and not done and r.random() < 0.5:
            loop.epoch = r.randrange(4)
        for place in ("before", "between", "inside"):
            if r.random() < (0.3 if is_hostile else 0.15):
                how = look()
                # After a resume, a longer loop of all ranks is the resumed loop itself.
                is_short = done and place != "inside" and len(how.ranks) == ranks
                loop.looks[place] = how._replace(batches=1) if is_short else how
        length = min(limit or steps, steps - done)
        loop.inside_at = r.choice([0, r.randrange(max(length, 1))])
        if length and r.random() < 0.3 and (sync or is_hostile) and mode != "noresume":
            loop.save = Save(
                r.choice([1, length, r.randint(1, length), r.randint(1, length)]),
                r.randrange(ranks) if is_hostile else r.choice([0, 0, None]),
                r.choice(["top", "bottom", "bottom", "after"]),
                r.random() < 0.7,
            )
            done += loop.save.step
        else:
            done, epoch = 0, epoch + 1
        loops.append(loop)
    return Script(kind, loops)


def judge(script: Script, seen: list[Seen]) -> tuple[str, str]:
    """One of "ok", "raised", "ambiguous", "HANG" and "WRONG", with the reason."""

    def repeats(seeds: list[int]) -> bool:
        return script.kind != "weighted" and len(set(seeds)) < len(seeds)

    # What follows an ambiguous loop is not judged.
    judged = next(filter(script.is_ambiguous, range(len(script.loops))), len(script.loops))
    common = list(zip(*(it.loops for it in seen), strict=False))[:judged]
    dealt = [[at for steps in ranks for step in steps for at in step] for ranks in common]
    if any(map(repeats, dealt)):
        return "WRONG", "the ranks overlap"
    if refusal := next(filter(None, (it.refusal for it in seen)), None):
        return "raised", refusal
    is_cut = judged < len(script.loops)
    if any(it.has_hung and not (is_cut and len(it.loops) >= judged) for it in seen):
        return "HANG", ""
    before: list[int] = []
    verdict = "ambiguous" if is_cut else "ok", ""
    for at, (loop, ranks, now) in enumerate(zip(script.loops[:judged], common, dealt, strict=True)):
        if len({len(steps) for steps in ranks}) > 1:
            return "WRONG", "the numbers of steps differ"
        before = (before if loop.is_resumed else []) + now
        if repeats(before):
            return "WRONG", "a resume repeats seeds"
        if not loop.limit and not loop.save and len(before) != SEEDS:
            return "WRONG", "a pass is not whole"
        is_new = loop.epoch is None and script.kind not in ("plain", "community")
        if at and is_new and len(now) > 4 * BATCH and ranks == common[at - 1]:
            return "WRONG", "the same loop twice"
    return verdict
