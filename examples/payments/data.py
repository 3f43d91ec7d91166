"""Payments with a fraud label each, and the accounts' features as they were on every day."""

from pathlib import Path

import numpy as np
import pandas as pd

FEATURES = ["paid", "received", "mean_amount", "reports"]
# The integer code of a payer's bank is less than this.
CODES = 12


def simulate(seed, cards=5000, merchants=500, days=120):
    """Cards pay merchants. A stolen card pays a little more, mostly at merchants that launder."""
    rng = np.random.default_rng(seed)
    count, thefts = cards * days // 5, cards * days // 1000
    usual, fame = rng.normal(3.5, 0.6, cards), 1 / np.arange(20, 20 + merchants)
    card = rng.integers(cards, size=count)
    shop = rng.choice(merchants, count, p=fame / fame.sum())
    honest = {"src": card, "dst": shop, "day": rng.integers(1, days + 1, count)}
    honest |= {"log_amount": rng.normal(usual[card], 0.5), "fraud": False}

    # Each theft leads to five payments within four days. A merchant launders for about a month.
    card, day = (np.repeat(rng.integers(n, size=thefts), 5) for n in (cards, days - 4))
    day += rng.integers(1, 5, len(day))
    launderer = rng.permutation(merchants)[day // 6 + rng.integers(5, size=len(day))]
    shop = np.where(rng.random(len(day)) < 0.7, launderer, rng.integers(merchants, size=len(day)))
    stolen = {"src": card, "dst": shop, "day": day}
    stolen |= {"log_amount": rng.normal(usual[card] + 0.7, 0.5), "fraud": True}
    return in_order(pd.concat([pd.DataFrame(honest), pd.DataFrame(stolen)]))


def read_amlsim(folder: Path):
    """AMLSim labels accounts. A payment counts as fraud if both of its accounts do."""
    is_fraud = pd.read_csv(folder / "nodes.csv", index_col="nodeid")["isFraud"] == 1
    table = pd.read_csv(folder / "transactions.csv")
    src, dst = table["sourceNodeId"], table["targetNodeId"]
    payments = {"src": src, "dst": dst, "day": table["time"], "log_amount": np.log(table["value"])}
    return in_order(pd.DataFrame(payments | {"fraud": src.map(is_fraud) & dst.map(is_fraud)}))


def in_order(payments):
    payments = payments.astype({"log_amount": np.float32})
    return payments.sort_values("day", kind="stable", ignore_index=True)


def node_rows(payments, relation, report_after):
    """The table of each type of node. A payer's `code` is made up, and never changes.

    Merchants all get 0. From a made-up code, the model would learn which of them used to launder.
    """
    paid = payments.assign(id=payments["src"], paid=1, received=0)
    received = payments.assign(id=payments["dst"], paid=0, received=1)
    payer, _, payee = relation
    ends = (
        {payer: pd.concat([paid, received])} if payer == payee else {payer: paid, payee: received}
    )
    tables = {name: daily_rows(own, report_after) for name, own in ends.items()}
    return {
        name: rows.assign(code=rows["id"] % CODES * (name == payer))
        for name, rows in tables.items()
    }


def daily_rows(own, report_after):
    """A row for each node on day 0, and another at the end of each day on which it changed.

    A fraudulent payment is reported against both of its ends `report_after` days later.
    """
    frauds = own[own["fraud"]]
    reports = pd.DataFrame({"id": frauds["id"], "day": frauds["day"] + report_after, "reports": 1})
    opened = pd.DataFrame({"id": own["id"].unique(), "day": 0})
    events = pd.concat([opened, own, reports[reports["day"] <= own["day"].max()]])
    counts = ["paid", "received", "reports"]
    totals = events.groupby(["id", "day"])[[*counts, "log_amount"]].sum().groupby("id").cumsum()
    rows = np.log1p(totals[counts])
    rows["mean_amount"] = totals["log_amount"] / (totals["paid"] + totals["received"]).clip(lower=1)
    return rows[FEATURES].astype(np.float32).reset_index()
