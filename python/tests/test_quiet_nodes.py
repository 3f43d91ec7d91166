"""A server that is short of memory moves its quiet nodes to the disk, and no answer shows it."""

import contextlib
import resource
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

import shoal
from backups import back_up, restore
from cluster import eventually, has_ended

NODES, DAY = 300_000, 1000


def scratch_files(pid: int) -> list[Path]:
    """The server's files that have never had a name."""
    found = []
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if "/#" in str(path.readlink()) and path.stat().st_blocks:
                found.append(path)
    return found


def squeeze(pid: int) -> None:
    """Leaves a server no memory for rows until most of its nodes are on the disk."""
    resource.prlimit(pid, resource.RLIMIT_RSS, (32 << 20, -1))
    eventually(lambda: sum(it.stat().st_blocks for it in scratch_files(pid)) * 512 > 35 * NODES)
    resource.prlimit(pid, resource.RLIMIT_RSS, (-1, -1))


def contents(batch: shoal.Batch) -> list[list[object]]:
    arrays = batch.n_id, batch.edge_index, batch.time, batch.x, batch.features["risk"]
    return [it.tolist() for it in arrays]


def test_quiet_nodes_are_read_and_written_as_in_a_restored_copy_and_damage_is_never_served(
    start_cluster, tmp_path
):
    short, ample, random = start_cluster(1), start_cluster(1), np.random.default_rng(0)
    names = pa.array([f"account {it}" for it in range(NODES + 1000)])
    # Half of the nodes have no edge after the first day, and so go idle during the test.
    src = np.arange(0, NODES, 2)
    times = np.where(src < NODES // 2, 0, 8 * DAY)
    edges = pa.table({"src": names.take(src), "dst": names.take(src + 1), "t": times})
    x = pa.FixedSizeListArray.from_arrays(random.random(2 * NODES, np.float32), 2)
    nodes = pa.table({"id": names[:NODES], "t": np.zeros(NODES, int), "x": x})
    options = {"time": "t", "window": 10 * DAY, "row_step": DAY, "drop_idle": True}
    shoal.import_graph(short.address, nodes, edges, partitions=1, **options)
    graph, pid = short.connect(), short.servers[0]["pid"]
    graph.add_features("risk", dim=1)
    graph.set_feeds(["a", "b"], idle_after="1h")
    pin, asked = graph.snapshot().pin("before"), {"seed": 7, "features": ["x", "risk"]}
    anywhere = names.take(random.choice(NODES, 500, replace=False)).to_pylist()
    before, batches = contents(pin.sample(anywhere, [5, 5], **asked)), []

    squeeze(pid)
    for step in range(8):
        now, feed = (8 + step // 2) * DAY + 1, "ab"[step % 2]
        old, new = random.choice(np.arange(NODES // 2, NODES), (2, 100), replace=False)
        # The last writes create some of the idle nodes again.
        new[:50] = np.arange(50) + 50 * step + (0 if step > 5 else NODES)
        src, dst = names.take(old).to_pylist(), names.take(new).to_pylist()
        row = {"ids": src[:9], "features": {"risk": np.full((9, 1), step, np.float32)}}
        move = feed, graph.bookmark(feed), str(step)
        ack = graph.write(
            src=src, dst=dst, time=now, row_time=now, bookmark=move, create_missing=True, **row
        )
        batches.append((src, ack.epoch, graph.snapshot(ack.epoch).sample(src, [5, 5], **asked)))
    back_up(short, tmp_path)
    copy = restore(ample, tmp_path, "copy")
    for seeds, epoch, batch in batches[-1:]:
        assert contents(copy.snapshot(epoch).sample(seeds, [5, 5], **asked)) == contents(batch)
        assert copy.names(batch.n_id) == graph.names(batch.n_id)

    for path in scratch_files(pid):
        with path.open("r+b") as file:
            file.write(b"\xff" * path.stat().st_size)
    impatient = short.connect(timeout=2).snapshot(pin.epoch)
    with pytest.raises(shoal.Error):
        impatient.sample(anywhere, [5, 5], **asked)
    eventually(lambda: has_ended(pid))
    short.restart_the_dead()
    assert contents(short.connect().snapshot(pin.epoch).sample(anywhere, [5, 5], **asked)) == before
    for seeds, epoch, batch in batches:
        again = short.connect().snapshot(epoch).sample(seeds, [5, 5], **asked)
        assert contents(again) == contents(batch)
