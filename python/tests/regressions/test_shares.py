"""Each pass has each seed once, in as many steps on every rank, or else every rank raises.

shares_rank.py is what each rank of a job runs.
"""

import collections
import dataclasses
import itertools
import json
import sys
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import pytest
import torch
from torch_geometric.data import Batch, Data

import forking
import shoal
from cluster import eventually, free_ports
from shoal.torch import NeighborLoader, _presence, import_data

COUNT = 120


@pytest.fixture
def server(servers):
    return servers(1).up().load(COUNT, 500, 4, "--partitions", 4)


def job(server, case, ranks=2):
    """What each rank saw in a case."""
    script = Path(__file__).with_name("shares_rank.py")
    command = [script, server.address, free_ports(1)]
    with ExitStack() as running:
        started = (forking.started(*command, rank, ranks, case) for rank in range(ranks))
        return [json.load(output) for output in list(map(running.enter_context, started))]


def assert_whole(ranks, count=COUNT):
    """Checks one pass, given the inputs of each rank's steps."""
    steps = zip(*ranks, strict=True)
    assert sorted(at for step in steps for inputs in step for at in inputs) == list(range(count))


@pytest.mark.parametrize(
    ("case", "ranks"),
    [
        ("a_look_at_one_batch", 2),
        ("a_look_in_step_with_given_ranks", 2),
        ("a_look_of_one_rank_within_a_pass", 2),
        ("a_look_of_all_ranks_within_a_pass", 2),
        ("a_look_before_training_and_in_its_first_step", 2),
        ("a_look_that_one_rank_undoes", 2),
        ("a_look_before_a_resumed_pass", 2),
        ("a_look_at_the_only_batch", 2),
        ("a_look_at_the_last_batch_of_a_resumed_pass", 2),
        ("a_look_before_set_epoch_resumes_a_pass", 2),
        ("a_look_before_training_in_another_group", 2),
        ("a_kept_look_and_another_ranks_look_in_the_first_step", 2),
        ("a_distributed_sampler_over_repeated_seeds", 2),
        ("a_sampler_that_only_one_rank_has_advanced", 2),
        ("a_rank_that_is_silent_between_passes", 2),
        ("a_long_pause_after_half_a_pass", 2),
        ("a_pause_after_sends_to_the_first_rank", 3),
        ("given_ranks_in_forked_workers", 2),
        ("resumed_after_an_error", 2),
        ("balanced_again_after_an_error", 2),
        ("two_process_groups", 2),
        ("a_store_that_outlives_the_ranks", 2),
        ("random_mishaps", 3),
        ("loaders_in_another_order", 3),
        ("loaders_from_before_the_group_in_another_order_of_use", 2),
        ("own_seeds_beside_a_loader_of_one_rank", 2),
        ("a_loader_of_one_rank_while_the_other_ends_a_pass", 2),
        ("turns_with_given_ranks", 2),
        ("the_length_of_a_part_on_one_rank_before_a_shared_loader", 3),
        ("own_parts_beside_unused_shared_ones", 2),
        ("parts_that_go_round", 2),
        ("parts_that_go_round", 3),
        ("parts_in_advance_that_all_ranks_share", 2),
        ("a_new_loader_right_after_a_refused_pass", 2),
    ],
)
def test_every_pass_is_whole(server, case, ranks):
    seen = job(server, case, ranks)
    assert all(isinstance(passes, list) for passes in seen), seen
    for one_pass in zip(*seen, strict=True):
        assert_whole(one_pass)


@pytest.mark.parametrize(
    "case",
    [
        "a_whole_loop_of_one_rank",
        "a_whole_loop_of_one_rank_while_the_other_waits",
        "a_whole_loop_of_one_rank_after_a_short_one_of_all",
        "a_pass_without_collectives_after_a_whole_loop_of_one_rank",
    ],
)
def test_a_pass_of_one_rank_says_that_it_had_only_a_share(server, case):
    (refusal, first), (_, second) = job(server, case)
    assert "only one rank's share" in refusal
    for one_pass in zip(first, second, strict=True):
        assert_whole(one_pass)


@pytest.mark.parametrize(("order", "ranks"), [("one_order", 3), ("order_of_use", 2)])
def test_ranks_that_each_train_on_another_shared_loader_raise_at_once(server, order, ranks):
    for *_, fifth in job(server, f"parts_in_advance_in_{order}", ranks):
        assert "uses another loader in its place" in str(fifth)


