"""An erasure changes nothing else in a run, whichever way it gets its batches."""

import collections
import itertools
import json
import os
import uuid
from contextlib import suppress

import numpy as np
import pytest
import torch
from torch_geometric.loader import LinkLoader, NodeLoader
from torch_geometric.nn import GraphSAGE

import shoal
from cluster import BIN, PATIENCE, Cluster, eventually, run
from shoal.torch import (
    FeatureStore,
    GraphStore,
    LinkNeighborLoader,
    NeighborLoader,
    NeighborSampler,
)

COUNT = 120
IDS = np.arange(COUNT)
# This node has no edges, and the others make a path.
ALONE = 7
PATH = np.delete(IDS, ALONE)
NAMES = np.array([f"card-{it}" for it in IDS], object)
RUNS = int(os.environ.get("SHOAL_LOADER_RUNS", 12))


@pytest.fixture(scope="module")
def address(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), 1) as cluster:
        yield cluster.address


@pytest.fixture
def upload(address):
    """Imports a graph, with the pin "run", which lasts as long as the test."""
    with Graphs(address) as graphs:
        yield graphs.upload


class Graphs:
    def __init__(self, address):
        self.address, self.names = address, []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in self.names:
            self.command("drop", name, "--force")

    def command(self, *argv):
        run(BIN / "shoal", *argv, "--cluster", self.address)

    def upload(self, ids=IDS, partitions=3, node_type="", **options):
        nodes = {"id": ids, "x": IDS.astype("f4") + 0.5}
        edges = {"src": ids[PATH[:-1]], "dst": ids[PATH[1:]]}
        if "time" in options:
            nodes["t"], edges["t"] = IDS * 37 % 100, np.full(COUNT - 2, 100)
        if node_type:
            nodes, edges = {node_type: nodes}, {(node_type, "pays", node_type): edges}
        self.names.append(name := uuid.uuid4().hex)
        shoal.import_graph(self.address, nodes, edges, name=name, partitions=partitions, **options)
        graph = shoal.connect(self.address, PATIENCE, graph=name)
        graph.snapshot().pin("run")
        return graph


def erase(graph, *nodes, wait=False):
    assert graph.erase(list(nodes), wait=wait, timeout=PATIENCE).found == len(nodes)


def seeds_of(batches, steps=None):
    taken = itertools.islice(batches, steps)
    of_seeds = ((it, it["account"] if hasattr(it, "nodes") else it) for it in taken)
    return [own.n_id[: it.batch_size - it.padding].tolist() for it, own in of_seeds]


@pytest.mark.parametrize("is_purged", [False, True])
@pytest.mark.parametrize("locality", [False, "community"])
def test_a_run_on_a_pin_deals_its_other_seeds_as_before(upload, locality, is_purged):
    graph, options = upload(), {"batch_size": 5, "shuffle": True, "locality": locality}

    def make(rank, **more):
        pin = graph.snapshot("run")
        return shoal.Loader(pin, [2], rank=rank, world_size=2, **options, **more)

    before = [seeds_of(make(rank)) for rank in (0, 1)]
    erase(graph, ALONE, wait=is_purged)
    for rank, steps in enumerate(before):
        batches = list(make(rank, allow_erased=True))
        assert seeds_of(batches) == [[it for it in step if it != ALONE] for step in steps]
        assert [(it.erased, it.skipped) for it in batches] == [(ALONE in it,) * 2 for it in steps]
        clean = list(itertools.takewhile(lambda step: ALONE not in step, steps))
        loop = iter(make(rank))
        assert seeds_of(loop, len(clean)) == clean
        if clean != steps:
            with pytest.raises(shoal.Erased):
                next(loop)


