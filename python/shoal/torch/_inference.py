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
import torch_geometric.loader
from torch_geometric.data import Data
from torch_geometric.nn.models.basic_gnn import BasicGNN

from ..errors import InvalidArgument
from .loader import NeighborLoader


class _AllNodes(torch_geometric.loader.NeighborLoader):  # type: ignore[misc]
    """Batches of all nodes in the order of their ids, however the loader orders or shares them."""

    def __init__(self, loader: NeighborLoader) -> None:
        self._loader, self._plan, self.data = loader, loader._loader.plan, loader.data
        if not isinstance(self.data, Data) or "x" not in self.data:
            raise InvalidArgument("inference reads data.x: give the loader a Data, with graph=")
        if not np.array_equal(self._plan.inputs.seeds, np.arange(self.data.num_nodes)):
            raise InvalidArgument("inference needs all nodes: leave input_nodes out")
        if len(loader._loader.fanouts) != 1:
            raise InvalidArgument("inference goes layer by layer: pass one fanout, such as [-1]")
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
        if loader.world_size == 1 and is_as_given:
            return iter(loader)
        return (loader(self.dataset[first : first + plan.batch_size]) for first in self._firsts)


_plain_inference = BasicGNN.inference


@functools.wraps(_plain_inference)
def _inference(self: Any, loader: Any, *args: Any, **kwargs: Any) -> Any:
    is_ours = isinstance(loader, NeighborLoader)
    return _plain_inference(self, _AllNodes(loader) if is_ours else loader, *args, **kwargs)


BasicGNN.inference = _inference
