"""One rank of the jobs in test_shares.py. It runs one case, and prints what it saw."""

import itertools
import json
import os
import random
import signal
import sys
import time
import warnings
from contextlib import suppress

import numpy as np
import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

import shoal
from shoal import _lag
from shoal.torch import NeighborLoader, _presence, _ranks, distributed, in_step

COUNT, BATCH, MISSING = 120, 5, 5000
address, port, rank, ranks, case = sys.argv[1:]
rank, ranks = int(rank), int(ranks)
graph = shoal.connect(address, timeout=60)
SILENT_SECONDS = _presence.SILENT_SECONDS
_presence.SILENT_SECONDS = 600  # On a busy machine, a rank may be silent for long.


def loader_of(seeds=None, **options):
    seeds = np.arange(COUNT) if seeds is None else seeds
    return NeighborLoader(graph, [2], seeds, **{"batch_size": BATCH, **options})


def train(batches):
    """The inputs of each step. The ranks meet after each, as in training."""
    steps = []
    for data in batches:
        steps.append(data.input_id[: data.batch_size - data.padding].tolist())
        dist.barrier()
    return steps


def fit(loader, group=None, after_step=lambda _: None, passes=2):
    """The inputs of each step of each pass, in which a model is trained."""
    model, seen = DistributedDataParallel(torch.nn.Linear(4, 1), process_group=group), []
    for _ in range(passes):
        seen.append([])
        for step, data in enumerate(loader):
            model(data.x.float()).sum().backward()
            seen[-1].append(data.input_id.tolist())
            after_step(step)
    return seen


def fails_once(at_input):
    """A transform that fails the first time that it meets an input."""
    failures = [MemoryError("a bad batch")]

    def transform(data):
        if at_input in data.input_id and failures:
            raise failures.pop()
        return data

    return transform


def one_after_another(make, change):
    """Has the first rank call `make` before it changes the graph, and the others afterwards."""
    if rank == 0:
        made = make()
        change()
    dist.barrier()
    assert graph.num_nodes  # Asking the catalog makes this rank's reads show the change.
    return made if rank == 0 else make()


def a_look_at_one_batch():
    loader, passes = loader_of(shuffle=True), []
    for _ in range(2):
        if rank == 0:
            next(iter(loader))
        passes.append(train(loader))
    return passes


def a_look_in_step_with_given_ranks():
    loader = loader_of(shuffle=True, rank=rank, world_size=ranks)
    if rank == 0:
        next(iter(loader))
    return [train(in_step(loader)) for _ in range(2)]


def a_look_of_one_rank_within_a_pass():
    loader = loader_of(shuffle=True)

    def look(step):
        if step == 3 and rank == 0:
            next(iter(loader))
        assert loader.state_dict()["batch"] == step + 1

    def one_pass(number):
        loader.set_epoch(number)
        return fit(loader, after_step=look, passes=1)[0]

    return [one_pass(0), one_pass(1)]


def a_look_of_all_ranks_within_a_pass():
    loader = loader_of(shuffle=True)

    def look(step):
        if step == 3:
            time.sleep(rank)  # The last rank is back in the pass before the first has seen it look.
            next(iter(loader))

    return fit(loader, after_step=look, passes=3)


def a_look_before_training_and_in_its_first_step():
    loader, steps = loader_of(shuffle=True), []
    if rank == 0:
        next(iter(loader))
    dist.barrier()
    for data in loader:
        if not steps:
            next(iter(loader))
        steps.append(data.input_id.tolist())
        dist.barrier()
    return [steps, train(loader)]


def a_look_before_a_resumed_pass():
    loader = loader_of()
    first, state = train(itertools.islice(loader, 5)), loader.state_dict()
    loader = loader_of()
    loader.load_state_dict(state)
    if rank == 0:
        next(iter(loader))
    loader.set_epoch(0)
    return [first + fit(loader, passes=1)[0]]


