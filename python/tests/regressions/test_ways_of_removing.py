"""A removal takes what its record names or is refused, alike from Python, gRPC, files and lines."""

import itertools
import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import grpc
import numpy as np
import pandas as pd
import pytest

import shoal
from cluster import PATIENCE
from copies import newest, refusal
from servers import Servers

NAMES = (f"graph-{it}" for it in itertools.count())
# In seconds since 1970.
DAY = 1_700_000_000
MADE = [DAY + 10, DAY + 20, DAY + 30]
TIMES: dict[str, Any] = {"time": "ts"}
Record = dict[str, Any]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Servers]:
    with Servers(tmp_path_factory.mktemp("server"), 1) as server:
        yield server.up()


def payments(cluster: Servers, **options: Any) -> tuple[str, shoal.Graph]:
    """Three payments between the same two accounts, of the amounts 0, 1 and 2."""
    edges = {"src": [1] * 3, "dst": [2] * 3, "amount": [0.0, 1.0, 2.0]}
    edges |= {"ts": MADE, "e_id": [70, 71, 72]}
    options |= {"name": (name := next(NAMES)), "edge_attr": "amount", "partitions": 1}
    return name, shoal.import_graph(cluster.address, None, edges, **options)


def amounts(cluster: Servers, name: str) -> list[float]:
    attributes = newest(cluster, name).sample([1], [-1]).edge_attr
    assert attributes is not None
    return sorted(attributes.ravel().tolist())


def lines(*records: Record) -> str:
    return "".join(json.dumps(it) + "\n" for it in records)


