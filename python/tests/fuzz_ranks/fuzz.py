"""Plays random training scripts on real ranks, and checks that each is right or raises.

    python python/tests/fuzz_ranks/fuzz.py hostile --ranks 3 --first 5000 --count 100

The mode `several` plays several.py's scripts, and the others those of scripts.py. With `--count 1`
it prints the script and what each rank saw. journal/ranks.md has the results, and the few scripts
that no loader can get right.
"""

import argparse
import gc
import itertools
import json
import multiprocessing
import pprint
import re
import sys
import time
import warnings
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from datetime import timedelta
from functools import partial
from typing import Any

import numpy as np
import several
import torch
import torch.distributed as dist
from scripts import BATCH, MODES, SEEDS, Look, Loop, Script, Seen, Steps, judge, make
from torch.utils.data import RandomSampler, WeightedRandomSampler

import shoal
from shoal.torch import NeighborLoader, _ranks, in_step

# A rank that has waited this long has hung.
PATIENCE = timedelta(seconds=20)


class Player:
    """One rank's part in one script."""

    def __init__(self, script: Script, graph: shoal.Graph, store: dist.Store) -> None:
        self.script, self.graph, self.store, self.rank = script, graph, store, dist.get_rank()

    def make_loader(self) -> None:
        options = {
            "shuffle": {"shuffle": True},
            "plain": {},
            "locality": {"shuffle": True, "locality": True},
            "community": {"shuffle": True, "locality": "community"},
            "balance": {"shuffle": True, "balance": True},
            "random": {"sampler": RandomSampler(range(SEEDS))},
            "weighted": {"sampler": WeightedRandomSampler([1.0] * SEEDS, SEEDS)},
            "subset": {"sampler": RandomSampler(range(2 * SEEDS), num_samples=SEEDS)},
        }[self.script.kind]
        seeds = np.arange(2 * SEEDS if self.script.kind == "subset" else SEEDS)
        self.loader = NeighborLoader(self.graph, [2], seeds, batch_size=BATCH, **options)
        self.kept: list[Any] = []

    def play(self, loops: list[Steps]) -> None:
        self.loops = loops
        self.make_loader()
        for loop in self.script.loops:
            time.sleep(loop.delays[self.rank])
            self.look(loop.looks.get("before"))
            if loop.epoch is not None:
                self.loader.set_epoch(loop.epoch)
            self.look(loop.looks.get("between"))
            self.train(loop)
            if loop.ends_in_a_barrier:
                collective()
            self.resume(loop)
        collective()

    def look(self, how: Look | None) -> None:
        if how and self.rank in how.ranks:
            batches = iter(self.loader)
            list(itertools.islice(batches, how.batches))
            if how.is_kept:
                self.kept.append(batches)

    def train(self, loop: Loop) -> None:
        save, limit, steps, self.state = loop.save, loop.limit, [], None

        def may_save(when: str) -> None:
            if (
                save
                and (save.when, save.step) == (when, len(steps))
                and save.by in (self.rank, None)
            ):
                self.state = self.loader.state_dict()

        if (
            loop.style == "lightning"
        ):  # It makes a spare iterator, keeps the last, and counts steps.
            iter(self.loader)
            self.held = batches = iter(self.loader)
            limit = limit or len(self.loader)
        else:
            batches = iter(in_step(self.loader) if loop.style == "in_step" else self.loader)
        for data in itertools.islice(batches, save.step if save else limit):
            steps.append(data.input_id[: data.batch_size - data.padding].tolist())
            may_save("top")
            if len(steps) - 1 == loop.inside_at:
                self.look(loop.looks.get("inside"))
            if loop.has_collectives:
                collective()
            may_save("bottom")
        del batches
        may_save("after")
        self.loops.append(steps)

    def resume(self, loop: Loop) -> None:
        if loop.save is None:
            return
        if loop.save.by is not None:
            key = f"state/{len(self.loops)}"
            if self.rank == loop.save.by:
                self.store.set(key, json.dumps(self.state))
            collective()
            self.state = json.loads(self.store.get(key))
        if self.state is None:
            raise RuntimeError("the loop ended before the step that saves")
        if loop.save.into_a_new_loader:
            self.make_loader()
        self.loader.load_state_dict(self.state)


