"""A restore under writes is paused, killed or run twice, and loses none of them."""

import itertools
import json
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import pytest

import shoal
from cluster import BIN, PATIENCE, eventually
from hazards import IoErrors, Links
from restores import await_stop, holders, keep, members, restore, write_nodes, written_nodes
from servers import command as run_command

FIRST = 5000
# Longer than a restore's hold on a server lasts, and than the election that follows.
LAPSE = 8


@contextmanager
def writing(cluster):
    """Creates nodes all the while, and gives the epoch of each one that has been acknowledged."""
    epochs, done, graph = {}, threading.Event(), cluster.connect(timeout=1)

    def keep_writing():
        for id in itertools.count(FIRST):
            with suppress(shoal.Error):
                epochs.update(write_nodes(graph, [id]))
            if done.wait(0.02):
                return

    with ThreadPoolExecutor() as pool:
        running = pool.submit(keep_writing)
        try:
            eventually(lambda: epochs)
            yield epochs
        finally:
            done.set()
        running.result()


def begin_restore(cluster):
    argv = [BIN / "shoal", "restore", "--yes", "--cluster", cluster.address]
    command = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    cluster.cleanup.callback(command.kill)
    return command


def is_paused(cluster, server):
    return "(stopped)" in Path(f"/proc/{cluster.processes[server].pid}/status").read_text()


def pause_restore_at(cluster, errors, call, pattern, among=None):
    """Begins a restore. Returns its command, and the first server to be paused at such a call."""
    for server in cluster.all:
        errors.pause_at(server, call, pattern)
    command = begin_restore(cluster)
    (paused,) = eventually(lambda: [it for it in among or cluster.all if is_paused(cluster, it)])
    errors.clear()
    return command, paused


def await_history(cluster, old, is_new):
    eventually(lambda: cluster.is_healthy() and (cluster.connect().history != old) == is_new)


def assert_all_are_there(cluster, epochs):
    eventually(cluster.is_healthy)
    assert set(epochs) - written_nodes(cluster, FIRST) == set()
    write_nodes(cluster.connect(), [FIRST - 1])


@pytest.mark.parametrize(
    ("call", "pattern", "is_killed", "is_made"),
    [
        ("write", "*/next/catalog/*", False, False),
        ("rename", "*/identity*", False, True),
        ("rename", "*/identity*", True, False),
        ("sync", "*/data-?", True, True),
    ],
)
def test_the_chosen_server_is_away_for_a_while(servers, call, pattern, is_killed, is_made):
    cluster = servers(3)
    errors = IoErrors(cluster)
    history = cluster.up().load().connect().history
    with writing(cluster) as epochs:
        command, chosen = pause_restore_at(cluster, errors, call, pattern)
        if is_killed:
            cluster.kill(chosen)
        time.sleep(LAPSE)
        cluster.start(chosen) if is_killed else cluster.resume(chosen)
        print(command.communicate(timeout=2 * PATIENCE)[0])
        await_history(cluster, history, is_new=is_made)
    assert_all_are_there(cluster, epochs)


def test_the_command_is_killed_as_the_restore_is_made(servers):
    cluster = servers(3)
    errors = IoErrors(cluster)
    history = cluster.up().load().connect().history
    with writing(cluster) as epochs:
        command, chosen = pause_restore_at(cluster, errors, "rename", "*/identity*")
        command.kill()
        command.wait()
        # The chosen server is then slow to come up in the new history.
        errors.pause_at(chosen, "rename", "*/lost-*")
        cluster.resume(chosen)
        eventually(lambda: is_paused(cluster, chosen))
        time.sleep(LAPSE)
        cluster.resume(chosen)
        await_history(cluster, history, is_new=True)
    assert_all_are_there(cluster, epochs)


def test_a_server_that_died_as_it_made_a_restore_follows_the_next_one(servers):
    cluster = servers(3)
    errors = IoErrors(cluster)
    cluster.up().load()
    with writing(cluster) as epochs:
        command, chosen = pause_restore_at(cluster, errors, "sync", "*/data-?")
        cluster.kill(chosen)
        assert "not known" in command.communicate(timeout=2 * PATIENCE)[0]
        restore(cluster, chosen)
    later = write_nodes(cluster.connect(), [2 * FIRST])
    cluster.start(chosen)
    assert_all_are_there(cluster, epochs | later)


