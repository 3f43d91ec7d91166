"""A connection to a cluster, and views of it at one epoch.

This layer checks arguments and shapes results. All else, from the choice of an epoch to retries,
is the Rust client's, which runs on the calling thread with the GIL released.
"""

import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from multiprocessing.reduction import ForkingPickler
from time import monotonic
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _additions, _checks, _names, _native, _times
from ._names import Names
from ._schema import Schema
from ._writes import Sections
from .errors import Error, InvalidArgument, LateWarning, warn
from .history import Stamped, unstamp
from .reader import Reader, view
from .results import Ack, Erasure

# `repr` leaves the graph's size out if the cluster takes longer than this to tell it.
REPR_SECONDS = 0.5
# `node_types` and `edge_types` ask the cluster at most this often, and far less if it is down.
LISTING_PAUSE_SECONDS = 1.0
# Part of the refusal of a key that a write with other bytes has used.
KEY_REUSED = "for a write with other contents"
# Part of the refusal of a write whose string was erased after it had been stored.
# Python shows the same warning only once for each line of code. This message holds no numbers, so
# that it stays the same and is not repeated for every write.
LATE_MESSAGE = (
    "the write is committed, but edges or rows in it were well before the graph's clock, so reads"
    " as of their own time do not see them: see `ack.late` and `ack.clock`. If several writers are"
    " each in order of time, declare them with `set_feeds`"
)
SUPERSEDED_MESSAGE = (
    "the write is committed, but rows in it were left out, because their nodes have rows with a"
    " later row_time: see `ack.superseded`"
)


def connect(
    addresses: str | Sequence[str],
    timeout: float = 5.0,
    *,
    graph: str = "default",
    cache_bytes: float | None = None,
    share_cache: bool = True,
    min_epoch: int | str | None = None,
    history: str | None = None,
    # A limit keeps stale answers out of a model. The gain was not measured. It is off so that
    # trainers go on, with a warning, while the catalog is out of reach. Set it where no answer is
    # better than an old one. See journal/lag.md.
    max_lag: float | None = None,
    token: str | None = None,
    tls_ca: str | os.PathLike[str] | None = None,
    same_host: bool = True,
    priority: str = "normal",
) -> "Graph":
    """Connects to a cluster.

    Args:
        addresses: `"host:port,host:port"`, or a list. Any one live server is enough.
        timeout: Seconds that a call may take, unless it says otherwise.
        graph: The name of one of the cluster's graphs. The connection stays with that graph, even
            if `shoal swap` gives it another name.
        cache_bytes: Memory for cached rows. 0 turns the cache off. By default it is 2% of the
            graph's rows for each trainer on this host, up to a quarter of the host's memory.
        share_cache: Whether this user's clients on this host with the same `cache_bytes` use one
            cache between them.
        min_epoch: Never read an older epoch: pass the newest seen before a restart, or its `stamp`.
        history: The `history.mark` that was saved with `min_epoch`. If the graph has since been
            restored or imported again, this raises `OtherHistory`.
        max_lag: Raise `Unavailable` rather than return a result whose `lag` is over this.
        token: The access token, if the cluster asks for one. By default `SHOAL_TOKEN`.
        tls_ca: The PEM file of the servers' authority. By default `SHOAL_TLS_CA`.
        same_host: False uses sockets even to a server on this machine.
        priority: `"high"` has this connection's reads and writes go ahead of trainers', for
            scoring. `"low"` is for bulk work. The token may cap it.
    """
    if isinstance(addresses, list | tuple):
        addresses = ",".join(_checks.text("an address", address) for address in addresses)
    if isinstance(tls_ca, os.PathLike):
        tls_ca = os.fspath(tls_ca)
    settings = {
        "addresses": _checks.text("addresses", addresses),
        "graph": _checks.text("graph", graph),
        "timeout": _checks.seconds("timeout", timeout),
        "cache_bytes": None if cache_bytes is None else _checks.size("cache_bytes", cache_bytes),
        "share_cache": _checks.flag("share_cache", share_cache),
        "mark": None,
        "max_lag": _checks.seconds("max_lag", max_lag, zero=True),
        "token": None if token is None else _checks.text("token", token),
        "tls_ca": None if tls_ca is None else _checks.text("tls_ca", tls_ca),
        "same_host": _checks.flag("same_host", same_host),
        "priority": _checks.text("priority", priority),
    }
    min_epoch, mark = unstamp(min_epoch, history)
    min_epoch = 0 if min_epoch is None else _checks.integer("min_epoch", min_epoch)
    return Graph(settings | {"has_history": mark is not None}, min_epoch, mark)


