"""One rank of the jobs in test_balance.py. It runs the named cases, and prints what it saw."""

import gc
import json
import os
import signal
import sys
import time
import warnings

import psutil
import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel
from torch_geometric.nn import GraphSAGE

import shoal
from shoal._plan import Timing
from shoal.torch import LinkNeighborLoader, NeighborLoader, _balance, _presence

RANKS, BATCH, SLOW = 3, 8, 1
address, port, rank, *cases = sys.argv[1:]
rank, graph = int(rank), shoal.connect(address, timeout=60)
ids = torch.tensor(json.loads(os.environ["IDS"]))
_presence.SILENT_SECONDS = 600  # On a busy machine, a rank may be silent for long.


def report_times(seconds_per_seed):
    """Has this rank report these times in place of the real ones, which depend on the machine."""

    def report(sizes, step, size, timing):
        made_up = timing._replace(fetching=size * seconds_per_seed, training=None)
        real_report(sizes, step, size, made_up)

    _balance.Sizes.report = report


real_report = _balance.Sizes.report


def nodes(count=None, **options):
    options = {"batch_size": BATCH, "shuffle": True, "balance": True, "prefetch": 2} | options
    return NeighborLoader(graph, [-1, -1], ids[:count], **options)


def steps(loader, most=None):
    """Each step's inputs, padding and scale. The ranks meet after each, as in training."""
    found = []
    for data in loader:
        found.append([data.input_id.tolist(), data.padding, data.loss_scale])
        dist.barrier()
        if len(found) == most:
            return found
    assert len(found) == len(loader) or most == "rest"
    return found


def beside_even(make):
    """Two passes, and the same two with equal batches."""
    balanced, even = make(balance=True), make(balance=False)
    return [steps(balanced) + steps(balanced), steps(even) + steps(even)]


def variants():
    report_times(1.0 if rank == SLOW else 0.1)
    pairs = torch.stack([ids, ids.flip(0)])
    links = {"batch_size": BATCH, "shuffle": True, "neg_sampling_ratio": 1, "negatives": ids}
    return {
        "nodes": beside_even(nodes),
        "locality": beside_even(lambda **how: nodes(locality=True, **how)),
        "community": beside_even(lambda **how: nodes(locality="community", **how)),
        "links": beside_even(lambda **how: LinkNeighborLoader(graph, [2], pairs, **links, **how)),
        "one seed over": beside_even(lambda **how: nodes(20 * RANKS * BATCH + 1, **how)),
        "one seed short": beside_even(lambda **how: nodes(20 * RANKS * BATCH - 1, **how)),
    }


def settling():
    """The sizes of the first steps, if those are short and if they are long."""

    def report(sizes, step, size, _):
        fetching = size * (1.0 if rank == SLOW else 0.1)
        real_report(sizes, step, size, Timing(fetching, waiting, None))
        sizes._balance.thread.submit(int).result()  # So the report is in before the barrier.

    _balance.Sizes.report, found = report, []
    for waiting in (0.0, 1.0):  # noqa: B007
        found.append([len(inputs) for inputs, *_ in steps(nodes())[:5]])
    return found


def times():
    """Each seed keeps its own time, on whichever rank it ends up."""
    report_times(1.0 if rank == SLOW else 0.1)
    timed = shoal.connect(os.environ["TIMED"], timeout=60)
    seeds, given = torch.arange(600) % 2, torch.arange(600)
    loader = NeighborLoader(timed, [-1], seeds, given, batch_size=BATCH, balance=True)
    found = []
    for data in loader:
        assert torch.equal(data.seed_time, given[data.input_id])
        assert data.num_edges == (data.seed_time + 1).sum()
        found.append(data.input_id.tolist())
        dist.barrier()
    return found


def resumed():
    report_times(1.0 if rank == SLOW else 0.1)
    loader = nodes(locality=True)
    before = steps(loader, 15)
    states = [loader.state_dict()]
    dist.broadcast_object_list(states, src=SLOW)
    loader = nodes(locality=True)
    loader.load_state_dict(states[0])
    iter(loader)  # Lightning makes one that it never reads.
    return before + steps(loader, "rest")


