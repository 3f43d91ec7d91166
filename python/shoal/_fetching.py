"""Fetches the steps that a `Plan` gives, ahead of the trainer.

The Rust loader does the work, on threads of its own. This module keeps it supplied, starts it again
after an error or a `fork`, and leaves out unknown seeds if it is asked to.
"""

import functools
import itertools
import os
import time
from abc import abstractmethod
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import Any, TypeVar

from . import _lag, _native, _outlook, _prefetch
from ._checks import Ids
from ._inputs import Nodes, Request
from ._plan import Plan, Step, Timing
from ._schema import Group
from .errors import (
    ClampWarning,
    ErasedNode,
    Error,
    InvalidArgument,
    RetryWarning,
    Unavailable,
    UnknownNode,
    warn,
)
from .graph import Snapshot, live_graph
from .reader import REFRESH_SECONDS, Features
from .results import Loaded

T = TypeVar("T")
# Groups of features, by their node type and their name.
Groups = dict[tuple[str, str], Group]

RETRY_PAUSE_SECONDS = 0.5
# With `skip_unknown`, a batch that fails on an unknown node is asked for again without that node.
# Other nodes may have been dropped by then, so this can repeat, up to this many times.
MAX_ATTEMPTS_TO_SKIP = 100
# On a graph of many partitions, the seeds of this many batches are looked up together.
LOOK_AHEAD = 32


@dataclass
class Totals:
    """Sums over the batches that a loader's latest loop has handed over."""

    batches: int = 0
    seeds: int = 0
    fetching: float = 0.0
    waiting: float = 0.0

    @staticmethod
    def means(of: list["Totals"]) -> dict[str, float]:
        """The means over all batches of one or more ranks."""
        batches = max(sum(it.batches for it in of), 1)
        return {
            "seeds": sum(it.seeds for it in of) / batches,
            "fetch_ms": 1e3 * sum(it.fetching for it in of) / batches,
            "waited_ms": 1e3 * sum(it.waiting for it in of) / batches,
        }


