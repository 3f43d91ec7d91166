"""An ingest of files writes each edge once, and not too soon, if times are corrected or missing."""

import pytest

import shoal
from copies import refusal

PAYS, USES = ("a", "pays", "a"), ("a", "uses", "a")


class Feed:
    """A folder of edges of one relation, which all end at the node 0."""

    def __init__(self, cluster, folder, relation, has_ids=True):
        self.cluster, self.folder, self.relation = cluster, folder, relation
        edge = {"src": [1], "dst": [1], "e_id": [0]}
        edges, options = {PAYS: edge | {"time": [5]}, USES: edge}, {"time": "time"}
        options |= {"directed": True, "edge_id": "e_id" if has_ids else None}
        self.graph = shoal.import_graph(cluster.address, {"a": {"id": range(50)}}, edges, **options)
        self.ingest = ["ingest", "--name", "feed", "--edge-type", ",".join(relation)]
        self.ingest += ["--edges", folder]
        folder.mkdir()

    def put(self, name, head, rows):
        lines = [f"dst,{head}", *(",".join(map(str, [0, *it])) for it in rows), ""]
        (self.folder / name).write_text("\n".join(lines))
        return self.folder / name

    def sources(self, **options):
        self.graph.bookmark("feed")
        batch = self.graph.sample(("a", [0]), {self.relation: [-1]}, **options)
        return sorted(batch["a"].n_id[batch[self.relation].edge_index[0]].tolist())


@pytest.fixture
def one(servers):
    return servers(1).up()


@pytest.mark.parametrize("corrected", [21, 25])
def test_a_corrected_known_at_moves_no_edge_among_the_written_ones(one, tmp_path, corrected):
    feed, head = Feed(one, tmp_path / "feed", USES), "src,e_id,known_at"
    finished = feed.put("a.csv", head, [(1, 1, 10), (2, 2, 11)])
    sound = [(3, 3, 20), (4, 4, 22), (5, 5, 24)]
    feed.put("b.csv", head, [*sound, (6, 6, 21000)])
    assert "max-jump" in refusal(one, *feed.ingest)
    finished.unlink()
    feed.put("b.csv", head, [*sound, (6, 6, corrected)])
    if corrected < 24:
        assert "differ from those already ingested" in refusal(one, *feed.ingest)
    else:
        one.must(*feed.ingest)
    assert feed.sources() == [1, 2, 3, 4, 5] + [6] * (corrected > 24)


def test_a_file_with_another_known_at_is_not_taken_for_a_deleted_one(one, tmp_path):
    feed = Feed(one, tmp_path / "feed", USES, has_ids=False)
    file = feed.put("logins.csv", "src,known_at", [(it, 100 + it) for it in range(1, 9)])
    one.must(*feed.ingest)
    file.unlink()
    one.must(*feed.ingest)
    feed.put("logins.csv", "src,known_at", [(it, 200 + it) for it in range(1, 9)])
    assert "another --name" in refusal(one, *feed.ingest)
    assert len(feed.sources()) == 8


@pytest.mark.parametrize("first_id", [1, 101])
def test_a_deleted_file_whose_times_are_corrected_is_known_by_its_ids(one, tmp_path, first_id):
    feed, head = Feed(one, tmp_path / "feed", PAYS), "src,e_id,time"
    file = feed.put("hour.csv", head, [(it + 1, it + 1, 10 + it) for it in range(40)])
    one.must(*feed.ingest)
    file.unlink()
    one.must(*feed.ingest)
    feed.put("hour.csv", head, [(it + 1, it + first_id, 70 + it) for it in range(40)])
    if first_id == 1:
        assert "looks like a correction" in refusal(one, *feed.ingest)
    else:
        one.must(*feed.ingest)
    assert len(feed.sources()) == (40 if first_id == 1 else 80)


def test_a_malformed_line_lets_no_edge_without_known_at_go_ahead(one, tmp_path):
    feed = Feed(one, tmp_path / "feed", USES, has_ids=False)
    feed.put("a.csv", "src,known_at", [(1, 10), (2, "5O"), (3, 60)])
    feed.put("b.csv", "src,known_at", [(4, "")])
    feed.put("c.csv", "src,known_at", [(5, 70)])
    assert "a.csv" in refusal(one, *feed.ingest)
    feed.put("a.csv", "src,known_at", [(1, 10), (2, 50), (3, 60)])
    one.must(*feed.ingest)
    assert [feed.sources(input_time=it) for it in (10, 59, 70)] == [[1], [1, 2], [1, 2, 3, 4, 5]]


@pytest.mark.parametrize("empty", [0, 2])
@pytest.mark.parametrize("relation", [PAYS, USES])
def test_known_at_is_given_for_all_of_a_file_or_for_none(one, tmp_path, relation, empty):
    """The line at which a run stops can then be removed, since it has placed no other."""
    feed, head = Feed(one, tmp_path / "feed", relation, has_ids=False), "src,time,known_at"
    feed.put("a.csv", head, [(1, 6, 10), (2, 6, 20), (3, 6, 30)])
    rows = [(4, 6, 24), (77, 6, 25), (5, 6, 40)]
    feed.put("b.csv", head, [(*it[:2], "") if at == empty else it for at, it in enumerate(rows)])
    said = refusal(one, *feed.ingest)
    assert f"b.csv, line {max(empty, 1) + 2}" in said
    assert "for every record, or for none" in said
    assert feed.sources() == []
    feed.put("b.csv", head, rows)
    assert "node 77" in refusal(one, *feed.ingest)
    feed.put("b.csv", head, rows[::2])
    one.must(*feed.ingest)
    assert [feed.sources(input_time=it) for it in (24, 40)] == [[1, 2, 4], [1, 2, 3, 4, 5]]


def test_a_file_without_any_known_at_follows_the_others_unless_there_are_feeds(one, tmp_path):
    feed = Feed(one, tmp_path / "feed", USES, has_ids=False)
    feed.put("a.csv", "src,known_at", [(5, "")] * 600)
    feed.put("b.csv", "src,known_at", [(1, 50), (2, 60)])
    feed.graph.set_feeds(["feed"], "1h")
    assert "a.csv: a graph with feeds" in refusal(one, *feed.ingest)
    assert feed.sources() == []
    feed.graph.set_feeds([], "1h")
    one.must(*feed.ingest)
    assert [len(feed.sources(input_time=it)) for it in (49, 59, 60)] == [0, 1, 602]
    assert feed.graph.snapshot().epoch < 300


def test_files_that_were_begun_without_their_known_at_are_not_finished_without_it(one, tmp_path):
    """The first run saves what a release of format 13 did, which ignored the column."""
    feed = Feed(one, tmp_path / "feed", USES, has_ids=False)

    def put(column):
        feed.put("a.csv", f"src,{column}", [(1, 10), (77, 20)])
        feed.put("b.csv", f"src,{column}", [(2, 70), (3, 80)])

    put("ignored")
    assert "node 77" in refusal(one, *feed.ingest)
    put("known_at")
    assert "the release that began them" in refusal(one, *feed.ingest, "--create-missing")
    assert feed.sources() == [1]
    put("ignored")
    one.must(*feed.ingest, "--create-missing")
    assert feed.sources() == [1, 2, 3, 77]