def collective() -> None:
    dist.all_reduce(torch.zeros(1))


def watch(play: Callable[[list[Steps]], None]) -> Seen:
    loops: list[Steps] = []
    try:
        play(loops)
    except shoal.Error as error:
        has_hung = "some ranks have not" in str(error)
        return Seen(loops, None if has_hung else str(error), has_hung)
    except RuntimeError:
        return Seen(loops, has_hung=True)
    return Seen(loops)


def meet(store: dist.Store, name: str, rank: int, ranks: int) -> None:
    """Waits for all ranks, without a collective."""
    store.set(f"{name}/{rank}", "")
    store.wait([f"{name}/{other}" for other in range(ranks)], 10 * PATIENCE)


def run_rank(rank: int, ranks: int, address: str, port: int, scripts: list[Any]) -> list[Seen]:
    warnings.simplefilter("ignore")
    torch.set_num_threads(1)
    gc.freeze()
    _ranks.PATIENCE_SECONDS = PATIENCE.total_seconds()
    graph, seen = shoal.connect(address, timeout=60), []
    shared = dist.TCPStore("127.0.0.1", port, timeout=PATIENCE)
    for number, script in enumerate(scripts):
        store = dist.PrefixStore(str(number), shared)
        meet(store, "ready", rank, ranks)
        dist.init_process_group("gloo", store=store, world_size=ranks, rank=rank, timeout=PATIENCE)
        # A rank that left the group at once would fail another that is still connecting to it.
        meet(store, "joined", rank, ranks)
        if isinstance(script, several.Script):
            seen.append(watch(partial(several.play, script, graph)))
        else:
            seen.append(watch(Player(script, graph, store).play))
        dist.destroy_process_group()
        gc.collect()
    gc.unfreeze()
    return seen


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("mode", choices=[*MODES, "several"])
    parser.add_argument("--ranks", type=int, choices=[2, 3, 4], default=2)
    parser.add_argument("--first", type=int, default=0, help="the random seed of the first script")
    parser.add_argument("--count", type=int, default=100)
    args = parser.parse_args()
    seeds = range(args.first, args.first + args.count)
    if args.mode == "several":
        scripts, judged = [several.make(seed, args.ranks) for seed in seeds], several.judge
    else:
        scripts, judged = [make(seed, args.mode, args.ranks) for seed in seeds], judge

    store = dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
    pool = ProcessPoolExecutor(args.ranks, multiprocessing.get_context("spawn"))
    with shoal.local(servers=1) as cluster, pool:
        src, dst = np.random.default_rng(0).integers(400, size=(2, 1200))
        nodes = {"id": np.arange(400), "x": np.ones(400, np.float32)}
        shoal.import_graph(cluster.address, nodes, {"src": src, "dst": dst}, partitions=4)
        job = args.ranks, cluster.address, store.port, scripts
        running = [pool.submit(run_rank, rank, *job) for rank in range(args.ranks)]
        results = [it.result() for it in running]

    tally = defaultdict(list)
    for seed, script, *seen in zip(seeds, scripts, *results, strict=True):
        verdict, reason = judged(script, seen)
        verdict = "REFUSED" if verdict == "raised" and script.must_not_raise() else verdict
        tally[verdict, re.sub(r"\d+", "N", reason)[:48]].append(seed)
        if args.count == 1:
            pprint.pp([*script, *seen], width=200, compact=True)
    print(f"{args.count} {args.mode} scripts on {args.ranks} ranks")
    for (verdict, reason), found in sorted(tally.items()):
        print(f"{len(found):5} {verdict} {reason}", *([] if verdict == "ok" else found[:8]))
    sys.exit(any(verdict in ("WRONG", "HANG") for verdict, _ in tally))


if __name__ == "__main__":
    main()
