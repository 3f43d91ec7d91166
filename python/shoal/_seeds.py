"""Where a loader's seeds come from, and what is done when a batch holds one of them twice."""

import random
import sys
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from . import _checks, _dealing, _listing, _native
from ._checks import Ids
from ._listing import NEVER, Remains, Roll
from ._names import NO_ID, Names
from ._times import Times
from .errors import InvalidArgument, UnknownNode
from .graph import Graph, Snapshot

# The fields of a batch that have one entry for each edge.
EDGE_FIELDS = ("time", "edge_attr", "e_id")

NAMES_PER_CALL = 2**16
IDS_PER_CALL = 2**18


class Population(NamedTuple):
    """The nodes of one type, or all those of a graph without types."""

    graph: Graph | Snapshot
    node_type: str = ""

    @property
    def names(self) -> Names:
        return self.graph._names_of[self.node_type]

    @property
    def table(self) -> int:
        return self.graph._schema.node_types[self.node_type].table

    def roll(self) -> Roll:
        """Reads the places of all of them."""
        return Roll(self.graph, self.table)

    def remains(self, *, surely: bool = True) -> Remains:
        """See `_listing.remains`."""
        return _listing.remains(self.graph, self.table, surely=surely)


def read_type(graph: Graph | Snapshot, input_nodes: Any) -> tuple[Population, Any]:
    """The type that `input_nodes` names, and the rest of it. A name alone means all its nodes."""
    if isinstance(input_nodes, str):
        input_nodes = (input_nodes, None)
    of, rest = graph._schema.split("input_nodes", input_nodes)
    return Population(graph, of.name), rest


def read_input_nodes(nodes: Population, input_nodes: Any, lenient: bool) -> tuple[Ids, int | None]:
    """The seeds, and the length of the mask if they were given as one."""
    given = _checks.array("input_nodes", input_nodes)
    if given.dtype == np.bool_ and given.ndim == 1:
        return np.flatnonzero(given), len(given)
    return read_ids(nodes, "input_nodes", input_nodes, lenient), None


def read_ids(nodes: Population, name: str, value: Any, lenient: bool = False) -> Ids:
    """A copy of any number of ids. If `lenient`, an unknown string gets an id that no node has."""
    given = value if isinstance(value, list | tuple) else _checks.array(name, value)
    if isinstance(given, np.ndarray) and (given.ndim != 1 or given.dtype.kind in "iu"):
        return _checks.ids(name, value).copy()
    # Strings are looked up a page at a time, so that each call fits its deadline.
    found = [np.empty(0, np.int64)]
    for start in range(0, len(given), NAMES_PER_CALL):
        page, deadline = given[start : start + NAMES_PER_CALL], nodes.names.deadline(None)
        if nodes.names.exist and isinstance(nodes.graph, Snapshot):
            found.append(_ids_in_snapshot(nodes, name, page, lenient))
        else:
            found.append(nodes.names.ids(name, page, deadline, lenient=lenient))
    return np.concatenate(found)


def _ids_in_snapshot(nodes: Population, name: str, page: Any, lenient: bool) -> Ids:
    """The ids that some strings had in a snapshot, whatever has become of the strings since."""
    deadline = nodes.names.deadline(None)
    ids = nodes.names.ids(name, page, deadline, lenient=True).copy()
    # A string may have got its id after the snapshot's epoch.
    absent = np.flatnonzero(~exist(nodes, ids, None, None) if lenient else ids == NO_ID)
    if len(absent) and len(erased := nodes.remains(surely=False).ids):
        likely = nodes.names.likely_ids(name, [page[at] for at in absent], deadline)[0]
        ids[absent] = likely
        absent = absent[~np.isin(likely, erased)]
    if lenient:
        ids[absent] = NO_ID
    elif len(absent) and nodes.names.are_in(page[:1]):
        ids[absent] = nodes.names.ids(name, [page[at] for at in absent], deadline)
    return ids


