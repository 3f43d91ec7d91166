"""Real servers whose disks fail or are damaged lose no write, and serve none of a lost history.

`crates/server/tests/simulation/sweep.rs` fails every single call of a replica in turn. The sweep
here is coarser, but has real processes.
"""

import json
import mmap
import os
import resource
import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import shoal
from cluster import eventually, run
from hazards import IoErrors, flip_bit, small_disks

NODES = np.arange(1000)


def files(cluster, server, kind):
    return sorted(cluster.data(server).glob(f"graphs/*/replicas/*/[0-9]*/{kind}.*"))


def write_rows(cluster, value, ids=NODES):
    """Sets rows in a write that is sent until it is acknowledged."""

    def attempt():
        try:
            return cluster.connect().write(ids=ids, x=np.full((len(ids), 4), value, np.float32))
        except (shoal.Unavailable, shoal.WriteInDoubt):
            return None

    return eventually(attempt)


def values(cluster, ack, ids=NODES):
    """The values in these rows, at the epoch of `ack` or later."""
    graph = cluster.connect(cache_bytes=0, min_epoch=ack.epoch)
    return set(np.unique(graph.features(ids).x).tolist())


def restart_with(cluster, errors, faults):
    """Restarts all servers. Each fault is a server, a call and a pattern, and lasts a second."""
    cluster.kill(*cluster.all)
    before = {server: len(errors.failed(server)) for server, *_ in faults}
    for fault in faults:
        errors.fail(*fault)
    cluster.start(*cluster.all)
    eventually(lambda: all(len(errors.failed(it)) > count for it, count in before.items()))
    time.sleep(1)
    errors.clear()
    eventually(cluster.is_healthy)


@pytest.mark.parametrize("victims", [[0], [0, 1, 2]], ids=["one", "all"])
def test_any_kind_of_call_may_fail_while_replicas_are_opened_and_mended(servers, victims):
    cluster = servers(3)
    errors = IoErrors(cluster)
    cluster.up().load(1000, 5000, 4, "--partitions", 1)
    for node, call in enumerate(IoErrors.CALLS):
        cluster.kill(2)
        ack = write_rows(cluster, 7, [node])
        cluster.kill(0, 1)
        for server in victims:
            for path in files(cluster, server, ["ids", "directory", "starts"][server]):
                flip_bit(path)
        restart_with(cluster, errors, [(it, call, "*/graphs/*/*") for it in victims])
        assert values(cluster, ack, NODES[: node + 1]) == {7}, call
        eventually(lambda: all(len(files(cluster, it, "ids")) == 1 for it in cluster.all))


@pytest.mark.parametrize("pattern", ["*/data-?*", "*/data-?/*", "*/data-?/catalog*"])
def test_servers_that_start_on_failing_disks_wait_for_them(servers, pattern):
    cluster = servers(3)
    errors = IoErrors(cluster)
    cluster.up().load(1000, 5000, 4, "--partitions", 1)
    for value, call in enumerate(["open", "stat", "read", "sync"]):
        ack = write_rows(cluster, value)
        restart_with(cluster, errors, [(server, call, pattern) for server in cluster.all])
        assert values(cluster, ack) == {value}, call


def test_a_read_error_while_a_server_joins_does_not_end_it(servers):
    cluster = servers(3)
    errors = IoErrors(cluster)
    cluster.up().kill(0)
    cluster.pause(1, 2)
    cluster.start(0)
    eventually(lambda: cluster.log(0).count("listening") == 2)
    errors.fail(0, "open", "*/identity", once=True)
    cluster.resume(1, 2)
    eventually(lambda: not cluster.is_running(0) or cluster.is_healthy())
    assert cluster.is_running(0)
    assert errors.failed(0)


def test_parts_that_could_not_be_read_at_a_start_are_not_lost(servers):
    cluster = servers(3)
    errors = IoErrors(cluster)
    cluster.up().load(1000, 5000, 4, "--partitions", 1).kill(2)
    ack = write_rows(cluster, 7)
    restart_with(cluster, errors, [(server, "read", "*/parts/*") for server in [0, 1]])
    assert values(cluster, ack) == {7}


