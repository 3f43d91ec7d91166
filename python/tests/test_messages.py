"""Errors name nodes and times as the user gave them: as strings and dates."""

import json
import re
import subprocess

import numpy as np
import pandas as pd
import pytest

import shoal
from cluster import BIN, PATIENCE, Cluster
from shoal.torch import LinkNeighborLoader, NeighborLoader


def day(number):
    return pd.Timestamp(2025, 3, number).as_unit("ns")


ACCOUNTS = pd.DataFrame({"id": ["ann", "bob", "cat"], "x": 0.0, "time": [day(1), day(1), day(20)]})
PAYMENTS = pd.DataFrame({"src": ["ann", "bob"], "dst": ["bob", "cat"], "time": [day(12), day(20)]})


@pytest.fixture(scope="module")
def address(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("messages"), 1) as cluster:
        shoal.import_graph(cluster.address, ACCOUNTS, PAYMENTS, time="time", window="10d")
        yield cluster.address


@pytest.fixture
def graph(address):
    return shoal.connect(address, PATIENCE)


def assert_says(message, *parts):
    """A hash and a count of nanoseconds both have far more digits than any other number here."""
    message = " ".join(str(message).split())
    assert [part for part in parts if part not in message] == [], message
    assert not re.search(r"\d{10}", message), message


def raised(kind, call, *arguments, **options):
    with pytest.raises(kind) as caught:
        call(*arguments, **options)
    return caught.value


def test_a_node_that_is_newer_than_the_requested_time_is_called_that(graph):
    past = {"time_window": "1d"}
    nodes = NeighborLoader(graph, [1], ["bob", "cat"], day(15), batch_size=2, **past)
    pairs = LinkNeighborLoader(graph, [1], [["bob"], ["cat"]], edge_label_time=day(15), **past)
    for error in [
        raised(shoal.UnknownNode, graph.sample, ["bob", "cat"], [1], input_time=day(15), **past),
        raised(shoal.UnknownNode, graph.snapshot().features, ["cat"], input_time=day(15)),
        raised(shoal.UnknownNode, list, nodes),
        raised(shoal.UnknownNode, list, pairs),
    ]:
        assert_says(error, '"cat" is newer than', "2025-03-15T00:00:00Z", "2025-03-20T00:00:00Z")
        assert error.ids == ["cat"]


def test_a_caller_who_gives_integers_gets_integers(graph):
    (cat,) = graph.ids_of(["cat"]).tolist()
    loader = NeighborLoader(graph, [1], [cat], day(15), time_window="1d")
    for error in [
        raised(shoal.UnknownNode, graph.features, [cat], input_time=day(15)),
        raised(shoal.UnknownNode, list, loader),
    ]:
        assert (error.ids, f"node {cat} is newer" in str(error)) == ([cat], True)


def test_a_string_that_outlived_a_refused_write_is_named(graph):
    twice = {"ids": ["dan", "dan"], "x": [[1], [2]], "row_time": day(20)}
    assert_says(raised(shoal.InvalidArgument, graph.write, **twice), 'node "dan" has two rows')
    pair = [["ann"], ["bob"]], None, day(20)
    negatives = {"neg_sampling": "binary", "negatives": ["dan"], "time_window": "1d"}
    reads = graph.features, graph.degree, graph.owner, graph.created
    for error in [
        *(raised(shoal.UnknownNode, read, ["ann", "dan"]) for read in reads),
        raised(shoal.UnknownNode, graph.write, src=["ann"], dst=["dan"], time=day(20)),
        raised(shoal.UnknownNode, NeighborLoader, graph, [1], ["dan"], locality=True),
        raised(shoal.UnknownNode, LinkNeighborLoader, graph, [1], *pair, **negatives),
    ]:
        assert_says(error, 'no node "dan"')
        assert error.ids == ["dan"]


def test_a_repeated_seed_is_named(graph):
    assert_says(raised(shoal.InvalidArgument, graph.sample, ["ann", "ann"], [1]), 'node "ann" is')


def test_the_window_and_the_limits_on_writes_are_dates_and_days(graph):
    read = {"seeds": ["ann"], "fanouts": [1], "input_time": day(12)}
    assert_says(raised(shoal.InvalidArgument, graph.sample, **read), "a window of 10d")
    error = raised(shoal.TimeExpired, graph.sample, **read, time_window="3d")
    assert_says(error, "2025-03-09T00:00:00Z", "2025-03-10T00:00:00Z")

    edge, clock = {"src": ["ann"], "dst": ["bob"]}, "2025-03-20T00:00:00Z"
    error = raised(shoal.InvalidArgument, graph.write, **edge, time=np.datetime64("1969-07-20"))
    assert_says(error, "1969-07-20T00:00:00Z", "--max-late (7d)", clock)
    error = raised(shoal.InvalidArgument, graph.write, **edge, time=day(30))
    assert_says(error, "2025-03-30T00:00:00Z", "--max-jump (5d)", clock)
    new = {"src": ["eve"], "dst": ["ann"], "time": day(21), "ids": ["eve"], "x": [[1]]}
    error = raised(shoal.InvalidArgument, graph.write, **new, row_time=day(22))
    assert_says(error, "2025-03-22T00:00:00Z")


def test_an_import_names_strings_and_dates(address):
    def refused(accounts, payments):
        options = {"time": "time", "name": "refused"}
        tables = address, accounts, payments
        return raised(shoal.InvalidArgument, shoal.import_graph, *tables, **options)

    assert_says(refused(pd.concat([ACCOUNTS, ACCOUNTS[2:]]), PAYMENTS), '"cat" is listed twice')
    early = refused(ACCOUNTS, PAYMENTS.assign(time=day(12)))
    assert_says(early, '"cat"', "2025-03-12T00:00:00Z", "2025-03-20T00:00:00Z")


def test_ingest_and_clock_name_strings_and_dates(address):
    def complaint(*words, record=None):
        command = [BIN / "shoal", *words, "--cluster", address]
        done = subprocess.run(command, input=json.dumps(record), capture_output=True, text=True)
        assert done.returncode == 1
        return done.stderr

    ingest, edge = ["ingest", "--name", "refused"], {"src": "ann", "time": "2025-03-20T00:00:00Z"}
    assert_says(complaint(*ingest, record=edge | {"dst": "fay"}), 'no node "fay"')
    ahead = edge | {"dst": "bob", "time": "2025-04-01T09:00:00+09:00"}
    assert_says(complaint(*ingest, record=ahead), "2025-04-01T00:00:00Z")
    assert_says(complaint("clock", "--move-to", "2026-01-01T00:00:00Z"), "2025-03-20T00:00:00Z")
