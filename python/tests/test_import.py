"""`shoal import`, given the files that pyarrow really writes: good ones, bad ones, and on S3."""

import json
import os
import re
import resource
import socket
import subprocess
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq
import pytest

from cluster import BIN, Cluster, eventually, free_ports, run

IDS = [10, 20, 30, 40]
X = np.array([[1, 2], [3, np.nan], [5, 6], [-0.0, np.inf]], np.float32)
FLOATS = pa.list_(pa.float32())
NODES = {"id": IDS, "x": pa.array(list(X), FLOATS)}
EDGES = {"src": [10, 10, 30], "dst": [20, 30, 40]}


def write(folder, nodes=NODES, edges=EDGES, **options):
    for name, columns in [("nodes", nodes), ("edges", edges)]:
        pq.write_table(pa.table(columns), folder / f"{name}.parquet", **options)
    return folder


def assert_is_the_small_graph(cluster, x=X):
    batch = cluster.connect().sample(np.array(IDS), [-1], seed=0)
    assert batch.x.tobytes() == x.tobytes()
    assert batch.edge_index.tolist() == [[1, 2, 0, 0, 3, 2], [0, 0, 1, 2, 2, 3]]


@pytest.mark.parametrize(
    ("id_type", "x_type", "options"),
    [
        (pa.int64(), pa.list_(pa.float32(), 2), {"compression": "zstd"}),
        (pa.int32(), FLOATS, {"compression": "snappy", "use_compliant_nested_type": False}),
        (pa.uint64(), pa.large_list(pa.float32()), {"compression": "gzip", "row_group_size": 1}),
        (pa.uint8(), FLOATS, {"compression": "lz4", "data_page_version": "2.0"}),
    ],
)
def test_the_forms_that_writers_choose(start_cluster, tmp_path, id_type, x_type, options):
    nodes = {"name": list("abcd"), "x": pa.array(list(X), x_type), "id": pa.array(IDS, id_type)}
    edges = {end: pa.array(EDGES[end], id_type) for end in ("dst", "src")}
    write(tmp_path, nodes, edges | {"amount": [1.5, 2.5, 3.5]}, **options)
    assert_is_the_small_graph(start_cluster(1).load(tmp_path))


def test_float16(start_cluster, tmp_path):
    halves = X.astype(np.float16)
    cluster = start_cluster(1).load(write(tmp_path, {"id": IDS, "x": list(halves)}))
    assert_is_the_small_graph(cluster, halves)


def test_a_folder_as_spark_leaves_it(start_cluster, tmp_path):
    write(tmp_path)
    folder = tmp_path / "edges.parquet"
    folder.unlink()
    pq.write_to_dataset(pa.table(EDGES | {"day": [1, 1, 2]}), folder, ["day"])
    pq.write_table(pa.table(EDGES).slice(0, 0), folder / "empty.parquet")
    (folder / "_SUCCESS").touch()
    (folder / ".part-0.crc").write_text("not Parquet")
    assert_is_the_small_graph(start_cluster(1).load(tmp_path))


def test_an_assignment_made_elsewhere(start_cluster, tmp_path):
    given = write(tmp_path) / "assignment.parquet"
    pq.write_table(pa.table({"id": IDS[::-1], "partition": [2, 0, 0, 2]}), given)
    cluster = start_cluster(1).load(tmp_path, "--assignment", given, "--partitions", 3)
    assert cluster.connect().owner(np.array(IDS)).tolist() == [2, 0, 0, 2]
    assert_is_the_small_graph(cluster)


def test_a_server_with_more_data_than_memory(start_cluster, files, reference):
    limits = resource.getrlimit(resource.RLIMIT_RSS)
    resource.setrlimit(resource.RLIMIT_RSS, (4096, limits[1]))
    try:
        cluster = start_cluster(1)
    finally:
        resource.setrlimit(resource.RLIMIT_RSS, limits)
    seeds = reference.ids[:100]
    graph = cluster.load(files).connect(cache_bytes=0)

    def bytes_read():
        counts = Path(f"/proc/{cluster.servers[0]['pid']}/io").read_text()
        return np.array(re.findall(r"^(?:rchar|read_bytes): (\d+)", counts, re.M), int)

    # No row fits in memory, so each is read from its file every time.
    def sample_from_files():
        before = bytes_read()
        batch = graph.sample(seeds, [5, 5], seed=1)
        reference.check(batch, seeds, [5, 5])
        assert max(bytes_read() - before) >= batch.x.nbytes + batch.n_id.nbytes
        return batch.stats["disk_reads"]

    # Once the server has noticed its shortage, it reads neighboring rows together.
    sample_from_files()
    eventually(sample_from_files)
    sample_from_files()


