"""Whatever happens to its folder, an ingest writes each record once, or refuses and writes none."""

import itertools
import os
import random
import subprocess
import time
from collections import Counter

import numpy as np
import pyarrow.parquet as pq
import pytest

import shoal
from cluster import BIN
from copies import export, load
from servers import Servers

FIRST_SEED, END_SEED = map(int, os.environ.get("SHOAL_SEEDS", "0..10").split(".."))
NAMES = (f"graph-{number}" for number in itertools.count())
PAYERS, UNKNOWN = 2000, 10**12
# Whether edges have times, whether they have ids, and whether nodes have strings.
KINDS = [(0, 0, 0), (1, 0, 0), (0, 1, 0), (1, 1, 0), (1, 1, 1)]


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with Servers(tmp_path_factory.mktemp("server"), 1) as server:
        yield server.up()


@pytest.fixture(scope="module")
def graphs():
    return {}


class Feed:
    """A folder of payments to one node of a shared graph. Each payment is known by its payer."""

    HUBS = itertools.count(PAYERS)

    def __init__(self, server, graphs, folder, kind):
        self.has_times, self.has_ids, has_strings = kind
        self.node = "n{}".format if has_strings else int
        name = "kind-" + "".join(map(str, kind))
        if name not in graphs:
            nodes = {"id": list(map(self.node, range(PAYERS)))}
            edge = {"src": nodes["id"][:1], "dst": nodes["id"][:1], "time": [0], "e_id": [-1]}
            options = {"time": "time", "max_jump": 10**6} if self.has_times else {}
            options |= {"edge_id": "e_id" if self.has_ids else None, "directed": True}
            graphs[name] = shoal.import_graph(server.address, nodes, edge, name=name, **options)
        self.graph, self.folder, self.files = graphs[name], folder, {}
        self.hub, self.name = self.node(next(self.HUBS)), next(NAMES)
        self.graph.write(ids=[self.hub], x=[[]])
        self.start = self.graph.clock + 1 if self.has_times else 0
        self.command = [BIN / "shoal", "ingest", "--cluster", server.address, "--graph", name]
        self.command += ["--name", self.name, "--edges", folder]

    def put(self, name, payments, in_place=False):
        """A payment is its payer's number, or a pair of that and what is written in its place."""
        lines = ["src,dst,time,e_id"]
        for payment in payments:
            number, payer = payment if isinstance(payment, tuple) else (payment, self.node(payment))
            lines.append(f"{payer},{self.hub},{self.start + number},{number}")
        written = self.folder / (name if in_place else ".new")
        written.write_text("\n".join(lines) + "\n")
        written.rename(self.folder / name)
        self.files[name] = list(payments)

    def delete(self, *names):
        for name in names:
            (self.folder / name).unlink()
            del self.files[name]

    def run(self):
        """Returns the error, which is empty if the run succeeds."""
        done = subprocess.run(self.command, capture_output=True, text=True)
        assert done.returncode in (0, 1), done.stderr
        return done.stderr if done.returncode else ""

    def run_and_kill(self):
        held = self.graph.bookmark(self.name)
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        with subprocess.Popen(self.command, **quiet) as running:
            while running.poll() is None and self.graph.bookmark(self.name) == held:
                time.sleep(0.001)
            running.kill()

    def written(self):
        self.graph.bookmark(self.name)  # Later reads are at least as new as this.
        batch = self.graph.sample([self.hub], [-1])
        return Counter((batch.e_id if self.has_ids else batch.n_id[batch.edge_index[0]]).tolist())


@pytest.fixture
def feed(server, graphs, tmp_path):
    return lambda kind: Feed(server, graphs, tmp_path, kind)


