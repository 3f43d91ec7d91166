"""The model and the rules for weights, removals, erasures, `min_epoch` and backups.

They follow docs/draw.md, removing.md, erasing.md, scoring.md and backups.md.
"""

import math
from bisect import bisect_right
from itertools import accumulate

import numpy as np
from checker import Checker, Highest
from model import GOLDEN, MASK, Model, digest, mix, positions

# An edge's id picks its weight from these.
WEIGHTS = np.array([0, 1, 1, 0.3, 7.25, 1e-20, 1000, 2.5, 0, 2.0**47, 0.01], np.float32)
UNITS = [math.ceil(float(weight) * 2**48) for weight in WEIGHTS]


def edge_ids(write):
    return [(write["tag"] << 14) + at for at in range(len(write["src"]))]


def weights(e_ids):
    return WEIGHTS[np.array(e_ids, np.int64) % len(WEIGHTS)]


def weighted_positions(seed, node, entries, fanout):
    units = [UNITS[e_id % len(UNITS)] for _, e_id in entries]
    if fanout == -1:
        return [at for at, own in enumerate(units) if own]
    state, drawn = mix(mix(seed + GOLDEN & MASK) ^ node), []
    while len(drawn) < fanout and any(units):
        state, sums = state + GOLDEN & MASK, list(accumulate(units))
        drawn.append(bisect_right(sums, mix(state) * sums[-1] >> 64))
        units[drawn[-1]] = 0
    return drawn


class EditModel(Model):
    """Each entry of a list is a neighbor and the id of the edge."""

    removed = 0

    def sides(self, src, dst):
        return [(dst, src)] if self.spec.directed or src == dst else [(dst, src), (src, dst)]

    def apply(self, write):
        if gone := set(write.get("erase", ())):
            self.rows = {node: row for node, row in self.rows.items() if node not in gone}
            self.lists = {n: [e for e in self.lists[n] if e[0] not in gone] for n in self.rows}
        for src, dst, e_id in write.get("remove", ()):
            for node, other in self.sides(src, dst):
                entries = self.lists.get(node, [])
                kept = [e for e in entries if e[0] != other or e_id not in (None, e[1])]
                self.removed += len(entries) - len(kept)
                entries[:] = kept
        super().apply({**write, "src": [], "dst": []})
        for src, dst, e_id in zip(write["src"], write["dst"], edge_ids(write), strict=True):
            for node, other in self.sides(src, dst):
                self.list(node, (other, e_id))

    def draw(self, read, blanks=()):
        """The batch's summary and its nodes, with nothing in the places of `blanks`."""
        place = {node: at for at, node in enumerate(read["ids"])}
        taken, nodes, edges, start = [], [len(place)], [], 0
        for fanout in read["fanouts"]:
            frontier = list(place)[start:]
            for at, node in enumerate(frontier, start):
                entries = self.lists.get(node, [])
                if read.get("weighted"):
                    drawn = weighted_positions(read["seed"], node, entries, fanout)
                else:
                    drawn = positions(read["seed"], node, len(entries), fanout)
                for other, e_id in (entries[position] for position in drawn):
                    if other not in blanks:
                        taken.append((place.setdefault(other, len(place)), at, e_id))
            start += len(frontier)
            nodes.append(len(place) - start)
            edges.append(len(taken) - sum(edges))
        n_id, columns = list(place), np.array(taken, np.int64).reshape(-1, 3).T
        return {
            "n_id": digest(np.array(n_id, np.int64)),
            "edge_index": digest(columns[:2]),
            "e_id": digest(columns[2]),
            "edge_attr": digest(weights(columns[2])),
            "x": self.x(n_id) if read["features"] else None,
            "nodes": nodes,
            "edges": edges,
        }, n_id


