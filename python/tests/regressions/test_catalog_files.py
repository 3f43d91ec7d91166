"""Damaged or outdated files of the catalog lose no write in silence, and are never overwritten."""

import shutil
import time
from uuid import uuid4

import numpy as np
import pytest

import shoal
from cluster import eventually, run
from hazards import flip_bit
from restores import await_plan, restore

NODES = range(5000, 5020)


def row(value):
    return np.full((1, 4), value, "f4")


def stopped_after_writes(servers, count, idle_seconds=0):
    cluster = servers(count).up().load()
    graph = cluster.connect()
    acks = [graph.write(ids=[node], x=row(1)) for node in NODES]
    time.sleep(idle_seconds)
    cluster.kill(*cluster.all)
    return cluster, acks[-1], [cluster.data(it) / "catalog/log" for it in cluster.all]


def frames(log):
    """Where each frame of a log begins and ends."""
    contents, at = log.read_bytes(), 0
    while at < len(contents):
        end = at + 24 + int.from_bytes(contents[at : at + 8], "little")
        yield at, end
        at = end


def ruin_a_frame(log, which):
    """Flips two bits of one frame, which is more than can be mended."""
    _, end = list(frames(log))[which]
    flip_bit(log, end - 2)
    flip_bit(log, end - 3)


def is_kept(contents, folder):
    return any(it.is_file() and it.read_bytes() == contents for it in folder.iterdir())


@pytest.mark.parametrize("places", [[0.999], [0.4, 0.6, 0.8]])
def test_a_flipped_bit_in_every_log_loses_nothing(servers, places):
    cluster, ack, logs = stopped_after_writes(servers, len(places))
    for log, place in zip(logs, places, strict=True):
        flip_bit(log, int(place * log.stat().st_size))
    assert cluster.up().connect(history=ack.history).features(NODES).x.all()
    assert all("have been put right" in cluster.log(it) for it in cluster.all)


def test_a_ruined_last_write_of_the_only_log_begins_a_new_history(servers):
    cluster, ack, [log] = stopped_after_writes(servers, 1)
    ruin_a_frame(log, -1)
    assert cluster.up().connect().write(ids=[1], x=row(2)).history != ack.history


@pytest.mark.parametrize("ruined", [[-5, -10, -15], [0, -10, None], [-10, -10, None]])
def test_ruined_logs_are_completed_from_each_other(servers, ruined):
    # The slowest member is given time to get every entry.
    cluster, ack, logs = stopped_after_writes(servers, 3, idle_seconds=2)
    for log, which in zip(logs, ruined, strict=True):
        if which is not None:
            ruin_a_frame(log, which)
    graph = cluster.up().connect(history=ack.history)
    assert graph.features(NODES).x.all()
    assert graph.write(ids=[1], x=row(2)).epoch == ack.epoch + 1


def test_the_only_log_is_used_if_the_damage_has_spared_every_entry(servers):
    cluster, ack, [log] = stopped_after_writes(servers, 1)
    ruin_a_frame(log, 0)
    assert cluster.up().connect(history=ack.history).features(NODES).x.all()


def test_a_restore_uses_logs_whose_first_frames_were_ruined(servers):
    """That frame says which member the disk is, so these two count as copies."""
    cluster = servers(3).up().load()
    cluster.kill(*cluster.all)
    # A start writes the whole log anew.
    cluster.up().kill(2)
    graph = cluster.connect()
    for node in NODES:
        graph.write(ids=[node], x=row(1))
    cluster.kill(0, 1)
    for server in 0, 1:
        ruin_a_frame(cluster.data(server) / "catalog/log", 1)
    cluster.start(*cluster.all)
    eventually(lambda: all("are completed" in cluster.log(it) for it in (0, 1)))
    restore(cluster)
    assert cluster.connect().features(NODES).x.all()


@pytest.mark.parametrize("ruined", [[-1], [-10, -1]])
def test_a_log_whose_end_is_ruined_is_named_by_a_restore(servers, ruined):
    cluster, _, logs = stopped_after_writes(servers, 3, idle_seconds=2)
    cluster.wipe(2)
    for which in ruined:
        ruin_a_frame(logs[1], which)
    cluster.start(*cluster.all)
    if len(ruined) > 1:
        eventually(lambda: "are completed" in cluster.log(1))
    assert f"may have had more: {cluster.addresses[1]}" in await_plan(cluster)