def test_a_pass_that_all_ranks_leave_is_followed_by_the_next(server):
    assert all(first != second for first, second in job(server, "all_ranks_leave_a_pass"))


@pytest.mark.parametrize(
    ("case", "numbers"),
    [
        ("set_epoch_after_two_loops_that_all_leave", [0, 1, 5]),
        ("a_late_rank_keeps_the_iterator_of_a_pass_that_all_leave", [0, 1, 2]),
        ("a_first_loop_from_another_line", [0, 1, 2]),
        ("two_loops_at_once_under_one_ranks_progress_bar", [0, 1, 2, 3]),
        ("rounds_in_which_one_rank_takes_one_batch", [0, 1, 2, 3]),
    ],
)
def test_ranks_that_leave_loops_early_make_the_same_passes(server, case, numbers):
    for rank, loops in enumerate(job(server, case)):
        options = {"batch_size": 5, "shuffle": True, "rank": rank, "world_size": 2}
        plain = shoal.Loader(server.connect(), [], np.arange(COUNT), **options)
        for steps, number in zip(loops, numbers, strict=True):
            plain.set_epoch(number)
            assert steps == [batch.input_id.tolist() for batch in plain][: len(steps)]


@pytest.mark.parametrize(
    "case", ["a_state_that_one_rank_loads_and_broadcasts", "a_look_at_an_empty_resumed_pass"]
)
def test_ranks_go_on_after_an_empty_resumed_pass(server, case):
    assert job(server, case) == [[0, 12, 12]] * 2


def test_ranks_deal_by_one_epoch_of_the_graph(server):
    listed, placed = zip(*job(server, "nodes_written_between_the_ranks"), strict=True)
    assert_whole(listed, COUNT + 30)
    assert_whole(placed, COUNT + 60)


def test_ranks_start_and_resume_between_erasures(server):
    passes = zip(*job(server, "erasures_between_starts_and_resumes", 3), strict=True)
    for ranks, erased in zip(passes, (9, 18), strict=True):
        counts = collections.Counter(itertools.chain(*ranks))
        assert set(counts.values()) == {1}
        assert set(counts) >= set(range(erased, COUNT))


def test_ranks_take_new_nodes_into_a_resumed_pass(server):
    assert_whole(job(server, "all_nodes_resumed_twice_after_new_ones", 3), COUNT + 8)


def test_ranks_that_cannot_compare_refuse_a_deal_that_may_change(server):
    graph, share = server.connect(), {"rank": 0, "world_size": 2}
    graph.write(src=[1], dst=[2])
    assert len(shoal.Loader(graph, [2], **share)) == COUNT // 2
    with pytest.raises(shoal.InvalidArgument, match="deals differently"):
        shoal.Loader(graph, [2], [1, COUNT], locality=True, skip_unknown=True, **share)
    graph.write(src=[1], dst=[COUNT], create_missing=True)
    with pytest.raises(shoal.InvalidArgument, match="may list different ones"):
        shoal.Loader(graph, [2], **share)
    assert len(shoal.Loader(graph.snapshot(), [2], **share)) == COUNT // 2 + 1


def test_the_same_seeds_at_other_times_are_not_taken_for_a_split(server):
    edges = {"src": np.arange(COUNT), "dst": np.zeros(COUNT, int), "t": np.full(COUNT, 5)}
    shoal.import_graph(server.address, None, edges, time="t", name="timed")
    assert all("differ in their times" in it for it in job(server, "the_same_seeds_at_other_times"))


def test_ranks_whose_samplers_differ_all_raise(server):
    seen = job(server, "a_subset_that_only_one_rank_has_advanced")
    assert all("in another order" in message for message in seen)


def test_in_step_shares_an_error_from_before_the_first_batch(server):
    assert job(server, "an_error_in_the_first_batch") == ["no batches"] * 2


def test_a_loader_of_one_rank_goes_alone_beside_loaders_with_given_ranks(server):
    assert_whole(job(server, "a_loader_of_one_rank_beside_given_ranks")[0])


