"""A graph's types, relations and groups of features, and the arguments that name them.

A graph without types has one node type, called "", and one relation, called `("", "", "")`.
"""

import copy
from collections.abc import Callable, Iterable, Mapping
from typing import Any, NamedTuple

from . import _checks
from .errors import InvalidArgument

EdgeType = tuple[str, str, str]

PLAIN_EDGES = ("", "", "")


class UnknownGroup(InvalidArgument):
    """A group that the schema does not have, though a newer schema may."""


class Group(NamedTuple):
    """Features that are written and read together."""

    table: int
    name: str
    dim: int
    dtype: str
    columns: list[str]
    added: int | None
    dropped: int | None
    widths: list[int]
    """How many values each of the columns has."""

    def is_in(self, epoch: int | None) -> bool:
        """Whether an epoch has it. None stands for the newest."""
        if epoch is None:
            return self.dropped is None
        return (self.added or 0) <= epoch and (self.dropped is None or epoch < self.dropped)

    def is_like(self, other: "Group") -> bool:
        """Whether rows of the two mean the same."""
        return (self.dim, self.dtype, self.columns) == (other.dim, other.dtype, other.columns)

    def check_successor(self, new: "Group", user: str) -> None:
        """Raises unless a `user` of this group, such as a loader, can go on with a `new` one."""
        if not self.is_like(new):
            raise InvalidArgument(
                f"the features named {self.name!r} were dropped and added again with another"
                f" type or other columns than this {user}'s batches had: make a new {user}"
            )

    def read_as(self, dtype: str | None) -> str:
        """The type of the rows that a reader gets. Integers are never converted."""
        return self.dtype if dtype is None or self.dtype.startswith("int") else dtype


class NodeType(NamedTuple):
    """A type of node."""

    table: int
    name: str
    has_names: bool
    imported_nodes: int
    first_epoch: int
    groups: list[Group]
    """With those that have been dropped."""

    def groups_at(self, epoch: int | None) -> dict[str, Group]:
        return {group.name: group for group in self.groups if group.is_in(epoch)}

    def group(self, name: Any, epoch: int | None = None) -> Group:
        groups = self.groups_at(epoch)
        if _checks.text("the name of a group of features", name) not in groups:
            who = f"the node type {self.name!r}" if self.name else "the graph"
            raise UnknownGroup(
                f"{who} has no features named {name!r}: features must be among {list(groups)}"
            )
        return groups[name]


class Relation(NamedTuple):
    """A type of edge."""

    table: int
    key: EdgeType
    dim: int
    """The number of attributes."""
    columns: list[str]
    has_time: bool
    window: int | None
    is_directed: bool
    merges_repeats: bool
    is_reverse: bool
    widths: list[int]
    weighed_by: tuple[str, int] | None
    """The name of its weight, and where that is among the attributes."""
    added: int | None
    """Its first epoch, if it was added to the live graph or to the one that this is a copy of."""

    @property
    def weight(self) -> str | None:
        """What `weight_attr` calls its weight."""
        return None if self.weighed_by is None else self.weighed_by[0]

    def attributes(self) -> Group:
        """Its attributes, as if they were a group of features."""
        return Group(
            self.table, "edge_attr", self.dim, "float32", self.columns, None, None, self.widths
        )


