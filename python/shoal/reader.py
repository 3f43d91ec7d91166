"""The reads that the live graph and a snapshot both offer."""

import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import Any, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _checks, _native, _pairs, _times
from ._checks import Ids
from ._names import Deadline, Names
from ._scattered import Scattered
from ._schema import EdgeType, Group, NodeType, Relation, Schema, UnknownGroup
from .errors import ErasedNode, Error, InvalidArgument, UnknownNode, warn_of_lag
from .history import History, unstamp
from .results import Batch, Rows, TypedBatch, batch_of, marks

T = TypeVar("T")

# On a graph with types, nodes are named as `(type, ids)`.
Nodes = ArrayLike | tuple[str, ArrayLike]
Fanouts = Sequence[int] | Mapping[Any, Sequence[int]]
# True means `x`. Otherwise it is the names of groups, for all types that have them, or by type.
Features = bool | str | Sequence[str] | Mapping[str, Any]

# How long to wait for a newer schema, if the one at hand will do.
REFRESH_SECONDS = 2.0

NODE_INTEGERS, EDGE_INTEGERS = ("n_id", "batch"), ("edge_index", "time", "e_id")

SAMPLER = "floyd-mix-1"
DISJOINT_SAMPLER = "floyd-mix-timed-1"
WEIGHTED_SAMPLER = "weighted-mix-1"