def a_look_at_the_only_batch():
    loader = loader_of(shuffle=True, batch_size=COUNT)
    if rank == 0:
        next(iter(loader))
    return fit(loader, passes=3)


def a_look_at_the_last_batch_of_a_resumed_pass():
    loader = loader_of()
    first, state = train(itertools.islice(loader, len(loader) - 1)), loader.state_dict()
    loader = loader_of()
    loader.load_state_dict(state)
    if rank == 0:
        next(iter(loader))
    loader.set_epoch(0)
    return [first + fit(loader, passes=1)[0]]


def a_look_before_set_epoch_resumes_a_pass():
    loader = loader_of(shuffle=True)
    loader.set_epoch(0)
    first, state = train(itertools.islice(loader, 5)), loader.state_dict()
    loader.load_state_dict(state)
    if rank == 0:
        next(iter(loader))
    loader.set_epoch(0)
    resumed = [data.input_id.tolist() for data in loader]
    loader.set_epoch(0)
    return [first + resumed, train(loader)]


def a_look_before_training_in_another_group():
    loader, group = loader_of(shuffle=True), dist.new_group()
    if rank == 0:
        next(iter(loader))
    return fit(loader, group)


def a_long_pause_after_half_a_pass():
    loader = loader_of(shuffle=True)
    train(itertools.islice(loader, 5))
    _ranks.PATIENCE_SECONDS, patience = 1, _ranks.PATIENCE_SECONDS
    time.sleep(3 if rank == 0 else 0)
    batches = iter(loader)
    first = train(itertools.islice(batches, 1))
    _ranks.PATIENCE_SECONDS = patience
    return [first + train(batches)]


def a_pause_after_sends_to_the_first_rank():
    dist.monitored_barrier()  # The first rank's count of collectives is now higher for good.
    loader = loader_of(shuffle=True)
    if rank == 0:
        next(iter(loader))
    first = train(loader)
    train(itertools.islice(loader, 5))
    time.sleep(6 if rank == 0 else 0)
    return [first, train(loader)]


def given_ranks_in_forked_workers():
    class Shares(torch.utils.data.IterableDataset):
        def __iter__(self):
            share = {"rank": 4 * rank + torch.utils.data.get_worker_info().id}
            for data in loader_of(shuffle=True, world_size=4 * ranks, **share):
                yield data.input_id.tolist()

    options = {"num_workers": 4, "batch_size": None, "multiprocessing_context": "fork"}
    passes = [list(torch.utils.data.DataLoader(Shares(), **options)) for _ in range(2)]
    # The workers share their rank's connection to the store, and so must not use it.
    assert not _presence.store().check([_presence._key(rank)])
    return passes


def refusal_of_a_lone_pass(loader):
    try:
        if rank == 0:
            list(loader)
    except shoal.InvalidArgument as error:
        return str(error)


def a_whole_loop_of_one_rank():
    loader = loader_of(shuffle=True)
    first = train(loader)
    return refusal_of_a_lone_pass(loader), [first, train(loader)]


def a_whole_loop_of_one_rank_while_the_other_waits(steps_before=None):
    loader = loader_of()
    train(itertools.islice(loader, steps_before))
    dist.barrier()
    refusal = refusal_of_a_lone_pass(loader)
    dist.barrier()
    passes = [train(loader), train(loader)]
    dist.barrier()
    return refusal, passes


def a_whole_loop_of_one_rank_after_a_short_one_of_all():
    return a_whole_loop_of_one_rank_while_the_other_waits(steps_before=2)


def a_pass_without_collectives_after_a_whole_loop_of_one_rank():
    loader = loader_of()
    refusal, first = refusal_of_a_lone_pass(loader), train(loader)
    time.sleep(5 if rank == 0 else 0)
    second = [data.input_id.tolist() for data in loader]
    dist.barrier()
    return refusal, [first, second]