@pytest.mark.parametrize(
    "case",
    [
        "a_loader_of_one_rank_and_no_other",
        "a_loader_of_one_rank_while_the_other_waits_as_for_its_gpu",
    ],
)
def test_a_loader_raises_if_it_cannot_know_that_it_is_alone(server, case):
    assert "rank=0, world_size=1" in job(server, case)[0]


def test_ranks_that_wait_for_each_other_in_different_loaders_raise(server):
    assert all("only one rank's share" in it for it in job(server, "passes_over_different_loaders"))


@pytest.mark.parametrize(
    ("script", "ranks"), [("splits_in_another_order", 2), ("one_rank_takes_anothers_part", 3)]
)
def test_all_ranks_raise_if_one_takes_a_part_that_another_has_had(server, script, ranks):
    for first, second in job(server, script, ranks):
        assert first >= COUNT // (2 * ranks)
        assert "pass their parts of the seeds round, pass rank=0, world_size=1" in str(second)


def test_a_rank_may_take_its_own_part_again(server):
    assert all(first == second > 0 for first, second in job(server, "the_same_parts_twice"))


def test_a_lone_loader_that_has_passed_for_a_part_is_found_out(server):
    refusal, _ = job(server, "a_lone_loader_while_the_other_rank_waits_at_the_next")
    assert "rank=0, world_size=1" in refusal


def test_ranks_that_take_turns_are_told_what_to_pass(server):
    assert all("pass each its rank= and world_size=" in it for (it,) in job(server, "turns"))


@pytest.mark.parametrize(
    "case",
    ["all_nodes_long_after_they_were_listed", "all_nodes_long_after_one_rank_has_counted_them"],
)
def test_ranks_deal_by_a_newer_epoch_if_theirs_has_expired(servers, case):
    server = servers(1, "--retention", "3s").up().load(COUNT, 500, 4)
    assert_whole([passes[0] for passes in job(server, case)], COUNT + 4)


def test_a_loader_of_one_rank_sees_a_rank_that_waits_in_the_store(server):
    assert_whole(job(server, "a_loader_of_one_rank_while_the_other_waits_in_the_store")[0])


def test_a_rank_that_is_too_late_for_its_share_raises(server):
    _, late = job(server, "a_loader_that_one_rank_uses_before_the_other_makes_it")
    assert "dist.barrier()" in late


def test_a_rank_that_is_slow_to_start_is_waited_for(server):
    assert_whole([passes[0] for passes in job(server, "a_rank_that_is_slow_to_start")])


def test_a_store_that_has_gone_is_not_asked_again_and_again(monkeypatch, tmp_path):
    asked = []

    def gone():
        asked.append(threading.current_thread())
        raise RuntimeError("Connection reset by peer")

    torch.distributed.init_process_group("gloo", f"file://{tmp_path}/store", world_size=1, rank=0)
    with ExitStack() as undo:
        undo.callback(torch.distributed.destroy_process_group)
        undo.callback(monkeypatch.undo)
        monkeypatch.setattr(_presence, "BEAT_SECONDS", 0.01)
        presence = _presence.Presence.current()
        undo.callback(presence._end)
        monkeypatch.setattr(_presence, "store", gone)
        eventually(lambda: presence._thread in asked)
        time.sleep(0.5)
        assert asked.count(presence._thread) == 1


def test_a_status_is_made_while_loaders_are(tmp_path):
    class Fetcher:
        waiting_since, totals = None, shoal._fetching.Totals()

    torch.distributed.init_process_group("gloo", f"file://{tmp_path}/store", world_size=1, rank=0)
    with ExitStack() as undo:
        undo.callback(torch.distributed.destroy_process_group)
        undo.callback(sys.setswitchinterval, sys.getswitchinterval())
        sys.setswitchinterval(1e-6)
        presence, fetchers = _presence.Presence.current(), [Fetcher() for _ in range(20_000)]
        undo.callback(presence._end)
        adding = threading.Thread(
            target=lambda: [presence.watch(str(id(it)), it) for it in fetchers]
        )
        adding.start()
        while adding.is_alive():
            presence.status()
        assert len(presence.status().totals) == len(fetchers)


