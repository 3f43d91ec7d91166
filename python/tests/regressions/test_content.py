"""An epoch has exactly one content, whatever happens to a server's memory or its disk."""

import copy
import io
import json
import pickle
import shutil
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import shoal
from cluster import eventually, run
from hazards import IoErrors


def test_edges_that_left_the_window_are_not_counted(servers):
    cluster, rng = servers(3).up(), np.random.default_rng(0)
    src, dst = rng.integers(0, 50, (2, 2000))
    times = np.sort(rng.integers(0, 100, 2000))
    edges = {"src": src, "dst": dst, "t": times}
    graph = shoal.import_graph(
        cluster.address, {"id": np.arange(50)}, edges, time="t", window=100, max_jump=100
    )
    for written, clock in enumerate([130, 190], start=1):
        graph.write(src=[0], dst=[1], time=[clock])
        held = int((times >= clock - 100).sum()) + written
        assert eventually(lambda: graph.num_edges) == held
        assert cluster.status()["edges"] == held
    cluster.kill(*cluster.all)
    assert eventually(lambda: cluster.up().connect()).num_edges == held


def flip_in_memory(pid, wanted):
    """Flips a bit wherever a process has these bytes, and says how often."""
    flips = 0
    with Path(f"/proc/{pid}/mem").open("r+b", 0) as memory:
        for span, mode, *rest in map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines()):
            start, end = (int(it, 16) for it in span.split("-"))
            if mode != "rw-p" or len(rest) > 3 or end - start > 256 << 20:
                continue
            with suppress(OSError):
                memory.seek(start)
                data, at = memory.read(end - start), -1
                while (at := data.find(wanted, at + 1)) >= 0:
                    memory.seek(start + at + 3)
                    flips += memory.write(bytes([data[at + 3] ^ 8]))
    return flips


@pytest.mark.parametrize("count", [1, 3])
def test_a_list_that_changed_in_memory_is_repaired_and_never_saved(servers, count):
    cluster, amounts = servers(count).up(), np.float32([12345.678, 23456.789, 34567.891])
    edges = {"src": [1, 2, 3, 4], "dst": [0, 0, 0, 5], "amount": np.float32([*amounts, 0])}
    graph = shoal.import_graph(
        cluster.address, edges=edges, edge_attr="amount", directed=True, partitions=1
    )
    eventually(cluster.is_healthy)
    assert flip_in_memory(cluster.processes[0].pid, amounts.tobytes())
    many = {"src": [4] * 100_000, "dst": [5] * 100_000, "edge_attr": np.zeros(100_000, "f4")}
    for _ in range(12):  # This is enough for a merge.
        graph.write(**many, timeout=60)
    eventually(lambda: "changed in this machine's memory" in cluster.log(0))
    eventually(cluster.is_healthy)

    def assert_is_sound():
        for _ in range(20):
            batch = cluster.connect(same_host=False).sample([0], [-1])
            assert batch.edge_attr.ravel().tolist() == amounts.tolist()

    assert_is_sound()
    cluster.kill(0)
    cluster.up(0)
    assert_is_sound()


def put_back_image(image, data):
    """As in an image of a disk, the folders keep their inodes, so that no server can tell."""
    for path in data.rglob("*"):
        if path.is_file():
            path.unlink()
    shutil.rmtree(data / "graphs")
    shutil.copytree(image, data, dirs_exist_ok=True, ignore=shutil.ignore_patterns("mark-*"))


def write(graph, value):
    return graph.write(ids=[7], x=np.full((1, 4), value, np.float32))


