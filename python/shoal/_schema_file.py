"""Sorts the options of `import_graph` by table, and writes the file for `--schema`."""

import json
import os
from collections.abc import Iterable, Mapping
from datetime import timedelta
from typing import Any

from ._schema import EdgeType, is_edge_type
from .errors import InvalidArgument

Options = dict[str, Any]

OF_NODES = ("id", "time", "features", "dtype", "string_ids", "name_bytes", "round", "fill_nulls")
OF_EDGES = (
    "src",
    "dst",
    "time",
    "edge_attr",
    "edge_id",
    "window",
    "directed",
    "repeats",
    "weight",
    "round",
    "fill_nulls",
)
# A dict of these may also be by group of features.
BY_GROUP = ("features", "dtype")


def is_typed(nodes: Any, edges: Any) -> bool:
    """Whether these arguments hold a table for each type, and are not tables themselves."""
    if not isinstance(edges, Mapping):
        return False
    return any(isinstance(key, tuple) for key in edges) or (
        not edges and isinstance(nodes, Mapping)
    )


def sort(nodes: Any, edges: Mapping[Any, Any], options: Options) -> dict[str | EdgeType, Options]:
    """Takes the options that are given by type out of `options`. Returns each table's own."""
    for key in edges:
        if not (is_edge_type(key) and len(key) == 3):
            raise InvalidArgument(f"a key of edges must be (src type, name, dst type), not {key!r}")
    if not (isinstance(nodes, Mapping) and all(isinstance(name, str) for name in nodes)):
        raise InvalidArgument('with types, nodes must be a dict such as {"account": table}')
    own: dict[Any, Options] = {
        key: {} for key in [*nodes, *(end for it in edges for end in it[::2])]
    }
    own |= {key: {} for key in edges}
    dtype = options.get("dtype")
    for name, given in list(options.items()):
        if not isinstance(given, Mapping) or (name in BY_GROUP and not own.keys() & given.keys()):
            continue
        for key, value in options.pop(name).items():
            if key not in own:
                raise InvalidArgument(f"{name} names {key!r}, which is not among {list(own)}")
            if name not in (OF_NODES if isinstance(key, str) else OF_EDGES):
                raise InvalidArgument(f"{name} cannot be chosen for {key!r} by itself")
            own[key] |= {} if value is None else {name: value}
    if isinstance(dtype, Mapping):
        for node_type in nodes:
            _refuse_namesakes(dtype, node_type, (options | own[node_type]), own)
    return own


def relations_in(name: str, chosen: Any, edges: Iterable[EdgeType]) -> list[EdgeType]:
    """The relations that an argument names: one of `edges`, several, or a dict of flags."""
    if isinstance(chosen, Mapping):
        chosen = [key for key, is_chosen in chosen.items() if is_chosen]
    elif chosen is None or chosen is False:
        chosen = []
    elif not isinstance(chosen, Iterable) or isinstance(chosen, str) or is_edge_type(chosen):
        chosen = [chosen]
    known, found = list(edges), []
    for key in chosen:
        if not (meant := [it for it in known if key in (it, it[1])]):
            raise InvalidArgument(f"{name} names {key!r}, which is not among the relations {known}")
        found += meant
    return found


def _refuse_namesakes(
    dtype: Mapping[Any, Any], node_type: str, options: Options, types: Iterable[Any]
) -> None:
    """Raises if a key of `dtype` may mean either one of the `types` or a group of `node_type`."""
    features, more = options.get("features"), options.get("group") or []
    groups = list(features) if isinstance(features, Mapping) else ["x"]
    groups += [it.partition("=")[0] for it in ([more] if isinstance(more, str) else more)]
    for key in set(groups) & set(types) & set(dtype):
        if not isinstance(dtype[key], Mapping) and [key, key] != [node_type, *groups]:
            raise InvalidArgument(
                f"dtype names {key!r}, which is both a type and a group of features: give it by"
                f" type and then by group, as in { ({node_type: {key: word(dtype[key])}}) }"
            )


def text(tables: Mapping[str | EdgeType, Options]) -> str:
    """The TOML that describes these tables."""
    lines = []
    for key, options in tables.items():
        head = (
            [f"[nodes.{_toml(key)}]"]
            if isinstance(key, str)
            else ["[[edges]]", f"type = {_toml(key)}"]
        )
        lines += [*head, *(f"{name} = {_toml(value)}" for name, value in options.items())]
    return "\n".join(lines)


def word(value: Any) -> str:
    """An option's value as it is typed on the command line."""
    if isinstance(value, timedelta):
        return f"{value // timedelta(microseconds=1)}us"
    if isinstance(value, type) or type(value).__name__ == "dtype":
        return str(getattr(value, "__name__", value)).removeprefix("torch.")
    return os.fspath(value) if isinstance(value, os.PathLike) else str(value)


def _toml(value: Any) -> str:
    if isinstance(value, bool | int | float):
        return str(value).lower()
    if isinstance(value, Mapping):
        return (
            "{" + ", ".join(f"{_toml(str(key))} = {_toml(it)}" for key, it in value.items()) + "}"
        )
    if isinstance(value, Iterable) and not isinstance(value, str):
        return "[" + ", ".join(map(_toml, value)) + "]"
    return json.dumps(word(value), ensure_ascii=False)
