"""Graphs with types and with named groups of features: in, out, and through the NumPy interface."""

import itertools
import pickle
import re
import subprocess

import numpy as np
import pandas as pd
import pytest

import shoal
import typed_graph
from cluster import BIN, Cluster, run
from typed_graph import (
    ACCOUNTS,
    KNOWN,
    KNOWS,
    LARGE,
    MERCHANTS,
    PAID,
    PAYMENTS,
    PAYS,
    USED,
    USES,
    edges_of,
    everything,
    ids_of,
    listed,
)

pytestmark = pytest.mark.filterwarnings("error::UserWarning")
NAMES = (f"graph-{number}" for number in itertools.count())


@pytest.fixture(scope="module")
def address(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("types"), 3) as cluster:
        yield cluster.address


@pytest.fixture(scope="module")
def typed(address):
    """Shared by the tests that write nothing."""
    return typed_graph.load(address)


@pytest.fixture
def own(address):
    return typed_graph.load(address, next(NAMES), window={PAYS: 1000})


def command(address, graph, *arguments, **options):
    name = graph if isinstance(graph, str) else graph._settings["graph"]
    return run(BIN / "shoal", *arguments, "--cluster", address, "--graph", name, **options)


def test_the_schema(typed):
    assert typed.node_types == ["account", "merchant", "device"]
    assert typed.edge_types == [PAYS, PAID, USES, USED, KNOWS, KNOWN]
    groups = {"x": ["age", "spend"], "codes": ["mcc", "bin"]}
    assert typed.feature_names == {"account": groups, "merchant": {"x": ["x"]}, "device": {}}
    assert typed.dim == {"account": 2, "merchant": 3, "device": 0}
    assert typed.dtype == {"account": "float32", "merchant": "float16", "device": None}
    assert (typed.edge_attr_names[PAID], typed.edge_dim[USES]) == (["amount"], 0)
    assert (typed.num_nodes, typed.num_edges) == (60 + 20 + 9, 300 + 40 + 51)


def test_the_status_counts_each_table(address, typed):
    printed = command(address, typed, "status")
    assert "account: 60 nodes, x of 2 float32, codes of 2 int64" in printed
    assert all(it in printed for it in ("device: 9 nodes", "account knows account: 51 edges"))


def test_each_node_is_expanded_once_along_every_relation(typed):
    batch = typed.sample(("account", [3, 41]), [-1, -1], features=["x", "codes"])
    assert batch["account"].n_id[:2].tolist() == [3, 41]
    for key in typed.edge_types:
        expanded = ids_of(typed, batch, key[2])[: sum(batch[key[2]].num_sampled_nodes[:2])]
        assert edges_of(typed, batch, key) == listed(key, set(expanded)), key
    accounts, paid = batch["account"], batch[PAID]
    assert accounts.features["codes"].tolist() == [[LARGE + it, -it] for it in accounts.n_id]
    assert np.array_equal(accounts.x[:, 0], ACCOUNTS["age"][accounts.n_id])
    assert np.array_equal(batch["merchant"].x, MERCHANTS["x"][batch["merchant"].n_id])
    assert (batch["device"].x, batch[USED].time, batch[USED].e_id) == (None, None, None)
    assert np.array_equal(paid.time, PAYMENTS["ts"][paid.e_id - 7])
    assert np.array_equal(paid.edge_attr[:, 0], PAYMENTS["amount"][paid.e_id - 7])


def test_fanouts_by_relation_and_reads_as_of_a_time(typed):
    batch = typed.sample(("account", [3]), {PAID: [2, 0], PAYS: [0, 1]}, seed=7)
    assert (batch[PAID].num_sampled_edges, batch[USED].num_sampled_edges) == ([2, 0], [0, 0])
    assert batch[PAYS].num_sampled_edges == [0, batch["merchant"].num_sampled_nodes[1]]
    past = typed.sample(("account", [3, 3]), [-1], input_time=[1100, 1200])
    times = PAYMENTS["ts"][PAYMENTS["src"] == 3]
    assert sorted(past[PAID].time) == sorted([*times[times <= 1100], *times[times <= 1200]])
    assert past["device"].batch.tolist() == [0, 1]


