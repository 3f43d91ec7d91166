"""A random graph and its copy answer alike, before and after the same further writes.

`SHOAL_SEEDS=100..2100` plays other seeds.
"""

import os
import random
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
import pytest

import shoal
from copies import copy
from servers import Servers

FIRST, END = map(int, os.environ.get("SHOAL_SEEDS", "0..8").split(".."))
SEEDS_A_TEST = 2 if END - FIRST < 100 else 20
DTYPES = {"float32": "f4", "float16": "f2", "int32": "i4", "int64": "i8", "bfloat16": "u2"}
FEEDS = ["fast", "slow"]
NODES = 7


def attempt(call: Callable[..., Any], *given: Any, **named: Any) -> Any:
    try:
        return call(*given, **named)
    except (shoal.UnknownNode, shoal.TimeExpired, shoal.InvalidArgument) as error:
        return type(error).__name__


class Story:
    """A random schema, and random things that happen to a graph that has it."""

    def __init__(self, seed: int) -> None:
        self.dice, self.now = random.Random(seed), 10
        self.is_typed, self.is_timed = self.chance(50), self.chance(90)
        self.has_window = self.is_timed and self.chance(60)
        types = ["a", "b"] if self.is_typed else [None]
        keys = [("a", "p", "b"), ("a", "q", "a")] if self.is_typed else [None]
        self.strings = {it: self.chance(25) for it in types}
        self.groups = {
            it: {name: self.dice.choice([*DTYPES]) for name in "xk"[: self.dice.randint(1, 2)]}
            for it in types
        }
        self.timed = {it: self.is_timed and (it == keys[0] or self.chance(60)) for it in keys}
        self.bookmarks = dict.fromkeys(FEEDS, "")

    def chance(self, percent: int) -> bool:
        return self.dice.randrange(100) < percent

    def ids(self, of_type: Any, numbers: Any) -> list[Any]:
        return [f"n{it}" if self.strings[of_type] else it for it in numbers]

    def ends(self, key: Any, count: int, nodes: int) -> dict[str, Any]:
        types = zip(["src", "dst"], key[::2] if key else [None] * 2, strict=True)
        return {end: self.ids(it, self.dice.choices(range(nodes), k=count)) for end, it in types}

    def by_type(self, values: dict[Any, Any]) -> Any:
        return values if self.is_typed else values[None]

    def begin(self, address: str) -> shoal.Graph:
        dice, nodes, edges = self.dice, {}, {}
        for of_type, groups in self.groups.items():
            versions = dice.randint(1, 3) if self.is_timed else 1
            table = nodes[of_type] = {"id": self.ids(of_type, sorted([*range(4)] * versions))}
            table |= {name + "1": dice.choices(range(16), k=4 * versions) for name in groups}
            if versions > 1:
                firsts = dice.choices([None, 0, 1], k=4)
                table["t"] = [
                    t for it in firsts for t in [it, *dice.sample(range(2, 13), versions - 1)]
                ]
        for key, has_times in self.timed.items():
            names = ["amount", "n", *["t"] * has_times]
            edges[key] = self.ends(key, 4, 4) | {
                it: dice.choices(range(1, 11), k=4) for it in names
            }
        features = {it: {name: name + "1" for name in own} for it, own in self.groups.items()}
        options = {"features": self.by_type(features), "dtype": self.by_type(self.groups)}
        options |= {"edge_attr": "amount", "edge_id": "n", "partitions": dice.choice([1, 3])}
        options["directed"] = self.by_type({it: self.chance(50) for it in edges})
        if self.is_timed:
            options |= {"time": "t", "row_step": dice.choice([1, 4]), "max_jump": 100}
        if self.has_window:
            windows = {it: dice.choice([12, 20]) for it in edges if self.timed[it]}
            options |= {"window": self.by_type(windows), "drop_idle": self.chance(60)}
        return shoal.import_graph(address, self.by_type(nodes), self.by_type(edges), **options)

    def times(self, count: int) -> list[int]:
        return [self.now - self.chance(30) * self.dice.randint(0, 6) for _ in range(count)]

    def write(self) -> dict[str, Any]:
        dice, nodes, edges = self.dice, {}, {}
        self.now += dice.choice([0, 0, 1, 2, 4])
        for of_type, groups in self.groups.items():
            if self.chance(50):
                names = dice.sample(sorted(groups), dice.randint(1, len(groups)))
                rows = [[dice.randint(1, 120)] for _ in range(2)]
                nodes[of_type] = {
                    "ids": self.ids(of_type, dice.sample(range(NODES), 2)),
                    "features": {it: np.array(rows, DTYPES[groups[it]]) for it in names},
                } | ({"row_time": self.times(2)} if self.is_timed and self.chance(70) else {})
        for key, has_times in self.timed.items():
            if self.chance(60 if has_times or not self.is_timed else 15):
                edges[key] = self.ends(key, 1, NODES) | (
                    {"time": self.times(1)} if has_times else {}
                )
                edges[key] |= {
                    "edge_attr": np.float32([dice.random()]),
                    "e_id": [dice.getrandbits(62)],
                }
        return (
            {"nodes": nodes, "edges": edges}
            if self.is_typed
            else nodes.get(None, {}) | edges.get(None, {})
        )

    def send(self, *graphs: shoal.Graph) -> list[Any]:
        """Gives the same write to each graph, and returns what each made of it."""
        write, feed = self.write(), self.dice.choice(FEEDS)
        write["bookmark"] = feed, self.bookmarks[feed], self.bookmarks[feed] + "."
        acks = [attempt(it.write, create_missing=True, **write) for it in graphs]
        self.bookmarks[feed] += "" if isinstance(acks[0], str) else "."
        return [it if isinstance(it, str) else (it.clock, it.late, it.superseded) for it in acks]

    def live(self, cluster: Servers, graph: shoal.Graph) -> None:
        for _ in range(self.dice.randint(0, 25)):
            of_type, event = self.dice.choice([*self.groups]), self.dice.randrange(30)
            if event == 0 and self.is_timed:
                graph.set_feeds(FEEDS, "1h")
            elif event == 1 and self.is_timed:
                cluster.must("window", "--row-step", self.dice.randint(1, 5))
            elif event == 2 and self.has_window:
                graph.set_window(self.dice.randint(10, 30), force=True)
            elif event == 3 and "m" not in self.groups[of_type]:
                self.groups[of_type]["m"] = "float32"
                graph.add_features("m", 1, node_type=of_type)
            else:
                self.send(graph)

    def answers(self, graph: shoal.Graph) -> dict[Any, Any]:
        epoch = graph.snapshot()

        def lists(node: Any, **when: Any) -> Any:
            batch, found = epoch.sample(node, [-1], features=False, **when), []
            for key in graph.edge_types if self.is_typed else [None]:
                own, ids = (batch[key], batch[key[0]].n_id) if key else (batch, batch.n_id)
                columns = [ids[own.edge_index[0]], own.time, own.e_id, own.edge_attr]
                found += [
                    sorted(zip(*[it.tolist() for it in columns if it is not None], strict=True))
                ]
            return found

        def rows(node: Any, names: list[str], time: int | None) -> Any:
            read = epoch.features(node, features=names, input_time=time).features
            return [read[name].tolist() for name in names]

        facts = ["num_nodes", "clock", "horizon", "window", "row_step", "feature_names"]
        found = {it: attempt(getattr, graph, it) for it in facts}
        times = range(max(-1, self.now - 24), self.now + 4) if self.is_timed else []
        for of_type, groups in self.groups.items():
            for id in self.ids(of_type, range(NODES)):
                node = (of_type, [id]) if of_type else [id]
                row = partial(attempt, rows, node, [*groups])
                found[of_type, id] = attempt(lists, node), row(None)
                for time in times if row(None) != "UnknownNode" else []:
                    when = {"input_time": time, "time_window": 2 if self.has_window else None}
                    found[of_type, id, time] = attempt(lists, node, **when), row(time)
        return found


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
@pytest.mark.parametrize("first", range(FIRST, END, SEEDS_A_TEST))
def test_a_copy_is_the_whole_graph(servers: Any, first: int) -> None:
    cluster = servers(1).up()
    for seed in range(first, min(END, first + SEEDS_A_TEST)):
        story = Story(seed)
        old = story.begin(cluster.address)
        story.live(cluster, old)
        new = copy(cluster)
        assert story.answers(new) == story.answers(old), f"seed {seed}"
        for _ in range(8):
            of_old, of_new = story.send(old, new)
            assert of_new == of_old, f"seed {seed}"
        assert story.answers(new) == story.answers(old), f"seed {seed}, later"
        assert not cluster.command("swap", "default", "next").stderr, f"seed {seed}"
        cluster.must("drop", "next")
        cluster.must("drop", "default", "--force")
