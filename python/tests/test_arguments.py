"""A wrong argument is an `InvalidArgument` that names it, and a right one works in any form."""

import pickle

import numpy as np
import pyarrow as pa
import pytest

import shoal

ROW = np.ones((1, 6), np.float32)

WRONG = [
    ("seeds must hold integers", lambda g: g.sample([1.0], [1])),
    ("seeds must hold integers", lambda g: g.sample([True], [1])),
    ("seeds must hold integers", lambda g: g.sample([2**70], [1])),
    ("seeds must hold integers", lambda g: g.sample(["1"], [1])),
    (r"seeds\[1\] is -4", lambda g: g.sample([1, -4], [1])),
    (f"is {2**63}", lambda g: g.sample(np.array([2**63], np.uint64), [1])),
    (r"shape \(1, 2\)", lambda g: g.sample([[1, 2]], [1])),
    ("seeds must be an array", lambda g: g.sample([[1], [2, 3]], [1])),
    ("type NoneType", lambda g: g.sample(None, [1])),
    ("type set", lambda g: g.sample({1}, [1])),
    ("7 is among the seeds", lambda g: g.sample([7, 1, 7], [1])),
    ("fanouts must be a list", lambda g: g.sample([1], 5)),
    ("fanout", lambda g: g.sample([1], [-2])),
    ("fanout", lambda g: g.sample([1], [2.5])),
    ("edge type", lambda g: g.sample([1], {"pays": [1]})),
    ("hops", lambda g: g.sample([1], [1] * 1000)),
    ("seed must", lambda g: g.sample([1], [1], seed=-1)),
    ("seed must", lambda g: g.sample([1], [1], seed=2**64)),
    ("floyd-mix-1", lambda g: g.sample([1], [1], sampler="labor")),
    ("max_lag must", lambda g: shoal.connect("a:1", max_lag=-1)),
    ("features must", lambda g: g.sample([1], [1], features="no")),
    ("timeout must", lambda g: g.features([1], timeout=0)),
    ("timeout must", lambda g: g.features([1], timeout=float("nan"))),
    ("timeout must", lambda g: g.features([1], timeout="5s")),
    ("src and dst", lambda g: g.write(src=[1])),
    ("pair up", lambda g: g.write(src=[1], dst=[1, 2])),
    ("ids and x", lambda g: g.write(x=ROW)),
    ("holds float64", lambda g: g.write(ids=[1], x=ROW.astype(np.float64))),
    ("holds float64", lambda g: g.write(ids=[1], x=list(ROW.astype(np.float64)))),
    ("holds >f4", lambda g: g.write(ids=[1], x=ROW.astype(">f4"))),
    (r"shape \(2, 6\)", lambda g: g.write(ids=[1, 2], x=ROW)),
    (r"shape \(1, 6\)", lambda g: g.write(ids=[1], x=ROW.T)),
    (" 1 ", lambda g: g.write(ids=[1, 1], x=ROW.repeat(2, axis=0))),
    ("key must", lambda g: g.write(ids=[1], x=ROW, key="")),
    ("key must", lambda g: g.write(ids=[1], x=ROW, key="\ud800")),
    ("key", lambda g: g.write(ids=[1], x=ROW, key="k" * 10_000)),
    ("epoch must", lambda g: g.snapshot(1.5)),
    ("epoch", lambda g: g.snapshot(0)),
    ("epoch", lambda g: g.snapshot(10**12)),
    ("name must", lambda g: g.snapshot().pin(3)),
    ("addresses must", lambda g: shoal.connect("")),
    ("no-port", lambda g: shoal.connect("no-port")),
    ("not an address", lambda g: shoal.connect("http://a:1")),
    ("cache_bytes must", lambda g: shoal.connect("a:1", cache_bytes=np.inf)),
    ("cache_bytes must", lambda g: shoal.connect("a:1", cache_bytes=-1)),
]


@pytest.mark.parametrize(("message", "call"), WRONG)
def test_a_wrong_argument_is_refused_by_name(graph, message, call):
    with pytest.raises(shoal.InvalidArgument, match=message):
        call(graph)


@pytest.mark.parametrize(
    "ids",
    [
        (2, 4),
        range(2, 5, 2),
        np.array([2, 4], np.uint8),
        np.array([2, 4], ">i8"),
        np.arange(6)[2::2],
        pa.chunked_array([[2], [4]]),
    ],
)
def test_ids_come_in_any_integer_form(graph, ids):
    assert graph.sample(ids, np.array([0]), np.int64(1), timeout=np.inf).n_id.tolist() == [2, 4]


def test_a_size_may_be_a_float(cluster):
    assert cluster.connect(cache_bytes=2.5e6, same_host=False).features([1]).x.shape == (1, 6)


def test_rows_come_in_any_layout(graph, new_ids):
    x = np.arange(12, dtype=np.float32).reshape(2, 6)
    for given in (np.asfortranarray(x), x.repeat(2, axis=1)[:, ::2], x.tolist()):
        ids = new_ids(2)
        graph.write(ids=ids, x=given)
        assert graph.features(ids).x.tolist() == x.tolist()


@pytest.mark.parametrize(
    "error",
    [shoal.Unavailable("a", [1]), shoal.WriteInDoubt("b", "key"), shoal.UnknownNode("c", [2])],
)
def test_an_error_keeps_its_details_in_another_process(error):
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))


def test_a_number_that_would_become_infinite_is_refused(graph, new_ids):
    with pytest.raises(shoal.InvalidArgument, match=r"1e\+60"):
        graph.write(ids=new_ids(1), x=[[0, 1e60, 0, 0, 0, float("inf")]])
