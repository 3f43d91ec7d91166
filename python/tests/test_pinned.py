"""A loader on a snapshot asks nothing of the live graph, whatever is written or compacted."""

import numpy as np
import pytest
import torch

import shoal
from cluster import PATIENCE, Cluster, eventually
from shoal.torch import LinkNeighborLoader, NeighborLoader

NODES, EDGES, SPAN, WINDOW = 200, 1500, 1000, 300


@pytest.fixture(scope="module")
def address(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("pinned"), 1, "--retention", "1s") as cluster:
        yield cluster.address


def random_graph(address, name, rng, spell):
    """Nodes are created at random times, and get new rows. The last quarter is never active."""
    created = rng.integers(SPAN // 2, size=NODES)
    changed = rng.integers(3 * NODES // 4, size=2 * NODES)
    versions = {(node, time) for node, time in enumerate(created)}
    versions |= {(node, rng.integers(created[node], SPAN)) for node in changed}
    ids, times = np.array(sorted(versions)).T
    src, dst = rng.integers(3 * NODES // 4, size=(2, EDGES))
    nodes = {"id": spell(ids), "time": times, "x": np.c_[ids, times].astype(np.float32)}
    edges = {"src": spell(src), "dst": spell(dst), "time": rng.integers(SPAN // 2, SPAN, EDGES)}
    options = {"time": "time", "window": WINDOW, "drop_idle": True, "partitions": 4}
    options["max_jump"] = 2 * WINDOW
    shoal.import_graph(address, nodes, edges, name=name, **options)
    return shoal.connect(address, PATIENCE, graph=name)


def one_pass(loader):
    tensors = ({k: v for k, v in data if isinstance(v, torch.Tensor)} for data in loader)
    return [{name: value.tolist() for name, value in some.items()} for some in tensors]


@pytest.mark.parametrize("case", range(4))
def test_a_pinned_pass_does_not_depend_on_later_writes(address, case):
    rng = np.random.default_rng(case)
    spell = (lambda ids: [f"n{id}" for id in ids]) if case % 2 else np.asarray
    graph = random_graph(address, f"pinned-{case}", rng, spell)
    # The written rows outlive the imported ones, which the next compaction prunes.
    busy = np.arange(NODES // 2)
    for time in range(SPAN, SPAN + 2 * WINDOW, WINDOW // 3):
        ends = spell(rng.choice(busy, 300)), spell(rng.choice(busy, 300))
        rows = {"ids": spell(busy), "x": np.c_[busy, busy + time].astype(np.float32)}
        graph.write(src=ends[0], dst=ends[1], time=time, **rows, row_time=time)
    pinned = graph.snapshot().pin("run")

    asked = np.arange(NODES + 20)  # Some are idle, and some do not exist yet.
    seeds, partners = spell(asked), spell(rng.permutation(asked))
    times = pinned.clock - rng.integers(WINDOW // 2, size=len(asked))
    shared = {"batch_size": 16, "shuffle": True, "skip_unknown": True, "seed": case}
    shared |= {"locality": [True, "community"][case // 2], "world_size": 2}
    negatives = {"neg_sampling": "binary", "negatives": seeds}
    past = {"edge_label_time": times, "time_window": WINDOW // 3}

    def loaders():
        for rank in range(2):
            options = shared | {"rank": rank}
            yield NeighborLoader(pinned, [3, 2], seeds, **options)
            yield LinkNeighborLoader(pinned, [3], [seeds, partners], **negatives, **options)
            yield LinkNeighborLoader(pinned, [3], [seeds, partners], **negatives, **past, **options)

    before = [(loader.state_dict(), one_pass(loader)) for loader in loaders()]
    assert all(any(batch["n_id"] for batch in batches) for _, batches in before)

    # The nodes that the pin holds go idle, and those that it lacks are created.
    others, held = spell(asked[NODES // 2 :]), graph.num_edges
    graph.write(src=others, dst=others[::-1], time=graph.clock + 2 * WINDOW, create_missing=True)
    eventually(
        lambda: (
            graph.write(src=others[:1], dst=others[:1], time=graph.clock + 1)
            and graph.num_edges < held
        )
    )

    for loader, (state, batches) in zip(loaders(), before, strict=True):
        loader.load_state_dict(state | {"batch": 3})
        assert one_pass(loader) == batches[3:]
        loader.set_epoch(0)
        assert one_pass(loader) == batches


def test_when_a_node_was_created_does_not_depend_on_compaction(address):
    nodes = {"id": [0, 0, 1, 2], "time": [1, 5, 3, 95], "x": np.zeros((4, 1), np.float32)}
    edges = {"src": [0], "dst": [1], "time": [100]}
    graph = shoal.import_graph(address, nodes, edges, name="created", time="time", window=10)
    assert graph.created([0, 1, 2]).tolist() == [-(2**63), -(2**63), 95]


def test_a_negative_that_went_idle_and_came_back_is_not_drawn_from_before(address):
    nodes = {"id": [0, 1, 2], "time": [0, 0, 0], "x": np.zeros((3, 1), np.float32)}
    edges = {"src": [0, 0], "dst": [1, 2], "time": [1, 1]}
    options = {"time": "time", "window": 100, "drop_idle": True, "max_jump": 200}
    graph = shoal.import_graph(address, nodes, edges, name="back", **options)
    loader = LinkNeighborLoader(
        graph,
        [1],
        [[0, 0], [1, 1]],
        edge_label_time=[140, 160],
        time_window=5,
        neg_sampling={"mode": "triplet", "amount": 30},
        skip_unknown=True,
    )
    for time in 90, 145:
        graph.write(src=[0], dst=[1], time=time)
    graph.write(src=[0], dst=[2], time=150, create_missing=True)
    early, late = (set(data.n_id[data.dst_neg_index].flatten().tolist()) for data in loader)
    assert (early, late) == ({0, 1}, {0, 1, 2})