def test_a_batch_whose_transform_fails_is_tried_again(server):
    failures = [MemoryError()]

    def transform(data):
        if data.input_id[0] == 1 and failures:
            raise failures.pop()
        return data

    loader = NeighborLoader(server.connect(), [2], np.arange(4), transform=transform)
    batches = iter(loader)
    next(batches)
    with pytest.raises(MemoryError):
        next(batches)
    assert loader.state_dict()["batch"] == 1
    assert [data.input_id.item() for data in batches] == [1, 2, 3]


def test_an_interrupt_at_any_line_repeats_no_batch(server):
    def interrupt_at(line):
        lines = iter(range(line))

        def trace(frame, event, _):
            if event == "line" and next(lines, None) is None:
                raise KeyboardInterrupt
            return trace if Path(frame.f_code.co_filename).parent.name == "shoal" else None

        return trace

    graph, tracer = server.connect(), sys.gettrace()
    for line in range(1000):
        batches = iter(shoal.Loader(graph, [2], np.arange(5), prefetch=2))
        seen, was_interrupted = [], True
        with suppress(KeyboardInterrupt), ExitStack() as undo:
            undo.callback(sys.settrace, tracer)
            sys.settrace(interrupt_at(line))
            seen += [next(batches).input_id.item()]
            seen += [next(batches).input_id.item()]
            was_interrupted = False
        seen += [batch.input_id.item() for batch in batches]
        # Any iterator can lose an item to an interrupt on its way out.
        assert seen == sorted(set(seen)), line
        assert len(seen) >= 4, line
        if not was_interrupted:
            return
    pytest.fail("two batches take more lines than were tried")


class NumpyShuffler(collections.UserList):
    def __iter__(self):
        return iter(np.random.permutation(COUNT))


