"""A restore under writes is paused, killed or run twice, and loses none of them."""

import itertools
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

import shoal
from cluster import BIN, PATIENCE, eventually
from hazards import IoErrors
from restores import restore, write_nodes, written_nodes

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


def pause_restore_at(cluster, errors, call, pattern):
    """Begins a restore. Returns its command, and the first server to be paused at such a call."""
    for server in cluster.all:
        errors.pause_at(server, call, pattern)
    command = begin_restore(cluster)
    (paused,) = eventually(lambda: [it for it in cluster.all if is_paused(cluster, it)])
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
