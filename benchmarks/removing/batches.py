"""Times batches of a graph before and after 1% of its edges are removed: `batches.py [EDGES]`.

Both are graphs of one cluster, and take turns. It prints the rate of the second over the first's.
With `--weights` after the number, it compares batches by weight with uniform ones of one graph.
"""

import sys
import time
from typing import Any

import numpy as np

import shoal

DAYS, DIM, ROUNDS, BATCHES = 90, 64, 5, 12


def tables(count: int) -> tuple[dict[str, Any], dict[str, Any]]:
    """A fiftieth of the nodes have 40% of the edges' ends."""
    rng, size = np.random.default_rng(7), count // 20
    is_busy, share = rng.random((2, count)) < 0.4, rng.random((2, count))
    ends = np.where(is_busy, share**3 * size / 50, size / 50 + share**2 * size * 0.97).astype(int)
    nodes = {"id": np.arange(size), "x": rng.random((size, DIM), np.float32)}
    times = np.sort(rng.integers(DAYS * 1000, size=count))
    return nodes, {"src": ends[0], "dst": ends[1], "time": times, "e_id": np.arange(count)}


def seconds(graph: shoal.Graph, size: int, seed: int, is_past: bool, **more: Any) -> float:
    rng, began = np.random.default_rng(seed), time.perf_counter()
    for _ in range(BATCHES):
        options: dict[str, Any] = {"seed": seed, **more}
        if is_past:
            options |= {"input_time": rng.integers(60_000, 90_000, 1024), "time_window": 30_000}
        graph.sample(rng.choice(size, 1024, replace=False), [15, 10, 5], **options)
    return time.perf_counter() - began


def compare(address: str, nodes: dict[str, Any], edges: dict[str, Any], is_timed: bool) -> None:
    options: dict[str, Any] = {"edge_id": "e_id", "partitions": 4}
    edges = {name: it for name, it in edges.items() if is_timed or name != "time"}
    if is_timed:
        options |= {"time": "time", "window": DAYS * 1000, "row_step": 1000}
    whole = shoal.import_graph(address, nodes, edges, name=f"whole-{is_timed}", **options)
    gone = {name: it[::100] for name, it in edges.items()}
    if is_timed:
        # Only an import can give a past to removals. Each comes a day after its edge.
        removed_at = np.ma.masked_all(len(edges["time"]), np.int64)
        removed_at[::100] = np.minimum(gone["time"] + 1000, edges["time"][-1])
        edges["shoal_removed_at"] = removed_at
    holed = shoal.import_graph(address, nodes, edges, name=f"holed-{is_timed}", **options)
    if not is_timed:
        began = time.perf_counter()
        holed.write(remove=gone, timeout=300)
        holed.degree([0], timeout=300)
        print(f"removing {len(gone['src'])} edges took {time.perf_counter() - began:.2f} s")
    assert holed.num_edges == whole.num_edges - len(gone["src"])
    for is_past in [False, True][: 1 + is_timed]:
        size = len(nodes["id"])
        times = [
            [seconds(it, size, n, is_past) for it in (whole, holed)] for n in range(ROUNDS + 1)
        ]
        ratios = " ".join(f"{it:.3f}" for it in sorted(a / b for a, b in times[1:]))
        rate = BATCHES / np.median([it[0] for it in times[1:]])
        case = f"times {is_timed}, as of a time {is_past}"
        print(f"{case}: {rate:.1f} batches/s, and with removals {ratios}")


def by_weight(address: str, nodes: dict[str, Any], edges: dict[str, Any], is_timed: bool) -> None:
    options: dict[str, Any] = {"edge_attr": "amount", "weight": "amount", "partitions": 4}
    edges = {name: it for name, it in edges.items() if is_timed or name != "time"}
    edges["amount"] = np.random.default_rng(8).lognormal(3, 1.5, len(edges["src"])).astype("f4")
    if is_timed:
        options |= {"time": "time", "window": DAYS * 1000, "row_step": 1000}
    graph = shoal.import_graph(address, nodes, edges, name=f"weighted-{is_timed}", **options)
    for is_past in [False, True][: 1 + is_timed]:
        times = [
            [
                seconds(graph, len(nodes["id"]), n, is_past, weight_attr=it)
                for it in (None, "amount")
            ]
            for n in range(ROUNDS + 1)
        ]
        ratios = " ".join(f"{it:.3f}" for it in sorted(a / b for a, b in times[1:]))
        rate = BATCHES / np.median([it[0] for it in times[1:]])
        print(f"times {is_timed}, as of a time {is_past}: {rate:.1f} batches/s, by weight {ratios}")


def main() -> None:
    nodes, edges = tables(int(sys.argv[1]) if sys.argv[1:] else 20_000_000)
    with shoal.local(1) as cluster:
        for is_timed in False, True:
            (by_weight if "--weights" in sys.argv else compare)(
                cluster.address, nodes, edges, is_timed
            )


main()
