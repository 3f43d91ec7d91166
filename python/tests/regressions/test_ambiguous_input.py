"""Input that could be read in two ways is read as its writer meant it, or is refused."""

import json

import numpy as np
import pytest

import shoal
from copies import refusal


@pytest.fixture
def one(servers):
    return servers(1).up()


def given(as_file, table, record, folder):
    """The words and the standard input with which an ingest reads one record."""
    if not as_file:
        return [], json.dumps(record)
    lines = ",".join(record), ",".join(map(str, record.values())), ""
    (file := folder / f"{table}.csv").write_text("\n".join(lines))
    return [f"--{table}", file], None


@pytest.mark.parametrize("as_file", [True, False])
def test_the_graphs_columns_beat_one_that_is_named_as_their_group(one, tmp_path, as_file):
    tables = {"id": [1, 2], "age": [1, 2]}, {"src": [2], "dst": [2], "amount": [1]}
    graph = shoal.import_graph(one.address, *tables, features=["age"], edge_attr=["amount"])
    graph.add_features("risk", columns=["score"])
    for name, table, record, *more in [
        ("a", "nodes", {"id": 1, "risk": 3, "score": 0.5}, "--group", "risk"),
        ("b", "nodes", {"id": 1, "x": 13, "age": 30}),
        ("c", "edges", {"src": 1, "dst": 2, "edge_attr": 7, "amount": 50}),
    ]:
        words, lines = given(as_file, table, record, tmp_path)
        one.must("ingest", "--name", name, *words, *more, input=lines)
    graph.bookmark("c")
    batch = graph.sample([1], [-1], features=["x", "risk"])
    assert (batch.x[0, 0], batch.features["risk"][0, 0], batch.edge_attr.item()) == (30, 0.5, 50)


@pytest.mark.parametrize("as_file", [True, False])
def test_rows_are_refused_while_their_group_is_dropped(one, tmp_path, as_file):
    tables = {"id": [1], "age": [1]}, {"src": [1], "dst": [1]}
    graph = shoal.import_graph(one.address, *tables, features=["age"])
    graph.drop_features("x")
    words, lines = given(as_file, "nodes", {"id": 2}, tmp_path)
    one.must("ingest", "--name", "bare", *words, input=lines)
    words, lines = given(as_file, "nodes", {"id": 1, "age": 30}, tmp_path)
    assert "would not be stored" in refusal(one, "ingest", "--name", "rows", *words, input=lines)
    graph.add_features("x", columns=["age"])
    one.must("ingest", "--name", "rows", *words, input=lines)
    graph.bookmark("rows")
    assert graph.features([1, 2]).x.tolist() == [[30], [0]]


def test_edges_that_return_with_a_later_known_at_are_refused(one, tmp_path):
    edges = {"src": [1], "dst": [2], "time": [0], "e_id": [0]}
    shoal.import_graph(one.address, edges=edges, time="time", edge_id="e_id")
    head, ingest = "src,dst,time,e_id,known_at\n", ["ingest", "--name", "pay", "--edges", tmp_path]
    (tmp_path / "1.csv").write_text(head + "".join(f"1,2,{n},{n},{n}\n" for n in range(1, 1000)))
    one.must(*ingest)
    (tmp_path / "2.csv").write_text(head + "1,2,500,500,1010\n1,2,1005,1005,1010\n")
    assert "2.csv has records" in refusal(one, *ingest)


def test_epoch_seconds_beside_timestamps_are_refused(one, tmp_path):
    days = np.array(["2024-01-01", "2024-01-04"], "M8[us]")
    seconds = days[1].astype("M8[s]").astype(int)
    (edges := tmp_path / "e.csv").write_text(f"src,dst,time,known_at\n1,2,{days[0]},{seconds}\n")
    assert "known_at" in refusal(one, "import", "--edges", edges, "--time", "time")
    shoal.import_graph(one.address, edges={"src": [1, 1], "dst": [2, 2], "time": days}, time="time")
    assert "known_at" in refusal(one, "ingest", "--name", "pay", "--edges", edges)
    (rows := tmp_path / "rows").mkdir()
    for name, time in ("1.csv", days[0]), ("2.csv", seconds):
        (rows / name).write_text(f"id,time,v\n1,{time},1\n")
    with pytest.raises(shoal.InvalidArgument, match="has timestamps"):
        shoal.import_features(one.address, rows, name="v", time="time")


