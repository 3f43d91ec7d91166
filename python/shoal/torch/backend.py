"""A remote backend for PyG's own `NodeLoader` and `LinkLoader`.

    stores = FeatureStore(graph), GraphStore(graph)
    NodeLoader(stores, NeighborSampler(graph, [15, 10]), input_nodes=ids, num_workers=4)

PyG samples first and asks for the rows afterwards, perhaps in another process, and the only thing
that it passes from the one call to the other is the tensor of node ids. So that tensor carries the
sample's epoch, as an attribute, and the feature store reads at it. Pickling a tensor for another
process drops its attributes, which is why the sampler's output puts them back on arrival.

Worker processes are other clients than the trainer's. `_workers` keeps their batches in order, and
`_hand_over` keeps them from being older than what the trainer has seen, or staler than they say.
"""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple, NoReturn

import torch
import torch_geometric.data as pyg
from numpy.typing import ArrayLike
from torch_geometric.sampler import (
    EdgeSamplerInput,
    NegativeSampling,
    NodeSamplerInput,
    SamplerOutput,
)

from .. import _checks, _seeds
from .._lag import Read
from ..errors import InvalidArgument
from ..graph import Graph, Snapshot, live_graph
from ..results import Batch
from ._hand_over import CheckedSampler, Reading
from ._tensors import rows_tensor
from ._workers import Choices


class Origin(NamedTuple):
    """The sample that a tensor of node ids came from."""

    read: Read
    seed: int
    history: str


# What the `Data` gets from its origin.
ORIGIN_FIELDS = ("epoch", "seed", "lag")


class FeatureStore(pyg.FeatureStore):  # type: ignore[misc]
    """The rows, as the attribute `x`.

    Asked with the very tensor that `NeighborSampler` made (`data.n_id`), it answers at that
    sample's epoch, and gives its `epoch`, `seed` and `lag` too. Asked with any other ids, it
    answers as `graph.features` does.
    """

    def __init__(self, graph: Graph | Snapshot) -> None:
        super().__init__()
        self._live = live_graph(graph)
        self.graph = graph

    def get_all_tensor_attrs(self) -> list[pyg.TensorAttr]:
        return [pyg.TensorAttr(group_name=None, attr_name=name) for name in ("x", *ORIGIN_FIELDS)]

    def _get_tensor(self, attr: pyg.TensorAttr) -> Any:
        origin: Origin | None = getattr(attr.index, "shoal_origin", None)
        if origin is not None and attr.attr_name in ORIGIN_FIELDS:
            return origin.seed if attr.attr_name == "seed" else getattr(origin.read, attr.attr_name)
        if attr.attr_name in ORIGIN_FIELDS:
            raise InvalidArgument("these ids are not from a shoal.torch.NeighborSampler: use one")
        _only_x(attr)
        if origin is not None and origin.history != self._live.history:
            raise InvalidArgument(
                "these ids were sampled from another graph or history than this store's, so no"
                " epoch holds both: build the stores and the sampler on the same graph"
            )
        reader = self.graph if origin is None else self._live.snapshot(origin.read.epoch)
        return rows_tensor(reader.features(attr.index).x)

    def _put_tensor(self, tensor: Any, attr: pyg.TensorAttr) -> bool:
        _only_x(attr)
        _writable(self.graph).write(ids=attr.index, x=tensor)
        return True

    def update_tensor(self, tensor: Any, *args: Any, **kwargs: Any) -> bool:
        """The same as `put_tensor`: a row is replaced in one write, and never removed."""
        return bool(self.put_tensor(tensor, *args, **kwargs))

    def _remove_tensor(self, attr: pyg.TensorAttr) -> NoReturn:
        raise InvalidArgument("a row cannot be removed, only replaced: use put_tensor")

    def _get_tensor_size(self, attr: pyg.TensorAttr) -> tuple[int, int]:
        _only_x(attr)
        if attr.index is None:
            raise InvalidArgument("ids are not counted from 0 to a size: pass the ids you mean")
        return len(attr.index), self.graph.dim


class GraphStore(pyg.GraphStore):  # type: ignore[misc]
    """The edges, which can be added to and sampled, but never downloaded whole."""

    def __init__(self, graph: Graph | Snapshot) -> None:
        super().__init__()
        live_graph(graph)
        self.graph = graph

    def get_all_edge_attrs(self) -> list[pyg.EdgeAttr]:
        return [pyg.EdgeAttr(edge_type=None, layout="coo")]

    def _get_edge_index(self, edge_attr: pyg.EdgeAttr) -> NoReturn:
        raise InvalidArgument(
            "the graph is not downloaded: give NodeLoader or LinkLoader a"
            " shoal.torch.NeighborSampler, or write the graph to files with `shoal export`"
        )

    def _put_edge_index(self, edge_index: Any, edge_attr: pyg.EdgeAttr) -> bool:
        if edge_attr.edge_type is not None or edge_attr.layout.value != "coo":
            raise InvalidArgument("edges are added with edge_type=None and layout='coo'")
        _writable(self.graph).write(src=edge_index[0], dst=edge_index[1])
        return True

    def _remove_edge_index(self, edge_attr: pyg.EdgeAttr) -> NoReturn:
        raise InvalidArgument("an edge cannot be removed: import the graph again without it")


