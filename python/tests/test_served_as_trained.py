"""`sample_pairs`, gRPC and the link loader give the same bytes, whatever else the graph uses."""

import numpy as np
import pytest

import shoal
from batch_parts import parts, parts_of_data, parts_of_reply, plain
from cluster import BIN, run
from shoal.torch import LinkNeighborLoader, to_data

PAYS, SENDS = ("account", "pays", "merchant"), ("account", "sends", "account")
FEEDS, WINDOW, STEPS = ["a", "b"], 200, 36


class Stream:
    """Payments in two feeds, a little out of order, by accounts that come and go idle."""

    def __init__(self, address, call, seed):
        self.address, self.call, self.rng = address, call, np.random.default_rng(seed)
        self.written, self.offsets, self.now = [], dict.fromkeys(FEEDS, 0), 100
        names = [f"account-{it}" for it in range(12)]
        nodes = {"account": {"id": names, "x": self.rng.random((12, 2), np.float32)}}
        nodes["merchant"] = {"id": np.arange(5), "x": self.rng.random((5, 3), np.float32)}
        times = {"ts": np.arange(88, 100)}
        edges = {PAYS: {"src": names, "dst": np.arange(12) % 5, **times}}
        edges[SENDS] = {"src": names, "dst": names[::-1], **times}
        options = {
            "time": "ts",
            "window": WINDOW,
            "drop_idle": True,
            "row_step": 1,
            "partitions": 3,
        }
        self.graph = shoal.import_graph(address, nodes, edges, **options)
        self.graph.set_feeds(FEEDS, "1h")

    def step(self, number, groups):
        """Writes three payments, through Python or gRPC. Returns them and the epoch."""
        rng, feed = self.rng, FEEDS[number % 2]
        self.now += 12
        accounts = [f"account-{it}" for it in rng.integers(number // 2, number // 2 + 14, 6)]
        key = SENDS if number % 3 == 0 else PAYS
        src, dst = accounts[:3], accounts[3:] if key == SENDS else rng.integers(6, size=3).tolist()
        time = (self.now - rng.integers(30, size=3)).tolist()
        time[0] = self.now
        rows = {name: rng.random((1, 2), np.float32) for name in groups}
        before, after = str(self.offsets[feed] or "").encode(), str(self.offsets[feed] + 1).encode()
        self.offsets[feed] += 1
        if rng.random() < 0.5:
            nodes = {"account": {"ids": src[:1], "features": rows, "row_time": time[:1]}}
            edges = {key: {"src": src, "dst": dst, "time": time}}
            ack = self.graph.write(
                nodes=nodes, edges=edges, create_missing=True, bookmark=(feed, before, after)
            )
        else:
            rows = [{"name": name, "rows": own.tobytes()} for name, own in rows.items()]
            edges = dict(zip(["src_type", "relation", "dst_type"], key, strict=True))
            edges |= {"src_names": src, "dst_names" if key == SENDS else "dst": dst, "time": time}
            ack = self.call(
                self.address,
                "Write",
                key=f"{feed}:{number}",
                nodes=[
                    {"type": "account", "names": src[:1], "features": rows, "row_time": time[:1]}
                ],
                edges=[edges],
                create_missing=True,
                bookmark={"name": feed, "from": before, "to": after},
            )
        self.written += [(key, *it) for it in zip(src, dst, time, strict=True)]
        return key, src, dst, time, ack.epoch


def through_grpc(call, address, name, key, src, dst, groups, **fields):
    ends = [
        {"type": of, "names" if of == "account" else "ids": ids}
        for of, ids in zip(key[::2], (src, dst), strict=True)
    ]
    pairs, features = {"src": ends[0], "dst": ends[1]}, [{"name": it} for it in groups]
    headers = {"shoal-graph-name": name, "shoal-priority": "high"}
    return call(
        address, "Sample", headers, pairs=pairs, fanouts=[3, 2], features=features, **fields
    )


def compare(stream, snapshot, name, groups, **at):
    """Returns how many pairs all three have agreed on."""
    agreed, clock = 0, snapshot.clock
    for key in PAYS, SENDS:
        own = [it[1:] for it in stream.written if it[0] == key and clock - 90 < it[3] < clock + 12]
        src, dst, times = map(list, zip(*own, strict=True))
        for kind in "timed", "shared", "disjoint":
            time, disjoint = np.array(times) if kind == "timed" else None, kind == "disjoint"
            options = {"features": groups, "disjoint": disjoint}
            loader = LinkNeighborLoader(
                snapshot, [3, 2], (key, [src, dst]), edge_label_time=time,
                batch_size=5, shuffle=True, skip_unknown=True, **options,
            )  # fmt: skip
            for data in loader:
                which = data[key].input_id.tolist()
                pairs = [src[it] for it in which], [dst[it] for it in which]
                when = None if time is None else time[which]
                batch = snapshot.sample_pairs(
                    *pairs, [3, 2], data.seed, time=when, edge_type=key, **options
                )
                asked = {"seed": data.seed, "input_time": plain(when), "disjoint": disjoint, **at}
                reply = through_grpc(
                    stream.call, stream.address, name, key, *pairs, groups, **asked
                )
                served, expected = to_data(batch), parts_of_data(snapshot, data, groups)
                assert parts(snapshot, batch) == parts_of_reply(reply) == expected
                assert parts_of_data(snapshot, served, groups) == expected
                assert [set(it) for it in served.stores] == [set(it) for it in data.stores]
                ends = [*reply.pair_src, *reply.pair_dst]
                for one in data, served, batch:
                    assert plain(one[key].edge_label_index) == ends
                    assert plain(getattr(one[key], "edge_label_time", None)) == plain(when)
                agreed += len(which)
    return agreed


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
@pytest.mark.parametrize("seed", [1, 2])
def test_a_model_is_served_what_it_was_trained_on(start_cluster, call, tmp_path, seed):
    cluster = start_cluster(3 if seed == 1 else 1)
    stream, groups = Stream(cluster.servers[0]["address"], call, seed), ["x"]
    graph, scorer, missed = stream.graph, cluster.connect(priority="high"), 0
    for number in range(STEPS):
        if number == STEPS // 3:
            graph.add_features("risk", 2, node_type="account")
            groups = ["x", "risk"]
        key, src, dst, time, epoch = stream.step(number, groups)
        # No score fails, whether its payment was late or its account has gone idle or never came.
        src[2] = ["nobody", "account-0", src[2]][number % 3]
        options = {"missing": "zeros", "min_epoch": epoch}
        batch = scorer.sample_pairs(
            src, dst, [3, 2], time=time, edge_type=key, features=groups, **options
        )
        asked = options | {"seed": batch.seed, "input_time": time}
        reply = through_grpc(call, stream.address, "default", key, src, dst, groups, **asked)
        assert parts_of_reply(reply) == parts(graph, batch)
        assert [list(it.missing) for it in reply.nodes] == [
            plain(it.missing) for it in batch.nodes.values()
        ]
        missed += batch.missing.sum()
        if number == STEPS // 2:
            pinned = scorer.snapshot().pin("half")
    assert missed > STEPS // 3
    assert graph.features(("account", ["account-0"]), missing="zeros").missing.all()

    last = scorer.snapshot()
    assert compare(stream, last, "default", groups, epoch=last.epoch) > 30
    assert compare(stream, pinned, "default", groups, pin="half") > 30
    run(BIN / "shoal", "backup", "--cluster", cluster.address, "--to", tmp_path / "backup")
    run(
        BIN / "shoal",
        "restore",
        "--cluster",
        cluster.address,
        "--from",
        tmp_path / "backup",
        "--graph",
        "copy",
    )
    copy = cluster.connect(graph="copy")
    assert compare(stream, copy.snapshot("half"), "copy", groups, pin="half") > 30
    assert compare(stream, copy.snapshot(), "copy", groups) > 30


def test_pairs_in_a_graph_without_types(graph):
    pairs = np.array([[1, 2, 1], [2, 5, 7]])
    [data] = LinkNeighborLoader(graph.snapshot(1), [3, 2], pairs, batch_size=3)
    served = to_data(graph.snapshot(1).sample_pairs(*pairs, [3, 2], data.seed))
    assert set(served.keys()) == set(data.keys())
    for name in ["n_id", "x", "edge_index", "edge_label_index", "input_id"]:
        assert served[name].equal(data[name])
    with pytest.raises(shoal.InvalidArgument, match="pair up"):
        graph.sample_pairs([1, 2], [3], [2])
    batch = graph.sample_pairs([1, 10**15], [10**15, 2], [2], missing="zeros")
    assert batch.missing[batch.edge_label_index].tolist() == [[False, True], [True, False]]
