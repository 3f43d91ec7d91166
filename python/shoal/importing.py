"""`shoal import` from Python. Tables in memory go through temporary Parquet files."""

import json
import logging
import os
import re
import subprocess
import tempfile
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeAlias, TypeVar

from . import _checks, _command, _schema_file, _times
from ._schema_file import Options, word
from ._tables import objects_in, write
from .errors import Error, InvalidArgument, warn
from .graph import Graph, connect

T = TypeVar("T")
ByType: TypeAlias = T | Mapping[Any, T]

# The options that name columns.
COLUMNS = ["id", "features", "group", "src", "dst", "time", "edge_attr", "edge_id"]
# Those among them that the command splits at commas.
LISTS = ["features", "edge_attr"]
# A table that lacks the `id`, `src` or `dst` that was chosen for all has these.
KEYS = ["id", "src", "dst"]

log = logging.getLogger("shoal")


def import_graph(
    addresses: str | Sequence[str],
    nodes: Any = None,
    edges: Any = None,
    *,
    name: str | None = None,
    id: ByType[str] = "id",
    features: ByType[Any] = None,
    src: ByType[str] = "src",
    dst: ByType[str] = "dst",
    # This accepts columns such as float64 as they are. The gain was not measured. It is off because
    # no value may change unless the user asks. Turn it on if the lost digits do not matter. See
    # journal/inputs.md.
    round: ByType[bool] = False,
    # This accepts tables with missing features. The gain was not measured. It is off because no
    # number means "missing" to every model. Set it if yours has one. See journal/inputs.md.
    fill_nulls: ByType[float | None] = None,
    # This lists each edge at one end and not at both. The gain was not measured. It is off so that
    # a node samples all that it has dealt with. Turn it on if messages should flow one way only. It
    # has no journal entry of its own: journal/import.md covers the import.
    directed: ByType[bool | None] = None,
    timeless: Any = None,
    token: str | None = None,
    tls_ca: str | os.PathLike[str] | None = None,
    **options: Any,
) -> Graph:
    """Imports a graph into a cluster, and connects to it.

    A table is the path or URL of Parquet or CSV files, a pandas or Polars `DataFrame`, an Arrow
    table or stream, or a dict of arrays. All but paths need the `pyarrow` package.

    For a graph with types, `nodes` is a dict of tables by type, and `edges` one by `(src type,
    name, dst type)`. An option is then one value for every table that has its column, or a dict by
    type.

    Args:
        addresses: Any of the cluster's servers, as for `connect`.
        nodes: The table of nodes. Without it, the nodes are the edges' ends, and have no features.
        edges: The table of edges.
        name: The graph's name in the cluster, for `connect(graph=)`. By default "default". It may
            also be given as `graph=`.
        id, src, dst: The columns of the nodes' ids and of the edges' ends.
        features: The columns of numbers, or of lists of numbers, that make a node's row. A name
            that ends in `*` stands for all the columns with that prefix. By default `x`, if there
            is one. A dict such as `{"x": [...], "codes": [...]}` makes named groups, and `dtype`
            may then be a dict by group.
        round: Allows values to be rounded to the graph's type, as most float64 values must be.
        fill_nulls: Takes the place of a null feature. By default nulls are refused. A NaN in a
            pandas frame is a null.
        directed: Makes each node sample only the nodes that point to it. By default the graph is
            undirected, and an input that lists every edge in both directions is refused. With
            types, it leaves out each relation's reverse.
        timeless: A relation, or a list of them, that is to have no times although its table has
            timestamps. In a graph with times, such a table is otherwise refused.
        token, tls_ca: As for `connect`.
        **options: Any other option of `shoal import`, such as `dtype="bfloat16"`,
            `repeats="merge"`, `weight="amount"` or `partitions=8`.
    """
    if edges is None:
        raise InvalidArgument("edges is required: pass a table with the columns src and dst")
    if "cluster" in options:
        raise InvalidArgument("cluster is not an option: give the servers as the first argument")
    graph = options.get("graph")
    if None not in (name, graph) and name != graph:
        raise InvalidArgument(f"name is {name!r} and graph is {graph!r}: pass only one of them")
    name = next(it for it in (name, graph, "default") if it is not None)
    options |= {"graph": _checks.text("name", name)}
    options |= {"id": id, "features": features, "src": src, "dst": dst}
    options |= {"round": round, "fill_nulls": fill_nulls, "directed": directed}
    is_typed = _schema_file.is_typed(nodes, edges)
    if is_typed:
        own = _schema_file.sort({} if nodes is None else nodes, edges, options)
        tables = {**(nodes or {}), **edges}
    else:
        own, tables = {"nodes": {}, "edges": {}}, {"nodes": nodes, "edges": edges}
    for key in _schema_file.relations_in("timeless", timeless, edges if is_typed else ()):
        own[key]["timeless"] = True
    if options.get("directed") is False:
        options["undirected"] = True
    if (scratch := options.get("scratch")) is not None:
        _checks.local_path("scratch", scratch).mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="shoal-", dir=scratch) as folder:
        _write_tables(tables, own, options, Path(folder), is_typed)
        _run("import", addresses, options, folder, token, tls_ca)
    return connect(addresses, graph=name, token=token, tls_ca=tls_ca)


