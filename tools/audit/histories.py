"""Promise 9: a cluster is restored, rolled back or replaced while its clients keep calling.

The audit numbers the histories itself, as *eras*. Each client process makes a new connection in
every era, and goes on calling through all of its old ones.
"""

import pickle
import re
import subprocess
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress

from checker import Checker, Highest, load
from clients import YOUNG, Client
from multiple_faults import Scenario
from scenario import UnhealthyError

import shoal

WITNESSES = range(2**36, 2**40)


def era_of(folder):
    return int((folder / "era").read_text()) if (folder / "era").exists() else 0


class EraClient(Client):
    def __init__(self, folder, name, settings="bare", era=0):
        self.era, self.doubt, self.relics, self.seen = era, None, [], 0
        super().__init__(folder, f"{name}-era{era}" if era else name, settings)

    def log(self, **event):
        super().log(**{"era": self.era, **event})
        # An unpickled snapshot has a connection of its own, so only the newest epoch counts here.
        answered = event["op"] in ("write", "sample") and "error" not in event and "at" not in event
        if answered and event["epoch"] > self.seen:
            self.seen = event["epoch"]
            (self.folder / f"{self.name}.seeing").write_text(str(self.seen))
            (self.folder / f"{self.name}.seeing").rename(self.folder / f"{self.name}.seen")

    def describe(self, result):
        return {**super().describe(result), "history": result.history}

    def acked(self, ack):
        return {**super().acked(ack), "history": ack.history}

    def compose(self, ids, src=(), dst=(), **more):
        """Makes a write that also creates a node of its own, its *mark*.

        Whether the mark exists after a restore shows whether the write survived.
        """
        mark = self.rng.choice(WITNESSES)
        return super().compose([*ids, mark], src, dst, mark=mark, **more)

    def write(self):
        """Sends one write at a time, again and again until it is acknowledged, in whichever era."""
        rng, hot = self.rng, self.ids[:700]
        ends = [rng.choices(hot, k=30) for _ in range(2)]
        self.doubt = self.doubt or self.compose(rng.sample(hot, rng.choice([1, 30])), *ends)
        if "error" not in self.send(self.doubt):
            self.doubt = None
            (self.folder / f"{self.name}.settled").touch()

    def look(self):
        rng, hot = self.rng, self.ids[:700]
        if rng.random() < 0.1 and (snapshot := self.snapshot(None)):
            self.relics = [*self.relics[-3:], (snapshot, pickle.dumps(snapshot))]
        if rng.random() < 0.2 and self.relics:
            snapshot, pickled = rng.choice(self.relics)
            source = snapshot
            if rng.random() < 0.3:
                sent = {"timeout": 15, "at": snapshot.epoch}
                source = self.call("unpickle", lambda: pickle.loads(pickled), **sent)[0]
            if source:
                self.sample(hot, [2], source, at=snapshot.epoch, unpickled=source is not snapshot)
        elif "error" not in self.sample(*rng.choice([(hot, []), (self.pick(20), [10, 5])]))[1]:
            (self.folder / f"{self.name}.reading").touch()

    def wander(self, role):
        first, client, ghosts = self.name, self, []
        while self.running():
            if (era := era_of(self.folder)) != client.era:
                old, client = client, EraClient(self.folder, first, self.settings, era)
                client.doubt, old.doubt = old.doubt, None
                ghosts.append(threading.Thread(target=old.repeat, args=[old.haunt, 0.3]))
                ghosts[-1].start()
            getattr(client, role)()
            time.sleep(0.04)
        for ghost in ghosts:
            ghost.join()

    def haunt(self):
        if self.rng.random() < 0.3:
            self.send(self.compose(self.ids[:3], ghost=True))
        else:
            self.look()

    def writer(self):
        self.wander("write")

    def reader(self):
        self.wander("look")


