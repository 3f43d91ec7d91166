"""Writes the newer payments at a steady rate, as a payments pipeline would.

Each write moves a bookmark in the cluster to its end in the stream. So this can be stopped and
started again after any time, and servers can fail under it, and still every payment is in the graph
exactly once.
"""

import argparse
import time
from pathlib import Path

import pyarrow.parquet as pq

import shoal

PAYMENTS_PER_WRITE = 1_000
PATIENCE_SECONDS = 600
BOOKMARK = "payments"


def patiently(call, *arguments, **options):
    """Makes a call until the cluster answers it."""
    give_up = time.monotonic() + PATIENCE_SECONDS
    while True:
        try:
            return call(*arguments, **options)
        except (shoal.Unavailable, shoal.WriteInDoubt) as error:
            if time.monotonic() > give_up:
                raise
            print(f"sending again: {error}", flush=True)
            time.sleep(1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True)
    parser.add_argument("--data", type=Path, required=True, help="what generate.py wrote")
    parser.add_argument("--rate", type=float, default=20_000, help="payments a second")
    args = parser.parse_args()

    graph = shoal.connect(args.cluster)
    payments = pq.read_table(args.data / "stream.parquet")
    first, began = int(patiently(graph.bookmark, BOOKMARK) or 0), time.monotonic()
    for offset in range(first, len(payments), PAYMENTS_PER_WRITE):
        time.sleep(max(0, began + (offset - first) / args.rate - time.monotonic()))
        some = payments.slice(offset, PAYMENTS_PER_WRITE)
        # The bookmark is empty at first. The key makes a write safe to send again when in doubt.
        move, key = (BOOKMARK, str(offset or ""), str(offset + len(some))), f"payments:{offset}"
        patiently(graph.write, src=some["src"], dst=some["dst"], bookmark=move, key=key)
    print(f"all {len(payments):,} payments are in the graph, {len(payments) - first:,} of them new")


if __name__ == "__main__":
    main()