@pytest.mark.isolated
def test_checkpoints_that_could_not_be_read_are_not_replaced_by_an_older_one(servers):
    cluster = servers(3)
    errors = IoErrors(cluster)
    small_disks(cluster, 160)
    cluster.up().load(1000, 5000, 4, "--partitions", 1).kill(2)
    ack = write_rows(cluster, 8)
    # Under twice its reserve of 40 MiB, a server deletes the parts that it has in a checkpoint.
    for disk in map(cluster.data, cluster.all):
        run("fallocate", "--length", shutil.disk_usage(disk).free - (70 << 20), disk / "other")
    eventually(lambda: not any(any(cluster.data(it).glob("graphs/*/parts/*")) for it in [0, 1]))
    restart_with(cluster, errors, [(server, "open", "*[/.]neighbors.*") for server in [0, 1]])
    assert values(cluster, ack) == {8}


@pytest.mark.parametrize("call", ["stat", "link"])
def test_a_second_failure_during_a_repair_spares_the_only_copy(servers, call):
    cluster = servers(1)
    errors = IoErrors(cluster)
    cluster.up().load(1000, 5000, 4, "--partitions", 1)
    ack = write_rows(cluster, 7)
    cluster.kill(0)
    errors.fail(0, "open", "*/replicas/*/rows.*", once=True)
    errors.fail(0, call, "*/replicas/*/[a-z][a-z][a-z][a-z]/rows.*", once=True)
    cluster.up()
    assert len(errors.failed(0)) == 2
    assert values(cluster, ack) == {7}


def test_a_replica_that_only_just_fits_in_memory_is_opened_after_a_passing_error(servers):
    cluster = servers(1)
    errors = IoErrors(cluster)
    cluster.up().load(600_000, 3_000_000, 1, "--partitions", 1).kill(0)
    cluster.wrappers[0] += ["prlimit", f"--rss={60 << 20}"]
    errors.fail(0, "open", "*/replicas/*/ids.*", once=True)
    cluster.start(0)
    eventually(lambda: errors.failed(0))
    assert cluster.connect().features([5]).x.shape == (1, 1)


def test_a_replica_that_only_just_fits_in_memory_is_mended_from_its_parity(servers):
    cluster = servers(1)
    cluster.up().load(600_000, 3_000_000, 1, "--partitions", 1).kill(0)
    cluster.wrappers[0] += ["prlimit", f"--rss={60 << 20}"]
    flip_bit(*files(cluster, 0, "ids"))
    cluster.start(0)
    assert cluster.connect().features([5]).x.shape == (1, 1)


def test_more_files_of_parts_than_descriptors_are_all_read(servers):
    cluster = servers(1)
    cluster.up().load(1000, 5000, 4, "--partitions", 1)
    ack = write_rows(cluster, 7)
    cluster.kill(0)
    # A graph gathers this many files while another server is down.
    parts = max(cluster.data(0).glob("graphs/*/parts/*"), key=lambda path: int(path.name))
    for number in range(1, 120):
        shutil.copy(parts, parts.with_name(str(int(parts.name) + number)))
    cluster.wrappers[0] += ["prlimit", "--nofile=128:128"]
    assert values(cluster.up(), ack) == {7}
    assert values(cluster, write_rows(cluster, 8)) == {8}
    assert "Too many open files" not in cluster.log(0)


def test_more_files_of_rows_than_descriptors_stop_no_checkpoint(servers):
    cluster = servers(1, "--retention", "1s")
    cluster.wrappers[0] += ["prlimit", "--nofile=128:128"]
    cluster.up().load(1000, 1000, 4, "--partitions", 50, "--partitioner", "hash")
    for value in range(3):
        # New nodes, so that no file of rows becomes needless.
        new = NODES + 1000 * (value + 1)
        ack = write_rows(cluster, value, new)
        cluster.connect().write(src=[1], dst=[2])
        eventually(lambda wanted=50 * (value + 1): len(files(cluster, 0, "versions")) >= wanted)
    cluster.kill(0)
    assert values(cluster.up(), ack, new) == {2}
    assert values(cluster, write_rows(cluster, 7)) == {7}
    assert "Too many open files" not in cluster.log(0)


def test_the_checkpoints_of_many_graphs_do_not_use_up_the_descriptors(servers):
    cluster = servers(1, "--retention", "1s")
    errors, edges = IoErrors(cluster), {"src": NODES, "dst": (NODES + 1) % 1000}
    how = {"edges": edges, "partitions": 16, "partitioner": "hash", "scratch": cluster.folder}
    cluster.up()
    graphs = [shoal.import_graph(cluster.address, name=f"g{it}", **how) for it in range(8)]
    errors.slow_down(0, "sync", "*/replicas/*")
    server = cluster.processes[0].pid
    most = len(list(Path(f"/proc/{server}/fd").iterdir())) + 120
    resource.prlimit(server, resource.RLIMIT_NOFILE, (most, most))
    for graph in graphs:
        graph.write(**edges)
    eventually(lambda: len({file.parent for file in files(cluster, 0, "log")}) == 8 * 16)
    assert "Too many open files" not in cluster.log(0)


