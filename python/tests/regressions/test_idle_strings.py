"""The string ids of a graph that drops idle nodes take little room, and keep their integers."""

import os
import time
from contextlib import suppress

import numpy as np
import pyarrow.parquet as pq
import pytest

import shoal
from cluster import eventually

# These two strings ask for the same id at their first attempt.
TWINS = ["jjmagdlpjokahfoe", "nabaanpbaanlhnkc"]


def idle_graph(cluster):
    edges = {"src": ["imported"], "dst": ["too"], "t": [0]}
    rules = {"time": "t", "window": 10, "drop_idle": True, "scratch": cluster.folder}
    shoal.import_graph(cluster.address, edges=edges, max_jump=1000, **rules)
    return cluster.connect()


def write(graph, names, turn):
    """Creates these nodes, at a time at which those of all earlier turns have gone."""
    graph.write(src=names[::2], dst=names[1::2], time=20 * turn, create_missing=True)


def accounts(turn, count):
    return [f"account-{turn}-{number}" for number in range(count)]


def has_saved_strings(folder):
    return any("strings." in name for _, _, files in os.walk(folder) for name in files)


def disk_bytes(cluster):
    return cluster.status()["servers"][0]["disk_bytes"]


def largest_file(cluster, pattern):
    """The size of the replicas' largest file with such a name, or 0 if there is none."""
    sizes = [0]
    for path in cluster.data(0).glob(f"graphs/*/replicas/*/*/{pattern}"):
        with suppress(FileNotFoundError):
            sizes.append(path.stat().st_size)
    return max(sizes)


def table_bytes(cluster):
    """The disk that the graph's tables take: 40 bytes for each node that it has held at once."""
    return largest_file(cluster, "slots.*") + largest_file(cluster, "starts.*")


def has_only_one_turn(cluster, graph, count):
    """Whether compaction has saved the newest epoch's directory, with just this many nodes."""
    return largest_file(cluster, f"names.{graph.snapshot().epoch}.*") == 32 * count


def test_the_strings_of_dropped_nodes_take_little_disk(servers):
    cluster = servers(1, "--retention", "1s").up()
    graph, turns, count = idle_graph(cluster), 20, 10_000
    for turn in range(1, turns + 1):
        write(graph, accounts(turn, count), turn)
        # Without these pauses, the machine's speed would decide how many nodes are held at once.
        if turn % 5 == 0:
            eventually(lambda: has_only_one_turn(cluster, graph, count))
            # The slots that were freed are used again after the next save.
            eventually(lambda: not largest_file(cluster, "freed.*"))

    # As nodes with rows of their own, the strings would take 30 MB.
    time.sleep(3)
    eventually(lambda: disk_bytes(cluster) < 15e6)
    assert table_bytes(cluster) < 40 * 7 * count


def test_a_burst_of_dropped_nodes_leaves_little_but_its_tables_on_disk(servers):
    cluster = servers(1, "--retention", "1s").up()
    graph, turns, count = idle_graph(cluster), 20, 10_000
    for turn in range(1, turns + 1):
        write(graph, accounts(turn, count), turn)

    # The strings take 6 MB, the last turn 1 MB, and rows that are not worth a rewrite under 5 MB.
    eventually(lambda: has_only_one_turn(cluster, graph, count))
    time.sleep(3)
    eventually(lambda: disk_bytes(cluster) - table_bytes(cluster) < 12e6)
    assert table_bytes(cluster) < 40 * (turns + 1) * count


def test_dropped_strings_keep_their_integers_through_restarts_and_repairs(servers):
    cluster = servers(3, "--retention", "1s").up()
    graph, names, ids = idle_graph(cluster), ["imported"], {}
    for turn, new in enumerate([[TWINS[0], "zoë"], *(accounts(it, 4000) for it in range(8))], 1):
        write(graph, new, turn)
        ids |= zip(new, graph.ids_of(new).tolist(), strict=True)
        if turn == 1:
            graph.snapshot().pin("first")
    eventually(lambda: all(has_saved_strings(cluster.data(server)) for server in cluster.all))
    cluster.kill(*cluster.all)
    cluster.wipe(0)
    graph = cluster.up().connect()

    # The first twin has long gone, and the second must still not get its integer.
    with pytest.raises(shoal.UnknownNode):
        graph.features(TWINS[:1])
    write(graph, [TWINS[1], "imported"], 20)
    write(graph, [TWINS[0], "imported"], 20)
    assert graph.num_nodes == 3
    ids |= zip([*names, TWINS[1]], graph.ids_of([*names, TWINS[1]]).tolist(), strict=True)
    assert len(set(ids.values())) == len(ids)
    assert graph.ids_of(list(ids)).tolist() == list(ids.values())
    assert graph.names(np.array(list(ids.values()))) == list(ids)
    assert graph.names(graph.snapshot("first").sample(["zoë"], [-1]).n_id) == ["zoë", TWINS[0]]

    cluster.must("export", "--out", cluster.folder / "out")
    exported = pq.read_table(cluster.folder / "out/nodes")["id"].to_pylist()
    assert sorted(exported) == sorted([*TWINS, "imported"])


def test_the_hidden_graph_takes_nothing_but_new_strings(servers):
    cluster = servers(1).up()
    graph = idle_graph(cluster)
    table, ids = cluster.connect(graph=".default"), graph.ids_of(["imported"])
    with pytest.raises(shoal.InvalidArgument, match="another's string ids"):
        table.write(src=ids, dst=ids)