@pytest.mark.parametrize("restarts", [0, 2])
def test_a_saved_epoch_that_a_disk_image_took_back_is_refused(servers, restarts):
    cluster = servers(3).up().load(100, 300)
    kept = write(cluster.connect(), 1)
    cluster.kill(*cluster.all)
    for server in cluster.all:
        shutil.copytree(cluster.data(server), cluster.folder / f"image-{server}")
    for _ in range(restarts):  # The lost epoch then has more leaders before it than the new one.
        write(cluster.up().connect(), 2)
        cluster.kill(*cluster.all)
    graph = cluster.up().connect()
    ack = write(graph, 2)
    graph.snapshot().pin("lost")
    lost = [ack, graph.features([7]), graph.sample([7], [2]), cluster.connect().snapshot("lost")]
    lost += list(shoal.Loader(graph, [2], input_nodes=[7]))
    saved = [it.history for it in lost] + [json.loads(json.dumps(it.history.mark)) for it in lost]
    saved += [pickle.loads(pickle.dumps(it)) for it in (ack.history, lost[1].history)]
    loader = shoal.Loader(graph, [2], input_nodes=[7, 7])
    next(iter(loader))
    state = json.loads(json.dumps(loader.state_dict()))
    saved.append(state["graph"])

    cluster.kill(*cluster.all)
    graph = cluster.up().connect()
    for history in saved:
        assert graph.snapshot(ack.epoch, history=history).features([7]).x[0, 0] == 2
        assert cluster.connect(min_epoch=ack.epoch, history=history).history == kept.history

    cluster.kill(*cluster.all)
    for server in cluster.all:
        put_back_image(cluster.folder / f"image-{server}", cluster.data(server))
    graph = cluster.up().connect()
    assert graph.history == kept.history, "the servers noticed, so this was no image"
    # A loader that resumes does not wait for the epoch that was lost.
    loader = shoal.Loader(graph, [2], input_nodes=[7, 7])
    loader.load_state_dict(state)
    assert [batch.x[0, 0] for batch in loader] == [1]
    for _ in range(4):  # The new epochs are at first short of the lost one, and then pass it.
        for history in saved:
            with pytest.raises(shoal.OtherHistory):
                graph.snapshot(ack.epoch, history=history)
            with pytest.raises(shoal.OtherHistory):
                cluster.connect(min_epoch=ack.epoch, history=history)
        write(graph, 3)
    assert graph.snapshot(kept.epoch, history=kept.history).features([7]).x[0, 0] == 1


def put_back_lost_replicas(cluster, put_back):
    """Gives these servers, which it leaves stopped, the replica of a history that was lost.

    Node 7 had 2 there, and has 3 in the pin `kept`. Returns the folders.
    """
    cluster.up().load(100, 300, 4, "--partitions", 1)
    cluster.stop(*cluster.all)
    for server in cluster.all:
        run("cp", "-a", cluster.data(server), cluster.folder / f"backup-{server}")
    write(cluster.up().connect(), 2)

    def replica(server):
        return next(cluster.data(server).glob("graphs/*/replicas/*"))

    def is_saved(server):
        # The note of a checkpoint's origin is the last file that it writes.
        with suppress(FileNotFoundError):
            times = {it.name: it.stat().st_mtime_ns for it in replica(server).glob("[0-9]*/*")}
            saved = [time for name, time in times.items() if name.startswith("versions.")]
            return saved and times.get("origin", 0) >= max(*saved, times.get("manifest", 0))

    def stop_between_saves():
        eventually(lambda: all(map(is_saved, put_back)))
        cluster.stop(*cluster.all)
        return all(map(is_saved, put_back))

    while not stop_between_saves():
        cluster.up()
    for server in cluster.all:
        replica(server).rename(cluster.folder / f"lost-{server}")
        cluster.wipe(server)
        (cluster.folder / f"backup-{server}").rename(cluster.data(server))
    graph = cluster.up().connect()
    graph.snapshot(write(graph, 3).epoch).pin("kept")
    for server in put_back:
        eventually(lambda server=server: is_saved(server))
    cluster.stop(*put_back)
    for server in put_back:
        folder = replica(server)
        shutil.rmtree(folder)
        (cluster.folder / f"lost-{server}").rename(folder)
        # An earlier attempt has left a folder under the name that this one would get.
        for lost in list(folder.glob("[0-9]*")):
            shutil.copytree(lost, lost.with_suffix(f".lost-{graph.history}"))
    return [replica(server) for server in put_back]


