"""Carries reports and batch sizes between the ranks, for `balance=True`.

The policy is Rust's (`crates/balance`). The ranks talk through the process group's key-value store,
on a thread, so this neither uses a collective nor delays a step. No rank ever waits for another.
Each appends its report on a step to that step's key. Some steps before a batch is asked for, each
rank proposes the batch sizes of that step from the reports that have arrived, and the first
proposal to reach the store holds for all. So the ranks agree even if one is late, or has seen other
reports.
"""

import os
import struct
from collections import Counter, deque
from concurrent.futures import Future, ThreadPoolExecutor

from .. import _native
from .._plan import Timing
from ..errors import InvalidArgument, Unavailable
from ._presence import store

# The batches that each rank fetches ahead, unless its user says. More would hide longer pauses, but
# a rank that has become slow would be relieved later.
PREFETCH = 3
# The rank, its seeds, the seconds that fetching took, and those of training for each seed.
REPORT = struct.Struct("<IIff")
# Reports are deleted once they are this many steps old.
KEPT_REPORTS = 16


class Balance:
    """One loader's side of the agreement, over all its passes."""

    def __init__(self, name: str, rank: int, ranks: int, batch_size: int, prefetch: int) -> None:
        self._name, self._rank, self._ranks = name, rank, ranks
        self._balancer = _native.Balancer(ranks, batch_size, prefetch)
        self.lead = self._balancer.lead()
        self.thread, self.pid = ThreadPoolExecutor(1, "shoal-balance"), os.getpid()
        # How often each pass has been finished. `set_epoch` can repeat a pass while its old keys
        # are being deleted, so this count is part of the keys' names.
        self._finished = Counter[int]()
        self._stale = deque[str]()  # Keys that no rank will read again.

    def begin(self, number: int, full_steps: int, length: int) -> "Sizes":
        return Sizes(
            self, number, f"{self._name}/{number}.{self._finished[number]}", full_steps, length
        )

    def agree(self, key: str) -> list[int]:
        """Proposes sizes for a step, and returns those of the first rank that did."""
        proposal = " ".join(map(str, self._balancer.sizes()))
        return list(map(int, store().compare_set(key, "", proposal).split()))

    def share(self, prefix: str, step: int, size: int, fetching: float, training: float) -> None:
        """Publishes this rank's report on a step, and reads the reports on the step before.

        All ranks should have published those by now.
        """
        report = REPORT.pack(self._rank, size, fetching, training)
        store().append(f"{prefix}/reports/{step}", report.hex())
        # Unlike `get`, this does not wait if the key is missing.
        found = store().compare_set(f"{prefix}/reports/{step - 1}", "", "") if step else b""
        reports = {it[0]: it[1:] for it in REPORT.iter_unpack(bytes.fromhex(found.decode()))}
        self._balancer.observe([reports.get(rank) for rank in range(self._ranks)])
        if step >= KEPT_REPORTS and step % self._ranks == self._rank:
            store().delete_key(f"{prefix}/reports/{step - KEPT_REPORTS}")
        for _ in range(min(len(self._stale), 3)):
            store().delete_key(self._stale.popleft())

    def finish(self, number: int, prefix: str, steps: int) -> None:
        """Ends a pass.

        The last rank to do so deletes the pass's keys, a few during each later step.
        """
        self._finished[number] += 1
        if store().add(f"{prefix}/finished", 1) == self._ranks:
            kinds = "sizes", "reports"
            self._stale += (f"{prefix}/{kind}/{step}" for kind in kinds for step in range(steps))
            self._stale.append(f"{prefix}/finished")


class Sizes:
    """The sizes of the batches in one pass."""

    def __init__(
        self, balance: Balance, number: int, prefix: str, full_steps: int, length: int
    ) -> None:
        self._balance, self._number, self._prefix = balance, number, prefix
        self._full_steps, self._length = full_steps, length
        self._agreed: dict[int, Future[list[int]]] = {}
        self._size = 1  # The size of the batch that was last handed over.

    def of(self, step: int) -> list[int]:
        if os.getpid() != self._balance.pid:
            raise InvalidArgument("a balanced loader cannot be used after fork: use it in the rank")
        self._agree(step)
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
        self._agreed.pop(step, None)
        if step + 1 == self._length:
            # Wait for this call, since rank 0 may host the store and exit after the last step.
            balance.thread.submit(
                balance.finish, self._number, self._prefix, self._full_steps
            ).exception()
            return
        training = 0.0 if timing.training is None else timing.training / self._size
        self._size = size
        balance.thread.submit(balance.share, self._prefix, step, size, timing.fetching, training)
        self._agree(step - 1 + balance.lead)

    def _agree(self, step: int) -> None:
        if step < self._full_steps and step not in self._agreed:
            key = f"{self._prefix}/sizes/{step}"
            self._agreed[step] = self._balance.thread.submit(self._balance.agree, key)
