"""The clusters and the graph that tests share."""

import itertools
import os
from contextlib import ExitStack

import numpy as np
import pytest

from cluster import Cluster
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