class Story:
    """Random changes to a feed's folder."""

    def __init__(self, feed, seed):
        self.feed, self.dice, self.numbers = feed, random.Random(seed), itertools.count()
        self.finished = set()
        # Until a run has seen that a record was taken out of a file, it awaits that record.
        self.shortened = set()
        # Until a run has seen a name free, it cannot tell a new file there from a corrected one.
        self.taken, self.reused = set(), set()

    def run(self):
        """Runs the ingest. A new file that it may take for a corrected one gets another name."""
        feed, error = self.feed, self.feed.run()
        for name in self.reused & set(feed.files):
            if f"/{name} has changed" in error:
                assert "give it a name that no file has had" in error
                (feed.folder / name).rename(feed.folder / (new := f"{next(NAMES)}.csv"))
                feed.files[new] = feed.files.pop(name)
                return self.run()
        if not error:
            self.shortened, self.taken, self.reused = set(), set(feed.files), set()
        return error

    def free_name(self):
        """A name that no file has now, though an earlier one may have had it."""
        names = (f"{it}.csv" for it in itertools.count() if f"{it}.csv" not in self.feed.files)
        name = self.dice.choice(list(itertools.islice(names, 3)))
        (self.reused if name in self.taken else self.taken).add(name)
        return name

    def add(self):
        """Adds files whose times are interleaved. Some have a payer that is unknown, or none."""
        dice, count = self.dice, self.dice.randint(1, 3)
        numbers = list(itertools.islice(self.numbers, count * dice.randint(6, 30)))
        for payments in (numbers[at::count] for at in range(count)):
            if dice.random() < 0.3:
                at, may_be_cut = dice.randrange(len(payments)), self.feed.has_ids
                payments[at] = payments[at], dice.choice([UNKNOWN, ""][: 1 + may_be_cut])
            self.feed.put(self.free_name(), payments)

    def delete_finished(self):
        written = self.feed.written()
        for name, payments in list(self.feed.files.items()):
            is_finished = all(it in written and it not in self.shortened for it in payments)
            if is_finished and self.dice.random() < 0.6:
                self.finished |= set(payments)
                self.feed.delete(name)

    def bad_files(self):
        files = self.feed.files.items()
        return [name for name, own in files if any(isinstance(it, tuple) for it in own)]

    def correct(self):
        for name in self.bad_files():
            keeps = self.dice.random() < 0.7
            kept = [it for it in self.feed.files[name] if keeps or not isinstance(it, tuple)]
            corrected = [it[0] if isinstance(it, tuple) else it for it in kept]
            self.shortened.update(() if keeps else corrected)
            self.feed.put(name, corrected, in_place=self.dice.random() < 0.5)

    def rearrange(self):
        """Renames, joins or rewrites some files, which the documents forbid."""
        feed, dice = self.feed, self.dice
        names = dice.sample(sorted(feed.files), min(len(feed.files), dice.randint(1, 3)))
        payments = [it for name in names for it in feed.files[name]]
        # Edges without times or ids are known only as long as they stay together.
        may_mix = feed.has_times or feed.has_ids
        if dice.random() < 0.3:
            payments = [next(self.numbers), *payments]
        elif may_mix or len(names) == 1:
            dice.choice([list.sort, list.reverse, dice.shuffle, len])(payments)
        if feed.has_ids and dice.random() < 0.3:
            payments = payments[len(payments) // 3 : -1]
        if dice.random() < 0.3:
            feed.put(names.pop(), payments, in_place=dice.random() < 0.5)
            feed.delete(*names)
            return
        feed.delete(*names)
        parts = dice.randint(1, 2) if feed.has_ids else 1
        for at in range(parts):
            feed.put(self.free_name(), payments[at::parts])


@pytest.mark.parametrize("seed", range(FIRST_SEED, END_SEED))
def test_each_record_is_written_once_or_the_run_is_refused(feed, seed):
    feed = feed(KINDS[seed % len(KINDS)])
    story, was_killed = Story(feed, seed), False
    for _ in range(6):
        story.delete_finished()
        if feed.files and story.dice.random() < 0.4:
            story.correct()
            files, before = dict(feed.files), feed.written()
            story.rearrange()
            if feed.run():
                # The last write of a killed run may be committed at any time.
                assert was_killed or feed.written() == before
                feed.delete(*feed.files)
                for name, payments in files.items():
                    feed.put(name, payments)
            else:
                assert set().union(*feed.files.values()) <= set(feed.written())
        else:
            for change in story.dice.sample([story.add, story.add, story.correct], 2):
                change()
            if was_killed := story.dice.random() < 0.4:
                feed.run_and_kill()
            elif error := story.run():
                assert story.bad_files(), error
                assert str(UNKNOWN) in error or "src is null" in error
                assert "has changed" not in error
        assert set(feed.written().values()) <= {1}
    story.correct()
    assert not story.run()
    written = feed.written()
    assert story.finished.union(*feed.files.values()) <= set(written)
    assert set(written.values()) <= {1}


@pytest.mark.parametrize("kind", KINDS)
def test_what_is_written_of_a_file_is_checked_after_another_is_deleted(feed, kind):
    feed = feed(kind)
    feed.put("1.csv", range(10))
    feed.put("2.csv", [10, 11, 12, (13, UNKNOWN), 14])
    assert str(UNKNOWN) in feed.run()
    feed.delete("1.csv")
    feed.put("2.csv", [10, 12, 13, 14])
    assert "differ from those already ingested" in feed.run()
    feed.put("2.csv", range(10, 15))
    assert not feed.run()
    assert feed.written() == Counter(range(15))


@pytest.mark.parametrize("kind", KINDS)
def test_finished_files_that_are_joined_are_refused(feed, kind):
    feed = feed(kind)
    feed.put("1.csv", range(0, 20, 2))
    feed.put("2.csv", range(1, 20, 2))
    assert not feed.run()
    feed.delete("1.csv", "2.csv")
    feed.put("joined.csv", range(20))
    assert "joined.csv has records of a file that was ingested before" in feed.run()
    assert feed.written() == Counter(range(20))


@pytest.mark.parametrize("kind", KINDS)
def test_a_folder_may_be_emptied_and_a_name_used_again(feed, kind):
    feed = feed(kind)
    for payment in range(4):
        feed.put("spool.csv", [payment])
        assert not feed.run()
        feed.delete("spool.csv")
        if payment == 1:
            feed.folder.rmdir()
        assert not feed.run()
        feed.folder.mkdir(exist_ok=True)
    assert feed.written() == Counter(range(4))
    feed.command[-1] = feed.folder / "mistyped"
    assert "mistyped" in feed.run()


@pytest.mark.parametrize("kind", KINDS)
def test_no_record_is_skipped_in_place_of_a_missing_files(feed, kind):
    feed = feed(kind)
    feed.put("1.csv", range(10))
    assert not feed.run()
    feed.delete("1.csv")
    feed.put("2.csv", [10, (11, UNKNOWN), 12, (13, UNKNOWN), 14])
    assert str(UNKNOWN) in feed.run()
    feed.put("2.csv", [10, 11, 12, (13, UNKNOWN), 14])
    feed.put("3.csv", range(15, 25))
    assert str(UNKNOWN) in feed.run()
    feed.delete("2.csv")
    assert "not wholly written is missing" in feed.run()
    feed.put("2.csv", range(10, 15))
    assert not feed.run()
    assert feed.written() == Counter(range(25))


@pytest.mark.parametrize("kind", KINDS)
def test_a_finished_file_that_is_corrected_throughout_is_refused(feed, kind):
    feed = feed(kind)
    feed.put("1.csv", range(10))
    assert not feed.run()
    feed.put("1.csv", [(it, feed.node(it + 100)) for it in range(10)])
    assert "1.csv has changed" in feed.run()
    assert feed.written() == Counter(range(10))


@pytest.mark.parametrize("kind", KINDS[1:])
@pytest.mark.parametrize("is_kept", [True, False])
def test_a_few_old_edges_among_many_new_ones_are_refused(feed, kind, is_kept):
    feed = feed(kind)
    for name, payments in ("1.csv", range(300, 600)), ("late.csv", range(300)):
        feed.put(name, payments)
        assert not feed.run()
    if not is_kept:
        feed.delete(*feed.files)
    for old in range(400, 406), range(100, 106):
        feed.put("2.csv", [*range(600, 700), *old, *range(700, 800)])
        assert "2.csv has records" in feed.run()
    assert feed.written() == Counter(range(600))


@pytest.mark.parametrize("kind", KINDS[:2])
def test_a_finished_feed_has_no_sum_in_its_bookmark(feed, kind):
    feed = feed(kind)
    feed.put("1.csv", [0, 1, (2, UNKNOWN)])
    assert str(UNKNOWN) in feed.run()
    feed.put("1.csv", [0, 1])
    assert not feed.run()
    # With times it also says from which record on its digest covers `known_at`.
    assert len(feed.graph.bookmark(feed.name)) == 1 + (3 + (kind != KINDS[0])) * 8


@pytest.mark.parametrize("kind", KINDS[1:3])
def test_a_file_that_returns_after_it_is_forgotten_is_refused(feed, kind):
    feed = feed(kind)
    feed.put("first.csv", [0])
    assert not feed.run()
    for number in range(4100):
        feed.put(f"{number}.csv", [1], in_place=True)
    assert not feed.run()
    feed.delete(*feed.files)
    assert not feed.run()
    feed.put("first.csv", [0])
    assert "first.csv has records" in feed.run()


class WrittenTwice(AssertionError):
    """An ingest has succeeded, and has written old edges again."""


@pytest.mark.parametrize("files", [1, 3])
def test_bare_edges_that_return_among_new_ones_are_refused(feed, files):
    feed = feed(KINDS[0])
    feed.put("1.csv", range(0, 20, 2))
    assert not feed.run()
    feed.delete("1.csv")
    for at in range(files):
        feed.put(f"mixed-{at}.csv", range(at, 20, files))
    assert "has records of a file that was ingested before" in feed.run()
    assert feed.written() == Counter(range(0, 20, 2))


@pytest.mark.parametrize("payers", [20, 100, 1000])
def test_bare_edges_may_recur_at_any_rate(feed, payers):
    feed, dice, sent = feed(KINDS[0]), random.Random(payers), Counter()
    for _ in range(4):
        for name in range(3):
            feed.put(f"{name}-{next(NAMES)}.csv", payments := dice.choices(range(payers), k=100))
            sent.update(payments)
        assert not feed.run()
        feed.delete(*feed.files)
    assert feed.written() == sent


@pytest.mark.xfail(raises=WrittenTwice, strict=True, reason="nothing tells them from new edges")
def test_a_few_bare_edges_that_return_among_new_ones_are_refused(feed):
    feed = feed(KINDS[0])
    feed.put("1.csv", range(10))
    assert not feed.run()
    feed.delete("1.csv")
    feed.put("mixed.csv", range(7, 20))
    if not feed.run() and feed.written() == Counter([*range(10), *range(7, 20)]):
        raise WrittenTwice
    assert feed.written() == Counter(range(10))


def ingest(server, name, *options):
    server.must("ingest", "--graph", name, "--name", "feed", *options)


@pytest.mark.parametrize(("node", "empty"), [(int, "memo"), (int, "time"), ("n{}".format, "memo")])
def test_rows_without_times_are_dated_as_in_one_write(server, tmp_path, node, empty):
    old, other, new, alone = nodes = list(map(node, range(4)))
    tables = {"id": [old, other], "x": [0, 0]}, {"src": [old], "dst": [other], "time": [100]}
    names = next(NAMES), next(NAMES)
    graphs = [shoal.import_graph(server.address, *tables, time="time", name=it) for it in names]
    (tmp_path / "n.csv").write_text(f"id,x,{empty}\n{old},2,\n{new},3,\n{alone},4,\n")
    feed = ["--nodes", tmp_path / "n.csv", "--edges", tmp_path / "e.csv"]
    edges = f"src,dst,time\n{old},{other},110\n{new},{old},115\n{old},{new},120\n"
    (tmp_path / "e.csv").write_text(edges.replace("120", "oops"))
    assert "oops" in server.command("ingest", "--graph", names[0], "--name", "feed", *feed).stderr
    (tmp_path / "e.csv").write_text(edges)
    ingest(server, names[0], *feed)
    rows = {"ids": [old, new, alone], "x": [[2], [3], [4]]}
    graphs[1].write(src=[old, new, old], dst=[other, old, new], time=[110, 115, 120], **rows)

    def row(graph, node, time):
        graph.bookmark("feed")
        try:
            return graph.features([node], input_time=time).x.item()
        except shoal.UnknownNode:
            return None

    reads = list(itertools.product(nodes, [105, 114, 115, 119, 120]))
    assert [row(graphs[0], *it) for it in reads] == [row(graphs[1], *it) for it in reads]
    assert (row(graphs[0], old, 119), row(graphs[0], old, 120)) == (0, 2)


def test_each_day_may_bring_the_whole_list_of_nodes_again(server, tmp_path):
    name, nodes = next(NAMES), {"id": [1], "x": [0]}
    edge = {"src": [1], "dst": [1], "time": [0]}
    graph = shoal.import_graph(server.address, nodes, edge, time="time", name=name)
    for day, rows in enumerate(["1,5\n", "1,6\n", "1,5\n2,7\n"]):
        (file := tmp_path / f"{day}.csv").write_text(f"id,x\n{rows}")
        ingest(server, name, "--nodes", tmp_path)
        file.unlink()
    graph.bookmark("feed")
    assert graph.features([1, 2]).x.tolist() == [[5], [7]]


def test_an_exports_first_row_leads_wherever_its_file_has_it(server, tmp_path):
    original, copy = next(NAMES), next(NAMES)
    tables = {"id": [1], "x": [0]}, {"src": [1], "dst": [1], "time": [5]}
    graph = shoal.import_graph(server.address, *tables, time="time", name=original, partitions=1)
    for value in (1, 2):
        graph.write(ids=[3], x=[[value]], row_time=5)
    server.must("export", "--graph", original, "--out", tmp_path / "export")
    for table in ("nodes", "edges"):
        pq.write_table(pq.read_table(tmp_path / "export" / table)[::-1], tmp_path / table)
    feed = ["--nodes", tmp_path / "nodes", "--edges", tmp_path / "edges", "--time", "time"]
    server.must("import", "--graph", copy, "--empty", *feed)
    ingest(server, copy, *feed)
    graph = server.connect(graph=copy)
    graph.bookmark("feed")
    assert graph.features([3]).x.item() == 2


@pytest.mark.parametrize("is_a_history", [False, True])
def test_a_null_time_beside_dated_rows_does_not_show_the_future(server, tmp_path, is_a_history):
    name, tables = next(NAMES), ({"id": [1, 2], "x": [0, 0]}, {"src": [1], "dst": [2], "time": [0]})
    graph = shoal.import_graph(server.address, *tables, time="time", name=name)
    (tmp_path / "n.csv").write_text("id,x,time\n1,7,\n2,8,12\n3,9,\n" + "1,6,15\n" * is_a_history)
    (tmp_path / "e.csv").write_text("src,dst,time\n3,2,10\n1,2,20\n")
    ingest(server, name, "--nodes", tmp_path / "n.csv", "--edges", tmp_path / "e.csv")
    graph.bookmark("feed")
    rows = [graph.features([1, 2, 3], input_time=it).x.ravel().tolist() for it in (11, 19, 20)]
    own = [7, 6, 6] if is_a_history else [0, 0, 7]
    assert rows == [[own[0], 0, 9], [own[1], 8, 9], [own[2], 8, 9]]


@pytest.mark.parametrize("time", [None, "time"])
def test_a_copy_reads_the_files_of_several_runs_as_its_parent_did(server, tmp_path, time):
    old, new = next(NAMES), next(NAMES)
    tables = {"id": [1], "x": [0]}, {"src": [1], "dst": [1], "time": [0]}
    shoal.import_graph(server.address, *tables, time=time, name=old)

    def hour(number, *graphs):
        texts = f"id,x\n{number},1\n1,{number}\n", f"src,dst,time\n{number},1,{number}\n"
        for folder, text in zip((tmp_path / "n", tmp_path / "e"), texts, strict=True):
            folder.mkdir(exist_ok=True)
            (folder / f"{number}.csv").write_text(text)
        for graph in graphs:
            ingest(server, graph, "--nodes", tmp_path / "n", "--edges", tmp_path / "e")

    hour(11, old)
    copy = load(server, *export(server, old)[1], graph=new)
    hour(12, old)
    hour(13, old)
    hour(14, new)
    server.must("swap", old, new)
    copy.bookmark("feed")
    assert [copy.features([1], input_time=time and it).x.item() for it in (12, 14)] == [
        12 if time else 14,
        14,
    ]


def test_a_growing_file_goes_on_after_it_was_away(feed):
    feed = feed(KINDS[0])
    for payments in 10, 12, 0, 13:
        feed.put("log.csv", range(payments)) if payments else feed.delete("log.csv")
        assert not feed.run()
    assert feed.written() == Counter(range(13))


@pytest.mark.parametrize("again", ["5,1,5\n", "5,1,5\n5,2,5\n6,1,6\n"], ids=["one", "with a fee"])
def test_an_old_edge_of_a_hub_is_found(server, tmp_path, again):
    name, degree = next(NAMES), 400_000
    edges = {
        "src": np.arange(degree) % 100,
        "dst": np.ones(degree, int),
        "e_id": -np.arange(degree),
    }
    shoal.import_graph(server.address, edges=edges, edge_id="e_id", directed=True, name=name)
    head = "src,dst,e_id\n"
    (tmp_path / "1.csv").write_text(head + "".join(f"{it},1,{it}\n" for it in range(1, 100)))
    ingest(server, name, "--edges", tmp_path)
    (tmp_path / "2.csv").write_text(head + again)
    done = server.command("ingest", "--graph", name, "--name", "feed", "--edges", tmp_path)
    assert "2.csv has records" in done.stderr


@pytest.mark.parametrize(
    ("kind", "payments"),
    [
        *[(kind, [(0, 100), *range(1, 9)]) for kind in KINDS[:4]],
        *[(kind, [(it, it + 100) for it in range(10)]) for kind in KINDS[1:4]],
        (KINDS[1], [(it + 5, it) for it in range(10)]),
    ],
)
def test_a_file_that_is_corrected_while_it_is_away_is_refused(feed, kind, payments):
    feed = feed(kind)
    feed.put("1.csv", range(10))
    assert not feed.run()
    feed.delete("1.csv")
    assert not feed.run()
    feed.put("1.csv", payments)
    assert "nothing was written" in feed.run()
    assert feed.written() == Counter(range(10))


@pytest.mark.parametrize("kind", KINDS[1:4])
def test_the_same_payers_may_pay_again_under_a_free_name(feed, kind):
    feed = feed(kind)
    for first in 0, 10:
        feed.put("1.csv", [(first + it, it) for it in range(10)])
        assert not feed.run()
        feed.delete("1.csv")
        assert not feed.run()
    assert feed.written().total() == 20


@pytest.mark.xfail(raises=WrittenTwice, strict=True, reason="nothing tells it from a new file")
def test_a_correction_that_leaves_nothing_of_a_file_is_refused(feed):
    feed = feed(KINDS[0])
    feed.put("1.csv", range(10))
    assert not feed.run()
    feed.delete("1.csv")
    assert not feed.run()
    feed.put("1.csv", [(it, it + 100) for it in range(10)])
    if not feed.run() and feed.written().total() == 20:
        raise WrittenTwice
    assert feed.written() == Counter(range(10))


def test_one_old_edge_among_many_late_ones_is_found_by_its_id(feed):
    feed = feed(KINDS[3])
    feed.put("1.csv", [(it, it % PAYERS) for it in range(0, 40_000, 2)])
    assert not feed.run()
    feed.delete("1.csv")
    late = [(it, it % PAYERS) for it in range(1, 40_000, 2)]
    for old in (10_000, 30_000):
        feed.put("2.csv", [*late[:5000], (old, old % PAYERS), *late[5000:]])
        assert "2.csv has records" in feed.run()
    feed.put("2.csv", late)
    assert not feed.run()
    assert feed.written() == Counter(range(40_000))