def test_features_and_degrees(typed):
    rows = typed.features(("account", [5, 5, 1]), features=["codes", "x"], dtype="float16")
    assert (rows.x.dtype, rows.features["codes"][:, 0].tolist()) == (
        np.float16,
        [LARGE + 5, LARGE + 5, LARGE + 1],
    )
    assert typed.features(("account", [1]), features="codes").x is None
    assert np.array_equal(typed.features(("merchant", [1])).x, MERCHANTS["x"][[1]])
    assert np.array_equal(typed.degree(("merchant", range(20)), PAYS), np.bincount(PAYMENTS["dst"]))
    assert typed.degree(("device", ["phone-0", "phone-8"]), USES).tolist() == [5, 4]


def test_an_induced_subgraph_has_every_edge_among_its_nodes(typed):
    batch = typed.sample(("account", range(5)), [2, 2], seed=1, induced=True)
    for key in typed.edge_types:
        src, dst = (set(ids_of(typed, batch, end)) for end in key[::2])
        expected = {pair: count for pair, count in listed(key, dst).items() if pair[0] in src}
        assert edges_of(typed, batch, key) == expected, key


def test_the_loader_repeats_seeds_and_survives_a_pickle(typed):
    loader = shoal.Loader(
        typed, [-1], ("account", [3, 8, 3]), batch_size=3, locality=True, features=["codes"]
    )
    (batch,) = pickle.loads(pickle.dumps(loader))
    assert batch["account"].features["codes"][:3, 1].tolist() == [-3, -8, -3]
    for key in (PAID, USED, KNOWS, KNOWN):
        assert edges_of(typed, batch, key) == listed(key, {3, 8}) + listed(key, {3})
    seeds = [
        batch["device"].n_id[: batch.batch_size]
        for batch in shoal.Loader(typed, [], "device", batch_size=4)
    ]
    assert len(np.unique(np.concatenate(seeds))) == 9


def test_one_write_has_every_type(own):
    x = np.ones((1, 2), np.float32)
    ack = own.write(
        nodes={"account": {"ids": [99], "x": x}, "device": {"ids": ["tablet"]}},
        edges={
            PAYS: {"src": [99], "dst": [99], "time": 1400, "edge_attr": [2.5], "e_id": [1]},
            USES: {"src": [99], "dst": ["tablet"]},
        },
        create_missing=True,
    )
    batch = own.sample(("account", [99]), [-1], features=["x", "codes"])
    assert batch.epoch >= ack.epoch
    assert (edges_of(own, batch, PAID), edges_of(own, batch, USED)) == (
        {(99, 99): 1},
        {("tablet", 99): 1},
    )
    assert (batch["account"].features["codes"].tolist(), batch["merchant"].x.tolist()) == (
        [[0, 0]],
        [[0, 0, 0]],
    )
    assert (own.horizon[PAID], own.horizon[USES]) == (400, None)


ROW = np.zeros((1, 2), np.float32)
MISTAKES = {
    r"\(type, ids\)": lambda g: g.sample([1], [1]),
    "no node type 'card'": lambda g: g.sample(("card", [1]), [1]),
    "backwards": lambda g: g.sample(("account", [1]), {PAYS[::-1]: [1]}),
    "hops must be the same": lambda g: g.sample(("account", [1]), {PAYS: [1], PAID: [1, 1]}),
    "features named 'risk'": lambda g: g.sample(("account", [1]), [1], features=["risk"]),
    "counted at 'merchant'": lambda g: g.degree(("account", [1]), PAYS),
    "pass ids within nodes": lambda g: g.write(ids=[1], x=ROW),
    r"x of merchant .* float16": lambda g: g.write(nodes={"merchant": {"ids": [1], "x": ROW}}),
    r"codes of account .* \(1, 2\)": lambda g: g.write(
        nodes={"account": {"ids": [1], "features": {"codes": [[1]]}}}
    ),
    "has 'amount'": lambda g: g.write(edges={PAYS: {"src": [1], "dst": [1], "amount": [1]}}),
    "write .'account', 'uses', 'device'": lambda g: g.write(
        edges={USED: {"src": ["phone-1"], "dst": [1]}}
    ),
    "is backwards": lambda g: g.write(
        nodes={"account": {"ids": [1], "x": ROW}}, edges={USES[::-1]: {}}
    ),
}


