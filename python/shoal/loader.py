"""Passes over a set of seeds, with the next batches fetched while the trainer works.

A loader checks its arguments and joins two parts: `_plan` says what each step holds, and
`_fetching` gets it. The PyTorch loaders use the same two.
"""

from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import Any, Literal

from numpy.typing import ArrayLike

from . import _checks, _native, _prefetch, _seeds
from ._fetching import Fetcher, Loop
from ._inputs import Nodes
from ._links import Links, Pairs
from ._plan import Job, Plan, Step
from .errors import InvalidArgument, OtherHistory, Unavailable
from .graph import Graph, Snapshot, live_graph
from .reader import REFRESH_SECONDS, Fanouts, Features
from .results import Loaded

# In version 1, the ranks' shares changed from pass to pass.
STATE_VERSION = 2


class Loader:
    """Batches over `input_nodes`, in NumPy arrays. Each `for` loop is one pass.

    It yields `LoaderBatch`, or `TypedLoaderBatch` on a graph with types.

    No batch is older than an epoch that `graph` has seen, through this loader or in any other way.
    On a pinned snapshot a whole run repeats exactly.

    Args:
        graph: A graph, or a snapshot of one.
        fanouts: How many neighbors each node draws at each hop; -1 for all. See `Graph.sample`.
        input_nodes: The seeds: ids, which may repeat, or a boolean mask over the ids from 0. By
            default, every node that the graph has when the loader is made. On a graph with types
            it is `(type, seeds)`, or a type alone for all its nodes.
        input_time: A time for each seed, as of which it is sampled.
        time_window, temporal_strategy, disjoint, induced, features: As for `Graph.sample`. On a
            graph with types, `time_window` defaults to half the shortest window among the
            relations that are sampled.
        weight_attr: As for `Graph.sample`.
        allow_erased: As for `Graph.sample`. It also draws another negative for an erased one. Only
            `skip_unknown` leaves out a seed that `input_nodes` names.
        skip_unknown: Leaves out of a batch the seeds that the graph does not have, or did not have
            yet at their time. `skipped` counts them, on each batch and on the loader.
        labels: One label for each entry of `input_nodes`.
        batch_size: Seeds in a batch.
        shuffle: Whether each pass takes the seeds in a new order.
        sampler: In place of `shuffle`, yields the positions in `input_nodes` that make a pass, as
            PyTorch's `WeightedRandomSampler` does.
        time_slice: A length of time, such as `"1d"`. Each pass then takes the seeds slice by
            slice, in order of `input_time`, and `shuffle` or `sampler` orders each slice.
        time_cursors: With `time_slice`, cuts the slices into this many runs with equal numbers of
            seeds. Each run moves forward, and every step has an equal share of each, counted over
            all ranks. The default is 4 with `shuffle`, since one makes a worse model, and else 1.
        drop_last: Whether to leave out a last batch that is not full.
        seed: Fixes the order and the draws of every pass. All ranks must pass the same.
        rank, world_size: This trainer's place among those that share the seeds. Each gets the same
            number of seeds: a rank that would be one short repeats another's seed (see `padding`).
        locality: True gives each rank the seeds of few partitions, so that fewer rows cross the
            network. "community" also takes each batch from one community of its partition.
        prefetch: How many batches to fetch ahead, each on a thread. No more are ever held. By
            default from 2 to 64: as many as the trainer needs, and as fit its cores and 4 GiB.
        dtype: `"bfloat16"`, `"float16"` or `"float8_e4m3fn"` has the servers round `x` to that
            type. The first value that reaches its limit gives a `ClampWarning`.
        timeout: Seconds that fetching a batch may take, in place of the connection's.
        retry_for: Seconds for which a batch that fails with `Unavailable` is tried again, with a
            `RetryWarning`, before the error is raised.
    """

    def __init__(
        self,
        graph: Graph | Snapshot,
        fanouts: Fanouts,
        input_nodes: ArrayLike | tuple[str, Any] | Links | None = None,
        *,
        input_time: Any = None,
        time_window: Any = None,
        temporal_strategy: str = "uniform",
        weight_attr: str | None = None,
        # This keeps the seeds' neighborhoods apart. The gain was not measured. It is off, as in
        # PyG, because seeds that share nodes make a smaller batch. Turn it on for a model that
        # needs one subgraph for each seed. See journal/time.md.
        disjoint: bool = False,
        # This gives a model every edge among a batch's nodes. The gain was not measured. It is off,
        # as in PyG, because it reads every node's whole list. Turn it on for a model that is deeper
        # than its sample. See journal/typed-import.md.
        induced: bool = False,
        # This lets a pin be trained on after an erasure. It is off because the batch then has other
        # bytes than it had. Turn it on if a few missing nodes do no harm. See journal/erasing.md.
        allow_erased: bool = False,
        # This lets a pass go on past seeds that do not exist. The gain was not measured. It is off
        # because it would hide wrong ids. Turn it on if seeds can go idle, or can be newer than
        # their times. See journal/bugs/padding_hides_a_real_seed.md.
        skip_unknown: bool = False,
        labels: ArrayLike | None = None,
        batch_size: int = 1,
        # A new order for each pass helps training, by how much was not measured. It is off, as in
        # PyTorch, so that results line up with the seeds. Turn it on to train. See
        # journal/loader.md.
        shuffle: bool = False,
        sampler: Iterable[int] | None = None,
        # If the old rows do not fit in the servers' memory, this lets them load each slice ahead.
        # It is off because a batch is then no longer a random sample of all seeds. Turn it on if
        # `batch.stats["disk_reads"]` is high. journal/time-slices.md has the gain.
        time_slice: Any = None,
        time_cursors: int | None = None,
        # This gives every batch the same number of seeds. The gain was not measured. It is off, as
        # in PyTorch, because it leaves seeds out. Turn it on if a small batch upsets the model. It
        # has no journal entry of its own: journal/loader.md covers passes.
        drop_last: bool = False,
        seed: int = 0,
        rank: int = 0,
        world_size: int = 1,
        # In a replay, a lone trainer fetched 90 MB for a shuffled batch, 58 MB with True and 50 MB
        # with "community". It is off because a batch is then no longer a random sample of all
        # seeds. Turn it on if the network limits training, and compare the model's score. See
        # journal/communities.md.
        locality: bool | Literal["community"] = False,
        prefetch: int | None = None,
        features: Features = True,
        # On 64 machines, 16-bit rows gave 1.86 times the batches, and on one machine 1.09 times.
        # The examples' scores moved by less than 0.001. It is off because it rounds the stored
        # values. Set it if the network limits training. See journal/narrow-rows.md,
        # benchmarks/full-size and benchmarks/one-machine.
        dtype: Any = None,
        timeout: float | None = None,
        # Retries let a job outlast an outage. The gain was not measured. They are off so that a
        # call ends by its deadline. Set this for long jobs that nobody watches. It has no journal
        # entry of its own: journal/loader.md covers fetching.
        retry_for: float | None = None,
    ) -> None:
        self._live = live_graph(graph)
        self.graph, by_relation = graph, graph._schema.fanouts(fanouts)
        self.fanouts = fanouts if isinstance(fanouts, Mapping) else _checks.fanouts(fanouts)
        world_size = _checks.integer("world_size", world_size, 1, _checks.MAX_INT32)
        job = Job(_checks.integer("rank", rank, 0, world_size - 1), world_size)
        if prefetch is not None:
            prefetch = _checks.integer("prefetch", prefetch, 1, _native.MAX_PREFETCH)
        dtype, timeout = _checks.dtype(dtype), _checks.seconds("timeout", timeout)
        retry_for = _checks.seconds("retry_for", retry_for, zero=True) or 0.0
        features = _copied(features)
        if not isinstance(features, bool):
            # Another client may have replaced a group of that name.
            with suppress(Unavailable):
                graph._refresh(REFRESH_SECONDS)
        groups = graph._with_groups(features, None, list, graph._names.deadline(timeout))
        # All that decides a batch's contents, but for its seeds and the groups of features.
        self._options: dict[str, Any] = {
            "time_window": time_window,
            "temporal_strategy": temporal_strategy,
            "weight_attr": weight_attr,
            "disjoint": disjoint,
            "induced": induced,
            "allow_erased": allow_erased,
        }
        sampling = graph._sampling(fanouts, input_time is not None, **self._options)
        sampling["timeout"] = timeout
        if input_time is not None and time_window is None:
            sampling["time_window"] = _default_time_window(graph, by_relation, timeout)
        kind: type[Nodes] = Pairs if isinstance(input_nodes, Links) else Nodes
        inputs = kind(
            graph,
            input_nodes,
            input_time=input_time,
            labels=labels,
            disjoint=sampling["disjoint"],
            skip_unknown=_checks.flag("skip_unknown", skip_unknown),
            allow_erased=sampling["allow_erased"],
            timeout=timeout,
        )
        sampling["just_before"] = inputs.is_just_before
        self.plan = Plan(
            inputs,
            job,
            batch_size=batch_size,
            shuffle=shuffle,
            sampler=sampler,
            drop_last=drop_last,
            seed=seed,
            locality=locality,
            time_slice=time_slice,
            time_cursors=time_cursors,
        )
        depth = _prefetch.Depth(prefetch)
        self.fetcher = Fetcher(inputs, sampling, features, groups, dtype, depth, retry_for)

    @property
    def batch_size(self) -> int:
        """Seeds in a batch."""
        return self.plan.batch_size

    @property
    def rank(self) -> int:
        """This trainer's rank."""
        return self.plan.job.rank

    @property
    def world_size(self) -> int:
        """The number of ranks."""
        return self.plan.job.world_size

    @property
    def prefetch(self) -> int:
        """How many batches are fetched ahead at present."""
        return self.fetcher.depth.batches

    @property
    def skipped(self) -> int:
        """How many inputs `skip_unknown` has left out so far."""
        return self.fetcher.skipped

    def __len__(self) -> int:
        """The number of batches in a pass. It is the same on all ranks that share the seeds."""
        return len(self.plan)

    def __iter__(self) -> Loop:
        return Loop(self.plan, self.fetcher)

    def __call__(self, index: ArrayLike) -> Loaded:
        """Draws one batch, outside any pass, for these positions in `input_nodes`."""
        positions = _seeds.positions("index", index, len(self.plan.inputs))
        return self.fetcher.fetch(Step(positions, _checks.seed(None)))

    def set_epoch(self, number: int) -> None:
        """Sets the number of the next pass, from 0, as `DistributedSampler.set_epoch` does.

        Without it, each loop is the next pass. Ranks need it, or `in_step`, to save a state in the
        middle of a shuffled pass. It has nothing to do with the graph's epochs.
        """
        self.plan.course.set_pass(_checks.integer("the number of a pass", number))

    def state_dict(self) -> dict[str, Any]:
        """The loader's position, in plain values. One rank's state can be loaded on every rank."""
        epoch = {"graph": self._live.history.mark, "epoch": self.fetcher.min_epoch}
        return {"version": STATE_VERSION, **self.plan.state(), **epoch}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Makes the next loop resume at the first batch that had not been returned."""
        if not isinstance(state, Mapping) or state.get("version") not in (1, STATE_VERSION):
            raise InvalidArgument("this is not what state_dict() returns in this version of Shoal")
        is_dealt_anew = self.plan.sampler is not None or (self.plan.shuffle and state["pass"])
        if state["version"] == 1 and state["batch"] and self.plan.is_shared and is_dealt_anew:
            raise InvalidArgument(
                "an earlier release dealt this pass among the ranks in another way: in place of"
                f" loading the state, start a whole pass with set_epoch({state['pass']})"
            )
        is_same_history = self._still_has(state["graph"])
        self.plan.restore(state)
        if is_same_history:
            self.fetcher.min_epoch = max(self.fetcher.min_epoch, state["epoch"])

    def _still_has(self, mark: str) -> bool:
        """Whether the graph has the epochs that it had when a state with this mark was saved."""
        at = self.graph.epoch if isinstance(self.graph, Snapshot) else None
        try:
            self._live.snapshot(at, history=mark)
        except OtherHistory:
            return False
        return True


def _copied(features: Any) -> Any:
    """The argument `features`, safe from what the caller does to its own lists later."""
    if isinstance(features, Mapping):
        return {name: _copied(own) for name, own in features.items()}
    is_list = isinstance(features, Iterable) and not isinstance(features, str)
    return list(features) if is_list else features


def _default_time_window(
    graph: Graph | Snapshot, fanouts: list[tuple[int, list[int]]], timeout: float | None
) -> int | None:
    """By the windows of a snapshot's epoch, or of the newest."""
    if not graph._schema.is_typed:
        return None
    graph._client.advance_to(graph._schema.grown)
    snapshot = graph if isinstance(graph, Snapshot) else graph.snapshot(timeout=timeout)
    return graph._schema.default_time_window(fanouts, graph._client.rules(snapshot.epoch)[1])
