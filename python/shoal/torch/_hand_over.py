"""Checks each batch of a worker process as PyG's loader hands it to the trainer.

Workers make their batches ahead of time, so a batch may be older than what the trainer's client has
seen or written since, from before an erasure, or staler than `max_lag` allows. Such a batch is made
again in the trainer's process. Others count as seen, and their `lag` includes the time that they
have waited. With or without workers, a batch of the live graph is also made again if one of its
nodes is erased between its sample and its rows.

PyG runs none of a remote backend's code at that moment, and has no hook for it. So importing this
module wraps the method with which `NodeLoader`, `LinkLoader` and `ZipLoader` make their iterators.
The wrapper leaves every loader alone but one that samples a graph of Shoal's.
"""

import copy
import functools
import gc
import threading
import weakref
from collections.abc import Callable, Iterable
from contextlib import suppress
from contextvars import ContextVar
from types import FrameType, FunctionType, ModuleType, SimpleNamespace
from typing import Any, TypeVar

from torch.utils.data import DataLoader
from torch_geometric.loader import LinkLoader, NodeLoader, ZipLoader
from torch_geometric.loader.base import DataLoaderIterator
from torch_geometric.sampler import BaseSampler

from .. import _lag
from .._lag import Read
from .._listing import last_erasure
from ..errors import EpochExpired, Erased, UnknownNode
from ..graph import Graph, Snapshot, live_graph

# How often in a row a batch of the live graph may lose a node between its sample and its rows.
MAX_ERASURES = 100

T = TypeVar("T")
Collate = Callable[[Any], Any]
# The batch's positions in the loader's input, what each sampler read, and the batch. The last two
# are `None` if a worker could not make it.
Made = tuple[Any, list[list[Read]] | None, Any]


class Reading(threading.local):
    """What a sampler and its loader tell each other, which PyG's calls have no room for."""

    floor: int | None = None
    """The epoch that the sampler must read, while a batch is being made again."""
    reads: list[Read] | None = None
    """What the sampler has read for the present batch, if that will be checked."""

    def __reduce__(self) -> tuple[Any, ...]:
        return Reading, ()


class CheckedSampler(BaseSampler):  # type: ignore[misc]
    """A sampler that obeys and updates its `_reading`."""

    graph: Graph | Snapshot
    _reading: Reading

    def _present_reading(self) -> Reading:
        """Its own or, if the batch's loader does not know of it, that of another on its graph."""
        if self._reading.reads is not None or not isinstance(self.graph, Graph):
            return self._reading
        live = [it for it in _MAKING.get(()) if isinstance(it.graph, Graph)]
        alike = [it for it in live if it.graph is self.graph]
        alike += [it for it in live if it.graph.history == self.graph.history]
        return alike[0]._reading if alike else self._reading


# Every sampler that this process has made.
SAMPLERS: weakref.WeakSet[CheckedSampler] = weakref.WeakSet()
# Set in a worker process whose batches are checked. A transform may then sample there too.
IS_CHECKED_WORKER = threading.Event()
# The samplers of the loader whose batch is being made.
_MAKING = ContextVar[list[CheckedSampler]]("samplers")


def _parts(held: Any) -> Iterable[Any]:
    """What an object holds. Classes, modules and frames would lead on to the whole program."""
    kind = type(held)
    if kind is FunctionType:
        return held.__closure__ or ()
    return () if issubclass(kind, type | ModuleType | FrameType) else gc.get_referents(held)


def _has_stores(loader: Any) -> bool:
    """Whether a loader reads its rows from a remote backend."""
    if isinstance(loader, ZipLoader):
        return any(map(_has_stores, loader.loaders))
    return isinstance(loader.data, tuple)


def _samplers(loader: Any) -> list[Any]:
    """Those of a loader's samplers that are Shoal's."""
    if isinstance(loader, ZipLoader):
        return [sampler for part in loader.loaders for sampler in _samplers(part)]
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
    found = [it for it in met.values() if issubclass(type(it), CheckedSampler)]
    if found or not isinstance(loader.data, tuple):
        return found
    # The sampler of a remote backend may also reach Shoal's through a global variable or its class.
    # Or it makes one as it goes, for which the stores stand in.
    graphs = [getattr(it, "graph", None) for it in loader.data]
    live = [live_graph(it) for it in graphs if isinstance(it, Graph | Snapshot)]
    return [*(SimpleNamespace(graph=it, _reading=Reading()) for it in live), *SAMPLERS]