def import_features(
    addresses: str | Sequence[str],
    table: Any,
    *,
    name: str,
    time: str | None = None,
    timeless: bool | str = False,
    node_type: str | None = None,
    id: str = "id",
    features: str | Sequence[str] | None = None,
    graph: str = "default",
    token: str | None = None,
    tls_ca: str | os.PathLike[str] | None = None,
    **options: Any,
) -> Graph:
    """Gives a live graph a new group of features, with its past, and connects to the graph.

    The group appears in one epoch, or not at all. A node has zeros before its first row.

    Args:
        addresses, token, tls_ca: As for `connect`.
        table: The rows, in any form that `import_graph` takes. Their nodes must exist.
        name: The name of the new group.
        time: The column of the time from which each row holds. Without it, each node has one row,
            which holds for all time.
        timeless: Says that this is meant, although the table has timestamps. In a graph with times,
            it is otherwise refused. It is True, or the group's name.
        node_type: On a graph with types, the type that gets the group.
        id: The column of the nodes' ids.
        features: The columns of the features. By default, all the others.
        graph: The graph's name in the cluster.
        **options: `dtype`, `round`, `fill_nulls` and `patience`, as for `import_graph`.
    """
    options |= {"name": _checks.text("name", name), "graph": _checks.text("graph", graph)}
    options |= {"time": time, "node_type": node_type, "id": id, "features": features}
    options |= {"timeless": timeless}
    naive = next(filter(_times.is_naive, objects_in(table, _names([time, "known_at"]))), None)
    if naive and connect(addresses, graph=graph, token=token, tls_ca=tls_ca)._has_zone:
        _times.refuse_naive("table", [naive])
    with tempfile.TemporaryDirectory(prefix="shoal-") as folder:
        options["table"] = table if isinstance(table, str | os.PathLike) else Path(folder, "table")
        if options["table"] is not table:
            wanted = _names([id, time, "*" if features is None else features])
            write("table", table, wanted, options["table"], None if timeless else _names(time))
        epoch = _run("import-features", addresses, options, folder, token, tls_ca)["epoch"]
    return connect(addresses, graph=graph, min_epoch=epoch, token=token, tls_ca=tls_ca)


