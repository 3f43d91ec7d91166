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
from collections.abc import Mapping
from typing import Any, NamedTuple, NoReturn

import torch
import torch_geometric.data as pyg
from numpy.typing import ArrayLike
from torch_geometric.sampler import (
    EdgeSamplerInput,
    HeteroSamplerOutput,
    NegativeSampling,
    NodeSamplerInput,
    SamplerOutput,
)

from .. import _checks, _pairs, _seeds
from .._lag import Read
from .._listing import last_erasure
from .._schema import PLAIN_EDGES
from ..errors import InvalidArgument
from ..graph import Graph, Snapshot, live_graph
from ..reader import Fanouts, Features
from ._hand_over import IS_CHECKED_WORKER, SAMPLERS, CheckedSampler, Reading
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
    """The rows, with an attribute for each group of features. `group_name` is the type of node.

    Asked with the very tensor that `NeighborSampler` made (`data.n_id`), it answers at that
    sample's epoch, and gives its `epoch`, `seed` and `lag` too. Asked with any other ids, it
    answers as `graph.features` does.

    Args:
        graph: A graph, or a snapshot of one.
        features: The groups that a loader gets, as for `Graph.sample`. By default, `x`.
    """

    def __init__(self, graph: Graph | Snapshot, features: Features = True) -> None:
        super().__init__()
        self._live = live_graph(graph)
        self.graph = graph
        self._groups = graph._with_groups(features, None, list, graph._names.deadline(None))
        for group in self._groups:
            if group.name in ORIGIN_FIELDS:
                raise InvalidArgument(
                    f"each batch has a field {group.name}, so no group can be called so"
                )

    def get_all_tensor_attrs(self) -> list[pyg.TensorAttr]:
        tables = {group.table for group in self._groups}
        return [
            pyg.TensorAttr(group_name=of.name or None, attr_name=name)
            for of in self.graph._schema.node_types.values()
            for name in (*(it.name for it in of.groups if it.table in tables), *ORIGIN_FIELDS)
        ]

    def _get_tensor(self, attr: pyg.TensorAttr) -> Any:
        return self._read(attr, self.graph)

    def _multi_get_tensor(self, attrs: list[pyg.TensorAttr]) -> list[Any]:
        reader, unsampled = self.graph, [it for it in attrs if _origin(it) is None]
        if isinstance(reader, Graph) and len(unsampled) > 1:
            # Unlike taking a snapshot, this waits for nodes that another client has just created.
            for attr in unsampled:
                reader.owner((self._type_of(attr), attr.index))
            reader = reader.snapshot()
        return [self._read(attr, reader) for attr in attrs]

    def _read(self, attr: pyg.TensorAttr, reader: Graph | Snapshot) -> Any:
        """Reads the ids of a sample at its epoch, and any others from `reader`."""
        origin = _origin(attr)
        if origin is not None and attr.attr_name in ORIGIN_FIELDS:
            return origin.seed if attr.attr_name == "seed" else getattr(origin.read, attr.attr_name)
        if attr.attr_name in ORIGIN_FIELDS:
            raise InvalidArgument("these ids are not from a shoal.torch.NeighborSampler: use one")
        if origin is not None and origin.history != self._live.history:
            raise InvalidArgument(
                "these ids were sampled from another graph or history than this store's, so no"
                " epoch holds both: build the stores and the sampler on the same graph"
            )
        reader = reader if origin is None else self._live.snapshot(origin.read.epoch)
        rows = reader.features((self._type_of(attr), attr.index), features=[attr.attr_name])
        of = self.graph._schema.node_type(attr.group_name)
        namesakes = {it.table for it in of.groups if it.name == attr.attr_name}
        for group in self._groups:
            if group.table in namesakes:
                group.check_successor(of.group(group.name, rows.epoch), "store")
        return rows_tensor(rows.features[attr.attr_name])

    def _type_of(self, attr: pyg.TensorAttr) -> str:
        return self.graph._schema.node_type(attr.group_name).name

    def _put_tensor(self, tensor: Any, attr: pyg.TensorAttr) -> bool:
        of, own = self._type_of(attr), {"ids": attr.index, "features": {attr.attr_name: tensor}}
        _writable(self.graph).write(**({"nodes": {of: own}} if of else own))
        return True

    def update_tensor(self, tensor: Any, *args: Any, **kwargs: Any) -> bool:
        """The same as `put_tensor`: a row is replaced in one write, and never removed."""
        return bool(self.put_tensor(tensor, *args, **kwargs))

    def _remove_tensor(self, attr: pyg.TensorAttr) -> NoReturn:
        raise InvalidArgument("a row cannot be removed, only replaced: use put_tensor")

    def _get_tensor_size(self, attr: pyg.TensorAttr) -> tuple[int, int]:
        if attr.index is None:
            raise InvalidArgument("ids are not counted from 0 to a size: pass the ids you mean")
        deadline = self.graph._names.deadline(None)
        groups = self.graph._with_groups(attr.attr_name, self._type_of(attr), list, deadline)
        return len(attr.index), groups[0].dim


