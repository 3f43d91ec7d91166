"""What the mirror of past rows in a trainer's cache saves, and that it is exact."""

import warnings

import numpy as np
import pytest

import shoal
from cluster import BIN, run

DAY = 10
PAYS = ("account", "pays", "shop")
USES = ("account", "uses", "device")
COUNTS = {"account": 40, "shop": 6, "device": 12}


def test_a_trainer_at_home_fetches_only_what_changed_and_its_host_shares_that(start_cluster):
    cluster, random = start_cluster(1), np.random.default_rng(0)
    count, partitions, dim = 16_000, 4, 128
    ids = np.arange(count)
    changed = {day: ids[ids // partitions % 20 == day] for day in (1, 2, 3)}
    nodes = np.concatenate([ids, *changed.values()])
    times = np.concatenate([0 * ids, *(0 * it + day * DAY - 1 for day, it in changed.items())])
    x = random.random((len(nodes), dim), np.float32)
    # The graph has four communities, and its last edge moves the clock past the days that are read.
    src = np.tile(ids, 8)
    dst = (src + partitions * random.integers(1, count // partitions, len(src))) % count
    edges = {"src": src, "dst": dst, "time": np.r_[np.zeros(len(src) - 1, int), 9 * DAY]}
    nodes = {"id": nodes, "time": times, "x": x}
    plain = shoal.import_graph(
        cluster.address, nodes, edges, time="time", row_step=DAY, partitions=partitions
    )
    home = ids[plain.owner(ids) == 0]
    cache_bytes = int(1.2 * len(home) * 4 * dim)

    def fetched_rows(graph, day):
        """How many more rows a pass over the partition fetches than the next pass does."""
        loader = shoal.Loader(
            graph,
            [5],
            home,
            batch_size=2048,
            input_time=np.full(len(home), day * DAY + 3),
            locality=True,
            time_slice=DAY,
            prefetch=1,
        )
        first, again = list(loader), list(loader)
        for batch in first + again:
            assert (batch.x == plain.features(batch.n_id, input_time=day * DAY + 3).x).all()
        assert all(it.stats["rows_from_cache"] > 0.99 * len(it.n_id) for it in again)
        received = [sum(it.stats["bytes_received"] for it in own) for own in (first, again)]
        return (received[0] - received[1]) / (4 * dim)

    trainer = cluster.connect(same_host=False, cache_bytes=cache_bytes)
    assert fetched_rows(trainer, 0) >= len(home)
    for day, rewritten in changed.items():
        assert fetched_rows(trainer, day) == pytest.approx(np.isin(home, rewritten).sum(), rel=0.2)
    assert fetched_rows(cluster.connect(same_host=False, cache_bytes=cache_bytes), 3) < 10


def test_shuffled_seeds_give_the_room_to_the_type_whose_rows_they_meet_again(start_cluster):
    cluster, random = start_cluster(1), np.random.default_rng(0)
    counts, dim = {"account": 200_000, "shop": 4_000}, 32
    nodes = {
        name: {"id": np.arange(count), "x": random.random((count, dim), np.float32)}
        for name, count in counts.items()
    }
    dst = np.arange(counts["account"])
    src, time = random.integers(counts["shop"], size=len(dst)), 9 * DAY * (dst == 0)
    edges = {("shop", "serves", "account"): {"src": src, "dst": dst, "time": time}}
    plain = shoal.import_graph(cluster.address, nodes, edges, time="time", row_step=DAY)
    # This has room for all shops, whose usual share is an eighth of it.
    trainer = cluster.connect(same_host=False, cache_bytes=256 * counts["shop"])
    for _ in range(3):
        seeds = ("account", random.choice(dst, 30_000, replace=False))
        when = np.full(30_000, DAY + 3)
        batch, right = (it.sample(seeds, [1], input_time=when) for it in (trainer, plain))
        assert all((batch[name].x == right[name].x).all() for name in counts)
    assert batch.stats["rows_from_cache"] > 0.95 * len(batch["shop"].n_id) > 25_000


def test_a_warm_cache_has_the_popular_rows_of_every_day_and_seldom_asks_about_the_rest(
    start_cluster,
):
    cluster, random = start_cluster(1), np.random.default_rng(0)
    count, days, dim = 3000, 6, 32
    # A node gets a new row on every day, on every second or on every fourth.
    ids, day = np.nonzero(np.arange(days) % 2 ** (np.arange(count) % 3)[:, None] == 0)
    nodes = {"id": ids, "time": day * DAY, "x": random.random((len(ids), dim), np.float32)}
    edges = {"src": [0], "dst": [1], "time": [9 * DAY]}
    plain = shoal.import_graph(cluster.address, nodes, edges, time="time", row_step=DAY)
    trainer = cluster.connect(same_host=False, cache_bytes=200 * count * days)
    stats = []
    for _ in range(40):
        ids, when = random.integers(count, size=40_000), random.integers(days * DAY, size=40_000)
        rows, right = (it.sample(ids, [], input_time=when) for it in (trainer, plain))
        assert (rows.x == right.x).all()
        stats.append(rows.stats)
    assert min(it["rows_from_cache"] for it in stats[20:]) > 0.98 * 40_000
    assert np.median([it["calls"] for it in stats[20:]]) < stats[0]["calls"]


class Story:
    """A typed graph with string ids, into which two feeds and a backfill write."""

    def __init__(self, cluster, seed, drop_idle):
        self.cluster, self.random, self.drop_idle = cluster, np.random.default_rng(seed), drop_idle
        self.reached = {"fast": 2 * DAY, "slow": 2 * DAY}
        self.graph = self.load("default")
        self.graph.set_feeds(list(self.reached), idle_after="1h")
        self.graph.add_features("score", dim=16, node_type="account")

    def load(self, name):
        nodes = {
            kind: {"id": [f"{kind}{it}" for it in range(count // 2)], "t": [0] * (count // 2)}
            | {"x": self.rows(count // 2)}
            for kind, count in COUNTS.items()
        }
        accounts = nodes["account"]["id"]
        edges = {
            PAYS: {"src": accounts, "dst": self.random.choice(nodes["shop"]["id"], len(accounts))}
            | {"t": np.arange(1, 1 + len(accounts))},
            USES: {
                "src": accounts,
                "dst": self.random.choice(nodes["device"]["id"], len(accounts)),
            },
        }
        return shoal.import_graph(
            self.cluster.address,
            nodes,
            edges,
            graph=name,
            time="t",
            row_step=DAY,
            window=4 * DAY,
            drop_idle=self.drop_idle,
            partitions=2,
        )

    def rows(self, count, dim=8):
        return self.random.random((count, dim), np.float32)

    def names(self, kind, count):
        return [f"{kind}{it}" for it in self.random.choice(COUNTS[kind], count, replace=False)]

    def write(self):
        random, clock = self.random, self.graph.clock
        feed = random.choice(["fast", "slow", "slow", None])
        if feed == "fast" and self.reached["fast"] > clock + (0 if self.drop_idle else 2 * DAY):
            feed = "slow"
        if feed == "slow" and self.drop_idle and self.reached["slow"] > clock:
            feed = "fast"
        if feed:
            self.reached[feed] += int(random.integers(1, 7))
        time = self.reached[feed] if feed else clock - int(random.integers(DAY))
        nodes = {
            kind: {"ids": self.names(kind, 1), "x": self.rows(1), "row_time": time}
            for kind in COUNTS
        }
        if random.random() < 0.3:
            nodes["account"]["features"] = {"score": self.rows(1, 16)}
        pays = {"src": self.names("account", 2), "dst": self.names("shop", 2), "time": time}
        uses = {"src": self.names("account", 1), "dst": self.names("device", 1), "known_at": time}
        bookmark = (feed, "", "") if feed else None
        edges = {PAYS: pays, USES: uses}
        self.graph.write(nodes=nodes, edges=edges, create_missing=True, bookmark=bookmark)


def read(snapshot, seed):
    """The arrays of a batch of every account that exists, and its rows from a cache."""
    random = np.random.default_rng(seed)
    first, last = max(snapshot.horizon[PAYS] + DAY, 0), snapshot.clock + 3
    times = random.integers(first, max(first, last) + 1, random.choice([1, COUNTS["account"]]))
    (batch,) = shoal.Loader(
        snapshot,
        [3, 3],
        ("account", [f"account{it}" for it in range(COUNTS["account"])]),
        batch_size=COUNTS["account"],
        input_time=np.resize(times, COUNTS["account"]),
        time_window=DAY,
        features={
            "account": [["score"], ["x"], ["x", "score"]][seed % 3],
            "shop": ["x"],
            "device": ["x"],
        },
        skip_unknown=True,
        seed=seed,
    )
    arrays = [it for kind in COUNTS for it in (batch[kind].n_id, *batch[kind].features.values())]
    return [it.tolist() for it in arrays], batch.stats["rows_from_cache"]


@pytest.mark.parametrize("seed", range(4))
def test_the_cache_changes_no_batch_at_any_epoch(start_cluster, seed):
    cluster = start_cluster(1)
    story = Story(cluster, seed, drop_idle=seed % 2 == 0)
    options = {"same_host": False, "cache_bytes": [1 << 20, 8000][seed // 2 % 2]}
    cached, epochs, hits = cluster.connect(**options), [], 0
    warnings.simplefilter("ignore", shoal.LateWarning)
    for turn in range(120):
        story.write()
        epochs.append(story.graph.snapshot().epoch)
        if turn == 20:
            story.graph.snapshot().pin("early")
        if turn == 70:
            story.graph.set_row_step([3, 2 * DAY][seed // 2 % 2])
        old = "early" if turn > 20 and turn % 4 == 0 else int(story.random.choice(epochs))
        for at in epochs[-1], old:
            got, from_cache = read(cached.snapshot(at), turn)
            assert got == read(story.graph.snapshot(at), turn)[0], f"turn {turn}, epoch {at}"
            hits += from_cache
    assert hits > 1000

    # Another graph takes the name, with the same handles and times, and other rows.
    story.load("next")
    run(BIN / "shoal", "swap", "--cluster", cluster.address, "default", "next", "--force")
    for turn in 1, 1, 4:
        got, _ = read(cluster.connect(**options).snapshot(), turn)
        assert got == read(cluster.connect().snapshot(), turn)[0]