def test_a_mistake_is_named_and_writes_nothing(typed):
    for message, call in MISTAKES.items():
        with pytest.raises(shoal.InvalidArgument, match=message):
            call(typed)
    with pytest.raises(shoal.UnknownNode, match='no device "laptop"'):
        typed.sample(("device", ["laptop"]), [1])
    with pytest.raises(shoal.UnknownNode, match="merchant"):
        typed.write(
            edges={PAYS: {"src": [1], "dst": [41], "time": 1300, "edge_attr": [1], "e_id": [1]}}
        )
    assert typed.snapshot().epoch == 1


@pytest.mark.parametrize(
    ("message", "change"),
    [
        (
            "relation .account, pays, merchant., row 1: dst is 30.* type merchant",
            {"edges": {PAYS: {"src": [1, 1], "dst": [1, 30]}}},
        ),
        (
            "node type merchant, row 1: node 1 is listed twice",
            {"nodes": {"merchant": {"id": [1, 1]}}},
        ),
        ("the column when: no table has it", {"time": "when"}),
        ("no column when", {"time": {"account": "when"}}),
        ("edge_id names 'pays'", {"edge_id": {"pays": "txn"}}),
        ("the edges have no times", {"window": {PAYS: 5}}),
        ("two edge types", {"edges": {PAID: {"src": [1], "dst": [1]}}}),
        (
            f"mcc is {LARGE}, which int32",
            {"features": {"codes": ["mcc"]}, "dtype": {"codes": "int32"}},
        ),
        ("age is 0.*, which int64", {"features": {"codes": ["age"]}, "dtype": {"codes": np.int64}}),
        ("no group", {"dtype": {"risk": "int64"}}),
    ],
)
def test_a_bad_import_names_its_table(address, message, change):
    nodes = {"account": ACCOUNTS, "merchant": MERCHANTS} | change.get("nodes", {})
    edges = {PAYS: {"src": [1], "dst": [1]}} | change.get("edges", {})
    with pytest.raises(shoal.InvalidArgument, match=message):
        shoal.import_graph(address, **change | {"nodes": nodes, "edges": edges}, name="refused")


def test_a_schema_file_with_empty_tables_and_strings_that_two_types_share(address, tmp_path):
    files = {
        "cards": "number,limit\nc1,5\nshared,6\n",
        "swipes": "card,shop\nc1,shared\nc1,shared\n",
    }
    for name, text in (files | {"refunds": "src,dst\n"}).items():
        (tmp_path / f"{name}.csv").write_text(text)
    (tmp_path / "graph.toml").write_text("""
        partitions = 2
        features = ["limit"]
        nodes.card = {path = "cards.csv", id = "number"}
        src = "card"
        dst = "shop"
        edges = [
          {type = ["card", "at", "shop"], path = "swipes.csv", repeats = "merge"},
          {type = ["shop", "refunds", "card"], path = "refunds.csv", directed = true},
        ]""")
    printed = command(address, "cards", "import", "--schema", tmp_path / "graph.toml")
    assert re.search(r"2 partitions(.|\n)*card +2\n +shop +1\n +card, at, shop +2\n", printed)
    graph = shoal.connect(address, graph="cards", timeout=60)
    batch = graph.sample(("shop", ["shared"]), [-1])
    assert (graph.names(("card", batch["card"].n_id)), batch["card"].x.tolist()) == (["c1"], [[5]])
    assert [part.edge_index.shape[1] for part in batch.edges.values()] == [1, 0, 0]
    with pytest.raises(shoal.UnknownNode, match="c1"):
        graph.sample(("shop", ["c1"]), [-1])

    (tmp_path / "swipes.csv").write_text("card,shop\nc1,s\n\nc9,s\n")
    with pytest.raises(AssertionError, match=r'\(card, at, shop\), \S+swipes.csv, line 4.*"c9"'):
        command(address, "more-cards", "import", "--schema", tmp_path / "graph.toml")


