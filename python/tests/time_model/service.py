"""A real graph, which takes the model's records and answers in the model's terms."""

import itertools
import json
import math
import os
import shlex
import shutil
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np

import shoal
from cluster import BIN, PATIENCE, run

from .model import ALWAYS, Edge, Model, Node, Record, Relation, Removal, Row, Write, given, is_seen
from .scenario import END, OWNS, PLAIN, Scenario, section

# Each key names a question, such as ("row", node, group, time).
Answers = dict[tuple[Any, ...], Any]
NAMES = (f"g{os.getpid()}-{number}" for number in itertools.count())
LAST = END + 5


def name_of(scenario: Scenario, node: Node) -> int | str:
    return f"n{node[1]}" if scenario.has_strings else node[1]


def by_section(records: Sequence[Record]) -> dict[Any, list[Any]]:
    sections = defaultdict(list)
    for record in records:
        sections[section(record)].append(record)
    return sections


def edge_columns(scenario: Scenario, edges: list[Edge]) -> dict[str, Any]:
    columns = {
        "src": [name_of(scenario, it.src) for it in edges],
        "dst": [name_of(scenario, it.dst) for it in edges],
        "e_id": [it.e_id for it in edges],
    }
    return columns | ({} if edges[0].time is None else {"time": [it.time for it in edges]})


def removal_columns(scenario: Scenario, removals: list[Removal]) -> dict[str, Any]:
    columns = {
        "src": [name_of(scenario, it.src) for it in removals],
        "dst": [name_of(scenario, it.dst) for it in removals],
        "e_id": [it.e_id for it in removals],
        "time": [it.made for it in removals],
        "known_at": [it.known_at for it in removals],
    }
    return {name: it for name, it in columns.items() if None not in it}


def row_columns(scenario: Scenario, rows: Sequence[Row]) -> dict[str, Any]:
    columns = {"id": [name_of(scenario, it.node) for it in rows], "time": [it.time for it in rows]}
    return columns | {f"{group}0": [it.value for it in rows] for group in rows[0].groups}


def import_arguments(scenario: Scenario) -> dict[str, Any]:
    sections, rules = by_section(scenario.imported), scenario.rules
    tables = {
        "nodes": {it: row_columns(scenario, sections[it]) for it in scenario.types},
        "edges": {it: edge_columns(scenario, sections[it]) for it in scenario.relations},
        "features": {
            it: {group: [f"{group}0"] for group in scenario.groups} for it in scenario.types
        },
        "window": dict(rules.windows),
    }
    if PLAIN in scenario.relations:
        tables = {name: next(iter(it.values()), None) for name, it in tables.items()}
    return tables | {
        "window": tables["window"] or None,
        "time": "time",
        "edge_id": "e_id",
        "directed": scenario.is_directed,
        "drop_idle": rules.drop_idle,
        "row_step": rules.row_step,
        "max_jump": 10 * END,
        "partitions": scenario.partitions,
    }


def write_arguments(scenario: Scenario, write: Write) -> dict[str, Any]:
    nodes, edges = {}, {}
    others = [it for it in write.records if not isinstance(it, Removal)]
    removals = by_section([it for it in write.records if isinstance(it, Removal)])
    remove = {key: removal_columns(scenario, it) for key, it in removals.items()}
    for key, records in by_section(others).items():
        has_known_at = any(it.known_at is not None for it in records)
        known_at = [given(it) for it in records] if has_known_at else None
        if isinstance(records[0], Edge):
            edges[key] = edge_columns(scenario, records) | {"known_at": known_at}
            continue
        nodes[key] = {
            "ids": [name_of(scenario, it.node) for it in records],
            "features": {group: [[it.value] for it in records] for group in records[0].groups},
            "row_time": None if records[0].time is None else [it.time for it in records],
            "row_known_at": known_at,
        }
    for sections in nodes, edges:
        for key, columns in sections.items():
            sections[key] = {name: it for name, it in columns.items() if it is not None}
    arguments = {"nodes": nodes, "edges": edges}
    if PLAIN in scenario.relations:
        arguments = nodes.get("", {}) | edges.get(PLAIN, {})
    if remove:
        arguments["remove"] = remove.get(PLAIN, remove)
    if write.is_sequence:
        kinds = [isinstance(it, Edge) for it in others]
        arguments["edges_before"] = [sum(kinds[:at]) for at, it in enumerate(kinds) if not it]
    return arguments | {"create_missing": write.create_missing}


