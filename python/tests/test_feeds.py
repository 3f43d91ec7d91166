"""Feeds, and the files of one ingest, do not make each other late."""

import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shoal
from cluster import BIN, Cluster, eventually, run


class Timed:
    """A graph whose node 0 has one edge, at time 0."""

    def __init__(self, cluster: Cluster, name: str, hub: int | str = 0, **options: Any) -> None:
        self.cluster, self.name, self.hub = cluster, name, hub
        edges = {"src": [hub], "dst": [hub], "time": [0]}
        shoal.import_graph(cluster.address, edges=edges, name=name, **{"time": "time", **options})
        self.graph = cluster.connect(graph=name)

    def write(self, feed: str, times: Any) -> shoal.Ack:
        edges = {"src": [0] * len(times), "dst": 1 + np.array(times) % 7, "time": times}
        return self.graph.write(**edges, create_missing=True, bookmark=(feed, "", ""))

    def times(self, **options: Any) -> list[int]:
        self.graph.bookmark("catches up")
        return times_in(self.graph, self.hub, **options)

    def command(self, *words: Any) -> list[str]:
        words = BIN / "shoal", *words, "--cluster", self.cluster.address, "--graph", self.name
        return list(map(str, words))

    def refusal(self, *words: Any) -> str:
        done = subprocess.run(self.command(*words), capture_output=True, text=True)
        assert done.returncode == 1, done.stdout
        return done.stderr


def times_in(reader: Any, node: int | str = 0, **options: Any) -> list[int]:
    return reader.sample([node], [-1], **options).time.tolist()


def put(path: Path, **columns: Any) -> Path:
    path.parent.mkdir(exist_ok=True)
    pq.write_table(pa.table(columns), path)
    return path


def put_edges(path: Path, times: Any, hub: int | str = 0) -> Path:
    others = [type(hub)(1 + it % 7) for it in times]
    return put(path, src=[hub] * len(times), dst=others, time=times)


def ingest(folder: Path) -> list[Any]:
    return ["ingest", "--name", "files", "--edges", folder, "--create-missing"]


@pytest.fixture(scope="module")
def server(tmp_path_factory: pytest.TempPathFactory) -> Any:
    with Cluster(tmp_path_factory.mktemp("feeds"), 1) as cluster:
        yield cluster


@pytest.fixture
def timed(server: Cluster, tmp_path: Path) -> Timed:
    return Timed(server, tmp_path.name, partitions=3)


def test_one_thread_serves_feeds_whose_writes_overlap(timed: Timed) -> None:
    timed.graph.set_feeds(["a", "b"], idle_after="1h")
    written, snapshots = [0], []
    writes = [("a", [10, 50], 0), ("a", [50, 90], 0), ("b", [3, 60], 60), ("b", [70, 99], 90)]
    for feed, times, clock in writes:
        assert timed.write(feed, times).late == 0
        written = sorted(written + times)
        assert (timed.graph.clock, timed.graph.num_edges) == (clock, len(written))
        snapshots.append((timed.graph.snapshot(), written))
    for snapshot, held in snapshots:
        assert times_in(snapshot) == held
        assert times_in(snapshot, input_time=60, time_window=50) == [t for t in held if 9 < t < 61]
    # The feed that was ahead created this node, for its edge at time 10.
    assert times_in(timed.graph, 4, input_time=5) == [3]


def test_reads_before_the_clock_are_complete_while_the_leader_changes(start_cluster: Any) -> None:
    timed, feeds = Timed(start_cluster(3), "default", max_jump=10**6), ["a", "b", "c", "d"]
    run(*timed.command("clock", "--set-feeds", ",".join(feeds), "--idle-after", "10m"))

    def consume(at: int) -> None:
        for times in np.array_split(np.arange(1 + at, 4001, 4), 20 * (1 + at)):
            assert timed.write(feeds[at], times).late == 0

    with ThreadPoolExecutor() as pool:
        consumers, is_killed = [pool.submit(consume, at) for at in range(4)], False
        while not all(it.done() for it in consumers):
            clock = timed.graph.clock
            assert timed.times(input_time=clock) == list(range(clock + 1))
            if clock > 0 and not is_killed:
                timed.cluster.kill(timed.cluster.status()["catalog"]["leader"])
                is_killed = True
    assert [it.result() for it in consumers] == [None] * 4
    assert is_killed
    assert timed.times() == list(range(4001))
    status = timed.cluster.status()["clock"]
    assert [it["reached"] for it in status["feeds"]] == [3997, 3998, 3999, 4000]
    assert (status["time"], status["late_writes"]) == (3997, 0)