class GraphStore(pyg.GraphStore):  # type: ignore[misc]
    """The edges, which can be added to and sampled, but never downloaded whole."""

    def __init__(self, graph: Graph | Snapshot) -> None:
        super().__init__()
        live_graph(graph)
        self.graph = graph

    def get_all_edge_attrs(self) -> list[pyg.EdgeAttr]:
        keys: list[Any] = self.graph.edge_types
        return [pyg.EdgeAttr(edge_type=key, layout="coo") for key in keys or [None]]

    def _get_edge_index(self, edge_attr: pyg.EdgeAttr) -> NoReturn:
        raise InvalidArgument(
            "the graph is not downloaded: give NodeLoader or LinkLoader a"
            " shoal.torch.NeighborSampler, or write the graph to files with `shoal export`"
        )

    def _put_edge_index(self, edge_index: Any, edge_attr: pyg.EdgeAttr) -> bool:
        if edge_attr.layout.value != "coo":
            raise InvalidArgument("edges are added with layout='coo'")
        key = self.graph._schema.relation(edge_attr.edge_type).key
        own: dict[str, Any] = {"src": edge_index[0], "dst": edge_index[1]}
        _writable(self.graph).write(**(own if key == PLAIN_EDGES else {"edges": {key: own}}))
        return True

    def _remove_edge_index(self, edge_attr: pyg.EdgeAttr) -> NoReturn:
        raise InvalidArgument("an edge cannot be removed: import the graph again without it")


