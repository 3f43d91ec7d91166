"""Where loops start and what states hold, beside looks. Ranks that are given need no processes."""

import itertools
import pickle
import subprocess
import sys
from collections.abc import Iterable
from typing import Any

import pytest
from torch.utils.data import DistributedSampler, RandomSampler

import shoal
from cluster import ROOT
from shoal.torch import NeighborLoader

COUNT, STEPS = 80, 10


@pytest.fixture(params=[shoal.Loader, NeighborLoader])
def job(request, graph, reference):
    """Makes the loaders of all ranks of a job."""

    def make(ranks: int, **options: Any) -> list[Any]:
        options = {"batch_size": COUNT // STEPS // ranks, "world_size": ranks} | options
        options.setdefault("shuffle", "sampler" not in options)
        seeds = reference.ids[:COUNT]
        return [request.param(graph, [], seeds, rank=rank, **options) for rank in range(ranks)]

    return make


def take(batches: Iterable[Any], steps: int | None = None) -> list[int]:
    return [at for batch in itertools.islice(batches, steps) for at in batch.input_id.tolist()]


@pytest.mark.parametrize(
    "options",
    [{}, {"locality": True}, {"locality": "community"}, {"sampler": RandomSampler(range(COUNT))}],
)
def test_a_pass_only_orders_a_ranks_share(job, options):
    passes = [[take(loader) for _ in range(3)] for loader in job(4, **options)]
    for first, second, third in passes:
        assert first != second != third
        assert sorted(first) == sorted(second) == sorted(third)
    assert sorted(at for own in passes for at in own[0]) == list(range(COUNT))
    assert sorted(take(job(4, seed=1, **options)[0])) != sorted(passes[0][0])


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("done", [1, 6, STEPS - 2, STEPS - 1, STEPS])
def test_looks_leave_a_resumed_pass_alone(job, ranks, done):
    for is_kept in (False, True):
        saving, resumed = job(ranks)[0], job(ranks)[0]
        saving.set_epoch(3)
        take(batches := iter(saving), done)
        resumed.load_state_dict(saving.state_dict())
        looks = [iter(resumed) if is_kept else resumed for _ in range(2)]
        if take(looks[0], 1) and ranks == 1:
            with pytest.raises(shoal.InvalidArgument, match="load the state again"):
                resumed.set_epoch(3)
            resumed.load_state_dict(saving.state_dict())
        resumed.set_epoch(3)
        take(looks[1], 1)
        assert take(resumed) == take(batches)
        saving.set_epoch(4)
        resumed.set_epoch(4)
        assert take(resumed) == take(saving)


def resumed_at(job: Any, ranks: int, done: int) -> tuple[Any, list[int]]:
    """A loader that has loaded a state from pass 3, and the inputs that are left of that pass."""
    saving, resumed = job(ranks)[0], job(ranks)[0]
    saving.set_epoch(3)
    take(batches := iter(saving), done)
    resumed.load_state_dict(saving.state_dict())
    return resumed, take(batches)


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("steps", [2, 3])
def test_a_brief_loop_is_not_taken_for_a_look(job, ranks, steps):
    loader = job(ranks)[0]
    loader.set_epoch(0)
    first = take(loader, steps)
    with pytest.raises(shoal.InvalidArgument, match="set_epoch"):
        take(loader, steps)
    loader.set_epoch(0)
    assert take(loader, steps) == first
    for done in (1, STEPS - 3, STEPS - 1):
        loader, _ = resumed_at(job, ranks, done)
        take(loader, steps)
        with pytest.raises(shoal.InvalidArgument, match="load the state again"):
            loader.set_epoch(3)
        loader, _ = resumed_at(job, ranks, done)
        loader.set_epoch(3)
        take(loader, steps)
        with pytest.raises(shoal.InvalidArgument, match="set_epoch"):
            take(loader)
        loader.set_epoch(4)
        assert len(list(loader)) == STEPS


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_resumed_loop_that_has_ended_is_followed_by_the_next_pass(job, ranks):
    plain = job(ranks)[0]
    plain.set_epoch(4)
    following = take(plain)
    for done in range(1, STEPS + 1):
        loader, rest = resumed_at(job, ranks, done)
        assert [take(loader), take(loader)] == [rest, following]


@pytest.mark.parametrize("first", [5, None])
@pytest.mark.parametrize("steps", [1, 2, 3])
def test_a_kept_iterator_does_not_change_where_a_state_resumes(job, first, steps):
    (saving,), (resumed,) = job(1), job(1)
    take(_kept := iter(saving), first)
    take(batches := iter(saving), steps)
    resumed.load_state_dict(saving.state_dict())
    if first is None:
        assert take(resumed) == take(batches)
    else:
        with pytest.raises(shoal.InvalidArgument, match="set_epoch"):
            take(resumed)


@pytest.mark.parametrize("done", [1, 6, STEPS - 2, STEPS - 1])
def test_one_process_resumes_without_set_epoch(job, done):
    (saving,), (resumed,) = job(1), job(1)
    take(saving, 5)
    take(batches := iter(saving), done)
    resumed.load_state_dict(saving.state_dict())
    take(resumed, 1)
    assert [take(resumed), take(resumed)] == [take(batches), take(saving)]


def test_an_iterator_that_is_kept_for_examples_repeats_no_pass(job):
    (saving,), (resumed,) = job(1), job(1)
    examples, before = iter(saving), []
    for _ in range(6):
        next(examples)
        before.append(take(saving))
    resumed.load_state_dict(saving.state_dict())
    assert take(resumed) == take(saving) not in before
    next(examples)  # Now it might as well be a training loop, with evaluations inside.
    resumed.load_state_dict(saving.state_dict())
    with pytest.raises(shoal.InvalidArgument, match=r"set_epoch\(8\)"):
        take(resumed)


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_look_between_a_pass_and_its_checkpoint_costs_no_batch(job, ranks):
    saving, resumed = job(ranks)[0], job(ranks)[0]
    saving.set_epoch(0)
    take(saving)
    take(saving, 1)
    resumed.load_state_dict(saving.state_dict())
    resumed.set_epoch(1)
    assert len(take(resumed)) == COUNT // ranks


def test_a_state_that_fits_two_loops_is_not_resumed(job):
    (saving,), (resumed,) = job(1), job(1)
    take(first := iter(saving), 5)
    take(second := iter(saving), 6)
    next(first)
    resumed.load_state_dict(saving.state_dict())
    with pytest.raises(shoal.InvalidArgument, match=r"set_epoch\(2\)"):
        take(resumed)
    resumed.set_epoch(2)
    assert take(resumed) == take(saving) not in (take(first), take(second))


def test_ranks_that_count_their_own_passes_save_only_between_them(job):
    loader = job(2)[0]
    for _ in loader:
        with pytest.raises(shoal.InvalidArgument, match="set_epoch"):
            loader.state_dict()
    assert loader.state_dict()["pass"] == 1


def test_ranks_that_look_into_a_resumed_pass_need_set_epoch(job):
    saving, resumed = job(2)
    saving.set_epoch(0)
    take(saving, 5)
    resumed.load_state_dict(saving.state_dict())
    take(resumed, 1)
    with pytest.raises(shoal.InvalidArgument, match="set_epoch"):
        take(resumed)


def test_ranks_whose_sampler_draws_a_subset_stay_in_one_pass(job):
    first, second = job(2, sampler=RandomSampler(range(COUNT), num_samples=COUNT // 2))
    for _ in range(3):
        take(first, 1)
        assert len({*take(first), *take(second)}) == COUNT // 2
    take(first, 2)
    with pytest.raises(shoal.InvalidArgument, match="unfinished"):
        take(first, 2)


def test_a_script_that_trains_on_looks_is_not_given_one_batch_for_ever(job):
    alone, of_two = job(1)[0], job(2)[0]
    alone.set_epoch(0)
    of_two.set_epoch(0)
    assert len({tuple(take(alone, 1)) for _ in range(20)}) >= 15
    with pytest.raises(shoal.InvalidArgument, match="set_epoch"):
        [take(of_two, 1) for _ in range(20)]


def test_an_earlier_releases_state_loads_unless_its_shares_were_others(job):
    for ranks, number, steps, is_refused in [
        (2, 1, 5, 1),
        (2, 0, 5, 0),
        (2, 1, 0, 0),
        (1, 1, 5, 0),
    ]:
        loader = job(ranks)[0]
        loader.set_epoch(number)
        take(loader, steps)
        old = loader.state_dict() | {"version": 1}
        del old["is_sure"]
        if is_refused:
            with pytest.raises(shoal.InvalidArgument, match="earlier release"):
                loader.load_state_dict(old)
        else:
            loader.load_state_dict(old)
            assert len(list(loader)) == STEPS - steps


def test_a_distributed_samplers_share_is_not_split_again(job):
    shares = [take(job(2, sampler=DistributedSampler(range(COUNT), 2, r))[r]) for r in range(2)]
    assert sorted(shares[0] + shares[1]) == list(range(COUNT))


def test_a_loader_that_has_been_used_can_be_pickled(job):
    (loader,) = job(1)
    take(loader, 5)
    assert take(pickle.loads(pickle.dumps(loader))) == take(loader)


def test_importing_starts_no_thread():
    program = "import shoal.torch, threading; assert threading.active_count() == 1"
    subprocess.run([sys.executable, "-c", program], check=True)


@pytest.mark.parametrize(
    ("mode", "ranks", "seeds"),
    [("ordinary", "3", range(30)), ("hostile", "2", range(30)), ("several", "3", range(1, 5))],
)
def test_random_scripts_on_real_ranks(mode, ranks, seeds):
    fuzz = [
        sys.executable,
        ROOT / "python/tests/fuzz_ranks/fuzz.py",
        mode,
        "--ranks",
        ranks,
        f"--first={seeds.start}",
        f"--count={len(seeds)}",
    ]
    output = subprocess.run(fuzz, stdout=subprocess.PIPE, text=True, check=True).stdout
    assert " ok" in output
    assert mode == "hostile" or "REFUSED" not in output