class Graph(Reader):
    """The live graph, made by `connect`. Its reads never go back to an older epoch.

    It may be shared by threads, inherited by `fork`, and pickled for another process, which then
    connects with the same settings and never reads an older epoch than this one has seen. A pickle
    holds the token only on its way to a worker process. Otherwise `SHOAL_TOKEN` supplies it.
    """

    num_partitions: int
    """How many partitions the graph has."""
    directed: bool
    """Whether edges are directed, so that a node samples only the nodes that point to it."""

    def __init__(
        self,
        settings: dict[str, Any],
        min_epoch: int,
        saved: str | None = None,
        told_columns: dict[tuple[str, str], list[str]] | None = None,
    ) -> None:
        # The pickles of earlier releases have no priority.
        self._settings = settings = {"priority": "normal", **settings}
        self._client = _native.Client(settings, min_epoch, saved)
        self._source = self._client.source()
        schema = self._client.schema()
        self._names, self._names_of, self._epoch = Names(self._client, False), {}, None
        self._last_schema = self._learn(Schema(schema))
        types, relations = self._schema.node_types.values(), self._schema.relations.values()
        self._told_epoch, self._lists_again_at = self._schema.grown, 0.0
        self._told_columns = {
            (of.name, it.name): it.columns for of in types for it in of.groups_at(None).values()
        } | (told_columns or {})
        self._communities, self._drops_idle = schema["communities"], schema["drops_idle"]
        self._has_time, self.time_unit = schema["has_time"], schema["time_unit"]
        self._has_zone = schema["has_zone"]
        self.num_partitions = schema["partitions"]
        self.directed = all(it.is_directed and not it.is_reverse for it in relations)

    def _listed(self) -> Schema:
        """Reads bring word of added types, but this connection may have made none for long."""
        if monotonic() >= self._lists_again_at:
            pause = LISTING_PAUSE_SECONDS
            try:
                self._refresh(REPR_SECONDS)
            except Error:
                pause *= 30
            self._lists_again_at = monotonic() + pause
        schema = self._schema
        self._told_epoch = schema.grown
        return schema

    @property
    def num_nodes(self) -> int:
        """How many nodes the graph has. It asks the cluster."""
        return int(self._client.describe(None)["nodes"])

    @property
    def num_edges(self) -> int:
        """How many edges the graph has. An undirected edge counts once. It asks the cluster.

        With a window, an edge that has left it does not count.
        """
        return int(self._client.describe(None)["edges"])

    @property
    def pins(self) -> dict[str, int]:
        """The epoch of each pin, by its name. It asks the cluster."""
        return self._client.pins()

    def write(
        self,
        *,
        src: ArrayLike | None = None,
        dst: ArrayLike | None = None,
        ids: ArrayLike | None = None,
        x: ArrayLike | None = None,
        features: Mapping[str, ArrayLike] | None = None,
        nodes: Mapping[str, Mapping[str, Any]] | None = None,
        edges: Mapping[Any, Mapping[str, Any]] | None = None,
        remove: Mapping[Any, Any] | None = None,
        time: Any = None,
        edge_attr: ArrayLike | None = None,
        e_id: ArrayLike | None = None,
        row_time: Any = None,
        # This saves writing each new node before its first edge. The gain was not measured. It is
        # off because a mistyped id would become a node of zeros. Turn it on for a feed whose edges
        # come before their nodes' features. See journal/births.md.
        create_missing: bool = False,
        # With these three hints, 27% of a grown graph's edges crossed partitions, and 51% without.
        # They are off because only the writer knows where a node belongs. Give them if you know a
        # related node, such as one of the same branch. See journal/births.md.
        near: ArrayLike | None = None,
        src_near: ArrayLike | None = None,
        dst_near: ArrayLike | None = None,
        edges_before: ArrayLike | None = None,
        known_at: Any = None,
        row_known_at: Any = None,
        key: str | None = None,
        bookmark: tuple[str, str | bytes, str | bytes] | None = None,
        timeout: float | None = None,
    ) -> Ack:
        """Adds and removes edges and sets rows, all in one epoch or not at all, and durably.

        Args:
            src, dst: The ends of the new edges. They must exist, or be among `ids`.
            ids, x: Nodes and their new rows, of the graph's `dtype`. A new id makes a node. An id
                may appear more than once, if `row_time` gives each of its rows another time.
            features: In place of `x` or beside it, the rows of other groups, by name. A group that
                is left out stays as it is, and is zeros in a new node.
            nodes, edges: On a graph with types, these hold the arguments that have a value for each
                node or edge: `nodes={"account": dict(ids=i, x=x)}, edges={PAYS: dict(src=a,
                dst=m)}`. A relation's reverse is filled by itself.
            remove: Edges to remove: `dict(src=a, dst=b, e_id=e)`, or on a graph with types one such
                dict for each relation. Without `e_id`, all edges between the two ends go. `time`
                says when each was made, and saves a search. `known_at` says when the removal became
                known, and a graph with feeds needs it. Reads as of an earlier time keep the edge.
                Later edges are spared, and so are this write's unless they are before a `known_at`.
            time, edge_attr, e_id: One for each edge, if the graph was imported with them. An edge
                keeps its time, even if that is before the graph's clock: see `Ack.late`.
                An array of attributes must be float32.
            row_time: From when each row holds. A graph with feeds needs it. Otherwise a row gets
                the time of the write's last edge by default, and a new node also begins with it.
                If no edge has a time, it gets the graph's clock. A row never replaces one that was
                given a later time: see `Ack.superseded`.
            create_missing: Creates each end that does not exist, with a row of zeros. It never
                replaces a row, not even one that another client is writing at the same moment.
            near: For each of `ids`, an existing node that it will mostly share neighbors with, or
                -1. A new node is stored in the same partition as that node, which makes batches
                faster and never changes them. Without `near`, a new node is stored beside its
                neighbors in this write.
            src_near, dst_near: The same for each of `src` and of `dst`, to place the nodes that
                `create_missing` makes.
            edges_before: For each of `ids`, how many of the edges come before its row. The write
                then stores what its edges and rows would if each were written alone, in that order.
                Their times must not decrease from one to the next.
            known_at, row_known_at: When each edge became known, and with `edges_before` each row,
                if that is later than its time. It stands for the time in every rule. A graph with
                feeds needs `known_at` for a relation without times.
            key: Names the write, so that sending it again applies it once. After Ctrl-C it is not
                known whether the write was committed, so it is safe to send again only if it was
                given a key.
            bookmark: `(name, expected, new)`. The write is committed only if that bookmark holds
                `expected`, and it sets the bookmark to `new` in the same step. Otherwise it raises
                `InvalidArgument`. A value is a string or up to 256 bytes. See `Graph.bookmark`.
            timeout: Seconds, in place of the connection's.
        """
        own_nodes = {"ids": ids, "x": x, "features": features, "near": near}
        own_nodes |= {"row_time": row_time, "row_known_at": row_known_at}
        own_edges = {"src": src, "dst": dst, "time": time, "edge_attr": edge_attr, "e_id": e_id}
        own_edges |= {"known_at": known_at, "src_near": src_near, "dst_near": dst_near}
        if not self._schema.is_typed:
            if nodes is not None or edges is not None:
                raise InvalidArgument(
                    "this graph has no types: pass ids, x, src and dst themselves"
                )
            nodes, edges = {"": own_nodes}, {None: own_edges}
        elif loose := [name for name, it in (own_nodes | own_edges).items() if it is not None]:
            where = "nodes={type: {...}}" if loose[0] in own_nodes else "edges={edge_type: {...}}"
            raise InvalidArgument(f"this graph has types: pass {loose[0]} within {where}")
        create_missing = _checks.flag("create_missing", create_missing)
        deadline = self._names.deadline(timeout)
        if time is not None and row_time is None and _size(time) and _size(ids) and not _size(src):
            problem = "time dates edges, and this write has none: pass row_time to date its rows"
            # A stream's write may just happen to have no edge. Its rows then get the latest time.
            if src is None:
                raise InvalidArgument(problem)
            warn(UserWarning(problem))
        move = None if bookmark is None else _checks.bookmark(bookmark)
        sections = Sections(self, nodes, edges, key is not None, deadline)
        rows, links, removals = sections.nodes(), sections.edges(), sections.removals(remove)
        count = sum(_names.count(it["ids"]) for it in rows)
        options = {
            "key": None if key is None else _checks.text("key", key),
            "create_missing": create_missing,
            "encoded_for": sections.encoded_for,
            "bookmark": move,
            "remove": removals,
            "edges_before": None if edges_before is None else _edge_counts(edges_before, count),
        }

        def send(rows: list[dict[str, Any]]) -> tuple[Any, bool]:
            return self._client.write(rows, links, options, deadline.left())

        def send_or_repeat(rows: list[dict[str, Any]]) -> tuple[Any, bool]:
            try:
                return send(rows)
            except InvalidArgument as error:
                # The same rows may have been committed with their columns in another order.
                for epoch in sections.former_epochs() if KEY_REUSED in str(error) else ():
                    with suppress(InvalidArgument):
                        return send(sections.nodes(epoch))
                raise

        def send_as_needed() -> tuple[Any, bool]:
            """A refusal, or the answer to an earlier write, counts only for the present groups."""
            seen = self._client.seen()
            try:
                answer = send_or_repeat(rows)
            except InvalidArgument:
                if not sections.are_outdated():
                    raise
            else:
                (epoch, *_), _ = answer
                if key is None or epoch > seen or not sections.are_outdated():
                    return answer
            return send_or_repeat(sections.nodes())

        fields, is_very_late = self._explaining(send_as_needed, sections.given_ids(), deadline)
        ack = Ack(*fields, history=self.history)
        if is_very_late or (ack.superseded and not sections.dates_rows()):
            warn(LateWarning(SUPERSEDED_MESSAGE if ack.superseded else LATE_MESSAGE))
        return ack

    def erase(
        self,
        ids: Any,
        *,
        # Off, this makes many small erasures cost one purge. It is on because the files hold the
        # nodes until then. Turn it off if erasures come all day. See journal/erasing.md.
        wait: bool = True,
        timeout: float = 600,
    ) -> Erasure:
        """Destroys nodes in every epoch and pin, with their rows, their edges and their string ids.

        It returns once no running server's files hold them, and needs the admin token. See
        `docs/erasing.md`.

        Args:
            ids: The nodes, or `(type, ids)`. Ids that no node has are ignored.
            wait: If False, it returns once no read shows the nodes, and the servers purge their
                files within a day.
            timeout: Seconds. After that it raises `WriteInDoubt`, and can be called again.
        """
        deadline, wait = self._names.deadline(timeout), _checks.flag("wait", wait)
        if self._schema.is_typed and isinstance(ids, list) and not ids:
            ids = (next(iter(self._schema.node_types)), ids)
        of, given = self._schema.split("ids", ids)
        names = self._names_of[of.name]
        numbers = names.ids_to_erase(given, deadline)
        epoch, found, away, spared, set_aside = self._client.erase(
            of.name, numbers.tobytes(), wait, deadline.left()
        )
        if names.exist:
            names.catch_up(deadline)
        if spared and names.are_in(given):
            strings = dict(zip(numbers.tolist(), np.asarray(given, object).tolist(), strict=True))
            spared = [strings[it] for it in spared]
        return Erasure(epoch, found, away, spared, set_aside)

    def add_node_type(
        self,
        name: str,
        dim: int | None = None,
        dtype: Any = "float32",
        *,
        columns: Sequence[str] | None = None,
        string_ids: bool = False,
        name_bytes: int | None = None,
        timeout: float | None = None,
    ) -> int:
        """Adds a type of node, for good, to a graph with types. Returns its first epoch.

        It needs the admin token.

        Args:
            name: What reads and writes call it.
            dim, dtype, columns: Its group `x`, as for `add_features`. By default it has none.
            string_ids: Whether its ids are strings.
            name_bytes: The most bytes in such an id. All types share one limit, which the first
                sets. The default is 64.
            timeout: Seconds, in place of the connection's.
        """
        name, timeout = _checks.text("name", name), _checks.seconds("timeout", timeout)
        shape = _additions.shape(0 if dim is None and not columns else dim, columns, 0)
        x = shape, _checks.dtype(dtype, _checks.STORED_DTYPES) or "float32"
        name_bytes = _additions.name_bytes(string_ids, name_bytes)
        if name_bytes is not None:
            self._refresh(timeout)
            if not any(it.has_names for it in self._schema.node_types.values()):
                history = str(self.history)
                _additions.make_table_of_strings(self._settings, history, name, name_bytes)
        epoch = self._client.add_node_type(name, x, name_bytes, timeout)
        self._told_epoch = max(self._told_epoch, epoch)
        return epoch

    def add_edge_type(
        self,
        edge_type: tuple[str, str, str],
        *,
        edge_attr: Sequence[str] | int | None = None,
        edge_id: bool | str = False,
        window: Any = None,
        directed: bool = False,
        repeats: str = "keep",
        weight: str | None = None,
        timeout: float | None = None,
    ) -> int:
        """Adds a relation, for good, between two of the graph's types. Returns its first epoch.

        It is sampled only by fanouts that name it, and has times if the graph has. It needs the
        admin token.

        Args:
            edge_type: The type of `src`, a name, and the type of `dst`.
            edge_attr: A name for each attribute of its edges, or only how many there are.
            edge_id: Whether each edge has an `e_id`.
            window: How long its edges are kept, such as `"30d"`. By default it is the graph's
                longest window, and for ever if any relation with times has none.
            directed, repeats, weight: As for `import_graph`.
            timeout: Seconds, in place of the connection's.
        """
        relation = _additions.relation(edge_type, edge_attr, edge_id, directed, repeats, weight)
        if window is not None and not self._has_time:
            raise InvalidArgument("this graph has no times, so its relations can have no window")
        span = None if window is None else _times.span("window", window, self.time_unit)
        timeout = _checks.seconds("timeout", timeout)
        epoch = self._client.add_edge_type(relation | {"window": span}, timeout)
        self._told_epoch = max(self._told_epoch, epoch)
        return epoch

    def add_features(
        self,
        name: str,
        dim: int | None = None,
        dtype: Any = "float32",
        *,
        columns: Sequence[str] | None = None,
        node_type: str | None = None,
        timeout: float | None = None,
    ) -> int:
        """Adds a group of features, which is zeros until it is written. Returns its first epoch.

        Args:
            name: What reads and writes call it.
            dim: How many values each node has in it.
            dtype: `"float32"`, `"float16"`, `"bfloat16"`, `"float8_e4m3fn"`, `"int32"` or
                `"int64"`.
            columns: In place of `dim`, a name for each value. Files are then matched by them.
            node_type: On a graph with types, the type that gets it.
            timeout: Seconds, in place of the connection's.
        """
        dim, names = _additions.shape(dim, columns, 1)
        epoch = self._client.add_features(
            self._schema.node_type(node_type).name,
            _checks.text("name", name),
            (dim, names),
            _checks.dtype(dtype, _checks.STORED_DTYPES) or "float32",
            _checks.seconds("timeout", timeout),
        )
        self._told_columns[node_type or "", name] = names
        return epoch

    def drop_features(
        self, name: str, *, node_type: str | None = None, timeout: float | None = None
    ) -> int:
        """Drops a group of features. Returns the first epoch without it. Earlier ones keep it."""
        return self._client.drop_features(
            self._schema.node_type(node_type).name,
            _checks.text("name", name),
            _checks.seconds("timeout", timeout),
        )

    def set_window(
        self,
        window: Any,
        *,
        # This allows a change that deletes edges, and gains nothing that could be measured. It is
        # off because a mistyped length would delete them for good. Turn it on to shorten a window.
        # See journal/rule-changes.md.
        force: bool = False,
        timeout: float | None = None,
    ) -> int:
        """Changes how long edges are kept. Returns an epoch that has the change.

        Earlier epochs keep what they held. Edges that have left the window do not come back.

        Args:
            window: A length of time such as `"180d"`, or a dict with one for some edge types.
            force: Whether a window may become shorter, which deletes the older edges.
            timeout: Seconds, in place of the connection's.
        """
        if isinstance(window, Mapping):
            given = [(self._schema.relation(key), own) for key, own in window.items()]
        else:
            self._refresh(_checks.seconds("timeout", timeout))
            relations = list(self._schema.relations.values())
            given = [(it, window) for it in [it for it in relations if it.has_time] or relations]
        return self._client.change_rules(
            [(it.table, _times.span("window", own, self.time_unit)) for it, own in given],
            None,
            _checks.flag("force", force),
            _checks.seconds("timeout", timeout),
        )

    def set_row_step(self, row_step: Any, *, timeout: float | None = None) -> int:
        """Changes how many versions of each row are kept. Returns an epoch that has the change.

        The new length, such as `"1d"`, holds from the end of the last step that anything has been
        written to. Reads as of earlier times get the same rows as before.
        """
        length = _times.span("row_step", row_step, self.time_unit)
        return self._client.change_rules([], length, False, _checks.seconds("timeout", timeout))

    def set_feeds(
        self, names: Sequence[str], idle_after: Any = "30s", *, timeout: float | None = None
    ) -> None:
        """Declares writers that are each in order of time, so that none makes another late.

        The graph's clock is then the least time that all of them have reached, and stands while
        all are idle. Every row then needs a `row_time`, and every edge a `time` or a `known_at`.

        Args:
            names: The bookmark under which each feed writes. They replace any earlier feeds.
            idle_after: A feed that has written nothing for this long, counted from this call,
                holds nothing back. It is a text such as `"30s"`, a timedelta, or seconds.
            timeout: Seconds, in place of the connection's.
        """
        if isinstance(names, str | bytes) or not isinstance(names, Iterable):
            raise InvalidArgument(f"names must be a list of the feeds' bookmarks, not {names!r}")
        self._client.set_feeds(
            [_checks.text("a feed's name", name) for name in names],
            _times.real_seconds("idle_after", idle_after),
            _checks.seconds("timeout", timeout),
        )

    def bookmark(self, name: str, *, timeout: float | None = None) -> bytes:
        """What a bookmark holds, or `b""` if no write has set it.

        A bookmark records how far a consumer has read its stream, such as a Kafka offset. The
        cluster keeps it for ever. Later reads through this connection see the writes that moved it.
        """
        return self._client.bookmark(
            _checks.text("name", name), _checks.seconds("timeout", timeout)
        )

    def local_partitions(self) -> list[int]:
        """The partitions that have a replica on this host, whose rows do not cross the network."""
        return self._client.local_partitions()

    def ids(
        self, node_type: str | None = None, *, timeout: float | None = None
    ) -> Iterator[NDArray[np.int64]]:
        """Yields the ids of all nodes, or of one type's, in arrays, in no particular order."""
        return self.snapshot(timeout=timeout).ids(node_type, timeout=timeout)

    def snapshot(
        self,
        at: int | str | None = None,
        *,
        history: str | None = None,
        timeout: float | None = None,
    ) -> "Snapshot":
        """The graph as it was at an epoch, or at a pin's epoch, or by default at the newest.

        To come back to an epoch from another process, give the `stamp` of a result, or its epoch
        with `history=history.mark`. The call then raises `OtherHistory` if the graph has since been
        replaced or restored.
        """
        at, mark = unstamp(at, history)
        if at is not None:
            at = _checks.text("a pin", at) if isinstance(at, str) else _checks.integer("epoch", at)
        timeout = _checks.seconds("timeout", timeout)
        return Snapshot(self, self._client.snapshot(at, mark, timeout))

    def unpin(self, name: str, *, timeout: float | None = None) -> None:
        """Lets a pinned epoch expire."""
        self._client.unpin(_checks.text("name", name), _checks.seconds("timeout", timeout))

    def __reduce__(self) -> tuple[Any, ...]:
        kind, (settings, *rest) = self._reduce_with_token()
        return kind, (settings | {"token": None}, *rest)

    def __deepcopy__(self, _memo: Any = None) -> "Graph":
        return Graph(*self._reduce_with_token()[1])

    __copy__ = __deepcopy__

    def _reduce_with_token(self) -> tuple[Any, ...]:
        # The copy finds the graph by its history, and so would not check the name itself.
        self._client.confirm_name()
        given, known = self._settings["addresses"].split(","), self._client.addresses()
        # The one server that was given may be down by now. A longer list is left as it is, since it
        # may name the same servers in another way.
        addresses = ",".join(dict.fromkeys(given + known) if len(given) < len(known) else given)
        settings = self._settings | {"addresses": addresses, "mark": self._client.mark()}
        return Graph, (settings, self._client.seen(), None, dict(self._told_columns))

    def __repr__(self) -> str:
        try:
            found = self._client.describe(REPR_SECONDS)
            size = f"nodes={found['nodes']:_}, edges={found['edges']:_}, epoch={found['epoch']}, "
        except Error:
            size = ""
        shape = f"dim={self.dim}, dtype={self.dtype!r}, directed={self.directed}"
        shape = f"node_types={[*self._schema.node_types]}" if self._schema.is_typed else shape
        return f"Graph({self._settings['addresses']!r}, {size}{shape})"