class NeighborSampler(CheckedSampler):
    """Samples on the servers.

    Its random seeds come from PyTorch's generator, so `torch.manual_seed` fixes them.

    Args:
        graph: A graph, or a snapshot of one.
        num_neighbors: How many neighbors each node draws at each hop; -1 for all.
        negatives: The ids that `LinkLoader`'s `neg_sampling` draws from, uniformly. With types, it
            is a dict by type.
    """

    def __init__(
        self,
        graph: Graph | Snapshot,
        num_neighbors: Fanouts,
        *,
        negatives: torch.Tensor | ArrayLike | Mapping[str, Any] | None = None,
    ) -> None:
        live_graph(graph)
        self.graph = graph
        self._choices = Choices()
        self._reading = Reading()
        self._is_of_a_worker = torch.utils.data.get_worker_info() is not None
        SAMPLERS.add(self)
        graph._schema.fanouts(num_neighbors)
        self._grown = graph._schema.grown  # Types that are added later stay out of its batches.
        is_by_type = isinstance(num_neighbors, Mapping)
        self.num_neighbors = num_neighbors if is_by_type else _checks.fanouts(num_neighbors)
        given = negatives if isinstance(negatives, Mapping) else {None: negatives}
        self._negatives = {
            graph._schema.node_type(name).name: torch.tensor(_checks.ids("negatives", ids))
            for name, ids in given.items()
            if ids is not None
        }

    def sample_from_nodes(self, index: NodeSamplerInput) -> Any:
        _timeless(index)
        of = self.graph._schema.node_type(index.input_type).name
        return self._sample({of: index.node}, (index.input_id, None))

    def sample_from_edges(
        self, index: EdgeSamplerInput, neg_sampling: NegativeSampling | None = None
    ) -> Any:
        _timeless(index)
        of_src, _, of_dst = self.graph._schema.relation(index.input_type).key
        src, dst, label = index.row, index.col, index.label
        positives = len(src)
        if neg_sampling is not None:
            negatives = math.ceil(positives * neg_sampling.amount)
            dst = torch.cat([dst, self._draw_negatives(of_dst, neg_sampling, negatives)])
            if neg_sampling.is_binary():
                src = torch.cat([src, self._draw_negatives(of_src, neg_sampling, negatives)])
                label = torch.ones(positives) if label is None else label
                label = torch.cat([label, label.new_zeros(negatives, *label.shape[1:])])

        given = {of_src: torch.cat([src, dst])} if of_src == of_dst else {of_src: src, of_dst: dst}
        found = {name: ids.unique(return_inverse=True) for name, ids in given.items()}
        seeds = {name: ids for name, (ids, _) in found.items()}
        ends = torch.cat([places for _, places in found.values()])
        if neg_sampling is None or neg_sampling.is_binary():
            return self._sample(seeds, (index.input_id, ends.view(2, -1), label, None))
        anchor, true, false = ends.tensor_split([positives, 2 * positives])
        false = false.view(positives, -1).squeeze(-1)
        return self._sample(seeds, (index.input_id, anchor, true, false, None))

    def _draw_negatives(self, node_type: str, how: NegativeSampling, count: int) -> torch.Tensor:
        if how.src_weight is not None or how.dst_weight is not None:
            raise InvalidArgument("weights are not supported: repeat an id in negatives= instead")
        if len(ids := self._negatives.get(node_type, torch.empty(0))) == 0:
            raise InvalidArgument("neg_sampling needs ids to draw from: pass negatives=")
        return ids[torch.randint(len(ids), (count,))]

    def _reader(self, seeds: dict[str, torch.Tensor]) -> Graph | Snapshot:
        """What the next batch is read from. Workers must keep the live graph's epochs in order."""
        if isinstance(self.graph, Snapshot):
            return self.graph
        if torch.utils.data.get_worker_info() is None:
            floor = self._present_reading().floor
            return self.graph if floor is None else self.graph.snapshot(floor)
        is_unknown = self._is_of_a_worker and self._present_reading().reads is None
        if is_unknown or not IS_CHECKED_WORKER.is_set():
            raise InvalidArgument(
                "this worker's batch could be older than what the trainer has written, and nothing"
                " would notice: iterate over a NodeLoader or LinkLoader that holds this sampler, or"
                " use a snapshot or num_workers=0"
            )
        # Unlike taking a snapshot, this waits for seeds that another client has only just created.
        for nodes in seeds.items():
            self.graph.owner(nodes)
        return self.graph.snapshot(self._choices.agree(self.graph._client.seen()))

    def _sample(self, seeds: dict[str, torch.Tensor], metadata: tuple[Any, ...]) -> Any:
        seed = int(torch.randint(2**63 - 1, ()))
        found = {name: _pairs.distinct(_checks.ids("seeds", ids)) for name, ids in seeds.items()}
        distinct = {name: ids for name, (ids, _) in found.items()}
        erased = last_erasure(self.graph) if isinstance(self.graph, Snapshot) else 0
        batch = self._reader(seeds).sample(distinct, self.num_neighbors, seed, features=False)
        schema = self.graph._schema
        later = schema.unasked(self._grown, [schema.node_types[name].table for name in seeds])
        nodes, edges = (
            {key: vars(it) for key, it in parts.items() if key not in later}
            for parts in batch._parts()
        )
        fields = {"nodes": nodes, "edges": edges}
        for name, (_, places) in found.items():
            fields = _seeds.repeat_seeds(fields, name, places)
        read = Read.of(batch.epoch, batch.lag)._replace(erased=erased)
        if (reads := self._present_reading().reads) is not None:
            reads.append(read)

        def each(part: str, value: Any) -> Any:
            return self.graph._schema.by_type({key: value(it) for key, it in fields[part].items()})

        output = (_TypedOutput if self.graph._schema.is_typed else _Output)(
            node=each("nodes", lambda it: torch.from_numpy(it["n_id"])),
            row=each("edges", lambda it: torch.from_numpy(it["edge_index"][0])),
            col=each("edges", lambda it: torch.from_numpy(it["edge_index"][1])),
            edge=each("edges", lambda _: None),
            num_sampled_nodes=each("nodes", lambda it: it["num_sampled_nodes"]),
            num_sampled_edges=each("edges", lambda it: it["num_sampled_edges"]),
            metadata=metadata,
        )
        output.__setstate__({"origin": Origin(read, batch.seed, str(batch.history))})
        return output


class _HasOrigin:
    """A sampler's output whose tensors of node ids know their origin, also after a pickle."""

    node: Any
    origin: Origin

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state)
        for ids in self.node.values() if isinstance(self.node, dict) else [self.node]:
            ids.shoal_origin = self.origin


class _Output(_HasOrigin, SamplerOutput):  # type: ignore[misc]
    pass


class _TypedOutput(_HasOrigin, HeteroSamplerOutput):  # type: ignore[misc]
    pass


def _origin(attr: pyg.TensorAttr) -> Origin | None:
    return getattr(attr.index, "shoal_origin", None)


def _writable(graph: Graph | Snapshot) -> Graph:
    if not isinstance(graph, Graph):
        raise InvalidArgument("a snapshot cannot be written to: build the store on the graph")
    return graph


def _timeless(index: NodeSamplerInput | EdgeSamplerInput) -> None:
    if index.time is not None:
        raise InvalidArgument("sampling as of a time is not supported: use a snapshot")