def test_groups_come_and_go_on_a_live_graph(address):
    name, features = next(NAMES), {"x": ["age"], "codes": ["mcc", "bin"]}
    edges = {"src": [1], "dst": [2]}
    graph = shoal.import_graph(
        address, ACCOUNTS, edges, name=name, features=features, dtype={"codes": "int64"}
    )
    other, before = shoal.connect(address, graph=name, timeout=60), graph.snapshot()
    graph.add_features("embedding", dim=2, dtype="float16")
    ack = graph.write(ids=[1], features={"embedding": np.float16([[1, 2]])})
    other._client.advance_to(ack.epoch)
    batch = other.sample([1], [-1], features=["x", "embedding"])
    assert (batch.features["embedding"].tolist(), batch.x[0, 0]) == (
        [[1, 2], [0, 0]],
        ACCOUNTS["age"][1],
    )
    assert list(other.sample([1], [-1]).features) == ["x"]
    assert (other.feature_names, before.feature_names) == (
        features | {"embedding": ["embedding"]},
        features,
    )

    pinned = graph.snapshot()
    graph.drop_features("embedding")
    for reader in (graph, before):
        with pytest.raises(shoal.InvalidArgument, match="embedding"):
            reader.features([1], features=["embedding"])
    other._client.advance_to(
        graph.add_features("embedding", columns=["u", "v", "w"], dtype="int32")
    )
    assert other.features([1], features="embedding").features["embedding"].tolist() == [[0, 0, 0]]
    assert pinned.features([1], features="embedding").features["embedding"].tolist() == [[1, 2]]


def test_a_group_is_imported_with_its_past(address, own, tmp_path):
    options = {
        "graph": own._settings["graph"],
        "node_type": "device",
        "name": "velocity",
        "time": "at",
    }
    rows = {"id": ["phone-1", "phone-2", "phone-1"], "at": [1200, None, 1100], "v": [LARGE, 7, 1]}
    for message, wrong in [("laptop", {"id": ["laptop"] * 3}), ("twice", {"at": [1100] * 3})]:
        with pytest.raises(shoal.InvalidArgument, match=message):
            shoal.import_features(address, rows | wrong, dtype="int64", **options)
    with pytest.raises(shoal.InvalidArgument, match="99"):
        shoal.import_features(
            address,
            {"id": [1, 99], "at": [1, 1], "v": [1, 2]},
            **options | {"node_type": "account"},
        )
    assert "velocity" not in str(own.feature_names)

    before = own.snapshot()
    graph = shoal.import_features(address, rows, dtype="int64", **options)
    assert (graph.feature_names["device"], graph.clock) == ({"velocity": ["v"]}, before.clock)
    nodes, times = (
        ("device", ["phone-1"] * 3 + ["phone-2", "phone-3"]),
        [1099, 1100, 1200, 1000, 1299],
    )
    for reader in (graph, own, exported_and_imported(address, graph, tmp_path)):
        found = reader.features(nodes, features=["velocity"], input_time=times).features["velocity"]
        assert found[:, 0].tolist() == [0, 1, LARGE, 7, 0]
    with pytest.raises(shoal.InvalidArgument, match="velocity"):
        before.features(nodes, features=["velocity"])
    with pytest.raises(shoal.InvalidArgument, match="already"):
        shoal.import_features(address, rows, dtype="int64", **options)


def exported_and_imported(address, graph, folder):
    printed, name = command(address, graph, "export", "--out", folder), next(NAMES)
    command(address, name, "import", *printed.split("ADDRS")[1].split())
    return shoal.connect(address, graph=name, timeout=60)