def a_rank_that_is_silent_between_passes():
    loader = loader_of()
    first = train(loader)
    if rank == 0:
        _presence.SILENT_SECONDS = 0
    else:
        time.sleep(5)
    second = [data.input_id.tolist() for data in loader]
    dist.barrier()
    return [first, second]


def all_ranks_leave_a_pass():
    loader = loader_of(shuffle=True)
    return [next(iter(loader)).input_id.tolist() for _ in range(2)]


def a_late_rank_keeps_the_iterator_of_a_pass_that_all_leave():
    loader, kept, loops = loader_of(shuffle=True), [], []
    for turn in range(3):
        time.sleep(0.5 if turn == rank == 1 else 0)
        batches = iter(loader)
        loops.append([data.input_id.tolist() for data in itertools.islice(batches, 2)])
        if rank == 1 and turn == 0:
            kept.append(batches)
        del batches
    return loops


def set_epoch_after_two_loops_that_all_leave():
    """Rank 1 keeps its first iterator, and is late for the second loop."""
    loader, kept, loops = loader_of(shuffle=True), [], []
    for turn in range(2):
        time.sleep(1.5 if turn == rank == 1 else 0)
        kept.append(iter(loader))
        loops.append([data.input_id.tolist() for data in itertools.islice(kept[-1], 2)])
        if (rank, turn) != (1, 0):
            kept.pop()
    loader.set_epoch(5)
    return [*loops, [data.input_id.tolist() for data in loader]]


def a_look_that_one_rank_undoes():
    loader = loader_of(shuffle=True)
    state = loader.state_dict()
    if rank == 0:
        next(iter(loader))
        loader.load_state_dict(state)
    passes = [[data.input_id.tolist() for data in loader] for _ in range(3)]
    dist.barrier()
    return [*passes, train(loader), train(loader)]


def a_first_loop_from_another_line():
    """As under a profiler that only rank 0 runs."""
    loader = loader_of(shuffle=True)

    def loop():
        return train(itertools.islice(loader, 3))

    def profiled():
        return loop()

    return [run() for run in (profiled if rank == 0 else loop, loop, loop)]


def two_loops_at_once_under_one_ranks_progress_bar():
    def progress_bar(steps):
        yield from steps

    loader, loops = loader_of(shuffle=True), []
    for _ in range(2):
        pairs = zip(loader, loader, strict=False)
        sides = zip(*(progress_bar(pairs) if rank == 0 else pairs), strict=True)
        loops += [[data.input_id.tolist() for data in side] for side in sides]
    return loops


def rounds_in_which_one_rank_takes_one_batch():
    loader, loops = loader_of(shuffle=True), []
    for _ in range(4):
        batches = itertools.islice(loader, 1 if rank else 3)
        loops.append([data.input_id.tolist() for data in batches])
        del batches
        dist.barrier()
    return loops


def state_after_a_last_step():
    loader = loader_of(shuffle=True)
    loader.set_epoch(0)
    return [loader.state_dict() for _ in loader][-1]


def a_state_that_one_rank_loads_and_broadcasts():
    states, loader = [state_after_a_last_step()], loader_of(shuffle=True)
    if rank == 0:
        loader.load_state_dict(states[0])
        states = [loader.state_dict()]
    dist.broadcast_object_list(states)
    loader.load_state_dict(states[0])
    return lengths_of_three_passes(loader)


def a_look_at_an_empty_resumed_pass():
    loader = loader_of(shuffle=True)
    loader.load_state_dict(state_after_a_last_step())
    if rank == 0:
        next(iter(loader), None)
    return lengths_of_three_passes(loader)


def lengths_of_three_passes(loader):
    lengths = []
    for number in range(3):
        loader.set_epoch(number)
        lengths.append(len(train(loader)))
    return lengths


def a_distributed_sampler_over_repeated_seeds():
    sampler = torch.utils.data.DistributedSampler(range(COUNT))
    return [train(loader_of(np.arange(COUNT) % distinct, sampler=sampler)) for distinct in (1, 10)]