class Awaited:
    """The strings among a loader's inputs that the live graph did not know, and may yet get."""

    def __init__(self, nodes: Population, given: Any, ids: Ids) -> None:
        """`ids` is what `read_ids` made of `given`. It is completed in place."""
        self._nodes, self._ids, self._strings = nodes, ids, dict[int, str]()
        if isinstance(nodes.graph, Graph) and nodes.names.exist and given is not None:
            unknown = np.flatnonzero(ids == NO_ID).tolist()
            if unknown and are_strings(nodes, given):
                given = given if isinstance(given, list | tuple) else _checks.array("ids", given)
                # For a member of an Enum of strings, `str` would give its name and not its value.
                self._strings = {at: str.__str__(given[at]) for at in unknown}

    def look_up(self, positions: Ids, timeout: float | None, *, surely: bool = False) -> None:
        """Asks again for the strings at these positions. If `surely`, the answer does not lag."""
        if not self._strings:
            return
        unknown = positions[self._ids[positions] == NO_ID]
        for start in range(0, len(unknown), NAMES_PER_CALL):
            names, some = self._nodes.names, unknown[start : start + NAMES_PER_CALL]
            strings, deadline = [self._strings[at] for at in some], names.deadline(timeout)
            if surely:
                names.catch_up(deadline)
            self._ids[some] = names.ids("ids", strings, deadline, lenient=True)

    def lasting_ids(self) -> Ids:
        """The ids as they will be once all strings have come, so that a digest stays the same."""
        if not self._strings:
            return self._ids
        ids = self._ids.copy()
        ids[list(self._strings)] = _native.likely_ids(list(self._strings.values()))
        return ids


def are_strings(nodes: Population, ids: Any) -> bool:
    """Whether ids that `read_ids` has accepted are strings. It looks only at the first."""
    if not nodes.names.exist:
        return False
    given = ids if isinstance(ids, list | tuple) else _checks.array("ids", ids)
    return nodes.names.are_in(given[:1])


