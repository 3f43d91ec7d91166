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


def test_an_edge_without_known_at_follows_those_before_it_in_its_file(one, tmp_path):
    feed = Feed(one, tmp_path / "feed", USES, has_ids=False)
    feed.put("logins.csv", "src,known_at", [(1, ""), (2, 50), (3, ""), (4, 60), (5, "")])
    one.must(*feed.ingest)
    assert [len(feed.sources(input_time=it)) for it in (10, 50, 59, 60)] == [1, 3, 3, 5]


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


def test_edges_with_and_without_known_at_share_their_writes(one, tmp_path):
    feed = Feed(one, tmp_path / "feed", USES, has_ids=False)
    rows = [(1, "" if it % 2 else 10 + it) for it in range(600)]
    feed.put("logins.csv", "src,known_at", rows)
    assert one.command(*feed.ingest).stderr == ""
    assert [len(feed.sources(input_time=it)) for it in (9, 10, 11, 300)] == [0, 2, 2, 292]
    assert feed.graph.snapshot().epoch < 300


def test_an_edge_without_known_at_at_the_head_of_a_file_follows_earlier_files(one, tmp_path):
    feed = Feed(one, tmp_path / "feed", USES, has_ids=False)
    feed.put("a.csv", "src,known_at", [(1, 50), (2, 60)])
    feed.put("b.csv", "src,known_at", [(3, ""), (4, 70)])
    feed.put("c.csv", "src,known_at", [(5, "")])
    one.must(*feed.ingest)
    assert [feed.sources(input_time=it) for it in (10, 60, 70)] == [[], [1, 2, 3], [1, 2, 3, 4, 5]]


def test_a_malformed_line_lets_no_edge_without_known_at_go_ahead(one, tmp_path):
    feed = Feed(one, tmp_path / "feed", USES, has_ids=False)
    feed.put("a.csv", "src,known_at", [(1, 10), (2, "5O"), (3, 60)])
    feed.put("b.csv", "src,known_at", [(4, ""), (5, 70)])
    assert "a.csv" in refusal(one, *feed.ingest)
    feed.put("a.csv", "src,known_at", [(1, 10), (2, 50), (3, 60)])
    one.must(*feed.ingest)
    assert [feed.sources(input_time=it) for it in (10, 59, 70)] == [[1], [1, 2], [1, 2, 3, 4, 5]]