class Fetcher:
    """What all loops over one loader have in common."""

    def __init__(
        self,
        inputs: Nodes,
        sampling: dict[str, Any],
        features: Features,
        groups: list[Group],
        dtype: str | None,
        depth: _prefetch.Depth,
        retry_for: float,
    ) -> None:
        self._inputs, self._sampling, self._dtype = inputs, sampling, dtype
        self._features, self.groups = features, self._by_name(groups)
        # Types that are added after this epoch stay out of its batches, whose model is built.
        self._grown = inputs.graph._schema.grown
        inputs.graph._told_epoch = max(inputs.graph._told_epoch, self._grown)
        self.has_own_buffers = False  # Whether no other read may get the memory of its batches.
        self.device_cache_bytes: int | None = None  # With a size, its rows come `Scattered`.
        self.depth, self.retry_for = depth, retry_for
        self.min_epoch = 0  # The newest epoch handed over.
        self.skipped, self.totals = 0, Totals()
        self.waiting_since: float | None = None  # Set while the trainer waits for a batch.
        self._has_warned_of_clamping = False

    def __getstate__(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).items() if name != "_source"}

    @functools.cached_property
    def _source(self) -> _native.Source:
        source = _native.Loader.announcing(self._inputs.graph._source.with_dtype(self._dtype))
        if not self.has_own_buffers and self.device_cache_bytes is None:
            return source
        return _native.Loader.own_buffers_for(source, self.device_cache_bytes)

    def fetch(self, step: Step) -> Loaded:
        """One batch, outside any pass."""
        groups, queue = self.groups, self.new_queue()
        try:
            batch, _ = self.take(queue, step, self.ask(queue, step))
        except InvalidArgument:
            if not self.follow_groups(groups):
                raise
            return self.fetch(step)
        if self.has_gained_groups(groups, batch.epoch):
            return self.fetch(step)
        self.skipped += batch.skipped
        return batch

    def _by_name(self, groups: list[Group]) -> Groups:
        types, tables = self._inputs.graph._schema.node_types.values(), [it.table for it in groups]
        return {
            (of.name, it.name): it
            for table in tables
            for of in types
            for it in of.groups
            if it.table == table
        }

    def has_gained_groups(self, fetched: Groups, epoch: int) -> bool:
        """Takes up a group that a batch lacks, as when another type of node has got an `x`."""
        graph = self._inputs.graph
        later = [of for of in graph._schema.node_types.values() if of.first_epoch > self._grown]
        settled = [*fetched.values(), *(it for of in later for it in of.groups)]
        if is_short := graph._lacks_groups(settled, self._features, None, epoch):
            self.follow_groups(fetched)
        return is_short

    def follow_groups(self, refused: Groups) -> bool:
        """Moves on from these groups to the present ones. Returns whether those are others."""
        graph = self._inputs.graph
        with suppress(Error):
            graph._refresh(REFRESH_SECONDS)
        schema = graph._schema.until(self._grown)
        newest = self._by_name(schema.choose(self._features, graph._epoch))
        for (of, name), old in refused.items():
            old.check_successor(schema.node_types[of].group(name, graph._epoch), "loader")
        if [it.table for it in newest.values()] != [it.table for it in self.groups.values()]:
            # That frees the old groups' caches on a device.
            vars(self).pop("_source", None)
        self.groups = newest
        return [it.table for it in newest.values()] != [it.table for it in refused.values()]

    def new_queue(self) -> _native.Loader:
        graph = self._inputs.graph
        tables = [it.table for it in self.groups.values() if it.dim > 0]
        # A copy in another process has a connection of its own, which may lack a newer table.
        schema = graph._schema
        if schema.grown < self._grown or any(table not in schema.groups for table in tables):
            graph._refresh(self._sampling["timeout"])
        queue = _native.Loader(self._source, self._sampling | {"groups": tables})
        queue.advance_to(max(self.min_epoch, self._grown))
        return queue

    def expect(self, queue: _native.Loader, positions: Ids) -> None:
        """Announces the inputs of the next steps."""
        types, seeds = self._inputs.graph._schema.node_types, self._inputs.expected(positions)
        queue.expect([(types[name].table, ids.tobytes()) for name, ids in seeds.items()])

    def ask(self, queue: _native.Loader, step: Step) -> Request:
        """Starts to fetch a step's batch."""
        request = self._inputs.request(step.positions, step.seed)
        times = None if request.times is None else request.times.tobytes()
        types = self._inputs.graph._schema.node_types
        seeds = [(types[name].table, ids.tobytes()) for name, ids in request.seeds.items()]
        queue.ask(seeds, times, request.seed)
        return request

    def take(self, queue: _native.Loader, step: Step, request: Request) -> tuple[Loaded, _lag.Read]:
        """The next batch of `queue`, for which `ask` returned `request`, and how fresh it is."""
        inputs, erased, is_padding = self._inputs, set[int](), False
        for attempt in itertools.count(1):
            # A state with a newer epoch may have been loaded since the queue was made.
            queue.advance_to(self.min_epoch)
            try:
                fields = inputs.graph._hand_over(queue.take(), self._dtype, self._grown)
                break
            except UnknownNode as error:
                known = (
                    inputs.to_retry(request, attempt) if attempt < MAX_ATTEMPTS_TO_SKIP else None
                )
                if known is None:
                    inputs.explain(error)
                    raise
                if isinstance(error, ErasedNode) and isinstance(inputs.graph, Snapshot):
                    erased.update(error.ids)
            queue = self.new_queue()
            queue.advance_to(live_graph(inputs.graph)._client.seen())
            skipped = len(step.positions) - (0 if is_padding else len(known))
            if len(known) == 0:
                known = inputs.padding()
                is_padding = len(known) > 0
            request = replace(self.ask(queue, step._replace(positions=known)), skipped=skipped)
        fields["erased"] += max(len(erased), request.erased)
        read = _lag.Read.of(fields["epoch"], fields["lag"])
        self.min_epoch = max(self.min_epoch, read.epoch)
        if queue.has_reached_limit() and not self._has_warned_of_clamping:
            self._has_warned_of_clamping = True
            problem = (
                "some features reach the limit of this dtype. float16 clamps those beyond ±65,504,"
                " and 8-bit rows those beyond ±448"
            )
            warn(ClampWarning(f'{problem}: scale the features, or use dtype="bfloat16"'))
        scale = 1.0 if step.weight is None else step.weight * len(request.positions)
        # The padding is the step's last input, which may have been left out as unknown.
        has_padding = step.padding and step.positions[-1] in request.positions[-1:]
        padding, scale = (1, 0.0) if is_padding else (step.padding if has_padding else 0, scale)
        return inputs.assemble(fields | {"padding": padding, "loss_scale": scale}, request), read