@pytest.fixture(scope="module")
def empty_cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("empty"), 1) as cluster:
        yield cluster


def refusal(cluster, folder, *options, env=None):
    """What an import said that failed, and left nothing here or in the cluster."""
    files = ["--nodes", f"{folder}/nodes.parquet", "--edges", f"{folder}/edges.parquet"]
    scratch = cluster.folder / "scratch"
    command = [BIN / "shoal", "import", "--cluster", cluster.address, "--scratch", scratch]
    done = subprocess.run([*command, *files, *options], capture_output=True, text=True, env=env)
    assert done.returncode == 1, done.stderr
    assert cluster.status()["partitions"] == []
    assert not list(scratch.glob("*"))
    return done.stderr[done.stderr.index("error: ") :].replace(f"{folder}/", "")


def rows(*lists):
    return {"id": IDS, "x": pa.array(lists, FLOATS)}


BAD_INPUT = [
    (
        {"nodes": {"node": IDS, "x": NODES["x"]}},
        "nodes.parquet: there is no column id, only node, x",
    ),
    ({"nodes": rows([1, 2], [3, 4], [5, 6], [7])}, "nodes.parquet, row 3: x has 1 values"),
    ({"nodes": rows([1, 2], [3, 4], None, [7, 8])}, "nodes.parquet, row 2: x is null"),
    ({"nodes": rows([1, 2], [3, None], [5, 6], [7, 8])}, "row 1: value 1 of x is null"),
    ({"nodes": {"id": IDS, "x": [1, 2, 0.1, 4]}}, "row 2: x is 0.1, which float32 cannot hold"),
    ({"nodes": {"id": IDS, "x": [1, 2**24 + 1, 3, 4]}}, "row 1: x is 16777217, which float32"),
    ({"nodes": {"id": IDS, "x": [1, 2, 3, 1e60]}}, "row 3: x is 1e60, which is too large"),
    ({"nodes": {"id": IDS, "x": ["1", "red", "3", "4"]}}, 'row 1: x is "red". Encode it'),
    ({"nodes": NODES | {"id": [10, 20, 30, 20]}}, "row 3: node 20 is listed twice, first at nodes"),
    ({"nodes": NODES | {"id": [10, 20, -30, 40]}}, "nodes.parquet, row 2: the id -30 is negative"),
    ({"nodes": NODES | {"id": list("abcd")}}, 'row 0: src is "10", which is not among the nodes'),
    ({"nodes": NODES | {"id": X[:, 0]}}, "the column id is of type Float32. Write it as int64"),
    ({"nodes": NODES | {"id": np.array([1, 2, 2**63, 4], np.uint64)}}, "row 2: id does not fit"),
    ({"nodes": pa.table(NODES).slice(0, 0)}, "the nodes: there are no rows"),
    ({"edges": EDGES | {"dst": [20, 30, 50]}}, "edges.parquet, row 2: dst is 50, which is not"),
    ({"edges": EDGES | {"src": [10, None, 30]}}, "edges.parquet, row 1: src is null"),
]


@pytest.mark.parametrize(("tables", "said"), BAD_INPUT)
def test_bad_input_is_named(empty_cluster, tmp_path, tables, said):
    assert said in refusal(empty_cluster, write(tmp_path, row_group_size=2, **tables))


@pytest.mark.parametrize(
    ("ids", "partitions", "said"),
    [
        ([10, 20, 30], [0, 0, 0], "given.parquet: node 40 is not assigned"),
        ([*IDS, 20], [0] * 5, "given.parquet, row 4: node 20 is assigned twice"),
        ([*IDS, 50], [0] * 5, "given.parquet, row 4: 50 is not among the nodes"),
        (IDS, [0, 1, 0, 0], "given.parquet, row 1: there is no partition 1 among 1"),
    ],
)
def test_a_bad_assignment_is_named(empty_cluster, tmp_path, ids, partitions, said):
    given = write(tmp_path) / "given.parquet"
    pq.write_table(pa.table({"id": ids, "partition": partitions}), given)
    assert said in refusal(empty_cluster, tmp_path, "--assignment", given)


def test_files_that_are_cut_off_damaged_or_missing(empty_cluster, tmp_path):
    edges = write(tmp_path, compression="none", write_page_checksum=True) / "edges.parquet"
    whole = edges.read_bytes()
    # Another node's id, so that only the page's checksum can tell.
    rotten = whole.replace((10).to_bytes(8, "little"), (20).to_bytes(8, "little"), 1)
    for contents in [whole[:-5], whole[:3], b"", b"src,dst\n10,20\n", rotten]:
        edges.write_bytes(contents)
        said = refusal(empty_cluster, tmp_path)
        assert said.startswith("error: edges.parquet")
        assert "cut off, damaged or not Parquet" in said
    edges.unlink()
    assert "cannot read edges.parquet: No such file" in refusal(empty_cluster, tmp_path)