def restore_in_doubt(cluster, errors, reached=None):
    """Kills the chosen server just after it has made a restore, and returns its number."""
    command, chosen = pause_restore_at(cluster, errors, "sync", "*/data-?", reached)
    cluster.kill(chosen)
    assert command.wait(2 * PATIENCE) != 0
    return chosen


def restore_alone(cluster, server):
    done = run_command("restore", "--yes", "--cluster", cluster.addresses[server])
    assert done.returncode == 0, done


def test_a_restart_does_not_end_the_wait_for_a_restore_in_doubt(servers):
    cluster = servers(5)
    errors = IoErrors(cluster)
    graph = cluster.up().load().connect()
    epochs, hasty = write_nodes(graph, [FIRST]), cluster.connect(timeout=LAPSE)
    chosen = restore_in_doubt(cluster, errors)
    others = set(cluster.all) - {chosen}
    cluster.kill(*others)
    cluster.start(*others)
    with pytest.raises(shoal.Error):
        write_nodes(hasty, [FIRST - 2])
    cluster.start(chosen)
    await_history(cluster, graph.history, is_new=True)
    assert_all_are_there(cluster, epochs)


@pytest.mark.parametrize(
    ("count", "is_reported", "all_restart"),
    [(3, False, False), (3, False, True), (5, False, False), (3, True, False)],
)
def test_a_restore_is_given_up_if_those_it_did_not_reach_have_taken_writes(
    servers, count, is_reported, all_restart
):
    cluster = servers(count)
    errors = IoErrors(cluster)
    # One partition, on a majority of whose servers the writes can go on.
    history = cluster.up().load(100, 100, 4, "--partitions", 1).connect().history
    epochs = write_nodes(cluster.connect(), [FIRST])
    (held,) = holders(cluster)
    unreached = sorted(cluster.all, key=lambda it: it not in held)[: count // 2 + 1]
    cluster.pause(*unreached)
    reached = sorted(set(cluster.all) - set(unreached))
    if is_reported:
        (chosen,) = reached
        restore_alone(cluster, chosen)
        cluster.kill(chosen)
    else:
        chosen = restore_in_doubt(cluster, errors, reached)
    cluster.resume(*unreached)
    epochs |= write_nodes(cluster.connect(), range(FIRST + 1, FIRST + 10))
    if all_restart:
        cluster.kill(*unreached)
    cluster.start(chosen, *(unreached if all_restart else []))
    await_history(cluster, history, is_new=False)
    assert_all_are_there(cluster, epochs)


def test_two_histories_that_have_both_taken_writes_are_both_kept(servers):
    cluster = servers(4, founders=3).up(0, 1, 2).load(100, 100, 4, "--partitions", 1)
    own = cluster.addresses[0]

    def connect(server):
        return shoal.connect(cluster.addresses[server], timeout=PATIENCE)

    # Server 0 is restored without the others, and gets a new server in place of one of them.
    cluster.pause(1, 2)
    restore_alone(cluster, 0)
    cluster.start(3, cluster=own)
    eventually(lambda: run_command("server", "replace", 1, "--cluster", own).returncode == 0)
    write_nodes(connect(0), [FIRST])
    cluster.pause(0, 3)
    cluster.resume(1, 2)
    write_nodes(connect(1), [FIRST + 1])
    cluster.resume(0, 3)
    await_stop(cluster, *cluster.all)
    keep(cluster, 1)
    assert written_nodes(cluster, FIRST) == {FIRST + 1}


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_writes_after_a_reported_restore_are_kept_by_servers_without_a_majority(
    servers, has_rebooted
):
    cluster = servers(3).up().load(100, 100, 4, "--partitions", 1)
    history = cluster.connect().history
    cluster.pause(1, 2)
    restore_alone(cluster, 0)
    cluster.kill(0)
    cluster.resume(1, 2)
    epochs = write_nodes(cluster.connect(), range(FIRST, FIRST + 10))
    cluster.kill(1, 2)
    if has_rebooted:
        # A loss of power may tear this file.
        (cluster.data(1) / "catalog/seen").unlink(missing_ok=True)
    cluster.start(0, 1)
    await_stop(cluster, 0)
    cluster.start(2)
    eventually(cluster.is_healthy)
    assert cluster.connect().history == history
    assert_all_are_there(cluster, epochs)


def test_a_write_after_a_restore_is_kept_by_servers_without_a_seat_that_followed_it(servers):
    cluster = servers(7)
    errors = IoErrors(cluster)
    unseated = set(cluster.all) - set(members(cluster.up().load(1000, 1000, 4, "--partitions", 42)))
    (chosen,) = next(it for it in holders(cluster) if unseated < it) - unseated
    others = set(cluster.all) - {chosen}
    cluster.pause(*others)
    restore_alone(cluster, chosen)
    cluster.kill(chosen)
    # This leaves the note as a kill just after the acknowledgement does.
    for server in unseated:
        errors.fail(server, "write", "*/catalog/seen")
    cluster.resume(*others)
    ids = np.arange(FIRST, FIRST + 500)
    cluster.connect().write(ids=ids, x=np.ones((len(ids), 4), np.float32))
    cluster.kill(*others)

    cluster.start(chosen, *unseated)
    eventually(lambda: all(any(cluster.data(it).glob("lost-*/identity")) for it in unseated))
    eventually(
        lambda: all(
            'pending":null' in (cluster.data(it) / "identity").read_text() for it in unseated
        )
    )
    cluster.kill(*unseated)
    # Nothing in the restored history names the write's parts, so they would be deleted in a minute.
    for server in unseated:
        for file in cluster.data(server).glob("graphs/*/parts/*"):
            file.unlink()
    cluster.start(*others)
    eventually(cluster.is_healthy)
    assert cluster.connect().features(ids).x.all()


def test_a_write_after_a_restore_is_kept_by_servers_that_died_before_they_noted_it(servers):
    cluster = servers(3)
    errors = IoErrors(cluster)
    history = cluster.up().load(100, 100, 4, "--partitions", 1).connect().history
    # The servers are to have a note of an earlier write, so they get a moment to make it.
    epochs = write_nodes(cluster.connect(), [FIRST])
    time.sleep(1)
    cluster.pause(1, 2)
    restore_alone(cluster, 0)
    cluster.kill(0)
    # This leaves the note as a kill just after the acknowledgement does.
    for server in (1, 2):
        errors.fail(server, "write", "*/catalog/seen")
    cluster.resume(1, 2)
    epochs |= write_nodes(cluster.connect(), [FIRST + 1])
    cluster.kill(1, 2)
    errors.clear()
    cluster.start(0, 1)
    await_stop(cluster, 0)
    cluster.start(2)
    eventually(cluster.is_healthy)
    assert cluster.connect().history == history
    assert_all_are_there(cluster, epochs)


@pytest.mark.parametrize("count", [0, 10])
def test_a_majority_that_stopped_before_a_restore_follows_it_only_if_it_loses_nothing(
    servers, count
):
    cluster = servers(3).up().load(100, 100, 4, "--partitions", 1)
    history = cluster.connect().history
    cluster.kill(0)
    epochs = write_nodes(cluster.connect(), range(FIRST, FIRST + count))
    cluster.kill(1, 2)
    cluster.start(0)
    restore(cluster, 1, 2)
    cluster.start(1, 2)
    await_history(cluster, history, is_new=not epochs)
    assert_all_are_there(cluster, epochs)


@pytest.mark.parametrize("old_writes", [1, 5])
def test_a_second_restore_loses_the_writes_of_neither_history(servers, old_writes):
    cluster = servers(4, founders=3).up(0, 1, 2).load(100, 100, 4, "--partitions", 1)
    own = cluster.addresses[0]

    def connect(server):
        return shoal.connect(cluster.addresses[server], timeout=PATIENCE)

    cluster.pause(1, 2)
    restore_alone(cluster, 0)
    cluster.start(3, cluster=own)
    eventually(lambda: run_command("server", "replace", 1, "--cluster", own).returncode == 0)
    restored = write_nodes(connect(0), range(FIRST, FIRST + 3))
    restore_alone(cluster, 0)
    cluster.pause(0, 3)
    cluster.resume(1, 2)
    old = write_nodes(connect(1), range(2 * FIRST, 2 * FIRST + old_writes))
    cluster.resume(0, 3)
    await_stop(cluster, *cluster.all)
    for server, epochs in (0, restored), (1, old):
        assert connect(server).snapshot(max(epochs.values())).features(list(epochs)).x.all()


def restore_onto_new_servers(cluster, *new):
    """Restores server 0 while 1 and 2 are paused, and puts new servers in their places."""
    cluster.up(0, 1, 2).load(100, 100, 4, "--partitions", 1)
    own = cluster.addresses[0]
    cluster.pause(1, 2)
    restore_alone(cluster, 0)
    for old, server in enumerate(new, 1):
        cluster.start(server, cluster=own)
        replace = ["server", "replace", old, "--cluster", own]
        eventually(lambda replace=replace: run_command(*replace).returncode == 0)

    def is_whole():
        status = json.loads(run_command("status", "--json", "--cluster", own).stdout or "{}")
        replicas = [it for part in status.get("partitions", []) for it in part["replicas"]]
        serving = {it["server"] for it in replicas if it["state"] == "serving"}
        return serving == set(status.get("catalog", {}).get("members", [])) == {0, *new}

    eventually(is_whole)


def test_servers_that_are_slow_to_give_up_a_restore_take_no_write_meanwhile(servers):
    cluster = servers(4, founders=3)
    errors = IoErrors(cluster)
    restore_onto_new_servers(cluster, 3)
    hasty = shoal.connect(cluster.addresses[0], timeout=LAPSE + 2)
    for server in (0, 3):
        errors.fail(server, "rename", "*/identity*")
    cluster.pause(0, 3)
    cluster.resume(1, 2)
    write_nodes(shoal.connect(cluster.addresses[1], timeout=PATIENCE), [2 * FIRST])
    cluster.resume(0, 3)
    eventually(lambda: errors.failed(0) and errors.failed(3))
    # The old servers would otherwise ask again and again, which also keeps the two from writing.
    cluster.pause(1, 2)
    with pytest.raises(shoal.Error):
        write_nodes(hasty, [FIRST])


def test_an_unused_restore_is_given_up_by_members_that_the_old_servers_never_knew(servers):
    cluster = servers(5, founders=3)
    restore_onto_new_servers(cluster, 3, 4)
    cluster.pause(0, 3, 4)
    cluster.resume(1, 2)
    epochs = write_nodes(shoal.connect(cluster.addresses[1], timeout=PATIENCE), [FIRST])
    cluster.resume(0, 3, 4)
    eventually(lambda: len(members(cluster)) == 5)
    assert_all_are_there(cluster, epochs)


@pytest.mark.isolated
def test_a_server_that_lags_does_not_give_up_a_restore_that_has_just_taken_a_write(servers):
    cluster = servers(5, founders=3)
    links = Links(cluster)
    restore_onto_new_servers(cluster, 3, 4)
    cluster.pause(0, 3, 4)
    cluster.resume(1, 2)
    write_nodes(shoal.connect(cluster.addresses[1], timeout=PATIENCE), [2 * FIRST])
    cluster.kill(2)
    cluster.pause(1)
    cluster.resume(0, 3, 4)
    # By then all three have heard from a majority again.
    time.sleep(2)
    # The old servers can reach only the one server of the restore that has not heard of its write.
    links.cut([0, 1, 2], [3, 4])
    write_nodes(shoal.connect(cluster.addresses[3], timeout=PATIENCE), [FIRST])
    cluster.resume(1)
    cluster.start(2)
    eventually(lambda: "runs another history" in cluster.log(0))
    time.sleep(LAPSE)
    assert len(list(cluster.data(0).glob("lost-*"))) == 1


def test_two_restores_at_once(servers):
    cluster = servers(3).up().load()
    with writing(cluster) as epochs:
        commands = [begin_restore(cluster) for _ in range(2)]
        said = "".join(command.communicate(timeout=2 * PATIENCE)[0] for command in commands)
    print(said)
    assert "stop that server" not in said
    assert all(int(it) >= max(epochs.values()) for it in re.findall(r"at epoch (\d+)", said))
    assert_all_are_there(cluster, epochs)


def test_a_restore_leaves_the_users_own_files_alone(servers):
    cluster = servers(1)
    own = [cluster.data(0) / it for it in ["next/notes", "graphs/copy/notes", "graphs/notes.new"]]
    for path in own:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("the user's")
    restore(cluster.up().load())
    assert all(path.exists() for path in own)
