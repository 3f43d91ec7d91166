"""Lets the `inference` method of PyG's models, such as `GraphSAGE`, take Shoal's `NeighborLoader`.

That method asserts that its loader is of PyG's class. Shoal's cannot be, because Lightning would
then take it for a `DataLoader` and build it anew. So importing this module wraps the method. The
wrapper leaves every other loader alone.
"""

import functools
from collections.abc import Iterator
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
import torch_geometric.loader
from numpy.typing import NDArray
from torch_geometric.data import Data
from torch_geometric.nn.models.basic_gnn import BasicGNN
from torch_geometric.utils import to_edge_index, to_torch_csr_tensor

from .. import _seeds
from .._checks import Ids
from ..errors import EpochExpired, Erased, InvalidArgument, UnknownNode
from ..graph import Graph, Snapshot
from ._tensors import rows_tensor
from .loader import NeighborLoader


class _AllNodes(torch_geometric.loader.NeighborLoader):  # type: ignore[misc]
    """Batches of the nodes `ids`, in that order, wherever the user's `loader` stands.

    `x` has their features in that order, and each batch's `n_id` has positions in it.

    If `reader` is an epoch of the live graph and expires or loses a node, the rest is read from the
    live graph. Nodes that are newer than `ids` are then left out, and one that has gone has no
    neighbors.
    """

    def __init__(
        self, loader: NeighborLoader, reader: Graph | Snapshot, ids: Ids, x: torch.Tensor
    ) -> None:
        self._given, self._reader, self._ids = loader, reader, ids
        self.data, self.dataset = Data(x=x), range(len(ids))
        self.node_sampler = SimpleNamespace(num_neighbors=loader._loader.fanouts)

    def __len__(self) -> int:
        return -(-len(self._ids) // self._given.batch_size)

    def __iter__(self) -> Iterator[Data]:
        transform, size = self._given.transform, self._given.batch_size
        for step, sampled in enumerate(self._sample()):
            at = np.searchsorted(self._ids, n_id := sampled.n_id.cpu().numpy())
            is_known = torch.from_numpy(self._ids.take(at, mode="clip") == n_id)
            count = sampled.batch_size + sampled.skipped
            data = sampled if is_known.all() else sampled.subgraph(is_known)
            data = data if transform is None or not len(n_id) else transform(data)
            data.n_id = torch.from_numpy(np.searchsorted(self._ids, data.n_id.cpu().numpy()))
            seeds = torch.arange(count) + step * size
            yield data if data.batch_size == count else _with_seeds(data, seeds)

    def _sample(self) -> Iterator[Data]:
        left = self._ids
        while len(left):
            try:
                for data in self._batches(left):
                    left = left[self._given.batch_size :]
                    yield data
            except (EpochExpired, Erased):
                if self._reader is self._given.graph:
                    raise
                self._reader = self._given.graph

    def _batches(self, ids: Ids) -> NeighborLoader:
        loader, inner = self._given, self._given._loader
        has_transform = loader.transform is not None
        batches = NeighborLoader(
            self._reader,
            inner.fanouts,
            ids,
            batch_size=loader.batch_size,
            subgraph_type=loader._subgraph_type,
            features=has_transform and inner.fetcher._features,
            seed=inner.plan.seed,
            retry_for=inner.fetcher.retry_for,
            skip_unknown=_goes_on(loader),
            rank=0,
            world_size=1,
            **inner._options,
            **_reading(loader),
        )
        # Only a transform can use the other attributes of the user's `Data`. It is not compared
        # with the graph again, which may have been written since.
        batches._local = loader._local if has_transform else None
        return batches


def _with_seeds(data: Data, seeds: torch.Tensor) -> Data:
    """A batch of all these seeds, from one that lacks some. Those get no edges."""
    n_id = torch.cat([seeds, data.n_id[data.batch_size :]])
    places = torch.cat(
        [data.n_id[: data.batch_size] - seeds[0], torch.arange(len(seeds), len(n_id))]
    )
    if "adj_t" not in data:
        return Data(n_id=n_id, batch_size=len(seeds), edge_index=places[data.edge_index.cpu()])
    ends, weights = to_edge_index(data.adj_t.cpu())
    adj_t = to_torch_csr_tensor(places[ends], weights, len(n_id))
    return Data(n_id=n_id, batch_size=len(seeds), adj_t=adj_t)


def _reading(loader: NeighborLoader) -> dict[str, Any]:
    fetcher = loader._loader.fetcher
    return {"dtype": fetcher._dtype, "timeout": fetcher._sampling["timeout"]}


def _goes_on(loader: NeighborLoader) -> bool:
    """Whether the loader goes on without a seed that has been erased or has gone idle."""
    inputs = loader._loader.plan.inputs
    is_live = isinstance(loader.graph, Graph)
    return is_live or inputs.skips_unknown or (inputs.are_all and inputs.outlives_erasures)


def _of_data(loader: NeighborLoader, data: Data) -> tuple[_AllNodes, Ids]:
    _require_all(loader._loader.plan.inputs.seeds, ids := np.arange(data.num_nodes))
    return _AllNodes(loader, loader.graph, ids, data.x), ids


def _of_graph(loader: NeighborLoader) -> tuple[_AllNodes, Ids]:
    """Begins with one epoch, since every layer needs the same nodes.

    Also returns where the loader's seeds are among those, of which there may be more by now.
    """
    graph, inputs = loader.graph, loader._loader.plan.inputs
    snapshot = graph if isinstance(graph, Snapshot) else graph.snapshot()
    ids, seeds = np.sort(np.concatenate([np.empty(0, np.int64), *snapshot.ids()])), inputs.seeds
    if isinstance(loader.data, Data):
        _require_all(seeds, np.arange(loader.data.num_nodes))
    elif not inputs.are_all:
        erased = np.setdiff1d(inputs.nodes.remains(surely=False).ids, ids)
        _require_all(seeds[~np.isin(seeds, erased)], ids)
    ids = np.union1d(ids, seeds)
    x = np.concatenate([_features(loader, snapshot, it) for it in _seeds.pages(ids)])
    return _AllNodes(loader, snapshot, ids, rows_tensor(x)), np.searchsorted(ids, seeds)


def _features(loader: NeighborLoader, snapshot: Snapshot, ids: Ids) -> Any:
    """The `x` of some nodes, or zeros for those that have gone.

    If an epoch of the live graph has expired, they are read from the live graph.
    """
    reader: Graph | Snapshot = snapshot
    exists = np.ones(len(ids), np.bool_)
    while True:
        try:
            known: Any = reader.features(ids[exists], **_reading(loader)).x
            break
        except EpochExpired:
            if reader is loader.graph:
                raise
            reader = loader.graph
        except UnknownNode as error:
            if not _goes_on(loader):
                raise
            exists &= ~np.isin(ids, error.ids)
        except Erased:
            # A node was erased during the read. The next one names it.
            if not _goes_on(loader):
                raise
    if exists.all():
        return known
    x = np.zeros((len(ids), known.shape[1]), known.dtype)
    x[exists] = known
    return x


def _require_all(seeds: Ids, ids: Ids) -> None:
    if not np.array_equal(seeds, ids):
        raise InvalidArgument("inference needs all nodes: make a loader without input_nodes")


def _are_erased(loader: NeighborLoader) -> NDArray[np.bool_]:
    """Which of the loader's seeds have been erased by now."""
    inputs = loader._loader.plan.inputs
    are_erased = np.isin(inputs.seeds, inputs.nodes.remains(surely=False).ids)
    if isinstance(loader.graph, Graph) and are_erased.any():  # Some may have been created anew.
        timeout = _reading(loader)["timeout"]
        are_erased[are_erased] = ~_seeds.exist(
            inputs.nodes, inputs.seeds[are_erased], None, timeout
        )
    return are_erased


_plain_inference = BasicGNN.inference


@functools.wraps(_plain_inference)
def _inference(self: Any, loader: Any, *args: Any, **kwargs: Any) -> Any:
    if not isinstance(loader, NeighborLoader):
        return _plain_inference(self, loader, *args, **kwargs)
    if loader.graph._schema.is_typed:
        raise InvalidArgument("PyG's inference knows no types: call the model on each batch")
    if len(loader._loader.fanouts) != 1:
        raise InvalidArgument("inference goes layer by layer: pass one fanout, such as [-1]")
    if loader._loader.plan.inputs.times is not None:
        raise InvalidArgument("inference has one output for each node: leave input_time out")
    has_rows = loader._loader.fetcher.groups and loader.graph.dim
    if isinstance(loader.data, Data) and "x" in loader.data and not has_rows:
        batches, places = _of_data(loader, loader.data)
    else:
        batches, places = _of_graph(loader)
    weight = next(self.parameters(), None)
    if loader.transform is not None and weight is not None:
        # As in PyG, the first layer's input does not pass the transform, which may have widened it.
        batches.data.x = batches.data.x.to(weight.dtype)
    out = _plain_inference(self, batches, *args, **kwargs)
    out = out if len(places) == len(out) else out[places]
    # The rows were read at the start, and nothing that came of an erased node's is handed over.
    out[torch.from_numpy(_are_erased(loader))] = 0
    return out


BasicGNN.inference = _inference