def a_kept_look_and_another_ranks_look_in_the_first_step():
    loader, steps = loader_of(shuffle=True), []
    if rank == 0:
        next(_kept := iter(loader))
    for data in loader:
        if rank == 1 and not steps:
            next(iter(loader))
        steps.append(data.input_id.tolist())
        dist.barrier()
    return [steps]


def nodes_written_between_the_ranks():
    def create(first):
        return lambda: graph.write(ids=np.arange(first, first + 30), x=np.ones((30, 4), "f4"))

    listed = one_after_another(
        lambda: NeighborLoader(graph, [2], batch_size=BATCH, shuffle=True), create(COUNT)
    )
    passes = [train(listed)]
    placed = one_after_another(
        lambda: loader_of(np.arange(COUNT + 60), locality=True, skip_unknown=True),
        create(COUNT + 30),
    )
    return [*passes, train(placed)]


def the_same_seeds_at_other_times():
    timed = shoal.connect(address, graph="timed")
    return train(NeighborLoader(timed, [2], np.arange(COUNT), input_time=5 + rank))


def resumed_after_an_error():
    seeds, steps = np.arange(COUNT), []
    seeds[61] = MISSING
    loader = loader_of(seeds)
    try:
        for data in in_step(loader):
            steps.append(data.input_id.tolist())
    except shoal.UnknownNode:
        state = [loader.state_dict()]
    dist.broadcast_object_list(state, 0)
    graph.write(ids=[MISSING], x=np.ones((1, 4), "f4"))
    loader = loader_of(seeds)
    loader.load_state_dict(state[0])
    return [steps + train(in_step(loader))]


def balanced_again_after_an_error():
    loader = loader_of(balance=True, transform=fails_once(COUNT - 1), batch_size=2)
    # The ranks come to different sizes, unless they agree through the same keys.
    sizes = loader._ready().plan.job.balance._balancer
    for _ in range(20):
        sizes.observe([(2, 1.0 + 9 * (other == rank), 0.0) for other in range(ranks)])
    state = loader.state_dict()
    with suppress(MemoryError):
        list(loader)
    dist.barrier()
    loader.load_state_dict(state)
    return [train(loader)]


def an_error_in_the_first_batch():
    class Failing(list):
        def __iter__(self):
            if rank == 1:
                raise ValueError("no batches")
            return super().__iter__()

    return train(in_step(Failing()))


def a_sampler_that_only_one_rank_has_advanced(count=COUNT):
    class Shuffler:
        rng = np.random.default_rng(0)

        def __len__(self):
            return count

        def __iter__(self):
            return iter(self.rng.permutation(COUNT)[:count])

    loader = loader_of(sampler=Shuffler())
    if rank == 0:
        iter(loader)
    return [train(loader)]


