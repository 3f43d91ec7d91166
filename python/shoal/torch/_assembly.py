"""Assembles a batch's matrix on a device, from the rows that are cached there and those it lacks.

The client decides what the cache holds, and keeps it exact (crates/cache/src/device.rs). This makes
the copies, in PyTorch's own operations, so it runs on any device. Nothing here waits for a GPU. All
calls for one loader must be on the same stream.
"""

from collections.abc import Callable

import torch

from .._scattered import Scattered
from ._tensors import rows_tensor

WORDS = (torch.int64, torch.int32, torch.int16, torch.uint8)


def assemble(scattered: Scattered, send: Callable[[torch.Tensor], torch.Tensor]) -> torch.Tensor:
    """The matrix, which shares no memory with the cache. `send` puts a tensor on the device."""
    rows, loan = send(rows_tensor(scattered.rows)), scattered.loan
    count, dim = len(scattered.sources), rows.size(1)
    x = rows.new_empty(count, dim)
    if x.numel():
        # Rows are moved as the widest integers that fit, which is fastest, and changes no bit.
        word = next(it for it in WORDS if dim * rows.itemsize % it.itemsize == 0)
        words, moves = x.view(word), send(torch.from_numpy(scattered.moves))
        places, later, firsts, slots, kept = moves.split_with_sizes(scattered.lengths)

        def allocate(slots: int) -> torch.Tensor:
            # A tensor from inference mode could not be written outside it.
            with torch.inference_mode(False):
                return torch.empty(slots, words.size(1), dtype=word, device=x.device)

        if loan is not None:
            cached = loan.cached_rows(allocate)
            torch.index_select(cached, 0, send(torch.from_numpy(scattered.sources)), out=words)
        if len(places):
            words.index_copy_(0, places, rows.view(word))
        if len(later):
            words.index_copy_(0, later, words.index_select(0, firsts))
        if loan is not None:
            cached.index_copy_(0, slots, words.index_select(0, kept))
            loan.settle()
    if scattered.order is None:
        return x
    order = send(torch.from_numpy(scattered.order))
    return words.index_select(0, order).view(x.dtype) if x.numel() else x.new_empty(len(order), dim)
