"""Writes the newer payments at a steady rate, as a payments pipeline would.

Each write's key is its offset in the stream. So this can be stopped and started again, and servers
can fail under it, and still every payment is in the graph exactly once.
"""

import argparse
import time
from pathlib import Path

import pyarrow.parquet as pq

import shoal

PAYMENTS_PER_WRITE = 1_000
PATIENCE_SECONDS = 600


def write_once(graph, **write):
    """Sends a write until it is acknowledged."""
    give_up = time.monotonic() + PATIENCE_SECONDS
    while True:
        try:
            return graph.write(**write)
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
    began = time.monotonic()
    for offset in range(0, len(payments), PAYMENTS_PER_WRITE):
        time.sleep(max(0, began + offset / args.rate - time.monotonic()))
        some = payments.slice(offset, PAYMENTS_PER_WRITE)
        ack = write_once(graph, src=some["src"], dst=some["dst"], key=f"payments:{offset}")
    print(f"wrote {len(payments):,} payments; the last are in epoch {ack.epoch}")


if __name__ == "__main__":
    main()
