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
from ..graph import Snapshot
from ._tensors import rows_tensor
from .loader import NeighborLoader


class _AllNodes(torch_geometric.loader.NeighborLoader):  # type: ignore[misc]
    """Batches of all nodes in the order of their ids, however the loader orders or shares them.

    `x` has their features in that order, and each batch's `n_id` has positions in it.
    """

    def __init__(self, loader: NeighborLoader, x: torch.Tensor) -> None:
        self._loader, self._plan, self.data = loader, loader._loader.plan, Data(x=x)
        self.dataset = loader.dataset
        self.node_sampler = SimpleNamespace(num_neighbors=loader._loader.fanouts)
        self._firsts = self.dataset[:: loader.batch_size]

    def __len__(self) -> int:
        return len(self._firsts)

    def __iter__(self) -> Iterator[Data]:
        loader, plan = self._loader, self._plan
        is_as_given = plan.sampler is None and not (
            plan.shuffle or plan.locality or plan.drop_last or plan.time_slice
        )
        in_order = (loader(self.dataset[first : first + plan.batch_size]) for first in self._firsts)
        for data in loader if loader.world_size == 1 and is_as_given else in_order:
            if not isinstance(loader.data, Data):
                data.n_id = torch.from_numpy(
                    np.searchsorted(plan.inputs.seeds, data.n_id.cpu().numpy())
                )
            yield data


def _of_data(loader: NeighborLoader, data: Data) -> _AllNodes:
    _require_all(loader, np.arange(data.num_nodes))
    return _AllNodes(loader, data.x)


def _of_graph(loader: NeighborLoader) -> tuple[_AllNodes, Ids]:
    """Reads one epoch, since every layer needs the same nodes.

    Also returns where the loader's seeds are among those, of which there may be more by now.
    """
    graph, inner = loader.graph, loader._loader
    snapshot = graph if isinstance(graph, Snapshot) else graph.snapshot()
    ids, seeds = _seeds.all_ids(_seeds.Population(snapshot, "")), inner.plan.inputs.seeds
    if isinstance(loader.data, Data):
        _require_all(loader, np.arange(loader.data.num_nodes))
    else:
        _require_all(loader, ids[np.isin(ids, seeds)] if inner.plan.inputs.are_listed else ids)
    if inner.plan.inputs.times is not None:
        raise InvalidArgument("inference has one output for each node: leave input_time out")
    dtype, timeout = inner.fetcher._dtype, inner.fetcher._sampling["timeout"]
    x = np.concatenate(
        [snapshot.features(page, dtype=dtype, timeout=timeout).x for page in _seeds.pages(ids)]
    )
    # Only a transform can use the other attributes of the user's `Data`.
    has_data = isinstance(loader.data, Data) and loader.transform is not None
    alone = NeighborLoader(
        loader.data if has_data else snapshot,
        inner.fanouts,
        ids,
        batch_size=loader.batch_size,
        subgraph_type=loader._subgraph_type,
        transform=loader.transform,
        features=loader.transform is not None,
        graph=snapshot if has_data else None,
        dtype=dtype,
        timeout=timeout,
        seed=inner.plan.seed,
        retry_for=inner.fetcher.retry_for,
        rank=0,
        world_size=1,
    )
    return _AllNodes(alone, rows_tensor(x)), np.searchsorted(ids, seeds)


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
    fetches_x = any(it.name == "x" and it.dim for it in loader._loader.fetcher.groups.values())
    if isinstance(loader.data, Data) and "x" in loader.data and not fetches_x:
        return _plain_inference(self, _of_data(loader, loader.data), *args, **kwargs)
    batches, places = _of_graph(loader)
    out = _plain_inference(self, batches, *args, **kwargs)
    return out if len(places) == len(out) else out[places]


BasicGNN.inference = _inference
