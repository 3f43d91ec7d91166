"""Types and groups: the ordinary clients and rules, on a graph with two types and four relations.

The audit's node `n` is the id `n // 2` of the type `n % 2`, so many ids exist in both types. The
halves of its row are two groups. The model follows docs/types.md and docs/draw.md.
"""

from collections import defaultdict
from contextlib import contextmanager
from functools import cache
from types import SimpleNamespace

import numpy as np
from checker import Checker
from clients import Client
from model import MASK, Model, digest, positions
from multiple_faults import Scenario

import shoal

TYPES, GROUPS = ("account", "device"), ("x", "y")


@cache
def relation(src, dst, reverse=False):
    """The relation from one type to another, each given as 0 or 1, or its reverse."""
    names = TYPES[src], f"link{src}{dst}", TYPES[dst]
    return (names[2], f"rev_{names[1]}", names[0]) if reverse else names


RELATIONS = sorted(relation(a, b, back) for a in (0, 1) for b in (0, 1) for back in (False, True))


def salt(*names):
    value = 0xCBF29CE484222325
    for byte in "".join(name + "\0" for name in names).encode():
        value = (value ^ byte) * 0x100000001B3 & MASK
    return value


SALTS = {names: salt(*names) for names in RELATIONS}


def by_type(nodes):
    nodes = np.array(nodes, np.int64)
    return {name: nodes[nodes % 2 == kind] // 2 for kind, name in enumerate(TYPES)}


def node_tables(nodes, rows):
    """Each type's ids, and their rows by group."""
    kinds, halves = np.array(nodes, np.int64) % 2, np.hsplit(rows, 2)
    for kind, (name, ids) in enumerate(by_type(nodes).items()):
        yield name, ids, {g: half[kinds == kind] for g, half in zip(GROUPS, halves, strict=True)}


def edge_tables(src, dst):
    tables = defaultdict(lambda: {"src": [], "dst": []})
    for a, b in zip(src, dst, strict=True):
        tables[relation(a % 2, b % 2)]["src"].append(a // 2)
        tables[relation(a % 2, b % 2)]["dst"].append(b // 2)
    return dict(tables)


@contextmanager
def naming(nodes):
    """Gives an error's ids as the audit's nodes."""
    try:
        yield
    except shoal.UnknownNode as error:
        error.ids = [node for node in nodes if node // 2 in error.ids]
        raise


class Untyped:
    """A typed graph or snapshot, behind the interface of one without types."""

    def __init__(self, typed):
        self.typed = typed

    def __getattr__(self, name):
        return getattr(self.typed, name)

    def snapshot(self, *which, **options):
        return Untyped(self.typed.snapshot(*which, **options))

    def sample(self, nodes, fanouts, features=True, **options):
        """The batch's arrays are those of all types and relations, one after another."""
        with naming(nodes):
            groups = list(GROUPS) if features else False
            batch = self.typed.sample(by_type(nodes), fanouts, features=groups, **options)
        types, edges = [batch[name] for name in TYPES], [batch[names] for names in RELATIONS]
        rows = [np.hstack([it.features[g] for g in GROUPS]) for it in types if features]
        return SimpleNamespace(
            epoch=batch.epoch,
            lag=batch.lag,
            stats=batch.stats,
            n_id=np.concatenate([it.n_id * 2 + kind for kind, it in enumerate(types)]),
            x=np.concatenate(rows) if features else None,
            edge_index=np.hstack([it.edge_index for it in edges]),
            num_sampled_nodes=[n for it in types for n in it.num_sampled_nodes],
            num_sampled_edges=[n for it in edges for n in it.num_sampled_edges],
        )

    def features(self, nodes, **options):
        if len({node % 2 for node in nodes}) == 1:
            with naming(nodes):
                ids = TYPES[nodes[0] % 2], [node // 2 for node in nodes]
                found = self.typed.features(ids, features=list(GROUPS), **options)
            x = np.hstack([found.features[g] for g in GROUPS])
        else:
            found = self.sample(nodes, [], **options)
            place = {node: at for at, node in enumerate(found.n_id.tolist())}
            x = found.x[[place[node] for node in nodes]]
        return SimpleNamespace(epoch=found.epoch, lag=found.lag, x=x)

    def owner(self, nodes):
        owners = np.zeros(len(nodes), np.int64)
        for kind, ids in enumerate(by_type(nodes).items()):
            owners[np.array(nodes) % 2 == kind] = self.typed.owner(ids)
        return owners

    def write(self, ids=(), x=None, src=(), dst=(), **options):
        tables = node_tables(ids, x) if ids else []
        nodes = {name: {"ids": own, "features": rows} for name, own, rows in tables if len(own)}
        with naming({*src, *dst} - {*ids}):
            return self.typed.write(nodes=nodes, edges=edge_tables(src, dst), **options)


class TypedClient(Client):
    def connect(self, address=None):
        if graph := super().connect(address):
            self.graph = Untyped(graph)
        return graph


class TypedScenario(Scenario):
    client = TypedClient

    def load(self):
        spec = self.spec
        tables = node_tables(spec.ids(), spec.rows(0, spec.nodes))
        shoal.import_graph(
            self.cluster.address,
            nodes={name: {"id": ids, **rows} for name, ids, rows in tables},
            edges=edge_tables(*spec.pairs().tolist()),
            features={name: {g: [g] for g in GROUPS} for name in TYPES},
            partitions=self.plan["partitions"],
        )


class TypedModel(Model):
    def apply(self, write):
        super().apply({**write, "src": [], "dst": []})
        for src, dst in zip(write["src"], write["dst"], strict=True):
            self.list((relation(src % 2, dst % 2), dst), src)
            self.list((relation(src % 2, dst % 2, True), src), dst)

    def sample(self, seeds, fanouts, seed, features=True):
        places = {name: {} for name in TYPES}
        for node in seeds:
            places[TYPES[node % 2]][node] = len(places[TYPES[node % 2]])
        nodes = {name: [len(place)] for name, place in places.items()}
        pairs, edges = {names: [] for names in RELATIONS}, defaultdict(list)
        for fanout in fanouts:
            frontiers = {t: list(places[t].items())[sum(nodes[t][:-1]) :] for t in TYPES}
            for names in RELATIONS:
                place, own = places[names[0]], seed ^ SALTS[names]
                for node, at in frontiers[names[2]]:
                    entries = self.lists.get((names, node), [])
                    for position in positions(own, node // 2, len(entries), fanout):
                        pairs[names].append((place.setdefault(entries[position], len(place)), at))
                edges[names].append(len(pairs[names]) - sum(edges[names]))
            for name, place in places.items():
                nodes[name].append(len(place) - sum(nodes[name]))
        n_id = [node for place in places.values() for node in place]
        edge_index = np.array([pair for own in pairs.values() for pair in own], np.int64)
        return {
            "n_id": digest(np.array(n_id, np.int64)),
            "edge_index": digest(edge_index.T),
            "x": self.x(n_id) if features else None,
            "nodes": [n for name in TYPES for n in nodes[name]],
            "edges": [n for names in RELATIONS for n in edges[names]],
        }, n_id


class TypedChecker(Checker):
    model = TypedModel


def corruptions(config, events):
    """Corrupted copies of a correct record, keyed by the finding that each must cause."""
    acked = {e["key"] for e in events if e["op"] == "write" and "error" not in e}
    write = next(e for e in events if e["op"] == "intent" and e["key"] in acked and e["src"])
    read = next(e for e in events if "got" in e and e.get("fanouts") == [10, 5])
    events = [e for e in events if "got" not in e or e is read or e.get("final")]

    def change(target, **fields):
        return [{**e, **fields} if e is target else e for e in events]

    return {
        "1 the final graph": change(write, src=write["dst"], dst=write["src"]),
        "2 an answer": change(read, seed=read["seed"] ^ 1),
    }
