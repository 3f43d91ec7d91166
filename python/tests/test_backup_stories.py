"""A cluster is destroyed under writes, and restored onto one of another size.

The restored graph is compared with a twin, which has lived the same `story` without a backup.
`SHOAL_BACKUP_SEEDS=0-50` plays more seeds.
"""

import json
import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

import shoal
from backups import follow, restore, verify, workers_of
from cluster import BIN, Cluster, eventually
from s3_server import S3Server, running_s3
from story import FEEDS, PAYS, SHOPS, Counter, Story, exported, newest, observe

FIRST, _, LAST = os.environ.get("SHOAL_BACKUP_SEEDS", "1").partition("-")
SEEDS = range(int(FIRST), int(LAST or FIRST) + 1)
STEPS = 110
pytestmark = pytest.mark.filterwarnings("ignore::shoal.LateWarning", "ignore::shoal.RetryWarning")


class Life:
    """The original's cluster, with its writers and its backup."""

    def __init__(self, story: Story, cluster: Cluster, url: Any, s3: S3Server | None) -> None:
        self.story, self.cluster, self.url, self.s3 = story, cluster, url, s3
        self.env = s3 and s3.env
        self.random = random.Random(story.seed)
        story.load(cluster.address, "default")
        self.graph = cluster.connect(timeout=3)
        self.counters = [Counter(1), Counter(2)]
        self.acks: dict[int, Any] = {}
        self.may_take = threading.Semaphore(0)
        self.is_over = False
        self.forgets_soon = False
        self.uploader: subprocess.Popen[bytes] | None = None

    def tell_story(self) -> None:
        for at in range(self.story.first, STEPS):
            self.may_take.acquire()
            address = self.cluster.address
            self.acks[at] = self.story.take(at, self.graph, address, "default", self.stop_if_over)

    def stop_if_over(self) -> None:
        if self.is_over:
            raise InterruptedError

    def count(self, counter: Counter) -> None:
        while not self.is_over:
            with suppress(shoal.Unavailable, shoal.WriteInDoubt):
                counter.write(self.graph, len(counter.acks) + 1)

    def start_uploader(self) -> None:
        every = self.random.choice(["1s", "4s", "24h"])
        self.uploader = follow(self.cluster, self.url, "--base-every", every, env=self.env)

    def kill_uploader(self) -> None:
        if self.uploader:
            assert self.uploader.poll() is None, "the backup has stopped by itself"
            self.uploader.kill()
            self.uploader.wait()
            self.uploader = None

    def status(self) -> dict[str, Any]:
        command = [BIN / "shoal", "status", "--json", "--cluster", self.cluster.address]
        return json.loads(subprocess.run(command, capture_output=True).stdout or "{}")

    def harm(self, victim: str) -> None:
        pause = self.random.uniform(0, 1.5)
        if victim == "uploader":
            self.kill_uploader()
            time.sleep(pause)
            self.start_uploader()
        elif victim == "worker":
            with suppress(ProcessLookupError):
                os.kill(self.random.choice(eventually(lambda: workers_of(self.cluster))), 9)
        elif victim == "store" and self.s3:
            self.s3.kill()
            time.sleep(pause)
            self.s3.start()
        elif victim == "leader":
            status = eventually(
                lambda: (it := self.status())["catalog"]["leader"] is not None and it
            )
            (leader,) = (it for it in status["servers"] if it["id"] == status["catalog"]["leader"])
            self.cluster.kill(
                [it["address"] for it in self.cluster.servers].index(leader["address"])
            )
            time.sleep(pause + 0.2)
            self.cluster.restart_the_dead()

    def wait_for_backup(self) -> None:
        """Waits until the backup has all that has been acknowledged."""
        epoch = max(epoch for it in self.counters for epoch, _ in list(it.acks.values()))
        eventually(lambda: (self.status().get("backup") or {"epoch": 0})["epoch"] >= epoch)

    def live(self, pool: ThreadPoolExecutor, victims: list[str]) -> float:
        """Writes and backs up, and then kills every process in the midst of it. Returns when."""
        writers = [
            pool.submit(self.tell_story),
            *(pool.submit(self.count, it) for it in self.counters),
        ]

        def take(steps: int, seconds: float, meanwhile: Callable[[], Any] = lambda: None) -> None:
            other = pool.submit(meanwhile)
            goal = len(self.acks) + steps
            for _ in range(steps):
                self.may_take.release()
                time.sleep(seconds / steps)
            eventually(
                lambda: len(self.acks) >= goal or [it.result() for it in writers if it.done()]
            )
            other.result()

        def harm_soon(victim: str) -> None:
            time.sleep(self.random.uniform(0, 2))
            self.harm(victim)

        try:
            take(self.random.randint(5, 30), 1)
            self.start_uploader()
            self.random.shuffle(victims)
            for victim in victims:
                take(36 // len(victims), 2.5, lambda: harm_soon(victim))  # noqa: B023
            take(8, 3, self.wait_for_backup)
            take(self.random.randint(5, 15), self.random.uniform(1, 3))
            self.may_take.release(5)
            time.sleep(self.random.uniform(0, 0.05))
            self.cluster.signal(signal.SIGKILL, *range(len(self.cluster.servers)))
            return time.monotonic()
        finally:
            self.is_over = True
            self.may_take.release(STEPS)
            self.kill_uploader()


def live_twin(story: Story, cluster: Cluster) -> list[dict[str, Any]]:
    """What the graph holds after each step."""
    twin, seen = story.load(cluster.address, "twin"), [{}] * story.first
    for at in range(story.first, STEPS):
        story.take(at, twin, cluster.address, "twin")
        seen.append(observe(newest(twin)))
    return seen


def go_on(life: Life, cluster: Cluster, name: str, seen: list[Any], steps: int) -> None:
    """Checks a restored graph, and takes the next steps as a consumer would."""
    story, graph = life.story, cluster.connect(graph=name)
    epoch, acks = graph.snapshot().epoch, {at: it for at, it in dict(life.acks).items() if it}
    last = max(int(graph.bookmark(feed) or 0) for feed in FEEDS)
    assert [at for at, ack in acks.items() if (at <= last) != (ack.epoch <= epoch)] == []
    assert graph.history != life.graph.history
    for counter in life.counters:
        count = counter.count(graph)
        assert all((it <= count) == (ack[0] <= epoch) for it, ack in dict(counter.acks).items())
        counter.check(graph)

    for pin, at in story.pins.items():
        assert at > last or observe(graph.snapshot(pin)) == seen[at], pin
    for at, ack in acks.items():
        if at <= last and (at >= last - 3 or at % 4 == 0):
            try:
                assert observe(graph.snapshot(ack.epoch)) == seen[at], at
            except shoal.EpochExpired:
                assert life.forgets_soon
            again = story.take(at, graph, cluster.address, name)
            assert (again.epoch, again.position, again.clock) == (
                ack.epoch,
                ack.position,
                ack.clock,
            )
            assert again.superseded in (ack.superseded, None) or ack.superseded is None

    for at in range(last + 1, min(STEPS, last + 1 + steps)):
        # The graph may have some of the other steps that came before the next write.
        if story.take(at, graph, cluster.address, name) or at == STEPS - 1:
            assert observe(newest(graph)) == seen[at], at
    for counter in life.counters:
        resumed = Counter(life.counters.index(counter) + 1)
        resumed.write(graph, resumed.count(graph) + 1)
        resumed.check(graph)


def exports(cluster: Cluster, name: str, pin: str, folder: Path) -> list[Any]:
    """An export is the whole graph, with all that waits for the clock."""
    epoch = cluster.connect(graph=name).pins[pin]
    at_pin = exported(cluster.address, name, folder / f"{name}-{pin}", "--epoch", epoch)
    return [exported(cluster.address, name, folder / name), at_pin]


@pytest.fixture
def pool() -> Iterator[ThreadPoolExecutor]:
    with ThreadPoolExecutor(8) as pool:
        yield pool


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("has_faults", [False, True], ids=["folder", "faults"])
def test_a_destroyed_cluster_is_restored_and_goes_on(
    seed: int, has_faults: bool, start_cluster: Any, pool: ThreadPoolExecutor, tmp_path: Path
) -> None:
    chance = random.Random(f"{seed} {has_faults}")
    story = Story(
        2 * seed + has_faults,
        STEPS,
        is_large=not has_faults and seed % 2 == 1,
        is_copy=seed % 3 == has_faults,
        drops_idle=seed % 4 != 2,
    )
    sizes = chance.choice([(3, 1), (3, 4), (4, 2)] if has_faults else [(1, 3), (3, 2), (2, 1)])
    # With a short retention, compaction drops nodes and moves what has waited while the story runs.
    forgets_soon = chance.random() < 0.5
    old = start_cluster(sizes[0], "--retention", "3s" if forgets_soon else "10m")
    new = start_cluster(sizes[1])
    twin: Future[list[Any]] = pool.submit(live_twin, story, new)
    with running_s3(tmp_path / "s3", is_needed=has_faults) as s3:
        life = Life(story, old, "s3://bucket/one graph#1" if s3 else tmp_path / "backup", s3)
        life.forgets_soon = forgets_soon
        died = life.live(pool, ["uploader", "leader", "store"] if has_faults else ["nobody"])
        restore_twice(life, new, died, chance)
    compare(life, new, twin.result(), seed, tmp_path)


@pytest.mark.parametrize("seed", SEEDS)
def test_the_same_with_removals_while_the_servers_carry_their_shares(
    seed: int,
    start_cluster: Any,
    pool: ThreadPoolExecutor,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    chance = random.Random(f"{seed} shares")
    options = {"is_large": seed % 4 == 0, "is_copy": seed % 3 == 0, "drops_idle": seed % 5 != 2}
    story = Story(1001 + seed, STEPS, removes=True, **options)
    sizes, forgets_soon = chance.choice([(3, 1), (3, 4), (4, 2)]), chance.random() < 0.5
    with running_s3(tmp_path / "s3") as s3:
        assert s3
        s3.become_default(monkeypatch)
        monkeypatch.setenv("SHOAL_BACKUP_TO", "s3://bucket")
        old = start_cluster(sizes[0], "--retention", "3s" if forgets_soon else "10m")
        new = start_cluster(sizes[1])
        twin = pool.submit(live_twin, story, new)
        life = Life(story, old, "s3://bucket/shared", s3)
        life.forgets_soon = forgets_soon
        died = life.live(pool, ["uploader", "leader", "store", "worker"])
        restore_twice(life, new, died, chance)
    compare(life, new, twin.result(), seed, tmp_path)
    for pin in story.pins:
        own, twins = (by_weight(new.connect(graph=it).snapshot(pin)) for it in ("default", "twin"))
        assert own == twins, pin


def by_weight(snapshot: shoal.Snapshot) -> list[float]:
    batch = snapshot.sample(("shop", SHOPS), {PAYS: [4]}, weight_attr="sum", seed=1)
    assert batch[PAYS].edge_attr.size
    return batch[PAYS].edge_attr.ravel().tolist()


def restore_twice(life: Life, new: Cluster, died: float, chance: random.Random) -> None:
    """Restores the last epoch as `default`, and some other as `earlier`."""
    epoch = restore(new, life.url, "default", env=life.env).snapshot().epoch
    lost = [at for it in life.counters for own, at in dict(it.acks).values() if own > epoch]
    print(f"the last {died - min(lost, default=died):.1f} s are missing")
    stretches = verify(life.url, env=life.env)
    assert stretches[-1][1] == epoch
    earlier = chance.randint(*chance.choice(stretches))
    restore(new, life.url, "earlier", "--epoch", earlier, env=life.env)


def compare(life: Life, new: Cluster, seen: list[Any], seed: int, tmp_path: Path) -> None:
    go_on(life, new, "earlier", seen, 10)
    go_on(life, new, "default", seen, STEPS)
    pin = list(life.story.pins)[seed % len(life.story.pins)]
    own, twins = (exports(new, name, pin, tmp_path) for name in ("default", "twin"))
    assert own == twins