class Service:
    def __init__(self, address: str, scenario: Scenario, name: str) -> None:
        self.address, self.scenario, self.name = address, scenario, name
        self.graph = shoal.connect(address, graph=name, timeout=PATIENCE, cache_bytes=1 << 20)

    @classmethod
    def imported(cls, address: str, scenario: Scenario) -> "Service":
        name = next(NAMES)
        shoal.import_graph(address, name=name, **import_arguments(scenario))
        service = cls(address, scenario, name)
        if scenario.rules.feeds:
            service.graph.set_feeds(list(scenario.rules.feeds), idle_after="1h")
        return service

    def copy(self, scratch: Path) -> "Service":
        """Exports the graph, and runs the import that the export prints."""
        name = next(NAMES)
        options = ["--cluster", self.address, "--graph", self.name, "--out", scratch / name]
        printed = run(BIN / "shoal", "export", *options)
        (command,) = [it for it in printed.splitlines() if it.strip().startswith("shoal import")]
        words = shlex.split(command)[2:]
        for option in {"--cluster", "--graph"} & set(words):
            del words[words.index(option) : words.index(option) + 2]
        run(BIN / "shoal", "import", "--cluster", self.address, "--graph", name, *words)
        shutil.rmtree(scratch / name)
        return Service(self.address, self.scenario, name)

    def restore(self, scratch: Path) -> "Service":
        """Makes another graph from a backup of this one."""
        name, cluster = next(NAMES), ["--cluster", self.address]
        run(BIN / "shoal", "backup", *cluster, "--graph", self.name, "--to", scratch / name)
        run(BIN / "shoal", "restore", *cluster, "--graph", name, "--from", scratch / name)
        shutil.rmtree(scratch / name)
        return Service(self.address, self.scenario, name)

    def move_clock(self, to: int) -> None:
        options = ["--cluster", self.address, "--graph", self.name, "--move-to", to, "--force"]
        run(BIN / "shoal", "clock", *options)

    def ingest(self, writer: str, records: Sequence[Record]) -> None:
        """Streams a writer's records as JSON lines, which needs a graph without types."""
        has_known_at, lines = any(it.known_at is not None for it in records), ""
        for record in records:
            if isinstance(record, Row):
                columns = row_columns(self.scenario, [record])
            else:
                columns = edge_columns(self.scenario, [record])
            columns |= {"known_at": [given(record)]} if has_known_at else {}
            lines += json.dumps({name: value for name, (value,) in columns.items()}) + "\n"
        options = ["--cluster", self.address, "--graph", self.name, "--name", writer]
        run(BIN / "shoal", "ingest", *options, "--create-missing", input=lines, timeout=PATIENCE)

    def drop(self) -> None:
        run(BIN / "shoal", "drop", "--cluster", self.address, "--force", self.name)


def lists(scenario: Scenario) -> Iterator[tuple[Relation, Relation, tuple[str, ...]]]:
    """Each relation that can be sampled, the one that fills it, and which ends list an edge."""
    for relation in scenario.relations:
        if relation == PLAIN and not scenario.is_directed:
            yield relation, relation, ("dst", "src")
            continue
        yield relation, relation, ("dst",)
        if not scenario.is_directed:
            yield (relation[2], f"rev_{relation[1]}", relation[0]), relation, ("src",)


def times_from(*bounds: float) -> range:
    return range(int(max(0, *bounds)), LAST)


def expected(scenario: Scenario, model: Model, groups: Sequence[str], span: int) -> Answers:
    """All that the model answers, live and as of every time. `span` is the `time_window`."""
    answers: Answers = {("clock",): model.clock}
    answers["horizons",] = {it: model.horizon(it) for it in model.windows}
    nodes, horizon = model.nodes(), model.horizon()
    # Nothing is asked as of a time that is too early for every relation.
    earliest = min(answers["horizons",].values(), default=0)
    for node, life in nodes.items():
        answers["created", node] = life.created if life.created > horizon else ALWAYS
        for time in None, *times_from(earliest, life.created):
            answers["row", node, time] = [model.value(life, group, time) for group in groups]
    for listed, relation, ends in lists(scenario):
        for edge in model.edges_of(relation):
            # An edge from a node to itself is listed once.
            pairs = {edge.record.nodes[:: 1 if end == "src" else -1] for end in ends}
            removed_at = model.removed_at(edge)
            for node, neighbor in pairs:
                entry = edge.record.e_id, neighbor, edge.record.time
                first = max(earliest, model.horizon(relation) + span, nodes[node].created)
                for time in None, *times_from(first, edge.known):
                    if removed_at <= (LAST if time is None else time):
                        continue
                    if time is None or is_seen(
                        edge, nodes, time, span if scenario.rules.windows else math.inf
                    ):
                        row = [model.value(nodes[neighbor], group, time) for group in groups]
                        answers.setdefault(("edges", listed, node, time), []).append((*entry, row))
    return in_any_order(answers)


