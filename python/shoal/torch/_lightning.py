"""Finds out whether Lightning is about to go on in the middle of an epoch.

An epoch that `max_steps` cut short is resumed under the next number, and so is one that
`limit_train_batches` ended. A loader gets the same calls and has the same state in both cases. Only
the trainer knows which it is, and it passes itself to no loader, so it is read from the stack.
"""

import inspect


def is_in_mid_epoch() -> bool | None:
    """Whether the calling `Trainer`, if any, has made only some of its epoch's steps."""
    frame = inspect.currentframe()
    while frame is not None:
        loop = frame.f_locals.get("self")
        if frame.f_globals.get("__name__", "").endswith(".loops.fit_loop") and loop is not None:
            steps = loop.epoch_loop.batch_progress.current.ready
            return bool(0 < steps < loop.trainer.num_training_batches)
        frame = frame.f_back
    return None
