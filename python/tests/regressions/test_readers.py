"""No read takes a server past its memory, and reads go on while it has little.

The servers are given `ulimit -m`, as in test_budget.py.
"""

import pickle
import resource
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import shoal
from cluster import PATIENCE, eventually
from hazards import DirectReads
from test_budget import MIB, is_acknowledged, limited


def held_mib(cluster, kind="RssAnon"):
    """The memory of this kind that the first server holds now."""
    lines = Path(f"/proc/{cluster.processes[0].pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(kind)) >> 10


def most_held_mib(cluster, *jobs):
    """Runs the jobs side by side, and returns the most that the first server held meanwhile."""
    with ThreadPoolExecutor(len(jobs)) as pool:
        running, most = [pool.submit(job) for job in jobs], 0
        while not all(job.done() for job in running):
            most = max(most, held_mib(cluster))
            time.sleep(0.002)
        for job in running:
            job.result()
    return most


def generate(cluster, nodes, dim):
    """Imports a graph with this many rows, and returns its ids."""
    size = ["--nodes", nodes, "--edges", nodes, "--dim", dim, "--scratch", cluster.folder]
    cluster.must("import", "--generate", "flat", *size)
    eventually(cluster.is_healthy)
    return np.concatenate(list(cluster.connect().ids()))


def has_unsent_bytes(port):
    sockets = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    queues = (it[4] for it in sockets if it[1].endswith(f":{port:04X}"))
    return any(int(queue.split(":")[0], 16) > 10_000 for queue in queues)


def test_a_frozen_reader_keeps_no_replaced_rows_in_memory(servers):
    cluster = limited(servers(1, "--retention", "2s"), 400)
    ids, x = generate(cluster, 4000, 256), np.ones((4000, 256), np.float32)
    program = f"""
import numpy, shoal
graph = shoal.connect("{cluster.address}", same_host=False, cache_bytes=0, timeout=600)
ids = numpy.tile(numpy.concatenate(list(graph.ids())), 50)
while True:
    graph.features(ids)
"""
    reader = subprocess.Popen([sys.executable, "-c", program])
    cluster.cleanup.callback(reader.wait)
    cluster.cleanup.callback(reader.kill)

    def freezes_in_a_reply():
        reader.send_signal(signal.SIGCONT)
        time.sleep(0.1)
        reader.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        return has_unsent_bytes(cluster.ports[0])

    eventually(freezes_in_a_reply)
    graph = cluster.connect()

    def replace_rows():
        for _ in range(150):
            eventually(lambda: is_acknowledged(graph, ids=ids, x=x))

    assert most_held_mib(cluster, replace_rows) <= 400


@pytest.mark.filterwarnings("ignore::shoal.LagWarning")
def test_a_crowd_that_reads_rows_from_disk_stays_within_the_limit(servers):
    # The limit comes only once the server runs, as when a container is resized.
    cluster = servers(1).up()
    resource.prlimit(cluster.processes[0].pid, resource.RLIMIT_RSS, (400 * MIB, 400 * MIB))
    ids, step = generate(cluster, 400_000, 256), threading.Barrier(128)

    def trainer():
        graph = cluster.connect(cache_bytes=0, same_host=False)
        nodes = ids[np.random.default_rng().integers(len(ids) - 6000) :][:6000]
        step.wait(PATIENCE)
        graph.features(nodes)

    assert most_held_mib(cluster, *[trainer] * 128) <= 400


def test_a_server_keeps_no_batch_that_its_client_has_dropped(servers):
    cluster = servers(1).up()
    ids = generate(cluster, 20_000, 256)
    task = pickle.dumps(cluster.connect())
    for _ in range(20):
        pickle.loads(task).features(ids)
        assert held_mib(cluster, "RssShmem") < 100


def test_a_server_keeps_the_arrays_of_a_live_client_mapped_until_it_dies(servers):
    cluster = servers(1).up()
    generate(cluster, 20_000, 256)
    program = f"""
import numpy, shoal
graph = shoal.connect("{cluster.address}", timeout=600)
ids = numpy.concatenate(list(graph.ids()))
while True:
    graph.features(ids)
"""
    reader = subprocess.Popen([sys.executable, "-c", program])
    cluster.cleanup.callback(reader.wait)
    cluster.cleanup.callback(reader.kill)
    eventually(lambda: held_mib(cluster, "RssShmem") > 15)
    reader.send_signal(signal.SIGSTOP)
    time.sleep(1)
    assert held_mib(cluster, "RssShmem") > 15
    reader.kill()
    eventually(lambda: held_mib(cluster, "RssShmem") < 5)


@pytest.fixture
def short_of_memory(servers):
    """A graph whose servers have no memory for rows, with its ids, its rows and its disk."""
    cluster = servers(3)
    disk = DirectReads(cluster)
    ids = np.random.default_rng(0).permutation(generate(cluster.up(), 100_000, 256))
    graph = cluster.connect(cache_bytes=0)
    x = graph.features(ids).x
    for process in cluster.processes.values():
        resource.prlimit(process.pid, resource.RLIMIT_RSS, (30 * MIB, resource.RLIM_INFINITY))

    def has_dropped_its_rows(process):
        lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
        return next(int(it.split()[1]) for it in lines if it.startswith("RssAnon")) < 90 << 10

    eventually(lambda: all(map(has_dropped_its_rows, cluster.processes.values())))
    return cluster, ids, x, disk


def test_rows_that_lie_together_on_disk_are_read_together(short_of_memory):
    cluster, ids, x, disk = short_of_memory
    for same_host in True, False:
        graph, before = cluster.connect(cache_bytes=0, same_host=same_host), disk.count()
        np.testing.assert_array_equal(graph.features(ids).x, x)
        assert 0 < disk.count() - before < len(ids) / 20


def test_a_read_that_waits_too_long_for_disks_says_so(short_of_memory):
    cluster, ids, _, disk = short_of_memory
    graph = cluster.connect(cache_bytes=0)
    graph.features(ids[:100])
    disk.slow_down()
    with pytest.raises(shoal.Unavailable, match="short of memory, and reads rows from disk"):
        graph.features(ids[:2000], timeout=1)


def give_memory_back(cluster):
    for process in cluster.processes.values():
        resource.prlimit(process.pid, resource.RLIMIT_RSS, (resource.RLIM_INFINITY,) * 2)
    # A server measures its memory twice a second.
    time.sleep(2)


def test_evicted_rows_are_read_together_when_there_is_room_again(short_of_memory):
    cluster, ids, x, disk = short_of_memory
    give_memory_back(cluster)
    graph, before = cluster.connect(cache_bytes=0, same_host=False), disk.count()
    np.testing.assert_array_equal(graph.features(ids).x, x)
    assert 0 < disk.count() - before < len(ids) / 20


def test_a_wait_for_evicted_rows_names_the_disks_when_there_is_room_again(short_of_memory):
    cluster, ids, _, disk = short_of_memory
    give_memory_back(cluster)
    graph = cluster.connect(cache_bytes=0)
    graph.features(ids[:100])
    disk.slow_down()
    with pytest.raises(shoal.Unavailable, match="short of memory, and reads rows from disk"):
        graph.features(ids[:2000], timeout=1)


def test_readers_of_scattered_rows_leave_a_slow_disk_a_short_queue(short_of_memory):
    """A batch takes hundreds of turns at the disk, and waits for the whole queue in each."""
    cluster, ids, x, disk = short_of_memory
    disk.serve_in_order()

    def read_scattered(reader):
        graph, some = cluster.connect(cache_bytes=0), slice(reader, None, 100)
        for _ in range(4):
            np.testing.assert_array_equal(graph.features(ids[some]).x, x[some])

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(read_scattered, range(6)))
    assert np.median(disk.queue_lengths()) < 64