def test_an_export_imports_to_the_same_batches(address, typed, tmp_path):
    copy = exported_and_imported(address, typed, tmp_path)
    batches = [
        it.sample(("account", range(9)), [2, 2], 5, features=["x", "codes"]) for it in (typed, copy)
    ]
    assert [it.tobytes() for it in batches[0]._arrays()] == [
        it.tobytes() for it in batches[1]._arrays()
    ]
    payments = pd.read_parquet(tmp_path / "edges/account.pays.merchant").sort_values("e_id")
    assert np.array_equal(payments[["src", "dst"]].T, [PAYMENTS["src"], PAYMENTS["dst"]])


def test_only_all_of_an_export_can_replace_its_graph(address, own, tmp_path):
    own.write(edges={USES: {"src": [1], "dst": ["phone-2"]}})
    whole = exported_and_imported(address, own, tmp_path)._settings["graph"]
    without_the_last = (tmp_path / "graph.toml").read_text().rpartition("[[edges]]")[0]
    (tmp_path / "less.toml").write_text(without_the_last)
    command(address, "less", "import", "--schema", tmp_path / "less.toml")
    swap = [BIN / "shoal", "swap", "--cluster", address, own._settings["graph"]]
    with pytest.raises(AssertionError, match="--force"):
        run(*swap, "less")
    run(*swap, whole)
    tables = ["--nodes", tmp_path / "nodes", "--edges", tmp_path / "edges"]
    with pytest.raises(AssertionError, match="with --schema"):
        command(address, "mixed", "import", *tables)


def test_an_export_keeps_what_was_written_with_each_groups_own_times(address, own, tmp_path):
    own.add_features("risk", columns=["high", "low"], node_type="device")
    for time, value in [(1350, 1), (1360, 2)]:
        risk = {
            "ids": ["phone-1", "watch"],
            "features": {"risk": [[value, 0]] * 2},
            "row_time": time,
        }
        codes = {"ids": [1], "features": {"codes": [[LARGE, value]]}, "row_time": time + 5}
        own.write(
            nodes={"device": risk, "account": codes}, edges={USES: {"src": [1], "dst": ["watch"]}}
        )
    copy = exported_and_imported(address, own, tmp_path)
    assert everything(copy) == everything(own)
    times = [1349, 1350, 1355, 1360, 1365]
    for nodes, group in [(("device", ["phone-1"] * 5), "risk"), (("account", [1] * 5), "codes")]:
        past = [
            it.features(nodes, features=group, input_time=times).features[group]
            for it in (own, copy)
        ]
        assert np.array_equal(*past)
        assert len(np.unique(past[0], axis=0)) == 3
    assert copy.created(("device", ["watch"])) == own.created(("device", ["watch"]))


def test_idle_nodes_of_each_type_leave_and_an_export_keeps_the_rest(address, tmp_path):
    payments = {"src": [1, 2, 3], "dst": ["old", "old", "new"], "ts": [10, 10, 100]}
    edges = {PAYS: payments, USES: {"src": [2], "dst": [7]}}
    options = {"time": "ts", "window": 50, "drop_idle": True, "name": next(NAMES)}
    graph = shoal.import_graph(address, None, edges, **options)
    graph.write(edges={PAYS: {"src": [3], "dst": ["new"], "time": 110}})
    copy = exported_and_imported(address, graph, tmp_path)
    for reader in (graph, copy):
        ids = {name: np.concatenate(list(reader.ids(name))) for name in reader.node_types}
        assert reader.names(("merchant", ids["merchant"])) == ["new"]
        # An edge without a time keeps its ends.
        assert (sorted(ids["account"]), ids["device"].tolist()) == ([2, 3], [7])
    assert everything(copy) == everything(graph)


