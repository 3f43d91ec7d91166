"""Keeps the epochs that a `DataLoader`'s worker processes read in the order of their batches.

Each worker is a client of its own, and a later batch may well be sampled before an earlier one. So
the workers note in a file which epoch each batch has chosen. A batch reads the newest epoch, unless
that is older than an earlier batch's or newer than a later one's. No worker waits for another.
"""

import fcntl
import json
import os
import sys
import tempfile
import weakref
from contextlib import suppress
from pathlib import Path
from types import FrameType
from typing import NamedTuple

from ..errors import InvalidArgument

# How many of each worker's choices are kept. A worker is never ahead by more than the loader's
# `prefetch_factor`.
KEPT_CHOICES = 64


class Choice(NamedTuple):
    """The epoch that one batch reads."""

    pid: int
    team: int
    """Identifies the workers that serve one loader together."""
    loop: int
    """Counts the loops of persistent workers."""
    batch: int
    epoch: int


class Choices:
    """The choices of all workers that use copies of one sampler."""

    def __init__(self) -> None:
        descriptor, self._path = tempfile.mkstemp(prefix="shoal-epochs-")
        os.close(descriptor)
        weakref.finalize(self, _remove, self._path, os.getpid())

    def agree(self, newest: int) -> int:
        """The epoch that the batch which this worker is making must read."""
        pid, (team, batch) = os.getpid(), _team_and_batch()
        with os.fdopen(os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600), "r+") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            chosen = [Choice(*it) for it in json.loads(file.read() or "[]")]
            living = {it for it in {it.pid for it in chosen} if Path(f"/proc/{it}").exists()}
            own = [it for it in chosen if it.pid == pid]
            peers = [it for it in chosen if it.team == team and it.pid in living]
            loop = own[-1].loop + (batch <= own[-1].batch) if own else 0
            # This worker may have got no batch in some loops, and so not have counted them.
            loop = max([loop, *(it.loop for it in peers)])
            later = [it for it in peers if it.loop == loop and it.batch >= batch]
            epoch = max([newest, *(it.epoch for it in chosen)])
            epoch = min([epoch, *(it.epoch for it in later)])
            ended = [it for it in chosen if it.pid not in living]
            kept = [
                *sorted(ended, key=lambda it: it.epoch)[-1:],
                *(it for it in chosen if it.pid in living and it.pid != pid),
                *own[-KEPT_CHOICES:],
                Choice(pid, team, loop, batch, epoch),
            ]
            file.seek(0)
            file.write(json.dumps(kept))
            file.truncate()
        return epoch


def _team_and_batch() -> tuple[int, int]:
    """This worker's team, and where the batch that it is making stands in its loop.

    A team is known by the pipe that its batches go into. Its random seed would not do, since two
    loaders may have the same. PyTorch has no interface for either, so they are read from the
    function that runs the worker.
    """
    frame: FrameType | None = sys._getframe()
    while frame is not None and frame.f_code.co_name != "_worker_loop":
        frame = frame.f_back
    variables = frame.f_locals if frame else {}
    number, pipe = variables.get("idx"), getattr(variables.get("data_queue"), "_writer", None)
    if pipe is None or not isinstance(number, int):
        raise InvalidArgument(
            "with this version of PyTorch, workers cannot keep the epochs of a live graph in order:"
            " use shoal.torch.NeighborLoader, a snapshot, or num_workers=0"
        )
    return os.fstat(pipe.fileno()).st_ino, number


def _remove(path: str, owner: int) -> None:
    if os.getpid() == owner:
        with suppress(FileNotFoundError):
            Path(path).unlink()