def test_a_graph_whose_files_hang_holds_up_no_checkpoint_of_another(servers):
    cluster = servers(1, "--retention", "1s")
    errors, edges = IoErrors(cluster), {"src": NODES, "dst": (NODES + 1) % 1000}
    how = {"edges": edges, "partitioner": "hash", "scratch": cluster.folder}
    shoal.import_graph(cluster.up().address, name="stuck", partitions=24, **how)
    (folder,) = cluster.data(0).glob("graphs/*/replicas")
    shoal.import_graph(cluster.address, name="other", partitions=1, **how)
    stuck, other = cluster.connect(graph="stuck"), cluster.connect(graph="other")
    errors.slow_down(0, "sync", f"{folder}/*/log.*", milliseconds=1_000_000)

    def is_other_saved():
        return any(folder not in file.parents for file in files(cluster, 0, "log"))

    # An epoch is saved as soon as later ones have made it expire.
    eventually(lambda: stuck.write(src=NODES[:99], dst=NODES[1:100]) and len(errors.failed(0)) > 15)
    eventually(lambda: other.write(src=[1], dst=[2]) and is_other_saved())


def test_two_graphs_whose_files_hang_do_not_stop_the_checkpoints_of_a_third(servers: Any) -> None:
    cluster = servers(1, "--retention", "1s")
    errors, edges = IoErrors(cluster), {"src": NODES, "dst": (NODES + 1) % 1000}
    how = {"edges": edges, "partitioner": "hash", "scratch": cluster.folder}
    shoal.import_graph(cluster.up().address, name="other", partitions=1, **how)
    (folder,) = cluster.data(0).glob("graphs/*/replicas")
    x = np.zeros((len(NODES), 1), np.float32)
    for name in "ab":
        shoal.import_graph(cluster.address, {"id": NODES, "x": x}, name=name, partitions=12, **how)
    other, *stuck = (cluster.connect(graph=name) for name in ("other", "a", "b"))
    # Only the graphs that are written rows make such files.
    errors.slow_down(0, "sync", "*/versions.*", milliseconds=1_000_000)

    def have_every_place() -> bool:
        for graph in stuck:
            graph.write(ids=NODES, x=x)
        return len(errors.failed(0)) >= 20

    eventually(have_every_place)
    eventually(lambda: other.write(src=[1], dst=[2]) and any(folder.glob("*/*/log.*")))


def test_a_replica_serves_while_a_slow_disk_loads_its_rows(servers):
    cluster = servers(1)
    errors = IoErrors(cluster)
    graph = cluster.up().load(30_000, 1000, 1024, "--partitions", 1).connect(cache_bytes=0)
    row = graph.features([29_999]).x
    cluster.kill(0)
    # The rows are loaded in about sixty reads, so that takes a minute.
    errors.slow_down(0, "read", "*/rows.*", milliseconds=1000)
    began = time.monotonic()
    cluster.start(0)
    assert (graph.features([29_999], timeout=120).x == row).all()
    assert 6 < time.monotonic() - began < 40


def test_replicas_whose_manifests_are_all_damaged_are_built_again(servers):
    cluster = servers(3)
    cluster.up().load(1000, 5000, 4, "--partitions", 1)
    eventually(lambda: len(list(cluster.folder.glob("data-*/graphs/*/earlier/0.*"))) == 3)
    ack = write_rows(cluster, 7)
    cluster.kill(*cluster.all)
    for manifest in cluster.folder.glob("data-*/graphs/*/replicas/*/[0-9]*/manifest"):
        flip_bit(manifest)
    assert values(cluster.up(), ack) == {7}


def test_a_repair_that_is_held_up_still_finds_the_oldest_earlier_checkpoint(servers):
    cluster = servers(1)
    errors = IoErrors(cluster)
    cluster.up().load(1000, 5000, 4, "--partitions", 1)

    def kept():
        return set(cluster.data(0).glob("graphs/*/earlier/0.*"))

    oldest = eventually(kept)
    ack = write_rows(cluster, 7)
    eventually(lambda: kept() > oldest)
    cluster.kill(0)
    for folder in *cluster.data(0).glob("graphs/*/replicas/*/[0-9]*"), *(kept() - oldest):
        # It may have a hard link elsewhere.
        (folder / "manifest").unlink()
        (folder / "manifest").write_bytes(b"damaged")
    errors.fail(0, "rename", "*/replicas/*")
    cluster.start(0)
    # After a minute, the later checkpoint would make the only sound one needless.
    time.sleep(70)
    assert errors.failed(0)
    errors.clear()
    assert values(cluster, ack) == {7}


