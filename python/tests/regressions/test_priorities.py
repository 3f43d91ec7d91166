"""Writes come before reads, and reads before compaction unless a write waits for that."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from cluster import eventually
from hazards import IoErrors
from test_budget import edges, is_acknowledged, limited


def nice_values(cluster: Any, name: str) -> dict[str, int]:
    """Those of the server's threads that have this name, by their ids."""
    found = {}
    for thread in Path(f"/proc/{cluster.processes[0].pid}/task").iterdir():
        with suppress(OSError):
            fields = (thread / "stat").read_text().split()
            if fields[1:2] == [f"({name})"]:
                found[thread.name] = int(fields[18])
    return found


def test_the_threads_that_a_load_of_reads_adds_get_no_higher_priority(servers: Any) -> None:
    cluster = servers(1).up().load(1000, 50_000, 64)
    given = os.getpriority(os.PRIO_PROCESS, cluster.processes[0].pid)
    graphs = [cluster.connect(cache_bytes=0) for _ in range(8)]

    def has_grown() -> bool:
        with ThreadPoolExecutor(len(graphs)) as pool:
            list(pool.map(lambda graph: graph.sample(range(1000), [50, 50]), graphs * 5))
        values = nice_values(cluster, "shoal-read").values()
        assert min(values) >= given
        return len(values) > 2

    eventually(has_grown)


def test_a_merge_that_writes_wait_for_does_not_give_way_to_other_programs(servers: Any) -> None:
    cluster = servers(1)
    errors = IoErrors(cluster)
    limited(cluster, 300).load(1000, 2_000_000, 1, "--partitions", 4)
    given = os.getpriority(os.PRIO_PROCESS, cluster.processes[0].pid)
    errors.slow_down(0, "sync", "*/neighbors.*", milliseconds=1000)
    graph, burst, seen = cluster.connect(timeout=5), edges(400_000, 1000), []

    def write() -> None:
        while not seen:
            is_acknowledged(graph, **burst)

    def is_merging_at_full_priority() -> bool:
        """A merge of megabytes has been written when its sync begins, in which it then sleeps."""
        values = nice_values(cluster, "shoal-upkeep")
        with suppress(OSError):
            wait = Path(f"/proc/{cluster.processes[0].pid}/task")
            asleep = [it for it in values if "nanosleep" in (wait / it / "wchan").read_text()]
            return any(values[it] == given for it in asleep)
        return False

    with ThreadPoolExecutor(1) as pool:
        writing = pool.submit(write)
        try:
            eventually(is_merging_at_full_priority)
        finally:
            seen.append(True)
        writing.result()
