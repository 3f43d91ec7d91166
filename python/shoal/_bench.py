"""One trainer of `shoal bench --python`, which starts it and says when each batch is due.

It reads a line of settings, and then a line for each batch. That line holds the seeds of a new
pass, or null to take the next batch of the current pass. It answers each with a line that holds
what the oracle and the report need to know.
"""

import json
import signal
import sys
import time
from collections.abc import Iterator
from typing import Any

import numpy as np

from . import Error, Loader, LoaderBatch, _native, connect


def main() -> None:
    # `shoal bench` does the stopping and cleaning up, so exit silently on Ctrl-C.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    requests = lines()
    settings = next(requests)
    graph = connect(**settings["connect"])
    print("connected", flush=True)
    batches: Iterator[Any] = iter(())
    for request in requests:
        if request is not None:
            seeds = np.array(request["batches"])
            options = {"batch_size": seeds.shape[1], "seed": request["seed"], **settings["loader"]}
            batches = iter(Loader(graph, input_nodes=seeds.ravel(), **options))
        print(json.dumps(take(batches)), flush=True)


def lines() -> Iterator[Any]:
    """Yields the lines of input, and exits when the input ends, even in the middle of a line."""
    while (line := sys.stdin.readline()).endswith("\n"):
        yield json.loads(line)
    sys.exit()


def take(batches: Iterator[LoaderBatch]) -> dict[str, Any]:
    asked = time.monotonic()
    try:
        batch = next(batches)
    except Error as error:
        return {"failed": str(error)}
    waited = duration(time.monotonic() - asked)
    arrays = buffer(batch.n_id), buffer(batch.edge_index), buffer(batch.x)
    held = {
        "epoch": batch.epoch,
        "seed": batch.seed,
        "clock": 0,  # Only a graph with times has a clock, and `--python` never uses one.
        "digest": _native.digest(*arrays, batch.num_sampled_nodes, batch.num_sampled_edges),
        "lag": duration(batch.lag),
        "nodes": len(batch.n_id),
        "edges": batch.edge_index.shape[1],
        **batch.stats,
    }
    return {"held": {"waited": waited, "held": held}}


def buffer(array: Any) -> _native.Buffer:
    """The memory under an array."""
    return array if isinstance(array, _native.Buffer) else buffer(array.base)


def duration(seconds: float) -> dict[str, int]:
    whole, nanos = divmod(int(min(seconds, 2**32) * 10**9), 10**9)
    return {"secs": whole, "nanos": nanos}


if __name__ == "__main__":
    main()