def test_too_little_memory_is_refused_with_what_would_do(empty_cluster, tmp_path):
    assert "4 nodes need" in refusal(empty_cluster, write(tmp_path), "--memory", "1MiB")


@pytest.fixture
def s3(tmp_path):
    """A SeaweedFS server that checks signatures: a way to upload, and a client's environment."""
    first, keys = free_ports(8), {"AWS_ACCESS_KEY_ID": "tester", "AWS_SECRET_ACCESS_KEY": "secret"}
    kinds = [
        f"{part}.port{grpc}"
        for part in ("s3", "master", "volume", "filer")
        for grpc in ("", ".grpc")
    ]
    ports = [f"-{kind}={port}" for port, kind in enumerate(kinds, first)]
    quiet = [
        "-ip=127.0.0.1",
        "-ip.bind=127.0.0.1",
        "-master.telemetry=false",
        "-s3.port.iceberg=0",
        "-s3.port.lance=0",
    ]
    serve = [BIN / "weed", "server", "-s3", f"-dir={tmp_path}", *quiet, *ports]
    url = f"http://127.0.0.1:{first}"
    env = {name: value for name, value in os.environ.items() if "AWS_" not in name} | keys

    def listens():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", first)) == 0

    with subprocess.Popen(serve, cwd=tmp_path, env=env) as server:
        try:
            eventually(listens)
            store = pyarrow.fs.S3FileSystem(
                access_key="tester",
                secret_key="secret",
                region="us-east-1",
                endpoint_override=url,
                allow_bucket_creation=True,
            )
            yield store, env | {"AWS_ENDPOINT_URL": url, "AWS_ALLOW_HTTP": "true"}
        finally:
            server.kill()


def test_from_s3(start_cluster, tmp_path, s3):
    store, env = s3
    # Files of many row groups, and larger than what is fetched at a time.
    size = ["--nodes", 50_000, "--edges", 1_200_000, "--dim", 64, "--seed", 3]
    run(BIN / "shoal", "generate", "payments", *size, "--out", tmp_path / "graph")
    (tmp_path / "graph/edges/_SUCCESS").touch()
    for table in ("nodes", "edges"):
        store.create_dir(f"bucket/graph/{table}")
        pyarrow.fs.copy_files(
            tmp_path / "graph" / table, f"bucket/graph/{table}", destination_filesystem=store
        )
    cluster = start_cluster(1)
    wrong_key = env | {"AWS_SECRET_ACCESS_KEY": "guess"}
    assert "error: cannot read" in refusal(cluster, "s3://bucket/graph", env=wrong_key)
    assert "nodes.parquet: there are no files" in refusal(cluster, "s3://bucket/graph", env=env)

    command = [BIN / "shoal", "import", "--cluster", cluster.address, "--json"]
    nodes, edges = "s3://bucket/graph/nodes/part-00000.parquet", "s3://bucket/graph/edges"
    report = json.loads(run(*command, "--nodes", nodes, "--edges", edges, env=env))
    assert (report["nodes"], report["edges"], report["built"]) == (50_000, 1_200_000, 1)
    # A cluster takes a second import only if every id, row and edge is as in the first.
    assert json.loads(run(*command, "--generate", "payments", *size))["built"] == 0


def test_rows_on_s3_are_ingested_once(start_cluster, tmp_path, s3):
    (store, env), cluster = s3, start_cluster(1)
    nodes, edges = write(tmp_path) / "nodes.parquet", tmp_path / "edges.parquet"
    run(BIN / "shoal", "import", "--cluster", cluster.address, "--nodes", nodes, "--edges", edges)
    store.create_dir("bucket/nodes")
    pq.write_table(pa.table(NODES), "bucket/nodes/1.parquet", filesystem=store)
    ingest = [BIN / "shoal", "ingest", "--cluster", cluster.address, "--name", "feed"]
    run(*ingest, "--nodes", "s3://bucket/nodes", env=env)
    graph = cluster.connect()
    graph.write(ids=[10], x=[[7, 8]])
    run(*ingest, "--edges", edges)
    run(*ingest, "--nodes", "s3://bucket/nodes", "--edges", edges, env=env)
    graph.bookmark("feed")
    assert graph.features([10]).x.tolist() == [[7, 8]]
