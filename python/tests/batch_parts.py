"""Batches from Python, PyG and gRPC as plain values, so that they can be compared."""

import numpy as np


def plain(array):
    return [] if array is None else np.ravel(np.asarray(array)).tolist()


def parts(graph, batch):
    """All that a typed batch holds."""
    nodes = [
        (
            plain(it.n_id),
            plain(it.batch),
            plain(it.num_sampled_nodes),
            {name: rows.tobytes() for name, rows in it.features.items()},
        )
        for it in map(batch.__getitem__, graph.node_types)
    ]
    edges = [
        tuple(map(plain, [it.edge_index, it.time, it.edge_attr, it.e_id, it.num_sampled_edges]))
        for it in map(batch.__getitem__, graph.edge_types)
    ]
    return nodes, edges


def parts_of_data(graph, data, groups):
    nodes = [
        (
            *(plain(it.get(name)) for name in ["n_id", "batch", "num_sampled_nodes"]),
            {name: it[name].numpy().tobytes() for name in groups if name in it},
        )
        for it in map(data.__getitem__, graph.node_types)
    ]
    names = ["edge_index", "time", "edge_attr", "e_id", "num_sampled_edges"]
    return nodes, [tuple(plain(data[key].get(it)) for it in names) for key in graph.edge_types]


def parts_of_reply(reply):
    nodes = [
        (
            list(it.n_id),
            list(it.batch),
            list(it.num_sampled_nodes),
            {own.name: own.rows for own in it.features},
        )
        for it in reply.nodes
    ]
    edges = [
        (
            [*it.src, *it.dst],
            it.time,
            np.frombuffer(it.edge_attr, "f"),
            it.e_id,
            it.num_sampled_edges,
        )
        for it in reply.edges
    ]
    return nodes, [tuple(map(list, it)) for it in edges]
