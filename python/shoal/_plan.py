"""Plans a loader's passes: which inputs each step has.

`_dealing` gives each rank its share of the inputs, the same in every pass, and each batch's
random seed is derived from its place. So all of a loader's state is a place, which `_course` keeps.
Whatever stops a pass (an error, Ctrl-C, `fork`, a restart), the loader recovers by fetching again
from that place.

With a `Balance`, the ranks hand inputs to each other within each step. A step as a whole still has
the same inputs, so the state is the same with and without one.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Literal, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from . import _checks, _cursors, _dealing, _native, _seeds, _times
from ._checks import Ids
from ._course import Course, Place, Progress
from ._inputs import Nodes, digest
from ._listing import Extent, last_erasure
from ._outlook import Outlook
from ._swaps import refuse_a_swapped_graph
from .errors import InvalidArgument
from .graph import Graph, Snapshot, live_graph

# The parts of a deal that do not depend on the inputs.
SETTINGS = ("batch_size", "shuffle", "drop_last", "world_size")
OWN = "each rank's own"
ALL = slice(None)
LOST_NODES = ". To resume in mid-pass on a graph that loses nodes, pass input_nodes or a pin"


class Timing(NamedTuple):
    """What a rank measured of one batch, in seconds."""

    fetching: float
    """From asking for the batch until it had arrived."""
    waiting: float
    """How long the trainer waited for it."""
    training: float | None
    """How long the trainer had spent on the batch before, if this pass had one."""


class Sizes(Protocol):
    """How many inputs the ranks agree to take in the steps of one pass."""

    def of(self, step: int) -> list[int]:
        """The size of each rank's batch in a full step."""

    def report(self, step: int, size: int, timing: Timing) -> None:
        """Tells the others how this rank fared in a step."""


class Balance(Protocol):
    """A way for the ranks to agree on unequal batches."""

    def begin(self, number: int, full_steps: int, length: int) -> Sizes:
        """The sizes for pass `number`. The first `full_steps` of its `length` steps are full."""


class Job(NamedTuple):
    """The ranks that use a loader."""

    rank: int
    world_size: int
    shares_inputs: bool = True
    """False if each rank has been given inputs of its own."""
    hosts: list[list[int]] | None = None
    """The partitions on each rank's host, if the ranks have told each other."""
    balance: Balance | None = None


class Step(NamedTuple):
    """One rank's part in one step."""

    positions: Ids
    """Its positions among the inputs."""
    seed: int
    padding: int = 0
    weight: float | None = None
    """If the batches are unequal, `loss_scale` is this times the batch's number of inputs."""


