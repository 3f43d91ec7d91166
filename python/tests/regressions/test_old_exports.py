"""Exports that the releases of formats 12 and 13 wrote are still imported."""

import os
import shlex
from pathlib import Path

import pytest

from cluster import eventually, run
from copies import load
from test_random_copies import Story

OLD = os.environ.get("SHOAL_OLD_RELEASES")


@pytest.mark.skipif(not OLD, reason="SHOAL_OLD_RELEASES is not set")
@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
@pytest.mark.parametrize("release", ["77ff45b1", "28813b8f"], ids=["format-12", "format-13"])
@pytest.mark.parametrize("seed", range(4))
def test_an_earlier_releases_export_gives_the_same_nodes_rows_and_edges(servers, release, seed):
    program, story = Path(OLD) / release / "bin/shoal", Story(seed)
    (earlier := servers(1)).start(0, program=program)
    eventually(earlier.is_healthy)
    old = story.begin(earlier.address)
    for _ in range(15):
        story.send(old)
    printed = run(program, "export", "--cluster", earlier.address, "--out", earlier.folder / "out")
    new = load(servers(1).up(), *shlex.split(printed.splitlines()[-1])[4:])
    of_old, of_new = story.answers(old), story.answers(new)
    # Format 12 had other rules for reads as of a time, which have keys of three parts.
    compared = [it for it in of_old if release == "28813b8f" or len(it) != 3]
    assert {it: of_new[it] for it in compared} == {it: of_old[it] for it in compared}
