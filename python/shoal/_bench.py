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

from . import Error, Loader, LoaderBatch, TypedLoaderBatch, _native, connect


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
            options = {"batch_size": seeds.shape[1], **request["loader"], **settings["loader"]}
            ids, node_type = seeds.ravel(), request["node_type"]
            nodes = (node_type, ids) if node_type else ids
            batches = iter(Loader(graph, input_nodes=nodes, **options))
        print(json.dumps(take(batches)), flush=True)


def lines() -> Iterator[Any]:
    """Yields the lines of input, and exits when the input ends, even in the middle of a line."""
    while (line := sys.stdin.readline()).endswith("\n"):
        yield json.loads(line)
    sys.exit()


def take(batches: Iterator[LoaderBatch | TypedLoaderBatch]) -> dict[str, Any]:
    asked = time.monotonic()
    try:
        batch = next(batches)
    except Error as error:
        return {"failed": str(error)}
    waited = duration(time.monotonic() - asked)
    began = time.thread_time()
    whole, parts = (digest(batch), []) if isinstance(batch, LoaderBatch) else (0, digests(batch))
    nodes, edges = batch._parts()
    held = {
        "epoch": batch.epoch,
        "seed": batch.seed,
        "clock": 0,  # `shoal bench` fills this in.
        "digest": whole,
        "digest_cpu": duration(time.thread_time() - began),
        "lag": duration(batch.lag),
        "nodes": sum(len(it.n_id) for it in nodes.values()),
        "edges": sum(it.edge_index.shape[1] for it in edges.values()),
        **batch.stats,
    }
    return {"held": {"waited": waited, "held": held, "parts": parts}}


def digest(batch: LoaderBatch) -> int:
    edge_data = [buffer(it) for it in (batch.batch, batch.time, batch.edge_attr, batch.e_id)]
    return _native.digest(
        n_id=buffer(batch.n_id),
        edge_index=buffer(batch.edge_index),
        x=buffer(batch.x),
        num_sampled_nodes=batch.num_sampled_nodes,
        num_sampled_edges=batch.num_sampled_edges,
        edge_data=None if batch.time is None else edge_data,
    )


def digests(batch: TypedLoaderBatch) -> list[tuple[tuple[str, ...], int]]:
    """Names and digests: of each type's nodes, each group's rows and each relation's edges."""
    parts: list[tuple[tuple[str, ...], int]] = []
    for name, nodes in batch.nodes.items():
        n_id, subgraphs = buffer(nodes.n_id), [buffer(nodes.batch), None, None, None]
        counts = nodes.num_sampled_nodes
        parts.append(
            ((name,), _native.digest(n_id=n_id, num_sampled_nodes=counts, edge_data=subgraphs))
        )
        for group, x in nodes.features.items():
            parts.append(((name, group), _native.digest(n_id=n_id, x=buffer(x))))
    for key, edges in batch.edges.items():
        own = _native.digest(
            edge_index=buffer(edges.edge_index),
            num_sampled_edges=edges.num_sampled_edges,
            edge_data=[None, buffer(edges.time), buffer(edges.edge_attr), buffer(edges.e_id)],
        )
        parts.append((key, own))
    return parts


def buffer(array: Any) -> _native.Buffer | None:
    """The memory under an array, if there is an array."""
    return array if array is None or isinstance(array, _native.Buffer) else buffer(array.base)


def duration(seconds: float) -> dict[str, int]:
    whole, nanos = divmod(int(min(seconds, 2**32) * 10**9), 10**9)
    return {"secs": whole, "nanos": nanos}


if __name__ == "__main__":
    main()
