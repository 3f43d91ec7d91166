"""A folder that a log or a marker governs is read exactly by it or refused, wherever it is."""

import io
import itertools
import json
import os
from urllib.parse import quote

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import bucket
import shoal
from servers import Servers

NAMES = (f"graph-{number}" for number in itertools.count())
HOUR = "hour=2024-03-01 10%3A00%3A00"


def edge(src):
    pq.write_table(pa.table({"src": [src], "dst": [0]}), out := io.BytesIO())
    return out.getvalue()


def batch(*paths):
    entries = [json.dumps({"path": f"s3a://old/place/{quote(it, '/=')}"}) for it in paths]
    return "\n".join(["v1", *entries]).encode()


def stream(root):
    """A stream that has been moved, and whose log has been compacted."""
    paths = ["day=1/a.parquet", f"day=1/{HOUR}/b.parquet", "day=2/c.parquet"]
    files = {f"{root}/{path}": edge(src) for src, path in enumerate(paths, 1)}
    log = {"8": batch(paths[0]), "9.compact": batch(*paths[:2]), "10": batch(paths[2])}
    return files | {f"{root}/_spark_metadata/{name}": text for name, text in log.items()}


def commit(added, removed=()):
    return json.dumps({"added": added, "removed": removed}).encode()


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with Servers(tmp_path_factory.mktemp("server"), 1) as server:
        yield server.up()


@pytest.fixture
def store(monkeypatch):
    for name in [it for it in os.environ if it.startswith("AWS_")]:
        monkeypatch.delenv(name)
    with bucket.serve(objects := {}) as settings:
        for name, value in settings.items():
            monkeypatch.setenv(name, value)

        def put(files):
            objects.clear()
            objects.update(files)
            return bucket.URL

        yield put


@pytest.fixture
def disk(tmp_path):
    def put(files):
        for path in [it for it in tmp_path.rglob("*") if it.is_file()]:
            if str(path.relative_to(tmp_path)) not in files:
                path.unlink()
        for name, content in files.items():
            if not (path := tmp_path / name).exists():
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(content)
        return tmp_path

    return put


@pytest.fixture(params=["disk", "store"])
def put(request):
    return request.getfixturevalue(request.param)


@pytest.fixture
def read(server):
    def sources(location):
        graph = shoal.import_graph(server.address, edges=location, name=next(NAMES))
        return sorted(graph.sample([0], [-1]).n_id[1:])

    return sources


def test_a_stream_is_read_by_its_log_from_above_or_below(put, read):
    top = put(stream("lake/payments"))
    assert read(f"{top}/lake") == read(f"{top}/lake/payments/") == [1, 2, 3]
    assert read(f"{top}/lake/payments/day=1") == [1, 2]
    assert read(f"{top}/lake/payments/day=1/{HOUR}") == [2]


@pytest.mark.parametrize("given", ["", "/region=b", "/region=b/day=1"])
@pytest.mark.parametrize(
    ("lost", "extra", "cause"),
    [
        ("day=1/a.parquet", None, "a.parquet is listed in _spark_metadata, but is not there"),
        (None, "day=1/failed.parquet", "failed.parquet: it is not listed in _spark_metadata"),
        ("day=1/a.parquet", "day=1/joined.parquet", "joined.parquet: it is not listed"),
        (None, "day=1/c.parquet", "day=1/c.parquet: it is not listed"),
        ("_spark_metadata/9.compact", None, "_spark_metadata/0, which governs.*not there"),
    ],
)
def test_a_stream_that_differs_from_its_log_is_refused(put, read, given, lost, extra, cause):
    files = stream("t/region=a") | stream("t/region=b") | stream("t/region=c")
    files.pop(f"t/region=b/{lost}", None)
    top = put(files | ({f"t/region=b/{extra}": edge(9)} if extra else {}))
    with pytest.raises(shoal.InvalidArgument, match=cause):
        read(f"{top}/t{given}")


