"""Exact, replayable batches from a live, replicated graph.

    graph = shoal.connect("graph1:7400,graph2:7400")
    batch = graph.sample(seeds, [15, 10, 5], seed=7)

This package needs only NumPy. `shoal.torch` adds what PyTorch Geometric expects.
"""

from ._native import __version__
from .cluster import LocalCluster, local
from .errors import (
    ClampWarning,
    EpochExpired,
    Erased,
    Error,
    InvalidArgument,
    LagWarning,
    LateWarning,
    OtherHistory,
    RetryWarning,
    TimeExpired,
    Unauthorized,
    Unavailable,
    UnknownNode,
    WriteInDoubt,
)
from .graph import Graph, Snapshot, connect
from .history import History
from .importing import import_features, import_graph
from .loader import Loader
from .results import Ack, Batch, Erasure, LoaderBatch, Rows, TypedBatch, TypedLoaderBatch

__all__ = [
    "Ack",
    "Batch",
    "ClampWarning",
    "EpochExpired",
    "Erased",
    "Erasure",
    "Error",
    "Graph",
    "History",
    "InvalidArgument",
    "LagWarning",
    "LateWarning",
    "Loader",
    "LoaderBatch",
    "LocalCluster",
    "OtherHistory",
    "RetryWarning",
    "Rows",
    "Snapshot",
    "TimeExpired",
    "TypedBatch",
    "TypedLoaderBatch",
    "Unauthorized",
    "Unavailable",
    "UnknownNode",
    "WriteInDoubt",
    "__version__",
    "connect",
    "import_features",
    "import_graph",
    "local",
]
