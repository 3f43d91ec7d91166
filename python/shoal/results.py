"""What reads and writes return.

A result's arrays are the very memory that the client received into. They are yours to keep and
to change: the memory is used again only when the last array or tensor over it is gone.
"""

from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .history import History, Stamped


@dataclass(frozen=True, eq=False, repr=False)
class Batch(Stamped):
    """A sampled subgraph and its rows, laid out as PyG's `NeighborLoader` does it."""

    n_id: NDArray[np.int64]
    """`[n]`: the seeds as given, then the other nodes in order of first appearance."""
    edge_index: NDArray[np.int64]
    """`[2, e]`, positions in `n_id`: row 0 is the neighbor, row 1 the node that drew it."""
    x: NDArray[Any] | None
    """`[n, dim]`: row `i` belongs to `n_id[i]`. None with `features=False`."""
    time: NDArray[np.int64] | None
    """`[e]`: each edge's time, if the graph has times."""
    edge_attr: NDArray[np.float32] | None
    """`[e, edge_dim]`: each edge's attributes, if the graph has any."""
    e_id: NDArray[np.int64] | None
    """`[e]`: your id for each edge, if the graph has them."""
    batch: NDArray[np.int64] | None
    """`[n]`: with `input_time` or `disjoint=True`, the position of each node's seed."""
    num_sampled_nodes: list[int]
    """The number of seeds, then of the nodes first reached at each hop."""
    num_sampled_edges: list[int]
    """The number of edges drawn at each hop."""
    epoch: int
    """The graph epoch that every neighbor and every byte of `x` was read at."""
    history: History
    """The history that `epoch` belongs to. `stamp` holds both, for saving."""
    seed: int
    """The random seed. With the epoch, the seed nodes and the fanouts, it replays this batch."""
    lag: float
    """How stale the result may be. It includes every write that was acknowledged more than `lag`
    seconds before you received it."""
    stats: dict[str, int]
    """What the batch cost: `calls`, `bytes_received`, `rows_from_cache`, `disk_reads` and more.

    A loader adds `fetch_us`, the microseconds that it took, and `waited_us`, how long you waited
    for it.
    """

    def __repr__(self) -> str:
        return (
            f"{type(self).__name__}(nodes={self.num_sampled_nodes}, edges={self.num_sampled_edges},"
            f" epoch={self.epoch}, seed={self.seed}, lag={self.lag:.3f})"
        )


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
    loss_scale: float
    """With `balance=True`, this rank's number of seeds divided by the mean of all ranks.

    Otherwise it is 1. Multiply the batch's mean loss by it.
    """
    seed_time: NDArray[np.int64] | None
    """Each seed's time, if the loader has times."""
    skipped: int
    """How many inputs `skip_unknown` left out of this batch."""


@dataclass(frozen=True, eq=False)
class Rows(Stamped):
    """Feature rows at one epoch."""

    x: NDArray[Any]
    """`[len(ids), dim]`, in the order asked for."""
    epoch: int
    """The graph epoch that every byte of `x` was read at."""
    history: History
    """The history that `epoch` belongs to. `stamp` holds both, for saving."""
    lag: float
    """How stale the result may be. It includes every write that was acknowledged more than `lag`
    seconds before you received it."""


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
    superseded: int = 0
    """How many of its rows were left out, because their nodes had rows with a later `row_time`."""
    history: History = field(kw_only=True)
    """The history that `epoch` belongs to. `stamp` holds both, for saving."""