def test_a_warehouses_null_is_no_id_unless_it_is_quoted(one, tmp_path):
    (edges := tmp_path / "e.csv").write_text("src,dst\na,phone\nb,\\N\n")
    assert "dst is null" in refusal(one, "import", "--edges", edges)
    edges.write_text('src,dst\na,phone\nb,"\\N"\n')
    assert shoal.import_graph(one.address, edges=edges).degree(["\\N"]).tolist() == [1]


@pytest.mark.parametrize("as_file", [True, False])
def test_a_column_that_the_user_names_is_read(one, tmp_path, as_file):
    edges = {"src": [2], "dst": [2], "amount": [1]}
    graph = shoal.import_graph(one.address, edges=edges, edge_attr=["amount"])
    record = {"src": 2, "dst": 2, "edge_attr": 7, "amount": 50}
    words, lines = given(as_file, "edges", record, tmp_path)
    one.must("ingest", "--name", "pay", *words, "--edge-attr", "edge_attr", input=lines)
    graph.bookmark("pay")
    assert graph.sample([2], [-1]).edge_attr.ravel().tolist() == [1, 7]


@pytest.mark.parametrize("case", ["times of a day", "lag", "straggler"])
def test_new_edges_between_the_same_nodes_are_no_repeats(one, tmp_path, case):
    edges = {"src": [100], "dst": [100], "time": [0]}
    graph = shoal.import_graph(one.address, edges=edges, time="time")
    ingest = ["ingest", "--name", "pay", "--create-missing", "--edges", tmp_path]
    for start in 100, 200:
        rows = {
            "times of a day": [(it + start // 100, 0, start + it) for it in range(20)],
            "lag": [(it, start + it, start + it + 200) for it in range(20)],
            "straggler": [*((it, start + it, "") for it in range(19)), (70, start - 90, "")],
        }[case]
        file = tmp_path / (f"{start}.csv" if case == "times of a day" else "today.csv")
        lines = "".join("{},100,{},{}\n".format(*it) for it in rows)
        file.write_text("src,dst,time,known_at\n" + lines)
        one.must(*ingest)
        file.unlink()
        one.must(*ingest)
    graph.bookmark("pay")
    assert graph.degree([100]).tolist() == [41]


def test_files_of_a_relation_without_times_are_merged_by_known_at(one, tmp_path):
    pays, uses, edge = ("a", "pays", "b"), ("a", "uses", "c"), {"src": [1], "dst": [1]}
    graph = shoal.import_graph(one.address, edges={pays: edge | {"t": [0]}, uses: edge}, time="t")
    (folder := tmp_path / "logins").mkdir()
    for files in [(10, 40), (20, 30)], [(35, 50)]:
        for times in files:
            lines = "".join(f"1,1,{it}\n" for it in times)
            (folder / f"{times[0]}.csv").write_text("src,dst,known_at\n" + lines)
        one.must("ingest", "--name", "logins", "--edge-type", ",".join(uses), "--edges", folder)
    graph.bookmark("logins")
    batches = [graph.sample(("c", [1]), [-1], input_time=it) for it in (10, 20, 30, 40, 50)]
    assert [it[uses].edge_index.shape[1] for it in batches] == [2, 3, 4, 6, 7]


@pytest.mark.parametrize("as_file", [True, False])
def test_a_column_that_the_user_names_beats_the_groups_own(one, tmp_path, as_file):
    graph = shoal.import_graph(one.address, edges={"src": [1], "dst": [1]})
    graph.add_features("risk", columns=["score"])
    words, lines = given(as_file, "nodes", {"id": 1, "risk": 7, "score": 3}, tmp_path)
    one.must("ingest", "--name", "a", *words, "--group", "risk=risk", input=lines)
    graph.bookmark("a")
    assert graph.features([1], features="risk").features["risk"].item() == 7