# `multiprocessing` pickles with this class whatever it hands to a worker.
ForkingPickler.register(Graph, Graph._reduce_with_token)


class Snapshot(Reader, Stamped):
    """The graph at one epoch, made by `Graph.snapshot`.

    It can be read until the retention time after a newer epoch replaced it, or while it is pinned.
    """

    epoch: int
    """The epoch at which every read answers."""
    graph: Graph
    """The connection that it reads through."""

    def __init__(self, graph: Graph, snapshot: _native.Snapshot) -> None:
        self._snapshot = snapshot
        self._source, self._names = snapshot.source(), graph._names
        self.epoch, self.graph = snapshot.epoch(), graph
        self._epoch, self._client, self._names_of = self.epoch, graph._client, graph._names_of
        self._last_schema, self._communities = self._learn(graph._schema), graph._communities
        self._told_epoch = self.epoch
        self._has_time, self.time_unit = graph._has_time, graph.time_unit
        self._has_zone = graph._has_zone

    def ids(
        self, node_type: str | None = None, *, timeout: float | None = None
    ) -> Iterator[NDArray[np.int64]]:
        """Yields the ids of all nodes, or of one type's, in arrays, in no particular order."""
        table = self._schema.node_type(node_type).table
        for partition in range(self.graph.num_partitions):
            yield from self._ids_in(table, partition, _checks.seconds("timeout", timeout))

    def _ids_in(
        self, table: int, partition: int, timeout: float | None = None
    ) -> Iterator[NDArray[np.int64]]:
        """The ids in one partition, in the order in which their nodes were stored."""
        start = 0
        while len(page := view(self._snapshot.ids(table, partition, start, timeout), np.int64)):
            start += len(page)
            yield page[page >= 0]  # An erased node keeps its place.

    def pin(self, name: str, *, timeout: float | None = None) -> "Snapshot":
        """Keeps this epoch readable, as `graph.snapshot(name)`, until `graph.unpin(name)`."""
        self._snapshot.pin(_checks.text("name", name), _checks.seconds("timeout", timeout))
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        return Graph.snapshot, (self.graph, self.epoch)

    def __repr__(self) -> str:
        return f"Snapshot(epoch={self.epoch})"


def live_graph(reader: Any) -> Graph:
    """The graph itself, or the one behind a snapshot."""
    if isinstance(reader, Graph):
        return reader
    if isinstance(reader, Snapshot):
        return reader.graph
    raise InvalidArgument(
        f"expected what shoal.connect() or graph.snapshot() returns, not a {type(reader).__name__}"
    )


def _size(value: Any) -> int:
    return 0 if value is None else _checks.array("an argument", value).size


def _edge_counts(edges_before: Any, rows: int) -> list[int]:
    """Converts `edges_before` to counts that fit a uint32.

    The server checks that they agree with the write's number of edges.
    """
    counts = _times.int64s("edges_before", edges_before, rows).tolist()
    return [_checks.integer("each of edges_before", it, 0, _checks.MAX_INT32) for it in counts]
