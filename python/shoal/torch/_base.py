"""What `NeighborLoader` and `LinkNeighborLoader` have in common."""

import gc
import weakref
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
from numpy.typing import ArrayLike
from torch_geometric.data import Data, HeteroData

from .. import _checks, _lag, _seeds
from .._checks import Ids
from .._fetching import Loop, Steps, Totals
from .._inputs import digest
from .._plan import Job, Plan
from ..errors import Error, InvalidArgument
from ..graph import Graph, Snapshot, live_graph
from ..loader import Loader
from ..results import Loaded
from . import _arguments, _balance, _batches, _gpu, _lightning, _presence, _ranks, _same_graph
from ._stores import Local, gathered, store

# The loaders that were made before the process group, in that order, by their ids.
_early = weakref.WeakValueDictionary[int, "BaseLoader"]()


class BaseLoader:
    """Tells a loader's plan about the other ranks, and makes a `Data` of each batch.

    On a graph with types, each `Data` is a `HeteroData`.

    A subclass reads the inputs, and adds its own fields to each `Data`.
    """

    data: Graph | Snapshot | Local
    """What the loader was given."""
    graph: Graph | Snapshot
    """Where the edges and the feature rows come from."""

    def __init__(
        self,
        data: Any,
        graph: Graph | Snapshot | None,
        subgraph_type: Any,
        transform: Callable[[Data], Any] | None,
        delivery: _gpu.Delivery,
    ) -> None:
        data = data if graph is None else gathered(data)
        is_local = isinstance(data, Data | HeteroData)
        if is_local and graph is None:
            raise InvalidArgument(
                "the loader samples from a cluster: also pass graph=shoal.connect(address), or"
                " graph=shoal.torch.import_data(address, data) if the cluster is empty"
            )
        if not isinstance(data, Graph | Snapshot) and not is_local:
            raise InvalidArgument(
                "data must come from shoal.connect() or graph.snapshot(), or be a Data with graph=,"
                f" not a {type(data).__name__}"
            )
        if not is_local and graph is not None:
            raise InvalidArgument("graph= goes with a Data: leave it out")
        if transform is not None and not callable(transform):
            raise InvalidArgument(f"transform must be a function of a Data, not {transform!r}")
        self.data, self.transform = data, transform
        self.graph = data if graph is None else graph
        self._local = data if is_local else None
        self._repeated_edges: _same_graph.RepeatedEdges | None = None
        self._subgraph_type = subgraph_type
        self._delivery = delivery

    def _options(self, given: dict[str, Any], balance: Any, times: str) -> dict[str, Any]:
        """The arguments for the NumPy loader."""
        options = _arguments.loader_options(given, times)
        if self._local is not None:
            time_attr = given.get("time_attr")
            _same_graph.check(self._local, self.graph, time_attr, given.get("weight_attr"))
            self._repeated_edges = _same_graph.RepeatedEdges(self._local, self.graph, time_attr)
        is_directed = given.get("directed", True) and not options.get("induced")
        self._subgraph_type = _arguments.subgraph_type(self._subgraph_type, is_directed)
        options["induced"] = self._subgraph_type == "induced"
        self._is_balanced = _checks.flag("balance", balance)
        if self._is_balanced and options.get("prefetch") is None:
            options["prefetch"] = _balance.PREFETCH
        ranks = {name: options.pop(name, None) for name in ("rank", "world_size")}
        if (ranks["rank"] is None) != (ranks["world_size"] is None):
            raise InvalidArgument("rank and world_size go together: pass both or neither")
        return options if ranks["rank"] is None else options | ranks

    def _wrap(self, loader: Loader, options: dict[str, Any], has_labels: bool = False) -> None:
        self._loader, plan, inputs = loader, loader.plan, loader.plan.inputs
        loader.fetcher.has_own_buffers = self._delivery.pins
        loader.fetcher.device_cache_bytes = self._delivery.cache_bytes
        inputs.may_list_again &= not has_labels
        self.batch_size, self.sampler = plan.batch_size, plan.sampler
        self._comparison: _ranks.Comparison | None = None
        self._given_job = (loader.rank, loader.world_size) if "rank" in options else None
        self._is_on_its_own = "rank" in options and not (
            self._is_balanced and loader.world_size > 1
        )
        plan.compares_nothing &= self._is_on_its_own
        self._publish()

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        if _presence.job()[1] == 1:  # Lightning's `ddp_spawn` hands its loaders over like this.
            _early[id(self)] = self

    @property
    def rank(self) -> int:
        """This trainer's rank."""
        return (self._given_job or _presence.job())[0]

    @property
    def world_size(self) -> int:
        """The number of ranks."""
        return (self._given_job or _presence.job())[1]

    @property
    def batch_sampler(self) -> Any:
        """Lightning calls `batch_sampler.sampler.set_epoch` before each of its epochs."""
        return SimpleNamespace(sampler=self)

    @property
    def dataset(self) -> range:
        """The positions of the inputs."""
        return range(len(self._loader.plan.inputs))

    @property
    def stats(self) -> dict[str, Any]:
        """How the ranks have fared in their latest loop over this loader. It is not a collective.

        `own`, `mean` and `slowest` each give a batch's mean number of `seeds`, the `fetch_ms` that
        it took, and the `waited_ms` that the trainer waited for it. `slowest_rank` is the rank that
        needed the most time for each seed. The other ranks' figures are up to a second old.
        """
        totals = self._comparison.totals() if self._comparison else {}
        totals[self.rank] = own = self._loader.fetcher.totals
        slowest = max(totals, key=lambda rank: totals[rank].fetching / max(totals[rank].seeds, 1))
        return {
            "own": Totals.means([own]),
            "mean": Totals.means(list(totals.values())),
            "slowest": Totals.means([totals[slowest]]),
            "slowest_rank": slowest,
        }

    @property
    def skipped(self) -> int:
        """How many inputs `skip_unknown` has left out so far."""
        return self._loader.skipped

    def __len__(self) -> int:
        """The number of batches in a pass. It is the same on all ranks that share the seeds."""
        return len(self._ready())

    def __iter__(self) -> Iterator[Data]:
        return DataLoop(self, iter(self._ready(surely=True)))

    def __call__(self, index: torch.Tensor | ArrayLike) -> Data:
        """Draws one batch, outside any pass, for these positions among the inputs."""
        return self._finish(self._loader(index))

    def __repr__(self) -> str:
        return f"{type(self).__name__}()"

    def set_epoch(self, number: int) -> None:
        """Sets the number of the next pass, as `DistributedSampler.set_epoch` does."""
        if (trainer := _lightning.fit_loop()) is None:
            self._loader.set_epoch(number)
        else:
            self._ready().plan.set_managed_epoch(number, _lightning.begin_epoch(trainer))

    def state_dict(self) -> dict[str, Any]:
        """The loader's position, in plain values. One rank's state can be loaded on every rank."""
        return self._ready().state_dict()

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Makes the next loop resume at the first batch that had not been returned."""
        self._ready().load_state_dict(state)

    def _mark(self, data: Local, batch: Loaded) -> None:
        """Adds the fields that say which inputs a batch is of."""
        raise NotImplementedError

    def _complete(self, data: Local, batch: Loaded) -> None:
        """Adds the fields that are particular to the kind of loader."""
        raise NotImplementedError

    def _publish(self) -> None:
        """Tells the other ranks of this loader and all earlier ones, if there is a group yet."""
        if _presence.job()[1] == 1:
            _early[id(self)] = self
            return
        if self._is_on_its_own:
            _presence.Presence.show()  # Another rank's loader may be waiting to hear from this one.
            return
        if set(_early) - {id(self)}:
            gc.collect()  # Else a loader that the script has dropped may be left on some ranks.
        for key, loader in list(_early.items()):
            del _early[key]
            with suppress(Error):  # That loader raises it when it is used.
                loader._publish_own()
        self._publish_own()

    def _publish_own(self) -> None:
        if self._is_on_its_own or self._comparison is not None:
            return
        plan, graph = self._loader.plan, live_graph(self.graph)
        inputs, settings = _describe_inputs(plan)
        names = ("batch_size", "shuffle", "drop_last", "locality", "seed", "time_slice")
        settings |= {"balance": self._is_balanced, **{name: getattr(plan, name) for name in names}}
        settings["time_cursors"] = plan.time_cursors
        settings["their graphs"] = str(graph.history)
        settings["split"] = _seeds.splits(plan.sampler)
        local = graph.local_partitions() if plan.locality else []
        epoch = self.graph.epoch if isinstance(self.graph, Snapshot) else graph._client.seen()
        findings = _ranks.Findings(local, epoch, plan.layout())
        plan.join(Job(0, 1))  # `_ready` sets the real job, once the other ranks have answered.
        self._comparison = _ranks.Comparison(inputs, settings, findings, self._loader.fetcher)

    def _ready(self, *, surely: bool = False) -> Loader:
        """Returns the underlying `shoal.Loader`, set up for the ranks that exist now.

        A loader may be made before the process group is, as under Lightning. A loop needs
        `surely`: see `Comparison.deal_alike`.
        """
        if self._comparison and not self._comparison.presence.is_current():
            self._comparison = None
        self._publish()
        if self._is_on_its_own:
            return self._loader
        job, plan = _presence.job(), self._loader.plan
        if self._given_job not in (None, job):
            raise InvalidArgument(
                "with balance=True the ranks talk through torch.distributed: call"
                " init_process_group, and leave rank and world_size out"
            )
        if self._comparison is None:
            plan.join(Job(*job))
            return self._loader
        if plan.job[:2] != job:
            plan.join(self._join(self._comparison))
        self._comparison.deal_alike(live_graph(self.graph), plan.deal_as_of, surely=surely)
        return self._loader

    def _join(self, comparison: _ranks.Comparison) -> Job:
        """Compares this loader with its counterparts on the other ranks."""
        job, verdict, loader = _presence.job(), comparison.verdict(), self._loader
        if verdict == "own" and self._is_balanced:
            raise InvalidArgument(
                "balance=True moves seeds between the ranks: give every rank all the seeds"
            )
        if verdict != "shared":
            return Job(0, 1) if verdict == "alone" else Job(*job, shares_inputs=False)
        hosts, balance = [it.local_partitions for it in comparison.findings], None
        if self._is_balanced:
            balance = _balance.Balance(comparison.name, *job, loader.batch_size, loader.prefetch)
        return Job(*job, hosts=hosts if loader.plan.locality else None, balance=balance)

    def _leave_out_unfetched(self, data: Local) -> None:
        """Removes the `Data`'s own copy of `x`, which is not of the fetched groups' epoch."""
        fetched = self._loader.fetcher.groups
        for of in self.graph._schema.node_types.values() if fetched else ():
            x = of.groups_at(self.graph._epoch).get("x")
            if x and x.dim and (of.name, "x") not in fetched:
                del store(data, of.name)["x"]

    def _finish(self, batch: Loaded) -> Any:
        data = _batches.to_data(batch, self._local, self._subgraph_type == "induced")
        if self._local is not None:
            _batches.leave_out_weights(data, self._local, self.graph._schema)
            _batches.check_edge_ids(data, self._local, live_graph(self.graph).directed)
        if self._repeated_edges is not None:
            self._repeated_edges.check(data)
        self._mark(data, batch)
        merged = _batches.make_bidirectional(data) if self._subgraph_type == "bidirectional" else []
        if self._local is not None:
            _batches.add_local_attributes(data, self._local, merged)
            self._leave_out_unfetched(data)
        self._complete(data, batch)
        self._delivery.deliver(data, batch)
        return data if self.transform is None else self.transform(data)


def _describe_inputs(plan: Plan) -> tuple[Ids, dict[str, Any]]:
    """A number for each of a loader's inputs, and what ranks must have in common to share them."""
    inputs = plan.inputs
    drawn = slice(None) if plan.sampler is None else plan.order(0)
    numbers = inputs.fingerprints()[drawn]
    nodes = f"all nodes {inputs.nodes.node_type}" if inputs.may_list_again else digest(numbers)
    if inputs.times is None:
        times = None
    elif inputs.has_one_time():
        times = str(inputs.times[:1])
    else:
        # Ranks that have split their inputs by time may well have many nodes in common.
        numbers = inputs.dated_fingerprints()[drawn]
        times = digest(numbers)
    return np.ascontiguousarray(numbers), {"their inputs": nodes, "their times": times}


class DataLoop(Steps[Data]):
    """One loop over a loader. Unlike a generator, it can go on after an error."""

    def __init__(self, loader: BaseLoader, loop: Loop) -> None:
        self._loader, self.loop, self._comparison = loader, loop, loader._comparison

    def __len__(self) -> int:
        return len(self._loader)

    def peek(self) -> Data:
        if self._comparison and not self.loop.has_begun:
            self.loop.begin()
            self._comparison.begin_loop()
        if self._comparison:
            self._comparison.ask(self.loop.planned.taken + 1)
        # This comes before the last batch, since a script that counts its steps asks for no more.
        if self._comparison and self.loop.planned.is_closing:
            self._comparison.end_pass(self.loop.planned)
            self._comparison = None
        # A batch that waited in the queue may pass `max_lag` during its transform.
        for _ in range(2):
            batch = self.loop.peek()
            try:
                data: Data = self._loader._finish(batch)
            except StopIteration as error:
                raise RuntimeError("the loader's transform raised StopIteration") from error
            if not self.loop.is_too_stale():
                self.loop.report_lag(data)
                return data
        raise _lag.too_late("fetching and transforming it takes longer")

    def advance(self) -> None:
        self.loop.advance()
