"""How pairs of nodes become seeds, and their answer a batch, for training and scoring alike."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._checks import Ids
from ._schema import EdgeType
from ._times import Times
from .results import BatchEdges, Loaded, LoaderBatch, TypedLoaderBatch, batch_of


@dataclass(frozen=True, eq=False, repr=False)
class Paired(Loaded):
    """A batch around `batch_size` pairs, and a loader's negatives for them."""

    ends: Ids
    """Places in `n_id`: all the sources and then all the destinations, the positives first."""
    edge_type: EdgeType
    """The relation of the pairs."""

    @property
    def edge_label_index(self) -> Ids:
        """`[2, pairs]`: the place of each pair's ends in `n_id`, or in that of their types."""
        return self.ends.reshape(2, -1)

    @property
    def edge_label_time(self) -> Times | None:
        """`[pairs]`: each pair's time, if they have times."""
        return None if self.seed_time is None else self.seed_time[: len(self.ends) // 2]


@dataclass(frozen=True, eq=False, repr=False)
class LinkBatch(Paired, LoaderBatch):
    """Such a batch of a graph without types."""


@dataclass(frozen=True, eq=False, repr=False)
class LabelledEdges(BatchEdges):
    """The edges of the pairs' own relation."""

    edge_label_index: NDArray[np.int64]
    edge_label_time: Times | None


@dataclass(frozen=True, eq=False, repr=False)
class TypedLinkBatch(Paired, TypedLoaderBatch):
    """Such a batch of a graph with types. Each end is a place among the nodes of its own type."""

    def __getitem__(self, key: Any) -> Any:
        part = super().__getitem__(key)
        if part is not self.edges.get(self.edge_type):
            return part
        labels = self.edge_label_index, self.edge_label_time
        return LabelledEdges(**vars(part), edge_label_index=labels[0], edge_label_time=labels[1])


def ends_by_type(
    key: EdgeType, src: list[Ids], dst: list[Ids], times: Times | None
) -> tuple[dict[str, Ids], Times | None]:
    """The seeds of some pairs, and the time of each. Each list has the pairs' own ends first."""
    if times is not None:
        own = [times if len(it) == len(times) else np.resize(times, len(it)) for it in src + dst]
        times = np.concatenate(own)
    ends = {key[0]: src + dst} if key[0] == key[2] else {key[0]: src, key[2]: dst}
    return {node_type: np.concatenate(ids) for node_type, ids in ends.items()}, times


def without_repeats(seeds: dict[str, Ids], is_disjoint: bool) -> tuple[dict[str, Ids], Ids]:
    """Leaves out repeats, unless each seed has its own subgraph. Also gives every seed's place."""
    found = {
        name: (ids, np.arange(len(ids))) if is_disjoint else distinct(ids)
        for name, ids in seeds.items()
    }
    places = np.concatenate([places for _, places in found.values()])
    return {name: it[0] for name, it in found.items()}, places


def distinct(seeds: Ids) -> tuple[Ids, Ids]:
    """Each seed once, in order of first appearance, and the place of every seed among those."""
    _, first, inverse = np.unique(seeds, return_index=True, return_inverse=True)
    order = np.argsort(first)
    return seeds[first[order]], np.argsort(order)[inverse]


def assemble(
    fields: dict[str, Any], key: EdgeType, input_id: Ids, places: Ids, times: Times | None
) -> Paired:
    """Builds the batch of the pairs that are at `input_id`, from the sampled `fields`."""
    for nodes in fields["nodes"].values():
        # As in PyG, both ends of a pair have its number.
        if nodes["batch"] is not None and len(input_id) == 1:
            nodes["batch"].fill(0)
        elif nodes["batch"] is not None and len(input_id):
            nodes["batch"] %= len(input_id)
    fields = fields | {"batch_size": len(input_id), "input_id": input_id, "y": None}
    fields |= {"seed_time": times, "ends": places, "edge_type": key}
    batch: Paired = batch_of(fields, (LinkBatch, TypedLinkBatch))
    return batch