@pytest.mark.parametrize(
    "sampler",
    [
        lambda: torch.utils.data.RandomSampler(
            range(COUNT), generator=torch.Generator().manual_seed(0)
        ),
        lambda: NumpyShuffler(range(COUNT)),
    ],
    ids=["own generator", "numpy"],
)
def test_a_resumed_pass_goes_on_in_its_samplers_order(server, sampler):
    def make():
        return shoal.Loader(server.connect(), [], np.arange(COUNT), sampler=sampler())

    loader, resumed = make(), make()
    first_pass, batches = [batch.input_id.item() for batch in loader], iter(loader)
    seen = [next(batches).input_id.item() for _ in range(COUNT // 2)]
    resumed.load_state_dict(json.loads(json.dumps(loader.state_dict())))
    seen += [batch.input_id.item() for batch in resumed]
    assert sorted(seen) == list(range(COUNT))
    assert seen != first_pass


@pytest.mark.parametrize("kind", [shoal.Loader, NeighborLoader])
def test_a_look_within_a_pass_leaves_the_state_alone(server, kind):
    loader, kept = kind(server.connect(), [2], range(40), batch_size=4, shuffle=True), []

    def place():
        return loader.state_dict()["pass"], loader.state_dict()["batch"]

    for step, _ in enumerate(loader):
        if step in (2, 3):
            next(iter(loader))
        assert place() == (0, step + 1)
        if step == 5:
            kept.append(iter(loader))
            next(kept[0])
    assert place() == (4, 0)
    for number in (4, 5):
        next(iter(loader))
        assert place() == (number, 1)


def test_an_iterator_that_is_kept_for_examples_leaves_the_state_alone(server):
    loader = shoal.Loader(server.connect(), [2], range(40), batch_size=4, shuffle=True)

    def place():
        return loader.state_dict()["pass"], loader.state_dict()["batch"]

    examples = iter(loader)
    next(examples)
    for number in (1, 2):
        for step, _ in enumerate(loader):
            if step % 4 == 1:
                next(examples)
            assert place() == (number, step + 1)
        assert place() == (number + 1, 0)


def test_set_epoch_gives_a_whole_pass_after_the_last_batch_of_a_resumed_one(server):
    loader = shoal.Loader(server.connect(), [2], range(40), batch_size=4)
    list(itertools.islice(loader, 6))
    loader.load_state_dict(loader.state_dict())
    list(itertools.islice(loader, 4))
    loader.set_epoch(0)
    assert len(list(loader)) == 10


def test_a_transform_may_return_a_frozen_object_with_a_lag(server):
    frozen = dataclasses.make_dataclass("Frozen", ["epoch", "lag"], frozen=True)
    transform = lambda data: frozen(data.epoch, data.lag)  # noqa: E731
    assert len(list(NeighborLoader(server.connect(), [2], [7], transform=transform))) == 1


def test_a_pass_is_not_resumed_in_another_order(server):
    loader, resumed = (
        shoal.Loader(server.connect(), [], [5, 6, 7], sampler=order)
        for order in ([0, 1, 2], [2, 1, 0])
    )
    next(iter(loader))
    resumed.load_state_dict(loader.state_dict())
    with pytest.raises(shoal.InvalidArgument, match="another order"):
        list(resumed)


def test_padding_that_is_left_out_is_not_counted(server):
    options = {"batch_size": 8, "world_size": 2, "skip_unknown": True}
    loaders = [shoal.Loader(server.connect(), [], [999, 1, 2], rank=r, **options) for r in (0, 1)]
    scored = [it.n_id[: it.batch_size - it.padding].tolist() for (it,) in loaders]
    assert scored == [[2], [1]]


def test_the_users_data_does_not_replace_what_the_batch_has(servers):
    pairs = torch.tensor([[0, 1, 2, 3], [1, 2, 3, 0]])
    ring = Data(x=torch.rand(4, 2), edge_index=pairs, edge_attr=torch.ones(4, 1))
    data = Batch.from_data_list([ring, ring])
    graph = import_data(servers(1).up().address, data)
    seeds = torch.tensor([1, 5, 6])
    loader = NeighborLoader(data, [-1], seeds, graph=graph, batch_size=3, disjoint=True)
    graph.write(src=[3], dst=[1], e_id=[0], edge_attr=[[77.0]])
    (batch,) = loader
    assert batch.batch[:3].tolist() == [0, 1, 2]
    assert 77 in batch.edge_attr


@pytest.mark.parametrize("subgraph_type", ["directional", "bidirectional"])
def test_a_data_whose_edges_have_moved_gives_no_edge_anothers_attributes(servers, subgraph_type):
    pairs = torch.tensor([[0, 1, 1, 2, 2, 0], [1, 0, 2, 1, 0, 2]])
    data = Data(x=torch.rand(3, 2), edge_index=pairs, edge_y=pairs[0] * 10 + pairs[1])
    graph = import_data(servers(1).up().address, data)

    def batch_of(data):
        options = {"graph": graph, "batch_size": 3, "subgraph_type": subgraph_type}
        return next(iter(NeighborLoader(data, [-1], **options)))

    assert len(batch_of(data).edge_y) == 6
    flipped = Data(x=data.x, edge_index=pairs.flip(0), edge_y=pairs[1] * 10 + pairs[0])
    for moved in (data.sort(sort_by_row=False), flipped):
        with pytest.raises(shoal.InvalidArgument, match="not in the graph's order"):
            batch_of(moved)


def test_attributes_of_edges_are_refused_without_their_edge_index(servers):
    pairs = torch.tensor([[0, 1, 1, 2, 2, 0], [1, 0, 2, 1, 0, 2]])
    data = Data(x=torch.rand(3, 2), edge_index=pairs, edge_weight=pairs[0] * 10.0 + pairs[1])
    graph, moved = import_data(servers(1).up().address, data), data.sort(sort_by_row=False)
    del moved.edge_index
    with pytest.raises(shoal.InvalidArgument, match="keep edge_index"):
        next(iter(NeighborLoader(moved, [-1], graph=graph, batch_size=3)))
    del moved.edge_weight
    assert next(iter(NeighborLoader(moved, [-1], graph=graph, batch_size=3))).num_edges == 6


@pytest.mark.parametrize("kind", ["plain", "limited", "wrapped"])
def test_the_lag_counts_the_wait_for_another_rank(server, kind):
    waited, busy = job(server, f"a_wait_for_a_busy_rank_{kind}")
    assert waited["inputs"] + busy["inputs"] == [2, 3]
    if kind == "limited":
        assert waited["epoch"] >= busy["written"]
    elif waited["epoch"] < busy["written"]:
        assert waited["lag"] >= 6
        assert waited["warned"] or kind == "wrapped"


def test_ranks_whose_batches_pass_the_limit_in_turn_go_on(server):
    assert job(server, "batches_that_pass_the_limit_in_turn", 4) == [[0], [1], [2], [3]]
