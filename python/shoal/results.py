"""What reads and writes return.

A result's arrays are the very memory that the client received into. They are yours to keep and
to change: the memory is used again only when the last array or tensor over it is gone.
"""

from dataclasses import dataclass, field
from typing import Any, overload

import numpy as np
from numpy.typing import NDArray

from ._scattered import Scattered
from ._schema import PLAIN_EDGES, EdgeType, is_edge_type
from .errors import InvalidArgument
from .history import History, Stamped


@dataclass(frozen=True, eq=False, repr=False)
class BatchNodes:
    """A batch's nodes, or those of one type."""

    n_id: NDArray[np.int64]
    """`[n]`: the seeds as given, then the other nodes in order of first appearance."""
    x: NDArray[Any] | None
    """`[n, dim]`: row `i` belongs to `n_id[i]`. None if the group `x` was not asked for."""
    features: dict[str, NDArray[Any]]
    """Each group of features that was asked for, by its name, in the form of `x`."""
    batch: NDArray[np.int64] | None
    """`[n]`: with `input_time` or `disjoint=True`, the position of each node's seed."""
    num_sampled_nodes: list[int]
    """The number of seeds, then of the nodes first reached at each hop."""

    @property
    def missing(self) -> NDArray[np.bool_]:
        """For each seed, whether `missing="zeros"` has stood in for it."""
        return marks(vars(self).get("_missing"), self.num_sampled_nodes[0])

    def __repr__(self) -> str:
        return f"BatchNodes({self.num_sampled_nodes}, features={list(self.features)})"


@dataclass(frozen=True, eq=False, repr=False)
class BatchEdges:
    """A batch's edges, or those of one relation."""

    edge_index: NDArray[np.int64]
    """`[2, e]`, positions in `n_id`: row 0 is the neighbor, row 1 the node that drew it."""
    time: NDArray[np.int64] | None
    """`[e]`: each edge's time, if the edges have times."""
    edge_attr: NDArray[np.float32] | None
    """`[e, edge_dim]`: each edge's attributes, if the edges have any."""
    e_id: NDArray[np.int64] | None
    """`[e]`: your id for each edge, if the edges have them."""
    num_sampled_edges: list[int]
    """The number of edges drawn at each hop. It is empty in an induced subgraph."""

    def __repr__(self) -> str:
        return f"BatchEdges({self.num_sampled_edges})"


@dataclass(frozen=True, eq=False, repr=False)
class Drawn(Stamped):
    """What every batch says of how it was read."""

    epoch: int
    """The graph epoch that every neighbor and every byte of `x` was read at."""
    history: History
    """The history that `epoch` belongs to. `stamp` holds both, for saving."""
    seed: int
    """The random seed. With the epoch, the seed nodes and the fanouts, it replays this batch."""
    erased: int
    """About how many erased nodes `allow_erased` has left out."""
    lag: float
    """How stale the result may be. It includes every write that was acknowledged more than `lag`
    seconds before you received it."""
    stats: dict[str, int]
    """What the batch cost: `calls`, `bytes_received`, `rows_from_cache`, `disk_reads` and more.

    A loader adds `fetch_us`, the microseconds that it took, and `waited_us`, how long you waited
    for it.
    """

    def _parts(self) -> tuple[dict[str, BatchNodes], dict[EdgeType, BatchEdges]]:
        raise NotImplementedError

    def _arrays(self) -> list[NDArray[Any]]:
        """Each of its arrays, once."""
        nodes, edges = self._parts()
        parts = {id(it): it for it in (self, *nodes.values(), *edges.values())}
        values = [it for part in parts.values() for it in vars(part).values()]
        values += [rows for part in nodes.values() for rows in part.features.values()]
        values += [it for rows in values if isinstance(rows, Scattered) for it in rows.arrays()]
        return list({id(it): it for it in values if isinstance(it, np.ndarray)}.values())


@dataclass(frozen=True, eq=False, repr=False)
class Batch(Drawn, BatchEdges, BatchNodes):
    """A sampled subgraph and its rows, laid out as PyG's `NeighborLoader` does it."""

    def _parts(self) -> tuple[dict[str, BatchNodes], dict[EdgeType, BatchEdges]]:
        return {"": self}, {PLAIN_EDGES: self}

    def __repr__(self) -> str:
        return (
            f"{type(self).__name__}(nodes={self.num_sampled_nodes}, edges={self.num_sampled_edges},"
            f" epoch={self.epoch}, seed={self.seed}, lag={self.lag:.3f})"
        )


