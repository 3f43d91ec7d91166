"""The clusters and the graph that tests share."""

import importlib
import itertools
import os
import sys
from contextlib import ExitStack

import grpc
import numpy as np
import pytest

from cluster import PATIENCE, ROOT, Cluster, run
from reference import Reference, write_parquet

# Tests run side by side, and PyTorch would start a thread a core in each.
os.environ.setdefault("OMP_NUM_THREADS", "1")

# A test that takes a partition's majority away must find it gone until the test brings it back.
os.environ.setdefault("SHOAL_REPLACE_AFTER", "8h")

# Without a list of their programs, the Rust tests are left to cargo.
collect_ignore = [] if "SHOAL_RUST_TESTS" in os.environ else ["test_rust.py"]


@pytest.fixture(scope="session")
def reference():
    return Reference()


@pytest.fixture(scope="session")
def files(reference, tmp_path_factory):
    return reference.write(tmp_path_factory.mktemp("files"))


@pytest.fixture(scope="session")
def cluster(files, tmp_path_factory):
    """Shared by tests that cause no fault, and write only to `new_ids`."""
    with Cluster(tmp_path_factory.mktemp("cluster"), 3) as cluster:
        yield cluster.load(files, "--partitions", 4)


@pytest.fixture
def graph(cluster):
    return cluster.connect()


@pytest.fixture(scope="session")
def new_ids():
    """Gives ids that nothing else uses."""
    unused = itertools.count(10**9)
    return lambda count: np.fromiter(unused, np.int64, count)


@pytest.fixture
def start_cluster(tmp_path_factory):
    """Starts clusters that one test has to itself."""
    with ExitStack() as running:
        yield lambda *how: running.enter_context(Cluster(tmp_path_factory.mktemp("own"), *how))


@pytest.fixture
def own_cluster(start_cluster, files):
    """Three servers, each with a replica of every partition."""
    return start_cluster(3).load(files, "--partitions", 4)


@pytest.fixture
def bfloat16_graph(start_cluster, tmp_path):
    """Two nodes and an edge. Parquet has no bfloat16 either, so the rows go in as their bits."""
    bits = np.array([[1, 2, 3], [4, 5, 6]], np.float32).view(np.uint32) >> 16
    files = write_parquet(tmp_path, [0, 1], bits.astype(np.uint16), [0], [1])
    return start_cluster(1).load(files).connect()


@pytest.fixture
def generated(tmp_path, monkeypatch):
    protos = ROOT / "crates/protocol/proto"
    outputs = [f"--python_out={tmp_path}", f"--grpc_python_out={tmp_path}"]
    run(sys.executable, "-m", "grpc_tools.protoc", f"-I{protos}", *outputs, "graph.proto")
    monkeypatch.syspath_prepend(tmp_path)
    return map(importlib.import_module, ["graph_pb2", "graph_pb2_grpc"])


@pytest.fixture
def call(generated):
    """Makes a gRPC call, from the fields of its request."""
    messages, services = generated

    def call(channel, method, headers=(), **fields):
        request = getattr(messages, f"{method}Request")(**fields)
        channel = grpc.insecure_channel(channel) if isinstance(channel, str) else channel
        with channel:
            stub = getattr(services.GraphStub(channel), method)
            return stub(request, timeout=PATIENCE, metadata=list(dict(headers).items()))

    return call
