"""Reduces each of the given seeds that fails to a few steps, and prints those as a script.

With `--removes` first, the seeds also remove edges.
"""

import sys
import tempfile
import warnings
from collections import Counter
from collections.abc import Iterator
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import shoal

from .model import Write
from .play import Disagreement, ImportFeatures, Play, Step, play_seed
from .scenario import Scenario, scenario, with_removals
from .service import import_arguments, row_columns, write_arguments


def replay(address: str, scratch: Path, given: Scenario, steps: list[Step]) -> Disagreement | None:
    try:
        with closing(Play(address, scratch, given, Counter())) as play:
            for step in steps:
                play.do(step)
            play.finish()
    except Disagreement as found:
        return found
    return None


def without_one_record(steps: list[Step], at: int) -> Iterator[list[Step]]:
    step = steps[at]
    yield steps[:at] + steps[at + 1 :]
    if isinstance(step, Write | ImportFeatures):
        name = "records" if isinstance(step, Write) else "rows"
        records = getattr(step, name)
        for gone in range(len(records) if len(records) > 1 else 0):
            fewer = replace(step, **{name: records[:gone] + records[gone + 1 :]})
            yield [*steps[:at], fewer, *steps[at + 1 :]]


def reduce(address: str, scratch: Path, given: Scenario, found: Disagreement) -> Disagreement:
    at = len(found.steps) - 1
    while at >= 0:
        for steps in without_one_record(found.steps, at):
            again = replay(address, scratch, given, steps)
            if again and again.kind == found.kind:
                at -= len(found.steps) - len(again.steps)
                found = again
                break
        else:
            at -= 1
    return found


def script(given: Scenario, steps: list[Step]) -> Iterator[str]:
    def keywords(arguments: dict[str, object]) -> str:
        return ", ".join(f"{name}={it!r}" for name, it in arguments.items())

    yield f"graph = shoal.import_graph(address, {keywords(import_arguments(given))})"
    if given.rules.feeds:
        yield f"graph.set_feeds({list(given.rules.feeds)}, idle_after='1h')"
    for step in steps:
        if isinstance(step, Write):
            bookmark = {"bookmark": (step.writer, "", "")}
            yield f"graph.write({keywords(write_arguments(given, step) | bookmark)})"
        elif isinstance(step, ImportFeatures):
            yield f"# import_features: {row_columns(given, step.rows)}"
        else:
            yield f"# {step}"


def main() -> None:
    warnings.simplefilter("ignore", shoal.LateWarning)
    with shoal.local(1) as cluster, tempfile.TemporaryDirectory() as scratch:
        removes = sys.argv[1:2] == ["--removes"]
        for seed in map(int, sys.argv[1 + removes :]):
            given = with_removals(scenario(seed), seed) if removes else scenario(seed)
            try:
                play_seed(cluster.address, Path(scratch), seed, Counter(), removes)
                print(f"# Seed {seed} passes.")
            except Disagreement as found:
                least = reduce(cluster.address, Path(scratch), given, found)
                print(f"# Seed {seed}", *script(given, least.steps), least, sep="\n")


main()