class EditChecker(Checker):
    model = EditModel

    def run(self):
        super().run()
        for read in (e for e in self.answers if e.get("min_epoch")):
            self.counts["answers with min_epoch"] += 1
            if read["epoch"] < read["min_epoch"]:
                self.note(self.wrong, "3 an answer is before its min_epoch", read)
        acked = Highest((e["t1"], e["epoch"]) for e in self.order)
        for restore in self.of["restore"]:
            self.counts["restores"] += 1
            if restore["epoch"] < acked.before(restore["covers"]):
                self.note(self.wrong, "1 a backup lacks acknowledged writes", restore)
        return self

    def erased_since(self, read, epoch):
        """The nodes that were surely erased after an epoch, and those that may have been."""
        later = [e for e in self.of["erase"] if e.get("epoch", 0) > epoch]
        surely = {node for e in later if e["t1"] < read["t0"] for node in e["ids"]}
        return surely, {node for e in later if e["t0"] < read["t1"] for node in e["ids"]}

    def expected(self, model, read):
        if read["op"] == "rows":
            return super().expected(model, read)
        self.counts["entries removed"] = model.removed
        self.counts["weighted answers"] += bool(read.get("weighted"))
        self.counts["answers over gRPC"] += read["client"] == "caller"
        self.counts["answers of restored graphs"] += read["client"].startswith("copy")
        (want, nodes), (surely, maybe) = model.draw(read), self.erased_since(read, read["epoch"])
        for blanks in (surely, maybe) if read.get("allow_erased") else ():
            if want != read["got"]:
                want, nodes = model.draw(read, blanks)
                self.counts["answers with blanks"] += want == read["got"]
                if not read["erased"]:
                    self.note(self.wrong, "a batch did not count its blanks", read)
        if held := surely.intersection(nodes):
            self.note(self.wrong, "a batch that held an erased node was answered", read, held)
        if read.get("whole") and set(read["ids"]) != model.rows.keys() - surely:
            self.note(self.wrong, "1 a restored graph has other nodes", read)
        return want, nodes

    def contents(self):
        """Takes each erasure for the last write of its epoch, and judges each `Erased` too."""
        writes, erasures = self.order, [e for e in self.of["erase"] if "epoch" in e]
        for e in erasures:
            self.intents[e["key"]] = {"erase": e["ids"], "tag": 0, "ids": [], "src": [], "dst": []}
        self.order = sorted(writes + erasures, key=lambda e: e["epoch"])
        super().contents()
        left, self.order = self.order[::-1], writes
        model, self.rightly_erased = self.model(self.spec), set()
        refused = [e for e in self.of["sample"] if e.get("error") == "Erased" and "at" in e]
        for read in sorted(refused, key=lambda e: e["at"]):
            while left and left[-1]["epoch"] <= read["at"]:
                model.apply(self.intents[left.pop()["key"]])
            maybe = self.erased_since(read, read["at"])[1]
            if maybe if read["weighted"] else maybe.intersection(model.draw(read)[1]):
                self.rightly_erased.add(id(read))

    def explained(self, call):
        if call["error"] == "Erased":
            return id(call) in self.rightly_erased and not call["allow_erased"]
        return super().explained(call)


def corruptions(config, events):
    """Corrupted copies of a correct record, keyed by the finding that each must cause."""
    read = next(e for e in events if "got" in e and e.get("weighted") and e["fanouts"] == [10, 5])
    erasure = next(e for e in events if e["op"] == "erase")
    events = [e for e in events if "got" not in e or e is read or e.get("final")]

    def change(**fields):
        return [{**e, **fields} if e is read else e for e in events]

    early = {**erasure, "key": "early", "ids": read["ids"], "t0": 0, "t1": 0, "epoch": 2**60}
    return {
        "1 the final graph": [{**e, "remove": []} for e in events],
        "1 a backup lacks": [*events, {"op": "restore", "epoch": 1, "covers": math.inf}],
        "2 an answer": change(weighted=False),
        "3 an answer is before": change(min_epoch=read["epoch"] + 1),
        "a batch that held": [*events, early],
    }