class Schema:
    """What `_native.Client.schema` says of the tables.

    With an `epoch`, it leaves out the types and the relations that were added later.
    """

    def __init__(self, fields: Mapping[str, Any], epoch: int | None = None) -> None:
        self._fields = fields
        self._ask: Callable[[], Schema] | None = None
        types = [NodeType(*it[:-1], [*map(Group._make, it[-1])]) for it in fields["node_types"]]  # type: ignore[call-arg]
        relations = [*map(Relation._make, fields["relations"])]
        if epoch is not None:
            types = [it for it in types if it.first_epoch <= epoch]
            relations = [it for it in relations if (it.added or 0) <= epoch]
        self.node_types = {it.name: it for it in types}
        self.relations = {it.key: it for it in relations}
        # The last epoch that added any of those, or else the import's.
        self.grown: int = max([types[-1].first_epoch, *(it.added or 0 for it in relations)])
        self._earlier: dict[int, Schema] = {}
        self.groups = {group.table: group for it in types for group in it.groups}
        self.version: int = fields["version"]
        self._default: list[Group] | None = None
        self.is_typed = "" not in self.node_types

    def until(self, epoch: int | None) -> "Schema":
        """The same, without the types and the relations that were added after an epoch."""
        if epoch is None or epoch >= self.grown:
            return self
        if epoch not in self._earlier:
            self._earlier[epoch] = Schema(self._fields, epoch)
        return self._earlier[epoch]

    def unasked(self, epoch: int, tables: list[int]) -> set[Any]:
        """What was added after an epoch, and after all the types and relations in `tables`."""
        firsts = {it.table: it.first_epoch for it in self.node_types.values()}
        firsts |= {it.table: it.added or 0 for it in self.relations.values()}
        known = self.until(max([epoch, *(firsts[it] for it in tables)]))
        return {*self.node_types, *self.relations} - {*known.node_types, *known.relations}

    def asking(self, newest: Callable[[], "Schema"]) -> "Schema":
        """The same, which looks in the `newest` for a name that it lacks, as one just added."""
        own = copy.copy(self)
        own._ask = newest
        return own

    def by_type(self, values: Mapping[Any, Any]) -> Any:
        """A value for each type or relation, or the only one in a graph without types."""
        return dict(values) if self.is_typed else next(iter(values.values()))

    def node_type(self, name: Any) -> NodeType:
        """The type with this name. None stands for the one of a graph without types."""
        key = "" if name is None else name
        if isinstance(key, str) and key in self.node_types:
            return self.node_types[key]
        if not self.is_typed:
            raise InvalidArgument(f"there is no node type {name!r}: this graph has no types")
        if key != "" and self._ask:
            return self._ask().node_type(name)
        problem = "no node type is named" if key == "" else f"there is no node type {name!r}"
        raise InvalidArgument(f"{problem}: this graph has {list(self.node_types)}")

    def relation(self, key: Any) -> Relation:
        """The relation with this key. As in PyG, its name or its two ends will do if unique."""
        if key is None or (isinstance(key, tuple) and key == PLAIN_EDGES):
            if self.is_typed:
                raise InvalidArgument(f"no edge type is named: this graph has {[*self.relations]}")
            return self.relations[PLAIN_EDGES]
        if not self.is_typed:
            raise InvalidArgument(f"there is no edge type {key!r}: this graph has no types")
        key = tuple(key) if is_edge_type(key) else key
        if is_edge_type(key) and key in self.relations:
            return self.relations[key]
        if isinstance(key, str) or is_edge_type(key):
            found = [
                it for it in self.relations.values() if key in (it.key, it.key[::2], it.key[1])
            ]
            # A short name goes on meaning what it did before a relation was added.
            found = [it for it in found if it.added == found[0].added]
            if len(found) == 1:
                return found[0]
            if found:
                raise InvalidArgument(f"{key!r} may be any of {[it.key for it in found]}: choose")
            if self._ask:
                return self._ask().relation(key)
            if key[::-1] in self.relations:
                raise InvalidArgument(
                    f"the edge type {key!r} is backwards: this graph has {key[::-1]!r}"
                )
        raise InvalidArgument(f"there is no edge type {key!r}: this graph has {[*self.relations]}")

    @staticmethod
    def has_type(value: Any) -> bool:
        """Whether an argument is `(type, ids)`, and not just two ids."""
        is_pair = isinstance(value, tuple) and len(value) == 2
        return is_pair and isinstance(value[0], str) and not isinstance(value[1], str)

    def split(self, name: str, value: Any) -> tuple[NodeType, Any]:
        """The type and the ids in an argument that names nodes."""
        if self.has_type(value):
            return self.node_type(value[0]), value[1]
        if self.is_typed:
            raise InvalidArgument(
                f"{name} must be (type, ids), since this graph has the types {[*self.node_types]}"
            )
        return self.node_types[""], value

    def fanouts(self, value: Any) -> list[tuple[int, list[int]]]:
        """The table of each relation that is sampled, with its fanout at each hop."""
        if not isinstance(value, Mapping):
            fanouts = _checks.fanouts(value)
            return [(it.table, fanouts) for it in self.relations.values() if it.added is None]
        given = [(self.relation(key), _checks.fanouts(own)) for key, own in value.items()]
        if len({len(fanouts) for _, fanouts in given}) > 1:
            hops = {relation.key: len(fanouts) for relation, fanouts in given}
            raise InvalidArgument(f"the number of hops must be the same across all types: {hops}")
        if len({relation.table for relation, _ in given}) < len(given):
            raise InvalidArgument(f"the fanouts name an edge type twice: {list(value)}")
        return [(relation.table, fanouts) for relation, fanouts in given]

    def check_weight(self, sampling: Mapping[str, Any]) -> None:
        """Raises unless every relation that is sampled has the `weight_attr`, if there is one."""
        if sampling["weight_attr"] is None:
            return
        name = _checks.text("weight_attr", sampling["weight_attr"])
        if sampling["last"]:
            raise InvalidArgument(
                'temporal_strategy="last" takes the latest edges, so it cannot go with weight_attr'
            )
        sampled = {table for table, hops in sampling["fanouts"] if any(hops)}
        for key, it in self.relations.items():
            if it.weight == name or (key[1] and it.table not in sampled):
                continue
            edges = f"the edges {key}" if key[1] else "the edges"
            problem = f"the weight of {edges} is {it.weight!r}"
            if it.weight is None:
                problem = f"{edges} have no weight: import them with weight={name!r}"
                problem += ", or leave them out of the fanouts" if key[1] else ""
            raise InvalidArgument(f"weight_attr is {name!r}, but {problem}")

    def default_time_window(
        self, fanouts: list[tuple[int, list[int]]], windows: list[int | None]
    ) -> int | None:
        """How far a loader looks back from each seed's time, if it is not told.

        Half of a window leaves the other half for the seeds' times. See journal/typed-import.md.
        """
        sampled = {table for table, own in fanouts if any(own) and self.is_typed}
        own = zip(self.relations.values(), windows, strict=False)
        return min(
            (window // 2 for it, window in own if it.table in sampled and window is not None),
            default=None,
        )

    def choose(self, value: Any, epoch: int | None, only: NodeType | None = None) -> list[Group]:
        """The groups that the argument `features` asks for, of all types or of `only` one."""
        if value is not True or epoch is not None or only is not None:
            return self._choose(value, epoch, only)
        if self._default is None:
            self._default = self._choose(value, None, None)
        return list(self._default)

    def _choose(self, value: Any, epoch: int | None, only: NodeType | None) -> list[Group]:
        types = list(self.node_types.values()) if only is None else [only]
        if isinstance(value, Mapping) and self.is_typed:
            value = {of: [*it] if isinstance(it, Mapping) else it for of, it in value.items()}
            own = [(self.node_type(name), names) for name, names in value.items()]
            own = [(of, names) for of, names in own if only is None or of.name == only.name]
            return [it for of, names in own for it in self.choose(names, epoch, of)]
        if isinstance(value, str) or not isinstance(value, Iterable):
            if not isinstance(value, str):
                return _default_groups(types, epoch) if _checks.flag("features", value) else []
            value = [value]
        chosen = []
        for name in dict.fromkeys(_checks.text("each of features", it) for it in value):
            owners = [it for it in types if name in it.groups_at(epoch)]
            if not owners and len(types) > 1:
                raise UnknownGroup(f"no type of node has features named {name!r}")
            chosen += [it.group(name, epoch) for it in owners or types]
        return chosen

    def adds_to(
        self, groups: Iterable[Group], value: Any, epoch: int | None, node_type: str | None
    ) -> bool:
        """Whether the argument `features` asks for more than `groups`, which it once did."""
        try:
            chosen = self.choose(
                value, epoch, None if node_type is None else self.node_types[node_type]
            )
        except UnknownGroup:
            return False
        return not {it.table for it in chosen} <= {it.table for it in groups}


def _default_groups(types: list[NodeType], epoch: int | None) -> list[Group]:
    """Every `x` that the epoch has. It raises if the last one has been dropped."""
    owners = [it for it in types if "x" in it.groups_at(epoch)]

    def was_dropped(group: Group) -> bool:
        return (
            group.name == "x"
            and group.dropped is not None
            and group.dropped <= (epoch or group.dropped)
        )

    return [
        it.group("x", epoch)
        for it in owners or [it for it in types if any(map(was_dropped, it.groups))]
    ]


def is_edge_type(value: Any) -> bool:
    """Whether a value is two or three names."""
    is_short = isinstance(value, tuple | list) and len(value) in (2, 3)
    return is_short and all(isinstance(it, str) for it in value)
