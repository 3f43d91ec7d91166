"""Folders and exports that the releases of formats 11 to 14 wrote open whole.

`old_folders/` has what `stories.py` got from each release. This release no longer writes much of
what they hold, so these tests are what shows that it is still read and replayed.
"""

import json
from pathlib import Path
from typing import Any

import pyarrow.parquet as pq
import pytest

import shoal
from cluster import BIN, PATIENCE, run
from old_folders import stories
from old_folders.running import serving, unpacked
from old_folders.stories import STORIES, Story

pytestmark = pytest.mark.filterwarnings("ignore::shoal.LateWarning")
VERSIONS = [11, 12, 13, 14]
# The servers raise an older format to the first by themselves.
OLDEST, NEWEST = 14, 15


def format_of(cluster: str) -> Any:
    return json.loads(run(BIN / "shoal", "status", "--json", "--cluster", cluster))[
        "format_version"
    ]


def check_epochs(cluster: str, story: Story, answered: dict[str, Any], epochs: Any) -> None:
    graph = shoal.connect(cluster, timeout=PATIENCE, graph=story.name)
    assert graph.pins == answered["pins"], story.name
    expected = answered["digests"] | answered["corrected"]
    found = {it: stories.digests(story, graph.snapshot(int(it))) for it in epochs}
    assert found == {it: expected[str(it)] for it in epochs}, story.name


@pytest.mark.parametrize("version", VERSIONS)
def test_all_that_a_release_stored_survives(version: int, tmp_path: Path) -> None:
    with unpacked(version, tmp_path) as answers:
        graphs = [(story, answers["graphs"][story.name]) for story in STORIES]
        with serving(tmp_path, answers["first_port"]) as cluster:
            assert format_of(cluster) == OLDEST
            for story, answered in graphs:
                # Only format 11 is corrected, and only in its batches as of a time.
                for epoch, (live, _) in answered["corrected"].items():
                    assert (version, live) == (11, answered["digests"][epoch][0])
                check_epochs(cluster, story, answered, answered["digests"])
                graph = shoal.connect(cluster, timeout=PATIENCE, graph=story.name)
                again = {it: story.write(graph, int(it), version).epoch for it in answered["keys"]}
                assert again == answered["keys"], story.name
            run(BIN / "shoal", "upgrade", "--cluster", cluster)
            for story, answered in graphs:
                settled = stories.settle(story, cluster, BIN / "shoal")
                assert settled == answered["settled"], story.name

        with serving(tmp_path, answers["first_port"]) as cluster:
            assert format_of(cluster) == NEWEST
            for story, answered in graphs:
                check_epochs(cluster, story, answered, answered["pins"].values())
                newest = shoal.connect(cluster, timeout=PATIENCE, graph=story.name).snapshot()
                assert stories.digests(story, newest) == answered["settled"], story.name


def pass_the_last_edge(cluster: str, story: Story, export: Path) -> None:
    """The recorded import took the clock there, since format 11 marks no edge as ahead."""
    graph = shoal.connect(cluster, timeout=PATIENCE, graph=story.name)
    assert graph.clock == json.loads((export / "export.json").read_text())["clock"], story.name
    tables = map(pq.read_table, export.glob("edges/**/*.parquet"))
    times = [it for table in tables if "time" in table.schema.names for it in table["known_at"]]
    last = max(it.as_py() for it in times)
    run(BIN / "shoal", "clock", "--cluster", cluster, "--graph", story.name, "--move-to", last)


@pytest.mark.parametrize("version", VERSIONS)
def test_the_exports_of_a_release_are_imported(version: int, tmp_path: Path) -> None:
    packed = Path(stories.__file__).with_name(f"format-{version}.tar.xz")
    run("tar", "--extract", "--file", packed, "answers.json", "exports", cwd=tmp_path)
    graphs = json.loads((tmp_path / "answers.json").read_text())["graphs"]
    with shoal.local() as cluster:
        for story in (it for it in STORIES if "export" in graphs[it.name]):
            export = graphs[story.name]["export"]
            options = ["--graph", story.name, *stories.import_options(export["advice"])]
            run(BIN / "shoal", "import", "--cluster", cluster.address, *options, cwd=tmp_path)
            if version == 11 and story.has_feeds:
                pass_the_last_edge(cluster.address, story, tmp_path / "exports" / story.name)
            copy = shoal.connect(cluster.address, timeout=PATIENCE, graph=story.name).snapshot()
            # From format 13 on, an export is the whole graph.
            expected = export["contents" if version >= 13 else "imported"]
            assert stories.contents(story, copy) == expected, story.name


def test_a_backfill_of_unknown_times_prevents_a_new_step(tmp_path: Path) -> None:
    with unpacked(11, tmp_path) as answers, serving(tmp_path, answers["first_port"]) as cluster:
        with pytest.raises(shoal.InvalidArgument, match="under format version 11"):
            shoal.connect(cluster, PATIENCE, graph="idle-types").set_row_step(7)
        shoal.connect(cluster, PATIENCE, graph="sealed").set_row_step(7)