def a_subset_that_only_one_rank_has_advanced():
    return a_sampler_that_only_one_rank_has_advanced(COUNT // 2)


def a_loader_of_one_rank_beside_given_ranks():
    train(loader_of(rank=rank, world_size=ranks))
    return a_loader_of_one_rank_and_no_other(silence=600)


def a_loader_of_one_rank_and_no_other(silence=SILENT_SECONDS):
    _presence.SILENT_SECONDS = silence
    return [[data.input_id.tolist() for data in loader_of()] if rank == 0 else []]


def a_loader_of_one_rank_while_the_other_waits_in_the_store():
    train(loader_of())
    passes = a_loader_of_one_rank_and_no_other(silence=600)
    dist.new_group()
    return passes


def a_loader_that_one_rank_uses_before_the_other_makes_it():
    train(loader_of(batch_size=COUNT))
    a_loader_of_one_rank_and_no_other(silence=600)
    dist.barrier()
    return rank and train(loader_of())


def a_loader_of_one_rank_while_the_other_waits_as_for_its_gpu():
    train(loader_of(batch_size=COUNT))
    _presence.SILENT_SECONDS = 5
    try:
        return rank or len(loader_of())
    finally:
        dist.barrier(async_op=True).wait()


def loaders_in_another_order():
    sizes = [4, 5, 10][:: 1 - 2 * (rank % 2)]
    extra = loader_of(np.arange(7)) if rank == 0 else None
    loaders = {size: loader_of(batch_size=size) for size in sizes}
    passes = [train(loaders[size]) for size in sorted(sizes)]
    assert extra is None or len(list(extra)) == 2
    return passes


def loaders_from_before_the_group_in_another_order_of_use():
    dist.destroy_process_group()
    first, second = loader_of(), loader_of(np.arange(20))
    join("second")
    assert rank or len(second) == 2
    return [train(first)]


def own_seeds_beside_a_loader_of_one_rank():
    """As in PyG's examples, but rank 0 evaluates first, and the ranks load one state."""
    own = loader_of(np.arange(rank, COUNT, ranks))
    assert rank or len(list(loader_of(np.arange(0, COUNT, 4)))) == 6
    dist.barrier()
    states = [own.state_dict()]
    dist.broadcast_object_list(states)
    own.load_state_dict(states[0])
    return [[[ranks * at + rank for at in step] for step in train(own)], train(loader_of())]


def a_loader_of_one_rank_while_the_other_ends_a_pass():
    steps = []
    for data in (loader := loader_of()):
        steps.append(data.input_id.tolist())
        dist.barrier()
        if rank == 0 and len(steps) == len(loader) - 1:
            assert len(loader_of(np.arange(10))) == 2
    return [steps]


def a_new_loader_right_after_a_refused_pass():
    refusal_of_a_lone_pass(loader_of(batch_size=10))
    dist.barrier()
    time.sleep(0.5 if rank == 0 else 0)
    return [train(loader_of())]


def parts_that_go_round():
    parts = [np.arange((rank + number) % ranks, COUNT, ranks) for number in range(5)]
    loaders = (loader_of(part, rank=0, world_size=1) for part in parts)
    return [[it.n_id[: it.batch_size].tolist() for it in loader] for loader in loaders]


def two_parts_in_turn(choose):
    outcomes = []
    for number in range(2):
        try:
            loader = loader_of(np.arange(choose(number), COUNT, 2 * ranks), seed=number)
            outcomes.append(sum(it.batch_size for it in loader))
        except shoal.InvalidArgument as error:
            outcomes.append(str(error))
    dist.barrier()
    return outcomes


def splits_in_another_order():
    return two_parts_in_turn(lambda number: (rank + number) % ranks)


def one_rank_takes_anothers_part():
    return two_parts_in_turn(lambda number: rank + number * (1 if rank == 0 else ranks))


def the_same_parts_twice():
    return two_parts_in_turn(lambda _: rank)


def own_parts_beside_unused_shared_ones():
    parts = [np.arange(it, COUNT, ranks) for it in range(ranks)]
    shared = [loader_of(it) for it in parts]
    own = [it.n_id[: it.batch_size].tolist() for it in loader_of(parts[rank])]
    return [own, [it.n_id[: it.batch_size].tolist() for part in shared for it in part]]


def parts_in_advance(make_first):
    """Every rank has a loader for each part, and begins to train on its own."""
    order = [(make_first + at) % ranks for at in range(ranks)]
    loaders = {it: loader_of(np.arange(it, COUNT, ranks), batch_size=2) for it in order}
    loop, outcomes = iter(loaders[rank]), []
    for _ in range(5):
        try:
            outcomes.append(next(loop).batch_size)
        except shoal.InvalidArgument as error:
            outcomes.append(str(error))
        dist.barrier()
    return outcomes


def parts_in_advance_in_one_order():
    return parts_in_advance(0)


def parts_in_advance_in_order_of_use():
    return parts_in_advance(rank)


def parts_in_advance_that_all_ranks_share():
    loaders = [loader_of(np.arange(it, COUNT, 2)) for it in range(2)]
    assert rank or len(list(itertools.islice(loaders[1], 5))) == 5
    dist.barrier()
    time.sleep(2 * (rank == 0))
    return [[it.n_id[: it.batch_size].tolist() for loader in loaders for it in loader]]


def a_lone_loader_while_the_other_rank_waits_at_the_next():
    assert rank or len(list(loader_of(np.arange(5)))) == 1
    loader, _ = loader_of(np.arange(5, COUNT)), loader_of(np.arange(10))
    return len(loader)


def the_length_of_a_part_on_one_rank_before_a_shared_loader():
    part = loader_of(np.arange(rank, 20, ranks))
    assert rank or len(part) == 2
    return [train(loader_of())]


def passes_over_different_loaders():
    loaders = [loader_of(batch_size=size) for size in (5, 10)]
    return len(list(loaders[rank]))


def turns(**options):
    loader, steps = loader_of(**options), []
    for turn in range(ranks):
        try:
            steps = [data.input_id.tolist() for data in loader] if turn == rank else steps
        except shoal.InvalidArgument as error:
            steps = str(error)
        dist.barrier()
    return [steps]


def turns_with_given_ranks():
    return turns(rank=rank, world_size=ranks)


def all_nodes_resumed_twice_after_new_ones():
    steps, state = [], None
    for first, new, limit in [(COUNT, 1, 3), (COUNT + 1, 4, 2), (COUNT + 5, 3, None)]:
        graph.write(ids=np.arange(first, first + new), x=np.ones((new, 4), "f4"))
        loader = NeighborLoader(graph, [], batch_size=BATCH, shuffle=True, locality=True)
        if state:
            loader.load_state_dict(state)
        steps += train(itertools.islice(in_step(loader), limit))
        state = loader.state_dict()
    assert len(steps) == len(loader)
    return steps


def erasures_between_starts_and_resumes():
    """The nodes of a pass over a pin, and of one over the live graph. Each start loses a node."""
    erased, passes = iter(range(COUNT)), []
    options = {"batch_size": BATCH, "shuffle": True, "locality": True, "allow_erased": True}
    if rank == 0:
        graph.snapshot().pin("run")
    dist.barrier()
    for reader in graph.snapshot("run"), graph:
        nodes, state = [], None
        for limit in 2, 2, None:
            for turn in range(ranks):
                node = next(erased)
                if turn == rank:
                    graph.erase([node], wait=False)
                    loader = NeighborLoader(reader, [2], **options)
                dist.barrier()
            if state:
                loader.load_state_dict(state)
            for data in itertools.islice(in_step(loader), limit):
                nodes += data.n_id[: data.batch_size - data.padding].tolist()
            state = loader.state_dict()
        passes.append(nodes)
    return passes


def all_nodes_long_after_they_were_listed(is_measured_early=False):
    loader = one_after_another(
        lambda: NeighborLoader(graph, [2], batch_size=BATCH, shuffle=True),
        lambda: graph.write(src=[COUNT], dst=[COUNT + 1], create_missing=True),
    )
    if is_measured_early and rank == 0:
        len(loader)
    dist.barrier()
    listed = graph.write(src=[COUNT + 2], dst=[COUNT + 3], create_missing=True).epoch
    with suppress(shoal.EpochExpired):
        while list(graph.snapshot(listed).ids()):
            graph.write(src=[1], dst=[2])
            time.sleep(0.2)
    dist.barrier()
    return [train(loader)]


def all_nodes_long_after_one_rank_has_counted_them():
    return all_nodes_long_after_they_were_listed(is_measured_early=True)


def a_rank_that_is_slow_to_start():
    time.sleep(8 * rank)
    return [train(loader_of())]


def a_wait_for_a_busy_rank(wrap=lambda loader: loader, **options):
    """Rank 0 has its second batch, and waits while rank 1 writes and then stays busy for 6 s."""
    reader = shoal.connect(address, timeout=60, **options)
    batches, written = iter(in_step(wrap(NeighborLoader(reader, [2], np.arange(4))))), None
    next(batches)
    if rank == 1:
        time.sleep(1)
        written = graph.write(src=[1], dst=[2]).epoch
        time.sleep(6)
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        data = next(batches)
    warned = any(it.category is shoal.LagWarning for it in caught)
    seen = {"epoch": data.epoch, "lag": data.lag, "warned": warned, "written": written}
    return seen | {"inputs": data.input_id.tolist()}


def a_wait_for_a_busy_rank_plain():
    return a_wait_for_a_busy_rank()


def a_wait_for_a_busy_rank_limited():
    return a_wait_for_a_busy_rank(max_lag=5.5)


def a_wait_for_a_busy_rank_wrapped():
    return a_wait_for_a_busy_rank(lambda loader: (data for data in loader))


def batches_that_pass_the_limit_in_turn():
    """On a clock that stands still between meetings, one more rank is too stale after each."""
    meetings, meet = [], distributed._Together._meet
    distributed._Together._meet = lambda *given: (meet(*given), meetings.append(None))[0]
    _lag._now = lambda: 100.0 * len(meetings)
    _lag.Read.of = lambda epoch, _: _lag.Read(epoch, _lag._now() if meetings else 100 * rank - 950)
    reader = shoal.connect(address, timeout=60, max_lag=1000)
    return next(iter(in_step(NeighborLoader(reader, [2], np.arange(ranks))))).input_id.tolist()


def random_mishaps():
    """Passes with errors at any step, extra loops, writes, and resumes from any rank's state."""
    passes = []
    for seed in range(12):
        choose = random.Random(seed)  # Every rank makes the same choices.
        options = {name: choose.random() < 0.5 for name in ("shuffle", "locality", "balance")}
        options["transform"] = fails_once(choose.randrange(COUNT))
        loader = loader_of(**options)
        for _ in range(2):
            if choose.randrange(2 * ranks) == rank:
                with suppress(MemoryError):
                    next(iter(loader))
            batches, steps = iter(in_step(loader)), []
            while True:
                try:
                    steps.append(next(batches).input_id.tolist())
                except StopIteration:
                    break
                except MemoryError:
                    pass
                if choose.randrange(4 * ranks) == rank:
                    graph.write(src=[1], dst=[2])
                if choose.random() < 0.2:
                    state = [loader.state_dict()]
                    dist.broadcast_object_list(state, choose.randrange(ranks))
                    loader = loader_of(**options) if choose.random() < 0.5 else loader
                    loader.load_state_dict(state[0])
                    batches = iter(in_step(loader))
            passes.append(steps)
    return passes


def two_process_groups():
    loader = loader_of()
    first = train(loader)
    dist.destroy_process_group()
    join("second")
    return [first, train(loader)]


def a_store_that_outlives_the_ranks():
    """As after a restart, the store holds a loader that only the first rank had made."""
    train(loader_of())
    if rank == 0:
        loader_of(np.arange(10))
    dist.barrier()
    _presence.Presence.current()._end()
    _presence.Presence._current = None
    dist.barrier()
    time.sleep(rank)
    return [train(loader_of())]


def join(name):
    prefixed = dist.PrefixStore(name, store)
    dist.init_process_group("gloo", store=prefixed, world_size=ranks, rank=rank)
    # A rank that left the group at once would fail another that is still connecting to it.
    prefixed.set(f"joined/{rank}", "")
    prefixed.wait([f"joined/{other}" for other in range(ranks)])


store = dist.TCPStore("127.0.0.1", int(port), ranks, is_master=rank == 0)
signal.alarm(120)  # A hang ends the rank.
join("first")
try:
    seen = globals()[case]()
except (shoal.Error, ValueError) as error:
    seen = str(error)
print(json.dumps(seen), flush=True)
dist.barrier()
os._exit(0)