@pytest.mark.parametrize("how", ["all", "skipping", "timed", "strings"])
def test_a_run_on_a_pin_draws_its_other_negatives_as_before(upload, how):
    graph = upload(NAMES) if how == "strings" else upload(**{"time": "t"} if how == "timed" else {})
    alone, pairs = ALONE, np.array([PATH[:40], PATH[1:41]])
    options = {"neg_sampling_ratio": 3.0, "batch_size": 4, "skip_unknown": how == "skipping"}
    if how == "timed":
        pairs = np.array([[0] * 40, [100] * 40])
        options["edge_label_time"] = np.arange(60, 100)
    if how == "strings":
        alone, pairs = graph.ids_of(NAMES)[ALONE], NAMES[pairs]
        options["negatives"] = NAMES

    def run(**more):
        loader = LinkNeighborLoader(graph.snapshot("run"), [2], pairs, **options, **more)
        return [(it.n_id[it.edge_label_index].numpy(), it.erased) for it in loader]

    before = [ends for ends, _ in run()]
    assert 0 < sum(alone in it for it in before) < len(before)
    erase(graph, int(alone), wait=how == "timed")
    for old, (new, erased) in zip(before, run(allow_erased=True), strict=True):
        assert np.array_equal(old == new, old != alone)
        assert erased == (alone in old)
    with pytest.raises(shoal.Erased):
        run()


@pytest.mark.parametrize("locality", [False, True])
def test_a_job_with_strings_resumes_on_a_pin_after_an_erasure(upload, locality):
    graph = upload(NAMES)
    options = {"allow_erased": True, "skip_unknown": True, "locality": locality, "shuffle": True}

    def make():
        return shoal.Loader(graph.snapshot("run"), [2], NAMES, batch_size=10, **options)

    order = [it.input_id.tolist() for it in make()]
    seeds_of(loader := make(), 4)
    erase(graph, NAMES[order[5].pop(3)])
    (resumed := make()).load_state_dict(loader.state_dict())
    assert [it.input_id.tolist() for it in resumed] == order[4:]


def test_a_live_loader_of_all_nodes_goes_on_and_resumes_after_erasures(upload):
    graph = upload()
    erase(graph, 0)

    def make(state=None):
        loader = shoal.Loader(graph, [2], batch_size=5, shuffle=True, locality=True)
        if state:
            loader.load_state_dict(json.loads(json.dumps(state.state_dict())))
        return loader

    order = seeds_of(make())
    taken = seeds_of(loop := iter(first := make()), 4)
    erase(graph, order[4].pop(), order[9].pop())
    taken += seeds_of(loop, 1)
    taken += seeds_of(second := make(first), 5)
    erase(graph, order[15].pop())
    graph.write(ids=[1000], x=[[1.0]])
    taken += seeds_of(make(second))
    order[-1].append(1000)
    assert taken == order


def test_ranks_that_start_around_an_erasure_and_a_new_node_are_refused(upload):
    graph = upload()
    erase(graph, 3)
    graph.write(ids=[1000], x=[[1.0]])
    with pytest.raises(shoal.InvalidArgument, match="nodes change"):
        shoal.Loader(graph, [2], rank=1, world_size=2)


@pytest.mark.parametrize("is_pin", [True, False])
@pytest.mark.parametrize("is_before", [True, False])
def test_a_rank_gets_padding_in_place_of_an_empty_batch(upload, is_before, is_pin):
    graph, gone = upload(), IDS[:30]
    source = graph.snapshot("run") if is_pin else graph
    options = {"batch_size": 5, "world_size": 2, "allow_erased": is_pin}
    if is_before:
        erase(graph, *gone)
    loaders = [NeighborLoader(source, [2], rank=it, **options) for it in (0, 1)]
    if not is_before:
        erase(graph, *gone)
    batches = [batch for loader in loaders for batch in loader]
    assert len(batches) == COUNT // 5
    seeds = [it.n_id[: it.batch_size - it.padding].tolist() for it in batches]
    assert sorted(itertools.chain(*seeds)) == IDS[30:].tolist()
    padded = {(it.batch_size, it.padding, it.loss_scale, it.skipped) for it in batches[:3]}
    assert padded == {(1, 1, 0, 5)}


class UnnoticedError(Exception):
    """A loader has gone on with what it should have refused."""


@pytest.mark.xfail(strict=True, raises=UnnoticedError, reason="no rank knows when others connected")
def test_a_rank_that_connects_after_a_swap_does_not_join_running_ones(address):
    with Graphs(address) as graphs:
        early, _ = graphs.upload(), graphs.upload(partitions=2)
        running = iter(NeighborLoader(early, [2], IDS, batch_size=10, rank=0, world_size=2))
        next(running)
        graphs.command("swap", *graphs.names, "--force")
        late = shoal.connect(address, PATIENCE, graph=graphs.names[0])
        with suppress(shoal.OtherHistory):
            list(zip(running, NeighborLoader(late, [2], IDS, rank=1, world_size=2), strict=False))
            raise UnnoticedError


