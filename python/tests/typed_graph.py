"""A small graph of accounts, merchants and devices, with what every read of it should give."""

from collections import Counter

import numpy as np

import shoal

PAYS, USES = ("account", "pays", "merchant"), ("account", "uses", "device")
KNOWS = ("account", "knows", "account")
PAID, USED = ("merchant", "rev_pays", "account"), ("device", "rev_uses", "account")
KNOWN = ("account", "rev_knows", "account")
# No float holds this, so it shows whether an integer has passed through one.
LARGE = 2**62 + 1

_rng = np.random.default_rng(0)
ACCOUNTS = {"id": np.arange(60), "age": _rng.random(60, np.float32), "spend": np.arange(60) / 4}
ACCOUNTS |= {"mcc": np.arange(60) + LARGE, "bin": -np.arange(60)}
# Merchants have the same ids as some accounts.
MERCHANTS = {"id": np.arange(20), "x": _rng.random((20, 3)).astype(np.float16)}
PAYMENTS = {"src": _rng.integers(60, size=300), "dst": _rng.integers(20, size=300)}
PAYMENTS |= {"ts": np.arange(1000, 1300), "amount": np.arange(300) / 2, "txn": np.arange(300) + 7}
LOGINS = {"src": np.arange(40), "dst": [f"phone-{it % 9}" for it in range(40)]}
FRIENDS = {"src": np.r_[_rng.integers(60, size=50), 3], "dst": np.r_[_rng.integers(60, size=50), 3]}
EDGES = {PAYS: PAYMENTS, USES: LOGINS, KNOWS: FRIENDS}
OPTIONS = {
    "features": {"account": {"x": ["age", "spend"], "codes": ["mcc", "bin"]}},
    "dtype": {"account": {"codes": "int64"}},
    "time": "ts",
    "edge_attr": {PAYS: ["amount"]},
    "edge_id": {PAYS: "txn"},
    "partitions": 4,
}


def load(address, name="default", **options):
    nodes = {"account": ACCOUNTS, "merchant": MERCHANTS}
    shoal.import_graph(address, nodes, EDGES, name=name, **(OPTIONS | options))
    return shoal.connect(address, graph=name, timeout=60)


def ids_of(graph, batch, node_type):
    """A batch's nodes of one type, as the user names them."""
    ids = batch[node_type].n_id
    return np.array(graph.names((node_type, ids)), object) if node_type == "device" else ids


def edges_of(graph, batch, key):
    """How often a batch has each pair of ends in one relation."""
    src, dst = np.asarray(batch[key].edge_index)
    return Counter(
        zip(ids_of(graph, batch, key[0])[src], ids_of(graph, batch, key[2])[dst], strict=True)
    )


def listed(key, at):
    """The same for all edges of a relation, or of a reverse, that end at one of these nodes."""
    is_reverse = key not in EDGES
    table = EDGES[(key[2], key[1].removeprefix("rev_"), key[0]) if is_reverse else key]
    pairs = zip(*(table[end] for end in ("src", "dst")[:: -1 if is_reverse else 1]), strict=True)
    return Counter(pair for pair in pairs if pair[1] in at)


def everything(graph):
    """All that a graph holds, in a form that does not depend on the order of its lists."""
    held = {"names": graph.feature_names, "window": graph.window, "edges": graph.edge_attr_names}
    for node_type in graph.node_types:
        ids = np.sort(np.concatenate([np.empty(0, int), *graph.ids(node_type)]))
        groups = list(graph.feature_names[node_type])
        batch = graph.sample((node_type, ids), [-1], features={node_type: groups})
        own = batch[node_type].features
        held[node_type] = ids.tolist(), {name: own[name][: len(ids)].tobytes() for name in groups}
        for key, part in batch.edges.items():
            if key[2] == node_type:
                ends = batch[key[0]].n_id[part.edge_index[0]], ids[part.edge_index[1]]
                data = (
                    it.ravel() for it in (part.time, part.e_id, part.edge_attr) if it is not None
                )
                held[key] = Counter(zip(*ends, *data, strict=True))
    return held
