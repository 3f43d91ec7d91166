"""Has a release of format 11 or later write a cluster's folders, and records what it answered.

Run it as `python -m old_folders.stories FOLDER FIRST_PORT FORMAT`, with that release's package on
`PYTHONPATH` and its program in `SHOAL_PROGRAM`. Each graph lives through a seeded story, with all
the kinds of write that the format could store. One server is killed early, and the others straight
after the last write, so the logs have writes that no checkpoint has.

Then run it with only `FOLDER`, and the release of format 14 or a later one. That adds what the
first release could not say: see `review`. Pack the folder's contents with `tar` and `xz -9`.

The answers in the packed folders depend on every seed and every call here. Add, and do not change.
"""

import hashlib
import json
import os
import random
import shlex
import subprocess
import sys
import tempfile
import time
import warnings
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

import shoal
from old_folders.record import addresses

STEPS, FEEDS, WINDOW, LEAD = 72, ["fast", "slow"], 24, 9
PAYS, USES = ("a", "pays", "b"), ("a", "uses", "a")
# The steps after which something other than a write happens.
ADD_GROUP, SET_FEEDS, FILL_GROUP, CHANGE_STEP, DROP_GROUP, CHANGE_WINDOW = 5, 14, 22, 30, 38, 46
PINS, EXPORT, KILL, SAVES = (10, 34, 56, 70), 60, 50, (24, 48, 64)
SAVED_AFTER_S = 26


def now(step: int) -> int:
    return 10 + step


