"""DGL's GraphBolt, with the whole graph in local memory: graphbolt.py FOLDER"""

from dgl import graphbolt
from trainers import BATCH_SIZE, FANOUTS, TRAINERS, load, measure_in_local_memory

if __name__ == "__main__":
    # GraphBolt is faster with 32-bit numbers, and M's fit.
    graph = graphbolt.fused_csc_sampling_graph(load("starts").int(), load("neighbors"))
    rows = {("node", None, "x"): graphbolt.TorchBasedFeature(load("x"))}
    features, accounts = graphbolt.BasicFeatureStore(rows), load("accounts").int()

    def one_pass(rank):
        seeds = graphbolt.ItemSet(accounts[rank::TRAINERS].contiguous(), names="seed_nodes")
        batches = graphbolt.ItemSampler(seeds, BATCH_SIZE, shuffle=True, drop_last=True)
        # DGL lists the fanout of the last hop first.
        batches = batches.sample_neighbor(graph, FANOUTS[::-1]).fetch_feature(features, ["x"])
        return (len(batch.node_features["x"]) for batch in graphbolt.DataLoader(batches))

    measure_in_local_memory(f"GraphBolt in local memory, {TRAINERS} processes", one_pass)