def test_rewritten_rows_take_few_reads_of_a_slow_disk(servers):
    cluster = servers(1)
    disk, rng = DirectReads(cluster), np.random.default_rng(0)
    graph = cluster.up().load(30_000, 1000, 256, "--partitions", 1).connect(cache_bytes=0)
    x = rng.random((30_000, 256), np.float32)
    for ids in rng.permutation(len(x)).reshape(150, -1):
        graph.write(ids=ids, x=x[ids])
    limit = (30 * MIB, resource.RLIM_INFINITY)
    resource.prlimit(cluster.processes[0].pid, resource.RLIMIT_RSS, limit)

    def reads_for(*pieces):
        def read(ids):
            np.testing.assert_array_equal(graph.features(ids).x, x[ids])

        before = disk.count()
        with ThreadPoolExecutor(len(pieces)) as pool:
            list(pool.map(read, pieces))
        return disk.count() - before

    eventually(lambda: reads_for(rng.choice(len(x), 100, replace=False)) > 80)
    disk.serve_in_order()
    assert reads_for(*np.arange(len(x)).reshape(3, -1)) < len(x) / 3


def star(cluster, degree, **columns):
    """Imports a graph in which node 0 has this many neighbors, and all edges have times."""
    edges = {"src": 1 + np.arange(degree) % 1000, "dst": np.zeros(degree, np.int64)}
    edges |= {"t": np.ones(degree, np.int64), **columns}
    options = {"edge_attr": list(columns)} if columns else {}
    nodes = {"id": np.arange(1 + min(degree, 1000))}
    shoal.import_graph(
        cluster.address, nodes, edges, time="t", directed=True, partitions=1, **options
    )
    eventually(cluster.is_healthy)