class Plan:
    """The passes of one loader. The arguments are the loader's."""

    def __init__(
        self,
        inputs: Nodes,
        job: Job,
        *,
        batch_size: int,
        shuffle: bool,
        sampler: Iterable[int] | None,
        drop_last: bool,
        seed: int,
        locality: bool | Literal["community"],
        time_slice: Any = None,
        time_cursors: int | None = None,
    ) -> None:
        self.inputs, self.course = inputs, Course()
        self.batch_size = _checks.integer("batch_size", batch_size, 1)
        self.shuffle = _checks.flag("shuffle", shuffle)
        self.sampler: Any = sampler
        if sampler is not None:
            _seeds.check_sampler(sampler)
            if shuffle:
                raise InvalidArgument("sampler decides the order: leave shuffle out")
        self.drop_last = _checks.flag("drop_last", drop_last)
        self.seed = _checks.integer("seed", seed)
        if not isinstance(locality, bool | np.bool_) and locality != "community":
            raise InvalidArgument(f'locality must be True, False or "community", not {locality!r}')
        self.locality = locality if isinstance(locality, str) else bool(locality)
        self.time_slice = _times.slice_length(
            time_slice, inputs.times is not None, inputs.graph.time_unit
        )
        has_slices = self.time_slice is not None
        self.time_cursors = _cursors.number(time_cursors, has_slices, self.shuffle)
        self._are_cursors_chosen = time_cursors is not None
        # Whether it has resumed a job that began before there were cursors, and so keeps to one.
        self._is_before_cursors = False
        inputs.may_list_again &= sampler is None
        self.join(job)
        if self.is_shared and inputs.may_list_again and last_erasure(inputs.graph):
            # Ranks that start on either side of an erasure must list the same nodes.
            inputs.list_again(roll := inputs.nodes.roll(), roll.whole(since=0))
        self._read_communities(inputs.graph)
        if self.is_shared:
            self._refuse_a_deal_that_may_change()
        # Only ranks that are given `rank=` are known by now. Others compare their graphs.
        self.compares_nothing, self._has_started = job.world_size > 1, False
        # If a pass is resumed part of the way through, the state that it is resumed from. The pass
        # must go on with the same shares, even if the ranks are now on other hosts.
        self._resumed: Mapping[str, Any] = {}
        # If its seeds are all nodes, those that the graph had as it began, and at each resume.
        self._listings: list[Ids] = []
        self._managed_epoch: int | None = None

    def join(self, job: Job) -> None:
        """Says which ranks use the loader. A sampler's own split among them is not split again."""
        self.job = job._replace(shares_inputs=False) if _seeds.splits(self.sampler) else job
        self.course.has_peers = self.inputs.has_peers = job.world_size > 1

    @property
    def is_shared(self) -> bool:
        """Whether the inputs are dealt among several ranks."""
        return self.job.world_size > 1 and self.job.shares_inputs

    def __len__(self) -> int:
        """The number of steps in a pass."""
        count = len(self.inputs if self.sampler is None else self.sampler)
        return self.steps_for(-(-count // self.job.world_size) if self.job.shares_inputs else count)

    def steps_for(self, share: int) -> int:
        """The number of steps in which a rank takes `share` inputs."""
        return share // self.batch_size if self.drop_last else -(-share // self.batch_size)

    @property
    def has_sampler_with_epochs(self) -> bool:
        """Whether the script may change the sampler's order until a loop begins."""
        return hasattr(self.sampler, "set_epoch")

    def set_managed_epoch(self, number: int, goes_on: bool) -> None:
        """Begins an epoch of a framework, which has told the sampler the same `number`."""
        self.course.set_managed_pass(number, goes_on)
        saved = self._resumed_at(self.course.next).get("managed_epoch")
        self._managed_epoch = number if saved is None else saved
        if self.has_sampler_with_epochs and self._managed_epoch != number:
            self.sampler.set_epoch(self._managed_epoch)

    def start(self) -> None:
        """Called as each loop begins. A job that is running stays with its graph through a swap."""
        if self.compares_nothing and not self._has_started:
            refuse_a_swapped_graph(self.inputs.graph, self.inputs._timeout)
        self._has_started = True

    def next_pass(self) -> "Pass":
        """The pass of the next loop, which has not begun until it is given to `Course.begin`."""
        start, job = self.course.next, self.job
        among, *added = self._resumed_parts(start) or [None]
        order = self.order(start.number, among)
        drawn = None if self.sampler is None else digest(order)
        if not self.has_sampler_with_epochs:
            self.check_resumed_order(start, drawn)
        ranks = range(job.world_size) if job.balance else [job.rank]
        is_drawn = self.sampler is not None and not _seeds.needs_no_agreement(self.sampler)
        is_reordered = self.shuffle or (is_drawn and _dealing.is_whole(order, len(self.inputs)))
        shares = self._shares(order, start, ranks, is_reordered and self.is_shared)
        if added:
            shares = self._extended(shares, ranks, start.number, len(order), added)
        if job.balance is None:
            planned = Pass(self, start, shares[0])
        else:
            homes = [self._home(share) for share in shares]
            planned = BalancedPass(self, start, shares, homes, job.balance)
        planned.drawn, planned.outlook = drawn, self._outlook(planned, len(order))
        if self.is_shared:
            planned.is_coupled = job.balance is not None or (is_drawn and not is_reordered)
            planned.deal = self._identify_deal(planned, is_reordered)
        return planned

    def state(self) -> dict[str, Any]:
        place, loop, is_sure = self.course.saved(self.shuffle or self.sampler is not None)
        start = place if loop is None else loop.start
        resumed = self._resumed_at(start)
        drawn = resumed.get("drawn")
        if isinstance(loop, Pass):
            drawn = loop.drawn and [self.job.rank, loop.drawn]
        return {
            "pass": place.number,
            "batch": place.step,
            "is_sure": is_sure,
            "seed": self.seed,
            "deal": self._describe_deal(),
            "listed": self._describe_listing(resumed),
            "hosts": self._hosts_at(start),
            "drawn": drawn,
            "managed_epoch": self._managed_epoch,
            "time_cursors": None if self._is_before_cursors else self.time_cursors,
        }

    def restore(self, state: Mapping[str, Any]) -> None:
        place, listed = Place(state["pass"], state["batch"]), state.get("listed")
        deal, ours, listings = self._describe_deal(), self._describe_listing({}), []
        if listed and ours and listed["type"] == ours["type"]:
            count, ranks = listed.get("nodes", sum(listed["counts"][-1])), self.job.world_size
            if not 0 < place.step < self.steps_for(-(-count // ranks)):
                # No part of a pass is left, so it does not matter which nodes the pass had.
                place = place._replace(step=len(self) if place.step else 0)
                settings = {name: state["deal"].get(name) for name in SETTINGS}
                state = {**state, "deal": deal | settings, "listed": ours}
            elif state["deal"] == deal and len(listed["counts"]) == 1:
                state, listings = {**state, "listed": ours}, [self.inputs.seeds]
            else:
                listings = self._find_again(_extents(listed))
                deal = self._describe_deal(np.flatnonzero(np.isin(self.inputs.seeds, listings[-1])))
        elif listed and len(listed["counts"]) > 1:
            raise InvalidArgument("the state is of a loader of all nodes: leave input_nodes out")
        for name, own in deal.items():
            if (theirs := state["deal"].get(name, own if name == "inputs" else None)) != own:
                advice = LOST_NODES if listed and ours and name == "input_nodes" else ""
                raise InvalidArgument(
                    f"the state is of a loader with other {name} ({theirs}, not"
                    f" {own}): build this one alike, or start a whole pass with set_epoch(){advice}"
                )
        self._restore_cursors(state.get("time_cursors"))
        self.seed, self._resumed = state["seed"], dict(state) if place.step else {}
        self._listings, self._has_started = listings, False
        self.course.resume(place, state.get("is_sure", True))

    def _find_again(self, extents: list[Extent]) -> list[Ids]:
        """The nodes that a pass had. Those that have been erased get their places back."""
        inputs, roll = self.inputs, self.inputs.nodes.roll()
        if inputs.may_list_again and extents[-1].since < inputs.extent.since:
            inputs.list_again(roll, roll.covering([*extents, inputs.extent]))
            self._read_communities(inputs.graph)
        return [roll.ids(it) for it in extents]

    def _restore_cursors(self, saved: int | None) -> None:
        """A state that names no number of cursors has one, and a default gives way to that."""
        own, has_slices = self.time_cursors, self.time_slice is not None
        if not self._are_cursors_chosen:
            own = 1 if saved is None else _cursors.number(None, has_slices, self.shuffle)
        if has_slices and own != (theirs := saved or 1):
            raise InvalidArgument(
                f"the state is of a loader with other time_cursors ({theirs}, not {own}): pass"
                f" time_cursors={theirs}, or start a whole pass with set_epoch()"
            )
        self.time_cursors, self._is_before_cursors = own, saved is None

    def layout(self) -> list[str | None]:
        """Digests of what the graph has said that the deal depends on."""
        return [digest(self.inputs.seeds) if self.inputs.are_listed else None, self._layout]

    def deal_as_of(self, snapshot: Snapshot) -> None:
        """Asks the graph again for what the deal depends on, at an epoch that all ranks use."""
        if self.inputs.are_listed:
            roll = self.inputs.nodes._replace(graph=snapshot).roll()
            since = self.inputs.extent.since if self._listings else None
            self.inputs.list_again(roll, roll.whole(since))
        self._read_communities(snapshot)

    def order(self, number: int, among: Ids | None = None) -> Ids:
        """The positions of the inputs of all ranks in one pass, over all inputs or `among` some."""
        count = len(self.inputs if among is None else among)
        seed = _dealing.derive(self.seed, number)
        if self.sampler is not None:
            order = _seeds.run_sampler(self.sampler, count, seed)
        else:
            order = _dealing.shuffled(count, seed) if self.shuffle else np.arange(count)
        order = order if among is None else among[order]
        return _dealing.by_slice(order, self._slices())

    def _slices(self) -> Ids | None:
        """Each input's slice of time, if the inputs are taken slice by slice."""
        times = self.inputs.times
        return None if times is None or self.time_slice is None else times // self.time_slice

    def _describe_slices(self, among: Ids | slice = ALL) -> str | None:
        """The length of the slices, and a digest of them unless each rank has its own inputs."""
        slices = self._slices()
        if slices is None:
            return None
        return f"{self.time_slice} {digest(slices[among]) if self.job.shares_inputs else None}"

    def _shares(
        self, order: Ids, start: Place, ranks: Sequence[int], is_fixed: bool
    ) -> list[_dealing.Share]:
        """The inputs of some ranks in a pass. If `is_fixed`, `order` decides only their order."""
        job, communities, number = self.job, self._communities, start.number
        dealt, slices = order, self._slices()
        if is_fixed:
            first = _dealing.shuffled(len(order), _dealing.derive(self.seed, 0))
            first = first if len(order) == len(self.inputs) else np.sort(order)[first]
            dealt = _dealing.by_slice(first, slices)
        size = job.world_size if job.shares_inputs else 1
        cursors = _cursors.of_places(len(order), self.time_cursors, size)
        dealt = dealt if self.time_cursors == 1 else _cursors.woven(dealt, cursors)
        if not job.shares_inputs:
            shares = [_dealing.Share(dealt, 0)]
        elif communities is None:
            shares = [_dealing.deal(dealt, rank, size) for rank in ranks]
        else:
            hosts, owners = self._hosts_at(start) or [[]] * size, self._owners(communities)
            shares = _dealing.deal_by_owner(dealt, owners, ranks, hosts, slices, cursors)
        arrange = _dealing.arranger(order) if is_fixed else None
        is_random = self.shuffle or self.sampler is not None

        def in_order(share: _dealing.Share, rank: int) -> _dealing.Share:
            places = cursors[rank % size :: size]
            share = _cursors.reordered(share, places, arrange) if arrange else share
            if communities is None or self.locality != "community":
                return share
            seed = _dealing.derive(self.seed, number, rank) if is_random else None

            def by_community(own: Ids) -> Ids:
                part = max(round(self.batch_size * len(own) / len(places)), 1)
                whole = _dealing.Share(own, 0)
                return _dealing.by_community(whole, communities, part, seed, slices).positions

            return _cursors.reordered(share, places, by_community)

        return [in_order(share, rank) for share, rank in zip(shares, ranks, strict=True)]

    def _outlook(self, of: "Pass", count: int) -> Outlook | None:
        """This rank's way through the slices, in a pass over `count` inputs."""
        times, size = self.inputs.times, self.job.world_size if self.job.shares_inputs else 1
        if times is None or self.time_slice is None:
            return None
        places = _cursors.of_places(count, self.time_cursors, size)[self.job.rank % size :: size]
        slices = times[of.positions(0, of.length)[: len(places)]] // self.time_slice
        shift = int(self.inputs.is_just_before)
        return Outlook(slices, places[: len(slices)], self.time_slice, shift)

    def _home(self, share: _dealing.Share) -> int | None:
        """The partition that most of a share belongs to, if the inputs are dealt by partition."""
        if self._communities is None:
            return None
        owners = self._owners(self._communities[share.positions])
        return int(np.bincount(owners, minlength=1).argmax())

    def _owners(self, communities: NDArray[np.uint32]) -> NDArray[np.uint16]:
        return (communities // live_graph(self.inputs.graph)._communities).astype(np.uint16)

    def _read_communities(self, graph: Graph | Snapshot) -> None:
        self._communities, self._are_all_placed = None, True
        if self.locality:
            self._communities, self._are_all_placed = self.inputs.communities(graph)
        self._layout = None if self._communities is None else digest(self._communities)

    def _refuse_a_deal_that_may_change(self) -> None:
        """Raises if ranks that ask the live graph at different moments may get different answers.

        Ranks that are given `rank=` cannot compare their answers. All nodes are the same for each
        of them only while those are the imported ones.
        """
        graph = self.inputs.graph
        if not isinstance(graph, Graph):
            return
        imported = graph._schema.node_types[self.inputs.nodes.node_type].imported_nodes
        counts, since = self.inputs.extent
        is_as_imported = graph._client.seen() <= 1 or (
            (sum(counts), since) == (imported, 0) and not graph._drops_idle
        )
        if self.inputs.are_listed and not is_as_imported:
            problem = "this graph's nodes change, so the ranks may list different ones"
            remedy = "pass input_nodes, such as the ids of a snapshot that all ranks share"
        elif not self._are_all_placed:
            problem = "with locality, a rank that starts after a seed is created deals differently"
            remedy = (
                "leave out the seeds that do not exist, or read a snapshot that all ranks share"
            )
        else:
            return
        raise InvalidArgument(
            f"{problem}: {remedy}. Under torch.distributed, the PyTorch loaders settle this by"
            " themselves if you leave rank and world_size out"
        )

    def _resumed_at(self, start: Place) -> Mapping[str, Any]:
        return self._resumed if start.step else {}

    def _resumed_parts(self, start: Place) -> Sequence[Ids | None]:
        """If the graph has grown within a resumed pass, its first inputs and each addition."""
        seeds, parts = self.inputs.seeds, []
        if not start.step or all(it is seeds for it in self._listings):
            return []
        is_new = np.ones(len(seeds), np.bool_)
        for listing in self._listings:
            if (is_listed := np.isin(seeds, listing)).sum() < len(listing):
                raise InvalidArgument(f"nodes of the resumed pass have been dropped{LOST_NODES}")
            parts.append(np.flatnonzero(is_listed & is_new))
            is_new &= ~is_listed
        return [*parts, np.flatnonzero(is_new)]

    def _extended(
        self,
        shares: list[_dealing.Share],
        ranks: Sequence[int],
        number: int,
        count: int,
        added: Sequence[Ids | None],
    ) -> list[_dealing.Share]:
        """Puts new inputs after the shares of `count` old ones, whose steps thus stay the same."""
        size, own = self.job.world_size, dict(zip(ranks, shares, strict=True))
        for order in (self.order(number, it) for it in added):
            own = {at: _dealing.extended(it, count, order, at, size) for at, it in own.items()}
            count += len(order)
        return [_dealing.padded(it, count, rank, size) for rank, it in own.items()]

    def check_resumed_order(self, start: Place, drawn: str | None) -> None:
        """Raises if a pass is resumed at `start` in another order than it began in."""
        rank, saved = self._resumed_at(start).get("drawn") or (None, None)
        is_ours = saved and (self.job.shares_inputs or rank == self.job.rank)
        if is_ours and saved != drawn:
            raise InvalidArgument(
                "the sampler gives another order than when the state was saved, so seeds would be"
                " lost: put it in the state that it had, or start a whole pass with set_epoch()"
            )

    def _hosts_at(self, start: Place) -> list[list[int]] | None:
        hosts: list[list[int]] | None = self._resumed_at(start).get("hosts", self.job.hosts)
        return hosts

    def _identify_deal(self, of: "Pass", is_reordered: bool) -> int:
        """A number that ranks have in common if their shares of a loop fit together."""
        drawn = of.drawn if of.is_coupled or _seeds.is_constant(self.sampler) else None
        order = (drawn, is_reordered and self.seed, of.is_coupled and of.start.number)
        sizes = (len(self.inputs), self.job.world_size, of.start.step)
        slices = (self._describe_slices(), self.time_cursors)
        facts = repr([order, sizes, self.layout(), self._hosts_at(of.start), slices])
        return int(digest(np.frombuffer(facts.encode(), np.uint8)), 16)

    def _describe_listing(self, resumed: Mapping[str, Any]) -> dict[str, Any] | None:
        """If a pass is over all the nodes that the live graph had, what finds those again."""
        if not self.inputs.are_listed or self.sampler is not None or not self.job.shares_inputs:
            return None
        now, earlier = self.inputs.extent, _extents(resumed.get("listed") or {})
        extents = [*(it for it in earlier if it != now), now]
        return {
            "type": self.inputs.nodes.node_type,
            "nodes": len(self.inputs),
            "counts": [it.counts for it in extents],
            "since": [it.since for it in extents],
        }

    def _describe_deal(self, among: Ids | slice = ALL) -> dict[str, Any]:
        """The settings that decide which inputs a step holds, except the random seed."""
        is_shared, inputs, layout = self.job.shares_inputs, self.inputs, self._layout
        if among is not ALL and self._communities is not None:
            layout = digest(self._communities[among])
        return {
            "input_nodes": digest(inputs.lasting_seeds()[among]) if is_shared else OWN,
            "inputs": digest(inputs.dated_fingerprints()[among]) if is_shared else None,
            "batch_size": self.batch_size,
            "shuffle": self.shuffle if self.sampler is None else "sampler",
            "drop_last": self.drop_last,
            "world_size": self.job.world_size,
            "locality": f"{self.locality} {layout if is_shared else None}",
            "time_slice": self._describe_slices(among),
        }


def _extents(listed: Mapping[str, Any]) -> list[Extent]:
    """The lists that a state names. Those of earlier releases have no erased nodes."""
    counts = listed.get("counts", [])
    if "since" not in listed:
        return [Extent(it) for it in counts]
    return [Extent(*it) for it in zip(counts, listed["since"], strict=True)]


class Pass(Progress):
    """One rank's steps in one pass, each of which is the next batch of its share."""

    def __init__(self, plan: Plan, start: Place, share: _dealing.Share) -> None:
        super().__init__(start, plan.steps_for(len(share.positions)), handed=start.step)
        self._rank, self._batch_size, self._share = plan.job.rank, plan.batch_size, share
        self.seed = plan.seed
        self.drawn: str | None = None  # A digest of the order, if a sampler drew it.
        self.outlook: Outlook | None = None  # With `time_slice`, its way through the slices.
        self.deal = 0  # See `Plan._identify_deal`. It is 0 if the inputs are not shared.

    def step(self, number: int) -> Step:
        """The step with this number, which is the same however often it is asked for."""
        positions, padding = self._share
        first, end = number * self._batch_size, (number + 1) * self._batch_size
        seed = _dealing.derive(self.seed, self.start.number, self._rank, number)
        return Step(positions[first:end], seed, padding if end >= len(positions) else 0)

    def positions(self, first: int, steps: int) -> Ids:
        """The inputs of some steps, if each has a whole batch of this rank's share."""
        return self._share.positions[first * self._batch_size : (first + steps) * self._batch_size]

    def report(self, number: int, step: Step, timing: Timing) -> None:
        """Takes note that a step's batch has been handed over."""


class BalancedPass(Pass):
    """A pass in which slow ranks leave the end of each batch to the others."""

    def __init__(
        self,
        plan: Plan,
        start: Place,
        shares: list[_dealing.Share],
        homes: list[int | None],
        balance: Balance,
    ) -> None:
        super().__init__(plan, start, shares[plan.job.rank])
        self._shares = shares
        self._places = list(zip(homes, plan.job.hosts or [[]] * len(shares), strict=True))
        self._count = sum(len(positions) - padding for positions, padding in shares)
        self._full_steps = self._count // (len(shares) * plan.batch_size)
        self._sizes = balance.begin(start.number, self._full_steps, self.length)

    def step(self, number: int) -> Step:
        even, first = super().step(number), number * self._batch_size
        if number < self._full_steps:
            sizes = self._sizes.of(number)
            pieces = _native.pieces(sizes, self._batch_size, self._places, self._rank)
            parts = [self._shares[of].positions[first + a : first + b] for of, a, b in pieces]
            return Step(np.concatenate(parts), even.seed, 0, 1 / self._batch_size)
        # In a last, smaller step each rank keeps its own inputs. A rank needs padding only if it
        # has no inputs left, and the padding must not count towards the gradient.
        own = even.positions[: len(even.positions) - even.padding]
        if len(own) == 0:
            return even._replace(weight=0.0)
        ranks = len(self._shares)
        return Step(own, even.seed, 0, ranks / (self._count - first * ranks))

    def report(self, number: int, step: Step, timing: Timing) -> None:
        self._sizes.report(number, len(step.positions), timing)