class Histories(Scenario):
    client = EraClient

    def settled(self):
        """Waits until every client has had a call succeed in this era.

        For a writer, that means that no write from the previous era is still in doubt.
        """
        deadline, era = time.monotonic() + 60, f"-era{self.me.era}" * bool(self.me.era)
        for name, role, _ in self.plan["cast"]:
            sign = self.folder / f"{name}{era}.{'settled' if role == 'writer' else 'reading'}"
            while not sign.exists() and time.monotonic() < deadline:
                time.sleep(0.1)
        if time.monotonic() > deadline:
            self.problem("a new client did not work for a minute", f"era {self.me.era}")
        self.single = False
        time.sleep(4)

    def backup(self, elections):
        self.settled()
        self.cluster.kill(*self.cluster.ids)
        for n in self.cluster.ids:
            self.cluster.back_up(n)
        taken = time.monotonic()
        self.cluster.start(*self.cluster.ids)
        self.heal()
        time.sleep(3)
        self.pass_the_backup()
        # Force elections, so that the history to be lost has higher Raft terms than the next one.
        for _ in range(int(elections)):
            self.stop("leader")
            self.heal()
        return taken

    def pass_the_backup(self):
        """Waits until every client has seen an epoch that the backup cannot hold.

        A client that has not is in both histories, and may rightly go on when the images are back.
        """
        me, deadline = self.me, time.monotonic() + 60
        write, era = me.compose(me.ids[:1]), f"-era{me.era}" * bool(me.era)
        while "error" in (ack := me.send(write)):
            if time.monotonic() > deadline:
                return self.problem("no write was taken for a minute after a backup", ack)
        for name, *_ in self.plan["cast"]:
            seen = self.folder / f"{name}{era}.seen"
            while not seen.exists() or int(seen.read_text()) < ack["epoch"]:
                if time.monotonic() > deadline:
                    return self.problem("a client saw no new epoch for a minute", name)
                time.sleep(0.1)

    def begin(self, ended, kept, healthy=True, heals=True, **facts):
        """Records that a new era has begun, and moves the clients to it.

        `ended` is when the old history was gone. Writes that were acknowledged before the time
        `kept` must have survived. After images go back the history keeps its name: for good with
        `same_name`, or else at most until the time `renamed`. The old history takes no write that
        is first sent after the time `closed`.
        """
        if healthy:
            self.heal()
        old, me = self.me, EraClient(self.folder, "auditor", era=self.me.era + 1)
        ids, deadline = [], time.monotonic() + 60
        while not ids:
            if time.monotonic() > deadline:
                self.status = None
                raise UnhealthyError(self.cluster.command("status").stdout)
            ids = me.call(
                "ids", lambda: [i for a in me.graph.ids() for i in a.tolist()], timeout=60
            )[0]
        marks = [node for node in ids if node in WITNESSES]
        me.log(op="era", began=self.began, ended=ended, kept=kept, marks=marks, **facts)
        if not facts.get("same_name"):
            saved = {"history": old.graph.history}
            for action in (
                lambda: shoal.connect(me.address, min_epoch=1, **saved).features(me.ids[:1]),
                lambda: me.graph.snapshot(me.graph.snapshot().epoch, **saved).features(me.ids[:1]),
            ):
                old.call("saved", action, timeout=15)
        self.me = me
        (self.folder / "next").write_text(str(me.era))
        (self.folder / "next").rename(self.folder / "era")
        if heals:
            self.heal()
        # Send some of the old era's writes again, as docs/restoring.md advises. Those that were
        # lost must be applied anew, and the rest must not be applied twice.
        events = [e for e in load(self.folder)[1] if e["era"] == old.era]
        acked = {e["key"] for e in events if e["op"] == "write" and "error" not in e}
        again = [e for e in events if e["op"] == "intent" and e["key"] in acked]
        again = [
            e for e in again if e["dst"] and e["dst"][0] in self.owner and YOUNG[0] not in e["ids"]
        ]
        for write in self.rng.sample(again, min(len(again), 15)):
            for _ in range(10):
                if "error" not in me.send(write):
                    break

    def restore(self, *options):
        for _ in range(10):
            result = self.cluster.command("restore", "--yes", *options, timeout=90)
            if not result.returncode:
                epoch = re.search(r"epoch (\d+)", result.stdout + result.stderr)
                return {"said": result.stdout + result.stderr, "epoch": epoch and int(epoch[1])}
            self.problem("shoal restore failed", result.stderr)
            time.sleep(2)
        return {}

    def put_back(self, how, elections=0):
        """Restores every server's folder, as a copy or as an image that keeps its inodes."""
        taken, self.began = self.backup(elections), time.monotonic()
        self.cluster.kill(*self.cluster.ids)
        ended = time.monotonic()
        for n in self.cluster.ids:
            self.forget(n, how)
        self.cluster.start(*self.cluster.ids)
        self.begin(ended, taken, lost=taken, same_name=how == "image")

    def put_back_all_but_one(self, how, elections):
        """Restores every server but the leader from a backup, and leaves the leader stopped.

        Returns that server, and the times of the backup and of the kill.
        """
        taken = self.backup(elections)
        self.began, cluster, late = time.monotonic(), self.cluster, self.target("leader")
        others = [n for n in cluster.ids if n != late]
        cluster.kill(*cluster.ids)
        ended = time.monotonic()
        cluster.discard_image(late)
        for n in others:
            self.forget(n, how)
        cluster.start(*others)
        return late, taken, ended

    def straggler(self, how, elections=0):
        """Restores all servers but one, and runs `shoal restore`.

        The remaining server returns later, with the lost epochs still on its disk.
        """
        late, taken, ended = self.put_back_all_but_one(how, elections)
        time.sleep(3)
        facts = self.restore()
        if how == "image":
            facts["renamed"] = time.monotonic()
        threading.Timer(self.rng.choice([0, 5]), self.cluster.start, [late]).start()
        self.begin(ended, taken, healthy=False, lost=taken, **facts)

    def undeclared(self, elections=0):
        """Restores disk images on all servers but one, without `shoal restore`.

        The remaining server returns once the others have taken writes, with the lost epochs still
        on its disk. Both sides must stop, until the operator keeps that of the images.
        """
        cluster = self.cluster
        late, taken, ended = self.put_back_all_but_one("image", elections)
        self.begin(ended, taken, healthy=False, heals=False, lost=taken, same_name=True)
        self.settled()
        cluster.start(late)
        deadline = time.monotonic() + 60
        while "--keep" not in cluster.command("status").stdout:
            if time.monotonic() > deadline:
                self.problem("8 two histories with writes did not stop", self.me.era, True)
                break
            time.sleep(0.2)
        time.sleep(1)
        stopped = time.monotonic()
        time.sleep(self.rng.choice([1, 1, 5]))
        if not cluster.command("restore", "--yes", timeout=90).returncode:
            self.problem("9 a restore chose between two histories by itself", self.me.era, True)
        self.began = time.monotonic()
        kept = cluster.address.split(",")[next(n for n in cluster.ids if n != late)]
        facts = self.restore("--keep", kept)
        self.begin(time.monotonic(), self.began, closed=stopped, **facts)

    def declare(self, trouble=None):
        """Runs `shoal restore` on a cluster that is serving.

        If `trouble` is "absent", one server is down. If it is "crash", a first attempt is
        interrupted and all servers restart.
        """
        self.settled()
        away = [self.target()] if trouble == "absent" else []
        self.cluster.kill(*away)
        self.began = time.monotonic()
        if trouble == "crash":
            with suppress(subprocess.TimeoutExpired):
                self.cluster.command("restore", "--yes", timeout=self.rng.uniform(0.05, 0.6))
            self.restart_all()
            time.sleep(2)
        facts = self.restore()
        ended = time.monotonic()
        self.cluster.start(*away)
        self.begin(ended, self.began - 1, **facts)

    def lose_majority(self, how):
        """Wipes or rolls back a majority of the catalog's members, and runs `shoal restore`.

        They are chosen so that each partition keeps a replica.
        """
        self.settled()
        ids, gone = self.cluster.ids, self.cluster.ids
        while any(set(at) <= set(gone) for at in self.replicas().values()):
            gone = self.rng.sample(ids, len(ids) // 2 + 1)
        if how != "wipe":
            for n in gone:
                self.cluster.copy(n)
            time.sleep(3)
        self.began = time.monotonic()
        self.cluster.kill(*gone)
        for n in gone:
            self.forget(n, how)
        self.cluster.start(*gone)
        time.sleep(3)
        facts = self.restore()
        self.begin(time.monotonic(), self.began - 1, **facts)

    def reimport(self, how):
        """Imports the same files again: after a drop, followed by a swap, or into a new cluster."""
        self.settled()
        cluster, partitions, facts = self.cluster, self.plan["partitions"], {}
        if how == "swap":
            cluster.load(self.spec, partitions, "--graph", "next")
            facts["swapped"] = self.insist("swap", "default", "next")
            facts["closed"] = time.monotonic()
            # After the swap, the connected clients must go on reading the graph that they had.
            time.sleep(3)
        self.began = time.monotonic()
        if how == "cluster":
            cluster.kill(*cluster.ids)
            for n in cluster.ids:
                cluster.wipe(n)
            cluster.start(*cluster.ids)
        else:
            self.began = self.insist("drop", "next" if how == "swap" else "default")
        ended = time.monotonic()
        if how != "swap":
            cluster.load(self.spec, partitions)
        self.begin(ended, 0, lost=0, **facts)

    def insist(self, *command):
        """Forces a command that loses writes, once it has been refused. Returns when that began."""
        if "writes would be lost" not in self.cluster.command(*command).stderr:
            self.problem("1 writes were given up without --force", command, True)
        began = time.monotonic()
        self.cluster.command(*command, "--force", check=True)
        return began

    def finish(self):
        if not self.status:
            self.problem("9 the cluster did not recover from a restore", self.me.era, True)
            self.stop_clients()
            return self.stop_servers()
        self.settled()
        self.stop_clients()
        me = self.me
        events = [e for e in load(self.folder)[1] if e["era"] == me.era]
        intents = {e["key"]: e for e in load(self.folder)[1] if e["op"] == "intent"}
        tries = [e for e in events if e["op"] == "write"]
        for key in {e["key"] for e in tries} - {e["key"] for e in tries if "error" not in e}:
            me.send(intents[key], 30)
        me.write()
        me.sample([i for ids in me.graph.ids() for i in ids.tolist()], [-1], final=True)
        return self.stop_servers()


class HistoryChecker:
    """Splits a record by era, and has the ordinary checker judge each era.

    The writes that survived from earlier eras are added to its record.
    """

    def __init__(self, config, events):
        self.config = config
        self.wrong, self.late, self.counts = defaultdict(list), defaultdict(list), Counter()
        self.eras = {e["era"]: e for e in events if e["op"] == "era"}
        self.events = [self.as_refusal(e) for e in events]
        self.intents = {e["key"]: e for e in events if e["op"] == "intent"}
        acks = [e for e in events if e["op"] == "write" and "error" not in e]
        self.last_shared = [
            self.last_kept([e for e in acks if e["era"] == number], self.eras[number + 1])
            for number in range(len(self.eras))
        ]

    def as_refusal(self, call):
        """A graph that was swapped out refuses writes, which must then not have been written."""
        swapped = self.eras.get(call["era"] + 1, {}).get("swapped", float("inf"))
        is_refused = call["op"] == "write" and call.get("error") == "InvalidArgument"
        return {**call, "error": "Unavailable"} if is_refused and call["t1"] > swapped else call

    def last_kept(self, acks, after):
        """The last epoch of an era that the next one holds too, as the marks of its writes show."""
        marks = set(after["marks"])
        lost = [e["epoch"] for e in acks if self.intents[e["key"]]["mark"] not in marks]
        first_lost = min(lost, default=2**63)
        return max((e["epoch"] for e in acks if e["epoch"] < first_lost), default=0)

    def note(self, what, event, detail=""):
        brief = {k: v for k, v in event.items() if k not in ("ids", "marks", "stats")}
        self.wrong[what].append(f"{detail} {brief}")

    def inherit(self, era, writes):
        """Returns the acknowledged writes that survived into `era`.

        It checks that they make up whole epochs, from the first on and without a gap.
        """
        marks, acks = set(era["marks"]), [e for e in writes if "error" not in e]
        kept = [e for e in acks if self.intents[e["key"]]["mark"] in marks]
        lost = [e for e in acks if self.intents[e["key"]]["mark"] not in marks]
        last = max((e["epoch"] for e in kept), default=0)
        self.counts["writes that a restore lost"] += len({e["key"] for e in lost})
        for write in lost:
            if write["epoch"] <= max(last, era.get("epoch") or 0) or write["t1"] < era["kept"]:
                self.note(
                    "9 a restore lost a write that it should have kept", write, era.get("said")
                )
        first = {}
        for write in sorted(writes, key=lambda e: e["t0"]):
            first.setdefault(self.intents[write["key"]]["mark"], write)
        for write in acks:
            if first[self.intents[write["key"]]["mark"]]["t0"] > era.get("closed", float("inf")):
                self.note("9 a history that had stopped or was swapped out took a write", write)
        for mark in marks:
            if mark not in first or first[mark]["t0"] > era.get("lost", era["ended"]):
                self.note("9 a write of another history is in this one", era, mark)
        return kept

    def run(self):
        inherited, earlier, names = [], [], {}
        shared = [e for e in self.events if e["op"] in ("intent", "fault", "owners")]
        for number in range(len(self.eras) + 1):
            after, own = self.eras.get(number + 1), []
            for event in self.events:
                if event["era"] == number and event["op"] not in ("intent", "fault", "owners"):
                    own += [event] * self.belongs(event, after)
            names[number] = {e["history"] for e in own if "history" in e}
            reused = any(names[number] & names[n] for n in range(number))
            if len(names[number]) > 1 or (reused and not self.eras[number].get("same_name")):
                self.note("9 histories and their names disagree", {"era": number}, names)
            writes = [e for e in own if e["op"] == "write"]
            acked = {e["key"] for e in inherited + writes if "error" not in e}
            doubts = [e for e in earlier if "error" in e and e["key"] in acked]
            # A write that was in doubt when its history ended may be in any epoch after it was
            # sent. The model cannot know what those epochs hold, so answers from them are left out.
            highest = Highest((e["t1"], e["epoch"]) for e in inherited + writes if "error" not in e)
            open_ = [e for e in writes if e["key"] not in acked and e["error"] != "Unavailable"]
            known = min((highest.before(e["t0"]) for e in open_), default=2**63)
            own = [e for e in own if "got" not in e or e["epoch"] <= known]
            own = [e for e in own if e["op"] != "write" or e["key"] in acked]
            own = [e for e in own if e.get("error") != "OtherHistory"]
            doubts += [e for e in writes if e.get("error") == "OtherHistory" and e["key"] in acked]
            doubts = [
                {**e, "error": "WriteInDoubt"} if e["error"] != "Unavailable" else e for e in doubts
            ]
            checker = Checker(self.config, shared + inherited + doubts + own).run()
            for mine, theirs in (self.wrong, checker.wrong), (self.late, checker.late):
                for what, cases in theirs.items():
                    mine[what] += [case for case in cases if case not in mine[what]]
            checker.counts["writes acknowledged"] -= len({e["key"] for e in inherited})
            checker.counts["faults"] *= number == 0
            self.counts.update(checker.counts)
            earlier += writes
            if after:
                inherited = self.inherit(after, inherited + writes)
        self.counts["histories"] += len(self.eras) + 1
        return self

    def belongs(self, call, after):
        """Whether a call began before its client's history ended. A later call must have failed."""
        if "timeout" not in call:
            return True
        if call.get("error") == "OtherHistory" and not (after and call["t1"] > after["began"]):
            self.note("9 a false OtherHistory", call)
        if not after or call["t0"] < after["ended"]:
            return True
        # A snapshot that is unpickled makes a new connection, and knows only its epoch. While
        # the history keeps its name, an answer at an epoch that the backup holds is allowed, and is
        # compared with the model as usual.
        same_name = after.get("same_name") or call["t0"] < after.get("renamed", 0)
        fresh = same_name and call.get("unpickled") and "error" not in call
        if fresh and call["epoch"] <= self.last_shared[call["era"]]:
            self.counts["answers at an epoch of both histories"] += 1
            return True
        self.counts[f"calls from an old history: {call.get('error')}"] += 1
        if "error" not in call and call["op"] != "unpickle":
            self.note(
                "9 a client of an old history was answered",
                call,
                f"{call['t0'] - after['ended']:.2f} s late",
            )
        elif "error" in call and not call["ours"]:
            self.note("5 an undocumented error", call)
        return False


def corruptions(config, events):
    """Corrupted copies of a correct record, keyed by the finding that each must cause."""
    era = min((e for e in events if e["op"] == "era"), key=lambda e: e["era"])
    read = [e for e in events if "got" in e and e["era"] == 0][-1]
    new = next(e for e in events if "got" in e and e["era"] == 1 and "at" not in e)
    ghost = next(e for e in events if e.get("ghost"))
    image = next(e for e in events if e["op"] == "era" and e.get("same_name"))
    lost_pickle = {**read, "era": image["era"] - 1, "epoch": 2**40, "unpickled": True}
    lost_pickle.update(t0=image["ended"] + 1, t1=image["ended"] + 2)
    # An answer that is allowed after the images went back. Each change below makes it wrong.
    before = [e for e in events if e["era"] == image["era"] - 1 and "error" not in e]
    shared = [e for e in before if "got" in e and e["t1"] < image["kept"]][-1]
    shared = {**shared, "at": shared["epoch"], "unpickled": True}
    shared.update(t0=image["ended"] + 1, t1=image["ended"] + 2)
    marks = {e["key"]: e["mark"] for e in events if e["op"] == "intent"}
    writes = [e for e in before if e["op"] == "write"]
    first_lost = min(e["epoch"] for e in writes if marks[e["key"]] not in image["marks"])
    events = [e for e in events if "got" not in e or e is new]

    def change(target, **fields):
        return [{**e, **fields} if e is target else e for e in events]

    return {
        "9 a client of an old": [*events, {**read, "t0": new["t0"], "t1": new["t1"]}],
        "9 a client of an": [*events, lost_pickle],
        "9 a client of": [*events, {**shared, "epoch": first_lost, "at": first_lost}],
        "9 a client": [*events, {**shared, "unpickled": False}],
        "9 a client of an old history": [*change(image, same_name=False), shared],
        "9 a client of an old history was": [
            *change(image, same_name=False, renamed=shared["t0"] - 0.01),
            shared,
        ],
        "2 an": [*events, {**shared, "got": {**shared["got"], "x": 0}}],
        "9 a false": [*events, {**read, "error": "OtherHistory", "t0": 0, "t1": 1}],
        "9 histories and": change(new, history=read["history"] + "?"),
        "9 a write of another": change(era, marks=[*era["marks"], ghost["mark"]]),
        "9 a history that had stopped": change(era, closed=0),
        "9 a restore lost": change(era, marks=era["marks"][1:]),
        "2 an answer": change(new, got={**new["got"], "x": read["got"]["x"]}),
    }
