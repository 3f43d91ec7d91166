"""Turns the nodes that a caller names, by integer or by string, into integer ids."""

import json
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any, TypeVar

import numpy as np

from . import _checks, _native
from ._checks import Ids
from .errors import Error, InvalidArgument, UnknownNode

T = TypeVar("T")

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
        ids = _int64s(self._connect(deadline).ids(strings, False, deadline.left()))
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

    def likely_ids(self, name: str, value: Any, deadline: Deadline) -> tuple[Ids, list[bool]]:
        """Converts nodes that may be missing to ids, and says which are only guessed.

        An unknown string has the id that it would get, unless another string takes that first.
        """
        if not self.exist or (strings := _strings(name, value)) is None:
            ids = _checks.ids(name, value)
            return ids, [False] * len(ids)
        found = self._connect(deadline).likely_ids(strings, deadline.left())
        return np.array([it for it, _ in found], np.int64), [is_guess for _, is_guess in found]

    def ids_to_write(self, name: str, value: Any, deadline: Deadline) -> Ids:
        """Converts nodes that must exist to ids, for a write."""
        return self._surely(lambda: self.ids(name, value, deadline), deadline)

    def ids_to_remove(self, name: str, value: Any, deadline: Deadline) -> Ids:
        """Converts the ends of edges to remove. An unknown string gets the id that it would have.

        A slower feed may yet create its node. The string is not stored.
        """
        if not self.exist or (strings := _strings(name, value)) is None:
            return self._ids_of_strings(name, value, deadline, "an edge's ends as strings")
        return _int64s(self._connect(deadline).ids_to_be(strings, deadline.left()))

    def ids_to_erase(self, value: Any, deadline: Deadline) -> Ids:
        """Converts nodes to erase. An unknown string gets the id that it would have."""
        if not self.exist or (strings := _strings("ids", value)) is None:
            return _checks.ids("ids", value)
        return _int64s(self._connect(deadline).ids_to_be(strings, deadline.left()))

    def hints(self, name: str, value: Any, deadline: Deadline) -> Any:
        """Placement hints, with any strings converted to ids. Unknown strings are ignored."""
        if not self.exist or (strings := _strings(name, value)) is None:
            return value
        return self.ids(name, strings, deadline, lenient=True)

    def ids_to_create(self, name: str, value: Any, deadline: Deadline, revives: bool) -> Ids:
        """Converts nodes that a write may create to ids.

        In a graph with string ids, a new string is given an id, and an integer is accepted only if
        it is already the id of some string. An erased string is stored only if it `revives`.
        """
        if self.exist and (strings := _strings(name, value)) is not None:
            table = self._connect(deadline)
            if revives:
                return _int64s(table.ids(strings, True, deadline.left()))
            return _int64s(table.register_unless_erased(strings, deadline.left()))
        return self._ids_of_strings(name, value, deadline, "a new node's id as a string")

    def _ids_of_strings(self, name: str, value: Any, deadline: Deadline, remedy: str) -> Ids:
        """Integer ids. With string ids, one that no string has is probably a string of digits."""
        ids = _checks.ids(name, value)
        if self.exist and len(ids):
            try:
                self._surely(lambda: self.names(ids, deadline), deadline)
            except UnknownNode as error:
                raise InvalidArgument(
                    f"{name} holds {error.ids[0]}, which is no {self._noun}'s id. This graph has"
                    f" string ids, so give {remedy}"
                ) from None
        return ids

    def names(self, ids: Ids, deadline: Deadline) -> list[str]:
        return self._connect(deadline).names(ids.tobytes(), deadline.left())

    def catch_up(self, deadline: Deadline) -> None:
        """Makes later look-ups find every string that has an id by now."""
        self._connect(deadline).catch_up(deadline.left())

    def are_in(self, *given: Any) -> bool:
        """Whether any of these arguments names nodes by their strings."""
        return self.exist and any(it is not None and _strings("ids", it) for it in given)

    def explain(self, error: Error, deadline: Deadline) -> None:
        """Puts strings in place of the integer ids in an error, if the cluster can tell them."""
        if not (self.exist and isinstance(error, UnknownNode | InvalidArgument)):
            return
        with suppress(Error):
            table = self._connect(deadline)
            error.args = (table.put_names_in(str(error), deadline.left()),)
            if isinstance(error, UnknownNode):
                error.ids = self.names(np.array(error.ids, np.int64), deadline)

    def _surely(self, look_up: Callable[[], T], deadline: Deadline) -> T:
        """A read may lag, but a write is refused only for a node that the catalog lacks too."""
        with suppress(UnknownNode):
            return look_up()
        self.catch_up(deadline)
        return look_up()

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


def _int64s(buffer: _native.Buffer) -> Ids:
    return np.asarray(buffer).view(np.int64)
