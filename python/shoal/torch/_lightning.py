"""Finds out whether Lightning is about to go on in the middle of an epoch.

An epoch that `max_steps` cut short is resumed under the next number, and so is one that
`limit_train_batches` ended. A loader gets the same calls and has the same state in both cases. Only
the trainer knows which it is, and it passes itself to no loader, so it is read from the stack.
"""

import inspect
from typing import Any


def fit_loop() -> Any:
    """The loop of the calling `Trainer`, or None."""
    frame = inspect.currentframe()
    while frame is not None:
        loop = frame.f_locals.get("self")
        if frame.f_globals.get("__name__", "").endswith(".loops.fit_loop") and loop is not None:
            return loop
        frame = frame.f_back
    return None


def begin_epoch(loop: Any) -> bool:
    """Returns whether the trainer has made only some of its epoch's steps."""
    if getattr(loop, "restarted_mid_epoch", False):
        # After a resume at an epoch's last step, Lightning does not count the next one as begun. It
        # would take every later checkpoint for an epoch's end, and load no loader's state from it.
        for epochs in (loop.epoch_progress.current, loop.epoch_progress.total):
            epochs.ready = epochs.started = epochs.processed + 1
    progress, length = loop.epoch_loop.batch_progress, loop.trainer.num_training_batches
    if getattr(loop, "restarted_on_epoch_end", False) and progress.current.ready >= length:
        # `max_steps` ended a whole epoch. Lightning would go on with it for one more step.
        loop.epoch_progress.increment_completed()
        loop.reset_restart_stage()
        loop.epoch_loop.reset_restart_stage()
        loop.epoch_loop.restarting = False
    is_short = bool(0 < progress.current.ready < length)
    if is_short and progress.is_last_batch:
        # The loader has grown since the last step of an epoch. Lightning would begin the next one
        # with that epoch's count of steps, and so make only as many as the loader has gained.
        progress.current.completed = length
        return False
    return is_short