KNOWN = {"known_at": DAY + 40}
CASES: dict[str, tuple[dict[str, Any], Record, list[int] | None]] = {
    "ends": (TIMES, KNOWN, []),
    "time": (TIMES, KNOWN | {"time": MADE[1]}, [0, 2]),
    "time as imported": (TIMES, KNOWN | {"ts": MADE[1]}, [0, 2]),
    "id": (TIMES | {"edge_id": "e_id"}, KNOWN | {"e_id": 72}, [0, 1]),
    "id at another time": (TIMES | {"edge_id": "e_id"}, KNOWN | {"e_id": 72, "ts": DAY}, [0, 1, 2]),
    "id without ids": (TIMES, KNOWN | {"e_id": 72}, None),
    "time without times": ({}, {"time": MADE[1]}, None),
    "known_at without times": ({}, KNOWN, None),
    "finer unit": (TIMES, KNOWN | {"ts": MADE[1] * 1000}, None),
    "finer timestamp": (TIMES | {"time_unit": "s"}, KNOWN | {"ts": MADE[1] * 1000}, None),
    "coarser timestamp": (TIMES | {"time_unit": "s"}, KNOWN | {"ts": MADE[1] // 86_400}, None),
}


@pytest.mark.parametrize("case", CASES)
def test_each_way_removes_the_same_edges_or_refuses(
    cluster: Servers, tmp_path: Path, generated: Any, case: str
) -> None:
    options, fields, left = CASES[case]
    record = {"src": 1, "dst": 2, **fields}
    columns = {key.replace("ts", "time"): [it] for key, it in record.items()}
    pd.DataFrame([record]).to_csv(tmp_path / "a.csv", index=False)
    (messages, services), (name, _) = generated, payments(cluster, **options)

    def ingest(*source: Any, **how: Any) -> None:
        source += ("--time", "ts") * ("e_id" in record and "ts" in record)
        done = cluster.command("ingest", "--graph", name, "--name", "a", "--remove", *source, **how)
        if done.returncode:
            raise shoal.InvalidArgument(done.stderr)

    def write_in_python() -> None:
        cluster.connect(graph=name).write(remove=columns)

    def call() -> None:
        request = messages.WriteRequest(key="a", remove=[messages.Removals(**columns)])
        with grpc.insecure_channel(cluster.address) as channel:
            write = services.GraphStub(channel).Write
            try:
                write(request, timeout=PATIENCE, metadata=[("shoal-graph-name", name)])
            except grpc.RpcError as error:
                if error.code() != grpc.StatusCode.INVALID_ARGUMENT:
                    raise
                raise shoal.InvalidArgument(error.details()) from None

    for way in [
        write_in_python,
        call,
        lambda: ingest(input=lines(record)),
        lambda: ingest("--edges", tmp_path / "a.csv"),
    ]:
        if left is None:
            with pytest.raises(shoal.InvalidArgument, match=r"e_id|time"):
                way()
        else:
            way()
        assert amounts(cluster, name) == ([0, 1, 2] if left is None else left)
        if left is not None:
            cluster.must("drop", name, "--force")
            name, _ = payments(cluster, **options)
    cluster.must("drop", name, "--force")


@pytest.mark.parametrize(
    ("field", "options", "is_refused"),
    [
        ({"txn": 71}, ["--edge-id", "txn"], True),
        ({"txn": 71}, [], True),
        ({"paid_at": "2023-11-14T22:13:40Z"}, [], True),
        ({"txn": "pay_8f3a"}, [], True),
        ({"paid_at": 1_700_000_020.5}, [], True),
        ({"ts": KNOWN["known_at"]}, [], True),
        ({"reason": "fraud", "amount": 1}, [], False),
    ],
)
def test_an_ingest_ignores_no_field_that_may_name_an_edge(
    cluster: Servers, tmp_path: Path, field: Record, options: list[str], is_refused: bool
) -> None:
    record = {"src": 1, "dst": 2, **KNOWN, **field}
    pd.DataFrame([record]).to_csv(tmp_path / "a.csv", index=False)
    for source in ([], ["--edges", tmp_path / "a.csv"]):
        name, _ = payments(cluster, **TIMES)
        words = ["ingest", "--graph", name, "--name", "a", "--remove", *options, *source]
        done = cluster.command(*words, input=lines(record))
        assert (done.returncode, amounts(cluster, name)) == (
            (1, [0, 1, 2]) if is_refused else (0, [])
        )


def test_a_time_beside_an_id_is_refused_until_it_is_named(cluster: Servers, tmp_path: Path) -> None:
    record = {"src": 1, "dst": 2, "e_id": 71, "ts": MADE[1], **KNOWN}
    pd.DataFrame([record]).to_csv(tmp_path / "a.csv", index=False)
    for source in ([], ["--edges", tmp_path / "a.csv"]):
        name, _ = payments(cluster, **TIMES, edge_id="e_id")
        words = ["ingest", "--graph", name, "--name", "a", "--remove", *source]
        assert "name it with --time" in refusal(cluster, *words, input=lines(record))
        assert amounts(cluster, name) == [0, 1, 2]
        cluster.must(*words, "--time", "ts", input=lines(record))
        assert amounts(cluster, name) == [0, 2]


def test_lines_may_differ_in_whether_they_give_a_time(cluster: Servers) -> None:
    name, graph = payments(cluster, **TIMES)
    graph.write(src=[1], dst=[1], time=[DAY + 35], edge_attr=[[3.0]])
    pair, loop = {"src": 1, "dst": 2, **KNOWN}, {"src": 1, "dst": 1, **KNOWN}
    records = lines(pair | {"ts": DAY}, pair | {"ts": MADE[0]}, loop, pair | {"ts": MADE[2]})
    cluster.must("ingest", "--graph", name, "--name", "a", "--remove", input=records)
    assert amounts(cluster, name) == [1]


@pytest.mark.parametrize("step", [0, 1])
def test_a_file_of_removals_that_comes_again_takes_no_later_edges(
    cluster: Servers, tmp_path: Path, step: int
) -> None:
    name, others = next(NAMES), np.arange(2, 12)
    edges = {"src": [1] * 10, "dst": others}
    graph = shoal.import_graph(cluster.address, None, edges | {"t": [1] * 10}, time="t", name=name)
    words = ["ingest", "--graph", name, "--name", "a", "--remove", "--edges", tmp_path]
    for file in ("a.csv", "b.csv"):
        pd.DataFrame(edges | {"known_at": 10 + step * others}).to_csv(tmp_path / file, index=False)
        if file == "a.csv":
            cluster.must(*words)
            graph.write(**edges, time=500)
    assert "b.csv has records of a file that was ingested before" in refusal(cluster, *words)
    assert newest(cluster, name).num_edges == 10
    pd.DataFrame(edges | {"known_at": 600}).to_csv(tmp_path / "b.csv", index=False)
    cluster.must(*words)
    assert newest(cluster, name).num_edges == 0


def test_digits_that_were_read_as_integers_are_refused(cluster: Servers) -> None:
    edges = {"src": ["4001", "4001"], "dst": ["4002", "4003"]}
    graph = shoal.import_graph(cluster.address, None, edges, string_ids=True, name=next(NAMES))
    with pytest.raises(shoal.InvalidArgument, match="string"):
        graph.write(remove={"src": [4001], "dst": [4002]})
    graph.write(remove={"src": graph.ids_of(["4001"]), "dst": graph.ids_of(["4002"])})
    assert graph.num_edges == 1


@pytest.mark.parametrize("loose", ["time", "known_at", "row_time"])
def test_a_time_that_belongs_to_no_record_is_refused(cluster: Servers, loose: str) -> None:
    name, graph = payments(cluster, **TIMES)
    write: dict[str, Any] = {"remove": {"src": [1], "dst": [2]}, loose: MADE[1]}
    with pytest.raises(shoal.InvalidArgument, match=f"{loose} goes with"):
        graph.write(**write)
    assert amounts(cluster, name) == [0, 1, 2]


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_the_advice_for_a_removal_that_is_too_late_can_be_followed(cluster: Servers) -> None:
    name, graph = payments(cluster, **TIMES, time_unit="s")
    with pytest.raises(shoal.InvalidArgument, match="give the record the clock as its known_at"):
        graph.write(remove={"src": [1], "dst": [2], "known_at": DAY - 8 * 86_400})
    graph.write(remove={"src": [1], "dst": [2], "known_at": graph.clock})
    assert amounts(cluster, name) == []


def test_a_known_at_in_another_unit_is_refused_in_lines_as_in_files(
    cluster: Servers, tmp_path: Path
) -> None:
    name, _ = payments(cluster, **TIMES, time_unit="s")
    record = {"src": 1, "dst": 2, "amount": 3, "ts": "2023-11-15T00:00:00Z", "known_at": 19_700}
    pd.DataFrame([record]).to_csv(tmp_path / "a.csv", index=False)
    for source in ([], ["--edges", tmp_path / "a.csv"]):
        said = refusal(
            cluster, "ingest", "--graph", name, "--name", "a", *source, input=lines(record)
        )
        assert "known_at is a number, and is before" in said


@pytest.mark.parametrize("more", ["--remove", "--create-missing"])
def test_an_ingest_takes_an_integer_only_for_a_string_that_the_graph_has(
    cluster: Servers, tmp_path: Path, more: str
) -> None:
    edges, name = {"src": ["07", "17"], "dst": ["18", "18"]}, next(NAMES)
    shoal.import_graph(cluster.address, None, edges, string_ids=True, name=name)
    pd.DataFrame({"src": [17, 7], "dst": [18, 18]}).to_parquet(tmp_path / "a")
    said = refusal(cluster, "ingest", "--graph", name, "--name", "a", "--edges", tmp_path, more)
    assert "the id 7 is an integer" in said
    assert newest(cluster, name).num_edges == (1 if more == "--remove" else 3)


def test_an_empty_hint_is_none_and_an_empty_id_stops_at_its_record(
    cluster: Servers, tmp_path: Path
) -> None:
    records = [{"src": it, "dst": "bob", "src_near": ""} for it in ("cy", "dee", "")]
    pd.DataFrame(records).to_parquet(tmp_path / "a")
    for source in ([], ["--edges", tmp_path, "--src-near", "src_near"]):
        shoal.import_graph(
            cluster.address, None, {"src": ["ann"], "dst": ["bob"]}, name=(name := next(NAMES))
        )
        words = ["ingest", "--graph", name, "--name", "a", "--create-missing", *source]
        assert "src is an empty string" in refusal(cluster, *words, input=lines(*records))
        assert newest(cluster, name).num_edges == 3


@pytest.mark.parametrize(
    ("record", "cause"),
    [
        ({"src": 1, "dst": 2, "amount": 1, "shoal_removed_at": DAY + 50}, "removed in the past"),
        ({"id": 1, "x": 1, "row_known_at": DAY + 50}, "row_known_at is not read"),
    ],
)
def test_a_time_that_an_ingest_cannot_heed_is_refused(
    cluster: Servers, tmp_path: Path, record: Record, cause: str
) -> None:
    name, graph = payments(cluster, **TIMES)
    graph.add_features("score", dim=1)
    record, is_row = record | {"ts": DAY + 40}, "id" in record
    pd.DataFrame([record]).to_csv(tmp_path / "a.csv", index=False)
    words = ["ingest", "--graph", name, "--name", "a", *["--group", "score=x"] * is_row]
    for source in ([], ["--nodes" if is_row else "--edges", tmp_path / "a.csv"]):
        assert cause in refusal(cluster, *words, *source, input=lines(record))


def test_a_time_in_the_name_of_a_folder_is_refused(cluster: Servers, tmp_path: Path) -> None:
    name, _ = payments(cluster, **TIMES)
    pd.DataFrame([{"src": 1, "dst": 2, "ts": MADE[0], **KNOWN}]).to_parquet(
        tmp_path, partition_cols=["ts"]
    )
    said = refusal(
        cluster, "ingest", "--graph", name, "--name", "a", "--remove", "--edges", tmp_path
    )
    assert "ts is only in the name of a folder" in said


@pytest.mark.filterwarnings("ignore::shoal.LateWarning")
def test_an_edge_from_long_before_the_import_is_removed_by_its_time(cluster: Servers) -> None:
    name, graph = payments(cluster, **TIMES, time_unit="s")
    edge: Record = {"src": [1], "dst": [2], "time": [DAY // 2]}
    graph.write(**edge, known_at=DAY + 40, edge_attr=[[3.0]])
    graph.write(remove=edge)
    assert amounts(cluster, name) == [0, 1, 2]
