"""Passes over a set of seeds, with the next batches fetched while the trainer works.

This module decides what to ask for: `_dealing` gives a rank its seeds, and each batch's random seed
is derived from its place in the run. The Rust loader does the fetching, on threads of its own. So
all of a loader's state is a place in the run. Whatever stops a pass (an error, Ctrl-C, `fork`, a
restart), the loader recovers by fetching again from that place.
"""

import hashlib
import itertools
import os
import time
from collections import deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, Literal

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _checks, _dealing, _native, _prefetch, _seeds, _times
from ._checks import Ids
from ._times import Times
from .errors import ClampWarning, InvalidArgument, RetryWarning, Unavailable, UnknownNode, warn
from .graph import Graph, Snapshot, live_graph
from .results import LoaderBatch

STATE_VERSION = 1
RETRY_PAUSE_SECONDS = 0.5
# With `skip_unknown`, a batch is asked for again at most this often, while nodes come and go.
MAX_ATTEMPTS_TO_SKIP = 100


@dataclass(frozen=True)
class Request:
    """What one batch asks of the cluster."""

    positions: Ids
    """The inputs that the batch is about."""
    seeds: Ids
    """The nodes to sample from: each once, if they share a subgraph."""
    places: Ids
    """For each seed that the inputs called for, its place in `seeds`."""
    times: Times | None
    """The time of each of `seeds`."""
    seed: int
    skipped: int = 0