def test_ruined_logs_stay_as_they_are(servers):
    cluster, _, logs = stopped_after_writes(servers, 3)
    # Some writes are then sound in no log.
    for log in logs:
        for which in range(3, len(list(frames(log))) - 2):
            ruin_a_frame(log, which)
    before = [log.read_bytes() for log in logs]
    cluster.start(*cluster.all)
    eventually(lambda: all("waiting" in cluster.log(it).split("as lost")[-1] for it in cluster.all))
    assert [log.read_bytes() for log in logs] == before


def test_a_ruined_log_is_kept_when_a_leader_replaces_it(servers):
    cluster, _, [log, *_] = stopped_after_writes(servers, 3)
    ruin_a_frame(log, -5)
    before = log.read_bytes()
    assert cluster.up().connect().features(NODES).x.all()
    assert is_kept(before, log.parent)


@pytest.mark.parametrize("emptied", [False, True])
def test_a_backup_that_is_copied_into_the_folders_begins_a_new_history(servers, emptied):
    cluster, _, _ = stopped_after_writes(servers, 3)
    backups = [cluster.folder / f"backup-{server}" for server in cluster.all]
    for server, backup in enumerate(backups):
        shutil.copytree(cluster.data(server), backup)
    lost = cluster.up().connect().write(ids=[1], x=row(111))
    cluster.kill(*cluster.all)
    for server, backup in enumerate(backups):
        if emptied:
            run("find", cluster.data(server), "-type", "f", "-delete")
        run("cp", "-aT", backup, cluster.data(server))

    cluster.up().connect().write(ids=[1], x=row(222))
    with pytest.raises(shoal.OtherHistory):
        cluster.connect(min_epoch=lost.epoch, history=lost.history)


def zero_the_last_frame(log):
    start, end = list(frames(log))[-1]
    log.write_bytes(log.read_bytes()[:start] + bytes(end - start))


def zero_the_last_length(log):
    start, _ = list(frames(log))[-1]
    contents = log.read_bytes()
    log.write_bytes(contents[:start] + bytes(2) + contents[start + 2 :])


def cut_off_three_frames(log):
    start, _ = list(frames(log))[-3]
    log.write_bytes(log.read_bytes()[:start])


@pytest.mark.parametrize("harm", [zero_the_last_frame, zero_the_last_length, cut_off_three_frames])
def test_damage_that_looks_like_a_torn_write_begins_a_new_history(servers, harm):
    cluster, ack, [log] = stopped_after_writes(servers, 1)
    harm(log)
    assert cluster.up().connect().write(ids=[1], x=row(2)).history != ack.history


@pytest.mark.parametrize("lagging", [[], ["end", "seen"]], ids=["crash", "loss of power"])
def test_a_lone_server_whose_log_lost_a_write_begins_a_new_history(servers, lagging):
    cluster = servers(1).up().load()
    folder = cluster.data(0) / "catalog"
    cluster.pause(0)
    # An acknowledgement does not wait for the `lagging` files.
    before = {name: (folder / name).read_bytes() for name in ["log", "end", "seen"]}
    cluster.resume(0)
    ack = cluster.connect().write(ids=[1], x=row(1))
    eventually(lambda: (folder / "seen").read_bytes() != before["seen"])
    cluster.kill(0)
    for name in ["log", *lagging]:
        (folder / name).write_bytes(before[name])
    assert cluster.up().connect().write(ids=[1], x=row(2)).history != ack.history


def test_a_write_that_was_torn_by_a_loss_of_power_keeps_the_history(servers):
    cluster, ack, logs = stopped_after_writes(servers, 3)
    for log in logs:
        start, end = list(frames(log))[-1]
        contents = log.read_bytes()
        log.write_bytes(contents + contents[start : start + 30] + bytes(end - start - 30)[:-1])
    assert cluster.up().connect(history=ack.history).features(NODES).x.all()
    assert not any("damaged" in cluster.log(it) for it in cluster.all)


def test_a_flipped_bit_in_every_long_log_loses_nothing_after_a_restart(servers):
    cluster = servers(3).up().load()
    graph, log = cluster.connect(), cluster.data(0) / "catalog/log"
    while log.stat().st_size < 100_000:
        ack = graph.write(ids=NODES, x=np.ones((len(NODES), 4), "f4"), key=f"{uuid4()}" * 3)
    # A start writes the whole log anew.
    cluster.kill(*cluster.all)
    cluster.up().kill(*cluster.all)
    for server in cluster.all:
        flip_bit(cluster.data(server) / "catalog/log", 20_000 * (server + 1))
    assert cluster.up().connect(history=ack.history).features(NODES).x.all()