def degrees(scenario: Scenario, graph: shoal.Graph, nodes: Iterable[Node]) -> Answers:
    """Those that are not zero, by the relation that can be sampled and the node."""
    answers: Answers = {}
    for listed, _, _ in lists(scenario):
        if own := [it for it in nodes if it[0] == listed[2]]:
            ids = [name_of(scenario, it) for it in own]
            found = graph.degree(ids) if listed == PLAIN else graph.degree((listed[2], ids), listed)
            answers |= {(listed, node): it for node, it in zip(own, found, strict=True) if it}
    return answers


def in_any_order(answers: Answers) -> Answers:
    return {key: sorted(it) if key[0] == "edges" else it for key, it in answers.items()}


def observed(scenario: Scenario, at: shoal.Snapshot, groups: Sequence[str], span: int) -> Answers:
    """The same of a real graph, with each neighbor list in the order in which it came."""
    is_typed, clock = PLAIN not in scenario.relations, at.clock
    assert clock is not None
    answers: Answers = {("clock",): clock}
    by_relation = at.horizon if is_typed else {PLAIN: at.horizon}
    horizons = {it: time for it in scenario.relations if (time := by_relation[it]) is not None}
    answers["horizons",] = horizons
    horizon = min(horizons.values(), default=0)
    nodes: dict[str, dict[int, Node]] = {}

    def seeds(of: str, ids: Sequence[int]) -> Any:
        return (of, np.array(ids, np.int64)) if is_typed else np.array(ids, np.int64)

    def rows(result: Any) -> list[list[int]]:
        return np.hstack([result.features[it] for it in groups]).astype(int).tolist()

    def questions(of: str, first: float) -> Iterator[tuple[list[int], Any]]:
        created = {it: answers["created", node] for it, node in nodes[of].items()}
        pairs = [(it, time) for it in created for time in times_from(first, created[it])]
        if created:
            yield list(created), None
        if pairs:
            yield [it for it, _ in pairs], [time for _, time in pairs]

    for of in scenario.types:
        ids = [it for page in at.ids(of or None) for it in page.tolist()]
        names = at.names(seeds(of, ids)) if scenario.has_strings and ids else ids
        nodes[of] = {
            it: (of, int(str(name).lstrip("n"))) for it, name in zip(ids, names, strict=True)
        }
        assert len(nodes[of]) == len(ids), f"a node is listed twice among {ids}"
        created = dict(zip(ids, at.created(seeds(of, ids)).tolist() if ids else [], strict=True))
        answers |= {("created", nodes[of][it]): time for it, time in created.items()}
        for ids, times in questions(of, horizon):
            values = rows(at.features(seeds(of, ids), features=groups, input_time=times))
            for it, time, row in zip(ids, times or itertools.repeat(None), values, strict=False):
                answers["row", nodes[of][it], time] = row
        if young := {it: time - 1 for it, time in created.items() if time != ALWAYS}:
            try:
                at.features(seeds(of, list(young)), input_time=list(young.values()))
            except shoal.UnknownNode as error:
                young = {it: time for it, time in young.items() if it not in error.ids}
            answers |= {("exists too soon", nodes[of][it]): time for it, time in young.items()}

    for listed, relation, _ in lists(scenario):
        first = horizons[relation] + span if relation in horizons else horizon
        for ids, times in questions(listed[2], first):
            options = {"input_time": times, "time_window": span if horizons and times else None}
            fanouts = {listed: [-1]} if is_typed else [-1]
            batch = at.sample(seeds(listed[2], ids), fanouts, features=groups, **options)
            edges, ends = (batch[listed], batch[listed[0]]) if is_typed else (batch, batch)
            if not len(edges.e_id):
                continue
            n_id, values = ends.n_id.tolist(), rows(ends)
            made = itertools.repeat(None) if relation == OWNS else edges.time.tolist()
            entries = zip(*edges.edge_index.tolist(), edges.e_id.tolist(), made, strict=False)
            for neighbor, seed, e_id, time in entries:
                key = "edges", listed, nodes[listed[2]][ids[seed]], times and times[seed]
                entry = e_id, nodes[listed[0]].get(n_id[neighbor]), time, values[neighbor]
                answers.setdefault(key, []).append(entry)
    return answers
