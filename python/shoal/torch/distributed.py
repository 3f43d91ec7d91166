"""Raises one rank's error on every rank.

Ranks meet a fault at different steps: one rank may still hold batches fetched ahead, or may never
touch the lost partition. Without this module, it would go on into its next collective and wait
there for a rank that has left.
"""

import pickle
import weakref
from collections.abc import Iterable, Iterator
from typing import Any, Generic, TypeVar

import torch
import torch.distributed as dist

from .. import _lag
from .._fetching import Loop, Steps
from ..errors import Error, InvalidArgument
from ..loader import Loader
from ._base import BaseLoader, DataLoop

T = TypeVar("T")

# What a rank tells the others at each step. Any larger number says that it has a batch, and
# identifies the deal and the step that the batch is from.
FAILED, ENDED = 0, 1
# How often the ranks fetch one step again, if their batches pass `max_lag` while they wait.
MAX_REFETCHES = 3
MISFIT = (
    "the ranks' shares of the seeds do not fit together: give every rank the same arguments, the"
    " same state and the same set_epoch(), and a sampler that gives each the same order"
)

_cpu_groups = weakref.WeakKeyDictionary[Any, Any]()


def in_step(loader: Iterable[T], group: dist.ProcessGroup | None = None) -> "InStep[T]":
    """Yields each batch once every rank has its own; if one fails, all raise at that step.

    No rank then counts the step as taken, so `next` tries it again, and so does a loop that is
    resumed from any rank's `state_dict()`. All ranks begin a loop at the same place.

    This is a collective: all ranks of `group` must loop together. It costs one small all-reduce a
    step, or two with `max_lag`. Without `torch.distributed` it changes nothing. The result has the
    loader's length and attributes, and can be looped over again.
    """
    return InStep(loader, group)


class InStep(Generic[T]):
    """What `in_step` returns."""

    def __init__(self, loader: Iterable[T], group: dist.ProcessGroup | None) -> None:
        self._loader: Any = loader
        self._group = group

    def __len__(self) -> int:
        return len(self._loader)

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        return getattr(self._loader, name)

    def __iter__(self) -> Iterator[T]:
        if not (dist.is_available() and dist.is_initialized()):
            return iter(self._loader)  # type: ignore[no-any-return]
        return _Together(self._loader, self._group)


