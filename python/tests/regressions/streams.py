"""Random streams of records for a graph with types and times, and all that such a graph answers."""

import itertools
import os
import random
from typing import NamedTuple

import numpy as np

import shoal

SEEDS = range(*map(int, os.environ.get("SHOAL_SEEDS", "0..16").split("..")))
FEEDS = ["a", "b", "c"]
PAYS, SENDS = ("account", "pays", "shop"), ("account", "sends", "account")
USES = ("account", "uses", "device")
GROUPS = {"account": ["x", "codes", "score"], "shop": ["x"], "device": []}
WINDOW = 40
# A stream's times and ids lie within this much of its start.
SPAN = 1000


class Options(NamedTuple):
    row_step: int
    directed: bool
    merges: bool
    drops_idle: bool

    @classmethod
    def of(cls, seed):
        return cls(5 if seed & 1 else 1, bool(seed & 2), bool(seed & 4), bool(seed & 8))

    def load(self, address, name):
        one = {"src": [0], "dst": [0]}
        table = {"id": [0], "t": [0], "a": [1.0]}
        graph = shoal.import_graph(
            address,
            {"account": table | {"b": [2.0]}, "shop": table},
            {PAYS: one | {"t": [0]}, SENDS: one | {"t": [0]}, USES: one},
            name=name,
            time="t",
            features={"account": {"x": ["a"], "codes": ["b"]}, "shop": ["a"]},
            row_step=self.row_step,
            directed=self.directed,
            repeats={USES: "merge" if self.merges else "keep"},
            window=WINDOW if self.drops_idle else None,
            drop_idle=self.drops_idle,
            max_jump=10**12,
            partitions=2,
        )
        graph.add_features("score", dim=1, node_type="account")
        return graph


class Edge(NamedTuple):
    relation: tuple
    src: int
    dst: int
    time: int | None


class Row(NamedTuple):
    node_type: str
    id: int
    group: str
    value: float
    time: int | None


class Stream:
    """Draws records. Each node is named only within a third of a window."""

    def __init__(self, seed):
        self.dice, self.start = random.Random(seed), (seed + 1) * SPAN
        self._values = itertools.count(1)
        self.most_lead = WINDOW - 6 if Options.of(seed).drops_idle else SPAN
        """A feed that is further ahead of the clock may have to wait in a sequence."""
        self.has_feeds = True
        """Whether every record must have a time. That of `USES` is its `known_at`."""

    def node(self, time):
        return self.start + (time - self.start) // 5 + self.dice.randrange(3)

    def edge(self, time, relations=(PAYS, SENDS, USES)):
        relation = self.dice.choice(relations)
        is_dated = relation != USES or self.has_feeds
        return Edge(relation, self.node(time), self.node(time), time if is_dated else None)

    def row(self, time, is_dated):
        node_type = self.dice.choice(["account", "account", "shop"])
        group, value = self.dice.choice(GROUPS[node_type]), float(next(self._values))
        return Row(
            node_type, self.node(time), group, value, time if is_dated or self.has_feeds else None
        )

    def record(self, time):
        return self.edge(time) if self.chance(0.5) else self.row(time, self.chance(0.6))

    def chance(self, share):
        return self.dice.random() < share


def fit_one_write(records):
    """Whether a write can list the records in their order, with one list for each table."""
    edges = [it.relation for it in records if isinstance(it, Edge)]
    rows = [(it.node_type, it.group, it.time is None) for it in records if isinstance(it, Row)]
    lists = [key for key, _ in itertools.groupby(edges)]
    lists += [key[0] for key, _ in itertools.groupby(rows)]
    return len(lists) == len(set(lists))


def writes_of_a_feed(stream, number):
    """Writes in order of time, each with whether it is a sequence. No two feeds share a time."""
    times = list(range(stream.start + number, stream.start + 60, len(FEEDS)))
    while times:
        own = [times.pop(0) for _ in range(min(len(times), stream.dice.randint(1, 3)))]
        if is_sequence := stream.chance(0.3):
            drawn = [stream.record(time) for time in own for _ in range(2)]
        else:
            drawn = [stream.edge(own[-1], [PAYS, SENDS]), *(stream.edge(time) for time in own)]
            drawn += {
                it.node_type: it for it in (stream.row(own[0], stream.chance(0.5)) for _ in own)
            }.values()
        records = []
        for record in drawn:
            records += [record] * fit_one_write([*records, record])
        yield records, FEEDS[number], is_sequence


