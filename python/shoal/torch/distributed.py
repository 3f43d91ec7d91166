"""Raises one rank's error on every rank.

Ranks meet a fault at different steps: one rank may still hold batches fetched ahead, or may never
touch the lost partition. Without this module, it would go on into its next collective and wait
there for a rank that has left.
"""

from collections.abc import Iterable, Iterator
from typing import Any, Generic, TypeVar

import torch
import torch.distributed as dist

from ..errors import Error, InvalidArgument

T = TypeVar("T")


def in_step(loader: Iterable[T], group: dist.ProcessGroup | None = None) -> "InStep[T]":
    """Yields each batch once every rank has its own; if one fails, all raise at that step.

    This is a collective: all ranks of `group` must loop together. It costs one small all-reduce a
    step. Without `torch.distributed` it changes nothing. The result has the loader's length and
    attributes, and can be looped over again.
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
            yield from self._loader
            return
        group, ranks = self._group, dist.get_world_size(self._group)
        device = "cuda" if dist.get_backend(group) == "nccl" else "cpu"
        batches = iter(self._loader)
        while True:
            error, has_ended = None, False
            try:
                batch = next(batches)
            except StopIteration:
                has_ended = True
            except Error as failure:
                error = failure
            counts = torch.tensor([error is not None, has_ended], dtype=torch.int32, device=device)
            dist.all_reduce(counts, group=group)
            failed, ended = counts.tolist()
            if failed:
                errors: list[Error | None] = [None] * ranks
                dist.all_gather_object(errors, error, group=group)
                raise error or next(other for other in errors if other is not None)
            if ended == ranks:
                return
            if ended:
                raise InvalidArgument(
                    f"{ended} of {ranks} ranks ran out of batches before the others: give every"
                    " rank as many seeds, or give all of them the same seeds"
                )
            yield batch