def test_an_idle_feed_holds_nothing_back_and_the_status_says_so(timed: Timed) -> None:
    timed.graph.set_feeds(["a", 'quiet "b"'], idle_after="2s")
    eventually(lambda: timed.write("a", [10]).clock == 10)
    assert timed.write("other", [9]).late == 1
    for command in "status", "clock":
        said = run(*timed.command(command))
        assert "has not written, and is idle" in said
        assert "lately by up to 1" in said
    with urllib.request.urlopen(f"http://{timed.cluster.address}/metrics") as page:
        metrics = page.read().decode()
    assert f'shoal_clock_seconds{{graph="{timed.name}"}} 10' in metrics
    assert f'shoal_feed_idle{{graph="{timed.name}",feed="quiet \\"b\\""}} 1' in metrics
    assert "shoal_late_edges_total 0" not in metrics


def test_a_feed_that_is_far_ahead_waits_for_the_other(timed: Timed) -> None:
    timed.graph.set_feeds(["a", "b"], idle_after="1h")
    for _ in range(8):
        timed.write("a", np.full(2**17, 50))
    with pytest.raises(shoal.Unavailable, match='far ahead of the feed "b"'):
        timed.graph.write(src=[0], dst=[0], time=[60], bookmark=("a", "", ""), timeout=3)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(timed.write, "a", [60])
        assert timed.write("b", [1, 70]).late == waiting.result().late == 0
    assert (timed.graph.clock, timed.graph.num_edges) == (60, 2**20 + 4)


@pytest.mark.parametrize(
    ("names", "idle_after"), [("ab", 1), ([""], 1), ([1], 1), (["a"], 0), (["a"], "soon")]
)
def test_bad_feeds_are_refused(timed: Timed, names: Any, idle_after: Any) -> None:
    with pytest.raises(shoal.InvalidArgument):
        timed.graph.set_feeds(names, idle_after=idle_after)
    timed.graph.set_feeds([f"payments:{it}" for it in range(4096)])


@pytest.mark.parametrize("hub", [0, "hub"])
def test_an_ingest_sorts_its_files(server: Cluster, tmp_path: Path, hub: int | str) -> None:
    timed, times = Timed(server, tmp_path.name, hub), np.random.default_rng(0).permutation(800) + 1
    for number, part in enumerate(np.split(times, 8)):
        put_edges(tmp_path / f"{number}.parquet", np.sort(part) if number % 2 else part, hub)
    run(*timed.command(*ingest(tmp_path)))
    assert timed.times() == list(range(801))
    assert timed.times(input_time=400) == list(range(401))


def test_a_killed_ingest_of_unsorted_files_goes_on_exactly_once(
    timed: Timed, tmp_path: Path
) -> None:
    count, command = 500_000, timed.command(*ingest(tmp_path))  # They need two runs of the sort.
    for number, part in enumerate(np.split(np.random.default_rng(0).permutation(count) + 1, 4)):
        put_edges(tmp_path / f"{number}.parquet", part)
    for reached in 1, count // 3:
        with subprocess.Popen(command) as running:
            while timed.graph.clock < reached and running.poll() is None:
                time.sleep(0.01)
            running.kill()
    run(*command)
    assert timed.times() == list(range(count + 1))


@pytest.mark.parametrize("has_times", [False, True])
def test_a_feed_goes_on_as_its_files_expire(
    server: Cluster, tmp_path: Path, has_times: bool
) -> None:
    timed, files = Timed(server, tmp_path.name, time="time" if has_times else None), []
    for day in range(5):
        files += [put_edges(tmp_path / f"{day}-{it}", [10 * day + it]) for it in (1, 2)]
        while len(files) > 3:
            files.pop(0).unlink()
        assert f"{2 * day + 2} records" in run(*timed.command(*ingest(tmp_path)))
    # A file that has only got another name is not new, and one that has changed is not finished.
    renamed = files[0].rename(tmp_path / "renamed")
    timed.refusal(*ingest(tmp_path))
    put_edges(renamed.rename(files[0]), [33])
    assert "differ from those already ingested" in timed.refusal(*ingest(tmp_path))
    assert timed.graph.num_edges == 11