def _write_tables(
    tables: Mapping[Any, Any],
    own: dict[Any, Options],
    options: Options,
    folder: Path,
    is_typed: bool,
) -> None:
    """Writes the tables that are in memory into `folder`, and makes `options` name all of them."""
    # A stream can be read only once, so a table that is given twice is written once for both uses.
    written: dict[int, Path] = {}
    has_times = any(it.get("time") for it in [options, *own.values()])
    for number, (key, table) in enumerate(tables.items()):
        if isinstance(table, str | os.PathLike):
            is_local = is_typed and "://" not in os.fspath(table)
            own[key]["path"] = Path(table).absolute() if is_local else table
        elif table is not None:
            path = own[key]["path"] = folder / (f"table-{number}" if is_typed else key)
            if written.setdefault(id(table), path) != path:
                path.symlink_to(written[id(table)].name)
                continue
            uses = [options | own[other] for other, it in tables.items() if it is table]
            wanted = _names([chosen.get(option) for chosen in uses for option in COLUMNS])
            times = _names([chosen.get("time") for chosen in uses])
            is_checked = has_times and isinstance(key, tuple) and not own[key].get("timeless")
            wanted += KEYS if is_typed else []
            write(str(key), table, wanted, path, times if is_checked else None)
    if is_typed:
        options["schema"] = folder / "graph.toml"
        options["schema"].write_text(_schema_file.text(own), encoding="utf-8")
    else:
        options |= {key: it.get("path") for key, it in own.items()}


def _run(
    subcommand: str,
    addresses: str | Sequence[str],
    options: Options,
    folder: str,
    token: str | None,
    tls_ca: str | os.PathLike[str] | None,
) -> Any:
    """Runs the `shoal` command, and returns its report. Its messages do not name `folder`."""
    if isinstance(addresses, list | tuple):
        addresses = ",".join(addresses)
    options = options | {"cluster": _checks.text("addresses", addresses), "json": True}
    environment = _command.environment(token, tls_ca)
    command = [_command.program(), subcommand, *_flags(options)]
    done = subprocess.run(command, capture_output=True, text=True, env=environment)
    said = re.sub(re.escape(folder + os.sep) + r"(table-\d+(, |(?=:)))?", "", done.stderr)
    said = _in_python_terms(said.replace(", :", ":"))
    if done.returncode not in (0, 1, 2):
        raise Error(f"`shoal {subcommand}` ended with status {done.returncode}: {said}")
    report = json.loads(done.stdout or "{}")
    if done.returncode != 0:
        raise _command.failure(report, said)
    for line in said.splitlines():
        if line.startswith("note: "):
            log.warning(line.removeprefix("note: "))
        elif line.startswith("warning: "):
            warn(UserWarning(line.removeprefix("warning: ")))
    return report


def _names(option: Any) -> list[str]:
    """Every name of a column that an option's value may hold."""
    if isinstance(option, Mapping):
        return _names(option.values())
    if not isinstance(option, str) and hasattr(option, "__iter__"):
        return [name for each in option for name in _names(each)]
    if option is None:
        return []
    text = str(option)
    return [text, *text.split(","), *text.split("=", 1)[-1].split(",")]


def _joined(columns: Any) -> str:
    """Names of columns as the command takes them. One that is in a list is never split."""
    if isinstance(columns, str) or not isinstance(columns, Iterable):
        return str(columns)
    return ",".join(re.sub(r"([\\,])", r"\\\1", str(it)) for it in columns)


def _flags(options: Mapping[str, Any]) -> list[str]:
    flags = []
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        if value is True:
            flags.append(flag)
        elif isinstance(value, Mapping) and name in _schema_file.BY_GROUP:
            flag = "--group" if name == "features" else flag
            words = _joined if name == "features" else word
            flags += [f"{flag}={group}={words(it)}" for group, it in value.items()]
        elif isinstance(value, Mapping):
            raise InvalidArgument(f"{name} is a dict by type, but these tables have no types")
        elif isinstance(value, Iterable) and not isinstance(value, str):
            flags += [f"{flag}={_joined([it]) if name in LISTS else it}" for it in value]
        elif value is not None and value is not False:
            flags.append(f"{flag}={word(value)}")
    return flags


def _in_python_terms(message: str) -> str:
    """Turns `--fill-nulls` into `fill_nulls=`."""
    message = re.sub(r"(?<= )--(round|directed|string-ids)\b", r"--\1=True", message)
    message = message.replace("--undirected", "directed=False")
    message = message.replace("--repeats merge", 'repeats="merge"')
    flag = r"(?<=[ '])(?<!shoal clock )--([a-z][a-z-]*)=?"
    return re.sub(flag, lambda it: it[1].replace("-", "_") + "=", message)
