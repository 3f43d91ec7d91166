"""Makes one rank's error every rank's.

Ranks meet a fault at different steps: one still holds batches fetched ahead, or never touches the
lost partition. It would go on into its next collective and wait there for a rank that has left.
"""

from collections.abc import Iterable, Iterator
from typing import TypeVar

import torch
import torch.distributed as dist

from ..errors import Error

T = TypeVar("T")


def in_step(loader: Iterable[T], group: dist.ProcessGroup | None = None) -> Iterator[T]:
    """Yields each batch once every rank has its own; if one fails, all raise at that step.

    This is a collective: all ranks of `group` must loop together. It costs one all-reduce of one
    number a step. Without `torch.distributed` it changes nothing.
    """
    if not (dist.is_available() and dist.is_initialized()):
        yield from loader
        return
    device = "cuda" if dist.get_backend(group) == "nccl" else "cpu"
    batches = iter(loader)
    while True:
        error = None
        try:
            batch = next(batches)
        except StopIteration:
            return
        except Error as failure:
            error = failure
        failures = torch.tensor([error is not None], dtype=torch.int32, device=device)
        dist.all_reduce(failures, group=group)
        if failures.item():
            errors: list[Error | None] = [None] * dist.get_world_size(group)
            dist.all_gather_object(errors, error, group=group)
            raise error or next(other for other in errors if other is not None)
        yield batch
