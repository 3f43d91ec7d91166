"""Turns the nodes that a caller names, by integer or by string, into integer ids."""

import json
from contextlib import suppress
from typing import Any

import numpy as np

from . import _checks, _native
from ._checks import Ids
from .errors import Error, InvalidArgument, UnknownNode

# No string has this id.
NO_ID = 0
SHOWN = 5


class Names:
    """A graph's string ids. It connects to their table when they are first needed."""

    def __init__(self, client: _native.Client, exist: bool) -> None:
        self._client, self.exist = client, exist
        self._table: _native.Names | None = None

    def ids(self, name: str, value: Any, timeout: float | None, *, lenient: bool = False) -> Ids:
        """Converts nodes to ids for reading.

        An unknown string is an error or, if `lenient`, gets an id that no node has.
        """
        if not self.exist or (strings := _strings(name, value)) is None:
            return _checks.ids(name, value)
        ids = _int64s(self._connect(timeout).ids(strings, False, timeout))
        if not lenient and (unknown := [strings[at] for at in np.flatnonzero(ids == NO_ID)]):
            # The strings may be new. Asking for the newest epoch checks that it is not too stale.
            self._client.snapshot(None, timeout)
            unknown = list(dict.fromkeys(unknown))
            more = f" (and {len(unknown) - SHOWN} more)" if len(unknown) > SHOWN else ""
            shown = ", ".join(json.dumps(it, ensure_ascii=False) for it in unknown[:SHOWN])
            raise UnknownNode(
                f"the graph has no node {shown}{more}: check the id, or create the node first",
                unknown,
            )
        return ids

    def hints(self, name: str, value: Any, timeout: float | None) -> Any:
        """Placement hints, with any strings converted to ids. Unknown strings are ignored."""
        if not self.exist or (strings := _strings(name, value)) is None:
            return value
        return self.ids(name, strings, timeout, lenient=True)

    def ids_to_create(self, name: str, value: Any, timeout: float | None) -> Ids:
        """Converts nodes that a write may create to ids.

        In a graph with string ids, a new string is given an id, and an integer is accepted only if
        it is already the id of some string.
        """
        if self.exist and (strings := _strings(name, value)) is not None:
            return _int64s(self._connect(timeout).ids(strings, True, timeout))
        ids = _checks.ids(name, value)
        if self.exist and len(ids):
            try:
                self.names(ids, timeout)
            except UnknownNode as error:
                raise InvalidArgument(
                    f"{name} holds {error.ids[0]}, which is no node's id. This graph has string"
                    " ids, so give a new node's id as a string"
                ) from None
        return ids

    def names(self, ids: Ids, timeout: float | None) -> list[str]:
        return self._connect(timeout).names(ids.tobytes(), timeout)

    def are_in(self, *given: Any) -> bool:
        """Whether any of these arguments names nodes by their strings."""
        return self.exist and any(it is not None and _strings("ids", it) for it in given)

    def explain(self, error: Error, timeout: float | None) -> None:
        """Puts strings in place of the integer ids in an error, if the cluster can tell them."""
        if not (self.exist and isinstance(error, UnknownNode | InvalidArgument)):
            return
        with suppress(Error):
            table = self._connect(timeout)
            error.args = (table.put_names_in(str(error), timeout),)
            if isinstance(error, UnknownNode):
                error.ids = self.names(np.array(error.ids, np.int64), timeout)

    def _connect(self, timeout: float | None) -> _native.Names:
        if self._table is None:
            self._table = self._client.names(timeout)
        return self._table


def _strings(name: str, value: Any) -> list[str] | None:
    """`value` as a list of strings, or None if it holds none."""
    # A list does not go through NumPy, which would turn 7 into "7" and drop a final "\0".
    if not isinstance(value, list | tuple):
        array = _checks.array(name, value)
        if array.ndim != 1 or array.dtype.kind not in "OUT":
            return None
        value = array.tolist()
    kinds = set(map(type, value))
    if not any(issubclass(kind, str) for kind in kinds):
        return None
    if not all(issubclass(kind, str) for kind in kinds):
        raise InvalidArgument(f"{name} mixes strings with other values: pass one kind of id")
    try:
        "".join(value).encode()
    except UnicodeEncodeError:
        raise InvalidArgument(f"{name} must be valid Unicode") from None
    return list(value)


def _int64s(buffer: _native.Buffer) -> Ids:
    return np.asarray(buffer).view(np.int64)