def pages(ids: Ids) -> list[Ids]:
    """Splits `ids` into one or more parts, each small enough for one call."""
    return np.array_split(ids, len(ids) // IDS_PER_CALL + 1)


def all_ids(nodes: Population) -> Ids:
    """The id of every node, in ascending order. A snapshot's has those that were erased since."""
    roll = nodes.roll()
    return roll.ids(roll.whole())


def exist(
    nodes: Population, ids: Ids, times: Times | None, timeout: float | None
) -> NDArray[np.bool_]:
    """Whether the graph has each node, and had it at its time if there are times."""
    if times is not None:
        return created(nodes, ids, timeout) <= times

    def find(some: Ids) -> Ids:
        nodes.graph.sample(
            (nodes.node_type, some), [], disjoint=True, features=False, timeout=timeout
        )
        return np.zeros_like(some)

    return _of_known(find, ids) < NEVER


def created(nodes: Population, ids: Ids, timeout: float | None) -> Times:
    """When each node was created, or `NEVER` if the graph does not have it."""
    return _of_known(
        lambda some: nodes.graph.created((nodes.node_type, some), timeout=timeout), ids
    )


def communities(nodes: Population, ids: Ids, timeout: float | None) -> Ids:
    """Each node's community, or `NEVER` if the graph does not have it."""
    return _of_known(
        lambda some: nodes.graph.community((nodes.node_type, some), timeout=timeout), ids
    )


def _of_known(read: Callable[[Ids], NDArray[np.int64]], ids: Ids) -> NDArray[np.int64]:
    """What `read` gives for each node, or `NEVER` for one that it finds unknown."""
    values = np.full(len(ids), NEVER)
    for places in pages(np.arange(len(ids))):
        while len(places):
            try:
                values[places] = read(ids[places])
                break
            except UnknownNode as error:  # The error may name only some of the unknown nodes.
                places = places[~np.isin(ids[places], error.ids)]
    return values


def check_sampler(sampler: Any) -> None:
    if isinstance(sampler, str) or not all(hasattr(sampler, n) for n in ("__iter__", "__len__")):
        raise InvalidArgument(
            "sampler must have a length and yield positions in input_nodes, as PyTorch's do"
        )


def splits(sampler: Any) -> bool:
    """Whether a sampler gives each rank a share by itself, as `DistributedSampler` does."""
    return bool(getattr(sampler, "num_replicas", 1) > 1)


def is_constant(sampler: Any) -> bool:
    """Whether a sampler is sure to give the same in every pass."""
    return type(sampler) in (list, tuple, range, np.ndarray)


def needs_no_agreement(sampler: Any) -> bool:
    """Whether shares of a sampler's different passes are as good as shares of one."""
    return is_constant(sampler) or getattr(sampler, "replacement", False) is True


def run_sampler(sampler: Iterable[int], count: int, seed: int) -> Ids:
    """One pass of a sampler over `count` inputs.

    The generators of PyTorch, NumPy and Python are seeded meanwhile, and restored afterwards. So is
    the sampler's `generator`, if it has one as PyTorch's samplers do. Every rank thus draws the
    same order, and a pass that is resumed goes on in the order that it began in.
    """
    with ExitStack() as restore:
        restore.callback(random.setstate, random.getstate())
        restore.callback(np.random.set_state, np.random.get_state())
        random.seed(seed)
        np.random.seed(divmod(seed, 2**32))
        if torch := sys.modules.get("torch"):
            restore.enter_context(torch.random.fork_rng(devices=[]))
            torch.default_generator.manual_seed(seed)
            own = getattr(sampler, "generator", None)
            if isinstance(own, torch.Generator) and own is not torch.default_generator:
                restore.callback(own.set_state, own.get_state())
                own.manual_seed(_dealing.derive(seed, own.initial_seed()))
        return positions("sampler", list(sampler), count)


def positions(name: str, value: Any, count: int) -> Ids:
    """Positions among `count` inputs."""
    result = _checks.ids(name, value)
    if len(result) and result.max() >= count:
        raise InvalidArgument(f"{name} holds position {result.max()}, but there are {count} inputs")
    return result


def repeat_seeds(fields: dict[str, Any], node_type: str, places: Ids) -> dict[str, Any]:
    """Turns a batch of distinct seeds into one whose `i`th node is its seed number `places[i]`.

    Each copy of a seed gets the edges that the seed drew, so a model gives all copies one output.
    An edge that comes from a seed comes from its first copy.
    """
    own = fields["nodes"][node_type]
    seeds, *later_nodes = own["num_sampled_nodes"]
    if seeds == len(places):
        return fields
    nodes = np.concatenate([places, np.arange(seeds, len(own["n_id"]))])
    new_place = np.arange(len(own["n_id"])) + len(places) - seeds
    new_place[:seeds] = np.unique(places, return_index=True)[1]
    own = own | {
        "n_id": own["n_id"][nodes],
        "features": {name: rows.take(nodes, axis=0) for name, rows in own["features"].items()},
        "num_sampled_nodes": [len(places), *later_nodes],
    }
    edges = {}
    for key, part in fields["edges"].items():
        src, dst = part["edge_index"]
        if key[2] == node_type:
            taken, copies = _copy_edges(dst, seeds, places)
            src, dst = src[taken], np.concatenate([copies, new_place[dst[taken[len(copies) :]]]])
            hops = part["num_sampled_edges"]
            part = part | _take(part, EDGE_FIELDS, taken)
            part["num_sampled_edges"] = [len(copies), *hops[1:]] if hops else []
        edges[key] = part | {
            "edge_index": np.stack([new_place[src] if key[0] == node_type else src, dst])
        }
    return fields | {"nodes": fields["nodes"] | {node_type: own}, "edges": edges}


def _copy_edges(dst: Ids, seeds: int, places: Ids) -> tuple[Ids, Ids]:
    """Which edges to take, with the seeds' first, and the copy of a seed that each of those has."""
    of_seeds = np.flatnonzero(dst < seeds)
    of_seeds = of_seeds[np.argsort(dst[of_seeds], kind="stable")]
    drawn = np.bincount(dst[of_seeds], minlength=seeds)
    counts = drawn[places]
    shifts = (np.cumsum(drawn) - drawn)[places] - (np.cumsum(counts) - counts)
    copied = of_seeds[np.arange(counts.sum()) + np.repeat(shifts, counts)]
    taken = np.concatenate([copied, np.flatnonzero(dst >= seeds)])
    return taken, np.repeat(np.arange(len(places)), counts)


def _take(fields: dict[str, Any], names: Iterable[str], index: Ids) -> dict[str, NDArray[Any]]:
    return {name: fields[name][index] for name in names if fields.get(name) is not None}