def test_written_files_that_are_damaged_on_every_server_are_mended_from_their_parity(servers):
    cluster = servers(3, "--retention", "1s")
    cluster.up().load(1000, 5000, 4, "--partitions", 1)
    ack = write_rows(cluster, 5)
    cluster.connect().write(src=[1], dst=[2])
    eventually(lambda: not any(cluster.folder.glob("data-*/graphs/*/parts/*")))
    cluster.kill(*cluster.all)
    for server in cluster.all:
        for path in files(cluster, server, "log"):
            flip_bit(path)
        for path in files(cluster, server, "versions"):
            with path.open("r+b") as file:
                file.write(bytes(4096))
    assert values(cluster.up(), ack) == {5}


def stop_without_parts(cluster, ack):
    """Stops the servers once all have saved a write, and leaves them only their checkpoints."""
    for data in map(cluster.data, cluster.all):
        eventually(lambda data=data: any(data.glob(f"graphs/*/earlier/0.{ack.epoch}.*")))
    cluster.kill(*cluster.all)
    # The parts are needless now, but a server that has restarted keeps them for another minute.
    for path in list(cluster.folder.glob("data-*/graphs/*/parts/*")):
        path.unlink()


def save_in_different_steps(cluster):
    """Gives six ranges of nodes a value each, and stops the servers once their parts are gone.

    Returns a function that starts the servers, and checks that they have every write.
    """
    cluster.up().load(1000, 5000, 4, "--partitions", 1)
    for away in cluster.all:
        # A server that was away must save in the same steps as its peers.
        cluster.kill(away)
        for value in (2 * away, 2 * away + 1):
            ack = write_rows(cluster, value, NODES + 1000 * value)
            last = cluster.connect().write(src=[1], dst=[1000 * value + 2])
            time.sleep(2)
        cluster.up(away)
    before = cluster.connect().sample([1], [100], seed=0)
    stop_without_parts(cluster, last)

    def check():
        cluster.up()
        assert all(values(cluster, ack, NODES + 1000 * value) == {value} for value in range(6))
        assert np.array_equal(cluster.connect().sample([1], [100], seed=0).n_id, before.n_id)

    return check


def test_one_replicas_lists_are_joined_with_anothers_rows(servers):
    cluster = servers(3, "--retention", "1s")
    check = save_in_different_steps(cluster)
    for server, kind in enumerate(["log", "log", "versions"]):
        for path in cluster.data(server).glob(f"graphs/**/*{kind}.*"):
            path.write_bytes(b"")
    check()