@pytest.mark.xfail(strict=True, raises=UnnoticedError, reason="no code of Shoal's hands it over")
def test_the_workers_of_any_data_loader_hand_over_no_erased_node(upload, tmp_path):
    graph = upload()
    pin = graph.snapshot("run")

    def collate(steps):
        nodes = pin.sample([21], [-1]).n_id.tolist()
        (tmp_path / str(steps[0])).touch()
        return nodes

    batches = iter(torch.utils.data.DataLoader([0], num_workers=1, collate_fn=collate))
    eventually((tmp_path / "0").exists)
    erase(graph, 20)
    with suppress(shoal.Erased):
        if any(20 in it for it in list(batches)):
            raise UnnoticedError


def test_ranks_that_are_given_rank_raise_after_a_swap_unless_they_name_a_history(address):
    with Graphs(address) as graphs:
        early, _ = graphs.upload(), graphs.upload(partitions=2)
        sure = shoal.connect(address, PATIENCE, graph=graphs.names[0], history=early.history.mark)
        options = {"batch_size": 10, "locality": True, "rank": 0, "world_size": 2}
        readers = (early, early.snapshot("run"), sure)
        *loaders, staying = (NeighborLoader(it, [2], IDS, **options) for it in readers)
        running = [NeighborLoader(it, [2], IDS, **options) for it in readers[:2]]
        before, _ = map(seeds_of, running)
        graphs.command("swap", *graphs.names, "--force")
        for loader in loaders:
            with pytest.raises(shoal.OtherHistory, match="history="):
                next(iter(loader))
        assert [seeds_of(it) for it in (staying, *running)] == [before] * 3
        running[0].load_state_dict(running[0].state_dict())
        with pytest.raises(shoal.OtherHistory, match="history="):
            next(iter(running[0]))
        assert len(seeds_of(NeighborLoader(early, [2], IDS, batch_size=10))) == 12


@pytest.mark.parametrize("seed", range(RUNS))
def test_every_seed_comes_once_or_a_rank_raises(address, seed):
    """Ranks start, save and resume, with erasures, new nodes and types, and swaps in between."""
    random, erased, added = np.random.default_rng(seed), set(), itertools.count(1000)
    ranks, is_pin, is_named = random.integers(1, 4), *(random.random(2) < 0.5)
    options = {"batch_size": int(random.integers(3, 12)), "shuffle": True, "seed": seed}
    options |= {"locality": [False, True, "community"][random.integers(3)], "world_size": ranks}
    options |= {"allow_erased": True, "skip_unknown": bool(is_named)}
    causes, node_type = set(), "account" * (seed % 2)

    def change():
        graph, luck = shoal.connect(address, PATIENCE, graph=graphs.names[0]), random.random()
        if luck < 0.6 and (node := int(random.integers(COUNT))) not in erased:
            erased.add(node)
            graph.erase((node_type, [node]), wait=False)
            causes.update(
                ["erased seed"] if is_named and options["locality"] and not is_pin else []
            )
        elif 0.6 <= luck < 0.7:
            rows = {"ids": [next(added)], "x": [[1.0]]}
            graph.write(**{"nodes": {node_type: rows}} if node_type else rows)
            causes.update([] if is_named or is_pin else ["new node"])
        elif 0.7 <= luck < 0.85 and node_type:
            graph.add_node_type(name := f"type{next(added)}", dim=1)
            graph.add_edge_type((node_type, "uses", name))
        elif luck > 0.95 and len(graphs.names) == 1:
            graphs.upload(partitions=2, node_type=node_type)
            graphs.command("swap", *graphs.names, "--force")
            causes.add("swap")

    def start(rank):
        change()
        graph = shoal.connect(address, PATIENCE, graph=graphs.names[0])
        reader = graph.snapshot("run") if is_pin else graph
        seeds = (node_type, IDS if is_named else None)
        loader = shoal.Loader(reader, [2], seeds, rank=rank, **options)
        loader.set_epoch(1)
        return loader

    with Graphs(address) as graphs:
        graphs.upload(node_type=node_type)
        try:
            loaders, taken = [start(rank) for rank in range(ranks)], []
            change()
            for loader in loaders:
                taken += seeds_of(loader, 4)
            state = loaders[0].state_dict()
            loaders = [start(rank) for rank in range(ranks)]
            for loader in loaders:
                loader.load_state_dict(state)
            change()
            for loader in loaders:
                taken += seeds_of(loader)
        except shoal.InvalidArgument:
            assert "swap" in causes or (causes and ranks > 1)
            return
    counts = collections.Counter(itertools.chain(*taken))
    assert set(counts.values()) == {1}
    assert set(IDS.tolist()) - erased <= set(counts)


