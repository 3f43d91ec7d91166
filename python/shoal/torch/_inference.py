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
from torch_geometric.data import Data
from torch_geometric.nn.models.basic_gnn import BasicGNN

from .. import _seeds
from .._checks import Ids
from ..errors import InvalidArgument
from ..graph import Graph, Snapshot
from ._tensors import rows_tensor
from .loader import NeighborLoader


class _AllNodes(torch_geometric.loader.NeighborLoader):  # type: ignore[misc]
    """Batches of the nodes `ids`, in that order, wherever the user's `loader` stands.

    `x` has their features in that order, and each batch's `n_id` has positions in it.
    """

    def __init__(
        self, loader: NeighborLoader, reader: Graph | Snapshot, ids: Ids, x: torch.Tensor
    ) -> None:
        inner, has_transform = loader._loader, loader.transform is not None
        # Only a transform can use the other attributes of the user's `Data`.
        has_data = isinstance(loader.data, Data) and (has_transform or x is loader.data.x)
        self._batches = NeighborLoader(
            reader,
            inner.fanouts,
            ids,
            batch_size=loader.batch_size,
            subgraph_type=loader._subgraph_type,
            transform=loader.transform,
            features=has_transform and inner.fetcher._features,
            seed=inner.plan.seed,
            retry_for=inner.fetcher.retry_for,
            rank=0,
            world_size=1,
            **_reading(loader),
        )
        # The `Data` is not compared with the graph again, which may have been written since.
        self._batches._local = loader._local if has_data else None
        self._ids, self.data, self.dataset = ids, Data(x=x), self._batches.dataset
        self.node_sampler = SimpleNamespace(num_neighbors=inner.fanouts)

    def __len__(self) -> int:
        return len(self._batches)

    def __iter__(self) -> Iterator[Data]:
        for data in self._batches:
            data.n_id = torch.from_numpy(np.searchsorted(self._ids, data.n_id.cpu().numpy()))
            yield data


def _reading(loader: NeighborLoader) -> dict[str, Any]:
    fetcher = loader._loader.fetcher
    return {"dtype": fetcher._dtype, "timeout": fetcher._sampling["timeout"]}


def _of_data(loader: NeighborLoader, data: Data) -> _AllNodes:
    _require_all(loader, ids := np.arange(data.num_nodes))
    return _AllNodes(loader, loader.graph, ids, data.x)


def _of_graph(loader: NeighborLoader) -> tuple[_AllNodes, Ids]:
    """Reads one epoch, since every layer needs the same nodes.

    Also returns where the loader's seeds are among those, of which there may be more by now.
    """
    graph, inputs = loader.graph, loader._loader.plan.inputs
    snapshot = graph if isinstance(graph, Snapshot) else graph.snapshot()
    ids, seeds = _seeds.all_ids(_seeds.Population(snapshot, "")), inputs.seeds
    if isinstance(loader.data, Data):
        _require_all(loader, np.arange(loader.data.num_nodes))
    else:
        _require_all(loader, ids[np.isin(ids, seeds)] if inputs.are_listed else ids)
    x = np.concatenate([snapshot.features(it, **_reading(loader)).x for it in _seeds.pages(ids)])
    return _AllNodes(loader, snapshot, ids, rows_tensor(x)), np.searchsorted(ids, seeds)


def _require_all(loader: NeighborLoader, ids: Ids) -> None:
    if not np.array_equal(loader._loader.plan.inputs.seeds, ids):
        raise InvalidArgument("inference needs all nodes: make a loader without input_nodes")


_plain_inference = BasicGNN.inference


@functools.wraps(_plain_inference)
def _inference(self: Any, loader: Any, *args: Any, **kwargs: Any) -> Any:
    if not isinstance(loader, NeighborLoader):
        return _plain_inference(self, loader, *args, **kwargs)
    if loader.graph.node_types:
        raise InvalidArgument("PyG's inference knows no types: call the model on each batch")
    if len(loader._loader.fanouts) != 1:
        raise InvalidArgument("inference goes layer by layer: pass one fanout, such as [-1]")
    if loader._loader.plan.inputs.times is not None:
        raise InvalidArgument("inference has one output for each node: leave input_time out")
    has_rows = loader._loader.fetcher.groups and loader.graph.dim
    if isinstance(loader.data, Data) and "x" in loader.data and not has_rows:
        return _plain_inference(self, _of_data(loader, loader.data), *args, **kwargs)
    batches, places = _of_graph(loader)
    out = _plain_inference(self, batches, *args, **kwargs)
    return out if len(places) == len(out) else out[places]


BasicGNN.inference = _inference