def test_thousands_of_deleted_files_do_not_fill_the_catalog(timed: Timed, tmp_path: Path) -> None:
    sizes = []
    for day in range(5):
        files = [tmp_path / f"{time}.csv" for time in range(1100 * day + 1, 1100 * day + 1101)]
        for file in files:
            file.write_text(f"src,dst,time\n0,0,{file.stem}\n")
        run(*timed.command(*ingest(tmp_path)))
        run(*timed.command("export", "--out", tmp_path / f".{day}"))
        sizes.append((tmp_path / f".{day}/export.json").stat().st_size)  # It lists the bookmarks.
        for file in files[day == 4 :]:
            file.unlink()
    assert sizes[4] < sizes[3]
    assert "0 of them new" in run(*timed.command(*ingest(tmp_path)))
    assert timed.times() == list(range(5501))


def test_a_bad_line_stops_all_files_at_its_time(timed: Timed, tmp_path: Path) -> None:
    (tmp_path / "b.csv").write_text("src,dst,time\n0,0,2\n0,0,3\n0,0,5\n")
    (tmp_path / "a.csv").write_text("src,dst,time\n0,0,1\n0,0,3\n0,0\n0,0,6\n")
    for _ in range(2):
        assert "a.csv" in timed.refusal(*ingest(tmp_path))
        assert timed.times() == [0, 1, 2, 3]
    (tmp_path / "a.csv").write_text("src,dst,time\n0,0,1\n0,0,3\n0,0,4\n0,0,6\n")
    run(*timed.command(*ingest(tmp_path)))
    assert timed.times() == [0, 1, 2, 3, 3, 4, 5, 6]


def test_only_a_finished_file_may_leave_a_group_that_is_partly_written(
    timed: Timed, tmp_path: Path
) -> None:
    finished = put(tmp_path / "a", src=[0, 0], dst=[0, 0], time=[3, 1])
    begun = put(tmp_path / "b", src=[0, 0], dst=[0, 0], time=[2, 6])
    put(tmp_path / "c", src=[0, 0], dst=[0, 77], time=[4, 5])
    assert "77" in timed.refusal(*ingest(tmp_path)[:-1])
    finished.unlink()
    hidden = begun.rename(tmp_path / ".b")
    timed.refusal(*ingest(tmp_path))
    hidden.rename(begun)
    run(*timed.command(*ingest(tmp_path)))
    assert timed.times() == list(range(7))


def test_a_time_in_the_wrong_unit_can_be_corrected_and_a_file_may_grow(
    timed: Timed, tmp_path: Path
) -> None:
    put_edges(tmp_path / "day", [1, 2_000_000, 3])
    assert "day, row 1" in timed.refusal(*ingest(tmp_path))
    for times in [1, 2, 3], [1, 2, 3, 5, 2]:
        put_edges(tmp_path / "day", times)
        run(*timed.command(*ingest(tmp_path)))
    assert timed.times() == [0, 1, 2, 3, 2, 5]


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_a_copy_keeps_both_times_of_a_late_edge(timed: Timed, tmp_path: Path) -> None:
    for times in [50], [10, 60], [20]:
        timed.write("a", times)
    options = run(*timed.command("export", "--out", tmp_path)).split("ADDRS")[1].splitlines()[0]
    edges = pq.read_table(tmp_path / "edges").to_pydict()
    pairs = sorted(zip(edges["time"], edges["known_at"], strict=True))
    assert pairs == [(0, 0), (10, 50), (20, 60), (50, 50), (60, 60)]
    for more in [], ["--empty"]:
        timed.name += "-copy"
        run(*timed.command("import", *options.split()[: 4 if more else None], *more))
        if more:
            run(*timed.command(*ingest(tmp_path / "edges"), "--nodes", tmp_path / "nodes"))
        timed.graph = timed.cluster.connect(graph=timed.name)
        assert timed.times(input_time=49) == [0]
        assert sorted(timed.times(input_time=55, time_window=5)) == [10, 50]


def test_the_clock_is_not_moved_back(timed: Timed) -> None:
    for _ in range(2):
        run(*timed.command("clock", "--move-to", 100))
    assert "never moves back" in timed.refusal("clock", "--move-to", 99)