class NeighborSampler(CheckedSampler):
    """Samples on the servers.

    Its random seeds come from PyTorch's generator, so `torch.manual_seed` fixes them.

    Args:
        graph: A graph, or a snapshot of one.
        num_neighbors: How many neighbors each node draws at each hop; -1 for all.
        negatives: The ids that `LinkLoader`'s `neg_sampling` draws from, uniformly.
    """

    def __init__(
        self,
        graph: Graph | Snapshot,
        num_neighbors: Sequence[int],
        *,
        negatives: torch.Tensor | ArrayLike | None = None,
    ) -> None:
        live_graph(graph)
        self.graph = graph
        self._choices = Choices()
        self._reading = Reading()
        self.num_neighbors = _checks.fanouts(num_neighbors)
        self._negatives = torch.tensor(
            _checks.ids("negatives", () if negatives is None else negatives)
        )

    def sample_from_nodes(self, index: NodeSamplerInput) -> SamplerOutput:
        _untyped_and_timeless(index)
        return self._sample(index.node, (index.input_id, None))

    def sample_from_edges(
        self, index: EdgeSamplerInput, neg_sampling: NegativeSampling | None = None
    ) -> SamplerOutput:
        _untyped_and_timeless(index)
        src, dst, label = index.row, index.col, index.label
        positives = len(src)
        if neg_sampling is not None:
            negatives = math.ceil(positives * neg_sampling.amount)
            dst = torch.cat([dst, self._draw_negatives(neg_sampling, negatives)])
            if neg_sampling.is_binary():
                src = torch.cat([src, self._draw_negatives(neg_sampling, negatives)])
                label = torch.ones(positives) if label is None else label
                label = torch.cat([label, label.new_zeros(negatives, *label.shape[1:])])

        seeds, ends = torch.cat([src, dst]).unique(return_inverse=True)
        if neg_sampling is None or neg_sampling.is_binary():
            return self._sample(seeds, (index.input_id, ends.view(2, -1), label, None))
        anchor, true, false = ends.tensor_split([positives, 2 * positives])
        false = false.view(positives, -1).squeeze(-1)
        return self._sample(seeds, (index.input_id, anchor, true, false, None))

    def _draw_negatives(self, how: NegativeSampling, count: int) -> torch.Tensor:
        if how.src_weight is not None or how.dst_weight is not None:
            raise InvalidArgument("weights are not supported: repeat an id in negatives= instead")
        if len(self._negatives) == 0:
            raise InvalidArgument("neg_sampling needs ids to draw from: pass negatives=")
        return self._negatives[torch.randint(len(self._negatives), (count,))]

    def _reader(self, seeds: torch.Tensor) -> Graph | Snapshot:
        """What the next batch is read from. Workers must keep the live graph's epochs in order."""
        if isinstance(self.graph, Snapshot):
            return self.graph
        if torch.utils.data.get_worker_info() is None:
            floor = self._reading.floor
            return self.graph if floor is None else self.graph.snapshot(floor)
        # Unlike taking a snapshot, this waits for seeds that another client has only just created.
        self.graph.owner(seeds)
        return self.graph.snapshot(self._choices.agree(self.graph._client.seen()))

    def _sample(self, seeds: torch.Tensor, metadata: tuple[Any, ...]) -> SamplerOutput:
        seed = int(torch.randint(2**63 - 1, ()))
        distinct, places = _seeds.distinct(_checks.ids("seeds", seeds))
        batch = self._reader(seeds).sample(distinct, self.num_neighbors, seed, features=False)
        batch = Batch(**_seeds.repeat_seeds(vars(batch), places))
        read = Read.of(batch.epoch, batch.lag)
        if self._reading.reads is not None:
            self._reading.reads.append(read)
        row, col = torch.from_numpy(batch.edge_index)
        output = _Output(
            node=torch.from_numpy(batch.n_id),
            row=row,
            col=col,
            edge=None,
            num_sampled_nodes=batch.num_sampled_nodes,
            num_sampled_edges=batch.num_sampled_edges,
            metadata=metadata,
        )
        output.origin = output.node.shoal_origin = Origin(read, batch.seed, str(batch.history))
        return output


class _Output(SamplerOutput):  # type: ignore[misc]
    origin: Origin

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state)
        self.node.shoal_origin = self.origin


def _only_x(attr: pyg.TensorAttr) -> None:
    if attr.group_name is not None or attr.attr_name != "x":
        raise InvalidArgument("Shoal holds one attribute: pass group_name=None, attr_name='x'")


def _writable(graph: Graph | Snapshot) -> Graph:
    if not isinstance(graph, Graph):
        raise InvalidArgument("a snapshot cannot be written to: build the store on the graph")
    return graph


def _untyped_and_timeless(index: NodeSamplerInput | EdgeSamplerInput) -> None:
    if index.input_type is not None:
        raise InvalidArgument("node and edge types are not supported: pass None as the type")
    if index.time is not None:
        raise InvalidArgument("sampling as of a time is not supported: use a snapshot")
