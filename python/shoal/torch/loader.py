"""PyG's `NeighborLoader`, over `shoal.Loader`."""

from collections.abc import Callable
from typing import Any

import torch
from numpy.typing import ArrayLike
from torch_geometric.data import Data

from .. import _seeds
from ..errors import InvalidArgument
from ..graph import Graph, Snapshot
from ..loader import Loader
from ..reader import Fanouts
from ..results import Loaded
from . import _arguments, _batches
from ._base import BaseLoader
from ._gpu import Delivery
from ._stores import Local, store
from ._tensors import labels_tensor


class NeighborLoader(BaseLoader):
    """Yields `torch_geometric.data.Data` over the memory that each batch arrived in.

    Each has PyG's `x`, `edge_index`, `n_id`, `input_id`, `batch_size`, `num_sampled_nodes` and
    `num_sampled_edges`, and `epoch`, `seed`, `lag`, `stats`, `padding` and `loss_scale` as in
    `shoal.LoaderBatch`. If the graph has them, `time`, `edge_attr` and `e_id` describe the edges.
    Each group in `features=` is an attribute of its name. A graph with types yields `HeteroData`.

    Args:
        data: A graph or a snapshot. It may also be a `Data` or a `HeteroData`, together with
            `graph=`. Then each batch also gets its part of the other attributes, such as `y`.
        num_neighbors: How many neighbors each node draws at each hop; -1 for all. With types, it
            may be a dict by edge type.
        input_nodes: The seeds, as ids or a mask. By default, all nodes. With types, it is
            `(type, seeds)`, or a type alone for all its nodes.
        input_time: A time for each seed. Each seed then gets a subgraph of its own, with no edge or
            row later than that time, and `batch` says which seed each node belongs to.
        graph: The graph or snapshot that holds the edges and the rows of a `Data`.
        labels: One for each entry of `input_nodes`. A batch's `y` then holds those of its seeds.
        subgraph_type: `"directional"`, `"bidirectional"` to add the reverse of each edge, or
            `"induced"` for every edge among the batch's nodes.
        transform: Applied to each `Data` before it is yielded.
        pin_memory: Whether to receive the tensors in pinned memory, if there is a GPU.
        device: Where to put the tensors. A GPU gets them on a side stream, while the last training
            step is still running, and before `transform` is applied.
        device_cache_bytes: How much of the device's memory this loader may keep hot rows in. Only
            the other rows are then fetched and copied, and `x` is assembled on the device.
        balance: Whether ranks that get their batches slowly take fewer of each step's seeds. Each
            gets from a quarter to one and a half of `batch_size`. Multiply each batch's mean loss
            by `data.loss_scale`, and the step's gradient is the same as with equal batches.
        **kwargs: The other arguments of `shoal.Loader`, and those of PyG and of PyTorch's
            `DataLoader`. One that would change a batch in a way that Shoal does not support raises
            `InvalidArgument`. Without `rank` and `world_size`, the seeds are split among the ranks
            of `torch.distributed` if all of them pass the same seeds.
    """

    def __init__(
        self,
        data: Graph | Snapshot | Local,
        num_neighbors: Fanouts,
        input_nodes: torch.Tensor | ArrayLike | tuple[str, Any] | None = None,
        input_time: torch.Tensor | ArrayLike | None = None,
        *,
        graph: Graph | Snapshot | None = None,
        labels: torch.Tensor | ArrayLike | None = None,
        subgraph_type: Any = "directional",
        transform: Callable[[Data], Any] | None = None,
        # This and `device` each save a blocking copy on the way to a GPU. The gain was not
        # measured, since neither has run on a GPU. They are off because they need one. Turn one on
        # if the GPU waits for its batches. See journal/gpu.md.
        pin_memory: bool = False,
        device: torch.device | str | int | None = None,
        # With room for a fifth of the benchmark's rows, 54% of a batch's were neither fetched nor
        # copied. It is off because it has run only on the CPU, and takes memory from the model. Set
        # it if the GPU waits for its batches. See journal/gpu-cache.md.
        device_cache_bytes: int | None = None,
        # With slow hosts, a job kept 64% and 74% of its free-running rate, and 54% without this. It
        # is off because batches then differ in size, and the loss must be scaled. Turn it on if
        # some hosts get their batches more slowly than others. See journal/balance.md.
        balance: bool = False,
        **kwargs: Any,
    ) -> None:
        delivery = Delivery(pin_memory, device, device_cache_bytes)
        super().__init__(data, graph, subgraph_type, transform, delivery)
        options = self._options(kwargs | {"input_time": input_time}, balance, "input_time")
        (_, self._type), seeds = _seeds.read_type(self.graph, input_nodes)
        are_all = seeds is None
        if are_all and self._local is not None:
            seeds = torch.arange(store(self._local, self._type).num_nodes)
        fanouts = _arguments.fanouts(num_neighbors, self.graph)
        loader = Loader(self.graph, fanouts, (self._type, seeds), **options)
        loader.plan.inputs.are_all = are_all
        self._labels = None if labels is None else labels_tensor("labels", labels)
        if self._labels is not None:
            loader.plan.inputs.check_labels(self._labels.shape)
            if (self._type, "y") in loader.fetcher.groups:
                raise InvalidArgument(
                    "labels= and the group of features named 'y' would both be the batch's y: leave"
                    " one of them out, and index your labels by input_id"
                )
        self._wrap(loader, options, has_labels=labels is not None)

    def _mark(self, data: Local, batch: Loaded) -> None:
        _batches.put(store(data, self._type), batch, ("input_id", "batch_size", "seed_time"))
        if self._type:
            data.input_type = self._type

    def _complete(self, data: Local, batch: Loaded) -> None:
        if self._labels is not None:
            store(data, self._type).y = self._labels[torch.from_numpy(batch.input_id)]