def test_a_graph_without_types_exports_its_groups(address, tmp_path):
    edges, features = {"src": [1, 2], "dst": [2, 1]}, {"codes": ["mcc"]}
    graph = shoal.import_graph(
        address,
        ACCOUNTS,
        edges,
        name=next(NAMES),
        features=features,
        dtype={"codes": "int64"},
        directed=False,
    )
    graph.add_features("embedding", 1)
    graph.write(ids=[2, 70], features={"embedding": [[0.5], [1.5]]})
    copy = exported_and_imported(address, graph, tmp_path)
    assert (copy.node_types, copy.directed, copy.feature_names) == ([], False, graph.feature_names)
    batch = copy.sample([1, 70], [-1], features=["codes", "embedding"])
    assert batch.edge_index.tolist() == [[2, 2], [0, 0]]
    assert [it[:, 0].tolist() for it in batch.features.values()] == [
        [LARGE + 1, 0, LARGE + 2],
        [0, 1.5, 0.5],
    ]


def test_an_ingest_names_its_types_and_matches_groups_by_name(address, own, tmp_path):
    (tmp_path / "nodes.csv").write_text(f"bin,ts,spend,id,mcc,age\n4,1310,2,77,{LARGE},1\n")
    (tmp_path / "edges.csv").write_text("src,dst,ts,amount,e_id\n77,2,1311,9,5\n")
    files = ["--nodes", tmp_path / "nodes.csv", "--edges", tmp_path / "edges.csv", "--time", "ts"]
    types = [
        "--node-type",
        "account",
        "--edge-type",
        ",".join(PAYS),
        "--group",
        "x",
        "--group",
        "codes",
    ]
    for _ in range(2):
        command(address, own, "ingest", "--name", "day", *files, *types)
    lines = ["ingest", "--name", "logins", "--edge-type", ",".join(USES), "--create-missing"]
    command(address, own, *lines, input='{"src": 77, "dst": "watch"}\n')
    lines = ["ingest", "--name", "codes", "--node-type", "account", "--group", "codes"]
    command(address, own, *lines, input=f'{{"id": 2, "bin": 1, "mcc": {LARGE}}}\n')

    own.bookmark("codes")
    batch = own.sample(("account", [77, 2]), {PAID: [1], USED: [1]}, features=["x", "codes"])
    assert batch["account"].features["codes"].tolist() == [[LARGE, 4], [LARGE, 1]]
    assert batch["account"].x.tolist() == [[1, 2], [ACCOUNTS["age"][2], 0.5]]
    assert (own.degree(("account", [77]), PAID), batch[PAID].edge_attr[0]) == (1, 9)
    assert ("watch", 77) in edges_of(own, batch, USED)
    for message, wrong in [
        ("--node-type", []),
        ("backwards", ["--edge-type", "device,uses,account"]),
    ]:
        with pytest.raises(AssertionError, match=message):
            command(address, own, "ingest", "--name", "wrong", *wrong, stdin=subprocess.DEVNULL)


def test_an_assignment_and_hints_place_the_nodes_of_each_type(address, tmp_path):
    given = {"id": [1, 2, 1, 2], "type": ["account", "device", "device", "account"]}
    pd.DataFrame(given | {"partition": range(4)}).to_parquet(tmp_path / "given.parquet")
    options = {"assignment": tmp_path / "given.parquet", "partitions": 4, "name": next(NAMES)}
    graph = shoal.import_graph(address, {}, {USES: {"src": [1, 2], "dst": [1, 2]}}, **options)
    new = {"src": [3], "dst": [3], "src_near": [2], "dst_near": ("account", [1])}
    graph.write(edges={USES: new}, create_missing=True)
    words = ["--name", "feed", "--edge-type", ",".join(USES), "--create-missing"]
    line = '{"src": 4, "dst": 4, "src_near": 1, "dst_near": 2}\n'
    command(address, graph, "ingest", *words, input=line)
    graph.bookmark("feed")
    assert graph.owner(("account", [1, 2, 3, 4])).tolist() == [0, 3, 3, 0]
    assert graph.owner(("device", [1, 2, 3, 4])).tolist() == [2, 1, 0, 1]