def test_a_batch_whose_edges_have_many_attributes_is_returned(servers):
    cluster = servers(1).up()
    star(cluster, 1000, a=np.ones((1000, 172), np.float32))
    batch = cluster.connect().sample([0] * 700, [-1], input_time=5, features=False)
    assert batch.edge_attr.shape == (700_000, 172)
    assert batch.edge_attr.min() == 1


def test_a_small_server_gives_a_large_batch_in_slices(servers):
    large, small = servers(1).up(), limited(servers(1), 400)
    batches = []
    for cluster in large, small:
        star(cluster, 2000)
        times = np.arange(3000) % 3
        batches += [cluster.connect().sample([0] * 3000, [1500], input_time=times, seed=1)]
    assert batches[0].edge_index.shape[1] >= 1_500_000
    np.testing.assert_array_equal(batches[0].edge_index, batches[1].edge_index)
    np.testing.assert_array_equal(batches[0].n_id, batches[1].n_id)


def test_a_list_that_one_replica_has_no_room_for_comes_from_another(servers):
    cluster = limited(servers(3), 400, 400, 4000)
    star(cluster, 1_200_000)
    # One neighbor is left out, since a whole list could also be read in pages.
    for _ in range(6):
        assert cluster.connect().sample([0], [1_199_999]).edge_index.shape[1] == 1_199_999
    cluster.kill(2)
    with pytest.raises(shoal.InvalidArgument, match="no replica has the memory"):
        cluster.connect().sample([0], [1_199_999])


def test_a_list_that_no_replica_has_room_for_is_read_in_pages(servers):
    count, graphs = 700_000, []
    random, place = np.random.default_rng(0), np.arange(count)
    edges = {"src": random.integers(1000, size=count), "dst": place % 100 == 0, "t": place // 7}
    edges |= {"dst": edges["dst"].astype(int), "a": random.random((count, 4), "f4"), "e": place}
    rules = {"time": "t", "edge_attr": "a", "edge_id": "e", "directed": True, "partitions": 3}
    rules["max_jump"] = count
    for cluster in servers(1).up(), limited(servers(1), 300):
        graphs.append(shoal.import_graph(cluster.address, edges=edges, **rules))
        graphs[-1].write(src=[5], dst=[0], time=[count], edge_attr=[[1, 2, 3, 4]], e_id=[count])
    for fanout, options in [
        (-1, {}),
        (count, {"disjoint": True}),
        (-1, {"input_time": [90_000, 50, 95_000], "time_window": 85_000}),
        (count, {"input_time": 90_000, "temporal_strategy": "last"}),
    ]:
        whole, paged = (it.sample([0, 1, 2], [fanout], seed=1, **options) for it in graphs)
        assert whole.edge_index.shape[1] > 500_000
        for field in ["n_id", "edge_index", "time", "edge_attr", "e_id"]:
            np.testing.assert_array_equal(getattr(whole, field), getattr(paged, field))


def test_a_list_that_is_read_in_pages_keeps_the_past_of_its_removed_edges(servers):
    cluster = limited(servers(1), 400)
    star(cluster, 1_200_000)
    graph = cluster.connect()
    graph.write(remove={"src": [7], "dst": [0], "known_at": [5]})
    for as_of, count in (4, 1_200_000), (5, 1_198_800), (None, 1_198_800):
        assert graph.sample([0], [-1], input_time=as_of).edge_index.shape[1] == count


def test_a_list_is_read_in_pages_while_a_replica_is_silent(servers):
    cluster = limited(servers(3), 400, 400, 400)
    star(cluster, 1_200_000)
    graph = cluster.connect()
    cluster.pause(1)
    assert graph.sample([0], [-1], timeout=30).edge_index.shape[1] == 1_200_000
