"""Plans a loader's passes: which inputs each step has, and where the next loop starts.

A pass goes once over all the inputs, and a loop is one `for` statement over the loader. A run is
all of a loader's passes, and a place in it is a pass and a step within that pass.

`_dealing` gives each rank its share of a pass, and each batch's random seed is derived from its
place in the run. So all of a loader's state is a place in the run. Whatever stops a pass (an error,
Ctrl-C, `fork`, a restart), the loader recovers by fetching again from that place.

With a `Balance`, the ranks hand inputs to each other within each step. A step as a whole still has
the same inputs, so the state is the same with and without one.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Literal, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from . import _checks, _dealing, _native, _seeds
from ._checks import Ids
from ._inputs import Nodes, digest
from .errors import InvalidArgument
from .graph import Graph, Snapshot, live_graph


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


class Place(NamedTuple):
    """A place in a run."""

    number: int
    """The pass."""
    step: int


class Course(NamedTuple):
    """Where a loader is in its run. It is replaced whole, so an interrupt cannot tear it."""

    next: Place
    """Where the next loop starts."""
    is_chosen: bool
    """Whether the user has chosen that place, which otherwise follows from the loops so far."""
    latest: "Pass | None"
    """The pass of the latest loop, unless the loader has been moved elsewhere since."""
    outer: "tuple[Pass, int] | None" = None
    """The pass that was under way when that loop began, and the step that it was at."""

    @property
    def current(self) -> "Pass | None":
        """The pass that the script is in. Either of two loops may be the one that only looks."""
        if self.outer is None:
            return self.latest
        (outer, step), latest = self.outer, self.latest
        outer_steps = outer.handed - step + outer.has_ended
        if latest is None or (latest.is_left and latest.handed <= latest.start.step + 1):
            return outer if outer_steps or not outer.is_left else latest
        if latest.is_left or latest.has_ended:
            return outer if outer.moved_at > latest.moved_at else latest
        return outer if outer_steps >= max(latest.handed - latest.start.step, 1) else latest

    def with_latest(self, latest: "Pass | None", next: Place) -> "Course":
        """The course once another loop has begun, or is about to."""
        current = self.current
        outer = None if current is None or current.has_ended else (current, current.handed)
        return Course(next, latest is None, latest, outer)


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
    ) -> None:
        self.inputs, self.job = inputs, job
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
        self._read_communities(inputs.graph)
        if job.world_size > 1:
            self._refuse_a_deal_that_may_change()
        # If a pass is resumed part of the way through, the state that it is resumed from. The pass
        # must go on with the same shares, even if the ranks are now on other hosts.
        self._resumed: Mapping[str, Any] = {}
        self._course = Course(Place(0, 0), is_chosen=False, latest=None)

    def __len__(self) -> int:
        """The number of steps in a pass."""
        count = len(self.inputs if self.sampler is None else self.sampler)
        return self.steps_for(-(-count // self.job.world_size) if self.job.shares_inputs else count)

    def steps_for(self, share: int) -> int:
        """The number of steps in which a rank takes `share` inputs."""
        return share // self.batch_size if self.drop_last else -(-share // self.batch_size)

    @property
    def course(self) -> Course:
        return self._course

    @property
    def deals_by_pass(self) -> bool:
        """Whether ranks that share the inputs would lose some if they were in different passes."""
        return self.shuffle or self.sampler is not None or self.job.balance is not None

    def next_pass(self) -> "Pass":
        """The pass of the next loop, which has not begun until it is given to `begin`."""
        start, job = self._course.next, self.job
        order = self.order(start.number)
        drawn = None if self.sampler is None else digest(order)
        self._check_resumed_order(start, drawn)
        ranks = range(job.world_size) if job.balance else [job.rank]
        shares = self._shares(order, start.number, ranks)
        if job.balance is None:
            planned = Pass(self, start, shares[0])
        else:
            homes = [self._home(share) for share in shares]
            planned = BalancedPass(self, start, shares, homes, job.balance)
        planned.drawn, planned.deal = drawn, self._identify_deal(start.number, drawn)
        return planned

    def begin(self, planned: "Pass") -> bool:
        """Begins a pass, unless the next loop's starting place has changed since `next_pass`."""
        if planned is not self._course.latest:
            if (planned.start, planned.seed) != (self._course.next, self.seed):
                return False
            self._course = self._course.with_latest(planned, Place(planned.start.number + 1, 0))
        return True

    def go_on(self, planned: "Pass") -> None:
        """Makes a loop the latest again, if the later one was only a look into the same pass."""
        latest = self._course.latest
        if latest is not None and latest.start.number == planned.start.number:
            self._course = self._course._replace(latest=planned)

    def set_pass(self, number: int) -> None:
        number, latest = _checks.integer("the number of a pass", number), self._course.latest
        if number == self._course.next.number:
            self._course = self._course._replace(is_chosen=True)
        elif latest is not None and latest.start.number == number and not latest.was_gone_through:
            # If that loop was only a look into a resumed pass, the other ranks will resume it too.
            self.move_to(latest.start)
        else:
            self.move_to(Place(number, 0))

    def move_to(self, place: Place) -> None:
        """Makes the next loop start at a place."""
        self._course = Course(place, is_chosen=True, latest=None)

    def repeat(self, planned: "Pass") -> None:
        """Makes the next loop start where an earlier one did, which may still be under way."""
        self._course = self._course.with_latest(None, planned.start)

    def state(self) -> dict[str, Any]:
        place, latest = self._course.next, self._course.current
        drawn = self._resumed_in(place.number).get("drawn") if place.step else None
        if latest is not None and not latest.has_ended:
            place, drawn = Place(latest.start.number, latest.handed), latest.drawn
            drawn = drawn and [self.job.rank, drawn]
        return {
            "pass": place.number,
            "batch": place.step,
            "seed": self.seed,
            "deal": self._describe_deal(),
            "hosts": self._hosts_in(place.number),
            "drawn": drawn,
        }

    def restore(self, state: Mapping[str, Any]) -> None:
        for name, ours in self._describe_deal().items():
            if state["deal"][name] != ours:
                raise InvalidArgument(
                    f"the state is of a loader with other {name} ({state['deal'][name]}, not"
                    f" {ours}): build this one alike, or start a whole pass with set_epoch()"
                )
        self.seed, self._resumed = state["seed"], dict(state) if state["batch"] else {}
        self.move_to(Place(state["pass"], state["batch"]))

    def layout(self) -> list[str | None]:
        """Digests of what the graph has said that the deal depends on."""
        return [digest(self.inputs.seeds) if self.inputs.are_listed else None, self._layout]

    def deal_as_of(self, snapshot: Snapshot) -> None:
        """Asks the graph again for what the deal depends on, at an epoch that all ranks use."""
        if self.inputs.are_listed:
            self.inputs.list_again(snapshot)
        self._read_communities(snapshot)

    def order(self, number: int) -> Ids:
        """The positions of the inputs of all ranks in one pass."""
        count, seed = len(self.inputs), _dealing.derive(self.seed, number)
        if self.sampler is not None:
            return _seeds.run_sampler(self.sampler, count, seed)
        return _dealing.shuffled(count, seed) if self.shuffle else np.arange(count)

    def _shares(self, order: Ids, number: int, ranks: Sequence[int]) -> list[_dealing.Share]:
        """The inputs of some ranks in one pass."""
        job, communities = self.job, self._communities
        if not job.shares_inputs:
            shares = [_dealing.Share(order, 0)]
        elif communities is None:
            shares = [_dealing.deal(order, rank, job.world_size) for rank in ranks]
        else:
            hosts = self._hosts_in(number) or [[]] * job.world_size
            shares = _dealing.deal_by_owner(order, self._owners(communities), ranks, hosts)
        if communities is None or self.locality != "community":
            return shares
        is_random = self.shuffle or self.sampler is not None
        seeds = [_dealing.derive(self.seed, number, rank) if is_random else None for rank in ranks]
        return [
            _dealing.by_community(share, communities, self.batch_size, seed)
            for share, seed in zip(shares, seeds, strict=True)
        ]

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
        is_as_imported = graph._client.seen() <= 1 or (
            len(self.inputs) == graph._imported_nodes and not graph._drops_idle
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

    def _resumed_in(self, number: int) -> Mapping[str, Any]:
        return self._resumed if self._resumed.get("pass") == number else {}

    def _check_resumed_order(self, start: Place, drawn: str | None) -> None:
        rank, saved = self._resumed_in(start.number).get("drawn") or (None, None)
        is_ours = saved and (self.job.shares_inputs or rank == self.job.rank)
        if start.step and is_ours and saved != drawn:
            raise InvalidArgument(
                "the sampler gives another order than when the state was saved, so seeds would be"
                " lost: put it in the state that it had, or start a whole pass with set_epoch()"
            )

    def _hosts_in(self, number: int) -> list[list[int]] | None:
        hosts: list[list[int]] | None = self._resumed_in(number).get("hosts", self.job.hosts)
        return hosts

    def _identify_deal(self, number: int, drawn: str | None) -> int:
        """A number that ranks have in common if their shares of a pass fit together.

        It is 0 if the inputs are not shared.
        """
        if self.job.world_size == 1 or not self.job.shares_inputs:
            return 0
        order = drawn or ((self.seed, number) if self.shuffle else None)
        sizes = (len(self.inputs), self.job.world_size, number if self.job.balance else None)
        facts = repr([order, sizes, self.layout(), self._hosts_in(number)]).encode()
        return int(digest(np.frombuffer(facts, np.uint8)), 16)

    def _describe_deal(self) -> dict[str, Any]:
        """The settings that decide which inputs a step holds, except the random seed."""
        is_shared = self.job.shares_inputs
        return {
            "input_nodes": digest(self.inputs.lasting_seeds()) if is_shared else "each rank's own",
            "batch_size": self.batch_size,
            "shuffle": self.shuffle if self.sampler is None else "sampler",
            "drop_last": self.drop_last,
            "world_size": self.job.world_size,
            "locality": f"{self.locality} {self._layout if is_shared else None}",
        }


class Pass:
    """One rank's steps in one pass, each of which is the next batch of its share."""

    def __init__(self, plan: Plan, start: Place, share: _dealing.Share) -> None:
        self.start, self.seed, self.length = start, plan.seed, plan.steps_for(len(share.positions))
        self._rank, self._batch_size, self._share = plan.job.rank, plan.batch_size, share
        self.handed = start.step  # The first step that has not been handed over.
        self.has_ended = False  # Whether the loop has asked for a batch after the last one.
        self.is_left = False  # Whether the loop's iterator has been dropped.
        self.moved_at = 0.0  # When the loop last asked for a batch.
        self.drawn: str | None = None  # A digest of the order, if a sampler drew it.
        self.deal = 0  # See `Plan._identify_deal`.

    @property
    def is_finished(self) -> bool:
        return self.handed >= self.length

    @property
    def was_gone_through(self) -> bool:
        """Whether the loop has finished the pass, and was more than a look at its last batch."""
        return self.has_ended or (self.is_finished and self.handed > self.start.step + 1)

    def step(self, number: int) -> Step:
        """The step with this number, which is the same however often it is asked for."""
        positions, padding = self._share
        first, end = number * self._batch_size, (number + 1) * self._batch_size
        seed = _dealing.derive(self.seed, self.start.number, self._rank, number)
        return Step(positions[first:end], seed, padding if end >= len(positions) else 0)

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