@pytest.mark.parametrize("given", ["lake", "lake/b/x7"])
def test_a_delta_table_is_refused_at_any_depth(put, read, given):
    files = {f"lake/{it}/x7/part.parquet": edge(1) for it in "abc"}
    top = put(files | {"lake/b/_delta_log/0.json": b"{}", "lake/b/_own/part.parquet": edge(2)})
    with pytest.raises(shoal.InvalidArgument, match="Delta"):
        read(f"{top}/{given}")
    assert read(f"{top}/lake/a") == [1]
    assert read(f"{top}/lake/b/_own") == [2]


def test_a_linked_partition_is_held_to_the_log_of_its_table(disk, read):
    top = disk(stream("t") | {"t/day=2/failed.parquet": edge(9)})
    (pick := top / "pick").mkdir()
    (pick / "day=1").symlink_to(top / "t/day=1")
    assert read(pick) == [1, 2]
    (pick / "day=2").symlink_to(top / "t/day=2")
    with pytest.raises(shoal.InvalidArgument, match="not listed"):
        read(pick)


def test_the_jobs_of_databricks_are_read_by_their_markers(put, read):
    files = {f"t/day=1/{name}.parquet": edge(src) for src, name in enumerate("abc", 1)}
    files["t/day=1/_started_7"] = files["t/day=1/_started_3"] = b""
    files["t/day=1/_committed_7"] = commit(["a.parquet", "b.parquet"])
    files["t/day=1/_committed_3"] = commit(["c.parquet"], ["a.parquet"])
    assert read(f"{put(files)}/t") == [2, 3]
    with pytest.raises(shoal.InvalidArgument, match=r"d.parquet: it is not listed"):
        read(f"{put(files | {'t/day=2/_started_9': b'', 't/day=2/d.parquet': edge(4)})}/t")
    del files["t/day=1/b.parquet"]
    with pytest.raises(shoal.InvalidArgument, match=r"b.parquet is listed.*not there"):
        read(f"{put(files)}/t")


def test_a_feed_may_delete_only_the_files_that_it_has_found(put, server):
    name, files = next(NAMES), stream("t")
    graph = shoal.import_graph(server.address, edges={"src": [0], "dst": [0]}, name=name)

    def ingest():
        options = ["--graph", name, "--name", "feed", "--create-missing"]
        return server.command("ingest", *options, "--edges", f"{put(files)}/t")

    assert ingest().returncode == 0
    del files["t/day=1/a.parquet"], files["t/day=2/c.parquet"]
    files |= {"t/_spark_metadata/11": batch("d.parquet", "e.parquet"), "t/e.parquet": edge(5)}
    assert "d.parquet is listed" in ingest().stderr
    files["t/d.parquet"] = edge(4)
    assert ingest().returncode == 0
    graph.bookmark("feed")
    assert sorted(graph.sample([0], [-1]).n_id) == [0, 1, 2, 3, 4, 5]


@pytest.mark.parametrize("folder", ["run#2", "run?2", "run%32", "a b+c", "daten-ü"])
def test_all_that_follows_the_bucket_is_the_key(store, read, folder):
    top = store(
        {"run/a.parquet": edge(1), "run2/a.parquet": edge(1), f"{folder}/a.parquet": edge(2)}
    )
    assert read(f"{top}/{folder}") == read(f"{top}/{folder}/a.parquet") == [2]


def test_a_feed_does_not_take_an_escaped_key_for_an_emptied_folder(store, server):
    shoal.import_graph(server.address, edges={"src": [1], "dst": [0]}, name=(name := next(NAMES)))
    ingest = ["ingest", "--graph", name, "--name", "feed", "--edges", f"{bucket.URL}/a%20b"]
    store({"a%20b/1.parquet": edge(1)})
    server.must(*ingest)
    store({})
    server.must(*ingest)
    store({"a b/2.parquet": edge(1)})
    assert "without escapes" in server.command(*ingest).stderr


def test_markers_of_folders_are_not_files(store, read):
    markers = ["t.parquet/", "t.parquet/v=1.5/", "t.parquet/v=2.5/", "t.parquet/v=1.5_$folder$"]
    files = dict.fromkeys(markers, b"") | {"t.parquet/v=1.5/a.parquet": edge(1)}
    assert read(f"{store(files)}/t.parquet") == [1]
    with pytest.raises(shoal.InvalidArgument, match=r"b.parquet.*cut off"):
        read(f"{store(files | {'t.parquet/b.parquet': b''})}/t.parquet")
