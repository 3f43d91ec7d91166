"""A client of `test_upgrade_of_edits.py`, of either release: edits_client.py ADDRS GRAPH STEP JSON

Its graph has string ids, weights, removals, erasures and an added relation. The step is one of the
functions below, and its result is printed as JSON.
"""

import json
import os
import sys
import warnings
from typing import Any

import shoal

PAYS, HOLDS = ("account", "pays", "shop"), ("account", "holds", "card")
ACCOUNTS, SHOP, CARD = 40, 1, "card"


def connect() -> shoal.Graph:
    return shoal.connect(sys.argv[1], timeout=60, graph=sys.argv[2])


def payers(round_number: int) -> set[str]:
    """Who has a payment after a round, unless erased. Each round removes one, and adds one."""
    first = {f"a{it}" for it in range(round_number + 1, ACCOUNTS)} | {"a0"}
    return first | holders(round_number)


def holders(round_number: int) -> set[str]:
    return {f"new{it}" for it in range(1, round_number + 1)}


def erased_in(round_number: int) -> str:
    return f"a{ACCOUNTS - round_number}"


def load(_: None) -> None:
    shoal._command.program = lambda: os.environ["SHOAL_PROGRAM"]
    numbers = list(range(ACCOUNTS))
    names = [f"a{it}" for it in numbers]
    pays = {"src": names, "dst": [SHOP] * ACCOUNTS, "t": numbers, "id": numbers}
    shoal.import_graph(
        sys.argv[1],
        nodes={"account": {"id": names, "x": [[float(it)] for it in numbers]}},
        edges={PAYS: pays | {"sum": [it + 1.0 for it in numbers]}},
        time="t",
        edge_attr={PAYS: ["sum"]},
        edge_id={PAYS: "id"},
        weight="sum",
        partitions=2,
        graph=sys.argv[2],
    )
    connect().add_node_type("card", dim=1, string_ids=True)
    connect().add_edge_type(HOLDS)


def write(number: int) -> int:
    """Makes a round's write, or sends it again. Returns its epoch."""
    new = {"src": [f"new{number}"], "time": 100 + number}
    return (
        connect()
        .write(
            edges={
                PAYS: new | {"dst": [SHOP], "edge_attr": [2.0], "e_id": [100 + number]},
                HOLDS: new | {"dst": [CARD]},
            },
            remove={PAYS: {"src": [f"a{number}"], "dst": [SHOP], "e_id": [number]}},
            create_missing=True,
            key=f"round-{number}",
        )
        .epoch
    )


def advance(number: int) -> int:
    """Erases an account, and makes the round's write."""
    assert connect().erase(("account", [erased_in(number)]), timeout=300).found == 1
    return write(number)


def replay(epochs: list[int]) -> list[dict[str, Any]]:
    """For each epoch, all payers and holders, and some payers that are drawn by weight."""
    graph, found = connect(), []
    paid, held = ("shop", "rev_pays", "account"), ("card", "rev_holds", "account")
    reads = {
        "payers": (("shop", [SHOP]), {PAYS: [-1], paid: [0]}, None),
        "holders": (("card", [CARD]), {HOLDS: [-1], held: [0]}, None),
        "drawn": (("shop", [SHOP]), {PAYS: [5]}, "sum"),
    }
    for snapshot in map(graph.snapshot, epochs):
        batches = {
            name: snapshot.sample(seeds, fanouts, seed=1, weight_attr=weight, allow_erased=True)
            for name, (seeds, fanouts, weight) in reads.items()
        }
        accounts = {name: ("account", it["account"].n_id) for name, it in batches.items()}
        found.append({name: sorted(graph.names(it)) for name, it in accounts.items()})
    return found


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    print(json.dumps(globals()[sys.argv[3]](json.loads(sys.argv[4]))))
