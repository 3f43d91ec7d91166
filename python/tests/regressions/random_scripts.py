"""Random training scripts for several ranks, and a check that the ranks made the same passes.

A script is a list of actions. All ranks make its loops, and only some make its looks. To try many:

    python random_scripts.py ADDRESS RANKS FIRST_SEED COUNT
"""

import itertools
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack

COUNT, BATCH = 120, 5


def script(seed, ranks):
    choose, actions = random.Random(seed), []
    chance = lambda of: choose.random() < of  # noqa: E731
    some = lambda: choose.sample(range(ranks), choose.randrange(1, ranks))  # noqa: E731
    # Each script has its own habits, so that rare mixtures come up.
    syncs, looks, keeps, chooses = (choose.choice([0, 0.4, 0.8]) for _ in range(4))
    # Only collectives reveal that a loop of several batches was some ranks' own.
    sizes = [1, 3] if syncs and chance(0.4) else [1]
    syncs, resumes = (1, 0) if 3 in sizes else (syncs, chooses / 3)

    def look(keep):
        return {"look": some(), "keep": keep, "size": choose.choice(sizes)}

    for _ in range(choose.randint(3, 6)):
        # Without a collective, a loop of one batch cannot be told from a look.
        is_synced = chance(syncs)
        steps = choose.choice([None, 2, 3, 1 if is_synced or not looks else 2])
        before = [look(chance(keeps / 2)) for _ in range(2) if chance(looks)]
        before += [{"epoch": choose.randrange(3)}] * chance(chooses)
        before += [{"resume": [choose.randrange(3), choose.randint(1, 3)]}] * chance(resumes)
        before += [{"barrier": True}] * chance(syncs / 2)
        before += [{"sleep": some()}] * chance(0.4)
        choose.shuffle(before)
        inside = look(False) if chance(looks / 2) else {"sleep": some()}
        loop = {"loop": steps, "synced": is_synced, "keepers": some() if chance(keeps) else []}
        actions += [*before, loop | {"at": choose.randrange(3), "inside": inside}]
    return actions


def run(actions, loader, rank, barrier):
    """The inputs of each step of each loop."""
    loops, kept, fresh = [], [], loader.state_dict()

    def do(action):
        if rank in action.get("look", []):
            batches = iter(loader)
            list(itertools.islice(batches, action["size"]))
            kept.extend([batches] * action["keep"])
        elif rank in action.get("sleep", []):
            time.sleep(0.05)
        elif "epoch" in action:
            loader.set_epoch(action["epoch"])
        elif "resume" in action:
            number, step = action["resume"]
            loader.load_state_dict(fresh | {"pass": number, "batch": step})
        elif "barrier" in action:
            barrier()
        elif "loop" in action:
            batches, steps = iter(loader), []
            for step, data in enumerate(itertools.islice(batches, action["loop"])):
                steps.append(data.input_id.tolist())
                if step == action["at"]:
                    do(action["inside"])
                if action["synced"]:
                    barrier()
            loops.append(steps)
            kept.extend([batches] * (rank in action["keepers"]))

    for action in actions:
        do(action)
    return loops


def check(actions, places):
    """What is wrong, given each rank's pass and first step in each loop."""
    expected, lookers, is_kept, loops = (0, 0), set(), False, zip(*places, strict=True)
    has_long_looks = False
    for action in actions:
        lookers |= set(action.get("look", []))
        is_kept |= action.get("keep", False)
        has_long_looks |= action.get("inside", action).get("size", 1) > 1
        if "epoch" in action:
            # After a loop over a resumed pass, or before one, this may mean to resume it.
            expected, lookers, is_kept = (action["epoch"], None), set(), False
        elif "resume" in action:
            expected, lookers, is_kept = tuple(action["resume"]), set(), False
        elif "loop" in action:
            found = next(loops)
            if len(set(found)) > 1:
                return f"the ranks made {found}"
            inside = set(action["inside"].get("look", []))
            # A look of all ranks counts as a pass, and a kept iterator may repeat one.
            is_plain = not (is_kept or has_long_looks) and len(lookers | inside) < len(places)
            if is_plain and found[0] != (expected[0], expected[1] or found[0][1]):
                return f"the ranks made {found[0]}, and not {expected}"
            expected, lookers = (found[0][0] + 1, None), inside
            is_kept = bool(action["keepers"] or inside)
    return None


def one_rank(address, folder, rank, ranks, *seeds):
    import torch.distributed as dist

    import shoal
    from shoal.torch import NeighborLoader, _presence

    rank, ranks, graph = int(rank), int(ranks), shoal.connect(address, timeout=60)
    _presence.BEAT_SECONDS, _presence.STILL_SECONDS, _presence.SILENT_SECONDS = 0.1, 0.5, 600
    options = {"batch_size": BATCH, "shuffle": True}
    plain, places = (
        shoal.Loader(graph, [], range(COUNT), rank=rank, world_size=ranks, **options),
        {},
    )
    for number in range(40):
        inputs = [batch.input_id.tolist() for batch in plain]
        for first, end in itertools.combinations(range(len(inputs) + 1), 2):
            places.setdefault(repr(inputs[first:end]), (number, first))
    dist.init_process_group("gloo", f"file://{folder}/store", world_size=ranks, rank=rank)
    for seed in seeds:
        signal.alarm(120)  # A hang ends the rank.
        loader = NeighborLoader(graph, [], range(COUNT), **options)
        try:
            loops = run(script(int(seed), ranks), loader, rank, dist.barrier)
        except shoal.InvalidArgument as error:
            print(json.dumps(str(error)), flush=True)
            break
        print(json.dumps([places[repr(it)] for it in loops]), flush=True)
        dist.barrier()
    os._exit(0)


def problems(address, ranks, seeds):
    """Runs the scripts with these seeds, and yields each seed that went wrong, with the reason."""
    seeds = list(seeds)
    while seeds:
        with tempfile.TemporaryDirectory() as folder, ExitStack() as running:
            started = []
            for rank in range(ranks):
                argv = [sys.executable, __file__, "rank", address, folder, rank, ranks, *seeds]
                process = subprocess.Popen(map(str, argv), stdout=subprocess.PIPE)
                started.append(running.enter_context(process))
                running.callback(process.kill)
            while seeds:
                seed = seeds.pop(0)
                seen = [json.loads(it.stdout.readline() or '"ended"') for it in started]
                if errors := [it for it in seen if isinstance(it, str)]:
                    yield seed, f"raised: {errors}"
                    break
                if problem := check(script(seed, ranks), [list(map(tuple, it)) for it in seen]):
                    yield seed, problem


if __name__ == "__main__":
    if sys.argv[1] == "rank":
        one_rank(*sys.argv[2:])
    ranks, first, count = map(int, sys.argv[2:])
    for found in problems(sys.argv[1], ranks, range(first, first + count)):
        print(*found, flush=True)
