"""Checks each batch of a worker process as PyG's loader hands it to the trainer.

Workers make their batches ahead of time, so a batch may be older than what the trainer's client has
seen or written since. Such a batch is made again in the trainer's process. Others count as seen.

PyG runs none of a remote backend's code at that moment, and has no hook for it. So importing this
module wraps the method with which `NodeLoader` and `LinkLoader` make their iterators. The wrapper
leaves every loader alone but one whose workers sample a live graph of Shoal's.
"""

import copy
import functools
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from torch.utils.data import DataLoader
from torch_geometric.loader import LinkLoader, NodeLoader
from torch_geometric.loader.base import DataLoaderIterator
from torch_geometric.sampler import BaseSampler

from ..errors import EpochExpired, UnknownNode
from ..graph import Graph, Snapshot

# The batch's positions in the loader's input, its epoch, and the batch.
Made = tuple[Any, int, Any]
# The epoch of a batch that a worker could not make. It is older than any that a client has seen.
NO_EPOCH = 0


class LiveSampler(BaseSampler):  # type: ignore[misc]
    """A sampler that obeys and updates `reading`."""

    graph: Graph | Snapshot


class Reading(threading.local):
    """What a sampler and its loader tell each other, which PyG's calls have no room for."""

    floor: int | None = None
    """The epoch that the sampler must read, while a batch is being made again."""
    epoch: int = NO_EPOCH
    """The epoch that the sampler has read last."""


reading = Reading()


def _make_in_worker(collate: Callable[[Any], Any], index: Any) -> Made:
    try:
        batch = collate(index)
    except UnknownNode:
        # The trainer may yet create the node before it asks for this batch.
        return index, NO_EPOCH, None
    return index, reading.epoch, batch


def _make_again(collate: Callable[[Any], Any], index: Any, floor: int) -> Any:
    """Reads the oldest epoch that will do, since a newer one would outdate the next batches too."""
    try:
        reading.floor = floor
        with suppress(EpochExpired, UnknownNode):
            return collate(index)
    finally:
        reading.floor = None
    return collate(index)


def _hand_over(loader: Any, graph: Graph, made: Made) -> Any:
    (index, epoch, batch), floor = made, graph._client.seen()
    if epoch < floor:
        batch = _make_again(loader.collate_fn, index, floor)
    graph._client.advance_to(epoch)
    return batch if loader.filter_per_worker else loader.filter_fn(batch)


def _wrap(loader_type: Any, sampler_name: str) -> None:
    get_plain_iterator = loader_type._get_iterator

    @functools.wraps(get_plain_iterator)
    def get_iterator(loader: Any) -> Any:
        sampler = getattr(loader, sampler_name)
        graph = sampler.graph if isinstance(sampler, LiveSampler) else None
        if loader.num_workers == 0 or not isinstance(graph, Graph):
            return get_plain_iterator(loader)
        for_workers = copy.copy(loader)
        for_workers.collate_fn = functools.partial(_make_in_worker, loader.collate_fn)
        made = DataLoader._get_iterator(for_workers)
        return DataLoaderIterator(made, functools.partial(_hand_over, loader, graph))

    loader_type._get_iterator = get_iterator


_wrap(NodeLoader, "node_sampler")
_wrap(LinkLoader, "link_sampler")
