"""Turns the nodes and edges of a write into the sections that the client sends."""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import Any

import numpy as np

from . import _checks, _columns, _names, _times
from ._names import Deadline, Written
from ._schema import Group
from .errors import Error, InvalidArgument
from .reader import Reader

NODE_COLUMNS = ("ids", "x", "features", "row_time", "row_known_at", "near")
EDGE_COLUMNS = ("src", "dst", "time", "edge_attr", "e_id", "known_at", "src_near", "dst_near")
REMOVAL_COLUMNS = ("src", "dst", "e_id", "time", "known_at")

Columns = Mapping[str, Any]


class Sections:
    """One write's nodes of each type, and its edges of each relation."""

    def __init__(
        self, graph: Reader, nodes: Any, edges: Any, has_key: bool, deadline: Deadline
    ) -> None:
        self._graph, self._has_key, self._deadline = graph, has_key, deadline
        self._nodes = list(_sections("nodes", nodes, NODE_COLUMNS))
        self._edges = list(_sections("edges", edges, EDGE_COLUMNS))
        self.encoded_for: list[int] = []
        for sections, key, names in [
            (self._nodes, "ids", ("row_time", "row_known_at")),
            (self._edges, "src", ("time", "known_at", "e_id")),
        ]:
            for _, own in sections:
                # One value stands for all records, and would be dropped if there are none.
                loose = [it for it in names if own.get(it) is not None and np.size(own[it])]
                if loose and own.get(key) is None and own.get("dst") is None:
                    raise InvalidArgument(
                        f"{loose[0]} goes with {key}, and this write has none. A row's times are"
                        " row_time and row_known_at, an edge's are time and known_at, and a"
                        " removal's belong within remove"
                    )

    def given_ids(self) -> list[Any]:
        """Every argument that names nodes."""
        return self._given("ids", "src", "dst")

    def dates_rows(self) -> bool:
        return bool(self._given("row_time"))

    def nodes(self, epoch: int | None = None) -> list[dict[str, Any]]:
        """Encodes the rows for the present groups, or for those of an `epoch`."""
        self.encoded_for.clear()
        return [self._of_nodes(*it, epoch) for it in self._nodes]

    def former_epochs(self) -> list[int]:
        """The last epoch of each group that one of this write's has replaced, newest first."""
        epochs = set()
        for of in self._graph._schema.node_types.values():
            names = {it.name for it in of.groups if it.table in self.encoded_for}
            epochs |= {it.dropped - 1 for it in of.groups if it.name in names and it.dropped}
        return sorted(epochs, reverse=True)

    def are_outdated(self) -> bool:
        """Asks the cluster whether a group that the rows were encoded for has been dropped."""
        if self.encoded_for:
            with suppress(Error):
                self._graph._refresh(self._deadline.left())
        groups = self._graph._schema.groups
        return any(groups[it].dropped is not None for it in self.encoded_for)

    def edges(self) -> list[dict[str, Any]]:
        return [self._of_edges(*it) for it in self._edges]

    def removals(self, remove: Any) -> list[tuple[Any, list[Written], list[bytes]]]:
        """The edges to remove: each relation, with its columns."""
        if remove is not None and not self._graph._schema.is_typed:
            if not isinstance(remove, Mapping):
                raise InvalidArgument("remove must be a dict such as dict(src=a, dst=b, e_id=e)")
            remove = {None: remove}
        return [self._of_removals(*it) for it in _sections("remove", remove, REMOVAL_COLUMNS)]

    def _of_removals(self, key: Any, given: Columns) -> tuple[Any, list[Written], list[bytes]]:
        relation, e_id = self._graph._schema.relation(key).key, given.get("e_id")
        if given.get("src") is None or given.get("dst") is None:
            raise InvalidArgument("remove needs the src and the dst of each edge")
        src, dst = (
            self._graph._names_of[node_type].to_write(end, given[end])
            for end, node_type in [("src", relation[0]), ("dst", relation[2])]
        )
        ids = b"" if e_id is None else _times.int64s("e_id", e_id, _names.count(src)).tobytes()
        times = [self._times(given, name, _names.count(src)) for name in ("time", "known_at")]
        return relation, [src, dst], [ids, *times]

    def _given(self, *names: str) -> list[Any]:
        values = [own.get(name) for _, own in self._nodes + self._edges for name in names]
        return [value for value in values if value is not None]

    def _of_nodes(self, node_type: Any, given: Columns, epoch: int | None) -> dict[str, Any]:
        graph, features = self._graph, given.get("features")
        node_type = graph._schema.node_type(node_type).name
        if features is not None and not isinstance(features, Mapping):
            raise InvalidArgument('features must be a dict such as {"embedding": rows}')
        features = dict(features or {})
        if given.get("x") is not None:
            if "x" in features:
                raise InvalidArgument("x is given twice: leave it out of features")
            features["x"] = given["x"]
        # Only a node with a type can be created without any features.
        has_ids = given.get("ids") is not None
        if has_ids != bool(features) and not (has_ids and node_type):
            raise InvalidArgument("ids and x go together: pass both or neither")
        ids = graph._names_of[node_type].to_write("ids", given["ids"] if has_ids else ())

        def rows(name: str) -> bytes:
            def convert(groups: list[Group]) -> bytes:
                title = f"{name} of {node_type}" if node_type else name
                own = _columns.in_order(title, features[name], groups[0])
                present = graph._schema.node_types[node_type].groups_at(None).get(name, groups[0])
                # An earlier write's `Ack` must not stand for values that it could not store.
                if present != groups[0] and groups[0].columns:
                    now, then = (
                        _columns.used(title, features[name], it) for it in (present, *groups)
                    )
                    if now - then:
                        raise InvalidArgument(f"{title} has columns that its former group lacked")
                told = graph._told_columns.setdefault((node_type, name), groups[0].columns)
                if own is features[name] and told and groups[0].columns not in (told, []):
                    raise InvalidArgument(
                        f"the features named {name!r} were dropped and added again with the columns"
                        f" {groups[0].columns}, in place of {told}: pass a table that names its"
                        " columns, or read graph.feature_names and put the values in that order"
                    )
                data = _checks.rows(title, own, _names.count(ids), groups[0].dim, groups[0].dtype)
                self.encoded_for.append(groups[0].table)
                return data

            if epoch is not None:
                return convert([graph._schema.node_types[node_type].group(name, epoch)])
            try:
                return graph._with_groups([name], node_type, convert, self._deadline)
            except InvalidArgument:
                # Only the cluster knows whether this was committed before its group was dropped.
                for group in graph._schema.node_types[node_type].groups[::-1]:
                    if self._has_key and group.name == name and group.dropped is not None:
                        with suppress(InvalidArgument):
                            return convert([group])
                raise

        return {
            "node_type": node_type,
            "ids": ids,
            "features": [(name, rows(name)) for name in features],
            "row_time": self._times(given, "row_time", _names.count(ids)),
            "row_known_at": self._times(given, "row_known_at", _names.count(ids)),
            **self._hints(given, "near", node_type, _names.count(ids)),
        }

    def _of_edges(self, key: Any, given: Columns) -> dict[str, Any]:
        relation = self._graph._schema.relation(key)
        if relation.is_reverse:
            forward = (relation.key[2], relation.key[1].removeprefix("rev_"), relation.key[0])
            raise InvalidArgument(f"{relation.key} is filled by itself: write {forward} instead")
        if (given.get("src") is None) != (given.get("dst") is None):
            raise InvalidArgument("src and dst go together: pass both or neither")
        names = {"src": relation.key[0], "dst": relation.key[2]}
        ends = {}
        hints: dict[str, Any] = {}
        for end, node_type in names.items():
            own, ids = self._graph._names_of[node_type], given.get(end)
            ends[end] = own.to_write(end, () if ids is None else ids)
            hints |= self._hints(given, f"{end}_near", node_type, _names.count(ends[end]))
        count, e_id = _names.count(ends["src"]), given.get("e_id")
        attr = _columns.in_order("edge_attr", given.get("edge_attr"), relation.attributes())
        if count != _names.count(ends["dst"]):
            raise InvalidArgument(
                f"src has {count} ids and dst {_names.count(ends['dst'])}: they must pair up"
            )
        return {
            "edge_type": relation.key,
            **ends,
            **hints,
            "time": self._times(given, "time", count),
            "edge_attr": b"" if attr is None else _times.edge_attr(attr, count, relation),
            "e_id": b"" if e_id is None else _times.int64s("e_id", e_id, count).tobytes(),
            "known_at": self._times(given, "known_at", count),
        }

    def _times(self, given: Columns, name: str, count: int) -> bytes:
        if given.get(name) is None:
            return b""
        unit, has_zone = self._graph.time_unit, self._graph._has_zone
        return _times.times(name, given[name], count, unit, has_zone, exact=True).tobytes()

    def _hints(self, given: Columns, name: str, node_type: str, count: int) -> dict[str, Any]:
        """A column of hints, which name nodes of `node_type` unless they are `(type, ids)`."""
        near = given.get(name)
        if near is None:
            return {name: b"", f"{name}_type": ""}
        if node_type and self._graph._schema.has_type(near) and near[1] is not None:
            of, near = self._graph._schema.split(name, near)
            node_type = of.name
        ids = self._graph._names_of[node_type].hints(name, near)
        return {name: _times.int64s(name, ids, count).tobytes(), f"{name}_type": node_type}


def _sections(name: str, given: Any, known: tuple[str, ...]) -> Iterator[tuple[Any, Columns]]:
    if given is None:
        return
    if not isinstance(given, Mapping) or not all(isinstance(it, Mapping) for it in given.values()):
        raise InvalidArgument(
            f"{name} must map each type to a dict of {', '.join(known[:2])} and so on"
        )
    for key, columns in given.items():
        if unknown := [it for it in columns if it not in known]:
            where = name if key is None else f"{name}[{key!r}]"
            raise InvalidArgument(f"{where} has {unknown[0]!r}, which is not one of {known}")
        yield key, columns
