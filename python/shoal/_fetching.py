"""Fetches the steps that a `Plan` gives, ahead of the trainer.

The Rust loader does the work, on threads of its own. This module keeps it supplied, starts it again
after an error or a `fork`, and leaves out unknown seeds if it is asked to.
"""

import itertools
import os
import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from . import _native, _prefetch
from ._inputs import Nodes, Request
from ._plan import Place, Plan, Step, Timing
from .errors import ClampWarning, RetryWarning, Unavailable, UnknownNode, warn
from .graph import live_graph
from .results import LoaderBatch

RETRY_PAUSE_SECONDS = 0.5
# With `skip_unknown`, a batch that fails on an unknown node is asked for again without that node.
# Other nodes may have been dropped by then, so this can repeat, up to this many times.
MAX_ATTEMPTS_TO_SKIP = 100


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
        dtype: str,
        depth: _prefetch.Depth,
        retry_for: float,
    ) -> None:
        self._inputs, self._sampling, self._dtype = inputs, sampling, dtype
        self.depth, self.retry_for = depth, retry_for
        self.min_epoch = 0  # The newest epoch handed over.
        self.skipped, self.totals = 0, Totals()
        self.waiting_since: float | None = None  # Set while the trainer waits for a batch.
        self._has_warned_of_clamping = False

    def fetch(self, step: Step) -> LoaderBatch:
        """One batch, outside any pass."""
        queue = self.new_queue()
        return self.take(queue, step, self.ask(queue, step))

    def new_queue(self) -> _native.Loader:
        queue = _native.Loader(self._inputs.graph._source.with_dtype(self._dtype), self._sampling)
        queue.advance_to(self.min_epoch)
        return queue

    def ask(self, queue: _native.Loader, step: Step) -> Request:
        """Starts to fetch a step's batch."""
        request = self._inputs.request(step.positions, step.seed)
        times = None if request.times is None else request.times.tobytes()
        queue.ask(request.seeds.tobytes(), times, request.seed)
        return request

    def take(self, queue: _native.Loader, step: Step, request: Request) -> LoaderBatch:
        """The next batch of `queue`, for which `ask` returned `request`."""
        inputs = self._inputs
        for attempt in itertools.count(1):
            # Another loop over this loader may have seen a newer epoch.
            queue.advance_to(self.min_epoch)
            try:
                fields = inputs.graph._hand_over(queue.take(), self._dtype)
                break
            except UnknownNode as error:
                if not inputs.skips_unknown or attempt == MAX_ATTEMPTS_TO_SKIP:
                    inputs.explain(error)
                    raise
            known = inputs.keep_known(request)
            queue = self.new_queue()
            queue.advance_to(live_graph(inputs.graph)._client.seen())
            request = self.ask(queue, step._replace(positions=known))
            request = replace(request, skipped=len(step.positions) - len(known))
        self.min_epoch = max(self.min_epoch, fields["epoch"])
        self.skipped += request.skipped
        if queue.has_reached_limit() and not self._has_warned_of_clamping:
            self._has_warned_of_clamping = True
            problem = "some features reach ±448, and 8-bit rows clamp larger ones to that"
            warn(ClampWarning(f'{problem}: scale the features, or use dtype="bfloat16"'))
        scale = 1.0 if step.weight is None else step.weight * len(request.positions)
        return inputs.assemble(fields | {"padding": step.padding, "loss_scale": scale}, request)


class Loop(Iterator[LoaderBatch]):
    """One loop over a loader. After an error, `next` tries the same batch again."""

    _queue: _native.Loader | None

    def __init__(self, plan: Plan, fetcher: Fetcher) -> None:
        self._plan, self._fetcher, self._has_begun = plan, fetcher, False
        self._handed_at: float | None = None
        self._prepare()

    def __len__(self) -> int:
        return self._pass.length

    def __next__(self) -> LoaderBatch:
        # The pass begins only here, because Lightning creates iterators that it never reads.
        if not self._has_begun:
            while not self._plan.begin(self._pass):
                self._prepare()
            self._has_begun, self._fetcher.totals = True, Totals()
        number = self._pass.start.number
        if self._handed >= len(self):
            self._queue = None
            self._plan.advance(self._pass, Place(number + 1, 0))
            raise StopIteration
        self._fetcher.waiting_since = began = time.monotonic()
        try:
            step, batch = self._fetch_patiently()
        finally:
            self._fetcher.waiting_since = None
        self._record(step, batch, began)
        self._handed += 1
        self._plan.advance(self._pass, Place(number, self._handed))
        return batch

    def _prepare(self) -> None:
        """Starts to fetch the loader's next pass."""
        self._pass = self._plan.next_pass()
        self._handed = self._pass.start.step
        self._start()

    def _start(self) -> _native.Loader:
        queue = self._fetcher.new_queue()
        # The batches in flight, each with the time at which it was asked for.
        self._asked: deque[tuple[Step, Request, float]] = deque()
        self._pid, self._has_taken = os.getpid(), False
        self._ask(queue, self._handed)
        self._queue = queue
        return queue

    def _ask(self, queue: _native.Loader, first: int) -> None:
        """Fills the queue, whose first batch is that of step `first`."""
        end = min(first + self._fetcher.depth.batches, len(self))
        for number in range(first + len(self._asked), end):
            step = self._pass.step(number)
            self._asked.append((step, self._fetcher.ask(queue, step), time.monotonic()))

    def _fetch_patiently(self) -> tuple[Step, LoaderBatch]:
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

    def _fetch(self) -> tuple[Step, LoaderBatch]:
        queue = self._queue if self._queue and self._pid == os.getpid() else self._start()
        try:
            (step, request, asked_at), began = self._asked.popleft(), time.monotonic()
            batch = self._fetcher.take(queue, step, request)
            # The wait for the first batch is ignored, since fetching more batches ahead would not
            # shorten it.
            waited = time.monotonic() - began if self._has_taken else 0.0
            size = sum(it.nbytes for it in vars(batch).values() if isinstance(it, np.ndarray))
            self._fetcher.depth.observe(waited, began - asked_at, size)
            self._has_taken = True
            self._ask(queue, self._handed + 1)
            return step, batch
        except BaseException:
            self._queue = None
            raise

    def _record(self, step: Step, batch: LoaderBatch, began: float) -> None:
        """Measures a batch that the trainer has been waiting for since `began`."""
        now, totals = time.monotonic(), self._fetcher.totals
        training = None if self._handed_at is None else began - self._handed_at
        # After a retry, the trainer has waited for longer than the last attempt took.
        timing = Timing(max(batch.stats["fetch_us"] / 1e6, now - began), now - began, training)
        batch.stats["waited_us"] = int(timing.waiting * 1e6)
        self._pass.report(self._handed, step, timing)
        self._handed_at = now
        totals.batches += 1
        totals.seeds += batch.batch_size
        totals.fetching += timing.fetching
        totals.waiting += timing.waiting