def _make(collate: Collate, samplers: list[Any], index: Any) -> Made:
    reads: list[list[Read]] = [[] for _ in samplers]
    outer = _MAKING.set(samplers)
    try:
        for sampler, own in zip(samplers, reads, strict=True):
            sampler._reading.reads = own
        return index, reads, collate(index)
    finally:
        _MAKING.reset(outer)
        for sampler in samplers:
            sampler._reading.reads = None


def _make_in_worker(collate: Collate, samplers: list[Any], index: Any) -> Made:
    IS_CHECKED_WORKER.set()
    try:
        return _make(collate, samplers, index)
    except (UnknownNode, Erased):
        # The trainer may yet create the node before it asks for this batch, or read a later epoch.
        return index, None, None


def _make_again(collate: Collate, samplers: list[Any], index: Any) -> Made:
    """Reads the oldest epoch that will do, since a newer one would outdate the next batches too."""
    try:
        for sampler in samplers:
            sampler._reading.floor = live_graph(sampler.graph)._client.seen()
        with suppress(EpochExpired, Erased, UnknownNode):
            return _make(collate, samplers, index)
    finally:
        for sampler in samplers:
            sampler._reading.floor = None
    return _make(collate, samplers, index)


def _live_reads(samplers: list[Any], made: Made) -> list[tuple[Graph, Read]]:
    """What a batch has read of live graphs."""
    of_each = zip(samplers, made[1] or [], strict=False)
    return [(it.graph, read) for it, own in of_each if isinstance(it.graph, Graph) for read in own]


def _is_outdated(graph: Graph | Snapshot, read: Read) -> bool:
    """Whether the trainer has seen a later epoch, or the answer may have an erased node."""
    if isinstance(graph, Snapshot):
        return read.erased < last_erasure(graph)
    graph._client.advance_to(last_erasure(graph))
    return read.epoch < graph._client.seen()


def _past_erasures(samplers: list[Any], first: Callable[[], T], again: Callable[[], T]) -> T:
    """Makes a batch, and makes it again for as long as the live graph loses one of its nodes."""
    is_live = any(isinstance(it.graph, Graph) for it in samplers)
    for _ in range(MAX_ERASURES if is_live else 0):
        with suppress(Erased):
            return first()
        first = again
    return first()


def _make_without_workers(loader: Any, samplers: list[Any], index: Any) -> Any:
    def make() -> Any:
        batch = loader.collate_fn(index)
        return batch if loader.filter_per_worker else loader.filter_fn(batch)

    return _past_erasures(samplers, make, make)


def _hand_over(loader: Any, samplers: list[Any], made: Made) -> Any:
    finish = functools.partial(_finish, loader, samplers)
    return _past_erasures(samplers, lambda: finish(made), lambda: finish((made[0], None, None)))


def _finish(loader: Any, samplers: list[Any], made: Made) -> Any:
    index, reads, _ = made
    of_each = zip(samplers, reads or [], strict=False)
    if reads is None or any(_is_outdated(it.graph, read) for it, own in of_each for read in own):
        made = _make_again(loader.collate_fn, samplers, index)
    for is_newest in (False, True):
        made = _make(loader.collate_fn, samplers, index) if is_newest else made
        (_, reads, batch), live = made, _live_reads(samplers, made)
        for graph, read in live:
            graph._client.advance_to(read.epoch)
        try:
            batch = batch if loader.filter_per_worker else loader.filter_fn(batch)
        except EpochExpired:
            if is_newest:
                raise
            continue
        if not any(_lag.is_over_limit(graph, read) for graph, read in live):
            if live:
                _lag.warn(*max(live, key=lambda it: it[1].lag))
            _lag.update(batch, [read for own in reads or [] for read in own])
            return batch
    raise _lag.too_late("fetching and transforming it takes longer")


def _wrap(loader_type: Any) -> None:
    get_plain_iterator = loader_type._get_iterator

    @functools.wraps(get_plain_iterator)
    def get_iterator(loader: Any) -> Any:
        if not ((loader.num_workers or _has_stores(loader)) and (samplers := _samplers(loader))):
            return get_plain_iterator(loader)
        for_workers = copy.copy(loader)
        if loader.num_workers == 0:
            for_workers.collate_fn = functools.partial(_make_without_workers, loader, samplers)
            return DataLoader._get_iterator(for_workers)
        for_workers.collate_fn = functools.partial(_make_in_worker, loader.collate_fn, samplers)
        made = DataLoader._get_iterator(for_workers)
        return DataLoaderIterator(made, functools.partial(_hand_over, loader, samplers))

    loader_type._get_iterator = get_iterator


_wrap(NodeLoader)
_wrap(LinkLoader)
_wrap(ZipLoader)