def interleaved(stream, feeds):
    """The writes in some order in which none must wait. Those that always must are left out."""
    left, speeds = [list(it) for it in feeds], [stream.dice.random() ** 3 + 0.01 for _ in feeds]
    reached = dict.fromkeys(FEEDS, stream.start)
    while True:
        may_write = [it <= min(reached.values()) + stream.most_lead for it in reached.values()]
        weights = [a * b * bool(c) for a, b, c in zip(speeds, may_write, left, strict=True)]
        if not any(weights):
            return
        records, feed, _ = chosen = stream.dice.choices(left, weights)[0].pop(0)
        reached[feed] = max(it.time for it in records)
        yield chosen


def write(graph, records, feed=None, is_sequence=False):
    """Returns how many records were late, and how many superseded."""
    nodes, edges, edges_before = {}, {}, []
    for at, record in enumerate(records):
        if isinstance(record, Edge):
            own = edges.setdefault(record.relation, {})
            time = "known_at" if record.relation == USES else "time"
            fields = {"src": record.src, "dst": record.dst, time: record.time}
        else:
            own = nodes.setdefault(record.node_type, {"features": {record.group: []}})
            own["features"][record.group].append([record.value])
            fields = {"ids": record.id, "row_time": record.time}
            edges_before.append(at - len(edges_before))
        for name, value in fields.items():
            if value is not None:
                own.setdefault(name, []).append(value)
    try:
        ack = graph.write(
            nodes=nodes,
            edges=edges,
            edges_before=edges_before if is_sequence else None,
            bookmark=feed and (feed, "", ""),
            create_missing=True,
        )
    except shoal.InvalidArgument as error:
        if not (is_sequence and "may go idle part way" in str(error)):
            raise
        return sum(write(graph, [record], feed) for record in records)
    return np.array([ack.late, ack.superseded])


def created(graph, start):
    """When each node of the stream with this start was created, by type and id."""
    found = {}
    for node_type in GROUPS:
        ids = np.sort(np.concatenate([[-1], *graph.ids(node_type=node_type)]))
        ids = ids[(start <= ids) & (ids < start + SPAN)]
        found[node_type] = dict(
            zip(ids.tolist(), graph.created((node_type, ids)).tolist(), strict=True)
        )
    return found


def subgraphs(graph, node_type, seeds, fanouts):
    """The nodes, rows and edges of the subgraph of each pair of an id and a time."""
    if not seeds:
        return {}
    ids, times = (list(it) for it in zip(*seeds, strict=True))
    when = {"disjoint": True} if None in times else {"input_time": times, "time_window": 3}
    features = {name: groups for name, groups in GROUPS.items() if groups}
    batch = graph.sample((node_type, ids), fanouts, seed=7, features=features, **when)
    found = {(node_type, *seed): [] for seed in seeds}
    lists = list(found.values())
    for name, groups in GROUPS.items():
        own = batch[name]
        rows = [own.features[group][:, 0].tolist() for group in groups]
        for subgraph, *node in zip(own.batch.tolist(), own.n_id.tolist(), *rows, strict=True):
            lists[subgraph].append((name, *node))
    for relation in graph.edge_types:
        own, source, target = batch[relation], batch[relation[0]], batch[relation[2]]
        for at, (src, dst) in enumerate(own.edge_index.T.tolist()):
            ends = int(source.n_id[src]), int(target.n_id[dst])
            time = 0 if own.time is None else int(own.time[at])
            lists[target.batch[dst]].append((relation[1], *ends, time))
    return found


def readable(graph, times):
    horizon = graph.horizon
    horizons = horizon.values() if isinstance(horizon, dict) else [horizon]
    return [time for time in times if all(it is None or it <= time - 3 for it in horizons)]


def batches(graph, start, times, fanouts):
    """The subgraph of each of a stream's nodes, as of each of the times at which it exists."""
    found = {}
    for node_type, nodes in created(graph, start).items():
        seeds = [
            (id, time)
            for id, since in nodes.items()
            for time in times
            if time is None or since <= time
        ]
        found |= subgraphs(graph, node_type, seeds, fanouts)
    return found


def contents(graph, start, end):
    """All that a graph says of a stream's nodes, but for the order of their neighbors."""
    past = batches(graph, start, readable(graph, range(start, end)), [-1])
    found = past | batches(graph, start, [None], [-1])
    whole = {"clock": graph.clock, "created": created(graph, start)}
    return whole | {key: sorted(subgraph) for key, subgraph in found.items()}