class _Together(Steps[T]):
    """One loop, which goes on to the next step only once every rank has its batch."""

    def __init__(self, loader: Iterable[T], group: dist.ProcessGroup | None) -> None:
        self._loader, self._group = loader, group
        self._steps: Steps[T] | None = None
        self._is_placed = self._has_ended = False

    def peek(self) -> T:
        if self._has_ended:
            raise StopIteration
        if not self._is_placed:
            self._group = _on_cpus(self._group)
            self._agree_on_a_place()
            self._is_placed = True
        batch, has_limit = self._meet(None)
        # Waiting for the others may have taken a batch past `max_lag`. Fetching it again may fail,
        # so all ranks must meet again.
        for attempt in range(MAX_REFETCHES + 1):
            loop = _loop_of(self._steps)
            is_too_stale = loop is not None and loop.is_too_stale()
            if not has_limit or not self._most(is_too_stale)[0]:
                break
            if attempt == MAX_REFETCHES:
                raise _lag.too_late("the ranks wait longer than that for each other")
            # A batch that is near the limit would pass it while the others are fetched again.
            is_old = loop is not None and loop.is_too_stale(share=0.5)
            batch, _ = self._meet(None if is_old else batch)
        if loop is not None:
            loop.report_lag(batch[0])
        elif isinstance(self._steps, _Held):
            _lag.update(batch[0], self._steps.reads)
        return batch[0]

    def _meet(self, batch: list[T] | None) -> tuple[list[T], bool]:
        """Fetches this rank's batch unless it is given, and waits until every rank has its own.

        Returns a list of that one batch, and whether any rank has a `max_lag`.
        """
        error = None
        try:
            if self._steps is None:
                batches = iter(self._loader)
                self._steps = batches if isinstance(batches, Steps) else _Held(batches)
            batch = batch or [self._steps.peek()]
            news = _identify_step(self._steps)
        except StopIteration:
            news = ENDED
        except Exception as failure:
            error, news = failure, FAILED
        loop = _loop_of(self._steps)
        has_limit = loop is not None and _lag.limit(loop.graph) is not None
        most, least, any_has_limit = map(abs, self._most(news, -news, has_limit))
        if least == FAILED or least != most:
            everyones = self._share(news, error)
            if ended := everyones.count(ENDED):
                raise InvalidArgument(
                    f"{ended} of {len(everyones)} ranks ran out of batches before the others: give"
                    " every rank as many seeds, or give all of them the same seeds"
                )
            raise InvalidArgument(MISFIT)
        self._has_ended = news == ENDED
        if self._has_ended:
            raise StopIteration
        assert batch is not None
        return batch, bool(any_has_limit)

    def _most(self, *numbers: int) -> list[int]:
        """The greatest value that any rank gives for each of the numbers."""
        most = torch.tensor(numbers, dtype=torch.int64, device="cpu")
        dist.all_reduce(most, dist.ReduceOp.MAX, self._group)
        return most.tolist()

    def advance(self) -> None:
        assert self._steps is not None
        self._steps.advance()

    def _agree_on_a_place(self) -> None:
        """Makes all ranks start at the place that the script has chosen, or else at the earliest.

        A rank is further on than the others if it has had a loop of its own.
        """
        plan, error = None, None
        try:
            loader = self._loader._ready() if isinstance(self._loader, BaseLoader) else self._loader
            plan = loader.plan if isinstance(loader, Loader) and loader.world_size > 1 else None
        except Exception as failure:
            error = failure
        own = None if plan is None else plan.course.proposal()
        courses = [course for course in self._share(own, error) if course is not None]
        chosen = {place for place, is_chosen in courses if is_chosen}
        if len(chosen) > 1:
            raise InvalidArgument(MISFIT)
        if plan is not None:
            plan.course.agree_on(min(chosen or {place for place, _ in courses}))

    def _share(self, value: Any, error: Exception | None) -> list[Any]:
        """Every rank's value. If any rank has an error, this raises on all."""
        told: list[Any] = [None] * dist.get_world_size(self._group)
        portable = None if error is None else _portable(error)
        dist.all_gather_object(told, (value, portable), group=self._group)
        for failure in [error, *(other for _, other in told)]:
            if failure is not None:
                raise failure
        return [value for value, _ in told]


class _Held(Steps[T]):
    """Any other iterator. Its batch is held until it has been handed over."""

    def __init__(self, batches: Iterator[T]) -> None:
        self._batches, self._held = batches, list[T]()
        self.reads: list[_lag.Read] = []

    def peek(self) -> T:
        if not self._held:
            self._held.append(next(self._batches))
            self.reads = _lag.reads_of(self._held[0])
        return self._held[0]

    def advance(self) -> None:
        self._held.clear()


def _on_cpus(group: Any) -> Any:
    """The group if it takes CPU tensors, or else a gloo group of the same ranks.

    A collective on GPUs would have to know the script's device, and would wait for the training
    step that is running there.
    """
    group = group or dist.group.WORLD
    if "cpu:" in dist.get_backend_config(group):
        return group
    if group not in _cpu_groups:
        ranks, is_part = dist.get_process_group_ranks(group), group is not dist.group.WORLD
        _cpu_groups[group] = dist.new_group(
            ranks, backend="gloo", use_local_synchronization=is_part
        )
    return _cpu_groups[group]


def _loop_of(steps: Steps[Any] | None) -> Loop | None:
    """The loop of Shoal's that makes these steps, if they are not some other iterator's."""
    loop = steps.loop if isinstance(steps, DataLoop) else steps
    return loop if isinstance(loop, Loop) else None


def _identify_step(steps: Steps[Any]) -> int:
    """A number above `ENDED`, which ranks have in common if their batches make one step."""
    loop = _loop_of(steps)
    if loop is None or not loop.planned.deal:
        return ENDED + 1
    return ENDED + 1 + (loop.planned.deal + loop.planned.handed) % 2**62


def _portable(error: Exception) -> Exception:
    """The error, or one with its message if it cannot be sent to another process."""
    try:
        pickle.loads(pickle.dumps(error))
    except Exception:
        return Error(f"rank {dist.get_rank()} failed: {error!r}")
    return error
