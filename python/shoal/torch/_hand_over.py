"""Checks each batch of a worker process as PyG's loader hands it to the trainer.

Workers make their batches ahead of time, so a batch may be older than what the trainer's client has
seen or written since. Such a batch is made again in the trainer's process. Others count as seen.

PyG runs none of a remote backend's code at that moment, and has no hook for it. So importing this
module wraps the method with which `NodeLoader`, `LinkLoader` and `ZipLoader` make their iterators.
The wrapper leaves every loader alone but one whose workers sample a live graph of Shoal's.
"""

import copy
import functools
import gc
import threading
from collections.abc import Callable, Iterable
from contextlib import suppress
from types import FrameType, FunctionType, ModuleType
from typing import Any

from torch.utils.data import DataLoader
from torch_geometric.loader import LinkLoader, NodeLoader, ZipLoader
from torch_geometric.loader.base import DataLoaderIterator
from torch_geometric.sampler import BaseSampler

from ..errors import EpochExpired, UnknownNode
from ..graph import Graph, Snapshot

Collate = Callable[[Any], Any]
# The batch's positions in the loader's input, the epochs that each sampler read, and the batch.
Made = tuple[Any, list[list[int]], Any]
# The epoch of a batch that a worker could not make. It is older than any that a client has seen.
NO_EPOCH = 0


class Reading(threading.local):
    """What a sampler and its loader tell each other, which PyG's calls have no room for."""

    floor: int | None = None
    """The epoch that the sampler must read, while a batch is being made again."""
    epochs: list[int] | None = None
    """In a worker, the epochs that the sampler has read for the present batch."""

    def __reduce__(self) -> tuple[Any, ...]:
        return Reading, ()


class LiveSampler(BaseSampler):  # type: ignore[misc]
    """A sampler that obeys and updates its `_reading`."""

    graph: Graph | Snapshot
    _reading: Reading


def _parts(held: Any) -> Iterable[Any]:
    """What an object holds. Classes, modules and frames would lead on to the whole program."""
    kind = type(held)
    if kind is FunctionType:
        return held.__closure__ or ()
    return () if issubclass(kind, type | ModuleType | FrameType) else gc.get_referents(held)


def _live_samplers(loader: Any) -> list[Any]:
    """Those of a loader's samplers that read a live graph."""
    if isinstance(loader, ZipLoader):
        return [sampler for part in loader.loaders for sampler in _live_samplers(part)]
    # A sampler of the user's may hold Shoal's.
    left = [getattr(loader, name, None) for name in ("node_sampler", "link_sampler")]
    met: dict[int, Any] = {}
    while left:
        held = left.pop()
        if id(held) not in met:
            met[id(held)] = held
            # Numbers, strings and arrays hold nothing, and a sampler may have millions of them.
            left += filter(gc.is_tracked, _parts(held))
    # Unlike `isinstance`, this asks the object nothing, which a proxy might fail to answer.
    samplers = (it for it in met.values() if issubclass(type(it), LiveSampler))
    return [it for it in samplers if isinstance(it.graph, Graph)]


def _make_in_worker(collate: Collate, samplers: list[Any], index: Any) -> Made:
    for sampler in samplers:
        sampler._reading.epochs = []
    try:
        batch = collate(index)
    except UnknownNode:
        # The trainer may yet create the node before it asks for this batch.
        return index, [[NO_EPOCH]] * len(samplers), None
    return index, [sampler._reading.epochs for sampler in samplers], batch


def _make_again(collate: Collate, samplers: list[Any], index: Any) -> Any:
    """Reads the oldest epoch that will do, since a newer one would outdate the next batches too."""
    try:
        for sampler in samplers:
            sampler._reading.floor = sampler.graph._client.seen()
        with suppress(EpochExpired, UnknownNode):
            return collate(index)
    finally:
        for sampler in samplers:
            sampler._reading.floor = None
    return collate(index)


def _hand_over(loader: Any, samplers: list[Any], made: Made) -> Any:
    index, epochs, batch = made
    of_each = zip(samplers, epochs, strict=True)
    reads = [(sampler.graph._client, epoch) for sampler, own in of_each for epoch in own]
    if any(epoch < client.seen() for client, epoch in reads):
        batch = _make_again(loader.collate_fn, samplers, index)
    else:
        for client, epoch in reads:
            client.advance_to(epoch)
    return batch if loader.filter_per_worker else loader.filter_fn(batch)


def _wrap(loader_type: Any) -> None:
    get_plain_iterator = loader_type._get_iterator

    @functools.wraps(get_plain_iterator)
    def get_iterator(loader: Any) -> Any:
        if loader.num_workers == 0 or not (samplers := _live_samplers(loader)):
            return get_plain_iterator(loader)
        for_workers = copy.copy(loader)
        for_workers.collate_fn = functools.partial(_make_in_worker, loader.collate_fn, samplers)
        made = DataLoader._get_iterator(for_workers)
        return DataLoaderIterator(made, functools.partial(_hand_over, loader, samplers))

    loader_type._get_iterator = get_iterator


_wrap(NodeLoader)
_wrap(LinkLoader)
_wrap(ZipLoader)
