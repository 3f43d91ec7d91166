"""Loaders tell the servers their next slices. That spares the disk, and changes no batch."""

import time

import numpy as np
import pyarrow as pa

import shoal
from backups import back_up, restore
from shoal._outlook import Outlook

NODES, EDGES, DAYS, DAY = 60, 2_400_000, 200, 1000


def test_an_outlook_has_the_slices_under_way_and_then_the_next():
    slices, cursors = np.array([3, 20, 3, 21, 4, 21, 5, 40]), np.array([0, 1] * 4, np.int16)
    outlook = Outlook(slices, cursors, 10, 0)
    assert outlook.at(0, 2, 0) == [(30, 40, 40, 50), (200, 210, 210, 220)]
    assert outlook.at(0, 2, 5) == [(30, 40, 40, 60), (200, 210, 210, 220)]
    # Slices that lie far apart do not take in what is between them, and a pass leads to the next.
    assert outlook.at(4, 8, 0) == [(40, 60, 30, 40), (210, 220, 400, 410), (400, 410, 200, 210)]
    # A link loader reads just before its times.
    assert Outlook(slices, cursors, 1, 1).at(0, 1, 0) == [(2, 3, 3, 4)]


def test_four_cursors_leave_the_disk_alone_and_get_the_batches_of_a_restored_copy(
    start_cluster, monkeypatch, tmp_path
):
    ample, random = start_cluster(1), np.random.default_rng(0)
    monkeypatch.setenv("SHOAL_MOST_LIST_BYTES", str(12 << 20))
    short, names = start_cluster(1), np.array([f"account {it}" for it in range(NODES)])
    src, dst = (pa.array(names).take(random.integers(NODES, size=EDGES)) for _ in range(2))
    edges = pa.table({"src": src, "dst": dst, "t": random.integers(DAYS * DAY, size=EDGES)})
    nodes = {"id": names, "t": np.zeros(NODES, int), "x": np.ones((NODES, 2), np.float32)}
    options = {"time": "t", "window": (DAYS + 5) * DAY, "row_step": DAY, "drop_idle": True}
    graph = shoal.import_graph(short.address, nodes, edges, partitions=1, **options)
    graph.add_features("risk", dim=1)
    graph.set_feeds(["a", "b"], idle_after="1h")
    pin = graph.snapshot().pin("before")

    seeds = 40_000
    ids, times = random.choice(names, seeds), random.integers(12 * DAY, DAYS * DAY, size=seeds)
    reading = {"time_window": 3 * DAY, "features": ["x", "risk"]}
    loader = shoal.Loader(
        graph,
        [5, 5],
        ids,
        input_time=times,
        time_slice=DAY,
        shuffle=True,
        batch_size=100,
        **reading,
    )
    batches, quiet = [], 0
    for step, batch in enumerate(loader):
        now, feed = DAYS * DAY + 10 * step, "ab"[step % 2]
        row = {"ids": names[:1], "features": {"risk": np.float32([[step]])}, "row_time": now}
        move = feed, graph.bookmark(feed), str(step)
        graph.write(src=names[:9], dst=names[9:18], time=now, bookmark=move, **row)
        batches.append(batch)
        quiet = 0 if batch.stats["disk_reads"] else quiet + 1
        # That is four days of each cursor.
        if quiet == 36:
            break
        time.sleep(0.1)
    assert batches[0].stats["disk_reads"] > 0
    assert quiet == 36

    back_up(short, tmp_path)
    copy = restore(ample, tmp_path, "copy")
    for batch in batches[-20:]:
        asked = {"seed": batch.seed, "input_time": times[batch.input_id], **reading}
        for reader in copy.snapshot(batch.epoch), pin:
            again = reader.sample(ids[batch.input_id], [5, 5], **asked)
            assert again.n_id.tolist() == batch.n_id.tolist()
            assert again.time.tolist() == batch.time.tolist()
            assert (again.features["risk"] == batch.features["risk"]).all()
