"""Makes, plays and judges scripts with several loaders, which each rank makes in its own order.

A script has some rounds. In each, the ranks make their loaders, some ask for a length, and then all
go over the loaders in one order.
"""

import random
import time
from typing import NamedTuple

import torch.distributed as dist
from scripts import Seen
from torch.utils.data import DistributedSampler

import shoal
from shoal.torch import NeighborLoader

SEEDS, BATCH = 24, 2
# Every rank passes all seeds, or its own part, or has a sampler split them, or one rank has them.
KINDS = ("shared", "shared", "split", "sampler", "lone")


class Use(NamedTuple):
    """One loader, and the pass over it."""

    kind: str
    first_seed: int
    ranks: list[int]
    has_collectives: bool


class Round(NamedTuple):
    uses: list[Use]
    orders: list[list[int]]
    """For each rank, the order in which it makes its loaders."""
    measured: list[list[int]]
    """For each rank, the loaders whose length it asks for."""
    delays: list[float]
    has_barrier: bool
    """Whether the ranks meet between making their loaders and using them."""
    is_measured_at_once: bool
    """Whether the ranks keep one order, and ask for each length before the next loader."""


class Script(NamedTuple):
    rounds: list[Round]

    def must_not_raise(self) -> bool:
        """Whether no rank can get to the next round while another waits at a lone loader."""
        has_lone = any(use.kind == "lone" for it in self.rounds[:-1] for use in it.uses)
        return not has_lone or all(it.has_barrier for it in self.rounds[1:])


def make(seed: int, ranks: int) -> Script:
    r, everyone, rounds = random.Random(seed), list(range(ranks)), []
    for number in range(r.randint(1, 3)):
        uses = []
        for at, kind in enumerate(r.choices(KINDS, k=r.randint(2, 4))):
            # A shared loader may equal one of an earlier round.
            first = SEEDS * (at if kind == "shared" else 4 * (number + 1) + at)
            owners = [r.randrange(ranks)] if kind == "lone" else everyone
            uses.append(Use(kind, first, owners, kind != "lone" and r.random() < 0.5))
        own = [[at for at, use in enumerate(uses) if rank in use.ranks] for rank in everyone]
        orders = [r.sample(it, len(it)) for it in own]
        is_in_order = all(use.kind != "lone" for use in uses) and r.random() < 0.5
        orders = own if is_in_order else orders
        measured = [r.sample(it, r.randint(0, len(it))) for it in own]
        delays = [r.choice([0, 0, 0.05, 0.3]) for _ in everyone]
        rounds.append(Round(uses, orders, measured, delays, r.random() < 0.7, is_in_order))
    return Script(rounds)


def _loader(use: Use, graph: shoal.Graph) -> NeighborLoader:
    seeds = list(range(use.first_seed, use.first_seed + SEEDS))
    if use.kind == "split":
        seeds = seeds[dist.get_rank() :: dist.get_world_size()]
    order = {"sampler": DistributedSampler(seeds)} if use.kind == "sampler" else {"shuffle": True}
    return NeighborLoader(graph, [], seeds, batch_size=BATCH, **order)


def play(script: Script, graph: shoal.Graph, passes: list[list[list[int]]]) -> None:
    """Adds the steps of each pass to `passes`."""
    rank = dist.get_rank()
    for uses, orders, measured, delays, has_barrier, is_measured_at_once in script.rounds:
        loaders = {}
        for at in orders[rank]:
            time.sleep(delays[rank])
            loaders[at] = _loader(uses[at], graph)
            if is_measured_at_once and at in measured[rank]:
                len(loaders[at])
        if has_barrier:
            dist.barrier()
        for at in measured[rank]:
            len(loaders[at])
        for at, use in enumerate(uses):
            steps = []
            for data in loaders.get(at, []):
                steps.append(data.n_id.tolist())
                if use.has_collectives:
                    dist.barrier()
            passes.append(steps)
    dist.barrier()


def judge(script: Script, seen: list[Seen]) -> tuple[str, str]:
    if refusal := next(filter(None, (it.refusal for it in seen)), None):
        return "raised" if "world_size" in refusal else "WRONG", refusal
    if any(it.has_hung for it in seen):
        return "HANG", ""
    uses = [use for it in script.rounds for use in it.uses]
    for use, *ranks in zip(uses, *(it.loops for it in seen), strict=True):
        seeds = sorted(seed for steps in ranks for step in steps for seed in step)
        if seeds != list(range(use.first_seed, use.first_seed + SEEDS)):
            return "WRONG", f"a {use.kind} pass is not whole"
    return "ok", ""
