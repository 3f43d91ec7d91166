"""Follows a log of payments and account updates, and writes each to the graph exactly once.

The log is a file with one JSON record a line, and a position in it is a byte offset. For Kafka,
replace `poll` by `seek` and `poll` on one partition, and use that partition's offsets.

The consumer keeps no state of its own. Each write also moves a bookmark in the cluster from the
offset of its first record to the offset after its last. So the consumer can be killed at any
moment, and started again on any machine.
"""

import argparse
import json
import time
from collections import defaultdict
from itertools import islice, takewhile
from pathlib import Path

import shoal

RECORDS_PER_WRITE = 1_000
PAUSE_SECONDS = 0.2


def poll(log, offset, most):
    """The next records from `offset` on, and the offset after them."""
    log.seek(offset)
    records = []
    # The producer may be half way through the last line.
    for line in takewhile(lambda line: line.endswith(b"\n"), islice(log, most)):
        record = json.loads(line)
        # A late record begins the next write, where it is judged as if it had come alone.
        if records and record["time"] < records[-1]["time"]:
            break
        records.append(record)
        offset += len(line)
    return records, offset


def to_columns(records):
    """The arguments of one `graph.write` that stores these records in their order."""
    columns, payments = defaultdict(list), 0
    for record in records:
        if "payment" in record:
            fields = {"src": record["payer"], "dst": record["payee"], "e_id": record["payment"]}
            fields |= {"time": record["time"]}
            payments += 1
        else:
            fields = {"ids": record["account"], "x": record["features"], "row_time": record["time"]}
            fields |= {"edges_before": payments}
        for name, value in fields.items():
            columns[name].append(value)
    return columns


def consume(graph, log, name):
    """Writes the records after the bookmark, until another process moves it or a call fails."""
    held, most = graph.bookmark(name), RECORDS_PER_WRITE  # It is empty until the first write.
    while True:
        records, offset = poll(log, int(held or 0), most)
        if not records:
            time.sleep(PAUSE_SECONDS)
            continue
        moved = str(offset).encode()
        try:
            graph.write(**to_columns(records), create_missing=True, bookmark=(name, held, moved))
        except shoal.InvalidArgument:
            # The last write of a killed consumer may have been committed after this one started.
            if graph.bookmark(name) != held:
                return
            if len(records) == 1:
                raise
            # A backlog may span more time than one write may. Only a record alone is at fault.
            most = len(records) // 2
        else:
            held, most = moved, min(RECORDS_PER_WRITE, most + most // 4 + 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True)
    parser.add_argument("--log", type=Path, required=True)
    parser.add_argument("--name", default="payments", help="the name of the bookmark")
    args = parser.parse_args()

    graph = shoal.connect(args.cluster, timeout=30)
    with args.log.open("rb") as log:
        while True:
            try:
                consume(graph, log, args.name)
            except (shoal.Unavailable, shoal.WriteInDoubt) as error:
                # Whether or not the write was committed, the bookmark says where to go on.
                print(f"reading the bookmark again: {error}", flush=True)
                time.sleep(PAUSE_SECONDS)


if __name__ == "__main__":
    main()