def test_rows_are_mended_from_files_that_are_damaged_on_every_server(servers):
    cluster = servers(3, "--retention", "1s")
    check = save_in_different_steps(cluster)
    for server in cluster.all:
        for path in cluster.data(server).glob("graphs/**/parity.versions.*"):
            path.unlink()
        # Each page is lost on two servers, and is left on one.
        for path in files(cluster, server, "versions"):
            contents = np.fromfile(path, np.uint8)
            contents[np.arange(len(contents)) // 4096 % 3 != server] = ord("?")
            contents.tofile(path)
    check()


def test_files_of_rows_that_are_lost_with_their_companions_on_two_servers_are_mended(servers):
    cluster = servers(3, "--retention", "1s")
    cluster.up().load(1000, 5000, 4, "--partitions", 1)

    def has_saved(server, ack):
        return any(
            int(it.name.split(".")[1]) >= ack.epoch for it in files(cluster, server, "versions")
        )

    # Each write replaces some rows of the one before.
    counts, lost = {1: 1000, 2: 250, 3: 60, 4: 15}, []
    for away, written in [(1, [1, 2]), (2, [3, 4])]:
        cluster.kill(away)
        before = files(cluster, away, "versions")
        for value in written:
            ack = write_rows(cluster, value, NODES[: counts[value]])
            eventually(
                lambda ack=ack, away=away: all(has_saved(it, ack) for it in {0, 1, 2} - {away})
            )
        cluster.up(away)
        eventually(lambda ack=ack, away=away: has_saved(away, ack))
        names = {it.name for it in before}
        lost += [(away, it.name) for it in files(cluster, away, "versions") if it.name not in names]
    stop_without_parts(cluster, ack)
    for server, name in [(0, "versions.*"), *lost]:
        for path in cluster.data(server).glob(f"graphs/**/*{name}"):
            path.write_bytes(b"")
    cluster.up()
    for value, count in counts.items():
        assert values(cluster, ack, NODES[counts.get(value + 1, 0) : count]) == {value}


def destroy(path, start=0.0, count=None):
    """Overwrites a file with zeros from this share of it on, and empties its parity."""
    size = path.stat().st_size
    with path.open("r+b") as file:
        file.seek(int(size * start))
        file.write(bytes(count or size))
    path.with_name(f"parity.{path.name}").write_bytes(b"")


def write_edges(cluster, src, dst, **more):
    """Adds edges in a write that is sent until it is acknowledged."""

    def attempt():
        try:
            return cluster.connect().write(src=src, dst=dst, **more)
        except (shoal.Unavailable, shoal.WriteInDoubt):
            return None

    return eventually(attempt)


def test_two_logs_that_are_damaged_in_different_pages_make_a_whole_one(servers):
    cluster = servers(3, "--retention", "1s")
    graph = cluster.up().load(1000, 5000, 4, "--partitions", 1).connect()
    ack = graph.write(src=np.resize(NODES, 20_000), dst=np.arange(20_000) // 20)
    before = graph.sample(NODES, [100], seed=0)
    stop_without_parts(cluster, ack)
    for server, damage in enumerate([(), (0.25, 100), (0.75, 100)]):
        (log,) = files(cluster, server, "log")
        destroy(log, *damage)
    after = cluster.up().connect().sample(NODES, [100], seed=0)
    assert np.array_equal(after.edge_index, before.edge_index)


def test_merged_stripes_that_are_damaged_on_every_server_are_mended(servers):
    cluster = servers(3, "--retention", "1s")
    cluster.up().load(1000, 5000, 4, "--partitions", 1)

    def has_merged(server):
        return all(".1." not in path.name for path in files(cluster, server, "neighbors"))

    # The server that was away must merge at the same epoch as the others.
    cluster.kill(2)
    write_edges(cluster, *np.random.default_rng(0).integers(0, 1000, (2, 300_000)))
    eventually(lambda: has_merged(0) and has_merged(1))
    ack = write_edges(cluster, NODES, NODES[::-1])
    cluster.up(2)
    eventually(lambda: has_merged(2))
    before = cluster.connect().sample(NODES, [1000], seed=0)
    stop_without_parts(cluster, ack)
    for server, damage in enumerate([(), (0.25, 100_000), (0.75, 100_000)]):
        for path in files(cluster, server, "neighbors"):
            destroy(path, *damage)
    after = cluster.up().connect().sample(NODES, [1000], seed=0)
    assert np.array_equal(after.edge_index, before.edge_index)


def test_a_log_is_mended_after_the_slots_of_dropped_nodes_were_used_again(servers):
    cluster = servers(3, "--retention", "1s")
    nodes = {"id": NODES, "x": np.zeros((1000, 4), np.float32)}
    edges = {"src": NODES, "dst": (NODES + 1) % 1000, "t": NODES * 0}
    how = {"time": "t", "window": 10, "max_jump": 100, "drop_idle": True, "partitions": 1}
    shoal.import_graph(cluster.up().address, nodes, edges, scratch=cluster.folder, **how)
    eventually(cluster.is_healthy)

    def write(ids):
        return write_edges(
            cluster, ids, ids[::-1], ids=ids, x=np.ones((len(ids), 4), "f4"), time=100
        )

    def has_saved(server, count):
        """Whether a server has saved its nodes, with only this many left."""
        with suppress(FileNotFoundError):
            return [it.stat().st_size for it in files(cluster, server, "names")] == [32 * count]

    # The server that is away must put the new nodes in the same slots.
    cluster.kill(0)
    write(np.array([5000]))
    eventually(lambda: has_saved(1, 1) and has_saved(2, 1))
    write(NODES + 10_000)
    cluster.up(0)
    eventually(lambda: has_saved(0, 1) or has_saved(0, 1001))
    new = NODES + 10_500
    ack = write(new)
    before = cluster.connect().sample(new, [10], seed=0)
    stop_without_parts(cluster, ack)
    # Only the first keeps its rows, so they must fit the log of a peer.
    for path in files(cluster, 0, "log") + files(cluster, 2, "log"):
        destroy(path)
    for server in (1, 2):
        for path in cluster.data(server).glob("graphs/**/*versions.*"):
            path.write_bytes(b"")
    after = cluster.up().connect().sample(new, [10], seed=0)
    assert np.array_equal(after.n_id, before.n_id)
    assert np.array_equal(after.edge_index, before.edge_index)


def manifests(cluster):
    """The contents of each server's manifests."""
    with suppress(FileNotFoundError):
        paths = (cluster.data(it).glob("graphs/*/replicas/*/[0-9]*/manifest") for it in cluster.all)
        return {tuple(path.read_bytes() for path in sorted(own)) for own in paths}
    return set()


def test_files_of_rows_that_have_lost_their_parity_and_another_key_on_each_server(servers):
    cluster = servers(3, "--retention", "1s")
    nodes = {"id": NODES, "x": np.zeros((1000, 4), np.float32)}
    edges = {"src": NODES, "dst": (NODES + 1) % 1000, "t": NODES * 0}
    how = {"time": "t", "window": 1000, "partitions": 1, "scratch": cluster.folder}
    shoal.import_graph(cluster.up().address, nodes, edges, **how)
    written = [100_000 * (value + 1) + np.arange(16384 >> 2 * value) for value in range(6)]
    for away in cluster.all:
        cluster.kill(away)
        for ids in written[2 * away : 2 * away + 2]:
            for some in (ids, ids[:1]):
                x = np.ones((len(some), 4), "f4")
                ack = write_edges(cluster, some[:1], some[-1:], ids=some, x=x, time=100)
            time.sleep(4)
        cluster.up(away)
    stop_without_parts(cluster, ack)
    for server in cluster.all:
        for path in files(cluster, server, "versions"):
            size = path.stat().st_size
            if size >= 56 * 8:
                # A file ends with keys of 24 bytes.
                destroy(path, (size - 24 * (server + 2) + 0.5) / size, 24)
            for companion in ("parity", "pages"):
                path.with_name(f"{companion}.{path.name}").write_bytes(b"")
    assert values(cluster.up(), ack, np.concatenate(written)) == {1}


def test_random_damage_to_all_replicas_is_mended_if_each_page_is_intact_on_one(servers):
    cluster, random = servers(3, "--retention", "1s"), np.random.default_rng(0)
    cluster.up().load(20_000, 200_000, 4, "--partitions", 1)
    nodes = np.arange(20_000)
    # These writes bring merges of the lists, saves of the nodes and rewrites of the rows.
    for value in range(12):
        if value % 4 == 1:
            cluster.kill(value // 4)
        write_rows(cluster, value, np.arange(20_000 + 3000 * value))
        ack = write_edges(cluster, *random.integers(0, 20_000, (2, 100_000)))
        time.sleep(1)
        if value % 4 == 3:
            cluster.up(value // 4)
    before = cluster.connect().sample(nodes, [1000], seed=0)
    eventually(lambda: not any(cluster.data(0).glob("graphs/*/parts/*")))
    eventually(lambda: len(manifests(cluster)) == 1)
    stop_without_parts(cluster, ack)
    assert not any("its files differ" in cluster.log(it) for it in cluster.all)
    assert ".1." not in files(cluster, 0, "neighbors")[0].name

    folders = [files(cluster, it, "neighbors")[0].parent for it in cluster.all]
    for parity in list(cluster.folder.glob("data-*/graphs/**/parity.*")):
        parity.unlink()
    for name in (it.name.removeprefix("pages.") for it in files(cluster, 0, "pages")):
        sound = np.fromfile(folders[0] / name, np.uint8)
        spared = random.integers(0, 3, len(sound) // 4096 + 1).repeat(4096)[: len(sound)]
        for server, folder in enumerate(folders):
            np.where(spared == server, sound, ~sound).tofile(folder / name)
    after = cluster.up().connect(cache_bytes=0).sample(nodes, [1000], seed=0)
    assert np.array_equal(after.edge_index, before.edge_index)
    assert np.array_equal(after.x, before.x)


@pytest.mark.isolated
def test_the_scrub_finds_and_mends_damage_that_the_page_cache_hides(servers):
    cluster = servers(3)
    image, disk = cluster.folder / "image", cluster.data(0)
    disk.mkdir()
    mount = f"truncate -s 400M {image} && mkfs.ext4 -q {image} && mount -o loop {image} {disk}"
    if subprocess.run(mount, shell=True).returncode != 0:
        pytest.skip("needs e2fsprogs and a loop device")
    cluster.cleanup.callback(run, "umount", "--lazy", disk)
    cluster.up().load(5000, 5000, 64, "--partitions", 1)
    (damaged,) = files(cluster, 0, "rows")
    sound = damaged.read_bytes()
    with image.open("r+b") as file, mmap.mmap(file.fileno(), 0) as sectors:
        sectors[sectors.find(sound[8192:12288]) + 100] ^= 1

    eventually(lambda: not damaged.exists())
    with files(cluster, 0, "rows")[0].open("rb") as mended:
        os.posix_fadvise(mended.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        assert mended.read() == sound


def restore(cluster):
    eventually(lambda: cluster.command("restore", "--yes").returncode == 0)


def checkpoint(cluster, value, servers):
    """Sets every row, and waits until these servers have saved it. It needs a short retention."""
    ack = write_rows(cluster, value)
    cluster.connect().write(src=[1], dst=[2])
    homes = [home for it in servers for home in cluster.data(it).glob("graphs/*/replicas/*")]
    eventually(lambda: all(any(home.glob("*/versions.*")) for home in homes))
    # The manifest follows the file that it names.
    time.sleep(1)
    return ack


def test_a_partition_that_cannot_be_listed_costs_its_server_no_other(servers):
    cluster = servers(1)
    errors = IoErrors(cluster)
    cluster.up().load(1000, 5000, 4, "--partitions", 4)
    ack = write_rows(cluster, 7)
    cluster.kill(0)
    errors.fail(0, "list", "*/replicas/*-0")
    cluster.start(0)

    def states():
        status = json.loads(cluster.command("status", "--json").stdout or "{}")
        return [it["replicas"][0]["state"] == "serving" for it in status.get("partitions", [])]

    eventually(lambda: states() == [False, True, True, True])
    errors.clear()
    eventually(cluster.is_healthy)
    assert values(cluster, ack) == {7}
    assert not any(cluster.data(0).glob("graphs/*/until-*"))


def test_a_server_starts_with_parts_that_cannot_be_listed(servers: Any) -> None:
    cluster = servers(3)
    errors = IoErrors(cluster)
    write_rows(cluster.up().load(1000, 5000, 4, "--partitions", 1), 7)
    eventually(lambda: any(cluster.data(0).glob("graphs/*/parts/[0-9]*")))
    cluster.kill(0)
    errors.fail(0, "list", "*/parts")
    cluster.up(0).kill(1)
    assert errors.failed(0)
    assert values(cluster, write_rows(cluster, 8)) == {8}


def test_the_parts_in_a_folder_that_could_not_be_listed_are_found_later(servers: Any) -> None:
    cluster = servers(1)
    errors = IoErrors(cluster)
    cluster.up().load(1000, 5000, 4, "--partitions", 1)
    errors.fail(0, "write", "*/versions.*")
    ack = write_rows(cluster, 7)
    cluster.kill(0)
    errors.clear()
    errors.fail(0, "list", "*/parts")
    cluster.start(0)
    eventually(lambda: sum(it.startswith("list") for it in errors.failed(0)) > 3)
    errors.clear()
    assert values(cluster, ack) == {7}
    ack = write_rows(cluster, 8)
    cluster.kill(0)
    assert values(cluster.up(), ack) == {8}


def test_a_replica_that_can_be_neither_read_nor_renamed_costs_its_server_no_other(servers):
    cluster = servers(1)
    errors = IoErrors(cluster)
    cluster.up().load(1000, 5000, 4, "--partitions", 4)
    ack = write_rows(cluster, 7)
    cluster.kill(0)
    for call in errors.CALLS:
        errors.fail(0, call, "*/replicas/*-0/0*")
    cluster.start(0)

    def states():
        partitions = (cluster.status() or {}).get("partitions", [])
        return [it["replicas"][0]["state"] == "serving" for it in partitions]

    eventually(lambda: states() == [False, True, True, True])
    errors.clear()
    eventually(cluster.is_healthy)
    assert values(cluster, ack) == {7}


def lose_history(cluster):
    """Restores four servers while the fifth, which has saved a lost write, is down."""
    others = range(4)
    cluster.up().load().kill(*cluster.all)
    for server in others:
        shutil.copytree(cluster.data(server), cluster.folder / f"backup-{server}")
    lost = checkpoint(cluster.up(), 111, [4])
    cluster.kill(*cluster.all)
    cluster.wipe(*others)
    for server in others:
        (cluster.folder / f"backup-{server}").rename(cluster.data(server))
    cluster.start(*others)
    restore(cluster)
    ack = write_rows(cluster, 222)
    while ack.epoch <= lost.epoch + 1:
        ack = cluster.connect().write(src=[1], dst=[2])
    return ack


def test_a_replica_of_a_lost_history_is_not_served_after_it_could_not_be_listed(servers):
    cluster = servers(5, "--retention", "1s")
    errors = IoErrors(cluster)
    ack = lose_history(cluster)
    record = next(cluster.data(4).glob("graphs/*/lineage"))
    lost_lineage = record.read_bytes()
    # The server joins the new history, and is stopped before it has looked at its replicas.
    errors.fail(4, "open", "*/data-4/graphs/*/lineage*")
    cluster.start(4)
    eventually(lambda: errors.failed(4))
    cluster.kill(4)
    errors.clear()

    home = next(cluster.data(4).glob("graphs/*/replicas/*"))
    (lost,) = home.glob("*/manifest")
    errors.fail(4, "list", str(home))
    cluster.start(4)
    eventually(lambda: record.read_bytes() != lost_lineage)
    cluster.kill(4)
    errors.clear()
    cluster.start(4)
    eventually(cluster.is_healthy)
    assert all(values(cluster, ack) == {222} for _ in range(60))
    assert not lost.exists()


@pytest.mark.parametrize("lasts", [False, True], ids=["once", "until a restart"])
def test_a_replica_of_a_lost_history_is_not_served_after_its_manifest_failed(servers, lasts):
    cluster = servers(5, "--retention", "1s")
    errors = IoErrors(cluster)
    ack = lose_history(cluster)
    record = next(cluster.data(4).glob("graphs/*/lineage"))
    lost_lineage = record.read_bytes()
    errors.fail(4, "open", "*/replicas/*/[0-9]*/manifest", once=not lasts)
    if lasts:
        # No copy of a peer's replica can be put in place before the restart either.
        errors.fail(4, "rename", "*/replicas/*/[1-9][0-9][0-9][0-9]*")
    cluster.start(4)
    eventually(lambda: errors.failed(4))
    if lasts:
        eventually(lambda: record.read_bytes() != lost_lineage)
        cluster.kill(4)
        errors.clear()
        cluster.start(4)
    eventually(cluster.is_healthy)
    assert all(values(cluster, ack) == {222} for _ in range(60))


def test_a_damaged_record_of_the_lineage_sets_no_replica_aside(servers):
    cluster = servers(3, "--retention", "1s")
    cluster.up().load(1000, 5000, 4, "--partitions", 1).kill(*cluster.all)
    for server in cluster.all:
        backup = shutil.copytree(cluster.data(server), cluster.folder / "backup")
        cluster.wipe(server)
        backup.rename(cluster.data(server))
    cluster.start(*cluster.all)
    restore(cluster)
    ack = checkpoint(cluster, 7, cluster.all)
    cluster.kill(*cluster.all)
    for server in cluster.all:
        flip_bit(next(cluster.data(server).glob("graphs/*/lineage")))
    assert values(cluster.up(), ack) == {7}
    assert not any(cluster.folder.glob("data-*/graphs/*/replicas/*/*.lost-*"))


def test_a_server_that_cannot_list_a_folder_says_so_and_starts_once_it_can(servers):
    cluster = servers(3)
    errors = IoErrors(cluster)
    ack = write_rows(cluster.up().load(), 7)
    cluster.kill(0)
    errors.fail(0, "list", "*/graphs/*/earlier")
    cluster.start(0)
    why = "/earlier: Input/output error"

    def status():
        # Where its lines are wrapped depends on the length of the folder's path.
        return " ".join(cluster.command("status").stdout.split())

    eventually(lambda: why in cluster.log(0) and why in status())
    assert "waits for the catalog" not in status()
    errors.clear()
    eventually(cluster.is_healthy)
    assert values(cluster, ack) == {7}


def test_the_status_shows_disks_that_are_too_slow_for_a_write(servers):
    """The partition has two fast replicas, but the catalog has no fast majority."""
    cluster = servers(5)
    errors = IoErrors(cluster)
    cluster.up().load(100, 500, 4, "--partitions", 1)
    eventually(cluster.is_healthy)
    fast = [it["server"] for it in cluster.status()["partitions"][0]["replicas"]][:2]
    for server in set(cluster.all) - set(fast):
        errors.slow_down(server, "sync", "*/trial", milliseconds=3000)

    def is_outage():
        status = cluster.status()
        slow = [it for it in status["problems"] if "a write takes over" in it]
        return len(slow) == 3 and status["catalog"]["majority"] and not status["available"]

    eventually(is_outage)
    errors.clear()
    eventually(cluster.is_healthy)