def repeated():
    """The same pass again and again, after one rank alone has looked at its start."""
    report_times(1.0 if rank == SLOW else 0.1)
    loader, passes = nodes(), []
    if rank == 0:
        list(zip(range(8), loader, strict=False))
    for _ in range(3):
        loader.set_epoch(0)
        passes.append(steps(loader))
    return passes


def keys():
    """The number of keys in the store after each pass."""
    report_times(0.1)
    loader, counts = nodes(), []
    for _ in range(6):
        steps(loader)
        counts.append(_presence.store().num_keys())
        dist.barrier()
    return counts


def gradients():
    """For each step: the batch's size, and how far its gradient is from that of equal batches."""
    report_times(1.0 if rank == SLOW else 0.1)
    torch.manual_seed(0)
    model = DistributedDataParallel(GraphSAGE(graph.dim, 8, 2, 1).double())

    def gradient(data, scale):
        model.zero_grad()
        x = data.x.double().nan_to_num(0, 0, 0).clamp(-3, 3)
        out = model(x, data.edge_index)[: data.batch_size, 0]
        ((out - data.input_id % 3).square().mean() * scale).backward()
        return torch.cat([parameter.grad.flatten() for parameter in model.parameters()])

    found, count = [], 20 * RANKS * BATCH + 2 * RANKS
    for data, even in zip(nodes(count), nodes(count, balance=False), strict=True):
        right = gradient(even, 1)
        errors = [(gradient(data, scale) - right).norm() for scale in (data.loss_scale, 1)]
        found.append([data.batch_size, *(float(error / right.norm()) for error in errors)])
    return found


def refused():
    found = []
    for loader in (
        nodes(rank=0, world_size=2),
        NeighborLoader(graph, [], ids[rank::3], balance=True),
    ):
        try:
            len(loader)
        except shoal.InvalidArgument as error:
            found.append(str(error))
    return found


def measured():
    """A pass with the real times, and the loader's stats once they cover it on all ranks."""
    _balance.Sizes.report = real_report
    loader = nodes(20 * RANKS * BATCH)
    found = steps(loader)
    own = [None] * RANKS
    dist.all_gather_object(own, loader.stats["own"])
    mean = sum(it["fetch_ms"] for it in own) / RANKS
    while abs(loader.stats["mean"]["fetch_ms"] - mean) > 1e-6:
        time.sleep(0.1)
    stats = loader.stats
    dist.barrier()
    return found, own, stats


def stalled():
    """One rank stops until the others have had the whole pass. Rank 0 then wakes it."""
    report_times(0.1)
    loader, found, pids = nodes(), [], [None] * RANKS
    dist.all_gather_object(pids, os.getpid())
    for data in loader:
        found.append([data.input_id.tolist(), data.padding, data.loss_scale])
        if len(found) == 1:
            dist.barrier()
            if rank == SLOW:
                os.kill(os.getpid(), signal.SIGSTOP)
            while psutil.Process(pids[SLOW]).status() != "stopped" and rank != SLOW:
                time.sleep(0.01)
        if rank != SLOW:
            _presence.store().add(f"step {len(found)}", 1)
            while _presence.store().add(f"step {len(found)}", 0) < RANKS - 1:
                time.sleep(0.001)
    said = []
    if rank == 0:
        _presence.WARN_AFTER_SECONDS = 1

        def wake(message, *_):
            if f"rank {SLOW} " in str(message).partition(": ")[2]:
                said.append(str(message))
                os.kill(pids[SLOW], signal.SIGCONT)

        warnings.showwarning = wake
    dist.barrier()
    return found, said


def interrupted():
    """The test kills a rank after the first batch. The others go on as far as they can."""
    report_times(0.1)
    loader, count = nodes(), 0
    try:
        for _ in loader:
            if (count := count + 1) == 1:
                print(flush=True)
                sys.stdin.readline()
    except shoal.Unavailable as error:
        return str(error)
    return count == len(loader)


dist.init_process_group("gloo", f"tcp://127.0.0.1:{port}", world_size=RANKS, rank=rank)
print(json.dumps({case: globals()[case]() for case in cases}), flush=True)
sys.stdin.read()  # Rank 0 holds the store, so it stays until the test has every rank's answer.
gc.collect()
dist.destroy_process_group()