@dataclass(frozen=True, eq=False, repr=False)
class TypedBatch(Drawn):
    """A batch of a graph with types: `batch["account"].x`, `batch[PAYS].edge_index`."""

    nodes: dict[str, BatchNodes]
    """The nodes of every type, even if there are none."""
    edges: dict[EdgeType, BatchEdges]
    """The edges of every relation. Row 0 of each `edge_index` has positions among the nodes of the
    relation's first type, and row 1 among those of its last."""

    @property
    def missing(self) -> NDArray[np.bool_]:
        """As each type's own `missing`, for all the seeds in the order in which they were given."""
        seeds = sum(it.num_sampled_nodes[0] for it in self.nodes.values())
        return marks(vars(self).get("_missing"), seeds)

    @overload
    def __getitem__(self, key: str) -> BatchNodes: ...
    @overload
    def __getitem__(self, key: tuple[str, ...]) -> BatchEdges: ...
    def __getitem__(self, key: Any) -> Any:
        parts: dict[Any, Any] = self.edges if is_edge_type(key) else self.nodes
        found = [
            part
            for own, part in parts.items()
            if key == own or (own in self.edges and key == own[::2])
        ]
        if len(found) != 1:
            raise InvalidArgument(f"there is no type {key!r}: the batch has {list(parts)}")
        return found[0]

    def _parts(self) -> tuple[dict[str, BatchNodes], dict[EdgeType, BatchEdges]]:
        return self.nodes, self.edges

    def __repr__(self) -> str:
        nodes = {name: len(part.n_id) for name, part in self.nodes.items()}
        edges = sum(part.edge_index.shape[1] for part in self.edges.values())
        return (
            f"{type(self).__name__}(nodes={nodes}, edges={edges},"
            f" epoch={self.epoch}, seed={self.seed}, lag={self.lag:.3f})"
        )


@dataclass(frozen=True, eq=False, repr=False)
class Loaded(Drawn):
    """What a loader adds to a batch, whose first `batch_size` seeds are of its `input_nodes`."""

    batch_size: int
    """The number of seeds."""
    input_id: NDArray[np.int64]
    """`[batch_size]`: where the seeds stand in `input_nodes`."""
    y: NDArray[Any] | None
    """`[batch_size, ...]`: the seeds' labels, if the loader has any."""
    padding: int
    """1 if the last seed is also another rank's in this pass, and should not be scored twice."""
    loss_scale: float
    """With `balance=True`, this rank's number of seeds divided by the mean of all ranks.

    Otherwise it is 1. Multiply the batch's mean loss by it.
    """
    seed_time: NDArray[np.int64] | None
    """Each seed's time, if the loader has times."""
    skipped: int
    """How many inputs `skip_unknown` left out of this batch."""


@dataclass(frozen=True, eq=False, repr=False)
class LoaderBatch(Loaded, Batch):
    """A loader's batch."""


@dataclass(frozen=True, eq=False, repr=False)
class TypedLoaderBatch(Loaded, TypedBatch):
    """A loader's batch of a graph with types."""


def batch_of(fields: dict[str, Any], kinds: tuple[type[Any], type[Any]]) -> Any:
    """Builds the first of `kinds` for a graph without types, and otherwise the second."""
    fields = dict(fields)
    nodes, edges = fields.pop("nodes"), fields.pop("edges")
    if "" in nodes:
        own = nodes[""] | edges[PLAIN_EDGES] | {"x": nodes[""]["features"].get("x")}
        return _made(kinds[0], fields | own)
    fields["nodes"] = {
        name: _made(BatchNodes, it | {"x": it["features"].get("x")}) for name, it in nodes.items()
    }
    fields["edges"] = {key: _made(BatchEdges, it) for key, it in edges.items()}
    return _made(kinds[1], fields)


@dataclass(frozen=True)
class Erasure:
    """What `Graph.erase` has done."""

    epoch: int
    """An epoch in which no list has the nodes' edges."""
    found: int
    """How many of the ids had a node."""
    away: list[str]
    """The addresses of the servers that were down. Each erases the nodes before it answers."""
    spared: list[int] | list[str]
    """The ids that were erased and created anew after the call began. Their new nodes stay."""
    set_aside: list[str]
    """The servers' `lost-*` folders, as `ADDRESS:PATH`. They stay, and may have the nodes."""


def marks(missing: list[bool] | None, count: int) -> NDArray[np.bool_]:
    """Whether each of so many seeds is missing. There is no list if none is."""
    return np.array(missing) if missing else np.zeros(count, bool)


def _made(kind: type[Any], fields: dict[str, Any]) -> Any:
    """As `kind(**fields)`, which takes five times as long, since the class is frozen."""
    made = object.__new__(kind)
    vars(made).update(fields)
    return made


@dataclass(frozen=True, eq=False)
class Rows(Stamped):
    """Feature rows at one epoch."""

    x: NDArray[Any]
    """`[len(ids), dim]`, in the order asked for. None if the group `x` was not asked for."""
    features: dict[str, NDArray[Any]]
    """Each group of features that was asked for, by its name, in the form of `x`."""
    epoch: int
    """The graph epoch that every byte of `x` was read at."""
    history: History
    """The history that `epoch` belongs to. `stamp` holds both, for saving."""
    lag: float
    """How stale the result may be. It includes every write that was acknowledged more than `lag`
    seconds before you received it."""
    missing: NDArray[np.bool_]
    """`[len(ids)]`: whether `missing="zeros"` has stood in for each node."""


@dataclass(frozen=True)
class Ack(Stamped):
    """The acknowledgement that a write is durable."""

    epoch: int
    """The first epoch that holds it."""
    position: int
    """Its place in the order of all writes."""
    clock: int | None = None
    """The graph's clock just before this write, if it has one. Reads as of an earlier time see
    nothing of the write.
    """
    late: int = 0
    """How many of its edges and rows had a time before that clock."""
    superseded: int | None = 0
    """How many of its rows were left out, because their nodes had rows with a later `row_time`.
    It is `None` if no replica can tell, as while one of the write's partitions is down.
    """
    history: History = field(kw_only=True)
    """The history that `epoch` belongs to. `stamp` holds both, for saving."""
