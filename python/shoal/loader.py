"""Passes over a set of seeds, with the next batches fetched while the trainer works.

This module decides what to ask for: `_dealing` gives a rank its seeds, and each batch's random seed
is derived from its place in the run. The Rust loader does the fetching, on threads of its own. So
all of a loader's state is a place in the run, and whatever stops a pass (an error, Ctrl-C, `fork`,
a restart) is mended the same way: by fetching again from that place.
"""

import hashlib
import logging
import os
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _checks, _dealing, _native
from .errors import InvalidArgument
from .graph import Graph, Snapshot, live_graph
from .results import Batch

STATE_VERSION = 1
IDS_PER_OWNER_CALL = 2**18

log = logging.getLogger("shoal")


@dataclass(frozen=True, eq=False, repr=False)
class LoaderBatch(Batch):
    """A batch whose first `batch_size` nodes are some of a loader's `input_nodes`."""

    batch_size: int
    """The number of seeds."""
    input_id: NDArray[np.int64]
    """`[batch_size]`: where the seeds stand in `input_nodes`."""
    y: NDArray[Any] | None
    """`[batch_size, ...]`: the seeds' labels, if the loader has any."""
    padding: int
    """1 if the last seed is also another rank's in this pass, and should not be scored twice."""


class Loader:
    """Batches over `input_nodes`, in NumPy arrays. Each `for` loop is one pass.

    A loader is a client of its own. Each pass starts from what `graph` has seen, and no batch is
    older than the one before it. On a pinned snapshot a whole run repeats exactly.

    Args:
        graph: A graph, or a snapshot of one.
        fanouts: How many neighbors each node draws at each hop; -1 for all.
        input_nodes: The seeds, each once: ids, or a boolean mask over the ids from 0.
        labels: One label for each entry of `input_nodes`.
        batch_size: Seeds in a batch.
        shuffle: Whether each pass takes the seeds in a new order.
        drop_last: Whether to leave out a last batch that is not full.
        seed: Fixes the order and the draws of every pass. All ranks must pass the same.
        rank, world_size: This trainer's place among those that share the seeds. Each gets the
            same number: a rank that would be one short repeats another's seed (see `padding`).
        locality: Deal the seeds out by owner, so that a rank's cache has less to hold.
        prefetch: How many batches to fetch ahead, each on a thread. No more are ever held.
        features: False leaves `x` out.
        timeout: Seconds that fetching a batch may take, in place of the connection's.
    """

    def __init__(
        self,
        graph: Graph | Snapshot,
        fanouts: Sequence[int],
        input_nodes: ArrayLike,
        *,
        labels: ArrayLike | None = None,
        batch_size: int = 1,
        shuffle: bool = False,
        drop_last: bool = False,
        seed: int = 0,
        rank: int = 0,
        world_size: int = 1,
        locality: bool = False,
        prefetch: int = 2,
        features: bool = True,
        timeout: float | None = None,
    ) -> None:
        self._live = live_graph(graph)
        self.graph = graph
        self.fanouts = _checks.fanouts(fanouts)
        self.batch_size = _checks.integer("batch_size", batch_size, 1)
        self.shuffle = _checks.flag("shuffle", shuffle)
        self.drop_last = _checks.flag("drop_last", drop_last)
        self.seed = _checks.integer("seed", seed)
        self.world_size = _checks.integer("world_size", world_size, 1, _checks.MAX_INT32)
        self.rank = _checks.integer("rank", rank, 0, self.world_size - 1)
        self.locality = _checks.flag("locality", locality)
        self.prefetch = _checks.integer("prefetch", prefetch, 1, _native.MAX_PREFETCH)
        self._features = _checks.flag("features", features)
        self._timeout = _checks.seconds("timeout", timeout)

        self._seeds, self._mask_length = _read_input_nodes(input_nodes)
        self._labels = None if labels is None else _checks.array("labels", labels)
        if self._labels is not None:
            self._check_labels(self._labels.shape)
        self._owners = self._find_owners() if self.locality else None

        self._floor = 0  # The newest epoch handed over.
        self._next = (0, 0)  # The pass, and the batch in it, at which the next loop starts.
        self._place = self._next  # The first batch that the latest loop has not handed over.
        if short := -len(self._seeds) % self.world_size:
            log.info("%d ranks repeat one seed in each pass, so that all get as many", short)

    def __len__(self) -> int:
        """Batches in a pass: the same on every rank."""
        seeds = -(-len(self._seeds) // self.world_size)
        return seeds // self.batch_size if self.drop_last else -(-seeds // self.batch_size)

    def __iter__(self) -> Iterator[LoaderBatch]:
        return self._begin_pass()

    def set_epoch(self, number: int) -> None:
        """Makes the next loop pass `number`, counted from 0, as `DistributedSampler`'s does.

        Optional, since passes count themselves. It has nothing to do with the graph's epochs.
        """
        if _checks.integer("the number of a pass", number) != self._next[0]:
            self._next = self._place = (number, 0)

    def state_dict(self) -> dict[str, Any]:
        """Where the run stands, in plain values. Any rank's will do for all."""
        return {
            "version": STATE_VERSION,
            "pass": self._place[0],
            "batch": self._place[1],
            "seed": self.seed,
            "graph": self._live._id,
            "epoch": self._floor,
            "deal": self._describe_deal(),
        }

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Makes the next loop go on from the first batch that had not been handed over."""
        if not isinstance(state, Mapping) or state.get("version") != STATE_VERSION:
            raise InvalidArgument("this is not what state_dict() returns in this version of Shoal")
        for name, ours in self._describe_deal().items():
            if state["deal"][name] != ours:
                raise InvalidArgument(
                    f"the state is of a loader with other {name} ({state['deal'][name]}, not"
                    f" {ours}): build this one alike, or start a whole pass with set_epoch()"
                )
        self.seed = state["seed"]
        self._next = self._place = (state["pass"], state["batch"])
        if state["graph"] == self._live._id:
            self._floor = max(self._floor, state["epoch"])

    def _begin_pass(self) -> "_Pass":
        number, first = self._place = self._next
        self._next = (number + 1, 0)
        return _Pass(self, number, first)

    def _check_labels(self, shape: Sequence[int]) -> None:
        entries = len(self._seeds) if self._mask_length is None else self._mask_length
        if tuple(shape[:1]) != (entries,):
            raise InvalidArgument(
                f"labels must have one entry for each of the {entries} in input_nodes, but has"
                f" shape {tuple(shape)}: from labels for all nodes, pass labels[input_nodes]"
            )

    def _find_owners(self) -> NDArray[np.uint16]:
        owners = np.empty(len(self._seeds), np.uint16)
        for start in range(0, len(owners), IDS_PER_OWNER_CALL):
            some = slice(start, start + IDS_PER_OWNER_CALL)
            owners[some] = self._live.owner(self._seeds[some], timeout=self._timeout)
        return owners

    def _describe_deal(self) -> dict[str, Any]:
        """All but the seed that decides which seeds a batch holds."""
        return {
            "input_nodes": _digest(self._seeds),
            "batch_size": self.batch_size,
            "shuffle": self.shuffle,
            "drop_last": self.drop_last,
            "world_size": self.world_size,
            "locality": None if self._owners is None else _digest(self._owners),
        }


class _Pass(Iterator[LoaderBatch]):
    """One loop over a loader. After an error, `next` tries the same batch again."""

    _fetcher: _native.Loader | None

    def __init__(self, loader: Loader, number: int, first: int) -> None:
        self._loader, self._number, self._seed = loader, number, loader.seed
        count = len(loader._seeds)
        if loader.shuffle:
            order = _dealing.shuffled(count, _dealing.derive(self._seed, number))
        else:
            order = np.arange(count)
        self._share = _dealing.deal(order, loader._owners, loader.rank, loader.world_size)
        self._handed = first
        self._start()

    def __len__(self) -> int:
        return len(self._loader)

    def __next__(self) -> LoaderBatch:
        loader = self._loader
        if self._handed >= len(loader):
            self._fetcher = None
            self._record((self._number + 1, 0))
            raise StopIteration
        fetcher = self._fetcher if self._fetcher and self._pid == os.getpid() else self._start()
        try:
            fetcher.advance_to(loader._floor)  # Another loop over this loader may have raised it.
            batch = self._label(loader.graph._hand_over(fetcher.take()))
            self._ask(fetcher)
        except BaseException:
            self._fetcher = None
            raise
        self._handed += 1
        loader._floor = max(loader._floor, batch.epoch)
        self._record((self._number, self._handed))
        return batch

    def _start(self) -> _native.Loader:
        loader = self._loader
        fetcher = _native.Loader(
            loader.graph._source, loader.fanouts, loader._features, loader._timeout
        )
        fetcher.advance_to(loader._floor)
        self._asked, self._pid = self._handed, os.getpid()
        for _ in range(loader.prefetch):
            self._ask(fetcher)
        self._fetcher = fetcher
        return fetcher

    def _ask(self, fetcher: _native.Loader) -> None:
        loader = self._loader
        if self._asked < len(loader):
            seed = _dealing.derive(self._seed, self._number, loader.rank, self._asked)
            fetcher.ask(loader._seeds[self._positions(self._asked)].tobytes(), seed)
            self._asked += 1

    def _positions(self, batch: int) -> NDArray[np.int64]:
        size = self._loader.batch_size
        return self._share.positions[batch * size : (batch + 1) * size]

    def _label(self, fields: dict[str, Any]) -> LoaderBatch:
        loader, positions = self._loader, self._positions(self._handed)
        input_id = positions.copy() if loader._mask_length is None else loader._seeds[positions]
        ends_share = (self._handed + 1) * loader.batch_size >= len(self._share.positions)
        return LoaderBatch(
            **fields,
            batch_size=len(positions),
            input_id=input_id,
            y=None if loader._labels is None else loader._labels[input_id],
            padding=self._share.padding if ends_share else 0,
        )

    def _record(self, place: tuple[int, int]) -> None:
        if self._loader._next == (self._number + 1, 0):  # No later loop has begun.
            self._loader._place = place


def _read_input_nodes(input_nodes: Any) -> tuple[NDArray[np.int64], int | None]:
    """The seeds, and the length of the mask if they were given as one."""
    if input_nodes is None:
        raise InvalidArgument("input_nodes is required: no client holds a list of all nodes")
    given = _checks.array("input_nodes", input_nodes)
    if given.dtype == np.bool_ and given.ndim == 1:
        return np.flatnonzero(given), len(given)
    seeds = _checks.ids("input_nodes", given).copy()
    ordered = np.sort(seeds)
    if len(repeated := ordered[1:][ordered[1:] == ordered[:-1]]):
        raise InvalidArgument(f"input_nodes holds {repeated[0]} more than once: pass each id once")
    return seeds, None


def _digest(array: NDArray[Any]) -> str:
    return hashlib.blake2b(array.data, digest_size=8).hexdigest()
