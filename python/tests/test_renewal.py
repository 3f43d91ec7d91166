"""The commands of docs/renewal.md, while feeds write, a job reads and a server is killed."""

import itertools
import json
import os
import signal
import subprocess
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pyarrow.parquet as pq
import pytest

import shoal
from cluster import BIN, eventually, run
from reference import code_blocks

FEED, COPY, SECOND_FEED, CATCH_UP, SWAP, DROP = (code for _, code in code_blocks("docs/renewal.md"))


class Operator:
    """Runs the document's commands in one folder."""

    def __init__(self, cluster, folder, options):
        self.cluster, self.folder = cluster, folder
        self.env = os.environ | {"ADDRS": cluster.address, "OPTIONS": options}
        self.env["PATH"] = f"{BIN}{os.pathsep}{self.env['PATH']}"

    def run(self, code, name=""):
        return run("bash", "-euc", code, cwd=self.folder, env=self.env | {"NAME": name})

    @contextmanager
    def running(self, code, names):
        """Runs a feed for each name, and ends them as a crash would."""
        options = {"cwd": self.folder, "start_new_session": True}
        feeds = [
            subprocess.Popen(["bash", "-c", code], env=self.env | {"NAME": name}, **options)
            for name in names
        ]
        try:
            yield
        finally:
            for feed in feeds:
                os.killpg(feed.pid, signal.SIGKILL)
                feed.wait()

    def count(self, name, graph="default"):
        command = f"shoal ingest --cluster $ADDRS --name {name} --graph {graph} --count"
        return int(self.run(command))

    def edges(self, graph):
        """Each edge of a graph as (src, dst, time), with how often it is there."""
        self.run(f"rm -rf out; shoal export --cluster $ADDRS --graph {graph} --out out")
        return Counter(map(as_tuple, pq.read_table(self.folder / "out/edges").to_pylist()))


def as_tuple(edge):
    return edge["src"], edge["dst"], edge.get("time")


@pytest.mark.parametrize(
    ("names", "node", "is_timed"), [("ab", int, False), ("a", "n{}".format, True)]
)
def test_no_record_is_lost_or_doubled(start_cluster, tmp_path, names, node, is_timed):
    def edge(number):
        """Each creates a node."""
        ends = {"src": node(number), "dst": node(number // 7)}
        return ends | {"time": number} if is_timed else ends

    cluster, imported = start_cluster(3), [edge(number) for number in range(1000)]
    columns = {name: [it[name] for it in imported] for name in imported[0]}
    options = {"time": "time"} if is_timed else {}
    shoal.import_graph(cluster.address, None, columns, directed=True, **options)
    old = cluster.connect()
    operator = Operator(cluster, tmp_path, "--directed" + " --time time" * is_timed)
    logs, done = {name: [] for name in names}, threading.Event()

    def produce():
        numbers = itertools.count(len(imported))
        while not done.wait(0.005):
            for name, log in logs.items():
                edges = [edge(next(numbers)) for _ in range(10)]
                with (tmp_path / f"{name}.jsonl").open("a") as file:
                    file.writelines(json.dumps(it) + "\n" for it in edges)
                log += edges

    def train():
        while not done.wait(0.01):
            assert len(old.sample([node(100)], [-1]).n_id) == 8

    def first(counts):
        records = (logs[name][: counts[name]] for name in names)
        return Counter(map(as_tuple, itertools.chain(imported, *records)))

    def counts(graph):
        return {name: operator.count(name, graph) for name in names}

    def wait_for_more(graph):
        before = counts(graph)
        eventually(lambda: all(now > before[name] for name, now in counts(graph).items()))

    for name in names:
        (tmp_path / f"{name}.jsonl").touch()
    with ThreadPoolExecutor() as pool, ExitStack() as stack:
        load = [pool.submit(produce), pool.submit(train)]
        stack.callback(done.set)
        with ExitStack() as first_feeds:
            first_feeds.enter_context(operator.running(FEED, names))
            wait_for_more("default")
            operator.run(COPY)
            # The bookmarks are those of the exported epoch, and importing again changes nothing.
            operator.run(COPY.split("\n", 1)[1])
            assert operator.edges("next") == first(counts("next"))
            wait_for_more("default")
            second_feeds = stack.enter_context(ExitStack())
            second_feeds.enter_context(operator.running(SECOND_FEED, names))
            cluster.kill(cluster.status()["catalog"]["leader"])
            wait_for_more("next")
        acknowledged = counts("default")
        for name in names:
            operator.run(CATCH_UP, name)
        operator.run(SWAP)
        assert not first(acknowledged) - operator.edges("default")
        cluster.restart_the_dead()

        stack.enter_context(operator.running(FEED, names))
        wait_for_more("default")
        second_feeds.close()
        wait_for_more("default")
        done.set()
        for job in load:
            job.result()
        everything = {name: len(log) for name, log in logs.items()}
        eventually(lambda: counts("default") == everything)

    with pytest.raises(shoal.InvalidArgument, match="swapped out"):
        old.write(bookmark=("late", "", "1"))
    assert operator.edges("next") == first(counts("next"))
    operator.run(DROP)
    assert operator.edges("default") == first(everything)
    assert cluster.connect().history != old.history


def test_an_import_refuses_bookmarks_that_it_cannot_trust(start_cluster, tmp_path):
    cluster = start_cluster(1)
    shoal.import_graph(cluster.address, None, {"src": [1], "dst": [2]})
    operator, line = Operator(cluster, tmp_path, ""), """echo '{"src": 1, "dst": 1}'"""
    export, load = COPY.split("\n", 1)
    operator.run(f"{line} | shoal ingest --cluster $ADDRS --name a")

    operator.run(f"{export} --epoch 1")
    with pytest.raises(AssertionError, match="did not record them"):
        operator.run(load)

    assert "--bookmarks renewal/export.json" in operator.run(f"rm -r renewal; {export}")
    without = load.replace("--bookmarks renewal/export.json", "").strip()
    operator.run(f"mv renewal/export.json .; {without}; mv export.json renewal")
    operator.run(f"({line}; {line}) | shoal ingest --cluster $ADDRS --name a --graph next")
    with pytest.raises(AssertionError, match="graph twice"):
        operator.run(load)