def of_pyg(graph, kind, **options):
    stores = FeatureStore(graph), GraphStore(graph)
    sampler, seeds = NeighborSampler(graph, [-1]), torch.full((12,), 21)
    if kind == "links":
        return LinkLoader(stores, sampler, (None, seeds.repeat(2, 1)), **options)
    return NodeLoader(stores, sampler, seeds, **options)


@pytest.mark.parametrize("filter_per_worker", [True, False])
def test_pygs_workers_hand_over_no_erased_node(upload, filter_per_worker):
    operator, options = upload(), {"num_workers": 1, "filter_per_worker": filter_per_worker}
    trainers = [shoal.connect(**{k: operator._settings[k] for k in ("addresses", "graph")})] * 2
    live, pinned = (
        iter(of_pyg(it, "nodes", prefetch_factor=4, **options))
        for it in (trainers[0], trainers[1].snapshot("run"))
    )
    assert 20 in next(live).n_id
    assert 20 in next(pinned).n_id
    erase(operator, 20, wait=True)
    with pytest.raises(shoal.Erased):
        next(pinned)
    assert [sorted(it.n_id.tolist()) for it in live] == [[21, 22]] * 11


@pytest.mark.parametrize("kind", ["nodes", "links"])
@pytest.mark.parametrize("workers", [0, 1])
def test_pygs_loaders_go_on_if_a_node_is_erased_between_sample_and_rows(upload, kind, workers):
    graph = upload()

    def overtake(sampled):
        if 20 in sampled.node:
            erase(graph, 20)
        return sampled

    options = {"num_workers": workers, "filter_per_worker": not workers}
    loader = of_pyg(graph, kind, transform_sampler_output=overtake, **options)
    assert [sorted(it.x.ravel().tolist()) for it in loader] == [[21.5, 22.5]] * 12


@pytest.mark.parametrize("when", ["pin", "before", "during"])
def test_inference_goes_on_without_an_erased_node(upload, when):
    graph, model, steps = upload(), GraphSAGE(1, 4, num_layers=1).eval(), itertools.count()
    if when == "pin":
        erase(graph, 100)
    reader = graph.snapshot("run") if when == "pin" else graph
    loader = NeighborLoader(reader, [-1], batch_size=10, allow_erased=when == "pin")
    if when == "before":
        erase(graph, 100)
    model.convs[0].register_forward_hook(
        lambda *_: erase(graph, 100) if when == "during" and next(steps) == 1 else None
    )
    out, expected = model.inference(loader), torch.zeros(COUNT, 4)
    with torch.no_grad():
        for data in loader:
            expected[data.input_id] = model(data.x, data.edge_index)[: data.batch_size]
    torch.testing.assert_close(out, expected)
    assert (out != 0).any(1).tolist() == (IDS != 100).tolist()


def test_a_connection_from_before_a_swap_adds_strings_to_its_own_graph(address):
    with Graphs(address) as graphs:
        graphs.names, edges = ["one", "other"], {("a", "pays", "b"): {"src": [1], "dst": [2]}}
        graph, _ = (shoal.import_graph(address, edges=edges, name=it) for it in graphs.names)
        graphs.command("swap", "other", "one", "--force")
        graph.add_node_type("device", string_ids=True)
        assert "device" in shoal.connect(address, PATIENCE, graph="other").node_types
