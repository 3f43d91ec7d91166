"""Carries reports and batch sizes between the ranks, for `balance=True`.

The policy is Rust's (`crates/balance`). The ranks talk through the process group's key-value store,
on a thread, so this uses no collective. No rank ever waits for another. Each appends its report on
a step to that step's key. Before a batch is asked for, each rank proposes the batch sizes of that
step from the reports that have arrived, and the first proposal to reach the store holds for all. So
the ranks agree even if one is late, or has seen other reports.

While steps are short, a rank proposes one step ahead, so that it never waits for the store. In long
steps that wait is nothing, so it proposes at the last moment, when one more step's reports are in.

A script may go over a pass again. It then uses the same keys, whose sizes are as good as new ones,
unless those keys may be in the course of being deleted. Each rank logs its visits to a pass in the
store, so that all ranks come to the same answer about that.
"""

import os
import struct
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

from .. import _native
from .._plan import Timing
from ..errors import InvalidArgument, Unavailable
from ._presence import store

# The batches that each rank fetches ahead, unless its user says. More would hide longer pauses, but
# a rank that has become slow would be relieved later.
PREFETCH = 3
# The rank, its seeds, the seconds that fetching took, and those of training for each seed.
REPORT = struct.Struct("<IIff")
# A step that takes this many seconds is long.
LONG_STEP_SECONDS = 0.25
# Reports are deleted once they are this many steps old.
KEPT_REPORTS = 16


class Balance:
    """One loader's side of the agreement, over all its passes."""

    def __init__(self, name: str, rank: int, ranks: int, batch_size: int, prefetch: int) -> None:
        self._name, self._rank, self._ranks = name, rank, ranks
        self._balancer = _native.Balancer(ranks, batch_size, prefetch)
        self.prefetch = prefetch
        self.thread, self.pid = ThreadPoolExecutor(1, "shoal-balance"), os.getpid()
        self._learned: tuple[Keys, int] | None = None  # The last step that it has learned from.
        self._stale = deque[str]()  # Keys that no rank will read again.

    def begin(self, number: int, full_steps: int, length: int) -> "Sizes":
        generation = self.thread.submit(self._log_visit, number, "begins")
        return Sizes(self, Keys(self._name, number, generation), full_steps, length)

    def agree(self, keys: "Keys", step: int, newest: int | None) -> list[int]:
        """Proposes sizes for a step, and returns those of the first rank that did.

        It first learns from the reports on step `newest`, if all ranks have published them.
        """
        if newest is not None:
            self._learn(keys, newest, least=self._ranks)
        key, proposal = f"{keys.prefix()}/sizes/{step}", " ".join(map(str, self._balancer.sizes()))
        return list(map(int, store().compare_set(key, "", proposal).split()))

    def _learn(self, keys: "Keys", step: int, least: int = 0) -> None:
        """Learns from a step's reports, unless it just has, or there are fewer than `least`."""
        if self._learned == (keys, step):
            return
        # Unlike `get`, this does not wait if the key is missing.
        found = store().compare_set(f"{keys.prefix()}/reports/{step}", "", "")
        reports = {it[0]: it[1:] for it in REPORT.iter_unpack(bytes.fromhex(found.decode()))}
        if len(reports) >= least:
            self._balancer.observe([reports.get(rank) for rank in range(self._ranks)])
            self._learned = keys, step

    def share(self, keys: "Keys", step: int, size: int, fetching: float, training: float) -> None:
        """Publishes this rank's report on a step, and reads the reports on the step before.

        All ranks should have published those by now.
        """
        prefix, report = keys.prefix(), REPORT.pack(self._rank, size, fetching, training)
        store().append(f"{prefix}/reports/{step}", report.hex())
        if step:
            self._learn(keys, step - 1)
        if step >= KEPT_REPORTS and step % self._ranks == self._rank:
            store().delete_key(f"{prefix}/reports/{step - KEPT_REPORTS}")
        for _ in range(min(len(self._stale), 3)):
            store().delete_key(self._stale.popleft())

    def finish(self, keys: "Keys", steps: int) -> None:
        """Ends a pass.

        The last rank to do so deletes the pass's keys, a few during each later step.
        """
        if self._log_visit(keys.number, "finishes") > keys.generation.result():
            kinds, prefix = ("sizes", "reports"), keys.prefix()
            self._stale += (f"{prefix}/{kind}/{step}" for kind in kinds for step in range(steps))

    def _log_visit(self, number: int, event: str) -> int:
        """Logs that this rank begins or finishes a pass, and returns the generation of its keys.

        A generation ends when no rank is in the pass, and all have finished it equally often.
        """
        key = f"{self._name}/{number}/visits"
        store().append(key, f"{self._rank}:{event} ")
        generation, inside, finished = 0, set[int](), [0] * self._ranks
        for entry in store().get(key).decode().split():
            rank = int(entry.partition(":")[0])
            if entry.endswith("begins"):
                inside.add(rank)
            elif rank in inside:
                inside.remove(rank)
                finished[rank] += 1
                generation += not inside and len(set(finished)) == 1
        return generation


class Keys(NamedTuple):
    """Where the keys of one pass are in the store."""

    loader: str
    number: int
    generation: Future[int]

    def prefix(self) -> str:
        return f"{self.loader}/{self.number}.{self.generation.result()}"


class Sizes:
    """The sizes of the batches in one pass."""

    def __init__(self, balance: Balance, keys: Keys, full_steps: int, length: int) -> None:
        self._balance, self._keys = balance, keys
        self._full_steps, self._length = full_steps, length
        self._agreed: dict[int, Future[list[int]]] = {}
        self._size = 1  # The size of the batch that was last handed over.
        self._reported: int | None = None  # And its step.

    def of(self, step: int) -> list[int]:
        if os.getpid() != self._balance.pid:
            raise InvalidArgument("a balanced loader cannot be used after fork: use it in the rank")
        self._agree(step, self._reported)
        try:
            return self._agreed[step].result()
        except RuntimeError as error:
            del self._agreed[step]
            raise Unavailable(
                "the ranks cannot agree on their batches' sizes without the store of"
                f" torch.distributed. Has rank 0 or torchrun ended? {error}"
            ) from None

    def report(self, step: int, size: int, timing: Timing) -> None:
        balance = self._balance
        self._agreed.pop(step - 1, None)
        if step + 1 == self._length:
            # Wait for this call, since rank 0 may host the store and exit after the last step.
            balance.thread.submit(balance.finish, self._keys, self._full_steps).exception()
            return
        training = 0.0 if timing.training is None else timing.training / self._size
        self._size = size
        balance.thread.submit(balance.share, self._keys, step, size, timing.fetching, training)
        self._reported = step
        if timing.waiting + (timing.training or 0.0) < LONG_STEP_SECONDS:
            self._agree(step + 1 + balance.prefetch)

    def _agree(self, step: int, newest: int | None = None) -> None:
        if step < self._full_steps and step not in self._agreed:
            balance = self._balance
            self._agreed[step] = balance.thread.submit(balance.agree, self._keys, step, newest)