@dataclass(frozen=True)
class Story:
    """A small graph with times, and what is done to it. `USES` is a relation without times."""

    name: str
    has_types: bool = False
    has_strings: bool = False
    has_feeds: bool = True
    has_window: bool = True
    drops_idle: bool = True
    row_step: int = 1
    dtype: str = "float32"

    @property
    def types(self) -> list[Any]:
        return ["a", "b"] if self.has_types else [None]

    def ids(self, of_type: Any, numbers: Any) -> list[Any]:
        return [f"n{it}" if self.has_strings and of_type != "b" else it for it in numbers]

    def begin(self, cluster: str) -> None:
        dice, nodes, edges = random.Random(self.name), {}, {}
        for of_type in self.types:
            # The last row of each node may be ahead of the clock.
            times = [t for _ in range(6) for t in (0, dice.randint(1, 8), dice.randint(9, 14))]
            ids = self.ids(of_type, sorted([*range(6)] * 3))
            nodes[of_type] = {"id": ids, "t": times, "v": dice.choices(range(16), k=18)}
        for key in [PAYS, USES] if self.has_types else [None]:
            edges[key] = self.ends(dice, key, range(6), 12)
            if key != USES:
                edges[key] |= {"t": sorted(dice.choices(range(1, 11), k=12))}
                edges[key] |= {"amount": list(range(12)), "n": list(range(12))}
        options: dict[str, Any] = {"time": "t", "row_step": self.row_step, "max_jump": 100}
        options |= {"edge_attr": "amount", "edge_id": "n", "features": ["v"], "dtype": self.dtype}
        if self.has_window:
            options |= {"window": WINDOW, "drop_idle": self.drops_idle}
        tables: Any = (nodes, edges) if self.has_types else (nodes[None], edges[None])
        shoal.import_graph(cluster, *tables, name=self.name, partitions=2, **options)

    def ends(self, dice: random.Random, key: Any, nodes: Any, count: int) -> dict[str, Any]:
        types = zip(["src", "dst"], key[::2] if key else [None, None], strict=True)
        return {end: self.ids(it, dice.choices(nodes, k=count)) for end, it in types}

    def write(self, graph: Any, step: int, version: int) -> Any:
        """Makes a step's write. Most nodes go idle in time, and a few of them come back."""
        dice, nodes, edges = random.Random(f"{self.name} {step}"), {}, {}
        feed = dice.choice([*FEEDS, *FEEDS, "other"])
        at = now(step) + LEAD * (feed == "fast" and self.has_feeds and step > SET_FEEDS)
        active = [*range(step // 4, step // 4 + 7), dice.randrange(step // 4 + 1)]

        def times() -> list[int]:
            return [at - dice.choice([0, 0, 0, 1, 5]) for _ in range(2)]

        for of_type in self.types:
            if dice.random() < 0.7:
                names = ["x"]
                if of_type != "b" and ADD_GROUP < step <= DROP_GROUP:
                    names = dice.choice([["x"], ["m"], ["x", "m"]])
                groups = {it: np.array([[step], [step + 100]], self.dtype) for it in names}
                own = {"ids": self.ids(of_type, dice.sample(sorted({*active}), 2))}
                dates: list[Any] = [{}, {}, {"row_time": times()}, {"row_time": times()}]
                dates += [{"row_time": at - 4, "row_known_at": at}] * (not self.has_types)
                nodes[of_type] = own | {"features": groups} | dice.choice(dates)
        if dice.random() < 0.6:
            key = PAYS if self.has_types else None
            edges[key] = self.ends(dice, key, active, 2) | {"time": times(), "e_id": [step, -step]}
            edges[key]["edge_attr"] = np.float32([[step], [0.5]])
        if self.has_types and dice.random() < 0.4:
            edges[USES] = self.ends(dice, USES, active, 2)
            if version >= 14 and dice.random() < 0.5:
                edges[USES]["known_at"] = times()
        records: Any = {"nodes": nodes, "edges": edges}
        if not self.has_types:
            records = nodes.get(None, {}) | edges.get(None, {})
            if "row_known_at" in records or (nodes and dice.random() < 0.3):
                records["edges_before"] = [len(edges), 2 * len(edges)]
                records |= {"time": at} if edges else {}
                if "row_known_at" not in records and ("row_time" in records or version < 13):
                    records["row_time"] = at
        options = {"create_missing": True, "key": f"step-{step}", "bookmark": (feed, "", "")}
        return graph.write(**records, **options)

    def lines(self, step: int) -> str:
        """An ingest's input so far, in which rows without times stand between edges."""
        records: list[dict[str, Any]] = []
        for each in range(0, step + 1, 12):
            new, old = self.ids(None, [each // 4 + 8, each // 4 + 1])
            edge = {"src": new, "dst": old, "edge_attr": [each], "n": 1000 + each}
            records += [edge | {"t": now(each) - 1}, {"id": new, "x": [each], "t": None}]
            records += [edge | {"t": now(each)}, {"id": old, "x": [each + 1], "t": None}]
        return "".join(json.dumps(it) + "\n" for it in records)

    def operate(self, graph: Any, cluster: str, step: int, version: int) -> None:
        """Does what is due after a step's write."""
        of_type = self.types[0]
        if step == ADD_GROUP:
            graph.add_features("m", 1, self.dtype, node_type=of_type)
        elif step == SET_FEEDS and self.has_feeds:
            graph.set_feeds(FEEDS, "1h")
        elif step == FILL_GROUP and not self.has_strings:
            ids = np.concatenate(list(graph.ids(of_type) if of_type else graph.ids()))[:4].tolist()
            past = {"id": ids * 2, "t": [now(step) - 9] * 4 + [now(step) - 2] * 4, "p": range(8)}
            place = {"node_type": of_type, "graph": self.name}
            shoal.import_features(cluster, past, name="past", time="t", **place)
        elif step == CHANGE_STEP and version >= 12:
            graph.set_row_step(5 - self.row_step)
        elif step == DROP_GROUP:
            graph.drop_features("m", node_type=of_type)
        elif step == CHANGE_WINDOW and version >= 12 and self.has_window:
            graph.set_window(WINDOW + (6 if self.has_strings else -6), force=True)
        elif step % 12 == 0 and not self.has_types:
            options = ["--graph", self.name, "--name", "lines", "--create-missing", "--time", "t"]
            command(cluster, "ingest", *options, "--edge-id", "n", input=self.lines(step))

    def reads(self, view: Any, of_type: Any) -> Iterator[tuple[Any, dict[str, Any]]]:
        """The seeds and options of a read of all that is live, and of one as of every time."""
        ids = [np.empty(0, int), *(view.ids(of_type) if of_type else view.ids())]
        ids = np.sort(np.concatenate(ids))
        yield ids, {}
        created = view.created((of_type, ids) if of_type else ids)
        horizon = view.horizon[PAYS] if self.has_types and self.has_window else view.horizon
        first = np.maximum(created, (horizon or 0) + 4 if self.has_window else 0)
        end = view.clock + LEAD + 4
        pairs = [(it, t) for it, own in zip(ids, first, strict=True) for t in range(own, end)]
        seeds, times = np.array(pairs, int).reshape(-1, 2).T
        yield seeds, {"input_time": times} | ({"time_window": 4} if self.has_window else {})


@dataclass(frozen=True)
class LongStory(Story):
    """A graph with enough old rows and edges to be sealed. They are regular, to pack well."""

    nodes: int = 300

    def day(self, day: int) -> tuple[dict[str, Any], dict[str, Any]]:
        ids, numbers = np.arange(self.nodes), np.arange(60_000)
        x = np.zeros((self.nodes, 1024), np.float32) + day
        x[:, 0] = ids
        edges = {"src": numbers % self.nodes, "dst": (numbers % 7 + day) % self.nodes}
        return {"id": ids, "x": x}, edges | {"time": 12 * day + numbers // 6000}

    def begin(self, cluster: str) -> None:
        rows, edges = (
            {name: np.concatenate([it[name] for it in days]) for name in days[0]}
            for days in zip(*map(self.day, range(6)), strict=True)
        )
        rows["time"] = np.repeat(12 * np.arange(6), self.nodes)
        options: dict[str, Any] = {"row_step": 12, "window": 120, "partitions": 1}
        shoal.import_graph(cluster, rows, edges, time="time", name=self.name, **options)

    def write(self, graph: Any, step: int, version: int) -> Any:
        rows, edges = self.day(6 + step // 12)
        at, key = 72 + step, f"step-{step}"
        if step % 12:
            return graph.write(src=[step], dst=[step + 1], time=at, key=key)
        edges["time"] = at
        return graph.write(ids=rows["id"], x=rows["x"], row_time=at, **edges, key=key)

    def operate(self, graph: Any, cluster: str, step: int, version: int) -> None:
        pass

    def reads(self, view: Any, of_type: Any) -> Iterator[tuple[Any, dict[str, Any]]]:
        yield np.arange(20, 40), {}
        times = np.linspace(max(view.horizon or 0, 0) + 20, view.clock, 20).astype(int)
        yield np.arange(20, 40), {"input_time": times, "time_window": 20}


STORIES = [
    Story("idle"),
    Story("idle-strings", has_strings=True, row_step=4),
    Story("idle-types", has_types=True),
    Story("idle-alone", has_feeds=False, row_step=4),
    Story("types-strings", has_types=True, has_strings=True, drops_idle=False, row_step=4),
    Story("types-alone", has_types=True, has_feeds=False, has_window=False, dtype="float16"),
    Story("unbounded", has_window=False),
    LongStory("sealed"),
]


def digests(story: Story, view: Any) -> list[str]:
    """One digest of the live batches of an epoch, and one of those as of a time."""
    found, names = [hashlib.sha256(), hashlib.sha256()], view.feature_names
    groups = {of: sorted(own) for of, own in names.items()} if story.has_types else sorted(names)
    for of_type in story.types:
        for digest, (ids, options) in zip(found, story.reads(view, of_type), strict=True):
            seeds = (of_type, ids) if of_type else ids
            digest.update(repr((view.clock, groups)).encode())
            if story.has_strings and of_type != "b":
                digest.update(repr(list(view.names(seeds))).encode())
            for fanouts in [-1], [2, 2]:
                batch = view.sample(seeds, fanouts, seed=1, features=groups, **options)
                for part in [*batch.nodes.values(), *batch.edges.values()] if of_type else [batch]:
                    fields = ("n_id", "edge_index", "time", "edge_attr", "e_id")
                    arrays = [getattr(part, field, None) for field in fields]
                    arrays += [it for _, it in sorted(getattr(part, "features", {}).items())]
                    digest.update(b"".join(it.tobytes() for it in arrays if it is not None))
    return [it.hexdigest()[:16] for it in found]


def contents(story: Story, view: Any) -> str:
    """A digest of the same reads, which does not depend on the order of the neighbor lists."""
    found: list[Any] = []
    for of_type in story.types:
        names = view.feature_names[of_type] if of_type else view.feature_names
        for ids, options in story.reads(view, of_type):
            seeds = (of_type, ids) if of_type else ids
            groups = {of_type: sorted(names)} if of_type else sorted(names)
            alone = view.sample(seeds, [0], features=groups, **options)
            rows = (alone[of_type] if of_type else alone).features
            found += [ids.tolist(), [rows[name].tobytes() for name in sorted(names)]]
            batch = view.sample(seeds, [-1], features=False, **options)
            for key, part in sorted(batch.edges.items()) if of_type else [(None, batch)]:
                src, dst = ((batch[it] if it else batch).n_id for it in (key or [None] * 3)[::2])
                columns = [src[part.edge_index[0]], dst[part.edge_index[1]], part.edge_index[1]]
                columns += [it for it in (part.time, part.e_id, part.edge_attr) if it is not None]
                found.append(sorted(zip(*(it.tolist() for it in columns), strict=True)))
    return hashlib.sha256(repr(found).encode()).hexdigest()[:16]


def command(cluster: str, *argv: Any, check: bool = True, **options: Any) -> Any:
    words = [os.environ["SHOAL_PROGRAM"], *map(str, argv), "--cluster", cluster]
    return subprocess.run(words, check=check, stdout=subprocess.PIPE, text=True, **options)


@contextmanager
def serving(folder: Path, first_port: int) -> Iterator[tuple[str, Callable[[], None]]]:
    """Gives the address of a healthy cluster, and a function that kills its last server."""
    cluster = ",".join(addresses(first_port))
    with ExitStack() as running:
        for server, address in enumerate(addresses(first_port)):
            place = ["--listen", address, "--data", str(folder / f"data-{server}")]
            serve = [os.environ["SHOAL_PROGRAM"], "serve", *place, "--cluster", cluster]
            process = running.enter_context(subprocess.Popen([*serve, "--retention", "1h"]))
            running.callback(process.kill)
        while command(cluster, "status", check=False).returncode:
            time.sleep(0.5)
        yield cluster, process.kill


def record(folder: Path, cluster: str, kill: Callable[[], None], version: int) -> dict[str, Any]:
    answers: dict[str, Any] = {it.name: {"digests": {}, "keys": {}} for it in STORIES}
    for story in STORIES:
        story.begin(cluster)
    graphs = {it: shoal.connect(cluster, timeout=60, graph=it.name) for it in STORIES}
    for step in range(1, STEPS + 1):
        for story, graph in graphs.items():
            own = answers[story.name]
            try:
                epoch = own["keys"][step] = story.write(graph, step, version).epoch
            except shoal.InvalidArgument as refusal:
                # Each release refuses a few of the writes, and not the same ones.
                print(f"{story.name}, step {step}: {refusal}")
            else:
                if step % 4 == 0 or step > SAVES[-1] or step in PINS:
                    own["digests"][epoch] = digests(story, graph.snapshot(epoch))
            story.operate(graph, cluster, step, version)
            if step in PINS:
                graph.snapshot(max(own["digests"])).pin(f"step-{step}")
                own["pins"] = graph.pins
            if step == EXPORT and not isinstance(story, LongStory):
                out = ["--graph", story.name, "--out", f"exports/{story.name}"]
                advice = command(cluster, "export", *out, cwd=folder).stdout
                epoch = json.loads((folder / out[-1] / "export.json").read_text())["epoch"]
                held = contents(story, graph.snapshot(epoch))
                own["export"] = {"epoch": epoch, "advice": advice, "contents": held}
        if step in SAVES:
            time.sleep(SAVED_AFTER_S)
        if step == KILL:
            kill()
    return answers


def import_options(advice: str) -> list[str]:
    """The options of the import that an export has printed, but for the cluster and the graph."""
    words = shlex.split(advice.split("shoal import")[1].splitlines()[0])
    return words[4 if "--graph" in words[:4] else 2 :]


def settle(story: Story, cluster: str, program: Any) -> list[str]:
    """Moves the clock past all that waits for it, and returns the digests after that."""
    graph = shoal.connect(cluster, timeout=60, graph=story.name)
    to = graph.clock + LEAD + 3
    place = ["--cluster", cluster, "--graph", story.name]
    subprocess.run([program, "clock", *place, "--move-to", str(to)], check=True)
    while (view := graph.snapshot()).clock < to:
        time.sleep(0.05)
    return digests(story, view)


def review(folder: Path) -> dict[str, Any]:
    """Adds what a later release makes of a copy of the folders and of the exports.

    Format 11 gave a neighbor its first row before that row's time, and later releases give zeros.
    The exports of formats 11 and 12 lack some of what the graph held.
    """
    answers: dict[str, Any] = json.loads((folder / "answers.json").read_text())
    with tempfile.TemporaryDirectory() as copy:
        subprocess.run(["cp", "-a", f"{folder}/.", copy], check=True)
        with serving(Path(copy), answers["first_port"]) as (cluster, _):
            command(cluster, "upgrade")
            for story in STORIES:
                own = answers["graphs"][story.name]
                graph = shoal.connect(cluster, timeout=60, graph=story.name)
                read = {it: digests(story, graph.snapshot(int(it))) for it in own["digests"]}
                own["corrected"] = {it: read[it] for it in read if read[it] != own["digests"][it]}
                own["settled"] = settle(story, cluster, os.environ["SHOAL_PROGRAM"])
                if export := own.get("export"):
                    options = ["--graph", f"{story.name}-again", *import_options(export["advice"])]
                    command(cluster, "import", *options, cwd=copy)
                    again = shoal.connect(cluster, timeout=60, graph=options[1]).snapshot()
                    export["imported"] = contents(story, again)
    return answers


def main(folder: Path, first_port: int | None = None, version: int = 0) -> None:
    warnings.simplefilter("ignore")
    shoal._command.program = lambda: os.environ["SHOAL_PROGRAM"]
    if first_port is None:
        answers = review(folder)
    else:
        with serving(folder, first_port) as (cluster, kill):
            answers = {"first_port": first_port, "graphs": record(folder, cluster, kill, version)}
    (folder / "answers.json").write_text(json.dumps(answers, indent=1))


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), *map(int, sys.argv[2:]))
