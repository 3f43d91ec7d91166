"""A table that is partitioned by `known_at` has lost that column, so every reader refuses it."""

from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shoal
from copies import refusal

IN_FOLDER = "known_at is only in the name of its folder"
EDGES, ROWS = {"src": [1], "dst": [2], "day": [3]}, {"id": [1], "x": [1.0], "day": [3]}


def partitioned(folder: Path, columns: dict[str, Any]) -> str:
    pq.write_to_dataset(pa.table(columns | {"known_at": [30]}), folder, partition_cols=["known_at"])
    return str(folder)


@pytest.mark.parametrize("part", ["", "/known_at=30"])
def test_every_reader_of_files_refuses_it(servers: Any, tmp_path: Path, part: str) -> None:
    one = servers(1).up()
    edges = partitioned(tmp_path / "edges", EDGES) + part
    rows = partitioned(tmp_path / "rows", ROWS) + part
    for tables in [(ROWS, edges), (rows, EDGES)]:
        with pytest.raises(shoal.InvalidArgument, match=IN_FOLDER):
            shoal.import_graph(one.address, *tables, time="day")

    nodes = {"id": [1, 2], "x": [0.0, 0.0]}
    graph = shoal.import_graph(one.address, nodes, EDGES, time="day")
    for options in [("--edges", edges), ("--nodes", rows), ("--remove", "--edges", edges)]:
        assert IN_FOLDER in refusal(one, "ingest", "--name", "feed", *options)
    with pytest.raises(shoal.InvalidArgument, match=IN_FOLDER):
        shoal.import_features(one.address, rows, name="label", time="day")
    assert not graph.bookmark("feed")
    assert graph.degree([1]).tolist() == [1]
