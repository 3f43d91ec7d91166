"""The reads that the live graph and a snapshot both offer."""

from collections.abc import Callable, Sequence
from typing import Any, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _checks, _native, _times
from ._names import Deadline, Names
from .errors import Error, InvalidArgument
from .history import History
from .results import Batch, Rows

T = TypeVar("T")

SAMPLER = "floyd-mix-1"
DISJOINT_SAMPLER = "floyd-mix-timed-1"


class Reader:
    """What a `Graph` and a `Snapshot` have in common."""

    dim: int
    """The number of features in a row."""
    dtype: str
    """`"float32"`, `"float16"` or `"bfloat16"`. NumPy gets bfloat16 as its bits, in uint16."""
    feature_names: dict[str, list[str]]
    """The columns that the features came from, in order, as in `{"x": ["age", "spend"]}`.

    A column of lists has one name for all its values. Features without names are the column `x`.
    """
    edge_attr_names: list[str]
    """The same for the attributes of edges."""
    edge_dim: int
    """The number of float32 attributes on each edge, which is 0 if there are none."""
    time_unit: str | None
    """`"s"`, `"ms"`, `"us"` or `"ns"` if the graph's times are timestamps.

    Times in results are then integers in this unit.
    """
    window: int | None
    """How far behind its clock the graph keeps edges, if it was imported with a window."""

    _client: _native.Client
    _communities: int
    _has_time: bool
    _names: Names
    _source: _native.Source

    @property
    def history(self) -> History:
        """The history that all its epochs belong to. A restore or another import changes it."""
        return History(self._client.mark())

    def sample(
        self,
        seeds: ArrayLike,
        fanouts: Sequence[int],
        seed: int | None = None,
        *,
        input_time: Any = None,
        time_window: Any = None,
        temporal_strategy: str = "uniform",
        # This keeps the seeds' neighborhoods apart. The gain was not measured. It is off, as in
        # PyG, because seeds that share nodes make a smaller batch. Turn it on for a model that
        # needs one subgraph for each seed. See journal/time.md.
        disjoint: bool = False,
        features: bool = True,
        # On 64 machines, 16-bit rows gave 1.86 times the batches, and on one machine 1.09 times.
        # The examples' scores moved by less than 0.001. It is off because it rounds the stored
        # values. Set it if the network limits training. See journal/narrow-rows.md,
        # benchmarks/full-size and benchmarks/one-machine.
        dtype: Any = None,
        sampler: str | None = None,
        timeout: float | None = None,
    ) -> Batch:
        """Draws a batch, all of it at one epoch.

        Args:
            seeds: The ids to start from. They may repeat only if each has its own subgraph.
            fanouts: How many neighbors each node draws at each hop; -1 for all.
            seed: Fixes the draw. Random if left out; the batch says which it was.
            input_time: A time for each seed, or one for all. Each seed then gets a subgraph of its
                own, in which no edge or row is later than that time.
            time_window: Leaves out edges that are more than this much older than the seed's time.
                With timestamps, give a `timedelta` or a text such as `"30d"`.
            temporal_strategy: `"uniform"`, or `"last"` to take each node's latest edges.
            disjoint: Gives each seed a subgraph of its own even without times.
            features: False leaves `x` out.
            dtype: `"bfloat16"` or `"float16"` has the servers round `x` to that type, which halves
                the bytes on the network and in the cache. `"float8_e4m3fn"` halves them again, and
                clamps to ±448. By default rows come as they are stored.
            sampler: The name of the sampling algorithm. A name means the same algorithm in every
                release. See `docs/draw.md`.
            timeout: Seconds, in place of the connection's.
        """
        deadline = self._names.deadline(timeout)
        given, seeds = seeds, self._names.ids("seeds", seeds, deadline)
        sampling = {
            "fanouts": _checks.fanouts(fanouts),
            "features": _checks.flag("features", features),
            "timeout": deadline.left(),
            **_times.sampling(
                input_time is not None, time_window, temporal_strategy, disjoint, self.time_unit
            ),
        }
        only = DISJOINT_SAMPLER if sampling["disjoint"] else SAMPLER
        if sampler is not None and _checks.text("sampler", sampler) != only:
            raise InvalidArgument(f"there is no sampler {sampler!r} for this batch: only {only!r}")
        times = self._input_time(input_time, len(seeds))
        dtype = _checks.dtype(dtype, self.dtype)
        source = self._source.with_dtype(dtype)
        arguments = seeds.tobytes(), times, _checks.seed(seed), sampling
        fields = self._explaining(lambda: source.sample(*arguments), [given], deadline)
        return Batch(**self._hand_over(fields, dtype))

    def features(
        self,
        ids: ArrayLike,
        *,
        input_time: Any = None,
        dtype: Any = None,
        timeout: float | None = None,
    ) -> Rows:
        """Reads the rows of these nodes, all at one epoch, and as of `input_time` if given."""
        deadline = self._names.deadline(timeout)
        given, ids = ids, self._names.ids("ids", ids, deadline)
        times = self._input_time(input_time, len(ids))
        dtype = _checks.dtype(dtype, self.dtype)
        source = self._source.with_dtype(dtype)
        arguments = ids.tobytes(), times, deadline.left()
        fields = self._explaining(lambda: source.features(*arguments), [given], deadline)
        return Rows(**self._hand_over(fields | {"rows": len(ids)}, dtype))

    def degree(self, ids: ArrayLike, *, timeout: float | None = None) -> NDArray[np.int64]:
        """The length of each node's neighbor list, all at one epoch.

        In a directed graph, that is the number of edges that point to the node.
        """
        return self._for_each(self._source.degrees, ids, timeout)

    def owner(self, ids: ArrayLike, *, timeout: float | None = None) -> NDArray[np.int64]:
        """The partition of each id."""
        return self.community(ids, timeout=timeout) // self._communities

    def community(self, ids: ArrayLike, *, timeout: float | None = None) -> NDArray[np.int64]:
        """The community of each id: a closely knit part of its partition that the import found.

        Within a partition, communities with close numbers are close in the graph.
        """
        return self._for_each(self._source.community, ids, timeout)

    def names(self, ids: ArrayLike, *, timeout: float | None = None) -> list[str]:
        """The string of each integer id, in a graph that was imported with string ids."""
        return self._names.names(_checks.ids("ids", ids), self._names.deadline(timeout))

    def ids_of(self, names: ArrayLike, *, timeout: float | None = None) -> NDArray[np.int64]:
        """The permanent integer id of each string, in a graph that was imported with string ids."""
        return self._names.ids("names", names, self._names.deadline(timeout))

    def created(self, ids: ArrayLike, *, timeout: float | None = None) -> NDArray[np.int64]:
        """The time of each node's first row.

        It is the least int64 if that row was imported without a time, or is no later than the
        horizon.
        """
        return self._for_each(self._source.created, ids, timeout)

    @property
    def clock(self) -> int | None:
        """The time before which nothing changes, or None without times. It asks the cluster."""
        return self._source.clock() if self._has_time else None

    @property
    def horizon(self) -> int | None:
        """The clock minus the window, which no edge is older than. None without a window."""
        return None if self.window is None else max(self._source.clock() - self.window, -(2**63))

    def _for_each(
        self,
        read: Callable[[bytes, float | None], _native.Buffer],
        ids: ArrayLike,
        timeout: float | None,
    ) -> NDArray[np.int64]:
        """Reads one integer for each node."""
        deadline = self._names.deadline(timeout)
        arguments = self._names.ids("ids", ids, deadline).tobytes(), deadline.left()
        return view(self._explaining(lambda: read(*arguments), [ids], deadline), np.int64)

    def _explaining(self, call: Callable[[], T], given: list[Any], deadline: Deadline) -> T:
        """Makes a call. If the nodes were `given` as strings, its errors name them so too."""
        try:
            return call()
        except Error as error:
            if self._names.are_in(*given):
                self._names.explain(error, deadline)
            raise

    def _input_time(self, value: Any, count: int) -> bytes | None:
        if value is None:
            return None
        return self._as_of("input_time", value, count).tobytes()

    def _as_of(self, name: str, value: Any, count: int) -> _times.Times:
        return _times.as_of(name, value, count, self._client, self._source)

    def _hand_over(self, fields: dict[str, Any], dtype: str) -> dict[str, Any]:
        """Wraps a result's buffers in NumPy arrays, without copying them."""
        fields["history"] = self.history
        if "n_id" in fields:
            fields["n_id"] = view(fields["n_id"], np.int64)
            fields["edge_index"] = view(fields["edge_index"], np.int64).reshape(2, -1)
            for name in ("time", "e_id", "batch"):
                if fields[name] is not None:
                    fields[name] = view(fields[name], np.int64)
            if self.edge_dim:
                fields["edge_attr"] = view(fields["edge_attr"], np.float32).reshape(
                    -1, self.edge_dim
                )
        # A graph may have no features, so the size of `x` does not tell how many rows it has.
        rows = len(fields["n_id"]) if "n_id" in fields else fields.pop("rows")
        if fields["x"] is not None:
            x = view(fields["x"], _checks.NUMPY_DTYPES[dtype])
            fields["x"] = x.reshape(rows, self.dim)
        return fields


def view(buffer: _native.Buffer, dtype: Any) -> NDArray[Any]:
    """An array over a buffer's memory."""
    array: NDArray[Any] = np.asarray(buffer).view(dtype)
    return array