class Reader:
    """What a `Graph` and a `Snapshot` have in common.

    On a graph with types, `dim`, `dtype`, `feature_names`, `edge_dim`, `edge_attr_names`, `window`
    and `horizon` are dicts by node type or by edge type.
    """

    _settings: dict[str, Any]
    """What the live graph was connected with."""

    time_unit: str | None
    """`"s"`, `"ms"`, `"us"` or `"ns"` if the graph's times are timestamps.

    Times in results are then integers in this unit.
    """

    _client: _native.Client
    _communities: int
    _epoch: int | None
    _has_time: bool
    _has_zone: bool
    _names: Names
    _names_of: dict[str, Names]
    _source: _native.Source
    _last_schema: Schema
    _told_epoch: int
    """The program knows of the types and the relations that were added up to this epoch."""
    _told_columns: dict[tuple[str, str], list[str]]
    """The columns of each group, by its type and name, as the program last learned them."""

    @property
    def _schema(self) -> Schema:
        """The newest schema that the client has heard of. It covers every epoch that was read."""
        schema = self._last_schema
        if fields := self._client.schema_after(schema.version):
            schema = self._last_schema = self._learn(Schema(fields))
        return schema

    def _learn(self, schema: Schema) -> Schema:
        """Takes up a schema. A snapshot's has only the types of its own epoch."""
        # This holds no reader, which would then stay connected until garbage is collected.
        client, names, names_of, epoch = self._client, self._names, self._names_of, self._epoch

        def with_names(schema: Schema) -> Schema:
            for it in schema.node_types.values():
                if it.name not in names_of:
                    names.exist |= it.has_names
                    names_of[it.name] = Names(client, it.has_names, it.name, names)
            return schema.until(epoch)

        return with_names(schema).asking(lambda: with_names(Schema(client.newest_schema(None))))

    @property
    def node_types(self) -> list[str]:
        """The types of node. A graph without types has none."""
        return list(self._listed().node_types) if self._schema.is_typed else []

    @property
    def edge_types(self) -> list[EdgeType]:
        """The relations, each followed by its reverse if it has one."""
        return list(self._listed().relations) if self._schema.is_typed else []

    def _listed(self) -> Schema:
        """The schema whose types the program is about to be told of."""
        return self._schema

    @property
    def dim(self) -> Any:
        """The number of features in `x`."""
        return self._of_x(lambda x: x.dim, 0)

    @property
    def dtype(self) -> Any:
        """The type of `x`, such as `"float32"`. NumPy gets bfloat16 as its bits, in uint16."""
        return self._of_x(lambda x: x.dtype, None)

    @property
    def feature_names(self) -> Any:
        """The columns of each group, as in `{"x": ["age", "spend"]}`.

        It asks the cluster. A column of lists has one name for all its values. A group whose values
        have no names is one column, with the group's name.
        """
        self._refresh(None)
        groups = {name: it.groups_at(self._epoch) for name, it in self._schema.node_types.items()}
        if self._epoch is None:
            self._told_columns |= {
                (of, it.name): it.columns for of, own in groups.items() for it in own.values()
            }
        return self._schema.by_type(
            {
                name: {it.name: it.columns or [it.name][: it.dim] for it in own.values()}
                for name, own in groups.items()
            }
        )

    @property
    def edge_dim(self) -> Any:
        """The number of float32 attributes on each edge, which is 0 if there are none."""
        return self._of_relations(lambda it: it.dim)

    @property
    def edge_attr_names(self) -> Any:
        """The columns that those attributes came from, in order."""
        return self._of_relations(lambda it: it.columns or ["edge_attr"][: it.dim])

    @property
    def window(self) -> Any:
        """How far behind its clock the graph keeps edges, or None if it keeps all."""
        return self._by_relation(self._client.rules(self._epoch)[1])

    @property
    def row_step(self) -> int | None:
        """A graph with times keeps one version of each row for every step of this length."""
        return self._client.rules(self._epoch)[0]

    @property
    def history(self) -> History:
        """The history that all its epochs belong to. A restore or another import changes it."""
        own = None if self._epoch is None else self._client.mark_of(self._epoch)
        return History(self._client.mark(), own)

    def sample(
        self,
        seeds: Nodes | Mapping[str, ArrayLike],
        fanouts: Fanouts,
        seed: int | None = None,
        *,
        input_time: Any = None,
        time_window: Any = None,
        temporal_strategy: str = "uniform",
        weight_attr: str | None = None,
        # This keeps the seeds' neighborhoods apart. The gain was not measured. It is off, as in
        # PyG, because seeds that share nodes make a smaller batch. Turn it on for a model that
        # needs one subgraph for each seed. See journal/time.md.
        disjoint: bool = False,
        # This gives a model every edge among a batch's nodes. The gain was not measured. It is off,
        # as in PyG, because it reads every node's whole list. Turn it on for a model that is deeper
        # than its sample. See journal/typed-import.md.
        induced: bool = False,
        # This lets a pin be trained on after an erasure. It is off because the batch then has other
        # bytes than it had. Turn it on if a few missing nodes do no harm. See journal/erasing.md.
        allow_erased: bool = False,
        features: Features = True,
        # On 64 machines, 16-bit rows gave 1.86 times the batches, and on one machine 1.09 times.
        # The examples' scores moved by less than 0.001. It is off because it rounds the stored
        # values. Set it if the network limits training. See journal/narrow-rows.md,
        # benchmarks/full-size and benchmarks/one-machine.
        dtype: Any = None,
        sampler: str | None = None,
        # This spares a scorer an error for each new customer. It is off because a mistyped id would
        # go unnoticed. Turn it on for scoring. See journal/scoring.md.
        missing: str = "raise",
        min_epoch: int | str | None = None,
        timeout: float | None = None,
    ) -> Any:
        """Draws a `Batch`, or a `TypedBatch` of a graph with types, all of it at one epoch.

        Args:
            seeds: The ids to start from, or `(type, ids)`, or a dict of ids by type. They may
                repeat only if each has its own subgraph.
            fanouts: How many neighbors each node draws at each hop; -1 for all. A list holds for
                each imported relation. A dict by edge type samples only those that it names.
            seed: Fixes the draw. Random if left out; the batch says which it was.
            input_time: A time for each seed, or one for all. Each seed then gets a subgraph of its
                own, in which no edge or row is later than that time.
            time_window: Leaves out edges that are more than this much older than the seed's time.
                With timestamps, give a `timedelta` or a text such as `"30d"`.
            temporal_strategy: `"uniform"`, or `"last"` to take each node's latest edges.
            weight_attr: Draws neighbors in proportion to this attribute of their edges, which must
                have been imported as their `weight`. An edge of weight 0 is never drawn.
            disjoint: Gives each seed a subgraph of its own even without times.
            induced: Gives every edge among the batch's nodes, in place of those that were drawn.
            allow_erased: On a snapshot, leaves out the nodes that have been erased since its epoch,
                in place of raising `Erased`. `batch.erased` counts them.
            features: The names of the groups to fetch, or a dict of them by node type. True means
                `x`, and False none.
            dtype: `"bfloat16"` or `"float16"` has the servers round `x` to that type, which halves
                the bytes on the network and in the cache. `"float8_e4m3fn"` halves them again. A
                value beyond the type's range is clamped. By default, rows come as they are stored.
            sampler: The name of the sampling algorithm. A name means the same algorithm in every
                release. See `docs/draw.md`.
            missing: With `"zeros"`, a seed that is unknown, or does not exist yet at its
                `input_time`, has zeros and no neighbors, and `batch.missing` marks it.
            min_epoch: Read this epoch or a later one, such as that of a write which another process
                made. A `stamp` also checks the history.
            timeout: Seconds, in place of the connection's.
        """
        deadline = self._names.deadline(timeout)
        self._reach(min_epoch, deadline)
        lists = seeds.items() if isinstance(seeds, Mapping) else [seeds]
        named = [("seeds", *self._schema.split("seeds", it)) for it in lists]
        how = self._sampling(
            fanouts,
            input_time is not None,
            time_window=time_window,
            temporal_strategy=temporal_strategy,
            weight_attr=weight_attr,
            disjoint=disjoint,
            induced=induced,
            allow_erased=allow_erased,
        )
        draw = self._drawing(how, seed, features, dtype, sampler, missing, deadline)

        def read(ids: list[Ids]) -> tuple[dict[str, Any], list[bool]]:
            times = self._input_time(input_time, sum(map(len, ids)))
            fields = draw([(of.name, it) for (_, of, _), it in zip(named, ids, strict=True)], times)
            return fields, fields.get("_missing", [])

        return batch_of(self._with_ids(named, missing, read, deadline), (Batch, TypedBatch))

    def sample_pairs(
        self,
        src: ArrayLike,
        dst: ArrayLike,
        fanouts: Fanouts,
        seed: int | None = None,
        *,
        time: Any = None,
        edge_type: Any = None,
        time_window: Any = None,
        temporal_strategy: str = "uniform",
        weight_attr: str | None = None,
        disjoint: bool = False,
        induced: bool = False,
        features: Features = True,
        dtype: Any = None,
        sampler: str | None = None,
        missing: str = "raise",
        min_epoch: int | str | None = None,
        timeout: float | None = None,
    ) -> Any:
        """Draws what `LinkNeighborLoader` gives for these pairs without negatives, for scoring.

        The batch also has `edge_label_index` and `edge_label_time`, and `shoal.torch.to_data` makes
        PyG's `Data` of it. The other arguments are as for `sample`.

        Args:
            src, dst: The ends of each pair.
            time: A time for each pair, or one for all. Both ends are then sampled as of just before
                it, so the pair's own edge is left out. An end that was created at that very time
                has its first row.
            edge_type: On a graph with types, the pairs' relation, which gives the ends' types.
            time_window: With a window, the default is the loader's, which is half of it.
        """
        deadline = self._names.deadline(timeout)
        self._reach(min_epoch, deadline)
        key, types = self._schema.relation(edge_type).key, self._schema.node_types
        named = [("src", types[key[0]], src), ("dst", types[key[2]], dst)]
        how = self._sampling(
            fanouts,
            time is not None,
            time_window=time_window,
            temporal_strategy=temporal_strategy,
            weight_attr=weight_attr,
            disjoint=disjoint,
            induced=induced,
            allow_erased=False,
        )
        how["just_before"] = time is not None
        draw = self._drawing(how, seed, features, dtype, sampler, missing, deadline)

        def read(ids: list[Ids]) -> tuple[_pairs.Paired, list[bool]]:
            count = len(ids[0])
            if len(ids[1]) != count:
                raise InvalidArgument(
                    f"src has {count} ids and dst {len(ids[1])}: they must pair up"
                )
            times = None if time is None else self._as_of("time", time, count)
            seeds, times = _pairs.ends_by_type(key, ids[:1], ids[1:], times)
            seeds, places = _pairs.without_repeats(seeds, how["disjoint"])
            fields = draw(list(seeds.items()), None if times is None else times.tobytes())
            if absent := fields.get("_missing", []):
                later = 0 if key[0] == key[2] else len(seeds[key[0]])
                absent = [absent[it] for it in (*places[:count], *(places[count:] + later))]
            fields |= {"padding": 0, "loss_scale": 1.0, "skipped": 0}
            return _pairs.assemble(fields, key, np.arange(count), places, times), absent

        return self._with_ids(named, missing, read, deadline)

    def features(
        self,
        ids: Nodes,
        *,
        features: Features = True,
        input_time: Any = None,
        dtype: Any = None,
        missing: str = "raise",
        min_epoch: int | str | None = None,
        timeout: float | None = None,
    ) -> Rows:
        """Reads the rows of these nodes, all at one epoch, and as of `input_time` if given.

        The other arguments are as for `sample`.
        """
        deadline = self._names.deadline(timeout)
        self._reach(min_epoch, deadline)
        of, given = self._schema.split("ids", ids)
        dtype, has_zeros = _checks.dtype(dtype), _has_zeros(missing)
        source = self._source.with_dtype(dtype)

        def read(ids: list[Ids]) -> tuple[Rows, list[bool]]:
            nodes, count = (of.table, ids[0].tobytes()), len(ids[0])
            times = self._input_time(input_time, count)

            def fetch(groups: list[Group]) -> dict[str, Any]:
                tables = [it.table for it in groups]
                return source.features(nodes, tables, times, has_zeros, deadline.left())

            fields = self._with_groups(features, of.name, fetch, deadline)
            rows = self._rows(fields.pop("features"), count, dtype)
            absent = fields.pop("missing")
            x: Any = rows.get("x")
            fields |= {"missing": marks(absent, count), "history": self.history}
            return Rows(x=x, features=rows, **fields), absent

        return self._with_ids([("ids", of, given)], missing, read, deadline)

    def degree(
        self, ids: Nodes, edge_type: Any = None, *, timeout: float | None = None
    ) -> NDArray[np.int64]:
        """The length of each node's neighbor list, all at one epoch.

        In a directed graph, that is the number of edges that point to the node. On a graph with
        types, it counts the edges of `edge_type`, which must end at the nodes' type.
        """
        relation, of = self._schema.relation(edge_type), self._schema.split("ids", ids)[0]
        if relation.key[2] != of.name:
            ending = [key for key in self._schema.relations if key[2] == of.name]
            raise InvalidArgument(
                f"{relation.key} is counted at {relation.key[2]!r}, and not at {of.name!r}: name"
                f" one of {ending}"
            )
        return self._for_each("degrees", ids, timeout, relation.table)

    def owner(self, ids: Nodes, *, timeout: float | None = None) -> NDArray[np.int64]:
        """The partition of each id."""
        return self.community(ids, timeout=timeout) // self._communities

    def community(self, ids: Nodes, *, timeout: float | None = None) -> NDArray[np.int64]:
        """The community of each id: a closely knit part of its partition that the import found.

        Within a partition, communities with close numbers are close in the graph.
        """
        return self._for_each("community", ids, timeout)

    def names(self, ids: Nodes, *, timeout: float | None = None) -> list[str]:
        """The string of each integer id, in a graph that was imported with string ids."""
        of, ids = self._schema.split("ids", ids)
        if of.name and not of.has_names:
            raise InvalidArgument(f"the ids of {of.name!r} are integers, which have no strings")
        return self._names.names(_checks.ids("ids", ids), self._names.deadline(timeout))

    def ids_of(self, names: Nodes, *, timeout: float | None = None) -> NDArray[np.int64]:
        """The permanent integer id of each string, in a graph that was imported with string ids."""
        of, names = self._schema.split("names", names)
        return self._names_of[of.name].ids("names", names, self._names.deadline(timeout))

    def created(self, ids: Nodes, *, timeout: float | None = None) -> NDArray[np.int64]:
        """The time of each node's first row.

        It is the least int64 if that row was imported without a time, or is no later than the
        horizon.
        """
        return self._for_each("created", ids, timeout)

    @property
    def clock(self) -> int | None:
        """The time before which nothing changes, or None without times. It asks the cluster."""
        return self._source.clock() if self._has_time else None

    @property
    def horizon(self) -> Any:
        """Where the window begins, which no edge is older than. None without a window."""
        return self._by_relation(self._source.horizons()) if self._has_time else self.window

    def _sampling(
        self,
        fanouts: Fanouts,
        has_times: bool,
        *,
        time_window: Any,
        temporal_strategy: Any,
        weight_attr: Any,
        disjoint: Any,
        induced: Any,
        allow_erased: Any,
    ) -> dict[str, Any]:
        """Checks the options of sampling, for every way of getting a batch.

        None has a default, so that no caller can forget one.
        """
        how = _times.sampling(
            has_times, time_window, temporal_strategy, disjoint, induced, self.time_unit
        )
        how["fanouts"], how["weight_attr"] = self._schema.fanouts(fanouts), weight_attr
        how["allow_erased"] = _checks.flag("allow_erased", allow_erased)
        self._schema.check_weight(how)
        return how

    def _drawing(
        self,
        how: dict[str, Any],
        seed: Any,
        features: Features,
        dtype: Any,
        sampler: Any,
        missing: Any,
        deadline: Deadline,
    ) -> Callable[[list[tuple[str, Ids]], bytes | None], dict[str, Any]]:
        """Checks a batch's options. The result draws its fields, from seeds by type and times."""
        only = DISJOINT_SAMPLER if how["disjoint"] else SAMPLER
        only = only if how["weight_attr"] is None else WEIGHTED_SAMPLER
        if sampler is not None and _checks.text("sampler", sampler) != only:
            raise InvalidArgument(f"there is no sampler {sampler!r} for this batch: only {only!r}")
        dtype, seed, has_zeros = _checks.dtype(dtype), _checks.seed(seed), _has_zeros(missing)
        source = self._source if dtype is None else self._source.with_dtype(dtype)

        def draw(seeds: list[tuple[str, Ids]], times: bytes | None) -> dict[str, Any]:
            types = self._schema.node_types
            lists = [(types[of].table, ids.tobytes()) for of, ids in seeds]

            def read(groups: list[Group]) -> dict[str, Any]:
                own = {"groups": [it.table for it in groups], "timeout": deadline.left()}
                return source.sample(lists, times, seed, how | own, has_zeros)

            fields = self._hand_over(self._with_groups(features, None, read, deadline), dtype)
            if (schema := self._schema).grown > self._told_epoch:
                named = [it for it, _ in (*lists, *how["fanouts"])]
                fields["_unasked"] = schema.unasked(self._told_epoch, named)
            if absent := fields.pop("missing"):
                fields["_missing"] = absent
                for of, ids in seeds:
                    fields["nodes"][of].setdefault("_missing", []).extend(absent[: len(ids)])
                    absent = absent[len(ids) :]
            return fields

        return draw

    def _with_ids(
        self,
        named: list[tuple[str, NodeType, Any]],
        missing: Any,
        read: Callable[[list[Ids]], tuple[T, list[bool]]],
        deadline: Deadline,
    ) -> T:
        """Calls `read` with the ids in some arguments, each given with its name and its type.

        That returns its answer, and whether each of all the ids was missing, if any was.
        """
        given = [it for _, _, it in named]
        if not (_has_zeros(missing) and self._names.exist):
            try:
                ids = [self._names_of[of.name].ids(name, it, deadline) for name, of, it in named]
            except UnknownNode as error:
                return self._despite_erasure(error, named, read, deadline)
            return self._explaining(lambda: read(ids), given, deadline)[0]

        own = [self._names_of[of.name].likely_ids(name, it, deadline) for name, of, it in named]
        ids, guesses = [it for it, _ in own], [it for _, it in own]
        while True:
            answer, absent = self._explaining(lambda: read(ids), given, deadline)
            answered, first, are_right = time.monotonic(), 0, []
            for numbers, guessed in zip(ids, guesses, strict=True):
                # A node has an id that no string had a moment ago. It may be another string's.
                if doubtful := [at for at in guessed if not (absent and absent[first + at])]:
                    found = self._names.ids_to_be([guessed.pop(at) for at in doubtful], deadline)
                    are_right.append(np.array_equal(numbers[doubtful], found))
                    numbers[doubtful] = found
                first += len(numbers)
            if not are_right or (all(are_right) and self._age(answer, time.monotonic() - answered)):
                return answer

    def _age(self, answer: Any, seconds: float) -> bool:
        """Adds to the `lag` of an answer that was held back. Says whether it is still fresh."""
        fields = answer if isinstance(answer, dict) else vars(answer)
        before = fields["lag"]
        fields["lag"] += seconds
        if self._epoch is not None:
            return True
        most: float | None = self._settings["max_lag"]
        if fields["lag"] > _native.LAG_WARNING_SECONDS >= before:
            warn_of_lag(fields["lag"])
        return most is None or bool(fields["lag"] <= most)

    def _despite_erasure(
        self,
        unknown: UnknownNode,
        named: list[tuple[str, NodeType, Any]],
        read: Callable[[list[Ids]], tuple[T, list[bool]]],
        deadline: Deadline,
    ) -> T:
        """Raises the error for `unknown` strings, unless this is a snapshot that had them."""
        if self._epoch is None:
            raise unknown
        ids = [self._names_of[of.name].likely_ids(name, it, deadline)[0] for name, of, it in named]
        try:
            return read(ids)[0]
        except ErasedNode as error:
            error.ids = unknown.ids
            raise error from None
        except UnknownNode:
            raise unknown from None

    def _reach(self, min_epoch: Any, deadline: Deadline) -> None:
        """Makes sure that the next read is of this epoch or a later one."""
        if min_epoch is not None:
            epoch, mark = unstamp(min_epoch, None)
            epoch = _checks.integer("min_epoch", epoch)
            if self._epoch is not None and self._epoch < epoch:
                raise InvalidArgument(f"min_epoch is {epoch}, and this is epoch {self._epoch}")
            self._client.reach(epoch, mark, deadline.left())

    def _by_relation(self, values: list[int | None]) -> Any:
        return self._schema.by_type(dict(zip(self._schema.relations, values, strict=False)))

    def _of_x(self, read: Callable[[Group], Any], default: Any) -> Any:
        xs = {
            name: it.groups_at(self._epoch).get("x") for name, it in self._schema.node_types.items()
        }
        return self._schema.by_type(
            {name: default if x is None else read(x) for name, x in xs.items()}
        )

    def _of_relations(self, read: Callable[[Relation], Any]) -> Any:
        return self._schema.by_type({key: read(it) for key, it in self._schema.relations.items()})

    def _refresh(self, timeout: float | None) -> None:
        """Learns of the tables that have been added or dropped since the schema was last read."""
        self._client.newest_schema(timeout)

    def _with_groups(
        self,
        features: Any,
        node_type: str | None,
        use: Callable[[list[Group]], T],
        deadline: Deadline,
    ) -> T:
        """Calls `use` with the groups that `features` names, of one type or of all.

        Another client may have added a group, or replaced one, so a refusal is checked against the
        newest schema. So is an answer, if it brings a newer one.
        """

        def choose() -> list[Group]:
            only = None if node_type is None else self._schema.node_types[node_type]
            return self._schema.choose(features, self._epoch, only)

        try:
            groups = choose()
        except UnknownGroup:
            self._refresh(deadline.left())
            groups = choose()
        while True:
            try:
                answer = use(groups)
            except InvalidArgument:
                with suppress(Error):
                    self._refresh(min(deadline.left(), REFRESH_SECONDS))
                if choose() == groups:
                    raise
            else:
                epoch = answer.get("epoch") if isinstance(answer, dict) else None
                if not self._lacks_groups(groups, features, node_type, epoch):
                    return answer
            groups = choose()

    def _lacks_groups(
        self, groups: list[Group], features: Any, node_type: str | None, epoch: int | None
    ) -> bool:
        """Whether a read of these groups at `epoch` must be made again, with the present groups."""
        schema = self._schema
        is_behind = self._epoch is None and epoch is not None and epoch < schema.version
        if is_behind and schema.adds_to(groups, features, epoch, node_type):
            # The group may have been dropped since, so the next read must come after that.
            self._client.advance_to(schema.version)
            return True
        return schema.adds_to(groups, features, self._epoch, node_type)

    def _for_each(
        self, what: str, ids: Nodes, timeout: float | None, table: int | None = None
    ) -> NDArray[np.int64]:
        """Reads one integer for each node, from the table of its type or from another."""
        deadline = self._names.deadline(timeout)
        of, given = self._schema.split("ids", ids)
        read = getattr(self._source.table(of.table if table is None else table), what)
        arguments = self._names_of[of.name].ids("ids", given, deadline).tobytes(), deadline.left()
        return view(self._explaining(lambda: read(*arguments), [given], deadline), np.int64)

    def _explaining(self, call: Callable[[], T], given: list[Any], deadline: Deadline) -> T:
        """Makes a call. If the nodes were `given` as strings, its errors name them so too."""
        try:
            return call()
        except Error as error:
            if self._names.are_in(*given):
                self._names.explain(error, deadline, given)
            raise

    def _input_time(self, value: Any, count: int) -> bytes | None:
        if value is None:
            return None
        return self._as_of("input_time", value, count).tobytes()

    def _as_of(self, name: str, value: Any, count: int) -> _times.Times:
        return _times.as_of(name, value, count, self.time_unit, self._has_zone, self._source)

    def _hand_over(
        self, fields: dict[str, Any], dtype: str | None, grown: int | None = None
    ) -> dict[str, Any]:
        """Wraps a batch's buffers in NumPy arrays, without copying them, and names its parts.

        Those are the first of the schema's, as far as its epoch has them, or the epoch `grown`.
        """
        schema, fields["history"] = self._schema.until(grown), self.history
        for parts, names in (fields["nodes"], NODE_INTEGERS), (fields["edges"], EDGE_INTEGERS):
            for part in parts:
                for name in names:
                    if (buffer := part[name]) is not None:
                        part[name] = np.asarray(buffer)
        for part in fields["nodes"]:
            if plans := part.pop("assemblies"):
                part["features"] = self._scattered(part["features"], plans, dtype)
            else:
                part["features"] = self._rows(part["features"], len(part["n_id"]), dtype)
        for part, relation in zip(fields["edges"], schema.relations.values(), strict=False):
            if part["edge_attr"] is not None:
                part["edge_attr"] = view(part["edge_attr"], np.float32).reshape(-1, relation.dim)
        fields["nodes"] = dict(zip(schema.node_types, fields["nodes"], strict=False))
        fields["edges"] = dict(zip(schema.relations, fields["edges"], strict=False))
        return fields

    def _scattered(
        self, buffers: list[tuple[int, _native.Buffer]], plans: list[Any], dtype: str | None
    ) -> dict[str, Scattered]:
        groups = {}
        for sent, plan in zip(buffers, plans, strict=True):
            [(name, rows)] = self._rows([sent], plan["lengths"][0], dtype).items()
            arrays = {field: view(plan[field], np.int64) for field in ("sources", "moves")}
            groups[name] = Scattered(rows, **plan | arrays)
        return groups

    def _rows(
        self, buffers: list[tuple[int, _native.Buffer]], count: int, dtype: str | None
    ) -> dict[str, NDArray[Any]]:
        known = self._schema.groups
        groups = [(known[table], buffer) for table, buffer in buffers]
        return {
            it.name: view(buffer, _checks.NUMPY_DTYPES[it.read_as(dtype)]).reshape(count, it.dim)
            for it, buffer in groups
        }


def _has_zeros(missing: Any) -> bool:
    if not isinstance(missing, str) or missing not in ("raise", "zeros"):
        raise InvalidArgument(f"missing must be 'raise' or 'zeros', not {missing!r}")
    return missing == "zeros"


def view(buffer: _native.Buffer, dtype: Any) -> NDArray[Any]:
    """An array over a buffer's memory."""
    array: NDArray[Any] = np.asarray(buffer).view(dtype)
    return array
