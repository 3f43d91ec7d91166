"""The test AUC of the AMLSim notebook's model, for three seeds: amlsim_auc.py FOLDER DTYPE"""

import json
import sys

import numpy as np
import pandas as pd
import torch
from torch_geometric.nn import GraphSAGE

import shoal
from shoal.torch import NeighborLoader


def test_auc(graph, is_fraud, seed, dtype):
    torch.manual_seed(seed)
    train = is_fraud.sample(frac=0.8, random_state=seed)
    options = {"batch_size": 256, "shuffle": True, "seed": seed, "dtype": dtype}
    loader = NeighborLoader(graph, [15, 10], train.index, labels=train, **options)
    model = GraphSAGE(graph.dim, 32, num_layers=2, out_channels=2)
    optimizer = torch.optim.Adam(model.parameters(), lr=0.01)
    for _ in range(5):
        for data in loader:
            optimizer.zero_grad()
            out = model(data.x.float(), data.edge_index)[: data.batch_size]
            torch.nn.functional.cross_entropy(out, data.y).backward()
            optimizer.step()
    test = is_fraud.drop(train.index)
    options = {"labels": test, "batch_size": len(test), "dtype": dtype}
    (data,) = NeighborLoader(graph, [-1, -1], test.index, **options)
    score = model(data.x.float(), data.edge_index)[: len(test)].diff()[:, 0]
    return (score[data.y == 1, None] > score[data.y == 0]).double().mean().item()


if __name__ == "__main__":
    folder, dtype = sys.argv[1:]
    accounts = pd.read_csv(f"{folder}/nodes.csv", index_col="nodeid")
    payments = pd.read_csv(f"{folder}/transactions.csv")
    sent = payments.groupby("sourceNodeId").value.agg(["count", "min", "mean"])
    x = np.log1p(accounts[["init_balance"]].join(sent).fillna(0))
    columns = {"id": "nodeid", "features": list(x), "src": "sourceNodeId", "dst": "targetNodeId"}
    with shoal.local() as cluster:
        graph = shoal.import_graph(cluster.address, x - x.mean(), payments, round=True, **columns)
        aucs = [round(test_auc(graph, accounts.isFraud, seed, dtype), 4) for seed in range(3)]
    print(json.dumps({"test_auc": aucs, "mean": round(float(np.mean(aucs)), 4)}))
