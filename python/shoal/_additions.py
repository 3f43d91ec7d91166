"""Checks the arguments that describe a table which is added to a live graph."""

import json
import subprocess
from collections.abc import Mapping
from typing import Any

from . import _checks, _command
from ._schema import is_edge_type
from .errors import InvalidArgument

MAX_NAME_BYTES = 4096


def shape(dim: Any, columns: Any, least: int, name: str = "columns") -> tuple[int, list[str]]:
    """How many values there are, and their names if they have any."""
    names = [_checks.text(f"each of {name}", it) for it in columns or ()]
    if isinstance(columns, str) or (names and dim not in (None, len(names))):
        raise InvalidArgument(f"{name} must have a name for each value, but is {columns!r}")
    return len(names) or _checks.integer("dim", dim, least, _checks.MAX_INT32), names


def name_bytes(string_ids: Any, given: Any) -> int | None:
    """The bytes that a new type's string ids need: 0 if any limit will do, or None for integers."""
    if _checks.flag("string_ids", string_ids):
        return 0 if given is None else _checks.integer("name_bytes", given, 1, MAX_NAME_BYTES)
    if given is not None:
        raise InvalidArgument("name_bytes is the limit on string ids: pass string_ids=True too")
    return None


def relation(
    key: Any, edge_attr: Any, edge_id: Any, directed: Any, repeats: Any, weight: Any
) -> dict[str, Any]:
    """What the native client takes for a new relation, but for its window."""
    if not is_edge_type(key) or len(key) != 3:
        raise InvalidArgument(
            f'an edge type is three names, such as ("account", "uses", "device"), and not {key!r}'
        )
    if not isinstance(repeats, str) or repeats not in ("keep", "merge"):
        raise InvalidArgument(f"repeats must be 'keep' or 'merge', not {repeats!r}")
    names = [edge_attr] if isinstance(edge_attr, str) else edge_attr
    if isinstance(names, list | tuple):
        attributes = shape(len(names), names, 0, "edge_attr")
    else:
        attributes = _checks.integer("edge_attr", names or 0, 0, _checks.MAX_INT32), []
    return {
        "key": tuple(_checks.text("each name of an edge type", it) for it in key),
        "attributes": attributes,
        # An import takes the name of a column here.
        "edge_ids": bool(edge_id) if isinstance(edge_id, str) else _checks.flag("edge_id", edge_id),
        "directed": _checks.flag("directed", directed),
        "merges_repeats": repeats == "merge",
        "weight": None if weight is None else _checks.text("weight", weight),
    }


def make_table_of_strings(
    settings: Mapping[str, Any], history: str, node_type: str, most_bytes: int
) -> None:
    """Gives a graph its table of string ids. That takes an import, which only the command has."""
    flags = [f"--cluster={settings['addresses']}", f"--history={history}"]
    flags += [f"--node-type={node_type}", "--string-ids", "--prepare"]
    flags += [f"--name-bytes={most_bytes}"] if most_bytes else []
    environment = _command.environment(settings["token"], settings["tls_ca"])
    command = [_command.program(), "add-type", *flags]
    done = subprocess.run(command, capture_output=True, text=True, env=environment)
    if done.returncode != 0:
        raise _command.failure(json.loads(done.stdout or "{}"), done.stderr)
