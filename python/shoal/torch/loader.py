"""PyG's `NeighborLoader`, over `shoal.Loader`."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from numpy.typing import ArrayLike
from torch_geometric.data import Data

from ..errors import InvalidArgument
from ..graph import Graph, Snapshot
from ..loader import Loader, LoaderBatch
from ._tensors import rows_tensor

NO_TIME = "Shoal cannot sample as of a time; a snapshot gives the graph as of an epoch"
NO_WORKERS = "native threads fetch ahead in place of workers; set prefetch= instead"
NO_SAMPLER = "use shuffle=, seed=, rank= and world_size= instead"

# PyG's other arguments: the value at which each changes nothing, and why no other is accepted.
UNSUPPORTED: dict[str, tuple[Any, str]] = {
    "batch_sampler": (None, NO_SAMPLER),
    "directed": (True, "a batch holds only the edges that were drawn"),
    "disjoint": (False, "the seeds of a batch share their neighbors"),
    "generator": (None, NO_SAMPLER),
    "input_time": (None, NO_TIME),
    "num_workers": (0, NO_WORKERS),
    "persistent_workers": (False, NO_WORKERS),
    "pin_memory": (False, "pass transform=lambda data: data.pin_memory()"),
    "prefetch_factor": (None, NO_WORKERS),
    "replace": (False, "neighbors are drawn without replacement"),
    "sampler": (None, NO_SAMPLER),
    "subgraph_type": ("directional", "a batch holds only the edges that were drawn"),
    "temporal_strategy": ("uniform", NO_TIME),
    "time_attr": (None, NO_TIME),
    "weight_attr": (None, "neighbors are drawn uniformly"),
}


class NeighborLoader:
    """Yields `torch_geometric.data.Data` over the memory that each batch arrived in.

    Each has PyG's `x`, `edge_index`, `n_id`, `input_id`, `batch_size`, `num_sampled_nodes` and
    `num_sampled_edges`; `y` for the seeds, if there are labels; and `epoch`, `seed`, `lag`,
    `stats` and `padding`, as in `shoal.LoaderBatch`.

    The arguments are `shoal.Loader`'s, under PyG's names. One of PyG's that Shoal does not support
    is refused, unless it has its default value.

    Args:
        data: A graph, or a snapshot of one.
        num_neighbors: How many neighbors each node draws at each hop; -1 for all.
        rank, world_size: By default `torch.distributed`'s, if it is initialized. To give one
            rank all the seeds, pass `rank=0, world_size=1`.
        transform: Applied to each `Data` before it is yielded.
    """

    def __init__(
        self,
        data: Graph | Snapshot,
        num_neighbors: Sequence[int],
        input_nodes: torch.Tensor | ArrayLike | None = None,
        *,
        labels: torch.Tensor | ArrayLike | None = None,
        batch_size: int = 1,
        shuffle: bool = False,
        drop_last: bool = False,
        seed: int = 0,
        rank: int | None = None,
        world_size: int | None = None,
        locality: bool = False,
        prefetch: int = 2,
        features: bool = True,
        timeout: float | None = None,
        transform: Callable[[Data], Data] | None = None,
        **unsupported: Any,
    ) -> None:
        for name, value in unsupported.items():
            _refuse(name, value)
        if transform is not None and not callable(transform):
            raise InvalidArgument(f"transform must be a function of a Data, not {transform!r}")
        rank, world_size = _place_among_ranks(rank, world_size)
        self._loader = Loader(
            data,
            num_neighbors,
            input_nodes,  # type: ignore[arg-type]  # None is refused there, with the reason.
            batch_size=batch_size,
            shuffle=shuffle,
            drop_last=drop_last,
            seed=seed,
            rank=rank,
            world_size=world_size,
            locality=locality,
            prefetch=prefetch,
            features=features,
            timeout=timeout,
        )
        self._labels = None if labels is None else _labels_tensor(labels)
        if self._labels is not None:
            self._loader._check_labels(self._labels.shape)
        self.data, self.transform = data, transform
        self.batch_size, self.rank, self.world_size = batch_size, rank, world_size

    def __len__(self) -> int:
        """Batches in a pass: the same on every rank."""
        return len(self._loader)

    def __iter__(self) -> Iterator[Data]:
        return map(self._to_data, self._loader)

    def set_epoch(self, number: int) -> None:
        """Makes the next loop pass `number`, as `DistributedSampler`'s does. Optional."""
        self._loader.set_epoch(number)

    def state_dict(self) -> dict[str, Any]:
        """Where the run stands, in plain values. Any rank's will do for all."""
        return self._loader.state_dict()

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Makes the next loop go on from the first batch that had not been handed over."""
        self._loader.load_state_dict(state)

    def _to_data(self, batch: LoaderBatch) -> Data:
        input_id = torch.from_numpy(batch.input_id)
        data = Data(
            x=None if batch.x is None else rows_tensor(batch.x),
            edge_index=torch.from_numpy(batch.edge_index),
            y=None if self._labels is None else self._labels[input_id],
            n_id=torch.from_numpy(batch.n_id),
            num_nodes=len(batch.n_id),
            input_id=input_id,
            batch_size=batch.batch_size,
            num_sampled_nodes=batch.num_sampled_nodes,
            num_sampled_edges=batch.num_sampled_edges,
            epoch=batch.epoch,
            seed=batch.seed,
            lag=batch.lag,
            stats=batch.stats,
            padding=batch.padding,
        )
        return data if self.transform is None else self.transform(data)


def _refuse(name: str, value: Any) -> None:
    if name not in UNSUPPORTED:
        raise InvalidArgument(f"shoal.torch.NeighborLoader has no argument {name}: leave it out")
    harmless, reason = UNSUPPORTED[name]
    if type(value) is not type(harmless) or value != harmless:
        raise InvalidArgument(f"{name} is not supported: {reason}")


def _place_among_ranks(rank: int | None, world_size: int | None) -> tuple[int, int]:
    if rank is not None and world_size is not None:
        return rank, world_size
    if rank is not None or world_size is not None:
        raise InvalidArgument("rank and world_size go together: pass both or neither")
    if dist.is_available() and dist.is_initialized():
        return dist.get_rank(), dist.get_world_size()
    return 0, 1


def _labels_tensor(labels: Any) -> torch.Tensor:
    try:
        return labels if isinstance(labels, torch.Tensor) else torch.from_numpy(np.array(labels))
    except (TypeError, ValueError, RuntimeError) as error:
        raise InvalidArgument(f"labels must be a tensor or an array of numbers: {error}") from None
