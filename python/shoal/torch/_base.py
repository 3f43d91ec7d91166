"""What `NeighborLoader` and `LinkNeighborLoader` have in common."""

from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy as np
import torch
from numpy.typing import ArrayLike
from torch_geometric.data import Data

from .._checks import Ids
from ..errors import InvalidArgument
from ..graph import Graph, Snapshot
from ..loader import Loader, digest
from ..results import LoaderBatch
from . import _arguments, _batches, _gpu, _ranks, _same_graph


class BaseLoader:
    """Wraps a NumPy loader. A subclass makes that loader, and adds its own fields to each batch."""

    data: Graph | Snapshot | Data
    """What the loader was given."""
    graph: Graph | Snapshot
    """Where the edges and the feature rows come from."""
    batch_sampler = None
    """Lightning reads this from any loader that has a `sampler`."""

    def __init__(
        self,
        data: Any,
        graph: Graph | Snapshot | None,
        subgraph_type: Any,
        transform: Callable[[Data], Any] | None,
        pin_memory: bool,
        device: Any,
    ) -> None:
        if isinstance(data, Data) and graph is None:
            raise InvalidArgument(
                "the loader samples from a cluster: also pass graph=shoal.connect(address), or"
                " graph=shoal.torch.import_data(address, data) if the cluster is empty"
            )
        if not isinstance(data, Graph | Snapshot | Data):
            raise InvalidArgument(
                "data must come from shoal.connect() or graph.snapshot(), or be a Data with graph=,"
                f" not a {type(data).__name__}. Node and edge types are not supported"
            )
        if not isinstance(data, Data) and graph is not None:
            raise InvalidArgument("graph= goes with a Data: leave it out")
        if transform is not None and not callable(transform):
            raise InvalidArgument(f"transform must be a function of a Data, not {transform!r}")
        self.data, self.transform = data, transform
        self.graph = data if graph is None else graph
        self._local = data if isinstance(data, Data) else None
        if self._local is not None:
            _same_graph.check(self._local, self.graph)
        self._is_bidirectional = _arguments.is_bidirectional(subgraph_type)
        self._delivery = _gpu.Delivery(pin_memory, device)

    def _wrap(self, loader: Loader, options: dict[str, Any]) -> None:
        self._loader = loader
        self.batch_size, self.sampler = loader.batch_size, loader.sampler
        self.dataset = range(len(loader._seeds))
        self._comparison: _ranks.Comparison | None = None
        self._is_told_its_rank = "rank" in options
        self._publish()

    def _options(self, given: dict[str, Any]) -> dict[str, Any]:
        """The arguments for the NumPy loader."""
        options = _arguments.loader_options(given)
        ranks = {name: options.pop(name, None) for name in ("rank", "world_size")}
        if (ranks["rank"] is None) != (ranks["world_size"] is None):
            raise InvalidArgument("rank and world_size go together: pass both or neither")
        return options if ranks["rank"] is None else options | ranks

    @property
    def rank(self) -> int:
        """This trainer's rank."""
        return self._loader.rank if self._is_told_its_rank else _ranks.job()[0]

    @property
    def world_size(self) -> int:
        """The number of ranks."""
        return self._loader.world_size if self._is_told_its_rank else _ranks.job()[1]

    @property
    def skipped(self) -> int:
        """How many inputs `skip_unknown` has left out so far."""
        return self._loader.skipped

    def __len__(self) -> int:
        """The number of batches in a pass. It is the same on all ranks that share the seeds."""
        return len(self._ready())

    def __iter__(self) -> Iterator[Data]:
        batches = iter(self._ready())
        if self._comparison is not None:
            self._comparison.begin_pass()
        return _Pass(self, batches)

    def __call__(self, index: torch.Tensor | ArrayLike) -> Data:
        """Draws one batch, outside any pass, for these positions among the inputs."""
        return self._finish(self._loader(index))

    def __repr__(self) -> str:
        return f"{type(self).__name__}()"

    def set_epoch(self, number: int) -> None:
        """Sets the number of the next pass, as `DistributedSampler.set_epoch` does. Optional."""
        self._loader.set_epoch(number)

    def state_dict(self) -> dict[str, Any]:
        """The loader's position, in plain values. One rank's state can be loaded on every rank."""
        return self._ready().state_dict()

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Makes the next loop resume at the first batch that had not been returned."""
        self._ready().load_state_dict(state)

    def _inputs(self) -> Ids:
        """A number for each input, by which ranks tell whether they have the same ones."""
        seeds, times = self._loader._seeds, self._loader._times
        return seeds if times is None else seeds * 0x369DEA0F31A53F85 + times

    def _complete(self, data: Data) -> None:
        """Adds the fields that are particular to the kind of loader."""
        raise NotImplementedError

    def _publish(self) -> None:
        """Shows the other ranks this loader's inputs, once there is a process group."""
        if self._is_told_its_rank or self._comparison is not None or _ranks.job()[1] == 1:
            return
        loader, inputs = self._loader, self._inputs()
        if loader.sampler is not None:
            inputs = inputs[loader._order(0)]
        names = ("batch_size", "shuffle", "drop_last", "locality", "seed")
        settings = {"their inputs": digest(inputs)} | {n: getattr(loader, n) for n in names}
        local = loader._live.local_partitions() if loader.locality else []
        self._comparison = _ranks.Comparison(np.ascontiguousarray(inputs), settings, local)

    def _ready(self) -> Loader:
        """The NumPy loader, dealing for the ranks that exist now.

        A loader may be made before the process group is, as under Lightning.
        """
        if not self._is_told_its_rank:
            job, loader = _ranks.job(), self._loader
            if self._comparison and (self._comparison.rank, self._comparison.world_size) != job:
                self._comparison = None
            self._publish()
            loader._shares_seeds = self._comparison is None or self._comparison.is_shared()
            loader._hosts = self._comparison.hosts if self._comparison and loader.locality else None
            loader.rank, loader.world_size = job
        return self._loader

    def _finish(self, batch: LoaderBatch) -> Any:
        data = _batches.to_data(batch)
        if self._is_bidirectional:
            _batches.make_bidirectional(data)
        if self._local is not None:
            _batches.add_local_attributes(data, self._local)
        self._complete(data)
        self._delivery.deliver(data, batch)
        return data if self.transform is None else self.transform(data)


class _Pass(Iterator[Data]):
    """One loop over a loader. Unlike a generator, it can go on after an error."""

    def __init__(self, loader: BaseLoader, batches: Iterator[LoaderBatch]) -> None:
        self._loader, self._batches = loader, batches

    def __len__(self) -> int:
        return len(self._loader)

    def __next__(self) -> Data:
        if (batch := next(self._batches, None)) is not None:
            return self._loader._finish(batch)
        if self._loader._comparison is not None:
            self._loader._comparison.end_pass()
        raise StopIteration
