"""Turns the nodes that a caller names, by integer or by string, into integer ids."""

import json
import re
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import numpy as np

from . import _checks, _native
from ._checks import Ids
from .errors import Error, InvalidArgument, UnknownNode

# A list of nodes in a write: strings, or the bytes of an int64 array.
Written = list[str] | bytes

# No string has this id.
NO_ID = 0
SHOWN = 5


class Deadline:
    """The time that one call has for all of its requests, such as the look-ups of its strings."""

    def __init__(self, seconds: float) -> None:
        self._seconds = seconds
        self._began: float | None = None

    def left(self) -> float:
        """The timeout for the next request. The time begins to count with the first."""
        if self._began is None:
            self._began = time.monotonic()
            return self._seconds
        return max(self._seconds - (time.monotonic() - self._began), 0.0)


class Names:
    """The string ids of one type of node. It connects to their table when it is first needed.

    All types that have string ids share one table, and so take it from the `first` of them.
    """

    def __init__(
        self, client: _native.Client, exist: bool, node_type: str = "", first: "Names | None" = None
    ) -> None:
        self._client, self.exist, self._first = client, exist, first
        self._noun = node_type or "node"
        self._table: _native.Names | None = None

    def deadline(self, timeout: Any) -> Deadline:
        """The deadline of a call with this `timeout` argument."""
        return Deadline(_checks.seconds("timeout", timeout) or self._client.timeout())

    def ids(self, name: str, value: Any, deadline: Deadline, *, lenient: bool = False) -> Ids:
        """Converts nodes to ids for reading.

        An unknown string is an error or, if `lenient`, gets an id that no node has.
        """
        if not self.exist or (strings := _strings(name, value)) is None:
            return _checks.ids(name, value)
        ids = _int64s(self._connect(deadline).ids(strings, deadline.left()))
        if not lenient and (unknown := [strings[at] for at in np.flatnonzero(ids == NO_ID)]):
            # The strings may be new. Asking for the newest epoch checks that it is not too stale.
            self._client.snapshot(None, None, deadline.left())
            unknown = list(dict.fromkeys(unknown))
            more = f" (and {len(unknown) - SHOWN} more)" if len(unknown) > SHOWN else ""
            shown = ", ".join(json.dumps(it, ensure_ascii=False) for it in unknown[:SHOWN])
            raise UnknownNode(
                f"the graph has no {self._noun} {shown}{more}: check the id, or create the node"
                " first",
                unknown,
            )
        return ids

    def likely_ids(self, name: str, value: Any, deadline: Deadline) -> tuple[Ids, dict[int, str]]:
        """Converts nodes that may be missing to ids, and gives the guessed strings by their places.

        An unknown string has the id that it would get, unless another string takes that first.
        """
        if not self.exist or (strings := _strings(name, value)) is None:
            return _checks.ids(name, value), {}
        found = self._connect(deadline).likely_ids(strings, deadline.left())
        guessed = {at: strings[at] for at, (_, is_guess) in enumerate(found) if is_guess}
        return np.array([it for it, _ in found], np.int64), guessed

    def ids_to_be(self, strings: list[str], deadline: Deadline) -> Ids:
        """The id that each string has by now, or else the one that it would get."""
        return _int64s(self._connect(deadline).ids_to_be(strings, deadline.left()))

    def to_write(self, name: str, value: Any) -> Written:
        """Checks a list of nodes for a write, which looks up its strings itself."""
        strings = _strings(name, value) if self.exist else None
        return strings or _checks.ids(name, value).tobytes()

    def ids_to_erase(self, value: Any, deadline: Deadline) -> Ids:
        """Converts nodes to erase. An unknown string gets the id that it would have."""
        if not self.exist or (strings := _strings("ids", value)) is None:
            return _checks.ids("ids", value)
        return self.ids_to_be(strings, deadline)

    def hints(self, name: str, value: Any) -> Any:
        """Placement hints. A string gets the id that it very probably has, if it has any."""
        if not self.exist or (strings := _strings(name, value)) is None:
            return value
        return np.array(_native.likely_ids(strings), np.int64)

    def names(self, ids: Ids, deadline: Deadline) -> list[str]:
        return self._connect(deadline).names(ids.tobytes(), deadline.left())

    def catch_up(self, deadline: Deadline) -> None:
        """Makes later look-ups find every string that has an id by now."""
        self._connect(deadline).catch_up(deadline.left())

    def are_in(self, *given: Any) -> bool:
        """Whether any of these arguments names nodes by their strings."""
        return self.exist and any(it is not None and _strings("ids", it) for it in given)

    def explain(self, error: Error, deadline: Deadline, given: Sequence[Any] = ()) -> None:
        """Puts strings in place of the integer ids in an error. Some may have been `given`."""
        if not (self.exist and isinstance(error, UnknownNode | InvalidArgument)):
            return
        # The table does not have a string that is unknown, and nearly every string has its hash.
        strings = [it for own in given if own is not None for it in _strings("ids", own) or ()]
        known = dict(zip(_native.likely_ids(strings), strings, strict=True))

        def quoted(number: re.Match[str]) -> str:
            string = known.get(int(number[0]))
            return number[0] if string is None else json.dumps(string, ensure_ascii=False)

        error.args = (re.sub(r"\d+", quoted, str(error)),)
        with suppress(Error):
            if isinstance(error, UnknownNode):
                if others := [it for it in error.ids if it not in known]:
                    names = self.names(np.array(others, np.int64), deadline)
                    known |= dict(zip(others, names, strict=True))
                error.ids = [known[it] for it in error.ids]
            error.args = (self._connect(deadline).put_names_in(str(error), deadline.left()),)

    def _connect(self, deadline: Deadline) -> _native.Names:
        if self._first is not None:
            return self._first._connect(deadline)
        if self._table is None:
            self._table = self._client.names(deadline.left())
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


def count(nodes: Written) -> int:
    """How many nodes a list has."""
    return len(nodes) // 8 if isinstance(nodes, bytes) else len(nodes)


def _int64s(buffer: _native.Buffer) -> Ids:
    return np.asarray(buffer).view(np.int64)
