"""Makes a payments graph with planted fraud rings.

An account's own features say little about whether it is in a ring. Its neighbors say more: ring
members pay each other, and cash out at a few shops. The older half of the payments is written for
`shoal import`, and the newer half for stream.py.
"""

import argparse
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

DIM = 16
REGIONS = 16
ACCOUNTS_PER_MERCHANT = 50
PAYMENTS_PER_ACCOUNT = 16
FRAUD_SHARE = 0.05
RING_SIZE = 8
PAYMENTS_IN_RING = 3  # by each member
TELL = 0.3  # how far a member's features lean, in standard deviations


def generate(accounts, rng):
    """Returns features, payments and labels. Accounts come first, then merchants."""
    merchants = accounts // ACCOUNTS_PER_MERCHANT

    def local(payers, count):
        """For each payer, one of `count` nodes in its region, the first ones most often."""
        place = (rng.random(len(payers)) ** 2 * (count // REGIONS)).astype(np.int64)
        return place * REGIONS + payers % REGIONS

    payers = rng.integers(accounts, size=accounts * PAYMENTS_PER_ACCOUNT)
    kind = rng.random(len(payers))
    payees = np.select(
        [kind < 0.6, kind < 0.75],
        [accounts + local(payers, merchants), accounts + rng.integers(merchants, size=len(payers))],
        local(payers, accounts),
    )

    # Sorting by region keeps a ring in one, so that dealing seeds by owner deals whole rings.
    members = rng.choice(accounts, int(accounts * FRAUD_SHARE) // RING_SIZE * RING_SIZE, False)
    rings = members[np.argsort(members % REGIONS, kind="stable")].reshape(-1, RING_SIZE)
    steps = rng.integers(1, RING_SIZE, PAYMENTS_IN_RING)
    partners = [np.roll(rings, step, axis=1).ravel() for step in steps]
    shops = np.repeat(accounts + rng.integers(merchants, size=len(rings)), RING_SIZE)
    src = np.concatenate([payers, np.tile(rings.ravel(), PAYMENTS_IN_RING + 1)])
    dst = np.concatenate([payees, *partners, shops])

    x = rng.standard_normal((accounts + merchants, DIM), np.float32)
    x[:, 0] = np.arange(len(x)) >= accounts
    x[members, 1:9] += TELL
    fraud = np.isin(np.arange(accounts), members)
    return x, rng.permutation(np.stack([src, dst], axis=1)), fraud


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--accounts", type=int, default=100_000)
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    if args.accounts < REGIONS * ACCOUNTS_PER_MERCHANT:
        parser.error(f"--accounts must be at least {REGIONS * ACCOUNTS_PER_MERCHANT}")

    rng = np.random.default_rng(args.seed)
    x, payments, fraud = generate(args.accounts, rng)
    ids = rng.choice(2**63 - 1, len(x), replace=False)
    older, newer = np.array_split(ids[payments], 2)
    tables = {
        "nodes": {"id": ids, "x": pa.FixedSizeListArray.from_arrays(x.ravel(), DIM)},
        "edges": {"src": older[:, 0], "dst": older[:, 1]},
        "stream": {"src": newer[:, 0], "dst": newer[:, 1]},
        "labels": {"id": ids[: len(fraud)], "fraud": fraud, "test": rng.random(len(fraud)) < 0.3},
    }
    args.out.mkdir(parents=True, exist_ok=True)
    for name, columns in tables.items():
        pq.write_table(pa.table(columns), args.out / f"{name}.parquet")
    print(f"{len(x):,} nodes, {len(payments):,} payments, {fraud.sum():,} accounts in rings")


if __name__ == "__main__":
    main()