class Steps(Iterator[T]):
    """An iterator that stays at a step until its batch has been handed over.

    Whatever goes wrong between `peek` and `advance`, the next `peek` gives the same step again.
    """

    @abstractmethod
    def peek(self) -> T:
        """Fetches the batch of the current step, or raises `StopIteration`."""

    @abstractmethod
    def advance(self) -> None:
        """Counts the batch that `peek` has just returned as handed over."""

    def __next__(self) -> T:
        batch = self.peek()
        self.advance()
        return batch


@dataclass
class _Ahead:
    """The batches in flight."""

    groups: Groups
    queue: _native.Loader
    first: int
    """The step that the first of them is for."""
    asked: deque[tuple[Step, Request, float]] = field(default_factory=deque)
    """Each of them, with the time at which it was asked for."""
    has_taken: bool = False
    pid: int = field(default_factory=os.getpid)
    taken_at: deque[float] = field(default_factory=deque)
    """With `time_slice`, when batches were taken in the last few seconds."""


class Loop(Steps[Loaded]):
    """One loop over a loader. After an error, `next` tries the same batch again."""

    def __init__(self, plan: Plan, fetcher: Fetcher) -> None:
        self._plan, self._fetcher, self.has_begun = plan, fetcher, False
        self._handed_at: float | None = None
        self._peeked: tuple[Step, int, int, Timing]
        self._read: _lag.Read
        self._reported_lag = 0.0
        self.graph = plan.inputs.graph
        self.planned = plan.next_pass()
        self._ahead: _Ahead | None = self._start()

    def __len__(self) -> int:
        return self.planned.length

    def __del__(self) -> None:
        if hasattr(self, "planned"):
            self.planned.is_closed = True

    def begin(self) -> None:
        """Begins the pass, unless that has been done.

        Creating the iterator does not, because Lightning creates some that it never reads.
        """
        if not self.has_begun:
            plan = self._plan
            plan.start()
            has_moved = (self.planned.start, self.planned.seed) != (plan.course.next, plan.seed)
            if has_moved or plan.has_sampler_with_epochs:
                self._ahead = None
                self.planned = plan.next_pass()
                plan.check_resumed_order(self.planned.start, self.planned.drawn)
            plan.course.begin(self.planned)
            self._fetcher.totals, self.has_begun = Totals(), True

    def peek(self) -> Loaded:
        self.begin()
        self._plan.course.ask(self.planned)
        if self.planned.is_finished:
            self._ahead, self.planned.has_ended = None, True
            raise StopIteration
        try:
            self._fetcher.waiting_since = began = time.monotonic()
            step, batch = self._fetch_patiently()
        finally:
            self._fetcher.waiting_since = None
        waited = time.monotonic() - began
        training = None if self._handed_at is None else began - self._handed_at
        # After a retry, the trainer has waited for longer than the last attempt took.
        timing = Timing(max(batch.stats["fetch_us"] / 1e6, waited), waited, training)
        batch.stats["waited_us"] = int(waited * 1e6)
        self._peeked = step, batch.batch_size, batch.skipped, timing
        return batch

    def is_too_stale(self, share: float = 1.0) -> bool:
        """Whether the lag of the batch that `peek` last returned is past a share of `max_lag`."""
        return _lag.is_over_limit(self.graph, self._read, share)

    def report_lag(self, batch: Any) -> None:
        """Updates the lag of `batch`, which was made from the one that `peek` last returned."""
        _lag.warn(self.graph, self._read, self._reported_lag)
        self._reported_lag = self._read.lag
        _lag.update(batch, [self._read])

    def advance(self) -> None:
        (step, seeds, skipped, timing), totals = self._peeked, self._fetcher.totals
        self.planned.report(self.planned.handed, step, timing)
        self._handed_at = time.monotonic()
        self._fetcher.skipped += skipped
        totals.batches += 1
        totals.seeds += seeds
        totals.fetching += timing.fetching
        totals.waiting += timing.waiting
        self.planned.handed += 1

    def _start(self) -> _Ahead:
        ahead = _Ahead(self._fetcher.groups, self._fetcher.new_queue(), self.planned.handed)
        self._fill(ahead)
        return ahead

    def _fill(self, ahead: _Ahead) -> None:
        end = min(ahead.first + self._fetcher.depth.batches, len(self))
        self._announce(ahead, end)
        for number in range(ahead.first + len(ahead.asked), end):
            if number % LOOK_AHEAD == 0:
                self._fetcher.expect(ahead.queue, self.planned.positions(number + 1, LOOK_AHEAD))
            step = self.planned.step(number)
            ahead.asked.append((step, self._fetcher.ask(ahead.queue, step), time.monotonic()))

    def _announce(self, ahead: _Ahead, end: int) -> None:
        """Tells the servers the slices of the steps before `end`, and of the next few seconds."""
        if (outlook := self.planned.outlook) is not None:
            ahead.taken_at.append(now := time.monotonic())
            while ahead.taken_at[0] < now - _outlook.SECONDS_AHEAD:
                ahead.taken_at.popleft()
            places = (it * self._plan.batch_size for it in (ahead.first, end, len(ahead.taken_at)))
            ahead.queue.announce(outlook.at(*places))

    def _fetch_patiently(self) -> tuple[Step, Loaded]:
        seconds = self._fetcher.retry_for
        try:
            return self._fetch()
        except Unavailable as error:
            if not seconds:
                raise
            warn(
                RetryWarning(f"a batch failed, and is tried again for up to {seconds:g} s: {error}")
            )
        give_up = time.monotonic() + seconds
        while True:
            time.sleep(min(RETRY_PAUSE_SECONDS, seconds))
            try:
                return self._fetch()
            except Unavailable:
                if time.monotonic() >= give_up:
                    raise

    def _fetch(self) -> tuple[Step, Loaded]:
        # The queue is put back only at the end, so that an error or an interrupt discards it.
        ahead, self._ahead = self._ahead, None
        if ahead is None or (ahead.first, ahead.pid) != (self.planned.handed, os.getpid()):
            ahead = self._start()
        (step, request, asked_at), began = ahead.asked.popleft(), time.monotonic()
        try:
            batch, self._read = self._fetcher.take(ahead.queue, step, request)
        except InvalidArgument:
            if not self._fetcher.follow_groups(ahead.groups):
                raise
            return self._fetch()
        if self._fetcher.has_gained_groups(ahead.groups, batch.epoch):
            return self._fetch()
        self._reported_lag = batch.lag
        # The wait for the first batch is ignored, since fetching more batches ahead would not
        # shorten it.
        waited = time.monotonic() - began if ahead.has_taken else 0.0
        size = sum(it.nbytes for it in batch._arrays())
        self._fetcher.depth.observe(waited, began - asked_at, size)
        ahead.first, ahead.has_taken = ahead.first + 1, True
        self._fill(ahead)
        self._ahead = ahead
        return step, batch