class Loader:
    """Batches over `input_nodes`, in NumPy arrays. Each `for` loop is one pass.

    A loader is a client of its own. Each pass starts from what `graph` has seen, and no batch is
    older than the one before it. On a pinned snapshot a whole run repeats exactly.

    Args:
        graph: A graph, or a snapshot of one.
        fanouts: How many neighbors each node draws at each hop; -1 for all.
        input_nodes: The seeds: ids, which may repeat, or a boolean mask over the ids from 0. By
            default, every node that the graph has when the loader is made.
        input_time: A time for each seed, as of which it is sampled.
        time_window, temporal_strategy, disjoint: As for `Graph.sample`.
        skip_unknown: Leaves out of a batch the seeds that the graph does not have, or did not have
            yet at their time. `skipped` counts them, on each batch and on the loader.
        labels: One label for each entry of `input_nodes`.
        batch_size: Seeds in a batch.
        shuffle: Whether each pass takes the seeds in a new order.
        sampler: In place of `shuffle`, yields the positions in `input_nodes` that make a pass, as
            PyTorch's `WeightedRandomSampler` does.
        drop_last: Whether to leave out a last batch that is not full.
        seed: Fixes the order and the draws of every pass. All ranks must pass the same.
        rank, world_size: This trainer's place among those that share the seeds. Each gets the
            same number: a rank that would be one short repeats another's seed (see `padding`).
        locality: True gives each rank the seeds of few partitions, so that fewer rows cross the
            network. "community" also takes each batch from one community of its partition.
        prefetch: How many batches to fetch ahead, each on a thread. No more are ever held. By
            default from 2 to 8: as many as the trainer needs, and as fit its cores and 4 GiB.
        features: False leaves `x` out.
        dtype: `"bfloat16"`, `"float16"` or `"float8_e4m3fn"` has the servers round `x` to that
            type. The first 8-bit value that reaches ±448 gives a `ClampWarning`.
        timeout: Seconds that fetching a batch may take, in place of the connection's.
        retry_for: Seconds for which a batch that fails with `Unavailable` is tried again, with a
            `RetryWarning`, before the error is raised.
    """

    def __init__(
        self,
        graph: Graph | Snapshot,
        fanouts: Sequence[int],
        input_nodes: ArrayLike | None = None,
        *,
        input_time: Any = None,
        time_window: Any = None,
        temporal_strategy: str = "uniform",
        disjoint: bool = False,
        skip_unknown: bool = False,
        labels: ArrayLike | None = None,
        batch_size: int = 1,
        shuffle: bool = False,
        sampler: Iterable[int] | None = None,
        drop_last: bool = False,
        seed: int = 0,
        rank: int = 0,
        world_size: int = 1,
        locality: bool | Literal["community"] = False,
        prefetch: int | None = None,
        features: bool = True,
        dtype: Any = None,
        timeout: float | None = None,
        retry_for: float | None = None,
    ) -> None:
        self._live = live_graph(graph)
        self.graph = graph
        self.fanouts = _checks.fanouts(fanouts)
        self.batch_size = _checks.integer("batch_size", batch_size, 1)
        self.shuffle = _checks.flag("shuffle", shuffle)
        self.sampler: Any = sampler
        if sampler is not None:
            _seeds.check_sampler(sampler)
            if shuffle:
                raise InvalidArgument("sampler decides the order: leave shuffle out")
        self.drop_last = _checks.flag("drop_last", drop_last)
        self.seed = _checks.integer("seed", seed)
        self.world_size = _checks.integer("world_size", world_size, 1, _checks.MAX_INT32)
        self.rank = _checks.integer("rank", rank, 0, self.world_size - 1)
        if not isinstance(locality, bool | np.bool_) and locality != "community":
            raise InvalidArgument(f'locality must be True, False or "community", not {locality!r}')
        self.locality = locality if isinstance(locality, str) else bool(locality)
        if prefetch is not None:
            prefetch = _checks.integer("prefetch", prefetch, 1, _native.MAX_PREFETCH)
        self._depth = _prefetch.Depth(prefetch)
        self._dtype = _checks.dtype(dtype, graph.dtype)
        self._has_warned_of_clamping = False
        self._timeout = _checks.seconds("timeout", timeout)
        self._sampling = {
            "fanouts": self.fanouts,
            "features": _checks.flag("features", features) and graph.dim > 0,
            "timeout": self._timeout,
            **_times.sampling(
                input_time is not None, time_window, temporal_strategy, disjoint, graph.time_unit
            ),
        }
        self._skips_unknown = _checks.flag("skip_unknown", skip_unknown)
        self.skipped = 0
        self._retry_for = _checks.seconds("retry_for", retry_for, zero=True) or 0.0

        self._seeds, self._mask_length = _seeds.read_input_nodes(graph, input_nodes, skip_unknown)
        self._times = None if input_time is None else self._read_times(input_time)
        self._labels = None if labels is None else _checks.array("labels", labels)
        if self._labels is not None:
            self._check_labels(self._labels.shape)
        self._communities = self._find_communities() if self.locality else None
        # The partitions on each rank's host, if the ranks have told each other.
        self._hosts: list[list[int]] | None = None
        # The value of `_hosts` when a resumed pass first began, by the number of that pass.
        self._resumed_hosts: dict[int, list[list[int]] | None] = {}

        self._shares_seeds = True  # False if the other ranks have seeds of their own.
        self._min_epoch = 0  # The newest epoch handed over.
        self._next = (0, 0)  # The pass, and the batch in it, at which the next loop starts.
        self._place = self._next  # The first batch that the latest loop has not handed over.

    @property
    def prefetch(self) -> int:
        """How many batches are fetched ahead at present."""
        return self._depth.batches

    def __len__(self) -> int:
        """The number of batches in a pass. It is the same on all ranks that share the seeds."""
        seeds = len(self._seeds if self.sampler is None else self.sampler)
        if self._shares_seeds:
            seeds = -(-seeds // self.world_size)
        return seeds // self.batch_size if self.drop_last else -(-seeds // self.batch_size)

    def __iter__(self) -> Iterator[LoaderBatch]:
        return _Pass(self)

    def __call__(self, index: ArrayLike) -> LoaderBatch:
        """Draws one batch, outside any pass, for these positions in `input_nodes`."""
        positions = _seeds.positions("index", index, len(self._seeds))
        request, fetcher = self._request(positions, _checks.seed(None)), self._new_fetcher()
        self._ask(fetcher, request)
        return self._assemble(*self._take(fetcher, request), padding=0)

    def set_epoch(self, number: int) -> None:
        """Sets the number of the next pass, from 0, as `DistributedSampler.set_epoch` does.

        This is optional, since each loop begins the next pass. It has nothing to do with the
        graph's epochs.
        """
        if _checks.integer("the number of a pass", number) != self._next[0]:
            self._next = self._place = (number, 0)

    def state_dict(self) -> dict[str, Any]:
        """The loader's position, in plain values. One rank's state can be loaded on every rank."""
        return {
            "version": STATE_VERSION,
            "pass": self._place[0],
            "batch": self._place[1],
            "seed": self.seed,
            "graph": self._live.history,
            "epoch": self._min_epoch,
            "deal": self._describe_deal(),
            "hosts": self._hosts_in(self._place[0]),
        }

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Makes the next loop resume at the first batch that had not been returned."""
        if not isinstance(state, Mapping) or state.get("version") != STATE_VERSION:
            raise InvalidArgument("this is not what state_dict() returns in this version of Shoal")
        for name, ours in self._describe_deal().items():
            if state["deal"][name] != ours:
                raise InvalidArgument(
                    f"the state is of a loader with other {name} ({state['deal'][name]}, not"
                    f" {ours}): build this one alike, or start a whole pass with set_epoch()"
                )
        self.seed = state["seed"]
        self._resumed_hosts = {state["pass"]: state["hosts"]} if state["batch"] else {}
        self._next = self._place = (state["pass"], state["batch"])
        if state["graph"] == self._live.history:
            self._min_epoch = max(self._min_epoch, state["epoch"])

    def _order(self, number: int) -> Ids:
        """The positions of the inputs of all ranks in one pass."""
        count, seed = len(self._seeds), _dealing.derive(self.seed, number)
        if self.sampler is not None:
            return _seeds.run_sampler(self.sampler, count, seed)
        return _dealing.shuffled(count, seed) if self.shuffle else np.arange(count)

    def _share(self, number: int) -> _dealing.Share:
        """This rank's inputs in one pass."""
        order, communities = self._order(number), self._communities
        if not self._shares_seeds:
            share = _dealing.Share(order, 0)
        elif communities is None:
            share = _dealing.deal(order, self.rank, self.world_size)
        else:
            hosts = self._hosts_in(number) or [[]] * self.world_size
            owners = (communities // self._live._communities).astype(np.uint16)
            share = _dealing.deal_by_owner(order, owners, self.rank, hosts)
        if communities is None or self.locality != "community":
            return share
        is_random = self.shuffle or self.sampler is not None
        seed = _dealing.derive(self.seed, number, self.rank) if is_random else None
        return _dealing.by_community(share, communities, self.batch_size, seed)

    def _hosts_in(self, number: int) -> list[list[int]] | None:
        return self._resumed_hosts.get(number, self._hosts)

    def _request(self, positions: Ids, seed: int) -> Request:
        times = None if self._times is None else self._times[positions]
        return self._request_seeds(positions, self._seeds[positions], times, seed)

    def _request_seeds(self, positions: Ids, seeds: Ids, times: Times | None, seed: int) -> Request:
        if self._sampling["disjoint"]:
            return Request(positions, seeds, np.arange(len(seeds)), times, seed)
        return Request(positions, *_seeds.distinct(seeds), None, seed)

    def _read_times(self, value: Any) -> Times:
        """A time for each seed. With a mask, there may be one for each of its entries."""
        given = _checks.array("input_time", value)
        if self._mask_length is not None and given.shape == (self._mask_length,):
            given = given[self._seeds]
        return _times.times("input_time", given, len(self._seeds), self.graph.time_unit).copy()

    def _new_fetcher(self) -> _native.Loader:
        fetcher = _native.Loader(self.graph._source.with_dtype(self._dtype), self._sampling)
        fetcher.advance_to(self._min_epoch)
        return fetcher

    def _ask(self, fetcher: _native.Loader, request: Request) -> None:
        times = None if request.times is None else request.times.tobytes()
        fetcher.ask(request.seeds.tobytes(), times, request.seed)

    def _take(self, fetcher: _native.Loader, request: Request) -> tuple[dict[str, Any], Request]:
        """The next batch of `fetcher`, and its request without the inputs that were skipped."""
        for attempt in itertools.count(1):
            fetcher.advance_to(self._min_epoch)  # Another loop over this loader may have raised it.
            try:
                fields = self.graph._hand_over(fetcher.take(), self._dtype)
                break
            except UnknownNode:
                if not self._skips_unknown or attempt == MAX_ATTEMPTS_TO_SKIP:
                    raise
            known = self._keep_known(request)
            skipped = request.skipped + len(request.positions) - len(known)
            request = replace(self._request(known, request.seed), skipped=skipped)
            fetcher = self._new_fetcher()
            fetcher.advance_to(self._live._client.seen())
            self._ask(fetcher, request)
        self._min_epoch = max(self._min_epoch, fields["epoch"])
        self.skipped += request.skipped
        if fetcher.has_reached_limit() and not self._has_warned_of_clamping:
            self._has_warned_of_clamping = True
            problem = "some features reach ±448, and 8-bit rows clamp larger ones to that"
            warn(ClampWarning(f'{problem}: scale the features, or use dtype="bfloat16"'))
        return fields, request

    def _keep_known(self, request: Request) -> Ids:
        """The inputs of a request whose nodes exist."""
        exists = _seeds.exist(self.graph, request.seeds, request.times, self._timeout)
        return request.positions[exists[request.places]]

    def _assemble(self, fields: dict[str, Any], request: Request, padding: int) -> LoaderBatch:
        positions = request.positions
        input_id = positions.copy() if self._mask_length is None else self._seeds[positions]
        return LoaderBatch(
            **_seeds.repeat_seeds(fields, request.places),
            batch_size=len(positions),
            input_id=input_id,
            y=None if self._labels is None else self._labels[input_id],
            padding=padding,
            seed_time=request.times,
            skipped=request.skipped,
        )

    def _check_labels(self, shape: Sequence[int]) -> None:
        if self._mask_length is None:
            entries, advice = (
                len(self._seeds),
                "from labels for all nodes, pass labels[input_nodes]",
            )
        else:
            entries, advice = self._mask_length, "with a mask, pass the labels of all nodes"
        if tuple(shape[:1]) != (entries,):
            raise InvalidArgument(
                f"labels must have one entry for each of the {entries} in input_nodes, but has"
                f" shape {tuple(shape)}: {advice}"
            )

    def _find_communities(self) -> NDArray[np.uint32]:
        communities = np.zeros(len(self._seeds), np.uint32)
        for some in _seeds.pages(np.arange(len(communities))):
            if self._skips_unknown:
                some = some[_seeds.exist(self.graph, self._seeds[some], None, self._timeout)]
            communities[some] = self.graph.community(self._seeds[some], timeout=self._timeout)
        return communities

    def _describe_deal(self) -> dict[str, Any]:
        """The settings that decide which seeds a batch holds, except the random seed."""
        communities = self._communities if self._shares_seeds else None
        return {
            "input_nodes": digest(self._seeds) if self._shares_seeds else "each rank's own",
            "batch_size": self.batch_size,
            "shuffle": self.shuffle if self.sampler is None else "sampler",
            "drop_last": self.drop_last,
            "world_size": self.world_size,
            "locality": f"{self.locality} {None if communities is None else digest(communities)}",
        }


class _Pass(Iterator[LoaderBatch]):
    """One loop over a loader. After an error, `next` tries the same batch again."""

    _fetcher: _native.Loader | None
    _has_taken: bool

    def __init__(self, loader: Loader) -> None:
        self._loader, self._has_begun = loader, False
        self._prepare()

    def _prepare(self) -> None:
        """Starts to fetch the loader's next pass."""
        loader = self._loader
        (self._number, first), self._seed = loader._next, loader.seed
        self._share = loader._share(self._number)
        seeds, size = len(self._share.positions), loader.batch_size
        self._length = seeds // size if loader.drop_last else -(-seeds // size)
        self._handed = first
        self._start()

    def __len__(self) -> int:
        return self._length

    def _begin(self) -> None:
        """Starts the pass on first use, because Lightning creates iterators that it never reads."""
        loader = self._loader
        if (loader._next, loader.seed) != ((self._number, self._handed), self._seed):
            self._prepare()
        loader._place, loader._next = loader._next, (self._number + 1, 0)
        self._has_begun = True

    def __next__(self) -> LoaderBatch:
        if not self._has_begun:
            self._begin()
        if self._handed >= self._length:
            self._fetcher = None
            self._record((self._number + 1, 0))
            raise StopIteration
        try:
            batch = self._fetch()
        except Unavailable as error:
            if not self._loader._retry_for:
                raise
            batch = self._retry(error)
        self._handed += 1
        self._record((self._number, self._handed))
        return batch

    def _fetch(self) -> LoaderBatch:
        loader = self._loader
        fetcher = self._fetcher if self._fetcher and self._pid == os.getpid() else self._start()
        is_last = (self._handed + 1) * loader.batch_size >= len(self._share.positions)
        try:
            (request, asked_at), began = self._requests.popleft(), time.monotonic()
            fields, request = loader._take(fetcher, request)
            # A trainer must wait for the first batch, however many are fetched ahead.
            waited = time.monotonic() - began if self._has_taken else 0.0
            size = sum(array.nbytes for array in fields.values() if isinstance(array, np.ndarray))
            loader._depth.observe(waited, began - asked_at, size)
            self._has_taken = True
            self._ask(fetcher)
            return loader._assemble(fields, request, self._share.padding if is_last else 0)
        except BaseException:
            self._fetcher = None
            raise

    def _retry(self, error: Unavailable) -> LoaderBatch:
        seconds = self._loader._retry_for
        warn(RetryWarning(f"a batch failed, and is tried again for up to {seconds:g} s: {error}"))
        give_up = time.monotonic() + seconds
        while True:
            time.sleep(min(RETRY_PAUSE_SECONDS, seconds))
            try:
                return self._fetch()
            except Unavailable:
                if time.monotonic() >= give_up:
                    raise

    def _start(self) -> _native.Loader:
        fetcher = self._loader._new_fetcher()
        self._requests: deque[tuple[Request, float]] = deque()  # Each with when it was asked for.
        self._asked, self._pid, self._has_taken = self._handed, os.getpid(), False
        self._ask(fetcher)
        self._fetcher = fetcher
        return fetcher

    def _ask(self, fetcher: _native.Loader) -> None:
        loader, size = self._loader, self._loader.batch_size
        while self._asked < self._length and len(self._requests) < loader.prefetch:
            seed = _dealing.derive(self._seed, self._number, loader.rank, self._asked)
            positions = self._share.positions[self._asked * size : (self._asked + 1) * size]
            request = loader._request(positions, seed)
            self._requests.append((request, time.monotonic()))
            loader._ask(fetcher, request)
            self._asked += 1

    def _record(self, place: tuple[int, int]) -> None:
        if self._loader._next == (self._number + 1, 0):  # No later loop has begun.
            self._loader._place = place


def digest(array: NDArray[Any]) -> str:
    return hashlib.blake2b(np.ascontiguousarray(array).data, digest_size=8).hexdigest()