class LostRowError(Exception):
    """A read has got a row of the history that was lost."""


def assert_pin_is_right(cluster):
    for _ in range(20):
        assert cluster.connect(cache_bytes=0).snapshot("kept").features([7]).x[0, 0] == 3


@pytest.mark.parametrize("put_back", [[0], [0, 1]])
def test_a_replica_of_a_lost_history_that_is_put_back_by_hand_is_set_aside(servers, put_back):
    put_back_lost_replicas(cluster := servers(3, "--retention", "2s"), put_back)
    assert_pin_is_right(cluster.up(*put_back))
    assert all("this replica is of a lost history" in cluster.log(it) for it in put_back)


def test_two_such_replicas_without_a_note_of_their_origin_do_not_outvote_the_third(servers):
    for folder in put_back_lost_replicas(cluster := servers(3, "--retention", "2s"), [0, 1]):
        for note in folder.glob("*/origin"):
            note.unlink()
    assert_pin_is_right(cluster.up(0, 1))


@pytest.mark.xfail(strict=True, raises=LostRowError, reason="no peer can tell that they are lost")
def test_such_replicas_are_not_served_if_none_has_a_note(servers):
    for folder in put_back_lost_replicas(cluster := servers(3, "--retention", "2s"), cluster.all):
        for note in folder.glob("*/origin"):
            note.unlink()
    cluster.start(*cluster.all)
    eventually(lambda: any("no peer can tell" in cluster.log(it) for it in cluster.all))
    with suppress(shoal.Unavailable):
        if cluster.connect().snapshot("kept").features([7]).x[0, 0] == 2:
            raise LostRowError


def test_no_replica_answers_while_every_note_of_an_origin_is_unreadable(servers):
    errors = IoErrors(cluster := servers(3, "--retention", "2s"))
    put_back_lost_replicas(cluster, cluster.all)
    for server in cluster.all:
        errors.fail(server, "open", "*/origin")
    cluster.start(*cluster.all)
    eventually(lambda: all("`origin` cannot be read" in cluster.log(it) for it in cluster.all))
    with pytest.raises(shoal.Unavailable):
        cluster.connect(timeout=3).snapshot("kept").features([7])
    errors.clear()
    eventually(lambda: all("is of a lost history" in cluster.log(it) for it in cluster.all))


def test_the_stamp_of_a_pin_names_the_leader_of_its_own_epoch(servers):
    """Servers forget the leaders of epochs that can no longer be read."""
    cluster = servers(1).up().load(100, 300)
    graph = cluster.connect()
    ack = write(graph, 1)
    graph.snapshot(ack.epoch).pin("kept")
    cluster.kill(0)
    write(cluster.up().connect(), 2)
    pin = cluster.connect().snapshot("kept")
    rows = pin.features([7])
    assert pin.stamp == rows.stamp == pickle.loads(pickle.dumps(rows)).stamp == ack.stamp
    assert pin.history.mark != ack.history.mark
    # Earlier releases load a pickled history too, and take only the mark.
    assert pin.history.__reduce_ex__(4)[1] == (pin.history.mark,)


def test_a_history_is_saved_as_its_plain_text():
    torch = pytest.importorskip("torch")
    history, file = shoal.History("00000000abcdef12.3.9f.40"), io.BytesIO()
    torch.save({"history": history}, file)
    file.seek(0)
    copies = [pickle.loads(pickle.dumps(history, 2)), json.loads(json.dumps(history)), f"{history}"]
    for it in [*copies, torch.load(file, weights_only=True)["history"]]:
        assert (type(it), it, hash(it)) == (str, "00000000abcdef12", hash(history))
    for it in (copy.deepcopy(history), pickle.loads(pickle.dumps(history))):
        assert (it, hash(it), it.mark) == ("00000000abcdef12", hash(history), history.mark)
