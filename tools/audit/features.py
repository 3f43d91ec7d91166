"""Named graphs, string ids and the rules of time, some of them while servers are killed."""

import os
import random
import signal
import threading
import time
from collections import Counter

import numpy as np
from edges import INVALID, Probes

import shoal
from cluster import SHOAL, run

ORDER = "strings named clock loaders"


class Features(Probes):
    def load_graph(self, name, nodes, edges, **options):
        shoal.import_graph(self.address, nodes, edges, name=name, **options)
        return self.connect(graph=name)

    def command(self, *arguments):
        return run(SHOAL, *arguments, "--cluster", self.address, check=True)

    def strings(self):
        """Four clients create the same strings at once, while servers are killed and restarted."""
        odd = ["007", "7", "a", "A", "é", "e\u0301", " a", "a ", "x" * 64]
        nodes = {"id": odd, "x": np.arange(1, len(odd) + 1, dtype=np.float32)}
        graph = self.load_graph("strings", nodes, {"src": odd[:1], "dst": odd[1:2]})
        numbers, sent, stop = list(graph.ids_of(odd)), [], threading.Event()
        self.expect("different strings are different nodes", len(set(numbers)) == len(odd))
        self.raises("a long string", INVALID, lambda: graph.write(ids=["x" * 65], x=self.x[:, :1]))
        self.raises("an unknown string", shoal.UnknownNode, lambda: graph.sample(["b"], [1]))

        def writer(number):
            own, rng = self.connect(graph="strings", timeout=3), random.Random(number)
            while not stop.wait(0.02):
                new = [f"n{int(time.monotonic() * 10) + rng.randrange(3)}" for _ in range(3)]
                write = {"src": new, "dst": rng.choices(odd, k=3), "key": str(rng.random())}
                sent.append(write)
                for _ in range(30):
                    try:
                        own.write(**write, create_missing=True)
                        break
                    except (shoal.Unavailable, shoal.WriteInDoubt):
                        time.sleep(0.1)
                    except Exception as error:
                        self.expect("a write with strings succeeds", False, repr(error))

        threads = [threading.Thread(target=writer, args=[n]) for n in range(4)]
        for thread in threads:
            thread.start()
        for victims in [0], [1, 2], range(5), [3]:
            time.sleep(3)
            for n in victims:
                os.kill(self.servers[n]["pid"], signal.SIGKILL)
            time.sleep(2)
            self.up()
        stop.set()
        for thread in threads:
            thread.join()
        graph = self.connect(graph="strings")
        batch = graph.sample(odd, [-1])
        names = graph.names(batch.n_id)
        got = Counter((names[a], names[b]) for a, b in batch.edge_index.T.tolist())
        want = Counter(pair for w in sent for pair in zip(w["src"], w["dst"], strict=True))
        want.update([("007", "7"), ("7", "007")])
        self.counts["writes with strings"] += len(sent)
        self.expect(
            "each edge between strings is there once", got == want, (got - want, want - got)
        )
        self.expect("a string is one node", len(set(names)) == len(names) == graph.num_nodes)
        self.expect("strings keep their integers", list(graph.ids_of(odd)) == numbers)
        rows = [*range(1, len(odd) + 1)] + [0] * (len(names) - len(odd))
        self.expect(
            "create_missing gives zeros, and replaces nothing", batch.x[:, 0].tolist() == rows
        )
        other = self.load_graph("strings2", nodes, {"src": odd[:1], "dst": odd[1:2]}, partitions=1)
        self.expect("7 integers do not depend on the layout", list(other.ids_of(odd)) == numbers)
        self.command("swap", "strings", "strings2", "--force")
        self.expect(
            "strings follow a swap", self.connect(graph="strings2").names(batch.n_id) == names
        )
        self.expect("a client keeps its strings", graph.names(batch.n_id) == names)

    def named(self):
        """Checks that two graphs stay apart, though they share ids, a cache, keys and pin names."""
        ids, graphs = np.arange(1000), {}
        for name, value in ("one", 1), ("two", 2):
            nodes = {"id": ids, "x": np.full((1000, 64), value, np.float32)}
            self.load_graph(name, nodes, {"src": [0], "dst": [value]})
            graphs[value] = graph = self.connect(graph=name, same_host=False)
            graph.write(src=[0], dst=[value + 10], key="same")
            graph.snapshot().pin("same")

        def right(source, value):
            batch = source.sample([0], [-1])
            return (source.features(ids).x == value).all() and batch.n_id.tolist() == [
                0,
                value,
                value + 10,
            ]

        for value, graph in [*graphs.items()] * 3:
            self.expect(
                "graphs are kept apart",
                right(graph, value) and right(graph.snapshot("same"), value),
            )
        self.expect("graphs have their own histories", graphs[1].history != graphs[2].history)
        self.command("swap", "one", "two", "--force")
        self.expect("a client stays with its graph", right(graphs[1], 1) and right(graphs[2], 2))
        self.expect("a new client follows a swap", right(self.connect(graph="one"), 2))
        batches = iter(shoal.Loader(graphs[2], [1], ids, batch_size=10))
        next(batches)
        self.command("drop", "one", "--force")
        self.raises("a dropped graph", shoal.OtherHistory, lambda: graphs[2].features(ids))
        self.raises("its loader", shoal.OtherHistory, lambda: list(batches))
        self.raises("a write to it", shoal.OtherHistory, lambda: graphs[2].write(src=[0], dst=[1]))
        self.expect("a drop leaves the other graph", right(graphs[1], 1))

    def clock(self):
        nodes = {"id": [1, 2], "t": [0, 0], "x": np.float32([1, 2])}
        edges = {"src": [1], "dst": [2], "t": [100]}
        graph = self.load_graph(
            "clock", nodes, edges, time="t", max_late=10, max_jump=50, window=500
        )
        edge, x = {"src": [1], "dst": [2]}, np.float32([[3]])
        for what, write in {
            "no time": edge,
            "much too late": {**edge, "time": [89]},
            "too far ahead": {**edge, "time": [151]},
            "the least time": {**edge, "time": [-(2**63)]},
            "the greatest time": {**edge, "time": [2**63 - 1]},
            "a row too far ahead": {"ids": [1], "x": x, "row_time": [151]},
            "an edge before its node": {
                "src": [1],
                "dst": [3],
                "time": [101],
                "ids": [3],
                "x": x,
                "row_time": [102],
            },
            "attributes that the graph lacks": {**edge, "time": [100], "edge_attr": [1.0]},
        }.items():
            self.raises(what, INVALID, lambda write=write: graph.write(**write))
        self.expect("refused writes leave the clock", graph.clock == 100)
        first = graph.write(**edge, time=[90], key="late")
        graph.write(**edge, time=[150])
        self.expect(
            "a late edge keeps its time", graph.sample([1], [-1]).time.tolist() == [100, 90, 150]
        )
        pinned = graph.snapshot().pin("before")
        self.command("clock", "--graph", "clock", "--move-to", 650)
        self.expect(
            "a key keeps its ack whatever the clock",
            graph.write(**edge, time=[90], key="late") == first,
        )
        graph.write(**edge, time=[650])
        self.expect("the window is inclusive", graph.sample([1], [-1]).time.tolist() == [150, 650])
        self.expect(
            "a pin keeps its window", pinned.sample([1], [-1]).time.tolist() == [100, 90, 150]
        )
        self.raises("no time_window", INVALID, lambda: graph.sample([1], [1], input_time=[650]))
        for what, at, width in ("one too old", 650, 501), ("the widest", -5, 2**63 - 1):
            ask = {"input_time": [at], "time_window": width}
            self.raises(what, shoal.TimeExpired, lambda ask=ask: graph.sample([1], [1], **ask))

    def loaders(self):
        """Checks that a loader with `input_time` returns nothing from after a seed's time.

        Each row's value is its own time, so a leak can be seen without a model of the graph.
        """
        rng, count = np.random.default_rng(self.spec.seed), 300
        ids, times = np.repeat(np.arange(count), 10), np.tile(np.arange(10) * 100, count)
        times += (ids % 50) * 2
        nodes = {"id": ids, "t": times, "x": times.astype(np.float32)}
        edges = dict(zip(["src", "dst"], rng.integers(count, size=(2, 5000)), strict=True))
        edges["t"] = rng.integers(100, 1000, 5000)
        graph = self.load_graph("loaders", nodes, edges, time="t")
        seeds, asked = rng.integers(count, size=2000), rng.integers(0, 1000, 2000)
        options = {"input_time": asked, "batch_size": 64, "shuffle": True, "skip_unknown": True}
        loader = shoal.Loader(graph, [5, 5], seeds, **options)
        for batch in loader:
            limit = asked[batch.input_id][batch.batch]
            self.expect("10 no edge is later", (batch.time <= limit[batch.edge_index[1]]).all())
            age = limit - batch.x[:, 0]
            self.expect("10 each row is the last one before", ((age >= 0) & (age < 100)).all())
        self.expect("unborn seeds are counted", loader.skipped == (asked < seeds % 50 * 2).sum())
